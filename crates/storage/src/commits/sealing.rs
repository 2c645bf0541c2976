//! Takes most of the sealing of a journal file out of the writes' way. Maintenance makes the next file
//! beforehand, as a *draft*, and erases the rest of the sealed one afterwards. Writes then wait only for
//! an fsync of the folder and for the group commit that names the next file.
//!
//! # Invariant
//!
//! A draft has a name of its own, so recovery takes it for no part of the journal, and removes it. Nothing
//! waits for a draft: without one, or on a disk that is short of space, the journal does everything itself.
//! A sealed file is erased before any other maintenance begins, and so before a checkpoint passes it.

use std::collections::VecDeque;
use std::io;

use hawser_model::Instant;

use super::Commits;
use crate::allocator::{Allocator, Class};
use crate::catalog::Catalog;
use crate::folder::Folder;
use crate::fs::{BLOCK, unless_full};
use crate::journal::{Draft, OpenFile, Size};
use crate::name::{JournalId, JournalPosition, Name};
use crate::options::Options;
use crate::reserve::Grant;

/// A draft is made once the open file is this many ticks from being sealed for its age.
const TICKS_AHEAD: u32 = 2;
const MOST_RECENT_FILES: usize = 16;

#[derive(Default)]
pub struct Sealing {
    draft: Option<Draft>,
    /// Each file is drafted at most once.
    drafted: Option<JournalId>,
    /// Where the files end that are still to be erased.
    unerased: VecDeque<JournalPosition>,
    /// When the last files were begun.
    begun: VecDeque<Instant>,
    /// Whether the last file was sealed before it was old, so that its successor is larger if it can be.
    pub are_files_filling: bool,
    pub(super) last_write_at: Option<Instant>,
}

pub struct Job(Work, Grant);

enum Work {
    Draft { id: JournalId, size: Size, spares: Vec<Name>, made: Option<Draft> },
    Erase(JournalPosition),
}

impl Sealing {
    /// Takes the draft, if it is of this file and has room for such a request.
    pub(super) fn take_draft(&mut self, id: JournalId, request: Size) -> Option<Draft> {
        self.draft.take_if(|it| it.id == id && it.size == it.size.holding(request))
    }

    pub(super) fn note_sealed(&mut self, unerased: Option<JournalPosition>, now: Instant) {
        self.unerased.extend(unerased);
        self.begun.push_front(now);
        self.begun.truncate(MOST_RECENT_FILES);
    }

    /// How many files a journal that is still being written has lately begun.
    pub fn recent_files(&self, options: &Options, now: Instant) -> usize {
        let is_recent = |it: &&Instant| now - **it <= options.journal_file_age;
        if self.is_written(options, now) { self.begun.iter().filter(is_recent).count() } else { 0 }
    }

    fn is_written(&self, options: &Options, now: Instant) -> bool {
        self.last_write_at.is_some_and(|it| now - it < options.tick)
    }
}

impl Commits {
    /// Whether the last group commit has given maintenance such a job.
    pub fn has_sealing_job(&self, catalog: &Catalog, allocator: &Allocator) -> bool {
        !self.sealing.unerased.is_empty()
            || self.sealing.last_write_at.is_some_and(|it| self.wants_draft(catalog, allocator, it))
    }

    pub fn next_sealing_job(
        &mut self,
        catalog: &mut Catalog,
        allocator: &Allocator,
        now: Instant,
    ) -> Option<Job> {
        let is_useless = |it: &mut Draft| it.id != self.next_file || allocator.is_tight();
        let useless = self.sealing.draft.take_if(is_useless);
        catalog.garbage.extend(useless.into_iter().flat_map(|it| Draft::names(it.id)));
        if let Some(end) = self.sealing.unerased.pop_front() {
            return Some(Job(Work::Erase(end), allocator.grant(Class::Live)));
        } else if !self.wants_draft(catalog, allocator, now) {
            return None;
        }
        // Its last quarter is still to come.
        let (head, age) = (catalog.head().byte / 3 * 4, now - self.opened_at);
        let size = self.open.next_size(head, age, Size::default(), &catalog.options);
        let (id, spares) = (self.next_file, self.take_spares(catalog, size));
        self.sealing.drafted = Some(id);
        Some(Job(Work::Draft { id, size, spares, made: None }, allocator.grant(Class::Background)))
    }

    pub fn finish_sealing_job(&mut self, job: Job, catalog: &mut Catalog) {
        if let Work::Draft { id, spares, made, .. } = job.0 {
            self.sealing.draft = made;
            if made.is_none() {
                catalog.garbage.extend(spares.into_iter().chain(Draft::names(id)));
            }
        }
    }

    /// Only a disk that is being written, and has outgrown its smallest files, gains by one.
    fn wants_draft(&self, catalog: &Catalog, allocator: &Allocator, now: Instant) -> bool {
        let (options, size) = (&catalog.options, self.open.size);
        let last_quarter = Size { journal: size.journal / 4, outline: size.outline / 4 };
        let is_ending = !self.open.fits(catalog.head().byte, last_quarter)
            || now - self.opened_at + TICKS_AHEAD * options.tick >= options.journal_file_age;
        is_ending
            && self.sealing.drafted < Some(self.next_file)
            && self.has_changes
            && self.sealing.is_written(options, now)
            && self.open.is_oversized(options)
            && !allocator.is_tight()
    }
}

impl Job {
    /// A lack of space is left for the journal to find.
    pub fn run(&mut self, folder: &Folder) -> io::Result<()> {
        let Self(work, grant) = self;
        match work {
            Work::Draft { id, size, spares, made } => {
                let new_bytes = if spares.is_empty() { size.total() } else { BLOCK };
                let make = || Draft::make(folder, *id, *size, spares);
                unless_full(
                    folder.reserve.spend(*grant, new_bytes, make).map(|it| *made = Some(it)),
                )
            }
            Work::Erase(end) => {
                OpenFile::seal(folder, *end).and_then(|()| folder.reserve.replenish(*grant))
            }
        }
    }
}
