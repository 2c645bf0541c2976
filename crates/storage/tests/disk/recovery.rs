//! What a crash leaves behind must never be taken for the log, nor cost any of it.

use std::ops::Range;
use std::time::Duration;

use hawser_model::{LeaderEpoch, Offset, ProducerEpoch, ProducerId, Retention, Timestamp};
use hawser_protocol::batch::{Batch, Outcome, Submitted};
use hawser_protocol::peer::backfill::Chunk;
use hawser_storage::fs::{BLOCK_BYTES, FileSystem};
use hawser_storage::{Change, Command, Options, Priority, ReadError, SavedState, WorkQueue};

use crate::rig::{PLACES, REPLICA, Rig, batch, batches, offsets, partition, quiet};

const SECOND: Duration = Duration::from_secs(1);
const BLOCK: u64 = BLOCK_BYTES as u64;

fn large_segments() -> Options {
    Options { segment_bytes: 1 << 20, ..quiet() }
}

/// Another history than that of [`batches`].
fn others(range: Range<u64>) -> Vec<Batch> {
    range.map(|offset| batch(Offset::new(offset), &[7], &[9; 200])).collect()
}

fn append(batches: Vec<Batch>) -> Change {
    let committed = batches.last().unwrap().header.end();
    Change::Append { replica_id: REPLICA, batches: batches.into(), committed }
}

/// Maintenance gets no turn.
fn journal_only(rig: &mut Rig, change: Change) {
    rig.queue(vec![change]);
    while rig.work(WorkQueue::Journal) {}
    assert!(rig.is_all_durable());
}

/// Destroys the header of the group commit whose first block holds this record, and its outline.
fn destroy_group_commit(rig: &Rig, offset: u64) {
    let (name, at) = rig.find(".journal", offset);
    rig.overwrite(&name, at - at % BLOCK, &[0; 8]);
    rig.lose_outlines();
}

#[test]
fn the_intact_frames_of_a_torn_write_are_never_sorted_in_place_of_the_real_batches() {
    let mut rig = Rig::with(large_segments());
    rig.append(0..10);
    journal_only(&mut rig, append(batches(10..100)));
    destroy_group_commit(&rig, 10);
    assert_eq!(rig.restart().replicas[0].committed, Offset::new(10));

    // The file is sealed before anything has been written over them, and then loses its index.
    rig.seal();
    rig.files(".index").iter().for_each(|name| rig.remove(name));
    rig.write(append(others(10..100)));
    rig.checkpoint();

    assert_eq!(rig.read(0..100), Ok([batches(0..10), others(10..100)].concat()));
}

#[test]
fn what_followed_lost_writes_is_never_taken_for_the_batches_that_replace_them() {
    for place in PLACES {
        let mut rig = Rig::keeping_in(place, large_segments());
        // Recovery would keep the later batches if they were known to be committed.
        for n in 0..40 {
            let (batches, committed) = (batches(n..n + 1), Offset::new(5.min(n + 1)));
            journal_only(
                &mut rig,
                Change::Append { replica_id: REPLICA, batches: batches.into(), committed },
            );
        }
        assert_eq!(rig.files(".journal").len(), 4);
        let (name, at) = rig.find(".journal", 5);
        destroy_group_commit(&rig, 5);
        rig.overwrite(&name, at - at % BLOCK, &[0; BLOCK_BYTES]);
        assert!(rig.restart().lossy);
        let expected = [batches(0..5), others(5..40)].concat();

        // The files beyond the corruption are still there.
        journal_only(&mut rig, append(others(5..40)));
        assert_eq!(rig.read_at_once(0..40), Ok(expected.clone()));

        // An index that is rebuilt must not reach beyond the corruption either.
        rig.run();
        rig.files(".index").iter().for_each(|name| rig.remove(name));
        rig.checkpoint();
        assert_eq!(rig.read(0..40), Ok(expected));
    }
}

#[test]
fn a_deleted_replicas_batches_are_never_served_as_those_of_its_successor() {
    for place in PLACES {
        let mut rig = Rig::keeping_in(place, large_segments());
        rig.append(0..20);
        let create = Change::Create { replica_id: REPLICA, partition: partition(REPLICA) };
        let delete = Change::Delete { replica_id: REPLICA };
        rig.queue(vec![append(batches(20..30)), delete, create, append(others(0..25))]);
        rig.run();

        for _ in 0..2 {
            assert_eq!(rig.read(0..25), Ok(others(0..25)));
            assert_eq!(rig.restart().replicas[0].committed, Offset::new(25));
            rig.checkpoint();
        }
    }
}

#[test]
fn a_trim_does_not_free_the_segment_that_a_fill_is_continuing() {
    let mut rig = Rig::with(large_segments());
    let (at, start, state) = (Offset::new(100), Offset::ZERO, SavedState::Full("state".into()));
    rig.write(Change::Jump { replica_id: REPLICA, at, start, state });
    rig.fill(0..10);
    let chunk = Chunk { range: offsets(10..100), batches: batches(10..100) };
    rig.submit(Command::Fill { replica_id: REPLICA, chunk, priority: Priority::Bulk });
    rig.work(WorkQueue::Maintenance);

    rig.write(Change::Trim { replica_id: REPLICA, start: Offset::new(10) });

    assert_eq!(rig.read(10..100), Ok(batches(10..100)));
    assert_eq!(rig.restart().replicas[0].missing, []);
}

/// The simulator found this as seeds 80105012, 80500501 and 82500350. Sorting made the file again,
/// without its first batches, and the next recovery took it for the one that had been checkpointed.
#[test]
fn recovery_does_not_revive_a_segment_whose_file_was_removed() {
    let mut rig = Rig::with(large_segments());
    let (age, bytes, segment_age) = (None, None, Duration::MAX);
    let retention = Retention { age, bytes, segment_age, segment_bytes: 3000 };
    rig.submit(Command::Retain { replica_id: REPLICA, retention, compaction: None });
    rig.append(0..5);
    rig.checkpoint();
    rig.append(5..8);
    rig.seal();
    rig.append(8..40);
    rig.save(40, b"state");
    rig.write(Change::Trim { replica_id: REPLICA, start: Offset::new(30) });
    rig.memory.sync_folder().unwrap();

    // The power fails again before a checkpoint has recorded any sorting.
    rig.restart();
    rig.now.instant = rig.now.instant + 2 * rig.options.sort_delay.unwrap();
    while rig.files(".segment").is_empty() && rig.work(WorkQueue::Maintenance) {}
    rig.options.scrub_bytes_per_second = 1 << 20;
    rig.restart();
    rig.pass(60 * SECOND);

    assert_eq!(rig.take_corruption(), []);
    assert_eq!(rig.read(30..40), Ok(batches(30..40)));
}

#[test]
fn a_segments_file_that_sorting_has_to_make_again_outlasts_a_power_loss() {
    let mut rig = Rig::with(large_segments());
    rig.append(0..5);
    rig.checkpoint();
    rig.remove(&rig.find(".segment", 0).0);
    rig.memory.sync_folder().unwrap();
    rig.append(5..40);
    rig.checkpoint();

    rig.memory.restore(&rig.memory.image());

    rig.restart();
    assert_eq!(rig.read(5..40), Ok(batches(5..40)));
}

/// Recovery does not know the topic's `segment.bytes`, and so where a segment had been ended before
/// it was trimmed and removed.
#[test]
fn batches_sorted_into_a_segment_whose_file_was_removed_outlast_a_power_loss() {
    let mut rig = Rig::with(large_segments());
    let (age, bytes, segment_age) = (None, None, Duration::MAX);
    let retention = Retention { age, bytes, segment_age, segment_bytes: 3000 };
    rig.submit(Command::Retain { replica_id: REPLICA, retention, compaction: None });
    rig.append(0..5);
    rig.checkpoint();
    rig.append(5..40);
    rig.save(40, b"state");
    rig.write(Change::Trim { replica_id: REPLICA, start: Offset::new(30) });
    rig.memory.sync_folder().unwrap();
    rig.restart();
    rig.checkpoint();
    assert!(rig.try_find(".segment", 39).is_some());

    rig.memory.restore(&rig.memory.image());

    assert_eq!(rig.restart().replicas[0].missing, []);
    assert_eq!(rig.read(30..40), Ok(batches(30..40)));
}

#[test]
fn batches_that_vanish_with_their_journal_file_become_a_gap_when_sorting_looks_for_them() {
    let mut rig = Rig::with(large_segments());
    rig.append(0..20);
    rig.seal();
    let name = rig.find(".journal", 0).0;
    rig.remove(&name);
    rig.remove(&name.replace(".journal", ".index"));

    rig.pass(2 * SECOND);

    assert_eq!(rig.take_corruption(), [offsets(0..20)]);
    assert_eq!(rig.read(0..20), Err(ReadError::Missing));
}

#[test]
fn corruption_is_not_a_torn_tail_while_any_later_group_commit_can_be_found() {
    // The link to the next file is destroyed, and so is the first write in that file.
    let mut rig = Rig::new();
    (0..20).for_each(|n| journal_only(&mut rig, append(batches(n..n + 1))));
    let (image, files) = (rig.memory.image(), rig.files(".journal"));
    rig.overwrite(&files[0], rig.contents(&files[0]).len() as u64 - BLOCK, &[0; 8]);
    rig.overwrite(&files[1], BLOCK, &[0; 8]);
    rig.lose_outlines();
    assert!(rig.restart().lossy);

    // The only later group commit has a flipped bit in its header.
    rig.memory.restore(&image);
    destroy_group_commit(&rig, 18);
    let (name, at) = rig.find(".journal", 19);
    rig.memory.flip_bit(&name, (at - at % BLOCK) * 8);
    assert!(rig.restart().lossy);
}

#[test]
fn a_corrupt_uncommitted_marker_is_served_or_reported_once_it_is_committed() {
    let (id, epoch, time) = (ProducerId::new(5), ProducerEpoch::new(0), Timestamp::new(0));
    let marker = Submitted::marker(id, epoch, Outcome::Commit, Default::default(), time);
    let marker = marker.place(Offset::ZERO, LeaderEpoch::new(1), time);
    let mut rig = Rig::new();
    let (batches, committed) = (vec![marker.clone()], Offset::ZERO);
    rig.write(Change::Append { replica_id: REPLICA, batches: batches.into(), committed });
    rig.pass(SECOND);
    let name = rig.files(".journal").remove(0);
    let at = rig.contents(&name).windows(marker.body.len()).position(|it| it == marker.body);
    rig.overwrite(&name, at.unwrap() as u64, &[0xff; 4]);
    assert_eq!(rig.restart().replicas[0].uncommitted, std::slice::from_ref(&marker));

    rig.append(1..2);

    assert!(rig.read(0..1) == Ok(vec![marker]) || rig.take_corruption() == [offsets(0..1)]);
}

#[test]
fn a_power_loss_at_any_step_of_sealing_sorting_and_recycling_loses_nothing() {
    let mut rig = Rig::with(Options { scrub_bytes_per_second: 0, ..Options::tiny() });
    (0..30).for_each(|n| rig.append(n..n + 1));
    let image = rig.memory.image();
    for operations in 0.. {
        rig.memory.restore(&image);
        rig.restart();
        rig.memory.die_after(operations);
        let mut durable = 30;
        for n in 30..70 {
            rig.append(n..n + 1);
            durable += u64::from(rig.is_all_durable());
            rig.pass(rig.options.tick);
        }
        let has_died = rig.memory.has_died();

        let found = rig.restart();

        let committed = found.replicas[0].committed.get();
        assert!(!found.lossy && committed >= durable, "after {operations}");
        assert_eq!(rig.read(0..committed), Ok(batches(0..committed)), "after {operations}");
        if !has_died {
            return assert!(rig.try_find(".journal", 0).is_none());
        }
    }
}
