//! Positions in a partition.

use std::ops::{Add, Sub};

use crate::{number, signed_on_the_wire};

number! {
    /// A record's position in its partition. Ranges exclude their end.
    Offset(u64), "{}"
}
signed_on_the_wire!(Offset, i64);

impl Offset {
    pub const ZERO: Self = Self(0);
    pub const MAX: Self = Self::new(u64::MAX);
}

impl Add<u64> for Offset {
    type Output = Self;

    #[inline]
    fn add(self, records: u64) -> Self {
        Self(self.0 + records)
    }
}

impl Sub for Offset {
    type Output = u64;

    /// The number of offsets from `earlier` up to this one.
    #[inline]
    fn sub(self, earlier: Self) -> u64 {
        self.0 - earlier.0
    }
}
