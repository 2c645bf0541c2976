//! An outline shows where its journal ended. One that is damaged or cut hides no loss, and no crash
//! passes for one.

use hawser_model::Offset;
use hawser_storage::fs::FileSystem;
use hawser_storage::{Change, WorkQueue};

use crate::mending::{SECTOR, append_singly, blank, blank_outline, one_large_file, outlined_bytes};
use crate::rig::{REPLICA, Rig, SORTING_TIME, batches, offsets};

#[test]
fn an_outline_outlasts_a_power_loss_at_once() {
    let mut rig = Rig::with(one_large_file());
    append_singly(&mut rig, 0..20);
    rig.memory.restore(&rig.memory.image());
    blank(&rig, 19, u64::MAX);

    assert_eq!(rig.restart().replicas[0].missing, [offsets(19..20)]);
}

#[test]
fn damage_at_the_end_of_both_the_journal_and_its_outline_does_not_pass_for_a_torn_write() {
    for bytes in [40, SECTOR as usize] {
        let mut rig = Rig::with(one_large_file());
        append_singly(&mut rig, 0..20);
        blank(&rig, 19, u64::MAX);
        blank_outline(&rig, bytes);
        let image = rig.memory.image();
        for operations in 0.. {
            rig.memory.restore(&image);
            let has_died = rig.die_during_recovery(operations);

            assert!(rig.restart().damaged_end, "after {operations}");
            if !has_died {
                break;
            }
        }
    }
}

#[test]
fn damage_at_the_end_of_an_outline_alone_is_no_loss_wherever_the_checkpoint_lies() {
    for checkpointed in 17..=20 {
        let mut rig = Rig::with(one_large_file());
        append_singly(&mut rig, 0..checkpointed);
        rig.checkpoint();
        append_singly(&mut rig, checkpointed..20);
        blank_outline(&rig, 2 * SECTOR as usize);

        let found = rig.restart();

        assert!(!found.damaged_end && !found.lossy);
    }
}

/// A file system may make a file's size durable before its bytes, which then read as zeros.
#[test]
fn a_power_loss_is_no_damage_though_the_disk_fills_up_and_the_outline_keeps_only_its_size() {
    for free in [0, 50, 500, 5000] {
        for operations in 0.. {
            let mut rig = Rig::with(one_large_file());
            rig.memory.set_capacity(Some(rig.memory.used_bytes() + free));
            rig.memory.die_after(operations);
            // A frame that is larger than those after it.
            let (batches, committed) = (batches(0..20), Offset::new(20));
            rig.queue(vec![Change::Append {
                replica_id: REPLICA,
                batches: batches.into(),
                committed,
            }]);
            while rig.work(WorkQueue::Journal) {}
            append_singly(&mut rig, 20..22);
            rig.memory.set_capacity(None);
            append_singly(&mut rig, 22..24);
            let (has_died, sizes) = (rig.memory.has_died(), rig.memory.files());
            rig.memory.power_loss(operations);
            for (name, size) in sizes.iter().filter(|(name, _)| name.ends_with(".outline")) {
                rig.shorten(name, *size);
            }

            for _ in 0..2 {
                let found = rig.restart();
                assert!(!found.damaged_end && !found.lossy, "{free}, {operations}");
            }
            if !has_died {
                break;
            }
        }
    }
}

#[test]
fn a_damaged_end_is_reported_wherever_its_outline_is_cut() {
    for (outlined, is_blank) in
        [(0, true), (17, true), (19, true), (0, false), (18, false), (19, false)]
    {
        let mut rig = Rig::with(one_large_file());
        append_singly(&mut rig, 0..outlined);
        let outline = rig.files(".outline").pop().unwrap();
        let size = outlined_bytes(&rig);
        append_singly(&mut rig, outlined..20);

        match is_blank {
            true => blank(&rig, 19, u64::MAX),
            false => rig.corrupt_record(".journal", 19),
        }
        match outlined {
            0 => rig.memory.remove(&outline).unwrap(),
            _ => rig.shorten(&outline, size),
        }

        assert!(rig.restart().damaged_end, "{outlined}, {is_blank}");
    }
}

#[test]
fn so_is_a_blank_second_group_commit_of_a_file_whose_outline_is_deleted() {
    let mut rig = Rig::with(one_large_file());
    rig.append(0..1);
    rig.seal();
    append_singly(&mut rig, 1..3);

    blank(&rig, 2, u64::MAX);
    rig.remove(&rig.files(".outline").into_iter().max().unwrap());

    assert!(rig.restart().damaged_end);
}

/// Batches 1 to 18 and a checkpoint lie in the open journal file. Returns the name of its outline.
fn disk_with_a_checkpoint_in_the_middle_of_a_file() -> (Rig, String) {
    let mut rig = Rig::with(one_large_file());
    rig.append(0..1);
    rig.seal();
    append_singly(&mut rig, 1..19);
    let (before, outline) = (rig.contents("a.checkpoint"), rig.files(".outline").into_iter().max());
    rig.pass(SORTING_TIME);
    assert!(rig.contents("a.checkpoint") != before);
    assert_eq!(rig.files(".outline").into_iter().max(), outline);
    (rig, outline.unwrap())
}

#[test]
fn so_is_a_damaged_end_whose_outline_is_cut_before_the_checkpoint() {
    for (halves, is_blank) in [(0, true), (1, true), (0, false), (1, false)] {
        let (mut rig, outline) = disk_with_a_checkpoint_in_the_middle_of_a_file();
        append_singly(&mut rig, 19..20);

        match is_blank {
            true => blank(&rig, 19, u64::MAX),
            false => rig.corrupt_record(".journal", 19),
        }
        rig.shorten(&outline, outlined_bytes(&rig) * halves / 2);

        assert!(rig.restart().damaged_end, "{halves}, {is_blank}");
    }
}

/// Whatever step of the first recovery a power loss interrupts.
#[track_caller]
fn assert_reopens_whole(mut rig: Rig) {
    rig.memory.power_loss(0);
    let image = rig.memory.image();
    for operations in 0.. {
        rig.memory.restore(&image);
        let has_died = rig.die_during_recovery(operations);
        for _ in 0..2 {
            let found = rig.restart();
            assert!(!found.damaged_end && !found.lossy, "after {operations}");
        }
        if !has_died {
            break;
        }
    }
}

#[test]
fn an_outline_that_recovery_has_rid_of_damaged_frames_does_not_pass_for_a_cut_one() {
    for end in [19, 30] {
        let (mut rig, outline) = disk_with_a_checkpoint_in_the_middle_of_a_file();
        append_singly(&mut rig, 19..end);
        let half = outlined_bytes(&rig) as usize / 2;
        rig.overwrite(&outline, half as u64, &vec![0; half]);

        assert_reopens_whole(rig);
    }
}

/// Batches 0 to 4 were written in time. The next three were given to it one by one, once it was full.
fn full_disk_that_copies_on_write() -> Rig {
    let mut rig = Rig::with(one_large_file());
    rig.memory.copy_on_write();
    append_singly(&mut rig, 0..5);
    rig.pass(rig.options.tick);
    rig.take_all_free_space();
    append_singly(&mut rig, 5..8);
    rig
}

#[test]
fn a_full_disk_that_copies_on_write_does_not_pass_for_damaged() {
    for is_freed in [false, true] {
        let rig = full_disk_that_copies_on_write();
        if is_freed {
            rig.memory.set_capacity(None);
        }

        assert_reopens_whole(rig);
    }
}

#[test]
fn such_a_disk_reports_no_write_until_it_can_write_over_its_end_marks() {
    let mut rig = full_disk_that_copies_on_write();
    rig.shorten("reserve", 0);
    rig.take_all_free_space();
    rig.append(8..9);
    rig.pass(rig.options.tick);
    assert!(!rig.is_all_durable() && rig.is_full());

    rig.memory.set_capacity(None);
    rig.pass(rig.options.tick);

    assert!(rig.is_all_durable() && !rig.restart().damaged_end);
    assert_eq!(rig.read(0..9), Ok(batches(0..9)));
}

#[test]
fn it_draws_on_its_reserve_for_a_delete() {
    let mut rig = full_disk_that_copies_on_write();

    rig.write(Change::Delete { replica_id: REPLICA });
    rig.pass(rig.options.tick);

    assert!(rig.is_all_durable());
    assert_reopens_whole(rig);
}

#[test]
fn it_passes_for_damaged_at_no_step_of_freeing_its_journal() {
    for operations in (0..).step_by(3) {
        let mut rig = Rig::new();
        rig.memory.copy_on_write();
        (0..4).for_each(|n| rig.append(50 * n..50 * (n + 1)));
        rig.pass(rig.options.tick);
        rig.take_all_free_space();
        rig.memory.die_after(operations);

        rig.write(Change::Delete { replica_id: REPLICA });
        rig.pass(20 * rig.options.tick);

        let (has_died, is_full) = (rig.memory.has_died(), rig.is_full());
        let found = rig.restart();
        assert!(!found.damaged_end && !found.lossy, "after {operations}");
        if !has_died {
            return assert!(!is_full);
        }
    }
}

#[test]
fn it_opens_although_its_reserve_is_used_up() {
    let mut rig = full_disk_that_copies_on_write();
    rig.shorten("reserve", 0);
    rig.take_all_free_space();
    let has_opened = rig.try_restart().is_ok();

    rig.memory.set_capacity(None);
    assert!(!rig.restart().damaged_end);
    assert!(has_opened, "the disk stays offline");
}

#[test]
fn a_blank_end_of_the_journal_is_reported_though_its_outline_is_cut_short() {
    let mut rig = Rig::with(one_large_file());
    append_singly(&mut rig, 0..20);
    blank(&rig, 19, u64::MAX);
    let (image, outline) = (rig.memory.image(), rig.files(".outline").pop().unwrap());
    let end = outlined_bytes(&rig);
    for size in end - 500..end {
        rig.memory.restore(&image);
        rig.shorten(&outline, size);

        assert!(rig.restart().damaged_end, "a durable write is lost unnoticed");
    }
}

#[test]
fn a_blank_end_of_the_journal_is_reported_though_its_outline_is_emptied() {
    let mut rig = Rig::with(one_large_file());
    append_singly(&mut rig, 0..20);

    blank(&rig, 19, u64::MAX);
    rig.lose_outlines();

    assert!(rig.restart().damaged_end, "a durable write is lost unnoticed");
}
