//! Measures the lag of the groups that this node coordinates, by asking their partitions' leaders.
//!
//! # Invariant
//!
//! The age of a record may cost its leader a read from disk. So one measurement asks for a bounded
//! number of ages, and for none that the last one has learnt.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hawser_broker::{Ends, GroupOffsets};
use hawser_model::{FeatureLevel, Map, Offset, PartitionId};
use hawser_protocol::peer::status_query::{Answer, GroupDetails, GroupLag, Question};

use super::StatusCollector;
use crate::relay::Relay;

/// An earlier release cannot be asked for ages.
const AGES_SINCE: FeatureLevel = FeatureLevel::new(6);
const MOST_AGES_ASKED: usize = 256;
/// A leader whose disks are this far behind with such reads takes no more.
const MOST_AGES_OWED: usize = 1024;
/// A leader then answers with those that it has, before its asker gives up.
const AGES_TIMEOUT: Duration = Duration::from_millis(500);

type Place = (PartitionId, Offset);

/// The places that a measurement has wanted, each with when its record was appended if that is known.
pub type Dates = Map<Place, Option<Instant>>;

impl StatusCollector {
    /// The lag of each group, and the partitions of `__consumer_offsets` that this does not cover.
    pub(super) async fn measure_groups(self: &Arc<Self>) -> Option<(Vec<GroupLag>, Vec<u32>)> {
        let (readers, ends, dates) = self.measure(None).await?;
        *self.dates.lock() = Arc::new(dates);
        Some((readers.lags(&ends), readers.unloaded))
    }

    pub(super) async fn measure_group(self: &Arc<Self>, group: String) -> Result<GroupDetails> {
        let (readers, ends, _) = self.measure(Some(group)).await.context("the broker is busy")?;
        readers.details(&ends).context("this broker does not coordinate such a group now")
    }

    async fn measure(
        self: &Arc<Self>,
        only: Option<String>,
    ) -> Option<(GroupOffsets, Ends, Dates)> {
        let look = self.machines.broker.as_ref()?.inspect(move |broker| {
            (broker.group_offsets(only.as_deref()), broker.cluster().feature_level())
        });
        let (readers, level) = look.await?;
        let readers = readers.resolve();
        let questions = readers.leaders().into_iter().map(|(id, led)| (id, Question::Extents(led)));
        let answers = self.ask(questions).join_all().await.into_iter();
        let mut ends = Ends::from_iter(answers.flat_map(|(_, answer)| match answer {
            Some(Answer::Extents(extents)) => extents,
            _ => Vec::new(),
        }));
        let dates = if level >= AGES_SINCE {
            self.date(&readers, &mut ends).await
        } else {
            Dates::default()
        };
        Some((readers, ends, dates))
    }

    async fn date(self: &Arc<Self>, readers: &GroupOffsets, ends: &mut Ends) -> Dates {
        let (known, mut wanted) = (Arc::clone(&self.dates.lock()), readers.places_to_date(ends));
        let mut dates = Dates::from_iter(
            wanted.iter().map(|(_, place)| (*place, known.get(place).copied().flatten())),
        );
        wanted.retain(|(_, place)| dates[place].is_none());
        // A consumer that has not moved since the last measurement may be stuck, however small its lag.
        wanted.sort_by_key(|(_, place)| !known.contains_key(place));
        let mut asked = BTreeMap::<_, Vec<_>>::new();
        for (leader, place) in wanted.into_iter().take(MOST_AGES_ASKED) {
            asked.entry(leader).or_default().push(place);
        }
        let questions = asked.iter().map(|(id, places)| (*id, Question::Ages(places.clone())));
        for (leader, answer) in self.ask(questions).join_all().await {
            let Some(Answer::Ages(ages)) = answer else { continue };
            for (place, age) in asked[&leader].iter().zip(ages).filter_map(|it| Some((it.0, it.1?)))
            {
                // There may be no record yet, and so no date to remember.
                let date = Instant::now().checked_sub(Duration::from_millis(age));
                dates.insert(*place, date.filter(|_| age > 0));
                ends.ages.insert(*place, age);
            }
        }
        let dated = dates.iter().filter_map(|(place, date)| Some((*place, date.as_ref()?)));
        ends.ages.extend(dated.map(|(place, date)| (place, date.elapsed().as_millis() as u64)));
        dates
    }
}

pub async fn own_ages(relay: &Relay, mut places: Vec<Place>) -> Answer {
    places.truncate(MOST_AGES_OWED.saturating_sub(relay.ages_owed()));
    let (asked, mut ages) =
        (Vec::from_iter(places.into_iter().map(|it| relay.ask_age(it))), Vec::new());
    let deadline = tokio::time::Instant::now() + AGES_TIMEOUT;
    for age in asked {
        let age = tokio::time::timeout_at(deadline, age).await.ok().and_then(Result::ok);
        ages.push(age.map(|it| it.as_millis() as u64));
    }
    Answer::Ages(ages)
}
