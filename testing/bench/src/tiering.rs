//! The tiered storage benchmark: what uploading costs the fleet, how soon a replica with a long history
//! moves, and how fast that history is replayed. The store is MinIO, whose CPU is not counted.

use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Args;
use futures::{StreamExt, TryStreamExt, stream};
use hawser_harness::{ObjectStore, StoreFault, wait_for};
use object_store::aws::AmazonS3Builder;
use object_store::{ObjectStore as _, ObjectStoreExt};

use crate::generator::{Generator, Pace, Second, Shared, read_back, read_back_from, replay};
use crate::load::Load;
use crate::rig::{Rig, RigOptions, System};
use crate::table::{Table, publish};
use crate::traffic::{self, LONG_RETENTION, SHORT_RETENTION, STOCK_REQUEST_TIMEOUT};

const BROKERS: u16 = 4;
const MOVES: u32 = 3;
const ADDED_DELAY: Duration = Duration::from_millis(50);
const PATIENCE: Duration = Duration::from_secs(600);
/// The store by itself is read with this many requests at once, of a mebibyte each.
const REQUESTS_AT_ONCE: usize = 64;

#[derive(Debug, Args)]
pub struct Tiering {
    /// Events a second of the fleet load.
    #[arg(long, default_value_t = 40_000.0)]
    rate: f64,
    /// The sizes of the histories. MinIO keeps them under TMPDIR.
    #[arg(long, value_delimiter = ',', default_value = "1,20")]
    gigabytes: Vec<f64>,
    /// How many partitions a history has. One is replayed 4 MiB at a time, and several with a stock
    /// consumer's 1 MiB for each, from all their leaders at once.
    #[arg(long, default_value_t = 1)]
    partitions: u32,
    #[arg(long, default_value_t = 15)]
    seconds: u64,
    #[arg(long, default_value_t = 3)]
    turns: u32,
    #[command(flatten)]
    rig: RigOptions,
}

/// Each figure's name, and its value in each turn.
#[derive(Default)]
struct Figures(Vec<(String, Vec<f64>)>);

impl Figures {
    fn add(&mut self, name: String, value: f64) {
        eprintln!("{name}: {value:.2}");
        match self.0.iter_mut().find(|(known, _)| *known == name) {
            Some((_, values)) => values.push(value),
            None => self.0.push((name, vec![value])),
        }
    }
}

impl Tiering {
    pub fn run(&self, out: &Path) -> Result<()> {
        let mut figures = Figures::default();
        for is_tiered in (0..self.turns).flat_map(|_| [false, true]) {
            self.on_a_cluster(|rig, _| self.upload(rig, is_tiered, &mut figures))?;
        }
        for &gigabytes in self.gigabytes.iter().filter(|&&it| it > 0.0) {
            self.on_a_cluster(|rig, store| self.history(rig, store, gigabytes, &mut figures))?;
        }
        let mut table = Table::new(["figure", "in each turn"]);
        for (name, values) in &figures.0 {
            table.push([
                name.clone(),
                Vec::from_iter(values.iter().map(|it| format!("{it:.2}"))).join(" "),
            ]);
        }
        publish(out, "tiering", &table, &figures.0)
    }

    fn on_a_cluster(&self, trial: impl FnOnce(&Rig, &ObjectStore) -> Result<()>) -> Result<()> {
        let (store, dir, mut options) =
            (ObjectStore::start()?, self.rig.scratch()?, self.rig.clone());
        options.set("tiering.url", &store.url());
        options.set("controller.auto_balance", "false");
        options.environment.extend(store.environment());
        let rig = Rig::start(System::Hawser, &Load::fleet(BROKERS), &options, dir.path())?;
        trial(&rig, &store)?;
        rig.finish()
    }

    /// Either way, the disks keep the records equally long.
    fn upload(&self, rig: &Rig, is_tiered: bool, figures: &mut Figures) -> Result<()> {
        let mut fleet =
            traffic::generator(rig, &Load::fleet(BROKERS), SHORT_RETENTION, STOCK_REQUEST_TIMEOUT)?;
        if is_tiered {
            tier(rig, &fleet, SHORT_RETENTION)?;
        }
        let mut plan = traffic::plan(Pace::PerSecond(self.rate), self.seconds);
        plan.lead_in = rig.warm_up;
        let (fleet, _) = traffic::measure(rig, &mut fleet, plan, |_| Ok(()))?;
        let kind = if is_tiered { "tiered" } else { "untiered" };
        figures.add(format!("{kind} fleet, cores"), fleet.usage.cluster_cores);
        figures.add(format!("{kind} fleet, p99 ms"), fleet.ack_p99_ms);
        Ok(())
    }

    fn history(
        &self,
        rig: &Rig,
        store: &ObjectStore,
        gigabytes: f64,
        figures: &mut Figures,
    ) -> Result<()> {
        let mut add = |name: &str, value| figures.add(format!("{gigabytes} GB{name}"), value);
        let load = Load::fleet(BROKERS);
        let one = Load {
            partitions: self.partitions,
            producers: self.partitions,
            segment_bytes: Some(64 << 20),
            ..load.clone()
        };
        let mut archive = traffic::generator(rig, &one, LONG_RETENTION, STOCK_REQUEST_TIMEOUT)?;
        let lasts = Duration::from_secs(self.seconds.div_ceil(3));
        traffic::fill(&mut archive, gigabytes.min(1.0))?;
        add(", replay before tiering, MB/s", replay_rate(archive.shared(), lasts)?);
        let began = Instant::now();
        tier(rig, &archive, Duration::from_secs(2))?;
        let is_uploaded = || {
            let [pending, done] =
                ["pending", "uploaded"].map(|it| metric(rig, &format!("hawser_tier_{it}_bytes")));
            (pending == 0.0 && done > 0.0).then_some(())
        };
        traffic::fill(&mut archive, gigabytes)?;
        wait_for("the uploads", PATIENCE, is_uploaded)?;
        add(
            ", upload, MB/s",
            metric(rig, "hawser_tier_uploaded_bytes") / 1e6 / began.elapsed().as_secs_f64(),
        );
        for _ in 0..MOVES {
            add(", move, s", move_once(&archive)?);
        }

        let mut fleet = traffic::generator(rig, &load, SHORT_RETENTION, STOCK_REQUEST_TIMEOUT)?;
        traffic::warm_up(rig, &mut fleet, Pace::PerSecond(self.rate))?;
        for delay in [Duration::ZERO, ADDED_DELAY] {
            let mut add =
                |name: &str, value| add(&format!(" +{} ms, {name}", delay.as_millis()), value);
            store.set_fault(Some(StoreFault::Slow(delay)));
            add("store, MB/s", tokio::runtime::Runtime::new()?.block_on(rate_of(store, lasts))?);
            let (plan, mut rate) =
                (traffic::plan(Pace::PerSecond(self.rate), 2 * lasts.as_secs()), 0.0);
            let (whole, tally) = traffic::measure(rig, &mut fleet, plan, |_| {
                thread::sleep(lasts);
                rate = replay_rate(archive.shared(), lasts)?;
                Ok(())
            })?;
            let (before, during) = tally.seconds.split_at(lasts.as_secs() as usize);
            add("replay, MB/s", rate);
            add("p99 before", Second::sum(before).ack_ms(0.99));
            add("p99 during", Second::sum(during).ack_ms(0.99));
            add("node MB", whole.usage.node_memory_mb);
        }
        store.set_fault(None);
        read_back(archive.shared(), 0).map(drop)
    }
}

/// The megabytes a second that one consumer reads.
fn replay_rate(history: &Shared, lasts: Duration) -> Result<f64> {
    let (layout, began, mut bytes) = (history.admin.layout(&history.topic)?, Instant::now(), 0);
    while began.elapsed() < lasts {
        bytes += match history.load.partitions {
            1 => replay(history, lasts),
            _ => read_back_from(history, &layout)?,
        };
    }
    Ok(bytes as f64 / 1e6 / began.elapsed().as_secs_f64())
}

fn tier(rig: &Rig, generator: &Generator, local_retention: Duration) -> Result<()> {
    let (topic, bootstrap) = (generator.shared().topic.as_str(), rig.bootstrap());
    let (total, local) = (LONG_RETENTION.as_millis(), local_retention.as_millis());
    let words = format!(
        "topic settings {topic} -b {bootstrap} --set remote.storage.enable=true \
         --set retention.ms={total} --set local.retention.ms={local}"
    );
    rig.hawser().context("it is Hawser")?.hawser(&Vec::from_iter(words.split(' '))).map(drop)
}

fn metric(rig: &Rig, name: &str) -> f64 {
    let brokers = rig.hawser().into_iter().flat_map(|it| it.brokers());
    brokers.map(|it| it.metrics().ok().and_then(|it| it.sum(name)).unwrap_or(f64::NAN)).sum()
}

/// Moves the first replica to the broker that has none, and returns the seconds that it took.
fn move_once(archive: &Generator) -> Result<f64> {
    let (admin, topic) = (&archive.shared().admin, &archive.shared().topic);
    let mut brokers = admin.layout(topic)?.partitions.remove(0).replica_nodes;
    let spare = admin.brokers()?.into_iter().find(|it| !brokers.contains(it));
    brokers[0] = spare.context("every broker has a replica")?;
    let began = Instant::now();
    admin.reassign(topic, &[(0, brokers.clone())])?;
    let has_moved =
        || admin.layout(topic).is_ok_and(|it| it.partitions[0].replica_nodes == brokers);
    wait_for("the move", PATIENCE, || (0..BROKERS).all(|_| has_moved()).then_some(()))?;
    let seconds = began.elapsed().as_secs_f64();
    archive.shared().refresh_routes();
    Ok(seconds)
}

/// The megabytes a second that the store delivers to a plain client.
async fn rate_of(store: &ObjectStore, lasts: Duration) -> Result<f64> {
    let mut builder = AmazonS3Builder::new().with_url(store.url()).with_allow_http(true);
    for (name, value) in store.environment() {
        builder = builder.with_config(name.to_lowercase().parse()?, value);
    }
    let client = Arc::new(builder.build()?);
    let objects: Vec<_> = client.list(None).try_collect().await?;
    let ranges = objects
        .iter()
        .flat_map(|it| (0..it.size >> 20).map(move |at| (it, at << 20..(at + 1) << 20)));
    let began = Instant::now();
    let reads = ranges.cycle().take_while(|_| began.elapsed() < lasts).map(|(object, range)| {
        let (client, path) = (Arc::clone(&client), object.location.clone());
        tokio::spawn(async move { client.get_range(&path, range).await.map(|it| it.len()) })
    });
    let (mut reads, mut bytes) = (stream::iter(reads).buffer_unordered(REQUESTS_AT_ONCE), 0);
    while let Some(read) = reads.next().await {
        bytes += read??;
    }
    Ok(bytes as f64 / 1e6 / began.elapsed().as_secs_f64())
}
