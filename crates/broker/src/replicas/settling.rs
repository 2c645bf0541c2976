//! Settles each replica that a step has touched: advances its high watermark, and passes its
//! changes to its disk, its peers and its clients.
//!
//! # Invariant
//!
//! A settled replica has nothing left to tell its disk, its peers, or waiting Fetch and Produce
//! requests. If the passing of time alone could change that, the replica is *watched*, and so is
//! settled again at the next tick.

use std::time::Duration;

use hawser_model::ReplicaId;

use crate::Broker;

/// How often the high watermark is written to disk for a replica that has no other write to carry
/// it.
const NOTE_COMMITS_EVERY: Duration = Duration::from_secs(1);

impl Broker {
    pub(crate) fn tick_replicas(&mut self) {
        self.replicas.saving.tick();
        for replica_id in std::mem::take(&mut self.replicas.watched) {
            self.replicas.touch(replica_id);
        }
        if self.replicas.note_commits.is_due(NOTE_COMMITS_EVERY, self.clock.now()) {
            for replica_id in std::mem::take(&mut self.replicas.unnoted) {
                if let Some(hosted) = self.replicas.edit(replica_id) {
                    hosted.replica.log.note_commit();
                }
            }
        }
    }

    pub(crate) fn settle_replicas(&mut self) {
        while self.replicas.any_touched() {
            for replica_id in std::mem::take(&mut self.replicas.touched) {
                self.settle_replica(replica_id);
            }
        }
    }

    fn settle_replica(&mut self, replica_id: ReplicaId) {
        let Some(hosted) = self.replicas.hosted.get_mut(&replica_id) else { return };
        hosted.is_touched = false;
        let mut needs_watching = !hosted.waits.is_empty();
        let now = self.clock.cluster_now();
        if let Some(order) = hosted.compacting.settle(&mut hosted.replica, &mut self.timers, now) {
            self.disks.command(hosted.slot, order);
        }
        if hosted.replica.leader().is_some() {
            needs_watching |= self.settle_leader(replica_id);
        } else {
            self.settle_other_role(replica_id);
            self.scan_if_due(replica_id);
        }
        needs_watching |= self.settle_log(replica_id);
        if needs_watching {
            self.replicas.watched.insert(replica_id);
            self.settle_commit_waits(replica_id);
        }
    }

    /// Advances the high watermark, reviews the ISR, and queues new batches for the followers.
    /// Returns true if the replica must be settled again at the next tick.
    fn settle_leader(&mut self, replica_id: ReplicaId) -> bool {
        let (now, timeout) = (self.clock.now(), self.config.settings.replica_lag_time);
        let hosted = self.replicas.hosted.get_mut(&replica_id).expect("it is being settled");
        let partition = hosted.replica.partition;
        let (leader, log) = hosted.replica.as_leader().expect("it was just seen to lead");
        leader.excuse_followers(|node| self.overload_detector.excused_at(node));
        leader.advance_commit(log);
        if let Some(proposal) = leader.review(partition, log, &self.cluster, timeout, now) {
            self.controller.propose(proposal.clone());
            self.replicas.proposing.insert(replica_id);
        }
        // The review may have dropped a follower that was joining the ISR, and that commits waited
        // for.
        leader.advance_commit(log);
        for (peer, pending) in leader.pending(log) {
            self.feeds.offer(peer, pending);
        }
        leader.needs_watching(log)
    }

    fn settle_other_role(&mut self, replica_id: ReplicaId) {
        let hosted = self.replicas.hosted.get_mut(&replica_id).expect("it is being settled");
        if let Some((follower, log)) = hosted.replica.as_follower()
            && let Some(progress) = follower.unreported_progress(log)
        {
            self.pulls.report(follower.leader, replica_id, progress);
        }
    }

    /// Passes the log's changes to the disk, to waiting fetches and to backfill. Returns true if a
    /// save of producer state was put off for lack of budget.
    fn settle_log(&mut self, replica_id: ReplicaId) -> bool {
        let hosted = self.replicas.hosted.get_mut(&replica_id).expect("it is being settled");
        let log = &mut hosted.replica.log;
        let now = self.clock.cluster_now();
        if self.replicas.saving.has_remaining() {
            self.replicas.saving.spend(log.expire_producers(now));
        }
        if log.is_save_due() && self.replicas.saving.has_remaining() {
            self.replicas.saving.spend(log.save());
        }
        self.disks.stage_changes_of(hosted.slot, replica_id, log);
        if log.bounds() != hosted.settled_bounds {
            hosted.settled_bounds = log.bounds();
            self.fetches.wake(hosted.replica.partition);
            let weight = log.committed_weight();
            let added = weight - std::mem::replace(&mut hosted.settled_weight, weight);
            self.tails.charge(replica_id, log.committed(), added, self.clock.now());
            if log.has_unnoted_commit() {
                self.replicas.unnoted.insert(replica_id);
            }
        }
        if !log.gaps().is_empty() && self.backfills.want(replica_id, hosted.slot) {
            self.controller.replica_stats.changed(replica_id);
        }
        log.is_save_due()
    }
}
