//! Handles what heartbeats say about single replicas: ISR proposals and election candidates.

use hawser_model::NodeId;
use hawser_model::metadata::Replica;
use hawser_protocol::peer::control::{Candidate, Joiner, Proposal};

use super::index::place;
use super::pending::PendingImage;
use crate::rules::{self, Health};

pub fn consider_proposal(pending: &mut PendingImage, from: NodeId, proposal: &Proposal) {
    // A review that is overdue outdates the proposal, which must not release a replica that it keeps.
    if pending.has_backlog() && pending.cluster().partition(proposal.partition).is_some() {
        pending.review([proposal.partition]);
    }
    let Some(partition) = pending.cluster().partition(proposal.partition) else { return };
    if partition.version != proposal.version
        || partition.leading_replica().is_none_or(|leader| leader.node != from)
    {
        return;
    }
    let is_unchanged = |joiner: &&Joiner| {
        partition
            .replica(joiner.replica_id)
            .is_some_and(|replica| is_same_run(pending, replica, joiner))
    };
    let join: Vec<_> = proposal.join.iter().filter(is_unchanged).map(|it| it.replica_id).collect();
    pending.revise(proposal.partition, |partition, view| {
        // Even if nothing is granted, the leader must learn that the matter is settled.
        partition.version = partition.version.next();
        rules::grant(partition, proposal, &join, view);
    });
}

fn is_same_run(pending: &PendingImage, replica: &Replica, joiner: &Joiner) -> bool {
    let broker = pending.cluster().broker(replica.node);
    broker.is_some_and(|broker| broker.broker_epoch == joiner.broker_epoch)
        && pending.disk_session(replica) == Some(joiner.disk_session)
}

/// Records a candidate's report.
pub fn consider_candidate(pending: &mut PendingImage, from: NodeId, candidate: &Candidate) {
    let id = candidate.partition;
    let Some(replica) =
        pending.cluster().partition(id).and_then(|it| it.replica(candidate.replica_id))
    else {
        return;
    };
    let is_usable = replica.node == from && pending.health(place(replica)) >= Health::Degraded;
    let Some(disk_session) = pending.disk_session(replica).filter(|_| is_usable) else {
        return;
    };
    let Some(election) = pending.election_mut(id).filter(|it| it.epoch == candidate.epoch) else {
        return;
    };
    let earlier = election.reports.insert(candidate.replica_id, (disk_session, candidate.clone()));
    if earlier.is_none_or(|it| (it.0, &it.1) != (disk_session, candidate)) {
        pending.review_soon(id);
    }
}
