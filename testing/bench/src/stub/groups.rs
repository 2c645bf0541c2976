//! As much of a group coordinator as the generator's readers need.
//!
//! # Invariant
//!
//! Members never leave, so a group's generation is its number of members. Each member is told of
//! all the others, as a group's leader is, and so works out its own assignment.

use kafka_protocol::error::ResponseError;
use kafka_protocol::messages::join_group_response::JoinGroupResponseMember;
use kafka_protocol::messages::offset_commit_response::{
    OffsetCommitResponsePartition, OffsetCommitResponseTopic,
};
use kafka_protocol::messages::offset_fetch_response::{
    OffsetFetchResponsePartition, OffsetFetchResponseTopic,
};
use kafka_protocol::messages::{self as m, GroupId};
use rustc_hash::FxHashMap;

#[derive(Default)]
pub struct Groups(FxHashMap<GroupId, Group>);

#[derive(Default)]
struct Group {
    members: Vec<JoinGroupResponseMember>,
    /// By partition.
    offsets: FxHashMap<i32, i64>,
}

impl Groups {
    pub fn join(&mut self, request: m::JoinGroupRequest) -> m::JoinGroupResponse {
        let (members, mut id) = (&mut self.group(request.group_id).members, request.member_id);
        if id.is_empty() {
            id = members.len().to_string().into();
            members.push(JoinGroupResponseMember::default().with_member_id(id.clone()));
            let error = ResponseError::MemberIdRequired;
            return m::JoinGroupResponse::default()
                .with_member_id(id)
                .with_error_code(error.code());
        }
        m::JoinGroupResponse::default()
            .with_generation_id(members.len() as i32)
            .with_members(members.clone())
    }

    pub fn heartbeat(&mut self, request: m::HeartbeatRequest) -> m::HeartbeatResponse {
        let is_current = self.group(request.group_id).members.len() as i32 == request.generation_id;
        let error_code = if is_current { 0 } else { ResponseError::RebalanceInProgress.code() };
        m::HeartbeatResponse::default().with_error_code(error_code)
    }

    pub fn commit(&mut self, request: m::OffsetCommitRequest) -> m::OffsetCommitResponse {
        let offsets = &mut self.group(request.group_id).offsets;
        let partitions = request.topics.iter().flat_map(|it| &it.partitions).map(|it| {
            offsets.insert(it.partition_index, it.committed_offset);
            OffsetCommitResponsePartition::default().with_partition_index(it.partition_index)
        });
        let topic = OffsetCommitResponseTopic::default().with_partitions(partitions.collect());
        m::OffsetCommitResponse::default().with_topics(vec![topic])
    }

    /// Answers with all the group's offsets, whichever were asked for.
    pub fn fetch_offsets(&mut self, request: m::OffsetFetchRequest) -> m::OffsetFetchResponse {
        let partitions = self.group(request.group_id).offsets.iter().map(|(&index, &offset)| {
            OffsetFetchResponsePartition::default()
                .with_partition_index(index)
                .with_committed_offset(offset)
        });
        let topic = OffsetFetchResponseTopic::default().with_partitions(partitions.collect());
        m::OffsetFetchResponse::default().with_topics(vec![topic])
    }

    fn group(&mut self, id: GroupId) -> &mut Group {
        self.0.entry(id).or_default()
    }
}

pub fn sync(request: m::SyncGroupRequest) -> m::SyncGroupResponse {
    let own = request.assignments.into_iter().find(|it| it.member_id == request.member_id);
    m::SyncGroupResponse::default().with_assignment(own.unwrap_or_default().assignment)
}
