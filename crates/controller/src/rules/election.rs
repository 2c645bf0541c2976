//! Who may lead.

use std::cmp::Reverse;

use hawser_model::metadata::{Partition, Replica, ReplicaState};
use hawser_model::{LogPosition, Offset, ReplicaId};

use super::{Fitness, Surroundings, set_leader};

/// What is known of a replica whose disk has just been opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Reopening {
    /// It was closed cleanly by the last run that used it.
    Intact,
    /// It was not, so it may be an older image of itself.
    Unclean,
    /// It is known to lack something that it once had.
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

/// Brings the leader and the in-sync set into line with the replicas' fitness.
///
/// Suspicion costs a replica its place in the in-sync set, and never its claim to lead.
pub fn review(partition: &mut Partition, around: &impl Surroundings) {
    let leader = choose_leader(partition, around);
    set_leader(partition, leader);
    for replica in &mut partition.replicas {
        if Some(replica.id) == leader {
            replica.state = ReplicaState::InSync;
        } else if replica.state == ReplicaState::InSync
            && around.fitness(replica) < Fitness::Healthy
        {
            replica.state = ReplicaState::Eligible;
        }
    }
}

fn choose_leader(partition: &Partition, around: &impl Surroundings) -> Option<ReplicaId> {
    let is_trusted = |replica: &&Replica| {
        matches!(replica.state, ReplicaState::InSync | ReplicaState::Eligible)
            && around.fitness(replica) >= Fitness::Ailing
    };
    // Of equal claims, `min_by_key` takes the first: the most preferred.
    let best = partition.replicas.iter().filter(is_trusted).min_by_key(|replica| {
        let is_leader = partition.leader == Some(replica.id);
        let claim = (around.fitness(replica), is_leader, replica.state == ReplicaState::InSync);
        (Reverse(claim), around.burden(replica))
    });
    match (best, best.is_none().then(|| compare(partition, around))) {
        (_, Some(Comparison::Winner(replica_id))) => Some(replica_id),
        _ => best.map(|replica| replica.id),
    }
}

/// Every holder once had every committed record. If one of those compared still does, so does the
/// one that has come furthest. If that is short of a commit that any replica knew of, none does.
pub fn compare(partition: &Partition, around: &impl Surroundings) -> Comparison {
    let (mut reported, mut awaited, mut known_committed) =
        (Vec::new(), Vec::new(), partition.known_committed);
    for replica in &partition.replicas {
        // A report counts only if it was made in an epoch that has no leader to add to it.
        let report = around.report(replica).filter(|_| partition.leader.is_none());
        known_committed =
            report.map_or(known_committed, |report| known_committed.max(report.committed));
        match (replica.state.is_holder(), around.fitness(replica), report) {
            // One that is behind is only a witness, and is waited for only if it is at hand.
            (_, Fitness::Gone, _) | (false, Fitness::Away, _) | (false, _, Some(_)) => {}
            (true, Fitness::Away, _) | (_, _, None) => awaited.push(*replica),
            (true, fitness, Some(it)) => {
                reported.push(((it.position, it.complete, fitness), replica))
            }
        }
    }
    let is_enough = awaited.is_empty() || (reported.len() >= 2 && around.is_out_of_patience());
    let best = reported.iter().min_by_key(|(claim, it)| (Reverse(*claim), around.burden(it)));
    match best.map(|&((position, ..), &best)| (position, best)) {
        Some((position, best)) if is_enough && position >= known_committed => {
            Comparison::Winner(best.id)
        }
        Some((position, best)) if awaited.is_empty() => {
            Comparison::Short { best, end: position.end, committed: known_committed.end }
        }
        _ => Comparison::Awaiting(awaited),
    }
}

/// Takes note of what a replica knew to be committed, now that it can no longer be asked.
pub fn raise_known_committed(partition: &mut Partition, committed: LogPosition) {
    partition.known_committed = partition.known_committed.max(committed);
}

/// A reopened replica has forgotten whatever it was doing, so it neither leads nor is in sync.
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
