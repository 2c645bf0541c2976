//! Compacts a few replicas of different topics side by side, a piece of one on each turn. So a topic
//! that is slow to compact holds up no other.
//!
//! A pass first notes the [keys] of the dirty range, and those of the clean one too if they have
//! outgrown memory. It then copies the log into new segments, leaving out superseded and aborted
//! records. It does not read a stretch again in which all are superseded. On a disk that is short of
//! space it is [sparing], and goes only as far as memory allows.
//!
//! # Invariant
//!
//! Each new segment is fsynced, and then replaces the old ones through the journal, in offset order.
//! So after a crash the log is compacted up to some offset, but for what a sparing pass has left out,
//! and unchanged beyond it. A record is removed no later than the last tombstone or marker that
//! cancels it. Nothing more of a pass is recorded once a change to the replica's compaction marks has
//! been submitted.

mod keys;
mod sieve;
mod sparing;

use std::collections::{BTreeSet, VecDeque};
use std::io;

use hawser_model::{Offset, ReplicaId, TopicId};
use hawser_protocol::batch::Batch;

use self::keys::{Keys, Spill};
use self::sieve::Sieve;
use self::sparing::{Sparing, Trial};
use super::context::Context;
use crate::allocator::Class;
use crate::command::{Compacted, CompactionOrder, Completion};
use crate::commits::{Request, Serial};
use crate::files::Files;
use crate::frame::Key;
use crate::fs::Access;
use crate::name::Name;
use crate::pacer::Cost;
use crate::policy::SegmentLimits;
use crate::record::Record;
use crate::reserve::Grant;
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

pub struct Compactor {
    secret: Key,
    waiting: VecDeque<Order>,
    /// The orders whose passes take turns. A job is always of the first.
    begun: VecDeque<Order>,
    /// The replicas whose passes have run short of space. They are sparing until one is complete.
    short_of_space: BTreeSet<ReplicaId>,
    /// The request that records the last copies of a sparing pass.
    last_recorded: Serial,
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
    /// Where the clean range ends, while its keys are being noted.
    clean_end: Option<Offset>,
    /// The segment that is being written. `None` while the map of keys is being built, and in a trial.
    output: Option<Segment>,
    /// Batches that are to be kept, and have not been written yet.
    kept: Vec<Batch>,
    sparing: Option<Sparing>,
}

pub struct Job {
    pass: Box<Pass>,
    step: Step,
}

enum Step {
    /// Notes keys or sifts batches, if there is a walk, and then writes those that are kept.
    Read(Option<Box<Walk>>),
    Spill,
    /// Reads this many bytes of the spill back. `None` once it has been found damaged.
    ReadBack(Option<u64>),
}

impl Compactor {
    pub fn new(secret: Key) -> Self {
        let (waiting, begun, short_of_space, last_recorded) = Default::default();
        Self { secret, waiting, begun, short_of_space, last_recorded }
    }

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
        let is_sparing = |it: &Order| it.pass.as_ref().is_some_and(|it| it.sparing.is_some());
        let is_freeing =
            !cx.commits.has_applied(self.last_recorded) || !cx.catalog.garbage.is_empty();
        if is_freeing && self.begun.iter().any(is_sparing) {
            return false;
        }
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
        let is_greedy = first.pass.as_ref().is_some_and(|pass| pass.sparing.is_none());
        if cx.allocator.is_full() && (is_greedy || cx.commits.is_nearly_out_of_space(cx.catalog)) {
            return self.abandon_for_space(cx);
        }
        let log = cx.catalog.logs().get(&replica_id).filter(|_| !first.is_cancelled);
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
            let (cursor, clean_end, output, kept) = Default::default();
            let is_sparing = cx.allocator.is_full() || self.short_of_space.contains(&replica_id);
            Box::new(Pass {
                replica_id,
                sieve: Sieve::new(order, Keys::new(self.secret)),
                limits,
                next,
                end,
                cursor,
                clean_end,
                output,
                kept,
                sparing: is_sparing.then(Sparing::default),
            })
        });
        pass.next = pass.next.max(log.start);
        let (has_read, keys) = (pass.next >= pass.stop(), &mut pass.sieve.keys);
        let is_full = keys.is_full;
        let step = match &keys.spill {
            None if is_full && !has_read && pass.output.is_none() && pass.sparing.is_none() => {
                let name = Name::Segment(replica_id, cx.catalog.new_stored_file_id());
                keys.spill = Some(Spill::new(name));
                Step::Spill
            }
            Some(_) if is_full || has_read && keys.in_memory() > 0 => Step::Spill,
            Some(_) if has_read && pass.clean_end.is_some() => Step::ReadBack(Some(cx.piece_bytes)),
            _ if has_read || !pass.kept.is_empty() => Step::Read(None),
            _ => {
                let walk = Walk::plan(log, replica_id, pass.next..pass.stop(), cx.piece_bytes);
                let Some(mut walk) = walk else { return self.abandon(cx) };
                (walk.access, walk.cursor) = (Access::Direct, pass.cursor);
                Step::Read(Some(Box::new(walk)))
            }
        };
        Some(Job { pass: first.pass.take()?, step })
    }

    pub fn finish(&mut self, Job { pass, step }: Job, had_space: bool, cx: &mut Context) {
        let is_damaged = matches!(step, Step::ReadBack(None));
        if let Step::Read(Some(mut walk)) = step {
            walk.report_corruption(cx.catalog);
        }
        let first = self.begun.front_mut().expect("a job is of the first pass");
        let (is_cancelled, pass) = (first.is_cancelled || is_damaged, first.pass.insert(pass));
        if !had_space {
            return drop(self.abandon_for_space(cx));
        }
        let log = cx.catalog.logs().get(&pass.replica_id).filter(|_| !is_cancelled);
        let Some(start) = log.map(|log| log.start) else { return drop(self.abandon(cx)) };
        if pass.sparing.is_some() {
            return self.go_on_sparingly(start, cx);
        }
        if let Some(spill) = pass.sieve.keys.spill.take_if(|it| it.is_read_back()) {
            cx.catalog.garbage.push(spill.name);
            (pass.next, pass.clean_end) = (pass.end, None);
        }
        let has_spill = pass.sieve.keys.spill.is_some();
        let mut begin_at = |start| {
            Some(Segment::empty(cx.catalog.new_stored_file_id(), Origin::Compaction, start))
        };
        match (pass.output, pass.kept.first()) {
            // The clean records cannot be looked up in what has been spilled, so they are noted too.
            _ if has_spill && pass.clean_end.is_none() && pass.next >= pass.end => {
                pass.clean_end = Some(std::mem::take(&mut pass.sieve.noted_from));
                (pass.next, pass.cursor) = (start, None);
            }
            _ if has_spill => {}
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
                let record = Record::stored(pass.replica_id, last.start, last.ending_at(pass.end));
                let records = Vec::from_iter((last.start < pass.end).then_some(record));
                cx.commits.submit(Request::internal(records, Some(pass.answer())));
                return drop(self.begun.pop_front());
            }
            _ => {}
        }
        self.begun.rotate_left(1);
    }

    /// Decides what follows a turn of the first pass, which is sparing. `start` is its log's.
    fn go_on_sparingly(&mut self, start: Offset, cx: &mut Context) {
        let pass = self.begun.front_mut().and_then(|first| first.pass.as_mut());
        let pass = pass.expect("a job is of the first pass");
        if pass.next < pass.stop() {
            return self.begun.rotate_left(1);
        }
        let sparing = pass.sparing.as_mut().expect("the pass is sparing");
        let (replica_id, extent) = (pass.replica_id, sparing.extent.clone());
        let mut lacks_space = false;
        (pass.next, pass.cursor) = (extent.end.max(start), None);
        match (sparing.trial.take().filter(|trial| trial.removes_any), pass.output.take()) {
            (Some(trial), _) if trial.needed_bytes <= cx.allocator.live_room_bytes() => {
                let id = cx.catalog.new_stored_file_id();
                pass.output = Some(Segment::empty(id, Origin::Compaction, extent.start));
                (pass.next, pass.sieve.open) = (extent.start, trial.open);
                sparing.gained_bytes += trial.removed_bytes;
                return self.begun.rotate_left(1);
            }
            (Some(_), _) if sparing.copies.is_empty() => sparing.has_left_out = true,
            // It is tried again once the earlier copies have freed what they replace.
            (Some(trial), _) => {
                (pass.next, pass.sieve.open) = (extent.start.max(start), trial.open);
                lacks_space = true;
            }
            (None, copy) => sparing.copies.extend(copy.map(|it| it.ending_at(extent.end))),
        }
        let is_over = pass.next >= pass.end;
        if !sparing.copies.is_empty() && (is_over || lacks_space || sparing.is_worth_recording()) {
            cx.commits.submit(Request::internal(sparing.take_records(replica_id), None));
            self.last_recorded = cx.commits.submitted();
        }
        if !is_over {
            let mut extents = cx.catalog.logs()[&replica_id].history.extents(pass.next..pass.end);
            let end = extents.next().map_or(pass.end, |(extent, _)| extent.end.min(pass.end));
            sparing.extent = pass.next..end;
            sparing.trial = Some(Trial::new(pass.sieve.open.clone()));
            self.begun.rotate_left(1);
        } else if sparing.has_left_out {
            self.abandon_for_space(cx);
        } else {
            cx.commits.submit(Request::internal(Vec::new(), Some(pass.answer())));
            self.short_of_space.remove(&replica_id);
            self.begun.pop_front();
        }
    }

    fn abandon_for_space(&mut self, cx: &mut Context) -> Option<Job> {
        self.short_of_space.retain(|replica_id| cx.catalog.logs().contains_key(replica_id));
        self.short_of_space.insert(self.begun.front()?.replica_id);
        self.abandon(cx)
    }

    fn abandon(&mut self, cx: &mut Context) -> Option<Job> {
        let Order { replica_id, pass, .. } = self.begun.pop_front()?;
        if let Some(pass) = pass {
            cx.catalog.garbage.extend(pass.sieve.keys.spill.map(|it| it.name));
            let written = pass.sparing.into_iter().flat_map(|it| it.copies).chain(pass.output);
            cx.catalog.garbage.extend(written.map(|segment| segment.name(replica_id)));
        }
        cx.out.push(Completion::Compacted { replica_id, done: None });
        None
    }
}

impl Job {
    pub fn class(&self) -> Class {
        if self.pass.sparing.is_some() { Class::Live } else { Class::Background }
    }

    pub fn run(&mut self, files: &Files, grant: Grant) -> io::Result<Cost> {
        let Self { pass, step } = self;
        let mut read_bytes = 0;
        match step {
            Step::Spill => return pass.sieve.keys.spill(&files.folder, grant).map(Cost::of_write),
            Step::ReadBack(bytes) => {
                *bytes = pass.sieve.keys.read_back(&files.folder, bytes.unwrap_or_default())?;
                return Ok(Cost { read_bytes: bytes.unwrap_or_default(), ..Cost::default() });
            }
            Step::Read(None) => {}
            Step::Read(Some(walk)) => {
                pass.sieve.decoded_bytes = 0;
                walk.run(files, &mut |batch| pass.take(&batch, files.options.compaction_keys))?;
                read_bytes = walk.bytes;
                pass.follow(walk);
            }
        }
        Ok(Cost { read_bytes, ..Cost::of_write(pass.write(files, grant)?) })
    }
}

impl Pass {
    /// Where the reading that is under way ends.
    fn stop(&self) -> Offset {
        let sifting =
            self.sparing.as_ref().filter(|it| it.trial.is_some() || self.output.is_some());
        sifting.map_or(self.clean_end.unwrap_or(self.end), |it| it.extent.end)
    }

    /// Goes on where a walk has ended. A copy leaps over superseded records if that saves a whole walk,
    /// since it must then search for its place.
    fn follow(&mut self, walk: &Walk) {
        let walked = walk.range.start - self.next;
        (self.next, self.cursor) = (walk.range.start, walk.cursor);
        if self.output.is_some() && self.sparing.is_none() {
            let needed = self.sieve.next_needed(self.next);
            if needed > self.next + walked {
                (self.next, self.cursor) = (needed, None);
            }
        }
    }

    fn answer(&self) -> Completion {
        let done = Compacted { before: self.end, has_tombstones: self.sieve.has_tombstones };
        Completion::Compacted { replica_id: self.replica_id, done: Some(done) }
    }

    /// Notes a batch's keys, or sifts it. If the map of keys is full, a sparing pass ends with the batch.
    fn take(&mut self, batch: &Batch, most_keys: usize) -> Flow {
        let is_last = batch.header.end() >= self.end;
        if let Some(trial) = self.sparing.as_mut().and_then(|it| it.trial.as_mut()) {
            trial.note(batch, self.sieve.sift(batch, is_last).as_ref());
        } else if self.output.is_some() {
            self.kept.extend(self.sieve.sift(batch, is_last));
        } else {
            self.sieve.note_keys(batch, most_keys);
            let is_full = self.sieve.keys.is_full;
            if is_full && self.sparing.is_some() || batch.header.end() > self.end {
                self.end = batch.header.end();
                return Flow::Break(());
            } else if is_full {
                return Flow::Break(());
            }
        }
        if self.sieve.decoded_bytes < DECODED_BYTES_PER_TURN {
            Flow::Continue(())
        } else {
            Flow::Break(())
        }
    }

    /// Writes as many of the kept batches as the segment may take, and returns their size. A
    /// sparing pass makes one segment of one, since a part of a copy would free nothing.
    fn write(&mut self, files: &Files, grant: Grant) -> io::Result<u64> {
        let Some(segment) = &mut self.output else { return Ok(0) };
        let (mut grown, mut count) = (*segment, 0);
        while let Some(batch) = self.kept.get(count)
            && (self.sparing.is_some()
                || self.limits.admit(&grown, &batch.header, batch.size() as u64))
        {
            grown.note(&batch.header, batch.size() as u64);
            count += 1;
        }
        grown.sorted = segment_file::append(
            &files.folder,
            grant,
            self.replica_id,
            segment,
            &self.kept[..count],
        )?;
        self.kept.drain(..count);
        let written_bytes = grown.sorted.bytes - segment.sorted.bytes;
        *segment = grown;
        Ok(written_bytes)
    }
}
