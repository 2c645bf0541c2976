//! Searches a log's headers for the transactions that would be *torn* if its gaps were given up. An
//! unclean election names them to the operator, and hides them from `read_committed` consumers.
//!
//! # Invariant
//!
//! A transaction is found unless the headers show that it has no batch in a gap, or that it aborted.
//! Each range that is found overlaps a gap. A result is given only for the gaps that the log has now.

use std::collections::BTreeMap;
use std::ops::Range;

use hawser_model::metadata::{Partition, TornTransaction};
use hawser_model::{Offset, ProducerEpoch, ProducerId, Sequence};
use hawser_protocol::batch::{Batch, BatchHeader, Contents, Kind, Outcome, Stamp};
use hawser_storage::Headers;

use super::Log;
use crate::gaps::Gaps;

#[derive(Debug, Default)]
pub(super) struct TornSearch {
    /// The log's, when the search began.
    gaps: Gaps,
    next: Offset,
    has_reached_end: bool,
    /// The latest offset so far that is in a gap, and whose header is lost too.
    unknown: Option<Offset>,
    latest: BTreeMap<ProducerId, Latest>,
    open: BTreeMap<ProducerId, Open>,
    torn: Vec<TornTransaction>,
}

/// A producer's latest batch or marker.
#[derive(Clone, Copy, Debug, Default)]
struct Latest {
    end: Offset,
    /// What its next batch would have, if none were lost.
    due: Option<(ProducerEpoch, Sequence)>,
}

#[derive(Clone, Copy, Debug)]
struct Open {
    first: Offset,
    is_torn: bool,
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
        search.next = search.next.max(self.start);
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

    /// `None` until the search is over. A transaction that is open reaches to the end of the log.
    pub fn torn_transactions(&self) -> Option<Vec<TornTransaction>> {
        let gaps = self.gaps_with_severed();
        if gaps.ranges().is_empty() {
            return Some(Vec::new());
        }
        let search =
            self.torn_search.as_ref().filter(|it| it.has_reached_end && it.gaps == gaps)?;
        let lacking = |id, open: &Open| open.is_torn || search.unknown_since_latest(id).is_some();
        let seen = search.open.iter().filter(|(id, open)| lacking(**id, open));
        let unseen = self.producer_state.transactions.open();
        let unseen = unseen.filter(|(id, first)| {
            gaps.contains(*first) && search.latest.get(id).is_none_or(|it| it.end <= *first)
        });
        let open = seen.map(|(&id, open)| (id, open.first)).chain(unseen);
        let open =
            open.map(|(producer, first)| TornTransaction { producer, offsets: first..search.next });
        Some(search.torn.iter().cloned().chain(open).collect())
    }

    /// Whether an unclean election has hidden the beginning of the producer's open transaction. It
    /// must then abort in this partition, or the rest would be shown.
    pub fn is_open_and_hidden(&self, id: ProducerId, partition: &Partition) -> bool {
        let ends_it = |it: &Batch| {
            let Contents { producer, kind, .. } = it.header.contents;
            matches!(kind, Kind::Marker { .. }) && producer.is_some_and(|stamp| stamp.id == id)
        };
        let first = self.producer_state.transactions.open_since(id).unwrap_or(self.committed);
        partition.hides(id, first..Offset::MAX)
            && !self.tail.within(self.committed..self.end()).any(ends_it)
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
        let last_gap = self.gaps.ranges().iter().rfind(|gap| gap.start < end);
        let unknown_end = last_gap.map(|gap| gap.end.min(end)).filter(|&it| it > self.next);
        self.unknown = unknown_end.map(|end| Offset::new(end.get() - 1)).or(self.unknown);
        self.next = self.next.max(end);
    }

    fn unknown_since_latest(&self, id: ProducerId) -> Option<Offset> {
        self.unknown.filter(|&it| self.latest.get(&id).is_none_or(|latest| latest.end <= it))
    }

    fn apply(&mut self, header: &BatchHeader) {
        if header.end() <= self.next {
            return;
        }
        if header.base > self.next {
            self.pass_over(header.base);
        }
        self.next = header.end();
        match (header.contents.producer, header.contents.kind) {
            (Some(stamp), Kind::Transactional) => self.apply_batch(header, stamp),
            (Some(stamp), Kind::Marker { outcome, .. }) => {
                self.close(stamp.id, header.base, outcome);
                self.latest.entry(stamp.id).or_default().end = header.end();
            }
            _ => {}
        }
    }

    fn apply_batch(&mut self, header: &BatchHeader, Stamp { id, epoch, sequence }: Stamp) {
        let unknown = self.unknown_since_latest(id);
        let due = self.latest.get(&id).and_then(|it| it.due).filter(|it| it.0 == epoch);
        // A transaction has one epoch, so the marker of the one that seems open is lost.
        if let Some(unknown) = unknown.filter(|_| due.is_none()) {
            self.close(id, unknown, Outcome::Commit);
        }
        let lost = unknown.filter(|_| sequence != Some(due.map_or(Sequence::ZERO, |it| it.1)));
        let first = lost.unwrap_or(header.base);
        let open = self.open.entry(id).or_insert(Open { first, is_torn: false });
        open.is_torn |= lost.is_some() || self.gaps.contains(header.base);
        let due = sequence.map(|it| (epoch, it.plus(header.contents.span)));
        self.latest.insert(id, Latest { end: header.end(), due });
    }

    /// A marker has no sequence number, so nothing shows whether a batch was lost just before it.
    fn close(&mut self, producer: ProducerId, marker: Offset, outcome: Outcome) {
        let Some(Open { first, is_torn }) = self.open.remove(&producer) else { return };
        // An abort marker may end a later transaction, if one was lost.
        let has_aborted = outcome == Outcome::Abort && self.unknown < Some(first);
        if !has_aborted && (is_torn || self.unknown_since_latest(producer).is_some()) {
            self.torn.push(TornTransaction { producer, offsets: first..marker + 1 });
        }
    }
}
