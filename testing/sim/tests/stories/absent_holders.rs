//! Restored controllers start without a holder that has acknowledged records since their backup.

use hawser_model::Offset;
use hawser_protocol::peer::admin::{ConfigChange, Edit, Request};

use crate::removed_holders::{give_up_on_a, wipe};
use crate::restored_controllers::{back_up_controllers, restore_controllers, start};
use crate::retention::fill_every_disk;
use crate::salvage::{CONTROLLERS, black_out_brokers};
use crate::stage::*;

#[test]
fn restored_controllers_do_not_use_the_offsets_of_one_absent_holder_again() {
    let mut sim = Sim::with_brokers(3);
    let scans = sim.create_partition_with([A, B], &[("min.insync.replicas", "1")]);
    sim.stop(B);
    sim.run_until(|sim| !sim.is_running(B));
    sim.kill(C, Crash);
    let backups = back_up_controllers(&mut sim);
    let first = sim.write(&Parcel::plain(scans, "first"));
    black_out_brokers(&mut sim);
    restore_controllers(&mut sim, &backups);

    start(&mut sim, &CONTROLLERS);
    start(&mut sim, &[B, C]);
    sim.checks.expect_loss_from(scans, Offset::ZERO);
    give_up_on_a(&mut sim, scans);
    sim.run_for(seconds(20));

    let second = sim.write_at(B, &Parcel::plain(scans, "second")).unwrap();
    assert!(second > first, "two records were acknowledged at one offset");
}

/// [`A`] acknowledges a record with [`C`] after the controllers' backup. Those are then restored, and
/// start without [`A`] and with empty disks on [`C`].
pub fn restored_beside_an_emptied_follower() -> (Sim, PartitionId) {
    let (mut sim, scans, _) = three_replicas();
    sim.stop(B);
    sim.run_until(|sim| !sim.is_running(B));
    let backups = back_up_controllers(&mut sim);
    sim.write(&Parcel::plain(scans, "first"));
    black_out_brokers(&mut sim);
    restore_controllers(&mut sim, &backups);
    Vec::from_iter(sim.bays(C)).into_iter().for_each(|bay| sim.wipe(bay));

    start(&mut sim, &CONTROLLERS);
    start(&mut sim, &[B, C]);
    assert!(sim.recover_controllers(None));
    sim.run_for(seconds(20));
    (sim, scans)
}

#[test]
fn restored_controllers_wait_for_an_absent_holder_whose_follower_has_lost_its_disk() {
    let (mut sim, scans) = restored_beside_an_emptied_follower();

    assert_waits(&sim, scans, "`hawser remove-broker 1`");
    sim.start(A);
    sim.run_for(seconds(30));
    resume_without(&mut sim, [C]);
    assert_eq!(sim.consume(scans), ["first"]);
}

#[test]
fn restored_controllers_do_not_use_the_offsets_of_a_holder_that_was_given_up_unheard_again() {
    let (mut sim, scans) = restored_beside_an_emptied_follower();

    sim.checks.expect_loss_from(scans, Offset::ZERO);
    give_up_on_a(&mut sim, scans);
    sim.run_for(seconds(20));

    let second = sim.write_at(B, &Parcel::plain(scans, "second")).unwrap();
    assert!(second > 0, "an offset was used again");
}

pub fn stop(sim: &mut Sim, node: NodeId) {
    sim.stop(node);
    sim.run_until(|sim| !sim.is_running(node));
}

/// To the nodes that are present this is the known bug in which a stopped and a crashed replica wait.
fn restored_with_a_follower() -> (Sim, PartitionId) {
    let (mut sim, scans, _) = three_replicas();
    sim.stop(B);
    sim.run_until(|sim| !sim.is_running(B));
    let backups = back_up_controllers(&mut sim);
    let images = Vec::from_iter(sim.bays(C)).into_iter().map(|bay| (bay, sim.back_up(bay)));
    let images = Vec::from_iter(images);
    sim.write(&Parcel::plain(scans, "first"));
    black_out_brokers(&mut sim);
    restore_controllers(&mut sim, &backups);
    images.iter().for_each(|(bay, image)| sim.restore_image(*bay, image));

    start(&mut sim, &CONTROLLERS);
    start(&mut sim, &[B, C]);
    sim.run_for(seconds(40));
    let parcel = Parcel::plain(scans, "second");
    assert!([B, C].into_iter().all(|node| sim.write_at(node, &parcel).is_err()));
    (sim, scans)
}

#[test]
fn restored_controllers_wait_for_an_absent_holder_whose_follower_was_restored_with_them() {
    let (mut sim, scans) = restored_with_a_follower();

    sim.start(A);
    sim.run_for(seconds(30));
    assert_eq!(sim.consume(scans), ["first"]);
}

#[test]
fn restored_controllers_wait_for_the_disk_of_a_holder_whose_other_disk_opens_first() {
    let (mut sim, scans) = restored_with_a_follower();
    let disk = sim.disk_holding(scans, A);
    sim.drive(disk).pace = Pace::Hung;
    sim.start(A);
    sim.run_for(seconds(5));

    sim.drive(disk).pace = Pace::Normal;
    sim.run_for(seconds(30));
    assert_eq!(sim.consume(scans), ["first"]);
}

#[test]
fn restored_controllers_wait_for_the_disk_of_a_holder_that_cannot_be_opened() {
    let (mut sim, scans) = restored_with_a_follower();
    let disk = sim.disk_holding(scans, A);
    sim.break_disk(disk, Fault::Eio);
    sim.start(A);
    sim.run_for(seconds(30));
    assert_waits(&sim, scans, "`hawser remove-disk 1 ");

    sim.kill(A, Crash);
    sim.heal_disk(disk);
    sim.start(A);
    sim.run_for(seconds(30));
    assert_eq!(sim.consume(scans), ["first"]);
}

#[test]
fn a_disk_that_does_not_open_costs_a_restart_of_everything_one_command_and_no_skip() {
    let hang: fn(&mut Sim, Bay) = |sim, disk| sim.drive(disk).pace = Pace::Hung;
    for spoil in [hang, |sim: &mut Sim, disk| sim.break_disk(disk, Fault::Eio)] {
        let (mut sim, scans, _) = three_replicas();
        sim.write(&Parcel::plain(scans, "first"));
        let disk = sim.disk_holding(scans, C);
        CONTROLLERS.into_iter().for_each(|node| sim.kill(node, Crash));
        [A, B, C].into_iter().for_each(|node| stop(&mut sim, node));
        spoil(&mut sim, disk);

        start(&mut sim, &CONTROLLERS);
        start(&mut sim, &[A, B, C]);
        sim.run_for(seconds(60));
        assert_waits(&sim, scans, "`hawser resume --without 3`");

        resume_without(&mut sim, [C]);

        assert_eq!(sim.write(&Parcel::plain(scans, "second")), 1);
        sim.drive(disk).pace = Pace::Normal;
        sim.heal_disk(disk);
    }
}

/// Only [`A`] runs. [`D`] has no replica, and is listed only if it `is_known`.
fn two_of_three_replicas_stopped(is_known: bool) -> (Sim, PartitionId) {
    let mut sim = Sim::with_brokers(4);
    let scans = sim.create_partition([A, B, C]);
    [B, C, D].into_iter().for_each(|node| stop(&mut sim, node));
    if !is_known {
        forget(&mut sim, D);
    }
    (sim, scans)
}

fn forget(sim: &mut Sim, node: NodeId) {
    sim.run_until(|sim| !sim.cluster().broker(node).unwrap().is_up());
    sim.operate(Operation::RemoveBroker(node)).unwrap();
    Vec::from_iter(sim.bays(node)).into_iter().for_each(|bay| sim.wipe(bay));
}

fn move_to_d(sim: &mut Sim, scans: PartitionId) {
    sim.start(D);
    sim.run_for(seconds(3));
    let (partition, brokers) = (scans, vec![A, B, D]);
    let to_d = Operation::Reassign { partition, brokers, may_change_replication_factor: false };
    sim.ask(A, Request::Operate { operations: vec![to_d], dry_run: false });
    sim.run_for(seconds(20));
}

/// The controllers are backed up, [`A`] is helped to `go_on`, and they are restored with only [`B`] and
/// [`C`]. Returns the offset that was acknowledged before that, if any, and the one after.
fn offsets_on_both_branches(
    (mut sim, scans): (Sim, PartitionId),
    go_on: impl FnOnce(&mut Sim, PartitionId),
) -> (Option<u64>, u64) {
    let first = restore_without_a(&mut sim, scans, go_on);
    give_up_on_a(&mut sim, scans);
    (first, write_without_a(&mut sim, scans))
}

fn restore_without_a(
    sim: &mut Sim,
    scans: PartitionId,
    go_on: impl FnOnce(&mut Sim, PartitionId),
) -> Option<u64> {
    let backups = back_up_controllers(sim);
    go_on(sim, scans);
    let first = sim.write_at(A, &Parcel::plain(scans, "first")).ok();
    sim.kill(D, PowerLoss);
    black_out_brokers(sim);
    restore_controllers(sim, &backups);

    start(sim, &CONTROLLERS);
    start(sim, &[B, C]);
    first.inspect(|&first| sim.checks.expect_loss_from(scans, Offset::new(first)))
}

fn write_without_a(sim: &mut Sim, scans: PartitionId) -> u64 {
    sim.run_for(seconds(20));
    let parcel = Parcel::plain(scans, "second");
    [B, C].into_iter().find_map(|node| sim.write_at(node, &parcel).ok()).unwrap()
}

#[test]
fn restored_controllers_do_not_use_the_offsets_of_an_absent_holder_and_its_new_replica_again() {
    let (mut sim, scans) = two_of_three_replicas_stopped(true);
    let first = restore_without_a(&mut sim, scans, move_to_d);
    assert!(sim.recover_controllers(None));

    give_up_on_a(&mut sim, scans);

    assert!(write_without_a(&mut sim, scans) > first.unwrap());
}

#[test]
fn restored_controllers_do_not_use_offsets_again_that_a_broker_unknown_to_them_has_committed() {
    let (first, second) = offsets_on_both_branches(two_of_three_replicas_stopped(false), move_to_d);
    assert!(first != Some(second), "an offset was used again");
}

#[test]
fn one_broker_of_three_cannot_lower_min_isr_behind_the_back_of_a_backup() {
    let lower = |sim: &mut Sim, scans: PartitionId| {
        let edits = vec![("min.insync.replicas".to_owned(), Edit::Set("1".to_owned()))];
        let topics = vec![ConfigChange { topic: scans.topic, replace_all: false, edits }];
        sim.ask(A, Request::AlterTopics { topics, validate_only: false });
        sim.run_for(seconds(20));
    };
    let (first, _) = offsets_on_both_branches(two_of_three_replicas_stopped(false), lower);
    assert_eq!(first, None);
}

/// Restarts the controllers, and only these brokers, after all have stopped cleanly.
fn restart_with(sim: &mut Sim, brokers: &[NodeId]) {
    CONTROLLERS.into_iter().for_each(|node| sim.kill(node, Crash));
    let running = Vec::from_iter([A, B, C].into_iter().filter(|&node| sim.is_running(node)));
    running.into_iter().for_each(|node| stop(sim, node));
    start(sim, &CONTROLLERS);
    start(sim, brokers);
    sim.run_for(seconds(15));
}

/// [`C`] is absent from a restart after the controllers' backup, and alone has its disks at their restore.
/// The lost branch does what it will `meanwhile`, before it takes its write.
fn offsets_after_a_restart_on_each_branch(
    mut sim: Sim,
    scans: PartitionId,
    meanwhile: fn(&mut Sim, PartitionId),
) -> [u64; 2] {
    let write = |sim: &mut Sim, value| sim.write(&Parcel::plain(scans, value));
    CONTROLLERS.into_iter().for_each(|node| sim.kill(node, Crash));
    [A, B, C].into_iter().for_each(|node| stop(&mut sim, node));
    let backups = back_up_controllers(&mut sim);
    restart_with(&mut sim, &[A, B]);
    resume_without(&mut sim, [C]);
    meanwhile(&mut sim, scans);
    let first = write(&mut sim, "first");
    [A, B].into_iter().for_each(|node| sim.kill(node, PowerLoss));
    restore_controllers(&mut sim, &backups);
    sim.checks.expect_loss_from(scans, Offset::ZERO);
    [A, B].into_iter().for_each(|node| wipe(&mut sim, node));

    start(&mut sim, &CONTROLLERS);
    start(&mut sim, &[A, B, C]);
    sim.go_on_without_emptied_brokers();
    sim.run_for(seconds(90));
    assert_waits(&sim, scans, "empty disks have taken the place of");
    resume_as_restored(&mut sim);

    [first, write(&mut sim, "second")]
}

/// The branches then write in different leader epochs.
fn restart_the_leader(sim: &mut Sim, scans: PartitionId) {
    let leader = sim.leader(scans).unwrap();
    stop(sim, leader);
    sim.start(leader);
    sim.run_for(seconds(15));
}

#[test]
fn restored_controllers_skip_past_the_offsets_that_were_used_after_a_restart_with_one_dead_broker()
{
    let (sim, scans, _) = three_replicas();
    let [first, second] = offsets_after_a_restart_on_each_branch(sim, scans, restart_the_leader);
    assert!(second > first, "an offset was used again");
}

#[test]
fn nor_do_they_use_the_offset_at_which_an_absent_holder_had_resumed_alone() {
    let mut sim = Sim::with_brokers(3);
    let scans = sim.create_partition_with([A, C], &[("min.insync.replicas", "1")]);
    let [first, second] = offsets_after_a_restart_on_each_branch(sim, scans, restart_the_leader);
    assert!(second != first, "an offset was used again");
}

#[test]
fn nor_do_they_elect_a_leader_in_an_epoch_of_the_lost_branch() {
    let (sim, scans, _) = three_replicas();
    offsets_after_a_restart_on_each_branch(sim, scans, |_, _| {});
}

#[test]
fn a_clean_restart_with_one_dead_broker_resumes_behind_an_uncommitted_batch() {
    let (mut sim, scans, _) = three_replicas();
    let withheld = sim.lose(is_feed);
    sim.send(A, &Parcel::plain(scans, "stranded"));
    sim.run_until(|sim| sim.on_disk(scans, A) > 0);
    CONTROLLERS.into_iter().for_each(|node| sim.kill(node, Crash));
    [A, B, C].into_iter().for_each(|node| stop(&mut sim, node));
    sim.clear(withheld);

    restart_with(&mut sim, &[A, B]);

    assert_waits(&sim, scans, "`hawser resume --without 3`");
    resume_without(&mut sim, [C]);

    assert_eq!(sim.write(&Parcel::plain(scans, "scan")), 1);
    assert_eq!(sim.consume(scans), ["stranded", "scan"]);
}

#[test]
fn a_broker_whose_arrival_two_others_have_stored_stands_in_for_two_replicas_unaided() {
    let mut sim = Sim::with_brokers(4);
    let scans = sim.create_partition([A, B, C]);
    [C, D].into_iter().for_each(|node| stop(&mut sim, node));
    forget(&mut sim, D);
    sim.start(D);
    sim.run_for(seconds(3));
    stop(&mut sim, B);

    reassign(&mut sim, scans, [A, B, D]);

    sim.write(&Parcel::plain(scans, "first"));
}

/// Each broker has one disk. [`D`] is unknown to the cluster, and so is [`E`] unless it `stays`.
fn brokers_with_one_disk(stays: bool) -> (Sim, PartitionId) {
    let mut sim = Sim::with(Setup { brokers: 5, disks_per_broker: 1, ..Setup::default() });
    let scans = sim.create_partition([A, B, C]);
    for node in [D, E].into_iter().filter(|&node| node == D || !stays) {
        stop(&mut sim, node);
        forget(&mut sim, node);
    }
    (sim, scans)
}

#[test]
fn a_partition_whose_disks_are_all_full_takes_writes_on_brokers_that_were_added_for_it() {
    let (mut sim, scans) = brokers_with_one_disk(false);
    sim.write(&Parcel::plain(scans, "first"));
    fill_every_disk(&mut sim, scans);
    sim.run_until(|sim| !sim.partition(scans).meets_min_isr());

    start(&mut sim, &[D, E]);
    sim.run_for(seconds(3));
    reassign(&mut sim, scans, [D, E, A]);

    sim.run_until(|sim| [D, E].iter().all(|&node| sim.state(scans, node) == Some(InSync)));
    sim.write(&Parcel::plain(scans, "second"));
}

#[test]
fn a_failed_disk_that_comes_back_has_missed_an_added_broker_like_any_other() {
    let (mut sim, scans) = brokers_with_one_disk(false);
    [B, C].into_iter().for_each(|node| stop(&mut sim, node));

    let (first, second) = offsets_on_both_branches((sim, scans), |sim, scans| {
        sim.break_disk(Bay::Data(B, 0), Fault::Eio);
        sim.start(B);
        sim.run_for(seconds(20));
        sim.start(D);
        sim.run_for(seconds(60));
        assert_eq!(sim.state(scans, D), Some(Behind));
        sim.kill(B, Crash);
        sim.heal_disk(Bay::Data(B, 0));
    });

    assert!(first != Some(second), "an offset was used again");
}

#[test]
fn restored_controllers_suspect_an_added_broker_that_a_full_disk_could_not_record() {
    let (mut sim, scans) = brokers_with_one_disk(false);
    let files = sim.drive(Bay::Data(B, 0)).files.clone();
    files.set_capacity(Some(0));
    sim.run_until(|sim| sim.state(scans, B) != Some(InSync));
    sim.write(&Parcel::plain(scans, "without B"));
    crate::recovered_changes::use_up_the_spare_space(&mut sim);
    stop(&mut sim, C);

    let (first, second) = offsets_on_both_branches((sim, scans), |sim, scans| {
        move_to_d(sim, scans);
        sim.kill(B, Crash);
        files.set_capacity(None);
    });

    assert!(first != Some(second), "an offset was used again");
}

#[test]
fn restored_controllers_suspect_an_added_broker_although_its_witness_has_lost_its_disk() {
    let (mut sim, scans) = brokers_with_one_disk(true);
    [B, C].into_iter().for_each(|node| stop(&mut sim, node));
    let backups = back_up_controllers(&mut sim);
    move_to_d(&mut sim, scans);
    let first = sim.write(&Parcel::plain(scans, "first"));
    [A, D, E].into_iter().for_each(|node| sim.kill(node, PowerLoss));
    restore_controllers(&mut sim, &backups);
    sim.wipe(Bay::Data(E, 0));

    start(&mut sim, &CONTROLLERS);
    start(&mut sim, &[B, C, E]);
    sim.checks.expect_loss_from(scans, Offset::new(first));
    sim.run_for(seconds(20));

    let parcel = Parcel::plain(scans, "second");
    let second = [B, C].into_iter().find_map(|node| sim.write_at(node, &parcel).ok());
    assert!(second != Some(first), "an offset was used again");
}

#[test]
fn holders_that_kept_running_go_on_unaided_without_those_that_died_with_the_controllers() {
    let mut sim = Sim::with_brokers(5);
    let scans = sim.create_partition([A, B, C, D]);
    sim.write(&Parcel::plain(scans, "first"));
    CONTROLLERS.into_iter().chain([C, D]).for_each(|node| sim.kill(node, Crash));
    start(&mut sim, &CONTROLLERS);
    sim.run_for(seconds(20));

    assert_eq!(sim.write(&Parcel::plain(scans, "second")), 1);
}

/// [`A`] acknowledges a record with a disk of [`D`]'s that was empty in the controllers' backup, and had
/// not opened then unless it `was_open`. After their restore, [`A`] and that disk are 25 s late.
fn is_served_after_a_move_to_an_empty_disk(was_open: bool) -> bool {
    let mut sim = Sim::with_brokers(4);
    let scans = sim.create_partition([A, B, C]);
    let [other, empty] = [0, 1].map(|it| Bay::Data(D, it));
    let restart_d_without = |sim: &mut Sim, disk| {
        sim.kill(D, PowerLoss);
        sim.drive(disk).pace = Pace::Hung;
        sim.start(D);
        sim.run_for(seconds(10));
    };
    let drain = Operation::Drain { broker: D, disk: None };
    sim.operate(drain).unwrap();
    sim.run_for(seconds(20));
    if !was_open {
        restart_d_without(&mut sim, empty);
    }
    sim.operate(Operation::Undrain { broker: D, disk: None }).unwrap();
    [B, C].into_iter().for_each(|node| stop(&mut sim, node));
    let backups = back_up_controllers(&mut sim);
    sim.kill(D, PowerLoss);
    sim.drive(empty).pace = Pace::Normal;
    restart_d_without(&mut sim, other);
    reassign(&mut sim, scans, [A, B, D]);
    sim.run_for(seconds(20));
    sim.write(&Parcel::plain(scans, "first"));
    [A, D].into_iter().for_each(|node| sim.kill(node, PowerLoss));
    restore_controllers(&mut sim, &backups);

    sim.drive(other).pace = Pace::Normal;
    start(&mut sim, &CONTROLLERS);
    start(&mut sim, &[B, C]);
    restart_d_without(&mut sim, empty);
    sim.run_for(seconds(15));
    _ = [B, C].map(|node| sim.write_at(node, &Parcel::plain(scans, "second")));
    sim.drive(empty).pace = Pace::Normal;
    sim.start(A);
    sim.run_for(seconds(60));

    sim.leader(scans).is_some() && sim.consume(scans).contains(&"first".into())
}

#[test]
fn restored_controllers_wait_for_a_late_holder_beside_a_late_disk_that_their_backup_shows_empty() {
    assert!(is_served_after_a_move_to_an_empty_disk(true));
}

#[test]
fn they_also_wait_if_the_backup_shows_that_disk_as_not_open() {
    assert!(is_served_after_a_move_to_an_empty_disk(false), "an acknowledged record is not served");
}
