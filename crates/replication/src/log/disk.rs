//! What a log tells its disk, and what it hears back.

use std::ops::Range;

use hawser_model::Offset;
use hawser_storage::{Change, Ticket};

use super::Log;
use crate::durability::Extent;

impl Log {
    /// Each append tells the disk what is committed. This is true after the last of a burst.
    pub fn has_unnoted_commit(&self) -> bool {
        self.noted < self.committed
    }

    pub fn note_commit(&mut self) {
        if self.has_unnoted_commit() {
            self.queue_append(Vec::new());
        }
    }

    /// Lets the disk free what has been trimmed, as far as `limit`. The ledger forgets no more
    /// than that, since a restart brings back the rest.
    pub(crate) fn note_start(&mut self, limit: Offset) {
        let start = self.start.min(limit);
        if start <= self.noted_start {
            return;
        }
        self.noted_start = start;
        self.ledger.trim(start);
        self.epochs.0.retain(|run| self.ledger.epochs.0.first() <= Some(run));
        if self.last_save.0 < start {
            self.save();
        }
        self.note_commit();
        self.changes.push(Change::Trim { copy: self.copy, start });
    }

    /// Moves the queued changes into the write that will have `ticket`. False if there were none.
    pub fn take_changes(&mut self, ticket: Ticket, write: &mut Vec<Change>) -> bool {
        if self.changes.is_empty() {
            return false;
        }
        write.append(&mut self.changes);
        let extent = Extent { start: self.noted_start, end: self.end(), adopted: self.adopted };
        self.durability.writing(ticket, extent);
        true
    }

    pub fn synced(&mut self, through: Ticket) {
        self.durability.synced(through);
    }

    pub fn damaged(&mut self, range: Range<Offset>) {
        self.gaps.add(range.start.max(self.start)..range.end.min(self.end()));
    }

    pub fn filled(&mut self, range: Range<Offset>) {
        self.gaps.remove(range);
    }
}
