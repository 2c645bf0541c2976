//! The batches that a queue has at hand, so that records are acquired in the step in which a request comes.
//!
//! All a queue's members share its reads, which go ahead of them. A fetch that finds nothing at hand waits in
//! its session as it would for new records, however slow the disk or the object store is.
//!
//! # Invariant
//!
//! A stretch has every batch that is to be delivered in its range, and knows their [gaps]. So an offset that has no
//! record there can be finished. A read begins only for a fetch, or ahead of records that one has just acquired.

use std::ops::Range;
use std::time::Duration;

use hawser_model::metadata::Position;
use hawser_model::{Instant, Offset, ProducerId};
use hawser_protocol::batch::{Batch, up_to_bytes};

use super::gaps;
use super::home::Home;
use crate::chore::{Chore, ChoreResult};
use crate::disks::Query;
use crate::requests::context::Context;
use crate::requests::fetch::{Records, deliverable, offered};
use crate::waiter::{Outcome, QueueTask};

/// For a read that goes on where the last one ended.
const READ_BYTES: usize = 1 << 20;
/// For batches that are in memory anyway, and for a first read, which a fetch may begin in each of its partitions.
const SMALL_READ_BYTES: usize = 128 << 10;
/// A read returns at least one batch. So it counts as its topic's largest, up to this size.
const MOST_RESERVED_BYTES: usize = 16 << 20;
const MOST_STRETCHES: usize = 4;
/// A stretch is dropped this long after its last use.
const KEPT_FOR: Duration = Duration::from_secs(2);
/// One that has yet to be used lasts longer while its client holds little, for a member that fetches seldom.
const KEPT_UNUSED_FOR: Duration = Duration::from_secs(60);
const LITTLE_BYTES: usize = 16 << 20;
const RETRY_PAUSE: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Reading {
    /// The one that was used last is last.
    stretches: Vec<Stretch>,
    under_way: Option<Task>,
    /// The end of the stretch that was kept last.
    last_end: Option<Offset>,
    /// A read has failed or found no memory, and none begins before this time.
    paused_until: Option<Instant>,
    sifting: Sifting,
    /// The metadata that `sifting` was last compared with.
    checked_at: Option<Position>,
}

/// What decides which of a log's batches are delivered.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Sifting {
    committed_only: bool,
    /// The metadata, while it knows of transactions that are torn or in doubt.
    doubts_at: Option<Position>,
}

enum Task {
    /// With the memory that is reserved for it.
    Read(Records, usize),
    FindGaps(Stretch, Sifting),
}

struct Stretch {
    range: Range<Offset>,
    batches: Vec<Batch>,
    gaps: Vec<Range<Offset>>,
    bytes: usize,
    kept_until: Instant,
}

pub enum Found<'a> {
    /// It has a record at each offset before this one.
    Batch(&'a Batch, Offset),
    /// There is nothing to deliver before this offset.
    Hole(Offset),
    /// The log ends here, or is being read.
    Nothing,
}

/// For whom a log is read.
#[derive(Clone, Copy)]
pub struct Reader {
    pub home: Home,
    pub committed_only: bool,
    pub room: Room,
    /// Otherwise it makes do with what is in memory.
    pub is_for_fetch: bool,
}

/// Where a queue's client stands in the [pool](super::pool) for reads.
#[derive(Clone, Copy, Default)]
pub struct Room {
    pub held_bytes: usize,
    pub may_grow: bool,
}

impl Reader {
    pub fn offered(&self, cx: &Context, offset: Offset) -> Option<Records> {
        offered(cx, self.home.find(cx)?, offset, self.committed_only)
    }

    fn sifting(&self, cx: &Context) -> Sifting {
        let cluster = &cx.view.cluster;
        let has_doubts = || {
            let Some((named, _)) = self.home.find(cx) else { return true };
            named.partition.written_off.is_some()
                || cluster.restoring_in_doubt(named.topic, named.id.index).next().is_some()
                || cluster.intents().doubts_from(ProducerId::default()).next().is_some()
                || !cluster.intents().torn().is_empty()
        };
        let doubts_at = (self.committed_only && has_doubts()).then_some(cluster.position);
        Sifting { committed_only: self.committed_only, doubts_at }
    }
}

impl Reading {
    pub fn bytes(&self) -> usize {
        let reserved = self.under_way.iter().map(|it| match it {
            Task::Read(_, bytes) | Task::FindGaps(Stretch { bytes, .. }, _) => *bytes,
        });
        self.stretches.iter().map(|it| it.bytes).chain(reserved).sum()
    }

    /// What is to be delivered at `offset`, which must not be before the log's start.
    pub fn find(&mut self, cx: &mut Context, reader: Reader, offset: Offset) -> Found<'_> {
        self.drop_outdated(cx, reader);
        if self.place_of(offset).is_none() {
            self.read(cx, reader, offset);
        }
        let Some(place) = self.place_of(offset) else { return Found::Nothing };
        self.stretches[place..].rotate_left(1);
        let stretch = self.stretches.last_mut().expect("it has just been found");
        stretch.kept_until = cx.view.now() + KEPT_FOR;
        let gap = stretch.gaps.get(stretch.gaps.partition_point(|it| it.end <= offset));
        if let Some(gap) = gap.filter(|it| it.start <= offset) {
            return Found::Hole(gap.end);
        }
        match stretch.batches.get(stretch.batches.partition_point(|it| it.header.end() <= offset)) {
            Some(batch) if batch.header.base <= offset => {
                Found::Batch(batch, gap.map_or(Offset::MAX, |it| it.start).min(batch.header.end()))
            }
            next => Found::Hole(next.map_or(stretch.range.end, |it| it.header.base)),
        }
    }

    fn drop_outdated(&mut self, cx: &Context, reader: Reader) {
        let position = Some(cx.view.cluster.position);
        if std::mem::replace(&mut self.checked_at, position) == position
            && self.sifting.committed_only == reader.committed_only
        {
            return;
        }
        let sifting = reader.sifting(cx);
        if std::mem::replace(&mut self.sifting, sifting) != sifting {
            self.stretches.clear();
        }
    }

    fn place_of(&self, offset: Offset) -> Option<usize> {
        self.stretches.iter().position(|it| it.range.contains(&offset))
    }

    /// Has the next two stretches of a backlog read, from the first offset that has never been delivered.
    pub fn read_ahead(&mut self, cx: &mut Context, reader: Reader, from: Offset) {
        let after = |offset| Some(self.stretches[self.place_of(offset)?].range.end);
        let next = std::iter::successors(Some(from), |it| after(*it))
            .take(2)
            .find(|it| after(*it).is_none());
        let log = cx.replicas().log(reader.home.replica_id);
        let is_on_disk = |it: &Offset| log.is_some_and(|log| log.in_memory(*it..*it + 1).is_none());
        if let Some(next) = next.filter(is_on_disk) {
            self.read(cx, reader, next);
        }
    }

    fn read(&mut self, cx: &mut Context, reader: Reader, offset: Offset) {
        let Some(records) = reader.offered(cx, offset) else { return };
        let log = cx.replicas().log(records.replica_id).filter(|_| !records.is_remote);
        let in_memory = log.and_then(|it| it.in_memory(records.range.clone()));
        if let Some(found) = in_memory.map(|it| up_to_bytes(it, SMALL_READ_BYTES)) {
            let end = found.last().map_or(records.range.end, |it| it.header.end());
            return self.take(cx, reader, offset, deliverable(cx, &records, (found, end), None));
        }
        if !self.may_begin(cx, reader) {
            return;
        }
        let bytes = if self.last_end == Some(offset) { READ_BYTES } else { SMALL_READ_BYTES };
        let query = Query::Deliveries { max_bytes: bytes as u32 };
        cx.read_for(
            reader.home.task(QueueTask::Read),
            records.replica_id,
            records.range.clone(),
            query,
        );
        let topic = cx.view.cluster.topic(records.partition.topic);
        let largest = topic.map_or(0, |it| it.settings.max_batch_bytes as usize);
        self.under_way = Some(Task::Read(records, largest.clamp(bytes, MOST_RESERVED_BYTES)));
    }

    fn may_begin(&mut self, cx: &Context, reader: Reader) -> bool {
        if !reader.is_for_fetch {
            return false;
        }
        if self.under_way.is_none() && !reader.room.may_grow {
            self.pause(cx);
        }
        self.under_way.is_none() && self.paused_until.is_none()
    }

    fn pause(&mut self, cx: &Context) {
        self.paused_until.get_or_insert(cx.view.now() + RETRY_PAUSE);
    }

    pub fn resume(&mut self, cx: &mut Context, mut reader: Reader, outcome: Outcome) {
        self.drop_outdated(cx, reader);
        let (records, read) =
            match (self.under_way.take().expect("a task has one outcome"), outcome) {
                (
                    Task::FindGaps(mut stretch, sifting),
                    Outcome::Chore(ChoreResult::Gaps(gaps, end)),
                ) => {
                    stretch.batches.retain(|it| it.header.base < end);
                    (stretch.range.end, stretch.bytes) =
                        (end, stretch.bytes + size_of_val(&gaps[..]));
                    if sifting == self.sifting {
                        self.keep(cx, reader, Stretch { gaps, ..stretch });
                    }
                    return;
                }
                (Task::Read(records, _), Outcome::Read(chunk)) => (records, (chunk, None)),
                (Task::Read(records, _), Outcome::ReadRemote(read)) => {
                    (records, (read.0, Some(read.1)))
                }
                _ => return self.pause(cx),
            };
        let read = Some(read)
            .filter(|it| !it.0.range.is_empty() && records.committed_only == reader.committed_only);
        let found = read.and_then(|(chunk, aborted)| {
            deliverable(cx, &records, (chunk.batches, chunk.range.end), aborted.as_deref())
        });
        // These batches have their memory already.
        reader.room.may_grow = true;
        self.take(cx, reader, records.range.start, found);
    }

    fn take(
        &mut self,
        cx: &mut Context,
        reader: Reader,
        start: Offset,
        found: Option<(Vec<Batch>, Offset)>,
    ) {
        let Some((batches, end)) = found.filter(|it| it.1 > start) else { return self.pause(cx) };
        let bytes = batches.iter().map(|it| it.size() + size_of::<Batch>()).sum();
        let (gaps, kept_until) = Default::default();
        let stretch = Stretch { range: start..end, batches, gaps, bytes, kept_until };
        if !stretch.batches.iter().any(gaps::may_have_gaps) {
            self.keep(cx, reader, stretch);
        } else if self.may_begin(cx, reader) {
            let batches = stretch.batches.clone();
            let chore = Chore::new(reader.home.partition.topic, move || {
                let (gaps, end) = gaps::find(&batches, end);
                ChoreResult::Gaps(gaps, end)
            });
            cx.out().begin_chore(chore, reader.home.task(QueueTask::Read));
            self.under_way = Some(Task::FindGaps(stretch, self.sifting));
        }
    }

    fn keep(&mut self, cx: &Context, reader: Reader, stretch: Stretch) {
        self.stretches.drain(..(self.stretches.len() + 1).saturating_sub(MOST_STRETCHES));
        let time = if reader.room.held_bytes < LITTLE_BYTES { KEPT_UNUSED_FOR } else { KEPT_FOR };
        self.last_end = Some(stretch.range.end);
        self.stretches.push(Stretch { kept_until: cx.view.now() + time, ..stretch });
    }

    /// Drops what is idle, and what lies before `start`.
    pub fn review(&mut self, start: Offset, now: Instant) {
        self.stretches.retain(|it| it.range.end > start && now < it.kept_until);
        self.paused_until.take_if(|it| *it <= now);
    }

    pub fn next_review(&self) -> Option<Instant> {
        self.stretches.iter().map(|it| it.kept_until).chain(self.paused_until).min()
    }
}
