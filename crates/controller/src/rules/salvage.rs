//! What can still be known of a partition's holders, when the controllers have lost decisions.
//!
//! # Invariant
//!
//! A lost decision may have released any holder, so all become doubtful, and none is released. But each
//! acknowledged record was on min ISR of the replicas. So if fewer than that are absent or have been
//! reopened, one of the rest has it, and a comparison of those need not wait for anybody.

use std::cmp::Reverse;

use hawser_model::metadata::{Partition, Replica, ReplicaState, Vouchers};

use super::{Environment, Health};

/// Makes the holders doubtful. The caller has taken away the leader, in a new epoch.
///
/// `has_kept_running` says whether a replica's disk is still in the session that the metadata shows. It is
/// `None` if the lost decisions may have changed which replicas there are, or min ISR.
pub fn doubt_holders(
    partition: &mut Partition,
    has_kept_running: Option<impl Fn(&Replica) -> bool>,
) {
    let Partition { replicas, evidence, min_isr, .. } = partition;
    // A lost decision may have released the holders that gave these.
    evidence.commit_bounds.clear();
    evidence.may_list_former_holders = true;
    // What an earlier salvage left in doubt still is.
    let earlier = evidence.vouchers.take();
    let was_listed = |it: &Replica| earlier.as_ref().map(|old| old.replicas.contains(&it.id));
    evidence.vouchers = has_kept_running.map(|has_kept_running| {
        let vouches = |it: &&Replica| match it.state {
            ReplicaState::InSync | ReplicaState::Eligible => has_kept_running(it),
            ReplicaState::Doubtful => has_kept_running(it) && was_listed(it) == Some(true),
            ReplicaState::Behind => was_listed(it) != Some(false),
        };
        let needed = (replicas.len() as u32 + 1).saturating_sub((*min_isr).into());
        let earlier_needed = earlier.as_ref().map_or(needed, |it| it.needed);
        // A move has added replicas since, so more are needed. As many more may vouch, which leaves the
        // earlier number to come from the earlier list.
        let unlisted = replicas.iter().filter(|it| !it.state.is_holder() && !vouches(it));
        let mut added = Vec::from_iter(unlisted.map(|it| it.id));
        added.sort_by_key(|&it| Reverse(it));
        added.truncate(needed.saturating_sub(earlier_needed) as usize);
        // A move has dropped replicas since, and left too few for the earlier number. But one that has been in
        // sync since has all that the earlier salvage left in doubt.
        if needed < earlier_needed
            && replicas.iter().filter(vouches).count() < earlier_needed as usize
        {
            let trusted = replicas.iter().filter(|it| {
                matches!(it.state, ReplicaState::InSync | ReplicaState::Eligible) && vouches(it)
            });
            return Box::new(Vouchers { replicas: trusted.map(|it| it.id).collect(), needed });
        }
        Box::new(Vouchers {
            replicas: replicas.iter().filter(vouches).map(|it| it.id).chain(added).collect(),
            needed: needed.max(earlier_needed),
        })
    });
    for holder in replicas.iter_mut().filter(|it| it.state.is_holder()) {
        holder.state = ReplicaState::Doubtful;
    }
}

/// Whether the replicas that have reported are sure to have every committed record between them.
pub fn are_vouchers_enough(partition: &Partition, environment: &impl Environment) -> bool {
    let Some(vouchers) = &partition.evidence.vouchers else { return false };
    let listed = vouchers.replicas.iter().filter_map(|&id| partition.replica(id));
    let mut heard = listed
        .filter(|it| environment.health(it) > Health::Away && environment.report(it).is_some());
    heard.clone().count() >= vouchers.needed as usize && heard.any(|it| it.state.is_holder())
}

#[cfg(test)]
mod tests {
    use hawser_model::metadata::{Move, MoveReason};
    use hawser_model::{DiskId, NodeId, ReplicaId};

    use super::*;
    use crate::rules::{Report, advance_move};

    fn replica(number: u32, state: ReplicaState) -> Replica {
        let (id, node) = (ReplicaId::new(number.into()), NodeId::new(number));
        Replica { id, node, disk: DiskId::new(1), state }
    }

    fn leaderless() -> Partition {
        Partition {
            version: Default::default(),
            epoch: Default::default(),
            leader: None,
            replicas: [1, 2, 3].map(|it| replica(it, ReplicaState::InSync)).into(),
            min_isr: 2,
            known_committed: Default::default(),
            start: Default::default(),
            written_off: None,
            moving: None,
            evidence: Default::default(),
            skips: Vec::new(),
            leader_gaps: Default::default(),
            tiered: None,
        }
    }

    /// Replica 3's disk has died. Returns the vouchers of a second salvage, after this change.
    fn salvage_twice(change: impl FnOnce(&mut Vec<Replica>)) -> (Vec<u64>, u32) {
        let mut partition = leaderless();
        let has_kept_running = Some(|it: &Replica| it.node != NodeId::new(3));
        doubt_holders(&mut partition, has_kept_running);
        change(&mut partition.replicas);
        doubt_holders(&mut partition, has_kept_running);
        let Vouchers { replicas, needed } = *partition.evidence.vouchers.unwrap();
        (replicas.iter().map(|it| it.get()).collect(), needed)
    }

    #[test]
    fn a_replica_that_is_added_between_two_salvages_vouches_only_if_one_more_is_needed_for_it() {
        let new = replica(4, ReplicaState::Behind);
        assert_eq!(salvage_twice(|all| all.push(new)), (vec![1, 2, 4], 3));
        assert_eq!(salvage_twice(|all| all[1] = new), (vec![1], 2));
    }

    /// The simulator found this as seed 800000000000410.
    #[test]
    fn a_replica_that_was_in_sync_between_two_salvages_needs_no_dropped_one_beside_it() {
        let vouchers_with = |second: ReplicaState| {
            let mut partition = Partition { min_isr: 3, ..leaderless() };
            partition.replicas.push(replica(4, ReplicaState::Behind));
            let has_kept_running = Some(|it: &Replica| it.id.get() == 2);
            doubt_holders(&mut partition, has_kept_running);
            partition.replicas.pop();
            partition.replicas[1].state = second;
            doubt_holders(&mut partition, has_kept_running);
            let Vouchers { replicas, needed } = *partition.evidence.vouchers.unwrap();
            replicas.len() >= needed as usize
        };
        assert!(vouchers_with(ReplicaState::InSync));
        assert!(!vouchers_with(ReplicaState::Doubtful));
    }

    /// Replica 1's disk has died, and the others report empty logs.
    struct EmptyLogs;

    impl Environment for EmptyLogs {
        fn health(&self, replica: &Replica) -> Health {
            if replica.id.get() == 1 { Health::Away } else { Health::Healthy }
        }

        fn report(&self, replica: &Replica) -> Option<Report> {
            (replica.id.get() != 1).then(|| Report {
                position: Default::default(),
                committed: Default::default(),
                complete: true,
                is_fsynced: true,
                last_batch: None,
                commit_bound: None,
                reaches_commit_bound: false,
                severed: None,
            })
        }

        fn leader_count(&self, _: &Replica) -> u32 {
            0
        }

        fn are_linked(&self, _: NodeId, _: NodeId) -> bool {
            true
        }
    }

    /// The simulator found this as seed 1000011000024533.
    #[test]
    fn an_empty_newcomer_still_vouches_after_its_move_is_cancelled() {
        let mut partition = leaderless();
        partition.replicas[2].state = ReplicaState::Behind;
        doubt_holders(&mut partition, Some(|it: &Replica| it.id.get() != 1));
        let original = [1, 2].map(ReplicaId::new).to_vec();
        let (target, reason) = (original.clone(), MoveReason::Requested);
        partition.moving = Some(Move { original, target, reason }.into());

        advance_move(&mut partition, &EmptyLogs);

        assert!(are_vouchers_enough(&partition, &EmptyLogs));
    }
}
