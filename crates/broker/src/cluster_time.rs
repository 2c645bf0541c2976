//! The broker's bounds on the true time, carried forward between the controller's replies.
//!
//! # Invariant
//!
//! `earliest` is not after the true time and `latest` is not before it, whatever this machine's
//! wall clock says, and whether or not a controller can be reached.
//!
//! Each bound errs to its own side. `earliest` counts from when a reply arrived, on the clock that
//! stops while the broker is paused. `latest` counts from when the question was asked, on the clock
//! that does not stop.

use std::time::Duration;

use hawser_model::{ClusterNow, Instant, Now, Timestamp};
use hawser_protocol::peer::control::TimeReply;

/// The wall clock is more exact than a reply, and clients see stamps as `LogAppendTime`. So it is
/// used for stamping while it is no further behind than this. `earliest` is put back to make up.
const MOST_WALL_LAG: Duration = Duration::from_millis(100);
/// A stamp that is ahead only keeps something for longer, so more is allowed in that direction.
const MOST_WALL_LEAD: Duration = Duration::from_secs(300);

#[derive(Default)]
pub struct ClusterTime {
    /// `None` until a majority has vouched for a time. Until then nothing expires.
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

    /// Takes the reply to a reading of this very process. `awake` is the clock that stops.
    pub fn hear(&mut self, reply: TimeReply, awake: Instant) {
        let is_overtaken = self.latest.is_some_and(|it| it.at > reply.asked.taken_at);
        // What a majority once vouched for is better than what too few nodes say now.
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
