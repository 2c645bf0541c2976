//! Tells failovers from *structural* changes. A recovery may go on without a disk's failovers, since it
//! elects every leader anew. It never goes on in silence without a structural change.
//!
//! # Invariant
//!
//! A kind of record is structural unless it is listed here, and a new field of a partition does not
//! compile until it is. All nodes must agree, so the verdict on a record changes only with the feature level.

use super::Cluster;
use crate::metadata::{Intent, Partition, Record};

impl Cluster {
    pub(super) fn is_part_of_failover(&self, record: &Record) -> bool {
        match record {
            Record::Broker(broker) => self.brokers.contains_key(&broker.id),
            Record::Partition(id, new) => {
                self.partition(*id).is_some_and(|old| self.has_only_failed_over(old, new))
            }
            Record::LogStart(..)
            | Record::Intent(Intent::Start(..), _)
            | Record::Tiered(..)
            | Record::FolderPurged(_)
            | Record::NewcomersCounted => true,
            _ => false,
        }
    }

    fn has_only_failed_over(&self, old: &Partition, new: &Partition) -> bool {
        let Partition {
            replicas,
            skips,
            written_off,
            evidence,
            // An election or a leader works these out again.
            version: _,
            epoch: _,
            leader: _,
            known_committed: _,
            leader_gaps: _,
            start: _,
            tiered: _,
            // A failure may call a move off. An operator's cancellation waits until it is stored.
            moving: _,
            min_isr: _,
        } = new;
        let has_a_decision = *written_off != old.written_off
            || evidence.forced.iter().any(|it| !old.evidence.forced.contains(it));
        new.trusts_no_more_than(old)
            && skips.iter().all(|it| old.skips.contains(it))
            && replicas.iter().all(|it| old.replica(it.id).is_some())
            && !(has_a_decision && self.brokers_store_everything())
    }
}
