//! Finds [`Cut`]s from *rounds*, each of which lists the source's topics and then asks where all their logs end.
//!
//! A transaction's batches are all committed before its first marker is written. So one that has a marker before
//! one round's ends has all its batches before the next round's, and is whole once the copies have reached those.
//!
//! # Invariant
//!
//! No clock of the source's, and no time stamp, is believed. A round that is dropped only leaves more in doubt.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use hawser_model::metadata::{Cut, SourceTopicId};
use hawser_model::{Offset, Timestamp};

use crate::survey::{End, SurveyedTopic};

/// Of each kind. The oldest are kept too, for a copy that is far behind or a transaction that stays open.
const MOST_KEPT: usize = 8;

pub struct Round {
    /// On this process's monotonic clock.
    during: Range<Timestamp>,
    ends: BTreeMap<SourceTopicId, Vec<End>>,
}

#[derive(Default)]
pub struct Rounds {
    /// Each began after the last had ended. What was open in the third has ended, if that is so of any.
    earlier: VecDeque<Arc<Round>>,
    candidates: VecDeque<Candidate>,
}

struct Candidate {
    round: Arc<Round>,
    /// The rounds for [`Cut::from`] and [`Cut::settled`].
    earlier: Option<[Arc<Round>; 2]>,
    /// The first that began after it.
    next: Option<Arc<Round>>,
}

impl Round {
    /// `None` unless every leader has answered.
    pub fn new<'a>(
        during: Range<Timestamp>,
        topics: impl Iterator<Item = &'a SurveyedTopic>,
    ) -> Option<Self> {
        let ends = topics.map(|it| Some((it.id, it.ends.iter().copied().collect::<Option<_>>()?)));
        Some(Self { during, ends: ends.collect::<Option<_>>()? })
    }

    fn end(&self, topic: SourceTopicId, index: usize) -> Option<&End> {
        self.ends.get(&topic)?.get(index)
    }

    fn is_reached(&self, offset: impl Fn(SourceTopicId, usize) -> Option<Offset>) -> bool {
        self.ends.iter().all(|(&topic, ends)| {
            let mut ends = ends.iter().enumerate();
            ends.all(|(index, it)| it.high_watermark <= offset(topic, index).unwrap_or_default())
        })
    }
}

/// A marker that is not committed yet shows a decision too.
fn log_end(end: &End) -> Offset {
    (end.high_watermark + end.uncommitted).max(end.last_stable)
}

impl Rounds {
    pub fn add(&mut self, round: Round) {
        let (round, earlier) = (Arc::new(round), &mut self.earlier);
        // A topic that has gone holds nothing back.
        let stable =
            |topic, index| Some(round.end(topic, index).map_or(Offset::MAX, |it| it.last_stable));
        let has_ended = |it: &Arc<Round>| it.is_reached(stable);
        while earlier.get(3).is_some_and(has_ended) {
            earlier.pop_front();
        }
        let anchors =
            earlier.get(2).filter(|it| has_ended(it)).map(|_| [0, 1].map(|it| earlier[it].clone()));
        let precedes = |it: &Round| it.during.end <= round.during.start;
        if earlier.back().is_none_or(|it| precedes(it)) {
            earlier.push_back(round.clone());
        }
        for it in self.candidates.iter_mut().filter(|it| precedes(&it.round)) {
            it.next.get_or_insert_with(|| round.clone());
        }
        self.candidates.push_back(Candidate { round, earlier: anchors, next: None });
        thin_out(earlier);
        thin_out(&mut self.candidates);
    }

    pub fn is_empty(&self) -> bool {
        self.candidates.is_empty()
    }

    /// The latest cuts that are proved by copies with these ends, if any.
    pub fn cuts(
        &mut self,
        copied: impl Fn(SourceTopicId, usize) -> Option<Offset>,
    ) -> Option<BTreeMap<SourceTopicId, Vec<Cut>>> {
        let is_proved = |it: &Candidate| it.next.as_ref().is_some_and(|it| it.is_reached(&copied));
        let place = self.candidates.iter().rposition(is_proved)?;
        self.candidates.drain(..place);
        let Candidate { round, earlier, .. } = &self.candidates[0];
        let cut = |topic, index, end| {
            let earlier = |place: usize| earlier.as_ref()?[place].end(topic, index);
            let from = earlier(0).map_or(Offset::ZERO, |it| it.last_stable);
            Cut { from, settled: earlier(1).map_or(Offset::ZERO, log_end), ended: log_end(end) }
        };
        let cuts = round.ends.iter().map(|(&topic, ends)| {
            (topic, ends.iter().enumerate().map(|(index, end)| cut(topic, index, end)).collect())
        });
        Some(cuts.collect())
    }
}

fn thin_out<T>(all: &mut VecDeque<T>) {
    if all.len() > MOST_KEPT {
        all.remove(MOST_KEPT / 2);
    }
}
