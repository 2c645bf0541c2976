//! A holder is removed, or comes back with empty disks, before a restarted quorum has heard it.

use hawser_model::{NodeId, Offset};
use hawser_storage::fs::Fault;

use crate::absent_holders::{restored_beside_an_emptied_follower, stop};
use crate::restored_controllers::{back_up_controllers, restore_controllers, start};
use crate::salvage::{CONTROLLERS, black_out_brokers};
use crate::stage::*;

pub fn wipe(sim: &mut Sim, node: NodeId) {
    Vec::from_iter(sim.bays(node)).into_iter().for_each(|bay| sim.wipe(bay));
}

/// The partition waits, and goes on beyond offset 0 once an operator says that the controllers were restored.
fn assert_that_offset_0_is_not_used_again(sim: &mut Sim, scans: PartitionId) {
    sim.run_for(seconds(30));
    assert_waits(sim, scans, "broker 1");
    sim.checks.expect_loss_from(scans, Offset::ZERO);
    resume_as_restored(sim);
    sim.run_for(seconds(30));
    let parcel = Parcel::plain(scans, "second");
    let second = [B, C].into_iter().find_map(|node| sim.write_at(node, &parcel).ok());
    assert!(second.unwrap() > 0, "an offset was used again");
}

fn assert_that_it_waits_for_a(sim: &mut Sim, scans: PartitionId) {
    assert_waits(sim, scans, "`hawser remove-broker 1`");
    let parcel = Parcel::plain(scans, "early");
    assert!([B, C].into_iter().all(|node| sim.write_at(node, &parcel).is_err()));
}

/// The partition waits for [`A`], until an operator says that the controllers were restored.
pub fn give_up_on_a(sim: &mut Sim, scans: PartitionId) {
    sim.run_for(seconds(30));
    assert_that_it_waits_for_a(sim, scans);
    resume_as_restored(sim);
}

/// [`A`] acknowledges a record alone after the controllers' backup. All but [`A`] start again.
fn restored_without_a_lone_holder() -> (Sim, PartitionId) {
    let mut sim = Sim::with_brokers(3);
    let scans = sim.create_partition_with([A, B], &[("min.insync.replicas", "1")]);
    stop(&mut sim, B);
    sim.kill(C, Crash);
    let backups = back_up_controllers(&mut sim);
    sim.write(&Parcel::plain(scans, "first"));
    black_out_brokers(&mut sim);
    restore_controllers(&mut sim, &backups);
    start(&mut sim, &CONTROLLERS);
    start(&mut sim, &[B, C]);
    sim.checks.expect_loss_from(scans, Offset::ZERO);
    (sim, scans)
}

#[test]
fn restored_controllers_do_not_use_the_offsets_of_a_holder_that_is_back_with_empty_disks_again() {
    let (mut sim, scans) = restored_without_a_lone_holder();

    wipe(&mut sim, A);
    sim.start(A);

    assert_that_offset_0_is_not_used_again(&mut sim, scans);
}

#[test]
fn nor_those_of_a_holder_whose_disk_cannot_be_opened() {
    let (mut sim, scans) = restored_beside_an_emptied_follower();
    sim.checks.expect_loss_from(scans, Offset::ZERO);
    Vec::from_iter(sim.bays(A)).into_iter().for_each(|bay| sim.break_disk(bay, Fault::Eio));
    sim.start(A);
    sim.run_for(seconds(20));
    assert_waits(&sim, scans, "`hawser remove-disk 1 ");

    assert_that_offset_0_is_not_used_again(&mut sim, scans);
}

/// [`A`] acknowledges a record with [`D`], which the backup lists as no holder. No broker runs.
fn restored_without_a_new_follower() -> (Sim, PartitionId) {
    restored_after_a_move_to([A, B, D])
}

fn restored_after_a_move_to<const N: usize>(brokers: [NodeId; N]) -> (Sim, PartitionId) {
    let mut sim = Sim::with_brokers(4);
    let scans = sim.create_partition([A, B, C]);
    [B, C, D].into_iter().for_each(|node| stop(&mut sim, node));
    let backups = back_up_controllers(&mut sim);
    sim.start(D);
    sim.run_for(seconds(3));
    let (partition, brokers) = (scans, brokers.into());
    sim.operate(Operation::Reassign { partition, brokers, may_change_replication_factor: true })
        .unwrap();
    sim.write(&Parcel::plain(scans, "first"));
    sim.kill(D, PowerLoss);
    black_out_brokers(&mut sim);
    restore_controllers(&mut sim, &backups);
    start(&mut sim, &CONTROLLERS);
    (sim, scans)
}

#[test]
fn nor_those_of_a_holder_whose_new_follower_is_removed_before_it() {
    let (mut sim, scans) = restored_without_a_new_follower();
    sim.checks.expect_loss_from(scans, Offset::ZERO);
    sim.start(B);
    assert!(sim.recover_controllers(None));
    sim.run_for(seconds(40));

    sim.operate(Operation::RemoveBroker(D)).unwrap();
    sim.start(C);

    assert_that_offset_0_is_not_used_again(&mut sim, scans);
}

#[test]
fn nor_those_of_a_holder_whose_new_follower_is_removed_while_it_still_passes_for_the_leader() {
    let (mut sim, scans) = restored_without_a_new_follower();
    sim.controller_settings().broker_session_timeout = seconds(9);
    CONTROLLERS.into_iter().for_each(|node| sim.kill(node, Crash));
    start(&mut sim, &CONTROLLERS);
    start(&mut sim, &[B, C]);
    assert!(sim.recover_controllers(None));
    sim.run_for(seconds(1));

    sim.operate(Operation::RemoveBroker(D)).unwrap();

    assert_that_offset_0_is_not_used_again(&mut sim, scans);
}

#[test]
fn nor_those_of_an_absent_holder_whose_new_follower_is_removed() {
    let (mut sim, scans) = restored_without_a_new_follower();
    start(&mut sim, &[B, C]);
    assert!(sim.recover_controllers(None));
    sim.run_for(seconds(4));

    sim.operate(Operation::RemoveBroker(D)).unwrap();

    assert_that_offset_0_is_not_used_again(&mut sim, scans);
}

#[test]
fn nor_those_of_a_holder_that_is_back_with_empty_disks_before_the_leader_of_the_backup() {
    let mut sim = Sim::with_brokers(3);
    let scans = sim.create_partition_with([B, A], &[("min.insync.replicas", "1")]);
    sim.kill(C, Crash);
    let backups = back_up_controllers(&mut sim);
    let apart = cut_off(&mut sim, B);
    stop(&mut sim, B);
    sim.clear(apart);
    sim.run_until(|sim| sim.leader(scans) == Some(A));
    sim.write(&Parcel::plain(scans, "first"));
    black_out_brokers(&mut sim);
    restore_controllers(&mut sim, &backups);
    start(&mut sim, &CONTROLLERS);
    sim.checks.expect_loss_from(scans, Offset::ZERO);

    wipe(&mut sim, A);
    sim.start(A);
    sim.run_for(seconds(3));
    start(&mut sim, &[B, C]);

    assert_that_offset_0_is_not_used_again(&mut sim, scans);
}

#[test]
fn nor_those_of_a_holder_whose_empty_disks_open_one_after_the_other() {
    let (mut sim, scans) = restored_without_a_lone_holder();
    let slow = sim.disk_holding(scans, A);
    wipe(&mut sim, A);

    sim.drive(slow).pace = Pace::Hung;
    sim.start(A);
    sim.run_for(seconds(8));
    sim.drive(slow).pace = Pace::Normal;

    assert_that_offset_0_is_not_used_again(&mut sim, scans);
}

#[test]
fn nor_those_of_a_holder_that_is_back_with_an_empty_disk_and_a_dead_one() {
    let (mut sim, scans) = restored_without_a_lone_holder();
    let dead = sim.disk_holding(scans, A);

    wipe(&mut sim, A);
    sim.destroy_disk(dead);
    sim.start(A);

    assert_that_offset_0_is_not_used_again(&mut sim, scans);
}

#[test]
fn nor_those_of_a_holder_whose_new_follower_is_back_with_empty_disks() {
    let (mut sim, scans) = restored_without_a_new_follower();

    wipe(&mut sim, D);
    start(&mut sim, &[B, C, D]);
    assert!(sim.recover_controllers(None));

    assert_that_offset_0_is_not_used_again(&mut sim, scans);
}

/// `spoil` does what it will with [`D`], and [`A`] is a minute late.
fn the_late_holders_record_is_served(spoil: fn(&mut Sim)) {
    let (mut sim, scans) = restored_without_a_new_follower();
    spoil(&mut sim);
    start(&mut sim, &[B, C]);
    assert_that_the_controllers_await_a(&mut sim, scans);
}

fn assert_that_the_controllers_await_a(sim: &mut Sim, scans: PartitionId) {
    sim.run_for(seconds(60));
    assert!(sim.metadata_wait().unwrap().recovery.unwrap().without.contains(&A));

    start_all(sim);
    sim.run_for(seconds(30));
    resume_without_empty_disks(sim);

    assert_eq!(sim.consume(scans), ["first"]);
}

fn assert_that_a_is_awaited_and_served(sim: &mut Sim, scans: PartitionId) {
    sim.run_for(seconds(60));
    assert_that_it_waits_for_a(sim, scans);

    start_all(sim);
    sim.run_for(seconds(30));

    assert_eq!(sim.consume(scans), ["first"]);
}

#[test]
fn restored_controllers_wait_for_a_holder_whose_new_follower_is_back_with_empty_disks() {
    the_late_holders_record_is_served(|sim| {
        wipe(sim, D);
        sim.start(D);
    });
}

#[test]
fn restored_controllers_wait_for_a_holder_whose_new_follower_is_absent_too() {
    the_late_holders_record_is_served(|_| {});
}

#[test]
fn a_disk_that_was_out_of_service_before_a_restart_does_not_make_one_dead_broker_two() {
    let restart = |sim: &mut Sim, brokers: &[NodeId]| {
        [A, B, C, D].into_iter().for_each(|node| stop(sim, node));
        sim.kill(A, Blackout);
        start(sim, &CONTROLLERS);
        start(sim, brokers);
        sim.run_for(seconds(30));
    };
    for failed_in_a_restart in [false, true] {
        let mut sim = Sim::with_brokers(4);
        let scans = sim.create_partition([A, B, C]);
        let bay = sim.bays(D).find(|it| matches!(it, Bay::Data(..))).unwrap();
        stop(&mut sim, D);
        sim.destroy_disk(bay);
        if failed_in_a_restart {
            restart(&mut sim, &[A, B, C, D]);
        } else {
            sim.start(D);
            sim.run_for(seconds(30));
        }

        restart(&mut sim, &[B, C, D]);

        assert_waits(&sim, scans, "`hawser resume --without 1`");
        resume_without(&mut sim, [A]);
        assert_eq!(sim.write(&Parcel::plain(scans, "scan")), 0);
    }
}

/// [`D`] is back with empty disks, and [`A`] has followed 25 s later.
fn late_holder_beside_an_emptied_follower() -> (Sim, PartitionId) {
    let (mut sim, scans) = restored_after_a_move_to([A, D]);
    wipe(&mut sim, D);
    start(&mut sim, &[B, C, D]);
    sim.run_for(seconds(25));
    sim.start(A);
    sim.run_for(seconds(60));
    (sim, scans)
}

#[test]
fn the_late_holders_partition_resumes_without_the_old_disk_of_its_emptied_follower() {
    let (mut sim, scans) = late_holder_beside_an_emptied_follower();
    resume_without(&mut sim, [D]);
    sim.run_for(seconds(10));

    let parcel = Parcel::plain(scans, "second");
    let is_written = [A, B, C, D].into_iter().any(|node| sim.write_at(node, &parcel).is_ok());

    assert!(is_written, "it waits for a disk that was replaced");
    assert_eq!(sim.consume(scans), ["first", "second"]);
}

/// Everything has been stopped cleanly. The controllers are back, and so is [`B`].
fn restarted_with_one_broker(brokers: u32) -> (Sim, PartitionId) {
    let mut sim = Sim::with_brokers(brokers);
    let scans = sim.create_partition([A, B, C]);
    (1..=brokers).map(NodeId::new).for_each(|node| stop(&mut sim, node));
    sim.kill(A, Blackout);
    start(&mut sim, &CONTROLLERS);
    sim.start(B);
    assert!(sim.recover_controllers(None));
    sim.run_for(seconds(20));
    (sim, scans)
}

#[test]
fn the_removal_of_one_dead_broker_skips_no_offset_though_another_has_yet_to_start() {
    let (mut sim, scans) = restarted_with_one_broker(3);

    sim.operate(Operation::RemoveBroker(A)).unwrap();
    sim.run_for(seconds(20));
    sim.start(C);

    let offset = sim.write(&Parcel::plain(scans, "scan"));
    assert_eq!(offset, 0);

    [B, C].into_iter().for_each(|node| stop(&mut sim, node));
    sim.kill(B, Blackout);
    start(&mut sim, &CONTROLLERS);
    start(&mut sim, &[B, C]);
    sim.run_for(seconds(3));

    assert!(sim.leader(scans).is_some() && sim.partition(scans).skips.is_empty());
}

#[test]
fn one_broker_with_empty_disks_skips_no_offset_though_another_is_a_little_late() {
    let (mut sim, scans) = restarted_with_one_broker(4);

    wipe(&mut sim, A);
    start(&mut sim, &[A, C]);
    sim.run_for(seconds(5));
    sim.start(D);
    resume_without_empty_disks(&mut sim);

    let offset = sim.write(&Parcel::plain(scans, "scan"));
    assert_eq!(offset, 0);
}

#[test]
fn the_removal_of_two_holders_skips_no_offset_however_often_the_rest_restarts() {
    let (mut sim, scans) = restarted_with_one_broker(3);
    for node in [A, C] {
        sim.operate(Operation::RemoveBroker(node)).unwrap();
    }

    for _ in 0..3 {
        sim.run_until(|sim| sim.leader(scans).is_some());
        sim.run_for(seconds(3));
        assert_eq!(sim.partition(scans).skips, []);

        stop(&mut sim, B);
        sim.kill(B, Blackout);
        start(&mut sim, &CONTROLLERS);
        sim.start(B);
    }
}

#[test]
fn restored_controllers_commit_no_batch_that_an_absent_holder_had_replaced() {
    let mut sim = Sim::with_brokers(3);
    let scans = sim.create_partition_with([B, A], &[("min.insync.replicas", "1")]);
    strand(&mut sim, B, &Parcel::plain(scans, "stranded"));
    let apart = cut_off(&mut sim, B);
    stop(&mut sim, B);
    sim.clear(apart);
    sim.run_until(|sim| sim.leader(scans) == Some(A));
    stop(&mut sim, C);
    let backups = back_up_controllers(&mut sim);
    assert_eq!(sim.write(&Parcel::plain(scans, "first")), 0);
    black_out_brokers(&mut sim);
    restore_controllers(&mut sim, &backups);
    start(&mut sim, &CONTROLLERS);
    start(&mut sim, &[B, C]);

    assert_that_a_is_awaited_and_served(&mut sim, scans);
}

#[test]
fn nor_one_that_an_absent_holder_had_replaced_after_min_isr_was_lowered() {
    let mut sim = Sim::with_brokers(4);
    let scans = sim.create_partition([B, A, C]);
    stop(&mut sim, C);
    strand(&mut sim, B, &Parcel::plain(scans, "stranded"));
    cut_off(&mut sim, B);
    stop(&mut sim, B);
    sim.clear_all();
    sim.run_until(|sim| sim.leader(scans) == Some(A));
    let backups = back_up_controllers(&mut sim);
    configure(&mut sim, A, scans, "min.insync.replicas", "1");
    assert_eq!(sim.write(&Parcel::plain(scans, "first")), 0);
    black_out_brokers(&mut sim);
    sim.kill(D, PowerLoss);
    restore_controllers(&mut sim, &backups);

    start(&mut sim, &CONTROLLERS);
    start(&mut sim, &[B, C]);

    assert_that_the_controllers_await_a(&mut sim, scans);
}

#[test]
fn a_removal_keeps_an_acknowledged_batch_that_the_last_replica_does_not_know_to_be_committed() {
    let mut sim = Sim::with_brokers(3);
    let scans = sim.create_partition_with([A, B], &[("min.insync.replicas", "1")]);
    sim.write(&Parcel::plain(scans, "acknowledged"));
    sim.kill(A, Blackout);
    start(&mut sim, &CONTROLLERS);
    start(&mut sim, &[B, C]);
    sim.run_for(seconds(40));

    sim.operate(Operation::RemoveBroker(A)).unwrap();
    sim.run_for(seconds(20));

    assert_eq!(sim.consume(scans), ["acknowledged"]);
}
