//! Tells overload from failure, using the backlog reports of the brokers that share partitions with
//! this one.
//!
//! # Invariant
//!
//! Removing a replica from the ISR helps only if the other replicas are doing better, and under
//! overload it adds work. So disk timeouts are measured on a clock that slows down when other
//! brokers' disks do.
//!
//! Only a disk's own broker, which sees each fsync, decides that the disk has stalled. A leader
//! keeps a lagging follower in the ISR for as long as the follower's broker reports that it is
//! working through a backlog. A broker that has no backlog sends no reports.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::{Instant, NodeId};
use hawser_protocol::peer::pull::BacklogReport;

use crate::clock::Every;

/// A disk's timeout is always at least as long as this many of its peers' group commits.
const GROUP_COMMITS_PER_TIMEOUT: f64 = 6.0;
/// While its peers are fast, a disk that completes work less often than this builds up debt.
const FINISHES_PER_TIMEOUT: f64 = 4.0;
/// Overload comes in waves, so the peers' slowness decays with this half-life instead of at once.
const HALF_LIFE: Duration = Duration::from_secs(1);

/// A shorter backlog is not reported to peers.
const MIN_REPORTED_BACKLOG: Duration = Duration::from_millis(100);
const REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// A peer that has sent no report for this long is taken to have no backlog.
const REPORT_VALID_FOR: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct OverloadDetector {
    advanced_at: Instant,
    /// The factor by which the clock of the disk timeouts runs slow.
    slowness: f64,
    /// For each peer with a backlog: how long its group commits take, and when it reported that.
    commit_times: BTreeMap<NodeId, (Duration, Instant)>,
    excused_at: BTreeMap<NodeId, Instant>,
    reporting: Every,
}

impl OverloadDetector {
    /// How much of its debt a disk pays off for each piece of work that it completes. An overloaded
    /// device that several disks share serves them unevenly, so the allowance grows with the peers'
    /// slowness.
    pub fn allowance(&self, timeout: Duration) -> Duration {
        timeout.mul_f64(self.slowness.max(1.0) / FINISHES_PER_TIMEOUT)
    }

    /// When a broker last reported a backlog that explains why its followers lag.
    pub fn excused_at(&self, node: NodeId) -> Instant {
        self.excused_at.get(&node).copied().unwrap_or_default()
    }

    /// Advances the clock on which disk timeouts are measured, and returns by how much.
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
        elapsed.div_f64(self.slowness)
    }

    /// Whether this broker's own backlog must be reported to its peers now.
    pub fn is_report_due(&mut self, own: NodeId, report: BacklogReport, now: Instant) -> bool {
        let is_due =
            report.backlog >= MIN_REPORTED_BACKLOG && self.reporting.is_due(REPORT_INTERVAL, now);
        if is_due {
            // In a move between two disks of this broker, the follower is on this broker too.
            self.excused_at.insert(own, now);
        }
        is_due
    }

    /// A disk backlog excuses a broker only if it `is_receiving` what it is sent.
    pub fn take_report(
        &mut self,
        from: NodeId,
        report: BacklogReport,
        is_receiving: bool,
        now: Instant,
    ) {
        self.commit_times.insert(from, (report.group_commit_time, now));
        if is_receiving {
            self.excused_at.insert(from, now);
        }
    }
}
