//! DescribeGroups, ConsumerGroupDescribe, DeleteGroups and OffsetDelete.

use std::time::Duration;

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

use super::context::{Context, Progress};
use super::wire::{code_of, distinct, message};
use crate::coordinators::Intent;
use crate::waiter::Outcome;

/// Before this version, DescribeGroups shows a group that does not exist as dead.
const NOT_FOUND_VERSION: i16 = 6;
/// A DeleteGroups request deletes no more groups once it has written this many full batches of
/// tombstones.
const TOMBSTONE_BATCHES: usize = 16;
/// Even a group that does not exist takes microseconds.
const DELETIONS_PER_STEP: usize = 1000;
const PAUSE_BETWEEN_SLICES: Duration = Duration::from_millis(1);

pub fn describe(
    cx: &mut Context,
    rights: &Rights,
    version: i16,
    request: DescribeGroupsRequest,
) -> DescribeGroupsResponse {
    let results = for_each_group(cx, rights, request.groups, |groups, context, group| {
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
    let results = for_each_group(cx, rights, request.group_ids, describe);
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

pub fn explain(code: ErrorCode, group: &str) -> Option<StrBytes> {
    (code == ErrorCode::GroupIdNotFound).then(|| message(format!("Group {group} not found.")))
}

/// A DeleteGroups that is under way.
#[derive(Debug)]
pub struct Deletion {
    rights: Rights,
    results: Vec<DeletableGroupResult>,
    /// How many of the groups have been looked at.
    done: usize,
    written_bytes: usize,
}

pub fn delete(
    cx: &mut Context,
    rights: Rights,
    request: DeleteGroupsRequest,
) -> Progress<Deletion> {
    let groups = distinct(request.groups_names, GroupId::clone).into_iter();
    let results = groups.map(|it| DeletableGroupResult::default().with_group_id(it)).collect();
    Deletion { rights, results, done: 0, written_bytes: 0 }.resume(cx, 0, Outcome::Due)
}

impl Deletion {
    pub fn resume(mut self, cx: &mut Context, place: usize, outcome: Outcome) -> Progress<Self> {
        match outcome {
            Outcome::Due => self.delete_slice(cx),
            Outcome::Released(Ok(())) => {}
            Outcome::Released(Err(code)) => self.results[place].error_code = code.code(),
            other => unreachable!("a deletion does not wait for {other:?}"),
        }
        cx.complete(self, |it| DeleteGroupsResponse::default().with_results(it.results))
    }

    fn delete_slice(&mut self, cx: &mut Context) {
        let slice = self.done..self.results.len().min(self.done + DELETIONS_PER_STEP);
        self.done = slice.end;
        for place in slice {
            let group = &self.results[place].group_id;
            let delete = |groups: &mut Groups, context: &mut ShardContext| {
                if self.written_bytes >= TOMBSTONE_BATCHES * context.settings.tombstone_batch_bytes
                {
                    // Clients retry the groups that get this error.
                    return Err(ErrorCode::CoordinatorLoadInProgress);
                }
                let deleted = groups.delete(context, group);
                self.written_bytes += context.out.entries.iter().map(Entry::bytes).sum::<usize>();
                deleted
            };
            let result = (self.rights.check(Delete, Resource::Group(group)))
                .and_then(|()| cx.call_coordinator(place, group, Intent::Write, delete));
            self.results[place].error_code = code_of(&result);
        }
        if self.done < self.results.len() {
            cx.sleep(0, PAUSE_BETWEEN_SLICES);
        }
    }
}

/// Lets `act` read from each group's coordinator, if the client may describe the group.
pub fn for_each_group<T>(
    cx: &mut Context,
    rights: &Rights,
    groups: Vec<GroupId>,
    mut act: impl FnMut(&mut Groups, &mut ShardContext, &str) -> Result<T, ErrorCode>,
) -> Vec<(GroupId, Result<T, ErrorCode>)> {
    let results = distinct(groups, GroupId::clone).into_iter().enumerate().map(|(place, group)| {
        let result = rights.check(Describe, Resource::Group(&group)).and_then(|()| {
            cx.call_coordinator(place, &group, Intent::Read, |it, context| act(it, context, &group))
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
