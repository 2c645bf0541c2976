//! Asks the controller to advance the log start offsets of the partitions that this broker leads, and
//! of those without a leader whose expired records lie on a full disk.
//!
//! # Invariant
//!
//! This module deletes nothing. A proposal names its leader epoch and its reason, and the
//! controller refuses it if either is out of date. A refused or unanswered proposal is dropped,
//! since retention checks the log again later, and DeleteRecords is retried. Records are deleted
//! only when the metadata shows the new log start offset.

use std::time::Duration;

use hawser_model::metadata::{Cluster, LogStart};
use hawser_model::{LeaderEpoch, Offset};
use hawser_protocol::peer::admin::{DeletionReason, Request, StartProposal};
use hawser_replication::LocalReplica;

use crate::env::Env;
use crate::outbox::Outbox;
use crate::replicas::Hosted;
use crate::waiter::{Outcome, ReplicaTask, Waiter};

const WAIT_FOR_CONTROLLER: Duration = Duration::from_secs(2);

/// One request to the controller is in flight at a time. The next carries all the proposals that
/// have been queued in the meantime.
#[derive(Default)]
pub struct StartProposals {
    queued: Vec<(StartProposal, Waiter)>,
    /// Who waits for the request in flight. Empty if there is none.
    asking: Vec<Waiter>,
}

/// The leader epoch in which a replica may propose a start. `None` if it may not.
pub fn proposing_epoch(
    cluster: &Cluster,
    replica: &LocalReplica,
    is_disk_full: bool,
    reason: DeletionReason,
) -> Option<LeaderEpoch> {
    if let Some(leader) = replica.leader() {
        return Some(leader.epoch());
    }
    let partition = cluster.partition(replica.partition)?;
    let is_needed = partition.leader.is_none() && is_disk_full;
    // A replica that a forced election has passed over may hold records that the partition lacks.
    let is_prefix = replica.log.passed_over_from(partition).is_none();
    (is_needed && is_prefix && matches!(reason, DeletionReason::Retention(_)))
        .then_some(partition.epoch)
}

impl StartProposals {
    /// Proposes to delete the committed records before `offset`, if there is a replica that may. When
    /// the wait ends, the log start offset shows whether the controller agreed.
    pub fn propose(
        &mut self,
        out: &mut Outbox,
        proposer: Option<(&Hosted, LeaderEpoch)>,
        offset: Offset,
        reason: DeletionReason,
        waiter: Waiter,
    ) {
        let proposal = proposer.and_then(|(Hosted { replica, .. }, epoch)| {
            let log = &replica.log;
            let start = LogStart { epoch, offset: offset.min(log.committed()) };
            let partition = replica.partition;
            let is_new = start.offset > log.earliest() || reason == DeletionReason::Forgotten;
            is_new.then_some(StartProposal { partition, start, reason })
        });
        match proposal {
            Some(proposal) => self.queued.push((proposal, waiter)),
            None => out.wake(waiter, Outcome::Due),
        }
    }

    pub fn send(&mut self, env: &mut Env) {
        if self.asking.is_empty() && !self.queued.is_empty() {
            let proposals;
            (proposals, self.asking) = self.queued.drain(..).unzip();
            let request = Request::AdvanceLogStarts(proposals);
            env.ask(request, WAIT_FOR_CONTROLLER, ReplicaTask::AdvanceLogStarts);
        }
    }

    pub fn finish(&mut self, out: &mut Outbox) {
        self.asking.drain(..).for_each(|waiter| out.wake(waiter, Outcome::Due));
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::metadata::{ForcedElection, Partition, Record};
    use hawser_model::{LogPosition, TopicSettings};

    use super::*;
    use crate::fixtures::{SCANS, leader_of, partition, shared};

    #[test]
    fn without_a_leader_only_a_replica_that_is_known_to_have_missed_no_forced_election_proposes() {
        let (mut cluster, mut replica) = (shared().view.cluster, leader_of(&partition()));
        let mut offline = Partition { leader: None, epoch: LeaderEpoch::new(3), ..partition() };
        replica.assign(&offline, false, Default::default());
        cluster.apply(&Record::Partition(SCANS, offline.clone()));
        let expiry = DeletionReason::Retention(TopicSettings::default().effective_retention());
        assert_eq!(proposing_epoch(&cluster, &replica, true, expiry), Some(offline.epoch));
        assert_eq!(proposing_epoch(&cluster, &replica, true, DeletionReason::DeleteRecords), None);

        let (epoch, last_batch) = (LeaderEpoch::new(2), LogPosition::default());
        let (committed, resumed_at) = Default::default();
        offline.evidence.forced.push(ForcedElection { epoch, last_batch, committed, resumed_at });
        cluster.apply(&Record::Partition(SCANS, offline));
        assert_eq!(proposing_epoch(&cluster, &replica, true, expiry), None);
    }
}
