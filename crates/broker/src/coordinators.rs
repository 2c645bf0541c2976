//! Runs a group or transaction coordinator for each partition of the two internal topics that this
//! broker leads, and carries the messages between transaction coordinators and partitions.
//!
//! A *shard* is the coordinator of one partition during one leader epoch. Most requests get their
//! result from the shard at once, and wait only until it is safe to send. Others, such as JoinGroup,
//! are *deferred*: the shard keeps a ticket for them and replies later.

mod add_partitions;
mod hints;
mod in_doubt;
mod markers;
mod outputs;
mod pings;
mod reminders;
mod replay;
mod shard;
mod shares;
mod standby;
mod topics;
mod workloads;

use hawser_coordinator::transactions::{Call, Source};
use hawser_coordinator::{Context, Groups, Name, Reply, Ticket, Transactions, Workload};
use hawser_model::{NodeId, PartitionId, ProducerId};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::{DoubtReport, TransactionInDoubt};
use hawser_protocol::peer::transaction::{AddPartitions, Marker, Message, Protocol};

use crate::env::Env;
use crate::event::ConnectionId;
use crate::late::Late;
use crate::outbox::Outbox;
use crate::producer_ids::{ProducerIdKey, ProducerIds};
use crate::replica_manager::ReplicaManager;
use crate::replicas::Replicas;
use crate::view::View;
use crate::waiter::{CoordinatorTask, InternalTopic, Outcome, RequestItem, Waiter};
use add_partitions::PartitionAdds;
pub use add_partitions::Writer;
pub use hints::{Hints, Origin};
use in_doubt::InDoubt;
pub use in_doubt::{Finding, suspects};
use markers::Markers;
use outputs::Outputs;
use pings::Pings;
pub use reminders::Reminders;
pub use shard::Intent;
use shard::{Host, Shards};
pub use topics::{
    Kind, check_size_if_internal, coordinating_partition, coordinator_of, partitions_led,
};
use workloads::StepWork;

pub struct Coordinators {
    shards: AllShards,
    outputs: Outputs,
    producer_ids: ProducerIds,
    partition_adds: PartitionAdds,
    markers: Markers,
    in_doubt: InDoubt,
    pings: Pings,
    hints: Hints,
    pub reminders: Reminders,
    work: StepWork,
    needs_review: bool,
    last_ticket: u64,
}

#[derive(Default)]
pub struct AllShards {
    groups: Shards<Groups>,
    transactions: Shards<Transactions>,
}

/// A kind of coordinator that can be called.
pub trait Coordinator: Kind {
    fn shards(all: &mut AllShards) -> &mut Shards<Self>;
}

impl Coordinator for Groups {
    fn shards(all: &mut AllShards) -> &mut Shards<Self> {
        &mut all.groups
    }
}

impl Coordinator for Transactions {
    fn shards(all: &mut AllShards) -> &mut Shards<Self> {
        &mut all.transactions
    }
}

impl Coordinators {
    pub fn new(key: ProducerIdKey) -> Self {
        let (shards, outputs, partition_adds, markers, in_doubt, pings) = Default::default();
        let producer_ids = ProducerIds::new(key);
        Self {
            shards,
            outputs,
            producer_ids,
            partition_adds,
            markers,
            in_doubt,
            pings,
            hints: Hints::default(),
            reminders: Reminders::default(),
            work: StepWork::default(),
            needs_review: false,
            last_ticket: 0,
        }
    }

    /// The group coordinators that have finished loading.
    pub fn groups(&self) -> impl Iterator<Item = (u32, &Groups)> {
        self.shards.groups.loaded()
    }

    pub fn transactions(&self) -> impl Iterator<Item = &Transactions> {
        self.shards.transactions.loaded().map(|(_, it)| it)
    }

    pub fn can_issue_producer_id(&self, env: &Env) -> bool {
        env.controller.broker_epoch().is_some() && self.producer_ids.has_ids_left()
    }

    pub fn issue_producer_id(&mut self, env: &Env) -> Option<ProducerId> {
        Some(self.producer_ids.issue(env.controller.producer_range()?, &env.view.cluster))
    }

    /// Waits for an attempt to create the internal topic, which must be missing.
    pub fn create_topic<M: Coordinator>(&mut self, env: &mut Env, waiter: impl Into<Waiter>) {
        M::shards(&mut self.shards).creation.request::<M>(env, waiter.into());
    }

    pub fn await_pong(&mut self, env: &mut Env, node: NodeId, waiter: RequestItem) {
        self.pings.await_pong(env.view, env.out, node, waiter);
    }

    /// See [`Pings::end`].
    pub fn end_ping(&mut self, out: &mut Outbox, node: NodeId) {
        self.pings.end(out, node);
    }

    /// Does work for a request that is for no one shard.
    pub fn work<T>(&mut self, env: &Env, act: impl FnOnce(&mut Workload) -> T) -> T {
        let mut workload = self.work.begin(env.view.now(), false, 0);
        let result = act(&mut workload);
        self.work.end(workload);
        result
    }

    /// Runs `act` on the shard of one partition. Unless that fails, `caller` waits for
    /// `Outcome::Released`, and must not send the result before.
    pub fn call<M: Coordinator, T>(
        &mut self,
        env: &mut Env,
        replicas: &mut ReplicaManager,
        (index, intent): (u32, Intent),
        caller: Option<RequestItem>,
        act: impl FnOnce(&mut M, &mut Context) -> T,
    ) -> Result<T, ErrorCode> {
        let (shards, host) = &mut self.split(replicas);
        Ok(M::shards(shards)
            .serving(env.view, host.replicas, index, intent)?
            .run(env, host, caller, act))
    }

    /// Gives the coordinator of `key` a request that it may reply to later, by its ticket. The wait
    /// ends with `Outcome::Replied`.
    pub fn call_deferred<M: Coordinator>(
        &mut self,
        env: &mut Env,
        replicas: &mut ReplicaManager,
        key: &str,
        waiter: Waiter,
        act: impl FnOnce(&mut M, &mut Context, Ticket),
    ) {
        let index = coordinating_partition::<M>(env.view, key).map(|partition| partition.index);
        self.defer(env, replicas, index, waiter, act);
    }

    fn defer<M: Coordinator>(
        &mut self,
        env: &mut Env,
        replicas: &mut ReplicaManager,
        index: Result<u32, ErrorCode>,
        waiter: Waiter,
        act: impl FnOnce(&mut M, &mut Context, Ticket),
    ) {
        let ticket = Ticket(self.last_ticket + 1);
        let (shards, host) = &mut self.split(replicas);
        let shard = index.and_then(|index| {
            M::shards(shards).serving(env.view, host.replicas, index, Intent::Write)
        });
        match shard {
            Ok(shard) => shard.run_deferred(env, host, ticket, waiter, act),
            Err(code) => {
                return env.out.wake(waiter, Outcome::Replied(Reply::Refused(code).into()));
            }
        }
        self.last_ticket += 1;
    }

    pub fn call_transactions(
        &mut self,
        env: &mut Env,
        replicas: &mut ReplicaManager,
        (id, user): (&str, Option<Name>),
        (source, call): (Option<Source>, Call),
        waiter: Waiter,
    ) {
        self.call_deferred(env, replicas, id, waiter, |it: &mut Transactions, context, ticket| {
            context.user = user;
            it.call(context, id, ticket, source, call);
        });
    }

    /// See [`PartitionAdds::request`].
    pub fn add_to_transaction(
        &mut self,
        env: &mut Env,
        replicas: &ReplicaManager,
        (writer, must_ask): (Writer, bool),
        partition: PartitionId,
        waiter: RequestItem,
    ) {
        let replicas = replicas.replicas();
        let leading = |it| replicas.leading(env.view.config.id, it).ok();
        let must_ask = must_ask
            || writer.protocol == Protocol::V1
                && (env.view.cluster.partition(partition).and_then(leading))
                    .is_some_and(|it| self.late().lacks_last_abort(it, writer.producer.id));
        self.partition_adds.request(env, replicas, (writer, must_ask), partition, waiter);
    }

    pub fn disconnect(&mut self, connection: ConnectionId) {
        self.hints.disconnect(connection);
        self.late_mut().disconnect(connection);
    }

    pub fn hints(&mut self) -> &mut Hints {
        &mut self.hints
    }

    pub fn late(&self) -> &Late {
        &self.markers.late
    }

    pub fn late_mut(&mut self) -> &mut Late {
        &mut self.markers.late
    }

    /// See [`Markers::append`].
    pub fn append_marker(
        &mut self,
        env: &mut Env,
        replicas: &mut ReplicaManager,
        partition: PartitionId,
        marker: Marker,
        waiter: Waiter,
    ) {
        let groups = &mut self.shards.groups;
        self.markers.append(env, replicas, groups, partition, (marker, None), waiter);
    }

    pub fn receive(
        &mut self,
        env: &mut Env,
        replicas: &mut ReplicaManager,
        from: NodeId,
        message: Message,
    ) {
        match message {
            Message::AddPartitions(id, request) => {
                let AddPartitions { transactional_id, producer, protocol, partitions } = request;
                self.reminders.note_write(producer.id, &partitions);
                let call = match protocol {
                    Protocol::V1 => Call::Verify { producer, partitions },
                    Protocol::V2 => Call::Add { producer, partitions },
                };
                let task = CoordinatorTask::AnswerAdd { to: from, id };
                self.call_transactions(
                    env,
                    replicas,
                    (&transactional_id, None),
                    (None, call),
                    task.into(),
                );
            }
            Message::PartitionsAdded(id, result) => {
                self.partition_adds.take_answer(env, id, result)
            }
            Message::LastAbort(producer, serial, abort) => self.late_mut().note_last_abort(
                hawser_coordinator::Granted { producer, serial },
                abort,
                env.view.now(),
            ),
            Message::WriteMarker(delivery) => {
                self.markers.take_delivery(env, replicas, &mut self.shards.groups, from, delivery);
            }
            Message::FindOwners(id, (index, epoch), open) => {
                let task = CoordinatorTask::AnswerSearch { to: from, id: (id, index).into() };
                let claim = |it: &mut Transactions, context: &mut Context, ticket| {
                    it.claim(context, ticket, &open)
                };
                let partition = topics::partition_at::<Transactions>(env.view, index);
                if partition.is_some_and(|it| it.epoch >= epoch) {
                    self.defer(env, replicas, Ok(index), task.into(), claim);
                }
            }
            Message::OwnersFound(id, index, claims) => {
                self.in_doubt.take_answer(env, (id, index), claims)
            }
            Message::ShareRequest(request) => shares::serve(self, env, replicas, from, request),
            Message::ShareAnswer(_) => unreachable!("it is for the part that serves requests"),
            Message::Hint(hint) => self.hint(env, replicas, hint, Origin::Peer),
            Message::MarkerWritten(mut receipt) => {
                markers::drop_outdated(env.view, &mut receipt);
                // If this broker no longer coordinates the transaction, its successor starts over.
                let partition =
                    coordinating_partition::<Transactions>(env.view, &receipt.transactional_id);
                _ = partition.and_then(|partition| {
                    let note = |it: &mut Transactions, context: &mut Context| {
                        it.delivered(context, &receipt)
                    };
                    self.call(env, replicas, (partition.index, Intent::Read), None, note)
                });
            }
        }
    }

    pub fn resume(
        &mut self,
        env: &mut Env,
        replicas: &mut ReplicaManager,
        task: CoordinatorTask,
        outcome: Outcome,
    ) {
        match task {
            CoordinatorTask::Shard(topic, task) => {
                let (shards, host) = &mut self.split(replicas);
                match topic {
                    InternalTopic::Groups => shards.groups.resume(env, host, task, outcome),
                    InternalTopic::Transactions => {
                        shards.transactions.resume(env, host, task, outcome)
                    }
                }
            }
            CoordinatorTask::Release { key } => self.outputs.resume(env, replicas, key, outcome),
            CoordinatorTask::Deliver(delivery) => markers::deliver(env, *delivery),
            CoordinatorTask::NoteMarker { key, place } => {
                self.markers.note(env.out, key, place, outcome)
            }
            CoordinatorTask::RepeatAdd { serial } => self.partition_adds.repeat(env, serial),
            CoordinatorTask::AnswerSearch { to, id } => in_doubt::answer(env.out, to, *id, outcome),
            CoordinatorTask::AnswerShares { to, debt } => {
                shares::answer(env, replicas, to, *debt, outcome)
            }
            CoordinatorTask::EndPing(node) => self.pings.end(env.out, node),
            CoordinatorTask::AdmitWrite => self.partition_adds.admit_next(env, replicas.replicas()),
            CoordinatorTask::AnswerAdd { to, id } => add_partitions::answer(env, to, id, outcome),
        }
    }

    /// Has the shards reviewed on every tick, because a leader can be deposed, or lose its disk,
    /// without any change in the metadata.
    pub fn tick(&mut self, env: &mut Env, replicas: &mut ReplicaManager) {
        self.in_doubt.review(env.view, replicas);
        self.in_doubt.ask_if_due(env, replicas.replicas());
        self.deliver_hints(env, replicas);
        self.reminders.tick(env.out, env.view.now());
        self.shards.groups.standbys.tick(env, replicas);
        self.shards.transactions.standbys.tick(env, replicas);
        self.needs_review |= !self.shards.groups.is_empty() || !self.shards.transactions.is_empty();
    }

    pub fn doubts_of(
        &self,
        view: &View,
        replicas: &Replicas,
        producer: ProducerId,
    ) -> Vec<TransactionInDoubt> {
        self.in_doubt.of_producer(view, replicas, producer)
    }

    /// The transactions in doubt, as of this broker's present metadata.
    pub fn report_doubts(&mut self, env: &Env, replicas: &mut ReplicaManager) -> DoubtReport {
        self.in_doubt.review(env.view, replicas);
        let mut report = self.in_doubt.report(env.view, replicas.replicas());
        replicas.report_torn_elsewhere(env.view, &mut report);
        report
    }

    pub fn in_doubt(&self) -> &InDoubt {
        &self.in_doubt
    }

    /// Unloads the shards whose leader epoch has ended, and starts to load the new ones.
    pub fn review_shards(&mut self, env: &mut Env, replicas: &mut ReplicaManager) {
        if std::mem::take(&mut self.needs_review) | replicas.take_internal_topic_change() {
            let (shards, host) = &mut self.split(replicas);
            let mut unloaded = Vec::new();
            shards.groups.review(env, host, |_, _, _| {});
            shards.transactions.review(env, host, |index, at, it| unloaded.push((index, at, it)));
            for (index, began_at, it) in unloaded {
                self.hints.keep_commits(index, began_at, it.into_loaded_commits());
            }
        }
    }

    pub fn send_partition_adds(&mut self, env: &mut Env) {
        self.partition_adds.send(env);
    }

    fn split<'a>(&'a mut self, replicas: &'a mut ReplicaManager) -> (&'a mut AllShards, Host<'a>) {
        let Self { shards, outputs, producer_ids, work, .. } = self;
        (shards, Host { replicas, outputs, producer_ids, work })
    }
}
