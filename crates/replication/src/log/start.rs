//! Deletes the records before the log start offset.
//!
//! # Invariant
//!
//! A replica never chooses its own start. It takes the one that the controller has committed, from
//! the metadata or from its leader. A replica learns that it leads from the same metadata, so no
//! leader reports an earlier start than a previous leader did, whatever its disk has recorded.

use hawser_model::Offset;
use hawser_model::metadata::LogStart;
use hawser_storage::Change;

use super::Log;

impl Log {
    /// The end of the records in this log that `start` deletes.
    pub(crate) fn deleted_by(&self, start: LogStart) -> Offset {
        match self.epochs.end_of(start.epoch, self.end()) {
            (Some(_), epoch_end) => start.offset.min(epoch_end),
            (None, _) => Offset::ZERO,
        }
    }

    /// Commits the batches that have a record before `offset`. For a leader only, since a follower
    /// may hold other batches at those offsets than the ones that were committed.
    pub(crate) fn commit_through(&mut self, offset: Offset) {
        let last = self.tail.within(self.committed..offset.max(self.committed)).last();
        if let Some(end) = last.map(|batch| batch.header.end()) {
            self.commit(end);
        }
    }

    /// Deletes the records before `start`, as far as this replica knows them to be committed.
    pub(crate) fn trim(&mut self, start: Offset) {
        let start = start.min(self.committed);
        if start <= self.start {
            return;
        }
        self.start = start;
        self.gaps.remove(Offset::ZERO..start);
        self.producer_state.trim(start);
        self.epochs.trim(start);
        self.forget_uploaded_transactions();
        // Recovery replays from the last save, so the disk frees nothing beyond it.
        self.save_beyond(start);
        self.note_commit();
        self.changes.push(Change::Trim { replica_id: self.replica_id, start });
    }

    /// A replica that wins an unclean election may have transactions open whose ends it has missed. Only what had
    /// ended is uploaded, so once the disk has no record from before that loss, the objects give their outcomes. The
    /// metadata lists those that the loss has cut short.
    pub(super) fn forget_uploaded_transactions(&mut self) {
        if let Some((resumed_at, uploaded_end)) =
            self.tier.as_ref().map(|it| (it.resumed_at, it.uploaded_end))
            && resumed_at <= self.start
            && self.producer_state.transactions.forget_open_before(uploaded_end.min(resumed_at))
        {
            self.save();
        }
    }
}
