//! KafkaJS can lose and double records when it retries a `send`, so a sound broker does not make it.

mod moves;
mod wholes;

use hawser_model::metadata::Topic;
use hawser_protocol::batch::Outcome::{self, Abort, Commit};
use hawser_protocol::batch::{Builder, Stamp};
use hawser_protocol::kafka::messages::{MetadataRequest, ProduceRequest};
use hawser_protocol::peer::transaction::Protocol;
use hawser_sim::clients::requests;
use hawser_sim::story::Connection;

use crate::groups::coordinate;
use crate::retries::{outlast_expiry, producers_in_memory, quick_expiry};
use crate::stage::*;
use crate::transactions::{Truck, truck};

const PRODUCE_VERSION: i16 = 7;

#[test]
fn its_first_write_after_an_abort_is_taken() {
    let (mut sim, mut truck) = truck(Protocol::V1);
    let kept = sim.open(sim.leader(truck.scans).unwrap());
    let write_and_abort = |value| {
        truck.begin(&mut sim);
        let request = truck.write_request(&sim, value);
        // Like a stock client, the story opens a connection again if it has been closed meanwhile.
        let pending = sim.begin_on(&kept, &request, PRODUCE_VERSION);
        let offset = sim.receipt(&pending);
        truck.end(&mut sim, Abort).unwrap();
        sim.run_for(millis(100));
        offset
    };

    assert_eq!(["first", "second"].map(write_and_abort), [Ok(0), Ok(2)]);
}

fn lead_at(sim: &mut Sim, partition: PartitionId, node: NodeId) {
    let mut brokers = [A, B, C];
    brokers.sort_by_key(|it| *it != node);
    reassign(sim, partition, brokers);
    _ = sim.operate(Operation::ElectPreferred(partition));
    sim.run_until(|sim| sim.leader(partition) == Some(node));
    sim.run_for(millis(300));
}

/// Its coordinator leads its partition too.
fn truck_of_one_broker() -> (Sim, Truck, NodeId) {
    let (mut sim, truck) = truck(Protocol::V1);
    let coordinator = sim.leader(truck.log).unwrap();
    lead_at(&mut sim, truck.scans, coordinator);
    (sim, truck, coordinator)
}

/// A retry would send its record to another partition.
fn without_key(sim: &Sim, truck: &mut Truck, value: &str) -> ProduceRequest {
    let (identity, sequence) = (truck.identity, Some(truck.sequence));
    let batch =
        Builder::new().transactional(Stamp { id: identity.id, epoch: identity.epoch, sequence });
    let batch = batch.record(sim.true_wall_time(), None, Some(value.as_bytes())).finish();
    let keyless = requests::produce(&[(&sim.target(truck.scans), &batch)], seconds(10));
    truck.write_request(sim, value).with_topic_data(keyless.topic_data)
}

fn send(sim: &mut Sim, on: &Connection, truck: &mut Truck, value: &str) -> Result<u64, ErrorCode> {
    let pending = sim.begin_on(on, &without_key(sim, truck, value), PRODUCE_VERSION);
    sim.receipt(&pending)
}

/// The send fails for good, with no closure that would make KafkaJS retry it. It is taken once the
/// application has aborted and begun anew.
fn send_in_second_transaction(sim: &mut Sim, on: &Connection, truck: &mut Truck) -> u64 {
    assert_eq!(send(sim, on, &mut Truck { ..*truck }, "doubted"), Err(ErrorCode::InvalidTxnState));
    assert!(sim.is_open(on), "another send may cross the closure");
    truck.end(sim, Abort).unwrap();
    truck.begin(sim);
    send(sim, on, truck, "again").unwrap()
}

#[test]
fn the_connection_that_brought_its_abort_stays_open() {
    let (mut sim, mut truck, coordinator) = truck_of_one_broker();
    truck.begin(&mut sim);
    let (kept, request) = (sim.open(coordinator), truck.write_request(&sim, "aborted"));
    let pending = sim.begin_on(&kept, &request, PRODUCE_VERSION);
    sim.receipt(&pending).unwrap();

    assert_eq!(sim.request_on(&kept, &truck.end_request(Abort), 1).unwrap().error_code, 0);
    sim.run_for(millis(100));

    assert!(sim.is_open(&kept), "its next request may cross the closure");
    sim.request_on(&kept, &truck.add_request(&sim), 1).unwrap();
    assert_eq!(send(&mut sim, &kept, &mut truck, "second"), Ok(2));
}

#[test]
fn the_connection_that_brought_its_abort_forces_no_retry_after_the_coordinator_has_moved() {
    let (mut sim, mut truck, coordinator) = truck_of_one_broker();
    let kept = sim.open(coordinator);
    sim.request_on(&kept, &truck.add_request(&sim), 1).unwrap();
    sim.request_on(&kept, &truck.end_request(Abort), 1).unwrap();
    lead_at(&mut sim, truck.log, if coordinator == A { B } else { A });
    truck.begin(&mut sim);

    assert_eq!(send_in_second_transaction(&mut sim, &kept, &mut truck), 2);
}

#[test]
fn a_write_that_came_ahead_of_the_next_transactions_first_request_is_not_part_of_it() {
    let (mut sim, mut truck, coordinator) = truck_of_one_broker();
    let kept = sim.open(coordinator);
    sim.request_on(&kept, &truck.add_request(&sim), 1).unwrap();
    sim.request_on(&kept, &truck.end_request(Abort), 1).unwrap();
    truck.begin(&mut sim);

    sim.begin_on(&kept, &truck.write_request(&sim, "aborted"), PRODUCE_VERSION);
    sim.begin_on(&kept, &truck.add_request(&sim), 1);
    sim.run_for(seconds(1));

    assert_eq!(truck.bounds(&mut sim), [1, 1], "the aborted write is in the next transaction");
}

#[test]
fn a_new_leader_forces_no_retry_and_takes_no_late_write() {
    for first in [Commit, Abort] {
        let (mut sim, mut truck) = truck(Protocol::V1);
        let heir = if sim.leader(truck.scans) == Some(A) { B } else { A };
        let [abandoned, kept] = [(); 2].map(|()| sim.open(heir));
        for outcome in [first, Commit] {
            truck.begin(&mut sim);
            truck.write(&mut sim, "earlier").unwrap();
            truck.end(&mut sim, outcome).unwrap();
        }
        truck.begin(&mut sim);
        lead_at(&mut sim, truck.scans, heir);

        if first == Abort {
            let late = Truck { ..truck }.write_request(&sim, "aborted");
            sim.abandon(&abandoned, &late, PRODUCE_VERSION, millis(10));
            sim.run_for(seconds(1));
            assert_eq!(send_in_second_transaction(&mut sim, &kept, &mut truck), 5);
        } else {
            assert_eq!(send(&mut sim, &kept, &mut truck, "third"), Ok(4));
        }
    }
}

/// Its first transaction has added the partition, and has been aborted before any write came.
fn after_an_empty_abort() -> (Sim, Truck, Connection) {
    let (mut sim, mut truck) = truck(Protocol::V1);
    let kept = sim.open(sim.leader(truck.scans).unwrap());
    truck.begin(&mut sim);
    truck.end(&mut sim, Abort).unwrap();
    truck.begin(&mut sim);
    (sim, truck, kept)
}

#[test]
fn its_first_write_after_an_abort_that_wrote_nothing_is_not_made_to_retry() {
    let (mut sim, mut truck, kept) = after_an_empty_abort();
    assert_eq!(send_in_second_transaction(&mut sim, &kept, &mut truck), 2);
}

#[test]
fn a_leader_that_has_returned_takes_its_write_if_it_has_been_idle() {
    let (mut sim, mut truck, _) = after_an_empty_abort();
    let kept = sim.open(sim.leader(truck.scans).unwrap());
    send(&mut sim, &kept, &mut truck, "first").unwrap();
    truck.end(&mut sim, Commit).unwrap();
    sim.run_for(millis(100));
    crate::late_requests::lead_elsewhere(&mut sim, truck.scans, |_| {});

    truck.begin(&mut sim);
    assert_eq!(send(&mut sim, &kept, &mut truck, "second"), Ok(3));
}

#[test]
fn a_write_that_has_timed_out_on_an_open_connection_is_known_by_the_one_behind_it() {
    for asks_for_metadata in [false, true] {
        let (mut sim, truck, kept) = after_an_empty_abort();
        for value in ["aborted", "second"] {
            sim.begin_on(&kept, &Truck { ..truck }.write_request(&sim, value), PRODUCE_VERSION);
            if asks_for_metadata {
                sim.begin_on(&kept, &MetadataRequest::default(), 6);
            }
        }
        sim.run_for(seconds(1));

        assert_eq!(truck.bounds(&mut sim), [1, 1], "the aborted write is in the next transaction");
    }
}

#[test]
fn a_standby_takes_over_on_a_connection_that_is_older_than_the_running_producers() {
    let (mut sim, first) = truck(Protocol::V1);
    let [abandoned, standby] = [(); 2].map(|()| sim.open(sim.leader(first.log).unwrap()));
    let (running, init) =
        (Truck::new(&mut sim, "truck", Protocol::V1, first.scans), Truck::init_request("truck"));

    sim.abandon(&abandoned, &init, 1, millis(10));
    sim.run_for(seconds(1));
    let refused = sim.request_on(&standby, &init, 1).unwrap();
    // Its backoff.
    sim.run_for(millis(300));
    let granted = sim.request_on(&standby, &init, 1).unwrap();

    assert_eq!(refused.error_code, ErrorCode::ConcurrentTransactions.code(), "it retries this one");
    assert_eq!(granted.producer_epoch, running.identity.epoch.to_wire() + 1);
}

/// Its offsets time out, and arrive only once it has opened the connection for their retry.
#[test]
fn the_retry_of_its_offsets_is_taken_behind_the_first_try_but_other_offsets_are_not() {
    for (second, code) in [(73, 0), (72, ErrorCode::InvalidTxnState.code())] {
        let (mut sim, truck) = truck(Protocol::V1);
        let offsets = coordinate(&mut sim, Topic::GROUPS);
        truck.begin(&mut sim);
        sim.request(sim.leader(truck.log).unwrap(), &truck.add_offsets_request(), 1).unwrap();
        let connections = [(); 2].map(|()| {
            let connection = sim.open(sim.leader(offsets).unwrap());
            sim.run_for(millis(10));
            sim.request_on(&connection, &MetadataRequest::default(), 6).unwrap();
            connection
        });

        let codes = Vec::from_iter(connections.iter().zip([73, second]).map(|(on, offset)| {
            let request = truck.offset_request(&sim, offset);
            sim.request_on(on, &request, 1).unwrap().topics[0].partitions[0].error_code
        }));

        assert_eq!(codes, [0, code]);
    }
}

#[test]
fn a_new_group_coordinator_takes_offsets_that_follow_their_transactions_records() {
    let (mut sim, mut truck) = truck(Protocol::V1);
    let offsets = coordinate(&mut sim, Topic::GROUPS);
    let heir = if sim.leader(offsets) == Some(A) { B } else { A };
    lead_at(&mut sim, truck.scans, heir);
    let kept = sim.open(heir);
    truck.begin(&mut sim);
    send(&mut sim, &kept, &mut truck, "first").unwrap();

    lead_at(&mut sim, offsets, heir);

    assert!(sim.is_open(&kept), "a write may cross the closure");
    sim.request(sim.leader(truck.log).unwrap(), &truck.add_offsets_request(), 1).unwrap();
    let stored = sim.request_on(&kept, &truck.offset_request(&sim, 73), 1);
    assert_eq!(stored.map(|it| it.topics[0].partitions[0].error_code), Ok(0));
}

#[test]
fn its_first_write_after_its_producer_was_archived_is_taken() {
    let (mut sim, scans, _) = three_replicas_in(quick_expiry(1));
    let mut trucks = [(); 5].map(|()| sim.sender(scans));
    trucks.iter_mut().for_each(|it| _ = sim.write(&it.pack("first")));
    outlast_expiry(&mut sim, scans);
    let second = trucks[0].pack("second").in_version(PRODUCE_VERSION);
    assert!(!producers_in_memory(&mut sim, scans).contains(&second.stamp().id.to_wire()));

    assert_eq!([(); 2].map(|()| sim.write_at(A, &second)), [Ok(25); 2]);
}

#[test]
fn a_batch_that_is_pipelined_behind_that_one_does_not_wait_with_it() {
    let (mut sim, scans, _) = three_replicas_in(quick_expiry(1));
    let mut trucks = [(); 5].map(|()| sim.sender(scans));
    trucks.iter_mut().for_each(|it| _ = sim.write(&it.pack("first")));
    outlast_expiry(&mut sim, scans);
    let (target, sent) = (sim.target(scans), ["second", "third"].map(|it| trucks[0].pack(it)));
    let request = requests::produce(&sent.each_ref().map(|it| (&target, &it.batch)), seconds(10));

    let response = sim.request(A, &request, PRODUCE_VERSION).unwrap();

    let codes = response.responses.iter().flat_map(|it| &it.partition_responses);
    assert!(codes.map(|it| it.error_code).eq([0, ErrorCode::NotLeaderOrFollower.code()]));
}

#[test]
fn a_new_leader_takes_no_late_write_although_a_proxy_hides_the_closure() {
    let (mut sim, mut truck) = truck(Protocol::V1);
    let heir = if sim.leader(truck.scans) == Some(A) { B } else { A };
    let proxied = sim.open(heir);
    for outcome in [Abort, Commit] {
        truck.begin(&mut sim);
        truck.write(&mut sim, "earlier").unwrap();
        truck.end(&mut sim, outcome).unwrap();
    }
    truck.begin(&mut sim);
    lead_at(&mut sim, truck.scans, heir);

    let late = send(&mut sim, &proxied, &mut truck, "aborted");

    assert_eq!(late.ok(), None, "the aborted write is in a later transaction");
}

#[test]
fn its_first_write_after_an_abort_is_not_made_to_retry_although_another_send_is_behind_it() {
    let (mut sim, mut truck, kept) = after_an_empty_abort();
    let pending = sim.begin_on(&kept, &without_key(&sim, &mut truck, "first"), PRODUCE_VERSION);
    // The other send begins by looking its topic up.
    sim.begin_on(&kept, &MetadataRequest::default(), 6);

    assert_eq!(sim.receipt(&pending), Err(ErrorCode::InvalidTxnState));
    assert!(sim.is_open(&kept), "the other send must be retried");
}

#[test]
fn a_client_that_has_repeated_no_end_commits_its_later_transactions_at_new_coordinators() {
    let (mut sim, truck) = truck(Protocol::V1);
    let heir = if sim.leader(truck.log) == Some(A) { B } else { A };
    let [first, second] = [sim.leader(truck.log).unwrap(), heir].map(|it| sim.open(it));
    let (add, end) = (truck.add_request(&sim), truck.end_request(Commit));
    let begin = |sim: &mut Sim, on| _ = sim.request_on(on, &add, 1).unwrap();
    let commit = |sim: &mut Sim, on| {
        assert_eq!(sim.request_on(on, &end, 1).map(|it| it.error_code), Ok(0));
    };
    begin(&mut sim, &first);
    commit(&mut sim, &first);
    begin(&mut sim, &first);

    crate::late_requests::lead_elsewhere(&mut sim, truck.log, |sim| commit(sim, &second));

    begin(&mut sim, &first);
    commit(&mut sim, &first);
}

#[test]
fn its_abort_is_answered_only_once_it_has_seen_the_closure_on_a_slower_link() {
    let (mut sim, mut truck) = truck(Protocol::V1);
    let slow = sim.open(sim.leader(truck.scans).unwrap());
    truck.begin(&mut sim);
    send(&mut sim, &slow, &mut truck, "aborted").unwrap();
    let (start, delay) = (sim.now(), millis(700));
    sim.hold_up(&slow, &MetadataRequest::default(), 6, delay);

    truck.end(&mut sim, Abort).unwrap();

    assert!(sim.now() - start >= delay, "its next write may cross the closure");
}

#[test]
fn a_new_leader_takes_its_write_on_a_connection_that_its_last_commit_has_used() {
    let (mut sim, mut truck) = truck(Protocol::V1);
    let heir = if sim.leader(truck.scans) == Some(A) { B } else { A };
    let other = sim.create_partition([A, B, C]);
    lead_at(&mut sim, other, heir);
    let kept = sim.open(heir);
    for outcome in [Abort, Commit] {
        truck.begin(&mut sim);
        truck.write(&mut sim, "earlier").unwrap();
        if outcome == Commit {
            let mut elsewhere = Truck { scans: other, sequence: Default::default(), ..truck };
            elsewhere.begin(&mut sim);
            send(&mut sim, &kept, &mut elsewhere, "elsewhere").unwrap();
        }
        truck.end(&mut sim, outcome).unwrap();
    }
    truck.begin(&mut sim);
    lead_at(&mut sim, truck.scans, heir);

    assert_eq!(send(&mut sim, &kept, &mut truck, "third"), Ok(4));
}

#[test]
fn a_new_coordinator_takes_an_end_that_follows_a_request_of_the_same_transaction() {
    for has_written in [true, false] {
        let (mut sim, mut truck) = truck(Protocol::V1);
        let heir = if sim.leader(truck.log) == Some(A) { B } else { A };
        lead_at(&mut sim, truck.scans, heir);
        let kept = sim.open(heir);
        truck.begin(&mut sim);
        truck.end(&mut sim, Commit).unwrap();
        truck.begin(&mut sim);
        lead_at(&mut sim, truck.log, heir);
        match has_written {
            true => _ = send(&mut sim, &kept, &mut truck, "second").unwrap(),
            false => _ = sim.request_on(&kept, &truck.add_request(&sim), 1).unwrap(),
        }

        let ended = sim.request_on(&kept, &truck.end_request(Commit), 1);
        assert_eq!(ended.map(|it| it.error_code), Ok(0));
    }
}

/// A batch that can be no aborted transaction's shows that of its whole request.
#[test]
fn a_send_that_fails_in_one_partition_is_appended_in_no_other() {
    for (place, code) in [(0, ErrorCode::InvalidTxnState.code()), (1, 0)] {
        let (mut sim, mut truck, kept) = after_an_empty_abort();
        let (other, leader) = (sim.create_partition([A, B, C]), sim.leader(truck.scans).unwrap());
        lead_at(&mut sim, other, leader);
        let mut elsewhere = Truck { scans: other, ..truck };
        elsewhere.begin(&mut sim);
        let mut request = elsewhere.write_request(&sim, "timely");
        let doubted = without_key(&sim, &mut truck, "doubted").topic_data.remove(0);
        request.topic_data.insert(place, doubted);

        let pending = sim.begin_on(&kept, &request, PRODUCE_VERSION);

        let topics = sim.finish::<ProduceRequest>(&pending).unwrap().responses;
        let codes = Vec::from_iter(topics.iter().map(|it| it.partition_responses[0].error_code));
        assert_eq!(codes, [code; 2]);
    }
}

// A known bug: journal/bugs/abort-behind-nginx-makes-kafkajs-lose-records.md
#[test]
#[should_panic = "its next send can cross the closure"]
fn an_abort_closes_no_connection_of_kafkajs() {
    let (mut sim, mut truck) = truck(Protocol::V1);
    let kept = sim.open(sim.leader(truck.scans).unwrap());
    truck.begin(&mut sim);
    send(&mut sim, &kept, &mut truck, "aborted").unwrap();

    truck.end(&mut sim, Abort).unwrap();
    sim.run_for(millis(100));

    assert!(sim.is_open(&kept), "its next send can cross the closure");
}
