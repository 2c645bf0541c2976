//! Controllers that have lost the cluster time must make nothing older than it is.
//!
//! See `journal/bugs/second-restore-expires-records-early.md`.

use hawser_model::Timestamp;
use hawser_protocol::batch::Builder;
use hawser_protocol::peer::Message;
use hawser_protocol::peer::control::FromController;
use hawser_sim::world::Backup;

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
    write_value(sim, scans, date, "scan");
}

fn write_value(sim: &mut Sim, scans: PartitionId, date: Timestamp, value: &str) {
    let batch = Builder::new().record(date, None, Some(value.as_bytes())).finish();
    sim.write(&Parcel::of(scans, batch));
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

/// The backups are three retentions apart, with no decision between them.
fn with_two_backups() -> (Sim, PartitionId, [[Backup; 3]; 2]) {
    let mut sim = Sim::with(Setup::default());
    let scans = sim.create_partition_with([A, B, C], &[("retention.ms", "100000")]);
    sim.run_for(seconds(5));
    let older = back_up_controllers(&mut sim);
    sim.run_for(seconds(300));
    let newer = back_up_controllers(&mut sim);
    (sim, scans, [older, newer])
}

/// Every clock is right. The record is dated long ago, so only its stamp keeps it.
fn restore_an_older_backup_and_then_a_newer(are_decisions_lost: bool) {
    let (mut sim, scans, [older, newer]) = with_two_backups();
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
fn nor_does_it_if_the_older_one_lacked_no_decision() {
    restore_an_older_backup_and_then_a_newer(false);
}

#[test]
fn nor_does_it_if_the_brokers_heard_the_older_ones_time_and_never_its_term() {
    let (mut sim, scans, [older, newer]) = with_two_backups();
    restore_controllers(&mut sim, &older);
    let deaf = sim.lose(|it| {
        use FromController::{Changes, Snapshot};
        matches!(it.message, Some(Message::ToBroker(Changes { .. } | Snapshot(_))))
    });
    start_all(&mut sim);
    sim.run_until(|sim| sim.has_an_active_controller());
    sim.run_for(seconds(2));
    let date = sim.true_wall_time() - seconds(1000);
    write(&mut sim, scans, date);

    black_out_brokers(&mut sim);
    restore_controllers(&mut sim, &newer);
    sim.clear(deaf);
    start_all(&mut sim);
    sim.run_for(seconds(40));

    assert_eq!(sim.consume(scans), ["scan"]);
}

/// Each recovery is from either backup or from none, under running brokers or restarted ones.
#[test]
fn no_two_recoveries_in_a_row_delete_a_record_early_or_keep_it_for_good() {
    let recoveries = [Some(0), Some(1), None].map(|it| [(it, false), (it, true)]).concat();
    for pair in recoveries.iter().flat_map(|a| recoveries.iter().map(move |b| [*a, *b])) {
        let (mut sim, scans, backups) = with_two_backups();
        for ((backup, do_brokers_restart), value) in pair.into_iter().zip(["first", "second"]) {
            if do_brokers_restart {
                black_out_brokers(&mut sim);
            }
            match backup {
                Some(backup) => restore_controllers(&mut sim, &backups[backup]),
                None => lose(&mut sim, &CONTROLLERS),
            }
            go_on(&mut sim);
            let date = sim.true_wall_time() - seconds(1000);
            write_value(&mut sim, scans, date, value);
        }

        assert_eq!(sim.consume(scans), ["first", "second"], "after {pair:?}");
        sim.run_for(seconds(110));
        let start = sim.cluster().partition(scans).unwrap().start.offset;
        assert_eq!(start.get(), 2, "after {pair:?}");
    }
}
