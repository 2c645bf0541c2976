//! Restored controllers start without a holder that went on after their backup. They wait for it,
//! and once it is back its partitions serve all that it had acknowledged. If an operator has gone on
//! without it, it is refused and keeps its records.

use hawser_model::Offset;
use hawser_model::metadata::Topic;
use hawser_protocol::peer::Message;
use hawser_protocol::peer::control::FromBroker;
use hawser_sim::clients::requests;
use hawser_sim::world::Backup;

use crate::absent_holders::stop;
use crate::groups::{commit_offset, coordinate, fetch_offset, setup};
use crate::restored_controllers::{back_up_controllers, restore_controllers, start};
use crate::salvage::{CONTROLLERS, assert_awaited, black_out_brokers};
use crate::stage::*;
use crate::unclean::elect_unclean;

/// [`A`] acknowledges `first` at offset 1, alone and after the controllers' backup. Those are restored,
/// and start with only [`B`] and [`C`].
fn restored_without_a(min_isr: &str) -> (Sim, PartitionId) {
    restored_without_a_after(min_isr, |_, _| {})
}

/// The same, but [`A`] goes on in this way before the restore.
fn restored_without_a_after(min_isr: &str, go_on: fn(&mut Sim, PartitionId)) -> (Sim, PartitionId) {
    let mut sim = Sim::with(Setup { brokers: 4, ..setup() });
    stop(&mut sim, D);
    let scans = match min_isr {
        "1" => sim.create_partition_with([A, B], &[("min.insync.replicas", "1")]),
        _ => sim.create_partition([A, B, C]),
    };
    coordinate(&mut sim, Topic::GROUPS);
    sim.start(D);
    commit(&mut sim, scans, 17);
    sim.write(&Parcel::plain(scans, "shared"));
    let first = sim.sender(scans).pack("first");
    sim.run_for(seconds(1));
    [B, C].into_iter().for_each(|node| sim.stop(node));
    sim.run_until(|sim| !sim.is_running(B) && !sim.is_running(C));
    let backups = back_up_controllers(&mut sim);
    configure(&mut sim, A, scans, "min.insync.replicas", "1");
    configure(&mut sim, A, scans, "retention.ms", "-1");
    // Its leader epoch passes any that the restored controllers would choose.
    for _ in 0..2 {
        stop(&mut sim, A);
        sim.start(A);
        sim.run_for(seconds(5));
    }
    assert_eq!(sim.write(&first), 1);
    go_on(&mut sim, scans);
    restore_without_a(&mut sim, scans, &backups);
    // It is committed a second time if its history is chosen after a skip.
    sim.checks.expect_again(scans, first.stamp());
    (sim, scans)
}

fn restore_without_a(sim: &mut Sim, scans: PartitionId, backups: &[Backup; 3]) {
    sim.run_for(seconds(3));
    black_out_brokers(sim);
    sim.kill(D, PowerLoss);
    restore_controllers(sim, backups);
    start(sim, &CONTROLLERS);
    start(sim, &[B, C]);
    assert_awaited(sim, &[A, D]);
    for node in [B, C] {
        assert!(sim.write_at(node, &Parcel::plain(scans, "too early")).is_err());
        assert!(sim.fetch_at(node, scans, 1).is_err(), "a consumer may pass the record's offset");
    }
}

fn commit(sim: &mut Sim, scans: PartitionId, offset: i64) {
    assert!([B, C, A].into_iter().any(|node| commit_offset(sim, node, scans, offset).is_ok()));
}

fn bring_back_a(sim: &mut Sim) {
    start(sim, &[A, D]);
    sim.run_for(seconds(30));
}

#[test]
fn the_record_of_a_late_holder_that_went_on_alone_is_served_unaided_and_with_no_skip() {
    for min_isr in ["1", "2"] {
        let (mut sim, scans) = restored_without_a(min_isr);

        bring_back_a(&mut sim);

        assert_eq!(sim.write(&Parcel::plain(scans, "second")), 2);
        assert_eq!(sim.consume(scans), ["shared", "first", "second"]);
        let offsets = coordinate(&mut sim, Topic::GROUPS);
        let coordinator = sim.leader(offsets).unwrap();
        assert_eq!(fetch_offset(&mut sim, coordinator, scans), Ok(17));
        assert_eq!(status(&mut sim, A).skipped_offsets, []);
    }
}

#[test]
fn an_uncommitted_batch_does_not_take_the_place_of_a_late_holders_record() {
    let mut sim = Sim::with_brokers(4);
    let scans = sim.create_partition([B, A, C]);
    sim.write(&Parcel::plain(scans, "shared"));
    sim.run_for(seconds(1));
    let withheld = sim.lose(is_feed);
    sim.send(B, &Parcel::plain(scans, "stranded"));
    sim.run_until(|sim| sim.on_disk(scans, B) > 1);
    [B, C].into_iter().for_each(|node| sim.stop(node));
    sim.run_until(|sim| !sim.is_running(B) && !sim.is_running(C));
    sim.clear(withheld);
    let backups = back_up_controllers(&mut sim);
    configure(&mut sim, A, scans, "min.insync.replicas", "1");
    assert_eq!(sim.write(&Parcel::plain(scans, "first")), 1);
    restore_without_a(&mut sim, scans, &backups);
    bring_back_a(&mut sim);

    assert_eq!(sim.consume(scans), ["shared", "first"]);
}

/// [`A`]'s last write is damaged, and an operator accepts that.
fn skip_on_a(sim: &mut Sim, scans: PartitionId) {
    let disk = sim.disk_holding(scans, A);
    sim.write(&Parcel::plain(scans, "damaged"));
    sim.kill(A, PowerLoss);
    crate::skips::damage_both_ends(sim, disk, Some(hawser_storage::fs::Damage::Deletion));
    sim.checks.expect_loss_from(scans, Offset::new(2));
    sim.start(A);
    sim.run_for(seconds(15));
    elect_unclean(sim, scans);
}

#[test]
fn no_replica_is_said_to_keep_records_after_a_late_holder_had_skipped() {
    let (mut sim, scans) = restored_without_a_after("2", skip_on_a);

    bring_back_a(&mut sim);

    assert_eq!(sim.consume(scans), ["shared", "first"]);
    assert!(sim.write(&Parcel::plain(scans, "second")) > 1 << 32);
    let status = status(&mut sim, A);
    assert_eq!((status.totals.under_replicated, status.set_aside), (0, Vec::new()));
}

#[test]
fn a_batch_that_a_resumed_leader_has_committed_outweighs_a_later_leaders_uncommitted_ones() {
    let mut sim = Sim::with_brokers(3);
    let scans = sim.create_partition([B, C, A]);
    sim.write(&Parcel::plain(scans, "shared"));
    let retried = sim.sender(scans).pack("retried");
    sim.run_for(seconds(1));
    let withheld = sim.lose(is_feed);
    sim.send(B, &retried);
    sim.run_until(|sim| sim.on_disk(scans, B) == 2);
    sim.stop(B);
    assert_eq!(sim.run_until_led_by_another_than(scans, B), C);
    sim.run_for(millis(50));
    ["lost", "too"].into_iter().for_each(|value| _ = sim.send(C, &Parcel::plain(scans, value)));
    sim.run_until(|sim| sim.on_disk(scans, C) == 3);
    CONTROLLERS.into_iter().chain([C]).for_each(|node| sim.kill(node, Crash));
    sim.stop(A);
    sim.run_until(|sim| !sim.is_running(B) && !sim.is_running(A));
    sim.clear(withheld);

    start(&mut sim, &CONTROLLERS);
    start(&mut sim, &[B, A]);
    resume_without(&mut sim, [C]);
    assert_eq!(sim.write(&retried), 1);
    [B, A].into_iter().for_each(|node| sim.kill(node, Crash));
    start(&mut sim, &[C, B]);
    sim.run_for(seconds(10));

    let told = elect_unclean(&mut sim, scans);
    assert!(told.contains("goes to broker 2"), "{told}");
}

fn proposes(packet: &Packet) -> bool {
    matches!(
        &packet.message,
        Some(Message::ToController(FromBroker::Heartbeat(it))) if !it.proposals.is_empty()
    )
}

/// [`B`] has an uncommitted batch at offset 1 when the controllers are backed up. [`A`] acknowledges two
/// records from there on alone, and crashes before it has noted that.
#[test]
fn a_late_holder_that_had_noted_no_commit_loses_no_record() {
    let mut sim = Sim::with_brokers(4);
    let scans = sim.create_partition([B, A, C]);
    sim.write(&Parcel::plain(scans, "shared"));
    sim.run_for(seconds(3));
    let withheld = sim.lose(is_feed);
    sim.send(B, &Parcel::plain(scans, "stranded"));
    sim.run_until(|sim| sim.on_disk(scans, B) == 2);
    [B, C].into_iter().for_each(|node| sim.stop(node));
    sim.run_until(|sim| !sim.is_running(B) && !sim.is_running(C));
    sim.clear(withheld);
    let backups = back_up_controllers(&mut sim);
    let unreleased = sim.lose(proposes);
    configure(&mut sim, A, scans, "min.insync.replicas", "1");
    sim.run_for(millis(100));
    let pending = ["first", "second"].map(|it| sim.send(A, &Parcel::plain(scans, it)));
    sim.run_for(millis(100));
    assert_eq!(sim.on_disk(scans, A), 3);
    sim.clear(unreleased);
    let offsets = pending.map(|it| sim.receipt(&it).unwrap() as usize);
    sim.kill(A, PowerLoss);
    restore_without_a(&mut sim, scans, &backups);
    bring_back_a(&mut sim);

    let served = sim.consume(scans);
    assert_eq!((served.len(), offsets.map(|it| &*served[it])), (3, ["first", "second"]));
}

/// The operator recovers the controllers without [`A`], and accepts the loss of what only that has.
fn skipped_without_a(min_isr: &str) -> (Sim, PartitionId) {
    let (mut sim, scans) = restored_without_a(min_isr);
    assert!(sim.recover_controllers(None));
    sim.run_for(seconds(60));
    assert_waits(&sim, scans, "broker 1");
    sim.checks.expect_loss_from(scans, Offset::new(1));
    resume_as_restored(&mut sim);
    sim.run_for(seconds(10));
    (sim, scans)
}

fn write_without_a(sim: &mut Sim, scans: PartitionId, value: &str) -> u64 {
    let parcel = Parcel::plain(scans, value);
    [B, C].into_iter().find_map(|node| sim.write_at(node, &parcel).ok()).unwrap()
}

fn is_a_refused(sim: &Sim) -> bool {
    sim.status().unwrap().metadata_wait.is_some_and(|it| it.histories.iter().any(|it| it.0 == A))
}

#[test]
fn a_late_holder_undoes_nothing_that_was_acknowledged_after_a_skip_without_it() {
    for (min_isr, is_deleted) in [("1", false), ("1", true), ("2", false), ("2", true)] {
        let (mut sim, scans) = skipped_without_a(min_isr);
        let second = write_without_a(&mut sim, scans, "second");
        assert!(second > 1 << 32, "an offset was used again");
        commit(&mut sim, scans, 18);
        if is_deleted {
            let request = requests::delete_records(&sim.target(scans), Offset::new(second))
                .with_timeout_ms(10_000);
            let answers = [B, C].map(|node| sim.request(node, &request, 2).unwrap());
            let starts = answers.map(|it| it.topics[0].partitions[0].low_watermark);
            assert!(starts.contains(&(second as i64)), "{starts:?}");
        }

        bring_back_a(&mut sim);

        assert!(is_a_refused(&sim));
        assert_eq!(sim.on_disk(scans, A), 2);
        assert_eq!(write_without_a(&mut sim, scans, "third"), second + 1);
        let told = [B, C].into_iter().find_map(|node| fetch_offset(&mut sim, node, scans).ok());
        assert_eq!(told, Some(18));
    }
}

#[test]
fn a_late_holders_record_is_served_if_its_history_is_chosen_after_a_skip_without_it() {
    for (min_isr, is_written) in [("1", false), ("1", true), ("2", false), ("2", true)] {
        let (mut sim, scans) = skipped_without_a(min_isr);
        if is_written {
            write_without_a(&mut sim, scans, "second");
        }
        bring_back_a(&mut sim);
        assert!(is_a_refused(&sim));
        let (on_b, end) = (sim.replica_on(scans, B).unwrap(), sim.on_disk(scans, B));
        sim.checks.expect_loss_from(scans, Offset::new(1));

        // They would exit, since they have acted on the other history.
        [B, C].into_iter().for_each(|node| sim.kill(node, Crash));
        start_all(&mut sim);
        assert!(sim.recover_controllers(Some(A)));
        sim.run_for(seconds(30));
        // The refused replicas were enough to commit, and a lost decision may have let them.
        assert_waits(&sim, scans, "hawser resume --in-sync");
        resume(&mut sim, &Resume { in_sync: true, ..Resume::default() });
        sim.run_for(seconds(1));

        assert_eq!(sim.consume(scans), ["shared", "first"]);
        assert_eq!(sim.checks.durable_end(on_b.disk, on_b.id), Some(Offset::new(end)));
    }
}
