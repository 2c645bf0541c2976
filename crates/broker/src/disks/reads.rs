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

use hawser_storage::{Command, ReadError, ReadId};

use crate::event::ConnectionId;
use crate::outbox::Outbox;
use crate::waiter::{Outcome, Waiter};

/// Enough to keep a disk busy while its answers are on their way.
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
    held: BTreeMap<ConnectionId, VecDeque<(ReadId, Command)>>,
    last_served: Option<ConnectionId>,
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

    /// Keeps a read for a fetch until [`Self::release`] returns it.
    pub fn hold(
        &mut self,
        connection: ConnectionId,
        waiter: Waiter,
        command: impl FnOnce(ReadId) -> Command,
    ) {
        let id = self.register(waiter);
        self.held.entry(connection).or_default().push_back((id, command(id)));
    }

    fn register(&mut self, waiter: Waiter) -> ReadId {
        self.last_id += 1;
        self.waiting.insert(ReadId(self.last_id), waiter);
        ReadId(self.last_id)
    }

    /// The next held read, if the disk has room for it.
    pub fn release(&mut self) -> Option<Command> {
        if self.for_fetches.len() >= MOST_FETCH_READS {
            return None;
        }
        let after = self.last_served.map_or(Bound::Unbounded, Bound::Excluded);
        let (&connection, _) =
            self.held.range((after, Bound::Unbounded)).chain(&self.held).next()?;
        let mut queue = self.held.remove(&connection)?;
        let (id, command) = queue.pop_front()?;
        if !queue.is_empty() {
            self.held.insert(connection, queue);
        }
        (self.last_served, self.owed) = (Some(connection), self.owed + 1);
        self.for_fetches.insert(id);
        Some(command)
    }

    /// Fails the held reads of a connection that has closed.
    pub fn withdraw(&mut self, out: &mut Outbox, connection: ConnectionId) {
        let held = self.held.remove(&connection).into_iter().flatten();
        for waiter in held.filter_map(|(id, _)| self.waiting.remove(&id)) {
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
        let read = |id| Command::ReadPage { id, replica_id: Default::default(), number: 0 };
        (0..100).for_each(|_| reads.hold(ConnectionId(1), Waiter::Nobody, read));
        reads.hold(ConnectionId(2), Waiter::Nobody, read);

        let released = Vec::from_iter(std::iter::from_fn(|| reads.release()));

        assert_eq!(released.len(), MOST_FETCH_READS);
        assert!(matches!(released[1], Command::ReadPage { id: ReadId(101), .. }));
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
