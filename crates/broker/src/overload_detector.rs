//! The one rule for telling slow from dead: **a disk or a follower has failed once it is the stall
//! timeout behind, on a clock that runs slow while other brokers' disks or links are slow too.** It
//! can fall that far behind at once, or by [being late again and again](debts).
//! This module keeps that clock, once for followers and once for disks. A follower is seen to make
//! only whole group commits, but a disk each step of one, so a disk needs less of an excuse.
//!
//! # Invariant
//!
//! A failover helps only if the other replicas are doing better, and otherwise adds work. So
//! slowness that a broker's peers share does not count. The length of a queue needs no such excuse,
//! because [admission](crate::admission) keeps queues shorter than the timeout. A broker whose
//! disks keep up sends no reports.

mod background;
mod debts;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::{Instant, NodeId};
use hawser_protocol::peer::admin::Place;
use hawser_protocol::peer::control::DebtReport;
use hawser_protocol::peer::pull::BacklogReport;
use hawser_replication::Laps;

use crate::clock::Every;
use debts::Debts;

/// The timeout is always at least as long as this many of its peers' group commits, or for a disk,
/// of the steps in those.
const WORK_PER_TIMEOUT: f64 = 6.0;
/// Disks that share a cause of slowness differ by chance. So the followers' timeout also covers half
/// as many of the slowest peer's group commits, but grows by at most this factor for that.
const MOST_BAD_LUCK: u32 = 3;
/// Overload comes in waves, so the peers' slowness decays with this half-life instead of at once.
const HALF_LIFE: Duration = Duration::from_secs(3);

/// A shorter group commit is not reported to peers, and a shorter round trip is not noted.
const MIN_REPORTED_COMMIT_TIME: Duration = Duration::from_millis(100);
const REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// A peer that has sent no report for this long is taken to have no backlog.
const REPORT_VALID_FOR: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct OverloadDetector {
    time: Instant,
    advanced_at: Instant,
    for_followers: Slowness,
    for_disks: Slowness,
    /// For each peer with a backlog: its last report, and when that came.
    reports: BTreeMap<NodeId, (BacklogReport, Instant)>,
    reporting: Every,
    /// The peers whose links are slow just now, until the clocks next advance.
    round_trips: BTreeMap<NodeId, Duration>,
    debts: Debts,
}

/// The factor by which a clock runs slow.
#[derive(Default)]
struct Slowness(f64);

impl Slowness {
    /// How much of `elapsed` counts, given how long a piece of work may take.
    fn count(&mut self, work_time: Duration, timeout: Duration, elapsed: Duration) -> Duration {
        let slowness = work_time.div_duration_f64(timeout) * WORK_PER_TIMEOUT;
        let remembered = self.0 * 0.5f64.powf(elapsed.div_duration_f64(HALF_LIFE));
        self.0 = slowness.max(remembered).max(1.0);
        elapsed.div_f64(self.0)
    }
}

/// The slowness that the peers share, and that of the slowest.
fn shared_and_longest(mut times: Vec<Duration>) -> (Duration, Duration) {
    times.sort_unstable_by_key(|&time| Reverse(time));
    // One slow peer may be an independent failure. If at least two are slow, and a third of all
    // the peers, they share a cause.
    let shared = times.get((times.len() / 3).max(1)).or(times.last());
    shared.map_or_else(Default::default, |&shared| (shared, times[0]))
}

/// The time that hung disks report grows without end, so they would excuse each other. While a third
/// of the peers keep up, a failover does help, and no step that outlasts the timeout is an excuse.
fn excused_step_time(times: Vec<Duration>, timeout: Duration) -> Duration {
    let some_keep_up = times.iter().filter(|it| it.is_zero()).count() * 3 >= times.len();
    let (shared, _) = shared_and_longest(times);
    if some_keep_up { shared.min(timeout) } else { shared }
}

impl OverloadDetector {
    /// The time on the followers' clock.
    pub fn time(&self) -> Instant {
        self.time
    }

    /// Advances the clocks, and returns by how much the disks' clock has.
    pub fn advance(
        &mut self,
        peers: impl FnOnce() -> BTreeSet<NodeId>,
        is_slow: impl Fn(Place) -> bool,
        timeout: Duration,
        now: Instant,
    ) -> Duration {
        let round_trips = std::mem::take(&mut self.round_trips);
        let all_keep_up = self.reports.is_empty() && round_trips.is_empty();
        let peers = if all_keep_up { BTreeSet::new() } else { peers() };
        self.reports.retain(|_, (_, at)| now - *at < REPORT_VALID_FOR);
        let times = |peer| {
            let report = self.reports.get(peer).map(|it| it.0).unwrap_or_default();
            let (commit, link) = (report.group_commit_time, round_trips.get(peer));
            (link.map_or(commit, |&it| it.max(commit)), report.step_time.unwrap_or(commit))
        };
        let (commit_times, step_times) = peers.iter().map(times).unzip();
        let elapsed = now - std::mem::replace(&mut self.advanced_at, now);
        self.debts.decay(elapsed, timeout, is_slow);
        let (shared, longest) = shared_and_longest(commit_times);
        let commit_time = (longest / 2).clamp(shared, shared * MOST_BAD_LUCK);
        self.time = self.time + self.for_followers.count(commit_time, timeout, elapsed);
        self.for_disks.count(excused_step_time(step_times, timeout), timeout, elapsed)
    }

    /// Whether this broker's own backlog must be reported to its peers now.
    pub fn is_report_due(&mut self, report: BacklogReport, now: Instant) -> bool {
        report.group_commit_time >= MIN_REPORTED_COMMIT_TIME
            && self.reporting.is_due(REPORT_INTERVAL, now)
    }

    pub fn take_report(&mut self, from: NodeId, report: BacklogReport, now: Instant) {
        self.reports.insert(from, (report, now));
    }

    /// A slow link counts like a slow group commit on the peer at its other end.
    pub fn take_round_trip(&mut self, peer: NodeId, time: Duration) {
        if time >= MIN_REPORTED_COMMIT_TIME {
            let longest = self.round_trips.entry(peer).or_default();
            *longest = time.max(*longest);
        }
    }

    pub fn take_laps(&mut self, laps: &mut Laps, timeout: Duration, now: Instant) {
        laps.longest_on_peers
            .take()
            .into_iter()
            .for_each(|it| self.debts.background.note_usual(it, now));
        laps.trials.drain(..).for_each(|it| self.debts.add_trial(it));
        for lap in laps.late.drain(..) {
            self.debts.add(lap, self.for_followers.0.max(1.0), timeout, now);
        }
    }

    /// The controller compares these with other brokers' reports, and gives the verdict.
    pub fn debts(&self, timeout: Duration) -> Vec<DebtReport> {
        self.debts.reports(timeout)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::TICK;

    #[test]
    fn a_follower_is_given_three_commits_that_take_no_longer_than_its_leaders() {
        let (mut detector, start) = (OverloadDetector::default(), Instant::default());
        let (peers, timeout) = ([2, 3].map(NodeId::new), Duration::from_secs(1));
        let [slow, slower] = [400, 1600].map(|ms| BacklogReport {
            group_commit_time: Duration::from_millis(ms),
            step_time: None,
        });

        for now in (1..48).map(|reports| start + REPORT_INTERVAL * reports) {
            assert!(detector.is_report_due(slower, now));
            detector.take_report(peers[0], slow, now);
            detector.take_report(peers[1], slower, now);
            detector.advance(|| peers.into(), |_| false, timeout, now);
        }

        assert!(detector.time() - start < timeout, "the follower's time is up");
    }

    #[test]
    fn reservations_on_its_peers_disks_are_no_excuse_for_a_disk_that_finishes_nothing() {
        let (mut detector, start) = (OverloadDetector::default(), Instant::default());
        let peers = [2, 3].map(NodeId::new);
        let report = BacklogReport { group_commit_time: 12 * TICK, step_time: Some(4 * TICK) };
        peers.into_iter().for_each(|peer| detector.take_report(peer, report, start));

        let for_disks = detector.advance(|| peers.into(), |_| false, 24 * TICK, start + 3 * TICK);

        let for_followers = detector.time() - start;
        assert!(for_disks > TICK * 29 / 10 && for_followers < TICK * 11 / 10);
    }
}
