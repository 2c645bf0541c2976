//! The group coordinator for one partition of `__consumer_offsets`: the members and committed
//! offsets of its groups.
//!
//! # Invariant
//!
//! Replaying the log restores every offset, and every member that was ever told a generation or an
//! epoch, with its assignment. Only the timers start again, less
//! the time for which a member is known to have been silent. So a new coordinator carries on where
//! the old one stopped, and forces no rebalance.

mod admin;
mod classic;
mod client;
mod commit;
mod consumer;
mod copied;
mod generation;
mod group;
mod key;
mod membership;
mod memory_size;
mod offsets;
mod owner;
mod rebalances;
mod scope;
mod share;
mod share_offsets;
mod share_states;
mod silence;
mod unsubscribed;

pub use admin::{Assigned, Progress};
pub use client::Client;
pub use commit::Position;
pub use consumer::Rejection;
pub use offsets::{Commit, Committed, Committer};
pub use rebalances::Rebalances;
pub use share_states::ShareProgress;

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::{Instant, ProducerId};
use hawser_protocol::batch::Outcome;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::{
    ConsumerGroupHeartbeatRequest, ConsumerGroupHeartbeatResponse, HeartbeatRequest,
    JoinGroupRequest, ShareGroupHeartbeatRequest, ShareGroupHeartbeatResponse, SyncGroupRequest,
};

use self::group::Group;
use self::key::{Item, TopicPartition};
use self::scope::{Scope, Shared};
use crate::workload::PAUSE;
use crate::{Context, Entry, Machine, Name, Record, Reply, Ticket, Unreadable};

#[derive(Debug, Default)]
pub struct Groups {
    groups: BTreeMap<Name, Group>,
    /// For each open transaction, the groups and partitions in which it has pending offsets.
    pending: BTreeMap<ProducerId, BTreeSet<(Name, TopicPartition)>>,
    shared: Shared,
}

impl Groups {
    pub fn join(
        &mut self,
        context: &mut Context,
        ticket: Ticket,
        client: Client,
        version: i16,
        request: &JoinGroupRequest,
    ) {
        let id = &request.group_id;
        let join = classic::Join::new(ticket, client, version, request, context.settings);
        let result = join.and_then(|join| {
            check_group_id(id)?;
            self.with_group(context, id, |group, scope| group.join(scope, join))
        });
        context.out.replies.extend(result.err().map(|code| (ticket, Reply::Refused(code))));
    }

    pub fn sync(&mut self, context: &mut Context, ticket: Ticket, request: &SyncGroupRequest) {
        let id = &request.group_id;
        let result = check_group_id(id).and_then(|()| {
            self.with_group(context, id, |it, scope| it.sync(scope, ticket, request))
        });
        context.out.replies.extend(result.err().map(|code| (ticket, Reply::Refused(code))));
    }

    pub fn heartbeat(
        &mut self,
        context: &mut Context,
        request: &HeartbeatRequest,
    ) -> Result<(), ErrorCode> {
        check_group_id(&request.group_id)?;
        self.with_group(context, &request.group_id, |it, scope| it.heartbeat(scope, request))
    }

    /// Removes members, each named by its member id, its instance id, or both. `remark` is the reason
    /// that the client gives.
    pub fn leave(
        &mut self,
        context: &mut Context,
        group: &str,
        leavers: &[(&str, Option<&str>)],
        remark: Option<&str>,
    ) -> Result<Vec<Result<(), ErrorCode>>, ErrorCode> {
        check_group_id(group)?;
        Ok(self.with_group(context, group, |it, scope| it.leave(scope, leavers, remark)))
    }

    /// The member has asked an earlier coordinator to leave. It may have joined again since, so it is removed
    /// only if it misses its next heartbeat.
    pub fn doubt_member(&mut self, context: &mut Context, group: &str, member: &str) {
        self.with_group(context, group, |it, scope| it.doubt_member(scope, member));
    }

    pub fn consumer_heartbeat(
        &mut self,
        context: &mut Context,
        client: Client,
        version: i16,
        request: &ConsumerGroupHeartbeatRequest,
    ) -> Result<ConsumerGroupHeartbeatResponse, Rejection> {
        let heartbeat = consumer::Heartbeat::new(client, version, request, context.cluster)?;
        self.with_group(context, &request.group_id, |it, scope| {
            it.consumer_heartbeat(scope, heartbeat)
        })
    }

    pub fn share_heartbeat(
        &mut self,
        context: &mut Context,
        client: Client,
        request: &ShareGroupHeartbeatRequest,
    ) -> Result<ShareGroupHeartbeatResponse, Rejection> {
        let heartbeat = share::Heartbeat::new(client, request)?;
        self.with_group(context, &request.group_id, |it, scope| {
            it.share_heartbeat(scope, heartbeat)
        })
    }

    /// Runs `act` on a group. A group that does not exist is created blank, and is kept only if
    /// `act` gives it some state.
    fn with_group<T>(
        &mut self,
        context: &mut Context,
        id: &str,
        act: impl FnOnce(&mut Group, &mut Scope) -> T,
    ) -> T {
        let id = self.groups.get_key_value(id).map_or_else(|| id.into(), |(id, _)| id.clone());
        let group = self.groups.entry(id.clone()).or_default();
        let mut scope = Scope::new(context, &id, &mut self.shared, group.work());
        let result = act(group, &mut scope);
        group.settle(&mut scope);
        scope.finish();
        if group.is_blank() {
            self.groups.remove(&id);
            self.shared.alarms.cancel(&id);
        }
        result
    }

    fn replay_record(
        &mut self,
        record: &Record,
        producer: Option<ProducerId>,
    ) -> Result<(), Unreadable> {
        let (id, item) = Item::of(record)?;
        if let (Some(producer), Item::Offset(key)) = (producer, &item) {
            self.pending.entry(producer).or_default().insert((id.clone(), key.clone()));
        }
        self.groups.entry(id).or_default().replay(item, record, producer)
    }

    fn end_transaction(&mut self, producer: ProducerId, outcome: Outcome) {
        for (id, partition) in self.pending.remove(&producer).unwrap_or_default() {
            if let Some(group) = self.groups.get_mut(&id) {
                group.end_transaction(&partition, producer, outcome);
            }
        }
    }
}

impl Machine for Groups {
    /// The live coordinator also gets transaction markers this way, as soon as they are appended.
    fn replay(&mut self, entry: &Entry) -> Result<(), Unreadable> {
        let (records, producer) = match entry {
            Entry::Records(records) => (records, None),
            Entry::Transactional(producer, records) => (records, Some(producer.id)),
            Entry::Marker(marker) => {
                self.end_transaction(marker.producer.id, marker.outcome);
                return Ok(());
            }
        };
        records.iter().try_for_each(|record| self.replay_record(record, producer))
    }

    fn resume(&mut self, context: &mut Context) {
        for id in self.groups.keys().cloned().collect::<Vec<_>>() {
            self.with_group(context, &id, Group::resume);
        }
    }

    fn wake(&mut self, context: &mut Context) {
        while context.workload.admits_timer()
            && let Some(id) = self.shared.alarms.pop_due(context.now.instant)
        {
            match context.workload.admits(self.groups.get(&id).map_or(0, Group::work)) {
                true => self.with_group(context, &id, Group::wake),
                false => self.shared.alarms.ring_by(&id, context.now.instant + PAUSE),
            }
        }
    }

    fn next_wake(&self) -> Option<Instant> {
        self.shared.alarms.next()
    }
}

fn check_group_id(id: &str) -> Result<(), ErrorCode> {
    if id.is_empty() { Err(ErrorCode::InvalidGroupId) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "the deleted group is kept")]
    fn a_standby_forgets_a_group_whose_records_are_all_deleted() {
        let (mut standby, tombstone) = (Groups::default(), Item::Deletion.key("job"));
        let records = vec![tombstone.clone().with_empty_value(), tombstone];
        standby.replay(&Entry::Records(records)).unwrap();
        assert!(standby.groups.is_empty(), "the deleted group is kept");
    }
}
