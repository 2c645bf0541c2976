//! Decides who may take a disk's space: grants it to jobs by [`Class`], gives the broker its
//! *credit*, and sizes the [reserve](crate::reserve). It does no I/O.
//!
//! The available bytes are stacked like this, and each class may use them down to its own line:
//!
//! ```text
//! free space   with less than a quarter of a journal file, the disk is full
//!              ---- background
//! reserve      the live writes that are on their way when the disk becomes full
//!              on a large disk, what any other segment would need if its topic became compacted
//!              ---- metadata
//!              the largest segment of a compacted topic
//!              ---- live
//!              the largest step of sorting, with its checkpoint
//!              ---- freeing
//! ```
//!
//! # Invariant
//!
//! A step that frees space needs no more than the reserve holds for it, and no other work takes
//! that. So the disk's own writes never keep it from being freed. A lack of space is never a failure.

use std::mem::take;

use crate::catalog::{Catalog, Log};
use crate::command::Completion;
use crate::frame::MOST_HEADER_BYTES;
use crate::fs::BLOCK;
use crate::journal::Size;
use crate::reserve::Grant;

/// What the reserve of an idle disk holds for live writes, unless its journal files are smaller.
const LEAST_LIVE_BYTES: u64 = 4 << 20;
/// The most by which a journal file usually exceeds its setting.
const OVERRUN_BYTES: u64 = 8 << 20;
const CHECKPOINT_BYTES_PER_ITEM: u64 = 192;
/// A batch takes its size in the journal, and up to as much in each of the reserve's two shares.
const BYTES_PER_BYTE_OF_CREDIT: u64 = 3;
/// A disk that fills again within so many ticks stays full for as many, unless this many journal files
/// are freed. Its leaders move each time that it fills, and it takes no more by resuming more often.
const HOVERING_TICKS: u32 = 20;
const AMPLE_FILES: u64 = 4;
/// Topics that are not compacted cost the reserve at most one byte for so many in segments.
const STORED_PER_STANDBY_BYTE: u64 = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// Work without which no journal file is freed: sorting out waste, and checkpoints.
    Freeing,
    /// The journal's queue, and the compaction of a disk that is short of space.
    Live,
    /// Saves of the cluster's metadata, without which no order to free the disk is acknowledged.
    Metadata,
    /// Work that can wait: backfill, and all other sorting and compaction.
    Background,
}

#[derive(Default)]
pub struct Allocator {
    file_bytes: u64,
    least_file_bytes: u64,
    /// The size of the last checkpoint, over which the next is written.
    pub checkpoint_bytes: u64,
    /// The reserve's three shares.
    freeing_bytes: u64,
    compaction_bytes: u64,
    live_bytes: u64,
    /// What `compaction_bytes` would be if every topic became compacted, as far as that is kept. No
    /// grant's floor but the background's includes it, so a disk that has filled without it loses nothing.
    standby_bytes: u64,
    available_bytes: u64,
    is_full: bool,
    /// The ticks for which it would still count as hovering, and until it may resume with little space.
    probation_ticks: u32,
    resting_ticks: u32,
    /// Whether a job has lacked space since the last tick.
    was_refused: bool,
    /// What the broker was last told.
    was_reported_full: bool,
    reported_credit_bytes: u64,
}

/// What the reserve depends on. All but `new_files` are in bytes.
#[derive(Clone, Copy, Default)]
pub struct Holdings {
    largest_file: u64,
    largest_segment: u64,
    largest_compacted: u64,
    stored: u64,
    rewrites: u64,
    checkpoint: u64,
    new_files: u64,
}

impl Holdings {
    /// Goes through every segment of every replica, so it is not for each write.
    pub fn of(catalog: &Catalog) -> Self {
        let largest_file = catalog.contents.sealed.values().copied().fold(0, Ord::max);
        let mut sum = Self { largest_file, ..Self::default() };
        for (&replica_id, log) in catalog.logs() {
            let largest = log.history.segments().values().map(|it| it.size()).max();
            let compacted = catalog.policy(replica_id).compaction.and(largest);
            sum.largest_segment = sum.largest_segment.max(largest.unwrap_or(0));
            sum.largest_compacted = sum.largest_compacted.max(compacted.unwrap_or(0));
            sum.stored += log.history.bytes();
            sum.rewrites += rewrite_bytes(log);
            sum.checkpoint += checkpoint_bytes(log);
            sum.new_files += u64::from(largest.is_some());
        }
        sum
    }
}

impl Allocator {
    pub fn new(catalog: &Catalog, open_file_bytes: u64) -> Self {
        let (file_bytes, least_file_bytes) =
            (catalog.options.journal_file_bytes, Size::least(&catalog.options).total());
        let mut new = Self { file_bytes, least_file_bytes, ..Self::default() };
        new.size_reserve(Holdings::of(catalog), open_file_bytes);
        new
    }

    /// The reserve grows with what the disk holds.
    pub fn size_reserve(&mut self, holdings: Holdings, open_file_bytes: u64) {
        let Holdings {
            largest_file,
            largest_segment,
            largest_compacted,
            stored,
            rewrites,
            checkpoint,
            new_files,
        } = holdings;
        let largest_file = largest_file.max(open_file_bytes).min(self.file_bytes + OVERRUN_BYTES);
        self.compaction_bytes = largest_compacted;
        self.standby_bytes =
            largest_segment.min((stored / STORED_PER_STANDBY_BYTE).saturating_sub(self.file_bytes));
        let sorted_bytes = largest_file + (new_files * BLOCK).min(largest_file);
        let growth_bytes = 2 * checkpoint.saturating_sub(self.checkpoint_bytes);
        self.freeing_bytes = sorted_bytes + rewrites + growth_bytes + self.least_file_bytes;
        self.live_bytes =
            largest_file.max(LEAST_LIVE_BYTES.min(self.file_bytes)) + self.journal_bytes();
    }

    pub fn grant(&self, class: Class) -> Grant {
        let floor_bytes = match class {
            Class::Freeing => 0,
            Class::Live => self.freeing_bytes,
            Class::Metadata => self.freeing_bytes + self.compaction_bytes + self.journal_bytes(),
            // Below where the disk becomes full, so that the status says why a backfill waits.
            Class::Background => self.reserve_bytes() + self.least_free_bytes() / 2,
        };
        Grant { floor_bytes, reserve_bytes: self.reserve_bytes() }
    }

    /// How much could be granted now for batches, or for compaction's copies of them.
    pub fn live_room_bytes(&self) -> u64 {
        self.available_bytes.saturating_sub(self.freeing_bytes + self.journal_bytes())
    }

    /// A full disk takes no new records.
    pub fn is_full(&self) -> bool {
        self.is_full
    }

    /// Whether journal files that are not needed should go at once.
    pub fn is_tight(&self) -> bool {
        self.is_full || self.spare_bytes() < 8 * self.file_bytes
    }

    /// What can be taken before the disk is full.
    pub fn spare_bytes(&self) -> u64 {
        self.available_bytes.saturating_sub(self.reserve_bytes() + self.least_free_bytes())
    }

    /// Takes note of what a job has left available.
    pub fn note_job(&mut self, available_bytes: u64, had_space: bool) {
        self.available_bytes = available_bytes;
        self.was_refused |= !had_space;
        self.is_full |= !had_space || self.spare_bytes() == 0;
    }

    /// Ends being full if there is space to spare again, and no job has lacked any for a whole tick.
    pub fn tick(&mut self, may_resume: bool) {
        if self.is_full && take(&mut self.probation_ticks) > 0 {
            self.resting_ticks = HOVERING_TICKS;
        }
        self.probation_ticks = self.probation_ticks.saturating_sub(1);
        self.resting_ticks = self.resting_ticks.saturating_sub(1);
        let needed_bytes = match self.resting_ticks {
            0 => self.least_free_bytes(),
            _ => AMPLE_FILES * self.file_bytes,
        };
        let has_space = !take(&mut self.was_refused) && self.spare_bytes() >= needed_bytes;
        if self.is_full && has_space && may_resume {
            (self.is_full, self.probation_ticks) = (false, HOVERING_TICKS);
        }
    }

    pub fn was_refused(&self) -> bool {
        self.was_refused
    }

    /// The broker's credit. It is rounded down, so that it seldom changes.
    pub fn credit_bytes(&self) -> u64 {
        let usable_bytes = self.live_room_bytes().saturating_sub(self.compaction_bytes);
        let exact_bytes = usable_bytes / BYTES_PER_BYTE_OF_CREDIT;
        exact_bytes - exact_bytes % (exact_bytes / 16).next_power_of_two()
    }

    /// Tells the broker what has changed.
    pub fn report(&mut self, out: &mut Vec<Completion>) {
        let credit_bytes = self.credit_bytes();
        if std::mem::replace(&mut self.reported_credit_bytes, credit_bytes) != credit_bytes {
            out.push(Completion::Credit(credit_bytes));
        }
        if std::mem::replace(&mut self.was_reported_full, self.is_full) != self.is_full {
            out.push(Completion::Full(self.is_full));
        }
    }

    /// The broker has not heard what was reported so far. Returns the credit that it starts with.
    pub fn report_afresh(&mut self) -> u64 {
        (self.was_reported_full, self.reported_credit_bytes) = (false, u64::MAX);
        self.credit_bytes()
    }

    /// Left to whatever shares the file system.
    fn least_free_bytes(&self) -> u64 {
        self.file_bytes / 4
    }

    /// The journal takes whole files: one for the last batches, and one for trims and the like.
    fn journal_bytes(&self) -> u64 {
        2 * self.least_file_bytes
    }

    fn reserve_bytes(&self) -> u64 {
        let copy_bytes = self.compaction_bytes.max(self.standby_bytes);
        (self.freeing_bytes + copy_bytes + self.live_bytes).next_multiple_of(BLOCK)
    }
}

/// What it takes to write the log's uncommitted batches again.
fn rewrite_bytes(log: &Log) -> u64 {
    log.uncommitted.iter().map(|it| it.frame_bytes + 2 * MOST_HEADER_BYTES as u64).sum()
}

/// More than the log takes in one copy of the checkpoint.
fn checkpoint_bytes(log: &Log) -> u64 {
    let items = 1 + log.history.segments().len() + log.uncommitted.len() + log.lost.len();
    log.saved.inline_bytes() + items as u64 * CHECKPOINT_BYTES_PER_ITEM
}
