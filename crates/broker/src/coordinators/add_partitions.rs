//! Holds a transaction's first write to a partition until the transaction coordinator has added the
//! partition to the transaction (transactions v2), or verified that the producer did so (v1).
//!
//! # Invariant
//!
//! A transaction is open in a partition only if its marker is still to come there. The
//! coordinator's answer names the transaction by its serial, and the write is admitted only if the
//! log lacks that transaction's marker at the moment of the append. So no transaction can be left
//! hanging, however long either message was delayed.
//!
//! A producer's later writes to the partition wait behind the first, so they keep their order.
//! They need not ask again if they come under the transactional id that the coordinator vouched
//! for. So a user who knows a producer's id cannot write into its transaction. They do ask
//! again after a loss in either log, and no answer from before a loss admits a write.
//! Writes under another transactional id or epoch wait apart, so no user can hold up another's.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hawser_coordinator::{Reply, Transactions};
use hawser_model::{Instant, NodeId, Offset, PartitionId, ProducerIdentity, TransactionSerial};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::control::AskId;
use hawser_protocol::peer::transaction::{AddPartitions, Ended, Message, Protocol};

use super::in_doubt::lossy_load;
use super::topics::{coordinating_partition, coordinator_of};
use crate::env::Env;
use crate::generations::Generations;
use crate::outbox::{Outbox, Timer};
use crate::replicas::{Leading, Replicas};
use crate::view::View;
use crate::waiter::{CoordinatorTask, Outcome, RequestItem};

const REPEAT_AFTER: Duration = Duration::from_millis(200);
const COORDINATOR_TIMEOUT: Duration = Duration::from_secs(2);

/// A transactional producer that wants to write.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Debug)]
pub struct Writer {
    pub transactional_id: Arc<str>,
    pub producer: ProducerIdentity,
    pub protocol: Protocol,
    /// Whether its user may use every transactional id.
    pub is_trusted: bool,
}

type Admission = Result<Option<TransactionSerial>, ErrorCode>;
type Answer = Result<TransactionSerial, ErrorCode>;
/// Changes with each loss in a partition's log, and in its writer's transaction coordinator's.
type Losses = (Option<Offset>, u64);
/// An answer, with the losses that there had been when it was asked for.
type DatedAnswer = (Answer, Losses);

/// The writes that wait for one answer of a coordinator.
#[derive(Default)]
struct Queue {
    writes: Vec<(Writer, RequestItem)>,
    /// How many of them had arrived when the coordinator was first asked.
    asked_for: usize,
    /// The losses at that time.
    losses: Losses,
}

#[derive(Default)]
pub struct PartitionAdds {
    queues: BTreeMap<(PartitionId, ProducerIdentity, Arc<str>), Queue>,
    /// The partitions to add. They are sent at the end of the step, so that all the partitions of
    /// one Produce request share one message.
    unsent: BTreeMap<Writer, Vec<PartitionId>>,
    /// Each unanswered request, with its deadline and the timer that repeats it.
    asked: BTreeMap<u64, (AddPartitions, Instant, Timer)>,
    last_serial: u64,
    /// The writes whose coordinator has answered, each with the answer if that applies to it. They
    /// are admitted one at a time, so that each is checked against the log with the last one in it.
    released: VecDeque<(Writer, PartitionId, RequestItem, Option<DatedAnswer>)>,
    /// For each open transaction of an untrusted writer, the keyed hash of its transactional id.
    vouched: Generations<[u8; 16]>,
    /// For each writer, the losses that there had been when its coordinator last answered, if any.
    asked_after: Generations<Losses>,
}

impl Writer {
    /// `None` if nothing needs to be checked, or the cluster has no secret yet.
    fn credential(&self, view: &View) -> Option<[u8; 16]> {
        let secret = view.cluster.secret().filter(|_| !self.is_trusted)?;
        Some(secret.hash("transactional id", &[self.transactional_id.as_bytes()]))
    }
}

impl PartitionAdds {
    /// Waits until the partition is part of the writer's transaction. On `Outcome::Admitted(Ok)` the
    /// waiter must append at once, since the transaction's marker could arrive at any later time.
    /// Unless it `must_ask` the coordinator, it is enough that the transaction has written here.
    pub fn request(
        &mut self,
        env: &mut Env,
        replicas: &Replicas,
        (writer, must_ask): (Writer, bool),
        partition: PartitionId,
        waiter: RequestItem,
    ) {
        let key = (partition, writer.producer, writer.transactional_id.clone());
        if !self.queues.contains_key(&key) {
            let vouched = self.vouched.get((partition, writer.producer.id, writer.producer.epoch));
            let is_owner =
                writer.credential(env.view).is_none_or(|it| Some(&it) == vouched.as_deref());
            let asked_after =
                self.asked_after.get((partition, writer.producer.id, writer.producer.epoch));
            let is_current = asked_after.copied().unwrap_or_default()
                == losses(env.view, partition, &writer.transactional_id);
            let admission = admit(env.view, replicas, writer.producer, partition, None);
            if let Some(admission) =
                admission.filter(|it| (is_owner && is_current && !must_ask) || it.is_err())
            {
                return env.out.wake(waiter, Outcome::Admitted(admission));
            }
            self.unsent.entry(writer.clone()).or_default().push(partition);
        }
        self.queues.entry(key).or_default().writes.push((writer, waiter));
    }

    pub fn send(&mut self, env: &mut Env) {
        for (writer, partitions) in std::mem::take(&mut self.unsent) {
            let Writer { transactional_id, producer, protocol, .. } = writer;
            for &partition in &partitions {
                let queue = self.queues.get_mut(&(partition, producer, transactional_id.clone()));
                let queue = queue.expect("a queue lasts until its request is answered");
                queue.asked_for = queue.writes.len();
                queue.losses = losses(env.view, partition, &transactional_id);
            }
            // In transactions v1 one partition may be refused and another not, so each is sent
            // alone.
            let together = if protocol == Protocol::V1 { 1 } else { partitions.len() };
            for partitions in partitions.chunks(together).map(Vec::from) {
                self.last_serial += 1;
                let transactional_id = transactional_id.clone();
                let request = AddPartitions { transactional_id, producer, protocol, partitions };
                self.ask(env, self.last_serial, request, env.view.now() + COORDINATOR_TIMEOUT);
            }
        }
    }

    fn ask(&mut self, env: &mut Env, serial: u64, request: AddPartitions, deadline: Instant) {
        if env.view.now() >= deadline {
            return self.release(env.out, &request, Err(ErrorCode::CoordinatorNotAvailable));
        }
        if let Some(node) = coordinator_of::<Transactions>(env.view, &request.transactional_id) {
            let id = AskId { boot: env.view.config.boot, serial };
            env.out.send(node, Message::AddPartitions(id, request.clone()).into());
        }
        let timer =
            env.out.set_timer(env.view.now() + REPEAT_AFTER, CoordinatorTask::RepeatAdd { serial });
        self.asked.insert(serial, (request, deadline, timer));
    }

    pub fn repeat(&mut self, env: &mut Env, serial: u64) {
        let (request, deadline, _) =
            self.asked.remove(&serial).expect("an answer cancels the timer");
        self.ask(env, serial, request, deadline);
    }

    pub fn take_answer(
        &mut self,
        env: &mut Env,
        id: AskId,
        result: Result<TransactionSerial, i16>,
    ) {
        if id.boot == env.view.config.boot
            && let Some((request, _, timer)) = self.asked.remove(&id.serial)
        {
            env.out.cancel(Some(timer));
            let code = |code| ErrorCode::try_from_code(code).unwrap_or(ErrorCode::InvalidTxnState);
            self.release(env.out, &request, result.map_err(code));
        }
    }

    /// Passes the coordinator's answer to the writes that wait for it. A non-retriable error
    /// applies only to those that had arrived when it was asked. Later writes may have arrived after
    /// the coordinator answered, and belong to a transaction that had not yet begun, so the
    /// coordinator is asked again.
    fn release(&mut self, out: &mut Outbox, request: &AddPartitions, answer: Answer) {
        let is_final = answer.is_err_and(|code| !code.is_retriable());
        for &partition in &request.partitions {
            let key = (partition, request.producer, request.transactional_id.clone());
            let queue =
                self.queues.remove(&key).expect("a queue lasts until its request is answered");
            for (place, (writer, waiter)) in queue.writes.into_iter().enumerate() {
                let applies = !is_final || place < queue.asked_for;
                self.released.push_back((
                    writer,
                    partition,
                    waiter,
                    applies.then_some((answer, queue.losses)),
                ));
                out.wake(CoordinatorTask::AdmitWrite, Outcome::Due);
            }
        }
    }

    pub fn admit_next(&mut self, env: &mut Env, replicas: &Replicas) {
        let Some((writer, partition, waiter, answer)) = self.released.pop_front() else { return };
        let losses = losses(env.view, partition, &writer.transactional_id);
        let answer = answer.filter(|it| it.1 == losses).map(|it| it.0);
        if let Some((Ok(_), credential)) = answer.zip(writer.credential(env.view)) {
            self.vouched.insert((partition, writer.producer.id, writer.producer.epoch), credential);
        }
        if matches!(answer, Some(Ok(_))) && losses != Losses::default() {
            self.asked_after.insert((partition, writer.producer.id, writer.producer.epoch), losses);
        }
        let admit = |serial| admit(env.view, replicas, writer.producer, partition, Some(serial));
        match answer.and_then(|answer| answer.map_or_else(|code| Some(Err(code)), admit)) {
            Some(admission) => env.out.wake(waiter, Outcome::Admitted(admission)),
            None => self.request(env, replicas, (writer, false), partition, waiter),
        }
    }
}

fn losses(view: &View, partition: PartitionId, transactional_id: &str) -> Losses {
    let coordinating = coordinating_partition::<Transactions>(view, transactional_id).ok();
    let coordinating = coordinating.and_then(|id| view.cluster.partition(id));
    let loss_end = view.cluster.partition(partition).and_then(|it| it.loss_end());
    (loss_end, coordinating.map_or(0, |it| lossy_load(view, it)))
}

/// Decides from the partition's producer state whether the write may be appended. Returns
/// `None` if the coordinator must be asked first.
fn admit(
    view: &View,
    replicas: &Replicas,
    writer: ProducerIdentity,
    partition: PartitionId,
    granted_serial: Option<TransactionSerial>,
) -> Option<Admission> {
    let partition = view.cluster.partition(partition).ok_or(ErrorCode::UnknownTopicOrPartition);
    let Leading { leader, log, .. } =
        match partition.and_then(|partition| replicas.leading(view.config.id, partition)) {
            Ok(leading) => leading,
            Err(code) => return Some(Err(code)),
        };
    let epoch = log.producer(writer.id).map(|known| known.epoch);
    let is_open = epoch == Some(writer.epoch) && log.in_transaction(writer.id);
    if epoch > Some(writer.epoch) || leader.spans_loss(log, writer.id) {
        Some(Err(ErrorCode::ProducerFenced))
    } else if is_open || log.awaits_marker(writer.id, granted_serial?) {
        Some(Ok(granted_serial))
    } else {
        // The coordinator's answer is about a transaction that has since ended, or the archive has
        // yet to say whether it has. The client's retry will ask the coordinator again.
        Some(Err(ErrorCode::CoordinatorNotAvailable))
    }
}

/// Sends a coordinator's reply to the leader that asked. A transient failure gets no answer, since
/// the leader repeats its request.
pub fn answer(env: &mut Env, to: NodeId, id: AskId, outcome: Outcome) {
    if let Outcome::Replied(reply) = &outcome
        && let Reply::GrantedAfterAbort(open, abort) = **reply
        && env.view.cluster.feature_level() >= Ended::SENT_FROM
    {
        env.out.send(to, Message::LastAbort(open.producer, open.serial, abort).into());
    }
    let result = outcome.granted();
    if !result.is_err_and(|code| code.is_retriable() || code == ErrorCode::ConcurrentTransactions) {
        let result = result.map(|granted| granted.serial).map_err(|code| code.code());
        env.out.send(to, Message::PartitionsAdded(id, result).into());
    }
}
