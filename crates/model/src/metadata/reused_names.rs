//! Notices when a topic is created under the name of one that was deleted.
//!
//! Most clients know a topic by its name, so their producers carry their sequence numbers over to
//! the new topic.
//!
//! # Invariant
//!
//! Each re-creation gets the next number, and each producer id carries the last number that the
//! issuing broker had seen. So a producer that is older than a topic is never mistaken for a newer
//! one. All but the latest deleted names are kept in a Bloom filter. So a new name may pass for a reused
//! one, which at worst costs an older producer one retry.
//!
//! An id has only ten bits for that number, so it counts from the *base* of its range: the last number
//! when that range was chosen. A broker is given a new range in the change that half fills its count.

use std::collections::{BTreeMap, VecDeque};

use siphasher::sip::SipHasher13;

use crate::{FeatureLevel, ProducerId, ProducerRange, Recreation};

const MOST_REMEMBERED: usize = 4096;
/// After 10,000 more deletions one new name in 2,800 passes for a reused one, and after 100,000 one in 33.
const FILTER_BITS: u64 = 1 << 20;
const FILTER_SINCE: FeatureLevel = FeatureLevel::new(6);
/// Half of what an id can count, so that a range is renewed with room to spare.
const RENEWED_AFTER: u32 = ProducerId::RECREATIONS / 2;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReusedNames {
    /// The names of deleted topics, oldest first.
    deleted: VecDeque<String>,
    /// The words of the Bloom filter that are not 0, for the names that have been dropped from `deleted`.
    dropped: BTreeMap<u32, u64>,
    /// Whether one was dropped before there was that filter. Then no name is known to be new.
    has_forgotten: bool,
    last: Recreation,
    /// Of the ranges whose base is not 0. None is dropped, since a producer may live for any time.
    bases: BTreeMap<ProducerRange, Recreation>,
}

hawser_format::schema! {
    struct ReusedNames {
        0 deleted: VecDeque<String>, 1 has_forgotten: bool, 2 last: Recreation,
        3 bases: BTreeMap<ProducerRange, Recreation> [optional],
        4 dropped: BTreeMap<u32, u64> [since 6],
    }
}

impl ReusedNames {
    pub fn last(&self) -> Recreation {
        self.last
    }

    /// The re-creations that a new id of this range counts.
    pub fn since_base(&self, range: ProducerRange) -> u32 {
        self.last.get().saturating_sub(self.base(range))
    }

    pub fn is_due_for_renewal(&self, range: ProducerRange) -> bool {
        self.since_base(range) >= RENEWED_AFTER
    }

    /// Whether this id may have been issued before that re-creation of a topic.
    pub fn may_predate(&self, id: ProducerId, topic: Recreation) -> bool {
        id.origin()
            .is_none_or(|(range, count)| self.base(range).saturating_add(count) < topic.get())
    }

    pub(super) fn may_have_deleted(&self, name: &str) -> bool {
        self.may_have_dropped(name) || self.deleted.iter().any(|it| it == name)
    }

    fn may_have_dropped(&self, name: &str) -> bool {
        let is_set = |(word, bit)| self.dropped.get(&word).is_some_and(|it| it & bit != 0);
        self.has_forgotten || bits_of(name).into_iter().all(is_set)
    }

    fn base(&self, range: ProducerRange) -> u32 {
        self.bases.get(&range).map_or(0, |it| it.get())
    }

    /// Notes a range of which no id has been issued yet.
    pub(super) fn chosen(&mut self, range: ProducerRange) {
        if self.last.get() >= RENEWED_AFTER {
            self.bases.insert(range, self.last);
        }
    }

    pub(super) fn deleted(&mut self, name: String, level: FeatureLevel) {
        let is_full = self.deleted.len() == MOST_REMEMBERED;
        match self.deleted.pop_front_if(|_| is_full) {
            Some(oldest) if level >= FILTER_SINCE => {
                for (word, bit) in bits_of(&oldest) {
                    *self.dropped.entry(word).or_default() |= bit;
                }
            }
            oldest => self.has_forgotten |= oldest.is_some(),
        }
        self.deleted.push_back(name);
    }

    /// Notes that a topic was created, and numbers the re-creation. `None` if the name is new.
    pub(super) fn created(&mut self, name: &str) -> Option<Recreation> {
        match self.deleted.iter().position(|it| it == name) {
            Some(place) => drop(self.deleted.remove(place)),
            None if self.may_have_dropped(name) => {}
            None => return None,
        }
        self.last = Recreation::new(self.last.get() + 1);
        Some(self.last)
    }
}

/// A name's bits in the filter, each with the number of its word. They are stored, so the hash may never change.
fn bits_of(name: &str) -> [(u32, u64); 2] {
    let hash = SipHasher13::new().hash(name.as_bytes());
    [hash, hash >> 32].map(|it| ((it % FILTER_BITS / 64) as u32, 1 << (it % 64)))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Renews the broker's range first, if that is due.
    fn new_producer(names: &mut ReusedNames) -> ProducerId {
        let mut range = names.bases.last_key_value().map_or(ProducerRange::new(3), |it| *it.0);
        if names.is_due_for_renewal(range) {
            range = ProducerRange::new(range.get() + 1);
            names.chosen(range);
        }
        ProducerId::issued_by(range, names.since_base(range), 7)
    }

    fn recreate(names: &mut ReusedNames, name: &str) -> Recreation {
        names.deleted(name.to_owned(), FILTER_SINCE);
        names.created(name).unwrap()
    }

    #[test]
    fn a_producer_predates_a_re_created_topic_however_many_are_re_created_in_its_life() {
        let mut names = ReusedNames::default();
        let mut producers = vec![new_producer(&mut names)];
        let scans = recreate(&mut names, "scans");
        for _ in 0..3000 {
            let other = recreate(&mut names, "other");
            assert!(names.may_predate(producers[0], scans));
            assert!(producers.iter().all(|&it| names.may_predate(it, other)));
            producers.push(new_producer(&mut names));
        }
    }

    #[test]
    fn a_producer_does_not_predate_a_topic_that_was_re_created_before_it() {
        let mut names = ReusedNames::default();
        for count in 1..3000 {
            let scans = recreate(&mut names, "scans");
            let newcomer = new_producer(&mut names);
            assert!(!names.may_predate(newcomer, scans), "a newcomer counts as older: {count}");
        }
    }

    #[test]
    fn a_name_that_may_have_been_forgotten_counts_as_reused() {
        for level in [FeatureLevel::new(5), FILTER_SINCE] {
            let mut names = ReusedNames::default();
            assert_eq!(names.created("new"), None);
            (0..5000).for_each(|number| names.deleted(number.to_string(), level));
            assert!((0..5000).all(|number| names.created(&number.to_string()).is_some()));
        }
    }

    #[test]
    fn new_names_stay_new_however_many_others_are_dropped() {
        let mut names = ReusedNames::default();
        (0..14_000).for_each(|number| names.deleted(format!("test-{number}"), FILTER_SINCE));

        let reused = (0..1000).filter_map(|number| names.created(&format!("new-{number}")));
        assert!(reused.count() < 5);
    }
}
