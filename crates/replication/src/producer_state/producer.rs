//! One producer's last five batches in one partition, so that a retry is not appended twice.
//!
//! # Invariant
//!
//! The remembered batches are the producer's latest, of one epoch, with consecutive sequences and
//! no transaction marker after any of them. A batch counts as a retry of one of them only if it has
//! the same fingerprint (a hash of the batch). Sequence numbers alone prove nothing, since a client
//! may use them again for other records.

use std::cmp::Ordering;

use hawser_model::{Offset, ProducerEpoch, ProducerId, Sequence, Timestamp, TransactionSerial};
use hawser_protocol::batch::{BatchHeader, Fingerprint, Fingerprints, Kind, Outcome, Stamp};

use super::place::Place;

/// As many batches as a client may have in flight on one connection.
const REMEMBERED: usize = 5;

/// Caps a [`Streak`]. Sequences wrap, so one that is further behind could just as well be ahead.
const LONGEST_UNBROKEN: u32 = 1 << 29;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Producer {
    pub id: ProducerId,
    pub epoch: ProducerEpoch,
    pub next_sequence: Sequence,
    /// False if only a marker has been seen, which says nothing about the sequence in its epoch.
    is_sequence_known: bool,
    /// When the producer's last batch was appended, in cluster time. Record timestamps are not
    /// used, because a record may be a day old when it is sent.
    pub last_seen: Timestamp,
    /// The serial number of the latest transaction that has ended here, in any epoch. 0 if none
    /// has.
    last_marker: TransactionSerial,
    streak: Streak,
    /// The base offsets of the last five batches, newest first.
    bases: [Place; REMEMBERED],
    /// The fingerprints of the same batches. An unused entry has the default value.
    fingerprints: [Fingerprint; REMEMBERED],
}

const _: () = assert!(size_of::<Producer>() <= 96, "a broker holds tens of millions of these");

/// A count and a flag, in one word because a [`Producer`] has no byte to spare.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Streak(u32);

impl Streak {
    const ONLY_COMMITS: u32 = 1 << 31;

    fn new(unbroken: u32, has_only_commits: bool) -> Self {
        Self(unbroken.min(LONGEST_UNBROKEN) | if has_only_commits { Self::ONLY_COMMITS } else { 0 })
    }

    /// How many consecutive sequences before the next one are in the log with no marker among them.
    fn unbroken(self) -> u32 {
        self.0 & !Self::ONLY_COMMITS
    }

    /// Whether the state has seen a marker, but no abort in its epoch.
    fn has_only_commits(self) -> bool {
        self.0 & Self::ONLY_COMMITS != 0
    }
}

/// The part of an expired producer's state that decides what it may write next.
#[derive(Clone, Copy, Debug)]
pub struct FinalState {
    epoch: ProducerEpoch,
    next_sequence: Sequence,
    is_sequence_known: bool,
    last_marker: TransactionSerial,
}

/// What a log can say of a batch without reading the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    Judged(Verdict),
    /// The batch is already in the log at this offset, though perhaps not yet committed.
    Duplicate(Offset),
    /// Nothing can be said until this page of the archive has been read.
    Unread(u32),
    /// No replica has the page that may have this producer. Only a search of the log can tell more.
    StateLost,
}

/// How a batch's epoch and sequence compare with its producer's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The batch has the expected sequence, or needs none, and may be appended.
    Next,
    /// The producer's state may have been lost, so the expected sequence is not known.
    Unverifiable,
    /// The producer has probably written here, and its state has been dropped or is corrupt.
    Forgotten,
    /// The batch may be a retry, or of a fenced epoch, and nothing is left that could tell.
    Untraceable,
    /// The sequence has been used, but these records cannot be shown to be in the log.
    SequenceUsed,
    /// The sequence is neither the expected one nor known to have been used.
    OutOfOrder,
    /// The producer has moved on to a later epoch.
    Fenced,
}

impl Producer {
    /// A producer that has written nothing yet.
    pub fn new(stamp: Stamp) -> Self {
        Self {
            id: stamp.id,
            epoch: stamp.epoch,
            next_sequence: Sequence::ZERO,
            is_sequence_known: false,
            last_seen: Timestamp::default(),
            last_marker: TransactionSerial::default(),
            streak: Streak::default(),
            bases: Default::default(),
            fingerprints: Default::default(),
        }
    }

    pub fn final_state(&self) -> FinalState {
        let Self { epoch, next_sequence, is_sequence_known, last_marker, .. } = *self;
        FinalState { epoch, next_sequence, is_sequence_known, last_marker }
    }

    pub fn resuming(id: ProducerId, final_state: FinalState) -> Self {
        let FinalState { epoch, next_sequence, is_sequence_known, last_marker } = final_state;
        let blank = Self::new(Stamp { id, epoch, sequence: None });
        Self { next_sequence, is_sequence_known, last_marker, ..blank }
    }

    pub fn is_sequence_known(&self) -> bool {
        self.is_sequence_known
    }

    pub fn last_marker(&self) -> Option<TransactionSerial> {
        Some(self.last_marker).filter(|serial| serial.get() > 0)
    }

    /// False if this state has seen no abort marker in its epoch.
    pub fn may_have_aborted(&self) -> bool {
        self.last_marker().is_some() && !self.streak.has_only_commits()
    }

    pub fn latest_batch(&self) -> Option<Offset> {
        self.bases.into_iter().map(Place::offset).max().filter(|_| self.streak.unbroken() > 0)
    }

    /// Checks the epoch and sequence only, so a retry gets [`Verdict::SequenceUsed`] too.
    pub fn judge(&self, stamp: Stamp) -> Verdict {
        match (stamp.epoch.cmp(&self.epoch), stamp.sequence) {
            (Ordering::Less, _) => Verdict::Fenced,
            (_, None) | (Ordering::Greater, Some(Sequence::ZERO)) => Verdict::Next,
            (Ordering::Equal, Some(sequence)) if sequence == self.next_sequence => Verdict::Next,
            (Ordering::Equal, _) if !self.is_sequence_known => Verdict::Unverifiable,
            (Ordering::Equal, Some(sequence)) if self.has_used(sequence) => Verdict::SequenceUsed,
            _ => Verdict::OutOfOrder,
        }
    }

    /// Whether the stamp is of this epoch, and its sequence is before the expected one.
    pub fn has_passed(&self, stamp: Stamp) -> bool {
        stamp.epoch == self.epoch
            && stamp.sequence.is_some_and(|it| self.next_sequence.is_after(it))
    }

    /// Whether some batch in the log has this sequence, and no transaction marker after it.
    fn has_used(&self, sequence: Sequence) -> bool {
        self.next_sequence.minus(sequence.get()).get() <= self.streak.unbroken()
    }

    /// The offset of the remembered batch that has these records.
    pub fn find(&self, batch: &Fingerprints) -> Option<Offset> {
        self.fingerprints
            .iter()
            .position(|it| batch.matches(*it))
            .map(|place| self.bases[place].offset())
    }

    /// The log append time of the remembered batch at `base`, if it has been kept.
    pub fn append_time(&self, base: Offset) -> Option<Timestamp> {
        self.bases.iter().find(|it| it.offset() == base)?.time(self.last_seen)
    }

    /// Whether the batch at `base` is remembered, under just this fingerprint.
    pub fn remembers(&self, base: Offset, fingerprint: Fingerprint) -> bool {
        self.bases
            .map(Place::offset)
            .iter()
            .zip(&self.fingerprints)
            .any(|it| it == (&base, &fingerprint))
    }

    /// Whether this state has some batches, but fewer than five.
    pub fn has_few_batches(&self) -> bool {
        self.streak.unbroken() > 0 && self.fingerprints.contains(&Fingerprint::default())
    }

    /// The offset at which an `earlier` state of this producer has this one's newest batch.
    pub fn newest_batch_in(&self, earlier: &Self) -> Option<Offset> {
        let place = earlier.fingerprints.iter().position(|it| *it == self.fingerprints[0])?;
        (earlier.epoch == self.epoch).then_some(earlier.bases[place].offset())
    }

    /// Applies a batch of the log without checking it, since the leader has done that. Returns the
    /// batch that is no longer among the last five.
    pub fn apply(
        &mut self,
        stamp: Stamp,
        batch: &BatchHeader,
        keeps_times: bool,
    ) -> Option<(Offset, Fingerprint)> {
        if stamp.epoch > self.epoch {
            let last_marker = self.last_marker;
            let streak = Streak::new(0, self.last_marker().is_some());
            *self = Self { is_sequence_known: true, last_marker, streak, ..Self::new(stamp) };
        }
        if let Kind::Marker { serial, outcome } = batch.contents.kind {
            self.streak = Streak::new(0, outcome == Outcome::Commit && !self.may_have_aborted());
            self.last_marker = serial;
        }
        let (before, now) = (self.last_seen, batch.appended_at);
        for place in &mut self.bases {
            if let Some(time) = place.time(before) {
                *place = Place::new(place.offset(), Some(time), now);
            }
        }
        self.last_seen = now;
        let own = Place::new(batch.base, keeps_times.then_some(batch.contents.max_timestamp), now);
        if let Some(place) = self.place_of_replaced(stamp, batch) {
            self.bases[place] = own;
            return None;
        }
        let skips = stamp.sequence.is_some_and(|sequence| sequence != self.next_sequence);
        if skips || self.streak.unbroken() == 0 {
            (self.bases, self.fingerprints) = Default::default();
            self.streak = Streak::new(0, self.streak.has_only_commits());
        }
        self.next_sequence = stamp.sequence?.plus(batch.contents.span);
        self.is_sequence_known = true;
        let unbroken = self.streak.unbroken().saturating_add(batch.contents.span);
        self.streak = Streak::new(unbroken, self.streak.has_only_commits());

        let oldest = (self.bases[REMEMBERED - 1].offset(), self.fingerprints[REMEMBERED - 1]);
        self.bases.copy_within(..REMEMBERED - 1, 1);
        self.fingerprints.copy_within(..REMEMBERED - 1, 1);
        (self.bases[0], self.fingerprints[0]) = (own, batch.fingerprint);
        (oldest.1 != Fingerprint::default()).then_some(oldest)
    }

    /// A remembered batch is appended again if an unclean election has given it up. It then takes
    /// its own place among the last five, and the sequence stays where it is.
    fn place_of_replaced(&self, stamp: Stamp, batch: &BatchHeader) -> Option<usize> {
        let is_same = |it: &Fingerprint| *it == batch.fingerprint && *it != Fingerprint::default();
        self.fingerprints.iter().position(is_same).filter(|_| self.has_passed(stamp))
    }
}

hawser_format::schema! {
    fixed Producer {
        id: ProducerId, epoch: ProducerEpoch, next_sequence: Sequence,
        is_sequence_known: bool, last_seen: Timestamp, last_marker: TransactionSerial,
        streak: Streak, bases: [Place; REMEMBERED], fingerprints: [Fingerprint; REMEMBERED],
    }
    newtype Streak(u32)
    fixed FinalState {
        epoch: ProducerEpoch, next_sequence: Sequence, is_sequence_known: bool,
        last_marker: TransactionSerial,
    }
}
