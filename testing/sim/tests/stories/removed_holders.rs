//! A holder is removed, or comes back with empty disks, before a restarted quorum has heard it.

use hawser_model::{NodeId, Offset};
use hawser_protocol::peer::admin::Place;
use hawser_storage::fs::Fault;

use crate::absent_holders::{restored_beside_an_emptied_follower, stop};
use crate::clean_restarts::{EMPTY_RESUMED_AT, end_of_only_skip};
use crate::restored_controllers::{back_up_controllers, restore_controllers, start};
use crate::salvage::{CONTROLLERS, black_out_brokers};
use crate::stage::*;

pub fn wipe(sim: &mut Sim, node: NodeId) {
    Vec::from_iter(sim.bays(node)).into_iter().for_each(|bay| sim.wipe(bay));
}

fn assert_that_offset_0_is_not_used_again(sim: &mut Sim, scans: PartitionId) {
    sim.run_for(seconds(30));
    let parcel = Parcel::plain(scans, "second");
    let second = [B, C].into_iter().find_map(|node| sim.write_at(node, &parcel).ok());
    assert!(second.unwrap() > 0, "an offset was used again");
}

fn assert_that_it_waits_for_a(sim: &mut Sim, scans: PartitionId) {
    let waits = status(sim, B).under_replicated.into_iter().filter(|it| !it.writable);
    let advice = String::from_iter(waits.flat_map(|it| it.waiting_for));
    assert!(advice.contains("`hawser remove-broker 1`"), "it goes on without its holder: {advice}");
    let parcel = Parcel::plain(scans, "early");
    assert!([B, C].into_iter().all(|node| sim.write_at(node, &parcel).is_err()));
}

/// The partition waits for [`A`], until an operator does what the status says.
pub fn give_up_on_a(sim: &mut Sim, scans: PartitionId) {
    sim.run_for(seconds(30));
    assert_that_it_waits_for_a(sim, scans);
    sim.checks.expect_loss_from(scans, Offset::ZERO);
    sim.operate(Operation::RemoveBroker(A)).unwrap();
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
fn nor_those_of_a_holder_whose_disk_is_removed() {
    let (mut sim, scans) = restored_beside_an_emptied_follower();
    sim.checks.expect_loss_from(scans, Offset::ZERO);
    let replica = sim.replica_on(scans, A).unwrap();
    Vec::from_iter(sim.bays(A)).into_iter().for_each(|bay| sim.break_disk(bay, Fault::Eio));
    sim.start(A);
    sim.run_for(seconds(20));
    let waits = status(&mut sim, B).under_replicated.into_iter().flat_map(|it| it.waiting_for);
    assert!(String::from_iter(waits).contains("`hawser remove-disk 1 "));

    sim.operate(Operation::RemoveDisk(Place { broker: A, disk: replica.disk })).unwrap();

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
    sim.run_for(seconds(40));

    for node in [D, A] {
        sim.operate(Operation::RemoveBroker(node)).unwrap();
    }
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
    sim.run_for(seconds(1));

    sim.operate(Operation::RemoveBroker(D)).unwrap();
    give_up_on_a(&mut sim, scans);

    assert_that_offset_0_is_not_used_again(&mut sim, scans);
}

#[test]
fn nor_those_of_an_absent_holder_whose_new_follower_is_removed() {
    let (mut sim, scans) = restored_without_a_new_follower();
    start(&mut sim, &[B, C]);
    sim.run_for(seconds(4));

    sim.operate(Operation::RemoveBroker(D)).unwrap();
    give_up_on_a(&mut sim, scans);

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
    give_up_on_a(&mut sim, scans);

    assert_that_offset_0_is_not_used_again(&mut sim, scans);
}

/// `spoil` does what it will with [`D`], and [`A`] is a minute late.
fn the_late_holders_record_is_served(spoil: fn(&mut Sim)) {
    let (mut sim, scans) = restored_without_a_new_follower();
    spoil(&mut sim);
    start(&mut sim, &[B, C]);
    sim.run_for(seconds(60));
    assert_that_it_waits_for_a(&mut sim, scans);

    start_all(&mut sim);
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

        assert!(sim.leader(scans).is_some(), "it waits for an operator");
        sim.write(&Parcel::plain(scans, "scan"));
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
fn the_late_holders_partition_does_not_wait_for_the_old_disk_of_its_emptied_follower() {
    let (mut sim, scans) = late_holder_beside_an_emptied_follower();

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
    sim.run_for(seconds(20));
    (sim, scans)
}

#[test]
fn the_removal_of_one_dead_broker_costs_one_short_skip_though_another_has_yet_to_start() {
    let (mut sim, scans) = restarted_with_one_broker(3);

    sim.operate(Operation::RemoveBroker(A)).unwrap();
    sim.run_for(seconds(20));
    sim.start(C);

    let offset = sim.write(&Parcel::plain(scans, "scan"));
    assert_eq!(offset, end_of_only_skip(&sim, scans, EMPTY_RESUMED_AT));

    [B, C].into_iter().for_each(|node| stop(&mut sim, node));
    sim.kill(B, Blackout);
    start(&mut sim, &CONTROLLERS);
    start(&mut sim, &[B, C]);
    sim.run_for(seconds(3));

    assert!(sim.leader(scans).is_some() && sim.partition(scans).skips.len() == 1);
}

#[test]
fn so_does_one_broker_with_empty_disks_though_another_is_a_little_late() {
    let (mut sim, scans) = restarted_with_one_broker(4);

    wipe(&mut sim, A);
    start(&mut sim, &[A, C]);
    sim.run_for(seconds(5));
    sim.start(D);

    let offset = sim.write(&Parcel::plain(scans, "scan"));
    assert_eq!(offset, end_of_only_skip(&sim, scans, EMPTY_RESUMED_AT));
}

#[test]
fn the_removal_of_two_holders_costs_one_skip_however_often_the_rest_restarts() {
    let (mut sim, scans) = restarted_with_one_broker(3);
    for node in [A, C] {
        sim.operate(Operation::RemoveBroker(node)).unwrap();
    }

    for _ in 0..3 {
        sim.run_until(|sim| sim.leader(scans).is_some());
        sim.run_for(seconds(3));
        assert_eq!(sim.partition(scans).skips.len(), 1);

        stop(&mut sim, B);
        sim.kill(B, Blackout);
        start(&mut sim, &CONTROLLERS);
        sim.start(B);
    }
}

// A known bug: journal/bugs/removed-rival-replaced-uncommitted-batches.md
#[test]
#[should_panic(expected = "an offset was used again")]
fn restored_controllers_commit_no_batch_that_a_removed_holder_had_replaced() {
    let mut sim = Sim::with_brokers(3);
    let scans = sim.create_partition_with([B, A], &[("min.insync.replicas", "1")]);
    strand(&mut sim, B, &Parcel::plain(scans, "stranded"));
    let apart = cut_off(&mut sim, B);
    stop(&mut sim, B);
    sim.clear(apart);
    sim.run_until(|sim| sim.leader(scans) == Some(A));
    let backups = back_up_controllers(&mut sim);
    assert_eq!(sim.write(&Parcel::plain(scans, "first")), 0);
    black_out_brokers(&mut sim);
    restore_controllers(&mut sim, &backups);
    start(&mut sim, &CONTROLLERS);
    start(&mut sim, &[B, C]);
    sim.checks.expect_loss_from(scans, Offset::ZERO);
    sim.run_for(seconds(20));

    sim.operate(Operation::RemoveBroker(A)).unwrap();
    sim.run_for(seconds(20));

    let batches = sim.fetch_at(B, scans, 0).unwrap();
    assert!(batches.iter().all(|it| it.header.base > Offset::ZERO), "an offset was used again");
}

// The same bug.
#[test]
#[should_panic(expected = "an offset was used again")]
fn nor_one_that_an_absent_holder_had_replaced_after_min_isr_was_lowered() {
    let mut sim = Sim::with_brokers(3);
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
    restore_controllers(&mut sim, &backups);

    start(&mut sim, &CONTROLLERS);
    start(&mut sim, &[B, C]);
    sim.checks.expect_loss_from(scans, Offset::ZERO);
    sim.run_for(seconds(30));

    let batches = sim.fetch_at(B, scans, 0).unwrap();
    assert!(batches.iter().all(|it| it.header.base > Offset::ZERO), "an offset was used again");
}

/// The last replica cannot tell this from the known bug above.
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
