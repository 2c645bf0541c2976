//! What a pass of compaction keeps, whatever interrupts it.

mod leaps;
mod many_keys;
mod sizes;

mod large_segments;

use std::ops::Range;
use std::time::Duration;

use hawser_model::{
    Compaction, CompactionMarks, LeaderEpoch, Offset, PartitionId, ProducerEpoch, ProducerId,
    ReplicaId, Retention, Timestamp, TopicId,
};
use hawser_protocol::batch::{Batch, Builder, Compression, Kind, Outcome, Stamp, Submitted};
use hawser_protocol::peer::backfill::Chunk;
use hawser_storage::{
    Change, Command, Compacted, CompactionOrder, Completion, Options, ReadError, SavedState,
    WorkQueue,
};

use crate::rig::{PLACES, REPLICA, Rig, batch, offsets, quiet, until_idle};

const TRUCK: ProducerId = ProducerId::new(5);
const EPOCH: ProducerEpoch = ProducerEpoch::new(0);
const TIME: Timestamp = Timestamp::new(0);

/// Records are `key=value` or a bare key, and a leading `*` puts their batch in a transaction.
fn parse(text: &str) -> Submitted {
    let marker = |outcome| Submitted::marker(TRUCK, EPOCH, outcome, Default::default(), TIME);
    let mut builder = match text {
        "COMMIT" => return marker(Outcome::Commit),
        "ABORT" => return marker(Outcome::Abort),
        _ if text.starts_with('*') => {
            Builder::new().transactional(Stamp { id: TRUCK, epoch: EPOCH, sequence: None })
        }
        _ => Builder::new().compression(Compression::Snappy),
    };
    for record in text.trim_start_matches('*').split(' ') {
        let (key, value) = record.split_once('=').map_or((record, None), |(k, v)| (k, Some(v)));
        builder.push(TIME, Some(key.as_bytes()), value.map(str::as_bytes));
    }
    builder.finish()
}

fn show(batch: &Batch) -> String {
    if let Kind::Marker { outcome, .. } = batch.header.contents.kind {
        return format!("{outcome:?}").to_uppercase();
    }
    let records = batch.records().unwrap();
    let parts =
        records.iter().map(|it| [it.key, it.value].into_iter().flatten().collect::<Vec<_>>());
    let records: Vec<_> =
        parts.map(|parts| String::from_utf8(parts.join(&b'=')).unwrap()).collect();
    records.join(" ")
}

/// Returns the end of the log too. The state is saved there.
fn holding<T: AsRef<str>>(log: &[T]) -> (Rig, u64) {
    holding_in(Rig::new(), log)
}

fn holding_in<T: AsRef<str>>(mut rig: Rig, log: &[T]) -> (Rig, u64) {
    let mut committed = Offset::ZERO;
    for text in log {
        let batch = parse(text.as_ref()).place(committed, LeaderEpoch::new(1), TIME);
        committed = batch.header.end();
        rig.write(Change::Append { replica_id: REPLICA, batches: vec![batch].into(), committed });
    }
    rig.save(committed.get(), b"state");
    (rig, committed.get())
}

fn order(dirty: Range<u64>, purge_before: u64) -> CompactionOrder {
    CompactionOrder {
        dirty: offsets(dirty),
        purge_before: Offset::new(purge_before),
        ..CompactionOrder::default()
    }
}

fn outcome(rig: &mut Rig) -> Option<Compacted> {
    rig.run();
    rig.take(|it| if let Completion::Compacted { done, .. } = it { Some(done) } else { None })
        .remove(0)
}

fn compact(rig: &mut Rig, order: CompactionOrder) -> Option<Compacted> {
    rig.submit(Command::Compact { replica_id: REPLICA, order });
    outcome(rig)
}

fn contents(rig: &mut Rig, end: u64) -> Vec<String> {
    rig.read(0..end).unwrap().iter().map(show).collect()
}

/// Three hundred records over seven keys.
fn long_log() -> Vec<String> {
    (0..300).map(|number| format!("{}={number}", number % 7)).collect()
}

#[test]
fn only_each_keys_last_record_is_left_and_nothing_beyond_the_order_counts() {
    for place in PLACES {
        let (mut rig, end) =
            holding_in(Rig::keeping_in(place, quiet()), &["a=1 b=1", "a=2", "c=1 a=3", "c", "b=2"]);
        rig.checkpoint();

        let done = compact(&mut rig, order(0..6, 0));

        assert_eq!(done, Some(Compacted { before: Offset::new(6), has_tombstones: true }));
        assert_eq!(contents(&mut rig, end), ["b=1", "a=3", "c", "b=2"]);
    }
}

#[test]
fn a_purge_keeps_the_last_record_though_it_is_a_tombstone() {
    let cases: [(&[&str], &[&str]); 3] = [
        (&["a=1", "b=1", "a", "b"], &["b"]),
        (&["a=1 b=1", "a b"], &["b"]),
        (&["a=1", "b=1", "a", "*b", "COMMIT", "ABORT"], &["b", "COMMIT", "ABORT"]),
    ];
    for (log, kept) in cases {
        let (mut rig, end) = holding(log);
        compact(&mut rig, order(0..end, 0));

        let done = compact(&mut rig, order(end..end, end)).unwrap();

        assert!(!done.has_tombstones);
        assert_eq!(contents(&mut rig, end), kept);
    }
}

#[test]
fn an_emptied_last_batch_stays_so_that_readers_reach_the_end() {
    let (mut rig, end) = holding(&["a=1", "*a=2", "ABORT"]);
    let aborted = vec![(TRUCK, offsets(1..2))];

    compact(&mut rig, CompactionOrder { aborted, ..order(0..2, 0) });

    assert_eq!(contents(&mut rig, end), ["a=1", "", "ABORT"]);
    assert_eq!(rig.read(0..end).unwrap()[1].header.end(), Offset::new(2));
}

#[test]
fn an_aborted_record_replaces_nothing_and_a_marker_outlives_its_records() {
    let log = ["a=1", "*a=2", "ABORT", "*b=1", "COMMIT", "*c=1", "COMMIT", "c=2"];
    let (mut rig, end) = holding(&log);
    let aborted = vec![(TRUCK, offsets(1..2))];

    compact(&mut rig, CompactionOrder { aborted, ..order(0..end, 0) });
    assert_eq!(contents(&mut rig, end), ["a=1", "ABORT", "b=1", "COMMIT", "COMMIT", "c=2"]);

    let done = compact(&mut rig, order(end..end, end)).unwrap();
    assert_eq!(contents(&mut rig, end), ["a=1", "b=1", "COMMIT", "c=2"]);
    assert!(!done.has_tombstones);
}

#[test]
fn an_aborted_batch_is_removed_although_it_cannot_be_decoded() {
    let mut rig = Rig::new();
    for (offset, text) in (0..).zip(["*a=1", "ABORT", "*b=1", "COMMIT"]) {
        let mut batch = parse(text).place(Offset::new(offset), LeaderEpoch::new(1), TIME);
        if text.starts_with('*') {
            // After the magic byte and the CRC come the attributes. These say gzip.
            let mut body = batch.body.to_vec();
            body[6] |= 1;
            let crc = crc_fast::crc32_iscsi(&body[5..]);
            body[1..5].copy_from_slice(&crc.to_be_bytes());
            batch.body = body.into();
            assert!(batch.is_intact() && batch.records().is_err());
        }
        let committed = batch.header.end();
        rig.write(Change::Append { replica_id: REPLICA, batches: vec![batch].into(), committed });
    }
    rig.save(4, b"state");

    compact(&mut rig, CompactionOrder { aborted: vec![(TRUCK, offsets(0..1))], ..order(0..4, 0) });

    let left = Vec::from_iter(rig.read(0..4).unwrap().iter().map(|it| it.header.base.get()));
    assert_eq!(left, [1, 2, 3]);
}

#[test]
fn what_recovery_must_replay_is_left_alone() {
    let (mut rig, _) = holding(&["a=1", "a=2"]);
    let later = [2, 3].map(|base| parse("a=3").place(Offset::new(base), LeaderEpoch::new(1), TIME));
    rig.write(Change::Append {
        replica_id: REPLICA,
        batches: later.to_vec().into(),
        committed: Offset::new(4),
    });

    assert_eq!(compact(&mut rig, order(0..4, 0)).unwrap().before, Offset::new(2));
    assert_eq!(rig.restart().replicas[0].state.as_ref().unwrap().replay.len(), 2);
}

#[test]
fn a_power_loss_at_any_step_loses_no_keys_last_record() {
    for place in PLACES {
        let log: Vec<_> = (0..300).map(|n| format!("{}={n:.<100}", n % 15)).collect();
        let (mut rig, end) = holding_in(Rig::keeping_in(place, quiet()), &log);
        rig.checkpoint();
        let (image, mut is_done) = (rig.memory.image(), false);
        for operations in 0.. {
            rig.memory.restore(&image);
            rig.restart();
            rig.memory.die_after(operations);
            rig.submit(Command::Compact { replica_id: REPLICA, order: order(0..end, 0) });
            rig.pass(Duration::from_secs(1));
            is_done |= rig
                .heard
                .iter()
                .any(|it| matches!(it, Completion::Compacted { done: Some(_), .. }));
            let has_died = rig.memory.has_died();

            assert_eq!(rig.restart().replicas[0].missing, []);
            let left = contents(&mut rig, end);
            assert!(
                left.ends_with(&log[285..]) && (left.len() == 15 || !is_done),
                "after {operations}"
            );
            if !has_died {
                assert!(is_done);
                break;
            }
        }
    }
}

#[test]
fn a_pass_is_given_up_if_history_is_missing_or_the_marks_change() {
    let (mut rig, end) = holding(&long_log());
    rig.submit(Command::Compact { replica_id: REPLICA, order: order(0..end, 0) });
    (0..2).for_each(|_| _ = rig.work(WorkQueue::Maintenance));
    rig.queue(vec![Change::Mark { replica_id: REPLICA, marks: CompactionMarks::default() }]);
    assert_eq!(outcome(&mut rig), None);
    assert_eq!(contents(&mut rig, end), long_log());

    rig.write(Change::Forget { replica_id: REPLICA, before: Offset::new(10) });
    assert_eq!(compact(&mut rig, order(0..end, 0)), None);
    assert_eq!(rig.read(0..end), Err(ReadError::Missing));
    assert_eq!(rig.restart().replicas[0].missing, [offsets(0..10)]);
}

#[test]
fn sorting_never_brings_back_what_compaction_dropped_meanwhile() {
    let log: Vec<_> = (0..60).map(|scan| format!("parcel={scan}")).collect();
    for maintenance_turns_per_group_commit in 1..12 {
        let rig = Rig::keeping_in(".journal", quiet());
        let (mut rig, end) = holding_in(rig, &log);
        rig.checkpoint();
        rig.options.sort_delay = Some(Duration::from_secs(1));
        rig.restart();
        rig.run();

        // Both become due at once.
        rig.now.instant = rig.now.instant + Duration::from_secs(1);
        rig.submit(Command::Compact { replica_id: REPLICA, order: order(0..end, 0) });
        for _ in 0..40 {
            (0..maintenance_turns_per_group_commit)
                .for_each(|_| _ = rig.work(WorkQueue::Maintenance));
            rig.work(WorkQueue::Journal);
        }
        assert!(outcome(&mut rig).is_some());
        assert_eq!(contents(&mut rig, end), ["parcel=59"]);
    }
}

#[test]
fn batches_that_decompress_to_far_more_than_their_size_are_compacted_one_at_a_time() {
    const BOMBS: u64 = 20;
    let mut rig = Rig::with(Options { segment_bytes: 1 << 20, ..Rig::new().options });
    // Each has a record that stays, so that the copy cannot leap over it.
    let bomb = |number: u64| {
        let builder = Builder::new().compression(Compression::Zstd);
        let builder = builder.record(TIME, Some(b"a"), Some(&vec![0; 16 << 20]));
        let bomb = builder.record(TIME, Some(&number.to_le_bytes()), Some(b"")).finish();
        bomb.place(Offset::new(2 * number), LeaderEpoch::new(1), TIME)
    };
    let (batches, end) = ((0..BOMBS).map(bomb).collect(), 2 * BOMBS);
    rig.write(Change::Append { replica_id: REPLICA, batches, committed: Offset::new(end) });
    rig.save(end, b"state");
    rig.checkpoint();

    rig.submit(Command::Compact { replica_id: REPLICA, order: order(0..end, 0) });
    let turns = (0..).take_while(|_| rig.work(WorkQueue::Maintenance)).count() as u64;

    // Each is decompressed once to note its keys, and once to be copied.
    assert!(turns >= 2 * BOMBS, "other work had only {turns} chances to run");
    assert!(outcome(&mut rig).is_some());
    let records = |batch: &Batch| batch.records().unwrap().iter().count() as u64;
    assert_eq!(rig.read(0..end).unwrap().iter().map(records).sum::<u64>(), BOMBS + 1);
}

#[test]
fn passes_over_tiny_segments_write_few_in_a_turn_and_leave_no_growing_pile_of_files() {
    let options = Options { segment_bytes: 1, ..Rig::new().options };
    let log: Vec<_> = (0..100).map(|key| format!("{key}=1")).collect();
    let (mut rig, end) = holding_in(Rig::with(options), &log);
    rig.checkpoint();

    // Each pass rewrites every segment, and the next begins at once, so the disk is never idle.
    for _ in 0..10 {
        rig.submit(Command::Compact { replica_id: REPLICA, order: order(end - 1..end, 0) });
        while rig.take(|it| matches!(it, Completion::Compacted { .. }).then_some(())).is_empty() {
            let before = rig.files(".segment").len();
            rig.now.instant = rig.now.instant + Duration::from_millis(10);
            rig.work(WorkQueue::Maintenance);
            rig.work(WorkQueue::Journal);

            let after = rig.files(".segment").len();
            assert!(after < 250, "{after} files hold 100 segments");
            assert!(after < before + 5, "one turn wrote {} segments", after - before);
        }
    }

    assert_eq!(contents(&mut rig, end), log);
}

#[test]
fn a_topic_that_is_slow_to_compact_does_not_hold_up_another() {
    let (mut rig, slow, quick) = (Rig::new(), 100..108, 108);
    let mut compact = |id: u64, topic, end: u64| {
        let (replica_id, at) = (ReplicaId::new(id), Offset::new(end));
        let partition = PartitionId { topic: TopicId::new(topic), index: id as u32 };
        let place = |offset| parse("a=1").place(Offset::new(offset), LeaderEpoch::new(1), TIME);
        rig.queue(vec![
            Change::Create { replica_id, partition },
            Change::Append { replica_id, batches: (0..end).map(place).collect(), committed: at },
            Change::Save { replica_id, at, state: SavedState::Full("state".into()) },
        ]);
        rig.run();
        Command::Compact { replica_id, order: order(0..end, 0) }
    };
    let mut orders = Vec::from_iter(slow.map(|id| compact(id, 2, 300)));
    orders.push(compact(quick, 3, 2));

    orders.into_iter().for_each(|order| rig.submit(order));
    rig.run();

    let done = rig.take(|it| match it {
        Completion::Compacted { replica_id, done: Some(_) } => Some(replica_id.get()),
        _ => None,
    });
    assert_eq!(done, [108, 100, 101, 102, 103, 104, 105, 106, 107]);
}

#[test]
fn a_sector_that_works_again_never_brings_back_what_compaction_dropped_meanwhile() {
    let log: Vec<_> = (0..1000).map(|scan| format!("parcel={scan}")).collect();
    let mut rereads = 0;
    for turns_before_the_fault in 0..30 {
        let (mut rig, end) = holding(&log);
        rig.checkpoint();
        let name = rig.files(".segment").remove(0);
        let intact = rig.contents(&name);
        rig.submit(Command::Compact { replica_id: REPLICA, order: order(0..end, 0) });
        (0..turns_before_the_fault).for_each(|_| _ = rig.work(WorkQueue::Maintenance));
        rig.overwrite(&name, 0, &[0xff; 200]);
        assert_eq!(rig.read_at_once(0..1), Err(ReadError::Missing));
        rig.overwrite(&name, 0, &intact);

        // A write that fills a group commit holds up what is read again, while the pass goes on.
        let committed = Offset::new(end);
        let batches = vec![batch(committed, &[0], &vec![0; 4 << 20])];
        rig.queue(vec![Change::Append { replica_id: REPLICA, batches: batches.into(), committed }]);
        for _ in 0..40 {
            rig.now.instant = rig.now.instant + rig.options.scrub_pause;
            (0..2).for_each(|_| _ = rig.work(WorkQueue::Maintenance));
        }
        until_idle(|queue| queue == WorkQueue::Journal && !rig.is_all_durable() && rig.work(queue));
        until_idle(|queue| queue == WorkQueue::Maintenance && rig.work(queue));
        rig.run();

        rereads += rig.heard.iter().filter(|it| matches!(it, Completion::Reread { .. })).count();
        let expected = if outcome(&mut rig).is_some() { &log[999..] } else { &log[..] };
        assert_eq!(contents(&mut rig, end), expected, "after {turns_before_the_fault}");
    }
    assert!(rereads > 0);
}

const FILE_BYTES: u64 = 256 << 10;

/// A sorted log of 1 kB records with these keys, in segments of this many, on a full disk.
fn on_a_full_disk(keys: &[String], per_segment: u64, free_bytes: u64) -> (Rig, Vec<String>) {
    on_a_full_disk_with(keys.len() + 1, keys, per_segment, free_bytes)
}

fn on_a_full_disk_with(
    compaction_keys: usize,
    keys: &[String],
    per_segment: u64,
    free_bytes: u64,
) -> (Rig, Vec<String>) {
    let journal_file_bytes = FILE_BYTES;
    let log = Vec::from_iter(keys.iter().zip(0..).map(|(key, n)| format!("{key:5}={n:.<1000}")));
    let place = |(text, offset): (&String, u64)| {
        let (key, value) = text.split_once('=').unwrap();
        let builder = Builder::new().record(TIME, Some(key.as_bytes()), Some(value.as_bytes()));
        builder.finish().place(Offset::new(offset), LeaderEpoch::new(1), TIME)
    };
    let batches = Vec::from_iter(log.iter().zip(0..).map(place));
    let segment_bytes = per_segment * batches[0].size() as u64;
    let options = Options { journal_file_bytes, segment_bytes, compaction_keys, ..quiet() };
    let mut rig = Rig::with(options);
    let compaction = Some(Compaction {
        dirty_thousandths: 500,
        min_age: Duration::ZERO,
        max_age: Duration::MAX,
        tombstone_age: Duration::MAX,
    });
    let retention = Retention { age: None, bytes: None, segment_age: Duration::MAX, segment_bytes };
    rig.submit(Command::Retain { replica_id: REPLICA, retention, compaction });
    for batches in batches.chunks(100).map(<[_]>::to_vec) {
        let committed = batches.last().unwrap().header.end();
        rig.write(Change::Append { replica_id: REPLICA, batches: batches.into(), committed });
        // The rig allows a disk only so many jobs at a time.
        if committed.get() % 10_000 == 0 {
            rig.save(committed.get(), b"state");
            rig.checkpoint();
        }
    }
    rig.save(keys.len() as u64, b"state");
    rig.checkpoint();
    // A full disk first gives up its spare journal files.
    for free_bytes in [0, free_bytes] {
        rig.memory.set_capacity(Some(rig.memory.used_bytes() + free_bytes));
        rig.pass(Duration::from_secs(2));
    }
    (rig, log)
}

/// So many records, whose keys repeat after `distinct`.
fn keys(prefix: &str, count: u64, distinct: u64) -> Vec<String> {
    (0..count).map(|n| format!("{prefix}{}", n % distinct)).collect()
}

#[test]
fn compaction_frees_a_full_disk_even_if_it_has_no_free_space_at_all() {
    for free_bytes in [0, FILE_BYTES / 8] {
        let (mut rig, log) = on_a_full_disk(&keys("a", 3000, 10), 200, free_bytes);
        assert!(rig.is_full());

        rig.submit(Command::Compact { replica_id: REPLICA, order: order(0..3000, 0) });
        rig.pass(Duration::from_secs(2));

        assert!(!rig.is_full() && outcome(&mut rig).is_some());
        assert_eq!(contents(&mut rig, 3000), log[2990..]);
    }
}

#[test]
fn a_full_disk_does_not_copy_a_segment_that_would_lose_nothing() {
    let keys = [keys("a", 600, 600), keys("b", 2400, 10)].concat();
    let (mut rig, log) = on_a_full_disk(&keys, 600, FILE_BYTES / 8);

    assert!(compact(&mut rig, order(0..3000, 0)).is_some());

    assert_eq!(contents(&mut rig, 3000), [&log[..600], &log[2990..]].concat());
}

#[test]
fn a_segment_that_does_not_fit_is_left_for_a_later_pass_and_so_is_the_journals_space() {
    // The first segment has one replaced record. Another program has taken a part of the reserve.
    let keys = [keys("a", 200, 199), keys("b", 2800, 10)].concat();
    let (mut rig, log) = on_a_full_disk(&keys, 200, 0);
    rig.shorten("reserve", rig.bytes_in("reserve") - 3 * rig.credit() - FILE_BYTES / 2);
    rig.take_all_free_space();
    rig.pass(2 * rig.options.tick);

    rig.submit(Command::Compact { replica_id: REPLICA, order: order(0..3000, 0) });
    rig.run();
    assert_eq!(outcome(&mut rig), None);
    assert_eq!(contents(&mut rig, 3000), [&log[..200], &log[2990..]].concat());

    assert!(compact(&mut rig, order(0..3000, 0)).is_some());
    assert_eq!(contents(&mut rig, 3000), [&log[1..200], &log[2990..]].concat());
}

#[test]
fn a_full_disks_journal_is_not_used_up_by_the_records_of_compaction() {
    let (mut rig, _) = on_a_full_disk(&keys("a", 3000, 10), 200, 0);
    rig.memory.set_capacity(Some(0));

    // Each pass that ends takes a block of the journal, although it frees nothing.
    (0..100).for_each(|_| _ = compact(&mut rig, order(0..1, 0)));
    rig.write(Change::Delete { replica_id: REPLICA });

    assert!(rig.is_all_durable());
}

#[test]
fn a_pass_that_has_run_out_of_space_is_followed_by_one_that_needs_less() {
    let keys = [keys("a", 1500, 1500), keys("b", 1500, 10)].concat();
    let (mut rig, log) = on_a_full_disk(&keys, 1500, 5 * FILE_BYTES);
    assert!(!rig.is_full());
    assert_eq!(compact(&mut rig, order(0..3000, 0)), None);
    rig.pass(Duration::from_secs(5));

    assert!(compact(&mut rig, order(0..3000, 0)).is_some());

    assert_eq!(contents(&mut rig, 3000), [&log[..1500], &log[2990..]].concat());
}

#[test]
fn a_full_disk_keeps_the_same_records_and_markers_as_any_other() {
    let texts = ["a=1", "*b=1", "c=1 a=2", "*b", "COMMIT", "*c=2", "ABORT", "a", "*d=1", "COMMIT"];
    let aborted = vec![(TRUCK, offsets(6..7))];
    let history = |segment_bytes, journal_file_bytes| {
        let rig = Rig::with(Options { segment_bytes, journal_file_bytes, ..quiet() });
        let (mut rig, end) = holding_in(rig, &texts);
        rig.checkpoint();
        rig.memory.set_capacity(Some(rig.memory.used_bytes() + (1 << 20)));
        let first = CompactionOrder { aborted: aborted.clone(), ..order(0..end, 0) };
        [first, order(end..end, end), order(end..end, end)].map(|order| {
            rig.pass(Duration::from_secs(1));
            (compact(&mut rig, order).unwrap(), contents(&mut rig, end))
        })
    };

    for segment_bytes in [1, 200, 300, 4096] {
        assert_eq!(history(segment_bytes, 2 << 20), history(segment_bytes, 64 << 10));
    }
}

#[test]
fn compaction_frees_a_disk_that_has_no_free_byte_if_each_segment_has_one_live_record() {
    let segment = |n| [vec![format!("b{n}")], keys("a", 199, 10)].concat();
    let (mut rig, _) = on_a_full_disk(&Vec::from_iter((0..15).flat_map(segment)), 200, 0);

    for _ in 0..3 {
        rig.submit(Command::Compact { replica_id: REPLICA, order: order(0..3000, 0) });
        rig.pass(Duration::from_secs(5));
    }

    assert!(!rig.is_full(), "the disk is still full");
}

/// Most of its 3 MB are replaced records, and so much space is free. It has then taken the largest
/// write that its credit covers, and another program all that was left.
fn after_the_largest_write(free_bytes: u64) -> (Rig, Vec<String>) {
    let segment = |n| [vec![format!("b{n}")], keys("a", 199, 10)].concat();
    let (mut rig, log) = on_a_full_disk(&Vec::from_iter((0..15).flat_map(segment)), 200, 0);
    rig.memory.set_capacity(Some(rig.memory.used_bytes() + free_bytes));
    rig.pass(Duration::from_secs(2));
    assert!(!rig.is_full());

    let committed = Offset::new(3000);
    let batches = vec![batch(committed, &[0], &vec![0; rig.credit() as usize])];
    rig.write(Change::Append { replica_id: REPLICA, batches: batches.into(), committed });
    assert!(rig.is_all_durable());
    rig.pass(rig.options.tick);
    rig.take_all_free_space();
    rig.pass(Duration::from_secs(2));
    (rig, log)
}

fn compact_until_free(rig: &mut Rig) {
    for _ in 0..3 {
        rig.submit(Command::Compact { replica_id: REPLICA, order: order(0..3000, 0) });
        rig.pass(Duration::from_secs(5));
    }
    assert!(!rig.is_full() && rig.bytes_in(".segment") < 2 * FILE_BYTES, "the disk is still full");
}

#[test]
fn compaction_frees_a_full_disk_after_the_largest_write_that_it_had_credit_for() {
    for free_bytes in (1..=10).map(|n| n * FILE_BYTES) {
        let (mut rig, log) = after_the_largest_write(free_bytes);

        compact_until_free(&mut rig);

        assert!(contents(&mut rig, 3000).ends_with(&log[2990..]));
    }
}

#[test]
fn a_replacement_and_its_marks_survive_a_crash_together_and_leave_the_rest_of_the_segment() {
    let (mut rig, end) = holding(&long_log());
    let [purged, clean, goal] = [Offset::new(8); 3];
    let marks = CompactionMarks { purged, clean, goal, ..Default::default() };
    let chunk = Chunk { range: offsets(0..8), batches: rig.read(5..6).unwrap() };

    rig.submit(Command::Replace { replica_id: REPLICA, chunk, marks });
    rig.run();

    assert_eq!(rig.restart().replicas[0].marks, marks);
    assert_eq!(contents(&mut rig, end), [&long_log()[5..6], &long_log()[8..]].concat());
}
