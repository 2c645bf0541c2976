//! The last holder left is an older state of itself, and only the other brokers' memory can tell.

use hawser_model::metadata::DiskState;
use hawser_protocol::peer::admin::{Place, Reply, Request};
use hawser_sim::world::Backup;

use crate::stage::*;

/// The controllers hear no more from this broker, so they will not notice if its disk is restored
/// from an older image.
pub fn back_up_unnoticed(sim: &mut Sim, partition: PartitionId, node: NodeId) -> Backup {
    sim.lose(move |packet| {
        packet.from == node && packet.message.as_ref().is_some_and(Message::is_for_controller)
    });
    sim.back_up(sim.disk_holding(partition, node))
}

fn restore_image(sim: &mut Sim, partition: PartitionId, node: NodeId, backup: &Backup) {
    sim.kill(node, PowerLoss);
    sim.restore_image(sim.disk_holding(partition, node), backup);
    sim.clear_all();
    sim.start(node);
}

/// A write that they cannot take makes their brokers notice.
fn fail_disks(sim: &mut Sim, partition: PartitionId, nodes: [NodeId; 2]) -> [Bay; 2] {
    let disks = nodes.map(|node| sim.disk_holding(partition, node));
    disks.into_iter().for_each(|disk| sim.break_disk(disk, Fault::Eio));
    sim.send(A, &Parcel::plain(partition, "the last straw"));
    let replicas = nodes.map(|node| sim.replica_on(partition, node).unwrap());
    sim.run_until(|sim| {
        replicas.iter().all(|it| sim.cluster().disk_state(it) == Some(DiskState::Failed))
    });
    disks
}

fn mend(sim: &mut Sim, disks: [Bay; 2]) {
    for disk in disks {
        sim.heal_disk(disk);
        sim.reopen(disk);
    }
}

/// Two records are acknowledged. Then `old` forgets the second, and the disks of `others` fail.
fn left_with_an_old_replica(old: NodeId, others: [NodeId; 2]) -> (Sim, PartitionId, [Bay; 2]) {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.write(&truck.pack("first"));
    let backup = back_up_unnoticed(&mut sim, scans, old);
    sim.write(&truck.pack("second"));
    let failed = fail_disks(&mut sim, scans, others);
    restore_image(&mut sim, scans, old, &backup);
    sim.run_for(seconds(60));
    assert_eq!((sim.leader(scans), sim.state(scans, old)), (None, Some(Behind)));
    (sim, scans, failed)
}

#[test]
fn an_old_replica_does_not_lead_while_brokers_whose_disks_failed_remember_more() {
    for (old, others) in [(A, [B, C]), (C, [A, B])] {
        let (mut sim, scans, failed) = left_with_an_old_replica(old, others);

        mend(&mut sim, failed);

        assert_eq!(sim.consume(scans)[..2], ["first", "second"]);
        sim.audit();
    }
}

#[test]
fn what_they_remembered_outlives_them_and_their_disks_and_the_status_tells_it() {
    let (mut sim, scans, failed) = left_with_an_old_replica(A, [B, C]);
    sim.kill(A, Blackout);
    for disk in failed {
        sim.heal_disk(disk);
        sim.wipe(disk);
    }
    start_all(&mut sim);
    sim.run_for(seconds(60));

    let id = sim.ask(A, Request::Status);
    sim.run_until(|sim| sim.answer_to(id).is_some());
    let Some(Some(Reply::Status(status))) = sim.answer_to(id) else { panic!("no status") };
    let why = status.under_replicated[0].waiting_for.concat();
    assert!(why.contains("offset 2 was acknowledged") && why.ends_with("ends at 1"), "{why}");
    assert_eq!(sim.leader(scans), None);
}

#[test]
fn one_replica_that_is_shown_to_be_old_discredits_the_others_on_its_disk() {
    let mut sim = Sim::with(Setup { disks_per_broker: 1, ..Setup::default() });
    let [quiet, busy] = [(); 2].map(|()| sim.create_partition([A, B, C]));
    let backup = back_up_unnoticed(&mut sim, busy, A);
    sim.write(&Parcel::plain(busy, "witnessed"));
    sim.run_for(millis(300));

    // A acknowledges this one, and is gone before it has told anybody else.
    let pending = sim.send(A, &Parcel::plain(quiet, "kept"));
    sim.run_until(|sim| [B, C].iter().all(|&node| sim.on_disk(quiet, node) == 1));
    sim.lose(is_feed);
    assert_eq!(sim.receipt(&pending), Ok(0));
    let failed = [B, C].map(|node| sim.disk_holding(quiet, node));
    failed.into_iter().for_each(|disk| sim.break_disk(disk, Fault::Eio));
    restore_image(&mut sim, quiet, A, &backup);

    // Nor do B and C get to let A go before they find that their disks have failed.
    let unfollowed = sim.lose(is_pull);
    sim.run_for(seconds(60));
    assert_eq!(sim.leader(quiet), None);

    sim.clear(unfollowed);
    mend(&mut sim, failed);
    assert_eq!(sim.consume(quiet), ["kept"]);
    sim.audit();
}

/// A's only disk is restored, which its replica of another partition shows. The partition that is
/// returned is shared with D, which has a record that A has lost, and which A cannot fetch from yet.
fn restored_beside_a_leader() -> (Sim, PartitionId, ObstacleId) {
    let mut sim = Sim::with(Setup { brokers: 4, disks_per_broker: 1, ..Setup::default() });
    let (witnessed, shared) = (sim.create_partition([A, B, C]), sim.create_partition([D, A]));
    let backup = back_up_unnoticed(&mut sim, witnessed, A);
    sim.write(&Parcel::plain(witnessed, "witnessed"));
    sim.write(&Parcel::plain(shared, "kept"));
    fail_disks(&mut sim, witnessed, [B, C]);
    restore_image(&mut sim, witnessed, A, &backup);
    let unfollowed = sim.lose(is_pull);
    sim.run_for(seconds(2));
    assert_eq!((sim.leader(witnessed), sim.leader(shared)), (None, Some(D)));
    (sim, shared, unfollowed)
}

fn crash_a_and_wipe_d(sim: &mut Sim, partition: PartitionId) {
    let lost = sim.disk_holding(partition, D);
    [A, D].into_iter().for_each(|node| sim.kill(node, PowerLoss));
    sim.wipe(lost);
    [A, D].into_iter().for_each(|node| sim.start(node));
    sim.run_for(seconds(60));
}

/// The simulator found this as seed 78301017.
#[test]
fn a_replica_that_has_caught_up_since_a_restore_is_not_discredited_again_after_a_crash() {
    let (mut sim, shared, unfollowed) = restored_beside_a_leader();
    sim.clear(unfollowed);
    sim.run_until(|sim| sim.state(shared, A) == Some(InSync));

    crash_a_and_wipe_d(&mut sim, shared);
    resume_without_empty_disks(&mut sim);

    assert!(sim.leader(shared).is_some(), "A has every record, and may lead");
    assert_eq!(sim.consume(shared), ["kept"]);
}

#[test]
fn a_replica_that_has_not_caught_up_since_a_restore_does_not_lead_after_a_crash() {
    let (mut sim, shared, _) = restored_beside_a_leader();

    crash_a_and_wipe_d(&mut sim, shared);
    let asked = Resume { empty_disks: true, ..Resume::default() };
    sim.operate(Operation::Resume(asked)).unwrap_err();

    assert_eq!(sim.leader(shared), None);
}

#[test]
fn a_sound_replica_is_not_barred_by_failed_disks_that_had_more_but_waits_until_they_are_removed() {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.write(&truck.pack("kept"));
    let leaders_disk = sim.disk_holding(scans, A);
    sim.drive(leaders_disk).pace = Pace::Hung;
    sim.send(A, &truck.pack("only on the followers"));
    sim.run_until(|sim| [B, C].iter().all(|&node| sim.on_disk(scans, node) == 2));
    fail_disks(&mut sim, scans, [B, C]);

    sim.kill(A, PowerLoss);
    sim.drive(leaders_disk).pace = Pace::Normal;
    sim.start(A);
    sim.run_until(|sim| sim.state(scans, A) == Some(Doubtful));

    // To B and C it looks just as if A had acknowledged their second record, and then lost it.
    sim.run_for(seconds(60));
    assert_eq!(sim.leader(scans), None);
    for broker in [B, C] {
        let disk = sim.replica_on(scans, broker).unwrap().disk;
        sim.operate(Operation::RemoveDisk(Place { broker, disk })).unwrap();
    }
    sim.run_until(|sim| sim.leader(scans) == Some(A));

    assert_eq!(sim.partition(scans).skips, []);
}

#[test]
fn a_replica_that_may_not_lead_still_shows_up_an_old_one() {
    let (mut sim, scans, mut truck) = three_replicas();
    lose_follower(&mut sim, scans, C);
    sim.write(&truck.pack("without C"));
    let backup = back_up_unnoticed(&mut sim, scans, A);
    sim.write(&truck.pack("kept"));
    sim.start(C);
    sim.run_until(|sim| sim.on_disk(scans, C) == 2);

    let lost = sim.disk_holding(scans, B);
    sim.kill(B, PowerLoss);
    sim.wipe(lost);
    sim.kill(A, PowerLoss);
    sim.run_for(millis(100));
    restore_image(&mut sim, scans, A, &backup);
    sim.start(B);
    sim.run_for(seconds(60));

    assert_eq!([A, C].map(|node| sim.state(scans, node)), [Some(Behind); 2]);
    assert_eq!((sim.leader(scans), sim.partition(scans).known_committed.end.get()), (None, 2));
}

#[test]
fn a_sound_holder_that_comes_late_leads_unaided_although_another_was_shown_to_be_old() {
    let (mut sim, scans, mut truck) = three_replicas();
    lose_follower(&mut sim, scans, C);
    sim.write(&truck.pack("without C"));
    let backup = back_up_unnoticed(&mut sim, scans, A);
    sim.write(&truck.pack("kept"));
    sim.start(C);
    sim.run_until(|sim| sim.on_disk(scans, C) == 2);
    [B, A].into_iter().for_each(|node| sim.kill(node, PowerLoss));
    sim.run_for(millis(100));
    restore_image(&mut sim, scans, A, &backup);
    sim.run_for(seconds(10));
    assert_eq!((sim.leader(scans), sim.state(scans, C)), (None, Some(Behind)));

    sim.start(B);

    sim.run_until_settled();
    assert_eq!(sim.consume(scans), ["without C", "kept"]);
    sim.audit();
}

#[test]
fn a_broker_whose_disk_fails_as_it_is_being_closed_still_tells_what_was_committed() {
    let mut sim = Sim::with_brokers(3);
    let scans = sim.create_partition([A, B]);
    let mut truck = sim.sender(scans);
    sim.write(&truck.pack("first"));
    let backup = back_up_unnoticed(&mut sim, scans, B);
    sim.write(&truck.pack("second"));
    sim.kill(B, PowerLoss);

    // By now A has nothing left to write but the mark of a clean stop.
    let disk = sim.disk_holding(scans, A);
    sim.stop(A);
    sim.run_for(millis(280));
    sim.break_disk(disk, Fault::Eio);
    sim.run_until(|sim| !sim.is_running(A));
    restore_image(&mut sim, scans, B, &backup);
    sim.start(A);
    sim.run_for(seconds(60));

    assert_eq!(sim.leader(scans), None);
    sim.heal_disk(disk);
    sim.reopen(disk);
    assert_eq!(sim.consume(scans), ["first", "second"]);
}

#[test]
fn brokers_whose_only_disks_have_failed_vouch_for_a_replica_after_a_restart_of_the_quorum() {
    let (mut sim, scans, mut truck) =
        three_replicas_in(Setup { disks_per_broker: 1, ..Setup::default() });
    sim.write(&truck.pack("kept"));
    sim.run_for(seconds(3));
    let disks = [A, B].map(|node| sim.disk_holding(scans, node));
    crate::salvage::CONTROLLERS.into_iter().chain([C]).for_each(|node| sim.kill(node, Crash));
    disks.into_iter().for_each(|disk| sim.break_disk(disk, hawser_storage::fs::Fault::Eio));
    sim.run_for(seconds(10));

    start_all(&mut sim);
    sim.run_for(seconds(5));

    assert_eq!(sim.leader(scans), Some(C));
}
