//! What a read costs on a disk whose every operation is slow.

use std::ops::Range;
use std::time::Duration;

use hawser_model::{Offset, ReplicaId};
use hawser_storage::fs::FileSystem;
use hawser_storage::{
    Change, Command, Completion, FetchPart, Options, Priority, ReadId, WorkQueue,
};

use crate::rig::{REPLICA, Rig, batch, offsets, partition, quiet};

/// One segment of 200 batches, and a megabyte.
fn with_a_segment() -> Rig {
    let Options { journal_file_bytes, segment_bytes, .. } = Options::default();
    let large_run_bytes = u32::MAX.into();
    let mut rig =
        Rig::with(Options { journal_file_bytes, segment_bytes, large_run_bytes, ..quiet() });
    let batches = (0..200).map(|it| batch(Offset::new(it), &[0], &[7; 5000])).collect();
    rig.write(Change::Append { replica_id: REPLICA, batches, committed: Offset::new(200) });
    rig.checkpoint();
    assert!(rig.bytes_in(".segment") > 1_000_000);
    rig
}

/// Ten small batches in a sealed journal file, with another replica's larger ones between them.
fn with_scattered_batches() -> Rig {
    let journal_file_bytes = Options::default().journal_file_bytes;
    let mut rig = Rig::keeping_in(".journal", Options { journal_file_bytes, ..quiet() });
    let replica_id = ReplicaId::new(100);
    rig.write(Change::Create { replica_id, partition: partition(replica_id) });
    for base in 0..10 {
        let batches = vec![batch(Offset::new(base), &[0], &[7; 10_000])];
        rig.write(Change::Append {
            replica_id,
            batches: batches.into(),
            committed: Offset::new(base + 1),
        });
        rig.append(base..base + 1);
    }
    rig.checkpoint();
    rig
}

fn operations_to_read_headers(rig: &mut Rig, mut range: Range<u64>, each_ms: u64) -> u128 {
    let each = Duration::from_millis(each_ms);
    rig.memory.set_time_per_operation(each);
    let began = rig.memory.stopwatch();
    while !range.is_empty() {
        let (id, replica_id, priority) = (ReadId(1), REPLICA, Priority::Client);
        rig.submit(Command::ReadHeaders {
            id,
            replica_id,
            range: offsets(range.clone()),
            priority,
        });
        while rig.work(WorkQueue::Reads) {}
        let Some(Completion::ReadHeaders { result: Ok(read), .. }) = rig.heard.pop() else {
            panic!("the read has failed");
        };
        assert!(read.headers.iter().map(|it| it.base.get()).eq(range.start..read.end.get()));
        range.start = read.end.get();
    }
    (rig.memory.stopwatch() - began).as_millis() / each.as_millis()
}

#[test]
fn what_a_slow_disk_has_read_is_not_read_again_because_the_turn_is_over() {
    let [quick, slow] =
        [1, 300].map(|it| operations_to_read_headers(&mut with_a_segment(), 0..200, it));
    assert_eq!(slow, quick);
}

#[test]
fn headers_amid_a_small_segment_take_no_more_operations_than_its_first() {
    let [first, amid] =
        [0..10, 120..130].map(|it| operations_to_read_headers(&mut with_a_segment(), it, 1));
    assert_eq!(amid, first);
}

#[test]
fn a_very_slow_disk_reads_scattered_batches_together() {
    let [quick, slow] =
        [1, 60].map(|it| operations_to_read_headers(&mut with_scattered_batches(), 0..10, it));
    assert!(slow + 4 <= quick, "{slow} slow operations, and {quick} quick ones");
}

#[test]
fn the_search_for_a_retry_does_not_wait_for_every_consumers_turn() {
    let mut rig = with_a_segment();
    let (replica_id, max_bytes) = (REPLICA, 10_000);
    for consumer in 0..40 {
        let range = offsets(consumer * 5..200);
        let parts = vec![FetchPart { id: ReadId(consumer), replica_id, range, max_bytes }];
        rig.submit(Command::Fetch { parts, max_bytes });
    }
    let (id, range, priority) = (ReadId(40), offsets(190..200), Priority::Client);
    rig.submit(Command::ReadHeaders { id, replica_id, range, priority });
    rig.heard.clear();

    while rig.work(WorkQueue::Reads) {}

    let place = rig.heard.iter().position(|it| matches!(it, Completion::ReadHeaders { .. }));
    assert!(place.is_some_and(|it| it <= 1), "{place:?}");
}

#[test]
fn searches_for_retries_go_shortest_first_and_leave_every_other_turn_to_the_rest() {
    let mut rig = with_a_segment();
    let (replica_id, max_bytes) = (REPLICA, 10_000);
    for (id, priority) in [(0, Priority::Repair), (1, Priority::Client)] {
        let range = offsets(0..200);
        rig.submit(Command::Read { id: ReadId(id), replica_id, range, max_bytes, priority });
    }
    let priority = Priority::Client;
    for (id, from) in [(2, 150), (3, 180)] {
        let range = offsets(from..200);
        rig.submit(Command::ReadHeaders { id: ReadId(id), replica_id, range, priority });
    }
    let (id, range) = (ReadId(4), offsets(195..196));
    rig.submit(Command::Read { id, replica_id, range, max_bytes: 1, priority });
    rig.heard.clear();

    while rig.work(WorkQueue::Reads) {}

    let answered = rig.heard.iter().filter_map(|it| match it {
        Completion::Read { id, .. } | Completion::ReadHeaders { id, .. } => Some(id.0),
        _ => None,
    });
    assert_eq!(Vec::from_iter(answered), [4, 1, 3, 0, 2]);
}

/// What the search for an old retry does. See `journal/bugs/slow-disks-still-stall-a-partition.md`.
#[test]
#[should_panic = "operations of 100 ms"]
fn a_search_through_many_small_segments_of_a_slow_disk_ends_within_30_s() {
    let (journal_file_bytes, segment_bytes) = (Options::default().journal_file_bytes, 40_000);
    let large_run_bytes = u32::MAX.into();
    let mut rig =
        Rig::with(Options { journal_file_bytes, segment_bytes, large_run_bytes, ..quiet() });
    let batches = (0..400).map(|it| batch(Offset::new(it), &[0], &[7; 39_000])).collect();
    rig.write(Change::Append { replica_id: REPLICA, batches, committed: Offset::new(400) });
    rig.checkpoint();

    let operations = operations_to_read_headers(&mut rig, 0..400, 100);

    assert!(operations < 300, "it takes {operations} operations of 100 ms");
}
