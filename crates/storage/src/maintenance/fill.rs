//! Fills: stores backfilled chunks straight into segments' files. The chunks that wait together are
//! stored as a *group*, with one fsync for each file and one for the folder.
//!
//! # Invariant
//!
//! A fill begins only once all that was submitted before it has been applied, and so has the record
//! of any earlier fill that it overlaps or adjoins. Its batches are durable before the journal records
//! them, and the catalog learns of them only from the journal. A full disk stores only
//! chunks of compacted topics, since a replica compacts nothing after its first gap.

mod writer;

use std::collections::VecDeque;
use std::io;
use std::mem::take;
use std::ops::Range;

use hawser_model::{CompactionMarks, Offset, ReplicaId};
use hawser_protocol::batch::Batch;
use hawser_protocol::peer::backfill::Chunk;

use self::writer::Writer;
use super::context::Context;
use crate::command::{Completion, Priority};
use crate::commits::{Request, Serial};
use crate::files::Files;
use crate::name::{FileId, Name};
use crate::pacer::Cost;
use crate::policy::SegmentLimits;
use crate::record::{LogEntry, Record};
use crate::reserve::Grant;
use crate::segment::{Origin, Segment};

/// Twice as many as a read goes through, so a chunk needs more only if the topic's limits have been
/// lowered since it was written. They are then widened, since each segment costs a file and an fsync.
const MOST_SEGMENTS_PER_GAP: usize = 128;
/// A group takes no more chunks once it has this many times the least that a job writes. It is a
/// third of what the broker has in flight, so the next group arrives while this one is stored.
const PIECES_PER_GROUP: u64 = 16;
const FILLS_PER_GROUP: usize = 64;

#[derive(Default)]
pub struct Fills {
    waiting: VecDeque<Fill>,
    /// The fills that have begun.
    group: Vec<Fill>,
    /// Writes the group's files. A job takes it while it runs.
    writer: Writer,
    /// The fills whose records have been submitted, and may not have been applied.
    unrecorded: Vec<(Serial, ReplicaId, Range<Offset>)>,
}

struct Fill {
    replica_id: ReplicaId,
    /// The ranges of its chunks, each of which begins where the one before ends.
    chunks: Vec<Range<Offset>>,
    /// Handed to the writer when the fill begins.
    batches: Vec<Batch>,
    bytes: u64,
    /// Set if the chunk replaces what the log has: the marks of the log that results.
    marks: Option<CompactionMarks>,
    priority: Priority,
    /// The fill begins once the journal has applied this request.
    after: Serial,
    is_cancelled: bool,
    parts: Vec<Part>,
}

/// A gap within the fill or a stretch of one, and the segment that takes it, as that was before.
struct Part {
    range: Range<Offset>,
    segment: Segment,
}

pub struct Job {
    writer: Writer,
    piece_bytes: u64,
}

impl Fill {
    fn range(&self) -> Range<Offset> {
        self.chunks[0].start..self.chunks[self.chunks.len() - 1].end
    }

    fn touches(&self, replica_id: ReplicaId, other: &Range<Offset>) -> bool {
        let own = self.range();
        self.replica_id == replica_id && own.start <= other.end && other.start <= own.end
    }

    fn is_continued_by(&self, next: &Self) -> bool {
        let is_plain = |it: &Self| it.marks.is_none() && !it.is_cancelled;
        (self.replica_id, self.range().end) == (next.replica_id, next.range().start)
            && is_plain(self)
            && is_plain(next)
    }

    fn names(&self) -> impl Iterator<Item = Name> {
        self.parts.iter().map(|part| part.segment.name(self.replica_id))
    }

    fn is_refused(&self, cx: &Context) -> bool {
        let continues = |part: &Part| part.segment.start < part.range.start;
        cx.allocator.is_full()
            && (self.parts.iter().any(continues)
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
        priority: Priority,
        after: Serial,
    ) {
        self.waiting.push_back(Fill {
            replica_id,
            bytes: chunk.size() as u64,
            chunks: vec![chunk.range],
            batches: chunk.batches,
            marks,
            priority,
            after,
            is_cancelled: false,
            parts: Vec::new(),
        });
    }

    /// Keeps the replica's fills from storing anything, because it is about to lose its records.
    pub fn cancel(&mut self, replica_id: ReplicaId) {
        let all = self.waiting.iter_mut().chain(&mut self.group);
        all.for_each(|fill| fill.is_cancelled |= fill.replica_id == replica_id);
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.group.is_empty()
    }

    /// That of the most urgent fill, which waits for those before it.
    pub fn priority(&self) -> Priority {
        self.group
            .iter()
            .chain(&self.waiting)
            .map(|fill| fill.priority)
            .min()
            .unwrap_or(Priority::Bulk)
    }

    pub fn has_work(&self, cx: &Context) -> bool {
        !self.group.is_empty()
            || self.waiting.front().is_some_and(|it| it.is_refused(cx) || self.may_begin(it, cx))
    }

    fn may_begin(&self, fill: &Fill, cx: &Context) -> bool {
        let mut unrecorded = self.unrecorded.iter().filter(|it| !cx.commits.has_applied(it.0));
        cx.commits.has_applied(fill.after)
            && !unrecorded.any(|(_, replica_id, range)| fill.touches(*replica_id, range))
            && !self.group.iter().any(|it| fill.touches(it.replica_id, &it.range()))
    }

    /// Whether the next group's bytes cost less than an fsync. Unless the device lacks operations,
    /// holding it back would gain nothing, and could make a repair crawl.
    pub fn is_small(&self) -> bool {
        let next = self.waiting.front().filter(|_| self.group.is_empty());
        self.group.iter().chain(next).all(|fill| fill.bytes < Cost::FSYNC_BYTES)
    }

    /// `None` if fills have been finished without further I/O.
    pub fn next_job(&mut self, cx: &mut Context) -> Option<Job> {
        if self.group.is_empty() {
            self.begin_group(cx);
        }
        self.give_up(cx, |fill, cx| fill.is_cancelled || fill.is_refused(cx));
        self.record_if_written(cx);
        let piece_bytes = cx.catalog.options.fill_piece_bytes(cx.piece_bytes);
        (!self.group.is_empty()).then(|| Job { writer: take(&mut self.writer), piece_bytes })
    }

    pub fn finish(&mut self, job: Job, had_space: bool, cx: &mut Context) {
        self.writer = job.writer;
        let unfitting = self.writer.current().filter(|_| !had_space);
        let is_unfitting = |fill: &mut Fill| fill.names().any(|it| Some(it) == unfitting);
        for fill in Vec::from_iter(self.group.extract_if(.., is_unfitting)) {
            self.discard(fill, false, cx);
        }
        self.give_up(cx, |fill, _| fill.is_cancelled);
        self.record_if_written(cx);
    }

    /// Takes fills in their order. Only one that continues another goes ahead of its turn.
    fn begin_group(&mut self, cx: &mut Context) {
        self.unrecorded.retain(|it| !cx.commits.has_applied(it.0));
        let mut room = PIECES_PER_GROUP * cx.catalog.options.fill_bytes;
        while room > 0
            && self.group.len() < FILLS_PER_GROUP
            && self.waiting.front().is_some_and(|it| it.is_refused(cx) || self.may_begin(it, cx))
            && let Some(mut fill) = self.waiting.pop_front()
        {
            if fill.is_cancelled || fill.is_refused(cx) {
                let is_stored = !fill.is_refused(cx);
                self.discard(fill, is_stored, cx);
                continue;
            }
            while fill.bytes < room
                && let Some(at) = self.waiting.iter().position(|it| fill.is_continued_by(it))
                && self.may_begin(&self.waiting[at], cx)
                && let Some(next) = self.waiting.remove(at)
            {
                fill.chunks.extend(next.chunks);
                fill.batches.extend(next.batches);
                fill.bytes += next.bytes;
            }
            room = room.saturating_sub(fill.bytes);
            plan(&mut fill, &mut self.writer, cx);
            self.group.push(fill);
        }
    }

    fn give_up(&mut self, cx: &mut Context, is_chosen: impl Fn(&Fill, &Context) -> bool) {
        for fill in Vec::from_iter(self.group.extract_if(.., |fill| is_chosen(fill, cx))) {
            let is_stored = !fill.is_refused(cx);
            self.discard(fill, is_stored, cx);
        }
    }

    /// Ends a fill without a record. One that was cancelled counts as stored, like one that came just
    /// before the replica lost its records.
    fn discard(&mut self, fill: Fill, is_stored: bool, cx: &mut Context) {
        for (name, part) in fill.names().zip(&fill.parts) {
            self.writer.abandon(name);
            cx.catalog.growing.retain(|&it| it != name);
            let log = cx.catalog.logs().get(&fill.replica_id);
            if log.is_none_or(|log| !log.history.segments().contains_key(&part.segment.id)) {
                cx.catalog.garbage.push(name);
            }
        }
        match is_stored {
            true => self.submit(fill, Vec::new(), cx),
            false => cx.out.extend(fill.chunks.into_iter().map(|range| Completion::Filled {
                replica_id: fill.replica_id,
                range,
                stored: false,
            })),
        }
    }

    fn record_if_written(&mut self, cx: &mut Context) {
        if !self.writer.is_done() && !self.group.is_empty() {
            return;
        }
        let written = take(&mut self.writer).written;
        for fill in take(&mut self.group) {
            let record = |(name, Part { range, segment }): (Name, &Part)| {
                let grown = written.iter().find(|it| it.0 == name).map_or(segment, |it| &it.1);
                Record::stored(fill.replica_id, range.start, grown.ending_at(range.end))
            };
            let mut records = Vec::from_iter(fill.names().zip(&fill.parts).map(record));
            let marks = fill.marks.filter(|_| !records.is_empty());
            records.extend(marks.map(|it| Record::of_replica(fill.replica_id, LogEntry::Mark(it))));
            self.submit(fill, records, cx);
        }
    }

    /// Each chunk is answered once the records are durable.
    fn submit(&mut self, fill: Fill, mut records: Vec<Record>, cx: &mut Context) {
        let (replica_id, whole) = (fill.replica_id, fill.range());
        for range in fill.chunks {
            let answer = Completion::Filled { replica_id, range, stored: true };
            cx.commits.submit(Request::internal(take(&mut records), Some(answer)));
        }
        self.unrecorded.push((cx.commits.submitted(), replica_id, whole));
    }
}

/// Finds the gaps that the fill covers, chooses the segments for each, and gives the writer their batches.
fn plan(fill: &mut Fill, writer: &mut Writer, cx: &mut Context) {
    let (replica_id, range) = (fill.replica_id, fill.range());
    let (all, replaces) = (take(&mut fill.batches), fill.marks.is_some());
    let (policy, crowd) = (cx.catalog.policy(replica_id), cx.catalog.crowd_around(replica_id));
    let gaps = cx.catalog.logs().get(&replica_id).map(|log| match replaces {
        true => vec![range.clone()],
        false => log.missing(range.clone()),
    });
    for gap in gaps.into_iter().flatten() {
        let (log, options) = (&cx.catalog.logs()[&replica_id], &cx.catalog.options);
        let is_within = |it: &&Batch| it.header.end() > gap.start && it.header.base < gap.end;
        let mut batches = VecDeque::from_iter(all.iter().filter(is_within).cloned());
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
            let unwritten = Vec::from_iter(batches.drain(..count));
            let end = batches.front().map_or(gap.end, |next| next.header.base);
            let new = Segment::empty(cx.catalog.new_stored_file_id(), Origin::Fill, start);
            let segment = continued.take().unwrap_or(new);
            fill.parts.push(Part { range: start..end, segment });
            if !unwritten.is_empty() {
                writer.add(segment.name(replica_id), segment, unwritten);
            }
            start = end;
        }
    }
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
        self.writer.run(files, grant, self.piece_bytes)
    }
}
