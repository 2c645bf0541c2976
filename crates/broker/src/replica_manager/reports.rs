//! What the heartbeats tell the controller about the replicas: proposed changes to the ISR, the
//! candidates for offline partitions, and each replica's size, throughput and backfill progress.
//!
//! # Invariant
//!
//! Only replicas whose stats have changed are reported, so an idle broker reports none.
//! A heartbeat has all the candidates or none, since one can discredit the others on its disk.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use hawser_model::{Instant, Offset, ReplicaId};
use hawser_protocol::peer::control::{
    Candidate, Heartbeat, MOST_REPORTED_GAPS, Proposal, ReplicaReport, Torn,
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

#[derive(Default)]
pub struct Reports {
    new_proposals: Vec<Proposal>,
    proposing: BTreeSet<ReplicaId>,
    /// The replicas whose partition has no leader.
    offline: BTreeSet<ReplicaId>,
    /// The controllers' term in which the candidates were last sent, and until when they need not be
    /// repeated in it. `None` if the controller has yet to hear of some.
    candidates_sent: Option<(u64, Instant)>,
    changed: BTreeSet<ReplicaId>,
    stats_taken_at: Instant,
}

impl Reports {
    pub fn changed(&mut self, replica_id: ReplicaId) {
        self.changed.insert(replica_id);
    }

    pub fn propose(&mut self, env: &mut Env, replica_id: ReplicaId, proposal: Proposal) {
        self.new_proposals.push(proposal);
        self.proposing.insert(replica_id);
        env.controller.request_heartbeat();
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
            self.candidates_sent = None;
            env.controller.request_heartbeat();
        } else {
            self.offline.remove(&replica_id);
        }
    }

    /// Every heartbeat repeats the candidates, unless there are thousands.
    fn take_turn_of_candidates(&mut self, view: &View) -> bool {
        let (term, now) = (view.cluster.position.term, view.now());
        if self.candidates_sent.is_some_and(|(sent_in, until)| sent_in == term && now < until) {
            return false;
        }
        let in_cluster = self.offline.len() * view.cluster.brokers().len();
        let period = TIME_PER_CANDIDATE * u32::try_from(in_cluster).unwrap_or(u32::MAX);
        let pause = period.saturating_sub(view.config.settings.heartbeat_interval);
        self.candidates_sent = Some((term, now + pause));
        true
    }
}

impl ReplicaManager {
    /// Has every replica's stats and candidate reported again, since a new controller has none.
    pub fn report_everything(&mut self) {
        self.reports.candidates_sent = None;
        self.reports.changed.extend(self.replicas.all().map(|replica| replica.id));
    }

    pub fn add_to_heartbeat(&mut self, view: &View, occasion: Occasion, heartbeat: &mut Heartbeat) {
        self.disks.add_to_heartbeat(view, heartbeat);
        heartbeat.proposals = std::mem::take(&mut self.reports.new_proposals);
        if occasion == Occasion::Periodic {
            let open = |id: &ReplicaId| self.replicas.get(*id)?.replica.leader()?.proposal();
            self.reports.proposing.retain(|replica_id| open(replica_id).is_some());
            heartbeat.proposals = self.reports.proposing.iter().filter_map(open).cloned().collect();
        }
        if self.reports.take_turn_of_candidates(view) {
            let offline = self.reports.offline.iter();
            heartbeat.candidates = offline.filter_map(|&it| self.candidate(view, it)).collect();
        }
        heartbeat.set_aside = self.passed_over.unlisted(&view.cluster);
        let elapsed = view.now() - self.reports.stats_taken_at;
        if elapsed >= STATS_PERIOD {
            self.reports.stats_taken_at = view.now();
            let changed = std::mem::take(&mut self.reports.changed).into_iter();
            heartbeat.replicas =
                changed.filter_map(|it| self.stats_of(view, it, elapsed)).collect();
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
            torn: reported_torn(view, replica),
            is_fsynced: replica.log.on_disk().end == replica.log.end(),
        })
    }

    fn stats_of(
        &mut self,
        view: &View,
        replica_id: ReplicaId,
        elapsed: Duration,
    ) -> Option<ReplicaReport> {
        let (hosted, traffic) = self.replicas.take_traffic(replica_id)?;
        let backfill = self.backfills.report(view, &hosted.replica, elapsed);
        let in_conflict = hosted.replica.follower().is_some_and(Follower::is_in_conflict);
        let passed_over_from = || {
            hosted.replica.log.passed_over_from(view.cluster.partition(hosted.replica.partition)?)
        };
        // A rate must be reported once more after it has fallen to zero.
        if traffic > 0 || backfill.is_some() || in_conflict {
            self.reports.changed(replica_id);
        }
        Some(ReplicaReport {
            partition: hosted.replica.partition,
            replica_id,
            bytes: hosted.bytes,
            bytes_per_second: (traffic as f64 / elapsed.as_secs_f64()) as u64,
            backfill,
            stale_sources: self.backfills.stale_sources(replica_id),
            gaps: most_pressing_gaps(view, &hosted.replica),
            torn: reported_torn(view, &hosted.replica),
            in_conflict,
            is_passed_over: in_conflict && passed_over_from().is_some(),
        })
    }
}

fn reported_torn(view: &View, replica: &LocalReplica) -> Torn {
    if !hides_torn_transactions(view, replica) {
        return Torn::default();
    }
    let found = replica.log.torn_transactions();
    Torn {
        is_unknown: found.is_none(),
        transactions: found.unwrap_or_default(),
        suspected: replica.log.suspected_transactions(),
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
