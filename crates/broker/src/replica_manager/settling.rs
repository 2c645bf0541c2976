//! Settles each replica that a step has touched: advances its high watermark, and passes its
//! changes to its disk, its peers and its clients.
//!
//! The shards are settled side by side. Each changes only its own replicas, and lists what follows
//! for the rest of the broker. Those lists are then passed on in the order of the shards. In a small
//! step the shards take turns, and share one set of lists.
//!
//! # Invariant
//!
//! A settled replica has nothing left to tell its disk, its peers, or waiting Fetch and Produce
//! requests. If the passing of time alone could change that, the replica is *watched*, and so is
//! settled again at the next tick.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::{replace, take};

use hawser_model::{ClusterNow, Instant, NodeId, Offset, PartitionId, ReplicaId, TopicId};
use hawser_protocol::peer::control::Proposal;
use hawser_protocol::peer::pull::Progress;
use hawser_replication::Laps;
use hawser_storage::Ticket;

use super::ReplicaManager;
use super::chores::has_chores;
use super::hand_overs::is_handing_over;
use crate::commit_waits::Prospect;
use crate::disks::Staged;
use crate::env::Env;
use crate::event::DiskSlot;
use crate::metrics::Waited;
use crate::replicas::Hosted;
use crate::stream::{Fed, Feeds};
use crate::view::View;
use crate::waiter::{InDoubt, Outcome, Waiter};

/// After a step with more, the memory of its lists is freed.
const MOST_USUAL_VISITS: usize = 16_000;

/// All that settling may read, besides the replica.
struct Settling<'a> {
    view: &'a View,
    feeds: &'a Feeds,
    now: ClusterNow,
    overload_time: Instant,
    /// The ticket of each disk's next write, by ascending slot.
    tickets: &'a [(DiskSlot, Ticket)],
    hung_disks: &'a [DiskSlot],
    /// How many sets of lists are being filled.
    parts: usize,
    are_followers_read: bool,
    /// Their followers' batches are always read, by standby coordinators.
    internal_topics: &'a BTreeSet<TopicId>,
    has_ticked: bool,
    /// Otherwise the metadata says nothing about why a leader was deposed.
    hears_controller: bool,
}

/// What follows from settling one shard. Aligned, so that two threads write to no cache line in common.
#[derive(Default)]
#[repr(align(128))]
pub struct Settled {
    writes: BTreeMap<DiskSlot, Staged>,
    fed: Fed,
    /// With each follower's leader.
    progress: Vec<(NodeId, ReplicaId, Progress)>,
    proposals: Vec<(ReplicaId, Proposal)>,
    laps: Laps,
    /// With how long each wait took.
    ended_waits: Vec<(Waiter, Result<(), InDoubt>, Waited)>,
    changed_partitions: Vec<PartitionId>,
    /// The end and the size of the batches that have been committed, and stay in memory.
    tail_charges: Vec<(ReplicaId, Offset, u64)>,
    due_uploads: Vec<ReplicaId>,
    watched: Vec<ReplicaId>,
    unnoted: Vec<ReplicaId>,
    chores: Vec<ReplicaId>,
}

impl ReplicaManager {
    pub fn settle_replicas(&mut self, env: &mut Env) {
        let has_ticked = take(&mut self.agenda.has_ticked);
        for replica_id in self.settle_shards(env, has_ticked) {
            self.do_chores(env, replica_id);
        }
        self.settle_shards(env, has_ticked);
    }

    /// Returns the replicas that have chores.
    fn settle_shards(&mut self, env: &mut Env, has_ticked: bool) -> Vec<ReplicaId> {
        let mut chores = Vec::new();
        if !self.replicas.any_touched() {
            return chores;
        }
        let now = env.view.clock.cluster_now();
        let ((tickets, hung_disks), parts) = (self.disks.outlook(), self.replicas.parts_due());
        let settling = Settling {
            view: env.view,
            feeds: &self.feeds,
            now,
            overload_time: self.overload_detector.time(),
            tickets,
            hung_disks,
            parts,
            are_followers_read: self.replicas.are_followers_read(now.instant),
            internal_topics: &self.internal_topics,
            has_ticked,
            hears_controller: !env.controller.is_unreachable(now.instant),
        };
        let is_burst = self.replicas.visits_due() > MOST_USUAL_VISITS;
        self.replicas.settle_touched(&mut self.settled, |hosted, out| settling.settle(hosted, out));

        for settled in &mut self.settled[..parts] {
            for (&slot, staged) in settled.writes.iter_mut().filter(|it| !it.1.is_empty()) {
                self.disks.stage_all(slot, staged);
            }
            self.feeds.take_fed(&mut settled.fed);
            for (leader, replica_id, progress) in settled.progress.drain(..) {
                self.pulls.report(leader, replica_id, progress);
            }
            for (replica_id, proposal) in take(&mut settled.proposals) {
                self.reports.propose(env, replica_id, proposal);
            }
            let timeout = env.view.config.settings.stall_timeout;
            self.overload_detector.take_laps(&mut settled.laps, timeout, env.view.now());
            self.commit_latency.observe(&settled.ended_waits, |it| it.2);
            for (waiter, result, _) in settled.ended_waits.drain(..) {
                env.out.wake(waiter, Outcome::Committed(result));
            }
            for (replica_id, end, bytes) in settled.tail_charges.drain(..) {
                self.tails.charge(replica_id, end, bytes, now.instant);
            }
            settled.due_uploads.drain(..).for_each(|it| self.tier.wake_upload(it));
            self.changed_partitions.append(&mut settled.changed_partitions);
            self.agenda.watched.append(&mut settled.watched);
            self.agenda.unnoted.append(&mut settled.unnoted);
            chores.append(&mut settled.chores);
            if is_burst {
                *settled = Settled::default();
            }
        }
        chores
    }
}

impl Settling<'_> {
    fn settle(&self, hosted: &mut Hosted, out: &mut Settled) {
        let mut needs_watching = self.settle_role(hosted, out);
        self.settle_log(hosted, out);
        if has_chores(hosted, self.now) {
            out.chores.push(hosted.replica.id);
            // The save may be put off for lack of budget.
            needs_watching |= hosted.replica.log.is_save_due();
        }
        if !hosted.waits.is_empty() {
            let (disk_hangs, now) = (self.hung_disks.contains(&hosted.slot), self.now.instant);
            let is_planned = self.hears_controller && is_handing_over(self.view, &hosted.replica);
            let prospect = match (disk_hangs, is_planned) {
                (true, _) => Prospect::DiskHangs,
                (false, true) => Prospect::HandOver(self.view.config.settings.stall_timeout),
                (false, false) => Prospect::AsItsRole,
            };
            hosted.waits.settle(&hosted.replica, prospect, now, |waiter, result, waited| {
                out.ended_waits.push((waiter, result, waited))
            });
        }
        hosted.needs_watching = needs_watching || !hosted.waits.is_empty();
        if hosted.needs_watching && !replace(&mut hosted.is_watched, true) {
            out.watched.push(hosted.replica.id);
        }
    }

    /// A leader advances the high watermark, reviews the ISR, and feeds its followers. A follower
    /// reports its progress. Returns true if the replica must be watched.
    fn settle_role(&self, Hosted { replica, .. }: &mut Hosted, out: &mut Settled) -> bool {
        let (view, replica_id, partition) = (self.view, replica.id, replica.partition);
        if let Some((follower, log)) = replica.as_follower() {
            // Such batches would only leave the cache, and crowd out those that consumers will ask for.
            if !self.are_followers_read && !self.internal_topics.contains(&partition.topic) {
                log.forget_stored();
            }
            if let Some(progress) = follower.unreported_progress(log) {
                out.progress.push((follower.leader, replica_id, progress));
            }
        }
        let Some((leader, log)) = replica.as_leader() else { return false };
        leader.advance_commit(log);
        let margin = view.config.settings.slow_replica_margin;
        leader.time_replicas(log, &view.cluster, margin, view.now(), &mut out.laps);
        let (timeout, now) = (view.config.settings.stall_timeout, self.overload_time);
        if let Some(proposal) = leader.review(partition, log, &view.cluster, timeout, now) {
            out.proposals.push((replica_id, proposal.clone()));
        }
        // The review may have dropped a follower that was joining the ISR, and that commits waited
        // for.
        leader.advance_commit(log);
        let fed = (&mut out.fed, self.parts);
        let owes_bounds = self.feeds.feed_followers(leader, log, self.has_ticked, fed);
        owes_bounds || leader.needs_watching(log)
    }

    /// Passes the log's changes to the disk and to waiting fetches.
    fn settle_log(&self, hosted: &mut Hosted, out: &mut Settled) {
        let replica = &mut hosted.replica;
        replica.log.date_producers(self.now);
        if replica.log.has_changes() {
            let place = self.tickets.partition_point(|it| it.0 < hosted.slot);
            let (slot, ticket) = self.tickets[place];
            assert_eq!(slot, hosted.slot, "only a working disk has replicas");
            out.writes.entry(slot).or_default().take_changes_of(replica, ticket);
        }
        if replica.log.ends_wait_for_bytes() {
            out.due_uploads.push(replica.id);
        }
        let log = &replica.log;
        if log.bounds() != hosted.settled_bounds {
            hosted.settled_bounds = log.bounds();
            out.changed_partitions.push(replica.partition);
            let weight = log.committed_weight();
            let added = weight - replace(&mut hosted.settled_weight, weight);
            if log.has_committed_in_memory() {
                out.tail_charges.push((replica.id, log.committed(), added));
            }
            if log.has_unnoted_commit() && !replace(&mut hosted.is_unnoted, true) {
                out.unnoted.push(replica.id);
            }
        }
    }
}
