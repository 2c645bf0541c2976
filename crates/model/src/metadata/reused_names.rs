//! Notices when a topic is created under the name of one that was deleted.
//!
//! Most clients know a topic by its name, so their producers carry their sequence numbers over to
//! the new topic.
//!
//! # Invariant
//!
//! Each re-creation gets the next number, and each producer id carries the last number that the
//! issuing broker had seen. So a producer that is older than a topic is never mistaken for a newer
//! one. When too many names have been deleted to remember, a new producer may be mistaken for an
//! older one, which at worst costs that producer one retry.

use std::collections::VecDeque;

use crate::Recreation;

const MOST_REMEMBERED: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReusedNames {
    /// The names of deleted topics, oldest first.
    deleted: VecDeque<String>,
    /// Once a name has been dropped from `deleted`, no name is known to be new.
    has_forgotten: bool,
    last: Recreation,
}

hawser_format::schema! {
    struct ReusedNames { 0 deleted: VecDeque<String>, 1 has_forgotten: bool, 2 last: Recreation }
}

impl ReusedNames {
    pub fn last(&self) -> Recreation {
        self.last
    }

    pub(super) fn deleted(&mut self, name: String) {
        if self.deleted.len() == MOST_REMEMBERED {
            self.deleted.pop_front();
            self.has_forgotten = true;
        }
        self.deleted.push_back(name);
    }

    /// Notes that a topic was created, and numbers the re-creation. `None` if the name is new.
    pub(super) fn created(&mut self, name: &str) -> Option<Recreation> {
        match self.deleted.iter().position(|it| it == name) {
            Some(place) => drop(self.deleted.remove(place)),
            None if self.has_forgotten => {}
            None => return None,
        }
        self.last = Recreation::new(self.last.get() + 1);
        Some(self.last)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ProducerId, ProducerRange};

    fn new_producer(names: &ReusedNames) -> ProducerId {
        ProducerId::issued_by(ProducerRange::new(3), names.last(), 7)
    }

    fn recreate(names: &mut ReusedNames, name: &str) -> Recreation {
        names.deleted(name.to_owned());
        names.created(name).unwrap()
    }

    #[test]
    fn a_producer_predates_a_re_created_topic_however_many_are_re_created_in_its_life() {
        let mut names = ReusedNames::default();
        let producer = new_producer(&names);
        let scans = recreate(&mut names, "scans");
        for _ in 0..3000 {
            let other = recreate(&mut names, "other");
            assert!(producer.may_predate(scans) && producer.may_predate(other));
        }
    }

    // A known bug: journal/bugs/newcomer-counts-as-older-than-its-topic.md
    #[test]
    #[should_panic(expected = "a newcomer counts as older")]
    fn a_producer_does_not_predate_a_topic_that_was_re_created_before_it() {
        let mut names = ReusedNames::default();
        for count in 1..3000 {
            let scans = recreate(&mut names, "scans");
            assert!(
                !new_producer(&names).may_predate(scans),
                "a newcomer counts as older: {count}"
            );
        }
    }

    #[test]
    fn a_name_that_may_have_been_forgotten_counts_as_reused() {
        let mut names = ReusedNames::default();
        assert_eq!(names.created("new"), None);
        (0..5000).for_each(|number| names.deleted(number.to_string()));
        assert!((0..5000).all(|number| names.created(&number.to_string()).is_some()));
    }
}
