//! A transactional producer that also commits an offset in each transaction, as Streams does. It
//! pipelines, stalls, crashes and gives up on writes, and a rival may share its transactional id. Its
//! requests arrive late on connections that it has given up, and it keeps its epoch all the same.
//!
//! # Invariant
//!
//! It does nothing that a stock client would not, so the only final errors it may get are that it
//! was fenced, by a rival or after its whole timeout, or forgotten after a true silence. All that
//! it is told goes to [`crate::checks::Transactions`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::metadata::{Partition, Topic};
use hawser_model::{PartitionId, ProducerIdentity, Sequence, Timestamp};
use hawser_protocol::batch::{Builder, Outcome, Stamp};
use hawser_protocol::kafka::messages::add_partitions_to_txn_request::AddPartitionsToTxnTopic;
use hawser_protocol::kafka::messages::txn_offset_commit_request::{
    TxnOffsetCommitRequestPartition, TxnOffsetCommitRequestTopic,
};
use hawser_protocol::kafka::messages::{
    AddOffsetsToTxnRequest, AddPartitionsToTxnRequest, EndTxnRequest, InitProducerIdRequest,
    ProduceRequest, ProduceResponse, TxnOffsetCommitRequest,
};
use hawser_protocol::kafka::produce::UNCHANGED_RETRIES_VERSION;
use hawser_protocol::kafka::{ErrorCode, StrBytes};
use hawser_protocol::peer::transaction::Protocol;

use super::script::{Actor, Role, Script};
use super::{Port, Target, requests};
use crate::agenda::{Time, millis, seconds};
use crate::checks::{Fingerprint, TransactionId};
use crate::dice::Dice;

struct Transactor {
    actor: Actor,
    /// Its transactional id, and its group's.
    name: StrBytes,
    protocol: Protocol,
    timeout: Duration,
    partitions: Vec<(PartitionId, Target)>,
    identity: Option<ProducerIdentity>,
    sequences: BTreeMap<PartitionId, Sequence>,
    /// No transaction that its coordinator holds open began before this.
    open_since: Option<Time>,
    /// The partitions in which it uses a sequence again, after giving up on a write that may have
    /// been stored.
    reused: BTreeSet<PartitionId>,
    /// Whether it has aborted in this epoch, or may have got the epoch by a timeout's abort.
    has_aborted: bool,
    /// A rival's InitProducerId may fence it at any time.
    is_contested: bool,
}

/// Who uses a transactional id.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Claim {
    Sole,
    /// It has a rival.
    Shared,
    Rival,
}

/// Why a producer must initialise again.
enum Stop {
    Fenced,
    /// Its coordinator does not know it.
    Unknown,
    Crashed,
}

/// The rival turns up now and then, and gives up when the run ends. The other must commit again.
pub fn transactor(name: &str, claim: Claim, dice: &mut Dice) -> Script {
    let name = StrBytes::from_string(name.to_owned());
    Script::new("transactional producer", dice, async move |mut actor| {
        let partitions = actor.partitions().await;
        let protocol = actor.dice.one_of([Protocol::V1, Protocol::V2]);
        let timeout = actor.dice.time(seconds(1)..seconds(10));
        let (identity, sequences, open_since, reused) = Default::default();
        actor.lateness = Some(actor.dice.one_of([0.0, 0.03, 0.15]));
        actor.software = actor.dice.one_of(["", requests::LIBRDKAFKA, "sarama"]);
        let is_contested = claim != Claim::Sole;
        let transactor = Transactor {
            actor,
            name,
            protocol,
            timeout,
            partitions,
            identity,
            sequences,
            open_since,
            reused,
            has_aborted: false,
            is_contested,
        };
        transactor.play(claim == Claim::Rival).await;
    })
}

fn stopped_by(code: ErrorCode) -> Stop {
    match code {
        ErrorCode::ProducerFenced | ErrorCode::InvalidProducerEpoch => Stop::Fenced,
        ErrorCode::InvalidProducerIdMapping => Stop::Unknown,
        _ => panic!("a correct transactional producer was refused with {code:?}"),
    }
}

impl Transactor {
    async fn play(mut self, is_rival: bool) {
        loop {
            if is_rival && self.identity.is_none() {
                self.actor.rest(seconds(8)).await;
            }
            let is_last = self.actor.is_finishing();
            if is_last && is_rival {
                return;
            }
            match self.transact().await {
                Ok(Outcome::Commit) if is_last => return,
                Ok(_) => {}
                Err(Stop::Crashed) => self.identity = None,
                // It may only have timed out, in which case it can go on.
                Err(Stop::Fenced) => {
                    self.check_fencing().await;
                    self.identity = self.init(self.identity).await.ok();
                }
                Err(Stop::Unknown) => {
                    let (name, was) =
                        (self.name.clone(), self.identity.take().expect("it had one"));
                    self.actor
                        .with(move |port| port.sim.checks.transactional_id_unknown(&name, was.id))
                        .await;
                }
            }
            let pause = if self.actor.dice.chance(0.03) { seconds(8) } else { millis(400) };
            self.actor.rest(pause).await;
        }
    }

    async fn check_fencing(&mut self) {
        let Some(since) = self.open_since.filter(|_| !self.is_contested) else { return };
        let timeout = self.timeout;
        let check = move |port: &mut Port| {
            let is_due = port.sim.checks.time.has_passed(timeout, since);
            assert!(is_due, "a transaction of {since:?} timed out within its {timeout:?}");
            port.sim.coverage().count("expiry: a transaction timed out");
        };
        self.actor.with(check).await;
    }

    async fn note_use(&self, producer: ProducerIdentity, sent_at: Time) {
        let name = self.name.clone();
        self.actor
            .with(move |port| port.sim.checks.transactional_id_used(&name, producer.id, sent_at))
            .await;
    }

    fn version(&mut self, first: i16, second: i16) -> i16 {
        if self.protocol == Protocol::V1 {
            self.actor.dice.number(first..=second - 1)
        } else {
            second
        }
    }

    /// Such a client's write gets a final error, and no closure, if it may be late.
    fn looks_like_kafkajs(&self, has_its_version: bool) -> bool {
        has_its_version && self.actor.software.is_empty()
    }

    fn coordinator(&self) -> Role {
        Role::TransactionCoordinator(self.name.clone())
    }

    async fn init(&mut self, former: Option<ProducerIdentity>) -> Result<ProducerIdentity, Stop> {
        let request = InitProducerIdRequest::default()
            .with_transactional_id(Some(self.name.clone().into()))
            .with_transaction_timeout_ms(self.timeout.as_millis() as i32)
            .with_producer_id(former.map_or(-1, |it| it.id.to_wire()).into())
            .with_producer_epoch(former.map_or(-1, |it| it.epoch.to_wire()));
        let sent_at = self.actor.now();
        let granted = self.actor.insist(&self.coordinator(), &request, 5, |it| it.error_code).await;
        let granted = granted.map_err(stopped_by)?;
        let identity = ProducerIdentity::from_wire(*granted.producer_id, granted.producer_epoch);
        let identity = identity.expect("a success names the producer");
        self.actor.with(move |port| port.sim.checks.transactions.initialised(identity)).await;
        self.note_use(identity, sent_at).await;
        self.sequences.clear();
        self.reused.clear();
        (self.open_since, self.has_aborted) = (None, former.is_some());
        self.read_offset().await;
        Ok(identity)
    }

    /// The offset is the number of the last transaction that committed one.
    async fn read_offset(&mut self) {
        let (name, (_, target)) = (self.name.clone(), &self.partitions[0]);
        let staged = self.actor.with(move |port| port.sim.checks.transactions.staged(&name)).await;
        let (role, request) =
            (Role::GroupCoordinator(self.name.clone()), requests::offset_fetch(&self.name, target));
        let response = self.actor.insist(&role, &request, 7, requests::offset_fetch_code).await;
        let offset =
            response.expect("an offset can be read").topics[0].partitions[0].committed_offset;
        self.actor.with(move |port| port.sim.checks.stable_offset_read(offset, &staged)).await;
    }

    async fn transact(&mut self) -> Result<Outcome, Stop> {
        let producer = match self.identity {
            Some(identity) => identity,
            None => self.init(None).await?,
        };
        self.identity = Some(producer);
        self.open_since.get_or_insert(self.actor.now());
        let id = self.actor.with(|port| port.sim.checks.transactions.begin()).await;
        for number in 0..self.actor.dice.number(1..=4) {
            if !self.write(producer, id, number).await? {
                return self.end(producer, id, Outcome::Abort).await;
            }
        }
        if self.actor.dice.chance(0.7) && !self.commit_offset(producer, id).await? {
            return self.end(producer, id, Outcome::Abort).await;
        }
        self.linger(0.3).await;
        let outcome = match self.actor.dice.number(0..=19) {
            0 => return Err(Stop::Crashed),
            1 => {
                self.actor.rest(self.timeout * 2).await;
                Outcome::Commit
            }
            2..=6 => Outcome::Abort,
            _ => Outcome::Commit,
        };
        self.end(producer, id, outcome).await
    }

    /// Gives late requests the time to arrive in the middle of a transaction.
    async fn linger(&mut self, chance: f64) {
        if self.actor.dice.chance(chance) {
            self.actor.rest(millis(800)).await;
        }
    }

    /// False if it gave up on the write, which may still land.
    async fn write(
        &mut self,
        producer: ProducerIdentity,
        id: TransactionId,
        number: u32,
    ) -> Result<bool, Stop> {
        // As an application would, it first makes up for a write that it gave up.
        let unfinished = self.partitions.iter().find(|(it, _)| self.reused.contains(it));
        let chosen = unfinished.or(self.actor.dice.pick(&self.partitions));
        let (partition, target) = chosen.expect("there is one").clone();
        if self.protocol == Protocol::V1 {
            self.add_partition(producer, &target).await?;
            self.linger(if self.reused.is_empty() { 0.05 } else { 0.7 }).await;
        }
        let first = *self.sequences.entry(partition).or_default();
        let may_pipeline = !self.reused.contains(&partition) && self.actor.dice.chance(0.3);
        let count = if may_pipeline { self.actor.dice.number(2..=5) } else { 1 };
        let (mut requests, mut lacks_keys) = (Vec::new(), false);
        for place in 0..count {
            let sequence = Some(first.plus(place));
            let stamp = Stamp { id: producer.id, epoch: producer.epoch, sequence };
            let value = format!("{id:?}-{number}-{place}");
            let key = self.actor.with(move |port| port.draw_key(partition)).await;
            lacks_keys |= key.is_none();
            requests.push(self.pack(&target, stamp, id, (key, value)).await);
        }
        let (leader, version) = (Role::Leader(partition), self.version(3, 12));
        if self.actor.dice.chance(0.05) {
            // KafkaJS repeats a write that has timed out without closing its connection.
            if self.actor.dice.chance(0.3) {
                requests.extend_from_within(..);
            }
            self.actor.abandon(&leader, requests, version).await;
            self.reuse_sequence(partition, producer, version).await;
            return Ok(false);
        }
        self.sequences.insert(partition, first.plus(count));
        let code = |it: &ProduceResponse| it.responses[0].partition_responses[0].error_code;
        if may_pipeline {
            let responses = self.actor.pipeline(&leader, requests.clone(), version).await;
            let stored = responses.iter().map_while(|it| it.as_ref().filter(|it| code(it) == 0));
            requests.drain(..stored.count());
        }
        let stored = count - requests.len() as u32;
        for (place, request) in (stored..).zip(&requests) {
            match self.actor.insist(&leader, request, version, code).await {
                Ok(_) => _ = self.reused.remove(&partition),
                Err(ErrorCode::OutOfOrderSequenceNumber) if self.reused.contains(&partition) => {
                    return Err(Stop::Crashed);
                }
                Err(ErrorCode::InvalidTxnState)
                    if self.looks_like_kafkajs(version == 7) && lacks_keys =>
                {
                    assert!(
                        self.has_aborted || self.has_leader_moved(partition).await,
                        "a write to {partition} is doubted, with no abort of {producer:?} or move before it"
                    );
                    // KafkaJS takes its sequence back, but pipelines nothing.
                    if place + 1 < count {
                        return Err(Stop::Crashed);
                    }
                    self.sequences.insert(partition, first.plus(place));
                    self.reuse_sequence(partition, producer, version).await;
                    return Ok(false);
                }
                Err(
                    code @ (ErrorCode::OutOfOrderSequenceNumber | ErrorCode::UnknownProducerId),
                ) => {
                    panic!(
                        "a correct batch for {partition} was refused with {code:?}: {producer:?} from {first}"
                    )
                }
                Err(code) => return Err(stopped_by(code)),
            }
        }
        Ok(true)
    }

    /// If the write before the one that it gives up was stored, the leader refuses that one, and then
    /// believes the next under the same sequence, as it does for KafkaJS.
    async fn reuse_sequence(
        &mut self,
        partition: PartitionId,
        producer: ProducerIdentity,
        version: i16,
    ) {
        if !self.reused.insert(partition) && version < UNCHANGED_RETRIES_VERSION {
            let sequence = Some(self.sequences[&partition]);
            let stamp = Stamp { id: producer.id, epoch: producer.epoch, sequence };
            self.actor.with(move |port| port.sim.checks.expect_out_of_turn(partition, stamp)).await;
        }
    }

    async fn has_leader_moved(&self, id: PartitionId) -> bool {
        let has_moved = |it: &Partition| it.epoch > Default::default();
        self.actor.with(move |port| port.sim.cluster().partition(id).is_none_or(has_moved)).await
    }

    async fn has_group_coordinator_moved(&self) -> bool {
        let has_moved = |it: &Topic| it.partitions.iter().any(|it| it.epoch > Default::default());
        self.actor
            .with(move |port| port.sim.cluster().topic_named(Topic::GROUPS).is_none_or(has_moved))
            .await
    }

    async fn pack(
        &mut self,
        target: &Target,
        stamp: Stamp,
        id: TransactionId,
        (key, value): (Option<Vec<u8>>, String),
    ) -> ProduceRequest {
        let time: Timestamp = self.actor.with(|port| port.sim.true_wall_time()).await;
        let builder = Builder::new().transactional(stamp);
        let batch = builder.record(time, key.as_deref(), Some(value.as_bytes())).finish();
        let fingerprint = Fingerprint::of(&batch.body);
        self.actor.with(move |port| port.sim.checks.transactions.sent(id, fingerprint)).await;
        let request = requests::produce(&[(target, &batch)], seconds(3));
        request.with_transactional_id(Some(self.name.clone().into()))
    }

    async fn add_partition(
        &mut self,
        producer: ProducerIdentity,
        target: &Target,
    ) -> Result<(), Stop> {
        let topic = AddPartitionsToTxnTopic::default().with_name(target.topic.clone());
        let request = AddPartitionsToTxnRequest::default()
            .with_v3_and_below_transactional_id(self.name.clone().into())
            .with_v3_and_below_producer_id(producer.id.to_wire().into())
            .with_v3_and_below_producer_epoch(producer.epoch.to_wire())
            .with_v3_and_below_topics(vec![topic.with_partitions(vec![target.index])]);
        let (role, version) = (self.coordinator(), self.actor.dice.number(0..=3));
        let added = self.actor.insist(&role, &request, version, |it| {
            it.results_by_topic_v3_and_below[0].results_by_partition[0].partition_error_code
        });
        added.await.map(drop).map_err(stopped_by)
    }

    /// False if it gave up on the offset, which may still land.
    async fn commit_offset(
        &mut self,
        producer: ProducerIdentity,
        id: TransactionId,
    ) -> Result<bool, Stop> {
        let (producer_id, epoch) = (producer.id.to_wire().into(), producer.epoch.to_wire());
        if self.protocol == Protocol::V1 {
            let request = AddOffsetsToTxnRequest::default()
                .with_transactional_id(self.name.clone().into())
                .with_group_id(self.name.clone().into())
                .with_producer_id(producer_id)
                .with_producer_epoch(epoch);
            self.actor
                .insist(&self.coordinator(), &request, 3, |it| it.error_code)
                .await
                .map_err(stopped_by)?;
        }
        let (_, target) = &self.partitions[0];
        let partition =
            TxnOffsetCommitRequestPartition::default().with_partition_index(target.index);
        let topic = TxnOffsetCommitRequestTopic::default().with_name(target.topic.clone());
        let request = TxnOffsetCommitRequest::default()
            .with_transactional_id(self.name.clone().into())
            .with_group_id(self.name.clone().into())
            .with_producer_id(producer_id)
            .with_producer_epoch(epoch)
            .with_topics(vec![topic.with_partitions(vec![partition.with_committed_offset(id.0)])]);
        let (role, version) = (Role::GroupCoordinator(self.name.clone()), self.version(0, 5));
        if self.actor.dice.chance(0.05) {
            self.actor.abandon(&role, vec![request], version).await;
            return Ok(false);
        }
        let sent_at = self.actor.now();
        let stored =
            self.actor.insist(&role, &request, version, |it| it.topics[0].partitions[0].error_code);
        match stored.await {
            Err(ErrorCode::InvalidTxnState) if self.looks_like_kafkajs(version == 1) => {
                assert!(
                    self.has_aborted || self.has_group_coordinator_moved().await,
                    "offsets of {producer:?} are doubted, with no abort or move before them"
                );
                return Ok(false);
            }
            stored => stored.map_err(stopped_by)?,
        };
        let name = self.name.clone();
        self.actor
            .with(move |port| port.sim.checks.transactions.offset_staged(name, id, sent_at))
            .await;
        Ok(true)
    }

    async fn end(
        &mut self,
        producer: ProducerIdentity,
        id: TransactionId,
        outcome: Outcome,
    ) -> Result<Outcome, Stop> {
        self.actor
            .with(move |port| port.sim.checks.transactions.asked(id, producer, outcome))
            .await;
        let request = EndTxnRequest::default()
            .with_transactional_id(self.name.clone().into())
            .with_producer_id(producer.id.to_wire().into())
            .with_producer_epoch(producer.epoch.to_wire())
            .with_committed(outcome == Outcome::Commit);
        let (role, version) = (self.coordinator(), self.version(0, 5));
        self.has_aborted |= outcome == Outcome::Abort;
        let sent_at = self.actor.now();
        let ended = self.actor.insist(&role, &request, version, |it| it.error_code).await;
        if (self.actor.software, outcome) == (requests::LIBRDKAFKA, Outcome::Abort)
            && matches!(ended, Err(ErrorCode::InvalidProducerIdMapping))
        {
            self.actor.with(move |port| port.sim.checks.transaction_ended(id, outcome)).await;
            self.identity = self.init(Some(producer)).await.ok();
            return Ok(outcome);
        }
        let ended = ended.map_err(stopped_by)?;
        self.actor.with(move |port| port.sim.checks.transaction_ended(id, outcome)).await;
        self.note_use(producer, sent_at).await;
        if self.protocol == Protocol::V2 {
            self.identity = ProducerIdentity::from_wire(*ended.producer_id, ended.producer_epoch);
            self.sequences.clear();
            self.reused.clear();
        }
        self.open_since = None;
        if self.actor.dice.chance(0.3) {
            self.read_offset().await;
        }
        Ok(outcome)
    }
}
