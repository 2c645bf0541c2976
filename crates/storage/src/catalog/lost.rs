//! The marks of damage: where a replica's unreadable batches lie, since a sector or a file may come back.
//!
//! # Invariant
//!
//! A mark covers only offsets that have been missing ever since they were found corrupt there. So
//! its batches are exactly those that the log would have without the damage. Its file is kept.

use std::ops::Range;

use hawser_model::Offset;

use super::Site;
use crate::name::{FileId, JournalId};
use crate::segment::{Segment, Unsorted};

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Lost {
    pub start: Offset,
    pub end: Offset,
    /// As it was when the batches were lost. It has an unsorted part only if they lay there, and
    /// that part is then within one journal file.
    pub segment: Segment,
}

hawser_format::schema! {
    struct Lost { 0 start: Offset, 1 end: Offset, 2 segment: Segment }
}

impl Lost {
    /// One place for each file that may have had the batches.
    pub fn at(site: Site, offsets: Range<Offset>, segment: Segment) -> impl Iterator<Item = Self> {
        let segments = match (site, segment.unsorted) {
            (Site::Segment(_), _) => {
                vec![Segment { unsorted: None, ..segment.ending_at(segment.sorted.end) }]
            }
            (Site::Journal(first, last), Some(all)) => {
                let within = |file: JournalId| {
                    let (first, last) =
                        (all.first.max(file.at(0)), all.last.min(file.at(u64::MAX)));
                    Segment { unsorted: Some(Unsorted::between(first, last)), ..segment }
                };
                let files = first.max(all.first).file.0..=last.min(all.last).file.0;
                files.map(JournalId).map(within).collect()
            }
            (Site::Journal(..), None) => Vec::new(),
        };
        let place = move |segment: Segment| Self {
            start: offsets.start,
            end: offsets.end.min(segment.end),
            segment,
        };
        segments.into_iter().map(place).filter(Self::is_consistent)
    }

    pub fn is_consistent(&self) -> bool {
        self.start < self.end && self.end <= self.segment.end && self.segment.is_consistent()
    }

    pub fn segment_file(&self) -> Option<FileId> {
        self.segment.unsorted.is_none().then_some(self.segment.id)
    }

    pub fn journal_file(&self) -> Option<JournalId> {
        self.segment.unsorted.map(|it| it.first.file)
    }

    /// Takes in the batches that follow these in the same file. False for any others.
    pub fn absorb(&mut self, next: Self) -> bool {
        let place = |it: &Self| (it.segment.id, it.journal_file());
        let follows = self.end == next.start && place(self) == place(&next);
        let covers = next.segment.unsorted.is_none() || next.segment.sorted.end <= self.start;
        if follows && covers {
            *self = Self { start: self.start, ..next };
        }
        follows && covers
    }
}
