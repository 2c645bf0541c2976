//! What the metadata knows of its own past: the positions that it came through, and the replica
//! ids that it gave out.
//!
//! Controllers that are restored from old disks carry on from an old position, so one metadata log
//! can have several *branches*. Positions of different branches say nothing by their order.
//!
//! # Invariant
//!
//! A replica counts as dropped only if this branch gave out its id. So a replica that a lost
//! decision placed is never mistaken for one that was deleted.

use std::ops::Range;

use super::Cluster;
use crate::metadata::Position;
use crate::{BrokerEpoch, ReplicaId, TopicId};

const MOST_TERMS_REMEMBERED: usize = 4096;
/// How many replica ids [`Cluster::skip_ids`] skips for each topic id. One decision can place a
/// great many replicas, and 64-bit ids are plentiful.
const REPLICAS_PER_SKIP: u64 = 1 << 12;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct History {
    /// The last position of each earlier term, oldest first.
    term_ends: Vec<Position>,
    /// The ids that salvages have skipped.
    skipped_replicas: Vec<Range<ReplicaId>>,
}

hawser_format::schema! {
    struct History { 0 term_ends: Vec<Position>, 1 skipped_replicas: Vec<Range<ReplicaId>> }
}

impl Cluster {
    /// Whether this metadata came through `earlier`, or is at it. Of terms before the recorded
    /// history, it is assumed.
    pub fn descends_from(&self, earlier: Position) -> bool {
        let ends = &self.history.term_ends;
        let place = ends.partition_point(|end| end.term < earlier.term);
        let end = ends.get(place).unwrap_or(&self.position);
        earlier <= *end && (earlier.term == end.term || place == 0)
    }

    /// Whether a replica that is not listed is known to have been deleted or moved away.
    pub fn has_issued(&self, replica_id: ReplicaId) -> bool {
        let mut skipped = self.history.skipped_replicas.iter();
        replica_id <= self.last_replica && !skipped.any(|ids| ids.contains(&replica_id))
    }

    /// Skips the broker epochs, topic ids and replica ids that `others` have given out, and `count`
    /// more that decisions may have assigned before the end of the metadata log was lost. Of the
    /// ranges of producer ids, it skips those that `others` have given out.
    pub fn skip_ids<'a>(&mut self, others: impl Iterator<Item = &'a Self>, count: u32) {
        let first_skipped = self.next_replica();
        for other in others {
            self.last_broker_epoch = self.last_broker_epoch.max(other.last_broker_epoch);
            self.skip_producer_ranges_of(other);
            self.last_topic = self.last_topic.max(other.last_topic);
            self.last_replica = self.last_replica.max(other.last_replica);
        }
        self.last_broker_epoch = BrokerEpoch::new(self.last_broker_epoch.get() + count);
        self.last_topic = TopicId::new(self.last_topic.get() + count);
        self.last_replica =
            ReplicaId::new(self.last_replica.get() + u64::from(count) * REPLICAS_PER_SKIP);
        self.history.skipped_replicas.push(first_skipped..self.next_replica());
        self.last_structural = None;
    }

    pub(super) fn note_term_end(&mut self, next: Position) {
        if self.position.term > 0 && next.term > self.position.term {
            let ends = &mut self.history.term_ends;
            ends.drain(..(ends.len() + 1).saturating_sub(MOST_TERMS_REMEMBERED));
            ends.push(self.position);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(term: u64, index: u64) -> Position {
        Position { term, index }
    }

    #[test]
    fn a_position_of_another_branch_is_no_ancestor_however_low_it_is() {
        let mut cluster = Cluster::default();
        cluster.reach(at(1, 1));
        [at(1, 5), at(40, 6), at(40, 9)].into_iter().for_each(|it| cluster.reach(it));

        assert!([at(1, 2), at(1, 5), at(40, 9)].iter().all(|&it| cluster.descends_from(it)));
        let strangers = [at(1, 6), at(2, 3), at(40, 10), at(41, 2)];
        assert!(!strangers.iter().any(|&it| cluster.descends_from(it)));
    }

    #[test]
    fn an_id_that_a_salvage_skipped_never_counts_as_issued() {
        let mut cluster = Cluster { last_replica: ReplicaId::new(7), ..Cluster::default() };
        assert!(cluster.has_issued(ReplicaId::new(7)));
        assert!(!cluster.has_issued(ReplicaId::new(8)));

        cluster.skip_ids([].into_iter(), 1 << 20);
        assert!(!cluster.has_issued(ReplicaId::new(8)));
        assert!(cluster.has_issued(ReplicaId::new(7)));
    }
}
