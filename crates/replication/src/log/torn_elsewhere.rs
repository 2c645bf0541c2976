//! Finds the batches of the transactions that have lost a batch in another partition, or may have.
//!
//! Only a transaction's marker has its serial number. So when a reader meets a batch of such a producer, the
//! headers are read on to its next markers. Nothing is stored.
//!
//! # Invariant
//!
//! A batch is hidden only if every offset between it and the marker has a header, or was emptied by compaction,
//! since a lost marker may have ended it. So the verdict does not depend on where a search began.

use std::collections::BTreeMap;
use std::ops::Range;

use hawser_model::metadata::{Sought, TornTransaction};
use hawser_model::{Offset, OffsetSet, ProducerEpoch, ProducerId, TransactionSerial};
use hawser_protocol::batch::{BatchHeader, Kind, Outcome};
use hawser_storage::Headers;

use super::Log;

/// A search lists this many of the first and of the last transactions for the operator each by itself, and all
/// between them as one. The one that was aborted is seldom in the middle.
const LISTED_AT_EACH_END: usize = 32;

/// What a loss in another partition means for a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Elsewhere {
    Whole,
    Torn,
    /// An operator is to decide.
    InDoubt,
}

#[derive(Debug, Default)]
pub(super) struct TornElsewhere(BTreeMap<ProducerId, Search>);

#[derive(Debug, Default)]
struct Search {
    sought: Sought,
    /// The offsets at which the producer's batches have a verdict.
    judged: OffsetSet,
    hidden: OffsetSet,
    /// Ascending. Each has its serial number, unless it covers several.
    in_doubt: Vec<(Range<Offset>, Option<TransactionSerial>)>,
    /// What has been read since the producer's last marker, while a search is under way.
    unjudged: Option<Range<Offset>>,
    /// The offsets of the producer's batches there.
    open: Option<Range<Offset>>,
    /// Set in a compacted topic: the only offsets without a header that may have had a marker which matters.
    given_up: Option<Vec<Range<Offset>>>,
}

/// The serial number of the transaction that this marker commits, unless a mirror has copied it: Kafka's have none.
pub(super) fn committed_serial(header: &BatchHeader) -> Option<TransactionSerial> {
    any_committed_serial(header).and(header.serial())
}

/// An operator's marker has none that holds in other partitions.
fn any_committed_serial(header: &BatchHeader) -> Option<TransactionSerial> {
    let Kind::Marker { outcome: Outcome::Commit, serial } = header.contents.kind else {
        return None;
    };
    let by = header.contents.producer?;
    (by.epoch < ProducerEpoch::LAST).then_some(serial)
}

impl Log {
    /// The verdict on the producer's batch at this offset. `None` until it has been searched for.
    pub fn torn_elsewhere_at(
        &self,
        (producer, sought): (ProducerId, &Sought),
        offset: Offset,
        is_compacted: bool,
    ) -> Option<Elsewhere> {
        let search = self.torn_elsewhere.as_ref()?.0.get(&producer)?;
        let is_current = search.is_for(sought, is_compacted);
        (is_current && search.judged.contains(offset)).then(|| match () {
            _ if search.hidden.contains(offset) => Elsewhere::Torn,
            _ if search.in_doubt.iter().any(|it| it.0.contains(&offset)) => Elsewhere::InDoubt,
            _ => Elsewhere::Whole,
        })
    }

    /// The end of the offsets from `from` on for which a search has ended.
    pub fn judged_end(
        &self,
        (producer, sought): (ProducerId, &Sought),
        from: Offset,
        is_compacted: bool,
    ) -> Offset {
        let search = self.torn_elsewhere.as_ref().and_then(|it| it.0.get(&producer));
        let search = search.filter(|it| it.is_for(sought, is_compacted) && it.unjudged.is_none());
        let judged = search.and_then(|it| it.judged.ranges().iter().find(|it| it.contains(&from)));
        judged.map_or(from, |it| it.end)
    }

    /// What the searches that have ended leave to the operator, as far as `listed` does not cover it.
    pub fn in_doubt_from_elsewhere(
        &self,
        listed: &[TornTransaction],
    ) -> Vec<(TornTransaction, Option<TransactionSerial>)> {
        let (searches, mut found) = (self.torn_elsewhere.iter().flat_map(|it| &it.0), Vec::new());
        for (&producer, search) in searches.filter(|it| it.1.unjudged.is_none()) {
            for (offsets, serial) in &search.in_doubt {
                let mut rest = OffsetSet::from_iter([offsets.clone()]);
                let own = listed.iter().filter(|it| it.producer == producer);
                own.for_each(|it| rest.remove(it.offsets.clone()));
                let rest = rest.into_ranges().into_iter();
                found.extend(rest.map(|offsets| (TornTransaction { producer, offsets }, *serial)));
            }
        }
        found
    }

    /// Begins a search at this batch, unless one is under way. If an operator may have to decide, it begins at
    /// the first batch without a verdict, so that it finds the whole of each transaction.
    pub fn seek_torn_elsewhere(
        &mut self,
        (producer, sought): (ProducerId, Sought),
        mut offset: Offset,
        is_compacted: bool,
    ) {
        let (earliest, given_up) =
            (self.earliest(), is_compacted.then(|| self.given_up().to_vec()));
        let search = self.torn_elsewhere.get_or_insert_default().0.entry(producer).or_default();
        if !search.is_for(&sought, is_compacted) {
            *search = Search { sought, ..Search::default() };
        }
        search.given_up = given_up;
        if is_compacted || !search.sought.suspects.is_empty() {
            let judged = search.judged.ranges().iter().find(|it| it.contains(&earliest));
            offset = judged.map_or(earliest, |it| it.end).min(offset.max(earliest));
        }
        if !search.judged.contains(offset) && search.unjudged.is_none() {
            search.open = None;
            search.unjudged = Some(offset..offset);
        }
    }

    pub fn seeks_torn_elsewhere(&self) -> bool {
        self.torn_elsewhere.as_ref().is_some_and(|it| it.0.values().any(|it| it.unjudged.is_some()))
    }

    /// Goes on with the searches in memory, and returns the headers that one needs from the disk.
    pub fn search_for_torn_elsewhere(&mut self) -> Option<Range<Offset>> {
        let (earliest, stable, committed) =
            (self.earliest(), self.bounds().last_stable, self.committed);
        for (&producer, search) in &mut self.torn_elsewhere.as_mut()?.0 {
            search.pass_over(earliest);
            let Some(Range { end: next, .. }) = search.unjudged else { continue };
            if self.gaps.contains(next) {
                search.unjudged = None;
                continue;
            }
            if next < self.tail.start().min(committed) {
                return Some(next..self.tail.start().min(committed));
            }
            self.tail.within(next..committed).for_each(|it| search.apply(producer, &it.header));
            // A marker that is yet to come is of no torn transaction, unless that is still open here.
            search.pass_over(committed);
            if let Some(rest) = search.unjudged.take() {
                let is_open = self.producer_state.transactions.open_since(producer).is_some();
                search
                    .judged
                    .add(rest.start..if is_open { stable.max(rest.start) } else { committed });
            }
        }
        None
    }

    /// Takes the headers that have been read from `from` on.
    pub fn take_headers_for_torn_elsewhere(&mut self, from: Offset, found: &Headers) {
        // A gap that a repair may yet fill is waited for.
        let gap = self.gaps.ranges().iter().find(|it| it.end > from).map(|it| it.start);
        let end = found.end.min(self.committed).min(gap.unwrap_or(Offset::MAX));
        for (&producer, search) in self.torn_elsewhere.iter_mut().flat_map(|it| &mut it.0) {
            if search.unjudged.as_ref().is_some_and(|it| it.end >= from) {
                found
                    .headers
                    .iter()
                    .filter(|it| it.base < end)
                    .for_each(|it| search.apply(producer, it));
                search.pass_over(end);
            }
        }
    }
}

impl Search {
    fn is_for(&self, sought: &Sought, is_compacted: bool) -> bool {
        self.sought == *sought && self.given_up.is_some() == is_compacted
    }

    /// In a compacted topic, to hide a transaction unasked might leave keys without a value.
    fn judge(&mut self, batches: Range<Offset>, serial: TransactionSerial) {
        let is_torn = self.sought.torn.contains(&serial);
        if is_torn && self.given_up.is_none() {
            self.hidden.add(batches);
        } else if is_torn || self.sought.suspects.iter().any(|it| it.contains(serial)) {
            // It is still reported, so that compaction keeps the earlier values. But it may share its line.
            if self.sought.aborted.contains(&serial) {
                self.hidden.add(batches.clone());
            }
            let place = self.in_doubt.partition_point(|it| it.0.start < batches.start);
            self.in_doubt.insert(place, (batches, Some(serial)));
            if self.in_doubt.len() > 2 * LISTED_AT_EACH_END + 1 {
                let (next, _) = self.in_doubt.remove(LISTED_AT_EACH_END + 1);
                let middle = &mut self.in_doubt[LISTED_AT_EACH_END];
                *middle = (middle.0.start..middle.0.end.max(next.end), None);
            }
        }
    }

    /// Moves on to `end`, past offsets that have no header.
    fn pass_over(&mut self, end: Offset) {
        if let Some(unjudged) = self.unjudged.as_mut().filter(|it| it.end < end) {
            let is_passed = |it: &Range<Offset>| it.start < end && unjudged.end < it.end;
            if self.given_up.as_ref().is_some_and(|it| !it.iter().any(is_passed)) {
                return unjudged.end = end;
            }
            self.judged.add(std::mem::replace(unjudged, end..end).start..end);
            self.open = None;
        }
    }

    fn apply(&mut self, producer: ProducerId, header: &BatchHeader) {
        self.pass_over(header.base);
        let Some(unjudged) = self.unjudged.as_mut().filter(|it| it.end < header.end()) else {
            return;
        };
        unjudged.end = header.end();
        if header.contents.producer.is_none_or(|it| it.id != producer) {
            return;
        }
        let Kind::Marker { serial, .. } = header.contents.kind else {
            return self.open.get_or_insert(header.base..header.base).end = header.end();
        };
        let mut ended = std::mem::replace(unjudged, header.end()..header.end());
        if let Some((batches, serial)) = self.open.take().zip(any_committed_serial(header)) {
            self.judge(batches, serial);
        }
        if !self.sought.has_any_after(serial) {
            ended.end = Offset::MAX;
        }
        self.judged.add(ended);
        self.unjudged.take_if(|it| self.judged.contains(it.end));
    }
}
