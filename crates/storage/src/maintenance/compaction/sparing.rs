//! A *sparing* pass of compaction, for a disk that is short of space. It takes one segment at a time,
//! and first sifts it in a trial that writes nothing. It copies the segment only if that removes
//! something and the rest fits. The old file is freed before the next segment is tried, unless
//! that would gain too little to be worth a group commit.
//!
//! # Invariant
//!
//! A sparing pass never draws on the emergency file, and leaves free what that file lacks and what
//! the journal may reserve at once. It stops before its own records have used up what the journal
//! has reserved. A pass that leaves out a segment for lack of space counts as
//! abandoned, so no tombstone or marker is purged while that segment may hold what it cancels.

use std::io;
use std::ops::Range;

use hawser_model::{Offset, ReplicaId};
use hawser_protocol::batch::Batch;

use super::sieve::OpenTransactions;
use crate::catalog::Catalog;
use crate::emergency;
use crate::folder::Folder;
use crate::frame::MOST_HEADER_BYTES;
use crate::journal::BLOCK;
use crate::name::Name;
use crate::record::Record;
use crate::segment::Segment;

/// A group commit takes a block or two of the journal. So copies are recorded together, until they
/// are this many or free this many blocks.
const WORTH_A_COMMIT: u64 = 32;

#[derive(Default)]
pub struct Sparing {
    /// What is being tried or copied: one segment's extent, as far as the pass reaches.
    pub extent: Range<Offset>,
    /// `None` while the extent is being copied.
    pub trial: Option<Trial>,
    pub has_left_out: bool,
    /// The finished copies that have yet to be recorded.
    pub copies: Vec<Segment>,
    /// The size of what those leave out.
    pub gained_bytes: u64,
}

/// What copying an extent would do.
#[derive(Default)]
pub struct Trial {
    /// The sieve's state at the extent's start, from which a copy begins again.
    pub open: OpenTransactions,
    pub removes_any: bool,
    pub removed_bytes: u64,
    needed_bytes: u64,
    /// What a sparing pass could have written when the trial last had a turn.
    pub spare_bytes: u64,
}

/// The space that a sparing pass must leave to others.
#[derive(Clone, Copy)]
pub struct Margin {
    journal_bytes: u64,
    emergency_bytes: u64,
}

impl Sparing {
    pub fn is_worth_recording(&self) -> bool {
        self.copies.len() as u64 >= WORTH_A_COMMIT || self.gained_bytes >= WORTH_A_COMMIT * BLOCK
    }

    pub fn take_records(&mut self, replica_id: ReplicaId) -> Vec<Record> {
        self.gained_bytes = 0;
        self.copies.drain(..).map(|copy| Record::stored(replica_id, copy.start, copy)).collect()
    }
}

impl Trial {
    pub fn new(open: OpenTransactions) -> Self {
        Self { open, ..Self::default() }
    }

    pub fn note(&mut self, batch: &Batch, kept: Option<&Batch>) {
        self.removes_any |= kept != Some(batch);
        self.removed_bytes += batch.size().saturating_sub(kept.map_or(0, Batch::size)) as u64;
        self.needed_bytes += kept.map_or(0, most_file_bytes);
    }

    pub fn fits(&self) -> bool {
        self.needed_bytes <= self.spare_bytes
    }
}

impl Margin {
    pub fn of(catalog: &Catalog) -> Self {
        // The reserve is twice a journal file, and the journal reserves up to half of one.
        let journal_bytes = catalog.options.reserve_bytes / 4;
        let emergency_bytes = emergency::whole_bytes(catalog, catalog.head().byte);
        Self { journal_bytes, emergency_bytes }
    }

    /// How much may be added to a file now, which takes whole blocks.
    pub fn spare_bytes(self, folder: &Folder) -> io::Result<u64> {
        let lacking_bytes = self.emergency_bytes.saturating_sub(folder.size(Name::Emergency)?);
        Ok(folder.fs.space()?.free_bytes.saturating_sub(self.journal_bytes + lacking_bytes + BLOCK))
    }

    /// Fails unless the batches fit. Others may have taken the space that a trial found.
    pub fn admit(self, folder: &Folder, batches: &[Batch]) -> io::Result<()> {
        match batches.iter().map(most_file_bytes).sum::<u64>() <= self.spare_bytes(folder)? {
            true => Ok(()),
            false => Err(io::ErrorKind::StorageFull.into()),
        }
    }
}

fn most_file_bytes(batch: &Batch) -> u64 {
    (MOST_HEADER_BYTES + batch.body.len()) as u64
}
