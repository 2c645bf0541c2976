//! Sorting: copies deferred batches out of the journal into ordinary segments, which replace their
//! pointers.
//!
//! # Invariant
//!
//! The new segment is fsynced, and then replaces the old one through the journal, but only if the
//! old one still holds the whole range and no other internal write is pending that could change
//! that. So sorting never brings back records that compaction removed or that were discarded as
//! stale.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use hawser_model::{Offset, ReplicaId};

use crate::catalog::{GenerationUsage, Log};
use crate::fs::{Access, File};
use crate::name::FileId;
use crate::policy::SegmentLimits;
use crate::record::{Entry, HistoryVersion, Record};
use crate::segment::{Encoder, Origin, Segment};
use crate::shared::{Purpose, Shared};
use crate::walk::Walk;

const BYTES_PER_TURN: u64 = 1 << 20;
/// A segment this small between two segments of pointers is copied too, so that the number of
/// segments stays low.
const ABSORBED_BYTES: u64 = 16 << 20;

pub struct Sorter {
    /// Segments of pointers. The next is last.
    queue: Vec<(ReplicaId, FileId)>,
    job: Option<Job>,
    /// Segments with lower ids are not continued, since their indexes may have entries for writes
    /// that a crash lost.
    first_file: FileId,
    pub sorted_bytes: u64,
}

/// The sorting of one extent.
struct Job {
    history_version: HistoryVersion,
    source: FileId,
    range: Range<Offset>,
    /// As it was before this job.
    target: Segment,
    grown: Segment,
    file: Option<Arc<dyn File>>,
    next: Offset,
}

impl Sorter {
    pub fn new(first_file: FileId) -> Self {
        Self { queue: Vec::new(), job: None, first_file, sorted_bytes: 0 }
    }

    /// Says what to sort once the present job is done.
    pub fn aim_at(&mut self, generation_usage: Option<&GenerationUsage>) {
        self.queue =
            generation_usage.iter().flat_map(|it| it.segments.iter().rev().copied()).collect();
    }

    pub fn work(&mut self, shared: &Shared, encoder: &mut Encoder) -> io::Result<bool> {
        if shared.inbox.lock().unapplied_internal_writes > 0 {
            return Ok(false);
        }
        let Some(mut job) = self.job.take().or_else(|| self.plan(shared)) else { return Ok(false) };
        let before = job.grown.bytes;
        let goes_on = job.advance(shared, encoder);
        self.sorted_bytes += job.grown.bytes - before;
        match goes_on {
            Ok(true) if job.is_copied() => job.hand_over(shared),
            Ok(true) => self.job = Some(job),
            Ok(false) | Err(_) => job.discard(shared),
        }
        goes_on.map(|_| true)
    }

    fn plan(&mut self, shared: &Shared) -> Option<Job> {
        loop {
            let &(replica_id, id) = self.queue.last()?;
            let limits = shared.policy(replica_id).limits(&shared.options);
            let catalog = shared.catalog.lock();
            let log = catalog.logs().get(&replica_id);
            if let Some(job) = log.and_then(|log| self.job_in(shared, log, id, limits)) {
                return Some(job);
            }
            self.queue.pop();
        }
    }

    fn job_in(&self, shared: &Shared, log: &Log, id: FileId, limits: SegmentLimits) -> Option<Job> {
        let (range, source) = next_extent(log, id)?;
        let continued = log.history.ending_at(range.start).copied().filter(|segment| {
            segment.origin == Origin::Sorted
                && segment.id > self.first_file
                && segment.start >= log.start.max(log.marks.clean)
                && limits.allow_joining(segment, &source)
        });
        let target = continued.unwrap_or_else(|| {
            Segment::empty(shared.folder.new_journaled_file_id(), Origin::Sorted, range.start)
        });
        let (history_version, source, next) = (log.history_version(), source.id, range.start);
        Some(Job { history_version, source, range, target, grown: target, file: None, next })
    }
}

/// The first extent that is left of a segment, or else a small one that lies between it and a
/// sorted segment.
fn next_extent(log: &Log, id: FileId) -> Option<(Range<Offset>, Segment)> {
    let history = &log.history;
    let whole = history.segments().get(&id)?.range();
    let own = history.extents(whole).find(|(_, owner)| owner.id == id)?;
    let is_absorbed = |(extent, segment): &(Range<Offset>, &Segment)| {
        segment.origin == Origin::Journal
            && segment.bytes < ABSORBED_BYTES
            && extent.end == own.0.start
            && history.ending_at(extent.start).is_some_and(|it| it.origin == Origin::Sorted)
    };
    let earlier = history.extents(Offset::ZERO..own.0.start).next_back().filter(is_absorbed);
    let (range, segment) = earlier.unwrap_or(own);
    Some((range, *segment))
}

impl Job {
    fn replica_id(&self) -> ReplicaId {
        self.history_version.instance.replica_id
    }

    fn is_copied(&self) -> bool {
        self.next >= self.range.end
    }

    /// Copies a few batches, and fsyncs after the last. Returns false if the job must be discarded.
    fn advance(&mut self, shared: &Shared, encoder: &mut Encoder) -> io::Result<bool> {
        if !self.is_current(shared) {
            return Ok(false);
        }
        let Some(file) = self.open(shared)? else { return Ok(false) };
        let mut walk = Walk::new(shared, self.replica_id(), self.next..self.range.end);
        (walk.includes_trimmed, walk.max_bytes) = (true, BYTES_PER_TURN);
        let (batches, walked) = walk.collect()?;
        let grown =
            encoder.append(&shared.folder, self.replica_id(), self.grown, &*file, &batches)?;
        file.release(self.grown.bytes..grown.bytes);
        (self.grown, self.next) = (grown, walk.range.start);
        if self.is_copied() {
            file.sync()?;
        }
        if self.is_copied() && self.is_fresh() {
            shared.folder.fs.sync_folder()?;
        }
        Ok(walked.is_ok())
    }

    fn is_fresh(&self) -> bool {
        self.target.bytes == 0
    }

    fn is_current(&self, shared: &Shared) -> bool {
        let catalog = shared.catalog.lock();
        catalog.logs().get(&self.replica_id()).is_some_and(|log| {
            let owner = log.history.extents(self.range.clone()).next();
            log.history_version() == self.history_version
                && owner.is_some_and(|(extent, it)| it.id == self.source && extent == self.range)
                && (self.is_fresh()
                    || log.history.ending_at(self.range.start) == Some(&self.target))
        })
    }

    /// `None` if the segment to be continued is gone.
    fn open(&mut self, shared: &Shared) -> io::Result<Option<Arc<dyn File>>> {
        let (folder, name) = (&shared.folder, self.target.name(self.replica_id()));
        if self.file.is_none() && self.is_fresh() {
            self.file = Some(folder.create(name, Access::Buffered)?);
        } else if self.file.is_none() {
            self.file = folder.open(name, Access::Buffered)?;
        }
        if self.file.is_none() {
            shared.report_corruption(self.replica_id(), self.target.id, self.target.range().into());
        }
        Ok(self.file.clone())
    }

    fn hand_over(self, shared: &Shared) {
        let segment = Segment { end: self.range.end, ..self.grown };
        shared.inbox.lock().growing = vec![segment.id];
        let entry = Entry::Rewritten(self.history_version, segment, self.range);
        shared.write_internal(vec![Record::bare(entry)], Purpose::Sorting);
    }

    fn discard(self, shared: &Shared) {
        if self.is_fresh() {
            shared.catalog.lock().garbage.extend(self.target.names(self.replica_id()));
        }
    }
}
