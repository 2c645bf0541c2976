//! What a log makes of its disk's word that a corrupt range could be read after all.

use hawser_model::CompactionMarks;
use hawser_protocol::peer::backfill::{Chunk, Provenance};

use super::*;

#[test]
fn a_range_that_is_read_again_counts_unless_it_may_be_what_the_disk_was_told_to_forget() {
    let mut trio = Trio::led_by_a();
    (0..5).for_each(|sequence| trio.commit(scan(sequence)));
    let (log, end) = (&mut trio.replicas[A].log, at(5));
    let marks = CompactionMarks { purged: end, clean: end, goal: end, ..Default::default() };
    let chunk = Chunk { range: at(1)..at(2), batches: Vec::new() };
    log.corrupt(at(0)..end);
    assert!(log.admit(&chunk, &Provenance { marks, is_complete: true }));

    log.reread(at(1)..at(2));
    assert_eq!(log.gaps(), [at(0)..end]);

    log.filled(at(0)..end);
    log.corrupt(at(3)..at(4));
    log.reread(at(3)..at(4));
    assert_eq!(log.gaps(), []);
}
