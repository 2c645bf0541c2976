//! The broker's clock for timeouts.
//!
//! # Invariant
//!
//! The clock stands still while the process is paused. A broker that was paused for a minute wakes
//! to find that only a moment has passed, and so does not time out its peers or its disks. The
//! machine's wall clock is only an input to the date, and can cut a lease short.

use std::time::Duration;

use hawser_model::{ClusterNow, Instant, Nonce, Now};
use hawser_protocol::peer::control::{ClockReading, TimeReply};

use crate::cluster_time::ClusterTime;

/// How often the broker checks for timeouts and does its periodic work.
pub const TICK: Duration = Duration::from_millis(50);

/// The most that the clock advances between two steps. Anything longer is taken for a pause.
const LONGEST_STEP: Duration = Duration::from_millis(150);

/// After a pause of this length, clients may have given up the requests that lie in the sockets.
const LONG_PAUSE: Duration = Duration::from_secs(2);

pub struct Clock {
    outside: Now,
    /// The time for which the process has been running and not paused.
    steady: Instant,
    next_tick: Instant,
    woke_at: Option<Instant>,
    cluster_time: ClusterTime,
}

impl Clock {
    pub fn new(now: Now) -> Self {
        let (steady, next_tick, cluster_time) = Default::default();
        Self { outside: now, steady, next_tick, woke_at: None, cluster_time }
    }

    pub fn advance(&mut self, now: Now) {
        self.steady = self.steady + (now.instant - self.outside.instant).min(LONGEST_STEP);
        if self.outside.instant + LONG_PAUSE <= now.instant
            || self.outside.wall + LONG_PAUSE <= now.wall
        {
            self.woke_at = Some(self.steady);
        }
        self.outside = now;
    }

    /// When the last long pause ended, or suspension of the machine.
    pub fn woke_at(&self) -> Option<Instant> {
        self.woke_at
    }

    pub fn now(&self) -> Instant {
        self.steady
    }

    /// The machine's clocks, for [`Self::most_time_since`].
    pub fn outside(&self) -> Now {
        self.outside
    }

    /// For what others count on to end in time. Pauses count, and so does a suspension of the machine,
    /// which only its wall clock shows.
    pub fn most_time_since(&self, moment: Now) -> Duration {
        (self.outside.instant - moment.instant).max(self.outside.wall - moment.wall)
    }

    pub fn cluster_now(&self) -> ClusterNow {
        self.cluster_time.now(self.outside, self.steady)
    }

    pub fn knows_cluster_time(&self) -> bool {
        self.cluster_time.is_known()
    }

    pub fn reading(&self, boot: Nonce) -> ClockReading {
        let Now { wall, instant: taken_at } = self.outside;
        let (suspension, confirmed) =
            (self.cluster_time.own_suspension(), self.cluster_time.confirmed());
        ClockReading { wall, boot, taken_at, suspension, confirmed }
    }

    pub fn hear(&mut self, reply: TimeReply) {
        self.cluster_time.hear(reply, self.outside.instant, self.steady);
    }

    pub fn take_tick(&mut self) -> bool {
        let is_due = self.steady >= self.next_tick;
        if is_due {
            self.next_tick = self.steady + TICK;
        }
        is_due
    }

    /// When the next tick or `timer` is due, on the I/O layer's clock.
    pub fn next_wake(&self, timer: Option<Instant>) -> Instant {
        let due = timer.map_or(self.next_tick, |timer| timer.min(self.next_tick));
        self.outside.instant + (due - self.steady)
    }
}

/// Limits an action to once in each period.
#[derive(Default)]
pub struct Every {
    next: Instant,
}

impl Every {
    pub fn is_due(&mut self, period: Duration, now: Instant) -> bool {
        let is_due = now >= self.next;
        if is_due {
            self.next = now + period;
        }
        is_due
    }
}
