//! A disk with slow group commits leaves batches in the journal.

use std::time::Duration;

use hawser_model::{Offset, ReplicaId};
use hawser_storage::{Change, Command, Options, Priority, ReadError, ReadId, WorkQueue};

use crate::rig::{REPLICA, Rig, batches, deferring, offsets, partition};

const NEIGHBOUR: ReplicaId = ReplicaId::new(18);
const A_WHILE: Duration = Duration::from_secs(10);

/// It defers from the first record on, and sorts only after this delay.
fn with_slow_commits(sort_delay: Duration) -> Rig {
    let mut rig = Rig::with(Options { sort_delay, skip_journal_bytes: u64::MAX, ..deferring() });
    rig.pass(rig.options.tick);
    rig
}

fn append_slowly(rig: &mut Rig, replica_id: ReplicaId, end: u64, at_a_time: u64) {
    for start in (0..end).step_by(at_a_time as usize) {
        let (batches, committed) =
            (batches(start..start + at_a_time), Offset::new(start + at_a_time));
        rig.write(Change::Append { replica_id, batches, committed });
    }
}

#[test]
fn what_was_written_once_outlasts_checkpoints_and_a_power_loss() {
    let mut rig = with_slow_commits(Duration::MAX);
    append_slowly(&mut rig, REPLICA, 2000, 20);
    rig.checkpoint();
    assert_eq!(rig.try_find(".segment", 1000), None);

    assert_eq!(rig.restart().replicas[0].missing, []);
    assert_eq!(rig.read(0..2000), Ok(batches(0..2000)));
}

#[test]
fn once_there_is_time_it_is_sorted_and_the_journal_shrinks_back() {
    let mut rig = with_slow_commits(Duration::from_secs(1));
    append_slowly(&mut rig, REPLICA, 4000, 20);
    assert!(rig.bytes_in(".journal") > 3 * rig.options.journal_bytes);

    rig.options.defer_bytes = 0;
    rig.restart();
    rig.pass(A_WHILE);
    assert!((0..4000).step_by(97).all(|offset| rig.try_find(".segment", offset).is_some()));
    assert!(rig.bytes_in(".journal") <= rig.options.journal_bytes);
    rig.restart();
    assert_eq!(rig.read(0..4000), Ok(batches(0..4000)));
}

#[test]
fn corruption_in_a_batch_left_in_the_journal_costs_only_that_batch() {
    let mut rig = with_slow_commits(Duration::MAX);
    append_slowly(&mut rig, REPLICA, 400, 20);
    rig.checkpoint();
    rig.corrupt_record(".journal", 130);

    assert_eq!(rig.read(100..200), Err(ReadError::Missing));
    assert_eq!(rig.take_corruption(), [offsets(130..131)]);
    rig.fill(130..131);
    assert_eq!(rig.read(0..400), Ok(batches(0..400)));
}

#[test]
fn the_scrub_finds_corruption_in_the_journal_and_in_pointers_with_no_reader_to_help() {
    let mut rig = with_slow_commits(Duration::MAX);
    append_slowly(&mut rig, REPLICA, 1000, 20);
    rig.checkpoint();
    rig.corrupt_record(".journal", 130);
    rig.pass(6 * A_WHILE);
    assert_eq!(rig.take_corruption(), [offsets(130..131)]);

    let last = rig.files(".segment").pop().unwrap();
    rig.overwrite(&last, 0, &[0; 8]);
    rig.pass(6 * A_WHILE);
    assert_eq!(rig.take_corruption().len(), 1);
}

#[test]
fn where_each_pointer_costs_a_seek_no_piece_of_work_follows_many() {
    let mut rig = with_slow_commits(Duration::MAX);
    append_slowly(&mut rig, REPLICA, 1000, 20);
    (rig.options.defer_bytes, rig.options.sort_delay) = (0, Duration::from_secs(1));
    rig.checkpoint();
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
    let mut rig = with_slow_commits(Duration::MAX);
    rig.write(Change::Create { replica_id: NEIGHBOUR, partition: partition(NEIGHBOUR) });
    for turn in 0..200 {
        rig.append(turn..turn + 1);
        let (batches, committed) =
            (batches(turn * 50..turn * 50 + 50), Offset::new(turn * 50 + 50));
        rig.write(Change::Append { replica_id: NEIGHBOUR, batches, committed });
    }
    let before = rig.bytes_in(".journal");

    rig.write(Change::Delete { replica_id: NEIGHBOUR });
    rig.pass(A_WHILE);
    assert!(rig.bytes_in(".journal") < before * 2 / 3, "{} of {before}", rig.bytes_in(".journal"));
    assert_eq!(rig.read(0..200), Ok(batches(0..200)));
}
