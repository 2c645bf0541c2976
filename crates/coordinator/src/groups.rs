//! The group coordinator for one partition of `__consumer_offsets`: the members and committed
//! offsets of its groups.
//!
//! # Invariant
//!
//! Replaying the log restores every offset, and every member that was ever told a generation or an
//! epoch, with its assignment. Only the timers start again. So a new coordinator carries on where
//! the old one stopped, and forces no rebalance.

mod admin;
mod classic;
mod commit;
mod consumer;
mod group;
mod memory_size;
mod offsets;
mod record;
mod scope;

pub use admin::Progress;
pub use commit::{Commit, Committer, Position};
pub use consumer::Rejection;
pub use offsets::Committed;

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use hawser_model::{Instant, PartitionId, ProducerId};
use hawser_protocol::batch::Outcome;
use hawser_protocol::kafka::messages::{
    ConsumerGroupHeartbeatRequest, ConsumerGroupHeartbeatResponse, HeartbeatRequest,
    JoinGroupRequest, SyncGroupRequest,
};
use hawser_protocol::kafka::{ErrorCode, StrBytes};
use serde::{Deserialize, Serialize};

use self::group::{Group, Membership};
use self::record::Key;
use self::scope::Scope;
use crate::alarms::Alarms;
use crate::entry::Record;
use crate::memory_budget::{self, MemoryBudget};
use crate::{Context, Entry, Machine, Name, Reply, Ticket, Unreadable};

#[derive(Debug, Default)]
pub struct Groups {
    groups: BTreeMap<Name, Group>,
    /// For each open transaction, the groups and partitions in which it has pending offsets.
    pending: BTreeMap<ProducerId, BTreeSet<(Name, PartitionId)>>,
    alarms: Alarms,
    member_ids_issued: u32,
    memory_budget: MemoryBudget,
}

/// The client that a member connects from, as the describe requests show it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Client {
    pub id: Name,
    pub host: IpAddr,
    /// The principal, or `None` if ACLs do not apply to this client.
    pub user: Option<Name>,
}

impl Client {
    /// The address as Java prints it, which is what Kafka's tools expect.
    fn shown_host(&self) -> StrBytes {
        format!("/{}", self.host).into()
    }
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
        let result = self
            .check_memory(context, id, memory_size::of_join(&client, request))
            .and_then(|bytes| {
                self.with_group(context, id, |group, scope| {
                    let join =
                        classic::Join::new(ticket, client, version, request, scope.settings)?;
                    group.join(scope, join).inspect(|()| group.member_bytes += bytes)
                })
            });
        context.out.replies.extend(result.err().map(|code| (ticket, Reply::Refused(code))));
    }

    pub fn sync(&mut self, context: &mut Context, ticket: Ticket, request: &SyncGroupRequest) {
        let id = &request.group_id;
        let checked =
            check_group_id(id).and(self.check_memory(context, id, memory_size::of_sync(request)));
        let result = checked.and_then(|bytes| {
            self.with_group(context, id, |group, scope| {
                group.sync(scope, ticket, request).inspect(|()| group.member_bytes += bytes)
            })
        });
        context.out.replies.extend(result.err().map(|code| (ticket, Reply::Refused(code))));
    }

    pub fn heartbeat(
        &mut self,
        context: &mut Context,
        request: &HeartbeatRequest,
    ) -> Result<(), ErrorCode> {
        self.with_members(context, &request.group_id, |members, scope| match members {
            Membership::Classic(group) => group.heartbeat(scope, request),
            Membership::Consumer(group) => group.classic_heartbeat(scope, request),
        })
    }

    /// Removes members, each named by its member id, its instance id, or both.
    pub fn leave(
        &mut self,
        context: &mut Context,
        group: &str,
        leavers: &[(&str, Option<&str>)],
    ) -> Result<Vec<Result<(), ErrorCode>>, ErrorCode> {
        self.with_members(context, group, |members, scope| match members {
            Membership::Classic(group) => Ok(group.leave(scope, leavers)),
            Membership::Consumer(group) => Ok(group.evict(scope, leavers)),
        })
    }

    pub fn consumer_heartbeat(
        &mut self,
        context: &mut Context,
        client: Client,
        version: i16,
        request: &ConsumerGroupHeartbeatRequest,
    ) -> Result<ConsumerGroupHeartbeatResponse, Rejection> {
        let charge = memory_size::of_heartbeat(&client, request);
        let heartbeat = consumer::Heartbeat::new(client, version, request, context.cluster)?;
        let checked = self.check_memory(context, &request.group_id, charge);
        let bytes = checked.map_err(|code| Rejection::new(code, memory_budget::ADVICE))?;
        self.with_group(context, &request.group_id, |group, scope| {
            let members = group.for_consumer_heartbeat(scope, heartbeat.is_joining())?;
            members.heartbeat(scope, heartbeat).inspect(|_| group.member_bytes += bytes)
        })
    }

    fn with_members<T>(
        &mut self,
        context: &mut Context,
        id: &str,
        act: impl FnOnce(&mut Membership, &mut Scope) -> Result<T, ErrorCode>,
    ) -> Result<T, ErrorCode> {
        check_group_id(id)?;
        self.with_group(context, id, |group, scope| act(&mut group.membership, scope))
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
        let mut scope = Scope::new(context, &id, &mut self.alarms, &mut self.member_ids_issued);
        let result = act(group, &mut scope);
        group.convert_to_classic_if_ready(&mut scope);
        group.plan_sweep(&mut scope);
        scope.finish();
        let bytes = if group.is_blank() { 0 } else { group.memory_size(&id) };
        self.memory_budget.used_bytes += bytes;
        self.memory_budget.used_bytes -= std::mem::replace(&mut group.charged_bytes, bytes);
        if group.is_blank() {
            self.groups.remove(&id);
            self.alarms.cancel(&id);
        }
        result
    }

    fn replay_record(
        &mut self,
        record: &Record,
        producer: Option<ProducerId>,
    ) -> Result<(), Unreadable> {
        let (Key { group: id, item }, value) = record.read()?;
        if let (Some(producer), record::Item::Offset(partition)) = (producer, &item) {
            self.pending.entry(producer).or_default().insert((id.clone(), *partition));
        }
        self.groups.entry(id).or_default().replay(item, value, producer)
    }

    fn end_transaction(&mut self, producer: ProducerId, outcome: Outcome) {
        for (id, partition) in self.pending.remove(&producer).unwrap_or_default() {
            if let Some(group) = self.groups.get_mut(&id) {
                group.offsets.resolve(partition, producer, outcome);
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
        for id in self.alarms.take_due(context.now.instant) {
            self.with_group(context, &id, Group::wake);
        }
    }

    fn next_wake(&self) -> Option<Instant> {
        self.alarms.next()
    }
}

fn check_group_id(id: &str) -> Result<(), ErrorCode> {
    if id.is_empty() { Err(ErrorCode::InvalidGroupId) } else { Ok(()) }
}
