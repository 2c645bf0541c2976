//! Compaction keeps each key's last value on every replica, and never lets a deleted key come back.

use hawser_model::metadata::DiskState;
use hawser_protocol::batch::Batch;
use hawser_protocol::batch::Outcome::Commit;
use hawser_protocol::peer::transaction::Protocol;
use hawser_sim::overdue;

use crate::stage::*;
use crate::torn_transactions::{CORRUPT_BODY, LOST_HEADER};
use crate::transactions::truck_with;
use crate::write_offs::corrupt;

pub const EAGER: [(&str, &str); 4] = [
    ("cleanup.policy", "compact"),
    ("segment.ms", "500"),
    ("min.cleanable.dirty.ratio", "0"),
    ("delete.retention.ms", "2000"),
];

fn compacted(settings: &[(&'static str, &str)]) -> (Sim, PartitionId, Sender) {
    let mut sim = Sim::with(short_memory(4));
    let parcels = sim.create_partition_with([A, B, C], settings);
    let depot = sim.sender(parcels);
    (sim, parcels, depot)
}

/// Each is `key=value`, or a bare key for a tombstone.
fn write(sim: &mut Sim, sender: &mut Sender, records: &[&str]) {
    for record in records {
        let (key, value) = record.split_once('=').map_or((*record, None), |(k, v)| (k, Some(v)));
        sim.write(&sender.pack_keyed(key, value));
    }
}

/// All that a consumer finds, tombstones included, in the form that [`write`] takes.
fn contents(sim: &mut Sim, id: PartitionId) -> Vec<String> {
    let mut found = Vec::new();
    for batch in sim.consume_batches(id) {
        for record in batch.records().unwrap().iter() {
            let parts =
                [record.key, record.value].into_iter().flatten().map(String::from_utf8_lossy);
            found.push(parts.collect::<Vec<_>>().join("="));
        }
    }
    found
}

#[test]
fn only_the_last_value_is_left_and_a_tombstone_goes_once_it_has_been_there_to_see() {
    let (mut sim, parcels, mut depot) = compacted(&EAGER);
    write(&mut sim, &mut depot, &["a=1", "b=1", "a=2", "b", "c=1"]);

    sim.run_for(millis(1800));
    assert_eq!(contents(&mut sim, parcels), ["a=2", "b", "c=1"]);

    sim.run_for(seconds(3));
    assert_eq!(contents(&mut sim, parcels), ["a=2", "c=1"]);
    sim.audit();
}

#[test]
fn a_final_tombstone_stays_on_old_and_new_replicas_until_another_record_follows_it() {
    let (mut sim, parcels, mut depot) = compacted(&EAGER);
    write(&mut sim, &mut depot, &["a=1", "b=1", "c=1", "c", "b"]);
    sim.run_for(seconds(10));
    assert_eq!(contents(&mut sim, parcels), ["a=1", "b"]);

    reassign(&mut sim, parcels, [D, B, C]);
    assert_eq!(sim.run_until_led_by_another_than(parcels, A), D);
    sim.run_for(seconds(10));
    assert_eq!(contents(&mut sim, parcels), ["a=1", "b"]);

    write(&mut sim, &mut depot, &["d=1"]);
    sim.run_for(seconds(10));
    assert_eq!(contents(&mut sim, parcels), ["a=1", "d=1"]);
    sim.audit();
}

#[test]
fn a_final_tombstone_that_only_a_marker_follows_stays_and_is_not_overdue() {
    let (mut sim, mut truck) = truck_with(Protocol::V2, &EAGER);
    truck.write(&mut sim, "scan").unwrap();
    let tombstone = sim.sender(truck.scans).pack_keyed("doomed", None);
    sim.write(&tombstone);
    truck.end(&mut sim, Commit).unwrap();
    sim.run_for(seconds(20));
    assert!(overdue::has_tombstones(&mut sim, truck.scans));

    sim.run_for(seconds(20));

    assert!(!overdue::has_tombstones(&mut sim, truck.scans), "the check raises a false alarm");
}

#[test]
fn a_replica_that_backfills_a_range_emptied_by_compaction_expires_nothing() {
    let policy = [("cleanup.policy", "compact,delete"), ("segment.bytes", "1024")];
    let (mut sim, parcels, mut depot) = compacted(&[policy[0], policy[1], EAGER[1], EAGER[2]]);
    write(&mut sim, &mut depot, &["a=1", "b=1"]);
    (0..40).for_each(|number| write(&mut sim, &mut depot, &[&format!("c={number}")]));
    sim.run_for(seconds(3));

    // The newest history arrives first, and retention looks at the log between any two chunks.
    reassign(&mut sim, parcels, [D, B, C]);
    for _ in 0..50 {
        let slow = sim.hold(is_backfill);
        sim.run_for(millis(300));
        sim.clear(slow);
    }
    assert_eq!(sim.run_until_led_by_another_than(parcels, A), D);
    sim.run_for(seconds(3));

    assert_eq!(contents(&mut sim, parcels), ["a=1", "b=1", "c=39"]);
    sim.audit();
}

#[test]
fn nothing_is_compacted_sooner_than_the_topic_allows_or_later_than_it_demands() {
    let lags = [("min.compaction.lag.ms", "10000"), ("max.compaction.lag.ms", "12000")];
    let settings = [EAGER[0], EAGER[1], ("min.cleanable.dirty.ratio", "1"), lags[0], lags[1]];
    let (mut sim, parcels, mut depot) = compacted(&settings);
    write(&mut sim, &mut depot, &["a=1", "a=2"]);
    sim.run_for(seconds(9));
    assert_eq!(contents(&mut sim, parcels), ["a=1", "a=2"]);
    sim.run_for(seconds(2));
    assert_eq!(contents(&mut sim, parcels), ["a=2"]);

    // The log is never again all new, so only the deadline can bring the next pass about.
    write(&mut sim, &mut depot, &["a=3"]);
    sim.run_for(seconds(11));
    assert_eq!(contents(&mut sim, parcels), ["a=2", "a=3"]);
    sim.run_for(seconds(2));
    assert_eq!(contents(&mut sim, parcels), ["a=3"]);
}

fn has_a_full_disk(sim: &Sim, id: PartitionId) -> bool {
    let mut replicas = sim.partition(id).replicas.iter();
    replicas.any(|replica| sim.cluster().disk_state(replica) == Some(DiskState::Full))
}

/// A follower's disk fills with replaced records, and the others go on. Then it gets this much space,
/// which is too little to catch up, and compaction is allowed.
fn compact_on_a_full_follower(freed_bytes: u64) {
    let (mut sim, parcels, mut depot) =
        compacted(&[EAGER[0], EAGER[1], EAGER[2], ("min.compaction.lag.ms", "3600000")]);
    let is_full = |sim: &Sim| has_a_full_disk(sim, parcels);
    let large = format!("a={:2000}", "");
    write(&mut sim, &mut depot, &[large.as_str(); 300]);
    sim.run_for(seconds(5));
    let disk = sim.disk_holding(parcels, C);
    let files = sim.drive(disk).files.clone();
    for _ in 0..5 {
        files.set_capacity(Some(files.used_bytes()));
        sim.run_for(seconds(2));
    }
    write(&mut sim, &mut depot, &[large.as_str(); 300]);
    write(&mut sim, &mut depot, &["a=1", "b=1"]);
    sim.run_for(seconds(5));
    files.set_capacity(Some(files.used_bytes() + freed_bytes));
    sim.run_until(is_full);
    sim.run_for(seconds(5));

    configure(&mut sim, A, parcels, "min.compaction.lag.ms", "0");
    sim.run_for(seconds(30));

    assert!(!is_full(&sim), "the disk is still full");
    assert_eq!(contents(&mut sim, parcels), ["a=1", "b=1"]);
    sim.audit();
}

#[test]
fn a_follower_whose_disk_is_full_of_replaced_records_compacts_them_and_catches_up() {
    compact_on_a_full_follower(0);
}

#[test]
fn a_follower_whose_disk_is_too_full_to_fill_its_gap_compacts_what_lies_before_it() {
    compact_on_a_full_follower(400 << 10);
}

#[test]
fn so_does_one_whose_replaced_records_all_lie_after_its_gap() {
    let (mut sim, parcels, mut depot) =
        compacted(&[EAGER[0], EAGER[1], EAGER[2], ("min.compaction.lag.ms", "3600000")]);
    let large = format!("a={:2000}", "");
    sim.kill(C, Crash);
    write(&mut sim, &mut depot, &[large.as_str(); 10]);
    let withheld = sim.lose(is_backfill);
    sim.start(C);
    sim.run_for(seconds(5));
    write(&mut sim, &mut depot, &[large.as_str(); 300]);
    write(&mut sim, &mut depot, &["a=1", "b=1"]);
    sim.run_for(seconds(5));
    let disk = sim.disk_holding(parcels, C);
    let files = sim.drive(disk).files.clone();
    // A full disk first gives up its spare journal files. The compacted gap needs far less than is left.
    let file_bytes = short_memory(4).storage.journal_file_bytes;
    for free_bytes in [0, 0, 0, 0, 3 * file_bytes / 8] {
        files.set_capacity(Some(files.used_bytes() + free_bytes));
        sim.run_for(seconds(2));
    }
    assert!(has_a_full_disk(&sim, parcels));

    configure(&mut sim, A, parcels, "min.compaction.lag.ms", "0");
    sim.clear(withheld);
    sim.run_for(seconds(60));

    assert_eq!(contents(&mut sim, parcels), ["a=1", "b=1"]);
    assert!(!has_a_full_disk(&sim, parcels), "the disk is still full");
}

#[test]
fn a_tombstone_waits_for_a_replica_that_is_away() {
    let (mut sim, parcels, mut depot) = compacted(&EAGER);
    write(&mut sim, &mut depot, &["a=1", "b=1"]);
    lose_follower(&mut sim, parcels, C);
    write(&mut sim, &mut depot, &["a", "b=2"]);

    sim.run_for(seconds(20));
    assert_eq!(contents(&mut sim, parcels), ["a", "b=2"]);

    sim.start(C);
    sim.run_for(seconds(10));
    assert_eq!(contents(&mut sim, parcels), ["b=2"]);
    sim.audit();
}

#[test]
fn a_replica_that_has_not_heard_of_a_longer_tombstone_retention_purges_nothing_by_the_old_one() {
    let settings = [EAGER[0], EAGER[1], EAGER[2], ("delete.retention.ms", "10000")];
    let (mut sim, parcels, mut depot) = compacted(&settings);
    write(&mut sim, &mut depot, &["a=1", "a", "b=1"]);
    sim.run_for(seconds(3));

    cut_off(&mut sim, A);
    configure(&mut sim, B, parcels, "delete.retention.ms", "86400000");
    sim.run_for(seconds(15));
    sim.clear_all();
    lead_again(&mut sim, parcels, A);

    assert_eq!(contents(&mut sim, parcels), ["a", "b=1"]);
    sim.audit();
}

/// So many records with one key that their segments roll by size, which takes no controller.
fn overwrite_at(sim: &mut Sim, leader: NodeId, depot: &mut Sender) -> usize {
    let large = format!("{:300}", "");
    (0..20).map(|_| sim.write_at(leader, &depot.pack_keyed("a", Some(&large))).unwrap()).count()
}

const ROLLING: [(&str, &str); 3] = [EAGER[0], EAGER[2], ("segment.bytes", "1024")];

#[test]
fn replicas_that_are_cut_off_together_compact_nothing_by_settings_that_have_changed() {
    for (name, value) in [("cleanup.policy", "delete"), ("min.compaction.lag.ms", "86400000")] {
        let mut sim = Sim::with(short_memory(6));
        let parcels = sim.create_partition_with([A, B, C], &ROLLING);
        let mut depot = sim.sender(parcels);
        write(&mut sim, &mut depot, &["b=1"]);
        let is_replica = |node| [A, B, C].contains(&node);
        sim.lose(move |packet| is_replica(packet.from) != is_replica(packet.to));
        configure(&mut sim, D, parcels, name, value);

        let written = overwrite_at(&mut sim, A, &mut depot);
        sim.run_for(seconds(3));
        sim.clear_all();
        sim.run_for(seconds(10));

        assert_eq!(contents(&mut sim, parcels).len(), 1 + written, "under {name}={value}");
        sim.audit();
    }
}

#[test]
fn compaction_waits_for_the_controllers_and_resumes_without_another_write() {
    let (mut sim, parcels, mut depot) = compacted(&ROLLING);
    write(&mut sim, &mut depot, &["b=1"]);
    let is_broker = |node| [A, B, C, D].contains(&node);
    sim.lose(move |packet| is_broker(packet.from) != is_broker(packet.to));
    let written = overwrite_at(&mut sim, A, &mut depot);
    sim.run_for(seconds(12));
    assert_eq!(sim.fetch_at(A, parcels, 1).unwrap()[0].header.base.get(), 1);

    sim.clear_all();
    sim.run_for(seconds(10));

    assert!(contents(&mut sim, parcels).len() < written / 2);
    sim.audit();
}

/// [`A`] has purged a tombstone and lost the first batch. [`B`] was never compacted, and has lost another.
fn purged_and_stale(damage: &[usize]) -> (Sim, PartitionId) {
    let (mut sim, parcels, batches) = purge_all_but_b(crate::groups::setup());
    corrupt(&mut sim, parcels, A, &batches[0], damage);
    corrupt(&mut sim, parcels, B, &batches[3], damage);
    (sim, parcels)
}

fn purge_all_but_b(setup: Setup) -> (Sim, PartitionId, Vec<Batch>) {
    let mut sim = Sim::with(setup);
    let settings = [EAGER[1], EAGER[2], EAGER[3], ("min.insync.replicas", "1")];
    let parcels = sim.create_partition_with([A, B], &settings);
    let mut depot = sim.sender(parcels);
    write(&mut sim, &mut depot, &["a=first", "d=1", "d", "b=second", "z=1"]);
    let batches = sim.consume_batches(parcels);
    sim.run_for(seconds(5));
    let bay = sim.disk_holding(parcels, B);
    let backup = sim.back_up(bay);
    configure(&mut sim, A, parcels, "cleanup.policy", "compact");
    sim.run_for(seconds(10));
    let live = ["a=first", "b=second", "z=1"];
    assert_eq!(contents(&mut sim, parcels), live);
    // This keeps the older image from being compacted before it is damaged.
    configure(&mut sim, A, parcels, "cleanup.policy", "delete");
    sim.kill(B, Crash);
    sim.restore_image(bay, &backup);
    sim.start(B);
    sim.run_until_settled();
    sim.run_for(seconds(5));
    (sim, parcels, batches)
}

/// [`B`], which was never compacted, leads, and has lost a header. Only reads find damage.
fn stale_leader_without_a_header() -> (Sim, PartitionId, Vec<Batch>) {
    let mut setup = crate::groups::setup();
    setup.storage.scrub_bytes_per_second = 0;
    let (mut sim, parcels, batches) = purge_all_but_b(setup);
    reassign(&mut sim, parcels, [B, A]);
    lead_again(&mut sim, parcels, B);
    corrupt(&mut sim, parcels, B, &batches[3], LOST_HEADER);
    (sim, parcels, batches)
}

#[test]
fn a_stale_replica_discards_nothing_for_a_source_with_unread_damage() {
    let (mut sim, parcels, batches) = stale_leader_without_a_header();
    corrupt(&mut sim, parcels, A, &batches[0], CORRUPT_BODY);

    _ = sim.fetch_at(B, parcels, 3);
    sim.run_for(seconds(30));

    assert!(sim.fetch_at(B, parcels, 0).is_ok(), "the only intact copy was discarded");
    assert_eq!(contents(&mut sim, parcels), ["a=first", "b=second", "z=1"]);
}

#[test]
fn a_stale_replica_loses_no_record_at_whatever_moment_of_its_repair_the_source_is_lost() {
    let mut ends = std::collections::BTreeSet::new();
    for answered in 0..6 {
        let (mut sim, parcels, _) = stale_leader_without_a_header();
        let asked = std::cell::Cell::new(0);
        sim.lose(move |packet| {
            matches!(&packet.message, Some(Message::RangeRequest(_)))
                && asked.replace(asked.get() + 1) >= answered
        });
        _ = sim.fetch_at(B, parcels, 3);
        sim.run_for(seconds(3));

        let lost = sim.disk_holding(parcels, A);
        sim.kill(A, PowerLoss);
        sim.wipe(lost);
        sim.run_for(seconds(3));

        let kept = sim.fetch_at(B, parcels, 0).expect("the last copy was discarded");
        let offsets = Vec::from_iter(kept.iter().map(|it| it.header.base.get()));
        assert_eq!(offsets[0], 0);
        assert!(!offsets.contains(&1) || offsets.contains(&2), "a deleted key is back");
        ends.insert(offsets);
    }
    // Untouched up to its gap, and repaired.
    assert_eq!(ends, [vec![0, 1, 2], vec![0, 3, 4]].into());
}

#[test]
fn a_replica_from_before_a_purge_and_a_purged_one_repair_one_another() {
    let (mut sim, parcels) = purged_and_stale(CORRUPT_BODY);
    sim.run_for(seconds(30));

    assert!(sim.fetch_at(A, parcels, 0).is_ok(), "neither replica repairs the other");
    assert_eq!(contents(&mut sim, parcels), ["a=first", "b=second", "z=1"]);
}

#[test]
fn a_gap_that_only_a_stale_replica_could_fill_shows_in_the_status_and_can_be_given_up() {
    let (mut sim, parcels) = purged_and_stale(LOST_HEADER);
    assert!(sim.fetch_at(A, parcels, 0).is_err());
    sim.run_for(seconds(30));
    let listed = status(&mut sim, A).under_replicated;
    assert!(listed[0].waiting_for[0].contains("elect-unclean"), "{listed:?}");

    sim.checks.expect_loss_before(parcels, hawser_model::Offset::new(3));
    crate::unclean::elect_unclean(&mut sim, parcels);
    sim.run_for(seconds(10));

    assert_eq!(status(&mut sim, A).under_replicated, []);
    assert_eq!(contents(&mut sim, parcels), ["b=second", "z=1"]);
    reassign(&mut sim, parcels, [B, A]);
    lead_again(&mut sim, parcels, B);
    assert_eq!(contents(&mut sim, parcels), ["b=second", "z=1"]);
}

#[test]
fn a_disk_from_before_a_purged_tombstone_does_not_bring_its_key_back() {
    let (mut sim, parcels, mut depot) = compacted(&EAGER);
    write(&mut sim, &mut depot, &["a=1", "b=1"]);
    sim.run_for(seconds(2));
    let bay = sim.disk_holding(parcels, C);
    let backup = sim.back_up(bay);
    write(&mut sim, &mut depot, &["a", "c=1"]);
    sim.run_for(seconds(6));
    assert_eq!(contents(&mut sim, parcels), ["b=1", "c=1"]);

    sim.kill(C, Crash);
    sim.restore_image(bay, &backup);
    sim.start(C);
    sim.run_until_settled();
    reassign(&mut sim, parcels, [C, A, B]);
    lead_again(&mut sim, parcels, C);

    assert_eq!(contents(&mut sim, parcels), ["b=1", "c=1"]);
    sim.audit();
}

#[test]
fn a_compacted_replica_moves_while_keys_are_deleted_and_still_knows_its_producers() {
    let (mut sim, parcels, mut depot) = compacted(&EAGER);
    let mut quiet = sim.sender(parcels);
    let replaced = quiet.pack_keyed("a", Some("0"));
    sim.write(&replaced);
    write(&mut sim, &mut depot, &["a=1", "b=1", "c=1"]);
    sim.run_for(seconds(2));
    let slow = sim.hold(is_backfill);
    reassign(&mut sim, parcels, [D, A, B]);
    write(&mut sim, &mut depot, &["b", "c=2"]);
    sim.run_for(seconds(4));

    sim.clear(slow);
    sim.run_until_settled();
    lead_again(&mut sim, parcels, D);
    sim.run_for(seconds(6));

    assert_eq!(sim.write_at(D, &replaced), Ok(0));
    assert_eq!(contents(&mut sim, parcels), ["a=1", "c=2"]);
    sim.audit();
}

#[test]
fn a_follower_takes_no_batch_that_would_keep_its_disk_from_being_compacted() {
    let (mut sim, parcels, mut depot) =
        compacted(&[EAGER[0], EAGER[1], EAGER[2], ("min.compaction.lag.ms", "3600000")]);
    write(&mut sim, &mut depot, &[format!("a={:8000}", "").as_str(); 600]);
    sim.run_for(seconds(10));
    let files = sim.drive(sim.disk_holding(parcels, C)).files.clone();
    files.set_capacity(Some(files.used_bytes() + 100_000));
    sim.run_for(seconds(1));
    assert!(!has_a_full_disk(&sim, parcels));

    write(&mut sim, &mut depot, &[&format!("a={}", ".".repeat(600_000)), "a=1", "b=1"]);
    sim.run_until(|sim| has_a_full_disk(sim, parcels));
    configure(&mut sim, A, parcels, "min.compaction.lag.ms", "0");
    sim.run_for(seconds(60));

    assert!(!has_a_full_disk(&sim, parcels), "the disk is still full");
    assert_eq!(sim.state(parcels, C), Some(InSync));
    sim.audit();
}

#[test]
fn the_replicas_agree_after_a_tombstone_that_only_some_had_applied_is_given_up() {
    let (mut sim, parcels, mut depot) = compacted(&EAGER[..3]);
    write(&mut sim, &mut depot, &["doomed=1", "b=1"]);
    sim.run_for(seconds(3));
    lose_follower(&mut sim, parcels, C);
    write(&mut sim, &mut depot, &["doomed", "c=1"]);
    sim.run_for(seconds(5));
    assert_eq!(contents(&mut sim, parcels), ["b=1", "doomed", "c=1"]);
    let tombstone = sim.consume_batches(parcels).into_iter().find(|it| it.header.base.get() == 2);
    let tombstone = tombstone.unwrap();
    sim.checks.expect_loss_before(parcels, tombstone.header.end());
    [A, B].into_iter().for_each(|node| corrupt(&mut sim, parcels, node, &tombstone, &[0]));
    sim.run_for(seconds(8));
    sim.start(C);
    sim.run_for(seconds(8));

    crate::unclean::elect_unclean(&mut sim, parcels);
    sim.run_until_settled();

    assert_eq!(contents(&mut sim, parcels), ["b=1", "c=1"]);
    reassign(&mut sim, parcels, [C, A, B]);
    lead_again(&mut sim, parcels, C);
    assert_eq!(contents(&mut sim, parcels), ["b=1", "c=1"]);
}
