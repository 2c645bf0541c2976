//! Disks that are full, free a little, and are full again.

use hawser_model::metadata::DiskState;
use hawser_protocol::peer::admin::Request;

use crate::stage::*;

/// Has been offered over twice what its disks can retain, for four minutes.
fn overfilled() -> (Sim, Vec<PartitionId>) {
    let mut setup = Setup { disks_per_broker: 1, ..Setup::default() };
    (setup.controller.auto_leader_rebalance, setup.storage.tick) = (true, seconds(1));
    let mut sim = Sim::with(setup);
    let configs = [("retention.ms", "120000"), ("segment.ms", "1000")];
    let layouts = [[A, B, C], [B, C, A], [C, A, B]].repeat(2).into_iter();
    let partitions = Vec::from_iter(layouts.map(|it| sim.create_partition_with(it, &configs)));
    for (node, kib) in [(A, 4096), (B, 4120), (C, 4150)] {
        let disk = sim.disk_holding(partitions[0], node);
        sim.drive(disk).files.set_capacity(Some(kib << 10));
    }
    for (number, &id) in partitions.iter().cycle().take(24_000).enumerate() {
        let leader = sim.leader(id).expect("a full disk still leads");
        sim.send(leader, &Parcel::plain(id, &format!("{number:.<1000}")));
        sim.run_for(millis(10));
    }
    (sim, partitions)
}

#[test]
fn disks_that_hover_at_full_seldom_trade_leaders_and_still_use_their_space() {
    let (sim, partitions) = overfilled();

    let elections: u32 = partitions.iter().map(|&it| sim.partition(it).epoch.get()).sum();
    let records: u64 =
        partitions.iter().map(|&it| sim.checks.history(it).unwrap().end().get()).sum();
    assert!(elections < 200, "{elections} elections");
    assert!(records > 5800, "only {records} records");
}

#[test]
fn they_resume_at_once_when_much_is_freed() {
    let (mut sim, partitions) = overfilled();
    let replica = sim.replica_on(partitions[0], A).unwrap();
    let is_full = |sim: &Sim| sim.cluster().disk_state(&replica) == Some(DiskState::Full);
    sim.run_until(|sim| !is_full(sim));
    while !is_full(&sim) {
        let parcel = Parcel::plain(partitions[1], &format!("{:-<1000?}", sim.now()));
        sim.send(sim.leader(partitions[1]).unwrap(), &parcel);
        sim.run_for(millis(2));
    }

    sim.ask(A, Request::DeleteTopics(partitions[1..].iter().map(|it| it.topic).collect()));

    assert!(sim.run_at_most(seconds(4), |sim| !is_full(sim)));
}
