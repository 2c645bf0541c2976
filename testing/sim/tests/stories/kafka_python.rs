//! A producer of kafka-python 2 hangs at any error in the answer to its offsets. It also hangs if it
//! is sent to a coordinator under an id whose connection it has lost. Version 3 reports a commit
//! that it has never asked for, if a write of the transaction gets an error that it tries to recover from.

use std::collections::BTreeMap;

use hawser_model::ProducerIdentity;
use hawser_model::metadata::Topic;
use hawser_protocol::batch::Outcome::{self, Abort, Commit};
use hawser_protocol::batch::{Builder, Stamp};
use hawser_protocol::kafka::client::Call;
use hawser_protocol::kafka::messages::{FindCoordinatorRequest, ProduceRequest};
use hawser_protocol::peer::transaction::Protocol;
use hawser_sim::clients::requests::{self, LIBRDKAFKA};
use hawser_sim::story::Connection;

use crate::absent_holders::stop;
use crate::groups::{coordinate, fetch_offset};
use crate::late_requests::{lead_elsewhere, under_way};
use crate::lost_pages::expire_and_lose_pages;
use crate::retries::quick_expiry;
use crate::stage::*;
use crate::transactions::{Truck, result};

const DEFAULT_ID: &str = "kafka-python-producer-1";

/// The key types of FindCoordinator.
const GROUP: i8 = 0;
const TRANSACTION: i8 = 1;

struct Producer {
    truck: Truck,
    client_id: &'static str,
    /// By key type, the id under which the coordinator was found.
    coordinators: BTreeMap<i8, i32>,
    connections: BTreeMap<i32, Connection>,
}

impl Producer {
    fn new(client_id: &'static str) -> (Sim, Self) {
        let (mut sim, truck) = under_way();
        coordinate(&mut sim, Topic::GROUPS);
        let (coordinators, connections) = Default::default();
        (sim, Self { truck, client_id, coordinators, connections })
    }

    fn look_up(&mut self, sim: &mut Sim, key_type: i8) {
        let (key, log) = match key_type {
            GROUP => (self.truck.offset_request(sim, 0).group_id.0, coordinate(sim, Topic::GROUPS)),
            _ => ("truck".into(), self.truck.log),
        };
        let lookup = FindCoordinatorRequest::default().with_key_type(key_type).with_key(key);
        let any = sim.open_with_id(C, self.client_id, 2);
        let id = *sim.request_on(&any, &lookup, 2).unwrap().node_id;
        let connect = || sim.open_with_id(sim.leader(log).unwrap(), self.client_id, 2);
        self.connections.entry(id).or_insert_with(connect);
        self.coordinators.insert(key_type, id);
    }

    fn call<R: Call>(&mut self, sim: &mut Sim, key_type: i8, it: &R, version: i16) -> R::Response {
        for _ in 0..2 {
            if !self.coordinators.contains_key(&key_type) {
                self.look_up(sim, key_type);
            }
            let connection = &self.connections[&self.coordinators[&key_type]];
            assert!(sim.is_open(connection), "the producer hangs on a closed connection");
            match sim.request_on(connection, it, version) {
                Ok(response) => return response,
                Err(_) => self.coordinators.remove(&key_type),
            };
        }
        panic!("a new connection was closed");
    }

    fn transact(&mut self, sim: &mut Sim, offset: i64, outcome: Outcome) {
        let added = self.call(sim, TRANSACTION, &self.truck.add_offsets_request(), 1);
        assert_eq!(result(added.error_code), Ok(()));
        let stored = self.call(sim, GROUP, &self.truck.offset_request(sim, offset), 2);
        let stored = result(stored.topics[0].partitions[0].error_code);
        assert_eq!(stored, Ok(()), "the only try to send offsets is refused");
        let ended = self.call(sim, TRANSACTION, &self.truck.end_request(outcome), 1);
        assert_eq!(result(ended.error_code), Ok(()));
        sim.run_for(seconds(1));
    }

    fn committed(&self, sim: &mut Sim) -> Result<i64, ErrorCode> {
        let offsets = coordinate(sim, Topic::GROUPS);
        fetch_offset(sim, sim.leader(offsets).unwrap(), self.truck.scans)
    }
}

// A known bug: journal/bugs/kafka-python-2-hangs-at-a-new-coordinator.md
#[test]
#[should_panic(expected = "the only try to send offsets is refused")]
fn kafka_python_2_follows_its_coordinators_away_and_back() {
    for topic in [Topic::GROUPS, Topic::TRANSACTIONS] {
        let (mut sim, mut producer) = Producer::new(DEFAULT_ID);
        producer.transact(&mut sim, 71, Commit);
        let log = coordinate(&mut sim, topic);
        lead_elsewhere(&mut sim, log, |sim| producer.transact(sim, 72, Commit));
        producer.transact(&mut sim, 73, Abort);

        assert_eq!(producer.committed(&mut sim), Ok(72));
    }
}

#[test]
fn kafka_python_2_goes_on_at_coordinators_that_have_returned() {
    go_on_after_a_return(DEFAULT_ID, Topic::GROUPS);
    go_on_after_a_return(DEFAULT_ID, Topic::TRANSACTIONS);
}

// The same bug.
#[test]
#[should_panic(expected = "the producer hangs on a closed connection")]
fn kafka_python_2_goes_on_after_a_restart_of_its_coordinators_broker() {
    let (mut sim, mut producer) = Producer::new(DEFAULT_ID);
    producer.transact(&mut sim, 72, Commit);
    let coordinator = sim.leader(producer.truck.log).unwrap();

    stop(&mut sim, coordinator);
    sim.start(coordinator);
    sim.run_for(seconds(10));

    producer.transact(&mut sim, 73, Commit);
    assert_eq!(producer.committed(&mut sim), Ok(73));
}

// The same bug. Its late twin is `nine_late_copies_of_an_end_on_one_open_connection_are_kept_out`.
#[test]
#[should_panic(expected = "the producer hangs on a closed connection")]
fn kafka_python_2_commits_although_two_transactions_have_spanned_a_move() {
    let (mut sim, mut producer) = Producer::new(DEFAULT_ID);
    let (log, end) = (producer.truck.log, producer.truck.end_request(Commit));
    let begin = |sim: &mut Sim, it: &mut Producer| {
        assert_eq!(it.call(sim, TRANSACTION, &it.truck.add_offsets_request(), 1).error_code, 0);
    };
    let commit_at_next_coordinator = |sim: &mut Sim, it: &mut Producer| {
        assert_eq!(
            result(it.call(sim, TRANSACTION, &end, 1).error_code),
            Err(ErrorCode::NotCoordinator)
        );
        it.look_up(sim, TRANSACTION);
        assert_eq!(it.call(sim, TRANSACTION, &end, 1).error_code, 0);
    };
    begin(&mut sim, &mut producer);
    lead_elsewhere(&mut sim, log, |sim| {
        commit_at_next_coordinator(sim, &mut producer);
        begin(sim, &mut producer);
    });

    commit_at_next_coordinator(&mut sim, &mut producer);
}

fn go_on_after_a_return(client_id: &'static str, topic: &'static str) {
    let (mut sim, mut producer) = Producer::new(client_id);
    producer.transact(&mut sim, 72, Commit);
    let log = coordinate(&mut sim, topic);
    lead_elsewhere(&mut sim, log, |_| {});
    producer.transact(&mut sim, 73, Commit);

    assert_eq!(producer.committed(&mut sim), Ok(73));
}

#[test]
fn kafka_python_2s_late_offsets_are_kept_out_of_its_next_transaction() {
    let (mut sim, mut producer) = Producer::new(DEFAULT_ID);
    let offsets = coordinate(&mut sim, Topic::GROUPS);
    let abandoned = sim.open_with_id(sim.leader(offsets).unwrap(), DEFAULT_ID, 2);
    let late = producer.truck.offset_request(&sim, 73);
    producer.transact(&mut sim, 73, Abort);
    producer.call(&mut sim, TRANSACTION, &producer.truck.add_offsets_request(), 1);

    assert!(sim.request_on(&abandoned, &late, 2).is_err());
    producer.call(&mut sim, TRANSACTION, &producer.truck.end_request(Commit), 1);
    sim.run_for(seconds(1));
    assert_eq!(producer.committed(&mut sim), Ok(-1));
}

#[test]
fn nine_late_copies_of_an_end_on_one_open_connection_are_kept_out() {
    let (mut sim, mut truck) = under_way();
    let proxied = sim.open_with_id(sim.leader(truck.log).unwrap(), DEFAULT_ID, 2);
    let end = truck.end_request(Commit);
    lead_elsewhere(&mut sim, truck.log, |sim| {
        truck.end(sim, Commit).unwrap();
        truck.begin(sim);
        truck.write(sim, "half of the second").unwrap();
    });

    // The story would open a closed connection again, which a late copy cannot.
    (0..9).for_each(|_| _ = sim.is_open(&proxied).then(|| sim.request_on(&proxied, &end, 1)));

    assert_eq!(truck.bounds(&mut sim), [2, 3], "a late copy has ended the next transaction");
    assert_eq!(sim.request_on(&proxied, &end, 1).map(|it| it.error_code), Ok(0));
}

/// Its admin client looks the coordinator's id up among the brokers.
fn admin_client_finds_a_group(client_id: &'static str) {
    let (mut sim, mut admin) = Producer::new(client_id);
    admin.look_up(&mut sim, GROUP);

    let found = admin.coordinators[&GROUP];
    let is_listed = sim.cluster().brokers().any(|it| it.id.get() as i32 == found);
    assert!(is_listed, "no broker has the coordinator's id");
}

#[test]
fn kafka_python_2s_admin_client_finds_a_group() {
    admin_client_finds_a_group("kafka-python-2.3.3");
}

#[test]
fn kafka_python_2s_admin_client_finds_a_group_under_a_producers_client_id() {
    admin_client_finds_a_group(DEFAULT_ID);
}

/// What librdkafka and kafka-python 3 are told about the same write.
fn answers(sim: &mut Sim, scans: PartitionId, write: &ProduceRequest) -> [ErrorCode; 2] {
    [LIBRDKAFKA, "kafka-python 3.0.12"].map(|software| {
        let connection = sim.open_as(sim.leader(scans).unwrap(), software);
        let pending = sim.begin_on(&connection, write, 9);
        sim.receipt(&pending).unwrap_err()
    })
}

#[test]
fn kafka_python_3_is_stopped_by_a_write_to_a_transaction_that_has_timed_out() {
    let (mut sim, mut truck) = under_way();
    sim.run_for(seconds(30));

    let write = truck.write_request(&sim, "too late");

    let due = [ErrorCode::InvalidProducerEpoch, ErrorCode::ProducerFenced];
    assert_eq!(answers(&mut sim, truck.scans, &write), due);
}

#[test]
fn kafka_python_3_is_stopped_by_a_gap_in_its_sequence_only_in_a_transaction() {
    let (mut sim, mut truck) = under_way();
    let mut van = sim.sender(truck.scans);
    sim.write(&van.pack("first"));
    sim.run_for(seconds(11));
    truck.write_request(&sim, "lost");
    van.pack("lost");

    let transactional = truck.write_request(&sim, "third");
    let batch = van.pack("third").batch;
    let idempotent = requests::produce(&[(&sim.target(truck.scans), &batch)], seconds(10));

    let gap = ErrorCode::OutOfOrderSequenceNumber;
    assert_eq!(answers(&mut sim, truck.scans, &transactional), [gap, ErrorCode::InvalidTxnState]);
    assert_eq!(answers(&mut sim, truck.scans, &idempotent), [gap, gap]);
}

#[test]
fn kafka_python_3_is_stopped_by_a_partition_that_has_forgotten_its_producer() {
    let (mut sim, scans, _) = three_replicas_in(quick_expiry(50));
    let mut truck = Truck::new(&mut sim, "truck", Protocol::V1, scans);
    // Outside a transaction, since a marker would be sent again and bring the producer back.
    let ProducerIdentity { id, epoch } = truck.identity;
    let builder = Builder::new().producer(Stamp { id, epoch, sequence: Some(truck.sequence) });
    let batch = builder.record(sim.true_wall_time(), None, Some(b"first")).finish();
    sim.write(&Parcel { batch, ..Parcel::plain(scans, "") });
    truck.sequence = truck.sequence.plus(1);
    expire_and_lose_pages(&mut sim, scans);
    let write = truck.write_request(&sim, "second");

    let last = (0..60).find_map(|_| {
        sim.run_for(millis(500));
        truck.begin(&mut sim);
        sim.leader(scans)?;
        Some(answers(&mut sim, scans, &write)).filter(|it| !it.iter().any(|it| it.is_retriable()))
    });

    assert_eq!(last, Some([ErrorCode::UnknownProducerId, ErrorCode::InvalidTxnState]));
}
