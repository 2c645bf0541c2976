//! Reads and searches the records that only the object store has.
//!
//! # Invariant
//!
//! A reader waits for a bounded time, however slow the store is. The read goes on, and the reader's
//! next attempt joins it. A failure is only ever reported as "try again", and not before that time is
//! up, so that no client spins.

mod sequels;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use hawser_model::{Instant, Offset, PartitionId};
use hawser_protocol::batch::up_to_bytes;
use hawser_protocol::peer::backfill::Chunk;
use hawser_storage::{Headers, ReadError};
use hawser_tiering::{Aborted, Command, Reply};

use self::sequels::Sequels;
use super::store::Store;
use crate::disks::Query;
use crate::env::Env;
use crate::waiter::{Outcome, Waiter};

/// Kafka's `remote.fetch.max.wait.ms`. The response's other partitions wait this long too.
const FETCH_WAIT: Duration = Duration::from_millis(500);
/// Well within the time that clients give a request.
const SEARCH_WAIT: Duration = Duration::from_secs(15);
const HEADERS_READ_BYTES: u32 = 4 << 20;
/// What the commands under way may return, each counted as at least [`LEAST_BYTES`].
const MOST_BYTES: u64 = 256 << 20;
const LEAST_BYTES: u32 = 16 << 10;

#[derive(Default)]
pub struct Reads {
    /// By the id of the command.
    under_way: BTreeMap<u64, UnderWay>,
    by_start: BTreeMap<(PartitionId, Offset), u64>,
    bytes: u64,
    /// The readers that have no command, and only wait for their time to be up.
    failed: Vec<Reader>,
    sequels: Sequels,
}

struct UnderWay {
    start: Option<(PartitionId, Offset)>,
    bytes: u64,
    readers: Vec<Reader>,
}

struct Reader {
    waiter: Waiter,
    deadline: Instant,
    /// What it wants of the batches, and before which offset. `None` for a search.
    wanted: Option<(Query, Offset)>,
}

impl Reads {
    pub fn begin(
        &mut self,
        env: &mut Env,
        store: &mut Store,
        id: PartitionId,
        range: Range<Offset>,
        query: Query,
        waiter: Waiter,
    ) {
        let wait = if matches!(query, Query::Fetch { .. }) { FETCH_WAIT } else { SEARCH_WAIT };
        let (now, wanted) = (env.view.now(), Some((query, range.end)));
        let reader = Reader { waiter, deadline: now + wait, wanted };
        // A follower's metadata may be behind its leader's.
        let needed = if matches!(query, Query::Time(_)) { range.end } else { range.start + 1 };
        let tiered = env.view.cluster.partition(id).and_then(|it| it.tiered.as_deref());
        let tiered = tiered.filter(|it| needed <= it.uploaded.end.max(it.local_start));
        let Some(tiered) = tiered else { return self.fail(now, [reader]) };
        let (manifest, hole_end) = (tiered.uploaded.manifest, range.end.min(tiered.local_start));
        let range = range.start..range.end.min(tiered.uploaded.end);
        let max_bytes = match query {
            _ if range.is_empty() => {
                let hole = Chunk { range: range.start..hole_end, batches: Vec::new() };
                return reader.give(env, &hole, &[]);
            }
            Query::Time(query) => {
                let command = Command::FindTime { manifest, range, query };
                return self.search(env, store, command, reader.waiter);
            }
            Query::Fetch { max_bytes, .. }
            | Query::Batches { max_bytes, .. }
            | Query::Deliveries { max_bytes } => max_bytes,
            Query::Headers(_) => HEADERS_READ_BYTES,
        };
        let start = (id, range.start);
        if let Some((chunk, aborted)) = self.sequels.take(start) {
            self.read_on(env, store, start, reader.wanted, chunk.range.end);
            return reader.give(env, &chunk, &aborted);
        }
        match self.by_start.get(&start).and_then(|it| self.under_way.get_mut(it)) {
            Some(under_way) => under_way.readers.push(reader),
            None => {
                let command = Command::Read { manifest, range, max_bytes };
                self.call(env, store, command, (Some(start), max_bytes), Some(reader))
            }
        }
    }

    /// A reader has been given the batches from `start` up to `next`. If it is replaying, this begins its
    /// next read, so that its next fetch is answered in the step in which it arrives.
    fn read_on(
        &mut self,
        env: &mut Env,
        store: &mut Store,
        start @ (id, _): (PartitionId, Offset),
        wanted: Option<(Query, Offset)>,
        next: Offset,
    ) {
        if let Some((Query::Fetch { max_bytes, .. }, end)) = wanted
            && let Some(tiered) = env.view.cluster.partition(id).and_then(|it| it.tiered.as_deref())
            && let range = (next..end.min(tiered.uploaded.end))
            && !range.is_empty()
            && self.sequels.expect(start, next, max_bytes.max(LEAST_BYTES), env.view.now())
            && !self.by_start.contains_key(&(id, next))
        {
            let command = Command::Read { manifest: tiered.uploaded.manifest, range, max_bytes };
            self.call(env, store, command, (Some((id, next)), max_bytes), None);
        }
    }

    pub fn search(&mut self, env: &mut Env, store: &mut Store, command: Command, waiter: Waiter) {
        let reader = Reader { waiter, deadline: env.view.now() + SEARCH_WAIT, wanted: None };
        self.call(env, store, command, (None, 0), Some(reader));
    }

    fn call(
        &mut self,
        env: &mut Env,
        store: &mut Store,
        command: Command,
        (start, max_bytes): (Option<(PartitionId, Offset)>, u32),
        reader: Option<Reader>,
    ) {
        if self.bytes >= MOST_BYTES {
            return self.fail(env.view.now(), reader);
        }
        let (id, bytes) = (store.call_for_readers(env, command), max_bytes.max(LEAST_BYTES).into());
        self.bytes += bytes;
        self.by_start.extend(start.zip(Some(id)));
        self.under_way.insert(id, UnderWay { start, bytes, readers: Vec::from_iter(reader) });
    }

    fn fail(&mut self, now: Instant, readers: impl IntoIterator<Item = Reader>) {
        let hasten = |it: Reader| Reader { deadline: it.deadline.min(now + FETCH_WAIT), ..it };
        self.failed.extend(readers.into_iter().map(hasten));
    }

    pub fn finish(&mut self, env: &mut Env, store: &mut Store, id: u64, reply: Option<Reply>) {
        let UnderWay { start, bytes, readers } = self.under_way.remove(&id).expect("it was begun");
        start.and_then(|it| self.by_start.remove(&it));
        self.bytes -= bytes;
        if let (Some(start), Some(Reply::Read { chunk, aborted })) = (start, &reply) {
            match readers.first() {
                Some(reader) => self.read_on(env, store, start, reader.wanted, chunk.range.end),
                None => self.sequels.keep(start, chunk, aborted),
            }
        }
        for reader in readers {
            match &reply {
                Some(Reply::Read { chunk, aborted }) => reader.give(env, chunk, aborted),
                &Some(Reply::FoundTime(it)) => env.out.wake(reader.waiter, Outcome::FoundTime(it)),
                &Some(Reply::FoundEpoch { epoch, end }) => {
                    env.out.wake(reader.waiter, Outcome::FoundEpoch(epoch, end))
                }
                _ => self.fail(env.view.now(), [reader]),
            }
        }
    }

    pub fn tick(&mut self, env: &mut Env) {
        let now = env.view.now();
        self.sequels.forget_old(now);
        for readers in
            self.under_way.values_mut().map(|it| &mut it.readers).chain([&mut self.failed])
        {
            for Reader { waiter, wanted, .. } in readers.extract_if(.., |it| it.deadline <= now) {
                let outcome = match wanted {
                    Some((Query::Fetch { .. }, _)) => Outcome::Due,
                    _ => Outcome::ReadFailed(ReadError::Missing),
                };
                env.out.wake(waiter, outcome);
            }
        }
    }
}

impl Reader {
    /// The chunk may have been read for another reader, with other limits.
    fn give(self, env: &mut Env, chunk: &Chunk, aborted: &[Aborted]) {
        let (query, end) = self.wanted.expect("it reads batches");
        let within = chunk.batches.iter().take_while(|it| it.header.base < end);
        let cut = |max_bytes: u32| {
            let batches = up_to_bytes(within.clone(), max_bytes as usize);
            let next = chunk.batches.get(batches.len()).map(|it| it.header.base);
            Chunk { range: chunk.range.start..next.unwrap_or(chunk.range.end), batches }
        };
        let outcome = match query {
            Query::Fetch { max_bytes, .. } | Query::Deliveries { max_bytes } => {
                Outcome::ReadRemote((cut(max_bytes), aborted.to_vec()).into())
            }
            Query::Batches { max_bytes, .. } => Outcome::Read(cut(max_bytes)),
            Query::Headers(_) => Outcome::ReadHeaders(Headers {
                headers: within.map(|it| it.header).collect(),
                end: chunk.range.end.min(end),
            }),
            Query::Time(_) => Outcome::FoundTime(None),
        };
        env.out.wake(self.waiter, outcome);
    }
}
