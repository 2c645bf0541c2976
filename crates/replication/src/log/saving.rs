//! When a log's ledger is saved, so that a recovery has little to replay.

use hawser_model::ClusterNow;
use hawser_storage::{Change, SavedState};

use super::Log;
use crate::ledger::Producer;

/// Beyond this many a save waits no longer, or it would come to stall the broker when it is made.
const MOST_CHANGED_PRODUCERS: usize = 1 << 17;

impl Log {
    /// Whether a recovery would replay more than it should.
    pub fn is_save_due(&self) -> bool {
        // With very many producers, wait until the delta is small beside the log that it spares.
        let changed = self.ledger.producers.changed_count().min(MOST_CHANGED_PRODUCERS);
        let delta_bytes = changed * size_of::<Producer>();
        let unsaved = self.committed_weight - self.last_save.1;
        !self.ledger_is_lost() && unsaved >= self.limits.replay_bytes.max(4 * delta_bytes as u64)
    }

    /// Saves the ledger, so that recovery replays nothing that is committed now. Returns what
    /// that cost, as bytes encoded.
    pub fn save(&mut self) -> usize {
        self.pieces_saved = 0;
        if self.ledger_is_lost() {
            return 0;
        }
        let state = self.ledger.save(self.last_save.0);
        let (SavedState::Full(bytes) | SavedState::Delta(bytes)) = &state;
        let cost = bytes.len();
        self.changes.push(Change::Save { copy: self.copy, at: self.committed, state });
        self.last_save = (self.committed, self.committed_weight);
        self.noted = self.committed;
        cost
    }

    /// Forgets the producers that have long been silent, if it is time to look for them. Returns
    /// what that cost, in the unit of [`Self::save`].
    pub fn expire_producers(&mut self, now: ClusterNow) -> usize {
        let expiry = self.limits.producer_expiry;
        if !self.ledger.is_sweep_due(expiry, now) {
            return 0;
        }
        let cost = self.ledger.search_cost();
        self.ledger.sweep(expiry, now, self.committed);
        cost
    }

    /// Replaces all that was saved, some of which has rotted.
    pub fn save_in_full(&mut self) {
        self.ledger.forget_saves();
        self.save();
    }
}
