//! How far a copy may be compacted. The source's configs do not say: it may not have come to act on them, and they
//! may change before it does. So its log is sampled for holes.
//!
//! # Invariant
//!
//! A copy is compacted only up to a hole of its source, or up to the record that has replaced one of that hole's.
//! Compaction goes upward, so the source has come at least as far.

use std::collections::BTreeSet;
use std::ops::Range;

use std::time::Duration;

use hawser_model::{Offset, Timestamp};
use hawser_protocol::batch::Kind;
use siphasher::sip128::SipHasher13;

use crate::comparison::Excerpt;

pub const SAMPLE_BYTES: u32 = 32 << 10;
/// The pause between a partition's samples doubles while they show nothing new.
pub const LEAST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(16);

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
    /// The offset to read now: just above the highest hole, then at a half, a quarter, three
    /// quarters and so on. So no stretch is left out for long.
    pub fn next(&mut self, start: Offset, now: Timestamp) -> Offset {
        let from = self.highest_hole.max(start);
        let span = u128::from(self.end.max(from) - from);
        let ahead = (span * u128::from(self.samples.reverse_bits())) >> u32::BITS;
        self.samples = self.samples.wrapping_add(1);
        self.pause = (2 * self.pause).clamp(LEAST_PAUSE, LONGEST_PAUSE);
        self.due_at = now + self.pause;
        from + ahead as u64
    }

    /// Takes what a read `from` an offset has found. A new hole calls for a search.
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
        let hole = hole.filter(|&it| it > self.highest_hole.max(marked_from))?;
        (self.highest_hole, self.compacted, self.pause) =
            (hole, self.compacted.max(hole), Duration::ZERO);
        let mut kept = BTreeSet::new();
        for batch in chunk.batches.iter().filter(|it| !it.is_empty()) {
            kept.extend(batch.records().ok()?.iter().map(|it| it.offset));
        }
        let (next, (keys, reached)) = (from.max(marked_from), Default::default());
        Some(Successors { sampled: next..chunk.range.end, kept, keys, next, reached })
    }
}

/// Searches the copy for the records that have replaced those which a sample of the source lacks.
pub struct Successors {
    sampled: Range<Offset>,
    kept: BTreeSet<Offset>,
    /// Those whose next record has yet to be found.
    keys: BTreeSet<[u8; 16]>,
    pub next: Offset,
    /// The source has been compacted at least up to here.
    pub reached: Offset,
}

impl Successors {
    const MOST_KEYS: usize = 100_000;

    /// Takes what the copy has from [`Self::next`] on. Returns `None` once the search is over.
    pub fn take(&mut self, excerpt: Excerpt) -> Option<()> {
        let chunk = excerpt.chunk.filter(|it| it.range.end > self.next)?;
        for batch in chunk.batches.iter().filter(|it| !it.is_empty()) {
            for record in batch.records().ok()?.iter().filter(|it| it.offset >= self.next) {
                let Some(key) = record.key.map(|it| SipHasher13::new().hash(it).as_bytes()) else {
                    continue;
                };
                if self.keys.remove(&key) {
                    self.reached = batch.header.end();
                }
                // A tombstone, or an aborted record, goes without being replaced.
                let needs_successor =
                    batch.header.contents.kind == Kind::Plain && record.value.is_some();
                let is_gone =
                    self.sampled.contains(&record.offset) && !self.kept.contains(&record.offset);
                if needs_successor && is_gone && self.keys.len() < Self::MOST_KEYS {
                    self.keys.insert(key);
                }
            }
        }
        self.next = chunk.range.end;
        (self.next < self.sampled.end || !self.keys.is_empty()).then_some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "nothing below the highest hole")]
    fn a_new_hole_below_the_highest_is_looked_for() {
        let (highest_hole, end) = (Offset::new(50), Offset::new(100));
        let mut sampling = Sampling { highest_hole, end, ..Sampling::default() };
        let mut samples = (0..1000).map(|_| sampling.next(Offset::ZERO, Timestamp::default()));
        assert!(samples.any(|it| it < highest_hole), "nothing below the highest hole is read");
    }
}
