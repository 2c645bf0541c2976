//! One replica has every acknowledged record, and the other disks are lost. Nothing may have
//! dropped that replica meanwhile, and it leads with no loss to accept.

use crate::stage::*;
use crate::witnesses::back_up_unnoticed;
use crate::write_offs::find;

/// All brokers die at once. The controllers notice `first` before the others, whose disks are lost.
fn outlive_the_others(sim: &mut Sim, id: PartitionId, first: NodeId, lost: [NodeId; 2]) {
    let disks = lost.map(|node| sim.disk_holding(id, node));
    sim.kill(first, Blackout);
    disks.into_iter().for_each(|disk| sim.wipe(disk));
    sim.nodes().filter(|node| *node > E || *node == first).for_each(|node| sim.start(node));
    sim.run_for(seconds(10));
    start_all(sim);
    resume_without_empty_disks(sim);
}

/// A, B and D are in sync, C is down, and a move waits for C before it drops `leaving`.
fn with_a_waiting_move(leaving: NodeId) -> (Sim, PartitionId) {
    let (mut sim, scans, _) = three_replicas_in(Setup { brokers: 4, ..Setup::default() });
    lose_follower(&mut sim, scans, C);
    sim.write(&Parcel::plain(scans, "without C"));
    reassign(&mut sim, scans, [B, C, D]);
    sim.run_until(|sim| sim.state(scans, D) == Some(InSync));
    if leaving == D {
        sim.operate(Operation::Cancel(scans)).unwrap();
    }
    sim.write(&Parcel::plain(scans, "during the move"));
    (sim, scans)
}

#[test]
fn the_failure_of_a_leaving_replica_ends_neither_a_move_nor_its_cancellation() {
    for (leaving, lost) in [(A, [B, D]), (D, [A, B])] {
        let (mut sim, scans) = with_a_waiting_move(leaving);

        outlive_the_others(&mut sim, scans, leaving, lost);

        assert_eq!(sim.consume(scans), ["without C", "during the move"]);
        sim.audit();
    }
}

#[test]
fn a_lower_replication_factor_drops_no_replica_in_favour_of_brokers_that_have_just_died() {
    for order in [[A, B, C], [B, A, C]] {
        let mut sim = Sim::with_brokers(3);
        let scans = sim.create_partition(order);
        sim.write(&Parcel::plain(scans, "kept"));
        let disks = [B, C].map(|node| sim.disk_holding(scans, node));
        [B, C].into_iter().for_each(|node| _ = cut_off(&mut sim, node));

        let (partition, brokers, may_change_replication_factor) = (scans, vec![B, C], true);
        let reassign = Operation::Reassign { partition, brokers, may_change_replication_factor };
        crate::recovered_changes::order(&mut sim, vec![reassign]);
        sim.run_until(|sim| sim.partition(scans).moving.is_some());
        sim.run_for(seconds(5));
        [B, C].into_iter().for_each(|node| sim.kill(node, PowerLoss));
        disks.into_iter().for_each(|disk| sim.wipe(disk));
        sim.clear_all();
        start_all(&mut sim);

        sim.audit();
        assert_eq!((brokers_of(&sim, scans).len(), sim.consume(scans)), (2, vec!["kept".into()]));
    }
}

#[test]
fn a_lower_replication_factor_drops_no_replica_that_another_is_being_repaired_from() {
    for staying in [A, B] {
        let mut sim = Sim::with(crate::groups::setup());
        let scans = sim.create_partition([A, B]);
        let mut truck = sim.sender(scans);
        let history = write_history(&mut sim, &mut truck, 10);
        sim.run_for(seconds(5));
        let slow = sim.hold(is_backfill);
        let disk = sim.disk_holding(scans, staying);
        let (name, position) = find(&mut sim, disk, ".segment", history[3].as_bytes());
        sim.corrupt_byte(disk, &name, position);
        sim.run_until(|sim| !sim.held(slow).is_empty());

        let (partition, brokers, may_change_replication_factor) = (scans, vec![staying], true);
        sim.operate(Operation::Reassign { partition, brokers, may_change_replication_factor })
            .unwrap();
        sim.run_for(seconds(2));
        sim.clear(slow);

        sim.run_until_settled();
        assert_eq!((brokers_of(&sim, scans), sim.consume(scans)), (vec![staying], history));
        sim.audit();
    }
}

#[test]
fn a_replica_that_no_commit_has_gone_without_stays_a_holder() {
    for (dead, lost) in [(C, [A, B]), (A, [B, C])] {
        let (mut sim, scans, mut truck) = three_replicas();
        sim.write(&truck.pack("kept"));
        sim.run_for(seconds(1));
        lose_follower(&mut sim, scans, dead);
        // Nor is it released when another replica joins the ISR.
        sim.stop(B);
        sim.run_until(|sim| !sim.is_running(B));
        sim.start(B);
        sim.run_for(seconds(10));

        outlive_the_others(&mut sim, scans, dead, lost);

        assert_eq!(sim.consume(scans), ["kept"]);
        sim.audit();
    }
}

#[test]
fn a_replica_on_an_old_disk_leads_if_running_brokers_vouch_that_it_lacks_nothing() {
    let mut sim = Sim::with(Setup { disks_per_broker: 1, ..Setup::default() });
    let [quiet, busy] = [(); 2].map(|()| sim.create_partition([B, C, A]));
    sim.write(&Parcel::plain(quiet, "kept"));
    let backup = back_up_unnoticed(&mut sim, busy, A);
    sim.write(&Parcel::plain(busy, "witnessed"));
    let failed = [B, C].map(|node| sim.disk_holding(quiet, node));
    failed.into_iter().for_each(|disk| sim.break_disk(disk, Fault::Eio));
    sim.send(B, &Parcel::plain(busy, "the last straw"));
    sim.run_until(|sim| failed.iter().all(|&disk| !sim.is_in_use(disk)));
    sim.kill(A, PowerLoss);
    sim.restore_image(sim.disk_holding(busy, A), &backup);
    sim.clear_all();
    sim.start(A);
    sim.run_for(seconds(10));

    assert_eq!([quiet, busy].map(|id| sim.leader(id)), [Some(A), None]);
    assert_eq!(sim.partition(quiet).skips, []);
}
