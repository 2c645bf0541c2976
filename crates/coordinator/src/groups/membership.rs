//! A group's members, under any protocol, and the conversion from one protocol to another.
//!
//! # Invariant
//!
//! A group that has any consumer-protocol member uses that protocol, and may also have classic
//! members. It becomes classic again once only those are left. A change of protocol erases the
//! records of the old one and writes those of the new one, in one log entry.
//!
//! Only a group without any state becomes a share group, and stays one until it is deleted.

use std::collections::BTreeSet;
use std::mem::discriminant;
use std::time::Duration;

use hawser_model::{Instant, Timestamp, TopicId};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::{
    ConsumerGroupHeartbeatResponse, HeartbeatRequest, SyncGroupRequest,
};

use super::classic::{Classic, Join};
use super::consumer::{Consumer, Heartbeat, Rejection};
use super::key::Item;
use super::memory_size::{empty_group_bytes, empty_member_bytes};
use super::offsets::Commit;
use super::rebalances::{Cause, Reason};
use super::scope::Scope;
use super::share::Share;
use crate::pattern::Pattern;
use crate::{Name, Record, Reply, Ticket, Unreadable};

#[derive(Debug)]
pub enum Membership {
    /// The classic protocol, in which one member computes the assignment. A group that only stores
    /// offsets is classic too.
    Classic(Classic),
    /// The broker assigns, and moves partitions one member at a time (KIP-848).
    Consumer(Consumer),
    /// The broker assigns, and members may read the same partition (KIP-932).
    Share(Share),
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
            Self::Share(group) => group.member_count(),
        }
    }

    pub fn state(&self) -> &'static str {
        match self {
            Self::Classic(group) => group.state(),
            Self::Consumer(group) => group.state(),
            Self::Share(group) => group.state(),
        }
    }

    /// Kafka's name for the type of the group.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Classic(_) => "classic",
            Self::Consumer(_) => "consumer",
            Self::Share(_) => "share",
        }
    }

    pub fn share(&self) -> Option<&Share> {
        if let Self::Share(group) = self { Some(group) } else { None }
    }

    pub fn share_mut(&mut self) -> Option<&mut Share> {
        if let Self::Share(group) = self { Some(group) } else { None }
    }

    pub fn protocol_type(&self) -> &str {
        match self {
            Self::Classic(group) => group.protocol_type(),
            Self::Consumer(_) => "consumer",
            Self::Share(_) => "share",
        }
    }

    pub fn has_member(&self, id: &str) -> bool {
        match self {
            Self::Classic(group) => group.has_member(id),
            Self::Consumer(group) => group.has_member(id),
            Self::Share(group) => group.has_member(id),
        }
    }

    /// Each member's id and session timeout.
    pub fn sessions(&self, scope: &Scope) -> Vec<(Name, Duration)> {
        match self {
            Self::Classic(group) => group.sessions(),
            Self::Consumer(group) => group.sessions(scope),
            Self::Share(group) => group.sessions(scope),
        }
    }

    pub fn end_session_at(&mut self, id: &str, time: Instant) {
        match self {
            Self::Classic(group) => group.end_session_at(id, time),
            Self::Consumer(group) => group.end_session_at(id, time),
            Self::Share(group) => group.end_session_at(id, time),
        }
    }

    /// Renews the session of a member whose ConsumerGroupHeartbeat or ShareGroupHeartbeat is refused.
    pub fn renew(&mut self, scope: &mut Scope, id: &str) {
        match self {
            Self::Classic(_) => {}
            Self::Consumer(group) => group.renew(scope, id),
            Self::Share(group) => group.renew(scope, id),
        }
    }

    /// The size in bytes of each member's client-supplied data.
    pub fn member_bytes(&self) -> Vec<usize> {
        match self {
            Self::Classic(group) => group.member_bytes().collect(),
            Self::Consumer(group) => group.member_bytes().collect(),
            Self::Share(group) => group.member_bytes().collect(),
        }
    }

    /// The memory of the partitions that the broker has assigned, in bytes.
    pub fn partition_bytes(&self) -> usize {
        match self {
            Self::Classic(_) => 0,
            Self::Consumer(group) => group.partition_bytes(),
            Self::Share(group) => group.partition_bytes(),
        }
    }

    /// The memory of the compiled patterns, and of the topics that subscriptions resolve to, in bytes.
    pub fn subscription_bytes(&self) -> usize {
        match self {
            Self::Classic(_) => 0,
            Self::Consumer(group) => group.subscription_bytes(),
            Self::Share(group) => group.subscription_bytes(),
        }
    }

    /// An upper bound on the bytes that a JoinGroup adds.
    pub fn growth_by_join(&self, group_id: &str, join: &Join) -> usize {
        let (before, after) = match self {
            Self::Classic(group) => (group.bytes_replaced_by(join), join.profile.bytes()),
            Self::Consumer(group) => (
                group.bytes_of(&join.id, join.profile.instance.as_deref()),
                join.profile.converted_bytes(&join.id),
            ),
            Self::Share(_) => return 0,
        };
        let [own, new] =
            [self.protocol_type(), &join.protocol_type].map(|it| empty_group_bytes(group_id, it));
        let member = empty_member_bytes(group_id) + after;
        new.saturating_sub(own) + before.map_or(member, |before| after.saturating_sub(before))
    }

    pub fn growth_by_sync(&self, request: &SyncGroupRequest) -> usize {
        if let Self::Classic(group) = self { group.growth_by_sync(request) } else { 0 }
    }

    /// Upper bounds on the bytes that a heartbeat adds, and on the work of handling it.
    pub fn cost_of_heartbeat(&self, group_id: &str, beat: &Heartbeat) -> (usize, usize) {
        match self {
            Self::Consumer(group) => group.cost_of(group_id, beat),
            Self::Classic(group) if beat.is_joining() => {
                let own = beat.growth(group_id, None);
                let converted = group.converted_bytes();
                let growth = converted.saturating_sub(group.member_bytes().sum());
                (
                    own + growth,
                    own + converted + group.member_count() * empty_member_bytes(group_id),
                )
            }
            Self::Classic(_) | Self::Share(_) => (0, 0),
        }
    }

    /// Refuses a pattern that cannot be compiled, or not now.
    pub fn check_pattern(&self, scope: &mut Scope, beat: &Heartbeat) -> Result<(), Rejection> {
        match (self, beat.pattern()) {
            (_, None) => Ok(()),
            (Self::Consumer(group), Some(pattern)) if group.has_compiled(pattern) => Ok(()),
            (_, Some(pattern)) => Ok(Pattern::new(pattern, scope.workload).map(drop)?),
        }
    }

    pub fn join(&mut self, scope: &mut Scope, join: Join) -> Result<(), ErrorCode> {
        match self {
            Self::Classic(group) => group.join(scope, join),
            Self::Consumer(group) if group.has_members() => group.join(scope, join),
            Self::Consumer(group) => {
                let vacated = Classic::vacated_at(group.changed_at());
                self.erase(scope);
                *self = Self::Classic(vacated);
                self.join(scope, join)
            }
            Self::Share(_) => Err(ErrorCode::InconsistentGroupProtocol),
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
            Self::Share(_) => Err(ErrorCode::UnknownMemberId),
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
            Self::Share(_) => Err(ErrorCode::UnknownMemberId),
        }
    }

    pub fn leave(
        &mut self,
        scope: &mut Scope,
        leavers: &[(&str, Option<&str>)],
        remark: Option<&str>,
    ) -> Vec<Result<(), ErrorCode>> {
        match self {
            Self::Classic(group) => group.leave(scope, leavers, remark),
            Self::Consumer(group) => group.evict(scope, leavers, remark),
            Self::Share(_) => vec![Err(ErrorCode::UnknownMemberId); leavers.len()],
        }
    }

    pub fn admit_commit(&mut self, scope: &Scope, commit: &Commit) -> Result<(), ErrorCode> {
        match self {
            Self::Classic(group) => group.admit_commit(scope, commit),
            Self::Consumer(group) => group.admit_commit(commit),
            Self::Share(_) if commit.knows_member_epochs() => Err(ErrorCode::GroupIdNotFound),
            Self::Share(_) => Err(ErrorCode::IllegalGeneration),
        }
    }

    pub fn consumer_heartbeat(
        &mut self,
        scope: &mut Scope,
        heartbeat: Heartbeat,
    ) -> Result<ConsumerGroupHeartbeatResponse, Rejection> {
        let mut converted = match self {
            Self::Consumer(group) => return group.heartbeat(scope, heartbeat),
            Self::Share(_) => {
                let advice = "this is a share group; give consumers a group.id of their own";
                return Err(Rejection::new(ErrorCode::GroupIdNotFound, advice));
            }
            Self::Classic(_) if !heartbeat.is_joining() => {
                return Err(Rejection::new(ErrorCode::UnknownMemberId, "join the group first"));
            }
            Self::Classic(classic) if !classic.has_members() => Consumer::default(),
            Self::Classic(classic) => {
                let advice = "the group's members use a classic protocol or assignor that the \
                              broker cannot stand in for: stop them all before switching";
                scope.workload.spend(classic.converted_bytes());
                let converted = classic.roster().and_then(|it| Consumer::from_classic(scope, it));
                let converted =
                    converted.ok_or(Rejection::new(ErrorCode::GroupIdNotFound, advice))?;
                classic.refuse_waiting_requests(scope);
                converted
            }
        };
        // A classic group that has never had a member has no record.
        if matches!(self, Self::Classic(group) if group.changed_at().is_some()) {
            self.erase(scope);
        }
        if converted.has_members() {
            converted.save_converted(scope);
        }
        *self = Self::Consumer(converted);
        self.consumer_heartbeat(scope, heartbeat)
    }

    /// Ends each event: makes the group classic again if that is due, and writes a classic group's
    /// record if it has changed.
    pub fn settle(&mut self, scope: &mut Scope) {
        if let Self::Consumer(group) = self
            && let Some(roster) = group.classic_roster(scope)
        {
            self.erase(scope);
            scope.blame(|| Cause::of_group(Reason::Protocol));
            *self = Self::Classic(Classic::from_roster(scope, roster));
        }
        if let Self::Classic(group) = self {
            group.save_if_changed(scope);
        }
    }

    /// Writes the tombstones of the group's records and of its members', and forgets them all.
    pub fn erase(&mut self, scope: &mut Scope) {
        match std::mem::take(self) {
            Self::Classic(group) => group.erase(scope),
            Self::Consumer(group) => group.erase(scope),
            Self::Share(group) => group.erase(scope),
        }
    }

    /// Compaction may have removed any record that a later one replaced, so a member can come before
    /// its group, and either may be the first sign of a change of protocol.
    pub fn replay(&mut self, item: Item, record: &Record) -> Result<(), Unreadable> {
        let ends_group =
            matches!(item, Item::ConsumerGroup | Item::ShareGroup) && record.is_tombstone();
        let owner = match item {
            Item::ClassicGroup | Item::Departure(_) => Self::default(),
            Item::ShareGroup | Item::ShareMember(_) => Self::Share(Share::default()),
            _ => Self::Consumer(Consumer::default()),
        };
        if discriminant(self) != discriminant(&owner) {
            if record.is_tombstone() {
                return Ok(());
            }
            *self = owner;
        }
        match self {
            _ if ends_group => *self = Self::default(),
            Self::Classic(group) => group.replay(item, record)?,
            Self::Consumer(group) => group.replay(item, record)?,
            Self::Share(group) => group.replay(item, record)?,
        }
        Ok(())
    }

    pub fn resume(&mut self, scope: &mut Scope) {
        match self {
            Self::Classic(group) => group.resume(scope),
            Self::Consumer(group) => group.resume(scope),
            Self::Share(group) => group.resume(scope),
        }
    }

    pub fn wake(&mut self, scope: &mut Scope) {
        match self {
            Self::Classic(group) => group.wake(scope),
            Self::Consumer(group) => group.wake(scope),
            Self::Share(group) => group.wake(scope),
        }
    }

    /// Whether the group has had members, has none now, and so may expire. A share group never does.
    pub fn is_vacated(&self) -> bool {
        match self {
            Self::Classic(group) => !group.has_members() && group.changed_at().is_some(),
            Self::Consumer(group) => !group.has_members(),
            Self::Share(_) => false,
        }
    }

    /// No member has joined, left or changed its subscription since this time.
    pub fn changed_at(&self, scope: &Scope) -> Timestamp {
        match self {
            Self::Classic(group) if group.is_joining() => scope.now.latest,
            Self::Classic(group) => group.changed_at().unwrap_or_default(),
            Self::Consumer(group) if group.is_changing() => scope.now.latest,
            Self::Consumer(group) => group.changed_at(),
            Self::Share(_) => scope.now.latest,
        }
    }

    /// The topics that the members subscribe to. `None` if they are not consumers, or if
    /// the workload does not admit matching their patterns now.
    pub fn topics_read(&mut self, scope: &mut Scope) -> Option<BTreeSet<TopicId>> {
        let topics = match self {
            Self::Classic(group) => group.topics_read(scope.cluster),
            Self::Consumer(group) => group.topics_read(scope),
            Self::Share(_) => None,
        };
        scope.workload.spend(scope.group_work);
        topics
    }
}
