//! Where consumers' next fetches from the store will begin, and the batches that are ready for them.
//!
//! # Invariant
//!
//! What is kept is bounded in bytes and in time. It never goes stale, since uploaded batches never change.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::{Instant, Offset, PartitionId};
use hawser_protocol::peer::backfill::Chunk;
use hawser_tiering::Aborted;

/// A consumer that fetches less often gains nothing from a step that is saved.
const KEPT_FOR: Duration = Duration::from_millis(200);
const MOST_BYTES: usize = 32 << 20;

type Start = (PartitionId, Offset);

#[derive(Default)]
pub struct Sequels {
    all: BTreeMap<Start, Sequel>,
    bytes: usize,
}

struct Sequel {
    until: Instant,
    /// What is set aside for its batches.
    bytes: usize,
    ready: Option<(Chunk, Vec<Aborted>)>,
}

impl Sequels {
    /// Notes that a fetch from `start` has ended at `next`. Returns whether to read on: if that fetch was
    /// itself expected, and there is room.
    pub fn expect(&mut self, start: Start, next: Offset, max_bytes: u32, now: Instant) -> bool {
        let earlier = self.all.remove(&start);
        self.bytes -= earlier.as_ref().map_or(0, |it| it.bytes);
        let reads_on = earlier.is_some() && self.bytes + max_bytes as usize <= MOST_BYTES;
        let bytes = if reads_on { max_bytes as usize } else { 0 };
        let replaced =
            self.all.insert((start.0, next), Sequel { until: now + KEPT_FOR, bytes, ready: None });
        self.bytes = self.bytes + bytes - replaced.map_or(0, |it| it.bytes);
        reads_on
    }

    pub fn keep(&mut self, start: Start, chunk: &Chunk, aborted: &[Aborted]) {
        if let Some(sequel) = self.all.get_mut(&start).filter(|it| chunk.size() <= it.bytes) {
            sequel.ready = Some((chunk.clone(), aborted.to_vec()));
        }
    }

    pub fn take(&mut self, start: Start) -> Option<(Chunk, Vec<Aborted>)> {
        self.all.get_mut(&start)?.ready.take()
    }

    pub fn forget_old(&mut self, now: Instant) {
        let old = self.all.extract_if(.., |_, it| it.until <= now);
        self.bytes -= old.map(|(_, it)| it.bytes).sum::<usize>();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_replays_are_read_on_within_a_bound_that_time_frees() {
        let (mut sequels, now) = (Sequels::default(), Instant::default());
        let fetch_all = |sequels: &mut Sequels, at| {
            let start = |index| (PartitionId { topic: Default::default(), index }, Offset::new(at));
            (0..100)
                .filter(|&it| sequels.expect(start(it), Offset::new(at + 1), 1 << 20, now))
                .count()
        };
        assert_eq!([0, 1, 2, 7].map(|at| fetch_all(&mut sequels, at)), [0, 32, 32, 0]);
        sequels.forget_old(now + KEPT_FOR);
        assert_eq!((sequels.bytes, sequels.all.len()), (0, 0));
    }
}
