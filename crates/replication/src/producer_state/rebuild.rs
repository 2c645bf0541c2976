//! Rebuilds lost producer state from the batch headers that a log still has.
//!
//! # Invariant
//!
//! A transaction counts as committed only if the log proves it. Where headers are missing, one of
//! them may have been the marker of a transaction that was open there, and the producer's next
//! marker would then belong to a later transaction. So what the producer wrote before such a gap is
//! *hidden*, that is, treated as aborted, unless the gap is shown to have held no marker of that
//! producer. That decides nothing: the election lists each such transaction as in doubt, and an operator
//! may commit it.

use std::collections::BTreeMap;
use std::ops::Range;

use hawser_model::metadata::TornTransaction;
use hawser_model::{CompactionMarks, LeaderEpoch, Offset, ProducerId, TransactionSerial};
use hawser_protocol::batch::{BatchHeader, Kind, Stamp};

use super::{Producer, ProducerState};

#[derive(Debug)]
pub struct Rebuild {
    producer_state: ProducerState,
    marks: CompactionMarks,
    /// The offsets whose headers are missing and may have been markers, ascending.
    gaps: Vec<Range<Offset>>,
    /// Where the latest batch of each open transaction ends.
    open_until: BTreeMap<ProducerId, Offset>,
    /// Where each producer's last marker ends, and its serial number.
    markers: BTreeMap<ProducerId, (Offset, TransactionSerial)>,
    /// For those of the `hidden` that are one transaction, and follow that marker with no gap between.
    markers_before: Vec<(Offset, TransactionSerial)>,
    /// The hidden ones of the transactions that have ended so far.
    hidden: Vec<TornTransaction>,
    /// Whether the log has gained batches since this rebuild began.
    pub is_outdated: bool,
}

impl Rebuild {
    pub fn new(committed: Offset, marks: CompactionMarks) -> Self {
        let (gaps, open_until) = Default::default();
        Self {
            producer_state: ProducerState::with_unknown_history(committed),
            marks,
            gaps,
            open_until,
            markers: BTreeMap::new(),
            markers_before: Vec::new(),
            hidden: Vec::new(),
            is_outdated: false,
        }
    }

    /// Applies the headers of the next `range`. `missing` lists the replica's known gaps.
    pub fn apply(
        &mut self,
        range: Range<Offset>,
        headers: &[BatchHeader],
        missing: &[Range<Offset>],
    ) {
        let mut next = range.start;
        for header in headers {
            self.pass_over(next..header.base, missing);
            self.apply_header(header);
            next = header.end();
        }
        self.pass_over(next..range.end, missing);
    }

    /// Each ends where its marker may have been.
    pub fn unmarked_transactions(&self) -> Vec<TornTransaction> {
        let open = self.open_until.keys().filter_map(|&id| Some(self.before_gap(id)?.0));
        self.hidden.iter().cloned().chain(open).collect()
    }

    pub fn markers_before_unmarked(&self) -> Vec<(Offset, TransactionSerial)> {
        let open =
            self.open_until.keys().filter_map(|&id| self.marker_before(&self.before_gap(id)?.0));
        self.markers_before.iter().copied().chain(open).collect()
    }

    fn marker_before(
        &self,
        TornTransaction { producer, offsets }: &TornTransaction,
    ) -> Option<(Offset, TransactionSerial)> {
        // Zero says only that the log has none from its start on.
        let (end, serial) = self.markers.get(producer).copied().unwrap_or_default();
        let has_no_gap = self.gaps.iter().all(|gap| gap.end <= end || gap.start >= offsets.end);
        (has_no_gap && end >= self.marks.goal).then_some((offsets.start, serial))
    }

    /// `log` is the range of committed offsets, all of which has been applied.
    pub fn finish(mut self, log: Range<Offset>) -> ProducerState {
        let open: Vec<_> = self.open_until.keys().copied().collect();
        open.into_iter().for_each(|id| self.hide_before_gap(id));
        // A follower that restarts finds its place by an epoch that it shares with its leader.
        if self.producer_state.epochs.last().is_none() && !log.is_empty() {
            self.producer_state.epochs.0.push((LeaderEpoch::default(), log.start));
        }
        self.producer_state
    }

    /// Records offsets that no header covers. Those that compaction removed are harmless, because
    /// it drops no marker while its transaction has a record left.
    fn pass_over(&mut self, gap: Range<Offset>, missing: &[Range<Offset>]) {
        let is_missing = || missing.iter().any(|it| it.start < gap.end && gap.start < it.end);
        if !gap.is_empty() && (gap.end > self.marks.goal || is_missing()) {
            self.gaps.push(gap);
        }
    }

    fn apply_header(&mut self, header: &BatchHeader) {
        let Some(stamp) = header.contents.producer else {
            return self.producer_state.apply(header);
        };
        self.explain_gap(stamp);
        match header.contents.kind {
            // Compaction has dropped every aborted record up to here.
            Kind::Transactional if header.end() <= self.marks.clean => {
                let mut plain = *header;
                plain.contents.kind = Kind::Plain;
                return self.producer_state.apply(&plain);
            }
            Kind::Transactional => drop(self.open_until.insert(stamp.id, header.end())),
            Kind::Marker { serial, .. } => {
                // If the serial numbers are consecutive, no marker of this producer was lost
                // between them.
                let previous =
                    self.producer_state.producers.get(stamp.id).and_then(Producer::last_marker);
                if previous.unwrap_or_default().next() != serial {
                    self.hide_before_gap(stamp.id);
                }
                self.open_until.remove(&stamp.id);
                self.markers.insert(stamp.id, (header.end(), serial));
            }
            Kind::Plain => {}
        }
        self.producer_state.apply(header);
    }

    /// If a producer's sequence has skipped as many records as the only gap since its last batch
    /// has offsets, those records filled the gap, and no marker was in it.
    fn explain_gap(&mut self, stamp: Stamp) {
        let known =
            self.producer_state.producers.get(stamp.id).filter(|it| it.epoch == stamp.epoch);
        let Some((known, sequence)) = known.zip(stamp.sequence) else { return };
        let Some(latest) = known.latest_batch() else { return };
        let skipped = u64::from(sequence.minus(known.next_sequence.get()).get());
        let since = &self.gaps[self.gaps.partition_point(|gap| gap.start < latest)..];
        if matches!(since, [gap] if gap.end - gap.start == skipped) && latest >= self.marks.goal {
            self.gaps.pop();
        }
    }

    /// Hides what the producer's open transaction wrote before a gap. What it wrote after the gap
    /// is still decided by its next marker.
    fn hide_before_gap(&mut self, id: ProducerId) {
        let Some((unmarked, gap)) = self.before_gap(id) else { return };
        let goes_on_from = (self.open_until[&id] > gap.end).then_some(gap.end);
        self.producer_state.transactions.hide_before(id, gap.start, goes_on_from);
        self.markers_before.extend(self.marker_before(&unmarked));
        self.hidden.push(unmarked);
    }

    /// The producer's open transaction up to the last gap since it began, and that gap.
    fn before_gap(&self, producer: ProducerId) -> Option<(TornTransaction, Range<Offset>)> {
        let first = self.producer_state.transactions.open_since(producer)?;
        let gap = self.gaps.last().filter(|gap| gap.start > first)?;
        Some((TornTransaction { producer, offsets: first..gap.start }, gap.clone()))
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::{ProducerEpoch, Sequence, Timestamp, TransactionSerial};
    use hawser_protocol::batch::{Builder, Outcome, Submitted};

    use super::*;

    const TRUCK: ProducerId = ProducerId::new(7);

    fn header(offset: u64, batch: Submitted) -> BatchHeader {
        batch.place(Offset::new(offset), LeaderEpoch::new(1), Timestamp::default()).header
    }

    fn record(offset: u64, sequence: u32) -> BatchHeader {
        let (epoch, sequence) = (ProducerEpoch::new(0), Some(Sequence::new(sequence)));
        let builder = Builder::new().transactional(Stamp { id: TRUCK, epoch, sequence });
        header(offset, builder.record(Timestamp::default(), None, None).finish())
    }

    fn marker(offset: u64, outcome: Outcome, serial: u32) -> BatchHeader {
        let (epoch, serial) = (ProducerEpoch::new(0), TransactionSerial::new(serial));
        header(offset, Submitted::marker(TRUCK, epoch, outcome, serial, Timestamp::default()))
    }

    /// Which of the first ten offsets are hidden, and where a transaction is left open.
    fn rebuild(compacted_to: u64, headers: &[BatchHeader]) -> (Vec<u64>, Option<u64>) {
        let (log, clean) = (Offset::ZERO..Offset::new(10), Offset::new(compacted_to));
        let marks = CompactionMarks { clean, goal: clean, ..CompactionMarks::default() };
        let mut rebuild = Rebuild::new(log.end, marks);
        rebuild.apply(log.start..headers.last().unwrap().end(), headers, &[]);
        let transactions = rebuild.finish(log).transactions;
        let records = headers.iter().filter(|it| it.contents.kind == Kind::Transactional);
        let hidden = records.filter(|it| transactions.abort_marker_of(TRUCK, it.base).is_some());
        (hidden.map(|it| it.base.get()).collect(), transactions.first_open().map(Offset::get))
    }

    #[test]
    fn a_commit_after_a_gap_does_not_cover_what_may_have_been_aborted_in_it() {
        let log = [record(0, 0), record(2, 1), marker(3, Outcome::Commit, 2)];
        assert_eq!(rebuild(0, &log), (vec![0], None));
        assert_eq!(rebuild(0, &log[..2]), (vec![0], Some(2)));
    }

    #[test]
    fn a_commit_covers_a_gap_if_the_serial_or_the_sequence_rules_out_a_marker() {
        let next_serial = [record(0, 0), record(2, 1), marker(3, Outcome::Commit, 1)];
        let skipped_sequence = [record(0, 0), record(2, 2), marker(3, Outcome::Commit, 5)];
        assert_eq!(rebuild(0, &next_serial), (vec![], None));
        assert_eq!(rebuild(0, &skipped_sequence), (vec![], None));
    }

    #[test]
    fn what_compaction_has_kept_was_committed_even_if_its_marker_is_gone() {
        let log = [record(0, 0), record(5, 3), marker(6, Outcome::Abort, 9)];
        assert_eq!(rebuild(5, &log), (vec![5], None));
    }
}
