//! Hands a log's changes to its disk, and applies the disk's completions.

use std::ops::Range;

use hawser_model::Offset;
use hawser_protocol::batch::Batches;
use hawser_storage::{Change, Ticket};

use super::Log;
use crate::durability::Extent;

impl Log {
    /// Whether the high watermark has advanced since it was last queued for the disk. Every append
    /// carries it, so this stays true only after the last append of a burst.
    pub fn has_unnoted_commit(&self) -> bool {
        self.noted < self.committed
    }

    pub fn note_commit(&mut self) {
        if self.has_unnoted_commit() {
            self.queue_append(Batches::new());
        }
    }

    /// Holds back further commits until the disk has recorded the current metadata, as it does with
    /// every write. New batches need no such write, since they carry it themselves.
    pub(crate) fn record_metadata(&mut self) {
        if self.committed < self.end() {
            self.queue_append(Batches::new());
            self.durability.queue_barrier();
        }
    }

    pub(crate) fn is_recording_metadata(&self) -> bool {
        self.durability.awaits_barrier()
    }

    pub fn has_changes(&self) -> bool {
        !self.changes.is_empty()
    }

    /// Moves the queued changes into the write that will have `ticket`. False if there were none.
    pub fn take_changes(&mut self, ticket: Ticket, write: &mut Vec<Change>) -> bool {
        if self.changes.is_empty() {
            return false;
        }
        assert!(
            self.noted <= self.committed && self.committed <= self.end(),
            "{}: the high watermark has fallen, or has passed the log's end",
            self.replica_id
        );
        write.append(&mut self.changes);
        if std::mem::take(&mut self.lookups.has_queued_page) {
            self.lookups.writing = Some(ticket);
        }
        let extent = Extent { end: self.end(), adopted: self.adopted };
        self.durability.writing(ticket, extent);
        true
    }

    pub fn fsynced(&mut self, through: Ticket) {
        self.durability.fsynced(through);
        self.lookups.writing.take_if(|ticket| *ticket <= through);
    }

    pub fn corrupt(&mut self, range: Range<Offset>) {
        self.gaps.add(range.start.max(self.start)..range.end.min(self.end()));
        // Recovery replays the batches since the last save, and these can no longer be read.
        self.save_beyond(range.end);
    }

    /// The disk may have reported this before it came to a later order to forget the range.
    pub fn reread(&mut self, range: Range<Offset>) {
        if range.start >= self.forgotten {
            self.gaps.remove(range);
            self.outdate_rebuild();
        }
    }

    /// The disk has not stored the chunk that it was last given.
    pub fn fill_refused(&mut self) {
        self.compaction.end_replacing(false);
    }

    pub fn filled(&mut self, range: Range<Offset>) {
        if self.compaction.is_replacing() {
            self.compaction.end_replacing(true);
            self.forget_before(range.end);
        }
        self.gaps.remove(range);
        // The chunk may have been admitted before a jump.
        self.withhold_unlisted();
        if self.gaps().is_empty() {
            (self.forgotten, self.torn_search) = (Offset::ZERO, None);
        }
        self.drop_needless_spares();
        self.outdate_rebuild();
    }

    /// Makes a gap of the records that may belong to forgotten transactions. They stay on disk until
    /// [`Self::admit`] finds a source that can replace them all.
    pub(super) fn withhold_unlisted(&mut self) {
        let listed_from = self.producer_state.transactions.listed_from();
        if self.compaction.marks.clean.max(self.start) < listed_from {
            self.gaps.add(self.start..listed_from);
            self.forgotten = self.forgotten.max(listed_from);
            self.compaction.invalidate_pass();
        }
    }
}
