//! Tracks the reads of committed batches that have been sent to the disks.
//!
//! # Invariant
//!
//! Each read is answered exactly once: by its disk, or with `ReadError::Missing` if the disk fails
//! or hangs.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use hawser_model::{Instant, Offset, ReplicaId};
use hawser_protocol::peer::backfill::Chunk;
use hawser_storage::{Command, Headers, Priority, ReadError, ReadId, TimeMatch, TimeQuery};

use crate::broker::Then;
use crate::{Broker, DiskSlot};

/// Reads come in bursts and queue behind one another, so they are given twice the disk timeout.
const TIMEOUTS_PER_READ: u32 = 2;
/// A read takes a few dozen I/O operations, where a write takes two. So a disk that is still
/// completing writes is given this many timeouts, after which the read must be hung and not merely
/// slow.
const TIMEOUTS_PER_READ_WHILE_WRITING: u32 = 10;

type ReadResult = Result<Chunk, ReadError>;
type HeadersResult = Result<Headers, ReadError>;
type SearchResult = Result<Option<TimeMatch>, ReadError>;

#[derive(Default)]
pub struct Reads {
    last_id: u64,
    waiting: BTreeMap<(DiskSlot, ReadId), Reader>,
    /// For each disk with outstanding reads: how many there are, and when the disk last made
    /// progress, on the overload detector's clock.
    owed: BTreeMap<DiskSlot, (usize, Instant)>,
}

enum Reader {
    Range(Then<ReadResult>),
    Headers(Then<HeadersResult>),
    Time(Then<SearchResult>),
}

impl Reader {
    fn fail(self, broker: &mut Broker, error: ReadError) {
        match self {
            Self::Range(then) => then(broker, Err(error)),
            Self::Headers(then) => then(broker, Err(error)),
            Self::Time(then) => then(broker, Err(error)),
        }
    }
}

impl Reads {
    /// How long a disk with outstanding reads has neither answered one nor made progress on a
    /// search.
    pub fn silence(&self, slot: DiskSlot, now: Instant) -> Duration {
        self.owed.get(&slot).map_or(Duration::ZERO, |&(_, since)| now - since)
    }

    pub fn note_progress(&mut self, slot: DiskSlot, now: Instant) {
        self.owed.entry(slot).and_modify(|(_, since)| *since = now);
    }

    fn answered(&mut self, slot: DiskSlot, id: ReadId, now: Instant) -> Option<Reader> {
        if let Some((owed @ 2.., _)) = self.owed.remove(&slot) {
            self.owed.insert(slot, (owed - 1, now));
        }
        self.waiting.remove(&(slot, id))
    }
}

impl Broker {
    /// Reads batches, starting with the one that contains `range.start`, which must be committed.
    pub(crate) fn read_from_disk(
        &mut self,
        replica_id: ReplicaId,
        range: Range<Offset>,
        max_bytes: u32,
        priority: Priority,
        then: impl FnOnce(&mut Self, ReadResult) + Send + 'static,
    ) {
        self.begin_read(replica_id, range, Reader::Range(Box::new(then)), |id, range| {
            Command::Read { id, replica_id, range, max_bytes, priority }
        });
    }

    pub(crate) fn search_by_time(
        &mut self,
        replica_id: ReplicaId,
        range: Range<Offset>,
        query: TimeQuery,
        then: impl FnOnce(&mut Self, SearchResult) + Send + 'static,
    ) {
        if range.is_empty() {
            return then(self, Ok(None));
        }
        let command = |id, range| Command::FindTime { id, replica_id, range, query };
        self.begin_read(replica_id, range, Reader::Time(Box::new(then)), command);
    }

    pub(crate) fn read_headers(
        &mut self,
        replica_id: ReplicaId,
        range: Range<Offset>,
        then: impl FnOnce(&mut Self, HeadersResult) + Send + 'static,
    ) {
        let command = |id, range| Command::ReadHeaders { id, replica_id, range };
        self.begin_read(replica_id, range, Reader::Headers(Box::new(then)), command);
    }

    fn begin_read(
        &mut self,
        replica_id: ReplicaId,
        range: Range<Offset>,
        reader: Reader,
        command: impl FnOnce(ReadId, Range<Offset>) -> Command,
    ) {
        let hosted = self
            .replicas
            .get(replica_id)
            .filter(|hosted| range.start >= hosted.replica.log.start());
        let Some(hosted) = hosted else { return reader.fail(self, ReadError::Gone) };
        let (slot, now) = (hosted.slot, self.overload_detector.time());
        let range = range.start..range.end.min(hosted.replica.log.stored_end());
        if range.is_empty() || self.are_reads_hung(slot) {
            return reader.fail(self, ReadError::Missing);
        }
        let reads = &mut self.disks.reads;
        reads.last_id += 1;
        let id = ReadId(reads.last_id);
        reads.waiting.insert((slot, id), reader);
        reads.owed.entry(slot).or_insert((0, now)).0 += 1;
        self.disks.command(slot, command(id, range));
    }

    pub(super) fn finish_read(&mut self, slot: DiskSlot, id: ReadId, result: ReadResult) {
        if let Some(Reader::Range(then)) =
            self.disks.reads.answered(slot, id, self.overload_detector.time())
        {
            then(self, result);
        }
    }

    pub(super) fn finish_headers(&mut self, slot: DiskSlot, id: ReadId, result: HeadersResult) {
        if let Some(Reader::Headers(then)) =
            self.disks.reads.answered(slot, id, self.overload_detector.time())
        {
            then(self, result);
        }
    }

    pub(super) fn finish_search(&mut self, slot: DiskSlot, id: ReadId, result: SearchResult) {
        if let Some(Reader::Time(then)) =
            self.disks.reads.answered(slot, id, self.overload_detector.time())
        {
            then(self, result);
        }
    }

    pub(super) fn are_reads_hung(&self, slot: DiskSlot) -> bool {
        let timeout = self.config.settings.disk_timeout;
        let long = TIMEOUTS_PER_READ_WHILE_WRITING * timeout;
        let is_writing = (self.disks.disks.get(&slot))
            .is_some_and(|disk| disk.health.has_written_within(long, self.clock.now()));
        let allowed = if is_writing { long } else { TIMEOUTS_PER_READ * timeout };
        self.disks.reads.silence(slot, self.overload_detector.time()) > allowed
    }

    /// Fails every read that waits for the disk.
    pub(super) fn abandon_reads(&mut self, slot: DiskSlot) {
        let on_disk = (slot, ReadId(0))..=(slot, ReadId(u64::MAX));
        let group_offsets: Vec<_> =
            self.disks.reads.waiting.extract_if(on_disk, |_, _| true).collect();
        group_offsets.into_iter().for_each(|(_, reader)| reader.fail(self, ReadError::Missing));
    }
}
