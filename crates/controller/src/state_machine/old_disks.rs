//! Detects from one of its replicas that a whole disk was restored from an older image.
//!
//! A follower hears of a commit a moment after the producer does. So among many partitions there is
//! often one whose last acknowledged record no witness knew of. But a disk is restored as a whole,
//! so one partition that shows the loss is evidence against all its replicas.
//!
//! # Invariant
//!
//! Once a doubtful replica is found to end before its partition's known committed position, the
//! other doubtful replicas on that disk stop being holders, just as if the disk's write counter had
//! gone back.

use std::collections::BTreeSet;

use hawser_model::metadata::{DiskState, ReplicaState};
use hawser_model::{DiskId, NodeId};
use hawser_protocol::peer::control::Candidate;

use super::pending::PendingImage;
use super::reporter::EventText;
use crate::rules::{self, Reopening};

/// The replicas that were found short stay doubtful. They cannot win an election, and the
/// status says what they lack.
pub fn discredit_old_disks(pending: &mut PendingImage, broker: NodeId, candidates: &[Candidate]) {
    let doubtful =
        candidates.iter().filter_map(|it| Some((doubted_disk(pending, broker, it)?, it)));
    let (short, others): (Vec<_>, Vec<_>) =
        doubtful.partition(|(_, it)| it.position < pending.partition(it.partition).known_committed);
    let old: BTreeSet<DiskId> = short.into_iter().map(|(disk, _)| disk).collect();
    let mut discredited = BTreeSet::new();
    for (disk, candidate) in others.into_iter().filter(|(disk, _)| old.contains(disk)) {
        discredited.insert(disk);
        pending.revise(candidate.partition, |partition, _| {
            rules::reopen(partition, candidate.replica_id, Reopening::Lossy);
        });
    }
    for disk in discredited {
        let path = pending.broker(broker).disks[&disk].path.as_str();
        pending.open_event(EventText::disks_changed(broker, &[(path, DiskState::Online, true)]));
    }
}

/// The candidate's disk, if the replica is doubtful and its report is for the current leader
/// epoch.
fn doubted_disk(pending: &PendingImage, broker: NodeId, candidate: &Candidate) -> Option<DiskId> {
    let partition = pending.cluster().partition(candidate.partition)?;
    let replica =
        partition.replica(candidate.replica_id).filter(|replica| replica.node == broker)?;
    (replica.state == ReplicaState::Doubtful && candidate.epoch == partition.epoch)
        .then_some(replica.disk)
}
