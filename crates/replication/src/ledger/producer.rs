//! One producer's last few batches in one partition, so that a retry lands once.
//!
//! # Invariant
//!
//! The remembered batches are the producer's latest, of one epoch, with no hole in their
//! sequences and no transaction marker after any of them. So only the next sequence is stored,
//! and each batch's own is found by counting back.

use std::cmp::Ordering;

use hawser_model::{Offset, ProducerEpoch, ProducerId, Sequence, Timestamp, TransactionSerial};
use hawser_protocol::batch::{BatchHeader, Kind, Stamp};
use serde::{Deserialize, Serialize};

/// As many as a client may have in flight on one connection.
const REMEMBERED: usize = 5;

/// Sequences wrap, so one that is further back than this might as well be ahead.
const LONGEST_UNBROKEN: u32 = 1 << 29;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Producer {
    pub id: ProducerId,
    pub epoch: ProducerEpoch,
    pub next_sequence: Sequence,
    /// In cluster time, not by the records' timestamps: a scan may be a day old when it is sent.
    pub last_seen: Timestamp,
    /// Of the latest transaction that has ended here, in any epoch. 0 if none has.
    last_marker: TransactionSerial,
    /// How many sequences before the next are in the log with no hole and no marker among them.
    unbroken: u32,
    /// Newest first. A span of 0 marks an unused place.
    bases: [Offset; REMEMBERED],
    spans: [u32; REMEMBERED],
}

const _: () = assert!(size_of::<Producer>() <= 96, "a broker holds tens of millions of these");

/// What a leader makes of a batch's stamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It is the one that was due.
    Next,
    /// It is not the producer's first, but what came before may have expired here.
    Unverifiable,
    /// It is already in the log at this offset, though perhaps not yet committed.
    Duplicate(Offset),
    /// It is in the log somewhere before this offset. A client that turns to a new leader may
    /// send many batches there before it retries those that it left with the old one.
    OldDuplicate { before: Offset },
    /// It is neither due nor known to be in the log.
    OutOfOrder,
    /// The producer has moved on to a later epoch.
    Fenced,
}

impl Producer {
    /// One that has written nothing yet.
    pub fn new(stamp: Stamp) -> Self {
        Self {
            id: stamp.id,
            epoch: stamp.epoch,
            next_sequence: Sequence::ZERO,
            last_seen: Timestamp::default(),
            last_marker: TransactionSerial::default(),
            unbroken: 0,
            bases: [Offset::ZERO; REMEMBERED],
            spans: [0; REMEMBERED],
        }
    }

    pub fn last_marker(&self) -> Option<TransactionSerial> {
        Some(self.last_marker).filter(|serial| serial.get() > 0)
    }

    pub fn latest_batch(&self) -> Option<Offset> {
        (self.spans[0] > 0).then_some(self.bases[0])
    }

    pub fn judge(&self, stamp: Stamp, span: u32) -> Verdict {
        match (stamp.epoch.cmp(&self.epoch), stamp.sequence) {
            (Ordering::Less, _) => Verdict::Fenced,
            (_, None) | (Ordering::Greater, Some(Sequence::ZERO)) => Verdict::Next,
            (Ordering::Greater, Some(_)) => Verdict::OutOfOrder,
            (Ordering::Equal, Some(sequence)) if sequence == self.next_sequence => Verdict::Next,
            (Ordering::Equal, Some(sequence)) => self.look_back(sequence, span),
        }
    }

    fn look_back(&self, sequence: Sequence, span: u32) -> Verdict {
        let distance = self.next_sequence.minus(sequence.get()).get();
        let mut remembered = 0;
        for (&base, its_span) in self.bases.iter().zip(self.spans) {
            remembered = its_span.saturating_add(remembered);
            if (distance, span) == (remembered, its_span) {
                return Verdict::Duplicate(base);
            }
        }
        if (remembered.saturating_add(span)..=self.unbroken).contains(&distance) {
            return Verdict::OldDuplicate { before: self.bases[REMEMBERED - 1] };
        }
        Verdict::OutOfOrder
    }

    /// Takes in a batch of the log. It judges nothing: the leader did.
    pub fn apply(&mut self, stamp: Stamp, batch: &BatchHeader) {
        if stamp.epoch > self.epoch {
            *self = Self { last_marker: self.last_marker, ..Self::new(stamp) };
        }
        if let Kind::Marker { serial, .. } = batch.contents.kind {
            self.last_marker = serial;
        }
        self.last_seen = batch.appended_at;
        let is_marker = matches!(batch.contents.kind, Kind::Marker { .. });
        if is_marker || stamp.sequence.is_some_and(|sequence| sequence != self.next_sequence) {
            (self.spans, self.unbroken) = ([0; REMEMBERED], 0);
        }
        if let Some(sequence) = stamp.sequence {
            self.bases.rotate_right(1);
            self.spans.rotate_right(1);
            (self.bases[0], self.spans[0]) = (batch.base, batch.contents.span);
            self.unbroken = self.unbroken.saturating_add(batch.contents.span).min(LONGEST_UNBROKEN);
            self.next_sequence = sequence.plus(batch.contents.span);
        }
    }
}
