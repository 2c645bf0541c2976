//! Estimates the memory that a group takes, and how much each request would add.
//!
//! # Invariant
//!
//! A group's members take no more memory than has been charged for them. Each request is charged
//! for all the data that it brings, and the charge is recomputed exactly whenever the group's alarm
//! fires, since that visits every member anyway.

use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::{
    ConsumerGroupHeartbeatRequest, JoinGroupRequest, SyncGroupRequest,
};

use super::group::{Group, Membership};
use super::{Client, Groups};
use crate::Context;
use crate::memory_budget::{
    ASSIGNED_PARTITION_BYTES, Charge, GROUP_BYTES, MEMBER_BYTES, TOPIC_NAME_BYTES,
};

/// All of a group's members are written as one batch, which must fit a message between brokers.
const MOST_MEMBER_BYTES: usize = 64 << 20;

impl Groups {
    /// Refuses a member's request if it does not fit the memory budget. Otherwise returns how many
    /// bytes to charge.
    pub(super) fn check_memory(
        &mut self,
        context: &Context,
        id: &str,
        charge: Charge,
    ) -> Result<usize, ErrorCode> {
        let is_too_big =
            |charged: usize| charge.bytes > 0 && charged + charge.bytes > MOST_MEMBER_BYTES;
        let (own, charged) = match self.groups.get(id) {
            Some(group) if is_too_big(group.member_bytes) => (0, group.measure_members(id)),
            Some(group) => (0, group.member_bytes),
            None => (empty_group_bytes(id), 0),
        };
        let whole = Charge { bytes: own + charge.bytes, ..charge };
        if is_too_big(charged)
            || (charge.bytes > 0 && !self.memory_budget.admits(context, id, whole))
        {
            return Err(ErrorCode::GroupMaxSizeReached);
        }
        Ok(charge.bytes)
    }
}

impl Group {
    pub fn memory_size(&self, id: &str) -> usize {
        let assigned = match &self.membership {
            Membership::Classic(_) => 0,
            Membership::Consumer(group) => group.partitions_held() * ASSIGNED_PARTITION_BYTES,
        };
        empty_group_bytes(id) + self.member_bytes + assigned + self.offsets.bytes(id)
    }

    /// The estimated memory of all members, in bytes. The group id is repeated in each member's
    /// record.
    pub fn measure_members(&self, id: &str) -> usize {
        let each = MEMBER_BYTES + id.len();
        match &self.membership {
            Membership::Classic(group) => group.member_bytes().map(|bytes| each + bytes).sum(),
            Membership::Consumer(group) => group.member_bytes().map(|bytes| each + bytes).sum(),
        }
    }
}

pub fn empty_group_bytes(id: &str) -> usize {
    GROUP_BYTES + id.len()
}

pub fn of_join(client: &Client, request: &JoinGroupRequest) -> Charge {
    let protocols = request.protocols.iter().map(|it| of_item(&it.name) + it.metadata.len());
    let names = [&*request.group_id, &request.protocol_type].into_iter();
    let names = names.chain(&request.group_instance_id).map(|name| name.len());
    let bytes = MEMBER_BYTES + client.id.len() + names.chain(protocols).sum::<usize>();
    Charge { bytes, is_new: request.member_id.is_empty() }
}

pub fn of_sync(request: &SyncGroupRequest) -> Charge {
    let bytes = request.assignments.iter().map(|it| it.assignment.len()).sum();
    Charge { bytes, is_new: false }
}

/// Most heartbeats carry only the member's id and epoch, and add nothing.
pub fn of_heartbeat(client: &Client, request: &ConsumerGroupHeartbeatRequest) -> Charge {
    let topics = request.subscribed_topic_names.iter().flatten().map(|name| of_item(name));
    let details = request.subscribed_topic_regex.iter().chain(&request.rack_id);
    let subscription: usize = topics.chain(details.map(|text| text.len())).sum();
    let names = [&*request.group_id, &request.member_id].into_iter().chain(&request.instance_id);
    let own = MEMBER_BYTES + client.id.len() + names.map(|name| name.len()).sum::<usize>();
    match request.member_epoch {
        0 => Charge { bytes: own + subscription, is_new: true },
        ..0 => Charge { bytes: 0, is_new: false },
        1.. => Charge { bytes: subscription, is_new: false },
    }
}

/// The estimated memory of one topic or protocol name in a member's list, in bytes.
pub fn of_item(name: &str) -> usize {
    TOPIC_NAME_BYTES + name.len()
}
