//! The sizes of a journal file and its outline, and of what is written to them.

use std::ops::Add;
use std::time::Duration;

use super::{BLOCK, outline};
use crate::frame::MOST_HEADER_BYTES;
use crate::options::Options;
use crate::record::{Entry, Record};

const HEADER: u64 = MOST_HEADER_BYTES as u64;
/// The most that a group commit takes beyond its records, in either file: its header, an
/// [`Entry::Writes`] or an [`Entry::Continue`], the header of its padding, and the outline's own framing.
const OVERHEAD: u64 = 2 * HEADER;
/// A file has room for this many times what its predecessor took. The reserve grows with it, and all disks
/// allocate both at about the same time after a load has begun, so the steps are small.
const GROWTH: u64 = 2;
/// The same for as much as the least file holds, which costs little. And for all of it if that took less than
/// a tick, since writes would soon wait for the checkpoints of so many files.
const STEEP_GROWTH: u64 = 4;

/// Bytes in a journal file, and in its outline.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Size {
    pub journal: u64,
    pub outline: u64,
}

impl Size {
    /// What a new file has used.
    pub(super) const BEGUN: Self = Self { journal: BLOCK, outline: 0 };
    /// What is kept for the group commit that names the next file, and for the end marks after it.
    pub(super) const SEALING: Self = Self { journal: 2 * BLOCK, outline: OVERHEAD + HEADER };

    /// An upper bound on what these records add to a group commit.
    pub fn of(records: &[Record]) -> Self {
        records.iter().fold(Self::default(), |sum, record| {
            let journal = HEADER + record.body().len() as u64;
            let is_batch = matches!(record.entry, Entry::Appended(..));
            let outline = if is_batch { HEADER + outline::PIECE_HEADER_BYTES } else { journal };
            sum + Self { journal, outline }
        })
    }

    /// The size of the files of a new, an idle or a full disk.
    pub fn least(options: &Options) -> Self {
        let journal = (options.journal_file_bytes / 2).min(1 << 20);
        Self { journal, outline: (journal / 4).max(4 * BLOCK) }.holding(Self::default())
    }

    pub fn total(self) -> u64 {
        self.journal + self.outline
    }

    /// This size in whole blocks, and large enough that a new file can take such a request.
    pub fn holding(self, request: Self) -> Self {
        let needed = Self::BEGUN.needed_for(request);
        Self {
            journal: self.journal.max(needed.journal).next_multiple_of(BLOCK),
            outline: self.outline.max(needed.outline).next_multiple_of(BLOCK),
        }
    }

    /// The size that files need which have used this much, to take the request and then be sealed.
    pub(super) fn needed_for(self, request: Self) -> Self {
        let journal = (request.journal + OVERHEAD).next_multiple_of(BLOCK);
        self + Self { journal, outline: request.outline + OVERHEAD } + Self::SEALING
    }

    /// The size for the successors of files which have used this much at this age.
    pub(super) fn successor(self, age: Duration, options: &Options) -> Self {
        let least = Self::least(options);
        let steep = if age < options.tick { self.journal } else { self.journal.min(least.journal) };
        let journal = (GROWTH * self.journal).max(STEEP_GROWTH * steep);
        let journal = journal.min(options.journal_file_bytes).max(least.journal);
        let sixteenths = (2 * 16 * self.outline).div_ceil(self.journal).clamp(1, 16);
        Self { journal, outline: (journal / 16 * sixteenths).max(least.outline) }
    }
}

impl Add for Size {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { journal: self.journal + other.journal, outline: self.outline + other.outline }
    }
}
