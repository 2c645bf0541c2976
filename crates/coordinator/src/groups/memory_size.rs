//! What a group weighs in memory, and what each request would add to that.
//!
//! # Invariant
//!
//! A group's members weigh no more than was booked for them. Each request books all that it brings,
//! and the books are put right whenever the group's clocks are looked at, which walks it anyway.

use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::{
    ConsumerGroupHeartbeatRequest, JoinGroupRequest, SyncGroupRequest,
};

use super::group::{Group, Membership};
use super::{Client, Groups};
use crate::Context;
use crate::room::{ASSIGNED_PARTITION_BYTES, Claim, GROUP_BYTES, MEMBER_BYTES, TOPIC_NAME_BYTES};

/// All of a group's members are written as one batch, which must fit a message between brokers.
const MOST_MEMBER_BYTES: usize = 64 << 20;

impl Groups {
    /// Refuses a member's request if there is no room for it. Otherwise returns what to book.
    pub(super) fn find_room(
        &mut self,
        context: &Context,
        id: &str,
        claim: Claim,
    ) -> Result<usize, ErrorCode> {
        let is_too_big =
            |booked: usize| claim.bytes > 0 && booked + claim.bytes > MOST_MEMBER_BYTES;
        let (own, booked) = match self.groups.get(id) {
            Some(group) if is_too_big(group.member_bytes) => (0, group.weigh_members(id)),
            Some(group) => (0, group.member_bytes),
            None => (weigh_name(id), 0),
        };
        let whole = Claim { bytes: own + claim.bytes, ..claim };
        if is_too_big(booked) || (claim.bytes > 0 && !self.room.admits(context, id, whole)) {
            return Err(ErrorCode::GroupMaxSizeReached);
        }
        Ok(claim.bytes)
    }
}

impl Group {
    pub fn weight(&self, id: &str) -> usize {
        let assigned = match &self.membership {
            Membership::Classic(_) => 0,
            Membership::Consumer(group) => group.partitions_held() * ASSIGNED_PARTITION_BYTES,
        };
        weigh_name(id) + self.member_bytes + assigned + self.offsets.bytes(id)
    }

    /// The group's id is repeated in each member's record.
    pub fn weigh_members(&self, id: &str) -> usize {
        let each = MEMBER_BYTES + id.len();
        match &self.membership {
            Membership::Classic(group) => group.member_bytes().map(|bytes| each + bytes).sum(),
            Membership::Consumer(group) => group.member_bytes().map(|bytes| each + bytes).sum(),
        }
    }
}

pub fn weigh_name(id: &str) -> usize {
    GROUP_BYTES + id.len()
}

pub fn of_join(client: &Client, request: &JoinGroupRequest) -> Claim {
    let protocols = request.protocols.iter().map(|it| of_item(&it.name) + it.metadata.len());
    let names = [&*request.group_id, &request.protocol_type].into_iter();
    let names = names.chain(&request.group_instance_id).map(|name| name.len());
    let bytes = MEMBER_BYTES + client.id.len() + names.chain(protocols).sum::<usize>();
    Claim { bytes, is_newcomer: request.member_id.is_empty() }
}

pub fn of_sync(request: &SyncGroupRequest) -> Claim {
    let bytes = request.assignments.iter().map(|it| it.assignment.len()).sum();
    Claim { bytes, is_newcomer: false }
}

/// Most heartbeats say nothing but the member's id and epoch, and claim nothing.
pub fn of_heartbeat(client: &Client, request: &ConsumerGroupHeartbeatRequest) -> Claim {
    let topics = request.subscribed_topic_names.iter().flatten().map(|name| of_item(name));
    let details = request.subscribed_topic_regex.iter().chain(&request.rack_id);
    let said: usize = topics.chain(details.map(|text| text.len())).sum();
    let names = [&*request.group_id, &request.member_id].into_iter().chain(&request.instance_id);
    let own = MEMBER_BYTES + client.id.len() + names.map(|name| name.len()).sum::<usize>();
    match request.member_epoch {
        0 => Claim { bytes: own + said, is_newcomer: true },
        ..0 => Claim { bytes: 0, is_newcomer: false },
        1.. => Claim { bytes: said, is_newcomer: false },
    }
}

/// A topic or protocol in a member's list.
pub fn of_item(name: &str) -> usize {
    TOPIC_NAME_BYTES + name.len()
}
