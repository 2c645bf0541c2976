//! Tracks the reads of committed batches that have been sent to one disk.
//!
//! # Invariant
//!
//! Each read is answered exactly once: by its disk, or with `ReadError::Missing` if the disk fails
//! or hangs, or its client has gone. The disk has only a few reads for fetches at a time. The others
//! wait here, where connections take turns and a read can still be withdrawn.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use hawser_storage::{Command, FetchPart, ReadError, ReadId};

use crate::event::{ConnectionId, RequestId};
use crate::outbox::Outbox;
use crate::waiter::{Outcome, Waiter};

/// Enough to keep a disk busy while its answers are on their way. One request may take it beyond that.
const MOST_FETCH_READS: usize = 64;

#[derive(Default)]
pub struct Reads {
    last_id: u64,
    waiting: BTreeMap<ReadId, Waiter>,
    /// How many reads the disk has not answered, including those that nobody waits for any more.
    owed: usize,
    silence: Duration,
    /// Those among them that are for fetches.
    for_fetches: BTreeSet<ReadId>,
    held: BTreeMap<ConnectionId, VecDeque<Held>>,
    last_served: Option<ConnectionId>,
}

/// What one Fetch request reads from the disk.
struct Held {
    request: RequestId,
    parts: Vec<FetchPart>,
    max_bytes: u32,
}

impl Reads {
    /// How long the disk has owed an answer without giving one or making progress on a search, on
    /// the overload detector's clock.
    pub fn silence(&self) -> Duration {
        self.silence
    }

    pub fn tick(&mut self, elapsed: Duration) {
        if self.owed > 0 {
            self.silence += elapsed;
        }
    }

    pub fn note_progress(&mut self) {
        self.silence = Duration::ZERO;
    }

    pub fn begin(&mut self, waiter: Waiter) -> ReadId {
        self.owed += 1;
        self.register(waiter)
    }

    /// Keeps a read for a fetch until [`Self::release`] returns it, with the request's other reads.
    /// Together they return about `max_bytes`.
    pub fn hold(
        &mut self,
        request: RequestId,
        max_bytes: u32,
        waiter: Waiter,
        part: impl FnOnce(ReadId) -> FetchPart,
    ) {
        let part = part(self.register(waiter));
        let queue = self.held.entry(request.connection).or_default();
        match queue.back_mut().filter(|last| last.request == request) {
            Some(held) => held.parts.push(part),
            None => queue.push_back(Held { request, parts: vec![part], max_bytes }),
        }
    }

    fn register(&mut self, waiter: Waiter) -> ReadId {
        self.last_id += 1;
        self.waiting.insert(ReadId(self.last_id), waiter);
        ReadId(self.last_id)
    }

    /// The reads of the next held request, if the disk has room for them.
    pub fn release(&mut self) -> Option<Command> {
        if self.for_fetches.len() >= MOST_FETCH_READS {
            return None;
        }
        let after = self.last_served.map_or(Bound::Unbounded, Bound::Excluded);
        let (&connection, _) =
            self.held.range((after, Bound::Unbounded)).chain(&self.held).next()?;
        let mut queue = self.held.remove(&connection)?;
        let Held { parts, max_bytes, .. } = queue.pop_front()?;
        if !queue.is_empty() {
            self.held.insert(connection, queue);
        }
        (self.last_served, self.owed) = (Some(connection), self.owed + parts.len());
        self.for_fetches.extend(parts.iter().map(|part| part.id));
        Some(Command::Fetch { parts, max_bytes })
    }

    /// Fails the held reads of a connection that has closed.
    pub fn withdraw(&mut self, out: &mut Outbox, connection: ConnectionId) {
        let held = self.held.remove(&connection).into_iter().flatten();
        for waiter in held.flat_map(|it| it.parts).filter_map(|it| self.waiting.remove(&it.id)) {
            out.wake(waiter, Outcome::ReadFailed(ReadError::Missing));
        }
    }

    pub fn finish(&mut self, out: &mut Outbox, id: ReadId, result: Result<Outcome, ReadError>) {
        self.owed = self.owed.checked_sub(1).expect("a disk answers each read only once");
        self.note_progress();
        self.for_fetches.remove(&id);
        if let Some(waiter) = self.waiting.remove(&id) {
            out.wake(waiter, result.unwrap_or_else(Outcome::ReadFailed));
        }
    }

    /// Fails every read that waits for the disk.
    pub fn abandon(&mut self, out: &mut Outbox) {
        self.held.clear();
        for waiter in std::mem::take(&mut self.waiting).into_values() {
            out.wake(waiter, Outcome::ReadFailed(ReadError::Missing));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{SECOND, waiter, woken};

    #[test]
    fn a_connection_with_many_reads_takes_turns_with_the_others() {
        let mut reads = Reads::default();
        let mut hold = |connection, serial| {
            let (replica_id, range) = Default::default();
            let request = RequestId { connection: ConnectionId(connection), serial };
            let part = |id| FetchPart { id, replica_id, range, max_bytes: 1 };
            reads.hold(request, 1, Waiter::Nobody, part);
        };
        (0..100).for_each(|serial| hold(1, serial));
        hold(2, 0);

        let released = Vec::from_iter(std::iter::from_fn(|| reads.release()));

        assert_eq!(released.len(), MOST_FETCH_READS);
        assert!(matches!(&released[1], Command::Fetch { parts, .. } if parts[0].id == ReadId(101)));
    }

    #[test]
    fn a_hung_read_is_answered_once_and_counts_against_its_disk_until_it_returns() {
        let (mut reads, mut out) = (Reads::default(), Outbox::default());
        let id = reads.begin(waiter(1));
        reads.abandon(&mut out);
        reads.tick(SECOND);
        assert_eq!(reads.silence(), SECOND);

        reads.finish(&mut out, id, Err(ReadError::Gone));
        reads.tick(SECOND);
        assert_eq!(reads.silence(), Duration::ZERO);
        assert_eq!(woken(&mut out), ["1: ReadFailed(Missing)"]);
    }
}
