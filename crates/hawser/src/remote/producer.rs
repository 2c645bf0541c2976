//! An idempotent producer for one topic.
//!
//! # Invariant
//!
//! Each write is acknowledged before the next is sent, and a batch is retried unchanged. So
//! through any failover each record lands once and in order.

use std::collections::BTreeMap;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use hawser_model::{ProducerIdentity, Sequence, Timestamp};
use hawser_protocol::batch::{Builder, Stamp, Submitted};
use hawser_protocol::kafka::messages::InitProducerIdRequest;
use hawser_protocol::kafka::{ErrorCode, client};
use serde::Serialize;

use super::{Brokers, check, explain};

const INIT_PRODUCER_ID_VERSION: i16 = 4;
const PRODUCE_VERSION: i16 = 13;

pub struct Producer<'a> {
    brokers: Brokers<'a>,
    topic: &'a str,
    pub identity: ProducerIdentity,
    sequences: BTreeMap<i32, Sequence>,
}

/// The acknowledgement of one batch.
#[derive(Serialize)]
pub struct Receipt {
    pub partition: i32,
    /// The offset of the batch's first record.
    pub offset: i64,
    pub records: u32,
}

impl<'a> Producer<'a> {
    pub fn new(mut brokers: Brokers<'a>, topic: &'a str) -> Result<Self> {
        let request = InitProducerIdRequest::default().with_transactional_id(None);
        let identity = brokers.retry(|brokers| {
            let granted = brokers.call_any(&request, INIT_PRODUCER_ID_VERSION)?;
            check(granted.error_code)?;
            ProducerIdentity::from_wire(*granted.producer_id, granted.producer_epoch)
                .context("the broker gave no producer id")
        })?;
        Ok(Self { brokers, topic, identity, sequences: BTreeMap::new() })
    }

    /// See [`Brokers::choose_anew`].
    pub fn choose_anew(&mut self, arguments: &[u32]) -> Result<Vec<i32>> {
        self.brokers.choose_anew(self.topic, arguments)
    }

    /// Writes one batch to each of some partitions. A batch of several records that is too large for
    /// the topic is not written, and gets no receipt.
    pub fn write(
        &mut self,
        chunk: impl IntoIterator<Item = (i32, Builder)>,
    ) -> Result<Vec<Receipt>> {
        let mut unsent: BTreeMap<_, _> =
            chunk.into_iter().map(|(index, batch)| (index, self.stamp(index, batch))).collect();
        let (topic, mut receipts) = (self.topic, Vec::new());
        self.brokers.retry(|brokers| {
            for (leader, indexes) in brokers.by_leader(topic, unsent.keys().copied())? {
                let batches = indexes.iter().map(|index| (*index, &unsent[index]));
                let mut request = client::produce_request(topic, batches);
                request.topic_data[0].topic_id = brokers.topic_id(topic)?;
                let answer = brokers.call(leader, &request, PRODUCE_VERSION)?;
                for row in answer.responses.iter().flat_map(|it| &it.partition_responses) {
                    let records = unsent.get(&row.index).context("a stray answer")?.contents.span;
                    if row.error_code == ErrorCode::MessageTooLarge.code() && records > 1 {
                        unsent.remove(&row.index);
                        continue;
                    }
                    explain(row.error_code, &row.error_message)?;
                    unsent.remove(&row.index);
                    let next = self.sequences.entry(row.index).or_default();
                    *next = next.plus(records);
                    receipts.push(Receipt {
                        partition: row.index,
                        offset: row.base_offset,
                        records,
                    });
                }
            }
            ensure!(unsent.is_empty(), "the broker left a partition out of its answer");
            Ok(())
        })?;
        Ok(receipts)
    }

    fn stamp(&self, index: i32, batch: Builder) -> Submitted {
        let ProducerIdentity { id, epoch } = self.identity;
        let sequence = Some(self.sequences.get(&index).copied().unwrap_or_default());
        batch.producer(Stamp { id, epoch, sequence }).finish()
    }
}

/// The timestamp of a record that is made now.
pub fn record_time() -> Result<Timestamp> {
    Ok(Timestamp::new(UNIX_EPOCH.elapsed()?.as_millis().try_into()?))
}
