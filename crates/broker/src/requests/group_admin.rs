//! ListGroups, DescribeGroups, ConsumerGroupDescribe, DeleteGroups and OffsetDelete.

use std::cell::Cell;

use hawser_access::Operation::{Delete, Describe, Read};
use hawser_access::{Resource, Rights};
use hawser_coordinator::{Context, Entry, Groups};
use hawser_protocol::kafka::messages::delete_groups_response::DeletableGroupResult;
use hawser_protocol::kafka::messages::offset_delete_response::{
    OffsetDeleteResponsePartition, OffsetDeleteResponseTopic,
};
use hawser_protocol::kafka::messages::{
    ConsumerGroupDescribeRequest, ConsumerGroupDescribeResponse, DeleteGroupsRequest,
    DeleteGroupsResponse, DescribeGroupsRequest, DescribeGroupsResponse, GroupId,
    ListGroupsRequest, ListGroupsResponse, OffsetDeleteRequest, OffsetDeleteResponse,
    consumer_group_describe_response as consumer, describe_groups_response as classic,
};
use hawser_protocol::kafka::{ErrorCode, Response, StrBytes, TopicRef};

use super::wire::{code_of, distinct, text};
use crate::coordinators::Intent;
use crate::gather::Part;
use crate::{Broker, RequestId};

/// Before this version, DescribeGroups shows a group that does not exist as dead.
const NOT_FOUND_VERSION: i16 = 6;
/// A DeleteGroups request deletes no more groups once it has written this many full batches of
/// tombstones.
const TOMBSTONE_BATCHES: usize = 16;

pub fn list(broker: &mut Broker, id: RequestId, request: ListGroupsRequest) {
    let passes = |filter: &[StrBytes], value: &str| {
        filter.is_empty() || filter.iter().any(|wanted| wanted.trim().eq_ignore_ascii_case(value))
    };
    let rights = broker.rights(id);
    let sees_all = rights.allows(Describe, Resource::Cluster);
    broker.call_all_coordinators(
        |groups: &mut Groups, _| {
            let wanted = groups.list().filter(|group| {
                passes(&request.states_filter, &group.group_state)
                    && passes(&request.types_filter, &group.group_type)
                    && (sees_all || rights.allows(Describe, Resource::Group(&group.group_id)))
            });
            wanted.collect()
        },
        move |broker, groups| {
            let response = ListGroupsResponse::default().with_error_code(code_of(&groups));
            broker.respond(id, response.with_groups(groups.unwrap_or_default()));
        },
    );
}

pub fn describe(broker: &mut Broker, id: RequestId, version: i16, request: DescribeGroupsRequest) {
    let operations = operations(broker.rights(id), request.include_authorized_operations);
    let describe = |groups: &mut Groups, _: &mut Context, group: &str| {
        groups.describe_classic(group).ok_or(ErrorCode::GroupIdNotFound)
    };
    for_each_group(broker, id, request.groups, Intent::Read, describe, move |results| {
        let groups = results.into_iter().map(|(group, described)| {
            let missing = classic::DescribedGroup::default();
            let described = match described {
                Ok(described) => described.with_authorized_operations(operations(&group)),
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
        DescribeGroupsResponse::default().with_groups(groups.collect()).into()
    });
}

pub fn describe_consumers(
    broker: &mut Broker,
    id: RequestId,
    request: ConsumerGroupDescribeRequest,
) {
    let operations = operations(broker.rights(id), request.include_authorized_operations);
    let rights = broker.rights(id);
    let describe = |groups: &mut Groups, context: &mut Context, group: &str| {
        let described = groups.describe_consumer(group, context.cluster);
        let mut described = described.ok_or(ErrorCode::GroupIdNotFound)?;
        for member in &mut described.members {
            member.subscribed_topic_names.retain(|it| rights.allows(Describe, Resource::Topic(it)));
        }
        let assignments =
            described.members.iter().flat_map(|it| [&it.assignment, &it.target_assignment]);
        (assignments.flat_map(|it| &it.topic_partitions))
            .try_for_each(|it| rights.check(Describe, Resource::Topic(&it.topic_name)))?;
        Ok(described)
    };
    for_each_group(broker, id, request.group_ids, Intent::Read, describe, move |results| {
        let groups = results.into_iter().map(|(group, described)| {
            let described = match described {
                Ok(described) => described.with_authorized_operations(operations(&group)),
                Err(code) => consumer::DescribedGroup::default()
                    .with_error_code(code.code())
                    .with_error_message(explain(code, &group)),
            };
            described.with_group_id(group)
        });
        ConsumerGroupDescribeResponse::default().with_groups(groups.collect()).into()
    });
}

fn operations(rights: Rights, is_wanted: bool) -> impl Fn(&str) -> i32 {
    move |group| rights.operations(is_wanted, Resource::Group(group))
}

fn explain(code: ErrorCode, group: &str) -> Option<StrBytes> {
    (code == ErrorCode::GroupIdNotFound).then(|| text(format!("Group {group} not found.")))
}

pub fn delete(broker: &mut Broker, id: RequestId, request: DeleteGroupsRequest) {
    let written_bytes = Cell::new(0);
    let delete = |groups: &mut Groups, context: &mut Context, group: &str| {
        if written_bytes.get() >= TOMBSTONE_BATCHES * context.settings.tombstone_batch_bytes {
            // Clients retry the groups that get this error.
            return Err(ErrorCode::CoordinatorLoadInProgress);
        }
        let deleted = groups.delete(context, group);
        written_bytes
            .update(|sum| sum + context.out.entries.iter().map(Entry::bytes).sum::<usize>());
        deleted
    };
    for_each_group(broker, id, request.groups_names, Intent::Write, delete, |results| {
        let results = results.into_iter().map(|(group, result)| {
            DeletableGroupResult::default().with_group_id(group).with_error_code(code_of(&result))
        });
        DeleteGroupsResponse::default().with_results(results.collect()).into()
    });
}

/// Runs `act` on each group's coordinator. A read needs the Describe right on the group, and a
/// write needs the Delete right.
fn for_each_group<T: Send + 'static>(
    broker: &mut Broker,
    id: RequestId,
    groups: Vec<GroupId>,
    intent: Intent,
    act: impl Fn(&mut Groups, &mut Context, &str) -> Result<T, ErrorCode>,
    answer: impl FnOnce(Vec<(GroupId, Result<T, ErrorCode>)>) -> Response + Send + 'static,
) {
    let rights = broker.rights(id);
    let operation = if matches!(intent, Intent::Read) { Describe } else { Delete };
    let begin = |broker: &mut Broker, group: GroupId, part: Part<_>| {
        if let Err(code) = rights.check(operation, Resource::Group(&group)) {
            return part.fill(broker, (group, Err(code)));
        }
        let name = group.clone();
        broker.call_coordinator(
            &name,
            intent,
            |groups, context| act(groups, context, &name),
            |broker, result| part.fill(broker, (group, result)),
        );
    };
    let finish = move |broker: &mut Broker, results| broker.respond(id, answer(results));
    broker.gather(distinct(groups, GroupId::clone), begin, finish);
}

pub fn delete_offsets(broker: &mut Broker, id: RequestId, request: OffsetDeleteRequest) {
    let OffsetDeleteRequest { group_id, topics, .. } = request;
    let rights = broker.rights(id);
    if let Err(code) = rights.check(Delete, Resource::Group(&group_id)) {
        return broker.respond(id, OffsetDeleteResponse::default().with_error_code(code.code()));
    }
    let mut found = Vec::new();
    for topic in &topics {
        let name = TopicRef::Name(topic.name.0.clone());
        let indexes = topic.partitions.iter().map(|partition| partition.partition_index);
        found.extend(indexes.map(|index| Ok(broker.find_for(&rights, Read, &name, index)?.id)));
    }
    let known: Vec<_> = found.iter().flatten().copied().collect();
    let delete = |groups: &mut Groups, context: &mut Context| {
        groups.delete_offsets(context, &group_id, &known)
    };
    broker.call_coordinator(&group_id, Intent::Write, delete, move |broker, results| {
        let response = OffsetDeleteResponse::default().with_error_code(code_of(&results));
        let Ok(mut results) = results.map(Vec::into_iter) else {
            return broker.respond(id, response);
        };
        let mut verdicts = found
            .into_iter()
            .map(|found| found.and_then(|_| results.next().expect("each has a result")));
        let topics = topics.into_iter().map(|topic| {
            let partitions = topic.partitions.iter().zip(&mut verdicts).map(|(asked, verdict)| {
                let answer =
                    OffsetDeleteResponsePartition::default().with_error_code(code_of(&verdict));
                answer.with_partition_index(asked.partition_index)
            });
            let answer = OffsetDeleteResponseTopic::default().with_partitions(partitions.collect());
            answer.with_name(topic.name)
        });
        broker.respond(id, response.with_topics(topics.collect()));
    });
}
