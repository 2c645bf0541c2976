//! The one back-off: tells whether background work is delaying live writes, by stopping it for a moment.
//!
//! A limit delays writes until the work yields, and chance ends by itself. So a delay counts once it has *stood*
//! for longer than those that have lately ended by themselves. Background work then pauses until it is gone,
//! which drains the queue. A delay that stays although the device is given far less was not the work's.
//!
//! # Invariant
//!
//! The usual delay changes only while background work is paused or has next to nothing to do. So its own
//! delays never come to pass for usual. Whatever chance has done, none stands for over [`MOST_STANDING`]
//! intervals without a pause.

use std::mem::{replace, take};
use std::ops::RangeInclusive;
use std::time::Duration;

/// A delay is too long if it exceeds the usual one by a quarter, and by this.
const SLACK: Duration = Duration::from_millis(8);
/// On some devices a copy's fsyncs delay writes at any rate. So a slight delay that stands within so many
/// intervals of the work's beginning, or of a pause, doubles the slack, or the copy would never end. As many in
/// which half would do halve it again.
const INTERVALS_IN_VAIN: u32 = 6;
const MOST_DOUBLINGS: u32 = 2;
/// A delay stands once it has lasted so many intervals longer than chance lately has.
const STANDING: f64 = 1.5;
const MOST_STANDING: f64 = 8.0;
/// One of less than so many times what is tolerated is faint. Close to a known limit such delays are the work's own,
/// although they come and go. Elsewhere one must last three intervals.
const FAINT: f64 = 1.6;
/// One of so many times what is tolerated stands after two, if it is a third longer than any by chance.
const GRAVE: u32 = 3;
/// A delay is sudden if it is grave from its first interval, after the work has gone on for this many at much the
/// same rate. A limit seldom shows like that, so the work is acquitted if such a delay outlasts a single interval
/// of the pause. Should the limit have fallen, the delay returns too soon to be sudden again.
const INTERVALS_TO_PROVE: u32 = 10;
/// The share of what chance has done that is remembered from one interval to the next: half, after 14 s.
const CHANCE_KEPT: f64 = 0.995;
/// A pause lasts until the delay is gone, within these bounds.
const PAUSED_INTERVALS: RangeInclusive<u32> = 2..=10;
/// Or until the delay has stayed for so many of its intervals under a light load.
const INTERVALS_TO_ACQUIT: u32 = 3;
/// A long usual delay may hide the work's own. So it is measured anew after so many intervals.
const INTERVALS_OF_TRUST: u32 = 100;

#[derive(Default)]
pub struct BackOff {
    usual: Duration,
    last: Duration,
    /// The latest intervals in a row that were delayed.
    run: Run,
    /// The worst of the runs that were not the work's.
    chance: Run,
    pause: Option<Pause>,
    /// The intervals since the usual delay was last measured.
    age: u32,
    /// How often the slack has been doubled, and for how many intervals half of it would have done.
    doublings: u32,
    ample_intervals: u32,
}

#[derive(Clone, Copy, Default)]
struct Run {
    intervals: f64,
    longest: Duration,
    is_sudden: bool,
}

#[derive(Clone, Copy, Default)]
struct Pause {
    intervals: u32,
    /// The latest of those in a row in which the delay has stayed under a light load.
    in_vain: u32,
}

/// How much the resource was given in an interval.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Load {
    /// Background work had more than its least rates.
    Busy,
    /// And it was close to a known limit, where its own delays come and go.
    Probing,
    /// It had no more than its least rates, but live writes took nearly as much as the two did at the last limit.
    Draining,
    Light,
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

impl Run {
    fn worst(self, other: Self) -> Self {
        let intervals = self.intervals.max(other.intervals).min(MOST_STANDING - STANDING);
        Self { intervals, longest: self.longest.max(other.longest), is_sudden: false }
    }
}

impl BackOff {
    pub fn is_paused(&self) -> bool {
        self.pause.is_some()
    }

    pub fn is_too_long(&self, delay: Duration) -> bool {
        delay > self.tolerated(self.doublings)
    }

    pub fn forget_delays(&mut self) {
        (self.usual, self.last, self.run, self.chance, self.pause) = Default::default();
    }

    /// Ends an interval in which live writes were queueing up.
    pub fn make_way(&mut self) -> Verdict {
        let verdict = if self.is_paused() { Verdict::Hold } else { Verdict::Limit };
        (self.pause, self.age) = (Some(Pause::default()), 0);
        verdict
    }

    /// Ends an interval. `delay` is `None` if nothing was measured in it. `is_proven` says that the
    /// rate is near what has lately brought no delay, and that no limit is known to be near.
    pub fn judge(&mut self, delay: Option<Duration>, load: Load, is_proven: bool) -> Verdict {
        self.chance.intervals *= CHANCE_KEPT;
        self.chance.longest = self.chance.longest.mul_f64(CHANCE_KEPT);
        let delay = delay.unwrap_or(if self.is_paused() { self.usual } else { self.last });
        if self.is_too_long(delay) {
            if self.run.intervals == 0.0 {
                let is_grave = delay > GRAVE * self.tolerated(self.doublings);
                self.run.is_sudden = is_grave && is_proven && self.age > INTERVALS_TO_PROVE;
            }
            (self.run.intervals, self.run.longest) =
                (self.run.intervals + 1.0, self.run.longest.max(delay));
        }
        match self.pause {
            Some(pause) => self.judge_pause(pause, delay, load),
            None => self.judge_work(delay, load),
        }
    }

    fn judge_work(&mut self, delay: Duration, load: Load) -> Verdict {
        let is_busy = matches!(load, Load::Busy | Load::Probing);
        let (tolerated, twice) =
            (self.tolerated(self.doublings), delay.min(replace(&mut self.last, delay)));
        let is_faint = self.run.longest < tolerated.mul_f64(FAINT);
        if delay <= tolerated {
            let run = take(&mut self.run);
            self.chance = if is_faint && load == Load::Probing {
                self.chance
            } else {
                self.chance.worst(run)
            };
        }
        if !is_busy {
            self.usual = self.usual_after(delay.min(2 * tolerated));
        }
        let is_ample = self.doublings > 0 && delay < self.tolerated(self.doublings - 1);
        self.ample_intervals = if is_ample { self.ample_intervals + 1 } else { 0 };
        if self.ample_intervals > INTERVALS_IN_VAIN {
            (self.doublings, self.ample_intervals) = (self.doublings - 1, 0);
        }
        self.age = if is_busy { self.age + 1 } else { 0 };
        let is_grave = twice > (GRAVE * tolerated).max(self.chance.longest * 4 / 3);
        let doubt = f64::from(is_faint && load != Load::Probing);
        let stands = is_busy
            && (is_grave || self.run.intervals >= self.chance.intervals.max(doubt) + STANDING);
        if !stands && (self.age < INTERVALS_OF_TRUST || self.usual <= SLACK) {
            return if delay > tolerated { Verdict::Hold } else { Verdict::Clear };
        }
        let is_in_vain = self.age < INTERVALS_IN_VAIN
            && delay < 2 * tolerated
            && self.doublings < MOST_DOUBLINGS;
        self.doublings += u32::from(is_in_vain);
        (self.pause, self.age) = (Some(Pause::default()), 0);
        if stands && !is_in_vain { Verdict::Limit } else { Verdict::Hold }
    }

    fn judge_pause(&mut self, pause: Pause, delay: Duration, load: Load) -> Verdict {
        let has_stayed = self.is_too_long(delay) || delay > SLACK.max(self.run.longest * 2 / 5);
        let in_vain = if has_stayed && load == Load::Light { pause.in_vain + 1 } else { 0 };
        let intervals = pause.intervals + 1;
        let has_run_out = intervals >= *PAUSED_INTERVALS.end();
        let goes_on = has_stayed && in_vain < INTERVALS_TO_ACQUIT && !has_run_out;
        self.pause = (goes_on || intervals < *PAUSED_INTERVALS.start())
            .then_some(Pause { intervals, in_vain });
        if self.is_paused() {
            return Verdict::Hold;
        }
        self.usual = match delay {
            _ if has_stayed && has_run_out => delay,
            _ if delay < self.usual / 4 => self.usual / 2,
            _ => self.usual_after(delay),
        };
        let (run, _) = (take(&mut self.run), take(&mut self.last));
        if !(has_stayed || run.is_sudden && pause.in_vain > 0) {
            return Verdict::Hold;
        }
        self.chance = self.chance.worst(run);
        Verdict::Acquitted
    }

    fn tolerated(&self, doublings: u32) -> Duration {
        self.usual + self.usual / 4 + SLACK * (1 << doublings)
    }

    /// It rises faster than it falls, so that three intervals in four stay under it.
    fn usual_after(&self, delay: Duration) -> Duration {
        let weight = if delay > self.usual { 4 } else { 12 };
        ((weight - 1) * self.usual + delay) / weight
    }
}
