//! Says how much a change of a group's offsets is in doubt, since its client may have abandoned it.
//!
//! # Invariant
//!
//! A change is in doubt only if it would undo one that another connection has made since its own was
//! last known to be open. A step back undoes any change, and a step forward undoes a *rewind*: a step
//! back or a deletion. A change that is in doubt is taken only once a probe has shown that its client
//! still waits.
//!
//! A proxy can answer a probe for a client that has gone. So if the other connection is the newer one,
//! a client that repeats refused requests is made to do that first.
//!
//! Nothing here is written to the log. A new coordinator takes its election for a rewind of everything.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

use hawser_coordinator::groups::Commit;
use hawser_coordinator::transactions::Source;
use hawser_model::{Instant, Map, PartitionId};
use hawser_protocol::kafka::ErrorCode;

use crate::event::ConnectionId;

/// At least this many of the latest subjects are remembered, and at most twice as many.
const GENERATION: usize = 100_000;

/// Makes a client send its request again, to the same broker.
pub const REPEAT: ErrorCode = ErrorCode::CoordinatorLoadInProgress;

#[derive(Default)]
pub struct LateCommits {
    recent: BTreeMap<Subject, Changes>,
    older: BTreeMap<Subject, Changes>,
    recent_since: Option<Instant>,
    /// A subject that is in neither may have been changed until then.
    forgotten_at: Option<Instant>,
    /// The open connections that have had a change in doubt.
    doubted: Map<ConnectionId, Doubted>,
}

/// A hash of a group by itself, or with a member id or a partition.
type Subject = u64;

#[derive(Clone, Copy)]
struct Changes {
    last: Change,
    last_rewind: Option<Change>,
}

#[derive(Clone, Copy)]
struct Change {
    at: Instant,
    connection: ConnectionId,
}

#[derive(Default)]
struct Doubted {
    proven_at: Instant,
    /// Whether a change has been refused since then, so that the next may be its repeat.
    was_refused: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Doubt {
    #[default]
    None,
    Overtaken,
    /// It may have been overtaken on a newer connection, to which its own client would have turned.
    Replaced,
}

/// How much a commit is in doubt, whichever way it turns out to move its offsets.
#[derive(Clone, Copy, Debug, Default)]
pub struct Doubts {
    pub forward: Doubt,
    pub back: Doubt,
}

/// What a request changes.
#[derive(Debug)]
pub struct Subjects {
    group: Subject,
    member: Option<Subject>,
    partitions: Vec<Subject>,
}

impl Subjects {
    pub fn of(commit: &Commit) -> Self {
        let member = Some(commit.member).filter(|it| !it.is_empty());
        let member = member.map(|member| hash((commit.group, member)));
        Self { member, ..Self::partitions(commit.group, commit.offsets.iter().map(|it| it.0)) }
    }

    /// No partition stands for the whole group.
    pub fn partitions(group: &str, partitions: impl IntoIterator<Item = PartitionId>) -> Self {
        let group = hash(group);
        let partitions = partitions.into_iter().map(|it| hash((group, it))).collect();
        Self { group, member: None, partitions }
    }
}

impl LateCommits {
    pub fn doubts(&self, of: &Subjects, source: Source, elected_at: Option<Instant>) -> Doubts {
        let own = ConnectionId(source.connection);
        let open_at = self.doubted.get(&own).map_or(source.opened_at, |it| it.proven_at);
        let doubt = |change: Option<Change>| match change {
            Some(it) if it.at >= open_at && it.connection > own => Doubt::Replaced,
            Some(it) if it.at >= open_at && it.connection < own => Doubt::Overtaken,
            _ => Doubt::None,
        };
        let mut doubts = Doubts::default();
        let mut add = |forward: Doubt, back: Doubt, most: Doubt| {
            doubts.forward = doubts.forward.max(forward.min(most));
            doubts.back = doubts.back.max(back.max(forward).min(most));
        };
        // A member's generation keeps it from undoing what others have done before it joined.
        let of_others = if of.member.is_some() { Doubt::Overtaken } else { Doubt::Replaced };
        if elected_at >= Some(open_at) {
            add(of_others, Doubt::Replaced, Doubt::Replaced);
        }
        if let Some(group) = self.changes(of.group).filter(|_| of.member.is_none()) {
            let back = doubt(Some(group.last)).min(Doubt::Overtaken);
            add(doubt(group.last_rewind), back, Doubt::Replaced);
        }
        let partitions = of.partitions.iter().map(|&it| (it, of_others));
        for (subject, most) in partitions.chain(of.member.map(|it| (it, Doubt::Replaced))) {
            if let Some(it) = self.changes(subject) {
                add(doubt(it.last_rewind), doubt(Some(it.last)), most);
            }
        }
        if self.forgotten_at >= Some(open_at) {
            add(Doubt::Overtaken, Doubt::Overtaken, Doubt::Overtaken);
        }
        doubts
    }

    /// Whether a change that is in this much doubt must be refused with [`REPEAT`], and not be probed
    /// yet. Its connection must be open.
    pub fn must_be_repeated(&mut self, source: Source, doubt: Doubt) -> bool {
        let new = Doubted { proven_at: source.opened_at, was_refused: false };
        let doubted = self.doubted.entry(ConnectionId(source.connection)).or_insert(new);
        doubt == Doubt::Replaced && !std::mem::replace(&mut doubted.was_refused, true)
    }

    /// A probe has just shown that the connection is open.
    pub fn note_proof(&mut self, source: Source, now: Instant) {
        if let Some(doubted) = self.doubted.get_mut(&ConnectionId(source.connection)) {
            *doubted = Doubted { proven_at: now, was_refused: false };
        }
    }

    pub fn disconnect(&mut self, connection: ConnectionId) {
        self.doubted.remove(&connection);
    }

    pub fn note(&mut self, of: &Subjects, source: Source, is_rewind: bool, now: Instant) {
        let last = Change { at: now, connection: ConnectionId(source.connection) };
        let own = of.member.as_ref().map_or(&of.partitions[..], std::slice::from_ref);
        let group = (of.group, is_rewind && own.is_empty());
        for (subject, is_rewind) in own.iter().map(|&it| (it, is_rewind)).chain([group]) {
            let earlier = self.changes(subject).and_then(|it| it.last_rewind);
            if self.recent.len() == GENERATION {
                self.older = std::mem::take(&mut self.recent);
                self.forgotten_at = self.recent_since.replace(now);
            }
            let last_rewind = is_rewind.then_some(last).or(earlier);
            self.recent.insert(subject, Changes { last, last_rewind });
        }
    }

    fn changes(&self, subject: Subject) -> Option<Changes> {
        self.recent.get(&subject).or_else(|| self.older.get(&subject)).copied()
    }
}

fn hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}
