//! A segment's index: where to begin reading, by offset or by time.
//!
//! # Invariant
//!
//! An index is only a hint, so it is never fsynced. Slot `n` names the frame that holds byte `n *
//! interval` of the segment, and slot 0 is not stored. A slot that is lost or corrupt makes a
//! search begin earlier, until the scrub writes it again.

use std::io;
use std::sync::Arc;

use bytes::{Buf, BufMut};
use hawser_model::{Offset, ReplicaId, Timestamp};

use super::{Cursor, Segment};
use crate::checksum::{SALTED_CHECKSUM_BYTES, Salt};
use crate::folder::Folder;
use crate::fs::{Access, File};
use crate::name::{FileId, Name};

const SLOT_BYTES: usize = 28;

fn slot_position(slot: u64) -> u64 {
    (slot - 1) * SLOT_BYTES as u64
}

/// Consecutive slots, being worked out from frames.
pub struct Slots {
    segment: FileId,
    salt: Salt,
    interval_bytes: u64,
    first: u64,
    next: u64,
    bytes: Vec<u8>,
}

impl Slots {
    /// For the frames from this position on.
    pub fn new(folder: &Folder, segment: FileId, position: u64) -> Self {
        let interval_bytes = folder.label.index_interval_bytes;
        let first = position.div_ceil(interval_bytes).max(1);
        let salt = folder.salt(segment);
        Self { segment, salt, interval_bytes, first, next: first, bytes: Vec::new() }
    }

    pub fn add(&mut self, frame: Cursor, end_position: u64) {
        while self.next * self.interval_bytes < end_position {
            let mut slot = [0; SLOT_BYTES];
            let mut fields = &mut slot[SALTED_CHECKSUM_BYTES..];
            fields.put_u64_le(frame.position);
            fields.put_u64_le(frame.offset.get());
            fields.put_i64_le(frame.greatest_time.get());
            self.salt.put_checksum(self.next, &mut slot);
            self.bytes.extend_from_slice(&slot);
            self.next += 1;
        }
    }

    pub fn write(&self, folder: &Folder, replica_id: ReplicaId) -> io::Result<()> {
        if self.bytes.is_empty() {
            return Ok(());
        }
        let name = Name::Index(replica_id, self.segment);
        let existing = folder.open(name, Access::Buffered)?;
        let file = existing.map_or_else(|| folder.create(name, Access::Buffered), Ok)?;
        file.write_at(slot_position(self.first), &self.bytes)
    }

    pub fn are_stored(&self, folder: &Folder, replica_id: ReplicaId) -> io::Result<bool> {
        if self.bytes.is_empty() {
            return Ok(true);
        }
        let mut stored = vec![0; self.bytes.len()];
        if let Some(file) = folder.open(Name::Index(replica_id, self.segment), Access::Buffered)? {
            file.read_at(slot_position(self.first), &mut stored)?;
        }
        Ok(stored == self.bytes)
    }
}

pub struct Index {
    file: Option<Arc<dyn File>>,
    salt: Salt,
    /// Slots from this one on are not consulted.
    limit: u64,
    pub is_corrupt: bool,
}

impl Index {
    pub fn open(folder: &Folder, replica_id: ReplicaId, segment: &Segment) -> io::Result<Self> {
        let limit = segment.bytes.div_ceil(folder.label.index_interval_bytes);
        let name = Name::Index(replica_id, segment.id);
        let file = if limit > 1 { folder.open(name, Access::Buffered)? } else { None };
        Ok(Self { file, salt: folder.salt(segment.id), limit, is_corrupt: false })
    }

    /// Finds the last intact slot that `may_skip_to` accepts. `None` means the segment's start. A
    /// repeated call looks only well before the previous answer, for when that led to a corrupt
    /// frame.
    pub fn search(&mut self, may_skip_to: impl Fn(&Cursor) -> bool) -> io::Result<Option<Cursor>> {
        let (mut low, mut high, mut found) = (0, self.limit, None);
        while low + 1 < high {
            let middle = low.midpoint(high);
            match self.slot(middle)?.filter(&may_skip_to) {
                Some(cursor) => (low, found) = (middle, Some(cursor)),
                None => high = middle,
            }
        }
        self.limit = low - low / 8;
        Ok(found)
    }

    fn slot(&mut self, slot: u64) -> io::Result<Option<Cursor>> {
        let mut bytes = [0; SLOT_BYTES];
        if let Some(file) = &self.file {
            file.read_at(slot_position(slot), &mut bytes)?;
        }
        let cursor = self.salt.verify(slot, &bytes).map(|mut fields| Cursor {
            position: fields.get_u64_le(),
            offset: Offset::new(fields.get_u64_le()),
            greatest_time: Timestamp::new(fields.get_i64_le()),
        });
        self.is_corrupt |= cursor.is_none();
        Ok(cursor)
    }
}
