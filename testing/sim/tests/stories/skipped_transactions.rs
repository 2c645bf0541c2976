//! A lone survivor of a blackout leads unaided, but has lost records that decide a transaction.

use hawser_model::Offset;
use hawser_model::metadata::Topic;
use hawser_protocol::batch::Kind;
use hawser_protocol::batch::Outcome::{Abort, Commit};
use hawser_protocol::peer::transaction::Protocol;

use crate::groups::{coordinate, setup};
use crate::stage::*;
use crate::transactions::Truck;
use crate::witnesses::back_up_unnoticed;

const HARMED: [NodeId; 3] = [A, B, C];
const SPARED: [NodeId; 3] = [D, E, NodeId::new(6)];

fn truck_on(coordinators: [NodeId; 3], leaders: [NodeId; 3]) -> (Sim, Truck) {
    let mut sim = Sim::with(Setup { brokers: 6, ..setup() });
    let log = coordinate(&mut sim, Topic::TRANSACTIONS);
    reassign(&mut sim, log, coordinators);
    let scans = sim.create_partition(leaders);
    sim.run_until_settled();
    sim.run_for(seconds(1));
    let truck = Truck::new(&mut sim, "truck", Protocol::V1, scans);
    (sim, truck)
}

/// The partition loses what `lost` writes to it, and skips offsets.
fn lose_tail(sim: &mut Sim, partition: PartitionId, lost: impl FnOnce(&mut Sim)) {
    let disks = HARMED.map(|node| sim.disk_holding(partition, node));
    let backup = back_up_unnoticed(sim, partition, A);
    let end = Offset::new(sim.on_disk(partition, A));
    lost(sim);
    sim.run_for(millis(100));
    sim.kill(A, Blackout);
    sim.clear_all();
    sim.restore_image(disks[0], &backup);
    disks[1..].iter().for_each(|&disk| sim.wipe(disk));
    sim.checks.expect_loss_from(partition, end);
    start_all(sim);
    sim.run_until_settled();
    sim.run_for(seconds(1));
    assert_eq!(sim.partition(partition).skips[0].from.end, end);
}

/// The truck's next transaction must not commit the one that is left open.
fn commit_another(sim: &mut Sim, truck: &mut Truck) {
    truck.begin(sim);
    truck.write(sim, "next").unwrap();
    truck.end(sim, Commit).unwrap();
    sim.run_for(seconds(1));

    let batches = sim.consume_batches(truck.scans);
    let headers = batches.iter().map(|batch| batch.header.contents);
    let own = headers.filter(|it| it.producer.is_some_and(|stamp| stamp.id == truck.identity.id));
    let is_marker = Vec::from_iter(own.map(|it| matches!(it.kind, Kind::Marker { .. })));
    assert_ne!(is_marker, [false, false, true], "one marker ends both");
}

#[test]
fn a_transaction_is_aborted_whose_coordinator_skipped_its_record() {
    let (mut sim, mut truck) = truck_on(HARMED, SPARED);
    lose_tail(&mut sim, truck.log, |sim| {
        truck.begin(sim);
        truck.write(sim, "forgotten").unwrap();
    });

    sim.run_for(seconds(55));
    assert_eq!(truck.bounds(&mut sim), [2, 2]);
}

// A known bug: journal/bugs/skipped-marker-joins-two-transactions.md
#[test]
#[should_panic(expected = "one marker ends both")]
fn the_next_transaction_does_not_decide_one_whose_marker_was_skipped() {
    let (mut sim, mut truck) = truck_on(SPARED, HARMED);
    truck.begin(&mut sim);
    truck.write(&mut sim, "aborted").unwrap();
    lose_tail(&mut sim, truck.scans, |sim| truck.end(sim, Abort).unwrap());

    commit_another(&mut sim, &mut truck);
}

// A known bug: journal/bugs/skipped-marker-joins-two-transactions.md
#[test]
#[should_panic(expected = "one marker ends both")]
fn the_next_transaction_does_not_decide_one_whose_coordinator_skipped_its_record() {
    let (mut sim, mut truck) = truck_on(HARMED, SPARED);
    lose_tail(&mut sim, truck.log, |sim| {
        truck.begin(sim);
        truck.write(sim, "forgotten").unwrap();
    });

    let mut truck = Truck::new(&mut sim, "truck", Protocol::V1, truck.scans);
    commit_another(&mut sim, &mut truck);
}
