//! The catalog's entry for one replica's log.
//!
//! # Invariant
//!
//! The `history` holds only committed batches, so it is never truncated. The uncommitted batches
//! run without a gap from `committed` to the end, and are in memory as well as in the journal. An
//! offset below `committed` is missing if no segment holds it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use hawser_model::{CompactionMarks, LeaderEpoch, Offset, PartitionId, ReplicaId, Timestamp};
use hawser_protocol::batch::{Batch, BatchHeader, PREFIX_BYTES, up_to_bytes};

use super::history::History;
use super::lost::Lost;
use super::pages::Pages;
use super::placing::may_reach;
use super::saved::Saved;
use super::transient::Transient;
use super::{Corruption, Site};
use crate::name::{FileId, JournalId, JournalPosition, Name};
use crate::policy::SegmentLimits;
use crate::record::LogEntry;
use crate::recovered::SeveredBatch;
use crate::segment::{Origin, Segment, Unsorted};
use crate::state_file::names;

/// A read goes through at most this many segments.
const MOST_SOURCES: usize = 64;

#[derive(Clone, Default)]
pub struct Log {
    pub partition: PartitionId,
    /// The log start offset.
    pub start: Offset,
    /// The high watermark, as far as the journal has recorded it.
    pub committed: Offset,
    /// The last leader epoch that the replica has adopted.
    pub adopted: Option<LeaderEpoch>,
    pub marks: CompactionMarks,
    /// The saved producer state.
    pub saved: Saved,
    pub pages: Pages,
    /// The segments, which hold the committed batches.
    pub history: History,
    pub uncommitted: VecDeque<Uncommitted>,
    /// Whether the next batch must begin a new segment, as when batches have been truncated since the last.
    pub(super) is_truncated: bool,
    /// The headers of committed batches that were found corrupt, by offset. The producer state can
    /// be rebuilt from headers alone, so it need not be lost with such a batch. All are kept, since
    /// one that is missing leaves doubt about every transaction that was open there.
    corrupt: BTreeMap<Offset, BatchHeader>,
    /// Needs no bound of its own: each place has split or removed an extent of the history.
    pub lost: Vec<Lost>,
}

/// A batch that is durable, but may yet be truncated.
#[derive(Clone)]
pub struct Uncommitted {
    pub header: BatchHeader,
    pub position: JournalPosition,
    pub frame_bytes: u64,
    /// Its size in Kafka's format. `None` if recovery has found its body corrupt.
    pub batch_bytes: Option<u64>,
    /// Whether it is the first batch after a truncation, and so must begin a new segment.
    pub follows_truncation: bool,
    /// Whether its frame directly follows that of the batch before it.
    pub continues_run: bool,
    /// `None` during recovery, and afterwards if it is corrupt.
    pub body: Transient<Option<Bytes>>,
}

hawser_format::schema! {
    struct Log {
        0 partition: PartitionId, 1 start: Offset, 2 committed: Offset,
        3 adopted: Option<LeaderEpoch>, 4 marks: CompactionMarks, 5 saved: Saved, 6 history: History,
        7 uncommitted: VecDeque<Uncommitted>, 8 is_truncated: bool,
        9 corrupt: BTreeMap<Offset, BatchHeader>, 13 pages: Pages [optional],
        14 lost: Vec<Lost> [optional],
    }
    struct Uncommitted {
        0 header: BatchHeader, 1 position: JournalPosition, 2 frame_bytes: u64,
        3 batch_bytes: Option<u64>, 4 follows_truncation: bool, 5 body: Transient<Option<Bytes>>,
        6 continues_run: bool [optional],
    }
}

/// What decides whether a committed batch begins a new segment, and the id that it would get.
pub struct NewSegments {
    pub limits: SegmentLimits,
    pub generation_files: u64,
    /// Recovery does not know the limits that ended a segment. So it continues none that has a
    /// file: that file may have been removed since, along with the segment as it really ended.
    pub is_replaying: bool,
    pub next_file: FileId,
}

/// A segment that committed batches are being added to, and the offset of the first of them.
type Growing = Option<(Offset, Segment)>;

/// Where to read a part of the log.
pub enum Source {
    /// The segment's extent reaches up to `end`.
    Segment { segment: Segment, end: Offset },
    /// Consecutive uncommitted batches.
    Memory(Vec<Batch>),
}

impl Log {
    pub fn new(partition: PartitionId) -> Self {
        Self { partition, ..Self::default() }
    }

    pub fn end(&self) -> Offset {
        self.uncommitted.back().map_or(self.committed, |last| last.header.end())
    }

    /// Whether the module's invariant holds, and the journal has the batches in order before `head`.
    pub(super) fn is_consistent(&self, head: JournalPosition) -> bool {
        let follow = |next, it: &Uncommitted| (it.header.base == next).then(|| it.header.end());
        let unsorted = self.history.segments().values().filter_map(|it| Some(it.unsorted?.last));
        let positions =
            unsorted.max().into_iter().chain(self.uncommitted.iter().map(|it| it.position));
        self.start <= self.committed
            && self.history.is_consistent(self.committed)
            && self.lost.iter().all(Lost::is_consistent)
            && self.uncommitted.iter().try_fold(self.committed, follow).is_some()
            && positions.chain([head]).is_sorted()
    }

    /// The uncommitted batches, up to the first that is corrupt.
    pub fn tail(&self) -> impl Iterator<Item = Batch> {
        self.uncommitted.iter().map_while(Uncommitted::batch)
    }

    /// The uncommitted batches from the first corrupt one on.
    pub fn severed(&self) -> impl Iterator<Item = SeveredBatch> {
        let bodies = self.uncommitted.iter().map(|it| (it.header, it.batch().map(|it| it.body)));
        bodies.skip_while(|it| it.1.is_some()).map(|(header, body)| SeveredBatch { header, body })
    }

    /// The oldest journal file that holds a batch since the last save.
    pub fn oldest_unsaved_file(&self) -> Option<JournalId> {
        let unsaved = self.history.extents(self.saved.at..self.committed);
        let committed = unsaved.filter_map(|(_, segment)| Some(segment.unsorted?.first));
        committed.chain(self.uncommitted.front().map(|it| it.position)).min().map(|it| it.file)
    }

    /// Every batch before this offset has been trimmed, forgotten or never held.
    pub fn first_needed(&self) -> Offset {
        let held = self.history.segments().values().map(|it| it.start);
        held.chain(self.lost.iter().map(|it| it.start)).fold(self.committed, Ord::min)
    }

    pub fn files(&self, replica_id: ReplicaId) -> impl Iterator<Item = Name> {
        let lost = self.lost.iter().filter_map(Lost::segment_file);
        let segments = self.history.segments().keys().copied().chain(lost);
        let segments = segments.map(move |id| Name::Segment(replica_id, id));
        let states = self.saved.file.into_iter().chain(self.pages.files());
        segments.chain(states.flat_map(move |file| names(replica_id, file.id)))
    }

    /// Hands over the files that the log has stopped referring to.
    pub(super) fn take_garbage(&mut self, replica_id: ReplicaId) -> impl Iterator<Item = Name> {
        if !self.history.released.0.is_empty() {
            let kept: BTreeSet<FileId> = self.lost.iter().filter_map(Lost::segment_file).collect();
            self.history.released.0.retain(|id| !kept.contains(id));
        }
        let segments =
            self.history.released.0.drain(..).map(move |id| Name::Segment(replica_id, id));
        segments.chain(self.saved.replaced.0.drain(..).flat_map(move |id| names(replica_id, id)))
    }

    /// Appends each batch, and commits the log up to the given number of offsets before that batch's end.
    pub(super) fn append_all(
        &mut self,
        batches: impl IntoIterator<Item = (Uncommitted, u64)>,
        new: &mut NewSegments,
    ) -> Result<(), String> {
        let (mut growing, mut result) = (None, Ok(()));
        for (mut batch, uncommitted) in batches {
            if batch.header.base != self.end() {
                result = Err(format!("does not follow offset {}: {:?}", self.end(), batch.header));
                break;
            }
            let committed = Offset::new(batch.header.end().get().saturating_sub(uncommitted));
            batch.follows_truncation = std::mem::take(&mut self.is_truncated);
            self.uncommitted.reserve_exact(usize::from(self.uncommitted.capacity() == 0));
            self.uncommitted.push_back(batch);
            self.commit_into(&mut growing, committed, new);
        }
        self.store(growing);
        result
    }

    pub(super) fn apply(
        &mut self,
        entry: LogEntry,
        body: Option<Bytes>,
        new: &mut NewSegments,
    ) -> Result<(), String> {
        let (committed, end) = (self.committed, self.end());
        match entry {
            LogEntry::Commit(offset) if offset <= end => {
                // This releases nothing, and is too frequent to go through every lost place.
                self.commit(offset, new);
                return Ok(());
            }
            LogEntry::Truncate(offset) | LogEntry::LostTail(offset) if offset >= committed => {
                while self.uncommitted.pop_back_if(|last| last.header.end() > offset).is_some() {
                    self.is_truncated = true;
                }
            }
            LogEntry::Adopt(epoch) => self.adopted = Some(epoch),
            LogEntry::SaveFull(at) if at <= end => {
                self.commit(at, new);
                self.saved.replace(at, body);
                if !new.is_replaying {
                    self.pages.give_up_lost();
                }
            }
            LogEntry::SavePage(number) => {
                self.saved.replaced.0.extend(self.pages.save(number, body));
            }
            LogEntry::SaveDelta(at) if at <= end => {
                self.commit(at, new);
                self.saved.add(at, body);
            }
            LogEntry::Skip(to) if to >= end => {
                self.commit(end, new);
                self.committed = to;
            }
            LogEntry::Trim(start) if start <= committed => self.start = self.start.max(start),
            LogEntry::Forget(before) if before <= committed => {
                self.history.cut(Offset::ZERO..before, |_| true);
                self.narrow_lost(|_, it| vec![it.start.max(before)..it.end]);
            }
            LogEntry::Mark(marks) => self.marks = marks,
            LogEntry::Stored(from, segment)
                if segment.end <= committed && self.history.may_store(from, &segment) =>
            {
                self.history.store(from, *segment)
            }
            _ => {
                return Err(format!(
                    "is out of place, committed to {committed} of {end}: {entry:?}"
                ));
            }
        }
        self.release_before(self.start);
        Ok(())
    }

    /// Moves the uncommitted batches before `offset` into segments. That changes only the catalog:
    /// their bytes stay in the journal, as the segment's unsorted part.
    fn commit(&mut self, offset: Offset, new: &mut NewSegments) {
        let mut growing = None;
        self.commit_into(&mut growing, offset, new);
        self.store(growing);
    }

    /// The history has the last segment as it was, until the caller [stores](Self::store) `growing`.
    fn commit_into(&mut self, growing: &mut Growing, offset: Offset, new: &mut NewSegments) {
        while let Some(batch) = self.uncommitted.pop_front_if(|it| it.header.end() <= offset) {
            let Uncommitted { header, position, .. } = batch;
            self.committed = header.end();
            let Some(batch_bytes) = batch.batch_bytes else {
                self.store(growing.take());
                self.note_corrupt(header);
                continue;
            };
            let takes_it = |it: &Segment| {
                it.origin == Origin::Append
                    && !batch.follows_truncation
                    && !(new.is_replaying && it.sorted.bytes > 0)
                    && may_reach(it, position.file, new.generation_files)
                    && new.limits.admit(it, &header, batch_bytes)
            };
            if growing.as_ref().is_none_or(|(_, segment)| !takes_it(segment)) {
                self.store(growing.take());
                let continued = self.history.ending_at(header.base).copied().filter(takes_it);
                *growing = continued.map(|segment| (header.base, segment));
            }
            let (_, segment) = growing.get_or_insert_with(|| {
                let id = new.next_file.take_even();
                (header.base, Segment::empty(id, Origin::Append, header.base))
            });
            segment.note(&header, batch_bytes);
            let unsorted = segment.unsorted.get_or_insert(Unsorted::between(position, position));
            unsorted.runs += u64::from(unsorted.runs == 0 || !batch.continues_run);
            (unsorted.last, unsorted.bytes) = (position, unsorted.bytes + batch.frame_bytes);
        }
    }

    fn store(&mut self, grown: Growing) {
        if let Some((from, segment)) = grown {
            self.history.store(from, segment);
        }
    }

    /// Releases the segments that end before this offset. Recovery replays from the saved producer
    /// state, so those beyond that are kept.
    pub fn release_before(&mut self, offset: Offset) {
        let offset = offset.min(self.saved.at);
        self.history.drop_before(offset);
        self.corrupt.retain(|_, header| header.end() > offset);
        self.narrow_lost(|log, it| log.missing(it.start.max(offset)..it.end));
    }

    /// Narrows each mark to the ranges that are still `needed` of it.
    pub fn narrow_lost(&mut self, needed: impl Fn(&Self, &Lost) -> Vec<Range<Offset>>) {
        for lost in std::mem::take(&mut self.lost) {
            let ranges = needed(self, &lost).into_iter().filter(|it| !it.is_empty());
            self.lost.extend(ranges.map(|Range { start, end }| Lost { start, end, ..lost }));
            let unused = lost.segment_file().filter(|id| !self.history.segments().contains_key(id));
            self.history.released.0.extend(unused);
        }
    }

    /// Clears the mark of a range that has been read at the place `lost` after all. `read` describes
    /// its batches as a new segment. False if that is no longer marked.
    pub fn restore(&mut self, lost: Lost, read: Segment) -> bool {
        let covers = |it: &Lost| it.start <= read.start && read.end <= it.end;
        if !self.lost.iter().any(|it| it.segment == lost.segment && covers(it)) {
            return false;
        }
        let segment = match lost.segment.unsorted {
            Some(span) => {
                Segment { unsorted: Some(Unsorted { bytes: read.batch_bytes, ..span }), ..read }
            }
            // The file may have grown since this mark. No fill may continue it, in case it did.
            None => {
                let marks = self.lost.iter().filter(|it| it.segment_file() == lost.segment_file());
                let longest = marks.map(|it| it.segment).max_by_key(|it| it.end);
                Segment { origin: Origin::Append, ..longest.expect("one of them covers the range") }
            }
        };
        self.history.restore(read.range(), segment);
        self.release_before(self.start);
        true
    }

    /// Returns the ranges that have become gaps.
    pub(super) fn lose(&mut self, corruption: Corruption) -> Vec<Range<Offset>> {
        let Corruption { site, offsets, header, .. } = corruption;
        // If the segment still has its batches at that site: itself, and the first offset lost.
        // Batches that have been sorted since the reader began are safe from the journal's damage.
        let affected = |segment: &Segment| match site {
            Site::Segment(id) => (segment.id == id).then_some((*segment, offsets.start)),
            Site::Journal(first, last) => (segment.unsorted?.overlaps(first, last))
                .then_some((*segment, offsets.start.max(segment.sorted.end))),
        };
        let hit =
            Vec::from_iter(self.history.extents(offsets.clone()).filter_map(|it| affected(it.1)));
        let mut lost = Vec::new();
        for (segment, from) in hit {
            for range in self.history.cut(from..offsets.end, |it| it.id == segment.id) {
                for place in Lost::at(site, range.clone(), segment) {
                    if !self.lost.last_mut().is_some_and(|last| last.absorb(place)) {
                        self.lost.push(place);
                    }
                }
                // Those were of batches that have been replaced, and perhaps compacted, since.
                self.corrupt.extract_if(range.clone(), |_, _| true).for_each(drop);
                lost.push(range);
            }
        }
        if let Some(header) = header
            && !lost.is_empty()
        {
            self.note_corrupt(header);
        }
        lost
    }

    pub fn note_corrupt(&mut self, header: BatchHeader) {
        self.corrupt.insert(header.base, header);
    }

    /// The headers of the corrupt batches that begin in the range, repaired since or not.
    pub fn corrupt_headers(&self, range: Range<Offset>) -> impl Iterator<Item = BatchHeader> {
        self.corrupt.range(range).map(|(_, &header)| header)
    }

    /// Whether this is the very batch that is marked as corrupt at its offsets.
    pub fn has_lost(&self, header: &BatchHeader) -> bool {
        self.corrupt.get(&header.base) == Some(header)
            && self.lost.iter().any(|it| it.start < header.end() && header.end() <= it.end)
    }

    /// The first offset at or after this one that is not missing.
    pub fn next_held(&self, offset: Offset) -> Offset {
        let next = self.history.extents(offset..self.committed).next();
        next.map_or(self.committed, |(extent, _)| extent.start).max(offset)
    }

    /// The gaps within the range: committed offsets from the log start on that the disk lacks.
    pub fn missing(&self, range: Range<Offset>) -> Vec<Range<Offset>> {
        let range = range.start.max(self.start)..range.end.min(self.committed);
        let (mut gaps, mut next) = (Vec::new(), range.start);
        for (extent, _) in self.history.extents(range.clone()) {
            if next < extent.start {
                gaps.push(next..extent.start);
            }
            next = extent.end;
        }
        if next < range.end {
            gaps.push(next..range.end);
        }
        gaps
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

    /// Where to read the front of a range, in order and up to the first gap. From memory it takes
    /// little more than `max_bytes`.
    pub fn sources(&self, range: Range<Offset>, max_bytes: u64) -> Vec<Source> {
        let (mut sources, mut next) = (Vec::new(), range.start);
        for (extent, &segment) in self.history.extents(range.clone()).take(MOST_SOURCES) {
            if extent.start > next {
                break;
            }
            sources.push(Source::Segment { segment, end: extent.end });
            next = extent.end;
        }
        if (self.committed..self.end().min(range.end)).contains(&next) {
            let tail = Vec::from_iter(self.tail().filter(|batch| batch.header.end() > next));
            sources.push(Source::Memory(up_to_bytes(tail.iter(), max_bytes as usize)));
        }
        sources
    }
}

impl Uncommitted {
    /// `body` is `None` if it is corrupt.
    pub fn new(
        header: BatchHeader,
        file: JournalId,
        frame: Range<u64>,
        body: Option<Bytes>,
    ) -> Self {
        let body = body.or_else(|| Some(Batch::marker_with(header)?.body));
        Self {
            header,
            position: file.at(frame.start),
            frame_bytes: frame.end - frame.start,
            batch_bytes: body.as_ref().map(|it| (PREFIX_BYTES + it.len()) as u64),
            follows_truncation: false,
            continues_run: false,
            body: Transient(body),
        }
    }

    /// A transaction marker can be made again from its header, so its body is never lost.
    fn batch(&self) -> Option<Batch> {
        let intact = self.body.0.clone().map(|body| Batch { header: self.header, body });
        intact.or_else(|| Batch::marker_with(self.header))
    }
}
