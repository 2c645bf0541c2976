//! Searches a log for the original of a retry that the producer state no longer remembers.
//!
//! # Invariant
//!
//! A producer's epochs and sequences rise with its offsets. So the original, if the log has it, is
//! that producer's newest batch whose stamp is not after the retry's. The search goes back from the
//! producer's latest batch, in windows that grow, and ends at that batch or at the log's start.
//! It reads one bounded piece at a time, and keeps one header. If the first window shows the producer's
//! latest batch and not the original, a [`Shortcut`] is tried before the next.
//!
//! So a search passes its producer's latest header, if the log has any.

mod shortcut;

use std::cmp::{Ordering, Reverse};
use std::ops::Range;

use hawser_model::{Offset, Sequence, Timestamp};
use hawser_protocol::batch::{BatchHeader, Stamp, Submitted};

use self::shortcut::Shortcut;
use super::Log;
use super::producers::is_original;
use crate::producer_state::Verdict;

/// The first window has the headers that are in memory, up to the larger number of offsets, or else the smaller
/// number. A window is read from its start, perhaps one segment at a time, and most originals are near its end.
/// So it must begin small.
const SMALLEST_FIRST_WINDOW: u64 = 16;
const LARGEST_FIRST_WINDOW: u64 = 1024;
/// Each window is twice the last, or large enough for about so many batches, since each costs a seek.
const LEAST_BATCHES_PER_WINDOW: u64 = 64;

#[derive(Debug)]
pub struct RetrySearch {
    stamp: Stamp,
    /// The search goes back no further.
    floor: Offset,
    window: Range<Offset>,
    /// The window has been read up to here.
    next: Offset,
    newest: Option<BatchHeader>,
    /// The producer's last header so far, whatever its stamp.
    latest: Option<BatchHeader>,
    batches_in_window: u64,
    /// The earliest append time so far, of any producer's batch.
    earliest: Option<Timestamp>,
    /// The producer's latest batch when the search began.
    began_after: Option<Offset>,
    shortcut: Option<Shortcut>,
}

impl Log {
    /// `base` is the original's offset, if that is known and only its header is wanted.
    pub fn begin_retry_search(&self, stamp: Stamp, base: Option<Offset>) -> RetrySearch {
        let began_after = self.last_state(stamp.id).and_then(|it| it.latest_batch());
        let latest = base.or(began_after);
        let (floor, end) = (base.unwrap_or_default(), latest.map_or(self.end(), |it| it + 1));
        // What the log has given up is not found, even if its header is still at hand.
        let in_memory = self.tail.headers_start().max(self.earliest().min(self.tail.start()));
        let start = match in_memory < end {
            true => in_memory.max(before(end, LARGEST_FIRST_WINDOW)),
            false => before(end, SMALLEST_FIRST_WINDOW),
        };
        let window = start.max(floor)..end;
        let mut search = RetrySearch {
            stamp,
            floor,
            next: window.start,
            window,
            newest: None,
            latest: None,
            batches_in_window: 0,
            earliest: None,
            began_after,
            shortcut: None,
        };
        if search.window.start >= in_memory {
            search.take(self.tail.headers_within(search.window.clone()), end);
        }
        search
    }
}

impl RetrySearch {
    pub fn stamp(&self) -> Stamp {
        self.stamp
    }

    /// Whether only the header at this offset is wanted.
    pub fn is_for(&self, base: Offset) -> bool {
        self.floor == base && self.window.end == base + 1
    }

    /// Whether this has come further than another search for the same batch.
    pub fn is_ahead_of(&self, other: &Self) -> bool {
        let progress = |it: &Self| {
            (
                Reverse(it.window.end),
                it.next,
                it.newest.is_some(),
                it.shortcut.as_ref().map(|it| it.reads),
            )
        };
        (self.stamp, self.floor) == (other.stamp, other.floor) && progress(self) > progress(other)
    }

    /// Whether the result of a search that is over still holds. The batch may have been appended since.
    pub fn still_holds(&self, log: &Log) -> bool {
        log.last_state(self.stamp.id).is_some_and(|it| it.latest_batch() == self.began_after)
    }

    /// The offsets whose headers are wanted next. `None` once the search is over.
    pub fn advance(&mut self, log: &Log) -> Option<Range<Offset>> {
        let floor = self.floor.max(log.earliest());
        self.next = self.next.max(floor);
        if self.next >= self.window.end && self.newest.is_none() && self.window.start > floor {
            let Range { start, end } = self.window;
            if self.shortcut.is_none() {
                self.shortcut =
                    self.latest.and_then(|it| Shortcut::new(self.stamp, &it, floor..start));
            }
            if let Some(range) = self.shortcut.as_mut().and_then(|it| it.advance(floor)) {
                return Some(range);
            }
            let batches = std::mem::take(&mut self.batches_in_window).max(1);
            let growth = (LEAST_BATCHES_PER_WINDOW / batches).max(2);
            self.window = before(start, (end - start).saturating_mul(growth)).max(floor)..start;
            self.next = self.window.start;
        }
        Some(self.next..self.window.end).filter(|rest| !rest.is_empty())
    }

    /// Takes all the headers from the start of the range that was wanted up to `end`.
    pub fn take<'a>(&mut self, headers: impl Iterator<Item = &'a BatchHeader>, end: Offset) {
        if let Some(shortcut) = self.shortcut.as_mut().filter(|it| it.is_reading()) {
            self.newest = shortcut.take(headers, end);
            return;
        }
        let is_no_later = |other: Stamp| {
            let sequences = other.sequence.zip(self.stamp.sequence);
            other.epoch < self.stamp.epoch
                || sequences.is_some_and(|(other, own)| !other.is_after(own))
        };
        for header in headers {
            self.batches_in_window += 1;
            self.earliest = self.earliest.into_iter().chain([header.appended_at]).min();
            if let Some(other) = header.contents.producer.filter(|it| it.id == self.stamp.id) {
                self.latest = self.latest.filter(|it| it.base > header.base).or(Some(*header));
                self.newest = is_no_later(other).then_some(*header).or(self.newest);
            }
        }
        self.next = self.next.max(end);
    }

    /// Checks the stamp against the producer's last header, once the search is over. `None` if the log
    /// has none.
    pub fn judge(&self) -> Option<Verdict> {
        let contents = self.latest?.contents;
        let (last, sequence) = (contents.producer?, self.stamp.sequence.unwrap_or_default());
        let due = match self.stamp.epoch.cmp(&last.epoch) {
            Ordering::Less => return Some(Verdict::Fenced),
            Ordering::Equal => last.sequence.map(|it| it.plus(contents.span)),
            Ordering::Greater => Some(Sequence::ZERO),
        };
        Some(match due {
            _ if due.unwrap_or_default() == sequence => Verdict::Next,
            // A marker does not say which sequence is due.
            None => Verdict::Forgotten,
            Some(due) if due.is_after(sequence) => Verdict::SequenceUsed,
            Some(_) => Verdict::OutOfOrder,
        })
    }

    /// After a search that has found nothing: what has left the log was appended no later than this.
    pub fn earliest_append(&self) -> Option<Timestamp> {
        self.earliest
    }

    /// What the finished search has found.
    pub fn original(&self, retry: &Submitted) -> Option<BatchHeader> {
        self.newest.filter(|header| is_original(header, retry))
    }
}

fn before(offset: Offset, distance: u64) -> Offset {
    Offset::new(offset.get().saturating_sub(distance))
}
