//! The journal's files. Decides which to use and when another is needed, and does no I/O.
//!
//! # Invariant
//!
//! A file is spare only if neither checkpoint needs a group commit in it.

use std::collections::VecDeque;

use super::{FILE_OVERHEAD_BYTES, JournalFile};
use crate::Options;

/// The journal at its largest has about this many files.
const FILES_WHEN_GROWN: u64 = 16;

#[derive(Default)]
pub struct Pool {
    /// In the order of their use. The last is being written.
    chain: VecDeque<JournalFile>,
    spare: Vec<JournalFile>,
    /// The size of a group commit that is waiting for a file.
    wanted_bytes: Option<u64>,
    /// All that has been journaled since the checkpoint that the disk was opened from.
    pub written_bytes: u64,
}

impl Pool {
    pub fn new(chain: Vec<JournalFile>, spare: Vec<JournalFile>, written_bytes: u64) -> Self {
        Self { chain: chain.into(), spare, wanted_bytes: None, written_bytes }
    }

    /// Takes a spare file for a group commit of this size. If there is none, the size is remembered
    /// so that maintenance creates one.
    pub fn offer(&mut self, group_commit_bytes: u64) -> Option<JournalFile> {
        let largest = self.spare.iter().copied().max_by_key(|file| file.bytes);
        let file = largest.filter(|file| file.bytes >= group_commit_bytes + FILE_OVERHEAD_BYTES);
        self.wanted_bytes = file.is_none().then_some(group_commit_bytes);
        self.spare.retain(|spare| Some(*spare) != file);
        self.chain.extend(file);
        file
    }

    /// Takes back the file last offered, which could not be linked to the chain.
    pub fn take_back(&mut self) {
        self.spare.extend(self.chain.pop_back());
    }

    pub fn add(&mut self, file: JournalFile) {
        self.spare.push(file);
        self.wanted_bytes = None;
    }

    /// Recovery no longer needs the files before this one.
    pub fn shorten_chain(&mut self, oldest_needed: JournalFile) {
        while self.chain.pop_front_if(|file| *file != oldest_needed).is_some() {}
    }

    /// Whether writes wait for a file that a checkpoint would free.
    pub fn awaits_checkpoint(&self) -> bool {
        self.wanted_bytes.is_some() && self.chain.len() > 1
    }

    /// Whether writes wait for a file, and no checkpoint would free one.
    pub fn awaits_growth(&self) -> bool {
        self.wanted_bytes.is_some() && self.chain.len() == 1
    }

    /// The size of the file to create next, if one should be. The journal doubles while it is
    /// small, and outgrows its limit only for a single group commit that is larger than that.
    pub fn growth(&self, options: &Options) -> Option<u64> {
        let least = options.least_journal_file_bytes();
        let usual = self.bytes().min(options.journal_bytes / FILES_WHEN_GROWN).max(least);
        let size = usual.max(self.wanted_bytes.unwrap_or(0) + FILE_OVERHEAD_BYTES);
        let spare_bytes: u64 = self.spare.iter().map(|file| file.bytes).sum();
        let is_short = self.wanted_bytes.is_some() || spare_bytes < usual / 2;
        let fits = self.bytes() + size <= options.journal_bytes;
        (is_short && fits || self.awaits_growth()).then_some(size)
    }

    /// Gives up the smallest spare file, if the journal has outgrown its limit.
    pub fn shed(&mut self, options: &Options) -> Option<JournalFile> {
        self.spare.sort_by_key(|file| file.bytes);
        let is_over = self.bytes() > options.journal_bytes && self.spare.len() > 1;
        is_over.then(|| self.spare.remove(0))
    }

    pub fn files(&self) -> impl Iterator<Item = &JournalFile> {
        self.chain.iter().chain(&self.spare)
    }

    fn bytes(&self) -> u64 {
        self.files().map(|file| file.bytes).sum()
    }
}
