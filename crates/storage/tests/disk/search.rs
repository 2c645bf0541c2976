//! Searches by time: their answers, and what they cost the disk's other readers.

use std::time::Duration;

use hawser_model::{Offset, Timestamp};
use hawser_storage::fs::FileSystem;
use hawser_storage::{
    Change, Command, Completion, Options, Priority, ReadId, TimeQuery, WorkQueue,
};

use crate::rig::{PLACES, REPLICA, Rig, batch, offsets, quiet};

const OPERATION: Duration = Duration::from_millis(50);
const LATE: i64 = 1_000_000;

/// One segment of 2,000 batches. The first record is the latest, so bisecting by time is of no use.
fn with_misleading_times(place: &str) -> Rig {
    let mut rig = Rig::keeping_in(place, Options { segment_bytes: 4 << 20, ..quiet() });
    rig.write(append(0, &[LATE]));
    (0..20).for_each(|hundred| rig.append((hundred * 100).max(1)..(hundred + 1) * 100));
    rig.checkpoint();
    rig
}

fn append(base: u64, times: &[i64]) -> Change {
    let batches = vec![batch(Offset::new(base), times, b"")];
    Change::Append {
        replica_id: REPLICA,
        batches: batches.into(),
        committed: Offset::new(base + times.len() as u64),
    }
}

fn search(rig: &Rig, range: std::ops::Range<u64>, query: TimeQuery) {
    rig.submit(Command::FindTime {
        id: ReadId(1),
        replica_id: REPLICA,
        range: offsets(range),
        query,
    });
}

fn found(rig: &mut Rig) -> Vec<(u64, i64)> {
    rig.take(|heard| match heard {
        Completion::FoundTime { result, .. } => {
            result.unwrap().map(|it| (it.offset.get(), it.timestamp.get()))
        }
        _ => None,
    })
}

#[test]
fn a_long_search_on_a_slow_disk_reports_progress_every_few_operations() {
    for place in PLACES {
        for query in [TimeQuery::Greatest, TimeQuery::AtOrAfter(Timestamp::new(1999))] {
            let mut rig = with_misleading_times(place);
            rig.memory.set_time_per_operation(OPERATION);
            search(&rig, 1..2000, query);
            let mut since = rig.memory.stopwatch();
            while rig.work(WorkQueue::Reads) {
                let took = rig.memory.stopwatch() - since;
                assert!(took <= 30 * OPERATION, "{query:?} was silent for {took:?}");
                since += took;
            }
            assert_eq!(found(&mut rig), [(1999, 1999)]);
        }
    }
}

#[test]
fn a_read_waits_for_one_piece_of_a_search_however_many_searches_came_before_it() {
    for place in PLACES {
        let mut rig = with_misleading_times(place);
        (0..100).for_each(|_| search(&rig, 1..2000, TimeQuery::Greatest));
        let (range, priority) = (offsets(5..6), Priority::Client);
        rig.submit(Command::Read {
            id: ReadId(2),
            replica_id: REPLICA,
            range,
            max_bytes: 1,
            priority,
        });

        rig.work(WorkQueue::Reads);
        rig.work(WorkQueue::Reads);
        assert!(matches!(rig.heard.last(), Some(Completion::Read { .. })));
    }
}

/// Decoding this batch once for each of its records would take hours.
#[test]
fn the_greatest_timestamp_is_found_in_a_large_batch_whose_latest_record_was_deleted() {
    let options = Options { scrub_bytes_per_second: 0, ..Options::default() };
    let (mut rig, mut times) = (Rig::with(options), (0..500_000).collect::<Vec<_>>());
    times[0] = LATE;
    rig.write(append(0, &times));

    search(&rig, 1..500_000, TimeQuery::Greatest);
    rig.run();
    assert_eq!(found(&mut rig), [(499_999, 499_999)]);
}

#[test]
fn a_search_by_time_finds_the_first_match_in_offset_order() {
    for place in PLACES {
        let mut rig = Rig::keeping_in(place, quiet());
        rig.write(append(0, &[1000, 3000, 2000, i64::MAX, i64::MAX]));
        // The batches are in the open journal file at first, and then in their place.
        for _ in 0..2 {
            for range in [0..3, 2..3] {
                search(&rig, range, TimeQuery::AtOrAfter(Timestamp::new(1500)));
                rig.run();
            }
            search(&rig, 0..5, TimeQuery::Greatest);
            rig.run();
            assert_eq!(found(&mut rig), [(1, 3000), (2, 2000), (3, i64::MAX)]);
            rig.checkpoint();
        }
    }
}

#[test]
fn backfill_gets_half_of_the_time_for_reads_while_clients_want_it_all() {
    let mut rig = with_misleading_times(".segment");
    rig.memory.set_time_per_operation(OPERATION);
    for id in 0..200 {
        let priority = if id < 100 { Priority::Client } else { Priority::Bulk };
        let (id, range) = (ReadId(id), offsets(0..1));
        rig.submit(Command::Read { id, replica_id: REPLICA, range, max_bytes: 1, priority });
    }

    (0..100).for_each(|_| _ = rig.work(WorkQueue::Reads));
    let is_bulk = |it: &&Completion| matches!(it, Completion::Read { id: ReadId(100..), .. });
    let for_backfill = rig.heard.iter().filter(is_bulk).count();
    assert!((40..=60).contains(&for_backfill), "{for_backfill} of 100 reads");
}
