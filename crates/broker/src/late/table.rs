//! What becomes of a request, given its conflict and its connection's evidence.
//!
//! # Invariant
//!
//! A request that is only overtaken is refused only if a probe can show nothing, or if its client will not feel
//! that. None is refused that conflicts with nothing.

use hawser_coordinator::transactions::{MAY_BE_LATE, NEEDS_PROBE};
use hawser_model::Instant;
use hawser_protocol::kafka::ErrorCode;

/// What has happened since a request's connection was opened, other than on that connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Conflict {
    None,
    /// Its subject was last changed at this time. Either order is right if its client still waits.
    Overtaken(Instant),
    /// It must not be taken on this connection: its member has spoken on a newer one, it could tear a transaction,
    /// or it would undo a change and its client repeats it unseen.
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
    /// The same, and no probe is to show more: it may have timed out on a connection that stays open.
    HeldUp,
    /// At a probe, which came after whatever has overtaken the request.
    Probed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Take,
    /// Waits, with all that is behind it, until its client is known to be still there. It is then judged again.
    Probe,
    /// Closes the connection, in a way that the client retries or shows.
    Refuse,
}

pub fn look_up(conflict: Conflict, proven: Proven) -> Action {
    let action = match (conflict, proven) {
        (Conflict::Undoes, _) | (Conflict::Overtaken(_), Proven::HeldUp) => Action::Refuse,
        (_, Proven::Nothing) | (Conflict::Overtaken(_), Proven::Opened) => Action::Probe,
        (Conflict::None, _) | (_, Proven::Probed) => return Action::Take,
    };
    tracing::debug!(?conflict, ?proven, ?action, "a request may be late");
    action
}

#[cfg(test)]
mod tests {
    use super::{Action::*, Proven::*, *};

    #[test]
    fn only_a_conflict_has_a_request_refused() {
        let conflicts = [Conflict::None, Conflict::Overtaken(Instant::new(0)), Conflict::Undoes];
        for proven in [Nothing, Opened, HeldUp, Probed] {
            let [alone, overtaken, undoing] = conflicts.map(|it| look_up(it, proven));

            assert_eq!(alone, if proven == Nothing { Probe } else { Take });
            assert_eq!(overtaken == Take, proven == Probed);
            assert_eq!(overtaken == Refuse, proven == HeldUp);
            assert_eq!(undoing, Refuse);
        }
    }
}
