//! One test for each row of the recovery table. Each holds whatever step of recovery a power loss
//! interrupts.

use hawser_model::Offset;
use hawser_storage::fs::BLOCK_BYTES;

use crate::mending::{SECTOR, append_singly, blank, one_large_file};
use crate::rig::{Rig, batches, offsets};

const JOURNAL: &str = "00000000.journal";
const OUTLINE: &str = "00000000.outline";

/// Batches 0 to 9, each in a group commit of its own.
struct Disk {
    rig: Rig,
    /// The journal file and the outline before the last batch.
    before: [Vec<u8>; 2],
}

#[derive(Debug, Default, PartialEq)]
struct Outcome {
    end: u64,
    gap: Option<u64>,
    damaged_end: bool,
    lossy: bool,
}

fn whole(end: u64) -> Outcome {
    Outcome { end, ..Outcome::default() }
}

impl Disk {
    fn unwrite_journal(&self) {
        self.rig.overwrite(JOURNAL, 0, &self.before[0]);
    }

    fn unwrite_outline(&self) {
        self.rig.overwrite(OUTLINE, 0, &self.before[1]);
    }

    /// Destroys the last frame and the end mark.
    fn blank_end_of_outline(&self) {
        let now = self.rig.contents(OUTLINE);
        let from = now.iter().zip(&self.before[1]).position(|(a, b)| a != b).unwrap();
        self.rig.overwrite(OUTLINE, from as u64, &[0; BLOCK_BYTES]);
    }
}

#[track_caller]
fn check(row: &str, harm: impl Fn(&Disk), expected: Outcome) {
    let mut rig = Rig::with(one_large_file());
    append_singly(&mut rig, 0..9);
    let before = [JOURNAL, OUTLINE].map(|name| rig.contents(name));
    append_singly(&mut rig, 9..10);
    let disk = Disk { rig, before };
    harm(&disk);
    let (image, mut rig) = (disk.rig.memory.image(), disk.rig);
    let rows = rig.restart().rows;
    assert!(rows.contains(row), "{rows:?}");

    for operations in 0.. {
        rig.memory.restore(&image);
        let has_died = rig.die_during_recovery(operations);
        rig.memory.power_loss(operations);

        let found = rig.restart();

        let (replica, Outcome { end, gap, .. }) = (&found.replicas[0], &expected);
        assert_eq!((found.damaged_end, found.lossy), (expected.damaged_end, expected.lossy));
        assert_eq!(replica.committed, Offset::new(*end), "after {operations}");
        assert_eq!(replica.missing, Vec::from_iter(gap.map(|it| offsets(it..it + 1))));
        gap.iter().for_each(|&it| rig.fill(it..it + 1));
        rig.append(*end..12);
        let found = rig.restart();
        assert!(!found.damaged_end && !found.lossy && found.rows.contains("clean end"));
        assert_eq!(rig.read(0..12), Ok(batches(0..12)));
        if !has_died {
            return;
        }
    }
}

#[test]
fn an_outlined_group_commit_is_replayed() {
    check("outlined", |_| {}, whole(10));
}

#[test]
fn a_group_commit_that_was_not_outlined_yet_is_replayed() {
    check("not outlined", Disk::unwrite_outline, whole(10));
}

#[test]
fn a_group_commit_with_a_bad_outline_is_replayed() {
    check("bad outline", Disk::blank_end_of_outline, whole(10));
}

#[test]
fn an_outlined_group_commit_is_mended_whatever_the_journal_has_in_its_place() {
    let lacking = |offset| Outcome { gap: Some(offset), ..whole(10) };
    for offset in [4, 9] {
        check("mended", |disk| disk.rig.corrupt_record(".journal", offset), lacking(offset));
        check("mended", |disk| blank(&disk.rig, offset, SECTOR), lacking(offset));
    }
    check("mended", Disk::unwrite_journal, lacking(9));
}

#[test]
fn two_end_marks_are_a_clean_end() {
    let harm = |disk: &Disk| {
        disk.unwrite_journal();
        disk.unwrite_outline();
    };
    check("clean end", harm, whole(9));
}

#[test]
fn the_end_mark_in_the_journal_file_is_enough() {
    check("marked end", Disk::blank_end_of_outline, whole(10));
    check("marked end", |disk| disk.rig.remove(OUTLINE), whole(10));
    check("marked end", |disk| disk.rig.shorten(OUTLINE, 500), whole(10));
}

#[test]
fn a_bad_group_commit_at_the_end_mark_of_the_outline_is_a_torn_write() {
    let tears: [fn(&Rig); 2] =
        [|rig| rig.corrupt_record(".journal", 9), |rig| blank(rig, 9, SECTOR)];
    for tear in tears {
        let harm = |disk: &Disk| {
            disk.unwrite_outline();
            tear(&disk.rig);
        };
        check("torn write", harm, whole(9));
    }
}

#[test]
fn a_write_that_lacks_only_its_end_mark_is_torn_too() {
    let harm = |disk: &Disk| {
        disk.unwrite_outline();
        let end = disk.rig.find(".journal", 9).1.next_multiple_of(BLOCK_BYTES as u64);
        disk.rig.overwrite(JOURNAL, end, &[0; BLOCK_BYTES]);
    };
    check("torn write", harm, whole(10));
}

#[test]
fn without_an_end_mark_the_end_is_damaged_whatever_the_length_of_either_file() {
    let in_journal: [fn(&Rig); 4] = [
        |rig| rig.corrupt_record(".journal", 9),
        |rig| blank(rig, 9, SECTOR),
        |rig| blank(rig, 9, u64::MAX),
        |rig| rig.shorten(JOURNAL, rig.find(".journal", 9).1 / SECTOR * SECTOR),
    ];
    let in_outline: [fn(&Disk); 3] = [
        Disk::blank_end_of_outline,
        |disk| disk.rig.shorten(OUTLINE, 500),
        |disk| disk.rig.remove(OUTLINE),
    ];
    for (first, second) in in_journal.into_iter().flat_map(|it| in_outline.map(|too| (it, too))) {
        let harm = |disk: &Disk| {
            first(&disk.rig);
            second(disk);
        };
        check("damaged end", harm, Outcome { damaged_end: true, ..whole(9) });
    }
}

#[test]
fn a_bad_body_before_a_later_group_commit_costs_only_itself_even_without_an_outline() {
    let harm = |disk: &Disk| {
        disk.rig.corrupt_record(".journal", 4);
        disk.rig.lose_outlines();
    };
    check("bad bodies", harm, Outcome { gap: Some(4), ..whole(10) });
}

#[test]
fn a_group_commit_that_neither_file_has_before_a_later_one_makes_the_disk_lossy() {
    let harm = |disk: &Disk| {
        blank(&disk.rig, 4, SECTOR);
        disk.rig.lose_outlines();
    };
    check("lossy", harm, Outcome { gap: Some(4), lossy: true, ..whole(10) });
}
