//! Judges whether the disk is full, and frees what it can when it is.
//!
//! # Invariant
//!
//! A lack of room is never a failure. The disk is full from when its reserve is touched, or a
//! write is refused, until it has twice the reserve, has gone a whole tick without a refusal, and
//! has noted what it freed.

use std::mem::take;

use hawser_model::{CopyId, Offset};

use crate::catalog::Log;
use crate::fs::Space;
use crate::shared::Shared;
use crate::{Completion, Lane};

#[derive(Default)]
pub struct Room {
    pub is_full: bool,
    /// Nothing that takes room is tried again until the next tick.
    is_starved: bool,
    was_refused: bool,
    reported: Option<Space>,
    reported_deferred_bytes: u64,
}

impl Room {
    /// Whether work that takes room should wait: for the next tick, or for garbage to go first.
    pub fn must_wait(&self, shared: &Shared) -> bool {
        self.is_starved || self.is_full && !shared.catalog.lock().garbage.is_empty()
    }

    pub fn note_starved(&mut self, out: &mut Vec<Completion>) {
        (self.is_starved, self.was_refused) = (true, true);
        self.set_full(true, out);
    }

    pub fn review(&mut self, shared: &Shared, space: Space, out: &mut Vec<Completion>) {
        let mut inbox = shared.inbox.lock();
        let is_journal_starved = take(&mut inbox.journal.is_starved);
        let is_journal_blocked = inbox.journal.is_blocked;
        // Until a release is noted, a crash may cost a copy its state, so it should not be made leader.
        let is_recovering = self.is_full && !inbox.releases.is_empty();
        drop(inbox);
        let was_refused = take(&mut self.was_refused) || is_journal_starved;
        let needed_bytes = shared.options.reserve_bytes * if self.is_full { 2 } else { 1 };
        self.set_full(was_refused || is_recovering || space.free_bytes < needed_bytes, out);
        self.is_starved = false;
        shared.inbox.lock().is_full = self.is_full;
        if is_journal_blocked {
            if was_refused {
                release_early(shared);
            }
            shared.wake(Lane::Journal);
        }
    }

    pub fn report_usage(
        &mut self,
        copies: Vec<(CopyId, u64)>,
        space: Space,
        deferred_bytes: u64,
        out: &mut Vec<Completion>,
    ) {
        const NOTABLE_SHARE: u64 = 1000;
        let Space { total_bytes, free_bytes } = space;
        let change = self.reported.map_or(u64::MAX, |last| last.free_bytes.abs_diff(free_bytes));
        let is_notable =
            change > total_bytes / NOTABLE_SHARE || deferred_bytes != self.reported_deferred_bytes;
        if !copies.is_empty() || is_notable {
            (self.reported, self.reported_deferred_bytes) = (Some(space), deferred_bytes);
            out.push(Completion::Usage { copies, total_bytes, free_bytes, deferred_bytes });
        }
    }

    fn set_full(&mut self, is_full: bool, out: &mut Vec<Completion>) {
        if std::mem::replace(&mut self.is_full, is_full) != is_full {
            out.push(Completion::Full(is_full));
        }
    }
}

/// Removes the segments that trims and deletes would, although they are stuck behind other writes.
/// After a crash they would be missing rather than trimmed, which is safe. What the saved state
/// needs goes only if nothing else can, because a crash would then cost that state.
fn release_early(shared: &Shared) {
    let inbox = shared.inbox.lock();
    let (releases, growing) = (inbox.releases.clone(), inbox.growing.clone());
    drop(inbox);
    let mut catalog = shared.catalog.lock();
    let floors: [fn(&Log, Offset) -> Offset; 2] =
        [|log, before| before.min(log.saved.at), |_, before| before];
    for floor in floors {
        for &(_, copy, before) in &releases {
            catalog.prune(copy, |log| log.release(floor(log, before), &growing));
        }
        if !catalog.garbage.is_empty() {
            return;
        }
    }
}
