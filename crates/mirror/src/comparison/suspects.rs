//! The keys of which one side has a record that the other lacks, and what a `read_committed` consumer of each
//! side would take for their latest values.
//!
//! # Invariant
//!
//! A key is forgotten as soon as both sides have the same latest record of it. So equal logs take no memory, and
//! their batches are not even decompressed.

use std::collections::BTreeMap;

use hawser_model::metadata::HaltCause;
use hawser_model::{Offset, ProducerId};
use hawser_protocol::batch::{Batch, Kind, Outcome, Record};
use siphasher::sip128::SipHasher13;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Suspect {
    Key([u8; 16]),
    Keyless(Offset),
    /// A transaction that lacks its marker on one side.
    At(Offset),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Version {
    offset: Offset,
    is_tombstone: bool,
}

/// At the source, and in the copy.
type Latest = [Option<Version>; 2];

#[derive(Default)]
pub struct Suspects {
    latest: BTreeMap<Suspect, Latest>,
    /// Each side's transactions that are open where the comparison is.
    open: [BTreeMap<ProducerId, Transaction>; 2],
    /// What the previous pass ended with.
    earlier: BTreeMap<Suspect, Latest>,
    /// See [`super::Excerpt::marked_from`].
    pub marked_from: Offset,
}

#[derive(Default)]
struct Transaction {
    writes: Vec<(Suspect, Version)>,
    /// Its last batch that the other side has too, and its last that the other side lacks.
    shared: Option<Offset>,
    alone: Option<Offset>,
}

impl Suspects {
    pub fn is_empty(&self) -> bool {
        self.latest.is_empty() && self.open.iter().flatten().all(|(_, it)| it.alone.is_none())
    }

    /// Takes a [substitute](Batch::substitute) in the copy out of the pair, and any marker whose place it has.
    pub fn take_substitute(&mut self, [source, copy]: &mut [Option<Batch>; 2]) {
        let marker = |Batch { header, .. }: &Batch| match header.contents.kind {
            Kind::Marker { outcome, .. } => Some((header.contents.producer?.id, outcome)),
            _ => None,
        };
        let substitute = copy.take_if(|it| it.is_substitute());
        let Some((id, outcome)) = substitute.as_ref().and_then(marker) else { return };
        let real = source.take_if(|it| marker(it).is_some()).as_ref().and_then(marker);
        for (id, outcome) in
            real.into_iter().chain((outcome == Outcome::Commit).then_some((id, outcome)))
        {
            self.end(0, id, outcome, true);
        }
        self.end(1, id, outcome, true);
    }

    /// Aborts the copy's open transactions of which the source has no record.
    pub fn abort_vanished(&mut self) {
        self.open[1].retain(|_, it| it.shared.is_some());
    }

    /// Takes a batch that only the copy of an uncompacted topic has. It must be an aborted one from before a loss.
    pub fn take_withheld(&mut self, Batch { header, .. }: &Batch) -> Result<(), HaltCause> {
        let by = header.contents.producer.filter(|_| {
            header.contents.kind == Kind::Transactional && header.base < self.marked_from
        });
        let id = by.ok_or(HaltCause::Truncated(header.base))?.id;
        self.open[1].entry(id).or_default().alone.get_or_insert(header.base);
        Ok(())
    }

    /// Takes what each side has left of one batch.
    pub fn take(
        &mut self,
        pair: &[Option<Batch>; 2],
        start: Offset,
        is_compacted: bool,
    ) -> Result<(), HaltCause> {
        let header = pair.iter().flatten().next().expect("one side has it").header;
        let (producer, is_shared) =
            (header.contents.producer.map(|it| it.id), pair.iter().all(Option::is_some));
        for (side, id) in
            (0..2).filter(|&it| pair[it].is_some()).filter_map(|it| Some((it, producer?)))
        {
            let withheld =
                self.open[side].get(&id).and_then(|it| it.alone).filter(|_| !is_compacted);
            match header.contents.kind {
                Kind::Marker { outcome: Outcome::Commit, .. } if let Some(first) = withheld => {
                    return Err(HaltCause::Truncated(first));
                }
                Kind::Marker { outcome, .. } => self.end(side, id, outcome, is_shared),
                _ if is_shared => self.open[side].entry(id).or_default().shared = Some(header.base),
                _ => self.open[side].entry(id).or_default().alone = Some(header.base),
            }
        }
        let is_same = matches!(pair, [Some(source), Some(copy)] if source.body == copy.body);
        if matches!(header.contents.kind, Kind::Marker { .. }) || is_same && self.latest.is_empty()
        {
            return Ok(());
        }
        let [source, copy] = pair.each_ref().map(|it| {
            it.as_ref().map(Batch::records).transpose().map_err(|_| HaltCause::Unreadable)
        });
        let (sides, mut by_offset) = ([source?, copy?], BTreeMap::<_, [Option<Record>; 2]>::new());
        for (side, records) in sides.iter().enumerate() {
            for record in records.iter().flat_map(|it| it.iter()) {
                by_offset.entry(record.offset).or_default()[side] = Some(record);
            }
        }
        for (&offset, records) in by_offset.range(start..) {
            let [source, copy] =
                records.map(|it| it.map(|it| (it.timestamp, it.key, it.value, it.headers())));
            if source != copy && (!is_compacted || source.is_some() && copy.is_some()) {
                return Err(HaltCause::Truncated(offset));
            }
            self.write(records, producer);
        }
        Ok(())
    }

    fn write(&mut self, records: &[Option<Record>; 2], producer: Option<ProducerId>) {
        let &Record { offset, key, value, .. } =
            records.iter().flatten().next().expect("one side has it");
        let hashed = |key| Suspect::Key(SipHasher13::new().hash(key).as_bytes());
        let suspect = key.map_or(Suspect::Keyless(offset), hashed);
        if !records.contains(&None) && !self.latest.contains_key(&suspect) {
            return;
        }
        self.latest.entry(suspect).or_default();
        let version = Version { offset, is_tombstone: value.is_none() };
        for side in (0..2).filter(|&it| records[it].is_some()) {
            match producer {
                Some(id) => self.open[side].entry(id).or_default().writes.push((suspect, version)),
                None => self.commit(side, suspect, version),
            }
        }
    }

    fn commit(&mut self, side: usize, suspect: Suspect, version: Version) {
        // A later record may have cleared it while this one's transaction was open.
        let Some(latest) = self.latest.get_mut(&suspect) else { return };
        latest[side] = latest[side].max(Some(version));
        let is_undecided = |(_, it): (_, &Transaction)| {
            it.writes.last().is_some_and(|(_, last)| Some(*last) > latest[side])
        };
        if latest[0] == latest[1]
            && !self.earlier.contains_key(&suspect)
            && !self.open.iter().flatten().any(is_undecided)
        {
            self.latest.remove(&suspect);
        }
    }

    fn end(&mut self, side: usize, producer: ProducerId, outcome: Outcome, is_shared: bool) {
        let Transaction { writes, shared, .. } =
            self.open[side].remove(&producer).unwrap_or_default();
        // The latest first, so that no key is cleared by a record that the same transaction replaces.
        for (suspect, version) in writes.into_iter().rev().filter(|_| outcome == Outcome::Commit) {
            self.commit(side, suspect, version);
        }
        // Compaction removes a marker only after all the records of its transaction.
        if let Some(offset) = shared.filter(|_| !is_shared) {
            self.accuse(side, offset);
        }
    }

    fn accuse(&mut self, side: usize, offset: Offset) {
        self.latest.entry(Suspect::At(offset)).or_default()[side] =
            Some(Version { offset, is_tombstone: false });
    }

    /// Ends a pass. Returns the suspects that another must follow from their first records on.
    pub fn judge(mut self, start: Offset, drops_keyless: bool) -> Result<Self, HaltCause> {
        // Only a transaction that has ended is compacted, so this side has missed its marker.
        for (side, open) in std::mem::take(&mut self.open).into_iter().enumerate() {
            let from = if side == 0 { self.marked_from } else { Offset::ZERO };
            let missed = open.into_values().filter_map(|it| it.alone).filter(|&it| it >= from);
            missed.for_each(|it| self.accuse(side, it));
        }
        let mut next = Self::default();
        for (suspect, latest) in self.latest {
            if drops_keyless && matches!(suspect, Suspect::Keyless(_)) && latest[0].is_none() {
                continue;
            }
            let values = latest.map(|it| it.filter(|it| !it.is_tombstone && it.offset >= start));
            let differs = values[0] != values[1];
            if differs && self.earlier.get(&suspect) == Some(&latest) {
                return Err(
                    values[0].map_or(HaltCause::Compacted, |it| HaltCause::Truncated(it.offset))
                );
            }
            // A tombstone on one side only may hide a value that both had before the key was a suspect.
            if differs || latest[0] != latest[1] && self.earlier.is_empty() {
                next.latest.insert(suspect, Latest::default());
                next.earlier.insert(suspect, latest);
            }
        }
        Ok(next)
    }
}
