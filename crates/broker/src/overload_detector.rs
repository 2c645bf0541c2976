//! Tells overload from failure, by what the brokers that share partitions say of their disks.
//!
//! # Invariant
//!
//! Giving up on a replica helps only if the others are doing better, and under overload it adds
//! work. So a disk is judged by a clock that slows as the disks of other brokers do. And it is
//! judged only by its own broker, which sees each sync: a leader excuses a follower for as long as
//! that broker says that it is working through a backlog. A broker that keeps up says nothing.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::{Instant, NodeId};
use hawser_protocol::peer::Message;
use hawser_protocol::peer::pull::BacklogReport;

use crate::Broker;
use crate::clock::Every;

/// A disk is always given as long as this many of its peers' syncs take.
const GROUP_COMMITS_PER_TIMEOUT: f64 = 6.0;
/// Among fast peers, a disk that finishes things less often than this is crawling.
const FINISHES_PER_TIMEOUT: f64 = 4.0;
/// Overload comes in waves, so the peers' slowness is remembered, with this half-life.
const HALF_LIFE: Duration = Duration::from_secs(1);

/// A shorter backlog is not worth telling of.
const MIN_REPORTED_BACKLOG: Duration = Duration::from_millis(100);
const REPORT_INTERVAL: Duration = Duration::from_millis(100);
const REPORT_VALID_FOR: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct OverloadDetector {
    /// The clock that disks are judged by.
    time: Instant,
    advanced_at: Instant,
    /// By how many times it runs slow.
    slowness: f64,
    /// How long each strained peer's syncs take, and when it said so.
    commit_times: BTreeMap<NodeId, (Duration, Instant)>,
    excused_at: BTreeMap<NodeId, Instant>,
    reporting: Every,
}

impl OverloadDetector {
    pub fn time(&self) -> Instant {
        self.time
    }

    /// How much of its time a disk is forgiven for each thing that it finishes. A crowded device
    /// serves its disks unevenly, so the slower they all are, the less a crawl counts.
    pub fn allowance(&self, timeout: Duration) -> Duration {
        timeout.mul_f64(self.slowness.max(1.0) / FINISHES_PER_TIMEOUT)
    }

    /// When a broker last gave a good reason for its replicas to be late.
    pub fn excused_at(&self, node: NodeId) -> Instant {
        self.excused_at.get(&node).copied().unwrap_or_default()
    }

    fn advance(&mut self, peers: &BTreeSet<NodeId>, timeout: Duration, now: Instant) -> Duration {
        self.commit_times.retain(|_, (_, at)| now - *at < REPORT_VALID_FOR);
        let commit_time_of = |peer| self.commit_times.get(peer).map_or(Duration::ZERO, |it| it.0);
        let mut commit_times: Vec<_> = peers.iter().map(commit_time_of).collect();
        commit_times.sort_unstable_by_key(|&commit_time| Reverse(commit_time));
        // One slow peer may be a second fault. Two, and a third of them, share a cause.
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
}

impl Broker {
    /// Returns by how much.
    pub(crate) fn advance_disk_clock(&mut self) -> Duration {
        let peers = if self.overload_detector.commit_times.is_empty() {
            BTreeSet::new()
        } else {
            self.peers()
        };
        self.overload_detector.advance(&peers, self.config.settings.disk_timeout, self.clock.now())
    }

    pub(crate) fn report_backlog(&mut self) {
        let now = self.clock.now();
        let backlog_report = self.disks.backlog_report(now);
        if backlog_report.backlog >= MIN_REPORTED_BACKLOG
            && self.overload_detector.reporting.is_due(REPORT_INTERVAL, now)
        {
            self.peers()
                .into_iter()
                .for_each(|peer| self.send(peer, Message::BacklogReport(backlog_report)));
            // A move between two disks here has a follower here.
            self.overload_detector.excused_at.insert(self.config.id, now);
        }
    }

    pub(crate) fn take_backlog_report(&mut self, from: NodeId, backlog_report: BacklogReport) {
        let now = self.clock.now();
        self.overload_detector.commit_times.insert(from, (backlog_report.group_commit_time, now));
        // A backlog does not explain why it has not even received what it was sent.
        if self.feeds.unanswered_for(from, now) < self.config.settings.replica_lag_time / 4 {
            self.overload_detector.excused_at.insert(from, now);
        }
    }

    fn peers(&self) -> BTreeSet<NodeId> {
        let linked = self.feeds.followers().chain(self.pulls.leaders());
        linked.filter(|&node| node != self.config.id && self.cluster.is_up(node)).collect()
    }
}
