//! Says how much a change of a group's offsets is in doubt, since its client may have abandoned it.
//!
//! # Invariant
//!
//! A change is in doubt only if it would undo one that another connection has made since its own was
//! last known to be open. A step back undoes any change. A step forward may undo that of a newer
//! connection, or a *rewind*: a step back or a deletion. A change that is in doubt is taken only once a probe has shown that its client
//! still waits.
//!
//! A proxy can answer a probe for a client that has gone. So if the client may have turned to a newer
//! connection, the change is refused first, and only its repeat is probed.
//!
//! Nothing here is written to the log. A new coordinator takes its election for a rewind of each offset
//! that the client itself may have changed at another coordinator, since it opened the connection.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::time::Duration;

use hawser_coordinator::groups::Commit;
use hawser_coordinator::transactions::Source;
use hawser_model::{Instant, Map, PartitionId, Timestamp};
use hawser_protocol::kafka::ErrorCode;

use crate::event::ConnectionId;

/// At least this many of the latest subjects are remembered, and at most twice as many.
const GENERATION: usize = 100_000;

/// Makes a client send its request again, to the same broker.
pub const REPEAT: ErrorCode = ErrorCode::CoordinatorLoadInProgress;

/// Another change that comes within this time of a refusal may have been sent before it.
const BURST: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct LateCommits {
    recent: BTreeMap<Subject, Changes>,
    older: BTreeMap<Subject, Changes>,
    recent_since: Option<Instant>,
    /// A subject that is in neither may have been changed until then.
    forgotten_at: Option<Instant>,
    /// The open connections that have asked for a change.
    committers: Map<ConnectionId, Committer>,
}

/// A hash of a group by itself, or with a member id or a partition.
type Subject = u64;

#[derive(Clone, Copy)]
struct Changes {
    last: Change,
    /// The last change that any other connection has made.
    before: Option<Change>,
    last_rewind: Option<Change>,
}

impl Changes {
    fn last_by_another_than(self, own: ConnectionId) -> Option<Change> {
        if self.last.connection == own { self.before } else { Some(self.last) }
    }
}

#[derive(Clone, Copy)]
struct Change {
    at: Instant,
    connection: ConnectionId,
}

#[derive(Default)]
struct Committer {
    proven_at: Instant,
    /// When a change was refused whose repeat is awaited, and a hash of that change.
    refused: Option<(Instant, u64)>,
    heartbeat_refused_at: Option<Instant>,
    /// The time that is stored with its last commit that was no rewind.
    advanced_at: Option<Timestamp>,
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
    /// A hash of the offsets that it commits.
    offsets: u64,
}

impl Subjects {
    pub fn of(commit: &Commit) -> Self {
        let member = Some(commit.member).filter(|it| !it.is_empty());
        let member = member.map(|member| hash((commit.group, member)));
        let offsets = commit.offsets.iter().fold(0, |all, it| hash((all, it.1.offset)));
        Self {
            member,
            offsets,
            ..Self::partitions(commit.group, commit.offsets.iter().map(|it| it.0))
        }
    }

    fn any_member(&self) -> Subject {
        !self.group
    }

    /// No partition stands for the whole group.
    pub fn partitions(group: &str, partitions: impl IntoIterator<Item = PartitionId>) -> Self {
        let group = hash(group);
        let partitions = partitions.into_iter().map(|it| hash((group, it))).collect();
        Self { group, member: None, partitions, offsets: 0 }
    }
}

impl LateCommits {
    /// Must be called when a change comes, while its connection is open.
    pub fn watch(&mut self, source: Source) {
        let new = Committer { proven_at: source.opened_at, ..Committer::default() };
        self.committers.entry(ConnectionId(source.connection)).or_insert(new);
    }

    /// An offset that is stored with no later time has not been changed since this connection moved it.
    pub fn advanced_at(&self, source: Source) -> Option<Timestamp> {
        self.committers.get(&ConnectionId(source.connection))?.advanced_at
    }

    /// Whether a client that is no member has changed the `place`th of these partitions here since then.
    pub fn has_changed_since(&self, of: &Subjects, place: usize, since: Option<Instant>) -> bool {
        self.changes(of.partitions[place]).is_some_and(|it| Some(it.last.at) > since)
    }

    pub fn doubts(&self, of: &Subjects, source: Source, elected_at: Option<Instant>) -> Doubts {
        let own = ConnectionId(source.connection);
        let open_at = self.committers.get(&own).map_or(source.opened_at, |it| it.proven_at);
        // An operator's tool, by contrast, has never read on, and waits until the reader has gone.
        let may_be_successor = |other| {
            other > own
                && (self.committers.contains_key(&other) || self.advanced_at(source).is_some())
        };
        let doubt = |change: Option<Change>| match change.filter(|it| it.at >= open_at) {
            Some(it) if may_be_successor(it.connection) => Doubt::Replaced,
            Some(it) if it.connection != own => Doubt::Overtaken,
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
            let back = doubt(group.last_by_another_than(own)).min(Doubt::Overtaken);
            add(doubt(group.last_rewind), back, Doubt::Replaced);
            let by_members =
                self.changes(of.any_member()).and_then(|it| it.last_by_another_than(own));
            add(doubt(by_members), Doubt::None, Doubt::Overtaken);
        }
        let partitions = of.partitions.iter().map(|&it| (it, of_others));
        for (subject, most) in partitions.chain(of.member.map(|it| (it, Doubt::Replaced))) {
            if let Some(it) = self.changes(subject) {
                add(doubt(it.last_rewind), doubt(it.last_by_another_than(own)), most);
                // Its own client may have sought back on the newer connection, from the offset that is late.
                let successor =
                    doubt(it.last_by_another_than(own).filter(|it| it.connection > own));
                add(successor, Doubt::None, Doubt::Overtaken);
            }
        }
        if self.forgotten_at >= Some(open_at) {
            add(Doubt::Overtaken, Doubt::Overtaken, Doubt::Overtaken);
        }
        doubts
    }

    /// Whether a change that is in this much doubt must be refused with [`REPEAT`], and not be probed
    /// yet.
    pub fn must_be_repeated(
        &mut self,
        (of, source): (&Subjects, Source),
        doubt: Doubt,
        now: Instant,
    ) -> bool {
        let committer = self.committers.get_mut(&ConnectionId(source.connection));
        doubt == Doubt::Replaced
            && committer.is_none_or(|Committer { refused, .. }| {
                let change = hash((of.group, &of.partitions, of.offsets));
                let is_repeat =
                    refused.take_if(|(at, first)| *first == change || now - *at >= BURST).is_some();
                if !is_repeat {
                    refused.get_or_insert((now, change));
                }
                !is_repeat
            })
    }

    /// A probe has just shown that the connection is open.
    pub fn note_proof(&mut self, source: Source, now: Instant) {
        if let Some(it) = self.committers.get_mut(&ConnectionId(source.connection)) {
            (it.proven_at, it.refused) = (now, None);
        }
    }

    pub fn note_advance(&mut self, source: Source, stored_at: Timestamp) {
        if let Some(it) = self.committers.get_mut(&ConnectionId(source.connection)) {
            it.advanced_at = it.advanced_at.max(Some(stored_at));
        }
    }

    pub fn disconnect(&mut self, connection: ConnectionId) {
        self.committers.remove(&connection);
    }

    pub fn note(&mut self, of: &Subjects, source: Source, is_rewind: bool, now: Instant) {
        let last = Change { at: now, connection: ConnectionId(source.connection) };
        let own = of.member.as_ref().map_or(&of.partitions[..], std::slice::from_ref);
        own.iter().for_each(|&subject| self.note_one(subject, last, is_rewind));
        if of.member.is_some() {
            self.note_one(of.any_member(), last, false);
        }
        self.note_one(of.group, last, is_rewind && own.is_empty());
    }

    /// A member's late heartbeat or JoinGroup could give up partitions that it reads by now. So one is
    /// refused once if the member's last has come on a newer connection.
    pub fn admit_member(
        &mut self,
        (group, member): (&str, &str),
        source: Source,
        now: Instant,
    ) -> Result<(), ErrorCode> {
        let (subject, connection) =
            (hash(("heartbeat", group, member)), ConnectionId(source.connection));
        let last = self.changes(subject).map(|it| it.last.connection);
        if member.is_empty() || last == Some(connection) {
            return Ok(());
        }
        if last > Some(connection) {
            self.watch(source);
            let refused_at =
                &mut self.committers.entry(connection).or_default().heartbeat_refused_at;
            if now - *refused_at.get_or_insert(now) < BURST {
                return Err(REPEAT);
            }
            *refused_at = None;
        }
        self.note_one(subject, Change { at: now, connection }, false);
        Ok(())
    }

    fn note_one(&mut self, subject: Subject, last: Change, is_rewind: bool) {
        let earlier = self.changes(subject);
        if self.recent.len() == GENERATION {
            self.older = std::mem::take(&mut self.recent);
            self.forgotten_at = self.recent_since.replace(last.at);
        }
        let before = earlier.and_then(|it| it.last_by_another_than(last.connection));
        let last_rewind = is_rewind.then_some(last).or(earlier.and_then(|it| it.last_rewind));
        self.recent.insert(subject, Changes { last, before, last_rewind });
    }

    fn changes(&self, subject: Subject) -> Option<Changes> {
        self.recent.get(&subject).or_else(|| self.older.get(&subject)).copied()
    }
}

fn hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}
