//! Shows up a whole disk as old by one of its replicas.
//!
//! A follower hears of a commit a moment after the producer does. So among many partitions there
//! is often one whose last acknowledged record no witness knew of. But a disk goes back as a whole.
//!
//! # Invariant
//!
//! Once a doubtful replica is found short of its partition's floor, no other doubtful replica on
//! that disk is compared: like those of a disk behind its noted position, they hold nothing.

use std::collections::BTreeSet;

use hawser_model::metadata::{DiskState, ReplicaState};
use hawser_model::{DiskId, NodeId};
use hawser_protocol::peer::control::Candidate;

use super::{Decider, News};
use crate::rules::{self, Reopening};

impl Decider {
    /// The short replicas stay doubtful. They cannot win, and the status says what they lack.
    pub(super) fn discredit_old_disks(&mut self, broker: NodeId, candidates: &[Candidate]) {
        let doubtful =
            candidates.iter().filter_map(|it| Some((self.doubted_disk(broker, it)?, it)));
        let (short, others): (Vec<_>, Vec<_>) = doubtful
            .partition(|(_, it)| it.position < self.draft.partition(it.partition).known_committed);
        let old: BTreeSet<DiskId> = short.into_iter().map(|(disk, _)| disk).collect();
        let mut discredited = BTreeSet::new();
        for (disk, candidate) in others.into_iter().filter(|(disk, _)| old.contains(disk)) {
            discredited.insert(disk);
            self.draft.revise(candidate.partition, |partition, _| {
                rules::reopen(partition, candidate.replica_id, Reopening::Lossy);
            });
        }
        for disk in discredited {
            let path = self.broker(broker).disks[&disk].path.as_str();
            self.announce(News::disks_changed(broker, &[(path, DiskState::Online, true)]));
        }
    }

    /// The disk under a candidate, if that is doubtful and its candidacy is current.
    fn doubted_disk(&self, broker: NodeId, candidate: &Candidate) -> Option<DiskId> {
        let partition = self.draft.cluster().partition(candidate.partition)?;
        let replica =
            partition.replica(candidate.replica_id).filter(|replica| replica.node == broker)?;
        (replica.state == ReplicaState::Doubtful && candidate.epoch == partition.epoch)
            .then_some(replica.disk)
    }
}
