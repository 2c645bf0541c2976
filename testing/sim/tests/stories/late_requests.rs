//! In transactions v1, a request that arrives late on a connection that its producer has given up
//! does nothing to the next transaction. A producer that still uses such a connection goes on.

mod abandoned;
mod closures;
mod joins;
mod operators;
mod plain_use;
mod proxied;

use std::time::Duration;

use hawser_model::ProducerIdentity;
use hawser_model::metadata::Topic;
use hawser_protocol::batch::Outcome::{self, Abort, Commit};
use hawser_protocol::kafka::ErrorCode::NetworkException;
use hawser_protocol::kafka::messages::{
    EndTxnRequest, FindCoordinatorRequest, HeartbeatRequest, MetadataRequest, ProduceRequest,
    TxnOffsetCommitRequest,
};
use hawser_protocol::peer::transaction::Protocol;
use hawser_sim::clients::requests::LIBRDKAFKA;
use hawser_sim::story::Connection;

use crate::groups::{coordinate, fetch_offset};
use crate::stage::*;
use crate::transactions::{Truck, result, truck};

/// The newest version of EndTxn and AddPartitionsToTxn that KafkaJS sends.
const KAFKAJS: i16 = 1;

/// The newest version of TxnOffsetCommit that kafka-python 2 sends.
const KAFKA_PYTHON_2: i16 = 2;

fn connect(sim: &mut Sim, partition: PartitionId) -> Connection {
    connect_to(sim, sim.leader(partition).unwrap())
}

/// A connection that has been used for metadata, as those of most clients have.
fn connect_to(sim: &mut Sim, node: NodeId) -> Connection {
    let connection = sim.open(node);
    sim.request_on(&connection, &MetadataRequest::default(), 9).unwrap();
    connection
}

pub fn connect_librdkafka(sim: &mut Sim, partition: PartitionId) -> Connection {
    sim.open_as(sim.leader(partition).unwrap(), LIBRDKAFKA)
}

pub fn write(sim: &mut Sim, on: &Connection, request: &ProduceRequest) -> Result<u64, ErrorCode> {
    let pending = sim.begin_on(on, request, 9);
    sim.receipt(&pending)
}

fn commit(sim: &mut Sim, on: &Connection, it: &TxnOffsetCommitRequest) -> Result<(), ErrorCode> {
    result(sim.request_on(on, it, 3)?.topics[0].partitions[0].error_code)
}

/// Another broker leads the partition while `meanwhile` happens, and then the first one again.
pub fn lead_elsewhere(sim: &mut Sim, partition: PartitionId, meanwhile: impl FnOnce(&mut Sim)) {
    let first = sim.leader(partition).unwrap();
    let hand_over = |sim: &mut Sim, to: NodeId| {
        let mut brokers = [A, B, C];
        brokers.sort_by_key(|it| *it != to);
        reassign(sim, partition, brokers);
        _ = sim.operate(Operation::ElectPreferred(partition));
        sim.run_until(|sim| sim.leader(partition) == Some(to));
        sim.run_for(millis(500));
    };
    hand_over(sim, if first == A { B } else { A });
    meanwhile(sim);
    hand_over(sim, first);
}

/// A truck whose first transaction is open, with one record.
pub fn under_way() -> (Sim, Truck) {
    let (mut sim, mut truck) = truck(Protocol::V1);
    truck.begin(&mut sim);
    truck.write(&mut sim, "first").unwrap();
    (sim, truck)
}

#[test]
fn a_late_end_does_not_end_the_next_transaction() {
    for (outcome, changes_coordinator) in [(Commit, false), (Abort, false), (Commit, true)] {
        let (mut sim, mut truck) = under_way();
        let (abandoned, late) = (connect(&mut sim, truck.log), truck.end_request(outcome));
        let log = truck.log;
        let mut go_on = |sim: &mut Sim| {
            truck.end(sim, outcome).unwrap();
            truck.begin(sim);
            truck.write(sim, "half of the second").unwrap();
        };
        match changes_coordinator {
            true => lead_elsewhere(&mut sim, log, go_on),
            false => go_on(&mut sim),
        }

        assert_eq!(sim.request_on(&abandoned, &late, 3).err(), Some(NetworkException));
        assert_eq!(truck.bounds(&mut sim), [2, 3]);
    }
}

#[test]
fn a_late_end_is_kept_out_although_its_producer_went_back_to_an_older_connection() {
    let (mut sim, mut truck) = under_way();
    let [older, abandoned] = [(); 2].map(|()| connect(&mut sim, truck.log));
    let end = truck.end_request(Commit);
    assert_eq!(sim.request_on(&older, &end, 3).unwrap().error_code, 0);
    truck.begin(&mut sim);
    truck.write(&mut sim, "half of the second").unwrap();

    assert_eq!(sim.request_on(&abandoned, &end, 3).err(), Some(NetworkException));
    assert_eq!(sim.request_on(&older, &truck.end_request(Abort), 3).unwrap().error_code, 0);
}

#[test]
fn a_client_that_never_repeats_an_end_commits_at_a_new_coordinator_that_it_was_connected_to() {
    for has_looked_up in [false, true] {
        let (mut sim, truck) = under_way();
        let heir = if sim.leader(truck.log) == Some(A) { B } else { A };
        let kept = sim.open(heir);
        sim.request_on(&kept, &MetadataRequest::default(), 6).unwrap();
        if has_looked_up {
            let lookup = FindCoordinatorRequest::default().with_key_type(1);
            sim.request_on(&kept, &lookup.with_key("truck".into()), 2).unwrap();
        }
        lead_elsewhere(&mut sim, truck.log, |sim| {
            // Like a stock client, the story opens a connection again if it has been closed meanwhile.
            let ended = sim.request_on(&kept, &truck.end_request(Commit), KAFKAJS);
            assert_eq!(ended.map(|it| it.error_code), Ok(0), "the only try to commit is refused");
        });
    }
}

#[test]
fn a_client_that_never_repeats_an_end_commits_where_it_had_only_looked_its_group_up() {
    for has_asked_for_metadata in [false, true] {
        let (mut sim, truck) = under_way();
        let heir = if sim.leader(truck.log) == Some(A) { B } else { A };
        let kept = sim.open(heir);
        if has_asked_for_metadata {
            sim.request_on(&kept, &MetadataRequest::default(), 6).unwrap();
        }
        sim.request_on(&kept, &FindCoordinatorRequest::default(), 2).unwrap();
        lead_elsewhere(&mut sim, truck.log, |sim| {
            let ended = sim.request_on(&kept, &truck.end_request(Commit), KAFKAJS);
            assert_eq!(ended.map(|it| it.error_code), Ok(0), "the only try to commit is refused");
        });
    }
}

#[test]
fn a_new_coordinator_closes_no_connection_that_a_write_could_cross() {
    let (mut sim, truck) = under_way();
    let heir = if sim.leader(truck.log) == Some(A) { B } else { A };
    let [producer, consumer] = [(); 2].map(|()| sim.open(heir));
    sim.request_on(&consumer, &HeartbeatRequest::default(), 3).unwrap();
    for connection in [&producer, &consumer] {
        sim.request_on(connection, &MetadataRequest::default(), 6).unwrap();
        sim.request_on(connection, &FindCoordinatorRequest::default(), 2).unwrap();
    }
    lead_elsewhere(&mut sim, truck.log, |sim| {
        assert!(sim.is_open(&producer) && sim.is_open(&consumer))
    });
}

#[test]
fn a_late_add_opens_no_transaction_that_would_time_out_and_fence_its_producer() {
    let (mut sim, mut truck) = under_way();
    coordinate(&mut sim, Topic::GROUPS);
    let [one, other] = [(); 2].map(|()| connect(&mut sim, truck.log));
    let (partitions, offsets) = (truck.add_request(&sim), truck.add_offsets_request());
    truck.end(&mut sim, Commit).unwrap();

    assert_eq!(sim.request_on(&one, &partitions, 3).err(), Some(NetworkException));
    assert_eq!(sim.request_on(&other, &offsets, 3).err(), Some(NetworkException));
    sim.run_for(seconds(25));
    truck.begin(&mut sim);
}

#[test]
fn a_late_first_try_to_initialise_does_not_fence_its_own_producer() {
    let (mut sim, first) = truck(Protocol::V1);
    let abandoned = connect(&mut sim, first.log);
    let second = Truck::new(&mut sim, "truck", Protocol::V1, first.scans);

    let late = Truck::init_request("truck");
    let refused = sim.request_on(&abandoned, &late, 5).unwrap();
    assert_eq!(result(refused.error_code), Err(ErrorCode::ConcurrentTransactions));
    sim.abandon(&abandoned, &late, 5, millis(10));
    sim.run_for(seconds(1));
    second.begin(&mut sim);
}

#[test]
fn a_late_write_of_an_aborted_transaction_is_not_part_of_the_next() {
    for changes_leader in [false, true] {
        let (mut sim, mut truck) = under_way();
        let abandoned = connect_librdkafka(&mut sim, truck.scans);
        let late = Truck { ..truck }.write_request(&sim, "aborted");
        let scans = truck.scans;
        let mut go_on = |sim: &mut Sim| {
            truck.end(sim, Abort).unwrap();
            truck.begin(sim);
        };
        match changes_leader {
            true => lead_elsewhere(&mut sim, scans, go_on),
            false => go_on(&mut sim),
        }

        assert_eq!(write(&mut sim, &abandoned, &late), Err(NetworkException));
        assert_eq!(truck.write(&mut sim, "second"), Ok(2));
    }
}

#[test]
fn a_producer_that_keeps_its_connection_through_an_abort_repeats_only_its_first_write() {
    let (mut sim, mut truck) = under_way();
    let kept = connect_librdkafka(&mut sim, truck.scans);
    truck.end(&mut sim, Abort).unwrap();
    truck.begin(&mut sim);

    let writes = ["a", "b", "c"].map(|value| truck.write_request(&sim, value));
    let results = [0, 0, 1, 2].map(|number| write(&mut sim, &kept, &writes[number]));
    assert_eq!(results, [Err(NetworkException), Ok(2), Ok(3), Ok(4)]);
}

#[test]
fn a_producer_that_takes_turns_on_two_connections_is_not_refused_for_good() {
    let (mut sim, mut truck) = under_way();
    let pool = [(); 2].map(|()| connect_librdkafka(&mut sim, truck.scans));
    truck.end(&mut sim, Abort).unwrap();
    truck.begin(&mut sim);

    let request = truck.write_request(&sim, "second");
    let results = [0, 1, 0].map(|turn| write(&mut sim, &pool[turn], &request));
    assert_eq!(results, [Err(NetworkException), Err(NetworkException), Ok(2)]);
}

#[test]
fn late_offsets_neither_go_back_nor_commit_with_the_next_transaction() {
    for (outcome, changes_coordinator) in [(Commit, false), (Abort, false), (Commit, true)] {
        let (mut sim, mut truck) = under_way();
        let (offsets, scans) = (coordinate(&mut sim, Topic::GROUPS), truck.scans);
        let (abandoned, late) = (connect(&mut sim, offsets), truck.offset_request(&sim, 73));
        let mut go_on = |sim: &mut Sim| {
            for (offset, outcome) in [(73, Some(outcome)), (101, None)] {
                let [control, group] = [truck.log, offsets].map(|it| connect(sim, it));
                let added = sim.request_on(&control, &truck.add_offsets_request(), 3);
                assert_eq!(added.unwrap().error_code, 0);
                if outcome != Some(Abort) {
                    let request = truck.offset_request(sim, offset);
                    commit(sim, &group, &request).unwrap();
                }
                outcome.into_iter().for_each(|it| truck.end(sim, it).unwrap());
            }
        };
        match changes_coordinator {
            true => lead_elsewhere(&mut sim, offsets, go_on),
            false => go_on(&mut sim),
        }

        assert_eq!(commit(&mut sim, &abandoned, &late), Err(NetworkException));
        truck.end(&mut sim, Commit).unwrap();
        sim.run_for(seconds(1));
        let coordinator = sim.leader(offsets).unwrap();
        assert_eq!(fetch_offset(&mut sim, coordinator, scans), Ok(101));
    }
}

/// A client that gives no name, with one connection to each of its coordinators.
struct Unnamed {
    sim: Sim,
    truck: Truck,
    control: Connection,
    group: Connection,
    /// Of TxnOffsetCommit.
    version: i16,
}

impl Unnamed {
    fn new(version: i16) -> Self {
        let (mut sim, truck) = under_way();
        let offsets = coordinate(&mut sim, Topic::GROUPS);
        let [control, group] = [truck.log, offsets].map(|it| connect(&mut sim, it));
        Self { sim, truck, control, group, version }
    }

    fn add_offsets(&mut self) {
        let added = self.sim.request_on(&self.control, &self.truck.add_offsets_request(), 3);
        assert_eq!(added.unwrap().error_code, 0);
    }

    fn send_offset(&mut self, offset: i64) -> Result<(), ErrorCode> {
        self.add_offsets();
        let request = self.truck.offset_request(&self.sim, offset);
        self.send(&request)
    }

    fn send(&mut self, request: &TxnOffsetCommitRequest) -> Result<(), ErrorCode> {
        let answer = self.sim.request_on(&self.group, request, self.version)?;
        result(answer.topics[0].partitions[0].error_code)
    }

    /// The story would open a closed connection again, which a late request cannot.
    fn is_late_offset_kept_out(&mut self) -> bool {
        self.add_offsets();
        let late = self.truck.offset_request(&self.sim, 73);
        !self.sim.is_open(&self.group) || self.send(&late) == Err(NetworkException)
    }

    fn end(&mut self, outcome: Outcome) {
        let ended = self.sim.request_on(&self.control, &self.truck.end_request(outcome), 3);
        assert_eq!(ended.unwrap().error_code, 0);
    }
}

#[test]
fn a_client_that_never_repeats_its_offsets_sends_them_after_an_abort() {
    let mut client = Unnamed::new(KAFKA_PYTHON_2);
    for (sends, outcome) in [(1, Abort), (2, Abort), (1, Commit), (1, Abort), (1, Commit)] {
        for _ in 0..sends {
            assert_eq!(client.send_offset(73), Ok(()), "the only try to send offsets is refused");
        }
        client.end(outcome);
    }
}

#[test]
fn late_offsets_are_kept_out_although_earlier_ones_were_answered_on_their_connection() {
    let ends_before: fn(&mut Unnamed) = |client| client.end(Commit);
    let moves: fn(&mut Unnamed) = |client| {
        lead_elsewhere(&mut client.sim, client.truck.log, |_| {});
        client.control = connect(&mut client.sim, client.truck.log);
    };
    let stories = [|_: &mut Unnamed| {}, ends_before, moves];
    for (meanwhile, version) in stories.into_iter().flat_map(|it| [(it, KAFKA_PYTHON_2), (it, 3)]) {
        let mut client = Unnamed::new(version);
        client.send_offset(72).unwrap();
        meanwhile(&mut client);
        client.add_offsets();
        client.end(Abort);

        assert!(client.is_late_offset_kept_out());
    }
}

#[test]
fn late_offsets_are_kept_out_although_a_newer_client_added_their_group_only_once() {
    let mut client = Unnamed::new(3);
    client.send_offset(72).unwrap();
    client.end(Abort);

    assert!(client.is_late_offset_kept_out());
}

#[test]
fn the_late_retry_of_offsets_that_were_refused_in_part_is_kept_out() {
    for version in [KAFKA_PYTHON_2, 3] {
        let mut client = Unnamed::new(version);
        client.add_offsets();
        let mut request = client.truck.offset_request(&client.sim, 73);
        let unknown = request.topics[0].partitions[0].clone().with_partition_index(1);
        request.topics[0].partitions.push(unknown);
        client.send(&request).unwrap();
        client.end(Abort);

        assert!(client.is_late_offset_kept_out());
    }
}

#[test]
fn librdkafkas_late_copy_of_offsets_that_were_answered_is_kept_out() {
    for version in [KAFKA_PYTHON_2, 3] {
        let mut client = Unnamed::new(version);
        let offsets = coordinate(&mut client.sim, Topic::GROUPS);
        client.group = connect_librdkafka(&mut client.sim, offsets);
        client.send_offset(73).unwrap();
        client.end(Abort);

        assert_eq!(client.send_offset(73), Err(NetworkException));
    }
}

#[test]
fn a_late_end_is_kept_out_by_a_broker_that_has_only_since_become_the_coordinator() {
    end_late_at_the_next_coordinator(|sim, on, end| _ = sim.request_on(on, end, 3));
}

#[test]
fn a_late_end_of_an_old_version_is_kept_out_by_a_broker_that_has_since_become_the_coordinator() {
    end_late_at_the_next_coordinator(|sim, on, end| _ = sim.request_on(on, end, KAFKAJS));
    end_late_at_the_next_coordinator(|sim, on, end| {
        sim.abandon(on, end, KAFKAJS, millis(10));
        sim.run_for(seconds(1));
    });
}

fn end_late_at_the_next_coordinator(send: fn(&mut Sim, &Connection, &EndTxnRequest)) {
    let (mut sim, mut truck) = under_way();
    let heir = if sim.leader(truck.log) == Some(A) { B } else { A };
    let (abandoned, late) = (connect_to(&mut sim, heir), truck.end_request(Commit));
    truck.end(&mut sim, Commit).unwrap();
    truck.begin(&mut sim);
    truck.write(&mut sim, "half of the second").unwrap();

    lead_elsewhere(&mut sim, truck.log, |sim| send(sim, &abandoned, &late));

    assert_eq!(truck.bounds(&mut sim), [2, 3], "half of the second transaction is committed");
}

// A known bug: journal/bugs/late-end-passes-for-a-timely-one.md
#[test]
#[should_panic(expected = "half of the second transaction is committed")]
fn a_late_end_is_kept_out_although_its_handshake_was_delayed_with_it() {
    let (mut sim, mut truck) = under_way();
    let (kept, end) = (connect(&mut sim, truck.log), truck.end_request(Commit));
    assert_eq!(sim.request_on(&kept, &end, 3).unwrap().error_code, 0);
    assert!(sim.request_on(&kept, &truck.add_request(&sim), 3).is_ok());
    truck.write(&mut sim, "half of the second").unwrap();

    // All that the broker sees of the first try is a new connection that begins with it.
    _ = sim.request(sim.leader(truck.log).unwrap(), &end, 3);

    assert_eq!(truck.bounds(&mut sim), [2, 3], "half of the second transaction is committed");
}

#[test]
fn a_late_write_is_kept_out_although_it_was_sent_twice_on_its_connection() {
    for software in ["", LIBRDKAFKA] {
        write_late_twice(software, Duration::ZERO);
    }
}

#[test]
fn a_late_write_is_kept_out_although_its_two_copies_arrive_far_apart() {
    for software in ["", "sarama", "librdkafka 1.9.2", "rdkafka-ruby 2.0.0-librdkafka-1.8.2"] {
        write_late_twice(software, millis(200));
    }
}

#[test]
fn a_late_write_is_kept_out_although_librdkafka_was_set_to_keep_its_connection_after_a_timeout() {
    for software in [LIBRDKAFKA, "rdkafka-ruby 0.14.0-librdkafka-2.2.0"] {
        write_late_twice(software, millis(200));
    }
}

fn write_late_twice(software: &'static str, apart: Duration) {
    let (mut sim, mut truck) = under_way();
    let abandoned = sim.open_as(sim.leader(truck.scans).unwrap(), software);
    let late = Truck { ..truck }.write_request(&sim, "aborted");
    let control = sim.open_as(sim.leader(truck.log).unwrap(), software);
    let ended = sim.request_on(&control, &truck.end_request(Abort), 1).unwrap();
    if ended.error_code != 0 {
        assert_eq!(result(ended.error_code), Err(ErrorCode::InvalidProducerIdMapping));
        let renewal = Truck::init_request("truck")
            .with_producer_id(truck.identity.id.to_wire().into())
            .with_producer_epoch(truck.identity.epoch.to_wire());
        let granted = sim.request_on(&control, &renewal, 4).unwrap();
        truck.identity =
            ProducerIdentity::from_wire(*granted.producer_id, granted.producer_epoch).unwrap();
    }
    truck.begin(&mut sim);

    sim.begin_on(&abandoned, &late, 9);
    sim.run_for(apart);
    // The story would open a closed connection again, which a late copy cannot.
    if sim.is_open(&abandoned) {
        sim.begin_on(&abandoned, &late, 9);
    }
    sim.run_for(apart);

    assert_eq!(truck.bounds(&mut sim), [2, 2], "the aborted write is in the next transaction");
}

#[test]
fn a_connection_that_is_old_enough_to_have_timed_out_is_closed_and_not_asked_to_repeat() {
    let (mut sim, mut truck) = truck(Protocol::V1);
    let abandoned = connect_librdkafka(&mut sim, truck.scans);
    sim.run_for(seconds(20));
    truck.begin(&mut sim);
    let late = Truck { ..truck }.write_request(&sim, "aborted");
    truck.end(&mut sim, Abort).unwrap();
    truck.begin(&mut sim);

    assert_eq!(write(&mut sim, &abandoned, &late), Err(NetworkException));
    assert_eq!(truck.write(&mut sim, "second"), Ok(1));
}

#[test]
fn late_offsets_are_kept_out_although_they_were_sent_twice_on_their_connection() {
    commit_late_twice(Duration::ZERO);
}

#[test]
fn late_offsets_are_kept_out_although_their_two_copies_arrive_far_apart() {
    commit_late_twice(millis(200));
}

fn commit_late_twice(apart: Duration) {
    let (mut sim, mut truck) = under_way();
    let offsets = coordinate(&mut sim, Topic::GROUPS);
    let (abandoned, late) = (connect(&mut sim, offsets), truck.offset_request(&sim, 73));
    for outcome in [Some(Abort), None] {
        let control = connect(&mut sim, truck.log);
        assert_eq!(
            sim.request_on(&control, &truck.add_offsets_request(), 3).unwrap().error_code,
            0
        );
        outcome.into_iter().for_each(|it| truck.end(&mut sim, it).unwrap());
    }

    sim.begin_on(&abandoned, &late, 3);
    sim.run_for(apart);
    if sim.is_open(&abandoned) {
        sim.begin_on(&abandoned, &late, 3);
    }
    sim.run_for(seconds(1));
    truck.end(&mut sim, Commit).unwrap();
    sim.run_for(seconds(1));

    let coordinator = sim.leader(offsets).unwrap();
    let offset = fetch_offset(&mut sim, coordinator, truck.scans);
    assert_eq!(offset, Ok(-1), "the aborted offset is committed");
}

#[test]
fn a_client_that_never_repeats_an_end_commits_at_a_coordinator_that_has_returned() {
    let (mut sim, truck) = under_way();
    let kept = connect(&mut sim, truck.log);
    sim.request_on(&kept, &truck.add_request(&sim), KAFKAJS).unwrap();
    lead_elsewhere(&mut sim, truck.log, |_| {});

    // Like a stock client, the story opens a connection again if it has been closed meanwhile.
    let ended = sim.request_on(&kept, &truck.end_request(Commit), KAFKAJS);
    assert_eq!(ended.map(|it| it.error_code), Ok(0), "the only try to commit is refused");
}

#[test]
fn late_copies_of_an_abort_and_of_its_renewal_leave_the_next_transaction_alone() {
    for steps_before in 0..4 {
        let (mut sim, mut truck) = under_way();
        let [first, second, control] = [(); 3].map(|()| connect_librdkafka(&mut sim, truck.log));
        let abort = truck.end_request(Abort);
        let renewal = Truck::init_request("truck")
            .with_producer_id(truck.identity.id.to_wire().into())
            .with_producer_epoch(truck.identity.epoch.to_wire());
        let ended = sim.request_on(&control, &abort, 1).unwrap();
        assert_eq!(result(ended.error_code), Err(ErrorCode::InvalidProducerIdMapping));
        let granted = sim.request_on(&control, &renewal, 4).unwrap();
        truck.identity =
            ProducerIdentity::from_wire(*granted.producer_id, granted.producer_epoch).unwrap();
        truck.sequence = Default::default();

        for step in 0..4 {
            if step == steps_before {
                _ = sim.request_on(&first, &abort, 1);
                _ = sim.request_on(&second, &renewal, 4);
            }
            match step {
                0 => truck.begin(&mut sim),
                1 => assert_eq!(truck.write(&mut sim, "second"), Ok(2)),
                2 => truck.end(&mut sim, Commit).unwrap(),
                _ => sim.run_for(seconds(1)),
            }
        }

        assert_eq!(truck.bounds(&mut sim), [4, 4]);
        truck.begin(&mut sim);
    }
}

#[test]
fn a_transaction_stores_no_batch_ahead_of_those_that_have_yet_to_reach_the_next_leader() {
    let (mut sim, mut truck) = crate::transactions::truck_with(Protocol::V1, &[]);
    lead_elsewhere(&mut sim, truck.scans, |sim| {
        sim.run_for(seconds(11));
        truck.begin(sim);
        let leader = sim.leader(truck.scans).unwrap();
        let [first, second, third] = ["1", "2", "3"].map(|it| truck.write_request(sim, it));
        // Each comes on a connection of its own, so none inherits an error.
        let mut write = |request| {
            let pending = sim.begin(leader, request, 7);
            sim.receipt(&pending)
        };
        assert_eq!(
            [&second, &third, &third].map(&mut write),
            [Err(ErrorCode::OutOfOrderSequenceNumber); 3]
        );
        assert_eq!([&first, &second, &third].map(write), [0, 1, 2].map(Ok));
        truck.end(sim, Commit).unwrap();
    });
}
