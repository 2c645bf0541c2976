//! What an operator's decisions after a loss change in a log. They are kept in the metadata, so they hold
//! alike on every replica, whatever its disk has.

use std::ops::Range;

use hawser_model::metadata::{Partition, WriteOff};
use hawser_model::{Offset, ProducerId};
use hawser_protocol::batch::{BatchHeader, Kind, Outcome};

use super::Log;

/// Whether no reader may be given this batch's records. One replica may have been able to read a batch
/// again that the others have given up.
pub fn is_given_up(partition: &Partition, header: &BatchHeader) -> bool {
    partition.has_written_off(header.base) && !matches!(header.contents.kind, Kind::Marker { .. })
}

impl Log {
    pub(super) fn given_up(&self) -> &[Range<Offset>] {
        self.written_off.as_deref().map_or(&[], |WriteOff { gaps, .. }| gaps)
    }

    /// Whether a transaction that the producer state counts as aborted may yet be committed by an operator.
    pub fn has_unmarked_transaction(&self) -> bool {
        self.written_off.iter().flat_map(|it| &it.unmarked).any(|it| it.offsets.end > self.start)
    }

    /// The outcome of a committed batch's transaction. `None` if that is still open, or there is none.
    pub fn outcome_of(&self, header: &BatchHeader) -> Option<Outcome> {
        let (id, transactions) = (header.contents.producer?.id, &self.producer_state.transactions);
        match transactions.abort_marker_of(id, header.base) {
            Some(marker) if self.is_overruled(id, marker) => Some(Outcome::Commit),
            _ => transactions.outcome_at(id, header.base),
        }
    }

    /// Whether an operator has committed the transaction that the producer state has as aborted there.
    pub(super) fn is_overruled(&self, producer: ProducerId, marker: Offset) -> bool {
        let mut committed = self.written_off.iter().flat_map(|it| &it.committed);
        committed.any(|it| (it.producer, it.offsets.end) == (producer, marker))
    }
}
