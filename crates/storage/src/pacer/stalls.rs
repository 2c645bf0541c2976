//! The long delays that come and go by themselves, as on a device that others use too.
//!
//! They are too rare to count as [noise](super::noise), and each would pass for a limit. But a limit
//! delays every interval until background work is cut, so it is known by outlasting them.
//!
//! # Invariant
//!
//! Only a stall that has ended without a cut excuses later ones, and none is excused for more than
//! [`MOST_EXCUSED`] intervals.

const MOST_EXCUSED: u32 = 5;
const INTERVALS_TO_FORGET: u32 = 300;

#[derive(Default)]
pub struct Stalls {
    /// The intervals in a row that have had a long delay.
    current: u32,
    /// Whether background work may have caused those.
    is_suspect: bool,
    /// The most intervals that a stall has lately lasted, before it ended by itself.
    longest: u32,
    intervals_since_longest: u32,
}

impl Stalls {
    /// Records an interval. Returns true if it had a stall that is likely to end by itself.
    pub fn excuses(&mut self, has_stalled: bool) -> bool {
        self.intervals_since_longest += 1;
        if self.intervals_since_longest > INTERVALS_TO_FORGET {
            (self.longest, self.intervals_since_longest) = (self.longest / 2, 0);
        }
        if has_stalled {
            self.current = self.current.saturating_add(1);
            return self.current <= self.longest;
        }
        let lasted = std::mem::take(&mut self.current).min(MOST_EXCUSED);
        if !std::mem::take(&mut self.is_suspect) && lasted >= self.longest {
            (self.longest, self.intervals_since_longest) = (lasted, 0);
        }
        false
    }

    /// Keeps the current stall from excusing others.
    pub fn suspect(&mut self) {
        self.is_suspect = true;
    }
}
