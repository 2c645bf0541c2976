//! All of a partition's producers, packed tightly, in a hash table that grows without a pause.
//!
//! # Invariant
//!
//! Each entry is in the chain of the bucket that its id belongs to, and `changed` lists once each
//! entry that has changed since it was last saved. A [family](ProducerId::family) shares a bucket.
//!
//! An ordinary hash map doubles, which leaves up to half of its capacity unused and moves all that
//! it holds at once. Producers that write to every partition would make every table of a broker do
//! that in the same moment. This is linear hashing: each new entry brings one new bucket, which
//! takes over part of one old chain.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use hawser_model::{ClusterNow, MOST_STAMP_LEAD, Offset, ProducerId, Timestamp};
use hawser_protocol::batch::{BatchHeader, Fingerprint};

use super::Producer;
use super::expired::Expired;
use super::paged::Paged;
use crate::prefetch::{prefetch, prefetch_end};

/// The index that marks the end of a chain.
const NOWHERE: u32 = u32::MAX;

/// So few entries are quicker to go through than to hash an id, and to fetch a bucket and its links.
const MOST_SCANNED: usize = 8;

#[derive(Debug, Default)]
pub struct ProducerTable {
    /// Stored apart from `links`, because the allocator would round a page of both up by a
    /// thirteenth.
    entries: Paged<Producer>,
    links: Paged<Link>,
    /// The index of each chain's first entry. There are as many buckets as entries.
    buckets: Paged<u32>,
    /// Keyed at random, since a writer may make up its ids. The order of the entries does not
    /// depend on it, so a simulated run still replays exactly.
    hasher: RandomState,
    changed: Vec<u32>,
    watches: Vec<Weak<Places>>,
    dated: Option<Dated>,
    has_families: bool,
}

/// Dates the stamps that were ahead of the cluster time. It is not saved.
#[derive(Clone, Copy, Debug)]
struct Dated {
    at: Timestamp,
    /// Every stamp beyond this was in the table by `at`.
    latest_since: Timestamp,
}

type Places = Mutex<BTreeSet<usize>>;

/// Collects the indexes of the entries that change, until it is dropped.
#[derive(Debug)]
pub struct Watch(Arc<Places>);

impl Watch {
    /// Whether the table has been rebuilt, which invalidates the indexes.
    pub fn has_lapsed(&self) -> bool {
        Arc::weak_count(&self.0) == 0
    }

    pub fn is_empty(&self) -> bool {
        self.places().is_empty()
    }

    /// Removes and returns at most `most` indexes below `end`, and discards those from `end` on.
    pub fn take_before(&mut self, end: usize, most: usize) -> Vec<usize> {
        let mut places = self.places();
        places.split_off(&end);
        std::iter::from_fn(|| places.pop_first()).take(most).collect()
    }

    fn places(&self) -> MutexGuard<'_, BTreeSet<usize>> {
        self.0.lock().expect("only the broker's own thread takes it")
    }
}

/// It has its entry's hash, so that walking or splitting a chain fetches no other entry from memory.
#[derive(Debug)]
struct Link {
    next: u32,
    /// The hash, and [`CHANGED`].
    bits: u32,
}

/// No hash has this bit.
const CHANGED: u32 = 1 << 31;

impl Link {
    fn hash(&self) -> u32 {
        self.bits & !CHANGED
    }
}

impl ProducerTable {
    pub fn all(&self) -> impl Iterator<Item = &Producer> {
        self.entries.iter()
    }

    pub fn count(&self) -> usize {
        self.entries.len()
    }

    pub fn get(&self, id: ProducerId) -> Option<&Producer> {
        Some(&self.entries[self.place_of(id)?])
    }

    pub fn has_families(&self) -> bool {
        self.has_families
    }

    pub fn members_of(&self, family: ProducerId) -> impl Iterator<Item = ProducerId> {
        let linked = |place: u32| (place != NOWHERE).then_some(place as usize);
        let first = self.has_families.then(|| self.buckets[self.bucket_of(self.hash_of(family))]);
        std::iter::successors(first.and_then(linked), move |&it| linked(self.links[it].next))
            .map(|place| self.entries[place].id)
            .filter(move |id| id.family() == family)
    }

    pub fn prefetch(&self) {
        if self.count() <= MOST_SCANNED {
            prefetch(self.entries.first_page());
            prefetch_end(self.links.first_page());
        }
    }

    pub fn at(&self, place: usize) -> &Producer {
        &self.entries[place]
    }

    /// Notes that all the producers have written by now, unless an earlier note serves as well.
    pub fn date(&mut self, now: ClusterNow) {
        self.dated.take_if(|it| it.latest_since > now.latest + MOST_STAMP_LEAD);
        self.dated.get_or_insert(Dated { at: now.latest, latest_since: now.latest });
    }

    /// The stamp of a producer in this table, or an earlier time by which it had written.
    pub fn last_seen(&self, producer: &Producer) -> Timestamp {
        let dated = self.dated.filter(|it| producer.last_seen > it.latest_since);
        dated.map_or(producer.last_seen, |it| it.at)
    }

    pub fn watch(&mut self) -> Watch {
        let places = Arc::default();
        self.watches.retain(|watch| watch.strong_count() > 0);
        self.watches.push(Arc::downgrade(&places));
        Watch(places)
    }

    pub fn changed_count(&self) -> usize {
        self.changed.len()
    }

    /// Returns the batch that is no longer among its producer's last five.
    pub fn apply(
        &mut self,
        batch: &BatchHeader,
        expired: &Expired,
        keeps_times: bool,
    ) -> Option<(Offset, Fingerprint)> {
        let stamp = batch.contents.producer?;
        let place =
            self.place_of(stamp.id).unwrap_or_else(|| self.push(expired.first_state(stamp)));
        self.note_change(place);
        self.note_stamp(batch.appended_at);
        self.entries[place].apply(stamp, batch, keeps_times)
    }

    /// Overwrites a producer with the state that the leader sent.
    pub fn replace(&mut self, producer: Producer) {
        let place = self.put(producer);
        self.note_change(place);
    }

    /// Inserts a producer from a saved state, without marking it as changed.
    pub fn restore(&mut self, producer: Producer) {
        self.put(producer);
    }

    pub fn take_changed(&mut self) -> Vec<Producer> {
        let take = |place: u32| {
            self.links[place as usize].bits &= !CHANGED;
            self.entries[place as usize]
        };
        std::mem::take(&mut self.changed).into_iter().map(take).collect()
    }

    /// Returns whether it removed any. If so, the next save must be a full one.
    pub fn remove_where(&mut self, should_remove: impl Fn(&Producer) -> bool) -> bool {
        if !self.all().any(&should_remove) {
            return false;
        }
        let emptied = Self { dated: self.dated, ..Self::default() };
        for producer in std::mem::replace(self, emptied).all() {
            if !should_remove(producer) {
                self.push(*producer);
            }
        }
        true
    }

    fn note_change(&mut self, place: usize) {
        self.watches.retain(|it| it.upgrade().map(|it| Watch(it).places().insert(place)).is_some());
        let Link { bits, .. } = &mut self.links[place];
        if *bits & CHANGED == 0 {
            *bits |= CHANGED;
            self.changed.push(place as u32);
        }
    }

    fn note_stamp(&mut self, stamp: Timestamp) {
        if let Some(dated) = &mut self.dated {
            dated.latest_since = dated.latest_since.max(stamp);
        }
    }

    fn put(&mut self, producer: Producer) -> usize {
        self.note_stamp(producer.last_seen);
        let place = self.place_of(producer.id).unwrap_or_else(|| self.push(producer));
        self.entries[place] = producer;
        place
    }

    fn place_of(&self, id: ProducerId) -> Option<usize> {
        if self.count() <= MOST_SCANNED {
            return self.entries.first_page().iter().position(|it| it.id == id);
        }
        let hash = self.hash_of(id);
        let mut place = self.buckets[self.bucket_of(hash)];
        while place != NOWHERE {
            let link = &self.links[place as usize];
            if link.hash() == hash && self.entries[place as usize].id == id {
                return Some(place as usize);
            }
            place = link.next;
        }
        None
    }

    fn push(&mut self, producer: Producer) -> usize {
        let place = self.entries.len();
        self.has_families |= producer.id.has_family();
        self.add_bucket();
        self.entries.push(producer);
        self.links.push(Link { next: NOWHERE, bits: self.hash_of(producer.id) });
        self.link(place as u32);
        place
    }

    /// Splits one chain: that of the bucket whose number is the new bucket's without its highest
    /// bit.
    fn add_bucket(&mut self) {
        let new = self.buckets.len();
        self.buckets.push(NOWHERE);
        let Some(highest_bit) = new.checked_ilog2() else { return };
        let mut place = std::mem::replace(&mut self.buckets[new - (1 << highest_bit)], NOWHERE);
        while place != NOWHERE {
            let next = self.links[place as usize].next;
            self.link(place);
            place = next;
        }
    }

    fn link(&mut self, place: u32) {
        let bucket = self.bucket_of(self.links[place as usize].hash());
        self.links[place as usize].next = std::mem::replace(&mut self.buckets[bucket], place);
    }

    fn hash_of(&self, id: ProducerId) -> u32 {
        self.hasher.hash_one(id.family()) as u32 & !CHANGED
    }

    /// Takes the low bits of the hash, or one bit fewer if they name a bucket that does not exist
    /// yet.
    fn bucket_of(&self, hash: u32) -> usize {
        let width = self.buckets.len().next_power_of_two();
        let bucket = hash as usize & (width - 1);
        if bucket < self.buckets.len() { bucket } else { bucket - width / 2 }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use hawser_model::ProducerEpoch;
    use hawser_protocol::batch::Stamp;
    use proptest::prelude::*;

    use super::*;

    fn producer(id: u64) -> Producer {
        let (id, epoch) = (ProducerId::new(id), ProducerEpoch::new(0));
        Producer::new(Stamp { id, epoch, sequence: None })
    }

    fn chain_of(table: &ProducerTable, producer: &Producer) -> usize {
        table.bucket_of(table.hash_of(producer.id))
    }

    proptest! {
        #[test]
        fn it_finds_just_what_was_put_in_and_not_removed(
            ids in prop::collection::vec(0..2000_u64, 0..1500),
            divisor in 1..20_u64,
        ) {
            let mut table = ProducerTable::default();
            ids.iter().for_each(|&id| table.replace(producer(id)));
            let mut expected = BTreeSet::from_iter(ids);
            prop_assert_eq!(table.take_changed().len(), expected.len());
            for _ in 0..2 {
                let found = (0..2000).filter(|&id| table.get(ProducerId::new(id)).is_some());
                prop_assert_eq!(&found.collect::<BTreeSet<_>>(), &expected);
                prop_assert_eq!(table.count(), expected.len());
                table.remove_where(|it| it.id.get().is_multiple_of(divisor));
                expected.retain(|id| !id.is_multiple_of(divisor));
            }
        }
    }

    #[test]
    fn chains_stay_short_when_ids_come_in_blocks() {
        for (block, used) in [(1000, 1000), (1000, 400), (1000, 1), (1024, 1), (1 << 20, 100)] {
            let mut table = ProducerTable::default();
            (0..60_000).for_each(|nth| table.restore(producer(nth / used * block + nth % used)));
            let mut lengths = vec![0; table.count()];
            table.all().for_each(|it| lengths[chain_of(&table, it)] += 1);
            let longest = lengths.into_iter().max().unwrap();
            assert!(longest < 16, "{longest} in one chain, with {used} of each {block} ids used");
        }
    }

    #[test]
    fn ids_that_were_chosen_to_share_a_chain_in_one_table_do_not_in_another() {
        let (mut studied, mut attacked) = (ProducerTable::default(), ProducerTable::default());
        (0..1024).for_each(|id| studied.restore(producer(id)));
        let colliding = (0..).map(producer).filter(|it| chain_of(&studied, it) == 0);
        colliding.take(1024).for_each(|producer| attacked.restore(producer));

        let in_one_chain = attacked.all().filter(|it| chain_of(&attacked, it) == 0).count();
        assert!(in_one_chain < 16, "{in_one_chain} in one chain");
    }
}
