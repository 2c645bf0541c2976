//! Fills: stores backfilled chunks straight into segments' files, a piece at a time.
//!
//! # Invariant
//!
//! A fill begins only once all that was submitted before it has been applied, the record of the
//! previous fill included. Its batches are durable before the journal records them, and the catalog
//! learns of them only from the journal. A full disk stores only
//! chunks of compacted topics, since a replica compacts nothing after its first gap.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use hawser_model::{CompactionMarks, Offset, ReplicaId};
use hawser_protocol::batch::{Batch, up_to_bytes};
use hawser_protocol::peer::backfill::Chunk;

use super::context::Context;
use crate::command::Completion;
use crate::commits::{Request, Serial};
use crate::files::Files;
use crate::name::FileId;
use crate::pacer::Cost;
use crate::policy::SegmentLimits;
use crate::record::{LogEntry, Record};
use crate::reserve::Grant;
use crate::segment::{Origin, Segment};
use crate::segment_file;

/// Twice as many as a read goes through, so a chunk needs more only if the topic's limits have been
/// lowered since it was written. They are then widened, since each segment costs a file and an fsync.
const MOST_SEGMENTS_PER_GAP: usize = 128;

#[derive(Default)]
pub struct Fills {
    waiting: VecDeque<Fill>,
    /// The request that records the last fill.
    last_recorded: Serial,
}

struct Fill {
    replica_id: ReplicaId,
    chunk: Chunk,
    /// Set if the chunk replaces what the log has: the marks of the log that results.
    marks: Option<CompactionMarks>,
    /// The fill begins once the journal has applied this request.
    after: Serial,
    is_cancelled: bool,
    /// `None` until the fill has begun.
    parts: Option<Vec<Part>>,
}

/// A gap within the chunk or a stretch of one, and the segment that takes it.
struct Part {
    range: Range<Offset>,
    segment: Segment,
    unwritten: VecDeque<Batch>,
}

pub struct Job {
    replica_id: ReplicaId,
    part: usize,
    segment: Segment,
    batches: Vec<Batch>,
}

impl Fill {
    fn is_refused(&self, cx: &Context) -> bool {
        let continues = |part: &Part| part.segment.start < part.range.start;
        cx.allocator.is_full()
            && (self.parts.iter().flatten().any(continues)
                || cx.catalog.policy(self.replica_id).compaction.is_none()
                || cx.commits.is_nearly_out_of_space(cx.catalog)
                || cx.commits.is_out_of_space())
    }
}

impl Fills {
    pub fn add(
        &mut self,
        replica_id: ReplicaId,
        chunk: Chunk,
        marks: Option<CompactionMarks>,
        after: Serial,
    ) {
        self.waiting.push_back(Fill {
            replica_id,
            chunk,
            marks,
            after,
            is_cancelled: false,
            parts: None,
        });
    }

    /// Keeps the replica's fills from storing anything, because it is about to lose its records.
    pub fn cancel(&mut self, replica_id: ReplicaId) {
        self.waiting.iter_mut().for_each(|fill| fill.is_cancelled |= fill.replica_id == replica_id);
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn has_work(&self, cx: &Context) -> bool {
        let is_ready = |fill: &Fill| cx.commits.has_applied(fill.after.max(self.last_recorded));
        self.waiting.front().is_some_and(|fill| fill.is_refused(cx) || is_ready(fill))
    }

    /// Whether the first fill's bytes cost less than its fsync. The broker makes chunks that small
    /// only where it has slowed backfill down itself, or has been told to. Holding them back too
    /// would charge for little but operations, and could make a repair crawl.
    pub fn is_small(&self) -> bool {
        let bytes = self.waiting.front().map_or(u64::MAX, |fill| fill.chunk.size() as u64);
        bytes < Cost::FSYNC_BYTES
    }

    /// `None` if the first fill has been finished without further I/O.
    pub fn next_job(&mut self, cx: &mut Context) -> Option<Job> {
        let fill = self.waiting.front_mut()?;
        let is_refused = fill.is_refused(cx);
        if !is_refused && !fill.is_cancelled {
            let (replica_id, chunk, replaces) =
                (fill.replica_id, &fill.chunk, fill.marks.is_some());
            let parts = fill.parts.get_or_insert_with(|| plan(replica_id, chunk, replaces, cx));
            if let Some(part) = parts.iter().position(|part| !part.unwritten.is_empty()) {
                let bytes = cx.catalog.options.fill_piece_bytes(cx.piece_bytes);
                let batches = up_to_bytes(parts[part].unwritten.iter(), bytes as usize);
                return Some(Job { replica_id, part, segment: parts[part].segment, batches });
            }
        }
        self.end_first(!is_refused, cx);
        None
    }

    pub fn finish(&mut self, job: Job, had_space: bool, cx: &mut Context) {
        let parts = self.waiting.front_mut().and_then(|fill| fill.parts.as_mut());
        let parts = parts.expect("a job is of the first fill, which has begun");
        parts[job.part].segment = job.segment;
        parts[job.part].unwritten.drain(..job.batches.len());
        if !had_space || parts.iter().all(|part| part.unwritten.is_empty()) {
            self.end_first(had_space, cx);
        }
    }

    /// Ends the first fill: submits the record of what it has stored, or else discards its files.
    fn end_first(&mut self, has_space: bool, cx: &mut Context) {
        let Some(Fill { replica_id, chunk, marks, is_cancelled, parts, .. }) =
            self.waiting.pop_front()
        else {
            return;
        };
        let mut records = Vec::new();
        for Part { range, segment, .. } in parts.into_iter().flatten() {
            if has_space && !is_cancelled {
                records.push(Record::stored(replica_id, range.start, segment.ending_at(range.end)));
                continue;
            }
            cx.catalog.growing.clear();
            let log = cx.catalog.logs().get(&replica_id);
            if log.is_none_or(|log| !log.history.segments().contains_key(&segment.id)) {
                cx.catalog.garbage.push(segment.name(replica_id));
            }
        }
        let marks = marks.filter(|_| !records.is_empty());
        records.extend(marks.map(|it| Record::of_replica(replica_id, LogEntry::Mark(it))));
        let answer = Completion::Filled { replica_id, range: chunk.range, stored: has_space };
        if has_space {
            cx.commits.submit(Request::internal(records, Some(answer)));
            self.last_recorded = cx.commits.submitted();
        } else {
            cx.out.push(answer);
        }
    }
}

/// Finds the gaps that the chunk covers, and chooses the segments for each.
fn plan(replica_id: ReplicaId, chunk: &Chunk, replaces: bool, cx: &mut Context) -> Vec<Part> {
    let (policy, crowd) = (cx.catalog.policy(replica_id), cx.catalog.crowd_around(replica_id));
    let gaps = cx.catalog.logs().get(&replica_id).map(|log| match replaces {
        true => vec![chunk.range.clone()],
        false => log.missing(chunk.range.clone()),
    });
    let mut parts = Vec::new();
    for gap in gaps.into_iter().flatten() {
        let (log, options) = (&cx.catalog.logs()[&replica_id], &cx.catalog.options);
        let is_within = |it: &&Batch| it.header.end() > gap.start && it.header.base < gap.end;
        let mut batches = VecDeque::from_iter(chunk.batches.iter().filter(is_within).cloned());
        let mut continued = log.history.ending_at(gap.start).copied().filter(|segment| {
            let limits = policy.limits(options, crowd);
            let is_admitted =
                |first: &Batch| limits.admit(segment, &first.header, first.size() as u64);
            // A full disk may be compacting what lies before the gap.
            segment.origin == Origin::Fill
                && !cx.allocator.is_full()
                && batches.front().is_none_or(is_admitted)
        });
        let mut counts = Vec::new();
        for limits in policy.ever_wider_limits(options, crowd) {
            counts = split(continued, &batches, limits);
            if counts.len() <= MOST_SEGMENTS_PER_GAP {
                break;
            }
        }
        cx.catalog.growing.extend(continued.map(|segment| segment.name(replica_id)));
        let mut start = gap.start;
        for count in counts {
            let unwritten = batches.drain(..count).collect();
            let end = batches.front().map_or(gap.end, |next| next.header.base);
            let new = Segment::empty(cx.catalog.new_stored_file_id(), Origin::Fill, start);
            let segment = continued.take().unwrap_or(new);
            parts.push(Part { range: start..end, segment, unwritten });
            start = end;
        }
    }
    parts
}

/// How many of the batches each segment takes. There is at least one segment.
fn split(
    continued: Option<Segment>,
    batches: &VecDeque<Batch>,
    limits: SegmentLimits,
) -> Vec<usize> {
    let empty = Segment::empty(FileId::default(), Origin::Fill, Offset::ZERO);
    let (mut segment, mut count, mut counts) = (continued.unwrap_or(empty), 0, Vec::new());
    for batch in batches {
        if count > 0 && !limits.admit(&segment, &batch.header, batch.size() as u64) {
            counts.push(count);
            (segment, count) = (empty, 0);
        }
        segment.note(&batch.header, batch.size() as u64);
        count += 1;
    }
    counts.push(count);
    counts
}

impl Job {
    pub fn run(&mut self, files: &Files, grant: Grant) -> io::Result<Cost> {
        let Self { replica_id, segment, batches, .. } = self;
        let before = segment.sorted.bytes;
        segment.sorted = segment_file::append(&files.folder, grant, *replica_id, segment, batches)?;
        batches.iter().for_each(|batch| segment.note(&batch.header, batch.size() as u64));
        Ok(Cost::of_write(segment.sorted.bytes - before))
    }
}
