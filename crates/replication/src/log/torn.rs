//! Searches a log's headers for the transactions that would be *torn* if its gaps were given up. An
//! unclean election names them to the operator, and hides them from `read_committed` consumers.
//!
//! # Invariant
//!
//! A transaction is found only if the header of one of its batches is in a gap, and the log has its
//! commit marker. So no transaction is hidden that is whole, and no record that is written later.
//! A sequence that skips proves nothing, since a client may skip that of a batch that was refused.
//! That gap is one that the replica reports, since the controller cannot tell whether a later one will be
//! filled. A result is given only for the gaps that the log has now.

use std::collections::BTreeMap;
use std::ops::Range;

use hawser_model::metadata::TornTransaction;
use hawser_model::{Offset, ProducerId, Sequence};
use hawser_protocol::batch::{BatchHeader, Kind, Outcome, Stamp};
use hawser_protocol::peer::control::MOST_REPORTED_GAPS;
use hawser_storage::Headers;

use super::Log;
use crate::gaps::Gaps;

#[derive(Debug, Default)]
pub(super) struct TornSearch {
    /// The log's, when the search began.
    gaps: Gaps,
    /// Spans those of them for which a report has no room.
    unreported: Range<Offset>,
    next: Offset,
    has_reached_end: bool,
    /// The end of the latest offsets so far that have no header.
    unknown_end: Offset,
    open: BTreeMap<ProducerId, Open>,
    torn: Vec<TornTransaction>,
    /// Those that have a batch in a gap and a marker, but are in doubt.
    in_doubt: Vec<TornTransaction>,
}

#[derive(Debug)]
struct Open {
    offsets: Range<Offset>,
    /// The sequence that follows its latest batch.
    due: Option<Sequence>,
    has_batch_in_gap: bool,
    /// It may be whole all the same: it has sent a batch again, or a marker may be lost among its
    /// batches, which would then be those of several transactions.
    is_in_doubt: bool,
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
        self.torn_search.take_if(|it| it.next >= read_end && it.gaps != gaps);
        let begin = || TornSearch::new(gaps, self.gaps.ranges()).into();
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

    /// The transactions that the search has seen a batch of in a gap, but cannot tell to be torn.
    pub fn suspected_transactions(&self) -> impl Iterator<Item = TornTransaction> {
        self.torn_search.iter().flat_map(|search| {
            let open = search.open.iter().filter(|(_, it)| it.has_batch_in_gap);
            let open = open
                .map(|(&producer, it)| TornTransaction { producer, offsets: it.offsets.clone() });
            open.chain(search.in_doubt.iter().cloned())
        })
    }

    fn gaps_with_severed(&self) -> Gaps {
        let mut gaps = self.gaps.clone();
        self.corrupt_severed().for_each(|it| gaps.add(it.base..it.end()));
        gaps
    }
}

impl TornSearch {
    /// `committed` are those of the `gaps` that are not in a severed tail.
    fn new(gaps: Gaps, committed: &[Range<Offset>]) -> Self {
        let ends = committed.get(MOST_REPORTED_GAPS).zip(committed.last());
        let unreported = ends.map(|(first, last)| first.start..last.end).unwrap_or_default();
        Self { gaps, unreported, ..Self::default() }
    }

    /// Moves on to `end`, past offsets that have no header.
    fn pass_over(&mut self, end: Offset) {
        if end > self.next {
            (self.next, self.unknown_end) = (end, end);
        }
    }

    fn apply(&mut self, header: &BatchHeader) {
        if header.end() <= self.next {
            return;
        }
        self.pass_over(header.base);
        self.next = header.end();
        match (header.contents.producer, header.contents.kind) {
            (Some(stamp), Kind::Transactional) => self.apply_batch(header, stamp),
            (Some(stamp), Kind::Marker { outcome, .. }) => self.apply_marker(stamp.id, outcome),
            _ => {}
        }
    }

    fn apply_batch(&mut self, header: &BatchHeader, Stamp { id, sequence, .. }: Stamp) {
        let open = self.open.entry(id).or_insert(Open {
            offsets: header.base..header.base,
            due: sequence,
            has_batch_in_gap: false,
            is_in_doubt: false,
        });
        open.has_batch_in_gap |=
            self.gaps.contains(header.base) && !self.unreported.contains(&header.base);
        open.is_in_doubt |= sequence != open.due || self.unknown_end > open.offsets.end;
        open.offsets.end = header.end();
        open.due = sequence.map(|it| it.plus(header.contents.span));
    }

    fn apply_marker(&mut self, producer: ProducerId, outcome: Outcome) {
        let Some(open) = self.open.remove(&producer).filter(|it| it.has_batch_in_gap) else {
            return;
        };
        let found = TornTransaction { producer, offsets: open.offsets };
        if open.is_in_doubt {
            self.in_doubt.push(found);
        } else if outcome == Outcome::Commit {
            self.torn.push(found);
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
        let mut gaps = Gaps::default();
        (0..count).for_each(|it| gaps.add(Offset::new(2 * it)..Offset::new(2 * it + 1)));
        let mut search = TornSearch::new(gaps.clone(), gaps.ranges());
        for &(offset, sequence) in batches {
            let stamp = Stamp { id, epoch, sequence: Some(Sequence::ZERO.plus(sequence)) };
            let batch = Builder::new().transactional(stamp).record(time, None, None).finish();
            search.apply(&batch.place(Offset::new(offset), LeaderEpoch::new(0), time).header);
        }
        search.apply_marker(id, Outcome::Commit);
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
