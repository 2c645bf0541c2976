//! What expires, and when its files go.

use std::time::Duration;

use hawser_model::{Compaction, Interruption, Offset, Retention, Timestamp};
use hawser_protocol::batch::Batch;
use hawser_protocol::peer::backfill::Chunk;
use hawser_storage::{
    Change, Command, CompactionOrder, Completion, Options, Priority, ReadError, ReadId, SavedState,
    WorkQueue,
};

use crate::rig::{PLACES, REPLICA, Rig, batch, batches, offsets, partition, quiet};

const SECOND: Duration = Duration::from_secs(1);
const TEN_DAYS_MS: i64 = 864_000_000;
const FOR_EVER: Retention =
    Retention { age: None, bytes: None, segment_age: Duration::MAX, segment_bytes: u64::MAX };

fn retaining(retention: Retention) -> Rig {
    retaining_in(".segment", retention)
}

fn retaining_in(place: &str, retention: Retention) -> Rig {
    let mut rig = Rig::keeping_in(place, quiet());
    rig.submit(Command::Retain { replica_id: REPLICA, retention, compaction: None });
    rig.run();
    rig
}

fn append_at(rig: &mut Rig, offset: u64, record_time: i64, broker_time: i64) {
    let mut batch = batch(Offset::new(offset), &[record_time], b"scan");
    batch.header.appended_at = Timestamp::new(broker_time);
    rig.write(Change::Append {
        replica_id: REPLICA,
        committed: batch.header.end(),
        batches: vec![batch].into(),
    });
}

fn expired_within(rig: &mut Rig, duration: Duration) -> Option<u64> {
    rig.pass(duration);
    rig.take(
        |it| if let Completion::Expired { before, .. } = it { Some(before.get()) } else { None },
    )
    .pop()
}

#[test]
fn segments_expire_oldest_first_by_their_greatest_record_time_even_the_last() {
    let mut rig = retaining(Retention { age: Some(10 * SECOND), segment_age: SECOND, ..FOR_EVER });
    append_at(&mut rig, 0, 5000, 0);
    append_at(&mut rig, 1, 0, 500);
    append_at(&mut rig, 2, 0, 1000);
    append_at(&mut rig, 3, 9000, 2000);

    assert_eq!(expired_within(&mut rig, 15 * SECOND), None);
    assert_eq!(expired_within(&mut rig, SECOND), Some(3));
    assert_eq!(expired_within(&mut rig, 4 * SECOND), Some(4));
}

#[test]
fn a_segment_that_was_begun_while_all_clocks_were_ahead_still_ends_and_expires() {
    let mut rig = retaining(Retention { age: Some(10 * SECOND), segment_age: SECOND, ..FOR_EVER });
    append_at(&mut rig, 0, 0, TEN_DAYS_MS);
    append_at(&mut rig, 1, 5000, 5000);

    assert_eq!(expired_within(&mut rig, 12 * SECOND), Some(1));
}

#[test]
fn nor_does_such_a_segment_hold_up_compaction() {
    let (min_age, max_age) = (Duration::ZERO, Duration::MAX);
    let compaction = Compaction { min_age, max_age, tombstone_age: SECOND, dirty_thousandths: 1 };
    let (mut rig, retention) = (Rig::new(), Retention { segment_age: SECOND, ..FOR_EVER });
    rig.submit(Command::Retain { replica_id: REPLICA, retention, compaction: Some(compaction) });
    rig.run();
    append_at(&mut rig, 0, 0, TEN_DAYS_MS);
    append_at(&mut rig, 1, 5000, 5000);
    rig.checkpoint();
    rig.pass(10 * SECOND);

    let is_whole_log =
        |it: &_| matches!(it, Completion::Compactable { before, .. } if before.get() == 2);
    assert!(rig.heard.iter().any(is_whole_log));
}

#[test]
fn nor_does_compaction_make_such_a_segment_young_again() {
    let mut rig = retaining(Retention { age: Some(10 * SECOND), ..FOR_EVER });
    append_at(&mut rig, 0, 0, TEN_DAYS_MS);
    rig.save(1, b"state");
    assert_eq!(expired_within(&mut rig, 8 * SECOND), None);

    let order = CompactionOrder { dirty: offsets(0..1), ..CompactionOrder::default() };
    rig.submit(Command::Compact { replica_id: REPLICA, order });

    assert_eq!(expired_within(&mut rig, 4 * SECOND), Some(1));
}

#[test]
fn after_the_cluster_time_is_set_back_every_segment_expires_within_one_retention() {
    let mut rig = retaining(Retention { age: Some(60 * SECOND), segment_age: SECOND, ..FOR_EVER });
    for offset in 0..10 {
        append_at(&mut rig, offset, 0, 4000 * offset as i64);
        rig.pass(4 * SECOND);
    }
    rig.now.wall = Timestamp::new(0);

    assert_eq!(expired_within(&mut rig, 59 * SECOND), None);
    assert_eq!(expired_within(&mut rig, 4 * SECOND), Some(10));
}

#[test]
fn so_does_one_that_was_dated_before_the_cluster_time_was_set_back_again() {
    let mut rig = retaining(Retention { age: Some(60 * SECOND), ..FOR_EVER });
    rig.now.wall = Timestamp::new(TEN_DAYS_MS);
    append_at(&mut rig, 0, 0, 2 * TEN_DAYS_MS);
    assert_eq!(expired_within(&mut rig, 10 * SECOND), None);
    rig.now.wall = Timestamp::new(0);

    assert_eq!(expired_within(&mut rig, 59 * SECOND), None);
    assert_eq!(expired_within(&mut rig, 4 * SECOND), Some(1));
}

#[test]
fn a_new_log_does_not_inherit_the_dates_of_the_one_whose_offsets_it_uses_again() {
    let mut rig = retaining(Retention { age: Some(60 * SECOND), ..FOR_EVER });
    append_at(&mut rig, 0, 0, TEN_DAYS_MS);
    assert_eq!(expired_within(&mut rig, 50 * SECOND), None);
    rig.write(Change::Create { replica_id: REPLICA, partition: partition(REPLICA) });
    append_at(&mut rig, 0, 0, 50_000);

    assert_eq!(expired_within(&mut rig, 59 * SECOND), None);
    assert_eq!(expired_within(&mut rig, 3 * SECOND), Some(1));
}

#[test]
fn records_without_a_time_go_by_the_brokers() {
    let mut rig = retaining(Retention { age: Some(10 * SECOND), ..FOR_EVER });
    append_at(&mut rig, 0, -1, 3000);

    assert_eq!(expired_within(&mut rig, 13 * SECOND), None);
    assert_eq!(expired_within(&mut rig, SECOND), Some(1));
}

#[test]
fn missing_history_expires_only_when_no_record_in_it_could_be_younger() {
    const HOUR: Duration = Duration::from_secs(3600);
    let mut rig = retaining(Retention { age: Some(10 * SECOND), ..FOR_EVER });
    let (at, start) = (Offset::new(5), Offset::ZERO);
    rig.write(Change::Jump {
        replica_id: REPLICA,
        at,
        start,
        state: SavedState::Full("state".into()),
    });
    append_at(&mut rig, 5, 0, 0);

    assert_eq!(expired_within(&mut rig, HOUR + 10 * SECOND), None);
    assert_eq!(expired_within(&mut rig, SECOND), Some(6));
}

fn jump_to(rig: &mut Rig, at: u64) {
    let (at, start, state) = (Offset::new(at), Offset::ZERO, SavedState::Full("state".into()));
    rig.write(Change::Jump { replica_id: REPLICA, at, start, state });
}

#[test]
fn a_record_without_a_time_does_not_expire_with_an_old_record_beside_it() {
    let mut rig = retaining(Retention { age: Some(10 * SECOND), ..FOR_EVER });
    append_at(&mut rig, 0, 0, 3000);
    append_at(&mut rig, 1, -1, 3000);

    assert_eq!(expired_within(&mut rig, 13 * SECOND), None);
    assert_eq!(expired_within(&mut rig, SECOND), Some(2));
}

#[test]
fn a_batch_that_a_full_disk_cannot_sort_expires_by_its_own_time_with_the_segment_after_it() {
    let mut rig = retaining(Retention { age: Some(10 * SECOND), ..FOR_EVER });
    append_at(&mut rig, 0, 5000, 0);
    jump_to(&mut rig, 5);
    rig.fill(1..5);
    rig.memory.set_capacity(Some(0));

    assert_eq!(expired_within(&mut rig, 15 * SECOND), None);
    assert_eq!(rig.files(".segment").iter().filter(|it| !rig.contents(it).is_empty()).count(), 1);
    assert_eq!(expired_within(&mut rig, SECOND), Some(5));
}

#[test]
fn an_empty_segment_dates_neither_itself_nor_the_gap_before_it() {
    let mut rig = retaining(Retention { age: Some(10 * SECOND), ..FOR_EVER });
    jump_to(&mut rig, 10);
    let chunk = Chunk { range: offsets(5..10), batches: Vec::new() };
    rig.submit(Command::Fill { replica_id: REPLICA, chunk, priority: Priority::Bulk });
    append_at(&mut rig, 10, 0, 0);

    // The last record is out of date by now, but the missing ones may bear later times.
    assert_eq!(expired_within(&mut rig, 60 * SECOND), None);
}

#[test]
fn the_framing_of_backfilled_history_does_not_count_toward_the_size_that_must_be_kept() {
    let size_from = |start| batches(start..100).iter().map(|it| it.size() as u64).sum::<u64>();
    let limit = size_from(50);
    let mut rig = retaining(Retention { bytes: Some(limit), segment_bytes: 3000, ..FOR_EVER });
    jump_to(&mut rig, 100);
    (0..100).for_each(|offset| rig.fill(offset..offset + 1));

    assert_eq!(expired_within(&mut rig, 5 * SECOND), Some(50));
}

#[test]
fn history_that_a_repair_has_replaced_counts_only_once_toward_the_size_that_must_be_kept() {
    for place in PLACES {
        let limit = batches(30..100).iter().map(|it| it.size() as u64).sum();
        let mut rig = retaining_in(place, Retention { segment_bytes: 3000, ..FOR_EVER });
        rig.append(0..100);
        rig.checkpoint();
        for offset in (30..100).step_by(10) {
            rig.corrupt_record(place, offset);
            assert!(rig.read(offset..offset + 1).is_err());
            rig.run();
            rig.fill(offset..offset + 1);
        }

        let retention = Retention { bytes: Some(limit), segment_bytes: 3000, ..FOR_EVER };
        rig.submit(Command::Retain { replica_id: REPLICA, retention, compaction: None });

        assert!(expired_within(&mut rig, 5 * SECOND) <= Some(30));
    }
}

#[test]
fn nothing_beyond_a_gap_is_found_worth_compacting() {
    let mut rig = Rig::new();
    let (age, retention) = (Duration::ZERO, Retention { segment_age: SECOND, ..FOR_EVER });
    let compaction =
        Compaction { min_age: age, max_age: SECOND, tombstone_age: age, dirty_thousandths: 0 };
    append_at(&mut rig, 0, 0, 0);
    jump_to(&mut rig, 5);
    append_at(&mut rig, 5, 0, 0);

    rig.submit(Command::Retain { replica_id: REPLICA, retention, compaction: Some(compaction) });
    rig.pass(5 * SECOND);

    let goals = rig.take(|it| match it {
        Completion::Compactable { before, .. } => Some(before.get()),
        _ => None,
    });
    assert_eq!(goals.iter().max(), Some(&1));
}

#[test]
fn a_log_is_found_worth_compacting_as_soon_as_its_policy_changes() {
    let retention = Retention { segment_age: SECOND, ..FOR_EVER };
    let (mut rig, age) = (retaining(retention), Duration::ZERO);
    let compaction =
        Compaction { min_age: age, max_age: SECOND, tombstone_age: age, dirty_thousandths: 0 };
    append_at(&mut rig, 0, 0, 0);
    rig.pass(5 * SECOND);

    rig.submit(Command::Retain { replica_id: REPLICA, retention, compaction: Some(compaction) });
    rig.run();

    let goals = rig.take(|it| match it {
        Completion::Compactable { before, .. } => Some(before.get()),
        _ => None,
    });
    assert_eq!(goals, [1]);
}

#[test]
fn retention_by_size_keeps_at_least_that_size() {
    let mut rig = retaining(Retention { bytes: Some(10_000), segment_bytes: 3000, ..FOR_EVER });
    rig.append(0..100);
    let start = expired_within(&mut rig, SECOND).unwrap();
    rig.write(Change::Trim { replica_id: REPLICA, start: Offset::new(start) });
    assert_eq!(expired_within(&mut rig, SECOND), None);

    rig.save(100, b"state");
    rig.checkpoint();

    assert!((10_000..13_500).contains(&rig.bytes_in(".segment")));
    assert_eq!(rig.read(start - 1..100), Err(ReadError::Gone));
    assert_eq!(rig.read(start..100), Ok(batches(start..100)));
}

#[test]
fn recovery_replays_from_the_saved_state_although_that_was_trimmed() {
    for place in PLACES {
        let mut rig = Rig::keeping_in(place, quiet());
        rig.append(0..60);
        rig.save(20, b"state");
        rig.write(Change::Trim { replica_id: REPLICA, start: Offset::new(60) });
        rig.checkpoint();

        let state = rig.restart().replicas.remove(0).state.unwrap();

        assert!(state.replay.into_iter().eq(batches(20..60).iter().map(|batch| batch.header)));
    }
}

#[test]
fn sizes_are_reported_when_they_change_and_only_then() {
    let mut rig = Rig::new();
    rig.pass(SECOND);
    rig.heard.clear();
    let mut sizes_after = |range: std::ops::Range<u64>| {
        rig.append(range.clone());
        rig.save(range.end, b"state");
        rig.checkpoint();
        rig.pass(SECOND);
        let sizes = rig.take(|it| {
            if let Completion::Usage { replicas, .. } = it { Some(replicas) } else { None }
        });
        assert_eq!(sizes.last().unwrap(), &[(REPLICA, rig.bytes_in(".segment"))]);
    };
    sizes_after(0..30);
    sizes_after(30..31);

    rig.pass(SECOND);
    assert!(rig.heard.is_empty());
}

#[test]
fn a_size_is_reported_without_waiting_for_its_batches_to_be_sorted() {
    let mut rig = Rig::keeping_in(".journal", quiet());
    for range in [0..30, 30..31] {
        let least = batches(0..range.end).iter().map(|it| it.size() as u64).sum::<u64>();
        rig.append(range);
        rig.pass(SECOND);

        let sizes = rig.take(|it| {
            if let Completion::Usage { replicas, .. } = it {
                replicas.first().copied()
            } else {
                None
            }
        });
        let &(_, bytes) = sizes.last().unwrap();
        assert!((least..least * 3 / 2).contains(&bytes), "{bytes} for {least} bytes of batches");
    }
}

#[test]
fn a_read_over_many_small_segments_of_a_slow_disk_ends_early() {
    let mut rig = retaining(Retention { segment_age: SECOND, ..FOR_EVER });
    (0..100).for_each(|n| append_at(&mut rig, n, 0, 1000 * n as i64));
    rig.checkpoint();
    assert_eq!(rig.files(".segment").len(), 100);
    rig.memory.set_time_per_operation(Duration::from_millis(10));

    let (id, range, priority) = (ReadId(0), offsets(0..100), Priority::Client);
    rig.submit(Command::Read { id, replica_id: REPLICA, range, max_bytes: 1 << 20, priority });
    let before = rig.memory.operations();
    rig.work(WorkQueue::Reads);

    assert!(rig.memory.operations() - before < 30);
    assert_eq!(rig.read(0..100).unwrap().len(), 100);
}

#[test]
fn a_burst_of_small_batches_does_not_get_a_file_for_each_however_small_the_topics_segments() {
    let by_size = Retention { segment_bytes: 1, ..FOR_EVER };
    let by_age = Retention { segment_age: Duration::from_millis(1), ..FOR_EVER };
    for retention in [by_size, by_age] {
        let mut rig = Rig::with(Options { scrub_bytes_per_second: 0, ..Options::default() });
        rig.submit(Command::Retain { replica_id: REPLICA, retention, compaction: None });
        rig.append(0..500);
        rig.checkpoint();
        let files = rig.files(".segment").len() as u64;
        assert!((2..=rig.bytes_in(".segment") / (16 << 10)).contains(&files), "{files}");

        // A slow writer gets the segments that it asked for.
        (1..=3).for_each(|number| append_at(&mut rig, 499 + number, 0, 2000 * number as i64));
        rig.checkpoint();
        assert_eq!(rig.files(".segment").len() as u64, files + 3);
    }
}

/// Backfills the whole log in one chunk: batches that were appended a second apart.
fn backfill_a_slow_writer(rig: &mut Rig, count: u64) -> Vec<Batch> {
    let one = |offset| batch(Offset::new(offset), &[1000 * offset as i64], b"scan");
    let batches = Vec::from_iter((0..count).map(one));
    jump_to(rig, count);
    let chunk = Chunk { range: offsets(0..count), batches: batches.clone() };
    rig.submit(Command::Fill { replica_id: REPLICA, chunk, priority: Priority::Bulk });
    rig.run();
    batches
}

#[test]
fn backfilled_records_do_not_wait_for_the_youngest_of_their_chunk_to_expire() {
    let (age, segment_age) = (Some(30 * SECOND), 5 * SECOND);
    let mut rig = retaining(Retention { age, segment_age, ..FOR_EVER });
    rig.pass(20 * SECOND);
    let written = backfill_a_slow_writer(&mut rig, 20);

    assert_eq!(expired_within(&mut rig, 15 * SECOND), Some(5));
    assert_eq!(expired_within(&mut rig, 5 * SECOND), Some(10));
    assert_eq!(rig.restart().replicas[0].missing, []);
    assert_eq!(rig.read(0..20), Ok(written));
}

#[test]
fn a_backfilled_chunk_does_not_get_a_file_for_each_batch_however_small_the_topics_segments() {
    let by_size = Retention { segment_bytes: 1, ..FOR_EVER };
    let by_age = Retention { segment_age: Duration::from_millis(1), ..FOR_EVER };
    for retention in [by_size, by_age] {
        let mut rig = Rig::with(Options { scrub_bytes_per_second: 0, ..Options::default() });
        rig.submit(Command::Retain { replica_id: REPLICA, retention, compaction: None });

        let written = backfill_a_slow_writer(&mut rig, 5000);

        let files = rig.files(".segment").len();
        assert!((2..=128).contains(&files), "{files}");
        assert_eq!(rig.read(0..5000), Ok(written));
    }
}

#[test]
fn an_outage_does_not_overrule_the_dates_in_a_segment_whose_stamp_lay_in_the_future() {
    let mut rig = retaining(Retention { age: Some(60 * SECOND), ..FOR_EVER });
    append_at(&mut rig, 0, 0, TEN_DAYS_MS);
    rig.pass(5 * SECOND);

    rig.adjustments.outage = Interruption { stamps_before: rig.now.wall, length: 7200 * SECOND };

    assert_eq!(expired_within(&mut rig, 50 * SECOND), None);
    assert_eq!(expired_within(&mut rig, 10 * SECOND), Some(1));
}
