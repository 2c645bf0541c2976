//! Where a remembered batch lies, and its log append time, in the eight bytes of an offset.
//!
//! # Invariant
//!
//! The offset is always exact, and so is the time if there is one. The time is dropped if the offset
//! needs its bits, or if it is more than eight minutes from the producer's latest batch. A retry then
//! gets it from the log.

use hawser_model::{Offset, Timestamp};

/// No offset has this bit, since Kafka's are signed.
const HAS_TIME: u64 = 1 << 63;
const OFFSET_BITS: u32 = 43;
/// The other 20 bits count milliseconds from this long before the producer was last seen.
const REACH_MS: i64 = 1 << 19;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Place(u64);

impl Place {
    #[inline]
    pub fn new(offset: Offset, time: Option<Timestamp>, last_seen: Timestamp) -> Self {
        let count =
            time.and_then(|it| it.get().checked_sub(last_seen.get())?.checked_add(REACH_MS));
        match count.filter(|it| (0..2 * REACH_MS).contains(it) && offset.get() >> OFFSET_BITS == 0)
        {
            Some(count) => Self(HAS_TIME | count.cast_unsigned() << OFFSET_BITS | offset.get()),
            None => Self(offset.get()),
        }
    }

    pub fn offset(self) -> Offset {
        Offset::new(if self.0 & HAS_TIME == 0 { self.0 } else { self.0 % (1 << OFFSET_BITS) })
    }

    #[inline]
    pub fn time(self, last_seen: Timestamp) -> Option<Timestamp> {
        let count = (self.0.checked_sub(HAS_TIME)? >> OFFSET_BITS).cast_signed();
        Some(Timestamp::new(last_seen.get() + (count - REACH_MS)))
    }
}

hawser_format::schema! {
    newtype Place(u64)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_keeps_any_offset_and_any_time_within_reach(
            offset in (0..=i64::MAX as u64, 0..63_u32).prop_map(|(it, shift)| it >> shift),
            ahead_ms in (any::<i32>(), 0..31_u32).prop_map(|(it, shift)| i64::from(it >> shift)),
        ) {
            let last_seen = Timestamp::new(1_800_000_000_000);
            let time = Timestamp::new(last_seen.get() + ahead_ms);
            let place = Place::new(Offset::new(offset), Some(time), last_seen);

            let fits = offset < 1 << 43 && (-524_288..524_288).contains(&ahead_ms);
            prop_assert_eq!(place.offset().get(), offset);
            prop_assert_eq!(place.time(last_seen), fits.then_some(time));
        }
    }
}
