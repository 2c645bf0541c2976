//! Tells a cluster that exists from one that only an operator may found.
//!
//! # Invariant
//!
//! A controller whose log lists no broker stands for election only at an operator's word, which lasts until
//! it has applied a log that does. The other controllers need no such word to vote for it.

use super::Quorum;
use crate::image::{Decisions, MetadataImage};
use crate::store::Stored;
use crate::witnesses::Roster;

impl Quorum {
    pub(super) fn is_founded(&self) -> bool {
        self.image.cluster.is_founded() || !self.roster.1.brokers.is_empty()
    }

    /// The leader that registered the first broker may have died before it said that this was committed.
    pub(super) fn look_for_a_founding(&mut self) {
        if !self.image.cluster.is_founded() {
            self.refresh_roster();
        }
    }

    /// Whether nobody has shown a later log than ours, which has no cluster, and nobody has asked us for one.
    pub(super) fn awaits_founding(&self) -> bool {
        let is_latest = self.guard.proof(None).is_none_or(|it| it.position <= self.last());
        is_latest && !self.may_found && !self.is_founded()
    }
}

/// Whether this is the log of a cluster that has been founded.
pub fn is_founded(stored: &Stored) -> bool {
    let mut roster = Roster::of(&MetadataImage::restore(&stored.snapshot).cluster);
    let decisions = stored.entries.iter().flat_map(|it| Decisions::decode(&it.data));
    decisions.flat_map(|it| it.records).for_each(|record| roster.follow(&record, false));
    !roster.brokers.is_empty()
}
