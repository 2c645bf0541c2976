//! Remembers which connections have changed a group's offsets and members, or have deleted something, and
//! names a request's conflict with that.
//!
//! # Invariant
//!
//! A step back reverses any commit, and any commit reverses a *rewind*: a step back or a deletion. That
//! undoes the change, unless the request is an operator's, whose own client cannot have made it.
//!
//! Nothing here is stored. A new coordinator takes its election for a change of each offset that the client
//! itself may have committed at another.

use std::hash::Hash;

use hawser_coordinator::Groups;
use hawser_coordinator::groups::{Commit, Committer, Position};
use hawser_coordinator::transactions::Source;
use hawser_model::{Instant, PartitionId, hash_of};

use super::table::Conflict;
use super::{Evidence, Late};
use crate::event::ConnectionId;
use crate::generations::Generations;
use crate::view::View;

/// By a hash of the [`Subject`].
#[derive(Default)]
pub struct Ledger(Generations<Changes, u64>);

/// Each but the last two begins with a group's id.
#[derive(Clone, Copy, Hash)]
pub enum Subject<'a> {
    /// As changed by a client that is no member. Members have their own, since they commit many at once.
    Offset(&'a str, PartitionId),
    OffsetsOfMember(&'a str, &'a str),
    Membership(&'a str, &'a str),
    GroupDeletion(&'a str),
    OffsetDeletion(&'a str),
    /// By a topic's name and a partition's index.
    RecordDeletion(&'a str, i32),
    TopicDeletion(&'a str),
}

#[derive(Clone, Copy)]
struct Changes {
    last: Change,
    /// The last change that any other connection has made.
    before: Option<Change>,
    last_rewind: Option<Change>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Change {
    at: Instant,
    connection: u64,
    /// See [`author`].
    author: u64,
    is_rewind: bool,
}

impl Ledger {
    fn last(&self, subject: Subject) -> Option<Change> {
        self.0.peek(hash_of(subject)).map(|it| it.last)
    }

    fn note(&mut self, subject: Subject, last: Change) {
        let new = Changes { last, before: None, last_rewind: None };
        let it = self.0.renew(hash_of(subject), new, last.at);
        let before = if it.last.connection == last.connection { it.before } else { Some(it.last) };
        *it = Changes {
            last,
            before,
            last_rewind: last.is_rewind.then_some(last).or(it.last_rewind),
        };
    }

    /// The latest changes that other connections have made since this one was opened.
    fn rivals(&self, subject: Subject, own: &Evidence) -> impl Iterator<Item = Change> {
        let known =
            self.0.peek(hash_of(subject)).map(|it| [Some(it.last), it.before, it.last_rewind]);
        let changes = known.into_iter().flatten().flatten();
        changes.filter(|it| it.connection != own.id && it.at >= own.opened.at)
    }
}

/// Equal for the commits of one program. Only one that has read the records knows their leader epoch.
fn author(own: &Evidence, commit: &Commit) -> u64 {
    hash_of((own.client, matches!(commit.by, Committer::Client { .. }), has_read(commit)))
}

fn has_read(commit: &Commit) -> bool {
    commit.offsets.iter().any(|it| it.1.leader_epoch.is_some())
}

impl Late {
    /// `elected_at` is when `groups` took over from another coordinator.
    pub fn conflict_of_commit(
        &self,
        view: &View,
        (own, source): (&Evidence, Source),
        commit @ &Commit { group, member, .. }: &Commit,
        (groups, elected_at): (&Groups, Option<Instant>),
    ) -> Conflict {
        let (is_member, time) = (!member.is_empty(), view.clock.cluster_now());
        let is_reader = is_member || has_read(commit) || own.advanced_at.is_some();
        // sarama drops a member's commit that is refused, and its generation shields the other members.
        let since = if is_member { own.last_proof() } else { own.opened };
        let elected_at = elected_at.filter(|&at| at >= since.at);
        let unknown = elected_at.max(self.ledger.0.forgotten_at.filter(|&at| at >= own.opened.at));
        let mut conflict = unknown.map_or(Conflict::None, Conflict::Overtaken);

        let (mut goes_back, mut has_moved_elsewhere) = (false, false);
        for &(partition, ref new) in &commit.offsets {
            let Position { committed: old, pending, is_by_member } =
                groups.position(group, partition, &view.cluster);
            goes_back |= pending
                || old.is_some_and(|old| {
                    new.offset < old.offset
                        || new.offset == old.offset && new.metadata != old.metadata
                });
            if let (None, Some(topic)) = (old, view.cluster.topic(partition.topic)) {
                conflict = conflict.max(own.conflict_with_namesake(topic, time.instant));
            }
            let is_recent = old.is_some_and(|old| {
                Some(old.at) > own.advanced_at
                    && !source.was_opened_after(time.corrected(old.at), time)
            });
            if is_recent && is_by_member && !is_member {
                conflict = conflict.max(Conflict::Overtaken(time.instant));
            }
            // A reader may have been rewound before the last commit, so its author speaks only for an operator's.
            let here = || self.ledger.last(Subject::Offset(group, partition)).map(|it| it.at);
            has_moved_elsewhere |= elected_at.is_some()
                && (pending || is_recent && (is_reader || !is_by_member && here() <= elected_at));
        }
        if has_moved_elsewhere && (goes_back || !is_member) {
            return Conflict::Undoes;
        }

        let author = author(own, commit);
        let judge = |subject: Subject, rival: Change| {
            let (is_newer, reverses) = (rival.connection > own.id, goes_back || rival.is_rewind);
            let is_alike = rival.author == author;
            let undoes = match subject {
                Subject::OffsetsOfMember(..) => is_newer && (reverses || is_alike),
                _ if is_member => false,
                _ if is_reader => reverses && (is_newer || is_alike || rival.is_rewind),
                _ => {
                    let is_open = self.of(ConnectionId(rival.connection)).is_some();
                    reverses && (is_alike || is_newer && is_open)
                }
            };
            match (undoes, reverses || is_newer) {
                (true, _) => Conflict::Undoes,
                (false, true) => Conflict::Overtaken(rival.at),
                (false, false) => Conflict::None,
            }
        };
        let whole = if is_member {
            Subject::OffsetsOfMember(group, member)
        } else {
            Subject::GroupDeletion(group)
        };
        let subjects = commit.offsets.iter().map(|it| Subject::Offset(group, it.0)).chain([whole]);
        let judged =
            subjects.flat_map(|it| self.ledger.rivals(it, own).map(move |by| judge(it, by)));
        judged.fold(conflict, Conflict::max)
    }

    /// For offsets that have been stored. Returns the operators' connections whose next rewind would be refused for
    /// this commit, and that are to be closed ahead of it.
    pub fn note_commit(
        &mut self,
        (id, is_closed_ahead): (ConnectionId, bool),
        commit: &Commit,
        is_rewind: bool,
        at: Instant,
    ) -> Vec<ConnectionId> {
        let closed = &mut Evidence::default();
        let own = self.connections.get_mut(&id).unwrap_or(closed);
        let change = Change { at, connection: id.0, author: author(own, commit), is_rewind };
        let stored_at = commit.offsets.first().map(|it| it.1.at);
        own.advanced_at = own.advanced_at.max(stored_at.filter(|_| !is_rewind));
        let Commit { group, member, .. } = *commit;
        if !member.is_empty() {
            self.ledger.note(Subject::OffsetsOfMember(group, member), change);
            return Vec::new();
        }
        let mut outdated = Vec::new();
        for subject in commit.offsets.iter().map(|it| Subject::Offset(group, it.0)) {
            let last = self.ledger.last(subject).filter(|it| it.author == change.author);
            outdated.extend(last.filter(|_| is_closed_ahead).map(|it| ConnectionId(it.connection)));
            self.ledger.note(subject, change);
        }
        outdated.retain(|&it| it != id && self.of(it).is_some_and(|it| it.advanced_at.is_none()));
        outdated
    }

    pub fn note_deletion(&mut self, id: ConnectionId, subject: Subject, at: Instant) {
        self.ledger.note(subject, Change { at, connection: id.0, author: 0, is_rewind: true });
    }

    /// Whether another connection has made this deletion since, as the request's own client would when it repeats it.
    pub fn was_repeated(&self, own: &Evidence, deletion: Subject) -> bool {
        self.ledger.rivals(deletion, own).next().is_some()
    }

    /// A member's late heartbeat or JoinGroup could give up partitions that it reads by now.
    pub fn note_member(&mut self, id: ConnectionId, member: Subject, at: Instant) -> Conflict {
        match self.ledger.last(member).map(|it| it.connection) {
            Some(last) if last > id.0 => return Conflict::Undoes,
            Some(last) if last == id.0 => {}
            _ => self.note_deletion(id, member, at),
        }
        Conflict::None
    }
}
