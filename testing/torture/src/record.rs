//! Puts a cluster under load, and writes down all that is sent and answered.
//!
//! # Invariant
//!
//! The recorder needs only the brokers' addresses. It breaks nothing and judges nothing, so it
//! runs as well against machines that something else is breaking.

mod auditor;
mod drawn_configs;
mod gambler;
mod health;
mod intruder;
mod latecomer;
mod layout;
mod napper;
mod offsets;
mod orphans;
mod pen;
mod produce;
mod producer;
pub mod replicas;
mod resident;
mod served;
mod steward;
mod stock;
mod tenant;
mod topics;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use hawser_harness::retry_for;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;

pub use health::Health;
pub use pen::Pen;
pub use stock::Clients;
use stock::StockClient;
pub use topics::{SCANS, TOPIC_RESOURCE};

use crate::history::{Event, Moment, Partition};
use crate::wire::{Connection, LONGEST_DELAY, Survey};

/// Long enough for an overloaded machine: running out of it means stuck, not slow.
pub const PATIENCE: Duration = Duration::from_secs(120);
/// The same for what takes clients only a few requests: a write, a read or a transaction.
pub const LONGEST_STALL: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Between two rounds of the producer that each partition of a drawn topic has.
const DRAWN_PAUSE: Duration = Duration::from_millis(100);
/// How long a client waits before it tries again.
const BACKOFF: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, clap::Args)]
pub struct Load {
    /// Idempotent producers, each with its own id and connection, beside the stock clients
    #[arg(long, default_value_t = Load::default().producers)]
    pub producers: usize,
    /// What those producers send in all
    #[arg(long, default_value_t = Load::default().rounds_per_second)]
    pub rounds_per_second: u32,
    /// The most that their usual value holds
    #[arg(long, default_value_t = Load::default().value_bytes)]
    pub value_bytes: usize,
    /// The Java client's groups have members of both protocols
    #[arg(long)]
    pub mixes_protocols: bool,
    /// The partitions of transactions get a producer that retries too, as all others have
    #[arg(long)]
    pub retries_everywhere: bool,
    /// Batches are compressed, with every codec
    #[arg(long)]
    pub compresses: bool,
    /// Transactions write to a compacted topic too, and stock clients keep reading such topics
    /// whole
    #[arg(long)]
    pub keeps_tables: bool,
    /// Some topics are created, grown and deleted all the time
    #[arg(long)]
    pub churns: bool,
    /// Some groups never change, and some transactions are left to time out
    #[arg(long)]
    pub idles: bool,
    /// The stock clients' groups wait only seconds for a silent member or coordinator. By default
    /// they wait for minutes, which no broker can shorten
    #[arg(long)]
    pub short_sessions: bool,
    /// No fault takes every broker away, so librdkafka keeps its default way of finding them again
    #[arg(long)]
    pub always_has_a_broker: bool,
    /// Requests arrive late on connections that were given up, deliveries time out, and
    /// transactional producers abort without a flush and carry on after errors
    #[arg(long)]
    pub careless: bool,
    /// Adds topics whose configs this seed draws and changes, and whose records are deleted on
    /// request
    #[arg(long, value_name = "SEED")]
    pub topic_seed: Option<u64>,
    /// Producers and group offsets expire within seconds. It leaves out the stock clients, whose
    /// groups would lose their place.
    #[arg(skip)]
    pub expires_quickly: bool,
    /// The compacted topic keeps everything until [`Recorder::begin_compaction`].
    #[arg(skip)]
    pub compacts_late: bool,
    /// Topics that are not compacted are tiered, for which the brokers need `tiering.url`
    #[arg(skip)]
    pub tiers: bool,
}

impl Default for Load {
    fn default() -> Self {
        Self {
            producers: 100,
            rounds_per_second: 150,
            value_bytes: 500,
            mixes_protocols: false,
            retries_everywhere: false,
            compresses: false,
            keeps_tables: false,
            churns: false,
            idles: false,
            short_sessions: false,
            always_has_a_broker: false,
            careless: false,
            topic_seed: None,
            expires_quickly: false,
            compacts_late: false,
            tiers: false,
        }
    }
}

pub struct Recorder {
    site: Site,
    runtime: Runtime,
    writers: Vec<JoinHandle<()>>,
    stock: Vec<StockClient>,
}

/// What every client of the recorder shares.
#[derive(Clone)]
struct Site {
    pen: Pen,
    survey: Survey,
    load: Load,
    is_stopping: Arc<AtomicBool>,
}

impl Site {
    fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }

    /// For a writer, whose requests the load may make late.
    fn connect_to_any(&self) -> Connection {
        self.survey.connect_to_any().careless(self.load.careless)
    }
}

impl Recorder {
    /// Creates the topics and starts every client. Their logs go into `dir`.
    pub fn start(
        survey: Survey,
        load: &Load,
        clients: &Clients,
        pen: Pen,
        dir: &Path,
    ) -> Result<Self> {
        let limit = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: limit, maximum: limit })?;
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let site = Site { pen, survey, load: load.clone(), is_stopping: Arc::default() };
        runtime.block_on(topics::create(&site))?;
        let mut recorder = Self { site, runtime, writers: Vec::new(), stock: Vec::new() };
        recorder.start_own_clients(load)?;
        if !load.expires_quickly {
            recorder.stock = clients.start(recorder.survey(), load, &recorder.site.pen, dir)?;
        }
        if load.idles {
            recorder.start_residents()?;
        }
        recorder.wait("the stock clients to write", || recorder.stock_clients_are_silent())?;
        Ok(recorder)
    }

    fn start_own_clients(&mut self, load: &Load) -> Result<()> {
        let site = &self.site;
        for address in site.survey.addresses() {
            self.runtime.spawn(auditor::watch_leaders(site.clone(), address.clone()));
        }
        let since = Moment::now();
        self.wait("the topics", || Health::Settled.shortfall(&site.survey, since, &[]))?;
        for (broker, address) in site.survey.brokers() {
            self.runtime.spawn(auditor::question(site.clone(), broker, address.clone()));
            if let Some(login) = site.survey.login() {
                self.runtime.spawn(intruder::run(site.clone(), login.clone(), address.clone()));
            }
            self.runtime.spawn(offsets::question(site.clone(), broker, address));
        }
        let pause = Duration::from_secs(load.producers as u64) / load.rounds_per_second;
        let usual = topics::without_transactions().cycle().take(load.producers);
        let others =
            topics::all(load).filter(|it| load.retries_everywhere && topics::has_transactions(it));
        let drawn = topics::all(load).filter(topics::is_drawn).map(|it| (it, DRAWN_PAUSE));
        let producers = usual.chain(others).map(|it| (it, pause)).chain(drawn);
        for (number, (partition, pause)) in producers.enumerate() {
            let producer = producer::run(site.clone(), number, partition, pause);
            self.writers.push(self.runtime.spawn(producer));
        }
        // A gambler's keys are never overwritten, so compaction could never empty a stretch of log.
        let gambled = topics::all(load).filter(|it| !topics::is_drawn(it));
        self.writers.extend(gambled.map(|it| self.runtime.spawn(gambler::run(site.clone(), it))));
        let naps =
            topics::kept_whole().filter(|_| load.topic_seed.is_some() || load.expires_quickly);
        self.writers.extend(naps.map(|it| self.runtime.spawn(napper::run(site.clone(), it))));
        let stewards = steward::Steward::all(load);
        self.writers.extend(stewards.map(|it| self.runtime.spawn(it.run(site.clone()))));
        self.writers.extend(
            offsets::groups().map(|it| self.runtime.spawn(offsets::commit(site.clone(), it))),
        );
        // Their offsets must last from one transaction to the next.
        let latecomers = (0..latecomer::COUNT).filter(|_| load.careless && !load.expires_quickly);
        self.writers
            .extend(latecomers.map(|it| self.runtime.spawn(latecomer::run(site.clone(), it))));
        let tenants = tenant::names().filter(|_| load.churns);
        self.writers.extend(tenants.map(|it| self.runtime.spawn(tenant::run(site.clone(), it))));
        Ok(())
    }

    fn start_residents(&self) -> Result<()> {
        for mut resident in resident::all(&self.site) {
            self.wait("a resident to join its group", || {
                self.runtime.block_on(resident.try_to_join()).err().map(|it| format!("{it:#}"))
            })?;
            self.runtime.spawn(resident.stay());
        }
        Ok(())
    }

    fn stock_clients_are_silent(&self) -> Option<String> {
        let silent = self.stock.iter().find(|client| !client.has_written());
        silent.map(|client| format!("{} has not", client.name()))
    }

    pub fn survey(&self) -> &Survey {
        &self.site.survey
    }

    pub fn load(&self) -> &Load {
        &self.site.load
    }

    pub fn runtime(&self) -> &Runtime {
        &self.runtime
    }

    /// Names a partition that has not acknowledged any write sent after `since`.
    pub fn stall(&self, since: Moment) -> Option<String> {
        let is_stalled =
            |it: &Partition| !self.site.pen.progress(|progress| progress.has_written(it, since));
        let stalled = topics::all(&self.site.load).find(is_stalled)?;
        Some(format!("{stalled} has not: {:?}", self.survey().placement(&stalled)))
    }

    /// Names a client that has committed no transaction or no offset after `since`, or a group or
    /// lone reader that has been given no record of some partition.
    pub fn stalled_client(&self, since: Moment) -> Option<String> {
        let scans = Vec::from_iter(topics::usual().filter(|it| it.topic == SCANS));
        self.site.pen.progress(|progress| {
            let group = offsets::groups().find(|it| !progress.has_committed_offset(it, since));
            (group.map(|group| format!("{group} has committed no offset")))
                .or_else(|| progress.idle_clerk(since))
                .or_else(|| progress.idle_reader(&scans, since))
        })
    }

    /// Where the acknowledged records end in the partitions that keep them for only seconds.
    pub fn ends_of_expiring(&self) -> Vec<(Partition, i64)> {
        let with_end = |it: Partition| {
            let end = self.site.pen.progress(|progress| progress.acked_end(&it));
            (it, end)
        };
        topics::usual().filter(|it| it.topic == topics::RECENT).map(with_end).collect()
    }

    /// Tries to create a topic that nobody uses, and says why that failed.
    pub fn refusal_of_new_topic(&self) -> Option<String> {
        self.runtime
            .block_on(topics::create_spare(&self.site))
            .err()
            .map(|error| format!("{error:#}"))
    }

    /// Keeps asking until the topic that was kept whole is compacted.
    pub fn begin_compaction(&mut self) {
        let site = self.site.clone();
        self.writers.push(self.runtime.spawn(async move {
            while topics::begin_compaction(&site).await.is_err() {
                tokio::time::sleep(BACKOFF).await;
            }
        }));
    }

    /// Polls until nothing is `lacking`, or notes in the history that the cluster is stuck.
    pub fn wait(&self, what: &str, lacking: impl FnMut() -> Option<String>) -> Result<()> {
        self.wait_at_most(PATIENCE, what, lacking)
    }

    pub fn wait_at_most(
        &self,
        limit: Duration,
        what: &str,
        mut lacking: impl FnMut() -> Option<String>,
    ) -> Result<()> {
        let start = Instant::now();
        while let Some(lack) = lacking() {
            if start.elapsed() > limit {
                let waiting_for = format!("waited {limit:?} for {what}; {lack}");
                self.site.pen.write(Event::Stuck { waiting_for: waiting_for.clone() });
                bail!(waiting_for);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    pub fn wait_for_rest(&self) -> Result<()> {
        let (mut rest, since) = (layout::Rest::default(), Moment::now());
        self.wait("every replica to be in sync and to stay where it is", || {
            let unrest = self.runtime.block_on(rest.look(self.survey())).err();
            let shortfall = Health::Settled.shortfall(self.survey(), since, &[]);
            shortfall.or(unrest.map(|error| format!("{error:#}")))
        })
    }

    /// Lets every write and move in flight end, reads each partition, and lets the readers catch
    /// up.
    ///
    /// The balancer must come to rest by itself. But it goes by the traffic of the last minutes, so it may
    /// wake again after the replicas have been noted. `stop_balancing` prevents that.
    pub fn finish(&mut self, stop_balancing: impl Fn() -> Result<()>) -> Result<()> {
        self.site.is_stopping.store(true, Ordering::Relaxed);
        self.stock.iter_mut().for_each(StockClient::stop_writing);
        self.wait("the last writes to be answered", || {
            let own = self.writers.iter().filter(|writer| !writer.is_finished()).count();
            let stock = self.stock.iter().filter(|client| !client.has_finished());
            let stock: Vec<_> = stock.map(StockClient::name).collect();
            (own + stock.len() > 0).then(|| format!("{own} producers and {stock:?} still wait"))
        })?;
        if self.site.load.careless {
            std::thread::sleep(LONGEST_DELAY);
        }
        self.wait("abandoned requests to arrive", || {
            let address = orphans::destination(self.survey().addresses())?;
            Some(format!("one is on its way to {address}"))
        })?;
        self.wait_for_rest()?;
        self.wait("balancing to be off", || stop_balancing().err().map(|it| format!("{it:#}")))?;
        self.wait_for_rest()?;
        let mut last_visible = Vec::new();
        for partition in topics::all(&self.site.load) {
            self.wait("a final reading", || {
                let outcome = self.runtime.block_on(served::read(&self.site, &partition));
                let outcome = outcome.map(|last| last_visible.push((partition.clone(), last)));
                outcome.err().map(|error| format!("{partition}: {error:#}"))
            })?;
        }
        self.wait("every reader to reach the end", || {
            self.site.pen.progress(|progress| progress.laggard(&last_visible))
        })?;
        self.stock.clear();
        Ok(())
    }

    /// Ends the clients without waiting for their answers, and reads each partition that is served.
    pub fn read_as_it_is(&mut self) {
        self.writers.iter().for_each(JoinHandle::abort);
        self.stock.clear();
        let deadline = Instant::now() + LONGEST_STALL;
        for partition in topics::all(&self.site.load) {
            let read = || self.runtime.block_on(served::read(&self.site, &partition));
            if let Err(error) = retry_for(deadline.saturating_duration_since(Instant::now()), read)
            {
                self.site.pen.note(format!("{partition} cannot be read: {error:#}"));
            }
        }
    }
}

/// Where a run keeps its history.
pub fn history_path(dir: &Path) -> PathBuf {
    dir.join("history.jsonl")
}
