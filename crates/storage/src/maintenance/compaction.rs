//! Compacts a few replicas of different topics side by side, a piece of one on each turn. So a topic
//! that is slow to compact holds up no other.
//!
//! A pass first builds a map of each key's latest offset in the dirty range, as far as memory
//! allows. It then copies the log up to there into new segments, leaving out superseded and aborted
//! records.
//!
//! # Invariant
//!
//! Each new segment is fsynced, and then replaces the old ones through the journal, in offset order.
//! So after a crash the log is compacted up to some offset and unchanged beyond it, and a record is
//! removed no later than the tombstone or marker that cancels it. Nothing more of a pass is recorded
//! once a change to the replica's compaction marks has been submitted.

mod sieve;

use std::collections::VecDeque;
use std::io;

use hawser_model::{Offset, ReplicaId, TopicId};
use hawser_protocol::batch::Batch;

use self::sieve::Sieve;
use super::context::Context;
use crate::command::{Compacted, CompactionOrder, Completion};
use crate::commits::{Answer, Request, Serial};
use crate::files::Files;
use crate::fs::Access;
use crate::pacer::Cost;
use crate::policy::SegmentLimits;
use crate::record::Record;
use crate::segment::{Origin, Segment};
use crate::segment_file;
use crate::walk::{Cursor, Flow, Walk};

/// A batch of 2 KiB may decompress to 64 MiB, and other work waits while compaction has its turn.
/// So a turn also ends with the batch that takes its decompressed records past this size.
const DECODED_BYTES_PER_TURN: usize = 16 << 20;
/// A purge looks this far back for the last record, which transaction markers may follow.
const LAST_RECORD_LOOKBACK_OFFSETS: u64 = 1000;
/// Each pass has a map of keys in memory.
const MOST_PASSES: usize = 4;

#[derive(Default)]
pub struct Compactor {
    waiting: VecDeque<Order>,
    /// The orders whose passes take turns. A job is always of the first.
    begun: VecDeque<Order>,
}

struct Order {
    replica_id: ReplicaId,
    /// `None` if the replica's creation is not durable yet.
    topic: Option<TopicId>,
    order: CompactionOrder,
    /// The pass begins once the journal has applied this request.
    after: Serial,
    is_cancelled: bool,
    /// Its pass, between two turns.
    pass: Option<Box<Pass>>,
}

struct Pass {
    replica_id: ReplicaId,
    sieve: Sieve,
    limits: SegmentLimits,
    /// What is left to read, for the map of keys or for copying.
    next: Offset,
    end: Offset,
    cursor: Option<Cursor>,
    /// The segment that is being written. `None` while the map of keys is being built.
    output: Option<Segment>,
    /// Batches that are to be kept, and have not been written yet.
    kept: Vec<Batch>,
}

pub struct Job {
    pass: Box<Pass>,
    walk: Option<Walk>,
}

impl Compactor {
    pub fn add(
        &mut self,
        replica_id: ReplicaId,
        topic: Option<TopicId>,
        order: CompactionOrder,
        after: Serial,
    ) {
        let (is_cancelled, pass) = (false, None);
        self.waiting.push_back(Order { replica_id, topic, order, after, is_cancelled, pass });
    }

    pub fn cancel(&mut self, replica_id: ReplicaId) {
        let all = self.waiting.iter_mut().chain(&mut self.begun);
        all.for_each(|it| it.is_cancelled |= it.replica_id == replica_id);
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.begun.is_empty()
    }

    pub fn has_work(&self, cx: &Context) -> bool {
        !self.begun.is_empty()
            || self.waiting.front().is_some_and(|first| cx.commits.has_applied(first.after))
    }

    /// Begins the oldest order whose topic has no pass under way, if there is room for it.
    fn begin_another(&mut self, cx: &Context) {
        let is_alone = |order: &Order| {
            self.begun.iter().all(|it| it.topic != order.topic && it.replica_id != order.replica_id)
        };
        let may_begin =
            |it: &&Order| self.begun.len() < MOST_PASSES && cx.commits.has_applied(it.after);
        let place = self.waiting.iter().take_while(may_begin).position(is_alone);
        self.begun.extend(place.and_then(|place| self.waiting.remove(place)));
    }

    /// `None` if a pass has been abandoned.
    pub fn next_job(&mut self, cx: &mut Context) -> Option<Job> {
        self.begin_another(cx);
        let first = self.begun.front_mut()?;
        let replica_id = first.replica_id;
        let log = cx.catalog.logs().get(&replica_id).filter(|_| !first.is_cancelled && !cx.is_full);
        let Some(log) = log else { return self.abandon(cx) };
        let pass = first.pass.get_or_insert_with(|| {
            let order = std::mem::take(&mut first.order);
            let end = order.dirty.end.min(log.saved.at);
            let lookback =
                if order.purge_before > log.start { LAST_RECORD_LOOKBACK_OFFSETS } else { 0 };
            let next = order.dirty.start.min(Offset::new(end.get().saturating_sub(lookback)));
            let (policy, crowd) =
                (cx.catalog.policy(replica_id), cx.catalog.crowd_around(replica_id));
            let limits = policy.limits_when_compacting(&cx.catalog.options, crowd);
            let (cursor, output, kept) = Default::default();
            Box::new(Pass {
                replica_id,
                sieve: Sieve::new(order),
                limits,
                next,
                end,
                cursor,
                output,
                kept,
            })
        });
        pass.next = pass.next.max(log.start);
        let mut walk = None;
        if pass.kept.is_empty() && pass.next < pass.end {
            walk = Walk::plan(log, replica_id, pass.next..pass.end, cx.piece_bytes);
            let Some(walk) = &mut walk else { return self.abandon(cx) };
            (walk.access, walk.cursor) = (Access::Direct, pass.cursor);
        }
        Some(Job { pass: first.pass.take()?, walk })
    }

    pub fn finish(&mut self, Job { pass, walk }: Job, had_space: bool, cx: &mut Context) {
        if let Some(mut walk) = walk {
            walk.report_corruption(cx.catalog);
        }
        let first = self.begun.front_mut().expect("a job is of the first pass");
        let (is_cancelled, pass) = (first.is_cancelled, first.pass.insert(pass));
        let log = cx.catalog.logs().get(&pass.replica_id).filter(|_| had_space && !is_cancelled);
        let Some(start) = log.map(|log| log.start) else { return drop(self.abandon(cx)) };
        let mut begin_at = |start| {
            Some(Segment::empty(cx.catalog.new_stored_file_id(), Origin::Compaction, start))
        };
        match (pass.output, pass.kept.first()) {
            // The map of keys is complete, so copying begins, from the log start offset.
            (None, _) if pass.next >= pass.end => {
                (pass.output, pass.next, pass.cursor) = (begin_at(start), start, None)
            }
            // The new segment could not take all the kept batches, so another is begun.
            (Some(full), Some(next)) => {
                let (start, end) = (full.start, next.header.base);
                cx.commits.submit(Request::internal(
                    vec![Record::stored(pass.replica_id, start, full.ending_at(end))],
                    None,
                ));
                pass.output = begin_at(end);
            }
            // All has been copied.
            (Some(last), None) if pass.next >= pass.end => {
                let done =
                    Compacted { before: pass.end, has_tombstones: pass.sieve.has_tombstones };
                let record = Record::stored(pass.replica_id, last.start, last.ending_at(pass.end));
                let records = Vec::from_iter((last.start < pass.end).then_some(record));
                cx.commits.submit(Request::internal(
                    records,
                    Some(Answer::Compacted(pass.replica_id, done)),
                ));
                return drop(self.begun.pop_front());
            }
            _ => {}
        }
        self.begun.rotate_left(1);
    }

    fn abandon(&mut self, cx: &mut Context) -> Option<Job> {
        let Order { replica_id, pass, .. } = self.begun.pop_front()?;
        let output = pass.and_then(|pass| pass.output);
        cx.catalog.garbage.extend(output.map(|segment| segment.name(replica_id)));
        cx.out.push(Completion::Compacted { replica_id, done: None });
        None
    }
}

impl Job {
    pub fn run(&mut self, files: &Files) -> io::Result<Cost> {
        let Self { pass, walk } = self;
        let mut read_bytes = 0;
        if let Some(walk) = walk {
            pass.sieve.decoded_bytes = 0;
            walk.run(files, &mut |batch| pass.take(&batch, files.options.compaction_keys))?;
            (pass.next, pass.cursor, read_bytes) = (walk.range.start, walk.cursor, walk.bytes);
        }
        Ok(Cost { read_bytes, ..Cost::of_write(pass.write(files)?) })
    }
}

impl Pass {
    /// Notes a batch's keys, or sifts it. If the map of keys is full, the pass ends with the batch.
    fn take(&mut self, batch: &Batch, most_keys: usize) -> Flow {
        if self.output.is_some() {
            self.kept.extend(self.sieve.sift(batch, batch.header.end() >= self.end));
        } else {
            self.sieve.note_keys(batch);
            if self.sieve.keys() >= most_keys || batch.header.end() > self.end {
                self.end = batch.header.end();
                return Flow::Break(());
            }
        }
        if self.sieve.decoded_bytes < DECODED_BYTES_PER_TURN {
            Flow::Continue(())
        } else {
            Flow::Break(())
        }
    }

    /// Writes as many of the kept batches as the segment may take, and returns their size.
    fn write(&mut self, files: &Files) -> io::Result<u64> {
        let Some(segment) = &mut self.output else { return Ok(0) };
        let (mut grown, mut count) = (*segment, 0);
        while let Some(batch) = self.kept.get(count)
            && self.limits.admit(&grown, &batch.header, batch.size() as u64)
        {
            grown.note(&batch.header, batch.size() as u64);
            count += 1;
        }
        grown.sorted =
            segment_file::append(&files.folder, self.replica_id, segment, &self.kept[..count])?;
        self.kept.drain(..count);
        let written_bytes = grown.sorted.bytes - segment.sorted.bytes;
        *segment = grown;
        Ok(written_bytes)
    }
}
