//! What the batches beyond the high watermark would add to the producer state.
//!
//! # Invariant
//!
//! Combined with the producer state, this equals the result of applying the log up to `folded`.
//! Only a leader keeps `folded` at the log's end, since only a leader checks sequences. A follower
//! applies its few uncommitted batches when it is elected, and so recognises the retry of any batch
//! that it holds. After a truncation this is rebuilt from scratch.

use std::collections::BTreeSet;

use hawser_model::{Map, Offset, ProducerId};
use hawser_protocol::batch::{BatchHeader, Kind};

use crate::producer_state::{Producer, ProducerState};

#[derive(Debug, Default)]
pub struct Uncommitted {
    pub folded: Offset,
    writers: Map<ProducerId, Writer>,
    /// The writers that have a family, and that the producer state may lack.
    new_members: BTreeSet<ProducerId>,
}

/// A producer that has an uncommitted batch.
#[derive(Debug)]
struct Writer {
    producer: Producer,
    open_since: Option<Offset>,
    last_batch: Offset,
}

impl Uncommitted {
    pub fn apply(&mut self, producer_state: &ProducerState, batch: &BatchHeader) {
        self.folded = batch.end();
        let Some(stamp) = batch.contents.producer else { return };
        if stamp.id.has_family() && producer_state.producers.get(stamp.id).is_none() {
            self.new_members.insert(stamp.id);
        }
        let writer = self.writers.entry(stamp.id).or_insert_with(|| Writer {
            producer: (producer_state.producers.get(stamp.id).copied())
                .unwrap_or_else(|| producer_state.expired.first_state(stamp)),
            open_since: producer_state.transactions.open_since(stamp.id),
            last_batch: batch.base,
        });
        writer.producer.apply(stamp, batch, !producer_state.has_create_times);
        writer.last_batch = batch.base;
        match batch.contents.kind {
            Kind::Plain => {}
            Kind::Transactional => _ = writer.open_since.get_or_insert(batch.base),
            Kind::Marker { .. } => writer.open_since = None,
        }
    }

    /// Drops a producer's entry once its last batch is committed, and so is in the producer state.
    pub fn committed(&mut self, batch: &BatchHeader) {
        if let Some(stamp) = batch.contents.producer
            && self.writers.get(&stamp.id).is_some_and(|writer| writer.last_batch == batch.base)
        {
            self.writers.remove(&stamp.id);
            self.new_members.remove(&stamp.id);
        }
    }

    pub fn producer<'a>(
        &'a self,
        producer_state: &'a ProducerState,
        id: ProducerId,
    ) -> Option<&'a Producer> {
        self.writers
            .get(&id)
            .map(|writer| &writer.producer)
            .or_else(|| producer_state.producers.get(id))
    }

    pub fn new_members(&self) -> &BTreeSet<ProducerId> {
        &self.new_members
    }

    pub fn shrink(&mut self) {
        self.writers.shrink_to_fit();
    }

    pub fn writers(&self) -> impl Iterator<Item = ProducerId> {
        self.writers.keys().copied()
    }

    pub fn open_since(&self, producer_state: &ProducerState, id: ProducerId) -> Option<Offset> {
        match self.writers.get(&id) {
            Some(writer) => writer.open_since,
            None => producer_state.transactions.open_since(id),
        }
    }
}
