//! Estimates how much memory a member's request would add to its group.

use hawser_protocol::kafka::messages::{
    ConsumerGroupHeartbeatRequest, JoinGroupRequest, SyncGroupRequest,
};

use super::client::Client;
use crate::memory_budget::{Charge, GROUP_BYTES, MEMBER_BYTES, of_item};

/// How many records a consumer-protocol member has. The key of each repeats the group's id and the
/// member's.
pub const RECORDS_PER_MEMBER: usize = 3;

pub fn empty_group_bytes(id: &str) -> usize {
    GROUP_BYTES + id.len()
}

pub fn of_join(client: &Client, request: &JoinGroupRequest) -> Charge {
    let protocols = request.protocols.iter().map(|it| of_item(&it.name) + it.metadata.len());
    let names = request.group_instance_id.iter().chain([&request.protocol_type]).map(|it| it.len());
    let keys = RECORDS_PER_MEMBER * (request.group_id.len() + request.member_id.len());
    let bytes = MEMBER_BYTES + client.id.len() + keys + names.chain(protocols).sum::<usize>();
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
    let keys = RECORDS_PER_MEMBER * (request.group_id.len() + request.member_id.len());
    let instance = request.instance_id.as_ref().map_or(0, |id| id.len());
    let own = MEMBER_BYTES + client.id.len() + keys + instance;
    match request.member_epoch {
        0 => Charge { bytes: own + subscription, is_new: true },
        ..0 => Charge { bytes: 0, is_new: false },
        1.. => Charge { bytes: subscription, is_new: false },
    }
}
