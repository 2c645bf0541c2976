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

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hawser_coordinator::transactions::Call;
use hawser_coordinator::{Granted, Reply, Transactions};
use hawser_model::{Instant, NodeId, PartitionId, ProducerId, ProducerIdentity, TransactionSerial};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::control::AskId;
use hawser_protocol::peer::transaction::{AddPartitions, Message, Protocol};

use crate::Broker;
use crate::broker::Then;
use crate::timers::Timer;

const REPEAT_AFTER: Duration = Duration::from_millis(200);
const COORDINATOR_TIMEOUT: Duration = Duration::from_secs(2);

/// A transactional producer that wants to write.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Writer {
    pub transactional_id: Arc<str>,
    pub producer: ProducerIdentity,
    pub protocol: Protocol,
}

type Admission = Result<(), ErrorCode>;
type Queued = (Writer, Then<Admission>);

#[derive(Default)]
pub struct PartitionAdds {
    queues: BTreeMap<(PartitionId, ProducerId), Vec<Queued>>,
    /// The partitions to add. They are sent at the end of the step, so that all the partitions of
    /// one Produce request share one message.
    unsent: BTreeMap<Writer, Vec<PartitionId>>,
    asked: BTreeMap<u64, (AddPartitions, Timer)>,
    last_serial: u64,
}

impl Broker {
    /// Calls `then` once the partition is part of the writer's transaction, or with an error. On
    /// success `then` must append at once, since the transaction's marker could arrive at any later
    /// time.
    pub(crate) fn when_added_to_transaction(
        &mut self,
        writer: Writer,
        partition: PartitionId,
        then: impl FnOnce(&mut Self, Admission) + Send + 'static,
    ) {
        let key = (partition, writer.producer.id);
        if !self.coordinators.partition_adds.queues.contains_key(&key) {
            if let Some(admission) = self.admit(writer.producer, partition, None) {
                return then(self, admission);
            }
            self.coordinators
                .partition_adds
                .unsent
                .entry(writer.clone())
                .or_default()
                .push(partition);
        }
        self.coordinators
            .partition_adds
            .queues
            .entry(key)
            .or_default()
            .push((writer, Box::new(then)));
    }

    /// Decides from the partition's producer state whether the write may be appended. Returns
    /// `None` if the coordinator must be asked first.
    fn admit(
        &self,
        writer: ProducerIdentity,
        partition: PartitionId,
        granted_serial: Option<TransactionSerial>,
    ) -> Option<Admission> {
        let partition = self.cluster.partition(partition).ok_or(ErrorCode::UnknownTopicOrPartition);
        let log = match partition.and_then(|partition| self.leading(partition)) {
            Ok(leading) => leading.log,
            Err(code) => return Some(Err(code)),
        };
        let epoch = log.producer(writer.id).map(|known| known.epoch);
        let is_open = epoch == Some(writer.epoch) && log.in_transaction(writer.id);
        if epoch > Some(writer.epoch) {
            Some(Err(ErrorCode::ProducerFenced))
        } else if is_open || log.awaits_marker(writer.id, granted_serial?) {
            Some(Ok(()))
        } else {
            // The coordinator's answer is about a transaction that has since ended. The client's
            // retry will ask the coordinator again.
            Some(Err(ErrorCode::CoordinatorNotAvailable))
        }
    }

    pub(super) fn send_partition_adds(&mut self) {
        for (writer, partitions) in std::mem::take(&mut self.coordinators.partition_adds.unsent) {
            let Writer { transactional_id, producer, protocol } = writer;
            // In transactions v1 one partition may be refused and another not, so each is sent
            // alone.
            let together = if protocol == Protocol::V1 { 1 } else { partitions.len() };
            for partitions in partitions.chunks(together).map(Vec::from) {
                self.coordinators.partition_adds.last_serial += 1;
                let serial = self.coordinators.partition_adds.last_serial;
                let transactional_id = transactional_id.clone();
                let add_partitions =
                    AddPartitions { transactional_id, producer, protocol, partitions };
                self.send_add_partitions(
                    serial,
                    add_partitions,
                    self.clock.now() + COORDINATOR_TIMEOUT,
                );
            }
        }
    }

    fn send_add_partitions(
        &mut self,
        serial: u64,
        add_partitions: AddPartitions,
        deadline: Instant,
    ) {
        if self.clock.now() >= deadline {
            return self.release(&add_partitions, Err(ErrorCode::CoordinatorNotAvailable));
        }
        if let Some(coordinator) =
            self.coordinator_of::<Transactions>(&add_partitions.transactional_id)
        {
            let id = AskId { boot: self.config.boot, serial };
            self.send(coordinator, Message::AddPartitions(id, add_partitions.clone()).into());
        }
        let timer = self.timers.set(self.clock.now() + REPEAT_AFTER, move |broker| {
            let asked = broker.coordinators.partition_adds.asked.remove(&serial);
            broker.send_add_partitions(
                serial,
                asked.expect("an answer cancels this timer").0,
                deadline,
            );
        });
        self.coordinators.partition_adds.asked.insert(serial, (add_partitions, timer));
    }

    /// Handles a leader's request on the coordinator's broker. A transient failure gets no answer,
    /// since the leader repeats its request.
    pub(super) fn take_add_partitions(
        &mut self,
        from: NodeId,
        id: AskId,
        add_partitions: AddPartitions,
    ) {
        let AddPartitions { transactional_id, producer, protocol, partitions } = add_partitions;
        let call = match protocol {
            Protocol::V1 => Call::Verify { producer, partitions },
            Protocol::V2 => Call::Add { producer, partitions },
        };
        self.call_transactions(&transactional_id, call, move |broker, result| {
            let is_transient =
                |code: ErrorCode| code.is_retriable() || code == ErrorCode::ConcurrentTransactions;
            if !result.is_err_and(is_transient) {
                let result = result.map(|granted| granted.serial).map_err(|code| code.code());
                broker.send(from, Message::PartitionsAdded(id, result).into());
            }
        });
    }

    pub(crate) fn call_transactions(
        &mut self,
        id: &str,
        call: Call,
        then: impl FnOnce(&mut Self, Result<Granted, ErrorCode>) + Send + 'static,
    ) {
        self.call_coordinator_deferred(
            id,
            |transactions: &mut Transactions, context, ticket| {
                transactions.call(context, id, ticket, call)
            },
            |broker, reply| match reply {
                Reply::Granted(granted) => then(broker, Ok(granted)),
                Reply::Refused(code) => then(broker, Err(code)),
                Reply::Joined(_) | Reply::Synced(_) => {
                    unreachable!("only a group coordinator gives that reply")
                }
            },
        );
    }

    pub(super) fn take_partitions_added(
        &mut self,
        id: AskId,
        result: Result<TransactionSerial, i16>,
    ) {
        if id.boot == self.config.boot
            && let Some((add_partitions, timer)) =
                self.coordinators.partition_adds.asked.remove(&id.serial)
        {
            self.timers.cancel(timer);
            let code = |code| ErrorCode::try_from_code(code).unwrap_or(ErrorCode::InvalidTxnState);
            self.release(&add_partitions, result.map_err(code));
        }
    }

    /// Passes the coordinator's answer to the writes that wait for it. A non-retriable error
    /// applies only to the first write of each queue. Later writes may have arrived after the
    /// coordinator answered, and belong to a transaction that had not yet begun, so the coordinator
    /// is asked again.
    fn release(
        &mut self,
        add_partitions: &AddPartitions,
        answer: Result<TransactionSerial, ErrorCode>,
    ) {
        let is_final = answer.is_err_and(|code| !code.is_retriable());
        for &partition in &add_partitions.partitions {
            let queue = self
                .coordinators
                .partition_adds
                .queues
                .remove(&(partition, add_partitions.producer.id));
            let queue = queue.expect("a queue lasts until its request is answered");
            for (place, (writer, then)) in queue.into_iter().enumerate() {
                if writer.producer != add_partitions.producer || is_final && place > 0 {
                    self.when_added_to_transaction(writer, partition, then);
                    continue;
                }
                let admission = answer.and_then(|serial| {
                    let admission = self.admit(writer.producer, partition, Some(serial));
                    admission.expect("the coordinator has answered")
                });
                then(self, admission);
            }
        }
    }
}
