//! Which gaps a disk still knows of after a restart.

use hawser_model::Offset;
use hawser_storage::fs::{Access, FileSystem};
use hawser_storage::{Change, ReadError, SavedState, WorkQueue};

use crate::corrupt::{A_PASS_OF_THE_SCRUB, settled};
use crate::rig::{PLACES, REPLICA, Rig, batches, offsets, quiet};

#[test]
fn a_gap_that_a_reader_has_found_outlasts_a_restart() {
    for place in PLACES {
        let mut rig = settled(Rig::keeping_in(place, quiet()));
        rig.corrupt_record(place, 20);
        assert_eq!(rig.read(0..60), Err(ReadError::Missing));
        assert_eq!(rig.take_corruption(), [offsets(20..21)]);

        assert_eq!(rig.restart().replicas[0].missing, [offsets(20..21)], "{place}");

        rig.fill(15..25);
        assert_eq!(rig.restart().replicas[0].missing, []);
        assert_eq!(rig.read(0..60), Ok(batches(0..60)));
    }
}

#[test]
fn so_does_one_that_recovery_has_found() {
    let mut rig = Rig::new();
    rig.append(0..60);
    rig.checkpoint();
    rig.corrupt_record(".segment", 20);
    assert_eq!(rig.restart().replicas[0].missing, [offsets(20..21)]);
    rig.save(60, b"recovery reads no batch before this");

    assert_eq!(rig.restart().replicas[0].missing, [offsets(20..21)]);
}

#[test]
fn so_does_one_that_was_reported_just_before_a_crash() {
    let mut rig = settled(Rig::keeping_in(".segment", quiet()));
    rig.corrupt_record(".segment", 20);
    assert_eq!(rig.read_at_once(0..60), Err(ReadError::Missing));
    rig.work(WorkQueue::Journal);
    assert_eq!(rig.take_corruption(), [offsets(20..21)]);

    assert_eq!(rig.restart().replicas[0].missing, [offsets(20..21)], "the gap is forgotten");
}

#[test]
fn no_crash_forgets_a_reported_gap_even_on_a_full_disk() {
    for (place, is_full) in PLACES.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut outcomes = Vec::new();
        for operations in 0..20 {
            let mut rig = settled(Rig::keeping_in(place, quiet()));
            rig.corrupt_record(place, 20);
            assert_eq!(rig.read_at_once(0..60), Err(ReadError::Missing));
            if is_full {
                rig.take_all_free_space();
            }
            rig.memory.die_after(operations);
            rig.run();
            let is_reported = !rig.take_corruption().is_empty();

            let missing = rig.restart().replicas.remove(0).missing;

            assert!(!is_reported || missing == [offsets(20..21)], "{place}, {operations}");
            outcomes.push(is_reported);
        }
        assert!(outcomes.contains(&false) && outcomes.contains(&true));
    }
}

#[test]
fn nor_one_that_recovery_has_found_if_the_next_recovery_has_less_to_read() {
    let mut rig = Rig::new();
    rig.append(0..60);
    rig.checkpoint();
    rig.corrupt_record(".segment", 20);
    assert_eq!(rig.restart().replicas[0].missing, [offsets(20..21)]);
    let state = SavedState::Full("state".into());
    rig.queue(vec![Change::Save { replica_id: REPLICA, at: Offset::new(60), state }]);
    while rig.work(WorkQueue::Journal) {}

    assert_eq!(rig.restart().replicas[0].missing, [offsets(20..21)]);
}

#[test]
fn a_disk_that_can_write_nothing_still_reports_a_gap() {
    let mut rig = settled(Rig::new());
    rig.memory.set_capacity(Some(0));
    rig.append(60..2000);
    rig.corrupt_record(".segment", 20);

    assert_eq!(rig.read(0..60), Err(ReadError::Missing));

    assert!(!rig.is_all_durable());
    assert_eq!(rig.take_corruption(), [offsets(20..21)]);
}

fn is_read_once_its_file_is_put_back(place: &str, is_missing_at_start: bool) -> bool {
    let mut rig = settled(Rig::keeping_in(place, quiet()));
    let (name, _) = rig.find(place, 20);
    let intact = rig.contents(&name);
    rig.remove(&name);
    if is_missing_at_start {
        rig.restart();
    }
    assert_eq!(rig.read(0..60), Err(ReadError::Missing));
    rig.pass(A_PASS_OF_THE_SCRUB);
    rig.memory.create(&name, Access::Buffered).unwrap();
    rig.overwrite(&name, 0, &intact);
    rig.memory.sync_folder().unwrap();
    rig.restart();
    rig.pass(5 * A_PASS_OF_THE_SCRUB);
    rig.read(0..60) == Ok(batches(0..60))
}

#[test]
fn a_file_that_was_missing_for_a_while_costs_nothing() {
    assert!(is_read_once_its_file_is_put_back(".segment", false));
    assert!(is_read_once_its_file_is_put_back(".segment", true));
    assert!(is_read_once_its_file_is_put_back(".journal", false));
}

#[test]
fn nor_does_a_journal_file_that_was_missing_at_a_start() {
    assert!(is_read_once_its_file_is_put_back(".journal", true), "the gap stays");
}

/// A reader found a segment missing, which was put back before a restart.
fn full_disk_whose_file_was_put_back() -> Rig {
    const MIB: u64 = 1 << 20;
    let mut rig = settled(Rig::keeping_in(".segment", quiet()));
    // Less than the reserve is left, which is still enough for a checkpoint.
    rig.memory.create("filler", Access::Buffered).unwrap();
    rig.overwrite("filler", 0, &vec![1; 32 * MIB as usize]);
    rig.memory.set_capacity(Some(rig.memory.used_bytes() + rig.options.journal_file_bytes / 8));
    let (name, _) = rig.find(".segment", 20);
    let intact = rig.contents(&name);
    rig.remove(&name);
    assert_eq!(rig.read(0..60), Err(ReadError::Missing));
    rig.memory.create(&name, Access::Buffered).unwrap();
    rig.overwrite(&name, 0, &intact);
    rig.memory.sync_folder().unwrap();
    rig.restart();
    rig.run();
    rig.take_all_free_space();
    rig.pass(5 * A_PASS_OF_THE_SCRUB);
    assert!(rig.is_full());
    rig
}

#[test]
fn a_full_disk_serves_a_file_that_was_put_back() {
    let mut rig = full_disk_whose_file_was_put_back();

    assert!(rig.read(0..60) == Ok(batches(0..60)), "the full disk keeps the gap");
}

#[test]
fn a_file_that_was_put_back_on_a_full_disk_is_served_once_space_is_freed() {
    let mut rig = full_disk_whose_file_was_put_back();

    rig.memory.set_capacity(None);
    rig.pass(10 * A_PASS_OF_THE_SCRUB);

    assert_eq!(rig.read(0..60), Ok(batches(0..60)));
}
