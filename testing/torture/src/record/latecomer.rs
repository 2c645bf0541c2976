//! A writer of transactions v1 that keeps one epoch for life, whatever becomes of its requests.
//!
//! After a lost answer it either asks again or aborts, so its late requests arrive in the midst of
//! later transactions. As the stock clerks do, it commits each transaction's number as an offset.

use anyhow::{Result, bail};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::add_partitions_to_txn_request::AddPartitionsToTxnTopic;
use kafka_protocol::messages::offset_fetch_request::OffsetFetchRequestTopic;
use kafka_protocol::messages::txn_offset_commit_request::{
    TxnOffsetCommitRequestPartition, TxnOffsetCommitRequestTopic,
};
use kafka_protocol::messages::{
    AddOffsetsToTxnRequest, AddPartitionsToTxnRequest, EndTxnRequest, FindCoordinatorRequest,
    GroupId, InitProducerIdRequest, OffsetFetchRequest, TransactionalId, TxnOffsetCommitRequest,
};
use kafka_protocol::protocol::Request;
use tokio::time::sleep;

use super::pen::is_careless;
use super::produce::{Answer, Channel};
use super::producer::ALL_IN_SYNC;
use super::topics::{self, LEDGER};
use super::{BACKOFF, PATIENCE, Site};
use crate::history::{Event, Outcome, Partition, Tag};
use crate::wire::records::Stamp;
use crate::wire::{Connection, text, topic_name};

pub const COUNT: usize = 4;
/// The last writer gives up on nothing and aborts only if it must, so it alone has to commit in time.
const CARELESS: usize = 3;
/// Of every request but OffsetFetch. The next versions belong to transactions v2.
const VERSION: i16 = 3;
const OFFSET_FETCH_VERSION: i16 = 7;
/// Longer than any fault, so that nothing may fence the writer.
const TRANSACTION_TIMEOUT_MS: i32 = 600_000;
const GROUP_KEY: i8 = 0;
const TRANSACTION_KEY: i8 = 1;

struct Latecomer {
    site: Site,
    id: String,
    stamp: Stamp,
    coordinator: Coordinator,
    group: Coordinator,
    lanes: Vec<Lane>,
}

/// The way to one partition.
struct Lane {
    partition: Partition,
    channel: Channel,
    sequence: i32,
    /// A batch of this sequence was given up, and may have been stored. Like KafkaJS, the writer
    /// uses the sequence again, and so its next batch may be refused.
    is_reused: bool,
}

/// The way to the coordinator of a group or of a transactional id.
struct Coordinator {
    site: Site,
    lookup: FindCoordinatorRequest,
    connection: Connection,
    is_known: bool,
}

pub(super) async fn run(site: Site, number: usize) {
    let id = if number < CARELESS {
        format!("latecomer-{number}")
    } else {
        "steady-latecomer".to_owned()
    };
    if let Err(error) = work(&site, &id).await {
        site.pen.write(Event::Complaint { client: id, error: format!("{error:#}") });
    }
}

async fn work(site: &Site, id: &str) -> Result<()> {
    let mut writer = Latecomer::start(site, id).await?;
    let is_careless = is_careless(id);
    for number in (1..).take_while(|_| !site.is_stopping()) {
        let transaction = Tag::new(id, number);
        let commits = writer.write(&transaction, is_careless).await?
            && writer.send_offset(number, is_careless).await?
            && !(is_careless && rand::random_ratio(1, 4));
        writer.end(commits).await?;
        let outcome = if commits { Outcome::Committed } else { Outcome::Aborted };
        site.pen.write(Event::TransactionEnded { transaction, outcome });
        let number = writer.committed_offset().await?;
        site.pen.write(Event::Resumed { owner: id.to_owned(), number });
    }
    Ok(())
}

impl Latecomer {
    async fn start(site: &Site, id: &str) -> Result<Self> {
        // A late copy of this request would rightly fence the writer.
        let patient = site.survey.connect_to_any().with_patience(PATIENCE);
        let request = InitProducerIdRequest::default()
            .with_transactional_id(Some(TransactionalId(text(id))))
            .with_transaction_timeout_ms(TRANSACTION_TIMEOUT_MS);
        let mut first = Coordinator::of(site, TRANSACTION_KEY, id, patient);
        let granted = first.insist(VERSION, request, |it| it.error_code).await?;
        let (producer, epoch) = (granted.producer_id.0, granted.producer_epoch);
        let lane = |partition: Partition| {
            let channel = Channel::new(site.clone(), partition.clone(), ALL_IN_SYNC);
            Lane { partition, channel, sequence: 0, is_reused: false }
        };
        Ok(Self {
            site: site.clone(),
            id: id.to_owned(),
            stamp: Stamp { producer, epoch, sequence: 0, is_transactional: true },
            coordinator: Coordinator::of(site, TRANSACTION_KEY, id, site.connect_to_any()),
            group: Coordinator::of(site, GROUP_KEY, id, site.connect_to_any()),
            lanes: topics::usual().filter(|it| it.topic == LEDGER).map(lane).collect(),
        })
    }

    /// Sends a batch to each partition. False if it has given up on one.
    async fn write(&mut self, transaction: &Tag, is_careless: bool) -> Result<bool> {
        let topic = AddPartitionsToTxnTopic::default()
            .with_name(topic_name(LEDGER))
            .with_partitions(self.lanes.iter().map(|it| it.partition.index).collect());
        let request = AddPartitionsToTxnRequest::default()
            .with_v3_and_below_transactional_id(TransactionalId(text(&self.id)))
            .with_v3_and_below_producer_id(self.stamp.producer.into())
            .with_v3_and_below_producer_epoch(self.stamp.epoch)
            .with_v3_and_below_topics(vec![topic]);
        self.coordinator
            .insist(VERSION, request, |it| {
                it.results_by_topic_v3_and_below[0].results_by_partition[0].partition_error_code
            })
            .await?;
        for Lane { partition, channel, sequence, is_reused } in &mut self.lanes {
            channel.transaction = Some(transaction.clone());
            let stamp = Stamp { sequence: *sequence, ..self.stamp };
            let batch = channel.make_batch(&format!("{}-{partition}", self.id), stamp);
            loop {
                match channel.send(std::slice::from_ref(&batch)).await[0] {
                    Answer::Written { base } => break batch.note_acked(&self.site.pen, base),
                    Answer::MaybeWritten if is_careless && gives_up() => {
                        *is_reused = true;
                        return Ok(false);
                    }
                    Answer::Rejected(ResponseError::OutOfOrderSequenceNumber) if *is_reused => {
                        return Ok(false);
                    }
                    Answer::Rejected(error) if !may_pass(error) => {
                        bail!("{} got {error:?}", batch.tags[0])
                    }
                    _ => sleep(BACKOFF).await,
                }
            }
            *sequence += batch.tags.len() as i32;
            *is_reused = false;
        }
        Ok(true)
    }

    /// False if it has given up.
    async fn send_offset(&mut self, number: u64, is_careless: bool) -> Result<bool> {
        let request = AddOffsetsToTxnRequest::default()
            .with_transactional_id(TransactionalId(text(&self.id)))
            .with_producer_id(self.stamp.producer.into())
            .with_producer_epoch(self.stamp.epoch)
            .with_group_id(GroupId(text(&self.id)));
        self.coordinator.insist(VERSION, request, |it| it.error_code).await?;
        let offset =
            TxnOffsetCommitRequestPartition::default().with_committed_offset(number as i64);
        let topic = TxnOffsetCommitRequestTopic::default()
            .with_name(topic_name(LEDGER))
            .with_partitions(vec![offset]);
        let request = TxnOffsetCommitRequest::default()
            .with_transactional_id(TransactionalId(text(&self.id)))
            .with_producer_id(self.stamp.producer.into())
            .with_producer_epoch(self.stamp.epoch)
            .with_group_id(GroupId(text(&self.id)))
            .with_topics(vec![topic]);
        loop {
            let attempt = self
                .group
                .ask(VERSION, request.clone(), |it| it.topics[0].partitions[0].error_code);
            let is_stored = attempt.await?.is_some();
            if is_stored || is_careless && gives_up() {
                return Ok(is_stored);
            }
        }
    }

    async fn end(&mut self, commits: bool) -> Result<()> {
        let request = EndTxnRequest::default()
            .with_transactional_id(TransactionalId(text(&self.id)))
            .with_producer_id(self.stamp.producer.into())
            .with_producer_epoch(self.stamp.epoch)
            .with_committed(commits);
        self.coordinator.insist(VERSION, request, |it| it.error_code).await.map(drop)
    }

    async fn committed_offset(&mut self) -> Result<Option<u64>> {
        let topic = OffsetFetchRequestTopic::default()
            .with_name(topic_name(LEDGER))
            .with_partition_indexes(vec![0]);
        let request = OffsetFetchRequest::default()
            .with_group_id(GroupId(text(&self.id)))
            .with_topics(Some(vec![topic]))
            .with_require_stable(true);
        let found = self.group.insist(OFFSET_FETCH_VERSION, request, |it| match it.error_code {
            0 => it.topics[0].partitions[0].error_code,
            code => code,
        });
        Ok(found.await?.topics[0].partitions[0].committed_offset.try_into().ok())
    }
}

impl Coordinator {
    fn of(site: &Site, key_type: i8, key: &str, connection: Connection) -> Self {
        let lookup = FindCoordinatorRequest::default().with_key_type(key_type).with_key(text(key));
        Self { site: site.clone(), lookup, connection, is_known: false }
    }

    async fn insist<R: Request + Clone>(
        &mut self,
        version: i16,
        request: R,
        code: fn(&R::Response) -> i16,
    ) -> Result<R::Response> {
        loop {
            if let Some(response) = self.ask(version, request.clone(), code).await? {
                return Ok(response);
            }
        }
    }

    /// One attempt. `None` if another may succeed.
    async fn ask<R: Request>(
        &mut self,
        version: i16,
        request: R,
        code: fn(&R::Response) -> i16,
    ) -> Result<Option<R::Response>> {
        while !self.is_known {
            match self.site.survey.connect_to_any().call(VERSION, self.lookup.clone()).await {
                Ok(found) if found.error_code == 0 => {
                    self.connection.point_at(&format!("{}:{}", found.host, found.port));
                    self.is_known = true;
                }
                _ => sleep(BACKOFF).await,
            }
        }
        if let Ok(response) = self.connection.call(version, request).await {
            match ResponseError::try_from_code(code(&response)) {
                None => return Ok(Some(response)),
                Some(error) if may_pass(error) => {}
                Some(error) => bail!("a request with API key {} got {error:?}", R::KEY),
            }
        }
        self.is_known = false;
        sleep(BACKOFF).await;
        Ok(None)
    }
}

fn gives_up() -> bool {
    rand::random_ratio(1, 6)
}

fn may_pass(error: ResponseError) -> bool {
    error.is_retriable() || error == ResponseError::ConcurrentTransactions
}
