//! Leader election.

use std::cmp::Reverse;

use hawser_model::metadata::{Partition, Replica, ReplicaState};
use hawser_model::{LogPosition, Offset, ReplicaId};

use super::{Environment, Health, set_leader};

/// What is known of a replica whose disk has just been opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Reopening {
    /// The disk was closed cleanly in the last broker epoch that used it.
    Intact,
    /// The disk was not closed cleanly, so it may have been restored from an older image.
    Unclean,
    /// The replica is known to have lost data that was once durable.
    Lossy,
}

/// The outcome of comparing doubtful holders.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Comparison {
    Winner(ReplicaId),
    /// These replicas may yet report. If there are none, no holder is left.
    Awaiting(Vec<Replica>),
    /// All have reported, and even the best lacks records that are known to have been committed.
    Short {
        best: Replica,
        end: Offset,
        committed: Offset,
    },
}

/// Brings the leader and the ISR into line with the health of the replicas.
///
/// An unhealthy follower leaves the ISR, but stays eligible to lead.
pub fn review(partition: &mut Partition, environment: &impl Environment) {
    let leader = choose_leader(partition, environment);
    set_leader(partition, leader);
    for replica in &mut partition.replicas {
        if Some(replica.id) == leader {
            replica.state = ReplicaState::InSync;
        } else if replica.state == ReplicaState::InSync
            && environment.health(replica) < Health::Healthy
        {
            replica.state = ReplicaState::Eligible;
        }
    }
}

fn choose_leader(partition: &Partition, environment: &impl Environment) -> Option<ReplicaId> {
    let is_trusted = |replica: &&Replica| {
        matches!(replica.state, ReplicaState::InSync | ReplicaState::Eligible)
            && environment.health(replica) >= Health::Degraded
    };
    // Among equal candidates, `min_by_key` takes the first, which is the most preferred.
    let best = partition.replicas.iter().filter(is_trusted).min_by_key(|replica| {
        let is_leader = partition.leader == Some(replica.id);
        let claim = (environment.health(replica), is_leader, replica.state == ReplicaState::InSync);
        (Reverse(claim), environment.leader_count(replica))
    });
    match (best, best.is_none().then(|| compare(partition, environment))) {
        (_, Some(Comparison::Winner(replica_id))) => Some(replica_id),
        _ => best.map(|replica| replica.id),
    }
}

/// Compares the holders' log positions to find a leader. Every holder once had every committed
/// record. If one of those compared still does, so does the one with the greatest position. If that
/// position is before one that any replica knew to be committed, none does.
pub fn compare(partition: &Partition, environment: &impl Environment) -> Comparison {
    let (mut reported, mut awaited, mut known_committed) =
        (Vec::new(), Vec::new(), partition.known_committed);
    for replica in &partition.replicas {
        // A report counts only if it was made in an epoch that has no leader to add to it.
        let report = environment.report(replica).filter(|_| partition.leader.is_none());
        known_committed =
            report.map_or(known_committed, |report| known_committed.max(report.committed));
        match (replica.state.is_holder(), environment.health(replica), report) {
            // A replica that is not a holder is only a witness, and is waited for only if it is
            // running.
            (_, Health::Gone, _) | (false, Health::Away, _) => {}
            (true, Health::Away, _) | (_, _, None) => awaited.push(*replica),
            (is_holder, health, Some(it)) => {
                reported.push(((is_holder, it.position, it.complete, health), replica))
            }
        }
    }
    let holders = reported.iter().filter(|(_, it)| it.state.is_holder()).count();
    let is_enough =
        awaited.is_empty() || (holders >= 2 && environment.has_comparison_wait_expired());
    let best =
        reported.iter().min_by_key(|(claim, it)| (Reverse(*claim), environment.leader_count(it)));
    match best.map(|&((is_holder, position, ..), &best)| (is_holder, position, best)) {
        Some((true, position, best)) if is_enough && position >= known_committed => {
            Comparison::Winner(best.id)
        }
        Some((_, position, best)) if awaited.is_empty() && position < known_committed => {
            Comparison::Short { best, end: position.end, committed: known_committed.end }
        }
        _ => Comparison::Awaiting(awaited),
    }
}

/// Records what a replica knew to be committed, now that its disk has failed and it can no longer
/// be asked.
pub fn raise_known_committed(partition: &mut Partition, committed: LogPosition) {
    partition.known_committed = partition.known_committed.max(committed);
}

/// Updates a replica whose disk was reopened. It has lost its state in memory, so it neither leads
/// nor stays in the ISR.
pub fn reopen(partition: &mut Partition, replica_id: ReplicaId, reopening: Reopening) {
    if partition.leader == Some(replica_id) {
        set_leader(partition, None);
    }
    for replica in partition.replicas.iter_mut().filter(|replica| replica.id == replica_id) {
        replica.state = match (reopening, replica.state) {
            (Reopening::Lossy, _) | (_, ReplicaState::Behind) => ReplicaState::Behind,
            (Reopening::Unclean, _) | (_, ReplicaState::Doubtful) => ReplicaState::Doubtful,
            (Reopening::Intact, ReplicaState::InSync | ReplicaState::Eligible) => {
                ReplicaState::Eligible
            }
        };
    }
}
