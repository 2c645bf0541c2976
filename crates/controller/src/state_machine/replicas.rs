//! Handles what heartbeats say about single replicas: ISR proposals, election candidates and size
//! reports.

use hawser_model::NodeId;
use hawser_model::metadata::{DiskState, Partition, Replica};
use hawser_protocol::peer::control::{Candidate, Joiner, Proposal, ReplicaReport};

use super::StateMachine;
use super::index::{Size, place};
use crate::rules::{self, Environment, Health};

impl StateMachine {
    pub(super) fn consider_proposal(&mut self, from: NodeId, proposal: &Proposal) {
        let Some(partition) = self.pending.cluster().partition(proposal.partition) else { return };
        if partition.version != proposal.version
            || partition.leading_replica().is_none_or(|leader| leader.node != from)
        {
            return;
        }
        let is_unchanged = |joiner: &&Joiner| {
            partition
                .replica(joiner.replica_id)
                .is_some_and(|replica| self.is_same_run(replica, joiner))
        };
        let join: Vec<_> =
            proposal.join.iter().filter(is_unchanged).map(|it| it.replica_id).collect();
        self.pending.revise(proposal.partition, |partition, view| {
            // Even if nothing is granted, the leader must learn that the matter is settled.
            partition.version = partition.version.next();
            rules::grant(partition, &proposal.keep, &join, view);
        });
    }

    fn is_same_run(&self, replica: &Replica, joiner: &Joiner) -> bool {
        let broker = self.pending.cluster().broker(replica.node);
        broker.is_some_and(|broker| broker.broker_epoch == joiner.broker_epoch)
            && self.pending.disk_session(replica) == Some(joiner.disk_session)
    }

    /// Records a candidate's report. Brokers repeat these, so this is also where the comparison
    /// wait is found to have expired.
    pub(super) fn consider_candidate(&mut self, from: NodeId, candidate: &Candidate) {
        let id = candidate.partition;
        let Some(replica) =
            self.pending.cluster().partition(id).and_then(|it| it.replica(candidate.replica_id))
        else {
            return;
        };
        let is_usable =
            replica.node == from && self.pending.health(place(replica)) >= Health::Degraded;
        let Some(disk_session) = self.pending.disk_session(replica).filter(|_| is_usable) else {
            return;
        };
        let Some(election) =
            self.pending.elections.get_mut(&id).filter(|it| it.epoch == candidate.epoch)
        else {
            return;
        };
        let earlier =
            election.reports.insert(candidate.replica_id, (disk_session, candidate.clone()));
        let has_changed = earlier.is_none_or(|it| (it.0, &it.1) != (disk_session, candidate));
        let has_failed =
            |it: &Replica| self.pending.cluster().disk_state(it) == Some(DiskState::Failed);
        let any_failed = self.pending.partition(id).replicas.iter().any(has_failed);
        if has_changed || any_failed || self.pending.view(id).has_comparison_wait_expired() {
            self.pending.review([id]);
        }
    }

    /// Every busy replica reports every second, so the usual case must cost next to nothing. The
    /// known sizes are fetched in a loop of their own, so that the CPU cache misses overlap.
    pub(super) fn take_replica_reports(&mut self, reports: &[ReplicaReport]) {
        let known: Vec<_> =
            reports.iter().map(|it| self.pending.index.size(it.partition)).collect();
        reports.iter().zip(known).for_each(|(report, known)| self.take_report(report, known));
    }

    fn take_report(&mut self, report: &ReplicaReport, known: Size) {
        if report.backfill.is_some() || report.in_conflict {
            self.progress.insert(report.replica_id, report.clone());
        } else {
            self.progress.remove(&report.replica_id);
        }
        let id = report.partition;
        let size = Size { bytes: report.bytes, bytes_per_second: report.bytes_per_second };
        let speaks_for = |partition: &Partition| match partition.leader {
            Some(leader) if known != Size::default() => leader == report.replica_id,
            _ => partition.replica(report.replica_id).is_some_and(|it| it.state.is_holder()),
        };
        if !known.is_near(size) && self.pending.cluster().partition(id).is_some_and(speaks_for) {
            self.pending.resize(id, size);
        }
    }

    /// A replica that is dropped while it backfills never reports that it has finished.
    pub(super) fn forget_dropped_replicas(&mut self) {
        let cluster = self.pending.cluster();
        self.progress.retain(|&replica_id, report| {
            cluster.partition(report.partition).is_some_and(|it| it.replica(replica_id).is_some())
        });
    }
}
