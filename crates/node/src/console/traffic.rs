//! Adds up the brokers' pulses into one history of the cluster's traffic.
//!
//! # Invariant
//!
//! Each second of each broker is counted once, however often it is reported, and at the time that
//! this node's clock gives it. A broker that dies takes with it what it had not been asked for, and
//! those seconds are marked, lest they be taken for a fall in traffic.

use std::collections::{BTreeMap, BTreeSet};

use hawser_broker::WaitHistogram;
use hawser_model::{Map, NodeId, Timestamp};
use hawser_protocol::peer::status_query::{
    BrokerStats, ClusterEvent, DiskStats, Question, SecondStats,
};
use serde::Serialize;

use crate::status_query::RECORDED_SECONDS;

/// A second is shown when it is this old. By then every broker has noted it.
const SETTLING_MS: i64 = 1200;
/// A clock whose error seems to change by more than this has been set.
const CLOCK_JUMP_MS: i64 = 2000;

#[derive(Default)]
pub struct Traffic {
    sums: BTreeMap<i64, SecondStats>,
    sources: Map<NodeId, Source>,
}

struct Source {
    /// How far its clock is ahead of ours.
    ahead_ms: i64,
    /// By our clock.
    counted: BTreeSet<i64>,
}

#[derive(Debug, PartialEq, Serialize)]
pub struct Point {
    second: i64,
    records_in: u64,
    bytes_in: u64,
    bytes_out: u64,
    /// Of the waits for a commit. `None` if nothing was written.
    p50_micros: Option<u64>,
    p99_micros: Option<u64>,
    /// It lacks the share of a broker that has gone down since.
    is_partial: bool,
}

#[derive(Serialize)]
pub struct BrokerTraffic {
    latest: Option<Point>,
    connections: u64,
    disks: Vec<DiskStats>,
}

impl Traffic {
    /// Each broker is asked only for what has not been counted.
    pub fn questions(&self, brokers: Vec<NodeId>, now: Timestamp) -> Vec<(NodeId, Question)> {
        let question = |id| {
            let missing = now.get() / 1000
                - self.sources.get(&id).and_then(|it| it.counted.last()).unwrap_or(&0);
            (
                id,
                Question::BrokerStats {
                    seconds: (missing + 1).clamp(1, RECORDED_SECONDS.into()) as u32,
                },
            )
        };
        brokers.into_iter().map(question).collect()
    }

    pub fn add(&mut self, broker: NodeId, stats: BrokerStats, now: Timestamp) -> BrokerTraffic {
        let ahead_ms = stats.now.get() - now.get();
        let source =
            self.sources.entry(broker).or_insert(Source { ahead_ms, counted: BTreeSet::new() });
        if (ahead_ms - source.ahead_ms).abs() > CLOCK_JUMP_MS {
            source.ahead_ms = ahead_ms;
        }
        for second in &stats.seconds {
            let end = second.end - source.ahead_ms / 1000;
            if source.counted.insert(end) {
                add_to(
                    self.sums.entry(end).or_insert(SecondStats { end, ..SecondStats::default() }),
                    second,
                );
            }
        }
        let latest = stats.seconds.last().map(Point::of);
        BrokerTraffic { latest, connections: stats.connections, disks: stats.disks }
    }

    pub fn history(&mut self, now: Timestamp, events: &[ClusterEvent]) -> Vec<Point> {
        let settled = (now.get() - SETTLING_MS + 1000) / 1000;
        let oldest = settled - i64::from(RECORDED_SECONDS);
        self.sums = self.sums.split_off(&oldest);
        self.sources.values_mut().for_each(|it| it.counted = it.counted.split_off(&oldest));
        let departures = events.iter().filter(|entry| entry.is_departure);
        let departures: Vec<_> = departures
            .flat_map(|entry| entry.brokers.iter().map(|id| (id, entry.at.get() / 1000 + 1)))
            .collect();
        let point = |(&end, sum)| {
            let is_counted = |id| self.sources.get(id).is_some_and(|it| it.counted.contains(&end));
            let is_partial = departures.iter().any(|&(id, last)| end <= last && !is_counted(id));
            Point { is_partial, ..Point::of(sum) }
        };
        self.sums.range(..=settled).map(point).collect()
    }
}

pub fn add_to(sum: &mut SecondStats, part: &SecondStats) {
    sum.records_in += part.records_in;
    sum.bytes_in += part.bytes_in;
    sum.bytes_out += part.bytes_out;
    sum.commit_waits.resize(sum.commit_waits.len().max(part.commit_waits.len()), 0);
    sum.commit_waits.iter_mut().zip(&part.commit_waits).for_each(|(sum, part)| *sum += part);
    sum.stages.resize(sum.stages.len().max(part.stages.len()), (0, 0));
    for (sum, part) in sum.stages.iter_mut().zip(&part.stages) {
        *sum = (sum.0 + part.0, sum.1 + part.1);
    }
    sum.stall_micros += part.stall_micros;
}

impl Point {
    pub fn of(second: &SecondStats) -> Self {
        let &SecondStats { end, records_in, bytes_in, bytes_out, ref commit_waits, .. } = second;
        let [p50_micros, p99_micros] = [0.5, 0.99].map(|share| quantile(commit_waits, share));
        Self {
            second: end,
            records_in,
            bytes_in,
            bytes_out,
            p50_micros,
            p99_micros,
            is_partial: false,
        }
    }
}

/// As Prometheus estimates it: the waits in a bucket are taken to be evenly spread.
fn quantile(counts: &[u32], share: f64) -> Option<u64> {
    let mut rank = share * counts.iter().map(|&count| f64::from(count)).sum::<f64>();
    let mut lower = 0.0;
    for ((upper, _), &count) in WaitHistogram::default().buckets().zip(counts) {
        let (upper, count) = (upper.map_or(lower, |it| it.as_micros() as f64), f64::from(count));
        if count > 0.0 && rank <= count {
            return Some((lower + (upper - lower) * rank / count).round() as u64);
        }
        (rank, lower) = (rank - count, upper);
    }
    None
}

#[cfg(test)]
mod tests {
    use std::ops::RangeInclusive;

    use super::*;

    fn stats(now_ms: i64, seconds: RangeInclusive<i64>) -> BrokerStats {
        let seconds =
            seconds.map(|end| SecondStats { end, records_in: 10, ..SecondStats::default() });
        let now = Timestamp::new(now_ms);
        BrokerStats { now, seconds: seconds.collect(), connections: 0, disks: Vec::new() }
    }

    #[test]
    fn seconds_that_come_twice_or_by_a_wrong_clock_are_counted_once_and_in_place() {
        let (mut traffic, now) = (Traffic::default(), Timestamp::new(1_002_500));
        traffic.add(NodeId::new(1), stats(1_002_500, 1000..=1001), now);
        traffic.add(NodeId::new(1), stats(1_002_500, 1001..=1002), now);
        traffic.add(NodeId::new(2), stats(1_062_500, 1060..=1062), now);

        let history = traffic.history(now, &[]);
        let counted: Vec<_> = history.iter().map(|it| (it.second, it.records_in)).collect();
        assert_eq!(counted, [(1000, 20), (1001, 20), (1002, 20)]);
    }

    #[test]
    fn the_seconds_that_a_dead_broker_never_reported_are_marked() {
        let (mut traffic, now) = (Traffic::default(), Timestamp::new(1_003_500));
        traffic.add(NodeId::new(1), stats(1_003_500, 1000..=1003), now);
        traffic.add(NodeId::new(2), stats(1_003_500, 1000..=1000), now);
        let (at, brokers) = (Timestamp::new(1_001_700), vec![NodeId::new(2)]);
        let death = ClusterEvent { at, brokers, is_departure: true, ..ClusterEvent::default() };

        let marks: Vec<_> = traffic.history(now, &[death]).iter().map(|it| it.is_partial).collect();
        assert_eq!(marks, [false, true, true, false]);
    }

    #[test]
    fn a_quantile_lies_within_its_bucket() {
        assert_eq!(quantile(&[0, 0, 98, 2], 0.5), Some(755));
        assert_eq!(quantile(&[0, 0, 98, 2], 0.99), Some(1750));
        assert_eq!(quantile(&[0, 0], 0.5), None);
    }
}
