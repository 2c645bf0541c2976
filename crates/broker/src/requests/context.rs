//! All that a request's handler can do: read the metadata and the logs, append, and begin waits.
//!
//! A method that takes a `place` begins a wait for the request's item at that position. The handler
//! is resumed once for each wait, with the same `place` and the wait's outcome.

use std::ops::Range;
use std::time::Duration;

use hawser_access::{Operation, Rights};
use hawser_coordinator::transactions::{Call, MAY_BE_LATE, Source};
use hawser_coordinator::{Context as ShardContext, Groups, Name, Ticket, Workload};
use hawser_model::metadata::Partition;
use hawser_model::{
    LeaderEpoch, NodeId, Offset, PartitionId, ProducerId, ReplicaId, Timestamp, TransactionSerial,
};
use hawser_protocol::batch::{Stamp, Submitted};
use hawser_protocol::kafka::{ErrorCode, Response, TopicRef};
use hawser_protocol::peer::admin::{self, DeletionReason};
use hawser_protocol::peer::transaction::{Hint, Marker};

use super::profile::Profile;
use crate::coordinators::{
    self, Coordinator, Coordinators, Finding, Hints, Intent, Origin, Writer,
};
use crate::disks::{Disks, Query};
use crate::env::Env;
use crate::event::{Caller, ConnectionId, Proof, RequestId};
use crate::fragile_writers;
use crate::late::table::{self, Action, Proven};
use crate::late::writes::Arrival;
use crate::late::{Late, changes};
use crate::outbox::Outbox;
use crate::replica_manager::{ReplicaManager, Turn};
use crate::replicas::{Leading, Replicas};
use crate::view::{Named, View};
use crate::waiter::{RequestItem, Sent, Waiter};

pub struct Context<'a> {
    pub view: &'a View,
    env: Env<'a>,
    replicas: &'a mut ReplicaManager,
    coordinators: &'a mut Coordinators,
    /// The request's key in the purgatory, and how many of its waits are not over.
    key: usize,
    waits: usize,
    request: RequestId,
    /// A handler sets this before it asks for a [change](Self::change).
    pub sent: Sent,
}

/// How far a handler has come with its request.
pub enum Progress<W> {
    /// The response is built. If the handler has begun any waits, it is held until they are over.
    Respond(Response),
    /// The handler must be resumed with this state.
    Wait(W),
}

pub fn respond<W>(response: impl Into<Response>) -> Progress<W> {
    Progress::Respond(response.into())
}

impl<W> Progress<W> {
    /// Wraps the state, and boxes it first if `wrap` takes a box.
    pub fn map<B: From<W>, V>(self, wrap: impl FnOnce(B) -> V) -> Progress<V> {
        match self {
            Self::Respond(response) => Progress::Respond(response),
            Self::Wait(state) => Progress::Wait(wrap(state.into())),
        }
    }
}

impl<'a> Context<'a> {
    pub fn new(
        env: Env<'a>,
        replicas: &'a mut ReplicaManager,
        coordinators: &'a mut Coordinators,
    ) -> Self {
        let request = RequestId { connection: ConnectionId(0), serial: 0 };
        Self {
            view: env.view,
            env,
            replicas,
            coordinators,
            key: 0,
            waits: 0,
            request,
            sent: Sent::default(),
        }
    }

    /// Turns to another request.
    pub fn enter(&mut self, request: RequestId, key: usize, waits: usize) {
        (self.request, self.key, self.waits) = (request, key, waits);
    }

    pub fn waits(&self) -> usize {
        self.waits
    }

    /// Keeps `state` if the request waits for anything, and otherwise builds its response.
    pub fn complete<W, R: Into<Response>>(
        &self,
        state: W,
        build: impl FnOnce(W) -> R,
    ) -> Progress<W> {
        if self.waits > 0 { Progress::Wait(state) } else { respond(build(state)) }
    }

    /// The wait lasts until the result is woken, or its timer rings.
    pub fn begin_wait(&mut self, place: usize) -> RequestItem {
        self.waits += 1;
        RequestItem { key: self.key, place }
    }

    pub fn out(&mut self) -> &mut Outbox {
        self.env.out
    }

    pub fn sleep(&mut self, place: usize, pause: Duration) {
        let waiter = self.begin_wait(place);
        self.env.out.set_timer(self.view.now() + pause, waiter);
    }

    pub fn is_controller_unreachable(&self) -> bool {
        self.env.controller.is_unreachable(self.view.now())
    }

    /// Asks the controller, and waits for its answer if a `place` is given.
    pub fn ask(&mut self, place: Option<usize>, request: admin::Request, timeout: Duration) {
        let waiter = place.map_or(Waiter::Nobody, |place| self.begin_wait(place).into());
        self.env.ask(request, timeout, waiter);
    }

    /// Like [`Self::ask`], for a waiter that is no request.
    pub fn ask_for(&mut self, waiter: Waiter, request: admin::Request, timeout: Duration) {
        self.env.ask(request, timeout, waiter);
    }

    /// Like [`Self::ask`], for a change.
    pub fn change(&mut self, place: Option<usize>, request: admin::Request, timeout: Duration) {
        let waiter = place.map_or(Waiter::Nobody, |place| self.begin_wait(place).into());
        let mut sent = self.sent;
        sent.as_of.is_doubted &= sent.is_whole;
        changes::ask(&mut self.env, (Caller::Kafka(self.request), sent), request, timeout, waiter);
    }

    /// Waits for proof that the client has not abandoned the request.
    pub fn probe(&mut self, place: usize) {
        let waiter = self.begin_wait(place);
        self.env.out.probe(Caller::Kafka(self.request), Proof::Acknowledged, waiter);
    }
}

/// The replicas.
impl Context<'_> {
    pub fn replicas(&self) -> &Replicas {
        self.replicas.replicas()
    }

    pub fn disks(&self) -> &Disks {
        self.replicas.disks()
    }

    pub fn leading(&self, partition: &Partition) -> Result<Leading<'_>, ErrorCode> {
        self.replicas().leading(self.view.config.id, partition)
    }

    /// The local leader of a partition, if the client may describe the topic and names the right
    /// leader epoch.
    pub fn find_leader(
        &self,
        rights: &Rights,
        topic: &TopicRef,
        index: i32,
        claimed_epoch: i32,
    ) -> Result<ReplicaId, ErrorCode> {
        let named = self.view.find_for(rights, Operation::Describe, topic, index)?;
        named.admit(LeaderEpoch::from_wire(claimed_epoch))?;
        Ok(self.leading(named.partition)?.replica_id)
    }

    pub fn wait_for_successor(&self, partition: &Partition) -> Option<Duration> {
        self.replicas.wait_for_successor(self.view, partition)
    }

    pub fn is_about_to_lead(&self, partition: &Partition) -> bool {
        self.replicas.is_about_to_lead(self.view, partition)
    }

    pub fn must_hold(&self, named: Named) -> bool {
        self.replicas.must_hold(self.view, named.id, named.partition)
    }

    pub fn hold(&mut self, partition: PartitionId, turn @ (_, place): Turn) {
        let waiter = self.begin_wait(place).into();
        self.replicas.hold(partition, turn, waiter);
    }

    pub fn note_writer(
        &mut self,
        replica_id: ReplicaId,
        writer: fragile_writers::Writer,
        base: Offset,
    ) {
        self.replicas.note_writer(self.view, replica_id, writer, base);
    }

    pub fn takes_records(&self, leading: Leading, bytes: usize) -> Result<(), ErrorCode> {
        self.replicas.takes_records(leading, bytes)
    }

    pub fn has_room_for_producer(&self, leading: Leading) -> bool {
        self.replicas.has_room_for_producer(self.view, leading)
    }

    pub fn append(&mut self, replica_id: ReplicaId, batch: Submitted, now: Timestamp) -> Offset {
        self.replicas.append(replica_id, batch, now)
    }

    pub fn await_commit(
        &mut self,
        place: usize,
        replica_id: ReplicaId,
        last: Offset,
        timeout: Duration,
    ) {
        let waiter = self.begin_wait(place).into();
        self.replicas.await_commit(&mut self.env, replica_id, last, timeout, waiter);
    }

    pub fn want_archived(&mut self, replica_id: ReplicaId, page: u32, id: ProducerId) {
        self.replicas.want_archived(replica_id, page, id);
    }

    pub fn confirm_leader(&mut self, place: usize, replica_id: ReplicaId) {
        let waiter = self.begin_wait(place).into();
        self.replicas.confirm_leader(&mut self.env, replica_id, waiter);
    }

    pub fn read(
        &mut self,
        place: usize,
        replica_id: ReplicaId,
        range: Range<Offset>,
        query: Query,
    ) {
        let waiter = self.begin_wait(place).into();
        self.replicas.read(&mut self.env, replica_id, range, query, waiter);
    }

    /// Like [`Self::read`], for a waiter that is no request.
    pub fn read_for(
        &mut self,
        waiter: Waiter,
        replica_id: ReplicaId,
        range: Range<Offset>,
        query: Query,
    ) {
        self.replicas.read(&mut self.env, replica_id, range, query, waiter);
    }

    pub fn find_remote_epoch(&mut self, place: usize, partition: PartitionId, epoch: LeaderEpoch) {
        let waiter = self.begin_wait(place).into();
        self.replicas.find_remote_epoch(&mut self.env, partition, epoch, waiter);
    }

    /// Proposes a new log start offset, and waits for the controller if a `place` is given.
    pub fn delete_records(&mut self, place: Option<usize>, replica_id: ReplicaId, before: Offset) {
        let waiter = place.map_or(Waiter::Nobody, |place| self.begin_wait(place).into());
        let reason = DeletionReason::DeleteRecords;
        self.replicas.propose_log_start(&mut self.env, replica_id, before, reason, waiter);
    }
}

/// The coordinators.
impl Context<'_> {
    pub fn can_issue_producer_id(&self) -> bool {
        self.coordinators.can_issue_producer_id(&self.env)
    }

    pub fn issue_producer_id(&mut self) -> Option<ProducerId> {
        self.coordinators.issue_producer_id(&self.env)
    }

    /// Waits for an attempt to create the internal topic, if it does not exist.
    pub fn create_internal_topic<M: Coordinator>(&mut self) {
        if self.view.cluster.topic_named(M::TOPIC).is_none() {
            let waiter = self.begin_wait(0);
            self.coordinators.create_topic::<M>(&mut self.env, waiter);
        }
    }

    /// Waits until another broker has shown that it is running, or is known to be down.
    pub fn await_pong(&mut self, node: NodeId) {
        let waiter = self.begin_wait(0);
        self.coordinators.await_pong(&mut self.env, node, waiter);
    }

    /// Does work that counts toward what the coordinators may do in one step.
    pub fn coordinator_work<T>(&mut self, act: impl FnOnce(&mut Workload) -> T) -> T {
        self.coordinators.work(&self.env, act)
    }

    /// Runs `act` on the coordinator of `key`, a group id or a transactional id, and waits until
    /// its result is safe to send.
    pub fn call_coordinator<M: Coordinator, T>(
        &mut self,
        place: usize,
        key: &str,
        intent: Intent,
        act: impl FnOnce(&mut M, &mut ShardContext) -> Result<T, ErrorCode>,
    ) -> Result<T, ErrorCode> {
        let index = coordinators::coordinating_partition::<M>(self.view, key)?.index;
        self.call_shard(place, (index, intent), act)?
    }

    pub fn call_shard<M: Coordinator, T>(
        &mut self,
        place: usize,
        shard: (u32, Intent),
        act: impl FnOnce(&mut M, &mut ShardContext) -> T,
    ) -> Result<T, ErrorCode> {
        let caller = Some(RequestItem { key: self.key, place });
        let result = self.coordinators.call(&mut self.env, self.replicas, shard, caller, act);
        result.inspect(|_| self.waits += 1)
    }

    /// Gives the coordinator of `key` a request that it may reply to later, and waits for that.
    pub fn call_deferred<M: Coordinator>(
        &mut self,
        key: &str,
        act: impl FnOnce(&mut M, &mut ShardContext, Ticket),
    ) {
        let waiter = self.begin_wait(0).into();
        self.coordinators.call_deferred(&mut self.env, self.replicas, key, waiter, act);
    }

    pub fn call_transactions(&mut self, user: Option<Name>, id: &str, source: Source, call: Call) {
        let waiter = self.begin_wait(0).into();
        self.coordinators.call_transactions(
            &mut self.env,
            self.replicas,
            (id, user),
            (Some(source), call),
            waiter,
        );
    }

    pub fn add_to_transaction(&mut self, place: usize, writer: Writer, partition: PartitionId) {
        self.add(place, (writer, false), partition);
    }

    /// The same for offsets, of each commit of which the transaction's coordinator must [hear](coordinators::Reminders).
    pub fn report_offsets(&mut self, writer: Writer, partition: PartitionId) {
        self.add(0, (writer, true), partition);
    }

    fn add(&mut self, place: usize, (writer, must_ask): (Writer, bool), partition: PartitionId) {
        self.replicas.want_last_marker(self.view, partition, writer.producer.id);
        let waiter = self.begin_wait(place);
        self.coordinators.add_to_transaction(
            &mut self.env,
            self.replicas,
            (writer, must_ask),
            partition,
            waiter,
        );
    }

    pub fn late(&self) -> &Late {
        self.coordinators.late()
    }

    pub fn late_mut(&mut self) -> &mut Late {
        self.coordinators.late_mut()
    }

    /// The log of the coordinator of a group id or a transactional id, if this broker leads it.
    pub fn coordinating<M: Coordinator>(&self, key: &str) -> Option<Leading<'_>> {
        let log = coordinators::coordinating_partition::<M>(self.view, key).ok()?;
        self.leading(self.view.cluster.partition(log)?).ok()
    }

    /// A group's coordinator, once it is loaded here.
    pub fn groups_with(&self, group: &str) -> Option<&Groups> {
        let log = coordinators::coordinating_partition::<Groups>(self.view, group).ok()?;
        self.coordinators.groups().find(|it| it.0 == log.index).map(|it| it.1)
    }

    pub fn hints(&mut self) -> &mut Hints {
        self.coordinators.hints()
    }

    pub fn reminders(&mut self) -> &mut coordinators::Reminders {
        &mut self.coordinators.reminders
    }

    pub fn hint(&mut self, hint: Hint, origin: Origin) {
        self.coordinators.hint(&mut self.env, self.replicas, hint, origin);
    }

    /// For a write of transactions v1 that has just come.
    pub fn arrival(&self, source: Source, profile: Profile) -> Arrival {
        let (source, closes_at_abort) = (self.late().following(source), profile.closes_at_abort);
        Arrival { source, closes_at_abort, offsets: None }
    }

    /// Refuses a transaction's write if it may have been sent for an earlier transaction. It must
    /// be appended at once otherwise.
    pub fn refuse_if_late(
        &mut self,
        partition: PartitionId,
        arrival: Arrival,
        write: (Stamp, Option<TransactionSerial>),
    ) -> Result<(), ErrorCode> {
        let (view, id) = (self.view, partition);
        let found = view.cluster.topic(id.topic).zip(view.cluster.partition(id));
        let (topic, partition) = found.ok_or(ErrorCode::UnknownTopicOrPartition)?;
        let leading = self.replicas.replicas().leading(view.config.id, partition)?;
        let log = (Named { id, topic, partition }, leading);
        let conflict = self.coordinators.late_mut().conflict_of_write(view, log, arrival, write);
        let action = table::look_up(conflict, Proven::Opened);
        if action == Action::Take { Ok(()) } else { Err(MAY_BE_LATE) }
    }

    pub fn append_marker(&mut self, place: usize, partition: PartitionId, marker: Marker) {
        let waiter = self.begin_wait(place).into();
        self.coordinators.append_marker(&mut self.env, self.replicas, partition, marker, waiter);
    }

    /// `None` unless the producer has a transaction open here that is, or may be, in doubt.
    pub fn doubt_about(&self, partition: PartitionId, producer: ProducerId) -> Option<Finding> {
        self.coordinators.in_doubt().finding(self.replicas(), partition, producer)
    }
}
