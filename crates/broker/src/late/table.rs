//! The table of late requests: what becomes of a request, given its conflict and its connection's evidence.
//!
//! # Invariant
//!
//! Exactly one row applies to any request. None takes a request that would undo another connection's
//! change, and none refuses a request that conflicts with nothing.

use hawser_coordinator::transactions::{MAY_BE_LATE, NEEDS_PROBE};
use hawser_model::Instant;
use hawser_protocol::kafka::ErrorCode;

use self::{Action::*, Proven::*, Work::*};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    /// A producer's write or call. KafkaJS loses records when it retries one, so a pause must not make it.
    Producing,
    /// A commit of offsets, a member's request, a deletion, or a change of the metadata.
    Changing,
}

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

/// The fifth column says whether a cut or a pause may have held the request up, if that matters.
type Row = (&'static str, &'static [Work], Conflict, &'static [Proven], Option<bool>, Action);

const ANY_WORK: &[Work] = &[Producing, Changing];
const ANY_PROOF: &[Proven] = &[Nothing, Opened, Probed];
const OVERTAKEN: Conflict = Conflict::Overtaken(Instant::new(0));

#[rustfmt::skip]
static TABLE: [Row; 8] = [
    //                     work          conflict          proven              held up      action
    ("undisturbed",        ANY_WORK,     Conflict::None,   &[Opened, Probed],  None,        Take),
    ("first request",      ANY_WORK,     Conflict::None,   &[Nothing],         None,        Probe),
    ("overtaken write",    &[Producing], OVERTAKEN,        &[Nothing, Opened], None,        Probe),
    ("concurrent write",   &[Producing], OVERTAKEN,        &[Probed],          None,        Take),
    ("overtaken change",   &[Changing],  OVERTAKEN,        &[Nothing, Opened], Some(false), Probe),
    ("concurrent change",  &[Changing],  OVERTAKEN,        &[Probed],          Some(false), Take),
    ("held-up change",     &[Changing],  OVERTAKEN,        ANY_PROOF,          Some(true),  Refuse),
    ("undoing",            ANY_WORK,     Conflict::Undoes, ANY_PROOF,          None,        Refuse),
];

pub fn look_up(work: Work, conflict: Conflict, proven: Proven, is_held_up: bool) -> Action {
    let conflict = if let Conflict::Overtaken(_) = conflict { OVERTAKEN } else { conflict };
    let mut rows = TABLE.iter().filter(|(_, works, its_conflict, proofs, held_up, _)| {
        (works.contains(&work) && *its_conflict == conflict && proofs.contains(&proven))
            && held_up.is_none_or(|it| it == is_held_up)
    });
    let (Some(&(row, .., action)), None) = (rows.next(), rows.next()) else {
        panic!("{work:?}, {conflict:?}, {proven:?} and {is_held_up} have no row, or two")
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
        for (&work, is_held_up) in ANY_WORK.iter().flat_map(|it| [(it, false), (it, true)]) {
            for &proven in ANY_PROOF {
                let [alone, overtaken, undoing] = [Conflict::None, OVERTAKEN, Conflict::Undoes]
                    .map(|conflict| look_up(work, conflict, proven, is_held_up));

                assert_eq!(alone, if proven == Nothing { Probe } else { Take });
                assert!(overtaken != Take || proven == Probed);
                assert!(overtaken != Probe || proven != Probed, "a proof is remembered");
                assert_eq!(undoing, Refuse);
            }
        }
    }
}
