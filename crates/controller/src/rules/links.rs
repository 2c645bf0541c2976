//! Chooses leaders that can do without the links that are broken between running brokers.
//!
//! # Invariant
//!
//! A broken link changes only which holder leads, and which holders are in the ISR. It makes no
//! replica a holder, and releases none. A doubtful holder is elected here only on proof that it has
//! every batch that a trusted one can have committed.

use hawser_model::ReplicaId;
use hawser_model::metadata::{Partition, Replica, ReplicaState, count_brokers};

use super::{Environment, Health, Report, target};

/// Whether the replica, as leader, would be cut off from a healthy replica, and so stay under min
/// ISR.
pub fn is_stranded(
    partition: &Partition,
    replica: &Replica,
    environment: &impl Environment,
) -> bool {
    let is_healthy = |it: &&Replica| environment.health(it) == Health::Healthy;
    let is_reached = |it: &&Replica| environment.are_linked(replica.node, it.node);
    let healthy = partition.replicas.iter().filter(is_healthy);
    healthy.clone().any(|it| !is_reached(&it))
        && count_brokers(healthy.filter(is_reached)) < usize::from(partition.min_isr)
}

/// Whether the partition's move could not end under this leader, because it is cut off from a
/// healthy replica of the target.
pub fn blocks_move(
    partition: &Partition,
    replica: &Replica,
    environment: &impl Environment,
) -> bool {
    let is_cut_off = |it: &Replica| {
        !environment.are_linked(replica.node, it.node) && environment.health(it) == Health::Healthy
    };
    partition.moving.is_some() && target(partition).iter().any(is_cut_off)
}

/// The replica to elect, given the best of the trusted ones. If that is stranded and a doubtful
/// holder is not, the partition goes without a leader until the two have reported their logs.
pub fn unless_stranded(
    partition: &Partition,
    trusted: ReplicaId,
    environment: &impl Environment,
) -> Option<ReplicaId> {
    let trusted = partition.replica(trusted).expect("the partition lists its holders");
    if !is_stranded(partition, trusted, environment) {
        return Some(trusted.id);
    }
    let report = |it| environment.report(it).filter(|_| partition.leader.is_none());
    let could_stand_in = |it: &&Replica| {
        it.state == ReplicaState::Doubtful
            && environment.health(it) == Health::Healthy
            && !is_stranded(partition, it, environment)
    };
    for doubtful in partition.replicas.iter().filter(could_stand_in) {
        let (own, of_trusted) = (report(doubtful)?, report(trusted)?);
        // A later epoch hides nothing if the log also says where the bound's epoch ended.
        let bound = of_trusted.commit_bound.filter(|&it| environment.has_gone_past(doubtful, it));
        if has_all_committed(Report { last_batch: bound.or(own.last_batch), ..own }, of_trusted) {
            return Some(doubtful.id);
        }
    }
    Some(trusted.id)
}

/// Whether the doubtful holder has the trusted one's commit bound. Two logs that share a batch share
/// all before it, and each epoch's batches have one order. A later epoch proves nothing, since its
/// leader may have been elected without some records.
fn has_all_committed(doubtful: Report, trusted: Report) -> bool {
    let (Some(last), Some(bound), Some(trusted_last)) =
        (doubtful.last_batch, trusted.commit_bound, trusted.last_batch)
    else {
        return false;
    };
    doubtful.complete
        && doubtful.is_fsynced
        && last.end >= bound.end
        && [bound.epoch, trusted_last.epoch].contains(&last.epoch)
}

#[cfg(test)]
mod tests {
    use hawser_model::{LeaderEpoch, LogPosition, Offset};

    use super::*;

    fn at((epoch, end): (u32, u64)) -> LogPosition {
        LogPosition { epoch: LeaderEpoch::new(epoch), end: Offset::new(end) }
    }

    fn log_ending_with(last: (u32, u64)) -> Report {
        Report {
            position: at(last),
            committed: LogPosition::default(),
            complete: true,
            is_fsynced: true,
            last_batch: Some(at(last)),
            commit_bound: None,
            reaches_commit_bound: false,
            severed: None,
        }
    }

    /// The trusted holder has committed up to offset 10, in epoch 1, and has written more in epoch 3.
    fn stands_in(doubtful: Report) -> bool {
        let trusted = Report { commit_bound: Some(at((1, 10))), ..log_ending_with((3, 20)) };
        has_all_committed(doubtful, trusted)
    }

    #[test]
    fn a_doubtful_holder_stands_in_only_if_it_has_the_last_committed_batch() {
        for last in [(1, 10), (1, 12), (3, 15), (3, 25)] {
            assert!(stands_in(log_ending_with(last)), "{last:?}");
        }
        for last in [(1, 9), (0, 30), (2, 15)] {
            assert!(!stands_in(log_ending_with(last)), "{last:?}");
        }
    }

    #[test]
    fn a_later_epoch_does_not_show_that_a_holder_has_every_committed_batch() {
        // It followed a leader that had lost records, and that skipped their offsets.
        assert!(!stands_in(log_ending_with((4, 1 << 40))));
        // Its log was cut after it had adopted the epoch.
        assert!(!stands_in(Report { position: at((4, 9)), ..log_ending_with((1, 9)) }));
    }
}
