//! Finds a producer's old batch by interpolation, in a few reads however far back it is.
//!
//! Sequences rise with offsets, so any two of the producer's headers give a guess at the offset.
//! Each probe reads from a little before the guess up to the producer's next header, which narrows the bounds.
//!
//! # Invariant
//!
//! It yields only a header with the very stamp that is wanted, and reads no offset twice. If it finds
//! none, that proves nothing, and the [search](super) reads the whole log as if it had not tried.

use std::ops::Range;

use hawser_model::Offset;
use hawser_protocol::batch::{BatchHeader, Stamp};

use super::{LEAST_BATCHES_PER_WINDOW, SMALLEST_FIRST_WINDOW, before};

#[derive(Debug)]
pub struct Shortcut {
    stamp: Stamp,
    /// The batch's base offset is within these.
    bounds: Range<Offset>,
    /// The nearest later batch.
    above: Anchor,
    /// The nearest earlier one or, until there is one, the producer's latest.
    other: Anchor,
    /// What the probe that is under way has read.
    probe: Option<Range<Offset>>,
    /// A probe begins at least this far before the upper bound. It grows, in case the guesses are bad.
    reach: u64,
    batches_in_probe: u64,
    pub reads: u32,
}

#[derive(Clone, Copy, Debug)]
struct Anchor {
    base: Offset,
    /// By how much its sequence is after the wanted one.
    ahead: i64,
}

impl Anchor {
    fn of(header: &BatchHeader, stamp: Stamp) -> Option<Self> {
        let own =
            header.contents.producer.filter(|it| (it.id, it.epoch) == (stamp.id, stamp.epoch))?;
        let (own, wanted) = own.sequence.zip(stamp.sequence)?;
        let ahead = match wanted.is_after(own) {
            true => -i64::from(wanted.minus(own.get()).get()),
            false => own.minus(wanted.get()).get().into(),
        };
        Some(Self { base: header.base, ahead })
    }
}

impl Shortcut {
    pub fn new(stamp: Stamp, latest: &BatchHeader, unread: Range<Offset>) -> Option<Self> {
        let latest = Anchor::of(latest, stamp).filter(|it| it.ahead > 0)?;
        let reach = SMALLEST_FIRST_WINDOW;
        Some(Self {
            stamp,
            bounds: unread,
            above: latest,
            other: latest,
            probe: None,
            reach,
            batches_in_probe: 0,
            reads: 0,
        })
    }

    /// The offsets whose headers are wanted next. `None` once it has failed.
    pub fn advance(&mut self, floor: Offset) -> Option<Range<Offset>> {
        let Self { above, other, .. } = *self;
        // Each sequence has an offset of its own.
        let end = self.bounds.end.min(before(above.base + 1, above.ahead as u64));
        self.bounds = self.bounds.start.max(floor)..end;
        let offsets_per_sequence = above.base.get().abs_diff(other.base.get()) as f64
            / above.ahead.abs_diff(other.ahead).max(1) as f64;
        let guess = before(above.base, (above.ahead as f64 * offsets_per_sequence) as u64);
        let start = guess.min(before(end, self.reach));
        let probe = self.probe.get_or_insert(start..start);
        probe.end = probe.end.max(self.bounds.start);
        if probe.end >= end {
            (self.bounds.end, self.probe) = (probe.start.min(end), None);
            return if self.bounds.is_empty() { None } else { self.advance(floor) };
        }
        Some(probe.end..end)
    }

    pub fn is_reading(&self) -> bool {
        self.probe.is_some()
    }

    /// Takes the headers from the start of the range that was wanted up to `end`, and returns the one that it is after.
    pub fn take<'a>(
        &mut self,
        headers: impl Iterator<Item = &'a BatchHeader>,
        end: Offset,
    ) -> Option<BatchHeader> {
        let probe = self.probe.take()?;
        self.reads += 1;
        let (mut is_before, mut is_after) = (end >= self.bounds.end, false);
        let headers = headers.inspect(|_| self.batches_in_probe += 1);
        let nearest = self.above.base;
        for (header, anchor) in headers.filter_map(|it| Some((it, Anchor::of(it, self.stamp)?))) {
            match anchor.ahead {
                0 => return Some(*header),
                ..0 => (self.other, is_after) = (anchor, true),
                _ => {
                    (self.above, is_before) = (anchor, true);
                    break;
                }
            }
        }
        self.bounds.start = if is_after { end } else { self.bounds.start };
        self.bounds.end = if is_before { probe.start } else { self.bounds.end };
        if is_before || is_after {
            let batches = std::mem::take(&mut self.batches_in_probe).max(1);
            let has_seen_none = !is_after && self.above.base == nearest;
            let growth = if has_seen_none { LEAST_BATCHES_PER_WINDOW / batches } else { 0 };
            self.reach = self.reach.saturating_mul(growth.max(2));
        } else {
            self.probe = Some(probe.start..probe.end.max(end));
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::{ProducerEpoch, ProducerId, Sequence};
    use hawser_protocol::batch::{Contents, Kind};
    use proptest::prelude::*;

    use super::*;

    /// Each batch is given by whether it is the producer's, and its span.
    fn log_of(batches: &[(bool, u32)], mut sequence: Sequence) -> Vec<BatchHeader> {
        let mut base = Offset::ZERO;
        let header = |&(is_own, span): &(bool, u32)| {
            let stamp = Stamp {
                id: ProducerId::new(1),
                epoch: ProducerEpoch::default(),
                sequence: Some(sequence),
            };
            let (epoch, appended_at, max_timestamp, fingerprint) = Default::default();
            let contents = Contents {
                span,
                max_timestamp,
                producer: is_own.then_some(stamp),
                kind: Kind::Plain,
            };
            let header = BatchHeader { base, epoch, appended_at, contents, fingerprint };
            (base, sequence) =
                (base + u64::from(span), sequence.plus(if is_own { span } else { 0 }));
            header
        };
        batches.iter().map(header).collect()
    }

    /// Returns what it has found, and how many reads that took, if each gives one batch.
    fn search(log: &[BatchHeader], stamp: Stamp) -> (Option<Offset>, u32) {
        let latest = log.iter().rfind(|it| it.contents.producer.is_some()).unwrap();
        let mut shortcut = Shortcut::new(stamp, latest, Offset::ZERO..latest.base).unwrap();
        while let Some(range) = shortcut.advance(Offset::ZERO) {
            assert_eq!(shortcut.advance(Offset::ZERO), Some(range.clone()));
            let header = &log[log.partition_point(|it| it.base <= range.start) - 1];
            let end = header.base + u64::from(header.contents.span);
            if let Some(found) = shortcut.take([header].into_iter(), end) {
                return (Some(found.base), shortcut.reads);
            }
        }
        (None, shortcut.reads)
    }

    proptest! {
        #[test]
        fn it_finds_any_batch_and_ends_without_one(
            batches in prop::collection::vec((prop::bool::weighted(0.3), 2..40u32), 1..300),
            first in prop_oneof![Just(0), Just(i32::MAX as u32 - 500)],
        ) {
            let log = log_of(&[&batches[..], &[(true, 1)]].concat(), Sequence::ZERO.plus(first));
            for (base, stamp) in log[..batches.len()].iter().filter_map(|it| Some((it.base, it.contents.producer?))) {
                prop_assert_eq!(search(&log, stamp).0, Some(base));
                let absent = Stamp { sequence: stamp.sequence.map(|it| it.plus(1)), ..stamp };
                prop_assert_eq!(search(&log, absent).0, None);
            }
        }
    }

    #[test]
    fn a_batch_among_a_hundred_thousand_of_a_few_producers_takes_few_reads() {
        let batch =
            |it: u32| (it.is_multiple_of(3), 1 + it.wrapping_mul(2_654_435_761) / (1 << 28));
        let log = log_of(&Vec::from_iter((0..100_000).map(batch)), Sequence::ZERO);
        for wanted in [0, 3_000, 51_000, 99_000].map(|it| log[it]) {
            let (found, reads) = search(&log, wanted.contents.producer.unwrap());
            assert!(found == Some(wanted.base) && reads < 40, "{reads} reads");
        }
    }
}
