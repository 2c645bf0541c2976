//! What an unclean election does to open transactions and their coordinators.

use std::collections::BTreeSet;

use super::*;
use crate::transactions::is_marker;

#[test]
fn the_next_transaction_does_not_decide_one_whose_coordinator_record_was_given_up() {
    let mut sim = stage();
    let scans = sim.create_partition([A, B, C]);
    let log = coordinate(&mut sim, Topic::TRANSACTIONS);
    let mut truck = Truck::new(&mut sim, "truck", Protocol::V2, scans);
    truck.write(&mut sim, "forgotten").unwrap();
    let opening = sim.consume_batches(log).pop().unwrap();
    give_up(&mut sim, log, &opening, &[1, 2]);
    let old = sim.leader(log).unwrap();
    sim.kill(old, Crash);
    sim.start(old);
    sim.run_until_settled();
    sim.run_for(seconds(1));

    let mut truck = Truck::new(&mut sim, "truck", Protocol::V2, scans);
    truck.write(&mut sim, "next").unwrap();

    let writers = sim.consume_batches(scans).into_iter().map(|it| it.header.contents.producer);
    assert_eq!(BTreeSet::from_iter(writers.map(|stamp| stamp.unwrap().id)).len(), 2);
}

#[test]
fn a_producer_is_not_told_that_a_transaction_committed_which_an_unclean_election_left_in_doubt() {
    for protocol in [Protocol::V1, Protocol::V2] {
        let mut sim = stage();
        let scans = sim.create_partition([A, B, C]);
        let mut truck = Truck::new(&mut sim, "truck", protocol, scans);
        truck.begin(&mut sim);
        truck.write(&mut sim, "open").unwrap();
        lose_follower(&mut sim, scans, C);
        sim.write(&Parcel::plain(scans, "lost"));
        elect_the_stale_replica(&mut sim, scans);

        assert_eq!(truck.end(&mut sim, Commit), Err(ErrorCode::ProducerFenced));
        assert_eq!(sim.decide_transactions(|_| Abort).len(), 1);
        assert_eq!(truck.bounds(&mut sim), [resumed_at(&sim, scans) as i64 + 1; 2]);

        let mut truck = Truck::new(&mut sim, "truck", protocol, scans);
        truck.begin(&mut sim);
        truck.write(&mut sim, "again").unwrap();
        truck.end(&mut sim, Commit).unwrap();
    }
}

#[test]
fn a_transaction_stays_open_on_a_survivor_that_was_in_sync_when_it_crashed() {
    let mut sim = stage();
    let scans = sim.create_partition([A, B, C]);
    let mut truck = Truck::new(&mut sim, "truck", Protocol::V2, scans);
    truck.write(&mut sim, "open").unwrap();
    [A, B, C].into_iter().for_each(|node| sim.kill(node, PowerLoss));
    sim.start(C);
    sim.run_for(seconds(3));

    sim.checks.expect_loss_from(scans, Offset::new(1));
    elect_unclean(&mut sim, scans);
    start_all(&mut sim);
    sim.run_for(seconds(3));

    assert_eq!(truck.bounds(&mut sim), [0, resumed_at(&sim, scans) as i64]);
    assert_eq!(truck.end(&mut sim, Commit), Err(ErrorCode::ProducerFenced));
    assert_eq!(sim.transactions_in_doubt().len(), 1);
}

#[test]
fn a_transactional_id_works_again_after_its_coordinator_has_lost_its_latest_state() {
    for protocol in [Protocol::V1, Protocol::V2] {
        let mut setup = crate::groups::setup();
        setup.brokers = 6;
        let mut sim = Sim::with(setup);
        let log = coordinate(&mut sim, Topic::TRANSACTIONS);
        reassign(&mut sim, log, [A, B, C]);
        let scans = sim.create_partition([D, E, NodeId::new(6)]);
        sim.run_until_settled();
        let mut truck = Truck::new(&mut sim, "truck", protocol, scans);
        lose_follower(&mut sim, log, C);
        for number in 0..5 {
            truck.begin(&mut sim);
            truck.write(&mut sim, &format!("before {number}")).unwrap();
            truck.end(&mut sim, Commit).unwrap();
        }
        sim.run_for(seconds(1));
        elect_the_stale_replica(&mut sim, log);

        let mut truck = Truck::new(&mut sim, "truck", protocol, scans);
        truck.begin(&mut sim);
        assert_eq!(truck.write(&mut sim, "after"), Ok(10));
        truck.end(&mut sim, Commit).unwrap();
        assert_eq!(truck.bounds(&mut sim), [12, 12]);
    }
}

#[test]
fn a_transaction_that_its_coordinator_has_lost_is_in_doubt_and_one_with_a_late_marker_is_not() {
    let mut setup = crate::groups::setup();
    setup.brokers = 6;
    let mut sim = Sim::with(setup);
    let [log, offsets] = [Topic::TRANSACTIONS, Topic::GROUPS].map(|it| coordinate(&mut sim, it));
    let unharmed = [D, E, NodeId::new(6)];
    reassign(&mut sim, log, [A, B, C]);
    reassign(&mut sim, offsets, unharmed);
    let [scans, invoices] = [(); 2].map(|()| sim.create_partition(unharmed));
    sim.run_until_settled();
    let mut lost = Truck::new(&mut sim, "lost", Protocol::V2, scans);
    lose_follower(&mut sim, log, C);
    lost.write(&mut sim, "forgotten").unwrap();
    lost.commit_offset(&mut sim, offsets, 17);
    elect_the_stale_replica(&mut sim, log);

    let mut slow = Truck::new(&mut sim, "slow", Protocol::V2, invoices);
    slow.write(&mut sim, "committed").unwrap();
    let delay = sim.lose(is_marker);
    slow.end(&mut sim, Commit).unwrap();
    sim.run_for(seconds(55));

    assert_eq!(lost.bounds(&mut sim), [0, 1]);
    let decided = sim.decide_transactions(|_| Abort);
    assert_eq!(Vec::from_iter(decided.iter().map(|it| it.producer_id)), [lost.identity.id; 2]);
    assert_eq!(lost.bounds(&mut sim), [2, 2]);
    let coordinator = sim.leader(offsets).unwrap();
    assert_eq!(crate::groups::fetch_offset(&mut sim, coordinator, scans), Ok(-1));
    assert_eq!(slow.bounds(&mut sim), [0, 1]);
    sim.clear(delay);
    assert_eq!(slow.bounds(&mut sim), [2, 2]);
}
