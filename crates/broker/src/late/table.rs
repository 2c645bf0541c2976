//! The table of late requests: what becomes of a request, given its conflict and its connection's evidence.
//!
//! # Invariant
//!
//! Exactly one row applies to any request. None takes a request that would undo another connection's
//! change, and none refuses a request that conflicts with nothing.

use hawser_coordinator::transactions::{MAY_BE_LATE, NEEDS_PROBE};
use hawser_model::Instant;
use hawser_protocol::kafka::ErrorCode;

use self::{Action::*, Proven::*};

/// What has happened since a request's connection was opened, other than on that connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Conflict {
    None,
    /// Its subject was last changed at this time. Either order is right if its client still waits.
    Overtaken(Instant),
    /// It would reverse a change, or destroy what followed one, that its own client may have made after
    /// giving it up.
    Undoes,
}

impl Conflict {
    /// The transaction coordinator names a conflict by the code with which it declines a call.
    pub fn named_by(code: ErrorCode, now: Instant) -> Self {
        match code {
            MAY_BE_LATE => Self::Undoes,
            NEEDS_PROBE => Self::Overtaken(now),
            _ => Self::None,
        }
    }
}

/// The latest time at which the client is known not to have given the request up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proven {
    /// The network may have delayed the connection itself, together with the request.
    Nothing,
    /// When the broker accepted the connection.
    Opened,
    /// The same, and no probe can show more: it may have timed out on a connection that stays open.
    HeldUp,
    /// At a probe, which came after whatever has overtaken the request.
    Probed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Take,
    /// Waits, with all that is behind it, until the client's machine has acknowledged a byte. It is then judged again.
    Probe,
    /// Closes the connection, in a way that the client retries or shows.
    Refuse,
}

const OVERTAKEN: Conflict = Conflict::Overtaken(Instant::new(0));

#[rustfmt::skip]
static TABLE: [(&str, Conflict, &[Proven], Action); 6] = [
    ("undisturbed",   Conflict::None,   &[Opened, HeldUp, Probed],          Take),
    ("first request", Conflict::None,   &[Nothing],                         Probe),
    ("overtaken",     OVERTAKEN,        &[Nothing, Opened],                 Probe),
    ("concurrent",    OVERTAKEN,        &[Probed],                          Take),
    ("held up",       OVERTAKEN,        &[HeldUp],                          Refuse),
    ("undoing",       Conflict::Undoes, &[Nothing, Opened, HeldUp, Probed], Refuse),
];

pub fn look_up(conflict: Conflict, proven: Proven) -> Action {
    let conflict = if let Conflict::Overtaken(_) = conflict { OVERTAKEN } else { conflict };
    let mut rows = TABLE.iter().filter(|row| row.1 == conflict && row.2.contains(&proven));
    let (Some(&(row, .., action)), None) = (rows.next(), rows.next()) else {
        panic!("{conflict:?} and {proven:?} have no row, or two")
    };
    if action != Take {
        tracing::debug!(row, ?action, "a request may be late");
    }
    action
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_request_has_one_row_and_only_a_conflict_has_it_refused() {
        for proven in [Nothing, Opened, HeldUp, Probed] {
            let [alone, overtaken, undoing] =
                [Conflict::None, OVERTAKEN, Conflict::Undoes].map(|it| look_up(it, proven));

            assert_eq!(alone, if proven == Nothing { Probe } else { Take });
            assert_eq!(overtaken == Take, proven == Probed);
            assert_eq!(undoing, Refuse);
        }
    }
}
