//! ListGroups, DescribeGroups, ConsumerGroupDescribe, DeleteGroups and OffsetDelete.

use hawser_coordinator::{Context, Groups};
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

use super::{code_of, distinct, text};
use crate::coordinators::Access;
use crate::gather::Part;
use crate::{Broker, RequestId};

/// Before this version, DescribeGroups shows a group that does not exist as dead.
const NOT_FOUND_VERSION: i16 = 6;

/// Kafka's bits for reading, deleting and describing a group.
const ALL_OPERATIONS: i32 = 1 << 3 | 1 << 6 | 1 << 8;

pub fn list(broker: &mut Broker, id: RequestId, request: ListGroupsRequest) {
    let passes = |filter: &[StrBytes], value: &str| {
        filter.is_empty() || filter.iter().any(|wanted| wanted.trim().eq_ignore_ascii_case(value))
    };
    broker.consult_all(
        |groups: &mut Groups, _| {
            let wanted = groups.list().filter(|group| {
                passes(&request.states_filter, &group.group_state)
                    && passes(&request.types_filter, &group.group_type)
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
    let operations = operations(request.include_authorized_operations);
    let describe = |groups: &mut Groups, _: &mut Context, group: &str| {
        groups.describe_classic(group).ok_or(ErrorCode::GroupIdNotFound)
    };
    for_each_group(broker, id, request.groups, Access::Read, describe, move |results| {
        let groups = results.into_iter().map(|(group, described)| {
            let missing = classic::DescribedGroup::default();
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
        DescribeGroupsResponse::default().with_groups(groups.collect()).into()
    });
}

pub fn describe_consumers(
    broker: &mut Broker,
    id: RequestId,
    request: ConsumerGroupDescribeRequest,
) {
    let operations = operations(request.include_authorized_operations);
    let describe = |groups: &mut Groups, context: &mut Context, group: &str| {
        groups.describe_consumer(group, context.cluster).ok_or(ErrorCode::GroupIdNotFound)
    };
    for_each_group(broker, id, request.group_ids, Access::Read, describe, move |results| {
        let groups = results.into_iter().map(|(group, described)| {
            let described = match described {
                Ok(described) => described.with_authorized_operations(operations),
                Err(code) => consumer::DescribedGroup::default()
                    .with_error_code(code.code())
                    .with_error_message(explain(code, &group)),
            };
            described.with_group_id(group)
        });
        ConsumerGroupDescribeResponse::default().with_groups(groups.collect()).into()
    });
}

fn operations(wanted: bool) -> i32 {
    if wanted { ALL_OPERATIONS } else { i32::MIN }
}

fn explain(code: ErrorCode, group: &str) -> Option<StrBytes> {
    (code == ErrorCode::GroupIdNotFound).then(|| text(format!("Group {group} not found.")))
}

pub fn delete(broker: &mut Broker, id: RequestId, request: DeleteGroupsRequest) {
    for_each_group(broker, id, request.groups_names, Access::Write, Groups::delete, |results| {
        let results = results.into_iter().map(|(group, result)| {
            DeletableGroupResult::default().with_group_id(group).with_error_code(code_of(&result))
        });
        DeleteGroupsResponse::default().with_results(results.collect()).into()
    });
}

fn for_each_group<T: Send + 'static>(
    broker: &mut Broker,
    id: RequestId,
    groups: Vec<GroupId>,
    access: Access,
    act: impl Fn(&mut Groups, &mut Context, &str) -> Result<T, ErrorCode>,
    answer: impl FnOnce(Vec<(GroupId, Result<T, ErrorCode>)>) -> Response + Send + 'static,
) {
    let begin = |broker: &mut Broker, group: GroupId, part: Part<_>| {
        let name = group.clone();
        broker.consult(
            &name,
            access,
            |groups, context| act(groups, context, &name),
            |broker, result| part.fill(broker, (group, result)),
        );
    };
    let finish = move |broker: &mut Broker, results| broker.respond(id, answer(results));
    broker.gather(distinct(groups, GroupId::clone), begin, finish);
}

pub fn delete_offsets(broker: &mut Broker, id: RequestId, request: OffsetDeleteRequest) {
    let OffsetDeleteRequest { group_id, topics, .. } = request;
    let mut found = Vec::new();
    for topic in &topics {
        let name = TopicRef::Name(topic.name.0.clone());
        let indexes = topic.partitions.iter().map(|partition| partition.partition_index);
        found.extend(indexes.map(|index| broker.find(&name, index).map(|named| named.id)));
    }
    let known: Vec<_> = found.iter().flatten().copied().collect();
    let delete = |groups: &mut Groups, context: &mut Context| {
        groups.delete_offsets(context, &group_id, &known)
    };
    broker.consult(&group_id, Access::Write, delete, move |broker, results| {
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
