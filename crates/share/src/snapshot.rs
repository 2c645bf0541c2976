//! What of a delivery survives its leader.
//!
//! # Invariant
//!
//! A snapshot is whole, and never a change to an earlier one. A record that is held appears as it was
//! before its acquisition, so a new leader frees all locks and charges no attempt for them.

use hawser_model::{FeatureLevel, Offset};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Snapshot {
    /// Every record before it is finished.
    pub start: Offset,
    /// The offsets from `start` on. Those after them have never been delivered.
    pub stretches: Vec<Stretch>,
    /// The dead letters that have yet to be written, oldest first. Their records are finished.
    pub letters: Vec<Letters>,
    /// The `share.auto.offset.reset` by which the start was found, until a leader has confirmed that it
    /// was in force. Nothing is delivered before that.
    pub unconfirmed_reset: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stretch {
    pub length: u64,
    /// How often they have been delivered. `None` if they are finished.
    pub count: Option<u16>,
}

/// The dead letters of `length` consecutive records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Letters {
    pub first: Offset,
    pub length: u64,
    pub count: u16,
    pub cause: Cause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    Rejected,
    OutOfAttempts,
}

hawser_format::schema! {
    struct Snapshot {
        0 start: Offset, 1 stretches: Vec<Stretch>, 2 letters: Vec<Letters>,
        170 unconfirmed_reset: Option<String> [since 7],
    }
    fixed Stretch { length: u64, count: Option<u16> }
    fixed Letters { first: Offset, length: u64, count: u16, cause: Cause }
    enum Cause { 0 Rejected, 1 OutOfAttempts }
}

impl Snapshot {
    /// From this feature level on, [`Self::unconfirmed_reset`] can be stored.
    pub const UNCONFIRMED_FROM: FeatureLevel = FeatureLevel::new(7);

    pub fn at(start: Offset) -> Self {
        Self { start, ..Self::default() }
    }

    pub fn waiting_letters(&self) -> u64 {
        self.letters.iter().map(|it| it.length).sum()
    }

    /// How many offsets of a log with these bounds are unfinished, or await their dead letter.
    pub fn lag(&self, log_start: Offset, log_end: Offset) -> u64 {
        let in_log = |from: Offset, to: Offset| {
            to.min(log_end).get().saturating_sub(from.max(log_start).get())
        };
        let (mut next, mut unfinished) = (self.start, 0);
        for Stretch { length, count } in &self.stretches {
            unfinished += count.map_or(0, |_| in_log(next, next + *length));
            next = next + *length;
        }
        unfinished + in_log(next, log_end) + self.waiting_letters()
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.stretches[..]) + size_of_val(&self.letters[..])
    }
}
