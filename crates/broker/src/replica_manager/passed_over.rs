//! Keeps the replicas that an election has passed over, once their partitions have dropped them.
//!
//! # Invariant
//!
//! A replica that knows of a commit which its partition's log lacks is deleted only with its topic,
//! once the log start offset has passed those records, or when an operator gives them up. Until then
//! every heartbeat reports it.
//!
//! Further batches, which it does not know to be committed, mostly never were. So the replica is cut
//! or deleted without an operator, but they are first copied to a file on its disk.

use std::collections::BTreeMap;

use hawser_model::metadata::Cluster;
use hawser_model::{LogPosition, Offset, PartitionId, ReplicaId};
use hawser_storage::Command;

use crate::disks::Disks;
use crate::event::DiskSlot;
use crate::replicas::Hosted;

#[derive(Default)]
pub struct PassedOver(BTreeMap<ReplicaId, Kept>);

#[derive(Clone, Copy)]
struct Kept {
    partition: PartitionId,
    committed: LogPosition,
    slot: DiskSlot,
}

impl Kept {
    fn is_wanted(self, cluster: &Cluster) -> bool {
        cluster.partition(self.partition).is_some_and(|it| it.has_skipped_commit(self.committed))
    }
}

/// Called before a replica drops its uncommitted batches from `from` on.
pub fn set_skipped_tail_aside(cluster: &Cluster, disks: &mut Disks, hosted: &Hosted, from: Offset) {
    let (replica, log) = (&hosted.replica, &hosted.replica.log);
    let range = from.max(log.committed())..log.end();
    let partition = cluster.partition(replica.partition);
    if range.is_empty() || !partition.is_some_and(|it| it.has_skipped_commit(log.position())) {
        return;
    }
    tracing::warn!(
        replica_id = %replica.id, partition = %replica.partition, ?range,
        "a replica has records at offsets that its leader has skipped. They may have been \
         acknowledged, and are copied to a *.log.aside file; see docs/runbooks/blackout.md"
    );
    let batches = log.in_memory(range).into_iter().flatten().cloned().collect();
    disks.command_first(hosted.slot, Command::SetAside { replica_id: replica.id, batches });
}

impl PassedOver {
    /// Compares a dropped replica with its partition's log. False if it may be deleted.
    pub fn keeps(&mut self, cluster: &Cluster, Hosted { replica, slot, .. }: &Hosted) -> bool {
        let (partition, committed) = (replica.partition, replica.log.committed_position());
        let kept = Kept { partition, committed, slot: *slot };
        if !kept.is_wanted(cluster) {
            return false;
        }
        tracing::error!(
            replica_id = %replica.id, %partition, committed = %committed.end,
            "a replica has committed records that its partition's leader lacks, and is kept; see \
             docs/runbooks/blackout.md"
        );
        self.0.insert(replica.id, kept);
        true
    }

    /// Forgets the replicas that may now be deleted, and returns them.
    pub fn take_given_up(&mut self, cluster: &Cluster) -> Vec<(DiskSlot, ReplicaId)> {
        let given_up = self.0.extract_if(.., |_, kept| !kept.is_wanted(cluster));
        given_up.map(|(replica_id, kept)| (kept.slot, replica_id)).collect()
    }

    pub fn forget_disk(&mut self, slot: DiskSlot) {
        self.0.retain(|_, kept| kept.slot != slot);
    }

    pub fn partitions(&self) -> Vec<PartitionId> {
        self.0.values().map(|kept| kept.partition).collect()
    }
}
