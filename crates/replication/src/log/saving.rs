//! Saves a log's producer state often enough that recovery has few batches to replay.

use bytes::Bytes;
use hawser_model::{ClusterNow, Offset};
use hawser_storage::{Change, SavedState};

use super::{LastSave, Limits, Log};
use crate::producer_state::{Producer, ProducerState};

/// More changed producers than this do not postpone a save further, since a larger save would stall
/// the broker.
const MOST_CHANGED_PRODUCERS: usize = 1 << 17;

impl Log {
    /// Whether recovery would replay so much that the producer state should be saved.
    pub fn is_save_due(&self) -> bool {
        // With very many producers, wait until the delta is small compared with the replay that it
        // saves.
        let changed = self.producer_state.producers.changed_count().min(MOST_CHANGED_PRODUCERS);
        let delta_bytes = changed * size_of::<Producer>();
        let unsaved = self.committed_weight - self.last_save.committed_weight;
        !self.producer_state_is_lost()
            && (self.is_save_wanted
                || unsaved >= self.limits.replay_bytes.max(4 * delta_bytes as u64))
    }

    /// Makes a save due if anything has been committed since the last.
    pub fn save_soon(&mut self) {
        self.is_save_wanted = self.committed > self.last_save.at;
    }

    /// Saves the producer state, so that recovery replays nothing that is committed now. Returns
    /// the CPU cost, measured as the number of bytes encoded.
    pub fn save(&mut self) -> usize {
        (self.pieces_saved, self.is_save_wanted) = (0, false);
        if self.producer_state_is_lost() {
            return 0;
        }
        let state = self.producer_state.save(self.last_save.at);
        let (SavedState::Full(bytes) | SavedState::Delta(bytes)) = &state;
        let cost = bytes.len();
        self.changes.push(Change::Save { replica_id: self.replica_id, at: self.committed, state });
        self.last_save = LastSave { at: self.committed, committed_weight: self.committed_weight };
        self.noted = self.committed;
        cost
    }

    /// Saves the producer state if the last save was before `offset`. Recovery replays the batches
    /// since the last save, so those must not be compacted or deleted.
    pub(super) fn save_beyond(&mut self, offset: Offset) {
        if self.last_save.at < offset {
            self.save();
        }
    }

    /// Notes that every producer that the log knows has written by now, whatever its stamp says.
    pub fn date_producers(&mut self, now: ClusterNow) {
        self.producer_state.producers.date(now);
    }

    /// Takes expired producers out of memory, if a sweep is due. Returns
    /// the CPU cost, in the unit of [`Self::save`].
    pub fn expire_producers(&mut self, now: ClusterNow) -> usize {
        let Limits { producer_expiry: expiry, page_producers, .. } = self.limits;
        self.date_producers(now);
        if !self.is_sweep_due(now) {
            return 0;
        }
        let cost = self.producer_state.search_cost();
        let (page, committed) = (page_producers, self.committed);
        let pages = self.archiving(|it| it.sweep(expiry, page, now, committed));
        cost + self.save_with_pages(pages)
    }

    /// Whether [`Self::expire_producers`] would go through the producers.
    pub fn is_sweep_due(&self, now: ClusterNow) -> bool {
        !self.producer_state_is_lost()
            && self.producer_state.is_sweep_due(self.limits.producer_expiry, now)
    }

    /// How many producers could be archived.
    pub fn archivable_producers(&self) -> usize {
        if self.producer_state_is_lost() {
            return 0;
        }
        let ProducerState { producers, transactions, .. } = &self.producer_state;
        producers.count().saturating_sub(transactions.open_count())
    }

    /// Whether the table has more producers than one step should go through.
    pub fn has_too_many_producers(&self) -> bool {
        self.archivable_producers() > self.limits.table_producers
    }

    /// Moves the longest silent half of the producers to disk. Some must be archivable.
    /// Returns the CPU cost, in the unit of [`Self::save`].
    pub fn archive_idle_producers(&mut self) -> usize {
        let cost = self.producer_state.search_cost();
        let (page, committed) = (self.limits.page_producers, self.committed);
        let pages = self.archiving(|it| it.archive_idle_half(page, committed));
        cost + self.save_with_pages(pages)
    }

    /// How much memory the hashes of archived producers take that could move to disk.
    pub fn movable_hash_bytes(&self) -> usize {
        if self.producer_state_is_lost() { 0 } else { self.producer_state.archive.memory_bytes() }
    }

    /// Moves the oldest hashes of archived producers to disk. Some must be movable.
    /// Returns the CPU cost, in the unit of [`Self::save`].
    pub fn move_hashes_to_disk(&mut self) -> usize {
        let pages = self.producer_state.archive.move_hashes(self.limits.page_producers);
        self.lookups.clear();
        self.producer_state.forget_saves();
        self.save_with_pages(pages)
    }

    fn save_with_pages(&mut self, pages: Vec<(u32, Bytes)>) -> usize {
        if pages.is_empty() {
            return 0;
        }
        // The pages and the state that lists them go to the disk in one write.
        let bytes: usize = pages.iter().map(|(_, body)| body.len()).sum();
        pages.into_iter().for_each(|(number, body)| self.save_page(number, body));
        bytes + self.save()
    }

    /// Saves the whole producer state in place of all earlier saves, as when one of them is
    /// corrupt.
    pub fn save_in_full(&mut self) {
        self.producer_state.forget_saves();
        self.save();
    }
}
