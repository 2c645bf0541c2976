//! The catalog's entry for one replica's log.
//!
//! # Invariant
//!
//! The `history` holds only committed batches, so it is never truncated. A batch is first
//! `uncommitted`, then `unwritten` unless it bypassed the journal, and then in the `history`. The
//! uncommitted batches run without a gap from `committed` to the end. An offset below `committed`
//! is missing if neither a segment nor memory holds it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use hawser_model::{CompactionMarks, LeaderEpoch, Offset, PartitionId, Timestamp};
use hawser_protocol::batch::{Batch, BatchHeader};
use serde::{Deserialize, Serialize};

use super::Saved;
use super::history::History;
use super::uncommitted::{Body, Uncommitted};
use crate::journal::JournalLocation;
use crate::name::{FileId, Name};
use crate::record::{HistoryVersion, LogEntry, ReplicaInstance};
use crate::segment::{Origin, Segment};

/// Keeps the checkpoint small when much of a disk is corrupt.
const MOST_CORRUPT_HEADERS: usize = 1000;

#[derive(Serialize, Deserialize)]
pub struct Log {
    pub instance: ReplicaInstance,
    pub partition: PartitionId,
    pub start: Offset,
    pub committed: Offset,
    pub adopted: Option<LeaderEpoch>,
    pub marks: CompactionMarks,
    /// The disk's position when the compaction marks were last set, or a [`LogEntry::Forget`] was
    /// applied.
    pub marked_at: u64,
    pub saved: Saved,
    pub history: History,
    /// The headers of committed batches that were found corrupt, by offset. The producer state can
    /// be rebuilt from headers alone, so it need not be lost with such a batch.
    corrupt: BTreeMap<Offset, BatchHeader>,
    #[serde(skip)]
    unwritten: VecDeque<Batch>,
    #[serde(skip)]
    unwritten_bytes: u64,
    #[serde(skip)]
    uncommitted: VecDeque<Uncommitted>,
    /// The segment that receives this replica's batches while they bypass the journal.
    #[serde(skip)]
    pub placing: Option<FileId>,
}

/// Where to read from some offset on.
pub enum Location {
    /// The segment's extent reaches up to `end`.
    Segment { segment: Segment, end: Offset },
    /// Consecutive batches.
    Memory(Vec<Batch>),
}

impl Log {
    pub fn new(instance: ReplicaInstance, partition: PartitionId) -> Self {
        Self {
            instance,
            partition,
            start: Offset::ZERO,
            committed: Offset::ZERO,
            adopted: None,
            marks: CompactionMarks::default(),
            marked_at: instance.since,
            saved: Saved::default(),
            history: History::default(),
            corrupt: BTreeMap::new(),
            unwritten: VecDeque::new(),
            unwritten_bytes: 0,
            uncommitted: VecDeque::new(),
            placing: None,
        }
    }

    pub fn history_version(&self) -> HistoryVersion {
        HistoryVersion { instance: self.instance, since: self.marked_at }
    }

    pub fn end(&self) -> Offset {
        self.uncommitted.back().map_or(self.committed, |last| last.header.end())
    }

    /// The size in bytes of the committed batches.
    pub fn bytes(&self) -> u64 {
        self.history.bytes() + self.unwritten_bytes
    }

    /// The bytes that are in memory only because they have not been flushed to a file yet.
    pub fn backlog_bytes(&self) -> u64 {
        self.unwritten_bytes + if self.saved.is_large() { self.saved.unwritten_bytes } else { 0 }
    }

    pub fn unwritten(&self) -> &VecDeque<Batch> {
        &self.unwritten
    }

    /// The uncommitted batches, up to the first that is corrupt.
    pub fn uncommitted(&self) -> impl Iterator<Item = Batch> {
        self.uncommitted_from(0)
    }

    fn uncommitted_from(&self, index: usize) -> impl Iterator<Item = Batch> {
        let batches = self.uncommitted.range(index..);
        batches.map_while(Uncommitted::batch)
    }

    pub fn uncommitted_entries(&self) -> impl Iterator<Item = &Uncommitted> {
        self.uncommitted.iter()
    }

    pub fn push_uncommitted(&mut self, batch: Uncommitted) {
        self.uncommitted.push_back(batch);
    }

    pub fn push_unwritten(&mut self, batch: Batch) {
        self.unwritten_bytes += batch.size() as u64;
        self.unwritten.push_back(batch);
    }

    pub fn uncommitted_mut(&mut self) -> impl Iterator<Item = &mut Uncommitted> {
        self.uncommitted.iter_mut()
    }

    pub fn files(&self) -> impl Iterator<Item = Name> {
        let replica_id = self.instance.replica_id;
        let segments = self.history.segments().values().flat_map(move |it| it.names(replica_id));
        segments.chain(self.saved.file.map(|file| Name::State(replica_id, file.id)))
    }

    pub fn apply(
        &mut self,
        entry: LogEntry,
        payload: Option<Bytes>,
        location: Option<JournalLocation>,
    ) -> Result<(), String> {
        let (committed, end) = (self.committed, self.end());
        match entry {
            LogEntry::Batch(header) if header.base == end => {
                let body = match payload {
                    Some(_) => Body::Journaled(payload, location),
                    None => Body::Journaled(Batch::marker_with(header).map(|it| it.body), None),
                };
                self.uncommitted.push_back(Uncommitted { header, body });
            }
            LogEntry::Placed(header, placement) if header.base == end => {
                self.history.expect(Segment::empty(placement.segment, Origin::Bypass, header.base));
                self.placing = Some(placement.segment);
                let body = Body::Placed(placement, payload.filter(|body| !body.is_empty()));
                self.uncommitted.push_back(Uncommitted { header, body });
            }
            LogEntry::Leave => self.placing = None,
            LogEntry::Commit(offset) if offset <= end => self.commit(offset),
            LogEntry::Truncate(offset) if offset >= committed => self.cut_tail(offset),
            LogEntry::Adopt(epoch) => self.adopted = Some(epoch),
            LogEntry::SaveFull(at) if at <= end => {
                self.commit(at);
                self.saved.replace(at, payload);
            }
            LogEntry::SaveDelta(at) if at <= end => {
                self.commit(at);
                self.saved.add(at, payload);
            }
            LogEntry::Skip(to) if to >= end => {
                self.commit(end);
                self.committed = to;
            }
            LogEntry::Forget(before) if before <= committed => {
                self.drop_unwritten_before(before);
                self.history.cut(Offset::ZERO..before, |_| true);
            }
            LogEntry::Trim(start) if start <= committed => self.start = self.start.max(start),
            _ => {
                return Err(format!(
                    "is out of place, committed to {committed} of {end}: {entry:?}"
                ));
            }
        }
        Ok(())
    }

    fn commit(&mut self, offset: Offset) {
        while let Some(next) = self.uncommitted.pop_front_if(|it| it.header.end() <= offset) {
            let Uncommitted { header, body } = next;
            self.committed = header.end();
            match body {
                Body::Placed(placement, _) => {
                    let mut segment = self.history.segments()[&placement.segment];
                    segment.note(&header, placement.batch_bytes, placement.end);
                    self.history.store(segment, header.base..header.end());
                }
                Body::Journaled(Some(body), _) => self.push_unwritten(Batch { header, body }),
                Body::Journaled(None, _) => self.note_corrupt(header),
            }
        }
    }

    pub fn note_corrupt(&mut self, header: BatchHeader) {
        if self.corrupt.len() < MOST_CORRUPT_HEADERS {
            self.corrupt.insert(header.base, header);
        }
    }

    /// The headers of the corrupt batches that begin in the range, repaired since or not.
    pub fn corrupt_headers(&self, range: Range<Offset>) -> impl Iterator<Item = BatchHeader> {
        self.corrupt.range(range).map(|(_, &header)| header)
    }

    /// The first offset at or after this one that is not missing, or else `committed`.
    pub fn next_held(&self, offset: Offset) -> Offset {
        let stored = self.history.extents(offset..self.committed).next().map(|it| it.0.start);
        let mut unwritten = self.unwritten.iter().map(|it| it.header);
        let unwritten = unwritten.find(|it| it.end() > offset).map(|it| it.base);
        stored.into_iter().chain(unwritten).fold(self.committed, Offset::min).max(offset)
    }

    pub fn cut_tail(&mut self, end: Offset) {
        while self.uncommitted.pop_back_if(|last| last.header.end() > end).is_some() {}
    }

    /// Records that a segment holds the range, and drops those batches from memory.
    pub fn store(&mut self, segment: Segment, range: Range<Offset>) {
        let first = self.unwritten.partition_point(|it| it.header.base < range.start);
        let after = self.unwritten.partition_point(|it| it.header.end() <= range.end);
        for batch in self.unwritten.drain(first..after.max(first)) {
            self.unwritten_bytes -= batch.size() as u64;
        }
        if self.unwritten.is_empty() {
            self.unwritten = VecDeque::new();
        }
        self.history.store(segment, range);
    }

    /// The first offset that must be kept. Recovery replays from the saved producer state, so this
    /// may be before the log start offset.
    pub fn retained_from(&self) -> Offset {
        self.start.min(self.saved.at)
    }

    /// Drops everything before `retained_from`. Returns the files that are no longer needed, except
    /// for the `growing` ones.
    pub fn release(&mut self, retained_from: Offset, growing: &[FileId]) -> Vec<Name> {
        let replica_id = self.instance.replica_id;
        self.drop_unwritten_before(retained_from);
        self.corrupt.retain(|_, header| header.end() > retained_from);
        let placed = self.uncommitted.iter().filter_map(|it| Some(it.placement()?.segment));
        let growing: Vec<_> = placed.chain(self.placing).chain(growing.iter().copied()).collect();
        let segments = self.history.release(retained_from, &growing).into_iter();
        let states = self.saved.replaced.drain(..).map(|file| Name::State(replica_id, file));
        segments.flat_map(|segment| segment.names(replica_id)).chain(states).collect()
    }

    fn drop_unwritten_before(&mut self, end: Offset) {
        while let Some(first) = self.unwritten.pop_front_if(|it| it.header.end() <= end) {
            self.unwritten_bytes -= first.size() as u64;
        }
    }

    /// The gaps within the range: committed offsets from the log start on that the disk lacks.
    pub fn missing(&self, range: Range<Offset>) -> Vec<Range<Offset>> {
        let range = range.start.max(self.start)..range.end.min(self.committed);
        let mut held: Vec<_> = self.history.extents(range.clone()).map(|it| it.0).collect();
        let in_memory = self.unwritten.iter().map(|it| it.header.base..it.header.end());
        held.extend(in_memory.take_while(|batch| batch.start < range.end));
        held.sort_by_key(|part| part.start);
        held.push(range.end..range.end);
        let mut missing = Vec::new();
        let mut next = range.start;
        for part in held {
            if part.start > next {
                missing.push(next..part.start);
            }
            next = next.max(part.end);
        }
        missing
    }

    /// Splits the range into parts, each with an upper bound on its records' timestamps.
    pub fn time_bounds(&self, range: Range<Offset>) -> Vec<(Range<Offset>, Timestamp)> {
        const UNKNOWN: Timestamp = Timestamp::new(i64::MAX);
        let mut parts = Vec::new();
        let mut next = range.start;
        for (extent, segment) in self.history.extents(range.clone()) {
            parts.push((next..extent.start, UNKNOWN));
            parts.push((next.max(extent.start)..extent.end.min(range.end), segment.greatest_time));
            next = extent.end;
        }
        parts.push((next..range.end, UNKNOWN));
        parts.retain(|(part, _)| !part.is_empty());
        parts
    }

    /// Where to read `offset`, or `None` if it is missing. From memory it returns little more than
    /// `max_bytes`.
    pub fn locate(&self, offset: Offset, max_bytes: u64) -> Option<Location> {
        if let Some((extent, &segment)) = self.history.extents(offset..offset + 1).next() {
            return Some(Location::Segment { segment, end: extent.end });
        }
        let unwritten = self.unwritten.partition_point(|it| it.header.end() <= offset);
        let uncommitted = self.uncommitted.partition_point(|it| it.header.end() <= offset);
        let mut batches = Vec::new();
        let (mut next, mut bytes) = (offset, 0);
        let in_memory = self.unwritten.range(unwritten..).cloned();
        for batch in in_memory.chain(self.uncommitted_from(uncommitted)) {
            if batch.header.base > next || bytes > max_bytes {
                break;
            }
            next = batch.header.end();
            bytes += batch.size() as u64;
            batches.push(batch);
        }
        (!batches.is_empty()).then_some(Location::Memory(batches))
    }
}
