//! Tracks the reads of committed batches that have been sent to one disk.
//!
//! # Invariant
//!
//! Each read is answered exactly once: by its disk, or with `ReadError::Missing` if the disk fails
//! or hangs.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_storage::{ReadError, ReadId};

use crate::outbox::Outbox;
use crate::waiter::{Outcome, Waiter};

#[derive(Default)]
pub struct Reads {
    last_id: u64,
    waiting: BTreeMap<ReadId, Waiter>,
    /// How many reads the disk has not answered, including those that nobody waits for any more.
    owed: usize,
    silence: Duration,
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
        (self.last_id, self.owed) = (self.last_id + 1, self.owed + 1);
        self.waiting.insert(ReadId(self.last_id), waiter);
        ReadId(self.last_id)
    }

    pub fn finish(&mut self, out: &mut Outbox, id: ReadId, result: Result<Outcome, ReadError>) {
        self.owed = self.owed.checked_sub(1).expect("a disk answers each read only once");
        self.note_progress();
        if let Some(waiter) = self.waiting.remove(&id) {
            out.wake(waiter, result.unwrap_or_else(Outcome::ReadFailed));
        }
    }

    /// Fails every read that waits for the disk.
    pub fn abandon(&mut self, out: &mut Outbox) {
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
