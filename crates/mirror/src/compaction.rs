//! How far a copy may be compacted. The source's configs do not say: it may not have come to act on them, and they
//! may change before it does. So its log is sampled for holes.
//!
//! # Invariant
//!
//! A copy is compacted only up to a hole of its source, or up to the record that has replaced one of that hole's.
//! Compaction goes upward, so the source has come at least as far.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use hawser_model::{Offset, ProducerId, Timestamp};
use hawser_protocol::batch::{Batch, Kind, Outcome};
use siphasher::sip128::SipHasher13;

use crate::comparison::Excerpt;

pub const SAMPLE_BYTES: u32 = 32 << 10;
/// The pause between a partition's samples doubles while they show nothing new.
pub const LEAST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(16);
/// A search is repeated until the copy has been compacted, so one that shows nothing new takes this much more time off.
const PAUSE_PER_VAIN_SEARCH: u32 = 100;

/// What is known of one partition of the source.
#[derive(Default)]
pub struct Sampling {
    /// It has been compacted at least up to here.
    pub compacted: Offset,
    highest_hole: Offset,
    end: Offset,
    samples: u32,
    pause: Duration,
    pub due_at: Timestamp,
}

impl Sampling {
    /// The offset to read now: at the beginning, then at a half, a quarter, three quarters and so on. So no stretch is
    /// left out for long. Every other sample is of the log above the highest hole, where most new holes are.
    pub fn next(&mut self, start: Offset, now: Timestamp) -> Offset {
        let from =
            if self.samples.is_multiple_of(2) { self.highest_hole.max(start) } else { start };
        let span = u128::from(self.end.max(from) - from);
        let ahead = (span * u128::from((self.samples / 2).reverse_bits())) >> u32::BITS;
        self.samples = self.samples.wrapping_add(1);
        self.pause = (2 * self.pause).clamp(LEAST_PAUSE, LONGEST_PAUSE);
        self.due_at = now + self.pause;
        from + ahead as u64
    }

    /// Takes what a read `from` an offset has found. Any hole calls for a search, since it may have grown.
    pub fn take(
        &mut self,
        from: Offset,
        Excerpt { log, chunk, marked_from }: Excerpt,
    ) -> Option<Successors> {
        self.end = log.end;
        let chunk = chunk?;
        let thinned = chunk.batches.iter().rev().find_map(|it| match it.is_empty() {
            true => Some(it.header.end()),
            false => (!it.is_whole()).then_some(it.header.base),
        });
        let hole = thinned.or((chunk.range.start > from).then_some(chunk.range.start));
        // An accepted loss leaves holes too.
        let hole = hole.filter(|&it| it > marked_from)?;
        if hole > self.highest_hole {
            (self.highest_hole, self.compacted, self.pause) =
                (hole, self.compacted.max(hole), Duration::ZERO);
        }
        let mut kept = BTreeSet::new();
        for batch in chunk.batches.iter().filter(|it| !it.is_empty()) {
            kept.extend(batch.records().ok()?.iter().map(|it| it.offset));
        }
        let next = from.max(marked_from);
        Some(Successors { sampled: next..chunk.range.end, kept, next, ..Successors::default() })
    }

    /// Takes a search that is over.
    pub fn conclude(&mut self, search: &Successors, took: Duration) {
        match search.reached > self.compacted {
            true => (self.compacted, self.pause) = (search.reached, Duration::ZERO),
            false => self.due_at = self.due_at + PAUSE_PER_VAIN_SEARCH * took,
        }
    }
}

type KeyHash = [u8; 16];

/// Searches the copy for the committed records that have replaced those which a sample of the source lacks.
#[derive(Default)]
pub struct Successors {
    sampled: Range<Offset>,
    kept: BTreeSet<Offset>,
    /// The keys of the records that the sample lacks, and those of them whose next record has yet to be found.
    keys: BTreeSet<KeyHash>,
    sought: BTreeSet<KeyHash>,
    /// Their records from the first one on whose transaction has not ended, and the markers that have come since.
    waiting: VecDeque<Write>,
    markers: BTreeMap<(ProducerId, Offset), Outcome>,
    pub next: Offset,
    /// The source has been compacted at least up to here.
    reached: Offset,
}

struct Write {
    key: KeyHash,
    batch_end: Offset,
    transaction: Option<ProducerId>,
    /// A tombstone goes without being replaced, so it never counts as gone.
    is_gone: bool,
}

impl Successors {
    const MOST_KEYS: usize = 100_000;

    /// Takes what the copy has from [`Self::next`] on. Returns `None` once the search is over.
    pub fn take(&mut self, excerpt: Excerpt) -> Option<()> {
        let chunk = excerpt.chunk.filter(|it| it.range.end > self.next)?;
        for batch in chunk.batches.iter().filter(|it| !it.is_empty()) {
            self.add(batch)?;
            while self.settle_first().is_some() {}
            if self.waiting.is_empty() {
                self.markers.clear();
            }
        }
        self.next = chunk.range.end;
        let is_found = self.sought.is_empty() && self.waiting.is_empty();
        let has_room = self.waiting.len() + self.markers.len() < Self::MOST_KEYS;
        (has_room && (self.next < self.sampled.end || !is_found)).then_some(())
    }

    fn add(&mut self, batch @ Batch { header, .. }: &Batch) -> Option<()> {
        let transaction = header.contents.producer.map(|it| it.id);
        if let Kind::Marker { outcome, .. } = header.contents.kind {
            self.markers.insert((transaction?, header.base), outcome);
            return Some(());
        }
        for record in batch.records().ok()?.iter().filter(|it| it.offset >= self.next) {
            let Some(key) = record.key.map(|it| SipHasher13::new().hash(it).as_bytes()) else {
                continue;
            };
            let is_gone = record.value.is_some()
                && self.sampled.contains(&record.offset)
                && !self.kept.contains(&record.offset);
            if is_gone && self.keys.len() < Self::MOST_KEYS {
                self.keys.insert(key);
            }
            if self.keys.contains(&key) {
                self.waiting.push_back(Write {
                    key,
                    batch_end: header.end(),
                    transaction,
                    is_gone,
                });
            }
        }
        Some(())
    }

    /// Returns `None` if no record waits, or the first one's transaction has not ended.
    fn settle_first(&mut self) -> Option<()> {
        let &Write { key, batch_end, transaction, is_gone } = self.waiting.front()?;
        let outcome = match transaction {
            Some(id) => *self.markers.range((id, batch_end)..(id, Offset::MAX)).next()?.1,
            None => Outcome::Commit,
        };
        if outcome == Outcome::Commit {
            if self.sought.remove(&key) {
                self.reached = batch_end;
            }
            self.sought.extend(is_gone.then_some(key));
        }
        self.waiting.pop_front().map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::comparison::tests::read;

    /// How far the copy may be compacted, once each of the source's states has been sampled for a while.
    fn limit(copy: &str, sources: &[&str]) -> u64 {
        let mut sampling = Sampling::default();
        for source in sources.iter().flat_map(|it| [it; 50]) {
            let from = sampling.next(Offset::ZERO, Timestamp::default());
            if let Some(mut search) = sampling.take(from, read(source, from)) {
                while search.take(read(copy, search.next)).is_some() {}
                sampling.conclude(&search, Duration::ZERO);
            }
        }
        sampling.compacted.get()
    }

    #[test]
    fn a_new_hole_below_the_highest_is_looked_for() {
        let (copy, first) = ("a=1 b=1 b=2 a=2 b=3", "a=1 - b=2 a=2 b=3");
        assert_eq!(limit(copy, &[first]), 3);
        assert_eq!(limit(copy, &[first, "- - b=2 a=2 b=3"]), 4);
    }

    #[test]
    fn only_a_committed_record_is_replaced_or_replaces_another() {
        assert_eq!(limit("+a=1 COMMIT +a=2 COMMIT a=3", &["- COMMIT +a=2 COMMIT a=3"]), 3);
        assert_eq!(limit("+a=1 a=2 COMMIT a=3", &["- a=2 COMMIT a=3"]), 2);
        assert_eq!(limit("a=1 +a=2 ABORT a=3 a=4", &["- - ABORT a=3 a=4"]), 4);
        assert_eq!(limit("a=1 +a=2 ABORT a=3", &["a=1 - ABORT a=3"]), 2);
    }
}
