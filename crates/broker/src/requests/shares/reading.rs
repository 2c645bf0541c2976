//! The batches that a queue has at hand, so that records are acquired in the step in which a request comes.
//!
//! All a queue's members share its reads, which go ahead of them. A fetch that finds nothing at hand waits in
//! its session as it would for new records, however slow the disk or the object store is.
//!
//! # Invariant
//!
//! A stretch has every batch that is to be delivered in its range. So an offset that none of them covers
//! can be finished.

use std::ops::Range;
use std::time::Duration;

use hawser_model::metadata::Position;
use hawser_model::{Instant, Offset};
use hawser_protocol::batch::{Batch, up_to_bytes};

use super::home::Home;
use crate::disks::Query;
use crate::requests::context::Context;
use crate::requests::fetch::{Records, deliverable, offered};
use crate::waiter::{Outcome, QueueTask};

const READ_BYTES: usize = 1 << 20;
/// For batches that are in memory anyway, and for reads while over half of [`MOST_BYTES`] is taken.
const SMALL_READ_BYTES: usize = 128 << 10;
/// What all queues have at hand and have asked for, beyond which no read begins.
const MOST_BYTES: usize = 256 << 20;
const MOST_STRETCHES: usize = 4;
/// A stretch that nobody has used for this long is dropped.
const KEPT_FOR: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Reading {
    /// The one that was used last is last.
    stretches: Vec<Stretch>,
    /// With the most that it returns.
    under_way: Option<(Records, usize)>,
    /// A read has failed or found no memory, and none begins before this time.
    paused_until: Option<Instant>,
    /// Under `read_committed`, the metadata by which the stretches were sifted.
    sifted_at: Option<Position>,
}

struct Stretch {
    range: Range<Offset>,
    batches: Vec<Batch>,
    bytes: usize,
    used_at: Instant,
}

pub enum Found<'a> {
    Batch(&'a Batch),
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
    /// What all queues have at hand and have asked for, in bytes.
    pub taken_bytes: usize,
}

impl Reader {
    pub fn offered(&self, cx: &Context, offset: Offset) -> Option<Records> {
        offered(cx, self.home.find(cx)?, offset, self.committed_only)
    }
}

impl Reading {
    pub fn bytes(&self) -> usize {
        self.stretches.iter().map(|it| it.bytes).chain(self.under_way.as_ref().map(|it| it.1)).sum()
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
        stretch.used_at = cx.view.now();
        match stretch.batches.get(stretch.batches.partition_point(|it| it.header.end() <= offset)) {
            Some(batch) if batch.header.base <= offset => Found::Batch(batch),
            next => Found::Hole(next.map_or(stretch.range.end, |it| it.header.base)),
        }
    }

    fn drop_outdated(&mut self, cx: &Context, reader: Reader) {
        let position = reader.committed_only.then_some(cx.view.cluster.position);
        if std::mem::replace(&mut self.sifted_at, position) != position {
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
            return self.keep(cx, offset, deliverable(cx, &records, (found, end), None));
        }
        if self.under_way.is_some() || self.paused_until.is_some() {
            return;
        }
        let bytes = match reader.taken_bytes {
            taken if taken < MOST_BYTES / 2 => READ_BYTES,
            ..MOST_BYTES => SMALL_READ_BYTES,
            _ => return self.keep(cx, offset, None),
        };
        let query = Query::Deliveries { max_bytes: bytes as u32 };
        cx.read_for(
            reader.home.task(QueueTask::Read),
            records.replica_id,
            records.range.clone(),
            query,
        );
        self.under_way = Some((records, bytes));
    }

    pub fn take_read(&mut self, cx: &Context, reader: Reader, outcome: Outcome) {
        let (records, _) = self.under_way.take().expect("a read has one outcome");
        let read = match outcome {
            Outcome::Read(chunk) => Some((chunk, None)),
            Outcome::ReadRemote(read) => Some((read.0, Some(read.1))),
            _ => None,
        };
        let read = read
            .filter(|it| !it.0.range.is_empty() && records.committed_only == reader.committed_only);
        let found = read.and_then(|(chunk, aborted)| {
            deliverable(cx, &records, (chunk.batches, chunk.range.end), aborted.as_deref())
        });
        self.drop_outdated(cx, reader);
        self.keep(cx, records.range.start, found);
    }

    fn keep(&mut self, cx: &Context, start: Offset, found: Option<(Vec<Batch>, Offset)>) {
        let Some((batches, end)) = found.filter(|it| it.1 > start) else {
            self.paused_until.get_or_insert(cx.view.now() + RETRY_PAUSE);
            return;
        };
        self.stretches.drain(..(self.stretches.len() + 1).saturating_sub(MOST_STRETCHES));
        let bytes = batches.iter().map(|it| it.size() + size_of::<Batch>()).sum();
        self.stretches.push(Stretch { range: start..end, batches, bytes, used_at: cx.view.now() });
    }

    /// Drops what is idle, and what lies before `start`.
    pub fn review(&mut self, start: Offset, now: Instant) {
        self.stretches.retain(|it| it.range.end > start && now < it.used_at + KEPT_FOR);
        self.paused_until.take_if(|it| *it <= now);
    }

    pub fn next_review(&self) -> Option<Instant> {
        self.stretches
            .first()
            .map(|it| it.used_at + KEPT_FOR)
            .into_iter()
            .chain(self.paused_until)
            .min()
    }
}
