//! A *sparing* pass of compaction, for a disk that is short of space. It takes one segment at a time,
//! and first sifts it in a trial that writes nothing. It copies the segment only if that removes
//! something and the rest fits. The old file is freed before the next segment is tried, unless
//! that would gain too little to be worth a group commit.
//!
//! # Invariant
//!
//! The reserve holds the space to copy any one segment, so one is left out only while other work or
//! another program has that. Such a pass counts as
//! abandoned, so no tombstone or marker is purged while that segment may hold what it cancels.

use std::ops::Range;

use hawser_model::{Offset, ReplicaId};
use hawser_protocol::batch::Batch;

use super::sieve::OpenTransactions;
use crate::fs::BLOCK;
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
    /// About what the copy would take. A frame's header is as large as the Kafka header it replaces.
    pub needed_bytes: u64,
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
        self.needed_bytes += kept.map_or(0, Batch::size) as u64;
    }
}
