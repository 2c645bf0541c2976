//! What the console shows of topics and their partitions.

use std::cmp::Reverse;

use hawser_model::metadata::{Partition, Replica, Topic};
use hawser_model::{PartitionId, TopicId};
use hawser_protocol::peer::status_query::{PartitionView, ReplicaView, TopicSummary};

use super::index::place;
use super::pending::PendingImage;
use crate::rules::brokers_in_sync;

const MOST_TOPICS: usize = 500;
const PARTITIONS_PER_PAGE: usize = 100;

pub fn topic_summaries(pending: &PendingImage) -> Vec<TopicSummary> {
    let mut topics: Vec<_> = pending.cluster().topics().collect();
    topics.sort_by_cached_key(|topic| Reverse(pending.index().topic_size(topic.id).bytes));
    topics.into_iter().take(MOST_TOPICS).map(|topic| summary(pending, topic)).collect()
}

fn summary(pending: &PendingImage, topic: &Topic) -> TopicSummary {
    let [first, last] = [0, u32::MAX].map(|index| PartitionId { topic: topic.id, index });
    let size = pending.index().topic_size(topic.id);
    let troubled =
        pending.index().under_replicated.range(first..=last).map(|&id| pending.partition(id));
    let count = |is: fn(&Partition) -> bool| troubled.clone().filter(|it| is(it)).count() as u32;
    TopicSummary {
        id: topic.id,
        name: topic.name.clone(),
        partitions: topic.partitions.len() as u32,
        replicas: topic.partitions.first().map_or(0, Partition::replication_factor) as u32,
        under_replicated: count(|_| true),
        offline: count(|it| it.leader.is_none()),
        under_min_isr: count(|it| {
            it.leader.is_some() && brokers_in_sync(it.replicas.iter()) < it.min_isr.into()
        }),
        compacted: topic.settings.cleanup.compact,
        bytes: size.bytes,
        bytes_per_second: size.bytes_per_second,
    }
}

pub fn partition_views(pending: &PendingImage, topic: TopicId, first: u32) -> Vec<PartitionView> {
    let view = |(id, partition): (PartitionId, &Partition)| {
        let replica_view = |replica: &Replica| ReplicaView {
            place: place(replica),
            state: replica.state,
            leads: partition.leader == Some(replica.id),
        };
        let replicas = partition.replicas.iter().map(replica_view).collect();
        PartitionView { index: id.index, bytes: pending.index().size(id).bytes, replicas }
    };
    let all = pending.cluster().topic(topic).into_iter().flat_map(Topic::partitions);
    all.skip(first as usize).take(PARTITIONS_PER_PAGE).map(view).collect()
}
