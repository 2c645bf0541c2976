//! Tells an operator which transactions would be *torn* if a log's corrupt batches were given up:
//! their other records stay committed, here and in other partitions.
//!
//! # Invariant
//!
//! A batch is named only while the log lacks it, and not if its transaction is known to have
//! aborted. Nothing but the operator's warning depends on this.

use hawser_model::{Offset, ProducerId};
use hawser_protocol::batch::{BatchHeader, Kind};

use super::Log;

/// Keeps a heartbeat small when much of a disk is corrupt.
const MOST_NAMED_BATCHES: usize = 20;

impl Log {
    /// These batches must be in gaps already.
    pub fn note_corrupt_headers(&mut self, headers: &[BatchHeader]) {
        self.corrupt_transactional.extend(headers.iter().filter_map(transactional));
        self.corrupt_transactional.retain(|&base, _| self.gaps.contains(base));
    }

    /// The offsets and producers of the oldest corrupt batches of transactions, severed ones included.
    pub fn torn_transactions(&self) -> Vec<(Offset, ProducerId)> {
        let committed = self.corrupt_transactional.iter().map(|(&base, &id)| (base, id));
        let severed = self.severed.iter().filter(|it| it.body.is_none());
        let transactions = &self.producer_state.transactions;
        committed
            .filter(|&(base, id)| {
                self.gaps.contains(base) && transactions.abort_marker_of(id, base).is_none()
            })
            .chain(severed.filter_map(|it| transactional(&it.header)))
            .take(MOST_NAMED_BATCHES)
            .collect()
    }
}

fn transactional(header: &BatchHeader) -> Option<(Offset, ProducerId)> {
    let stamp = header.contents.producer.filter(|_| header.contents.kind == Kind::Transactional)?;
    Some((header.base, stamp.id))
}
