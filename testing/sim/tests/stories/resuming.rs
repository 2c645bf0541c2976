//! An operator ends a partition's wait for absent holders, and one of those returns with more records.

use hawser_model::Offset;
use hawser_protocol::batch::Batch;
use hawser_storage::fs::FileSystem;

use crate::blackouts::{after_a_blackout, start_all_but};
use crate::salvage::{CONTROLLERS, lose};
use crate::stage::*;
use crate::unclean::elect_unclean;
use crate::witnesses::back_up_unnoticed;

#[test]
fn a_broker_that_was_gone_on_without_stays_a_member_and_catches_up() {
    let (mut sim, scans, _) = after_a_blackout(Setup::default(), &[]);
    let replica = sim.replica_on(scans, C).unwrap().id;
    start_all_but(&mut sim, C);

    resume_without(&mut sim, [C]);
    assert_eq!(sim.write(&Parcel::plain(scans, "third")), 2);
    sim.start(C);
    sim.run_until(|sim| sim.state(scans, C) == Some(InSync));

    assert_eq!(sim.replica_on(scans, C).unwrap().id, replica);
    assert_eq!(status(&mut sim, A).set_aside, []);
    sim.audit();
}

#[test]
fn only_the_holders_that_are_named_are_given_up_and_the_status_has_a_line_for_each_cause() {
    let (mut sim, scans, disks) = after_a_blackout(Setup { brokers: 5, ..Setup::default() }, &[]);
    sim.wipe(disks[1]);
    start_all_but(&mut sim, C);

    resume_without_empty_disks(&mut sim);
    resume_without(&mut sim, [A, C]);
    resume(&mut sim, &Resume { empty_disks: true, restored: true, ..Resume::default() });
    assert_waits(&sim, scans, "`hawser resume --without 3 --empty-disks`");

    let causes = status(&mut sim, A).offline_causes;
    assert_eq!(causes.len(), 2, "{causes:?}");
    resume(&mut sim, causes[0].resume.as_ref().unwrap());
    assert_eq!(sim.write(&Parcel::plain(scans, "third")), 2);
}

#[test]
fn a_known_loss_is_accepted_only_by_saying_that_disks_were_restored() {
    let (mut sim, scans, _) = three_replicas();
    let disks = [A, B, C].map(|node| sim.disk_holding(scans, node));
    let backup = sim.back_up(disks[0]);
    sim.write(&Parcel::plain(scans, "lost"));
    sim.run_for(seconds(5));
    sim.kill(A, Blackout);
    sim.restore_image(disks[0], &backup);
    disks[1..].iter().for_each(|&disk| sim.wipe(disk));
    start_all(&mut sim);
    sim.run_for(seconds(30));

    let asked = Resume { empty_disks: true, ..Resume::default() };
    let refusal = sim.operate(Operation::Resume(asked)).unwrap_err();
    assert!(refusal.message.contains("stays offline"), "{refusal:?}");
    assert_waits(&sim, scans, "`hawser elect-unclean ");

    sim.checks.expect_loss_from(scans, Offset::ZERO);
    resume_as_restored(&mut sim);
    assert!(sim.write(&Parcel::plain(scans, "new")) > 1 << 32);
}

#[test]
fn a_holder_whose_release_the_controllers_have_lost_leads_only_beyond_skipped_offsets() {
    for are_emptied in [true, false] {
        let (mut sim, scans, _) = three_replicas();
        let disks = Vec::from_iter(sim.bays(B).chain(sim.bays(C)));
        sim.write(&Parcel::plain(scans, "shared"));
        sim.kill(A, Crash);
        sim.run_until(|sim| sim.leader(scans).is_some_and(|it| it != A));
        sim.write(&Parcel::plain(scans, "lost"));
        sim.kill(B, Blackout);
        lose(&mut sim, &CONTROLLERS);
        sim.start(A);
        if are_emptied {
            disks.iter().for_each(|&disk| sim.wipe(disk));
            sim.run_for(seconds(5));
            start_all(&mut sim);
        } else {
            CONTROLLERS.into_iter().for_each(|node| sim.start(node));
        }
        assert!(sim.recover_controllers(None));
        sim.run_for(seconds(30));

        let asked = Resume { without: [B, C].into(), empty_disks: true, ..Resume::default() };
        assert!(sim.operate(Operation::Resume(asked)).is_err());
        if !are_emptied {
            [B, C].into_iter().for_each(|it| sim.operate(Operation::RemoveBroker(it)).unwrap());
            sim.run_for(seconds(10));
        }
        assert_waits(&sim, scans, "`hawser resume --restored`");

        sim.checks.expect_loss_from(scans, Offset::new(1));
        resume_as_restored(&mut sim);
        assert_eq!(status(&mut sim, A).skipped_offsets.len(), 1);
        assert!(!sim.partition(scans).evidence.may_list_former_holders);
    }
}

#[test]
fn one_that_the_operator_knows_to_have_been_in_sync_leads_at_the_next_offset() {
    let (mut sim, scans, _) = three_replicas();
    sim.write(&Parcel::plain(scans, "first"));
    sim.kill(B, Blackout);
    lose(&mut sim, &CONTROLLERS);
    Vec::from_iter(sim.bays(B).chain(sim.bays(C))).into_iter().for_each(|disk| sim.wipe(disk));
    sim.start(A);
    sim.run_for(seconds(5));
    start_all(&mut sim);
    assert!(sim.recover_controllers(None));
    sim.run_for(seconds(30));
    assert_waits(&sim, scans, "`hawser resume --in-sync`");

    resume(&mut sim, &Resume { in_sync: true, ..Resume::default() });

    sim.run_until(|sim| sim.partition(scans).meets_min_isr());
    assert_eq!(sim.write(&Parcel::plain(scans, "second")), 1);
}

/// After a blackout [`A`] and [`B`] are back, and have lost these records unnoticed.
fn with_records_only_on_c(records: &[String]) -> (Sim, PartitionId) {
    let (mut sim, scans, _) = three_replicas_in(short_memory(4));
    sim.write(&Parcel::plain(scans, "shared"));
    let backups = [A, B].map(|node| back_up_unnoticed(&mut sim, scans, node));
    records.iter().for_each(|value| _ = sim.write(&Parcel::plain(scans, value)));
    sim.kill(A, Blackout);
    sim.clear_all();
    for (node, backup) in [A, B].into_iter().zip(&backups) {
        sim.restore_image(sim.disk_holding(scans, node), backup);
    }
    sim.checks.expect_loss_from(scans, Offset::new(1));
    (sim, scans)
}

/// The values in the disk's `*.log.aside` files, once it has lost all that was not fsynced.
fn values_set_aside(sim: &mut Sim, disk: Bay) -> Vec<String> {
    sim.kill(C, PowerLoss);
    let files = &sim.drive(disk).files;
    let names = files.list().unwrap().into_iter().filter(|name| name.ends_with(".log.aside"));
    let read = |name: String| Batch::parse_all(files.read(&name).unwrap().into()).unwrap();
    let mut batches = Vec::from_iter(names.flat_map(read));
    batches.sort_by_key(|it| it.header.base);
    batches.dedup_by_key(|it| it.header.base);
    sim.start(C);
    let records = Vec::from_iter(batches.iter().map(|it| it.records().unwrap()));
    let values = records.iter().flat_map(|it| it.iter()).map(|it| it.value.unwrap());
    values.map(|it| String::from_utf8(it.into()).unwrap()).collect()
}

/// [`C`]'s disk notes each commit with a later batch, so it knows of none if there is only one record.
fn assert_that_c_sets_its_records_aside_and_rejoins(go_on: fn(&mut Sim, PartitionId)) {
    for (count, is_moved) in [(1, false), (1, true), (5, false), (5, true)] {
        let records = Vec::from_iter((0..count).map(|it| format!("record {it} on C")));
        let (mut sim, scans) = with_records_only_on_c(&records);
        let disk = sim.disk_holding(scans, C);
        go_on(&mut sim, scans);
        sim.write(&Parcel::plain(scans, "without C"));
        if is_moved {
            reassign(&mut sim, scans, [A, B, D]);
            sim.run_for(seconds(10));
        }

        sim.start(C);
        sim.run_for(seconds(15));

        let status = status(&mut sim, A);
        let listed = Vec::from_iter(status.set_aside.iter().map(|it| (it.broker, it.from, it.to)));
        assert_eq!((listed, status.totals.under_replicated), (vec![(C, 1, 1 + count)], 0));
        assert_eq!(values_set_aside(&mut sim, disk), records);
        assert_eq!(sim.consume(scans), ["shared", "without C"]);
        sim.audit();
    }
}

#[test]
fn a_replica_that_resume_passed_over_sets_its_records_aside_and_rejoins() {
    assert_that_c_sets_its_records_aside_and_rejoins(|sim, _| {
        start_all_but(sim, C);
        resume_without(sim, [C]);
    });
}

#[test]
fn a_replica_that_a_skip_passed_over_sets_its_records_aside_and_rejoins() {
    assert_that_c_sets_its_records_aside_and_rejoins(|sim, _| {
        start_all_but(sim, C);
        resume_as_restored(sim);
    });
}

#[test]
fn a_replica_that_an_unclean_election_passed_over_sets_its_records_aside_and_rejoins() {
    assert_that_c_sets_its_records_aside_and_rejoins(|sim, scans| {
        start_all_but(sim, C);
        sim.run_for(seconds(5));
        elect_unclean(sim, scans);
    });
}

#[test]
fn a_removed_broker_that_returns_sets_its_records_aside() {
    assert_that_c_sets_its_records_aside_and_rejoins(|sim, _| {
        start_all_but(sim, C);
        sim.run_for(seconds(5));
        sim.operate(Operation::RemoveBroker(C)).unwrap();
    });
}

#[test]
fn a_replica_is_not_deleted_before_its_records_are_set_aside_whenever_the_power_fails() {
    for delay in [0, 1, 5, 20, 150, 210, 400] {
        let records = Vec::from_iter((0..5).map(|it| format!("record {it} on C")));
        let (mut sim, scans) = with_records_only_on_c(&records);
        let (disk, old) = (sim.disk_holding(scans, C), sim.replica_on(scans, C).unwrap().id);
        start_all_but(&mut sim, C);
        resume_without(&mut sim, [C]);
        sim.write(&Parcel::plain(scans, "without C"));
        sim.start(C);
        sim.run_until(|sim| sim.partition(scans).replica(old).is_none());

        sim.run_for(millis(delay));
        sim.kill(C, PowerLoss);
        sim.start(C);
        sim.run_for(seconds(10));

        assert_eq!(status(&mut sim, A).set_aside.len(), 1, "{delay}");
        assert_eq!(values_set_aside(&mut sim, disk), records, "{delay}");
    }
}

#[test]
fn a_replica_that_nobody_agreed_to_go_on_without_keeps_its_records_until_an_operator_does() {
    let (mut sim, scans, _) = three_replicas();
    let disks = [A, B, C].map(|node| sim.disk_holding(scans, node));
    sim.write(&Parcel::plain(scans, "shared"));
    let backups = [0, 1].map(|it| sim.back_up(disks[it]));
    ["only", "on", "C"].iter().for_each(|value| _ = sim.write(&Parcel::plain(scans, value)));
    lose_follower(&mut sim, scans, C);
    sim.write(&Parcel::plain(scans, "this releases C"));
    sim.kill(A, Blackout);
    disks.iter().zip(&backups).for_each(|(&disk, backup)| sim.restore_image(disk, backup));
    sim.checks.expect_loss_from(scans, Offset::new(1));
    start_all_but(&mut sim, C);
    sim.write(&Parcel::plain(scans, "without C"));
    sim.start(C);
    sim.run_for(seconds(60));
    let advice = status(&mut sim, A).under_replicated.remove(0).waiting_for.concat();
    assert!(advice.contains("--accept-loss, rebuilds it"), "{advice}");

    elect_unclean(&mut sim, scans);
    sim.run_for(seconds(15));

    assert_eq!(sim.state(scans, C), Some(InSync));
    assert_eq!(values_set_aside(&mut sim, disks[2]), ["shared", "only", "on", "C"]);
    assert_eq!(sim.consume(scans), ["shared", "without C"]);
}

#[test]
fn a_replica_that_returns_with_records_that_were_written_off_sets_them_aside() {
    let (mut sim, scans, mut truck) =
        three_replicas_in(Setup { brokers: 5, ..crate::groups::setup() });
    let history = write_history(&mut sim, &mut truck, 10);
    let disks = [A, B, C].map(|node| sim.disk_holding(scans, node));
    sim.run_for(seconds(5));
    lose_follower(&mut sim, scans, C);
    sim.checks.expect_loss_before(scans, Offset::new(4));
    for &disk in &disks[..2] {
        sim.corrupt_within(disk, ".segment", history[3].as_bytes());
    }
    sim.run_for(seconds(10));
    elect_unclean(&mut sim, scans);

    sim.start(C);
    sim.run_for(seconds(15));

    assert_eq!(sim.state(scans, C), Some(InSync));
    assert_eq!(values_set_aside(&mut sim, disks[2]), history[3..4]);

    // The replicas that lack those records are deleted as usual.
    let leaving = [A, B].map(|node| sim.replica_on(scans, node).unwrap());
    reassign(&mut sim, scans, [C, D, E]);
    sim.run_for(seconds(20));
    assert_eq!(leaving.map(|it| sim.checks.durable_end(it.disk, it.id)), [None; 2]);
    assert_eq!(status(&mut sim, A).set_aside.len(), 1);
}
