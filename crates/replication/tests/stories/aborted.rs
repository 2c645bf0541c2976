//! What a `read_committed` reader is told about aborted transactions.

use hawser_model::CompactionMarks;
use hawser_protocol::peer::backfill::{Chunk, Provenance};
use hawser_storage::Headers;

use super::*;

#[test]
fn a_reader_is_not_led_past_an_abort_marker_that_was_written_off() {
    let (mut trio, id, epoch) = (Trio::led_by_a(), ProducerId::new(7), ProducerEpoch::new(0));
    for (number, outcome) in [(0, Outcome::Abort), (1, Outcome::Commit)] {
        let stamp = Stamp { id, epoch, sequence: Some(Sequence::new(number)) };
        trio.commit(Builder::new().transactional(stamp).record(trio.wall, None, None).finish());
        let serial = TransactionSerial::new(number + 1);
        trio.commit(Submitted::marker(id, epoch, outcome, serial, trio.wall));
    }
    let log = trio.log(A);
    let read = |from: u64| {
        let all = log.in_memory(at(from)..log.end()).unwrap();
        let mut batches = all.filter(|batch| batch.header.base != at(1)).cloned().collect();
        let aborted = log.aborted_among(&mut batches);
        (batches.iter().map(|batch| batch.header.base.get()).collect(), aborted)
    };

    // With no marker to end it, the reader would take the second transaction for aborted too.
    assert_eq!(read(0), (vec![0], vec![(id, at(0))]));
    assert_eq!(read(1), (vec![2, 3], vec![]));
}

#[test]
fn an_aborted_transaction_whose_first_batch_was_written_off_begins_at_a_batch_that_is_served() {
    let (mut trio, epoch) = (Trio::led_by_a(), ProducerEpoch::new(0));
    let (early, late) = (ProducerId::new(7), ProducerId::new(8));
    for (id, sequence) in [(early, 0), (late, 0), (early, 1)] {
        let stamp = Stamp { id, epoch, sequence: Some(Sequence::new(sequence)) };
        trio.commit(Builder::new().transactional(stamp).record(trio.wall, None, None).finish());
    }
    for id in [early, late] {
        let serial = TransactionSerial::new(1);
        trio.commit(Submitted::marker(id, epoch, Outcome::Abort, serial, trio.wall));
    }
    let log = trio.log(A);
    let mut batches = log.in_memory(at(1)..log.end()).unwrap().cloned().collect();

    // Were `early` listed first, KafkaJS would not yet know at offset 1 that `late` has aborted.
    assert_eq!(log.aborted_among(&mut batches), [(late, at(1)), (early, at(2))]);
}

#[test]
fn the_aborted_transactions_looked_up_for_a_fetch_are_no_more_than_its_batches() {
    let (mut trio, epoch) = (Trio::led_by_a(), ProducerEpoch::new(0));
    let producers = || (0..500).map(ProducerId::new);
    for id in producers() {
        let stamp = Stamp { id, epoch, sequence: Some(Sequence::new(0)) };
        trio.commit(Builder::new().transactional(stamp).record(trio.wall, None, None).finish());
    }
    for id in producers() {
        let serial = TransactionSerial::new(1);
        trio.commit(Submitted::marker(id, epoch, Outcome::Abort, serial, trio.wall));
    }

    // All 500 were open at this offset, and only one has a batch there.
    let mut batches = trio.log(A).in_memory(at(499)..at(500)).unwrap().cloned().collect();
    assert_eq!(trio.log(A).aborted_among(&mut batches), [(ProducerId::new(499), at(499))]);
}

/// What a complete replica says of its chunks, if it has purged up to `offset`.
fn purged_to(offset: u64) -> Provenance {
    let [purged, clean, goal] = [at(offset); 3];
    let marks = CompactionMarks { purged, clean, goal, ..Default::default() };
    Provenance { marks, is_complete: true }
}

fn empty_chunk(from: u64) -> Chunk {
    Chunk { range: at(from)..at(3), batches: Vec::new() }
}

/// C has a transaction's record, but not its abort marker. It jumps after A has purged both.
fn jump_past_a_purge() -> Trio {
    let mut trio = abort_without_c();
    let log = &mut trio.replicas[A].log;
    assert!(log.admit_replacement(&empty_chunk(0), &purged_to(3)).is_some());
    log.filled(at(0)..at(3));
    log.compacted(None, Instant::default());
    trio.let_c_jump();
    trio.sync(&[C]);
    trio
}

fn abort_without_c() -> Trio {
    let (mut trio, id, epoch) = (Trio::led_by_a(), ProducerId::new(8), ProducerEpoch::new(0));
    let stamp = Stamp { id, epoch, sequence: Some(Sequence::ZERO) };
    trio.commit(Builder::new().transactional(stamp).record(trio.wall, None, None).finish());
    let marker = Submitted::marker(id, epoch, Outcome::Abort, TransactionSerial::new(1), trio.wall);
    trio.leave_c_behind([marker, scan(0)]);
    trio
}

fn has_discarded(trio: &mut Trio) -> bool {
    trio.sync(&[C]);
    trio.written[C].iter().any(|it| matches!(it, Change::Forget { .. }))
}

#[test]
fn a_replica_that_jumps_past_a_forgotten_abort_withholds_its_records_until_they_can_be_replaced() {
    let mut trio = jump_past_a_purge();
    assert_eq!(trio.log(C).gaps(), [at(0)..at(3)], "the aborted record would be served");

    let log = &mut trio.replicas[C].log;
    assert!(!log.admit(&empty_chunk(1), &purged_to(0)), "the source may have the record too");
    assert!(!log.admit(&empty_chunk(1), &Provenance { is_complete: false, ..purged_to(3) }));
    assert!(!has_discarded(&mut trio));

    // A source that has removed the record will do, although it still has the marker.
    let mut source = purged_to(3);
    source.marks.purged = at(0);
    assert!(trio.replicas[C].log.admit(&empty_chunk(1), &source));
    assert!(has_discarded(&mut trio));
}

#[test]
fn records_that_may_belong_to_a_forgotten_abort_are_still_withheld_after_a_restart() {
    let trio = jump_past_a_purge();
    let saved = vec![trio.log(C).producer_state().snapshot()];
    let found = RecoveredReplica {
        state: Some(RecoveredState { saved, replay: Vec::new() }),
        committed: at(3),
        missing: vec![at(1)..at(3)],
        ..RecoveredReplica::empty(replica_id(C), SCANS)
    };
    assert_eq!(Log::recover(found, LIMITS).unwrap().gaps(), [at(0)..at(3)]);
}

#[test]
fn records_that_may_belong_to_a_forgotten_abort_can_be_written_off() {
    let mut trio = jump_past_a_purge();
    let chunk = trio.replicas[C].log.write_off(&[at(0)..at(3)]);
    assert_eq!(chunk.map(|it| it.range), Some(at(0)..at(3)));
    assert!(has_discarded(&mut trio));
}

#[test]
fn a_chunk_that_was_admitted_before_a_jump_does_not_bring_a_forgotten_abort_back() {
    let mut trio = jump_past_a_purge();
    // The disk was still storing a copy of the aborted record when the jump came.
    trio.replicas[C].log.filled(at(0)..at(1));
    assert_eq!(trio.log(C).gaps(), [at(0)..at(3)], "the aborted record would be served");
}

#[test]
fn a_state_that_is_rebuilt_from_a_compacted_log_does_not_bring_an_abort_back_at_a_follower() {
    let mut trio = abort_without_c();
    let found = RecoveredReplica {
        state: None,
        committed: at(3),
        marks: CompactionMarks { clean: at(3), goal: at(3), ..Default::default() },
        ..RecoveredReplica::empty(replica_id(A), SCANS)
    };
    let mut log = Log::recover(found, LIMITS).unwrap();
    let headers = vec![scan(0).place(at(2), trio.partition.epoch, trio.wall).header];
    log.take_scan(&Headers { headers, end: at(3) });
    trio.replicas[A] = LocalReplica::new(replica_id(A), SCANS, log);
    trio.partition.replicas[B].state = ReplicaState::Behind;
    trio.elect(A);
    trio.sync(&[A, C]);

    assert_eq!(trio.log(C).committed(), at(3));
    assert_eq!(trio.log(C).gaps(), [at(0)..at(3)], "the aborted record would be served");
}
