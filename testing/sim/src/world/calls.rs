//! A story's requests: one at a time, each on a connection of its own, to the broker that it names.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use hawser_model::{NodeId, Offset, PartitionId, ProducerEpoch, ProducerId, Sequence, Timestamp};
use hawser_protocol::batch::{Batch, Builder, Stamp, Submitted};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::client::Call;
use hawser_protocol::kafka::messages::{
    ApiVersionsRequest, FetchRequest, FetchResponse, ProduceRequest,
};
use hawser_protocol::peer::admin::{self, Operation, Rejection};

use super::{Client, ClientId, PATIENCE, Port, Reply, Sim};
use crate::agenda::{FIRST_WALL_MILLIS, millis, seconds};
use crate::clients::requests::{self, EARLIEST, LATEST, NO_EPOCH, Want};

/// How long a broker may hold on to a write.
const WRITE_TIMEOUT: Duration = seconds(10);
const RECORD_AGE_MILLIS: i64 = 2 * 24 * 3_600_000;

/// A request on a connection of its own, whose answer may be waited for later.
#[derive(Clone, Default)]
pub struct Pending(Rc<RefCell<Option<Reply>>>);

/// A connection that is kept from one request to the next, and opened again if it has closed.
pub struct Connection {
    ends: (ClientId, NodeId),
    pending: Pending,
}

/// A batch for a partition, which can be sent any number of times.
#[derive(Clone)]
pub struct Parcel {
    pub partition: PartitionId,
    pub batch: Submitted,
    /// The version of Produce that carries it.
    pub version: i16,
    pub is_from_kafkajs: bool,
}

/// An idempotent producer's identity and sequence, for one partition.
#[derive(Clone, Copy)]
pub struct Sender {
    partition: PartitionId,
    stamp: Stamp,
}

/// A lost connection reads as [`ErrorCode::NetworkException`].
pub type Answer<T> = Result<T, ErrorCode>;

impl Client for Pending {
    fn tick(&mut self, _port: &mut Port) -> Duration {
        seconds(365 * 24 * 3600)
    }

    fn receive(&mut self, _port: &mut Port, reply: Reply) {
        self.0.replace(Some(reply));
    }
}

impl Pending {
    pub fn is_answered(&self) -> bool {
        self.0.borrow().is_some()
    }
}

impl Parcel {
    /// One record, from no idempotent producer. No two parcels may have the same value.
    pub fn plain(partition: PartitionId, value: &str) -> Self {
        Self::built(Builder::new(), partition, None, Some(value))
    }

    /// Like a scan from a truck that was out of reach, its record is old.
    fn built(
        builder: Builder,
        partition: PartitionId,
        key: Option<&str>,
        value: Option<&str>,
    ) -> Self {
        let time = Timestamp::new(FIRST_WALL_MILLIS - RECORD_AGE_MILLIS);
        let builder = builder.record(time, key.map(str::as_bytes), value.map(str::as_bytes));
        Self::of(partition, builder.finish())
    }

    pub fn of(partition: PartitionId, batch: Submitted) -> Self {
        Self { partition, batch, version: 13, is_from_kafkajs: false }
    }

    pub fn in_version(self, version: i16) -> Self {
        Self { version, ..self }
    }

    pub fn as_from_kafkajs(self) -> Self {
        Self { version: 7, is_from_kafkajs: true, ..self }
    }

    fn request(&self, target: &requests::Target) -> ProduceRequest {
        let request = requests::produce(&[(target, &self.batch)], WRITE_TIMEOUT);
        if self.is_from_kafkajs { requests::as_from_kafkajs(request) } else { request }
    }

    pub fn stamp(&self) -> Stamp {
        self.batch.contents.producer.expect("it is from an idempotent producer")
    }
}

impl Sender {
    /// Its next batch, of one record.
    pub fn pack(&mut self, value: &str) -> Parcel {
        self.pack_record(None, Some(value))
    }

    /// Without a value it is a tombstone.
    pub fn pack_keyed(&mut self, key: &str, value: Option<&str>) -> Parcel {
        self.pack_record(Some(key), value)
    }

    /// With the timestamp that the story chooses.
    pub fn pack_dated(&mut self, value: &str, millis: i64) -> Parcel {
        let (builder, time) = (Builder::new().producer(self.stamp), Timestamp::new(millis));
        let batch = builder.record(time, None, Some(value.as_bytes())).finish();
        Parcel { batch, ..self.pack(value) }
    }

    fn pack_record(&mut self, key: Option<&str>, value: Option<&str>) -> Parcel {
        let builder = Builder::new().producer(self.stamp);
        self.stamp.sequence = self.stamp.sequence.map(|sequence| sequence.plus(1));
        Parcel::built(builder, self.partition, key, value)
    }

    /// The same producer and sequence, for the successor of a deleted partition.
    pub fn carried_over_to(self, partition: PartitionId) -> Self {
        Self { partition, ..self }
    }

    /// The same producer in its next epoch.
    pub fn reborn(&self) -> Self {
        let epoch = ProducerEpoch::new(self.stamp.epoch.get() + 1);
        Self { stamp: Stamp { epoch, sequence: Some(Sequence::ZERO), ..self.stamp }, ..*self }
    }
}

fn outcome<T>(code: i16, value: impl FnOnce() -> T) -> Answer<T> {
    ErrorCode::try_from_code(code).map_or_else(|| Ok(value()), Err)
}

fn offset(wire: i64) -> Offset {
    Offset::from_wire(wire).expect("a success comes with an offset")
}

impl Sim {
    pub fn begin<R: Call>(&mut self, node: NodeId, request: &R, version: i16) -> Pending {
        let connection = self.new_connection(node);
        self.connections.greeters.insert(connection.ends.0);
        self.begin_on(&connection, request, version)
    }

    fn new_connection(&mut self, node: NodeId) -> Connection {
        let pending = Pending::default();
        Connection { ends: (self.add_client(pending.clone()), node), pending }
    }

    /// Connects, and waits until the broker has answered once, as stock clients do.
    pub fn open(&mut self, node: NodeId) -> Connection {
        let connection = self.new_connection(node);
        self.request_on(&connection, &ApiVersionsRequest::default(), 2).expect("an answer");
        connection
    }

    /// Connects like [`Self::open`], as a client that names its software, like `librdkafka 2.16.0`.
    pub fn open_as(&mut self, node: NodeId, software: &'static str) -> Connection {
        let connection = self.new_connection(node);
        self.request_on(&connection, &requests::hello(software), 3).expect("an answer");
        connection
    }

    /// Connects like [`Self::open`], as a client with this `client.id` and this version of ApiVersions.
    pub fn open_with_id(
        &mut self,
        node: NodeId,
        client_id: &'static str,
        version: i16,
    ) -> Connection {
        let connection = self.new_connection(node);
        self.connections.names.insert(connection.ends.0, client_id);
        self.request_on(&connection, &ApiVersionsRequest::default(), version).expect("an answer");
        connection
    }

    /// Returns once the broker has heard of it.
    pub fn close(&mut self, connection: &Connection) {
        self.call(connection.ends, &ApiVersionsRequest::default(), 2, Duration::ZERO);
        self.run_for(millis(10));
    }

    pub fn is_open(&self, connection: &Connection) -> bool {
        self.is_connected(connection.ends)
    }

    /// Its client hears of a closure up to a packet's delay later.
    pub fn is_open_at_broker(&self, connection: &Connection) -> bool {
        self.has_session(connection.ends)
    }

    /// The connection's last request must have been answered.
    pub fn begin_on<R: Call>(&mut self, on: &Connection, request: &R, version: i16) -> Pending {
        on.pending.0.take();
        self.call(on.ends, request, version, WRITE_TIMEOUT * 3);
        on.pending.clone()
    }

    /// Sends a request that the network holds up, and keeps the connection.
    pub fn hold_up<R: Call>(
        &mut self,
        on: &Connection,
        request: &R,
        version: i16,
        delay: Duration,
    ) {
        self.stall_connection(on.ends, delay);
        self.call(on.ends, request, version, delay + WRITE_TIMEOUT * 3);
    }

    /// Sends a request that the network holds up, and closes the connection, of which the broker hears
    /// nothing for a minute more.
    pub fn abandon<R: Call>(
        &mut self,
        on: &Connection,
        request: &R,
        version: i16,
        delay: Duration,
    ) {
        self.stall_connection(on.ends, delay);
        self.call(on.ends, request, version, millis(1));
        self.stall_connection(on.ends, delay + Duration::from_secs(60));
        self.run_for(millis(2));
    }

    /// Like [`Self::abandon`], on a new connection whose handshake the network holds up too.
    pub fn abandon_connection<R: Call>(
        &mut self,
        node: NodeId,
        request: &R,
        version: i16,
        delay: Duration,
    ) {
        let connection = self.new_connection(node);
        self.connect(connection.ends, delay);
        self.abandon(&connection, request, version, delay);
    }

    pub fn request_on<R: Call>(
        &mut self,
        on: &Connection,
        request: &R,
        version: i16,
    ) -> Answer<R::Response> {
        let pending = self.begin_on(on, request, version);
        self.finish::<R>(&pending)
    }

    pub fn finish<R: Call>(&mut self, pending: &Pending) -> Answer<R::Response> {
        self.run_until(|_| pending.is_answered());
        pending.0.borrow().as_ref().and_then(Reply::to::<R>).ok_or(ErrorCode::NetworkException)
    }

    pub fn request<R: Call>(
        &mut self,
        node: NodeId,
        request: &R,
        version: i16,
    ) -> Answer<R::Response> {
        let pending = self.begin(node, request, version);
        self.finish::<R>(&pending)
    }

    pub fn sender(&mut self, partition: PartitionId) -> Sender {
        let id = self.insist(partition, |sim, node| {
            let response = sim.request(node, &requests::new_producer(), 5)?;
            outcome(response.error_code, || ProducerId::from_wire(*response.producer_id))
        });
        let (id, sequence) = (id.expect("an id"), Some(Sequence::ZERO));
        Sender { partition, stamp: Stamp { id, epoch: ProducerEpoch::new(0), sequence } }
    }

    pub fn send(&mut self, node: NodeId, parcel: &Parcel) -> Pending {
        let target = self.target(parcel.partition);
        self.begin(node, &parcel.request(&target), parcel.version)
    }

    /// Waits for the answer to a [`Self::send`], which is the batch's offset.
    pub fn receipt(&mut self, pending: &Pending) -> Answer<u64> {
        let response = self.finish::<ProduceRequest>(pending)?;
        let result = &response.responses[0].partition_responses[0];
        outcome(result.error_code, || offset(result.base_offset).get())
    }

    /// One try, at one broker.
    pub fn write_at(&mut self, node: NodeId, parcel: &Parcel) -> Answer<u64> {
        let pending = self.send(node, parcel);
        self.receipt(&pending)
    }

    /// Like [`Self::write_at`] for a single broker, but all its writes share one connection.
    pub fn connect_to(
        &mut self,
        node: NodeId,
    ) -> impl Fn(&mut Self, &Parcel) -> Answer<u64> + use<> {
        let connection = self.new_connection(node);
        move |sim, parcel| {
            let target = sim.target(parcel.partition);
            let request = parcel.request(&target);
            let pending = sim.begin_on(&connection, &request, parcel.version);
            sim.receipt(&pending)
        }
    }

    /// A connection for fetches, which a fetch session needs.
    pub fn connection_to(
        &mut self,
        node: NodeId,
    ) -> impl Fn(&mut Self, &FetchRequest) -> FetchResponse + use<> {
        let pending = Pending::default();
        let client = self.add_client(pending.clone());
        move |sim, request| {
            pending.0.take();
            sim.call((client, node), request, 16, WRITE_TIMEOUT);
            sim.finish::<FetchRequest>(&pending).expect("the fetch is answered")
        }
    }

    /// Retries at whoever leads, until it is acknowledged.
    #[track_caller]
    pub fn write(&mut self, parcel: &Parcel) -> u64 {
        self.insist(parcel.partition, |sim, node| sim.write_at(node, parcel))
    }

    pub fn end_offset_at(&mut self, node: NodeId, id: PartitionId) -> Answer<u64> {
        self.list_offset(node, id, LATEST).map(Offset::get)
    }

    #[track_caller]
    pub fn start_offset(&mut self, id: PartitionId) -> u64 {
        self.insist(id, |sim, node| sim.list_offset(node, id, EARLIEST)).get()
    }

    /// The value of every record that the partition still has.
    #[track_caller]
    pub fn consume(&mut self, id: PartitionId) -> Vec<String> {
        let mut values = Vec::new();
        for batch in self.consume_batches(id) {
            let records = batch.records().expect("well-formed records");
            let text = |value| String::from_utf8_lossy(value).into_owned();
            values.extend(records.iter().filter_map(|record| record.value.map(text)));
        }
        values
    }

    #[track_caller]
    pub fn consume_batches(&mut self, id: PartitionId) -> Vec<Batch> {
        let end = self.insist(id, |sim, node| sim.list_offset(node, id, LATEST));
        let (mut next, mut batches) = (Offset::new(self.start_offset(id)), Vec::new());
        while next < end {
            batches.extend(self.insist(id, |sim, node| sim.fetch_at(node, id, next.get())));
            next = batches.last().map_or(next, |last: &Batch| last.header.end());
        }
        batches
    }

    pub fn fetch_at(&mut self, node: NodeId, id: PartitionId, offset: u64) -> Answer<Vec<Batch>> {
        let want = Want { offset: Offset::new(offset), leader_epoch: NO_EPOCH, max_bytes: 1 << 20 };
        let request = requests::fetch(&[(&self.target(id), want)], millis(100));
        let data = self.request(node, &request, 16)?.responses.remove(0).partitions.remove(0);
        outcome(data.error_code, || {
            Batch::parse_all(data.records.unwrap_or_default()).expect("intact")
        })
    }

    /// Asks a broker that is up.
    pub fn operate(&mut self, operation: Operation) -> Result<(), Rejection> {
        let node = self.setup.brokers().find(|node| self.is_ready(*node)).expect("a broker is up");
        let id =
            self.ask(node, admin::Request::Operate { operations: vec![operation], dry_run: false });
        self.run_until(|sim| sim.answer_to(id).is_some());
        match self.answer_to(id) {
            Some(Some(admin::Reply::Plans(plans))) => plans[0].clone().map(drop),
            other => panic!("an operation was answered with {other:?}"),
        }
    }

    /// An unclean election is refused until its plan has been shown. Returns the answer, in words.
    pub fn plan_unclean_election(&mut self, via: NodeId, partition: PartitionId) -> String {
        let operations = vec![Operation::ElectUnclean(partition)];
        let id = self.ask(via, admin::Request::Operate { operations, dry_run: true });
        self.run_until(|sim| sim.answer_to(id).is_some());
        format!("{:?}", self.answer_to(id))
    }

    /// With a producer of its own for each, so that it does not matter what came before.
    pub(crate) fn write_to_every_partition(&mut self) {
        for id in self.lasting_partitions() {
            let parcel = self.sender(id).pack_keyed("last", Some("last"));
            self.write(&parcel);
        }
    }

    fn list_offset(&mut self, node: NodeId, id: PartitionId, timestamp: i64) -> Answer<Offset> {
        let response =
            self.request(node, &requests::list_offset(&self.target(id), timestamp), 7)?;
        let result = &response.topics[0].partitions[0];
        outcome(result.error_code, || offset(result.offset))
    }

    /// Tries whoever leads a partition, for as long as a client would retry.
    #[track_caller]
    fn insist<T>(
        &mut self,
        id: PartitionId,
        mut attempt: impl FnMut(&mut Self, NodeId) -> Answer<T>,
    ) -> T {
        let began = self.now();
        loop {
            let leader = self.leader(id).ok_or(ErrorCode::LeaderNotAvailable);
            match leader.and_then(|leader| attempt(self, leader)) {
                Ok(value) => return value,
                Err(code) => {
                    let may_retry = code.is_retriable() && self.now() - began < PATIENCE;
                    assert!(may_retry, "{id} still answers {code:?}");
                }
            }
            self.run_for(millis(100));
        }
    }
}
