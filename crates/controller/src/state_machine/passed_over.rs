//! Lets a replica rejoin that a forced election has passed over, and lists what it has copied aside.
//!
//! # Invariant
//!
//! A replica that has committed other records than its leader is dropped unasked only if an operator
//! went on without it, and only once the leader has no gap that it might fill. Its broker copies
//! those records aside before it deletes the replica.

use hawser_model::metadata::ReplicaState;
use hawser_protocol::peer::control::Heartbeat;

use super::pending::PendingImage;
use super::progress::ReplicaProgress;
use super::unclean::replace;

pub fn hear(pending: &mut PendingImage, progress: &ReplicaProgress, heartbeat: &Heartbeat) {
    for report in heartbeat.replicas.iter().filter(|it| it.in_conflict && it.is_passed_over) {
        let Some(partition) = pending.cluster().partition(report.partition) else { continue };
        let is_leader_complete = (partition.leading_replica())
            .is_some_and(|it| progress.has_reported(it.node) && progress.report(it.id).is_none());
        let replica = partition.replica(report.replica_id);
        if is_leader_complete && replica.is_some_and(|it| it.state != ReplicaState::InSync) {
            let fresh = pending.cluster().next_replica();
            pending.revise(report.partition, |it, _| replace(it, report.replica_id, fresh));
        }
    }
    for (id, records) in &heartbeat.set_aside {
        let partition = pending.cluster().partition(*id);
        if partition.is_some_and(|it| !it.evidence.set_aside.contains(records)) {
            pending.revise(*id, |partition, _| partition.evidence.set_aside.push(records.clone()));
        }
    }
}
