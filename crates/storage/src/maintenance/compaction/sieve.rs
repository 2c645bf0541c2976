//! Decides which records compaction keeps. Does no I/O.
//!
//! # Invariant
//!
//! A record is removed only if it was aborted, if a later record that was not aborted has its key,
//! or if it is a tombstone before [`CompactionOrder::purge_before`]. A transaction marker is
//! removed only if it is before that offset and none of its transaction's records was left when the
//! pass began. Records that are kept keep their batch's header. A batch that cannot be read may have any
//! key, so it is kept whole, and no tombstone after it is purged.
//!
//! The last record is never purged, even if it is a tombstone. Kafka's cleaner leaves the active
//! segment alone, and clients such as Faust read until they are given the record at the end offset
//! minus one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use hawser_model::{Offset, ProducerId};
use hawser_protocol::batch::{Batch, Kind, Record};

use super::keys::Keys;
use crate::command::CompactionOrder;

pub struct Sieve {
    pub keys: Keys,
    /// Each aborted transaction's marker, by its producer and first offset.
    aborted: BTreeMap<(ProducerId, Offset), Offset>,
    written_off: Vec<Range<Offset>>,
    /// The keys of the records from here on are noted. Those before it are only looked up.
    pub noted_from: Offset,
    purge_before: Offset,
    /// The offset of the last record that [`Self::note_keys`] has seen.
    last_record: Option<Offset>,
    /// The first batch that could not be read.
    unread: Option<Offset>,
    pub open: OpenTransactions,
    /// Whether a tombstone or marker has been kept that a later pass could purge.
    pub has_tombstones: bool,
    /// The decompressed size of the records that have been processed since this was last reset.
    pub decoded_bytes: usize,
}

/// The transactions whose marker [`Sieve::sift`] has yet to see.
#[derive(Clone, Default)]
pub struct OpenTransactions {
    /// The producers whose current transaction had a batch before this pass. `has_records` lists
    /// those that still have one after it.
    had_records: BTreeSet<ProducerId>,
    has_records: BTreeSet<ProducerId>,
}

impl Sieve {
    pub fn new(order: CompactionOrder, keys: Keys) -> Self {
        let aborted = order.aborted.into_iter();
        Self {
            keys,
            aborted: aborted
                .map(|(producer, range)| ((producer, range.start), range.end))
                .collect(),
            written_off: order.written_off,
            noted_from: order.dirty.start,
            purge_before: order.purge_before,
            last_record: None,
            unread: None,
            open: OpenTransactions::default(),
            has_tombstones: false,
            decoded_bytes: 0,
        }
    }

    pub fn note_keys(&mut self, batch: &Batch, most_keys: usize) {
        if matches!(batch.header.contents.kind, Kind::Marker { .. }) || self.is_aborted(batch) {
            return;
        }
        let Ok(records) = batch.records() else { return self.note_unread(batch) };
        let is_noted = batch.header.end() > self.noted_from;
        let keys = records.iter().filter_map(|record| {
            self.decoded_bytes += record.encoded.len();
            self.last_record = self.last_record.max(Some(record.offset));
            Some((record.key.filter(|_| is_noted)?, record.offset))
        });
        self.keys.note(keys, most_keys);
    }

    /// Returns what is kept of a batch. Batches must come in order. The last is kept even if it is
    /// empty, since a consumer moves past an offset only by being given a batch that reaches it.
    pub fn sift(&mut self, batch: &Batch, is_last: bool) -> Option<Batch> {
        self.keys.merge();
        let producer = batch.header.contents.producer.map(|stamp| stamp.id);
        match (batch.header.contents.kind, producer) {
            (Kind::Marker { .. }, Some(id)) => {
                self.keeps_marker(batch, id, is_last).then(|| batch.clone())
            }
            (Kind::Transactional, Some(id)) => {
                let kept = self.sift_records(batch, is_last);
                self.open.had_records.insert(id);
                self.open.has_records.extend(kept.is_some().then_some(id));
                kept
            }
            // Backfill passes these offsets in one step only if a batch covers them.
            _ if batch.is_skip() => Some(batch.clone()),
            _ => self.sift_records(batch, is_last),
        }
    }

    /// The batches from `from` that end by this offset need not be sifted: nothing of them would be
    /// kept. Where markers may be purged, each batch is needed to tell whether its marker must stay.
    pub fn next_needed(&self, from: Offset) -> Offset {
        if from < self.purge_before { from } else { self.keys.next_not_superseded(from) }
    }

    fn keeps_marker(&mut self, marker: &Batch, producer: ProducerId, is_last: bool) -> bool {
        let had_records = self.open.had_records.remove(&producer);
        let has_records = self.open.has_records.remove(&producer);
        let is_kept = had_records || is_last || marker.header.base >= self.purge_before;
        self.has_tombstones |= is_kept && !has_records && !is_last;
        is_kept
    }

    fn sift_records(&mut self, batch: &Batch, is_last: bool) -> Option<Batch> {
        let is_aborted = self.is_aborted(batch);
        let mut is_empty = true;
        let sifted = batch.retain(|record| {
            self.decoded_bytes += record.encoded.len();
            let is_kept = !is_aborted && self.keeps(record);
            is_empty &= !is_kept;
            is_kept
        });
        match sifted {
            Ok(sifted) => (is_last || !is_empty).then_some(sifted),
            Err(_) if is_aborted => is_last.then(|| batch.clone()),
            Err(_) => {
                self.note_unread(batch);
                Some(batch.clone())
            }
        }
    }

    fn note_unread(&mut self, batch: &Batch) {
        self.unread = self.unread.into_iter().chain([batch.header.base]).min();
    }

    /// A record without a key is from before the topic was compacted, and nothing replaces it.
    fn keeps(&mut self, record: &Record) -> bool {
        let Some(key) = record.key else { return true };
        if self.last_record == Some(record.offset) && record.offset < self.purge_before {
            // This does not set `has_tombstones`. The pass that compacts a later record will.
            return true;
        }
        let is_replaced = self.keys.is_superseded(record.offset)
            || record.offset < self.noted_from && self.keys.has_later(key, record.offset);
        let is_purgeable =
            record.value.is_none() && self.unread.is_none_or(|it| record.offset < it);
        let is_dropped = is_replaced || is_purgeable && record.offset < self.purge_before;
        self.has_tombstones |= is_purgeable && !is_dropped;
        !is_dropped
    }

    fn is_aborted(&self, batch: &Batch) -> bool {
        let (base, contents) = (batch.header.base, batch.header.contents);
        let stamp = contents.producer.filter(|_| contents.kind == Kind::Transactional);
        let begun = |id| self.aborted.range((id, Offset::ZERO)..=(id, base)).next_back();
        stamp.and_then(|stamp| begun(stamp.id)).is_some_and(|(_, &marker)| base < marker)
            || self.written_off.iter().any(|gap| gap.contains(&base))
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::Timestamp;
    use hawser_protocol::batch::{Allowance, Builder, Compression};

    use super::*;
    use crate::frame::Key;

    fn batch(base: u64, key: &str, value: Option<&[u8]>) -> Batch {
        let batch = Builder::new().compression(Compression::Lz4);
        let batch = batch.record(Timestamp::new(7), Some(key.as_bytes()), value).finish();
        batch.place(Offset::new(base), Default::default(), Timestamp::new(7))
    }

    /// Compacts a log of this batch, its key's expired tombstone and one more record, and searches the batch.
    #[track_caller]
    fn check(first: Batch, are_kept: [bool; 3]) {
        let mut times = Vec::new();
        first.for_each_time(|offset, time| times.push((offset.get(), time.get())));
        assert_eq!(times, [(0, 7)]);

        let log = [first, batch(1, "parcel", None), batch(2, "other", Some(b"x"))];
        let (dirty, purge_before) = (Offset::ZERO..Offset::new(3), Offset::new(2));
        let order = CompactionOrder { dirty, purge_before, ..Default::default() };
        let mut sieve = Sieve::new(order, Keys::new(Key { secret: [1, 2] }));
        log.iter().for_each(|it| sieve.note_keys(it, 100));
        assert_eq!(log.map(|it| sieve.sift(&it, false).is_some()), are_kept);
    }

    #[test]
    fn a_batch_that_is_larger_than_a_producer_may_send_is_compacted() {
        check(batch(0, "parcel", Some(&vec![0; Allowance::BATCH_BYTES])), [false, false, true]);
    }

    #[test]
    fn no_tombstone_is_purged_behind_a_batch_that_cannot_be_read() {
        let mut unreadable = batch(0, "parcel", Some(b"in transit"));
        unreadable.body.truncate(unreadable.body.len() - 10);
        check(unreadable, [true; 3]);
    }
}
