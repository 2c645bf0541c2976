//! What a replica reports of the transactions around its gaps.

use hawser_model::Suspects;
use hawser_storage::Headers;

use super::*;

#[test]
fn a_follower_with_uncommitted_batches_names_the_transaction_whose_marker_it_has_lost() {
    let (mut trio, epoch) = (Trio::led_by_a(), ProducerEpoch::new(0));
    let (id, serial) = (ProducerId::new(1 << 62), TransactionSerial::new(1));
    let stamp = Stamp { id, epoch, sequence: Some(Sequence::ZERO) };
    trio.commit(Builder::new().transactional(stamp).record(trio.wall, None, None).finish());
    trio.commit(Submitted::marker(id, epoch, Outcome::Commit, serial, trio.wall));
    trio.commit(scan(0));
    trio.append(scan(1));
    trio.feed(B);
    let log = &mut trio.replicas[B].log;
    let stored = log.in_memory(at(0)..at(3)).unwrap().map(|it| it.header);
    let headers = stored.filter(|it| it.base != at(1)).collect();
    log.forget_before(at(3));
    log.corrupt(at(1)..at(2));

    assert_eq!(log.search_for_torn_transactions(), Some(at(0)..at(3)));
    log.take_headers_for_torn_search(at(0), &Headers { headers, end: at(3) });
    assert_eq!(log.search_for_torn_transactions(), None);

    let found = Vec::from_iter(log.suspects_of_lost_markers().into_iter().map(|it| it.1));
    let after = TransactionSerial::default();
    assert_eq!(found, [Suspects { after, last: Some(serial), has_committed: true }]);
}
