//! Filters aborted transactions and markers out of one fetched partition.

use std::collections::BTreeSet;

use hawser_protocol::batch::{BatchHeader, Kind};
use hawser_protocol::kafka::messages::fetch_response::AbortedTransaction;

pub struct Aborted {
    /// The aborted transactions that begin after the batches seen so far.
    ahead: Vec<AbortedTransaction>,
    /// The producers whose current transaction is to be aborted.
    aborted_producers: BTreeSet<i64>,
}

impl Aborted {
    pub fn new(mut ahead: Vec<AbortedTransaction>) -> Self {
        ahead.sort_by_key(|transaction| std::cmp::Reverse(transaction.first_offset));
        Self { ahead, aborted_producers: BTreeSet::new() }
    }

    /// Whether the consumer should see this batch. Must be called for every batch, in order.
    pub fn shows(&mut self, batch: &BatchHeader) -> bool {
        while let Some(begun) = self.ahead.pop_if(|it| it.first_offset < batch.end().to_wire()) {
            self.aborted_producers.insert(*begun.producer_id);
        }
        let producer = batch.contents.producer.map_or(-1, |stamp| stamp.id.to_wire());
        match batch.contents.kind {
            Kind::Plain => true,
            Kind::Transactional => !self.aborted_producers.contains(&producer),
            Kind::Marker { .. } => {
                self.aborted_producers.remove(&producer);
                false
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::{Offset, ProducerId};
    use hawser_protocol::batch::{Contents, Outcome, Stamp};

    use super::*;

    fn batch(offset: u64, producer: u64, kind: Kind) -> BatchHeader {
        let (epoch, appended_at, max_timestamp, producer_epoch) = Default::default();
        let stamp = Stamp { id: ProducerId::new(producer), epoch: producer_epoch, sequence: None };
        let contents = Contents { span: 1, max_timestamp, producer: Some(stamp), kind };
        BatchHeader {
            base: Offset::new(offset),
            epoch,
            appended_at,
            contents,
            fingerprint: Default::default(),
        }
    }

    #[test]
    fn an_abort_hides_one_transaction_of_one_producer() {
        let marker = |outcome| Kind::Marker { outcome, serial: Default::default() };
        let second = AbortedTransaction::default().with_producer_id(7.into()).with_first_offset(2);
        let mut aborted = Aborted::new(vec![second]);
        let log = [
            batch(0, 7, Kind::Transactional),
            batch(1, 7, marker(Outcome::Commit)),
            batch(2, 7, Kind::Transactional),
            batch(3, 8, Kind::Transactional),
            batch(4, 7, marker(Outcome::Abort)),
            batch(5, 7, Kind::Transactional),
        ];
        assert_eq!(log.map(|it| aborted.shows(&it)), [true, false, false, true, false, true]);
    }
}
