//! Compares the logs of a partition's replicas, when none of them can be trusted by itself.
//!
//! # Invariant
//!
//! Neither silence nor an empty disk proves anything, so a comparison waits for every holder that
//! no operator has given up, unless running ones [vouch](super::salvage) for it. It ends in a winner or
//! in a wait, and no timer changes which.

use std::cmp::Reverse;

use hawser_model::metadata::{Partition, Replica, ReplicaState};
use hawser_model::{LogPosition, Offset, ReplicaId};

use super::salvage::are_vouchers_enough;
use super::{Environment, Health, Report};

/// The outcome of comparing doubtful holders.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Comparison {
    /// It has every committed record, unless every compared holder's disk has lost writes.
    Winner(ReplicaId),
    /// These replicas may yet report. There is at least one.
    Awaiting(Vec<Replica>),
    /// A severed log goes furthest, and its corrupt batches are being fetched from another replica.
    Mending,
    /// Nobody is awaited, and an election would take an operator's acceptance of a loss.
    Loss(Loss),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    NoHolder,
    /// Every holder's journal is damaged at its end, so any of them may lack the last commits.
    DamagedEnds,
    /// See [`may_have_committed_unheard`]. This replica would lead otherwise.
    ForgottenIsr(ReplicaId),
    /// Even the best replica lacks records that are known to have been committed.
    Short {
        best: Replica,
        end: Offset,
        committed: LogPosition,
    },
}

/// Compares the holders' log positions to find a leader. Every holder once had every committed
/// record. If one of those compared still does, so does the one with the greatest position. If that
/// position is before one that any replica knew to be committed, none does.
///
/// `is_given_up` says which of the absent holders an operator has agreed to go on without.
pub fn compare(
    partition: &Partition,
    environment: &impl Environment,
    is_given_up: impl Fn(&Replica) -> bool,
) -> Comparison {
    let (mut reported, mut awaited, mut known_committed) =
        (Vec::new(), Vec::new(), partition.known_committed);
    let needs_no_absent_holder = are_vouchers_enough(partition, environment);
    for &replica in &partition.replicas {
        // A report counts only if it was made in an epoch that has no leader to add to it.
        let report = environment.report(&replica).filter(|_| partition.leader.is_none());
        known_committed =
            report.map_or(known_committed, |report| known_committed.max(report.committed));
        match (replica.state.is_holder(), environment.health(&replica), report) {
            // A replica that is not a holder is only a witness, and is waited for only if it is
            // running.
            (_, Health::Gone, _) | (false, Health::Away, _) => {}
            (true, Health::Away, _) if needs_no_absent_holder || is_given_up(&replica) => {}
            (true, Health::Away, _) | (_, _, None) => awaited.push(replica),
            (_, _, Some(report)) => reported.push((replica, report)),
        }
    }
    // A severed holder has said how far it had come, but vouches for nothing until it is there again.
    for (replica, report) in &mut reported {
        if Some(report.position) < partition.evidence.severed_reach(replica.id) {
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
    if let Some((replica, _)) = reported.iter().find(is_vouched_for) {
        return Comparison::Winner(replica.id);
    }
    if !awaited.is_empty() {
        return Comparison::Awaiting(awaited);
    }
    let Some(&(best, Report { position, complete, .. })) = reported.first() else {
        return Comparison::Loss(Loss::NoHolder);
    };
    let is_whole = |(it, report): &(Replica, Report)| {
        it.state.is_holder() && !has_damaged_end(it) && report.position >= known_committed
    };
    let (winner, furthest) = extension_of(position, &reported).unwrap_or((best.id, position));
    // A whole holder shows that severed batches beyond its end were never committed, unless it has
    // lost its last write unnoticed. So they are waited for if that is sure to end.
    let is_mending = |(it, report): &(Replica, Report)| {
        report.severed > Some(furthest) && environment.will_be_mended(it)
    };
    if position < known_committed {
        Comparison::Loss(Loss::Short { best, end: position.end, committed: known_committed })
    } else if !best.state.is_holder() {
        // A lost decision may have admitted it again.
        let may_hold = complete && may_have_committed_unheard(partition, environment);
        Comparison::Loss(if may_hold { Loss::ForgottenIsr(best.id) } else { Loss::NoHolder })
    } else if reported.iter().any(is_mending) {
        Comparison::Mending
    } else if !reported.iter().any(is_whole) {
        Comparison::Loss(Loss::DamagedEnds)
    } else if may_have_committed_unheard(partition, environment) {
        Comparison::Loss(Loss::ForgottenIsr(winner))
    } else {
        Comparison::Winner(winner)
    }
}

/// Whether a lost decision may have left an ISR of which no replica has reported.
pub fn may_have_committed_unheard(partition: &Partition, environment: &impl Environment) -> bool {
    let is_unheard =
        |it: &&Replica| environment.health(it) <= Health::Away || environment.report(it).is_none();
    partition.evidence.may_list_former_holders
        && partition.replicas.iter().filter(is_unheard).count() >= usize::from(partition.min_isr)
}

/// The replica that goes furthest beyond the best holder, which is at `position`. Its log is a part
/// of the same leader's or a later one's, so it agrees with every committed record that the holder
/// has, and can fill its gaps from there. If the holder's disk went back, it may have more.
fn extension_of(
    position: LogPosition,
    reported: &[(Replica, Report)],
) -> Option<(ReplicaId, LogPosition)> {
    let extensions = reported.iter().filter(|(_, it)| {
        it.is_fsynced && it.position > position && it.position.end > position.end
    });
    let furthest = extensions.max_by_key(|(_, it)| (it.position, it.complete));
    furthest.map(|(replica, it)| (replica.id, it.position))
}
