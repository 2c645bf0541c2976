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
mod client;
mod commit;
mod consumer;
mod generation;
mod group;
mod key;
mod membership;
mod memory_size;
mod offsets;
mod scope;
mod unsubscribed;

pub use admin::Progress;
pub use client::Client;
pub use commit::Position;
pub use consumer::Rejection;
pub use offsets::{Commit, Committed, Committer};

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::{Instant, ProducerId};
use hawser_protocol::batch::Outcome;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::{
    ConsumerGroupHeartbeatRequest, ConsumerGroupHeartbeatResponse, HeartbeatRequest,
    JoinGroupRequest, SyncGroupRequest,
};

use self::group::{Group, MOST_MEMBER_BYTES};
use self::key::{Item, TopicPartition};
use self::membership::Membership;
use self::scope::Scope;
use crate::alarms::Alarms;
use crate::memory_budget::{self, Charge, MemoryBudget};
use crate::{Context, Entry, Machine, Name, Record, Reply, Ticket, Unreadable};

#[derive(Debug, Default)]
pub struct Groups {
    groups: BTreeMap<Name, Group>,
    /// For each open transaction, the groups and partitions in which it has pending offsets.
    pending: BTreeMap<ProducerId, BTreeSet<(Name, TopicPartition)>>,
    alarms: Alarms,
    member_ids_issued: u32,
    memory_budget: MemoryBudget,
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
        let charge = memory_size::of_join(&client, request);
        let result = self.check_memory(context, id, charge).and_then(|()| {
            let join = classic::Join::new(ticket, client, version, request, context.settings)?;
            check_group_id(id)?;
            self.with_members(context, id, charge.bytes, |members, scope| members.join(scope, join))
        });
        context.out.replies.extend(result.err().map(|code| (ticket, Reply::Refused(code))));
    }

    pub fn sync(&mut self, context: &mut Context, ticket: Ticket, request: &SyncGroupRequest) {
        let (id, charge) = (&request.group_id, memory_size::of_sync(request));
        let result =
            check_group_id(id).and(self.check_memory(context, id, charge)).and_then(|()| {
                self.with_members(context, id, charge.bytes, |it, scope| {
                    it.sync(scope, ticket, request)
                })
            });
        context.out.replies.extend(result.err().map(|code| (ticket, Reply::Refused(code))));
    }

    pub fn heartbeat(
        &mut self,
        context: &mut Context,
        request: &HeartbeatRequest,
    ) -> Result<(), ErrorCode> {
        check_group_id(&request.group_id)?;
        self.with_members(context, &request.group_id, 0, |it, scope| it.heartbeat(scope, request))
    }

    /// Removes members, each named by its member id, its instance id, or both.
    pub fn leave(
        &mut self,
        context: &mut Context,
        group: &str,
        leavers: &[(&str, Option<&str>)],
    ) -> Result<Vec<Result<(), ErrorCode>>, ErrorCode> {
        check_group_id(group)?;
        self.with_members(context, group, 0, |members, scope| Ok(members.leave(scope, leavers)))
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
        checked.map_err(|code| Rejection::new(code, memory_budget::ADVICE))?;
        self.with_members(context, &request.group_id, charge.bytes, |members, scope| {
            members.consumer_heartbeat(scope, heartbeat)
        })
    }

    /// Refuses a member's request if it does not fit its group or the memory budget.
    fn check_memory(
        &mut self,
        context: &Context,
        id: &str,
        charge: Charge,
    ) -> Result<(), ErrorCode> {
        let (own, fits_group) = match self.groups.get(id) {
            _ if charge.bytes == 0 => return Ok(()),
            Some(group) => (0, group.can_grow_by(id, charge.bytes)),
            None => (memory_size::empty_group_bytes(id), charge.bytes <= MOST_MEMBER_BYTES),
        };
        let whole = Charge { bytes: own + charge.bytes, ..charge };
        let fits = fits_group && self.memory_budget.admits(context, id, whole);
        fits.then_some(()).ok_or(ErrorCode::GroupMaxSizeReached)
    }

    fn with_members<T, E>(
        &mut self,
        context: &mut Context,
        id: &str,
        bytes: usize,
        act: impl FnOnce(&mut Membership, &mut Scope) -> Result<T, E>,
    ) -> Result<T, E> {
        self.with_group(context, id, |group, scope| group.with_members(bytes, |it| act(it, scope)))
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
        group.settle(&mut scope, &mut self.memory_budget);
        scope.finish();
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
