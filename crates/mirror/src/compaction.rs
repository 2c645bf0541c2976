//! How far a copy may be compacted. The source's configs do not say: it may not have come to act on them, and they
//! may change before it does. So its log is sampled for holes.
//!
//! # Invariant
//!
//! A copy is compacted only up to a hole of its source. Compaction goes upward, so the source has dropped every record
//! that one before that hole replaces.

use std::time::Duration;

use hawser_model::{Offset, Timestamp};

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
    end: Offset,
    samples: u32,
    pause: Duration,
    pub due_at: Timestamp,
}

impl Sampling {
    /// The offset to read now: at the bottom of what is not known to be compacted, then at a half, a quarter, three
    /// quarters and so on. So no stretch is left out for long.
    pub fn next(&mut self, start: Offset, now: Timestamp) -> Offset {
        let from = self.compacted.max(start);
        let span = u128::from(self.end.max(from) - from);
        let ahead = (span * u128::from(self.samples.reverse_bits())) >> u32::BITS;
        self.samples = self.samples.wrapping_add(1);
        self.pause = (2 * self.pause).clamp(LEAST_PAUSE, LONGEST_PAUSE);
        self.due_at = now + self.pause;
        from + ahead as u64
    }

    /// Takes what a read `from` an offset has found.
    pub fn take(&mut self, from: Offset, Excerpt { log, chunk, marked_from }: Excerpt) {
        self.end = log.end;
        let Some(chunk) = chunk else { return };
        let thinned = chunk.batches.iter().rev().find_map(|it| match it.is_empty() {
            true => Some(it.header.end()),
            false => (!it.is_whole()).then_some(it.header.base),
        });
        let hole = thinned.or((chunk.range.start > from).then_some(chunk.range.start));
        // An accepted loss leaves holes too.
        if let Some(hole) = hole.filter(|&it| it > self.compacted.max(marked_from)) {
            (self.compacted, self.pause) = (hole, Duration::ZERO);
        }
    }
}
