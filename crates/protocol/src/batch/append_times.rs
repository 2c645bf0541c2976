//! When a Hawser source appended the batches that a mirror reads, in its own cluster time.
//!
//! # Invariant
//!
//! A batch keeps its append time on every replica and through compaction. A site that is restored from a backup may give
//! the same records the same offsets and leader epoch again, but appends them at another time.

use bytes::{Buf, BufMut, Bytes};
use hawser_model::{Offset, Timestamp};

use super::Batch;
use crate::varint;

/// The end offset and the append time of each batch, ascending.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AppendTimes(Vec<(Offset, Timestamp)>);

impl AppendTimes {
    /// A tagged field of Hawser's own, like [`super::Ages::TAG`].
    pub const TAG: u8 = 125;

    pub fn of(batches: &[Batch]) -> Self {
        Self(batches.iter().map(|it| (it.header.end(), it.header.appended_at)).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Of the last batch that ends by this offset.
    pub fn last_by(&self, end: Offset) -> Option<(Offset, Timestamp)> {
        self.0[..self.0.partition_point(|it| it.0 <= end)].last().copied()
    }

    /// Each number is written as its difference from the previous batch's.
    pub fn write(&self, out: &mut impl BufMut) {
        let mut last = [0; 2];
        for (end, time) in &self.0 {
            for (last, number) in last.iter_mut().zip([end.get(), time.get().cast_unsigned()]) {
                varint::write(out, number.wrapping_sub(std::mem::replace(last, number)));
            }
        }
    }

    pub fn read(mut field: Bytes) -> Self {
        let mut last = [0_u64; 2];
        let next = || {
            for it in &mut last {
                *it = it.wrapping_add(varint::read(|| field.try_get_u8().ok())?);
            }
            Some((Offset::new(last[0]), Timestamp::new(last[1].cast_signed())))
        };
        Self(std::iter::from_fn(next).collect())
    }
}
