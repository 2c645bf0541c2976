//! One group: its members, under either protocol, and its offsets, which outlive them.
//!
//! # Invariant
//!
//! A group that has any consumer-protocol member uses that protocol, and may also have classic
//! members. It becomes classic again once only those are left. A change of protocol rewrites every
//! member, in one log entry.

use std::collections::BTreeSet;
use std::time::Duration;

use hawser_model::{Instant, ProducerId, Timestamp, TopicId};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::SyncGroupRequest;

use super::check_group_id;
use super::classic::{Classic, Join};
use super::consumer::{Consumer, Rejection};
use super::offsets::Offsets;
use super::record::{Item, Value};
use super::scope::Scope;
use crate::{Reply, Ticket, Unreadable};

/// How late an offset may expire, unless the retention itself is shorter.
const SWEEP_INTERVAL: Duration = Duration::from_secs(600);

#[derive(Debug, Default)]
pub struct Group {
    pub membership: Membership,
    pub offsets: Offsets,
    /// An upper bound on the memory that the members take, in bytes.
    pub member_bytes: usize,
    /// How many bytes of the coordinator's memory budget are charged to this group.
    pub charged_bytes: usize,
    sweep_at: Option<Instant>,
    /// Used only while the log is replayed: the group's deletion has begun, and has not ended yet.
    is_being_deleted: bool,
}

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

impl Group {
    /// Whether the group has no state at all, and so is the same as one that does not exist.
    pub fn is_blank(&self) -> bool {
        self.offsets.is_empty()
            && matches!(&self.membership, Membership::Classic(group) if group.is_blank())
    }

    pub fn has_members(&self) -> bool {
        match &self.membership {
            Membership::Classic(group) => group.has_members(),
            Membership::Consumer(group) => group.has_members(),
        }
    }

    pub fn join(&mut self, scope: &mut Scope, join: Join) -> Result<(), ErrorCode> {
        check_group_id(scope.group)?;
        match &mut self.membership {
            Membership::Consumer(group) if group.has_members() => group.join(scope, join),
            _ => self.make_classic().join(scope, join),
        }
    }

    pub fn sync(
        &mut self,
        scope: &mut Scope,
        ticket: Ticket,
        request: &SyncGroupRequest,
    ) -> Result<(), ErrorCode> {
        match &mut self.membership {
            Membership::Classic(group) => group.sync(scope, ticket, request),
            Membership::Consumer(group) => {
                group.sync(scope, request).map(|it| scope.reply(ticket, Reply::Synced(it)))
            }
        }
    }

    pub fn for_consumer_heartbeat(
        &mut self,
        scope: &mut Scope,
        joining: bool,
    ) -> Result<&mut Consumer, Rejection> {
        match &mut self.membership {
            Membership::Classic(_) if !joining => {
                return Err(Rejection::new(ErrorCode::UnknownMemberId, "join the group first"));
            }
            Membership::Classic(classic) if classic.has_members() => {
                let advice = "the group's members use a classic protocol or assignor that the \
                              broker cannot stand in for: stop them all before switching";
                let from_classic =
                    classic.roster().and_then(|it| Consumer::from_classic(scope, it));
                let from_classic =
                    from_classic.ok_or(Rejection::new(ErrorCode::GroupIdNotFound, advice))?;
                classic.refuse_waiting_requests(scope);
                self.membership = Membership::Consumer(from_classic);
            }
            _ => {}
        }
        Ok(self.make_consumer())
    }

    pub fn convert_to_classic_if_ready(&mut self, scope: &mut Scope) {
        if let Membership::Consumer(group) = &self.membership
            && let Some(roster) = group.classic_roster(scope)
        {
            self.membership = Membership::Classic(Classic::from_roster(scope, roster));
        }
    }

    fn make_classic(&mut self) -> &mut Classic {
        if let Membership::Consumer(group) = &self.membership {
            self.membership = Membership::Classic(Classic::vacated_at(group.changed_at()));
        }
        let Membership::Classic(group) = &mut self.membership else { unreachable!() };
        group
    }

    fn make_consumer(&mut self) -> &mut Consumer {
        if let Membership::Classic(_) = self.membership {
            self.membership = Membership::Consumer(Consumer::default());
        }
        let Membership::Consumer(group) = &mut self.membership else { unreachable!() };
        group
    }

    /// Compaction may have removed any record that a later one replaced, so members can come
    /// before their group, and either may be the first sign of a change of protocol.
    pub fn replay(
        &mut self,
        item: Item,
        value: Option<Value>,
        producer: Option<ProducerId>,
    ) -> Result<(), Unreadable> {
        match (item, value) {
            (Item::Offset(partition), Some(Value::Offset(offset))) => {
                self.offsets.put(partition, offset, producer);
            }
            (Item::Offset(partition), None) => self.offsets.remove(partition),
            (Item::Group, Some(Value::ClassicGroup(saved))) => self.make_classic().restore(saved),
            (Item::Group, Some(Value::ConsumerGroup(saved))) => self.make_consumer().restore(saved),
            (Item::Group, Some(Value::Deleting)) => self.is_being_deleted = true,
            (Item::Group, None) => {
                (self.membership, self.is_being_deleted) = (Membership::default(), false);
            }
            (Item::Member(id), Some(Value::ClassicMember(profile))) => {
                self.make_classic().restore_member(id, Some(profile));
            }
            (Item::Member(id), Some(Value::ConsumerMember(profile))) => {
                self.make_consumer().restore_member(id, Some(profile));
            }
            (Item::Member(id), None) => match &mut self.membership {
                Membership::Classic(group) => group.restore_member(id, None),
                Membership::Consumer(group) => group.restore_member(id, None),
            },
            _ => return Err(Unreadable),
        }
        Ok(())
    }

    pub fn resume(&mut self, scope: &mut Scope) {
        if std::mem::take(&mut self.is_being_deleted) {
            self.delete(scope);
        }
        match &mut self.membership {
            Membership::Classic(group) => group.resume(scope),
            Membership::Consumer(group) => group.resume(scope),
        }
        self.member_bytes = self.measure_members(scope.group);
    }

    pub fn wake(&mut self, scope: &mut Scope) {
        match &mut self.membership {
            Membership::Classic(group) => group.wake(scope),
            Membership::Consumer(group) => group.wake(scope),
        }
        self.member_bytes = self.measure_members(scope.group);
        if self.sweep_at.take_if(|at| *at <= scope.now.instant).is_some() {
            self.sweep(scope);
        }
    }

    pub fn plan_sweep(&mut self, scope: &mut Scope) {
        let next = scope.now.instant + SWEEP_INTERVAL.min(scope.settings.offset_retention);
        scope.wake_by(*self.sweep_at.get_or_insert(next));
    }

    /// Expires the offsets of topics that no member subscribes to, and then the group if nothing is
    /// left of it.
    fn sweep(&mut self, scope: &mut Scope) {
        let read = self.topics_read(scope);
        let vacated_at = self.vacated_at();
        let (now, retention) = (scope.now, scope.settings.offset_retention);
        let stale = self.offsets.settled().filter(|(partition, offset)| {
            let unread = read.as_ref().is_some_and(|read| !read.contains(&partition.topic));
            let idle_since = offset.at.max(vacated_at.unwrap_or(offset.at));
            scope.cluster.was_deleted(partition.topic)
                || unread && now.age_of(idle_since) >= offset.retention.unwrap_or(retention)
        });
        for partition in stale.map(|(partition, _)| partition).collect::<Vec<_>>() {
            self.offsets.erase(scope, partition);
        }
        if self.offsets.is_empty() && vacated_at.is_some() {
            self.delete(scope);
        }
    }

    /// When the last member left, if the group has had members and has none now.
    fn vacated_at(&self) -> Option<Timestamp> {
        match &self.membership {
            _ if self.has_members() => None,
            Membership::Classic(group) => group.changed_at(),
            Membership::Consumer(group) => Some(group.changed_at()),
        }
    }

    /// The topics that the members subscribe to. `None` if they are not consumers, so that the
    /// topics are unknown.
    pub fn topics_read(&mut self, scope: &mut Scope) -> Option<BTreeSet<TopicId>> {
        match &mut self.membership {
            Membership::Classic(group) => group.topics_read(scope.cluster),
            Membership::Consumer(group) => Some(group.topics_read(scope)),
        }
    }

    /// Deletes the group and its offsets. The group must have no members.
    pub fn delete(&mut self, scope: &mut Scope) {
        self.offsets.erase_all(scope);
        self.membership = Membership::default();
        scope.erase(Item::Group);
    }
}
