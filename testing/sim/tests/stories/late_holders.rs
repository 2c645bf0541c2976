//! Restored controllers skip offsets without a holder that went on after their backup. Then it returns,
//! and its metadata is salvaged.

use hawser_model::Offset;
use hawser_model::metadata::{OffsetSkip, Topic};
use hawser_protocol::peer::Message;
use hawser_protocol::peer::control::FromBroker;
use hawser_sim::clients::requests;
use hawser_sim::world::Backup;

use crate::absent_holders::stop;
use crate::groups::{commit_offset, coordinate, fetch_offset, setup};
use crate::restored_controllers::{back_up_controllers, restore_controllers, start};
use crate::salvage::{CONTROLLERS, black_out_brokers};
use crate::stage::*;
use crate::unclean::elect_unclean;

/// [`A`] acknowledges `first` at offset 1, alone and after the controllers' backup. Those are restored,
/// and [`B`] and [`C`] skip from there.
fn skipped_without_a(min_isr: &str) -> (Sim, PartitionId) {
    skipped_without_a_after(min_isr, |_, _| {})
}

/// The same, but [`A`] goes on in this way before the restore.
fn skipped_without_a_after(min_isr: &str, go_on: fn(&mut Sim, PartitionId)) -> (Sim, PartitionId) {
    let mut sim = Sim::with(setup());
    // With a minimum of 1 a third replica would be released and rejoin, which no salvage can allow for.
    let scans = match min_isr {
        "1" => sim.create_partition_with([A, B], &[("min.insync.replicas", "1")]),
        _ => sim.create_partition([A, B, C]),
    };
    coordinate(&mut sim, Topic::GROUPS);
    commit(&mut sim, scans, 17);
    sim.write(&Parcel::plain(scans, "shared"));
    let first = sim.sender(scans).pack("first");
    sim.run_for(seconds(1));
    [B, C].into_iter().for_each(|node| sim.stop(node));
    sim.run_until(|sim| !sim.is_running(B) && !sim.is_running(C));
    let backups = back_up_controllers(&mut sim);
    configure(&mut sim, A, scans, "min.insync.replicas", "1");
    configure(&mut sim, A, scans, "retention.ms", "-1");
    // Its leader epoch passes the one in which the others will skip.
    for _ in 0..2 {
        stop(&mut sim, A);
        sim.start(A);
        sim.run_for(seconds(5));
    }
    assert_eq!(sim.write(&first), 1);
    go_on(&mut sim, scans);
    restore_without_a(&mut sim, scans, &backups);
    // It is committed a second time if that holder is elected.
    sim.checks.expect_again(scans, first.stamp());
    (sim, scans)
}

fn restore_without_a(sim: &mut Sim, scans: PartitionId, backups: &[Backup; 3]) {
    sim.run_for(seconds(3));
    black_out_brokers(sim);
    restore_controllers(sim, backups);
    start(sim, &CONTROLLERS);
    start(sim, &[B, C]);
    sim.checks.expect_loss_from(scans, Offset::new(1));
    sim.run_for(seconds(30));
}

fn commit(sim: &mut Sim, scans: PartitionId, offset: i64) {
    assert!([B, C, A].into_iter().any(|node| commit_offset(sim, node, scans, offset).is_ok()));
}

fn write_without_a(sim: &mut Sim, scans: PartitionId) -> u64 {
    let parcel = Parcel::plain(scans, "second");
    [B, C].into_iter().find_map(|node| sim.write_at(node, &parcel).ok()).unwrap()
}

fn bring_back_a(sim: &mut Sim) {
    sim.start(A);
    sim.run_for(seconds(30));
}

#[test]
fn an_unclean_election_after_a_salvage_names_what_the_restored_controllers_had_skipped() {
    let (mut sim, scans) = skipped_without_a("2");
    write_without_a(&mut sim, scans);
    bring_back_a(&mut sim);

    let told = elect_unclean(&mut sim, scans);

    assert!(told.contains("records at the skipped offsets 1 to "), "{told}");
    sim.run_until_settled();
    assert_eq!(sim.consume(scans), ["shared", "second"]);
}

#[test]
fn it_also_names_the_records_before_a_skip_if_the_late_holder_may_have_replaced_them() {
    let mut sim = Sim::with_brokers(3);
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
    write_without_a(&mut sim, scans);
    bring_back_a(&mut sim);

    let told = elect_unclean(&mut sim, scans);

    assert!(told.contains("records before offset 2 may be lost too"), "{told}");
}

#[test]
fn a_late_holder_loses_no_record_to_replicas_that_have_written_only_a_skip() {
    let (mut sim, scans) = skipped_without_a("2");
    bring_back_a(&mut sim);
    sim.checks.expect_loss_from(scans, Offset::new(1));

    let told = elect_unclean(&mut sim, scans);

    assert!(
        told.contains("goes to broker 1, and any acknowledged records from offset 2 on"),
        "{told}"
    );
    sim.run_until_settled();
    sim.write(&Parcel::plain(scans, "second"));
    assert_eq!(sim.consume(scans), ["shared", "first", "second"]);
    assert_eq!(sim.partition(scans).skips.len(), 1, "a record lies amid a skip");
}

#[test]
fn a_late_holder_that_is_elected_skips_past_what_the_restored_controllers_had_used() {
    let (mut sim, scans) = skipped_without_a("1");
    let second = write_without_a(&mut sim, scans);
    bring_back_a(&mut sim);
    [B, C].into_iter().for_each(|node| stop(&mut sim, node));
    sim.checks.expect_loss_from(scans, Offset::new(1));

    sim.run_for(seconds(10));
    sim.operate(Operation::ElectUnclean(scans)).unwrap();
    sim.run_for(seconds(5));

    let third = sim.write(&Parcel::plain(scans, "third"));
    assert!(third > second + OffsetSkip::BATCH_OFFSETS, "{third} is not well beyond {second}");
}

#[test]
fn a_salvage_keeps_the_skips_in_the_internal_topics() {
    let (mut sim, scans) = skipped_without_a("2");
    commit(&mut sim, scans, 18);
    let skipped = status(&mut sim, B).skipped_offsets;
    let to = skipped.iter().find(|it| it.topic == Topic::GROUPS).unwrap().to;

    bring_back_a(&mut sim);

    let offsets = coordinate(&mut sim, Topic::GROUPS);
    let skips = &sim.partition(offsets).skips;
    assert!(skips.iter().any(|it| it.to.get() == to), "the skip was forgotten");
    let coordinator = sim.leader(offsets).unwrap();
    assert_eq!(fetch_offset(&mut sim, coordinator, scans), Ok(18));
    assert_eq!(sim.partition(offsets).in_sync().count(), 3);
}

// A known bug: journal/bugs/late-holder-stops-a-partition-that-skipped.md
#[test]
#[should_panic(expected = "the partition waits for an operator")]
fn a_late_holder_leads_unaided_if_the_others_have_written_only_a_skip() {
    let (mut sim, scans) = skipped_without_a("2");
    bring_back_a(&mut sim);
    assert!(sim.leader(scans).is_some(), "the partition waits for an operator");
}

// A known bug: journal/bugs/skip-gives-up-a-lone-holders-records.md
#[test]
#[should_panic(expected = "an acknowledged record is not served")]
fn the_record_of_a_late_holder_that_went_on_alone_is_served_though_clients_write_meanwhile() {
    let (mut sim, scans) = skipped_without_a("1");
    // A partition that waited would refuse this.
    _ = sim.write_at(B, &Parcel::plain(scans, "second"));

    bring_back_a(&mut sim);

    let served = sim.leader(scans).map(|_| sim.consume(scans)).unwrap_or_default();
    assert!(served.contains(&"first".into()), "an acknowledged record is not served");
}

#[test]
fn the_status_blames_no_disk_for_a_partition_that_its_late_holder_has_stopped() {
    let (mut sim, scans) = skipped_without_a("2");
    bring_back_a(&mut sim);
    let replicas = &sim.partition(scans).replicas;
    assert!(replicas.iter().all(|it| sim.cluster().is_healthy(it)));

    let waits = status(&mut sim, A).under_replicated.into_iter().flat_map(|it| it.waiting_for);

    for wait in waits {
        assert!(!wait.contains("lost disk"), "no disk is lost, but the status waits for {wait}");
    }
}

/// [`A`]'s last write is damaged, and it skips from offset 2.
fn skip_on_a(sim: &mut Sim, scans: PartitionId) {
    let disk = sim.disk_holding(scans, A);
    sim.write(&Parcel::plain(scans, "damaged"));
    sim.kill(A, PowerLoss);
    sim.corrupt_within(disk, ".journal", b"damaged");
    sim.checks.expect_loss_from(scans, Offset::new(2));
    sim.start(A);
    sim.run_for(seconds(15));
    assert_eq!(sim.partition(scans).skips[0].from.end, Offset::new(2));
}

#[test]
fn a_lost_record_is_counted_although_another_branch_had_skipped_its_offset() {
    let (mut sim, scans) = skipped_without_a_after("2", skip_on_a);
    bring_back_a(&mut sim);
    sim.checks.expect_loss_from(scans, Offset::new(1));
    elect_unclean(&mut sim, scans);
    sim.run_until_settled();
    assert_eq!(sim.consume(scans), ["shared", "first"]);

    sim.run_for(seconds(5));
    sim.checks.expect_loss_before(scans, Offset::new(2));
    for node in [A, B, C] {
        sim.corrupt_within(sim.disk_holding(scans, node), ".segment", b"first");
    }
    sim.run_for(seconds(8));
    let told = elect_unclean(&mut sim, scans);

    assert!(told.contains("and 1 records between offsets 1 and 2 are lost"), "{told}");
}

#[test]
fn a_batch_that_a_skip_has_committed_outweighs_a_later_leaders_uncommitted_ones() {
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
    sim.run_for(seconds(30));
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
/// records from there on alone, and crashes before it has noted that. The restored controllers skip from
/// offset 2, and [`A`] returns. Returns what the unclean election says.
fn elect_beside_a_late_holder_that_noted_no_commit() -> String {
    let mut sim = Sim::with_brokers(3);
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
    pending.iter().for_each(|it| _ = sim.receipt(it).unwrap());
    sim.kill(A, PowerLoss);
    restore_without_a(&mut sim, scans, &backups);
    bring_back_a(&mut sim);
    sim.checks.expect_loss_from(scans, Offset::new(1));
    elect_unclean(&mut sim, scans)
}

#[test]
fn the_records_before_a_skip_are_named_although_the_late_holder_had_noted_no_commit() {
    let told = elect_beside_a_late_holder_that_noted_no_commit();
    assert!(told.contains("records before offset 2 may be lost too"), "{told}");
}

// A known bug: journal/bugs/late-holder-passes-for-a-released-replica.md
#[test]
#[should_panic(expected = "acknowledged records gave way to an unacknowledged one")]
fn a_late_holder_that_had_noted_no_commit_is_elected_over_a_bare_skip() {
    let told = elect_beside_a_late_holder_that_noted_no_commit();
    let is_elected = told.contains("goes to broker 1");
    assert!(is_elected, "acknowledged records gave way to an unacknowledged one: {told}");
}

#[test]
fn a_salvage_keeps_a_skip_that_the_other_branchs_log_start_has_passed() {
    let (mut sim, scans) = skipped_without_a("1");
    let second = write_without_a(&mut sim, scans);
    let request = requests::delete_records(&sim.target(scans), Offset::new(second));
    let deleted = sim.request(B, &request.with_timeout_ms(10_000), 2).unwrap();
    assert_eq!(deleted.topics[0].partitions[0].low_watermark as u64, second);
    sim.run_for(seconds(5));
    stop(&mut sim, B);
    sim.checks.expect_loss_from(scans, Offset::new(1));

    bring_back_a(&mut sim);

    let third = sim.write(&Parcel::plain(scans, "third"));
    let least = OffsetSkip::target(Offset::new(second)).get();
    assert!(third >= least, "{third} is not a whole skip beyond {second}");
}

// A known bug: journal/bugs/bare-skip-passes-for-records.md
#[test]
#[should_panic(expected = "a replica with only a skip is said to keep records")]
fn the_status_calls_no_bare_skip_acknowledged_records() {
    let (mut sim, scans) = skipped_without_a_after("2", skip_on_a);
    bring_back_a(&mut sim);
    sim.checks.expect_loss_from(scans, Offset::new(1));
    elect_unclean(&mut sim, scans);
    sim.run_until_settled();
    sim.run_for(seconds(5));
    assert_eq!(sim.consume(scans), ["shared", "first"]);

    let skips = status(&mut sim, A).skipped_offsets;

    assert!(
        skips.iter().all(|it| it.topic.starts_with("__") || it.kept_on.is_empty()),
        "a replica with only a skip is said to keep records: {skips:?}"
    );
}

// A known bug: journal/bugs/consumer-has-passed-a-late-holders-records.md
#[test]
#[should_panic(expected = "a consumer misses a record")]
fn a_consumer_that_has_passed_a_bare_skip_is_given_the_records_of_the_late_holder() {
    let (mut sim, scans) = skipped_without_a("2");
    let read = [B, C].into_iter().find_map(|node| sim.fetch_at(node, scans, 1).ok()).unwrap();
    let position = read.last().unwrap().header.end();
    bring_back_a(&mut sim);
    sim.checks.expect_loss_from(scans, Offset::new(1));

    elect_unclean(&mut sim, scans);

    sim.run_until_settled();
    assert_eq!(sim.consume(scans), ["shared", "first"]);
    let batches = sim.fetch_at(A, scans, position.get()).unwrap();
    assert!(
        batches.iter().any(|it| it.header.end() == Offset::new(2)),
        "a consumer misses a record"
    );
}
