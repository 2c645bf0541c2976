//! KafkaJS can lose and double records when it retries a `send`, so a sound broker does not make it.

use hawser_protocol::batch::Outcome::Abort;
use hawser_protocol::peer::transaction::Protocol;
use hawser_sim::clients::requests;

use crate::retries::{outlast_expiry, producers_in_memory, quick_expiry};
use crate::stage::*;
use crate::transactions::truck;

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

// A known bug: journal/bugs/kafkajs-sends-at-once-after-an-abort.md
#[test]
#[should_panic(expected = "its next request may cross the closure")]
fn the_connection_that_brought_its_abort_stays_open() {
    let (mut sim, mut truck) = truck(Protocol::V1);
    let coordinator = sim.leader(truck.log).unwrap();
    let mut brokers = [A, B, C];
    brokers.sort_by_key(|it| *it != coordinator);
    reassign(&mut sim, truck.scans, brokers);
    _ = sim.operate(Operation::ElectPreferred(truck.scans));
    sim.run_until(|sim| sim.leader(truck.scans) == Some(coordinator));
    sim.run_for(millis(500));
    truck.begin(&mut sim);
    let (kept, request) = (sim.open(coordinator), truck.write_request(&sim, "aborted"));
    let pending = sim.begin_on(&kept, &request, PRODUCE_VERSION);
    sim.receipt(&pending).unwrap();

    assert_eq!(sim.request_on(&kept, &truck.end_request(Abort), 1).unwrap().error_code, 0);
    sim.run_for(millis(100));

    assert!(sim.is_open(&kept), "its next request may cross the closure");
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
