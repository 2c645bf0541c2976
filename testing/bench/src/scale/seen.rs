//! What a part saw of one order.
//!
//! # Invariant
//!
//! Parts hand over whole histograms, so a quantile of their sum is that of all the events.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::counters::{Counters, Rates};
use super::order::Order;
use super::overseer::Course;
use crate::generator::{LongWaits, Second, Straggler, Tally};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Seen {
    pub name: String,
    parts: u32,
    pub seconds: Vec<Second>,
    acknowledged: u64,
    requests: u64,
    pub long_waits: LongWaits,
    /// These four are the worst of any part.
    slowest: Straggler,
    stall_ms: f64,
    generator_lag_p99_ms: f64,
    late_s: f64,
    retries: BTreeMap<String, u64>,
    course: Course,
    counters: Counters,
}

/// Waits are for the acknowledgement unless they say otherwise.
#[derive(Debug, Serialize, Deserialize)]
pub struct Figures {
    pub name: String,
    /// That finished, with every event checked.
    pub parts: u32,
    pub seconds: usize,
    pub acknowledged_per_second: f64,
    pub requests_per_second: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    /// The p99 of the median second, which the first seconds of a fault do not raise.
    #[serde(default)]
    pub usual_p99_ms: f64,
    pub longest_ms: f64,
    #[serde(default)]
    pub slowest: Straggler,
    /// Of the partitions that had no replica on a victim.
    pub untouched_p99_ms: f64,
    pub read_p99_ms: f64,
    pub stall_ms: f64,
    pub generator_lag_p99_ms: f64,
    /// How long after its appointed time the last part began.
    pub late_s: f64,
    pub retries: BTreeMap<String, u64>,
    pub moves: u32,
    /// For how long some partition lacked an in-sync replica.
    pub short_s: f64,
    /// How many brokers took over from the victims, and the most partitions that one took.
    pub successors: (usize, u32),
    pub brokers: Rates,
    pub controllers: Rates,
}

impl Seen {
    pub fn new(
        order: &Order,
        tally: Tally,
        late: Duration,
        course: Course,
        counters: Counters,
    ) -> Self {
        Self {
            name: order.name.clone(),
            parts: 1,
            acknowledged: tally.acknowledged,
            requests: tally.requests,
            stall_ms: tally.worst_stall as f64 / 1e3,
            generator_lag_p99_ms: tally.lag.recorded_milliseconds(0.99),
            late_s: late.as_secs_f64(),
            slowest: tally.slowest,
            long_waits: tally.long_waits,
            seconds: tally.seconds,
            retries: tally.retries,
            course,
            counters,
        }
    }

    pub fn merge(mut self, other: Self) -> Self {
        self.name = other.name;
        self.parts += other.parts;
        self.seconds.resize_with(other.seconds.len(), Second::default);
        self.seconds.iter_mut().zip(&other.seconds).for_each(|(ours, theirs)| ours.add(theirs));
        self.acknowledged += other.acknowledged;
        self.requests += other.requests;
        self.slowest = self.slowest.slower(other.slowest);
        self.long_waits.extend(other.long_waits.stories());
        self.stall_ms = self.stall_ms.max(other.stall_ms);
        self.generator_lag_p99_ms = self.generator_lag_p99_ms.max(other.generator_lag_p99_ms);
        self.late_s = self.late_s.max(other.late_s);
        for (reason, count) in other.retries {
            *self.retries.entry(reason).or_default() += count;
        }
        self.course.add(other.course);
        self.counters.add(other.counters);
        self
    }

    pub fn figures(&self) -> Figures {
        let (whole, seconds) = (Second::sum(&self.seconds), self.seconds.len());
        let Course { moves, short_s, ref successors } = self.course;
        Figures {
            name: self.name.clone(),
            parts: self.parts,
            seconds,
            acknowledged_per_second: self.acknowledged as f64 / seconds as f64,
            requests_per_second: self.requests as f64 / seconds as f64,
            p50_ms: whole.ack_ms(0.5),
            p99_ms: whole.ack_ms(0.99),
            usual_p99_ms: Second::median_p99_ms(&self.seconds),
            p999_ms: whole.ack_ms(0.999),
            longest_ms: whole.ack_ms(1.0),
            slowest: self.slowest.clone(),
            untouched_p99_ms: whole.untouched_ack.recorded_milliseconds(0.99),
            read_p99_ms: whole.read_ms(0.99),
            stall_ms: self.stall_ms,
            generator_lag_p99_ms: self.generator_lag_p99_ms,
            late_s: self.late_s,
            retries: self.retries.clone(),
            moves,
            short_s: short_s.map_or(0.0, |(first, last)| last - first),
            successors: (successors.len(), successors.values().copied().max().unwrap_or(0)),
            brokers: self.counters.brokers,
            controllers: self.counters.controllers,
        }
    }
}
