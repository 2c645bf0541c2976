//! DescribeGroups, ConsumerGroupDescribe, DeleteGroups and OffsetDelete.

use hawser_access::Operation::{Delete, Describe, Read};
use hawser_access::{Resource, Rights};
use hawser_coordinator::{Context as ShardContext, Entry, Groups};
use hawser_protocol::kafka::messages::delete_groups_response::DeletableGroupResult;
use hawser_protocol::kafka::messages::offset_delete_response::{
    OffsetDeleteResponsePartition, OffsetDeleteResponseTopic,
};
use hawser_protocol::kafka::messages::{
    ConsumerGroupDescribeRequest, ConsumerGroupDescribeResponse, DeleteGroupsRequest,
    DeleteGroupsResponse, DescribeGroupsRequest, DescribeGroupsResponse, GroupId,
    OffsetDeleteRequest, OffsetDeleteResponse, consumer_group_describe_response as consumer,
    describe_groups_response as classic,
};
use hawser_protocol::kafka::{ErrorCode, StrBytes, TopicRef};

use super::context::Context;
use super::wire::{code_of, distinct, message};
use crate::coordinators::Intent;

/// Before this version, DescribeGroups shows a group that does not exist as dead.
const NOT_FOUND_VERSION: i16 = 6;
/// A DeleteGroups request deletes no more groups once it has written this many full batches of
/// tombstones.
const TOMBSTONE_BATCHES: usize = 16;
/// Nor does it look at more groups than this, since even one that does not exist takes microseconds.
const MOST_DELETED: usize = 16_384;

pub fn describe(
    cx: &mut Context,
    rights: &Rights,
    version: i16,
    request: DescribeGroupsRequest,
) -> DescribeGroupsResponse {
    let results =
        for_each_group(cx, rights, request.groups, Intent::Read, |groups, context, group| {
            groups.admit_description(context.workload, group)?;
            groups.describe_classic(group).ok_or(ErrorCode::GroupIdNotFound)
        });
    let groups = results.into_iter().map(|(group, described)| {
        let missing = classic::DescribedGroup::default();
        let operations =
            rights.operations(request.include_authorized_operations, Resource::Group(&group));
        let described = match described {
            Ok(described) => described.with_authorized_operations(operations),
            Err(ErrorCode::GroupIdNotFound) if version < NOT_FOUND_VERSION => {
                missing.with_group_state("Dead".into())
            }
            Err(code @ ErrorCode::GroupIdNotFound) => missing
                .with_group_state("Dead".into())
                .with_error_code(code.code())
                .with_error_message(explain(code, &group)),
            Err(code) => missing.with_error_code(code.code()),
        };
        described.with_group_id(group)
    });
    DescribeGroupsResponse::default().with_groups(groups.collect())
}

pub fn withdraw_classic(row: &mut classic::DescribedGroup, code: ErrorCode) {
    row.group_id = std::mem::take(row).group_id;
    row.error_code = code.code();
}

pub fn describe_consumers(
    cx: &mut Context,
    rights: &Rights,
    request: ConsumerGroupDescribeRequest,
) -> ConsumerGroupDescribeResponse {
    let describe = |groups: &mut Groups, context: &mut ShardContext, group: &str| {
        groups.admit_description(context.workload, group)?;
        let described = groups.describe_consumer(group, context.cluster);
        let mut described = described.ok_or(ErrorCode::GroupIdNotFound)?;
        for member in &mut described.members {
            member.subscribed_topic_names.retain(|it| rights.allows(Describe, Resource::Topic(it)));
        }
        let assignments =
            described.members.iter().flat_map(|it| [&it.assignment, &it.target_assignment]);
        (assignments.flat_map(|it| &it.topic_partitions))
            .try_for_each(|it| rights.check(Describe, Resource::Topic(&it.topic_name)))?;
        let operations =
            rights.operations(request.include_authorized_operations, Resource::Group(group));
        Ok(described.with_authorized_operations(operations))
    };
    let results = for_each_group(cx, rights, request.group_ids, Intent::Read, describe);
    let groups = results.into_iter().map(|(group, described)| {
        let described = described.unwrap_or_else(|code| {
            let refusal = consumer::DescribedGroup::default().with_error_code(code.code());
            refusal.with_error_message(explain(code, &group))
        });
        described.with_group_id(group)
    });
    ConsumerGroupDescribeResponse::default().with_groups(groups.collect())
}

pub fn withdraw_consumers(row: &mut consumer::DescribedGroup, code: ErrorCode) {
    row.group_id = std::mem::take(row).group_id;
    row.error_code = code.code();
}

fn explain(code: ErrorCode, group: &str) -> Option<StrBytes> {
    (code == ErrorCode::GroupIdNotFound).then(|| message(format!("Group {group} not found.")))
}

pub fn delete(
    cx: &mut Context,
    rights: &Rights,
    request: DeleteGroupsRequest,
) -> DeleteGroupsResponse {
    let mut written_bytes = 0;
    let delete = |groups: &mut Groups, context: &mut ShardContext, group: &str| {
        if written_bytes >= TOMBSTONE_BATCHES * context.settings.tombstone_batch_bytes {
            // Clients retry the groups that get this error.
            return Err(ErrorCode::CoordinatorLoadInProgress);
        }
        let deleted = groups.delete(context, group);
        written_bytes += context.out.entries.iter().map(Entry::bytes).sum::<usize>();
        deleted
    };
    let mut groups = distinct(request.groups_names, GroupId::clone);
    let rest = groups.split_off(groups.len().min(MOST_DELETED)).into_iter();
    let rest = rest.map(|group| (group, Err(ErrorCode::CoordinatorLoadInProgress)));
    let results = for_each_group(cx, rights, groups, Intent::Write, delete);
    let results = results.into_iter().chain(rest).map(|(group, result)| {
        DeletableGroupResult::default().with_group_id(group).with_error_code(code_of(&result))
    });
    DeleteGroupsResponse::default().with_results(results.collect())
}

/// Runs `act` on each group's coordinator. A read needs the Describe right on the group, and a
/// write needs the Delete right.
fn for_each_group<T>(
    cx: &mut Context,
    rights: &Rights,
    groups: Vec<GroupId>,
    intent: Intent,
    mut act: impl FnMut(&mut Groups, &mut ShardContext, &str) -> Result<T, ErrorCode>,
) -> Vec<(GroupId, Result<T, ErrorCode>)> {
    let operation = if matches!(intent, Intent::Read) { Describe } else { Delete };
    let results = distinct(groups, GroupId::clone).into_iter().enumerate().map(|(place, group)| {
        let result = rights.check(operation, Resource::Group(&group)).and_then(|()| {
            cx.call_coordinator(place, &group, intent, |it, context| act(it, context, &group))
        });
        (group, result)
    });
    results.collect()
}

pub fn delete_offsets(
    cx: &mut Context,
    rights: &Rights,
    request: OffsetDeleteRequest,
) -> OffsetDeleteResponse {
    let OffsetDeleteRequest { group_id, topics, .. } = request;
    if let Err(code) = rights.check(Delete, Resource::Group(&group_id)) {
        return refuse_offset_delete(code);
    }
    let mut found = Vec::new();
    for topic in &topics {
        let name = TopicRef::Name(topic.name.0.clone());
        let indexes = topic.partitions.iter().map(|partition| partition.partition_index);
        found.extend(indexes.map(|index| Ok(cx.view.find_for(rights, Read, &name, index)?.id)));
    }
    let known: Vec<_> = found.iter().flatten().copied().collect();
    let results =
        cx.call_coordinator(0, &group_id, Intent::Write, |groups: &mut Groups, context| {
            groups.delete_offsets(context, &group_id, &known)
        });
    let mut results = match results {
        Ok(results) => results.into_iter(),
        Err(code) => return refuse_offset_delete(code),
    };
    let mut verdicts =
        found.into_iter().map(|it| it.and_then(|_| results.next().expect("each has a result")));
    let topics = topics.into_iter().map(|topic| {
        let partitions = topic.partitions.iter().zip(&mut verdicts).map(|(asked, verdict)| {
            let answer =
                OffsetDeleteResponsePartition::default().with_error_code(code_of(&verdict));
            answer.with_partition_index(asked.partition_index)
        });
        let answer = OffsetDeleteResponseTopic::default().with_partitions(partitions.collect());
        answer.with_name(topic.name)
    });
    OffsetDeleteResponse::default().with_topics(topics.collect())
}

pub fn refuse_offset_delete(code: ErrorCode) -> OffsetDeleteResponse {
    OffsetDeleteResponse::default().with_error_code(code.code())
}
