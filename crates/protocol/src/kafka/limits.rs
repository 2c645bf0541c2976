//! The limits on the shape of a request, which are checked before a broker sees it.
//!
//! # Invariant
//!
//! No string in a request is longer than [`super::MAX_STRING_BYTES`], a request has at most
//! [`MAX_ITEMS`] strings and as many partitions, and every list that a broker walks in a nested loop
//! is short. No stock client comes near these limits. One that breaks them has its
//! connection closed, as Kafka closes it for an overlong string.

use super::codec::{MAX_ITEMS, at_most, check_string};
use super::field_limited::MAX_FIELDS;
use super::{Malformed, RequestBody, StrBytes};

/// Each of a member's protocols is looked up in every other member's.
const MAX_PROTOCOLS: usize = 32;
/// Each filter is compared with every group, transactional id or quota.
const MAX_FILTERS: usize = 32;
/// There are three kinds of quota.
const MAX_QUOTA_CHANGES: usize = 8;
/// A topic's name is looked up, compared or quoted once for each of its partitions in a request.
/// Legal names have at most 249 bytes, so they never come to this much.
const MAX_REPEATED_NAME_BYTES: usize = 256 * MAX_FIELDS;

/// Checks how many topics and partitions a request has, and the bytes of their names.
macro_rules! partitions {
    ($topics:expr, $name:ident, $partitions:ident) => {
        check_partitions($topics.map(|topic| (topic.$name.len(), topic.$partitions.len())))
    };
}

pub(super) fn check(request: &RequestBody) -> Result<(), Malformed> {
    use RequestBody::*;
    match request {
        JoinGroup(it) => {
            at_most(it.protocols.len(), MAX_PROTOCOLS, "protocols")?;
            let ids = [&*it.group_id, &it.member_id, &it.protocol_type].into_iter();
            let ids = ids.chain(&it.group_instance_id).chain(&it.reason);
            check_strings(ids.chain(it.protocols.iter().map(|protocol| &protocol.name)))
        }
        SyncGroup(it) => {
            let ids = [&*it.group_id, &it.member_id].into_iter().chain(&it.group_instance_id);
            let ids = ids.chain(&it.protocol_type).chain(&it.protocol_name);
            check_strings(ids.chain(it.assignments.iter().map(|part| &part.member_id)))
        }
        ListGroups(it) => check_filters(it.states_filter.len().max(it.types_filter.len())),
        ListTransactions(it) => check_filters(it.state_filters.len()),
        DescribeClientQuotas(it) => check_filters(it.components.len()),
        ListConfigResources(it) => check_filters(it.resource_types.len()),
        Produce(it) => {
            let names = it.partitions.iter().map(|partition| partition.topic.name_bytes());
            at_most(names.sum(), MAX_REPEATED_NAME_BYTES, "bytes of topic names in its partitions")
        }
        Fetch(it) => partitions!(it.topics.iter(), topic, partitions).and(partitions!(
            it.forgotten_topics_data.iter(),
            topic,
            partitions
        )),
        ListOffsets(it) => partitions!(it.topics.iter(), name, partitions),
        OffsetForLeaderEpoch(it) => partitions!(it.topics.iter(), topic, partitions),
        DeleteRecords(it) => partitions!(it.topics.iter(), name, partitions),
        OffsetCommit(it) => partitions!(it.topics.iter(), name, partitions),
        TxnOffsetCommit(it) => partitions!(it.topics.iter(), name, partitions),
        OffsetDelete(it) => partitions!(it.topics.iter(), name, partitions),
        OffsetFetch(it) => {
            // A group's id is looked up for each partition too, so it counts as a part of each name.
            let groups = it.groups.iter().flat_map(|group| {
                let topics = group.topics.iter().flatten();
                topics.map(|it| (group.group_id.len() + it.name.len(), it.partition_indexes.len()))
            });
            let topics =
                it.topics.iter().flatten().map(|topic| {
                    (it.group_id.len() + topic.name.len(), topic.partition_indexes.len())
                });
            check_partitions(groups.chain(topics))
        }
        AddPartitionsToTxn(it) => partitions!(it.v3_and_below_topics.iter(), name, partitions),
        DescribeProducers(it) => partitions!(it.topics.iter(), name, partition_indexes),
        WriteTxnMarkers(it) => {
            partitions!(it.markers.iter().flat_map(|it| &it.topics), name, partition_indexes)
        }
        ElectLeaders(it) => {
            partitions!(it.topic_partitions.iter().flatten(), topic, partitions)
        }
        AlterPartitionReassignments(it) => partitions!(it.topics.iter(), name, partitions),
        AlterReplicaLogDirs(it) => {
            partitions!(it.dirs.iter().flat_map(|dir| &dir.topics), name, partitions)
        }
        DescribeLogDirs(it) => partitions!(it.topics.iter().flatten(), topic, partitions),
        ListPartitionReassignments(it) => {
            partitions!(it.topics.iter().flatten(), name, partition_indexes)
        }
        ShareFetch(it) => {
            let forgotten = it.forgotten_topics_data.iter().map(|it| (0, it.partitions.len()));
            check_partitions(it.topics.iter().map(|it| (0, it.partitions.len())).chain(forgotten))
        }
        ShareAcknowledge(it) => {
            check_partitions(it.topics.iter().map(|it| (0, it.partitions.len())))
        }
        AlterShareGroupOffsets(it) => check_partitions(
            it.topics
                .iter()
                .map(|to| (it.group_id.len() + to.topic_name.len(), to.partitions.len())),
        ),
        DescribeShareGroupOffsets(it) => check_partitions(it.groups.iter().flat_map(|group| {
            let topics = group.topics.iter().flatten();
            topics.map(|it| (group.group_id.len() + it.topic_name.len(), it.partitions.len()))
        })),
        // These may name their topics by id, which is not a string.
        Metadata(it) => at_most(it.topics.as_ref().map_or(0, Vec::len), MAX_ITEMS, "topics"),
        DeleteTopics(it) => at_most(it.topics.len(), MAX_ITEMS, "topics"),
        AlterClientQuotas(it) => it.entries.iter().try_for_each(|entry| {
            // Each change carries a copy of the entity's names to the controller.
            at_most(entry.ops.len(), MAX_QUOTA_CHANGES, "changes to one entity's quotas")
        }),
        _ => Ok(()),
    }
}

/// Takes the length of each topic's name, and the number of its partitions.
fn check_partitions(topics: impl Iterator<Item = (usize, usize)>) -> Result<(), Malformed> {
    let (mut count, mut name_bytes) = (0, 0);
    for (name, partitions) in topics {
        count += partitions.max(1);
        name_bytes += name * partitions;
    }
    at_most(count, MAX_ITEMS, "partitions")?;
    let what = "bytes of topic names, counting each once for each of its partitions";
    at_most(name_bytes, MAX_REPEATED_NAME_BYTES, what)
}

fn check_filters(count: usize) -> Result<(), Malformed> {
    at_most(count, MAX_FILTERS, "filters")
}

fn check_strings<'a>(strings: impl Iterator<Item = &'a StrBytes>) -> Result<(), Malformed> {
    check_string(strings.map(|string| string.len()).max().unwrap_or(0))
}
