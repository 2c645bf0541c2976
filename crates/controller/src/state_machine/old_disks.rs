//! Detects from one of its replicas that a whole disk was restored from an older image.
//!
//! A follower hears of a commit a moment after the producer does. So among many partitions there is
//! often one whose last acknowledged record no witness knew of. But a disk is restored as a whole,
//! so one partition that shows the loss is evidence against all its replicas.
//!
//! # Invariant
//!
//! Once a doubtful replica is found to end before its partition's known committed position, every
//! doubtful replica on that disk stops being a holder, just as if the disk's write counter had gone
//! back. That includes the short replica itself, so the evidence is used exactly once: a replica
//! that catches up afterwards is not discredited again when the disk is next reopened.
//!
//! A discredited replica can still lead if it reaches one of its partition's commit bounds.

use std::collections::BTreeSet;

use hawser_model::metadata::{DiskState, Replica, ReplicaState};
use hawser_model::{DiskId, NodeId};
use hawser_protocol::peer::admin::Place;
use hawser_protocol::peer::control::Candidate;

use super::index::place;
use super::pending::PendingImage;
use super::reporter::EventText;
use crate::rules::{self, Reopening};

pub fn discredit_old_disks(pending: &mut PendingImage, broker: NodeId, candidates: &[Candidate]) {
    let old: BTreeSet<DiskId> =
        candidates.iter().filter_map(|it| disk_shown_to_be_old(pending, broker, it)).collect();
    old.into_iter().for_each(|disk| discredit(pending, Place { broker, disk }));
}

/// The candidate's disk, if the replica is doubtful and, in the current leader epoch, lacks records
/// that are known to have been committed.
fn disk_shown_to_be_old(
    pending: &PendingImage,
    broker: NodeId,
    candidate: &Candidate,
) -> Option<DiskId> {
    let partition = pending.cluster().partition(candidate.partition)?;
    let replica =
        partition.replica(candidate.replica_id).filter(|replica| replica.node == broker)?;
    let reach = partition.evidence.severed_reach(replica.id).unwrap_or_default();
    let is_short = candidate.epoch == partition.epoch
        && candidate.position.max(reach) < partition.known_committed;
    (replica.state == ReplicaState::Doubtful && is_short).then_some(replica.disk)
}

/// Partitions that have a leader are included, since they may lose it before the replica has caught
/// up.
fn discredit(pending: &mut PendingImage, disk: Place) {
    let path = pending.broker(disk.broker).disks[&disk.disk].path.as_str();
    pending.open_event(EventText::disks_changed(disk.broker, &[(path, DiskState::Online, true)]));
    let is_doubtful = |it: &&Replica| place(it) == disk && it.state == ReplicaState::Doubtful;
    let doubtful = pending.index().disk(disk).partitions.iter().flat_map(|&id| {
        pending.partition(id).replicas.iter().filter(is_doubtful).map(move |it| (id, it.id))
    });
    for (id, replica_id) in Vec::from_iter(doubtful) {
        pending.revise(id, |partition, _| rules::reopen(partition, replica_id, Reopening::Lossy));
    }
}
