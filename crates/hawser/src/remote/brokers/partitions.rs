//! Places in a topic's partitions: how people name them, and what offsets they stand for.

use std::collections::BTreeMap;
use std::ops::Range;
use std::str::FromStr;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use hawser_model::Offset;
use hawser_protocol::kafka::messages::list_offsets_request::{
    ListOffsetsPartition, ListOffsetsTopic,
};
use hawser_protocol::kafka::messages::{BrokerId, ListOffsetsRequest, TopicName};

use super::Brokers;
use crate::remote::check;
use crate::remote::identity::METADATA_VERSION;
use crate::remote::target::request_about;

const LIST_OFFSETS_VERSION: i16 = 7;
const EARLIEST: i64 = -2;
const LATEST: i64 = -1;
const REFRESH_INTERVAL: Duration = Duration::from_secs(5);

/// Offsets in one topic, by partition index.
pub type Offsets = BTreeMap<i32, i64>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Isolation {
    Everything = 0,
    /// Kafka's `read_committed`: reads stop at the last stable offset.
    Committed = 1,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Position {
    Start,
    Offset(u64),
    /// So many offsets before the end.
    Last(u64),
    /// The first record at or after so many milliseconds since 1970.
    Time(i64),
}

impl Position {
    pub const START: Self = Self::Start;
    pub const END: Self = Self::Last(0);
    pub const HELP: &str = "start, end, an offset, -10 (ten before the end), 90m (that long ago) \
                            or 2027-01-31T12:00:00Z";

    /// `list` does a ListOffsets. A time is looked up last, so that the end which stands in for it
    /// is beyond no record that the search has missed.
    fn resolve(
        self,
        partitions: &[i32],
        mut list: impl FnMut(i64) -> Result<Offsets>,
    ) -> Result<Offsets> {
        let (starts, ends) = (list(EARLIEST)?, list(LATEST)?);
        let found = if let Self::Time(time) = self { list(time)? } else { Offsets::new() };
        let place = |index: &i32| {
            let (start, end) = starts.get(index).zip(ends.get(index)).context("no offset")?;
            Ok((*index, self.within(*start, *end, found.get(index).copied())))
        };
        partitions.iter().map(place).collect()
    }

    /// `found` is the offset for a [`Self::Time`], if any record is that late.
    fn within(self, start: i64, end: i64, found: Option<i64>) -> i64 {
        let wanted = match self {
            Self::Start => start,
            Self::Offset(offset) => offset.try_into().unwrap_or(end),
            Self::Last(count) => end.saturating_sub_unsigned(count),
            Self::Time(_) => found.unwrap_or(end),
        };
        wanted.min(end).max(start)
    }
}

impl FromStr for Position {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let time = || {
            let ago = humantime::parse_duration(text).ok();
            let time = ago.and_then(|ago| SystemTime::now().checked_sub(ago));
            let time = time.or_else(|| humantime::parse_rfc3339_weak(text).ok())?;
            Some(Self::Time(time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as i64))
        };
        match (text, text.parse::<i64>()) {
            ("start", _) => Ok(Self::Start),
            ("end", _) => Ok(Self::END),
            (_, Ok(offset @ 0..)) => Ok(Self::Offset(offset.unsigned_abs())),
            (_, Ok(back)) => Ok(Self::Last(back.unsigned_abs())),
            _ => time().ok_or_else(|| format!("write {}", Self::HELP)),
        }
    }
}

impl Brokers<'_> {
    /// The partitions that were asked for, or all of them if none was.
    pub fn choose(&mut self, topic: &str, arguments: &[u32]) -> Result<Vec<i32>> {
        let count = self.leaders(topic)?.len() as u32;
        let exist = arguments.iter().all(|index| *index < count);
        ensure!(exist, "'{topic}' has {count} partitions, numbered from 0");
        let chosen = (0..count).filter(|index| arguments.is_empty() || arguments.contains(index));
        Ok(chosen.map(|index| index as i32).collect())
    }

    /// [`Self::choose`] for a command that keeps running, since a topic can grow.
    pub fn choose_anew(&mut self, topic: &str, arguments: &[u32]) -> Result<Vec<i32>> {
        if self.refreshed_at.elapsed() >= REFRESH_INTERVAL {
            self.refreshed_at = Instant::now();
            self.retry(|it| it.forget_if_grown(topic))?;
        }
        self.retry(|it| it.choose(topic, arguments))
    }

    /// Asks a broker that is in use already, since any other may be frozen.
    fn forget_if_grown(&mut self, topic: &str) -> Result<()> {
        let Some(broker) = self.open.values_mut().next() else { return Ok(()) };
        let listed = broker.call(&request_about(&[topic.to_owned()]), METADATA_VERSION)?.topics;
        let count = listed.iter().map(|it| it.partitions.len()).sum::<usize>();
        if self.leaders.get(topic).is_some_and(|known| known.len() < count) {
            self.leaders.remove(topic);
        }
        Ok(())
    }

    /// Where a position lies in each partition. One that is out of range gives the nearer end.
    /// `isolation` says only where the end is: an offset or a time means the same to every reader.
    pub fn locate(
        &mut self,
        topic: &str,
        partitions: &[i32],
        position: Position,
        isolation: Isolation,
    ) -> Result<Offsets> {
        let isolation =
            if let Position::Last(_) = position { isolation } else { Isolation::Everything };
        position.resolve(partitions, |what| self.list_offsets(topic, partitions, what, isolation))
    }

    /// [`Self::locate`] for a report, which is wanted most when something is down: it asks once,
    /// and leaves out the partitions of any leader that fails.
    pub fn locate_available(&mut self, topic: &str, position: Position) -> Result<Offsets> {
        let all = self.choose(topic, &[])?;
        let located = self.by_leader(topic, all)?.into_values().filter_map(|partitions| {
            self.locate(topic, &partitions, position, Isolation::Everything).ok()
        });
        Ok(located.flatten().collect())
    }

    /// What one partition holds, open transactions included.
    pub fn bounds(&mut self, topic: &str, index: i32) -> Result<Range<Offset>> {
        let mut ask = |what| {
            let found = self.list_offsets(topic, &[index], what, Isolation::Everything)?;
            found.into_values().find_map(Offset::from_wire).context("no offset")
        };
        Ok(ask(EARLIEST)?..ask(LATEST)?)
    }

    fn list_offsets(
        &mut self,
        topic: &str,
        partitions: &[i32],
        what: i64,
        isolation: Isolation,
    ) -> Result<Offsets> {
        let mut offsets = Offsets::new();
        for (leader, indexes) in self.by_leader(topic, partitions.iter().copied())? {
            let query = ListOffsetsPartition::default().with_timestamp(what);
            let queries = indexes.into_iter().map(|it| query.clone().with_partition_index(it));
            let arguments =
                ListOffsetsTopic::default().with_name(TopicName(topic.to_owned().into()));
            let request = ListOffsetsRequest::default()
                .with_replica_id(BrokerId(-1))
                .with_isolation_level(isolation as i8)
                .with_topics(vec![arguments.with_partitions(queries.collect())]);
            let answer = self.call(leader, &request, LIST_OFFSETS_VERSION)?;
            for row in answer.topics.iter().flat_map(|it| &it.partitions) {
                check(row.error_code)
                    .with_context(|| format!("{topic}-{}", row.partition_index))?;
                offsets.extend((row.offset >= 0).then_some((row.partition_index, row.offset)));
            }
        }
        Ok(offsets)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_way_of_naming_a_place_stays_within_the_log() {
        let within = |text: &str| text.parse::<Position>().unwrap().within(10, 20, None);
        assert_eq!(["start", "end", "15", "-3"].map(within), [10, 20, 15, 17]);
        assert_eq!(["0", "99", "-99", "5m"].map(within), [10, 20, 10, 20]);
        assert_eq!("1970-01-01T00:00:07Z".parse(), Ok(Position::Time(7000)));
        assert!("yesterday".parse::<Position>().unwrap_err().contains("start, end"));
    }

    #[test]
    fn a_time_is_not_beyond_a_record_that_is_written_just_after_the_search() {
        let mut end = 5;
        let list = |what| match what {
            EARLIEST => Ok(Offsets::from([(0, 0)])),
            LATEST => Ok(Offsets::from([(0, end)])),
            _ => {
                end += 1;
                Ok(Offsets::new())
            }
        };
        assert_eq!(Position::Time(7000).resolve(&[0], list).unwrap()[&0], 5);
    }
}
