//! ListPartitionReassignments: the moves between brokers that are in progress.
//!
//! Tools assume that a move which is not listed has finished, so the response must never come from
//! stale metadata.

use std::collections::{BTreeMap, BTreeSet};

use hawser_access::Operation::Describe;
use hawser_access::Resource;
use hawser_model::ReplicaId;
use hawser_model::metadata::{Cluster, Partition, Topic};
use hawser_protocol::kafka::messages::list_partition_reassignments_response::{
    OngoingPartitionReassignment, OngoingTopicReassignment,
};
use hawser_protocol::kafka::messages::{
    BrokerId, ListPartitionReassignmentsRequest as Request,
    ListPartitionReassignmentsResponse as Response, TopicName,
};

use super::controller::{self, Admin};
use crate::requests::wire::{broker_ids, text};

pub fn handle(admin: &mut Admin, request: &Request) -> Option<Response> {
    let outcome = admin.if_up_to_date(admin.rights.demand(Describe, Resource::Cluster))?;
    let (code, message) = controller::on_the_wire(&outcome);
    let topics = outcome.map(|()| moves(&admin.view.cluster, request)).unwrap_or_default();
    Some(Response::default().with_error_code(code).with_error_message(message).with_topics(topics))
}

fn moves(cluster: &Cluster, request: &Request) -> Vec<OngoingTopicReassignment> {
    let Some(asked) = &request.topics else {
        return cluster.topics().filter_map(|topic| moves_in(topic, |_| true)).collect();
    };
    let mut indexes = BTreeMap::<_, BTreeSet<_>>::new();
    for topic in asked {
        indexes.entry(topic.name.as_str()).or_default().extend(&topic.partition_indexes);
    }
    let topics = indexes.into_iter().filter_map(|(name, indexes): (_, BTreeSet<i32>)| {
        moves_in(cluster.topic_named(name)?, |index| indexes.contains(&index))
    });
    topics.collect()
}

fn moves_in(topic: &Topic, is_asked: impl Fn(i32) -> bool) -> Option<OngoingTopicReassignment> {
    let moves = (0..).zip(&topic.partitions).filter_map(|(index, partition)| {
        Some(move_of(partition).filter(|_| is_asked(index))?.with_partition_index(index))
    });
    let moves: Vec<_> = moves.collect();
    let named = || OngoingTopicReassignment::default().with_name(TopicName(text(&topic.name)));
    (!moves.is_empty()).then(|| named().with_partitions(moves))
}

/// A move between the disks of one broker is not a reassignment. DescribeLogDirs shows those.
fn move_of(partition: &Partition) -> Option<OngoingPartitionReassignment> {
    let moving = partition.moving.as_ref()?;
    let brokers = |replicas: &[ReplicaId]| {
        broker_ids(replicas.iter().filter_map(|&it| partition.replica(it)))
    };
    let all = broker_ids(partition.replicas.iter());
    let not_in = |some: Vec<BrokerId>| -> Vec<_> {
        all.iter().filter(|id| !some.contains(id)).copied().collect()
    };
    let (adding, removing) = (not_in(brokers(&moving.original)), not_in(brokers(&moving.target)));
    (!adding.is_empty() || !removing.is_empty()).then(|| {
        OngoingPartitionReassignment::default()
            .with_replicas(all)
            .with_adding_replicas(adding)
            .with_removing_replicas(removing)
    })
}
