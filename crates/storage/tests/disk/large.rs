//! Appends that skip the journal.

use std::ops::Range;
use std::time::Duration;

use hawser_model::Offset;
use hawser_storage::fs::Fault;
use hawser_storage::{Change, Options};

use crate::rig::{REPLICA, Rig, batch, batches, until_idle};

const SECOND: Duration = Duration::from_secs(1);
/// Far more than the threshold, in batches.
const LARGE: u64 = 40;
/// Where the log ends once its replica has come to skip the journal.
const WARM: u64 = 5 * LARGE;

fn skipping() -> Rig {
    let mut rig = Rig::with(Options { segment_bytes: 1 << 20, ..Options::tiny() });
    append_large(&mut rig, 0..WARM);
    rig
}

fn append_large(rig: &mut Rig, range: Range<u64>) {
    range.step_by(LARGE as usize).for_each(|from| rig.append(from..from + LARGE));
}

fn append_uncommitted(rig: &mut Rig, range: Range<u64>) {
    let committed = Offset::new(range.start);
    rig.write(Change::Append { replica_id: REPLICA, batches: batches(range), committed });
}

#[test]
fn large_appends_are_written_once_and_survive_a_power_loss() {
    let mut rig = skipping();
    rig.append(WARM..WARM + LARGE);
    append_uncommitted(&mut rig, WARM + LARGE..WARM + 2 * LARGE);

    assert_eq!(rig.try_find(".journal", WARM), None);
    assert_eq!(rig.restart().replicas[0].uncommitted, batches(WARM + LARGE..WARM + 2 * LARGE));
    assert_eq!(rig.read(0..WARM + LARGE), Ok(batches(0..WARM + LARGE)));
}

#[test]
fn one_small_append_changes_nothing_but_many_return_to_the_journal() {
    let mut rig = skipping();
    let segments = rig.files(".segment");
    rig.append(WARM..WARM + 1);
    assert_eq!((rig.try_find(".journal", WARM), rig.files(".segment")), (None, segments));

    (WARM + 1..WARM + 40).for_each(|offset| rig.append(offset..offset + 1));

    assert!(rig.try_find(".journal", WARM + 39).is_some());
    assert_eq!(rig.read(0..WARM + 40), Ok(batches(0..WARM + 40)));
}

#[test]
fn a_truncated_batch_stays_in_its_segment_but_is_never_served() {
    let mut rig = skipping();
    let lost = vec![batch(Offset::new(WARM), &[0], &[9; 9000])];
    rig.write(Change::Append { replica_id: REPLICA, batches: lost, committed: Offset::new(WARM) });
    rig.write(Change::Truncate { replica_id: REPLICA, end: Offset::new(WARM) });
    rig.append(WARM..WARM + LARGE);

    assert_eq!(rig.read(0..WARM + LARGE), Ok(batches(0..WARM + LARGE)));
    rig.restart();
    assert_eq!(rig.read(0..WARM + LARGE), Ok(batches(0..WARM + LARGE)));
}

#[test]
fn trimming_all_that_is_committed_spares_the_uncommitted_batches_beside_it() {
    let mut rig = skipping();
    append_uncommitted(&mut rig, WARM..WARM + LARGE);
    rig.save(WARM, b"state");
    rig.write(Change::Trim { replica_id: REPLICA, start: Offset::new(WARM) });
    rig.pass(SECOND);
    rig.append(WARM + LARGE..WARM + 2 * LARGE);

    assert_eq!(rig.restart().replicas[0].missing, []);
    assert_eq!(rig.read(WARM..WARM + LARGE), Ok(batches(WARM..WARM + LARGE)));
}

#[test]
fn corruption_in_an_uncommitted_batch_that_skipped_the_journal_is_a_lost_tail() {
    let mut rig = skipping();
    append_uncommitted(&mut rig, WARM..WARM + LARGE);
    rig.corrupt_record(".segment", WARM + 2);

    let found = rig.restart().replicas.remove(0);

    assert!(found.lost_tail);
    assert_eq!(found.uncommitted, batches(WARM..WARM + 2));
}

#[test]
fn without_free_space_in_its_segment_an_append_goes_to_the_journal_after_all() {
    let mut rig = skipping();
    rig.faulty.inject(Fault::Full).unwrap();

    rig.append(WARM..WARM + LARGE);

    assert!(rig.is_all_durable());
    rig.restart();
    assert_eq!(rig.read(0..WARM + LARGE), Ok(batches(0..WARM + LARGE)));
}

#[test]
fn a_large_file_is_removed_a_little_at_a_time() {
    let mut rig = Rig::with(Options::default());
    let huge = vec![batch(Offset::ZERO, &[0], &vec![7; 40 << 20])];
    rig.write(Change::Append { replica_id: REPLICA, batches: huge, committed: Offset::new(1) });
    rig.queue(vec![Change::Delete { replica_id: REPLICA }]);

    let mut sizes = vec![rig.bytes_in(".segment")];
    until_idle(|work_queue| {
        sizes.push(rig.bytes_in(".segment"));
        rig.work(work_queue)
    });

    sizes.dedup();
    assert_eq!(sizes.iter().map(|size| size >> 20).collect::<Vec<_>>(), [40, 24, 8, 0]);
}
