//! What the batches beyond the high watermark would add to the ledger.
//!
//! # Invariant
//!
//! Laid over the ledger, this equals a fold over the log up to `folded`. Only a leader keeps that
//! at the log's end, since only a leader judges batches. A follower folds the few batches that it
//! has skipped when it is elected, and so recognises the retry of any batch that it holds. A
//! truncation throws it all away.

use hawser_model::{Map, Offset, ProducerId};
use hawser_protocol::batch::{BatchHeader, Kind};

use crate::ledger::{Ledger, Producer};

#[derive(Debug, Default)]
pub struct Uncommitted {
    pub folded: Offset,
    writers: Map<ProducerId, Writer>,
}

/// A producer that has an uncommitted batch.
#[derive(Debug)]
struct Writer {
    producer: Producer,
    in_transaction: bool,
    last_batch: Offset,
}

impl Uncommitted {
    pub fn apply(&mut self, ledger: &Ledger, batch: &BatchHeader) {
        self.folded = batch.end();
        let Some(stamp) = batch.contents.producer else { return };
        let writer = self.writers.entry(stamp.id).or_insert_with(|| Writer {
            producer: (ledger.producers.get(stamp.id).copied())
                .unwrap_or_else(|| ledger.expired.first_state(stamp)),
            in_transaction: ledger.transactions.open_since(stamp.id).is_some(),
            last_batch: batch.base,
        });
        writer.producer.apply(stamp, batch);
        writer.last_batch = batch.base;
        if batch.contents.kind != Kind::Plain {
            writer.in_transaction = batch.contents.kind == Kind::Transactional;
        }
    }

    /// The ledger has taken this batch in.
    pub fn committed(&mut self, batch: &BatchHeader) {
        if let Some(stamp) = batch.contents.producer
            && self.writers.get(&stamp.id).is_some_and(|writer| writer.last_batch == batch.base)
        {
            self.writers.remove(&stamp.id);
        }
    }

    pub fn producer<'a>(&'a self, ledger: &'a Ledger, id: ProducerId) -> Option<&'a Producer> {
        self.writers.get(&id).map(|writer| &writer.producer).or_else(|| ledger.producers.get(id))
    }

    pub fn writers(&self) -> impl Iterator<Item = ProducerId> {
        self.writers.keys().copied()
    }

    pub fn in_transaction(&self, ledger: &Ledger, id: ProducerId) -> bool {
        match self.writers.get(&id) {
            Some(writer) => writer.in_transaction,
            None => ledger.transactions.open_since(id).is_some(),
        }
    }
}
