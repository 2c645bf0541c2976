//! Lets a replica whose appends are large bypass the journal, so that they are written only once.
//!
//! Its batches go straight into a segment, which is fsynced, and the group commit then holds only
//! their headers and positions. That costs an fsync for each such replica, so it pays only while
//! appends stay large. Each switch between journal and bypass begins a new segment, so a replica is
//! slow to switch.
//!
//! # Invariant
//!
//! The journal records when a segment stops receiving batches, and until then the catalog keeps its
//! file. A segment that may hold truncated batches stops at once, so a segment is never shortened
//! or overwritten. Each write ends on a block boundary, so the next one does not touch a block that
//! holds acknowledged data.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use hawser_model::ReplicaId;
use hawser_protocol::batch::Batch;

use crate::fs::{Access, File, is_full};
use crate::name::FileId;
use crate::record::{Entry, LogEntry, Placement, Record};
use crate::segment::{Encoder, Origin, Segment};
use crate::shared::Shared;

/// An append counts for one part in this many of its replica's usual size.
const SMOOTHING: u64 = 8;
/// A replica returns to the journal when its usual append is this many times too small.
const HYSTERESIS: u64 = 4;
const MOST_OPEN_FILES: usize = 256;

#[derive(Default)]
pub struct Bypass {
    /// Only the replicas that have lately had a large append.
    replicas: BTreeMap<ReplicaId, Watched>,
    unsynced: BTreeMap<FileId, Arc<dyn File>>,
    has_created: bool,
    pub unsynced_bytes: u64,
    encoder: Encoder,
}

#[derive(Default)]
struct Watched {
    usual_bytes: u64,
    skips_journal: bool,
    /// With all that has been written to it, committed or not.
    segment: Option<Segment>,
}

impl Bypass {
    /// Writes what should skip the journal, and returns the records for the group commit. They must
    /// not be journaled before [`Self::sync`].
    pub fn divert(
        &mut self,
        shared: &Shared,
        records: Vec<Record>,
        is_open: bool,
    ) -> io::Result<Vec<Record>> {
        let threshold = shared.options.skip_journal_bytes;
        let bytes: usize = records.iter().map(|record| record.payload().len()).sum();
        if self.replicas.is_empty() && (bytes as u64) < threshold {
            return Ok(records);
        }
        let mut out = Vec::with_capacity(records.len());
        for run in
            records.chunk_by(|a, b| batch_owner(a).is_some() && batch_owner(a) == batch_owner(b))
        {
            let mut placed = 0;
            match batch_owner(&run[0]) {
                Some(replica_id) if self.weigh(replica_id, run, threshold, &mut out) && is_open => {
                    placed = self.place(shared, replica_id, run, &mut out)?;
                }
                Some(_) => {}
                None => self.notice(&run[0].entry, &mut out),
            }
            if placed < run.len()
                && let Some(replica_id) = batch_owner(&run[0])
            {
                self.leave(replica_id, &mut out);
            }
            out.extend_from_slice(&run[placed..]);
        }
        Ok(out)
    }

    pub fn sync(&mut self, shared: &Shared) -> io::Result<()> {
        self.unsynced_bytes = 0;
        let files = Vec::from_iter(std::mem::take(&mut self.unsynced).into_values());
        shared.folder.fs.sync_together(&files)?;
        if std::mem::take(&mut self.has_created) {
            shared.folder.fs.sync_folder()?;
        }
        Ok(())
    }

    /// Frees the buffers, which may have grown under load.
    pub fn release_buffers(&mut self) {
        self.encoder = Encoder::default();
    }

    /// Whether this append should skip the journal.
    fn weigh(
        &mut self,
        replica_id: ReplicaId,
        run: &[Record],
        threshold: u64,
        out: &mut Vec<Record>,
    ) -> bool {
        let bytes = run.iter().map(|record| record.payload().len() as u64).sum::<u64>();
        if bytes < threshold && !self.replicas.contains_key(&replica_id) {
            return false;
        }
        let watched = self.replicas.entry(replica_id).or_default();
        // One huge append among small ones is not a trend.
        let counted = bytes.min(threshold.saturating_mul(HYSTERESIS));
        watched.usual_bytes =
            watched.usual_bytes - watched.usual_bytes / SMOOTHING + counted / SMOOTHING;
        watched.skips_journal |= watched.usual_bytes >= threshold;
        if bytes < threshold && watched.usual_bytes < threshold / HYSTERESIS {
            self.leave(replica_id, out);
            self.replicas.remove(&replica_id);
            return false;
        }
        watched.skips_journal
    }

    /// Stops using a segment that this entry makes impossible to continue, or that should become
    /// deletable.
    fn notice(&mut self, entry: &Entry, out: &mut Vec<Record>) {
        let (replica_id, spoiled_before) = match *entry {
            Entry::Create(replica_id, _) | Entry::Delete(replica_id) => {
                self.replicas.remove(&replica_id);
                return;
            }
            Entry::Log(replica_id, LogEntry::Truncate(_) | LogEntry::Skip(_)) => {
                return self.leave(replica_id, out);
            }
            Entry::Log(replica_id, LogEntry::Trim(before) | LogEntry::Forget(before)) => {
                (replica_id, before)
            }
            Entry::Mark(replica_id, marks) => (replica_id, marks.goal),
            _ => return,
        };
        if self.segment(replica_id).is_some_and(|segment| segment.start < spoiled_before) {
            self.leave(replica_id, out);
        }
    }

    fn segment(&self, replica_id: ReplicaId) -> Option<Segment> {
        self.replicas.get(&replica_id)?.segment
    }

    fn leave(&mut self, replica_id: ReplicaId, out: &mut Vec<Record>) {
        let left = self.replicas.get_mut(&replica_id).and_then(|watched| watched.segment.take());
        out.extend(left.map(|_| Record::bare(Entry::Log(replica_id, LogEntry::Leave))));
    }

    /// Returns how many of the batches it wrote, which is fewer than all if the disk is full.
    fn place(
        &mut self,
        shared: &Shared,
        replica_id: ReplicaId,
        run: &[Record],
        out: &mut Vec<Record>,
    ) -> io::Result<usize> {
        let batches: Vec<Batch> = run.iter().filter_map(batch_of).collect();
        let limits = shared.policy(replica_id).limits(&shared.options);
        let mut placed = 0;
        while placed < batches.len() {
            let count =
                limits.count_admitted(self.segment(replica_id).as_ref(), &batches[placed..]);
            if count == 0 {
                self.leave(replica_id, out);
                continue;
            }
            match self.write(shared, replica_id, &batches[placed..placed + count], out) {
                Ok(true) => placed += count,
                Err(error) if !is_full(&error) => return Err(error),
                Ok(false) | Err(_) => break,
            }
        }
        Ok(placed)
    }

    /// False if the segment's file is gone.
    fn write(
        &mut self,
        shared: &Shared,
        replica_id: ReplicaId,
        batches: &[Batch],
        out: &mut Vec<Record>,
    ) -> io::Result<bool> {
        let folder = &shared.folder;
        let fresh = || {
            Segment::empty(folder.new_journaled_file_id(), Origin::Bypass, batches[0].header.base)
        };
        let segment = self.segment(replica_id).unwrap_or_else(fresh);
        let Some(file) = self.open(shared, replica_id, &segment)? else { return Ok(false) };
        let grown = self.encoder.append(folder, replica_id, segment, &*file, batches);
        if grown.is_err() && segment.bytes == 0 {
            shared.catalog.lock().garbage.extend(segment.names(replica_id));
        }
        let grown = grown?;
        file.release(segment.bytes..grown.bytes);
        self.unsynced_bytes += grown.bytes - segment.bytes;
        self.replicas.entry(replica_id).or_default().segment = Some(grown);
        for (batch, frame) in batches.iter().zip(self.encoder.frames()) {
            let (start, end, batch_bytes) = (frame.start, frame.end, batch.size() as u64);
            let placement = Placement { segment: segment.id, start, end, batch_bytes };
            let entry = Entry::Log(replica_id, LogEntry::Placed(batch.header, placement));
            out.push(Record::with(entry, batch.body.clone()));
        }
        Ok(true)
    }

    fn open(
        &mut self,
        shared: &Shared,
        replica_id: ReplicaId,
        segment: &Segment,
    ) -> io::Result<Option<Arc<dyn File>>> {
        if let Some(file) = self.unsynced.get(&segment.id) {
            return Ok(Some(file.clone()));
        }
        if self.unsynced.len() >= MOST_OPEN_FILES {
            self.sync(shared)?;
        }
        let access = if shared.options.skip_page_cache { Access::Direct } else { Access::Buffered };
        self.has_created |= segment.bytes == 0;
        let file = match segment.bytes {
            0 => Some(shared.folder.create(segment.name(replica_id), access)?),
            _ => shared.folder.open(segment.name(replica_id), access)?,
        };
        self.unsynced.extend(file.clone().map(|file| (segment.id, file)));
        Ok(file)
    }
}

fn batch_owner(record: &Record) -> Option<ReplicaId> {
    if let Entry::Log(replica_id, LogEntry::Batch(_)) = record.entry {
        Some(replica_id)
    } else {
        None
    }
}

fn batch_of(record: &Record) -> Option<Batch> {
    let Entry::Log(_, LogEntry::Batch(header)) = record.entry else { return None };
    Some(Batch { header, body: record.payload.clone()? })
}
