//! Keeps the cluster time: the time for which the cluster has been seen running.
//!
//! # Invariant
//!
//! The cluster time advances only with the active controller's monotonic clock, and is never
//! corrected. Each controller goes on from the last note of it in the log. So the time between two
//! controllers, or that a salvage loses, delays expiry, and nothing can hasten it.
//!
//! Ages are counted no further than [`REACH`] beyond a committed note, and the next controller
//! allows no stamp before that. So a broker that has not heard of the change overrates no age.
//!
//! A note is good only for the stamps of its own log's terms. Any other term may have gone on from an
//! older note, so a salvage that finds one begins all ages again. It does find it: a running broker
//! sets its stamps back only for a term that half of the brokers have stored, and a new process leads
//! only followers that store its term.
//!
//! The wall clocks serve only to measure an outage, which counts once an operator confirms it.

use std::time::Duration;

use hawser_model::{AgeAdjustments, FeatureLevel, Instant, Interruption, Now, Timestamp};
use hawser_protocol::peer::control::Uptime;

/// How often the cluster time is written to the log. A change of controller loses up to this much.
const NOTE_INTERVAL: Duration = Duration::from_secs(1);
const REACH: Duration = Duration::from_secs(2);
/// Stamps stand still after a start, at a value that is spread over this many milliseconds. Otherwise each start from
/// one backup would give the same, and a reversal could take one history's batch for another's.
const SPREAD_MS: i64 = 1000;
/// A longer time between two steps is not counted: it may be a leap of the monotonic clock.
const LONGEST_STEP: Duration = Duration::from_secs(1);
/// A shorter outage is not worth an operator's attention.
const SHORTEST_OUTAGE: Duration = Duration::from_secs(60);
/// For how long after an outage it is reported, and can be confirmed.
const OUTAGE_REMEMBERED_FOR: Duration = Duration::from_secs(24 * 3600);

/// A note of the cluster time, as the active controller writes it to the metadata log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SteadyTime {
    pub time: Timestamp,
    /// Zero until the cluster time has begun.
    agreeing_clocks: usize,
    pub adjustments: AgeAdjustments,
    /// The last moment at which most wall clocks agreed.
    last_dated: Option<Dated>,
    /// The same, as it was before an outage that has not been confirmed.
    before_outage: Option<Dated>,
    /// Every running broker is known to have had the right cluster time up to this.
    pub confirmed: Option<Timestamp>,
}

/// One moment, by the cluster time and by the wall clocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Dated {
    time: Timestamp,
    wall: Timestamp,
}

pub struct Timekeeper {
    current: SteadyTime,
    /// The moment on this process's monotonic clock at which `current` holds.
    at: Instant,
    /// This machine's wall clock at the last step.
    own_wall: Timestamp,
    /// Earlier controllers may have had ages counted up to this.
    least_stamp: Timestamp,
    /// The cluster time at the takeover or the last long pause, until most wall clocks have agreed.
    resumed_at: Option<Timestamp>,
    /// The cluster time at the last long pause, during which another controller may have taken over.
    paused_at: Option<Timestamp>,
}

impl SteadyTime {
    pub fn with_confirmed(self, confirmed: Option<Timestamp>) -> Self {
        Self { confirmed, ..self }
    }

    /// No stamp counts as earlier than this note.
    pub fn with_ages_begun_again(self) -> Self {
        Self { adjustments: AgeAdjustments { began_at: self.time, ..self.adjustments }, ..self }
    }
}

impl Timekeeper {
    pub fn new(mut inherited: SteadyTime, now: Now) -> Self {
        let spread = Duration::from_millis(now.wall.get().rem_euclid(SPREAD_MS).cast_unsigned());
        let least_stamp = inherited.time + REACH + spread;
        if inherited.agreeing_clocks == 0 {
            (inherited.time, inherited.adjustments.began_at) = (now.wall, now.wall);
        }
        let current = SteadyTime { agreeing_clocks: 3, ..inherited };
        Self {
            current,
            at: now.instant,
            own_wall: now.wall,
            least_stamp,
            resumed_at: Some(current.time),
            paused_at: None,
        }
    }

    /// A cluster that is being founded has no stamps of an earlier count. A mirror may backdate its own.
    pub fn found_cluster(&mut self) {
        self.current.adjustments.began_at = Timestamp::default();
    }

    pub fn current(&self) -> SteadyTime {
        self.current
    }

    /// Begins a step. Returns false if it follows a long pause.
    pub fn advance(&mut self, now: Now) -> bool {
        let elapsed = Duration::from_millis((now.instant - self.at).as_millis() as u64);
        self.at = self.at + elapsed;
        // The machine may have been suspended, which only its wall clock shows.
        if now.wall - std::mem::replace(&mut self.own_wall, now.wall) > LONGEST_STEP {
            self.paused_at = Some(self.current.time + elapsed.min(LONGEST_STEP));
        }
        if elapsed > LONGEST_STEP {
            (self.resumed_at, self.paused_at) = (Some(self.current.time), Some(self.current.time));
            return false;
        }
        self.current.time = self.current.time + elapsed;
        true
    }

    /// What brokers are told, given the last note that is committed. `None` if there is none yet,
    /// or none since this controller was paused.
    pub fn uptime(&self, committed: SteadyTime) -> Option<Uptime> {
        let Self { current: SteadyTime { time, adjustments, .. }, least_stamp, .. } = *self;
        let is_sure = committed.agreeing_clocks > 0 && Some(committed.time) > self.paused_at;
        is_sure.then_some(Uptime {
            current: time,
            earliest: time.min(committed.time + REACH),
            least_stamp,
            // What makes things older counts only once it is committed.
            adjustments: AgeAdjustments { outage: committed.adjustments.outage, ..adjustments },
            wall: None,
            is_provisional: true,
        })
    }

    /// Takes the date on which most wall clocks agree.
    pub fn date(&mut self, wall: Timestamp) {
        let note = &mut self.current;
        let now = Dated { time: note.time, wall };
        if self.resumed_at.take().is_some()
            && let Some(last) = note.last_dated
            && last.outage_until(now).is_some()
            && note.before_outage.is_none_or(|earlier| earlier.outage_until(last).is_none())
        {
            note.before_outage = Some(last);
        }
        note.before_outage.take_if(|it| now.time - it.time > OUTAGE_REMEMBERED_FOR);
        note.last_dated = Some(now);
    }

    pub fn allow_for(&mut self, suspension: Interruption, level: FeatureLevel) {
        let known = &mut self.current.adjustments;
        match level >= FeatureLevel::new(5) {
            true => known.add_suspension(suspension),
            false => known.suspension = known.suspension.covering(suspension),
        }
        known.end_suspensions_by(self.current.time);
    }

    /// The time for which the cluster did not run, if the wall clocks are right.
    pub fn outage(&self) -> Option<Interruption> {
        let now = self.current.last_dated.filter(|_| self.resumed_at.is_none());
        self.current.before_outage?.outage_until(now?)
    }

    pub fn confirm(&mut self, outage: Interruption) {
        (self.current.adjustments.outage, self.current.before_outage) = (outage, None);
    }

    /// The note to write after `last`, if one is due.
    pub fn next_note(&self, last: SteadyTime) -> Option<SteadyTime> {
        let SteadyTime { time, agreeing_clocks, .. } = self.current;
        let note = self.current;
        let is_due = time - last.time >= NOTE_INTERVAL
            || (agreeing_clocks, note.adjustments) != (last.agreeing_clocks, last.adjustments)
            || self.paused_at.is_some_and(|paused| (last.time..time).contains(&paused));
        is_due.then_some(note)
    }
}

impl Dated {
    fn outage_until(self, now: Self) -> Option<Interruption> {
        let length = (now.wall - self.wall).saturating_sub(now.time - self.time);
        (length >= SHORTEST_OUTAGE).then_some(Interruption { stamps_before: self.time, length })
    }
}

hawser_format::schema! {
    struct SteadyTime {
        0 time: Timestamp, 1 agreeing_clocks: usize, 2 adjustments: AgeAdjustments [optional],
        3 last_dated: Option<Dated> [optional], 4 before_outage: Option<Dated> [optional],
        5 confirmed: Option<Timestamp> [optional],
    }
    struct Dated { 0 time: Timestamp, 1 wall: Timestamp }
}

#[cfg(test)]
mod tests;
