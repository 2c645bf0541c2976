//! A replica that has missed a purge replaces its records with another's, a chunk at a time.

use std::ops::Range;

use hawser_model::CompactionMarks;
use hawser_protocol::peer::backfill::{Chunk, Provenance};

use super::*;

fn source(purged: u64, clean: u64) -> Provenance {
    let (purged, clean) = (at(purged), at(clean));
    let marks = CompactionMarks { purged, clean, goal: clean, ..Default::default() };
    Provenance { marks, is_complete: true }
}

fn chunk(range: Range<u64>) -> Chunk {
    Chunk { range: at(range.start)..at(range.end), batches: Vec::new() }
}

/// A has ten records, and has lost the seventh.
fn with_a_gap() -> Trio {
    let mut trio = Trio::led_by_a();
    (0..10).for_each(|sequence| trio.commit(scan(sequence)));
    trio.replicas[A].log.corrupt(at(6)..at(7));
    trio
}

#[test]
fn stale_records_are_replaced_from_the_start_and_each_step_leaves_the_rest_readable() {
    let (mut trio, purged) = (with_a_gap(), source(8, 8));
    let log = &mut trio.replicas[A].log;
    assert!(!log.admit(&chunk(6..7), &purged), "the lost batch may be a tombstone");
    assert_eq!(log.admit_replacement(&chunk(6..7), &purged), None);

    for (from, to) in [(0, 3), (3, 5)] {
        assert_eq!(log.to_replace(&purged), Some(at(from)..at(8)));
        let marks = log.admit_replacement(&chunk(from..to), &purged).unwrap();
        assert_eq!((marks.purged, marks.clean), (at(to), at(to)));
        let told = log.provenance(log.marks()).marks;
        assert_eq!((told.purged, told.clean), (at(to), at(from)), "a read may see either state");
        assert!(!log.admit(&chunk(6..7), &source(0, 0)), "its marks would undo the chunk's");
        log.filled(at(from)..at(to));
        assert_eq!((log.marks(), log.gaps()), (marks, &[at(6)..at(7)][..]));
    }

    assert!(log.admit(&chunk(6..7), &source(0, 0)), "a replica with the tombstone still fits");
    trio.sync(&[A]);
    assert!(!trio.written[A].iter().any(|it| matches!(it, Change::Forget { .. })));
}

#[test]
fn a_replacement_begins_again_for_a_source_that_has_purged_what_the_first_had_not_compacted() {
    let mut trio = with_a_gap();
    let log = &mut trio.replicas[A].log;
    log.admit_replacement(&chunk(0..3), &source(7, 8)).unwrap();
    log.filled(at(0)..at(3));

    assert_eq!(log.to_replace(&source(8, 9)), Some(at(3)..at(8)));
    assert_eq!(log.to_replace(&source(9, 9)), Some(at(0)..at(9)));
}

#[test]
fn a_replacement_that_the_disk_refuses_changes_no_claim() {
    let mut trio = with_a_gap();
    let log = &mut trio.replicas[A].log;
    log.admit_replacement(&chunk(0..3), &source(8, 8)).unwrap();
    log.fill_refused();

    assert_eq!((log.marks().purged, log.marks().clean), (at(0), at(0)));
    assert_eq!(log.to_replace(&source(8, 8)), Some(at(0)..at(8)));
}
