//! How old the batches are that a mirror copies, as their source's retention counts.
//!
//! # Invariant
//!
//! No batch is told to be older than it is. Only lengths of time cross between clusters, so their clocks need not agree.

use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use hawser_model::{ClusterNow, Offset, Timestamp};

use super::{Batch, BatchHeader};
use crate::varint;

#[derive(Debug)]
pub enum Dating {
    /// Kafka expires a whole segment by its greatest timestamp. So a batch counts as only as old as the end of a segment
    /// that began with it would be, if the timestamps rose evenly over the `bytes_ahead`, up to the present.
    ByTimestamp { segments: SourceSegments, bytes_ahead: u64 },
    /// Hawser counts from when they were appended.
    Told(Ages),
}

/// How far one of the source's segments may reach, in bytes and in timestamps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SourceSegments {
    pub bytes: u64,
    pub span: Duration,
}

/// Ascending offsets, each with the age in seconds of the batches that end by it. Any later batch is new, so a
/// mirror that keeps up is told nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Ages(Vec<(Offset, u64)>);

impl Dating {
    /// For batches of a source whose log goes on like them, up to its `end`.
    pub fn by_timestamp(segments: SourceSegments, batches: &[Batch], end: Offset) -> Self {
        let bytes: u64 = batches.iter().map(|it| it.size() as u64).sum();
        let bytes_ahead = batches.first().zip(batches.last()).map_or(0, |(first, last)| {
            let (base, copied_end) = (first.header.base, last.header.end());
            bytes.saturating_mul(end.max(copied_end) - base) / (copied_end - base).max(1)
        });
        Self::ByTimestamp { segments, bytes_ahead }
    }

    /// `None` for a batch that is as old as the one before it.
    pub fn age_of(&self, batch: &Batch, now: ClusterNow) -> Option<Duration> {
        let date = batch.header.contents.max_timestamp;
        match self {
            Self::Told(ages) => Some(ages.age_of(&batch.header)),
            Self::ByTimestamp { .. } if batch.is_empty() || batch.is_substitute() => None,
            &Self::ByTimestamp { segments, bytes_ahead } if date > Timestamp::default() => {
                let age = now.earliest_wall - date;
                let share = (segments.bytes as f64 / bytes_ahead.max(1) as f64).min(1.0);
                Some(age.saturating_sub(age.mul_f64(share).min(segments.span)))
            }
            Self::ByTimestamp { .. } => Some(Duration::ZERO),
        }
    }
}

impl Ages {
    /// A tagged field of Hawser's own, in a partition's answer to a mirror's Fetch. Kafka counts its tags from 0.
    pub const TAG: u8 = 127;

    pub fn of(batches: &[Batch], now: ClusterNow) -> Self {
        let aged = |it: &Batch| (it.header.end(), now.age_of(it.header.appended_at).as_secs());
        let all = Vec::from_iter(batches.iter().map(aged).take_while(|&(_, age_s)| age_s > 0));
        Self(all.chunk_by(|a, b| a.1 == b.1).map(|alike| alike[alike.len() - 1]).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn age_of(&self, header: &BatchHeader) -> Duration {
        let place = self.0.partition_point(|&(end, _)| end < header.end());
        Duration::from_secs(self.0.get(place).map_or(0, |&(_, age_s)| age_s))
    }

    pub fn write(&self, out: &mut impl BufMut) {
        let numbers = self.0.iter().flat_map(|&(end, age_s)| [end.get(), age_s]);
        numbers.for_each(|it| varint::write(out, it));
    }

    pub fn read(mut field: Bytes) -> Self {
        let mut number = || varint::read(|| field.try_get_u8().ok());
        Self(std::iter::from_fn(|| Some((Offset::new(number()?), number()?))).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::batch::Builder;

    #[test]
    fn each_batch_is_told_its_age_in_whole_seconds_until_the_first_new_one() {
        let now = ClusterNow::exactly(Default::default(), Timestamp::new(10_000));
        let batches = (0..).zip([1000, 2100, 2900, 8000, 9500, 3000]).map(|(base, stamp)| {
            let batch = Builder::new().record(Timestamp::new(1), None, None).finish();
            batch.place(Offset::new(base), Default::default(), Timestamp::new(stamp))
        });
        let (batches, mut field) = (Vec::from_iter(batches), Vec::new());
        Ages::of(&batches, now).write(&mut field);

        let told = Ages::read(field.into());
        let ages_s = batches.iter().map(|it| told.age_of(&it.header).as_secs());
        assert_eq!((Vec::from_iter(ages_s), told.0.len()), (vec![9, 7, 7, 2, 0, 0], 3));
    }
}
