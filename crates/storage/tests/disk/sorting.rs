//! Batches stay in the journal until there is time to sort them into segments.

use std::ops::Range;
use std::time::Duration;

use hawser_model::{LeaderEpoch, Offset, ReplicaId};
use hawser_protocol::batch::Batch;
use hawser_storage::{
    Change, Command, Options, Priority, ReadError, ReadId, SavedState, SeveredBatch, WorkQueue,
};

use crate::rig::{PLACES, REPLICA, Rig, batch, batches, offsets, partition, quiet};

const NEIGHBOUR: ReplicaId = ReplicaId::new(18);
const SECOND: Duration = Duration::from_secs(1);
const A_WHILE: Duration = Duration::from_secs(10);

/// Holds this many batches in sealed journal files, and does not sort them.
fn unsorted(end: u64) -> Rig {
    let mut rig = Rig::keeping_in(".journal", Options::tiny());
    (0..end).step_by(20).for_each(|start| rig.append(start..start + 20));
    rig.checkpoint();
    rig
}

fn append_uncommitted(rig: &mut Rig, range: Range<u64>) {
    let committed = Offset::new(range.start);
    rig.write(Change::Append { replica_id: REPLICA, batches: batches(range).into(), committed });
}

#[test]
fn what_was_written_once_outlasts_checkpoints_and_a_power_loss() {
    let mut rig = unsorted(2000);
    append_uncommitted(&mut rig, 2000..2040);
    rig.checkpoint();
    assert_eq!(rig.bytes_in(".segment"), 0);

    let found = rig.restart().replicas.remove(0);

    assert_eq!((found.missing, found.uncommitted), (vec![], batches(2000..2040)));
    assert_eq!(rig.read(0..2000), Ok(batches(0..2000)));
}

#[test]
fn once_there_is_time_it_is_sorted_and_the_journal_shrinks_back() {
    let mut rig = unsorted(4000);
    assert!(rig.bytes_in(".journal") > 12 * rig.options.journal_file_bytes);

    rig.options.sort_delay = Some(SECOND);
    rig.restart();
    rig.pass(A_WHILE);

    assert!((0..4000).step_by(97).all(|offset| rig.try_find(".segment", offset).is_some()));
    assert!(rig.bytes_in(".journal") <= 2 * rig.options.journal_file_bytes);
    rig.restart();
    assert_eq!(rig.read(0..4000), Ok(batches(0..4000)));
}

#[test]
fn corruption_in_a_batch_left_in_the_journal_costs_only_that_batch() {
    let mut rig = unsorted(400);
    rig.corrupt_record(".journal", 130);

    assert_eq!(rig.read(100..200), Err(ReadError::Missing));
    assert_eq!(rig.take_corruption(), [offsets(130..131)]);
    rig.fill(130..131);
    assert_eq!(rig.read(0..400), Ok(batches(0..400)));
}

#[test]
fn the_scrub_finds_corruption_in_the_journal_and_in_an_index_with_no_reader_to_help() {
    let mut rig = unsorted(1000);
    rig.corrupt_record(".journal", 130);
    rig.pass(6 * A_WHILE);
    assert_eq!(rig.take_corruption(), [offsets(130..131)]);

    let index = rig.files(".index").remove(1);
    let intact = rig.contents(&index);
    rig.overwrite(&index, 0, &[0; 8]);
    rig.pass(6 * A_WHILE);
    assert_eq!((rig.take_corruption(), rig.contents(&index)), (vec![], intact));
}

#[test]
fn where_each_run_of_batches_costs_a_seek_no_piece_of_work_reads_many() {
    let mut rig = unsorted(1000);
    rig.options.sort_delay = Some(SECOND);
    rig.restart();
    rig.memory.set_time_per_operation(Duration::from_millis(10));

    let (id, range, priority) = (ReadId(0), offsets(0..1000), Priority::Bulk);
    rig.submit(Command::Read { id, replica_id: REPLICA, range, max_bytes: 8 << 20, priority });
    let before = rig.memory.operations();
    rig.work(WorkQueue::Reads);
    assert!(rig.memory.operations() - before < 50);

    rig.pass(A_WHILE);
    assert!(rig.try_find(".segment", 999).is_some(), "sorting ends all the same");
    assert_eq!(rig.read(0..1000), Ok(batches(0..1000)));
}

#[test]
fn a_quiet_replica_cannot_pin_the_free_space_of_a_deleted_one() {
    let mut rig = Rig::new();
    rig.write(Change::Create { replica_id: NEIGHBOUR, partition: partition(NEIGHBOUR) });
    for turn in 0..200 {
        rig.append(turn..turn + 1);
        let (batches, committed) =
            (batches(turn * 50..turn * 50 + 50), Offset::new(turn * 50 + 50));
        rig.write(Change::Append { replica_id: NEIGHBOUR, batches: batches.into(), committed });
    }
    let before = rig.memory.used_bytes();

    rig.write(Change::Delete { replica_id: NEIGHBOUR });
    rig.pass(A_WHILE);

    assert!(rig.memory.used_bytes() < before / 5, "{} of {before}", rig.memory.used_bytes());
    assert_eq!(rig.read(0..200), Ok(batches(0..200)));
}

#[test]
fn the_space_of_a_deleted_replica_is_freed_even_on_a_device_with_no_bandwidth_to_spare() {
    const STEP: Duration = Duration::from_millis(50);
    let mut rig = Rig::keeping_in(".journal", quiet());
    rig.write(Change::Create { replica_id: NEIGHBOUR, partition: partition(NEIGHBOUR) });
    for turn in 0..200 {
        rig.append(turn..turn + 1);
        let (batches, committed) =
            (batches(turn * 50..turn * 50 + 50), Offset::new(turn * 50 + 50));
        rig.write(Change::Append { replica_id: NEIGHBOUR, batches: batches.into(), committed });
    }
    let pinned = rig.files(".journal");
    rig.options.sort_delay = Some(SECOND);
    rig.restart();
    rig.write(Change::Delete { replica_id: NEIGHBOUR });

    // Every group commit from now on is large and far slower than the first ones. So the pacer
    // finds the device at its limit before sorting is due, and leaves optional work next to nothing.
    rig.memory.set_time_per_operation(Duration::from_millis(5));
    let end = Offset::new(200);
    let large = vec![batch(end, &[0], &vec![7; 512 << 10])];
    for _ in 0..A_WHILE.div_duration_f64(STEP) as u32 {
        rig.now.instant = rig.now.instant + STEP;
        let append =
            Change::Append { replica_id: REPLICA, batches: large.clone().into(), committed: end };
        rig.queue(vec![append, Change::Truncate { replica_id: REPLICA, end }]);
        rig.run();
    }

    let left = rig.files(".journal").into_iter().filter(|name| pinned.contains(name)).count();
    assert!(left < pinned.len() / 4, "{left} of {} files are left", pinned.len());
    assert_eq!(rig.read(0..200), Ok(batches(0..200)));
}

#[test]
fn a_truncated_batch_stays_in_the_journal_but_is_never_served() {
    for place in PLACES {
        let mut rig = Rig::keeping_in(place, Options { segment_bytes: 1 << 20, ..quiet() });
        rig.append(0..20);
        let (end, lost) = (Offset::new(20), vec![batch(Offset::new(20), &[0], &[9; 9000])]);
        rig.write(Change::Append { replica_id: REPLICA, batches: lost.into(), committed: end });
        rig.write(Change::Truncate { replica_id: REPLICA, end });
        rig.append(20..40);

        for _ in 0..2 {
            assert_eq!(rig.read(0..40), Ok(batches(0..40)));
            rig.restart();
            assert_eq!(rig.read(0..40), Ok(batches(0..40)));
            rig.checkpoint();
        }
    }
}

#[test]
fn trimming_all_that_is_committed_spares_the_uncommitted_batches_beside_it() {
    for place in PLACES {
        let mut rig = Rig::keeping_in(place, Options::tiny());
        rig.append(0..20);
        append_uncommitted(&mut rig, 20..40);
        rig.save(20, b"state");
        rig.write(Change::Trim { replica_id: REPLICA, start: Offset::new(20) });
        rig.checkpoint();
        rig.pass(A_WHILE);
        rig.append(40..60);

        assert_eq!(rig.restart().replicas[0].missing, []);
        assert_eq!(rig.read(20..60), Ok(batches(20..60)));
    }
}

#[test]
fn corruption_in_an_uncommitted_batch_from_before_the_checkpoint_is_a_lost_tail() {
    let mut rig = Rig::new();
    append_uncommitted(&mut rig, 0..40);
    rig.checkpoint();
    rig.corrupt_record(".journal", 2);

    let found = rig.restart().replicas.remove(0);

    assert!(found.lost_tail);
    assert_eq!(found.uncommitted, batches(0..2));
    rig.checkpoint();
    assert!((3..40).all(|offset| rig.try_find(".aside", offset).is_some()));
}

#[test]
fn the_batches_after_a_corrupt_uncommitted_one_are_reported_until_the_log_goes_on() {
    let mut rig = Rig::new();
    append_uncommitted(&mut rig, 0..40);
    rig.checkpoint();
    rig.corrupt_record(".journal", 2);
    let body = |it: Batch| Some(it.body).filter(|_| it.header.base != Offset::new(2));
    let severed = batches(2..40).into_iter();
    let severed =
        Vec::from_iter(severed.map(|it| SeveredBatch { header: it.header, body: body(it) }));

    for _ in 0..3 {
        let found = rig.restart().replicas.remove(0);
        assert!(found.lost_tail && found.severed == severed);
        rig.save(2, b"a write that leaves the end alone");
        rig.seal();
        rig.checkpoint();
    }

    rig.write(Change::Adopt { replica_id: REPLICA, epoch: LeaderEpoch::new(2) });
    let found = rig.restart().replicas.remove(0);
    assert!(!found.lost_tail && found.severed.is_empty() && found.uncommitted.is_empty());
}

#[test]
fn a_read_does_not_scan_a_freed_journal_file_that_lies_between_its_batches() {
    let mut rig = Rig::keeping_in(".journal", quiet());
    rig.append(0..10);
    rig.seal();
    rig.save(10, b"no batch is in this file");
    rig.seal();
    rig.append(10..20);
    assert_eq!(rig.files(".journal").len(), 3, "the freed file is kept to be written again");

    // An index that a read has rebuilt is stored at the next tick.
    let operations_of_two_ticks = |rig: &mut Rig| {
        let before = rig.memory.operations();
        rig.pass(2 * rig.options.tick);
        rig.memory.operations() - before
    };
    operations_of_two_ticks(&mut rig);
    let idle = operations_of_two_ticks(&mut rig);

    assert_eq!(rig.read_at_once(0..20), Ok(batches(0..20)));

    assert_eq!(operations_of_two_ticks(&mut rig), idle, "the read has rebuilt an index");
    operations_of_two_ticks(&mut rig);
    rig.remove(&rig.files(".index")[1]);
    assert_eq!(rig.read_at_once(0..20), Ok(batches(0..20)));
    assert!(operations_of_two_ticks(&mut rig) > idle, "a rebuilt index would not have shown");
}

#[test]
fn small_chunks_of_backfill_are_not_held_back_on_a_device_that_stalls() {
    let mut rig = Rig::new();
    let (at, state) = (Offset::new(200), SavedState::Full("state".into()));
    rig.write(Change::Jump { replica_id: REPLICA, at, start: Offset::ZERO, state });
    rig.memory.set_time_per_operation(Duration::from_millis(20));

    // Twenty chunks in each tenth of a second, since the pace is adjusted that often.
    for turn in 0..10 {
        rig.now.instant = rig.now.instant + SECOND / 10;
        for offset in 20 * turn..20 * turn + 20 {
            rig.fill(offset..offset + 1);
            assert!(rig.try_find(".segment", offset).is_some(), "chunk {offset} was held back");
        }
    }
}

#[test]
fn unsorted_history_takes_about_one_read_for_each_group_commit_that_it_was_part_of() {
    const COMMITS: u64 = 200;
    let mut rig = Rig::keeping_in(".journal", Options { journal_file_bytes: 4 << 20, ..quiet() });
    let replica_id = ReplicaId::new(99);
    rig.write(Change::Create { replica_id, partition: partition(replica_id) });
    for n in 0..COMMITS {
        rig.append(n..n + 1);
        let (batches, committed) = (batches(300 * n..300 * (n + 1)), Offset::new(300 * (n + 1)));
        rig.write(Change::Append { replica_id, batches: batches.into(), committed });
    }
    rig.checkpoint();

    let before = rig.memory.operations();
    assert_eq!(rig.read_at_once(0..COMMITS), Ok(batches(0..COMMITS)));

    let operations = rig.memory.operations() - before;
    assert!(operations < 2 * COMMITS, "{operations} operations");
}
