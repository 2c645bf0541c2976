//! Judges the holders that have not been heard since the quorum's restart. If the controllers were
//! restored from a backup, those may have committed records on another branch of the metadata.
//!
//! # Invariant
//!
//! Whatever another branch has committed, some holder has started it. So unless a holder has kept running,
//! a partition that is given a leader without the word of every holder skips offsets. That rests on no
//! count of brokers, since the backup may be wrong about min ISR, and about which brokers there are.
//!
//! Counts decide only whether the partition rather waits: for a holder that could have committed with
//! other brokers that are absent or emptied, and for one that could have replaced uncommitted batches.

use hawser_model::metadata::{Partition, Replica, ReplicaState, count_brokers};

use super::{Environment, Health, Report};

/// The holders that may have committed records without the others. Empty unless they are enough.
pub fn possible_rivals(partition: &Partition, environment: &impl Environment) -> Vec<Replica> {
    let unheard = unheard_holders(partition, environment);
    // A follower that crashed may not have recorded the release of a replica that would now be
    // elected without a comparison. Only its leader surely has.
    let has = |state| has_running(partition, environment, state);
    let trusts_unseen = has(ReplicaState::Eligible) && !has(ReplicaState::InSync);
    let crashed = heard(partition, environment)
        .filter(|it| trusts_unseen && it.state == ReplicaState::Doubtful);
    let are_enough =
        count_brokers(unheard.clone().chain(crashed)) >= usize::from(partition.min_isr).max(2);
    unheard.filter(|_| are_enough).copied().collect()
}

/// Whether there are possible rivals, and a new leader could harm their records. It could take writes,
/// or it has restarted, and could cut back a follower that has those records.
pub fn holds_up_election(partition: &Partition, environment: &impl Environment) -> bool {
    let holders = heard(partition, environment).filter(|it| it.state.is_holder());
    !possible_rivals(partition, environment).is_empty()
        && (count_brokers(holders) >= usize::from(partition.min_isr)
            || !has_kept_running(partition, environment))
}

/// Whether no holder has kept running, and one is unheard, or was lost before it had been heard.
pub fn may_be_outrun(partition: &Partition, environment: &impl Environment) -> bool {
    (partition.evidence.has_lost_rival || unheard_holders(partition, environment).next().is_some())
        && !has_kept_running(partition, environment)
}

/// Whether such a holder could have gone on without this replica even by the metadata at hand: alone,
/// with other unheard brokers, or with followers that recorded nothing of it or have lost their disks.
/// But a follower has what was committed with it, so one that is not ahead of this replica took no part.
pub fn has_rival_quorum(
    partition: &Partition,
    replica: &Replica,
    environment: &impl Environment,
) -> bool {
    let report = |it| environment.report(it).filter(|_| partition.leader.is_none());
    let may_be_ahead = |follower| {
        let reports = report(follower).zip(report(replica));
        reports.is_none_or(|(it, own)| it.severed.max(Some(it.position)) > Some(own.position))
    };
    let may_have_run = |it: &Replica| {
        matches!(it.state, ReplicaState::Doubtful | ReplicaState::Behind)
            || environment.health(it) == Health::Gone
    };
    let followers = heard(partition, environment).filter(|it| may_have_run(it) && may_be_ahead(it));
    environment.count_unheard(partition) + count_brokers(followers)
        >= usize::from(partition.min_isr)
}

/// Nothing waits for an unheard holder whose disk is gone, but it may have gone on all the same. That is
/// recorded, since its broker may yet be heard, with other disks.
pub fn note_lost_rival(partition: &mut Partition, environment: &impl Environment) {
    let is_lost =
        |it: &Replica| environment.is_unheard(it) && environment.health(it) == Health::Gone;
    let is_any_lost = partition.holders().any(is_lost);
    partition.evidence.has_lost_rival |= is_any_lost;
}

/// A leader that is unheard may lead only in the backup, and then the election is yet to come.
pub fn forget_lost_rival(partition: &mut Partition, environment: &impl Environment) {
    let is_led = partition.leading_replica().is_some_and(|it| !environment.is_unheard(it));
    partition.evidence.has_lost_rival &= !is_led;
}

/// Whether a replica that may be outrun is to stop waiting, and skip offsets. A single dead broker must
/// stop nothing for long. But while a holder with a [quorum](has_rival_quorum) may still come, the replica
/// waits for enough others to take writes, since a skip cannot be undone. And it waits if it has
/// uncommitted batches, which that holder may have replaced, and which no skip covers. It also waits if
/// the holder's followers may be other unheard brokers: that is no single failure, and a skip would give
/// up their records.
pub fn is_skip_due(
    partition: &Partition,
    replica: &Replica,
    report: &Report,
    environment: &impl Environment,
) -> bool {
    let is_running = |it: &&Replica| environment.health(it) >= Health::Degraded;
    let running = count_brokers(heard(partition, environment).filter(is_running));
    let min_isr = usize::from(partition.min_isr);
    let has_unheard_followers = min_isr > 1 && environment.count_unheard(partition) >= min_isr;
    let is_ready =
        running >= min_isr && report.committed.end == report.position.end && !has_unheard_followers;
    let is_none_awaited = unheard_holders(partition, environment).next().is_none();
    partition.leader.is_none()
        && match has_rival_quorum(partition, replica, environment) {
            true => environment.has_grace_expired() && (is_ready || is_none_awaited),
            false => environment.has_grace_expired() || is_none_awaited,
        }
}

pub fn unheard_holders<'a>(
    partition: &'a Partition,
    environment: &'a impl Environment,
) -> impl Iterator<Item = &'a Replica> + Clone {
    partition
        .holders()
        .filter(|it| environment.is_unheard(it) && environment.health(it) > Health::Gone)
}

fn heard<'a>(
    partition: &'a Partition,
    environment: &'a impl Environment,
) -> impl Iterator<Item = &'a Replica> + Clone {
    partition.replicas.iter().filter(|it| !environment.is_unheard(it))
}

/// Such a holder would have heard of later metadata, and shown that the controllers were restored.
fn has_kept_running(partition: &Partition, environment: &impl Environment) -> bool {
    let has_had_leader = |it| environment.report(it).is_some_and(|it| it.has_had_leader);
    has_running(partition, environment, ReplicaState::InSync)
        || partition.holders().any(has_had_leader)
}

fn has_running(partition: &Partition, environment: &impl Environment, state: ReplicaState) -> bool {
    heard(partition, environment)
        .any(|it| it.state == state && environment.health(it) >= Health::Degraded)
}
