//! Leader election.

use std::cmp::Reverse;

use hawser_model::metadata::{
    CommitBound, OffsetSkip, Partition, Replica, ReplicaState, SeveredLog,
};
use hawser_model::{LogPosition, ReplicaId};
use hawser_protocol::peer::control::FinalCommit;

use super::links::{blocks_move, is_stranded, unless_stranded};
use super::rivals::{forget_lost_rival, has_rival_quorum, is_skip_due, note_lost_rival};
use super::skips::{Scatter, skip_offsets, skip_to};
use super::{
    Comparison, Environment, Health, compare, holds_up_election, may_be_outrun, set_leader,
};

/// What is known of a replica whose disk has just been opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Reopening {
    /// The disk was closed cleanly in the last broker epoch that used it.
    Intact,
    /// The disk was not closed cleanly, so it may have been restored from an older image.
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
    note_lost_rival(partition, environment);
    let may_have_rival = holds_up_election(partition, environment);
    match choose_trusted(partition, environment).ok_or_else(|| compare(partition, environment)) {
        Ok(best) if partition.leader == Some(best) || !may_have_rival => {
            elect(partition, unless_stranded(partition, best, environment), environment)
        }
        Err(Comparison::Winner(winner)) if !may_have_rival && winner.is_proven => {
            elect(partition, Some(winner.id), environment)
        }
        Err(Comparison::Winner(winner)) if !may_have_rival => {
            let scatter = Scatter::draw(partition, environment);
            set_leader(partition, Some(winner.id));
            skip_offsets(partition, winner.position, scatter, false);
        }
        // There is no leader. The replica that told of this commit may not be waited for again.
        Err(Comparison::Short { committed, .. }) => partition.known_committed = committed,
        _ if partition.leader.is_none() => note_witnessed_commits(partition, environment),
        _ => set_leader(partition, None),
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
    forget_lost_rival(partition, environment);
    forget_spent_evidence(partition);
    note_joined(partition);
}

/// Elects a replica that has every record which this metadata knows to be committed. If an unheard
/// holder may have more, that is given a while to turn up, and then its offsets are skipped.
fn elect(partition: &mut Partition, leader: Option<ReplicaId>, environment: &impl Environment) {
    let newcomer = leader.and_then(|id| partition.replica(id));
    let newcomer = newcomer.filter(|it| it.state != ReplicaState::InSync);
    let Some(newcomer) = newcomer.filter(|_| may_be_outrun(partition, environment)) else {
        return set_leader(partition, leader);
    };
    match environment
        .report(newcomer)
        .filter(|it| is_skip_due(partition, newcomer, it, environment))
    {
        Some(report) => {
            // A branch that lacks the holders which are here will skip the whole way, and so past us.
            let target = match has_rival_quorum(partition, newcomer, environment) {
                true => OffsetSkip::target,
                false => OffsetSkip::near_target,
            };
            let scatter = Scatter::draw(partition, environment);
            set_leader(partition, leader);
            skip_to(target, partition, report.position, scatter, false);
        }
        None => set_leader(partition, None),
    }
}

/// A replica that is no holder is not waited for once it is away, so its word is kept at once.
fn note_witnessed_commits(partition: &mut Partition, environment: &impl Environment) {
    let witnesses = partition.replicas.iter().filter(|it| !it.state.is_holder());
    let commits = witnesses.filter_map(|it| Some(environment.report(it)?.committed));
    partition.known_committed = commits.fold(partition.known_committed, LogPosition::max);
}

fn note_joined(partition: &mut Partition) {
    let Partition { replicas, moving, evidence, .. } = partition;
    let new =
        replicas.iter().filter(|it| moving.as_ref().is_some_and(|m| !m.original.contains(&it.id)));
    let joined = new.filter(|it| it.state.is_holder() || evidence.joined.contains(&it.id));
    evidence.joined = joined.map(|it| it.id).collect();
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
        let claim = (environment.health(replica), reach, is_leader, is_in_sync);
        (Reverse(claim), environment.leader_count(replica))
    });
    best.map(|replica| replica.id)
}

fn is_trusted(replica: &Replica) -> bool {
    matches!(replica.state, ReplicaState::InSync | ReplicaState::Eligible)
}

/// Commits no longer wait for a holder that was released, and one that has caught up lacks nothing.
fn forget_spent_evidence(partition: &mut Partition) {
    let Partition { replicas, evidence, .. } = partition;
    let state = |id| replicas.iter().find(|replica| replica.id == id).map(|replica| replica.state);
    evidence.commit_bounds.retain(|it| state(it.holder).is_some_and(ReplicaState::is_holder));
    evidence.damaged_ends.retain(|&id| state(id) == Some(ReplicaState::Doubtful));
    evidence.severed.retain(|it| state(it.replica_id) == Some(ReplicaState::Doubtful));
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

/// Updates a replica whose disk was reopened. It has lost its state in memory, so it neither leads
/// nor stays in the ISR.
pub fn reopen(partition: &mut Partition, replica_id: ReplicaId, reopening: Reopening) {
    if partition.leader == Some(replica_id) {
        set_leader(partition, None);
    }
    let evidence = &mut partition.evidence;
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
