//! What this broker knows of the cluster time and of the date, from the controller's replies.
//!
//! # Invariant
//!
//! Ages are counted up to the last reply and no further, so they stand still while no controller
//! answers. Stamps count from when the heartbeat was sent, and go on meanwhile, so they err late.
//!
//! Only a monotonic clock that stands still, as on a suspended machine, makes stamps early. The next
//! reply shows that. From then on this broker, and through the controller every other, counts
//! earlier stamps as that much later. If it dies first, its partitions' leader gaps cover them.

use std::time::Duration;

use hawser_model::{AgeAdjustments, ClusterNow, Instant, Interruption, Now, Timestamp};
use hawser_protocol::peer::control::{TimeReply, Uptime};

/// Ages are counted short by this much, which covers rounding and the drift of monotonic clocks.
const MARGIN: Duration = Duration::from_millis(40);
/// This machine's wall clock is more precise than the controller's reply, so clients are given its
/// date while it is no further behind the others' than this...
const MOST_WALL_LAG: Duration = Duration::from_millis(100);
/// ...and no further ahead than this. Their readings may have been delayed on the way.
const MOST_WALL_LEAD: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct ClusterTime {
    /// When the reading was taken that the last reply answered.
    asked_at: Instant,
    earliest: Option<Timestamp>,
    latest: Option<Bound>,
    least_stamp: Timestamp,
    /// The cluster time in the last reply.
    confirmed: Option<Timestamp>,
    /// The controller's, with this process's own suspensions.
    adjustments: AgeAdjustments,
    /// Covers those of them that the controller's last reply lacked.
    untold: Interruption,
    /// Only the suspensions: when this process's own monotonic clock is known to have stood still.
    own: AgeAdjustments,
    /// Lower and upper bounds on the date. `None` until most nodes' clocks have agreed.
    wall: Option<(Bound, Bound)>,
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

    pub fn own_suspension(&self) -> Interruption {
        self.untold
    }

    pub fn confirmed(&self) -> Option<Timestamp> {
        self.confirmed
    }

    /// Takes the controller's reply to a clock reading that this process sent. `awake` is the same
    /// moment as `now`, on the clock that stops while the broker is paused.
    pub fn hear(&mut self, reply: TimeReply, now: Instant, awake: Instant) {
        let asked_at = reply.asked.taken_at;
        if asked_at < self.asked_at {
            return;
        }
        self.asked_at = asked_at;
        if let Some((earliest, latest)) = reply.uptime.wall {
            self.wall =
                Some((Bound { time: earliest, at: awake }, Bound { time: latest, at: asked_at }));
        }
        self.follow(reply.uptime, now);
        self.adjust(reply.uptime.adjustments);
    }

    fn adjust(&mut self, told: AgeAdjustments) {
        (self.adjustments, self.untold) = (told, Interruption::default());
        for own in self.own.suspensions() {
            if !told.suspensions().any(|it| it.covering(own) == it) {
                self.adjustments.add_suspension(own);
                self.untold = self.untold.covering(own);
            }
        }
    }

    fn follow(&mut self, uptime: Uptime, now: Instant) {
        self.earliest = Some(uptime.earliest);
        (self.least_stamp, self.confirmed) = (uptime.least_stamp, Some(uptime.current));
        let told = Bound { time: uptime.current, at: self.asked_at };
        let Some(own) = self.latest.map(|it| it.carried_to(now)) else {
            return self.latest = Some(told);
        };
        // A bound that the reply does not contradict is kept. Otherwise a slow reply would hide a
        // suspension that is shorter than its own delay.
        if own >= uptime.current && (own <= told.carried_to(now) || uptime.is_provisional) {
            return;
        }
        if uptime.current - own > MARGIN / 2 {
            let stamps_before = told.carried_to(now);
            let suspension = Interruption { stamps_before, length: stamps_before - own };
            tracing::warn!(
                "the cluster time has leapt by {:?}, as when this machine was suspended or the \
                 controllers recovered their metadata; whatever was written until now expires that \
                 much later",
                suspension.length
            );
            self.own.add_suspension(suspension);
        }
        self.own.end_suspensions_by(told.carried_to(now));
        self.latest = Some(told);
    }

    pub fn now(&self, outside: Now, awake: Instant) -> ClusterNow {
        let agreed = self.wall.map_or(outside.wall, |(_, it)| it.carried_to(outside.instant));
        let believable = agreed - MOST_WALL_LAG..=agreed + MOST_WALL_LEAD;
        let latest = self.latest.map_or(outside.wall, |it| it.carried_to(outside.instant));
        ClusterNow {
            instant: awake,
            earliest: self.earliest.unwrap_or(Timestamp::MIN) - MARGIN,
            latest: latest.max(self.least_stamp),
            adjustments: self.adjustments,
            leader_gaps: Default::default(),
            wall: if believable.contains(&outside.wall) { outside.wall } else { agreed },
            earliest_wall: self.wall.map_or(Timestamp::MIN, |(it, _)| it.carried_to(awake)),
        }
    }
}
