//! Compares the logs of a partition's replicas, when none of them can be trusted by itself.
//!
//! # Invariant
//!
//! Silence proves nothing, so a comparison waits for every holder that is not known to be gone,
//! unless the operator has agreed to go on sooner. A winner that may lack an acknowledged record is
//! marked as such, so that the record's offset is not used again.

use std::cmp::Reverse;

use hawser_model::metadata::{Partition, Replica, ReplicaState};
use hawser_model::{LogPosition, Offset, ReplicaId};

use super::{Environment, Health, Report};

/// The outcome of comparing doubtful holders.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Comparison {
    Winner(Winner),
    /// These replicas may yet report. If there are none, no holder is left, or an election would
    /// drop severed batches that may have been acknowledged, and have not been mended yet.
    Awaiting(Vec<Replica>),
    /// Even the best of those that have reported lacks records that are known to have been committed.
    Short {
        best: Replica,
        end: Offset,
        committed: LogPosition,
        awaited: Vec<Replica>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Winner {
    pub id: ReplicaId,
    pub position: LogPosition,
    /// Whether it has every committed record, unless every holder's disk has lost writes unnoticed.
    pub is_proven: bool,
}

/// Compares the holders' log positions to find a leader. Every holder once had every committed
/// record. If one of those compared still does, so does the one with the greatest position. If that
/// position is before one that any replica knew to be committed, none does.
pub fn compare(partition: &Partition, environment: &impl Environment) -> Comparison {
    let (mut reported, mut awaited, mut known_committed) =
        (Vec::new(), Vec::new(), partition.known_committed);
    for &replica in &partition.replicas {
        // A report counts only if it was made in an epoch that has no leader to add to it.
        let report = environment.report(&replica).filter(|_| partition.leader.is_none());
        known_committed =
            report.map_or(known_committed, |report| known_committed.max(report.committed));
        match (replica.state.is_holder(), environment.health(&replica), report) {
            // A replica that is not a holder is only a witness, and is waited for only if it is
            // running.
            (_, Health::Gone, _) | (false, Health::Away, _) => {}
            (true, Health::Away, _) | (_, _, None) => awaited.push(replica),
            (_, _, Some(report)) => reported.push((replica, report)),
        }
    }
    let compared = reported.iter().filter(|(it, _)| it.state.is_holder()).count();
    // A severed holder has said how far it had come, but vouches for nothing until it is there again.
    let reach_of = |it: &Replica, report: &Report| {
        partition.evidence.severed_reach(it.id).unwrap_or_default().max(report.position)
    };
    for (replica, report) in &mut reported {
        if report.position < reach_of(replica, report) {
            replica.state = ReplicaState::Behind;
        }
    }
    let has_damaged_end = |it: &Replica| partition.evidence.damaged_ends.contains(&it.id);
    reported.sort_by_key(|(it, Report { position, complete, .. })| {
        let fitness = (*complete, !has_damaged_end(it), environment.health(it));
        (Reverse((it.state.is_holder(), *position, fitness)), environment.leader_count(it))
    });
    let is_vouched_for = |(it, report): &&(Replica, Report)| {
        report.reaches_commit_bound && (report.complete || it.state.is_holder())
    };
    if let Some(&(Replica { id, .. }, Report { position, .. })) =
        reported.iter().find(is_vouched_for)
    {
        return Comparison::Winner(Winner { id, position, is_proven: true });
    }
    let Some(&(best, Report { position, .. })) = reported.first() else {
        return Comparison::Awaiting(awaited);
    };
    let is_enough =
        awaited.is_empty() || (compared >= 2 && environment.has_comparison_wait_expired());
    if is_enough && best.state.is_holder() && position >= known_committed {
        let (id, furthest) = extension_of(position, &reported).unwrap_or((best.id, position));
        // Only a holder whose journal ends whole can show that severed batches were never committed.
        // Even that one may have lost its last write unnoticed, so they are given a while to be mended.
        if reported.iter().any(|(_, it)| it.severed > Some(furthest))
            && (reported.iter().all(|(it, _)| !it.state.is_holder() || has_damaged_end(it))
                || !environment.has_grace_expired())
        {
            return Comparison::Awaiting(awaited);
        }
        // A move's new replica is sent batches before any holder has fsynced them, so after a plain
        // crash it is often ahead. But a former holder may have batches that were committed.
        let is_new = |it: &Replica| {
            partition.moving.as_ref().is_some_and(|m| !m.original.contains(&it.id))
                && !partition.evidence.joined.contains(&it.id)
        };
        let reach = LogPosition { end: furthest.end, ..position };
        // A leader never leaves fewer holders than min ISR, so any that are lacking have lost data.
        let is_proven = compared == partition.holders().count()
            && partition.has_enough_holders()
            && !has_damaged_end(&best)
            && reported
                .iter()
                .all(|(replica, it)| is_new(replica) || reach_of(replica, it) <= reach)
            && partition.skips.last().is_none_or(|skip| skip.to <= furthest.end);
        Comparison::Winner(Winner { id, position: furthest, is_proven })
    } else if position < known_committed && (awaited.is_empty() || best.state.is_holder()) {
        Comparison::Short { best, end: position.end, committed: known_committed, awaited }
    } else {
        Comparison::Awaiting(awaited)
    }
}

/// The replica that goes furthest beyond the best holder, which is at `position`. Its log is a part
/// of the same leader's or a later one's, so it has every committed record that the holder has. If
/// the holder's disk went back, it may have more.
fn extension_of(
    position: LogPosition,
    reported: &[(Replica, Report)],
) -> Option<(ReplicaId, LogPosition)> {
    let extensions = reported.iter().filter(|(_, it)| {
        it.complete && it.is_fsynced && it.position > position && it.position.end > position.end
    });
    extensions.map(|(replica, it)| (replica.id, it.position)).max_by_key(|it| it.1)
}
