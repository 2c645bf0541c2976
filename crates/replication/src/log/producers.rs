//! What a leader knows of producers and transactions, up to its log's end.

use hawser_model::{ProducerId, TransactionSerial};
use hawser_protocol::batch::Contents;

use super::Log;
use crate::ledger::{Ledger, Producer, Verdict};
use crate::uncommitted::Uncommitted;

impl Log {
    /// Whether a batch may be appended, going by the whole log, committed or not.
    pub fn judge(&self, batch: &Contents) -> Verdict {
        let Some(stamp) = batch.producer else { return Verdict::Next };
        if let Some(producer) = self.producer(stamp.id) {
            return producer.judge(stamp, batch.span);
        }
        match Producer::new(stamp).judge(stamp, batch.span) {
            Verdict::OutOfOrder if self.ledger.may_have_forgotten(stamp.id) => {
                Verdict::Unverifiable
            }
            verdict => verdict,
        }
    }

    /// Going by the whole log, committed or not.
    pub fn producer(&self, id: ProducerId) -> Option<&Producer> {
        self.folded().producer(&self.ledger, id)
    }

    /// Going by the whole log, committed or not.
    pub fn in_transaction(&self, id: ProducerId) -> bool {
        self.folded().in_transaction(&self.ledger, id)
    }

    /// Whether the marker of this transaction is still to come, going by the whole log.
    pub fn awaits_marker(&self, id: ProducerId, serial: TransactionSerial) -> bool {
        self.producer(id).and_then(Producer::last_marker).is_none_or(|last| serial.is_after(last))
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    fn folded(&self) -> &Uncommitted {
        let folded = self.uncommitted.folded.max(self.committed);
        assert_eq!(folded, self.end(), "only a leader is asked about producers");
        &self.uncommitted
    }
}
