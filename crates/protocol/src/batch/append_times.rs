//! When a Hawser source appended the batches that a mirror reads, in its own cluster time.
//!
//! # Invariant
//!
//! A batch keeps its append time on every replica and through compaction. A site that is restored from a backup may give
//! the same records the same offsets and leader epoch again, but appends them at another time, unless it does so in
//! the two seconds after its start, during which append times stand still.

use bytes::{Buf, BufMut, Bytes};
use hawser_model::{Offset, Timestamp};

use super::{Batch, BatchHeader};
use crate::varint;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Appended {
    pub end: Offset,
    pub at: Timestamp,
    /// The batch's greatest timestamp, which is usually by its producer's clock.
    pub dated: Timestamp,
}

impl Appended {
    pub fn of(header: &BatchHeader) -> Self {
        Self { end: header.end(), at: header.appended_at, dated: header.contents.max_timestamp }
    }

    pub fn numbers(self) -> [u64; 3] {
        [self.end.get(), self.at.get().cast_unsigned(), self.dated.get().cast_unsigned()]
    }
}

/// One for each batch, ascending.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AppendTimes(Vec<Appended>);

impl AppendTimes {
    /// A tagged field of Hawser's own, like [`super::Ages::TAG`].
    pub const TAG: u8 = 125;

    pub fn of(batches: &[Batch]) -> Self {
        Self(batches.iter().map(|it| Appended::of(&it.header)).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Of the last batch that ends by this offset.
    pub fn last_by(&self, end: Offset) -> Option<Appended> {
        self.0[..self.0.partition_point(|it| it.end <= end)].last().copied()
    }

    /// Each number is written as its difference from the previous batch's.
    pub fn write(&self, out: &mut impl BufMut) {
        let mut last = [0; 3];
        for it in &self.0 {
            for (last, number) in last.iter_mut().zip(it.numbers()) {
                varint::write(out, number.wrapping_sub(std::mem::replace(last, number)));
            }
        }
    }

    pub fn read(mut field: Bytes) -> Self {
        let mut last = [0_u64; 3];
        let next = || {
            for it in &mut last {
                *it = it.wrapping_add(varint::read(|| field.try_get_u8().ok())?);
            }
            let [_, at, dated] = last.map(|it| Timestamp::new(it.cast_signed()));
            Some(Appended { end: Offset::new(last[0]), at, dated })
        };
        Self(std::iter::from_fn(next).collect())
    }
}
