//! One Fetch request, which returns at once even if there are no new records.

use anyhow::Result;
use hawser_protocol::kafka::messages::fetch_request::{FetchPartition, FetchTopic};
use hawser_protocol::kafka::messages::fetch_response::PartitionData;
use hawser_protocol::kafka::messages::{BrokerId, FetchRequest};

use super::{Brokers, Isolation};
use crate::remote::check;

const FETCH_VERSION: i16 = 13;
const PARTITION_FETCH_BYTES: i32 = 1 << 20;
const FETCH_BYTES: i32 = 8 << 20;

impl Brokers<'_> {
    /// `wanted` is each partition with the offset to read it from.
    pub fn fetch(
        &mut self,
        leader: BrokerId,
        topic: &str,
        wanted: impl IntoIterator<Item = (i32, i64)>,
        isolation: Isolation,
    ) -> Result<Vec<PartitionData>> {
        let wanted = wanted.into_iter().map(|(index, offset)| {
            let partition = FetchPartition::default().with_partition(index);
            partition.with_fetch_offset(offset).with_partition_max_bytes(PARTITION_FETCH_BYTES)
        });
        let topic = FetchTopic::default().with_topic_id(self.topic_id(topic)?);
        let request = FetchRequest::default()
            .with_isolation_level(isolation as i8)
            .with_max_bytes(FETCH_BYTES)
            .with_topics(vec![topic.with_partitions(wanted.collect())]);
        let answer = self.call(leader, &request, FETCH_VERSION)?;
        check(answer.error_code)?;
        Ok(answer.responses.into_iter().flat_map(|topic| topic.partitions).collect())
    }
}
