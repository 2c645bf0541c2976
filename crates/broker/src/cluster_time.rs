//! The cluster time: a lower and an upper bound on the true time, which the broker gets from the
//! controller and extrapolates between the controller's replies.
//!
//! # Invariant
//!
//! `earliest` is not after the true time and `latest` is not before it, whatever this machine's
//! wall clock says, and whether or not a controller can be reached.
//!
//! Each bound errs on its own safe side. `earliest` counts from when a reply arrived, on the clock
//! that stops while the broker is paused. `latest` counts from when the heartbeat was sent, on the
//! clock that does not stop.

use std::time::Duration;

use hawser_model::{ClusterNow, Instant, Now, Timestamp};
use hawser_protocol::peer::control::TimeReply;

/// The wall clock is more precise than the controller's reply, and clients see our timestamps as
/// `LogAppendTime`. So the wall clock serves as the upper bound while it is no further behind than
/// this. `earliest` is lowered by the same amount to compensate.
const MOST_WALL_LAG: Duration = Duration::from_millis(100);
/// A timestamp that is ahead only keeps data for longer, so the wall clock may lead by much more.
const MOST_WALL_LEAD: Duration = Duration::from_secs(300);

#[derive(Default)]
pub struct ClusterTime {
    /// `None` until a majority of the nodes' clocks agree on a time. Until then nothing expires.
    earliest: Option<Bound>,
    latest: Option<Bound>,
}

#[derive(Clone, Copy)]
struct Bound {
    time: Timestamp,
    at: Instant,
}

impl Bound {
    fn carried_to(self, now: Instant) -> Timestamp {
        self.time + (now - self.at)
    }
}

impl ClusterTime {
    pub fn is_known(&self) -> bool {
        self.latest.is_some()
    }

    /// Takes the controller's reply to a clock reading that this process sent. `awake` is the
    /// current time on the clock that stops while the broker is paused.
    pub fn hear(&mut self, reply: TimeReply, awake: Instant) {
        let is_overtaken = self.latest.is_some_and(|it| it.at > reply.asked.taken_at);
        // Bounds that a majority once agreed on are better than new ones from too few nodes.
        let is_weaker = reply.earliest.is_none() && self.earliest.is_some();
        if !is_overtaken && !is_weaker {
            self.earliest = reply.earliest.map(|time| Bound { time, at: awake });
            self.latest = Some(Bound { time: reply.latest, at: reply.asked.taken_at });
        }
    }

    pub fn now(&self, outside: Now, awake: Instant) -> ClusterNow {
        let earliest = self.earliest.map_or(Timestamp::MIN, |it| it.carried_to(awake));
        let latest = self.latest.map_or(outside.wall, |it| it.carried_to(outside.instant));
        let believable = latest - MOST_WALL_LAG..=latest + MOST_WALL_LEAD;
        ClusterNow {
            instant: awake,
            earliest: earliest - MOST_WALL_LAG,
            latest: if believable.contains(&outside.wall) { outside.wall } else { latest },
        }
    }
}
