//! Leader election.

use std::cmp::Reverse;

use hawser_model::metadata::{CommitBound, Partition, Replica, ReplicaState, SeveredLog};
use hawser_model::{LogPosition, ReplicaId};
use hawser_protocol::peer::control::FinalCommit;

use super::links::{blocks_move, is_stranded, unless_stranded};
use super::{Comparison, Environment, Health, compare, elect_winner, set_leader};

/// What is known of a replica whose disk has just been opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Reopening {
    /// The disk was closed cleanly in the last broker epoch that used it, and the controllers have
    /// not all restarted since.
    Intact,
    /// Nothing vouches for the disk. It or the controllers may have been restored from an older image.
    Unclean,
    /// The end of the disk's journal is damaged, which may have cost writes that were durable.
    DamagedEnd,
    /// The replica is known to have lost data that was once durable.
    Lossy,
}

/// Brings the leader and the ISR into line with the health of the replicas.
///
/// A follower that is unhealthy, or that its leader cannot reach, leaves the ISR, but stays eligible to lead.
pub fn review(partition: &mut Partition, environment: &impl Environment) {
    match choose_trusted(partition, environment) {
        Some(best) => set_leader(partition, unless_stranded(partition, best, environment)),
        None if partition.leader.is_some() => set_leader(partition, None),
        None => match compare(partition, environment, |_| false) {
            Comparison::Winner(winner) => elect_winner(partition, winner, environment),
            _ => note_witnessed_commits(partition, environment),
        },
    }
    let leader = partition.leading_replica().map(|leader| leader.node);
    for replica in &mut partition.replicas {
        let is_reached = leader.is_some_and(|leader| environment.are_linked(leader, replica.node));
        if Some(replica.id) == partition.leader {
            replica.state = ReplicaState::InSync;
        } else if replica.state == ReplicaState::InSync
            && (environment.health(replica) < Health::Healthy || !is_reached)
        {
            replica.state = ReplicaState::Eligible;
        }
    }
    forget_spent_evidence(partition);
}

/// The replica that told of a commit may not be waited for again. So its word is kept if it is no
/// holder, or if the holders that have reported all fall short of it.
fn note_witnessed_commits(partition: &mut Partition, environment: &impl Environment) {
    let running = partition.holders().filter(|it| environment.health(it) >= Health::Degraded);
    let furthest = running.filter_map(|it| Some(environment.report(it)?.position)).max();
    let commits = partition.replicas.iter().filter_map(|it| {
        let committed = environment.report(it)?.committed;
        (!it.state.is_holder() || Some(committed) > furthest).then_some(committed)
    });
    partition.known_committed = commits.fold(partition.known_committed, LogPosition::max);
}

/// The best of the running replicas that kept running or stopped cleanly.
fn choose_trusted(partition: &Partition, environment: &impl Environment) -> Option<ReplicaId> {
    let can_lead =
        |replica: &&Replica| is_trusted(replica) && environment.health(replica) >= Health::Degraded;
    // Among equal candidates, `min_by_key` takes the first, which is the most preferred.
    let best = partition.replicas.iter().filter(can_lead).min_by_key(|replica| {
        let is_leader = partition.leader == Some(replica.id);
        let reach = (
            !is_stranded(partition, replica, environment),
            !blocks_move(partition, replica, environment),
        );
        let is_in_sync = replica.state == ReplicaState::InSync;
        let can_take_writes = (is_leader || is_in_sync) && !environment.lacks_token_keys(replica);
        let ability = (can_take_writes, is_in_sync && !environment.is_slow(replica));
        let claim = (environment.health(replica), reach, ability, is_leader, is_in_sync);
        (Reverse(claim), environment.leader_count(replica))
    });
    best.map(|replica| replica.id)
}

fn is_trusted(replica: &Replica) -> bool {
    matches!(replica.state, ReplicaState::InSync | ReplicaState::Eligible)
}

/// Commits no longer wait for a holder that was released, and one that has caught up lacks nothing.
fn forget_spent_evidence(partition: &mut Partition) {
    let Partition { replicas, evidence, start, leader, .. } = partition;
    evidence.may_list_former_holders &= leader.is_none();
    let state = |id| replicas.iter().find(|replica| replica.id == id).map(|replica| replica.state);
    evidence.commit_bounds.retain(|it| state(it.holder).is_some_and(ReplicaState::is_holder));
    let has_not_joined = |it: ReplicaState| it.is_holder() && it != ReplicaState::InSync;
    evidence
        .stand_in
        .take_if(|&mut id| *leader != Some(id) && !state(id).is_some_and(has_not_joined));
    evidence.damaged_ends.retain(|&id| state(id) == Some(ReplicaState::Doubtful));
    evidence.severed.retain(|it| state(it.replica_id) == Some(ReplicaState::Doubtful));
    evidence.vouchers.take_if(|_| replicas.iter().all(|it| it.state != ReplicaState::Doubtful));
    evidence.forced.retain(|it| it.resumed_at >= start.offset);
    let set_aside = std::mem::take(&mut evidence.set_aside).into_iter();
    evidence.set_aside = set_aside.filter(|it| evidence.keeps(it, start.offset)).collect();
}

/// Records that a corrupt batch has cut short the log of a replica that was just reopened. It stays a
/// holder, but a comparison counts it as one only when its log has come as far again.
pub fn sever(partition: &mut Partition, log: SeveredLog) {
    reopen(partition, log.replica_id, Reopening::Unclean);
    if partition.evidence.severed_reach(log.replica_id) < Some(log.reach) {
        partition.evidence.severed.push(log);
    }
}

/// Records what a replica's broker knows of the commits, now that its disk has failed and it can no
/// longer be asked. A replica that may itself have lost records cannot say where they end.
pub fn take_final_commit(partition: &mut Partition, report: FinalCommit) {
    partition.known_committed = partition.known_committed.max(report.committed);
    let holder = report.replica_id;
    if let Some(last) = report.bound
        && partition.replica(holder).is_some_and(is_trusted)
    {
        partition.evidence.commit_bounds.retain(|bound| bound.holder != holder);
        partition.evidence.commit_bounds.push(CommitBound { holder, last });
    }
}

/// Whether the evidence says something of a holder that any [`reopen`] takes back, whatever its state.
pub fn rests_on_its_session(partition: &Partition, replica: &Replica) -> bool {
    let evidence = &partition.evidence;
    replica.state.is_holder()
        && (evidence.commit_bounds.iter().any(|it| it.holder == replica.id)
            || evidence.vouchers.as_ref().is_some_and(|it| it.replicas.contains(&replica.id)))
}

/// Updates a replica whose disk was reopened. It has lost its state in memory, so it neither leads
/// nor stays in the ISR.
pub fn reopen(partition: &mut Partition, replica_id: ReplicaId, reopening: Reopening) {
    if partition.leader == Some(replica_id) {
        set_leader(partition, None);
    }
    let is_holder = partition.holders().any(|it| it.id == replica_id);
    let evidence = &mut partition.evidence;
    if let Some(vouchers) = evidence.vouchers.as_mut().filter(|_| is_holder) {
        vouchers.replicas.retain(|&it| it != replica_id);
    }
    evidence.commit_bounds.retain(|bound| bound.holder != replica_id);
    if reopening == Reopening::DamagedEnd && !evidence.damaged_ends.contains(&replica_id) {
        evidence.damaged_ends.push(replica_id);
    }
    for replica in partition.replicas.iter_mut().filter(|replica| replica.id == replica_id) {
        replica.state = match (reopening, replica.state) {
            (Reopening::Lossy, _) | (_, ReplicaState::Behind) => ReplicaState::Behind,
            (Reopening::Intact, ReplicaState::InSync | ReplicaState::Eligible) => {
                ReplicaState::Eligible
            }
            _ => ReplicaState::Doubtful,
        };
    }
}
