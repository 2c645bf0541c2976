//! What a `read_committed` reader is told about aborted transactions.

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
