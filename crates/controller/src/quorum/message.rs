//! What controllers say to each other.
//!
//! # Invariant
//!
//! Only a message that [is well formed](Body::is_well_formed) is acted on. Its numbers then leave
//! room to count on, and its entries are a stretch of some log that can be decoded.

use hawser_model::metadata::Position;
use hawser_model::{NodeId, Nonce};

use super::guard::Report;
use crate::image::{Decisions, MetadataImage};
use crate::item::Item;
use crate::membership::Membership;

/// No real term or index comes near this, and nothing that is added to it overflows.
const MAX_COUNTER: u64 = 1 << 62;

pub enum Body {
    /// Asks for a report.
    Query,
    Report(Report),
    /// Asks for a report that is sure to be made after this question.
    Inquiry(Nonce),
    Finding(Nonce, Report),
    /// From a standby, whom most brokers are calling because the active one does not answer them.
    Complaint,
    /// From a standby, whom this fenced broker is calling because the active one does not answer it.
    Plea(NodeId),
    /// Asks whether the receiver would vote for the sender in `term`, which has not begun yet.
    PreVote {
        term: u64,
        last: Position,
    },
    PreVoteGranted {
        term: u64,
    },
    /// In a leadership transfer, the receiver votes although it still hears from the leader.
    RequestVote {
        term: u64,
        last: Position,
        is_transfer: bool,
    },
    /// A refusal also answers a `PreVote`, and tells its sender of a later term.
    Vote {
        term: u64,
        is_granted: bool,
        /// Of the voter's own log.
        last: Position,
    },
    Append(Append),
    Appended(Appended),
    /// The leader hands over, and the receiver is to campaign at once.
    TimeoutNow {
        term: u64,
    },
}

/// A stretch of the leader's log. One without entries is a heartbeat.
pub struct Append {
    pub term: u64,
    /// Rises with every message of the leader.
    pub serial: u64,
    pub commit: u64,
    pub previous: Position,
    /// Of everything up to `previous`, for a follower that needs entries which the leader has
    /// dropped.
    pub snapshot: Option<Item>,
    pub entries: Vec<Item>,
}

/// Answers each [`Append`] at once, so that a slow disk does not make its follower look dead, and
/// is sent again whenever more is durable.
#[derive(Clone, Copy)]
pub struct Appended {
    pub term: u64,
    /// Of the latest `Append`.
    pub serial: u64,
    /// That one did not fit onto the follower's log.
    pub is_rejected: bool,
    pub last: Position,
    pub durable: Position,
    pub commit: u64,
}

impl Body {
    pub fn is_well_formed(&self) -> bool {
        match self {
            Self::Query | Self::Inquiry(_) | Self::Complaint | Self::Plea(_) => true,
            Self::Report(report) | Self::Finding(_, report) => {
                let proven = report.committed.map(|proof| proof.position).unwrap_or_default();
                [report.term, proven.term, proven.index].iter().all(|&it| it < MAX_COUNTER)
                    && report.members.is_well_formed()
            }
            Self::PreVote { term, .. }
            | Self::PreVoteGranted { term }
            | Self::RequestVote { term, .. }
            | Self::Vote { term, .. }
            | Self::Appended(Appended { term, .. })
            | Self::TimeoutNow { term } => *term < MAX_COUNTER,
            Self::Append(append) => append.is_well_formed(),
        }
    }
}

impl Append {
    pub fn positions(&self) -> impl Iterator<Item = Position> {
        [self.previous].into_iter().chain(self.entries.iter().map(|entry| entry.position))
    }

    pub fn last(&self) -> Position {
        self.entries.last().map_or(self.previous, |entry| entry.position)
    }

    fn is_well_formed(&self) -> bool {
        let follows = |(before, entry): (Position, &Item)| {
            let has_same_term = entry.position.term == before.term;
            entry.position.index == before.index + 1
                && match (&entry.members, &entry.data[..]) {
                    (None, []) => entry.position.term > before.term,
                    (None, data) => has_same_term && Decisions::decode(data).is_ok(),
                    (Some(members), data) => {
                        has_same_term && members.is_well_formed() && data.is_empty()
                    }
                }
        };
        let is_of_previous = |snapshot: &Item| {
            snapshot.position == self.previous
                && snapshot.members.as_ref().is_some_and(Membership::is_well_formed)
                && MetadataImage::decode(snapshot).is_ok()
        };
        self.term.max(self.previous.index) < MAX_COUNTER
            && self.last().term <= self.term
            && self.positions().zip(&self.entries).all(follows)
            && self.snapshot.as_ref().is_none_or(is_of_previous)
    }
}

hawser_format::schema! {
    enum Body {
        0 Query,
        1 Report(report: Report),
        2 Inquiry(nonce: Nonce),
        3 Finding(nonce: Nonce, report: Report),
        4 Complaint,
        5 PreVote { 0 term: u64, 1 last: Position },
        6 PreVoteGranted { 0 term: u64 },
        7 RequestVote { 0 term: u64, 1 last: Position, 2 is_transfer: bool },
        8 Vote { 0 term: u64, 1 is_granted: bool, 2 last: Position [optional] },
        9 Append(append: Append),
        10 Appended(appended: Appended),
        11 TimeoutNow { 0 term: u64 },
        29 Plea(broker: NodeId),
    }
    struct Append {
        0 term: u64, 1 serial: u64, 2 commit: u64, 3 previous: Position, 4 snapshot: Option<Item>,
        5 entries: Vec<Item>,
    }
    struct Appended {
        0 term: u64, 1 serial: u64, 2 is_rejected: bool, 3 last: Position, 4 durable: Position,
        5 commit: u64,
    }
}
