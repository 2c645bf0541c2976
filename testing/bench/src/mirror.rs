//! The mirror benchmark: how fast history is copied, how far the copy trails a live fleet, and how long
//! the promotion takes. Every event is then read back from the copy.

use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Args;
use hawser_harness::{Cluster, wait_until};
use hawser_model::Timestamp;
use hawser_protocol::batch::Builder;
use hawser_protocol::kafka::client::produce_request;
use kafka_protocol::messages::TopicName;
use serde::Serialize;

use crate::admin::{Admin, persist};
use crate::generator::{Generator, Pace, end_offset, read_back_from};
use crate::load::Load;
use crate::rig::{Rig, RigOptions, System};
use crate::table::{Table, number, publish};
use crate::traffic::{self, LONG_RETENTION, STOCK_REQUEST_TIMEOUT};
use crate::usage::Meter;
use crate::wire::{Connection, ensure_success};

const BROKERS: u16 = 3;
/// Kafka refuses to create 10,000 at once.
const MOST_PARTITIONS_PER_TOPIC: u32 = 5000;
/// Kafka keeps a file open for each replica, so it is given as many brokers as that takes.
const MOST_REPLICAS_PER_KAFKA_BROKER: u32 = 15_000;
const PROBED_PARTITIONS: u32 = 12;
/// Long enough that the mirror loses sight of its source.
const PAUSE: Duration = Duration::from_secs(1);
const PROBE_PAUSE: Duration = Duration::from_millis(50);
const WRITE_PAUSE: Duration = Duration::from_millis(10);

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
    /// How often each source is copied, each time to a new cluster. A round takes about half a minute.
    #[arg(long, default_value_t = 1)]
    rounds: usize,
    /// Another build of `hawser`, which also copies the source in each round.
    #[arg(long, value_name = "BINARY")]
    against: Option<PathBuf>,
    /// Its systems are the sources.
    #[command(flatten)]
    rig: RigOptions,
}

#[derive(Debug, Serialize)]
struct Outcome {
    source: System,
    is_other_build: bool,
    /// A consumer for each broker, all at once.
    consumer_megabytes_per_second: f64,
    /// From `mirror create` until `mirror status` has succeeded.
    history_megabytes_per_second: f64,
    /// Of a client that writes to the copy's cluster meanwhile.
    write_p99_ms: f64,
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
        let sources = self.rig.systems.iter().map(|&system| self.rounds_from(system));
        let outcomes = Vec::from_iter(sources.collect::<Result<Vec<_>>>()?.into_iter().flatten());
        let mut table = Table::new([
            "source",
            "consumer, MB/s",
            "history, MB/s",
            "writes' p99, ms",
            "lag, ms",
            "worst",
            "cores",
            "comparison, s",
            "promotion, s",
        ]);
        for it in &outcomes {
            let rates = [it.consumer_megabytes_per_second, it.history_megabytes_per_second];
            let figures = rates
                .into_iter()
                .chain([it.write_p99_ms, it.median_lag_ms, it.worst_lag_ms])
                .map(number);
            let small = [it.cores, it.comparison_seconds, it.promotion_seconds]
                .map(|it| format!("{it:.2}"));
            let source =
                format!("{}{}", it.source, if it.is_other_build { ", other build" } else { "" });
            table.push([source].into_iter().chain(figures).chain(small));
        }
        publish(out, "mirror", &table, &outcomes)
    }

    fn rounds_from(&self, source: System) -> Result<Vec<Outcome>> {
        let (fleet, count) =
            (Load::fleet(BROKERS), self.partitions.div_ceil(MOST_PARTITIONS_PER_TOPIC));
        let (partitions, producers) = (self.partitions / count, fleet.producers / count);
        let partitions_per_producer = partitions.div_ceil(producers);
        let consumers = fleet.consumers.div_ceil(count);
        let load = Load {
            partitions,
            producers,
            consumers,
            partitions_per_producer,
            ..fleet.with_stock_segments()
        };
        let mut shape = load.clone();
        if matches!(source, System::Kafka | System::KafkaSynced) {
            let needed = (3 * self.partitions).div_ceil(MOST_REPLICAS_PER_KAFKA_BROKER);
            // With several disks it takes longer to create many partitions.
            (shape.brokers, shape.disks) = (BROKERS.max(needed.try_into()?), 1);
        }
        let dir = self.rig.scratch()?;
        let old = Rig::start(source, &shape, &self.rig, dir.path())?;
        eprintln!("{source}: writing {} GB to {} partitions", self.gigabytes, self.partitions);
        let topics = (0..count)
            .map(|_| traffic::generator(&old, &load, LONG_RETENTION, STOCK_REQUEST_TIMEOUT));
        let mut topics: Vec<_> = topics.collect::<Result<_>>()?;
        topics
            .iter_mut()
            .try_for_each(|it| traffic::fill(it, self.gigabytes / f64::from(count)))?;
        let builds =
            Vec::from_iter(self.against.iter().map(Some).chain([None])).repeat(self.rounds);
        let rounds = builds.into_iter().map(|binary| {
            let mut options = self.rig.clone();
            options.binary = binary.cloned();
            let outcome = self.round(&old, &mut topics, &load, &options)?;
            eprintln!("{}", serde_json::to_string(&outcome)?);
            Ok(outcome)
        });
        let outcomes = rounds.collect::<Result<_>>()?;
        old.finish().map(|()| outcomes)
    }

    fn round(
        &self,
        old: &Rig,
        topics: &mut [Generator],
        load: &Load,
        options: &RigOptions,
    ) -> Result<Outcome> {
        let dir = options.scratch()?;
        let new = Rig::start(System::Hawser, load, options, dir.path())?;
        let (copy, clusters) =
            (new.hawser().context("it is Hawser")?, [old, &new].map(Rig::bootstrap));

        let (megabytes, reading) = timed(|| read_back(topics, &clusters[0]))?;
        let catch_up = || command(copy, &["status", "old", "--wait=10m"]);
        let create = || command(copy, &["create", "old", "--from", &clusters[0]]);
        let (((), copying), write_p99_ms) =
            write_beside(&clusters[1], || timed(|| create().and_then(|()| catch_up())))?;
        let meter = Meter::start(new.pids().into_iter().map(|(_, pid)| pid));
        let mut lags = self.lags(topics, &clusters)?;
        let cores = meter.read().cluster_cores;
        command(copy, &["pause", "old"])?;
        thread::sleep(PAUSE);
        let resume = || command(copy, &["resume", "old"]).and_then(|()| catch_up());
        let ((), comparison_seconds) = timed(resume)?;
        let ((), promotion_seconds) = timed(|| command(copy, &["promote", "old", "--wait=15s"]))?;
        read_back(topics, &clusters[1])?;
        lags.sort_by(f64::total_cmp);
        new.finish()?;
        Ok(Outcome {
            source: old.system,
            is_other_build: options.binary.is_some(),
            consumer_megabytes_per_second: megabytes / reading,
            history_megabytes_per_second: megabytes / copying,
            write_p99_ms,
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

/// Writes one record after another while `act` runs. Also returns their 99th percentile, in milliseconds.
fn write_beside<T: Send>(
    bootstrap: &str,
    act: impl FnOnce() -> Result<T> + Send,
) -> Result<(T, f64)> {
    let admin = Admin::new(bootstrap)?;
    let topic = admin.create_topic("own", 1, &[])?;
    let layout = persist(|| admin.layout(&topic))?;
    let mut leader =
        Connection::open(layout.brokers[&layout.partitions[0].leader_id], STOCK_REQUEST_TIMEOUT)?;
    let batch = Builder::new().record(Timestamp::new(1), None, Some(b"own")).finish();
    let mut write = || {
        let answer = leader.call(&produce_request(&topic, [(0, &batch)]))?;
        ensure_success(answer.responses[0].partition_responses[0].error_code)
    };
    persist(&mut write)?;
    thread::scope(|scope| {
        let (acting, mut latencies) = (scope.spawn(act), Vec::new());
        while latencies.is_empty() || !acting.is_finished() {
            latencies.push(1000.0 * timed(&mut write).context("a write beside the copying")?.1);
            thread::sleep(WRITE_PAUSE);
        }
        latencies.sort_by(f64::total_cmp);
        Ok((acting.join().expect("a command panicked")?, latencies[latencies.len() * 99 / 100]))
    })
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
