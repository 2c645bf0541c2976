//! Full disks whose segments have more live records than there is free space.

use super::*;

#[test]
fn compaction_frees_a_full_disk_although_no_segments_live_records_fit() {
    let live = keys("a", 1500, 1500).into_iter();
    let keys = Vec::from_iter(live.flat_map(|key| [key.clone(), key]));
    let (mut rig, _) = on_a_full_disk(&keys, 1000, FILE_BYTES / 8);

    rig.submit(Command::Compact { replica_id: REPLICA, order: order(0..3000, 0) });
    rig.pass(Duration::from_secs(10));

    assert!(!rig.is_full(), "the disk is still full");
}

#[test]
fn so_it_does_on_a_large_disk_if_the_topic_becomes_compacted_only_once_that_is_full() {
    compact_only_once_full(40);
}

#[test]
#[should_panic(expected = "the disk is still full")]
fn so_it_does_if_the_topic_becomes_compacted_only_once_the_disk_is_full() {
    compact_only_once_full(2);
}

fn compact_only_once_full(segments: u64) {
    const PER_SEGMENT: u64 = 4500;
    let records = segments * PER_SEGMENT;
    let live = keys("a", records / 2, records / 2).into_iter();
    let keys = Vec::from_iter(live.flat_map(|key| [key.clone(), key]));
    let (mut rig, _) = on_a_full_disk(&keys, PER_SEGMENT, 0);
    let segment_bytes = rig.options.segment_bytes;
    let retention = Retention { age: None, bytes: None, segment_age: Duration::MAX, segment_bytes };
    let (min_age, max_age, tombstone_age) = (Duration::ZERO, Duration::MAX, Duration::MAX);
    let compacted = Compaction { dirty_thousandths: 500, min_age, max_age, tombstone_age };
    for compaction in [None, Some(compacted)] {
        rig.submit(Command::Retain { replica_id: REPLICA, retention, compaction });
        rig.pass(Duration::from_secs(2));
        rig.take_all_free_space();
        rig.pass(Duration::from_secs(2));
    }

    rig.submit(Command::Compact { replica_id: REPLICA, order: order(0..2 * PER_SEGMENT, 0) });
    rig.pass(Duration::from_secs(30));

    assert!(!rig.is_full(), "the disk is still full");
}
