//! OffsetFetch: the committed offsets of groups.
//!
//! Each group's response is built in the newest format, and converted for older versions.

use std::collections::BTreeSet;

use hawser_access::Operation::Describe;
use hawser_access::{Resource, Rights};
use hawser_coordinator::groups::Position;
use hawser_coordinator::{Groups, by_topic};
use hawser_model::metadata::Cluster;
use hawser_model::{LeaderEpoch, PartitionId, TopicId};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::offset_fetch_request::{
    OffsetFetchRequestGroup as AskedGroup, OffsetFetchRequestTopics as AskedTopic,
};
use hawser_protocol::kafka::messages::offset_fetch_response::{
    OffsetFetchResponseGroup as Group, OffsetFetchResponsePartition as OldPartition,
    OffsetFetchResponsePartitions as Partition, OffsetFetchResponseTopic as OldTopic,
    OffsetFetchResponseTopics as Topic,
};
use hawser_protocol::kafka::messages::{OffsetFetchRequest, OffsetFetchResponse};

use super::context::{Context, Progress};
use super::profile::Profile;
use super::wire::{distinct, text};
use crate::coordinators::Intent;
use crate::waiter::Outcome;

/// The first versions that have, in turn, an error code for the whole group, a list of groups, and
/// topic ids.
const GROUP_ERROR_VERSION: i16 = 2;
const BATCH_VERSION: i16 = 8;
const TOPIC_ID_VERSION: i16 = 10;

/// The groups' offsets, while they wait to be safe to send.
#[derive(Debug)]
pub struct OffsetFetch {
    version: i16,
    /// Whether the client is librdkafka. `None` if it may be.
    calls_unstable: Option<bool>,
    groups: Vec<(AskedGroup, Result<Group, ErrorCode>)>,
}

pub fn handle(
    cx: &mut Context,
    rights: &Rights,
    profile: Profile,
    version: i16,
    request: OffsetFetchRequest,
) -> Progress<OffsetFetch> {
    // Under a name of its application's, librdkafka still asks for stable offsets by default.
    let calls_unstable =
        Some(profile.calls_offsets_unstable).filter(|&it| it || !request.require_stable);
    let reader = Reader { rights, version, stable_only: request.require_stable };
    let groups = if version >= BATCH_VERSION { request.groups } else { vec![as_group(request)] };
    let groups = distinct(groups, |group| group.group_id.clone()).into_iter().enumerate();
    let groups = groups.map(|(place, mut asked)| {
        asked.topics = asked.topics.map(without_repeats);
        let read = rights.check(Describe, Resource::Group(&asked.group_id)).and_then(|()| {
            cx.call_coordinator(place, &asked.group_id, Intent::Read, |it: &mut Groups, context| {
                let topics = asked.topics.as_ref();
                let count = topics.map(|all| all.iter().map(|it| it.partition_indexes.len()).sum());
                it.admit_fetch(context, &asked.group_id, count)?;
                Ok(reader.read(it, context.cluster, &asked))
            })
        });
        (asked, read)
    });
    let groups = groups.collect();
    cx.complete(OffsetFetch { version, calls_unstable, groups }, OffsetFetch::into_response)
}

impl OffsetFetch {
    pub fn resume(mut self, cx: &mut Context, place: usize, outcome: Outcome) -> Progress<Self> {
        if let Outcome::Released(Err(code)) = outcome {
            self.groups[place].1 = Err(code);
        }
        cx.complete(self, Self::into_response)
    }

    fn into_response(self) -> OffsetFetchResponse {
        let groups = self.groups.into_iter().map(|(asked, read)| {
            read.unwrap_or_else(|code| {
                let each = partition_errors(self.calls_unstable, self.version, code);
                let topics = asked.topics.iter().flatten();
                let topics = topics.filter_map(|it| {
                    each.iter().map(|&code| answer(it, |_| failed(code))).reduce(|mut all, more| {
                        all.partitions.extend(more.partitions);
                        all
                    })
                });
                let topics = topics.collect();
                Group::default()
                    .with_group_id(asked.group_id)
                    .with_error_code(code.code())
                    .with_topics(topics)
            })
        });
        let mut groups: Vec<_> = groups.collect();
        match self.version {
            BATCH_VERSION.. => OffsetFetchResponse::default().with_groups(groups),
            _ => as_old_response(groups.remove(0)),
        }
    }
}

/// What each partition says when its whole group is refused with `code`.
fn partition_errors(calls_unstable: Option<bool>, version: i16, code: ErrorCode) -> Vec<ErrorCode> {
    use ErrorCode::*;
    match code {
        // The oldest version has error codes only on its partitions.
        _ if version < GROUP_ERROR_VERSION => vec![code],
        NotCoordinator | CoordinatorNotAvailable | CoordinatorLoadInProgress => {
            match calls_unstable {
                // The group's error makes librdkafka look for the coordinator, but only this error on a
                // partition makes it ask again. Without it, a consumer keeps its assignment and never reads.
                Some(true) => vec![UnstableOffsetCommit],
                // sarama and aiokafka go by the partition's error alone, and sarama by its last.
                Some(false) => vec![code],
                None => vec![UnstableOffsetCommit, code],
            }
        }
        _ => Vec::new(),
    }
}

#[derive(Clone, Copy)]
struct Reader<'a> {
    rights: &'a Rights,
    version: i16,
    /// Kafka's `require_stable`: the client would rather retry than get an offset that an open
    /// transaction may replace.
    stable_only: bool,
}

impl Reader<'_> {
    /// The asker's membership is not checked: reading offsets changes nothing, and a commit is
    /// fenced.
    fn read(self, groups: &Groups, cluster: &Cluster, asked: &AskedGroup) -> Group {
        let group = asked.group_id.as_str();
        let read_topic = |asked: &AskedTopic| {
            let topic = self.topic_id(cluster, asked);
            let name = topic.and_then(|id| cluster.topic(id)).map(|topic| topic.name.as_str());
            let name = name.or((self.version < TOPIC_ID_VERSION).then_some(&asked.name));
            let permitted =
                name.map_or(Ok(()), |it| self.rights.check(Describe, Resource::Topic(it)));
            answer(asked, |index| match (topic, u32::try_from(index)) {
                _ if let Err(code) = permitted => failed(code),
                (Some(topic), Ok(index)) => {
                    self.tell(groups.position(group, PartitionId { topic, index }, cluster))
                }
                (None, _) if self.version >= TOPIC_ID_VERSION => failed(ErrorCode::UnknownTopicId),
                _ => no_offset(),
            })
        };
        let topics = match &asked.topics {
            Some(topics) => topics.iter().map(read_topic).collect(),
            None => (all_topics(groups, cluster, group).iter())
                .filter(|topic| self.rights.allows(Describe, Resource::Topic(&topic.name)))
                .map(read_topic)
                .collect(),
        };
        Group::default().with_group_id(asked.group_id.clone()).with_topics(topics)
    }

    fn topic_id(self, cluster: &Cluster, asked: &AskedTopic) -> Option<TopicId> {
        let topic = match self.version {
            TOPIC_ID_VERSION.. => cluster.topic_with_uuid(asked.topic_id),
            _ => cluster.topic_named(&asked.name),
        };
        Some(topic?.id)
    }

    fn tell(self, position: Position) -> Partition {
        match position.committed {
            _ if position.pending && self.stable_only => failed(ErrorCode::UnstableOffsetCommit),
            None => no_offset(),
            Some(committed) => Partition::default()
                .with_committed_offset(committed.offset)
                .with_committed_leader_epoch(
                    committed.leader_epoch.map_or(-1, LeaderEpoch::to_wire),
                )
                .with_metadata(Some(text(&committed.metadata))),
        }
    }
}

/// Each offset may carry kilobytes of metadata, so no partition is returned twice.
fn without_repeats(mut topics: Vec<AskedTopic>) -> Vec<AskedTopic> {
    let mut seen = BTreeSet::new();
    for AskedTopic { name, topic_id, partition_indexes, .. } in &mut topics {
        partition_indexes.retain(|index| seen.insert((*index, *topic_id, name.clone())));
    }
    topics
}

fn all_topics(groups: &Groups, cluster: &Cluster, group: &str) -> Vec<AskedTopic> {
    let topics = by_topic(groups.partitions_read(group), cluster);
    let topics = topics.filter(|(topic, _)| !topic.is_set_aside()).map(|(topic, indexes)| {
        AskedTopic::default()
            .with_name(text(&topic.name).into())
            .with_topic_id(cluster.uuid_of(topic.id))
            .with_partition_indexes(indexes)
    });
    topics.collect()
}

fn answer(asked: &AskedTopic, partition: impl Fn(i32) -> Partition) -> Topic {
    let indexes = asked.partition_indexes.iter();
    Topic::default().with_name(asked.name.clone()).with_topic_id(asked.topic_id).with_partitions(
        indexes.map(|&index| partition(index).with_partition_index(index)).collect(),
    )
}

fn no_offset() -> Partition {
    Partition::default().with_committed_offset(-1)
}

fn failed(code: ErrorCode) -> Partition {
    no_offset().with_error_code(code.code())
}

fn as_group(request: OffsetFetchRequest) -> AskedGroup {
    let topics = request.topics.map(|topics| {
        let topics = topics.into_iter().map(|topic| {
            AskedTopic::default()
                .with_name(topic.name)
                .with_partition_indexes(topic.partition_indexes)
        });
        topics.collect()
    });
    AskedGroup::default().with_group_id(request.group_id).with_topics(topics)
}

fn as_old_response(group: Group) -> OffsetFetchResponse {
    let partition = |new: Partition| {
        OldPartition::default()
            .with_partition_index(new.partition_index)
            .with_committed_offset(new.committed_offset)
            .with_committed_leader_epoch(new.committed_leader_epoch)
            .with_metadata(new.metadata)
            .with_error_code(new.error_code)
    };
    let topics = group.topics.into_iter().map(|new| {
        let partitions = new.partitions.into_iter().map(partition).collect();
        OldTopic::default().with_name(new.name).with_partitions(partitions)
    });
    OffsetFetchResponse::default().with_error_code(group.error_code).with_topics(topics.collect())
}
