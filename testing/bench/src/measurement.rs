//! The figures of one run at one rate.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::costs::{Costs, Samples};
use crate::generator::{Second, Tally};
use crate::unrest::Unrest;
use crate::usage::Usage;

pub const ACK_P99_LIMIT_MS: f64 = 100.0;
pub const READ_P99_LIMIT_MS: f64 = 1000.0;

/// A wait is infinite, and null in JSON, if too many events never got through.
#[derive(Clone, Debug, Serialize)]
pub struct Measurement {
    pub offered_per_second: f64,
    pub acknowledged_per_second: f64,
    pub requests_per_second: f64,
    pub megabytes_per_second: f64,
    pub ack_p50_ms: f64,
    pub ack_p99_ms: f64,
    pub ack_p999_ms: f64,
    /// The p99 of the worst broker's worst minute.
    pub worst_minute_ms: f64,
    pub read_p99_ms: f64,
    /// The medians of the last tenth of the run, which a growing queue or reader lag would raise.
    pub final_ack_p50_ms: f64,
    pub final_read_p50_ms: f64,
    pub worst_stall_ms: f64,
    pub generator_lag_p99_ms: f64,
    #[serde(flatten)]
    pub usage: Usage,
    #[serde(flatten)]
    pub unrest: Unrest,
    /// Known if each broker has a device of its own.
    pub costs: Option<Costs>,
    pub retries: BTreeMap<String, u64>,
    pub ack_p99_ms_by_second: Vec<f64>,
}

impl Measurement {
    pub const COLUMNS: [&str; 13] = [
        "offered/s",
        "acked/s",
        "req/s",
        "MB/s",
        "p50 ms",
        "p99",
        "p99.9",
        "read p99",
        "stall",
        "cores",
        "node MB",
        "gen cores",
        "gen lag",
    ];

    pub fn new(
        tally: &Tally,
        event_bytes: usize,
        mut usage: Usage,
        unrest: Unrest,
        samples: &Samples,
    ) -> Self {
        let whole = Second::sum(&tally.seconds);
        let per_second = |count: u64| count as f64 / tally.seconds.len() as f64;
        let end = Second::sum(&tally.seconds[tally.seconds.len() * 9 / 10..]);
        let costs = Costs::new(samples, per_second(tally.acknowledged), event_bytes);
        if let Some(costs) = &costs {
            usage.cluster_cores = costs.brokers.iter().map(|it| it.cores).sum();
            usage.node_memory_mb = costs.highest(|it| it.resident_mb);
        }
        Self {
            offered_per_second: per_second(whole.offered),
            acknowledged_per_second: per_second(tally.acknowledged),
            requests_per_second: per_second(tally.requests),
            megabytes_per_second: per_second(tally.acknowledged) * event_bytes as f64 / 1e6,
            ack_p50_ms: whole.ack_ms(0.5),
            ack_p99_ms: whole.ack_ms(0.99),
            ack_p999_ms: whole.ack_ms(0.999),
            worst_minute_ms: tally.worst_minute_ms(),
            read_p99_ms: whole.read_ms(0.99),
            final_ack_p50_ms: end.ack_ms(0.5),
            final_read_p50_ms: end.read_ms(0.5),
            worst_stall_ms: tally.worst_stall as f64 / 1e3,
            generator_lag_p99_ms: tally.lag.milliseconds(0.99, whole.offered),
            usage,
            unrest,
            costs,
            retries: tally.retries.clone(),
            ack_p99_ms_by_second: tally.seconds.iter().map(|it| it.ack_ms(0.99)).collect(),
        }
    }

    pub fn meets_limits(&self) -> bool {
        self.ack_p99_ms <= ACK_P99_LIMIT_MS
            && self.read_p99_ms <= READ_P99_LIMIT_MS
            && !self.costs.as_ref().is_some_and(Costs::is_backlog_growing)
    }

    /// In the order of [`Self::COLUMNS`].
    pub fn cells(&self) -> [String; 13] {
        [
            self.offered_per_second,
            self.acknowledged_per_second,
            self.requests_per_second,
            self.megabytes_per_second,
            self.ack_p50_ms,
            self.ack_p99_ms,
            self.ack_p999_ms,
            self.read_p99_ms,
            self.worst_stall_ms,
            self.usage.cluster_cores,
            self.usage.node_memory_mb,
            self.usage.generator_cores,
            self.generator_lag_p99_ms,
        ]
        .map(crate::table::number)
    }
}

impl fmt::Display for Measurement {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let [offered, acked, _, _, p50, p99, _, read, _, cores, _, own, _] = self.cells();
        write!(
            out,
            "{acked} of {offered}/s, p50 {p50}, p99 {p99}, read {read} ms, {cores}+{own} cores"
        )?;
        for (column, cell) in self.costs.iter().flat_map(|it| Costs::COLUMNS.iter().zip(it.cells()))
        {
            write!(out, ", {column} {cell}")?;
        }
        if let Unrest { new_epochs, shrunk } = self.unrest
            && new_epochs + shrunk > 0
        {
            write!(out, ", {new_epochs} new epochs, {shrunk} ISRs shrunk")?;
        }
        self.retries.iter().try_for_each(|(reason, count)| write!(out, ", {count} x {reason}"))
    }
}
