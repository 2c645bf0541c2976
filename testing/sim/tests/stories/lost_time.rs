//! Controllers that have lost the cluster time must make nothing older than it is.
//!
//! See `journal/bugs/second-restore-expires-records-early.md`.

use hawser_model::Timestamp;
use hawser_protocol::batch::Builder;

use crate::restored_controllers::*;
use crate::salvage::*;
use crate::stage::*;

const DAY_MS: i64 = 86_400_000;

fn kept_for_an_hour() -> (Sim, PartitionId) {
    let mut sim = Sim::with(Setup::default());
    let scans = sim.create_partition_with([A, B, C], &[("retention.ms", "3600000")]);
    (sim, scans)
}

fn write(sim: &mut Sim, scans: PartitionId, date: Timestamp) {
    sim.write(&Parcel::of(scans, Builder::new().record(date, None, Some(b"scan")).finish()));
    sim.run_for(seconds(2));
}

fn salvage_with_clocks_off_by(sim: &mut Sim, error: i64) {
    sim.nodes().for_each(|node| sim.skew_clock(node, error));
    lose(sim, &CONTROLLERS);
    go_on(sim);
}

fn go_on(sim: &mut Sim) {
    start_all(sim);
    assert!(carries_on(sim));
    sim.run_for(seconds(30));
}

#[test]
fn a_salvage_under_clocks_that_are_ahead_deletes_nothing_if_the_brokers_keep_running() {
    let (mut sim, scans) = kept_for_an_hour();
    let date = sim.true_wall_time();
    write(&mut sim, scans, date);

    salvage_with_clocks_off_by(&mut sim, DAY_MS);

    assert_eq!(sim.consume(scans), ["scan"]);
}

#[test]
fn nor_does_it_if_they_have_all_restarted() {
    let (mut sim, scans) = kept_for_an_hour();
    let date = sim.true_wall_time();
    write(&mut sim, scans, date);

    black_out_brokers(&mut sim);
    salvage_with_clocks_off_by(&mut sim, DAY_MS);

    assert_eq!(sim.consume(scans), ["scan"]);
}

/// The simulator found this as seed 1000005700000997, where a marker went early.
#[test]
fn a_restore_to_before_a_salvage_under_clocks_that_were_behind_deletes_nothing() {
    let (mut sim, scans) = kept_for_an_hour();
    let backups = back_up_controllers(&mut sim);
    black_out_brokers(&mut sim);
    salvage_with_clocks_off_by(&mut sim, -DAY_MS);
    write(&mut sim, scans, Timestamp::new(-1));

    black_out_brokers(&mut sim);
    restore_controllers(&mut sim, &backups);
    go_on(&mut sim);

    assert_eq!(sim.consume(scans), ["scan"]);
}

/// Every clock is right. The record is dated long ago, so only its stamp keeps it.
fn restore_an_older_backup_and_then_a_newer(are_decisions_lost: bool) {
    let mut sim = Sim::with(Setup::default());
    let scans = sim.create_partition_with([A, B, C], &[("retention.ms", "100000")]);
    sim.run_for(seconds(5));
    let older = back_up_controllers(&mut sim);
    sim.run_for(seconds(300));
    let newer = back_up_controllers(&mut sim);
    if are_decisions_lost {
        black_out_brokers(&mut sim);
        start_all(&mut sim);
        sim.run_for(seconds(20));
    }
    restore_controllers(&mut sim, &older);
    go_on(&mut sim);
    let date = sim.true_wall_time() - seconds(1000);
    write(&mut sim, scans, date);

    black_out_brokers(&mut sim);
    restore_controllers(&mut sim, &newer);
    go_on(&mut sim);

    assert_eq!(sim.consume(scans), ["scan"]);
}

#[test]
fn a_newer_backup_that_is_restored_after_an_older_one_deletes_nothing() {
    restore_an_older_backup_and_then_a_newer(true);
}

#[test]
#[should_panic = "starts at 1 too soon"]
fn nor_does_it_if_the_older_one_lacked_no_decision() {
    restore_an_older_backup_and_then_a_newer(false);
}
