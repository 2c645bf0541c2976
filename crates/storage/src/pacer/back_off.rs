//! The one back-off: tells whether background work is delaying live writes, by stopping it for a moment.
//!
//! A limit delays writes in every interval, and chance seldom does. So a delay counts once it has *stood*
//! above the usual one for three intervals. Background work then pauses until it is gone, which drains the
//! queue. If it outlasts a second of that, it is what writes have by themselves, and is usual from then on.
//!
//! # Invariant
//!
//! The usual delay changes only while background work is paused or has next to nothing to do. So its own
//! delays never come to pass for usual, and others' cost it one pause.

use std::ops::RangeInclusive;
use std::time::Duration;

/// A delay is too long if it exceeds the usual one by a quarter, and by this.
const SLACK: Duration = Duration::from_millis(8);
/// On some devices a copy's fsyncs delay writes at any rate. So each cut after which the delay is back within
/// so many intervals doubles the slack, twice at most, or the copy would never end.
const INTERVALS_IN_VAIN: u32 = 6;
const MOST_VAIN_CUTS: u32 = 2;
const STANDING_INTERVALS: usize = 3;
/// A delay of so many times what is tolerated stands after two.
const GRAVE: u32 = 3;
/// A pause lasts until the delay is gone, within these bounds.
const PAUSED_INTERVALS: RangeInclusive<u32> = 2..=10;
/// A long usual delay may hide the work's own. So it is measured anew after so many intervals.
const INTERVALS_OF_TRUST: u32 = 100;

#[derive(Default)]
pub struct BackOff {
    usual: Duration,
    /// The latest first.
    delays: [Duration; STANDING_INTERVALS],
    /// The intervals of the pause so far.
    paused_for: Option<u32>,
    /// The intervals since the usual delay was last measured.
    age: u32,
    /// The cuts in a row after which the delay was back at once.
    vain_cuts: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Background work may try for more.
    Clear,
    Hold,
    /// It has met a limit, and pauses.
    Limit,
    /// The delay has outlasted the pause, so that was no limit.
    Acquitted,
}

impl BackOff {
    pub fn is_paused(&self) -> bool {
        self.paused_for.is_some()
    }

    /// Ends an interval in which live writes were queueing up.
    pub fn make_way(&mut self) -> Verdict {
        let verdict = if self.is_paused() { Verdict::Hold } else { Verdict::Limit };
        self.pause();
        verdict
    }

    /// It rises faster than it falls, so that three intervals in four stay under it.
    fn usual_after(&self, delay: Duration) -> Duration {
        let weight = if delay > self.usual { 4 } else { 12 };
        ((weight - 1) * self.usual + delay) / weight
    }

    fn pause(&mut self) {
        (self.paused_for, self.delays, self.age) = (Some(0), Default::default(), 0);
    }

    /// Ends an interval. `delay` is `None` if nothing was measured in it, and `is_busy` says whether
    /// background work had more than its least rates.
    pub fn judge(&mut self, delay: Option<Duration>, is_busy: bool) -> Verdict {
        let tolerated = self.usual + self.usual / 4 + SLACK * (1 << self.vain_cuts);
        if let Some(intervals) = &mut self.paused_for {
            *intervals += 1;
            let own = delay.unwrap_or(self.usual);
            let has_outlasted = own > tolerated;
            let last =
                if has_outlasted { PAUSED_INTERVALS.end() } else { PAUSED_INTERVALS.start() };
            if self.paused_for.take_if(|it| *it >= *last).is_none() {
                return Verdict::Hold;
            }
            self.usual = if has_outlasted { own } else { self.usual_after(own) };
            return if has_outlasted { Verdict::Acquitted } else { Verdict::Hold };
        }
        if let Some(delay) = delay {
            self.delays.rotate_right(1);
            self.delays[0] = delay;
            if !is_busy {
                self.usual = self.usual_after(delay.min(2 * tolerated));
            }
        }
        self.age = if is_busy { self.age + 1 } else { 0 };
        let [last, second, third] = self.delays;
        let twice = last.min(second);
        let stands = is_busy && (twice.min(third) > tolerated || twice > GRAVE * tolerated);
        if stands || self.age >= INTERVALS_OF_TRUST && self.usual > SLACK {
            let is_in_vain = self.age < INTERVALS_IN_VAIN;
            self.vain_cuts = if is_in_vain { MOST_VAIN_CUTS.min(self.vain_cuts + 1) } else { 0 };
            self.pause();
        }
        match stands {
            true => Verdict::Limit,
            false if self.delays[0] > tolerated => Verdict::Hold,
            false => Verdict::Clear,
        }
    }
}
