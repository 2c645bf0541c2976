//! Searches a log's headers for the committed transactions that would lose a batch if its gaps were
//! given up, so that an unclean election can name them.
//!
//! # Invariant
//!
//! A transaction is *torn* if the header of one of its batches is in a gap. It is whole if its sequence
//! numbers, or the offsets around its batches, leave no room for a lost one. Any other is in doubt, and
//! is left to the operator. A result is given only for the gaps that the log has now.
//!
//! What is uploaded cannot be lost with the disks. Of the transactions that begin there, the metadata lists
//! those that reach further.

use std::collections::BTreeMap;
use std::ops::Range;

use hawser_model::metadata::{TornTransaction, Unended};
use hawser_model::{
    Offset, OffsetSet, ProducerEpoch, ProducerId, Sequence, Suspects, TransactionSerial,
    intersection,
};
use hawser_protocol::batch::{BatchHeader, Kind, Outcome, Stamp};
use hawser_protocol::peer::control::MOST_REPORTED_GAPS;
use hawser_storage::Headers;

use super::Log;
use super::torn_elsewhere::committed_serial;

#[derive(Debug, Default)]
pub(super) struct TornSearch {
    /// The log's, when the search began.
    gaps: OffsetSet,
    /// Spans those of them for which a report has no room.
    unreported: Range<Offset>,
    uploaded_end: Offset,
    next: Offset,
    has_reached_end: bool,
    /// The end of the latest offsets so far that have no header.
    unknown_end: Offset,
    /// The same for those in `gaps`. The others were given up before.
    new_unknown_end: Offset,
    /// The latest batch or marker of each transactional producer.
    last: BTreeMap<ProducerId, Last>,
    open: BTreeMap<ProducerId, Open>,
    torn: Vec<TornTransaction>,
    serials: Vec<(Offset, TransactionSerial)>,
    in_doubt: Vec<TornTransaction>,
    /// For the batches between two markers whose serial numbers leave room for a lost one.
    suspects: Vec<(TornTransaction, Suspects)>,
    /// The serial number of each producer's latest marker.
    markers: BTreeMap<ProducerId, TransactionSerial>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Last {
    end: Offset,
    /// The epoch of its latest batch of records, and the sequence that follows that.
    due: Option<(ProducerEpoch, Sequence)>,
}

#[derive(Debug, Default)]
struct Open {
    offsets: Range<Offset>,
    has_batch_in_gap: bool,
    /// A batch whose header is lost may be one of its own.
    may_lack_batch: bool,
    /// It has sent a batch again, or a marker may be lost among its batches, which would then be those
    /// of several transactions. So a batch in a gap does not prove that all of it is torn.
    is_irregular: bool,
}

impl Log {
    /// Goes on with the search in memory, and returns the headers that it needs from the disk first.
    pub fn search_for_torn_transactions(&mut self) -> Option<Range<Offset>> {
        let gaps = self.gaps_with_severed();
        if gaps.ranges().is_empty() {
            self.torn_search = None;
            return None;
        }
        // Reading finds more corruption, so a search that is under way is not begun again at once.
        let read_end = self.stored_end().min(self.tail.start());
        let uploaded_end = self.uploaded_end();
        self.torn_search.take_if(|it| {
            it.next >= read_end && it.gaps != gaps || it.uploaded_end != uploaded_end
        });
        let unended = self.tier.as_ref().map_or(&[][..], |it| &it.unended);
        let begin =
            || TornSearch::new(gaps, self.gaps.ranges()).after(uploaded_end, unended).into();
        let search = self.torn_search.get_or_insert_with(begin);
        search.pass_over(self.start);
        search.has_reached_end = search.next >= read_end;
        if !search.has_reached_end {
            return Some(search.next..read_end);
        }
        search.pass_over(self.tail.start());
        let in_memory = self.tail.within(search.next..self.tail.end()).map(|it| &it.header);
        in_memory.chain(self.severed.iter().map(|it| &it.header)).for_each(|it| search.apply(it));
        None
    }

    /// Takes the headers that the disk has read from `from` on, if the search needs those.
    pub fn take_headers_for_torn_search(&mut self, from: Offset, found: &Headers) {
        if let Some(search) = self.torn_search.as_mut().filter(|it| it.next >= from) {
            found.headers.iter().for_each(|header| search.apply(header));
            search.pass_over(found.end);
        }
    }

    /// `None` until the search is over.
    pub fn torn_transactions(&self) -> Option<Vec<TornTransaction>> {
        let gaps = self.gaps_with_severed();
        if gaps.ranges().is_empty() {
            return Some(Vec::new());
        }
        let search = self.torn_search.as_ref()?;
        (search.has_reached_end && search.gaps == gaps).then(|| search.torn.clone())
    }

    /// Those of the torn and the suspected transactions, by their first offsets.
    pub fn torn_serials(&self) -> Vec<(Offset, TransactionSerial)> {
        self.torn_search.as_ref().map(|it| it.serials.clone()).unwrap_or_default()
    }

    /// See [`hawser_model::metadata::WriteOff::suspects`].
    pub fn suspects_of_lost_markers(&self) -> Vec<(TornTransaction, Suspects)> {
        let Some(search) = &self.torn_search else { return Vec::new() };
        let unmarked = search.open.iter().filter(|(producer, it)| {
            producer.may_be_issued_here() && search.new_unknown_end > it.offsets.start
        });
        let unmarked = unmarked.map(|(&producer, it)| {
            let after = search.markers.get(&producer).copied().unwrap_or_default();
            // The producer state has seen the marker, unless it is lost too.
            let last = self.producer_state.producers.get(producer).and_then(|it| it.last_marker());
            let last = last.filter(|it| it.follows(after) && !self.producer_state_is_lost());
            let found = TornTransaction { producer, offsets: it.offsets.clone() };
            (found, Suspects { after, last, has_committed: last.is_some() })
        });
        search.suspects.iter().cloned().chain(unmarked).collect()
    }

    /// See [`hawser_model::metadata::WriteOff::markers_before`].
    pub fn markers_before_unmarked(&self) -> Vec<(Offset, TransactionSerial)> {
        self.rebuild.as_ref().map(|it| it.markers_before_unmarked()).unwrap_or_default()
    }

    /// The committed transactions that the search can prove neither torn nor whole. The producer state
    /// knows the outcome of one whose marker is lost.
    pub fn suspected_transactions(&self) -> Vec<TornTransaction> {
        let Some(search) = &self.torn_search else { return Vec::new() };
        let outcome = |producer, offset| {
            let is_known = offset < self.committed && !self.producer_state_is_lost();
            self.producer_state.transactions.outcome_at(producer, offset).filter(|_| is_known)
        };
        let unmarked = search.open.iter().filter(|&(&producer, it)| {
            (it.has_batch_in_gap || it.may_lack_batch || search.new_unknown_end > it.offsets.end)
                && outcome(producer, it.offsets.start) == Some(Outcome::Commit)
        });
        let unmarked = unmarked
            .map(|(&producer, it)| TornTransaction { producer, offsets: it.offsets.clone() });
        let is_aborted = |TornTransaction { producer, offsets }: &TornTransaction| {
            let marker = self.producer_state.transactions.abort_marker_of(*producer, offsets.start);
            marker >= Some(offsets.end)
        };
        unmarked.chain(search.in_doubt.iter().filter(|it| !is_aborted(it)).cloned()).collect()
    }

    /// Whether the producer's open transaction lies across a gap that is about to be given up. It must
    /// not commit now, or it would be neither in the search's result nor open at the loss.
    pub fn may_tear_open(&self, producer: ProducerId) -> bool {
        let last_gap = self.gaps.ranges().last().filter(|_| self.torn_search.is_some());
        last_gap.is_some_and(|gap| self.open_since(producer).is_some_and(|first| first < gap.end))
    }

    fn gaps_with_severed(&self) -> OffsetSet {
        let mut gaps = self.gaps.clone();
        self.corrupt_severed().for_each(|it| gaps.add(it.base..it.end()));
        OffsetSet::from_iter(intersection(gaps.ranges(), &[self.uploaded_end()..Offset::MAX]))
    }

    fn uploaded_end(&self) -> Offset {
        self.tier().map_or(Offset::ZERO, |it| it.uploaded_end)
    }
}

impl TornSearch {
    /// `committed` are those of the `gaps` that are not in a severed tail.
    fn new(gaps: OffsetSet, committed: &[Range<Offset>]) -> Self {
        let ends = committed.get(MOST_REPORTED_GAPS).zip(committed.last());
        let unreported = ends.map(|(first, last)| first.start..last.end).unwrap_or_default();
        Self { gaps, unreported, ..Self::default() }
    }

    fn after(mut self, uploaded_end: Offset, unended: &[Unended]) -> Self {
        for &Unended { producer, ref offsets, due, .. } in unended {
            let (offsets, is_irregular) = (offsets.clone(), due.is_none());
            self.open.insert(producer, Open { offsets, is_irregular, ..Open::default() });
            self.last.insert(producer, Last { end: uploaded_end, due });
        }
        Self { uploaded_end, ..self }
    }

    /// Moves on to `end`, past offsets that have no header.
    fn pass_over(&mut self, end: Offset) {
        if end > self.next {
            let gaps = self.gaps.ranges();
            let last_gap = gaps[..gaps.partition_point(|gap| gap.start < end)].last();
            if last_gap.is_some_and(|gap| gap.end > self.next) {
                self.new_unknown_end = end;
            }
            (self.next, self.unknown_end) = (end, end);
        }
    }

    fn apply(&mut self, header: &BatchHeader) {
        if header.end() <= self.next {
            return;
        }
        self.pass_over(header.base);
        self.next = header.end();
        if let Some((by, serial)) = header.contents.producer.zip(header.serial()) {
            self.note_serial(by.id, serial);
        }
        match (header.contents.producer, header.contents.kind) {
            (Some(stamp), Kind::Transactional) if header.base < self.uploaded_end => {
                let due = stamp.sequence.map(|it| (stamp.epoch, it.plus(header.contents.span)));
                if !self.open.contains_key(&stamp.id) {
                    self.last.insert(stamp.id, Last { end: header.end(), due });
                }
            }
            _ if header.base < self.uploaded_end => {}
            (Some(stamp), Kind::Transactional) => self.apply_batch(header, stamp),
            (Some(stamp), Kind::Marker { outcome, .. }) => {
                self.apply_marker(header.end(), stamp.id, outcome, committed_serial(header))
            }
            _ => {}
        }
    }

    fn note_serial(&mut self, producer: ProducerId, serial: TransactionSerial) {
        let after = self.markers.insert(producer, serial).unwrap_or_default();
        let suspects = Suspects { after, last: Some(serial), has_committed: false };
        if let Some(Open { offsets, .. }) = self.open.get(&producer)
            && self.new_unknown_end > offsets.start
            && serial.follows(after.next())
        {
            self.suspects.push((TornTransaction { producer, offsets: offsets.clone() }, suspects));
        }
    }

    fn apply_batch(&mut self, header: &BatchHeader, Stamp { id, epoch, sequence }: Stamp) {
        let due = sequence.map(|it| (epoch, it.plus(header.contents.span)));
        let last = self.last.insert(id, Last { end: header.end(), due }).unwrap_or_default();
        let was_due = last.due.filter(|it| it.0 == epoch).map_or(Sequence::ZERO, |it| it.1);
        let is_in_turn = sequence == Some(was_due);
        let begin = || Open { offsets: header.base..header.base, ..Open::default() };
        let open = self.open.entry(id).or_insert_with(begin);
        open.has_batch_in_gap |=
            self.gaps.contains(header.base) && !self.unreported.contains(&header.base);
        // A new epoch's sequence says nothing of the end of the transaction before, whose marker is lost.
        let follows_lost_marker =
            !open.offsets.is_empty() && last.due.is_some_and(|it| it.0 != epoch);
        open.may_lack_batch |=
            (!is_in_turn || follows_lost_marker) && self.new_unknown_end > last.end;
        open.is_irregular |=
            !open.offsets.is_empty() && (!is_in_turn || self.unknown_end > last.end);
        open.offsets.end = header.end();
    }

    fn apply_marker(
        &mut self,
        end: Offset,
        producer: ProducerId,
        outcome: Outcome,
        serial: Option<TransactionSerial>,
    ) {
        self.last.entry(producer).or_default().end = end;
        let Some(open) = self.open.remove(&producer) else { return };
        // A marker has no sequence number, so any batch or marker may be lost just before it.
        let may_lack_end = self.new_unknown_end > open.offsets.end;
        let found = TornTransaction { producer, offsets: open.offsets };
        let may_have_committed = outcome == Outcome::Commit || open.is_irregular || may_lack_end;
        if open.has_batch_in_gap && !open.is_irregular && outcome == Outcome::Commit {
            self.serials.extend(serial.map(|it| (found.offsets.start, it)));
            self.torn.push(found);
        } else if may_have_committed
            && (open.has_batch_in_gap || open.may_lack_batch || may_lack_end)
        {
            self.serials.extend(serial.map(|it| (found.offsets.start, it)));
            self.in_doubt.push(found);
        }
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::{LeaderEpoch, ProducerEpoch, Timestamp};
    use hawser_protocol::batch::Builder;

    use super::*;

    /// Whether a committed transaction is found that has these offsets and sequences, if the first
    /// is in a gap.
    fn is_found(batches: &[(u64, u32)]) -> bool {
        is_found_among(1, batches)
    }

    /// The log has this many gaps, at the even offsets from 0 on.
    fn is_found_among(count: u64, batches: &[(u64, u32)]) -> bool {
        let (id, epoch, time) = (ProducerId::new(7), ProducerEpoch::new(0), Timestamp::new(0));
        let mut gaps = OffsetSet::default();
        (0..count).for_each(|it| gaps.add(Offset::new(2 * it)..Offset::new(2 * it + 1)));
        let mut search = TornSearch::new(gaps.clone(), gaps.ranges());
        for &(offset, sequence) in batches {
            let stamp = Stamp { id, epoch, sequence: Some(Sequence::ZERO.plus(sequence)) };
            let batch = Builder::new().transactional(stamp).record(time, None, None).finish();
            search.apply(&batch.place(Offset::new(offset), LeaderEpoch::new(0), time).header);
        }
        search.apply_marker(search.next + 1, id, Outcome::Commit, None);
        !search.torn.is_empty()
    }

    #[test]
    fn a_transaction_is_not_torn_by_the_loss_of_a_batch_that_it_has_sent_again() {
        assert!(is_found(&[(0, 0), (1, 1)]));
        assert!(!is_found(&[(0, 0), (1, 1), (2, 0)]));
    }

    #[test]
    fn batches_with_a_lost_header_between_them_may_be_of_two_transactions() {
        assert!(!is_found(&[(0, 0), (2, 1)]));
    }

    #[test]
    fn a_transaction_that_reaches_beyond_the_reported_gaps_may_lack_only_what_a_follower_has() {
        let (count, beyond) = (MOST_REPORTED_GAPS as u64 + 1, 2 * MOST_REPORTED_GAPS as u64);
        assert!(!is_found_among(count, &[(beyond - 1, 0), (beyond, 1)]));
        assert!(is_found_among(count, &[(beyond - 2, 0), (beyond - 1, 1), (beyond, 2)]));
    }
}
