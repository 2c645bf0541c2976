//! Handles what heartbeats say about single replicas: ISR proposals and election candidates.

use hawser_model::metadata::{MoveReason, Partition, Replica, ReplicaState};
use hawser_model::{NodeId, ReplicaId};
use hawser_protocol::peer::control::{Candidate, Joiner, Proposal};

use super::index::place;
use super::mover::cancel_move;
use super::pending::PendingImage;
use super::reporter::EventText;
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
    let (id, asked) = (proposal.partition, proposal);
    let must_go_back = asked.ends_move && would_cost_a_copy(pending, asked, &join);
    let proposal = &Proposal { ends_move: asked.ends_move && !must_go_back, ..asked.clone() };
    pending.revise(id, |partition, view| {
        // Even if nothing is granted, the leader must learn that the matter is settled.
        partition.version = partition.version.next();
        rules::grant(partition, proposal, &join, view);
    });
    if must_go_back {
        cancel_move(pending, id);
        let why = "its new replicas cannot all stay in sync, as across a broken link".to_owned();
        pending.log_event(EventText::move_given_up(&pending.name(id), why));
    }
}

/// Whether the end of the move, once the rules have settled it, would leave fewer copies in sync than there
/// are without it, and than its target has. The leader sees to that as far as the metadata shows it, but
/// knows nothing of the links between other brokers. A move can always go back to where it began.
fn would_cost_a_copy(pending: &PendingImage, proposal: &Proposal, join: &[ReplicaId]) -> bool {
    let id = proposal.partition;
    let settled = |ends_move| {
        let (mut partition, view) = (pending.partition(id).clone(), pending.view(id));
        rules::grant(&mut partition, &Proposal { ends_move, ..proposal.clone() }, join, &view);
        pending.settle(id, &mut partition);
        partition
    };
    let in_sync = |it: &Partition| rules::brokers_in_sync(it.replicas.iter());
    let (ended, moving) = (settled(true), &pending.partition(id).moving);
    let is_smaller =
        || in_sync(&ended) < ended.replicas.len() && in_sync(&ended) < in_sync(&settled(false));
    moving.as_ref().is_some_and(|it| it.target != it.original)
        && ended.moving.is_none()
        && (is_smaller() || trades_for_a_broken_link(pending, pending.partition(id), &ended))
}

/// Whether the controller's own move drops only good copies, for one that cannot reach another. A link is
/// known only once it has been used, so the gate may not have seen that.
fn trades_for_a_broken_link(pending: &PendingImage, before: &Partition, ended: &Partition) -> bool {
    let mut dropped = before.replicas.iter().filter(|it| ended.replica(it.id).is_none());
    let is_cut_off = |new: &Replica| {
        before.is_newcomer(new.id)
            && ended.in_sync().any(|it| !pending.are_linked(it.node, new.node))
    };
    before
        .moving
        .as_ref()
        .is_some_and(|it| !matches!(it.reason, MoveReason::Requested | MoveReason::Repair))
        && dropped.all(|it| it.state == ReplicaState::InSync)
        && ended.replicas.iter().any(is_cut_off)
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
