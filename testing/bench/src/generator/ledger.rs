//! Squares what was acknowledged with what was read, for one partition.
//!
//! # Invariant
//!
//! If a reading raises no complaint and agrees with the acknowledgements, then every acknowledged
//! event was read once, intact, in its producer's order, at the offset that was promised.

use anyhow::{Result, ensure};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::event::Event;
use super::{Micros, records};

/// A set of events at their offsets, in a form that does not grow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub events: u64,
    fingerprint: u64,
}

#[derive(Debug, Default)]
pub struct Acknowledged {
    pub digest: Digest,
    latest: Micros,
}

#[derive(Debug, Default)]
pub struct Reading {
    pub digest: Digest,
    /// The next to read.
    pub offset: i64,
    next_sequences: FxHashMap<u32, u32>,
}

impl Digest {
    pub fn union(self, other: Self) -> Self {
        let fingerprint = self.fingerprint.wrapping_add(other.fingerprint);
        Self { events: self.events + other.events, fingerprint }
    }

    fn add(&mut self, event: &Event, offset: i64) {
        self.events += 1;
        self.fingerprint = self.fingerprint.wrapping_add(event.fingerprint(offset));
    }
}

impl Acknowledged {
    /// Returns how long the partition had kept these events waiting while acknowledging nothing.
    pub fn note(&mut self, events: impl Iterator<Item = Event>, base: i64, now: Micros) -> Micros {
        let mut oldest = now;
        for (offset, event) in (base..).zip(events) {
            self.digest.add(&event, offset);
            oldest = oldest.min(event.due);
        }
        let stall = now.saturating_sub(oldest.max(self.latest));
        self.latest = self.latest.max(now);
        stall
    }
}

impl Reading {
    /// Checks fetched batches, and hands on each event that it has not passed before.
    pub fn advance(&mut self, batches: &[u8], mut each: impl FnMut(Event)) -> Result<()> {
        let mut verdict = Ok(());
        records::decode(batches, |offset, value| {
            if offset < self.offset {
                return;
            }
            self.offset = offset + 1;
            // Empty records are the stall probe's.
            if verdict.is_ok() && !value.is_empty() {
                verdict = self.admit(offset, value).map(&mut each);
            }
        })?;
        verdict
    }

    fn admit(&mut self, offset: i64, value: &[u8]) -> Result<Event> {
        let Some(event) = Event::read(value) else {
            anyhow::bail!("the event at offset {offset} is corrupt");
        };
        let expected = self.next_sequences.entry(event.producer).or_default();
        ensure!(
            event.sequence == *expected,
            "offset {offset} holds event {} of producer {}, where its event {expected} was due",
            event.sequence,
            event.producer
        );
        *expected += 1;
        self.digest.add(&event, offset);
        Ok(event)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::generator::records::tests::batch;

    fn event(sequence: u32) -> Event {
        Event { producer: 1, sequence, due: 100 }
    }

    fn read(log: &[u32]) -> Result<Digest> {
        let mut reading = Reading::default();
        for (offset, &sequence) in (0..).zip(log) {
            reading.advance(&batch(offset, &[event(sequence)]), drop)?;
        }
        Ok(reading.digest)
    }

    fn acknowledge(base: i64, count: u32) -> Digest {
        let mut acknowledged = Acknowledged::default();
        acknowledged.note((0..count).map(event), base, 200);
        acknowledged.digest
    }

    #[test]
    fn a_faithful_log_agrees_with_its_acknowledgements() {
        assert_eq!(read(&[0, 1, 2]).unwrap(), acknowledge(0, 3));
    }

    #[test]
    fn a_lost_doubled_or_reordered_event_raises_a_complaint() {
        for log in [[0, 2, 3], [0, 1, 1], [0, 2, 1]] {
            assert!(read(&log).is_err(), "{log:?}");
        }
    }

    #[test]
    fn a_lost_tail_or_a_wrong_offset_disagrees() {
        assert_ne!(read(&[0, 1]).unwrap(), acknowledge(0, 3));
        assert_ne!(read(&[0, 1, 2]).unwrap(), acknowledge(1, 3));
    }

    #[test]
    fn a_stall_counts_only_while_something_waits() {
        let mut partition = Acknowledged::default();
        let due_at = |due| [Event { due, ..event(0) }].into_iter();
        assert_eq!(partition.note(due_at(1000), 0, 1010), 10);
        assert_eq!(partition.note(due_at(1005), 1, 1500), 490);
    }
}
