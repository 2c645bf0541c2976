//! What the console shows of topics and their partitions.

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use hawser_model::metadata::{Partition, Replica, Topic};
use hawser_model::{PartitionId, TopicId};
use hawser_protocol::peer::status_query::{PartitionView, ReplicaView, TopicSearch, TopicSummary};

use super::index::place;
use super::pending::PendingImage;
use crate::rules::brokers_in_sync;

const MOST_TOPICS: usize = 500;
const PARTITIONS_PER_PAGE: usize = 100;

/// The largest first, with how many more there are. `None` asks for all.
pub fn topic_summaries(
    pending: &PendingImage,
    search: Option<&TopicSearch>,
) -> (Vec<TopicSummary>, usize) {
    let (cluster, index) = (pending.cluster(), pending.index());
    let mut topics: Vec<_> = match search {
        None => cluster.topics().collect(),
        Some(TopicSearch::Id(id)) => cluster.topic(*id).into_iter().collect(),
        Some(TopicSearch::Text(text)) => {
            let text = text.to_lowercase();
            cluster.topics().filter(|it| it.name.to_lowercase().contains(&text)).collect()
        }
    };
    topics.sort_by_cached_key(|topic| {
        let is_named = matches!(search, Some(TopicSearch::Text(text)) if *text == topic.name);
        let is_troubled = index.under_replicated.range(all_of(topic)).next().is_some();
        Reverse((is_named, is_troubled, index.topic_size(topic.id).bytes))
    });
    let left_out = topics.len().saturating_sub(MOST_TOPICS);
    let mut kept = Vec::from_iter(topics.iter().take(MOST_TOPICS).map(|it| summary(pending, it)));
    kept.sort_by_key(|it| Reverse(it.bytes));
    (kept, left_out)
}

fn all_of(topic: &Topic) -> RangeInclusive<PartitionId> {
    let [first, last] = [0, u32::MAX].map(|index| PartitionId { topic: topic.id, index });
    first..=last
}

fn summary(pending: &PendingImage, topic: &Topic) -> TopicSummary {
    let size = pending.index().topic_size(topic.id);
    let troubled =
        pending.index().under_replicated.range(all_of(topic)).map(|&id| pending.partition(id));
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
        moving: pending.index().moving.range(all_of(topic)).count() as u32,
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
