//! A leader's checks of producers and transactions, against its whole log up to the end offset.

use std::collections::BTreeSet;

use hawser_model::{Offset, ProducerId, TransactionSerial};
use hawser_protocol::batch::{BatchHeader, Kind, Stamp, Submitted};

use super::Log;
use crate::producer_state::{Producer, ProducerState, Verdict};
use crate::uncommitted::Uncommitted;

/// How many of the newest batches are searched for a duplicate that is not among its producer's
/// last five.
const MOST_SEARCHED: usize = 1024;

pub(super) fn is_original(header: &BatchHeader, retry: &Submitted) -> bool {
    (header.contents.producer, header.contents.span)
        == (retry.contents.producer, retry.contents.span)
        && retry.fingerprints.matches(header.fingerprint)
}

impl Log {
    /// Checks a batch's producer epoch and sequence against the whole log, committed or not.
    pub fn judge(&self, batch: &Submitted) -> Verdict {
        let Some(stamp) = batch.contents.producer else { return Verdict::Next };
        let verdict = match self.producer(stamp.id) {
            Some(producer) => producer.judge(stamp),
            None => self.producer_state.expired.judge(stamp),
        };
        match verdict {
            Verdict::UnknownProducer => self.producer_state.expired.judge_unknown(stamp.id),
            // No retry crosses a marker, and a producer expires only after its transaction's marker.
            Verdict::SequenceUsed
                if batch.contents.kind != Kind::Plain && self.producer(stamp.id).is_none() =>
            {
                Verdict::OutOfOrder
            }
            Verdict::SequenceUsed => self.find(stamp, batch).map_or(verdict, Verdict::Duplicate),
            verdict => verdict,
        }
    }

    /// The offset at which this batch is already in the log, if that can be found in memory.
    fn find(&self, stamp: Stamp, batch: &Submitted) -> Option<Offset> {
        // A fingerprint that is not keyed can be made to match a batch of any length.
        let (fingerprints, span) = (&batch.fingerprints, batch.contents.span);
        let last = Stamp { sequence: stamp.sequence.map(|it| it.plus(span - 1)), ..stamp };
        let states = [self.producer(stamp.id), self.producer_state.producers.get(stamp.id)];
        let mut latest = self.tail.newest_first().take(MOST_SEARCHED).map(|it| &it.header);
        (states.into_iter().flatten().find_map(|producer| producer.find(fingerprints)))
            .or_else(|| latest.find(|it| is_original(it, batch)).map(|header| header.base))
            .or_else(|| self.producer_state.overtaken.find(fingerprints))
            .filter(|&base| self.has_passed(last) && base + u64::from(span) <= self.end())
    }

    /// Whether the stamp is of its producer's epoch, and before the sequence that is expected.
    pub fn has_passed(&self, stamp: Stamp) -> bool {
        self.last_state(stamp.id).is_some_and(|producer| producer.has_passed(stamp))
    }

    /// All that is known of a producer, which may have expired long ago.
    pub fn last_state(&self, id: ProducerId) -> Option<Producer> {
        self.producer(id).copied().or_else(|| self.producer_state.expired.recall(id))
    }

    /// A producer's state, including its uncommitted batches.
    pub fn producer(&self, id: ProducerId) -> Option<&Producer> {
        self.folded().producer(&self.producer_state, id)
    }

    /// Whether the producer has a transaction open, counting uncommitted batches.
    pub fn in_transaction(&self, id: ProducerId) -> bool {
        self.folded().in_transaction(&self.producer_state, id)
    }

    /// The producers that have a transaction open, going by the whole log.
    pub(crate) fn producers_in_transaction(&self) -> Vec<Producer> {
        let committed = self.producer_state.transactions.open().map(|(id, _)| id);
        let ids: BTreeSet<_> = committed.chain(self.folded().writers()).collect();
        let open = ids.into_iter().filter(|&id| self.in_transaction(id));
        open.filter_map(|id| self.producer(id).copied()).collect()
    }

    /// Whether the marker of this transaction is still to come, going by the whole log.
    pub fn awaits_marker(&self, id: ProducerId, serial: TransactionSerial) -> bool {
        self.last_state(id).and_then(|it| it.last_marker()).is_none_or(|last| serial.is_after(last))
    }

    pub fn producer_state(&self) -> &ProducerState {
        &self.producer_state
    }

    fn folded(&self) -> &Uncommitted {
        let folded = self.uncommitted.folded.max(self.committed);
        assert_eq!(folded, self.end(), "only a leader is asked about producers");
        &self.uncommitted
    }
}
