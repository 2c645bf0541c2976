//! Decides from a survey of the journal what is worth sorting. The first row that applies to a
//! [`Generation`] says why it is:
//!
//! | its scattered batches are sorted if | since |
//! |---|---|
//! | `sort_delay` is set | the operator wants all history sorted |
//! | the disk is short of space | whatever waste it has is needed |
//! | they fill under an eighth of its files, at full size unless those are still growing | that costs little, and a trickle would keep a file for each half minute |
//! | its waste is over half their size | a copy frees enough. It waits until it is [calm](super::calm), unless such waste has piled up |
//!
//! Apart from those, the batches of replicas that are [wanted sorted](Catalog::wanted_sorted_from) are.
//! *Settled* segments, whose runs are large, are left out: [holes](crate::maintenance::holes) free what lies
//! around them. They are sorted only if the disk is full, the holes leave much waste, or they keep too many
//! files.
//!
//! # Invariant
//!
//! While space is ample, a generation that has been sorted was a third waste, or was nearly empty.

use std::ops::RangeInclusive;

use super::calm::Calm;
use crate::catalog::{Catalog, Generation, Survey};
use crate::fs::BLOCK;
use crate::maintenance::Context;
use crate::name::JournalId;

/// Sorting is needed once the waste exceeds what the disk stores divided by this.
const WASTE_TOLERATED: u64 = 8;
/// The most bytes that are copied to free one, while space is ample.
const COPIED_PER_FREED_BYTE: u64 = 2;
/// Under one retention, this many generations may be expiring at once.
const EXPIRING_GENERATIONS: u64 = 2;
/// If the batches to copy are less than their files' size divided by this, a pass does not read
/// the files through first.
const SPARSE: u64 = 16;
/// Each file is in every checkpoint. So batches may keep this many for each that they would fill, and
/// settled ones the first number besides.
const SETTLED_FILES_TOLERATED: u64 = 64;
const FILES_PER_FULL_ONE: u64 = 8;
/// Sorting would take long to reach the waste in a generation of more files, so holes free that first.
const LONG_GENERATION_FILES: u64 = 64;

#[derive(Default)]
pub struct Review {
    pub for_space: Option<Goal>,
    pub for_readers: Option<Goal>,
    /// Where holes should erase the deleted batches among scattered ones.
    pub erasable: Vec<RangeInclusive<JournalId>>,
    /// The space of the sealed files that are to be sorted or freed.
    pub backlog_bytes: u64,
    /// The waste beyond what is tolerated.
    pub excess_bytes: u64,
    pub is_wasteful: bool,
    /// Whether it has more waste to free than half of the free space.
    pub is_pressed: bool,
    /// The bytes that a pass may write before it frees any.
    pub affordable_bytes: u64,
}

/// What is to be sorted, from one file up to and including another.
#[derive(Clone, Copy)]
pub struct Goal {
    pub from: JournalId,
    pub last: JournalId,
    pub scope: Scope,
    pub is_sparse: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Scope {
    /// The scattered batches of the replicas that are wanted sorted.
    Wanted,
    Scattered,
    All,
}

impl Goal {
    pub fn is_selective(&self) -> bool {
        self.scope == Scope::Wanted
    }

    fn of(generation: &Generation, scope: Scope) -> Option<Self> {
        let (from, bytes) = match scope {
            Scope::All => (generation.first, generation.live_bytes),
            _ => (generation.oldest_scattered?, generation.scattered_bytes),
        };
        let is_sparse = bytes < generation.bytes / SPARSE;
        Some(Self { from, last: generation.last, scope, is_sparse })
    }
}

impl Review {
    /// The files from `first_young` on have been sealed lately.
    pub fn of(survey: &Survey, calm: &Calm, first_young: JournalId, cx: &Context) -> Self {
        let (catalog, options) = (&*cx.catalog, &cx.catalog.options);
        let (free_bytes, is_full) = (cx.allocator.spare_bytes(), cx.allocator.is_full());
        let waste_bytes = survey.kept_bytes.saturating_sub(survey.sum(|it| it.live_bytes));
        let tolerated_bytes = tolerated_bytes(survey, cx);
        let is_wasteful = waste_bytes > tolerated_bytes;
        let is_short = is_full || is_wasteful && waste_bytes > free_bytes / 2;
        let sorts_all = is_full
            || survey.unpunched_bytes > tolerated_bytes
            || has_too_many_files(survey, catalog);
        let scope = if sorts_all { Scope::All } else { Scope::Scattered };

        let pays = |it: &Generation| COPIED_PER_FREED_BYTE * it.waste_bytes() > it.scattered_bytes;
        let expiring_bytes =
            EXPIRING_GENERATIONS * catalog.generation_files() * options.journal_file_bytes;
        let has_piled_up = survey.sum(|it| u64::from(pays(it)) * it.waste_bytes()) > expiring_bytes;
        let is_thin = |it: &Generation| {
            // When a load begins, all disks have small files that have yet to grow. That is no trickle.
            let may_grow = cx.commits.sealing.are_files_filling && it.last >= first_young;
            let room = if may_grow { it.bytes } else { it.files * options.journal_file_bytes };
            FILES_PER_FULL_ONE * it.scattered_bytes < room
        };
        let is_due = |it: &Generation| match it.oldest_scattered {
            _ if sorts_all && (is_full || it.scattered_bytes < it.live_bytes) => true,
            None => false,
            _ if options.sort_delay.is_some() || is_short => true,
            _ if calm.holds(it) => is_thin(it) || pays(it),
            _ => is_thin(it) && it.last >= first_young || pays(it) && has_piled_up,
        };
        let (due, kept): (Vec<_>, Vec<_>) = survey.generations.iter().partition(|it| is_due(it));
        let sealed = due.iter().copied().filter_map(|it| Some((it, Goal::of(it, scope)?)));
        let mut sealed = sealed.filter(|(_, goal)| goal.from < catalog.head().file);
        let chosen = match options.sort_delay.is_some() && !is_short {
            true => {
                sealed.next().map(|(it, goal)| (it, Goal { last: catalog.head().file, ..goal }))
            }
            // Of equals, this takes the oldest.
            false => sealed.min_by_key(|(it, _)| 16 * it.live_bytes / it.bytes.max(1)),
        };
        let long = chosen.map(|it| it.0).filter(|it| is_short && it.files > LONG_GENERATION_FILES);
        let for_readers = survey.oldest_wanted.filter(|_| options.sort_delay.is_none());
        Self {
            for_space: chosen.map(|it| it.1),
            for_readers: for_readers.map(|from| wanted_goal(from, survey, catalog)),
            erasable: (kept.into_iter().filter(|it| calm.holds(it)).chain(long))
                .map(Generation::range)
                .collect(),
            backlog_bytes: survey.leaving_bytes
                + due.iter().map(|it| it.backlog_bytes).sum::<u64>(),
            excess_bytes: waste_bytes.saturating_sub(tolerated_bytes),
            is_wasteful,
            is_pressed: is_wasteful && chosen.is_some() && waste_bytes > free_bytes / 2,
            affordable_bytes: free_bytes.saturating_sub(options.journal_file_bytes) / 2,
        }
    }
}

fn tolerated_bytes(survey: &Survey, cx: &Context) -> u64 {
    // Each new file takes whole blocks, so sorting many tiny segments may cost space.
    let worthwhile_bytes =
        (survey.segments_without_file * BLOCK).min(survey.kept_bytes / WASTE_TOLERATED);
    if cx.allocator.is_full() {
        return worthwhile_bytes;
    }
    let usual_bytes = (survey.stored_bytes / WASTE_TOLERATED).min(cx.allocator.spare_bytes() / 2);
    usual_bytes.max(worthwhile_bytes) + cx.catalog.options.journal_file_bytes
}

fn has_too_many_files(survey: &Survey, catalog: &Catalog) -> bool {
    let settled_bytes = survey.sum(|it| it.live_bytes - it.scattered_bytes);
    let per_full_one = FILES_PER_FULL_ONE * settled_bytes / catalog.options.journal_file_bytes;
    survey.settled_files > SETTLED_FILES_TOLERATED + per_full_one
}

fn wanted_goal(from: JournalId, survey: &Survey, catalog: &Catalog) -> Goal {
    let file_bytes: u64 = catalog.contents.sealed.range(from..).map(|it| it.1).sum();
    let is_sparse = survey.wanted_bytes < file_bytes / SPARSE;
    Goal { from, last: catalog.head().file, scope: Scope::Wanted, is_sparse }
}
