//! The newest batches of a log, in memory.
//!
//! # Invariant
//!
//! The batches are contiguous and reach the log's end. Just before them come the headers of the last few that have
//! been forgotten.

use std::collections::VecDeque;
use std::ops::Range;

use hawser_model::Offset;
use hawser_protocol::batch::{Batch, BatchHeader};

use crate::prefetch::{prefetch, prefetch_next};

/// A quiet partition's batches each cost several reads of the journal. Java's producer retries up to eight
/// batches back after a change of leader, which is further than its state remembers.
const KEPT_HEADERS: usize = 16;

#[derive(Debug)]
pub struct Tail {
    batches: VecDeque<Batch>,
    forgotten: VecDeque<BatchHeader>,
    /// Kept apart, since the oldest batch is seldom in the processor's cache.
    start: Offset,
    end: Offset,
}

impl Tail {
    pub fn empty_at(end: Offset) -> Self {
        Self { batches: VecDeque::new(), forgotten: VecDeque::new(), start: end, end }
    }

    pub fn start(&self) -> Offset {
        self.start
    }

    pub fn end(&self) -> Offset {
        self.end
    }

    pub fn prefetch(&self) {
        self.newest_first().take(2).for_each(prefetch);
    }

    pub fn prefetch_room(&self) {
        let (first, second) = self.batches.as_slices();
        prefetch_next(if second.is_empty() { first } else { second });
    }

    pub fn push(&mut self, batch: Batch) {
        assert_eq!(batch.header.base, self.end, "a batch continues its log");
        self.end = batch.header.end();
        self.batches.push_back(batch);
    }

    /// The batches that overlap `range`.
    pub fn within(&self, range: Range<Offset>) -> impl Iterator<Item = &Batch> {
        let first =
            if range.start >= self.end { self.batches.len() } else { self.place_of(range.start) };
        self.batches.range(first..).take_while(move |batch| batch.header.base < range.end)
    }

    /// From where on [`Self::headers_within`] has every header.
    pub fn headers_start(&self) -> Offset {
        self.forgotten.front().map_or(self.start, |it| it.base)
    }

    pub fn headers_within(&self, range: Range<Offset>) -> impl Iterator<Item = &BatchHeader> {
        let Range { start, end } = range;
        let forgotten = self.forgotten.iter().filter(move |it| it.end() > start && it.base < end);
        forgotten.chain(self.within(range).map(|it| &it.header))
    }

    pub fn newest_first(&self) -> impl Iterator<Item = &Batch> {
        self.batches.iter().rev()
    }

    /// The index of the first batch that ends after `offset`. Nearly every search is for one of the
    /// newest batches, and each older one that it looks at is a CPU cache miss. So it goes back
    /// from the end in doubling strides.
    fn place_of(&self, offset: Offset) -> usize {
        let (mut earlier, mut later, mut stride) = (0, self.batches.len(), 1);
        while earlier < later {
            let probe = later.saturating_sub(stride).max(earlier.midpoint(later));
            if self.batches[probe].header.end() <= offset {
                earlier = probe + 1;
            } else {
                (later, stride) = (probe, stride.saturating_mul(2));
            }
        }
        later
    }

    pub fn truncate(&mut self, end: Offset) {
        while let Some(last) = self.batches.pop_back_if(|last| last.header.base >= end) {
            self.end = last.header.base;
        }
        assert_eq!(self.end, end, "a log is cut between batches");
    }

    pub fn forget_before(&mut self, offset: Offset) {
        while self.start < offset
            && let Some(first) = self.batches.pop_front_if(|first| first.header.end() <= offset)
        {
            self.start = first.header.end();
            if self.forgotten.len() == KEPT_HEADERS {
                self.forgotten.pop_front();
            }
            self.forgotten.push_back(first.header);
        }
    }

    /// Frees most of the unused room, but for that of so many batches.
    pub fn shrink(&mut self, kept_room: usize) {
        if self.batches.len() * 4 < self.batches.capacity() {
            self.batches.shrink_to(kept_room.max(self.batches.len() * 2));
        }
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::{LeaderEpoch, Timestamp};
    use hawser_protocol::batch::Builder;

    use super::*;

    #[test]
    fn every_offset_is_found_in_a_tail_of_any_length() {
        let (mut tail, time) = (Tail::empty_at(Offset::ZERO), Timestamp::new(0));
        let pair = Builder::new().record(time, None, None).record(time, None, None).finish();
        for _ in 0..70 {
            tail.push(pair.clone().place(tail.end(), LeaderEpoch::default(), time));
            for offset in 0..=tail.end().get() {
                assert_eq!(tail.place_of(Offset::new(offset)) as u64, offset / 2);
            }
        }
    }
}
