//! Searches a log's headers for the transactions that would be *torn* if its gaps were given up. An
//! unclean election names them to the operator, and hides them from `read_committed` consumers.
//!
//! # Invariant
//!
//! A transaction is found only if the headers prove that it has a batch in a gap, and show its commit
//! marker. So no transaction is hidden that is whole, and no record that is written later.
//! Each range that is found overlaps a gap. A result is given only for the gaps that the log has now.

use std::collections::BTreeMap;
use std::ops::Range;

use hawser_model::metadata::TornTransaction;
use hawser_model::{Offset, ProducerEpoch, ProducerId, Sequence};
use hawser_protocol::batch::{BatchHeader, Kind, Outcome, Stamp};
use hawser_storage::Headers;

use super::Log;
use crate::gaps::Gaps;

#[derive(Debug, Default)]
pub(super) struct TornSearch {
    /// The log's, when the search began.
    gaps: Gaps,
    next: Offset,
    has_reached_end: bool,
    /// How many offsets before `next` have no header.
    unknown: u64,
    latest: BTreeMap<ProducerId, Latest>,
    open: BTreeMap<ProducerId, Open>,
    torn: Vec<TornTransaction>,
}

/// A producer's latest batch or marker.
#[derive(Clone, Copy, Debug, Default)]
struct Latest {
    end: Offset,
    /// How many offsets before it have no header.
    unknown: u64,
    epoch: Option<ProducerEpoch>,
    /// What its next batch in that epoch would have if none were lost, if that is known.
    due: Option<Sequence>,
}

#[derive(Debug)]
struct Open {
    offsets: Range<Offset>,
    is_torn: bool,
    /// A marker may be lost among its batches, which would then be those of several transactions.
    may_be_several: bool,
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
        let begin = || TornSearch { gaps, ..TornSearch::default() }.into();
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

    fn gaps_with_severed(&self) -> Gaps {
        let mut gaps = self.gaps.clone();
        self.corrupt_severed().for_each(|it| gaps.add(it.base..it.end()));
        gaps
    }
}

impl TornSearch {
    /// Moves on to `end`, past offsets that have no header.
    fn pass_over(&mut self, end: Offset) {
        self.unknown += end.get().saturating_sub(self.next.get());
        self.next = self.next.max(end);
    }

    fn apply(&mut self, header: &BatchHeader) {
        if header.end() <= self.next {
            return;
        }
        self.pass_over(header.base);
        self.next = header.end();
        match (header.contents.producer, header.contents.kind) {
            (Some(stamp), Kind::Transactional) => self.apply_batch(header, stamp),
            (Some(stamp), Kind::Marker { outcome, .. }) => {
                self.apply_marker(header, stamp, outcome)
            }
            _ => {}
        }
    }

    fn apply_batch(&mut self, header: &BatchHeader, Stamp { id, epoch, sequence }: Stamp) {
        let latest = self.latest.get(&id).copied().unwrap_or_default();
        let due = if latest.epoch == Some(epoch) { latest.due } else { Some(Sequence::ZERO) };
        let unknown = self.unknown - latest.unknown;
        // If the sequence has skipped as many records as there are unknown offsets, none of those is
        // a marker or another producer's.
        let skipped_to = due.zip(u32::try_from(unknown).ok()).map(|(due, count)| due.plus(count));
        let are_own = unknown > 0 && skipped_to.is_some() && skipped_to == sequence;
        let is_in_gap = |it: &Range<Offset>| it.start < header.base && latest.end < it.end;
        let has_lost = are_own && self.gaps.ranges().iter().any(is_in_gap);
        let first = if has_lost { latest.end } else { header.base };
        let begun = Open { offsets: first..first, is_torn: false, may_be_several: false };
        let open = self.open.entry(id).or_insert(begun);
        open.may_be_several |= !open.offsets.is_empty() && unknown > 0 && !are_own;
        open.is_torn |= has_lost || self.gaps.contains(header.base);
        open.offsets.end = header.end();
        let (epoch, due) = (Some(epoch), sequence.map(|it| it.plus(header.contents.span)));
        self.latest.insert(id, Latest { end: header.end(), unknown: self.unknown, epoch, due });
    }

    /// A marker has no sequence number, so nothing shows whether a batch was lost just before it.
    fn apply_marker(&mut self, header: &BatchHeader, stamp: Stamp, outcome: Outcome) {
        let latest = self.latest.entry(stamp.id).or_default();
        if latest.unknown < self.unknown {
            (latest.epoch, latest.due) = (Some(stamp.epoch), None);
        }
        (latest.end, latest.unknown) = (header.end(), self.unknown);
        if let Some(open) = self.open.remove(&stamp.id)
            && outcome == Outcome::Commit
            && open.is_torn
            && !open.may_be_several
        {
            self.torn.push(TornTransaction { producer: stamp.id, offsets: open.offsets });
        }
    }
}
