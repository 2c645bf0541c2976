//! Settles each replica that a step has touched: advances its high watermark, and passes its
//! changes to its disk, its peers and its clients.
//!
//! # Invariant
//!
//! A settled replica has nothing left to tell its disk, its peers, or waiting Fetch and Produce
//! requests. If the passing of time alone could change that, the replica is *watched*, and so is
//! settled again at the next tick.

use std::time::Duration;

use hawser_model::{ClusterNow, ReplicaId};

use super::{ReplicaManager, paging, producer_memory, scanning};
use crate::clock::Every;
use crate::env::Env;
use crate::replicas::{Hosted, Replicas};
use crate::tick_budget::TickBudget;
use crate::view::View;

/// How often the high watermark is written to disk for a replica that has no other write to carry
/// it.
const NOTE_COMMITS_EVERY: Duration = Duration::from_secs(1);

/// Limits how fast producer state is saved, since replicas with many producers tend to be due at
/// the same time. Saving this much takes about a twentieth of the broker thread's time.
const SAVED_BYTES_PER_TICK: usize = 512 << 10;

/// The work that settling leaves for later ticks.
#[derive(Default)]
pub struct Agenda {
    /// The replicas to touch at the next tick, since the passing of time alone may change them.
    watched: Vec<ReplicaId>,
    /// The replicas whose latest high watermark has not been written to disk yet.
    unnoted: Vec<ReplicaId>,
    note_commits: Every,
    saving: TickBudget<SAVED_BYTES_PER_TICK>,
}

impl Agenda {
    pub fn tick(&mut self, replicas: &mut Replicas, view: &View) {
        self.saving.tick();
        // Followers cannot refuse producers, so far over the budget this work is not rationed.
        if producer_memory::is_far_over_budget(view, replicas) {
            producer_memory::relieve(view, replicas);
        } else if self.saving.has_remaining() {
            self.saving.spend(producer_memory::relieve(view, replicas));
        }
        replicas.tick();
        std::mem::take(&mut self.watched).into_iter().for_each(|it| replicas.end_watch(it));
        if self.note_commits.is_due(NOTE_COMMITS_EVERY, view.now()) {
            for replica_id in std::mem::take(&mut self.unnoted) {
                if let Some(hosted) = replicas.edit(replica_id) {
                    hosted.is_unnoted = false;
                    hosted.replica.log.note_commit();
                }
            }
        }
    }
}

impl ReplicaManager {
    pub fn settle_replicas(&mut self, env: &mut Env) {
        // Settling one replica concerns no other, so the table is out of reach meanwhile.
        let mut replicas = std::mem::take(&mut self.replicas);
        let now = env.view.clock.cluster_now();
        let are_followers_read = replicas.are_followers_read(now.instant);
        replicas.settle_touched(|hosted| {
            // Such batches would only leave the cache, and crowd out those that consumers will ask for.
            if !are_followers_read && let Some((_, log)) = hosted.replica.as_follower() {
                log.forget_before(log.stored_end());
            }
            self.settle(env, hosted, now)
        });
        self.replicas = replicas;
    }

    fn settle(&mut self, env: &mut Env, hosted: &mut Hosted, now: ClusterNow) {
        // Only these two judge ages, and need the partition's leader gaps.
        let judges_ages =
            hosted.compacting.settings.is_some() || hosted.replica.log.is_sweep_due(now);
        let now = if judges_ages { env.view.cluster_now_in(hosted.replica.partition) } else { now };
        let replica_id = hosted.replica.id;
        let is_disk_full = self.disks.get(hosted.slot).is_full();
        if let Some(order) =
            hosted.compacting.settle(&mut hosted.replica, is_disk_full, env.out, now)
        {
            self.disks.command(hosted.slot, order);
        }
        let mut needs_watching = self.settle_role(env, hosted);
        needs_watching |= self.settle_log(hosted, now);
        paging::read_if_due(env, &mut self.disks, hosted);
        if needs_watching || !hosted.waits.is_empty() {
            hosted.waits.settle(env.out, &hosted.replica, now.instant, |waited| {
                self.commit_latency.observe(waited)
            });
        }
        hosted.needs_watching = needs_watching || !hosted.waits.is_empty();
        if hosted.needs_watching && !std::mem::replace(&mut hosted.is_watched, true) {
            self.agenda.watched.push(replica_id);
        }
    }

    /// A leader advances the high watermark, reviews the ISR, and queues new batches for its
    /// followers. A follower reports its progress. Returns true if the replica must be watched.
    fn settle_role(&mut self, env: &mut Env, hosted: &mut Hosted) -> bool {
        let (view, replica_id, partition) = (env.view, hosted.replica.id, hosted.replica.partition);
        let is_stuck = hosted.replica.leader().is_some() && self.backfills.lacks_source(replica_id);
        if is_stuck {
            self.tier.spare_gaps(view, hosted);
            scanning::scan_if_due(env, &mut self.disks, hosted);
        }
        let Some((leader, log)) = hosted.replica.as_leader() else {
            if let Some((follower, log)) = hosted.replica.as_follower()
                && let Some(progress) = follower.unreported_progress(log)
            {
                self.pulls.report(follower.leader, replica_id, progress);
            }
            if self.reports.is_offline(replica_id) {
                scanning::scan_if_due(env, &mut self.disks, hosted);
            }
            return false;
        };
        leader.advance_commit(log);
        let (timeout, now) = (view.config.settings.stall_timeout, self.overload_detector.time());
        if let Some(proposal) = leader.review(partition, log, &view.cluster, timeout, now) {
            self.reports.propose(env, replica_id, proposal.clone());
        }
        // The review may have dropped a follower that was joining the ISR, and that commits waited
        // for.
        leader.advance_commit(log);
        for (peer, pending) in leader.pending(log) {
            self.feeds.offer(peer, pending);
        }
        leader.needs_watching(log)
    }

    /// Passes the log's changes to the disk, to waiting fetches and to backfill. Returns true if a
    /// save of producer state was put off for lack of budget.
    fn settle_log(&mut self, hosted: &mut Hosted, now: ClusterNow) -> bool {
        let (replica, saving) = (&mut hosted.replica, &mut self.agenda.saving);
        if replica.log.has_too_many_producers() {
            saving.spend(replica.log.archive_idle_producers());
        } else if saving.has_remaining() {
            saving.spend(replica.log.expire_producers(now));
        }
        if replica.log.is_save_due() && saving.has_remaining() {
            saving.spend(replica.log.save());
        }
        self.disks.get_mut(hosted.slot).writes().stage_changes_of(replica);
        if replica.log.ends_wait_for_bytes() {
            self.tier.wake_upload(replica.id);
        }
        let log = &replica.log;
        if log.bounds() != hosted.settled_bounds {
            hosted.settled_bounds = log.bounds();
            self.changed_partitions.push(replica.partition);
            let weight = log.committed_weight();
            let added = weight - std::mem::replace(&mut hosted.settled_weight, weight);
            if log.has_committed_in_memory() {
                self.tails.charge(replica.id, log.committed(), added, now.instant);
            }
            if log.has_unnoted_commit() && !std::mem::replace(&mut hosted.is_unnoted, true) {
                self.agenda.unnoted.push(replica.id);
            }
        }
        if !log.gaps().is_empty() && self.backfills.want(replica.id, hosted.slot) {
            self.reports.changed(replica.id);
        }
        log.is_save_due()
    }
}
