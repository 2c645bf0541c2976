//! The stub's topics. Every name is one, and all have the same number of partitions.
//!
//! # Invariant
//!
//! Every stub works out the same leader and followers for a partition. A batch is kept until its
//! one reader has fetched beyond it.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::iter::repeat;
use std::net::SocketAddr;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use kafka_protocol::messages::fetch_request::FetchPartition;
use kafka_protocol::messages::fetch_response::{FetchableTopicResponse, PartitionData};
use kafka_protocol::messages::metadata_response::{
    MetadataResponseBroker, MetadataResponsePartition, MetadataResponseTopic,
};
use kafka_protocol::messages::produce_response::{PartitionProduceResponse, TopicProduceResponse};
use kafka_protocol::messages::{self as m, BrokerId, TopicName};
use rustc_hash::{FxBuildHasher, FxHashMap};

/// Where these fields lie in a record batch.
const BASE_OFFSET_END: usize = 8;
const RECORD_COUNT_AT: usize = 57;

pub struct Topics {
    brokers: Vec<SocketAddr>,
    partitions: usize,
    peers: usize,
    /// By [`place`].
    logs: FxHashMap<usize, Log>,
}

#[derive(Default)]
struct Log {
    /// Each with its base offset.
    batches: VecDeque<(i64, Bytes)>,
    end: i64,
}

impl Topics {
    pub fn new(brokers: Vec<SocketAddr>, partitions: usize, peers: usize) -> Self {
        let peers = peers.min(brokers.len() - 1);
        Self { brokers, partitions, peers, logs: FxHashMap::default() }
    }

    /// Indexes into the brokers, with the leader first. The brokers stand in a ring, and a leader's
    /// followers are spread evenly over its nearest neighbours on both sides.
    fn replicas(&self, place: usize) -> [usize; 3] {
        let count = self.brokers.len();
        let follower = |nth: usize| {
            let peer = (place / count + nth) % self.peers;
            let distance = 1 + peer / 2;
            (place + if peer.is_multiple_of(2) { distance } else { count - distance }) % count
        };
        [place % count, follower(0), follower(1)]
    }

    /// Calls `replicate` for each batch, with its followers and a number that picks its folder.
    pub fn produce(
        &mut self,
        request: m::ProduceRequest,
        mut replicate: impl FnMut([usize; 2], u32, &[u8]),
    ) -> m::ProduceResponse {
        let mut responses = Vec::new();
        for topic in request.topic_data {
            for data in topic.partition_data {
                let place = place(&topic.name, data.index);
                let ([_, followers @ ..], lot) = (self.replicas(place), place / self.brokers.len());
                let batch = data.records.unwrap_or_default();
                replicate(followers, lot as u32, &batch);
                let response = PartitionProduceResponse::default().with_index(data.index);
                let base_offset = self.logs.entry(place).or_default().append(&batch);
                responses.push(response.with_base_offset(base_offset));
            }
        }
        let topic = TopicProduceResponse::default().with_partition_responses(responses);
        m::ProduceResponse::default().with_responses(vec![topic])
    }

    /// Answers at once, and opens no fetch session.
    pub fn fetch(&mut self, request: m::FetchRequest) -> m::FetchResponse {
        let read = |(topic, wanted): (&TopicName, &FetchPartition)| {
            let log = self.logs.get_mut(&place(topic, wanted.partition))?;
            let data = PartitionData::default().with_partition_index(wanted.partition);
            Some(data.with_records(Some(log.read(wanted.fetch_offset)?)))
        };
        let wanted = request.topics.iter().flat_map(|it| repeat(&it.topic).zip(&it.partitions));
        let partitions = wanted.filter_map(read).collect();
        let topic = FetchableTopicResponse::default().with_partitions(partitions);
        m::FetchResponse::default().with_responses(vec![topic])
    }

    pub fn metadata(&self, request: m::MetadataRequest) -> m::MetadataResponse {
        let id = |index: usize| BrokerId(index as i32 + 1);
        let brokers = self.brokers.iter().enumerate().map(|(index, address)| {
            MetadataResponseBroker::default()
                .with_node_id(id(index))
                .with_host(address.ip().to_string().into())
                .with_port(address.port().into())
        });
        let topics = request.topics.into_iter().flatten().filter_map(|it| it.name).map(|name| {
            let partitions = (0..self.partitions as i32).map(|partition| {
                let replicas = self.replicas(place(&name, partition)).map(id).to_vec();
                MetadataResponsePartition::default()
                    .with_partition_index(partition)
                    .with_leader_id(replicas[0])
                    .with_leader_epoch(0)
                    .with_isr_nodes(replicas.clone())
                    .with_replica_nodes(replicas)
            });
            MetadataResponseTopic::default().with_partitions(partitions.collect())
        });
        let answer = m::MetadataResponse::default().with_brokers(brokers.collect());
        answer.with_topics(topics.collect())
    }

    /// The first broker coordinates every group.
    pub fn find_coordinator(&self, _: m::FindCoordinatorRequest) -> m::FindCoordinatorResponse {
        m::FindCoordinatorResponse::default()
            .with_host(self.brokers[0].ip().to_string().into())
            .with_port(self.brokers[0].port().into())
    }
}

impl Log {
    fn append(&mut self, batch: &Bytes) -> i64 {
        let base_offset = self.end;
        self.end += i64::from((&batch[RECORD_COUNT_AT..]).get_i32());
        self.batches.push_back((base_offset, batch.clone()));
        base_offset
    }

    fn read(&mut self, from: i64) -> Option<Bytes> {
        while self.batches.pop_front_if(|(base_offset, _)| *base_offset < from).is_some() {}
        let mut records = BytesMut::with_capacity(self.batches.iter().map(|it| it.1.len()).sum());
        for (base_offset, batch) in &self.batches {
            records.put_i64(*base_offset);
            records.put_slice(&batch[BASE_OFFSET_END..]);
        }
        (!records.is_empty()).then(|| records.freeze())
    }
}

/// A partition's place in one long row, in which each topic begins somewhere of its own.
fn place(topic: &TopicName, partition: i32) -> usize {
    (FxBuildHasher.hash_one(topic.as_str()) >> 1) as usize + partition as usize
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_stub_feeds_as_many_peers_as_a_broker_and_is_fed_by_the_same() {
        let name = TopicName("any".into());
        for (count, peers) in [(3, 2), (6, 5), (15, 14), (30, 14), (150, 14)] {
            let topics = Topics::new(vec![([127, 0, 0, 1], 1).into(); count], count * 133, 14);
            let mut feeds = BTreeSet::new();
            for partition in 0..topics.partitions as i32 {
                let replicas @ [leader, followers @ ..] = topics.replicas(place(&name, partition));
                assert_eq!(BTreeSet::from(replicas).len(), 3);
                feeds.extend(followers.map(|it| (leader, it)));
            }
            assert_eq!(feeds.len(), count * peers);
            assert!(feeds.iter().all(|&(leader, follower)| feeds.contains(&(follower, leader))));
        }
    }
}
