//! The mirror benchmark: how fast history is copied, how far the copy trails a live fleet, and how long
//! the promotion takes. Every event is then read back from the copy.

use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Args;
use hawser_harness::{Cluster, wait_until};
use kafka_protocol::messages::TopicName;
use serde::Serialize;

use crate::admin::{Admin, persist};
use crate::generator::{Generator, Pace, end_offset, read_back_from};
use crate::load::Load;
use crate::rig::{Rig, RigOptions, System};
use crate::table::{Table, number, publish};
use crate::traffic::{self, LONG_RETENTION, STOCK_REQUEST_TIMEOUT};
use crate::usage::Meter;
use crate::wire::Connection;

const BROKERS: u16 = 3;
const MOST_PARTITIONS_PER_TOPIC: u32 = 10_000;
const PROBED_PARTITIONS: u32 = 12;
/// Long enough that the mirror loses sight of its source.
const PAUSE: Duration = Duration::from_secs(1);
const PROBE_PAUSE: Duration = Duration::from_millis(50);

#[derive(Debug, Args)]
pub struct Mirror {
    #[arg(long, default_value_t = 400)]
    partitions: u32,
    /// The history at the source. Each of the two clusters holds it three times.
    #[arg(long, default_value_t = 4.0)]
    gigabytes: f64,
    /// Events a second once the history is copied.
    #[arg(long, default_value_t = 100_000.0)]
    rate: f64,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// Its systems are the sources.
    #[command(flatten)]
    rig: RigOptions,
}

#[derive(Debug, Serialize)]
struct Outcome {
    source: System,
    /// A consumer for each broker, all at once.
    consumer_megabytes_per_second: f64,
    /// From `mirror create` until `mirror status` has succeeded.
    history_megabytes_per_second: f64,
    /// From when a partition's end is seen at the source until the copy has committed as much.
    median_lag_ms: f64,
    worst_lag_ms: f64,
    /// Of the copy's cluster, under the live load.
    cores: f64,
    /// From `mirror resume` until both sides have been compared.
    comparison_seconds: f64,
    promotion_seconds: f64,
}

impl Mirror {
    pub fn run(&self, out: &Path) -> Result<()> {
        let trials = self.rig.systems.iter().map(|&system| self.trial(system));
        let outcomes: Vec<_> = trials.collect::<Result<_>>()?;
        let mut table = Table::new([
            "source",
            "consumer, MB/s",
            "history, MB/s",
            "lag, ms",
            "worst",
            "cores",
            "comparison, s",
            "promotion, s",
        ]);
        for it in &outcomes {
            let rates = [it.consumer_megabytes_per_second, it.history_megabytes_per_second];
            let figures = rates.into_iter().chain([it.median_lag_ms, it.worst_lag_ms]).map(number);
            let small = [it.cores, it.comparison_seconds, it.promotion_seconds]
                .map(|it| format!("{it:.2}"));
            table.push([it.source.to_string()].into_iter().chain(figures).chain(small));
        }
        publish(out, "mirror", &table, &outcomes)
    }

    fn trial(&self, source: System) -> Result<Outcome> {
        let (fleet, count) =
            (Load::fleet(BROKERS), self.partitions.div_ceil(MOST_PARTITIONS_PER_TOPIC));
        let (partitions, producers) = (self.partitions / count, fleet.producers / count);
        let partitions_per_producer = partitions.div_ceil(producers);
        let load =
            Load { partitions, producers, partitions_per_producer, ..fleet.with_stock_segments() };
        let dirs = (self.rig.scratch()?, self.rig.scratch()?);
        let old = Rig::start(source, &load, &self.rig, dirs.0.path())?;
        let topics = (0..count)
            .map(|_| traffic::generator(&old, &load, LONG_RETENTION, STOCK_REQUEST_TIMEOUT));
        let mut topics: Vec<_> = topics.collect::<Result<_>>()?;
        topics
            .iter_mut()
            .try_for_each(|it| traffic::fill(it, self.gigabytes / f64::from(count)))?;
        let new = Rig::start(System::Hawser, &load, &self.rig, dirs.1.path())?;
        let (copy, clusters) =
            (new.hawser().context("it is Hawser")?, [&old, &new].map(Rig::bootstrap));

        let (megabytes, reading) = timed(|| read_back(&topics, &clusters[0]))?;
        let catch_up = || command(copy, &["status", "old", "--wait=10m"]);
        let create = || command(copy, &["create", "old", "--from", &clusters[0]]);
        let ((), copying) = timed(|| create().and_then(|()| catch_up()))?;
        let meter = Meter::start(new.pids().into_iter().map(|(_, pid)| pid));
        let mut lags = self.lags(&mut topics, &clusters)?;
        let cores = meter.read().cluster_cores;
        command(copy, &["pause", "old"])?;
        thread::sleep(PAUSE);
        let resume = || command(copy, &["resume", "old"]).and_then(|()| catch_up());
        let ((), comparison_seconds) = timed(resume)?;
        let ((), promotion_seconds) = timed(|| command(copy, &["promote", "old", "--wait=15s"]))?;
        read_back(&topics, &clusters[1])?;
        lags.sort_by(f64::total_cmp);
        new.finish().and(old.finish())?;
        Ok(Outcome {
            source,
            consumer_megabytes_per_second: megabytes / reading,
            history_megabytes_per_second: megabytes / copying,
            median_lag_ms: lags[lags.len() / 2],
            worst_lag_ms: lags[lags.len() - 1],
            cores,
            comparison_seconds,
            promotion_seconds,
        })
    }

    fn lags(&self, topics: &mut [Generator], clusters: &[String; 2]) -> Result<Vec<f64>> {
        let plan = traffic::plan(Pace::PerSecond(self.rate / topics.len() as f64), self.seconds);
        let lasts = Duration::from_secs(self.seconds);
        let lags = thread::scope(|scope| {
            let runs = topics.iter_mut().map(|it| {
                scope.spawn(move || it.run(plan, |it| probe(clusters, &it.topic, lasts)))
            });
            let runs =
                Vec::from_iter(runs).into_iter().map(|it| it.join().expect("a generator panicked"));
            runs.map(|it| it.map(|(_, lags)| lags)).collect::<Result<Vec<_>>>()
        });
        Ok(lags?.concat())
    }
}

/// Takes the busiest partitions in turn. Returns their lags in milliseconds.
fn probe(clusters: &[String; 2], topic: &TopicName, lasts: Duration) -> Result<Vec<f64>> {
    let [old, new] = clusters.each_ref().map(|it| persist(|| Admin::new(it)?.layout(topic)));
    let (layouts, began, mut lags) = ([old?, new?], Instant::now(), Vec::new());
    let partitions = 0..PROBED_PARTITIONS.min(layouts[0].partitions.len() as u32);
    for partition in partitions.cycle().take_while(|_| began.elapsed() < lasts) {
        let [old, new] = layouts.each_ref().map(|it| {
            Connection::open(
                it.brokers[&it.partitions[partition as usize].leader_id],
                STOCK_REQUEST_TIMEOUT,
            )
        });
        let (end, mut new) = (end_offset(&mut old?, topic, partition)?, new?);
        let has_arrived = || end_offset(&mut new, topic, partition).is_ok_and(|it| it >= end);
        lags.push(1000.0 * timed(|| wait_until("the copy", has_arrived))?.1);
        thread::sleep(PROBE_PAUSE);
    }
    Ok(lags)
}

/// Checks every event in this cluster, and returns their megabytes.
fn read_back(topics: &[Generator], bootstrap: &str) -> Result<f64> {
    let admin = Admin::new(bootstrap)?;
    let bytes =
        topics.iter().map(|it| read_back_from(it.shared(), &admin.layout(&it.shared().topic)?));
    Ok(bytes.sum::<Result<u64>>()? as f64 / 1e6)
}

fn command(cluster: &Cluster, words: &[&str]) -> Result<()> {
    cluster.hawser(&[&["mirror", "--bootstrap", cluster.bootstrap()], words].concat()).map(drop)
}

fn timed<T>(act: impl FnOnce() -> Result<T>) -> Result<(T, f64)> {
    let began = Instant::now();
    act().map(|it| (it, began.elapsed().as_secs_f64()))
}
