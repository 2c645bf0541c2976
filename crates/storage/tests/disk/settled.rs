//! Batches in large runs are written once, and holes free what lies around them.

use std::ops::Range;
use std::time::Duration;

use hawser_model::{Offset, ReplicaId};
use hawser_storage::{Change, Completion, Options};

use crate::rig::{REPLICA, Rig, batches, offsets, partition, quiet};

const NEIGHBOUR: ReplicaId = ReplicaId::new(18);
/// The neighbour's records are told from the replica's by their offsets.
const FAR: u64 = 1_000_000;
/// So many batches are a large run, of about 100 kB.
const RUN: u64 = 300;
const TURNS: u64 = 16;

fn options() -> Options {
    let (journal_file_bytes, segment_bytes) = (1 << 20, 1 << 20);
    Options { journal_file_bytes, segment_bytes, large_run_bytes: 16 << 10, ..quiet() }
}

fn append(replica_id: ReplicaId, range: Range<u64>) -> Change {
    Change::Append { replica_id, committed: Offset::new(range.end), batches: batches(range).into() }
}

fn save(replica_id: ReplicaId, at: u64) -> Change {
    let state = hawser_storage::SavedState::Full("state".into());
    Change::Save { replica_id, at: Offset::new(at), state }
}

/// Each group commit has a large run of the replica's, and so many batches of the neighbour's.
fn beside(per_turn: u64) -> Rig {
    let mut rig = Rig::with(options());
    let (replica_id, at) = (NEIGHBOUR, Offset::new(FAR));
    let state = hawser_storage::SavedState::Full("state".into());
    rig.write(Change::Create { replica_id, partition: partition(replica_id) });
    rig.write(Change::Jump { replica_id, at, start: at, state });
    for turn in 0..TURNS {
        let theirs = FAR + per_turn * turn..FAR + per_turn * (turn + 1);
        rig.queue(vec![append(REPLICA, RUN * turn..RUN * (turn + 1)), append(NEIGHBOUR, theirs)]);
        rig.run();
    }
    rig.queue(vec![save(REPLICA, RUN * TURNS), save(NEIGHBOUR, FAR + per_turn * TURNS)]);
    settle(&mut rig);
    rig
}

fn settle(rig: &mut Rig) {
    for _ in 0..4 {
        rig.checkpoint();
        rig.pass(Duration::from_secs(1));
    }
}

fn journal_space(rig: &Rig) -> u64 {
    rig.memory.used_bytes() + rig.bytes_in(".journal") - rig.bytes_in("")
}

#[track_caller]
fn assert_whole_and_unsorted(rig: &mut Rig) {
    assert_eq!(rig.restart().replicas[0].missing, []);
    assert_eq!(rig.read(0..RUN * TURNS), Ok(batches(0..RUN * TURNS)));
    assert!((0..RUN * TURNS).step_by(331).all(|it| rig.try_find(".segment", it).is_none()));
}

#[test]
fn large_runs_are_never_sorted_and_are_no_backlog() {
    let mut rig = beside(RUN);

    let said = |it| {
        if let Completion::Usage { journal_bytes, .. } = it { Some(journal_bytes) } else { None }
    };
    assert_eq!(rig.take(said).last(), Some(&0));
    assert_eq!(rig.bytes_in(".segment"), 0);
    assert_whole_and_unsorted(&mut rig);
}

#[test]
fn small_runs_beside_them_are_sorted_and_leave_no_copy_behind() {
    let mut rig = beside(3);

    for offset in (FAR..FAR + 3 * TURNS).step_by(7) {
        assert!(rig.try_find(".segment", offset).is_some());
        assert_eq!(rig.try_find(".journal", offset), None);
    }
    assert_whole_and_unsorted(&mut rig);
}

#[test]
fn a_deleted_neighbour_is_erased_and_freed_without_a_copy() {
    for restarts in [false, true] {
        let mut rig = beside(2 * RUN);
        let before = journal_space(&rig);
        if restarts {
            rig.restart();
        }

        rig.write(Change::Delete { replica_id: NEIGHBOUR });
        settle(&mut rig);

        assert!(journal_space(&rig) < before / 2, "{} of {before}", journal_space(&rig));
        let edges = (0..TURNS).flat_map(|turn| [2 * RUN * turn, 2 * RUN * (turn + 1) - 1]);
        assert_eq!(edges.step_by(3).find_map(|it| rig.try_find("", FAR + it)), None);
        assert_whole_and_unsorted(&mut rig);
    }
}

#[test]
fn a_power_loss_at_any_step_of_that_costs_no_batch_and_no_space() {
    let mut rig = beside(2 * RUN);
    let before = journal_space(&rig);
    rig.queue(vec![Change::Delete { replica_id: NEIGHBOUR }]);
    while rig.work(hawser_storage::WorkQueue::Journal) {}
    let image = rig.memory.image();
    for operations in (0..).step_by(7) {
        rig.memory.restore(&image);
        rig.restart();
        rig.memory.die_after(operations);
        settle(&mut rig);
        let has_died = rig.memory.has_died();
        rig.memory.power_loss(operations);

        assert_eq!(rig.restart().replicas[0].missing, []);
        settle(&mut rig);

        assert_eq!(rig.read(0..RUN * TURNS), Ok(batches(0..RUN * TURNS)));
        assert!(journal_space(&rig) < before / 2, "after {operations}");
        if !has_died {
            break;
        }
    }
}

#[test]
fn a_full_disk_is_freed_of_a_deleted_neighbour() {
    let mut rig = beside(2 * RUN);
    while !rig.is_full() {
        rig.shorten("reserve", rig.bytes_in("reserve") - (64 << 10));
        rig.take_all_free_space();
        rig.pass(rig.options.tick);
    }

    rig.write(Change::Delete { replica_id: NEIGHBOUR });
    rig.pass(Duration::from_secs(2));

    assert!(!rig.is_full());
    assert_eq!(rig.read(0..RUN * TURNS), Ok(batches(0..RUN * TURNS)));
}

#[test]
fn holes_spare_a_corrupt_batch_and_the_scrub_takes_none_of_them_for_one() {
    let mut rig = beside(2 * RUN);
    rig.corrupt_record(".journal", 1050);
    rig.options.scrub_bytes_per_second = 16 << 20;
    rig.restart();

    rig.write(Change::Delete { replica_id: NEIGHBOUR });
    settle(&mut rig);
    rig.pass(Duration::from_secs(10));
    assert_eq!(rig.take_corruption(), [offsets(1050..1051)]);

    rig.fill(1050..1051);
    assert_eq!(rig.read(0..RUN * TURNS), Ok(batches(0..RUN * TURNS)));
}

#[test]
fn waste_that_holes_cannot_free_is_sorted_out() {
    let mut rig = Rig::with(options());
    for turn in 0..TURNS {
        rig.append(RUN * turn..RUN * (turn + 1));
        (0..40).for_each(|_| rig.save(RUN * (turn + 1), b"each takes a block"));
    }
    let before = journal_space(&rig);

    settle(&mut rig);

    let after = journal_space(&rig) + rig.bytes_in(".segment");
    assert!(after < before / 4 * 3, "{after} of {before}");
    assert_eq!(rig.read(0..RUN * TURNS), Ok(batches(0..RUN * TURNS)));
}

#[test]
fn a_trickle_of_large_runs_does_not_keep_a_file_for_each() {
    let mut rig = Rig::with(Options { journal_file_bytes: 64 << 20, ..options() });
    for turn in 0..150 {
        rig.append(RUN * turn..RUN * (turn + 1));
        rig.save(RUN * (turn + 1), b"state");
        rig.checkpoint();
    }

    assert!(rig.files(".journal").len() < 75, "{}", rig.files(".journal").len());
    assert_eq!(rig.read(0..RUN * 150), Ok(batches(0..RUN * 150)));
}
