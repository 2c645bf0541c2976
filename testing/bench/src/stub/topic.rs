//! The stub's only topic, which answers to any name.
//!
//! # Invariant
//!
//! Every stub works out the same leader and followers for a partition. A batch is kept until its
//! one reader has fetched beyond it.

use std::collections::VecDeque;
use std::net::SocketAddr;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use kafka_protocol::messages::fetch_request::FetchPartition;
use kafka_protocol::messages::fetch_response::{FetchableTopicResponse, PartitionData};
use kafka_protocol::messages::metadata_response::{
    MetadataResponseBroker, MetadataResponsePartition, MetadataResponseTopic,
};
use kafka_protocol::messages::produce_response::{PartitionProduceResponse, TopicProduceResponse};
use kafka_protocol::messages::{self as m, BrokerId};

/// Where these fields lie in a record batch.
const BASE_OFFSET_END: usize = 8;
const RECORD_COUNT_AT: usize = 57;

pub struct Topic {
    brokers: Vec<SocketAddr>,
    logs: Vec<Log>,
}

#[derive(Clone, Default)]
struct Log {
    /// Each with its base offset.
    batches: VecDeque<(i64, Bytes)>,
    end: i64,
}

impl Topic {
    pub fn new(brokers: Vec<SocketAddr>, partitions: usize) -> Self {
        Self { brokers, logs: vec![Log::default(); partitions] }
    }

    /// Indexes into the brokers, with the leader first. A leader's followers are spread evenly over
    /// all the other brokers.
    fn replicas(&self, partition: usize) -> [usize; 3] {
        let count = self.brokers.len();
        let follower = |nth| (partition + 1 + (partition / count + nth) % (count - 1)) % count;
        [partition % count, follower(0), follower(1)]
    }

    pub fn produce(
        &mut self,
        request: m::ProduceRequest,
        mut forward: impl FnMut(usize, &[u8]),
    ) -> m::ProduceResponse {
        let mut responses = Vec::new();
        for data in request.topic_data.into_iter().flat_map(|topic| topic.partition_data) {
            let (partition, batch) = (data.index as usize, data.records.unwrap_or_default());
            self.replicas(partition)[1..].iter().for_each(|&follower| forward(follower, &batch));
            let response = PartitionProduceResponse::default().with_index(data.index);
            responses.push(response.with_base_offset(self.logs[partition].append(&batch)));
        }
        let topic = TopicProduceResponse::default().with_partition_responses(responses);
        m::ProduceResponse::default().with_responses(vec![topic])
    }

    /// Answers at once, and opens no fetch session.
    pub fn fetch(&mut self, request: m::FetchRequest) -> m::FetchResponse {
        let read = |wanted: &FetchPartition| {
            let records = self.logs[wanted.partition as usize].read(wanted.fetch_offset)?;
            let data = PartitionData::default().with_partition_index(wanted.partition);
            Some(data.with_records(Some(records)))
        };
        let partitions = request.topics.iter().flat_map(|it| &it.partitions).filter_map(read);
        let topic = FetchableTopicResponse::default().with_partitions(partitions.collect());
        m::FetchResponse::default().with_responses(vec![topic])
    }

    pub fn metadata(&self, _: m::MetadataRequest) -> m::MetadataResponse {
        let id = |index: usize| BrokerId(index as i32 + 1);
        let brokers = self.brokers.iter().enumerate().map(|(index, address)| {
            MetadataResponseBroker::default()
                .with_node_id(id(index))
                .with_host(address.ip().to_string().into())
                .with_port(address.port().into())
        });
        let partitions = (0..self.logs.len()).map(|partition| {
            let replicas = self.replicas(partition).map(id).to_vec();
            MetadataResponsePartition::default()
                .with_partition_index(partition as i32)
                .with_leader_id(replicas[0])
                .with_leader_epoch(0)
                .with_isr_nodes(replicas.clone())
                .with_replica_nodes(replicas)
        });
        let topic = MetadataResponseTopic::default().with_partitions(partitions.collect());
        m::MetadataResponse::default().with_brokers(brokers.collect()).with_topics(vec![topic])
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
