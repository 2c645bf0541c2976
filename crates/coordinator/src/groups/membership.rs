//! A group's members, under either protocol, and the conversion from one protocol to the other.
//!
//! # Invariant
//!
//! A group that has any consumer-protocol member uses that protocol, and may also have classic
//! members. It becomes classic again once only those are left. A change of protocol rewrites every
//! member, in one log entry.

use std::collections::BTreeSet;

use hawser_model::{Timestamp, TopicId};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::{HeartbeatRequest, SyncGroupRequest};

use super::classic::{Classic, Join};
use super::consumer::{Consumer, Rejection};
use super::offsets::Commit;
use super::record::{Item, Kind, value_of};
use super::scope::Scope;
use crate::memory_budget::MEMBER_BYTES;
use crate::{Record, Reply, Ticket, Unreadable};

#[derive(Debug)]
pub enum Membership {
    /// The classic protocol, in which one member computes the assignment. A group that only stores
    /// offsets is classic too.
    Classic(Classic),
    /// The broker assigns, and moves partitions one member at a time (KIP-848).
    Consumer(Consumer),
}

impl Default for Membership {
    fn default() -> Self {
        Self::Classic(Classic::default())
    }
}

impl Membership {
    pub fn count(&self) -> usize {
        match self {
            Self::Classic(group) => group.member_count(),
            Self::Consumer(group) => group.member_count(),
        }
    }

    pub fn state(&self) -> &'static str {
        match self {
            Self::Classic(group) => group.state(),
            Self::Consumer(group) => group.state(),
        }
    }

    /// The estimated memory of all members, in bytes. Each member's record repeats the group id.
    pub fn measure(&self, id: &str) -> usize {
        let each = MEMBER_BYTES + id.len();
        match self {
            Self::Classic(group) => group.member_bytes().map(|bytes| each + bytes).sum(),
            Self::Consumer(group) => group.member_bytes().map(|bytes| each + bytes).sum(),
        }
    }

    pub fn join(&mut self, scope: &mut Scope, join: Join) -> Result<(), ErrorCode> {
        match self {
            Self::Consumer(group) if group.has_members() => group.join(scope, join),
            _ => self.make_classic().join(scope, join),
        }
    }

    pub fn sync(
        &mut self,
        scope: &mut Scope,
        ticket: Ticket,
        request: &SyncGroupRequest,
    ) -> Result<(), ErrorCode> {
        match self {
            Self::Classic(group) => group.sync(scope, ticket, request),
            Self::Consumer(group) => {
                group.sync(scope, request).map(|it| scope.reply(ticket, Reply::Synced(it)))
            }
        }
    }

    pub fn heartbeat(
        &mut self,
        scope: &mut Scope,
        request: &HeartbeatRequest,
    ) -> Result<(), ErrorCode> {
        match self {
            Self::Classic(group) => group.heartbeat(scope, request),
            Self::Consumer(group) => group.classic_heartbeat(scope, request),
        }
    }

    pub fn leave(
        &mut self,
        scope: &mut Scope,
        leavers: &[(&str, Option<&str>)],
    ) -> Vec<Result<(), ErrorCode>> {
        match self {
            Self::Classic(group) => group.leave(scope, leavers),
            Self::Consumer(group) => group.evict(scope, leavers),
        }
    }

    pub fn admit_commit(&mut self, scope: &Scope, commit: &Commit) -> Result<(), ErrorCode> {
        match self {
            Self::Classic(group) => group.admit_commit(scope, commit),
            Self::Consumer(group) => group.admit_commit(commit),
        }
    }

    pub fn for_consumer_heartbeat(
        &mut self,
        scope: &mut Scope,
        joining: bool,
    ) -> Result<&mut Consumer, Rejection> {
        match self {
            Self::Classic(_) if !joining => {
                return Err(Rejection::new(ErrorCode::UnknownMemberId, "join the group first"));
            }
            Self::Classic(classic) if classic.has_members() => {
                let advice = "the group's members use a classic protocol or assignor that the \
                              broker cannot stand in for: stop them all before switching";
                let from_classic =
                    classic.roster().and_then(|it| Consumer::from_classic(scope, it));
                let from_classic =
                    from_classic.ok_or(Rejection::new(ErrorCode::GroupIdNotFound, advice))?;
                classic.refuse_waiting_requests(scope);
                *self = Self::Consumer(from_classic);
            }
            _ => {}
        }
        Ok(self.make_consumer())
    }

    pub fn convert_to_classic_if_ready(&mut self, scope: &mut Scope) {
        if let Self::Consumer(group) = self
            && let Some(roster) = group.classic_roster(scope)
        {
            *self = Self::Classic(Classic::from_roster(scope, roster));
        }
    }

    fn make_classic(&mut self) -> &mut Classic {
        if let Self::Consumer(group) = self {
            *self = Self::Classic(Classic::vacated_at(group.changed_at()));
        }
        let Self::Classic(group) = self else { unreachable!() };
        group
    }

    fn make_consumer(&mut self) -> &mut Consumer {
        if let Self::Classic(_) = self {
            *self = Self::Consumer(Consumer::default());
        }
        let Self::Consumer(group) = self else { unreachable!() };
        group
    }

    /// Compaction may have removed any record that a later one replaced, so members can come
    /// before their group, and either may be the first sign of a change of protocol.
    pub fn replay(
        &mut self,
        item: Item,
        kind: Option<Kind>,
        record: &Record,
    ) -> Result<(), Unreadable> {
        match (item, kind) {
            (Item::Group, Some(Kind::ClassicGroup)) => {
                self.make_classic().restore(value_of(record)?)
            }
            (Item::Group, Some(Kind::ConsumerGroup)) => {
                self.make_consumer().restore(value_of(record)?)
            }
            (Item::Member(id), Some(Kind::ClassicMember)) => {
                self.make_classic().restore_member(id, Some(value_of(record)?));
            }
            (Item::Member(id), Some(Kind::ConsumerMember)) => {
                self.make_consumer().restore_member(id, Some(value_of(record)?));
            }
            (Item::Member(id), None) => match self {
                Self::Classic(group) => group.restore_member(id, None),
                Self::Consumer(group) => group.restore_member(id, None),
            },
            _ => return Err(Unreadable),
        }
        Ok(())
    }

    pub fn resume(&mut self, scope: &mut Scope) {
        match self {
            Self::Classic(group) => group.resume(scope),
            Self::Consumer(group) => group.resume(scope),
        }
    }

    pub fn wake(&mut self, scope: &mut Scope) {
        match self {
            Self::Classic(group) => group.wake(scope),
            Self::Consumer(group) => group.wake(scope),
        }
    }

    /// When the last member left, if the group has had members and has none now.
    pub fn vacated_at(&self) -> Option<Timestamp> {
        match self {
            _ if self.count() > 0 => None,
            Self::Classic(group) => group.changed_at(),
            Self::Consumer(group) => Some(group.changed_at()),
        }
    }

    /// The topics that the members subscribe to. `None` if they are not consumers, so that the
    /// topics are unknown.
    pub fn topics_read(&mut self, scope: &mut Scope) -> Option<BTreeSet<TopicId>> {
        match self {
            Self::Classic(group) => group.topics_read(scope.cluster),
            Self::Consumer(group) => Some(group.topics_read(scope)),
        }
    }
}
