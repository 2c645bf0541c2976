//! The one rule for telling slow from dead: **a disk or a follower has failed once it is the stall
//! timeout behind with its work, on a clock that runs slow while other brokers' disks are slow too.**
//! This module keeps that clock.
//!
//! # Invariant
//!
//! A failover helps only if the other replicas are doing better, and otherwise adds work. So
//! slowness that a broker's peers share does not count. The length of a queue needs no such excuse,
//! because [admission](crate::admission) keeps queues shorter than the timeout. A broker whose
//! disks keep up sends no reports.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::{Instant, NodeId};
use hawser_protocol::peer::pull::BacklogReport;

use crate::clock::Every;

/// The timeout is always at least as long as this many of its peers' group commits.
const GROUP_COMMITS_PER_TIMEOUT: f64 = 6.0;
/// Overload comes in waves, so the peers' slowness decays with this half-life instead of at once.
const HALF_LIFE: Duration = Duration::from_secs(3);

/// A shorter group commit is not reported to peers.
const MIN_REPORTED_COMMIT_TIME: Duration = Duration::from_millis(100);
const REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// A peer that has sent no report for this long is taken to have no backlog.
const REPORT_VALID_FOR: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct OverloadDetector {
    time: Instant,
    advanced_at: Instant,
    /// The factor by which the clock runs slow.
    slowness: f64,
    /// For each peer with a backlog: how long its group commits take, and when it reported that.
    commit_times: BTreeMap<NodeId, (Duration, Instant)>,
    reporting: Every,
}

impl OverloadDetector {
    /// The time on the clock.
    pub fn time(&self) -> Instant {
        self.time
    }

    /// Advances the clock, and returns by how much.
    pub fn advance(
        &mut self,
        peers: impl FnOnce() -> BTreeSet<NodeId>,
        timeout: Duration,
        now: Instant,
    ) -> Duration {
        let peers = if self.commit_times.is_empty() { BTreeSet::new() } else { peers() };
        self.commit_times.retain(|_, (_, at)| now - *at < REPORT_VALID_FOR);
        let commit_time_of = |peer| self.commit_times.get(peer).map_or(Duration::ZERO, |it| it.0);
        let mut commit_times: Vec<_> = peers.iter().map(commit_time_of).collect();
        commit_times.sort_unstable_by_key(|&commit_time| Reverse(commit_time));
        // One slow peer may be an independent failure. If at least two are slow, and a third of all
        // the peers, they share a cause.
        let shared = commit_times.get((commit_times.len() / 3).max(1)).or(commit_times.last());
        let slowness =
            shared.map_or(0.0, |it| it.div_duration_f64(timeout) * GROUP_COMMITS_PER_TIMEOUT);
        let elapsed = now - std::mem::replace(&mut self.advanced_at, now);
        let remembered = self.slowness * 0.5f64.powf(elapsed.div_duration_f64(HALF_LIFE));
        self.slowness = slowness.max(remembered).max(1.0);
        let counted = elapsed.div_f64(self.slowness);
        self.time = self.time + counted;
        counted
    }

    /// Whether this broker's own backlog must be reported to its peers now.
    pub fn is_report_due(&mut self, report: BacklogReport, now: Instant) -> bool {
        report.group_commit_time >= MIN_REPORTED_COMMIT_TIME
            && self.reporting.is_due(REPORT_INTERVAL, now)
    }

    pub fn take_report(&mut self, from: NodeId, report: BacklogReport, now: Instant) {
        self.commit_times.insert(from, (report.group_commit_time, now));
    }
}
