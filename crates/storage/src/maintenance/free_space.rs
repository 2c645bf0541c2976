//! Decides whether the disk is full, and frees what it can when it is.
//!
//! # Invariant
//!
//! A lack of free space is never a disk failure. The disk becomes full when its free space falls
//! below the reserve, or a write fails for lack of space. It stays full until it has twice the
//! reserve, has gone a whole tick without such a failure, and has journaled the trims and deletes
//! that freed the space.

use std::io;
use std::mem::take;

use hawser_model::ReplicaId;

use super::early_release;
use crate::fs::Space;
use crate::shared::Shared;
use crate::{Completion, WorkQueue};

#[derive(Default)]
pub struct FreeSpace {
    pub is_full: bool,
    /// While this is set, nothing that needs space is tried. The next tick clears it.
    is_out_of_space: bool,
    was_refused: bool,
    reported: Option<Space>,
}

impl FreeSpace {
    /// Whether work that needs space should wait, for the next tick or for garbage to be removed
    /// first.
    pub fn must_wait(&self, shared: &Shared) -> bool {
        self.is_out_of_space || self.is_full && !shared.catalog.lock().garbage.is_empty()
    }

    pub fn note_out_of_space(&mut self, out: &mut Vec<Completion>) {
        (self.is_out_of_space, self.was_refused) = (true, true);
        self.set_full(true, out);
    }

    pub fn review(
        &mut self,
        shared: &Shared,
        space: Space,
        out: &mut Vec<Completion>,
    ) -> io::Result<()> {
        let mut inbox = shared.inbox.lock();
        let is_journal_out_of_space = take(&mut inbox.journal.is_out_of_space);
        let is_journal_blocked = inbox.journal.is_blocked;
        // Until a trim is journaled, a crash leaves its replica with a gap, so it should not become
        // leader.
        let is_recovering = self.is_full && !inbox.releases.is_empty();
        drop(inbox);
        let was_refused = take(&mut self.was_refused) || is_journal_out_of_space;
        let needed_bytes = shared.options.reserve_bytes * if self.is_full { 2 } else { 1 };
        self.set_full(was_refused || is_recovering || space.free_bytes < needed_bytes, out);
        self.is_out_of_space = false;
        shared.inbox.lock().is_full = self.is_full;
        if is_journal_blocked {
            if was_refused {
                early_release::free_space(shared)?;
            }
            shared.wake(WorkQueue::Journal);
        }
        Ok(())
    }

    pub fn report_usage(
        &mut self,
        replicas: Vec<(ReplicaId, u64)>,
        space: Space,
        out: &mut Vec<Completion>,
    ) {
        const NOTABLE_SHARE: u64 = 1000;
        let Space { total_bytes, free_bytes } = space;
        let change = self.reported.map_or(u64::MAX, |last| last.free_bytes.abs_diff(free_bytes));
        let is_notable = change > total_bytes / NOTABLE_SHARE;
        if !replicas.is_empty() || is_notable {
            self.reported = Some(space);
            out.push(Completion::Usage { replicas, total_bytes, free_bytes });
        }
    }

    fn set_full(&mut self, is_full: bool, out: &mut Vec<Completion>) {
        if std::mem::replace(&mut self.is_full, is_full) != is_full {
            out.push(Completion::Full(is_full));
        }
    }
}
