//! How a broker asks the active controller for the time, and what it is told.

use hawser_model::{AgeAdjustments, Instant, Interruption, Nonce, Now, Timestamp};

/// A reading of a broker's clocks, which asks the controller for the time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClockReading {
    pub wall: Timestamp,
    /// The process that took the reading, and when it did by its own monotonic clock.
    pub boot: Nonce,
    pub taken_at: Instant,
    /// The stamps that this process may have made too early, because its monotonic clock stood still.
    pub suspension: Interruption,
    /// The cluster time in the last reply that it took. It cannot vouch for later stamps.
    pub confirmed: Option<Timestamp>,
}

impl ClockReading {
    pub fn moment(self) -> Now {
        Now { instant: self.taken_at, wall: self.wall }
    }
}

/// The time as the active controller saw it when `asked` arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeReply {
    pub asked: ClockReading,
    pub uptime: Uptime,
}

/// The cluster time, and the date apart from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Uptime {
    pub current: Timestamp,
    /// Ages may be counted up to this, and no further until the next reply.
    pub earliest: Timestamp,
    /// No stamp may be earlier than this.
    pub least_stamp: Timestamp,
    pub adjustments: AgeAdjustments,
    /// Lower and upper bounds on the date. `None` unless the wall clocks of most nodes agree.
    pub wall: Option<(Timestamp, Timestamp)>,
    /// Fewer than half of the brokers have stored this controller's term, so no broker may set its
    /// stamps back to this time yet. Controllers that are restored later might never learn of that.
    pub is_provisional: bool,
}

hawser_format::schema! {
    struct ClockReading {
        0 wall: Timestamp, 1 boot: Nonce, 2 taken_at: Instant,
        3 suspension: Interruption [optional],
        4 confirmed: Option<Timestamp> [optional],
    }
    struct TimeReply { 0 asked: ClockReading, 3 uptime: Uptime }
    struct Uptime {
        0 current: Timestamp, 1 earliest: Timestamp, 2 least_stamp: Timestamp,
        3 adjustments: AgeAdjustments, 4 wall: Option<(Timestamp, Timestamp)>,
        5 is_provisional: bool [optional],
    }
}
