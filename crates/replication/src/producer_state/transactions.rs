//! A partition's open and aborted transactions, for `read_committed` consumers.
//!
//! # Invariant
//!
//! Every transactional batch before the first open transaction has been committed or aborted, and
//! is covered by an entry of `aborted` exactly if it was aborted, unless its marker is before
//! [`Transactions::listed_from`].

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use hawser_model::{Offset, ProducerId};
use hawser_protocol::batch::{BatchHeader, Kind, Outcome};

#[derive(Debug, Default)]
pub struct Transactions {
    open: BTreeMap<ProducerId, Offset>,
    first_offsets: BTreeSet<Offset>,
    /// In the order of their markers.
    aborted: Vec<Aborted>,
    /// The same transactions: the first offset of each, by its producer and its marker's offset.
    aborted_by_producer: BTreeMap<(ProducerId, Offset), Offset>,
    listed_from: Offset,
}

#[derive(Clone, Copy, Debug)]
pub struct Aborted {
    pub producer: ProducerId,
    pub first: Offset,
    pub marker: Offset,
    /// No transaction that was aborted later began before this offset, so a search may stop here.
    stable: Offset,
}

impl Transactions {
    pub fn apply(&mut self, batch: &BatchHeader) {
        let Some(producer) = batch.contents.producer.map(|stamp| stamp.id) else { return };
        match batch.contents.kind {
            Kind::Plain => {}
            Kind::Transactional => {
                self.first_offsets.insert(*self.open.entry(producer).or_insert(batch.base));
            }
            Kind::Marker { outcome, .. } if producer == ProducerId::ALL_COPIED => {
                let copied = self.open.keys().copied().filter(|it| !it.may_be_issued_here());
                Vec::from_iter(copied).into_iter().for_each(|it| self.end(it, outcome, batch));
            }
            Kind::Marker { outcome, .. } => self.end(producer, outcome, batch),
        }
    }

    fn end(&mut self, producer: ProducerId, outcome: Outcome, marker: &BatchHeader) {
        let Some(first) = self.open.remove(&producer) else { return };
        self.first_offsets.remove(&first);
        if outcome == Outcome::Abort {
            let stable = self.first_open().unwrap_or(marker.end());
            self.add_aborted(Aborted { producer, first, marker: marker.base, stable });
        }
    }

    /// Counts the producer's open transaction as aborted by a marker that was lost at `marker`.
    /// If the producer has written since, a transaction stays open from `goes_on_from`.
    pub fn hide_before(
        &mut self,
        producer: ProducerId,
        marker: Offset,
        goes_on_from: Option<Offset>,
    ) {
        let Some(first) = self.open.remove(&producer) else { return };
        self.first_offsets.remove(&first);
        let place = self.aborted.partition_point(|it| it.marker < marker);
        self.add_aborted(Aborted { producer, first, marker, stable: Offset::ZERO });
        self.aborted[place..].rotate_right(1);
        self.open.extend(goes_on_from.map(|from| (producer, from)));
        self.first_offsets.extend(goes_on_from);
    }

    /// Forgets the open transactions that begin before `offset`. False if there were none.
    pub fn forget_open_before(&mut self, offset: Offset) -> bool {
        let has_any = self.first_open().is_some_and(|first| first < offset);
        if has_any {
            self.open.retain(|_, first| *first >= offset);
            self.first_offsets = self.first_offsets.split_off(&offset);
        }
        has_any
    }

    fn add_aborted(&mut self, aborted: Aborted) {
        self.aborted_by_producer.insert((aborted.producer, aborted.marker), aborted.first);
        self.aborted.push(aborted);
    }

    pub fn first_open(&self) -> Option<Offset> {
        self.first_offsets.first().copied()
    }

    pub fn open_since(&self, producer: ProducerId) -> Option<Offset> {
        self.open.get(&producer).copied()
    }

    pub fn open(&self) -> impl Iterator<Item = (ProducerId, Offset)> {
        self.open.iter().map(|(&producer, &first)| (producer, first))
    }

    pub fn open_count(&self) -> usize {
        self.open.len()
    }

    pub fn last_aborted(&self) -> Option<&Aborted> {
        self.aborted.last()
    }

    /// The aborted transactions whose marker is at or after `offset`.
    pub fn aborted_from(&self, offset: Offset) -> &[Aborted] {
        &self.aborted[self.aborted.partition_point(|aborted| aborted.marker < offset)..]
    }

    /// The offset of the abort marker, if the producer's batch or marker at `offset` belongs to an
    /// aborted transaction.
    pub fn abort_marker_of(&self, producer: ProducerId, offset: Offset) -> Option<Offset> {
        abort_marker_in(&self.aborted_by_producer, producer, offset)
    }

    /// The outcome of the transaction of the producer's batch at `offset`, which must be below the
    /// high watermark. `None` if the transaction is still open.
    pub fn outcome_at(&self, producer: ProducerId, offset: Offset) -> Option<Outcome> {
        match self.abort_marker_of(producer, offset) {
            Some(_) => Some(Outcome::Abort),
            None if self.open_since(producer).is_some_and(|first| first <= offset) => None,
            None => Some(Outcome::Commit),
        }
    }

    /// The aborted transactions that reach into `range`, ascending by first offset.
    pub fn aborted_within(&self, range: Range<Offset>) -> Vec<Aborted> {
        let mut found = Vec::new();
        for aborted in self.aborted_from(range.start) {
            if aborted.first < range.end {
                found.push(*aborted);
            }
            if aborted.stable >= range.end {
                break;
            }
        }
        found.sort_by_key(|aborted| aborted.first);
        found
    }

    pub fn trim(&mut self, start: Offset) {
        let kept = self.aborted_from(start).len();
        for gone in self.aborted.drain(..self.aborted.len() - kept) {
            self.aborted_by_producer.remove(&(gone.producer, gone.marker));
        }
    }

    /// Aborted transactions whose marker is before this offset may have been forgotten, because
    /// compaction had removed them from the replica that this list comes from.
    pub fn listed_from(&self) -> Offset {
        self.listed_from
    }

    pub fn set_listed_from(&mut self, offset: Offset) {
        self.listed_from = offset;
    }

    /// Forgets the aborted transactions whose marker is before `offset`. False if there were none.
    pub fn forget_before(&mut self, offset: Offset) -> bool {
        let count = self.aborted.partition_point(|it| it.marker < offset);
        let Some(last) = self.aborted[..count].last() else { return false };
        self.listed_from = self.listed_from.max(last.marker + 1);
        self.trim(offset);
        self.aborted.shrink_to_fit();
        true
    }

    pub fn restore(
        &mut self,
        open: Vec<(ProducerId, Offset)>,
        aborted: Vec<Aborted>,
        listed_from: Offset,
    ) {
        self.listed_from = self.listed_from.max(listed_from);
        self.first_offsets = open.iter().map(|&(_, first)| first).collect();
        self.open = open.into_iter().collect();
        let known = self.aborted.last().map(|last| last.marker);
        aborted
            .into_iter()
            .filter(|it| Some(it.marker) > known)
            .for_each(|it| self.add_aborted(it));
    }
}

/// The offset of the abort marker for the producer's batch at `offset`, given the first offset of each
/// aborted transaction by its producer and its marker's offset.
pub fn abort_marker_in(
    firsts: &BTreeMap<(ProducerId, Offset), Offset>,
    producer: ProducerId,
    offset: Offset,
) -> Option<Offset> {
    let (&(next, marker), &first) = firsts.range((producer, offset)..).next()?;
    (next == producer && first <= offset).then_some(marker)
}

hawser_format::schema! {
    fixed Aborted { producer: ProducerId, first: Offset, marker: Offset, stable: Offset }
}
