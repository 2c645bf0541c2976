//! What the heartbeats tell the controller about the replicas: proposed changes to the ISR, the
//! candidates for offline partitions, and each replica's size, traffic and backfill progress.
//!
//! # Invariant
//!
//! Only replicas whose stats have changed are reported, so an idle broker reports none.
//! Sizes and proposals to join an ISR can wait, so a heartbeat has only so many of them.
//! A heartbeat has all the candidates or none, since one can discredit the others on its disk.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use hawser_model::{Instant, Offset, ReplicaId};
use hawser_protocol::peer::control::{
    Candidate, Heartbeat, MOST_REPORTED_GAPS, Proposal, ReplicaReport, Torn, Traffic,
};
use hawser_replication::{Follower, LocalReplica, Log};

use super::ReplicaManager;
use super::scanning::hides_torn_transactions;
use crate::controller_link::Occasion;
use crate::env::Env;
use crate::view::View;

const STATS_PERIOD: Duration = Duration::from_secs(1);
/// All brokers together repeat 100,000 to 200,000 candidates a second at most. The controller takes
/// about 2 µs for each.
const TIME_PER_CANDIDATE: Duration = Duration::from_micros(10);
/// New candidates are sent this many times sooner than the same ones are repeated.
const HASTE_FOR_NEW_CANDIDATES: u32 = 5;
/// How many slices of replicas have their sizes reported in one period, besides the busy ones.
const SIZE_SLICES: usize = 80;

#[derive(Default)]
pub struct Reports {
    new_proposals: Vec<Proposal>,
    proposing: BTreeSet<ReplicaId>,
    /// The leaders whose proposal takes nothing from the ISR, and waits until fewer are `proposing`.
    joins: VecDeque<ReplicaId>,
    /// The replicas whose partition has no leader.
    offline: BTreeSet<ReplicaId>,
    /// The controllers' term in which the candidates were last sent, when, and how long all
    /// brokers' candidates may take it.
    candidates_sent: Option<(u64, Instant, Duration)>,
    has_new_candidates: bool,
    /// The replicas that are busy, have gaps or are in conflict.
    changed: BTreeSet<ReplicaId>,
    /// Those of which only the size is known to be news.
    resized: BTreeSet<ReplicaId>,
    stats_taken_at: Instant,
}

impl Reports {
    pub fn changed(&mut self, replica_id: ReplicaId) {
        self.changed.insert(replica_id);
    }

    pub fn resized(&mut self, replicas: impl IntoIterator<Item = ReplicaId>) {
        self.resized.extend(replicas);
    }

    pub fn propose(&mut self, env: &mut Env, replica_id: ReplicaId, proposal: Proposal) {
        let partition = env.view.cluster.partition(proposal.partition);
        // A dead broker can cause thousands at once that only ask for a review. They take turns too.
        let keeps_all = partition.is_some_and(|it| it.in_sync().count() == proposal.keep.len());
        let is_join = proposal.keeps_holders
            && !proposal.ends_move
            && (keeps_all || !proposal.join.is_empty());
        // Its last proposal is settled. A join that is refused again and again must not keep its turn.
        let has_had_a_turn = self.proposing.remove(&replica_id);
        if is_join && (self.proposing.len() >= most_joins(env.view) || !self.joins.is_empty()) {
            return match has_had_a_turn || partition.is_some_and(|it| it.meets_min_isr()) {
                true => self.joins.push_back(replica_id),
                false => self.joins.push_front(replica_id),
            };
        }
        self.new_proposals.push(proposal);
        self.proposing.insert(replica_id);
        env.controller.request_heartbeat();
    }

    /// Proposals may have been settled, which makes room for those that wait.
    pub fn note_metadata(&mut self, env: &mut Env) {
        if !self.joins.is_empty() {
            env.controller.request_heartbeat();
        }
    }

    pub fn offline(&self) -> impl Iterator<Item = ReplicaId> {
        self.offline.iter().copied()
    }

    pub fn is_offline(&self, replica_id: ReplicaId) -> bool {
        self.offline.contains(&replica_id)
    }

    pub fn set_offline(&mut self, env: &mut Env, replica_id: ReplicaId, is_offline: bool) {
        if is_offline {
            self.offline.insert(replica_id);
            self.has_new_candidates = true;
            env.controller.request_heartbeat();
        } else {
            self.offline.remove(&replica_id);
        }
    }

    /// Every heartbeat repeats the candidates, unless there are thousands.
    fn take_turn_of_candidates(&mut self, view: &View) -> bool {
        let (term, now) = (view.cluster.position.term, view.now());
        let haste = if self.has_new_candidates { HASTE_FOR_NEW_CANDIDATES } else { 1 };
        let pause = |period: Duration| {
            period.saturating_sub(view.config.settings.heartbeat_interval) / haste
        };
        if self.candidates_sent.is_some_and(|it| it.0 == term && now < it.1 + pause(it.2)) {
            return false;
        }
        let in_cluster = self.offline.len() * view.cluster.brokers().len();
        let period = TIME_PER_CANDIDATE * u32::try_from(in_cluster).unwrap_or(u32::MAX);
        (self.candidates_sent, self.has_new_candidates) = (Some((term, now, period)), false);
        true
    }
}

impl ReplicaManager {
    /// Has every replica's stats and candidate reported again, since a new controller has none.
    pub fn report_everything(&mut self) {
        self.reports.candidates_sent = None;
        self.reports.resized = self.replicas.ids().collect();
    }

    pub fn add_to_heartbeat(&mut self, view: &View, occasion: Occasion, heartbeat: &mut Heartbeat) {
        self.disks.add_to_heartbeat(view, heartbeat);
        if occasion == Occasion::Periodic {
            // An answer may wait for a change that did not concern this broker.
            self.save_metadata(view, false);
        }
        heartbeat.proposals = std::mem::take(&mut self.reports.new_proposals);
        let open = |id: &ReplicaId| self.replicas.get(*id)?.replica.leader()?.proposal();
        let Reports { proposing, joins, .. } = &mut self.reports;
        if occasion == Occasion::Periodic || !joins.is_empty() {
            proposing.retain(|replica_id| open(replica_id).is_some());
        }
        if occasion == Occasion::Periodic {
            heartbeat.proposals = proposing.iter().filter_map(open).cloned().collect();
        }
        while proposing.len() < most_joins(view)
            && let Some(leader) = joins.pop_front()
        {
            heartbeat.proposals.extend(open(&leader).filter(|_| proposing.insert(leader)).cloned());
        }
        if !self.has_slices_left() && self.reports.take_turn_of_candidates(view) {
            let offline = self.reports.offline.iter();
            heartbeat.candidates = offline.filter_map(|&it| self.candidate(view, it)).collect();
        }
        heartbeat.debts = self.overload_detector.debts(view.config.settings.stall_timeout);
        heartbeat.set_aside = self.passed_over.unlisted(&view.cluster);
        let elapsed = view.now() - self.reports.stats_taken_at;
        if elapsed >= STATS_PERIOD {
            self.reports.stats_taken_at = view.now();
            let mut due = std::mem::take(&mut self.reports.changed);
            let served = self.replicas.served.take_by_replica();
            due.extend(served.keys());
            due.iter().for_each(|it| _ = self.reports.resized.remove(it));
            let resized = std::iter::from_fn(|| self.reports.resized.pop_first());
            due.extend(resized.take(SIZE_SLICES * view.config.settings.slice_replicas));
            let bytes_out = |replica_id| served.get(&replica_id).copied().unwrap_or(0);
            let stats = |it| self.stats_of(view, it, bytes_out(it), elapsed);
            heartbeat.replicas = due.into_iter().filter_map(stats).collect();
        }
    }

    fn candidate(&self, view: &View, replica_id: ReplicaId) -> Option<Candidate> {
        let replica = &self.replicas.get(replica_id)?.replica;
        let partition = view.cluster.partition(replica.partition)?;
        Some(Candidate {
            partition: replica.partition,
            replica_id,
            epoch: partition.epoch,
            position: replica.log.position(),
            committed: replica.log.committed_position(),
            complete: replica.log.is_complete(),
            gaps: reported_gaps(&replica.log),
            producer_state_condition: replica.log.producer_state_condition(),
            reaches_commit_bound: replica.reaches_commit_bound(partition),
            last_batch: replica.log.batch_ending_at(replica.log.end()),
            commit_bound: replica.bound_from_leading().or(replica.commit_bound()),
            severed: replica.log.severed_tail(),
            epoch_ends: replica.log.recent_epoch_ends(),
            asked_in_vain: self.backfills.asked_in_vain(replica),
            torn: reported_torn(view, replica),
            is_fsynced: replica.log.on_disk().end == replica.log.end(),
        })
    }

    fn stats_of(
        &mut self,
        view: &View,
        replica_id: ReplicaId,
        bytes_out: u64,
        elapsed: Duration,
    ) -> Option<ReplicaReport> {
        let (hosted, [batches, bytes_in]) = self.replicas.take_traffic(replica_id)?;
        let traffic = match hosted.replica.leader() {
            Some(_) => Traffic { batches, bytes_in, bytes_out, followers_bytes_out: 0 },
            None => Traffic { followers_bytes_out: bytes_out, ..Traffic::default() },
        };
        let backfill = self.backfills.report(view, &hosted.replica, elapsed);
        let in_conflict = hosted.replica.follower().is_some_and(Follower::is_in_conflict);
        let passed_over_from = || {
            hosted.replica.log.passed_over_from(view.cluster.partition(hosted.replica.partition)?)
        };
        // A rate must be reported once more after it has fallen to zero.
        if batches > 0 || backfill.is_some() || in_conflict {
            self.reports.changed(replica_id);
        }
        Some(ReplicaReport {
            partition: hosted.replica.partition,
            replica_id,
            bytes: hosted.bytes,
            bytes_per_second: (bytes_in as f64 / elapsed.as_secs_f64()) as u64,
            traffic,
            has_fragile_writer: hosted.fragile_writers.are_recent(view.now()),
            backfill,
            stale_sources: self.backfills.stale_sources(replica_id),
            gaps: most_pressing_gaps(view, &hosted.replica),
            torn: reported_torn(view, &hosted.replica),
            in_conflict,
            is_passed_over: in_conflict && passed_over_from().is_some(),
        })
    }
}

/// Together, the brokers have a few slices of proposals under way.
fn most_joins(view: &View) -> usize {
    let slice = view.config.settings.slice_replicas;
    (4 * slice / view.cluster.brokers().len().max(1)).max(slice.div_ceil(8))
}

fn reported_torn(view: &View, replica: &LocalReplica) -> Torn {
    let partly_compacted = replica.log.partly_compacted_at_gaps();
    if !hides_torn_transactions(view, replica) {
        return Torn { partly_compacted, ..Torn::default() };
    }
    let found = replica.log.torn_transactions();
    let if_storable =
        |list| if view.cluster.brokers_store_everything() { list } else { Vec::new() };
    Torn {
        is_unknown: found.is_none(),
        transactions: found.unwrap_or_default(),
        suspected: replica.log.suspected_transactions(),
        compaction_goal: replica.log.compaction_goal_at_gaps(),
        partly_compacted,
        serials: if_storable(replica.log.torn_serials()),
        markers_before: if_storable(replica.log.markers_before_unmarked()),
        suspects: replica.log.suspects_of_lost_markers(),
    }
}

/// A follower may keep gaps that were given up while its leader has others. Those must not crowd the
/// others out of its report.
fn most_pressing_gaps(view: &View, replica: &LocalReplica) -> Vec<Range<Offset>> {
    if replica.leader().is_some() {
        return reported_gaps(&replica.log);
    }
    let (gaps, partition) = (replica.log.gaps(), view.cluster.partition(replica.partition));
    let is_given_up = |gap: &&Range<Offset>| {
        let ends = [gap.start, Offset::new(gap.end.get() - 1)];
        partition.is_some_and(|it| ends.into_iter().all(|end| it.has_written_off(end)))
    };
    let excess = gaps.len().saturating_sub(MOST_REPORTED_GAPS);
    let passed_over = gaps.iter().take(excess).take_while(is_given_up).count();
    gaps[passed_over..].iter().take(MOST_REPORTED_GAPS).cloned().collect()
}

fn reported_gaps(log: &Log) -> Vec<Range<Offset>> {
    log.gaps().iter().take(MOST_REPORTED_GAPS).cloned().collect()
}
