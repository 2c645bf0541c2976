//! Finds out how long commits take with no queue: between distant replicas, on a slow disk, or on
//! machines that are short of cores.
//!
//! No single answer can tell that time from overload. So while late writes hold others back, the window
//! *dips* to half for the last commit of each cycle. If answers then come twice as soon, their time was spent in a queue.
//! Leaders that share a bottleneck would each take the others' queue for that time, so all dip at once:
//! a cycle is a power of two of milliseconds, by the wall clock.
//!
//! # Invariant
//!
//! The time that it finds has no upper limit, but is never longer than writes took both before a dip
//! and during it. Wrong wall clocks therefore lengthen a queue only gradually, up to the request memory.

use std::time::Duration;

use hawser_model::{Instant, Now};

/// At least. The first half of a dip drains the queue, and the second is timed.
const COMMITS_PER_CYCLE: u32 = 8;
/// Writes that take this share of their former time in a dip have not been waiting for each other.
const NOT_HALVED: f64 = 0.62;
/// After any other dip, the time that was found earlier shrinks by this factor at least.
const FADING: f64 = 0.25;

#[derive(Default)]
pub struct Dips {
    pub unavoidable: Duration,
    next: Option<Dip>,
    not_before: Instant,
}

struct Dip {
    begins: Instant,
    length: Duration,
    took_before: Duration,
    /// Of the writes that were admitted in its second half: their bytes, and those times their seconds.
    sums: (f64, f64),
}

impl Dips {
    pub fn none_before(time: Instant) -> Self {
        Self { not_before: time, ..Self::default() }
    }

    pub fn is_on(&self, time: Instant) -> bool {
        self.next.as_ref().is_some_and(|it| (it.begins..it.begins + it.length).contains(&time))
    }

    /// `took` is what writes take at present, if that makes a dip worth its cost.
    pub fn plan(&mut self, took: Option<Duration>, now: Now) {
        if self.next.as_ref().is_some_and(|it| it.begins <= now.instant) {
            return;
        }
        self.next = took.filter(|_| self.not_before <= now.instant).map(|took_before| {
            let cycle_ms = (took_before * COMMITS_PER_CYCLE).as_millis().next_power_of_two() as i64;
            let length_ms = took_before.as_millis() as i64;
            let wait_ms = (cycle_ms - length_ms - now.wall.get() % cycle_ms).rem_euclid(cycle_ms);
            let [wait, length] = [wait_ms, length_ms].map(|it| Duration::from_millis(it as u64));
            Dip { begins: now.instant + wait, length, took_before, sums: (0.0, 0.0) }
        });
    }

    pub fn answered(&mut self, bytes: f64, admitted: Instant, now: Instant) {
        if let Some(dip) = self.next.take_if(|it| admitted >= it.begins + it.length) {
            let Ok(took) = Duration::try_from_secs_f64(dip.sums.1 / dip.sums.0) else { return };
            let is_unavoidable = took > dip.took_before.mul_f64(NOT_HALVED);
            let most =
                if is_unavoidable { dip.took_before } else { self.unavoidable.mul_f64(FADING) };
            self.unavoidable = took.min(most);
        } else if let Some(dip) =
            self.next.as_mut().filter(|it| admitted >= it.begins + it.length / 2)
        {
            dip.sums = (dip.sums.0 + bytes, dip.sums.1 + bytes * (now - admitted).as_secs_f64());
        }
    }
}
