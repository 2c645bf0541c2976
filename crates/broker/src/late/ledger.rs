//! Remembers which connections have changed a group's offsets and members, or have deleted something, and
//! names a request's conflict with that.
//!
//! # Invariant
//!
//! Only a member's request [undoes](Conflict::Undoes) anything here, and only if that member, by its id, has since
//! spoken on a newer connection. Any other is at most overtaken.
//!
//! Nothing here is stored. A new coordinator takes its election for a change of each offset.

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
    /// By a static member's instance id, which its successor has too.
    Instance(&'a str, &'a str),
    ShareSession(&'a str, &'a str),
    /// A deletion of the group or of its offsets, or a reset of a share group.
    Reset(&'a str),
    /// By a topic's name and a partition's index.
    RecordDeletion(&'a str, i32),
    /// One that found no topic, so that the controller did not hear of it.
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
    /// It came on a producer's connection, which may be newer than one that the member still uses.
    is_transactional: bool,
    /// A step back or a deletion, which any commit reverses.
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

impl Late {
    /// `elected_at` is when `groups` took over from another coordinator. If the client `follows` its coordinator, it
    /// has given this connection up before it committed at that one.
    pub fn conflict_of_commit(
        &self,
        view: &View,
        (own, source, follows): (&Evidence, Source, bool),
        commit @ &Commit { group, member, .. }: &Commit,
        (groups, elected_at): (&Groups, Option<Instant>),
    ) -> Conflict {
        let (is_member, time) = (!member.is_empty(), view.clock.cluster_now());
        let unknown = elected_at.max(self.ledger.0.forgotten_at).filter(|&at| at >= own.opened.at);
        let mut conflict = unknown.map_or(Conflict::None, Conflict::Overtaken);

        let (mut goes_back, mut differs) = (false, false);
        for &(partition, ref new) in &commit.offsets {
            let Position { committed, pending, is_by_member } =
                groups.position(group, partition, &view.cluster);
            differs |= pending;
            let Some(old) = committed else {
                let topic = view.cluster.topic(partition.topic);
                let namesake = topic.map(|it| own.conflict_with_namesake(it, time.instant));
                conflict = conflict.max(namesake.unwrap_or(Conflict::None));
                continue;
            };
            goes_back |= new.offset < old.offset;
            differs |= new.offset == old.offset && new.metadata != old.metadata;
            let stored_at = time.corrected(old.at);
            if !is_by_member || source.was_opened_after(stored_at, time) {
                continue;
            }
            let was_stored_elsewhere = Some(old.at) > own.committed_at
                && elected_at.is_some_and(|at| stored_at < time.latest - (time.instant - at));
            if !is_member {
                conflict = conflict.max(Conflict::Overtaken(time.instant));
            } else if follows && was_stored_elsewhere && new.offset < old.offset {
                return Conflict::Undoes;
            }
        }

        let judge = |subject: Subject, rival: Change| {
            let is_newer = rival.connection > own.id;
            let is_own = is_newer && matches!(subject, Subject::OffsetsOfMember(..));
            if is_own && (goes_back || rival.is_rewind || !rival.is_transactional) {
                Conflict::Undoes
            } else if is_newer || goes_back || differs || rival.is_rewind {
                Conflict::Overtaken(rival.at)
            } else {
                Conflict::None
            }
        };
        let whole =
            if is_member { Subject::OffsetsOfMember(group, member) } else { Subject::Reset(group) };
        let subjects = commit.offsets.iter().map(|it| Subject::Offset(group, it.0)).chain([whole]);
        let judged =
            subjects.flat_map(|it| self.ledger.rivals(it, own).map(move |by| judge(it, by)));
        judged.fold(conflict, Conflict::max)
    }

    /// For offsets that have been stored.
    pub fn note_commit(&mut self, id: ConnectionId, commit: &Commit, is_rewind: bool, at: Instant) {
        let stored_at = commit.offsets.first().map(|it| it.1.at);
        if let Some(own) = self.connections.get_mut(&id).filter(|it| it.probed.is_none()) {
            own.committed_at = own.committed_at.max(stored_at);
        }
        let is_transactional = matches!(commit.by, Committer::Transaction(_));
        let change = Change { at, connection: id.0, is_transactional, is_rewind };
        let Commit { group, member, .. } = *commit;
        if !member.is_empty() {
            return self.ledger.note(Subject::OffsetsOfMember(group, member), change);
        }
        commit.offsets.iter().for_each(|it| self.ledger.note(Subject::Offset(group, it.0), change));
    }

    pub fn note_change(&mut self, id: ConnectionId, subject: Subject, at: Instant) {
        let change = Change { at, connection: id.0, is_transactional: false, is_rewind: true };
        self.ledger.note(subject, change);
    }

    /// The controller remembers this change, and so stands for the earlier ones.
    pub fn forget(&mut self, subject: Subject) {
        self.ledger.0.get(hash_of(subject)).into_iter().for_each(|it| it.last.is_rewind = false);
    }

    /// When another connection changed that, as the request's own client would when it repeats it.
    pub fn repeated_at(&self, own: &Evidence, subject: Subject) -> Option<Instant> {
        let last = self.ledger.last(subject).filter(|it| it.is_rewind && it.connection != own.id);
        last.map(|it| it.at).filter(|&at| at >= own.cleared.at)
    }

    /// A member's late heartbeat or JoinGroup could give up partitions that it reads by now, and its late ShareFetch
    /// the records that it holds.
    pub fn note_member(&mut self, id: ConnectionId, member: Subject, at: Instant) -> Conflict {
        match self.ledger.last(member).map(|it| it.connection) {
            Some(last) if last > id.0 => return Conflict::Undoes,
            Some(last) if last == id.0 => {}
            _ => self.note_change(id, member, at),
        }
        Conflict::None
    }

    /// Whether the member has gone from this connection to a newer one. It may have others that it never left.
    pub fn has_left(&self, id: ConnectionId, member: Subject) -> bool {
        let before = self.ledger.0.peek(hash_of(member)).and_then(|it| it.before);
        before.is_some_and(|it| it.connection == id.0)
    }
}
