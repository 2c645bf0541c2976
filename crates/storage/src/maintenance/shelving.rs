//! Manages the journal files that a deferring disk has kept: has their batches sorted into
//! segments, and frees the files.
//!
//! # Invariant
//!
//! Every batch is sorted in the end, once the disk has time. Ages are measured by the monotonic
//! clock, so that no wrong timestamp can postpone that.

use std::collections::BTreeMap;
use std::io;
use std::mem::take;

use hawser_model::Instant;

use super::deferral::{Deferral, Load, WriteMode};
use super::sorter::Sorter;
use crate::catalog::JournalUsage;
use crate::fs::Space;
use crate::journal::JournalFile;
use crate::name::FileId;
use crate::segment::Encoder;
use crate::shared::Shared;
use crate::volume::{Generation, Volume};

pub struct Shelving {
    deferral: Deferral,
    sorter: Sorter,
    /// As of the last tick. `None` before the first.
    journal_usage: Option<JournalUsage>,
    /// When each generation in use stopped receiving pointers.
    ended_at: BTreeMap<Generation, Instant>,
}

impl Shelving {
    pub fn new(first_file: FileId) -> Self {
        let (deferral, journal_usage, ended_at) = Default::default();
        Self { deferral, sorter: Sorter::new(first_file), journal_usage, ended_at }
    }

    pub fn is_deferring(&self) -> bool {
        self.deferral.write_mode == WriteMode::Deferring
    }

    pub fn kept_bytes(&self) -> u64 {
        self.journal_usage.as_ref().map_or(0, JournalUsage::kept_bytes)
    }

    /// Once a tick.
    pub fn review(&mut self, shared: &Shared, journaled_bytes: u64, space: Space, now: Instant) {
        let journal_usage = self.take_journal_usage(shared, now);
        let load = Load {
            journaled_bytes,
            sorted_bytes: take(&mut self.sorter.sorted_bytes),
            had_slow_commit: take(&mut shared.inbox.lock().journal.had_slow_commit),
            kept_bytes: journal_usage.kept_bytes(),
            wasted_bytes: journal_usage.wasted_bytes(),
            free_bytes: space.free_bytes,
        };
        self.deferral.review(load, &shared.options);
        shared.pool.lock().is_deferring = self.is_deferring();
        let is_ripe = |generation| now - self.ended_at[generation] >= shared.options.sort_delay;
        self.sorter.aim_at(match self.deferral.write_mode {
            WriteMode::Reclaiming => journal_usage.most_wasteful(),
            _ => journal_usage
                .generations()
                .first_key_value()
                .filter(|it| is_ripe(it.0))
                .map(|it| it.1),
        });
        self.journal_usage = Some(journal_usage);
    }

    /// Removes the files that nothing needs. Call it right after a review. Recycling them instead
    /// would take a checkpoint, for which only a deferring disk is sure to have the space and a
    /// reason.
    pub fn clear(&self, shared: &Shared, oldest_needed: Volume) {
        if let Some(journal_usage) = self.journal_usage.as_ref().filter(|_| !self.is_deferring()) {
            let mut catalog = shared.catalog.lock();
            let released = catalog.shelf.release(oldest_needed, |it| journal_usage.needs(it));
            catalog.garbage.extend(released.into_iter().map(JournalFile::name));
        }
    }

    /// Sorts a little. Unless space must be reclaimed, this yields to fills, and pauses until the
    /// next tick after a slow group commit.
    pub fn sort(&mut self, shared: &Shared, encoder: &mut Encoder) -> io::Result<bool> {
        let inbox = shared.inbox.lock();
        let has_time = !inbox.journal.had_slow_commit && inbox.fills.is_empty();
        drop(inbox);
        if !has_time && self.deferral.write_mode != WriteMode::Reclaiming {
            return Ok(false);
        }
        self.sorter.work(shared, encoder)
    }

    /// Walks the catalog only if there may be pointers in it.
    fn take_journal_usage(&mut self, shared: &Shared, now: Instant) -> JournalUsage {
        if !self.is_deferring() && self.journal_usage.as_ref().is_some_and(JournalUsage::is_empty) {
            return JournalUsage::default();
        }
        let catalog = shared.catalog.lock();
        let (journal_usage, current) =
            (JournalUsage::of(&catalog), catalog.shelf.current().generation());
        drop(catalog);
        let ended_at = |generation: &Generation| {
            let is_open = self.is_deferring() && *generation == current;
            (*generation, *self.ended_at.get(generation).filter(|_| !is_open).unwrap_or(&now))
        };
        self.ended_at = journal_usage.generations().keys().map(ended_at).collect();
        journal_usage
    }
}
