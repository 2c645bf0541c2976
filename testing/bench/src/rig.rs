//! The cluster that is being measured, whichever system it is.

use std::fmt;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::{Args, ValueEnum};
use hawser_harness::{Builder, Cluster, Kafka, KafkaShape, Sandbox};
use kafka_protocol::messages::BrokerId;
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use tempfile::TempDir;

use crate::admin::resolve;
use crate::device::{CappedVolumes, Device};
use crate::host::Host;
use crate::load::Load;
use crate::stub::Stubs;
use crate::table::name_of;
use crate::team::Team;
use crate::{cores, page_cache, secure};

const CONTROLLERS: u16 = 3;
/// We cannot drop another machine's page cache, so its owner must, at least this often.
const REMOTE_EVICTION_INTERVAL: Duration = Duration::from_secs(6);

/// Kafka did best with this heap, pre-touched.
pub const BEST_KAFKA_HEAP_GIB: u32 = 6;
const KAFKA_SETTINGS: &str = include_str!("../kafka.properties");
const SYNCED_KAFKA_SETTINGS: &[&str] =
    &["log.flush.interval.messages=1", "num.replica.fetchers=4", "log.index.interval.bytes=65536"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum System {
    Hawser,
    /// With mutual TLS for clients and between nodes, and ACLs.
    HawserSecure,
    /// Apache Kafka as it comes: it acknowledges from the page cache.
    Kafka,
    /// Apache Kafka syncing every write, which is what Hawser promises.
    KafkaSynced,
    /// A stand-in that only forwards, fsyncs and answers. It takes only calm loads.
    Stub,
    /// Whatever runs at --bootstrap.
    Outside,
}

#[derive(Clone, Debug, Default, Args)]
pub struct RigOptions {
    /// The systems to measure, in turn.
    #[arg(long, value_delimiter = ',', default_value = "hawser,kafka,kafka-synced")]
    #[arg(default_value_if("bootstrap", clap::builder::ArgPredicate::IsPresent, "outside"))]
    pub systems: Vec<System>,
    /// Measures a cluster that is already running. The topics that this makes are left behind.
    #[arg(long, value_name = "HOST:PORT,...")]
    bootstrap: Option<String>,
    /// Where `hawser-bench export` runs beside each of that cluster's brokers, whose ids count from 1.
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT,...", requires = "bootstrap")]
    hosts: Vec<String>,
    /// Gives each broker one loop device with these caps, which needs root. With --bootstrap it only
    /// says what the brokers' devices are.
    #[arg(long)]
    pub device: Option<Device>,
    /// Gives each broker this many cores of its own, and the generator the rest.
    #[arg(long, conflicts_with = "bootstrap", value_parser = clap::value_parser!(u16).range(1..))]
    pub broker_cores: Option<u16>,
    /// A folder on the disk to measure. It is cleared of our data afterwards.
    #[arg(long, default_value = "target")]
    pub data: PathBuf,
    /// Seconds of load before anything is measured [default: 10 for Hawser and the stub, else 40]
    #[arg(long)]
    pub warm_up: Option<u64>,
    /// The memory that each of Kafka's brokers takes at its start.
    #[arg(long, default_value_t = BEST_KAFKA_HEAP_GIB)]
    pub kafka_heap_gib: u32,
    /// A setting for every node that is started, so best used with one system.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    pub settings: Vec<String>,
    #[arg(skip)]
    pub environment: Vec<(&'static str, String)>,
    /// Another build of `hawser` to run.
    #[arg(skip)]
    pub binary: Option<PathBuf>,
}

pub struct Rig {
    pub system: System,
    /// Hawser's journals grow to their working size, and a JVM compiles its hot paths.
    pub warm_up: Duration,
    /// The generators that load it together.
    pub team: Team,
    /// One for each broker in the order of their ids, if each has a device of its own.
    pub hosts: Vec<Host>,
    // Dropped in this order.
    nodes: Nodes,
    _volumes: Option<CappedVolumes>,
}

enum Nodes {
    Hawser(Box<Cluster>),
    Kafka(Box<Kafka>),
    Stubs(Stubs),
    Outside(String),
}

impl RigOptions {
    /// Builds and installs ahead of time, for trials in a sandbox, which reaches no registry.
    pub fn prepare_for_sandbox(&self) -> Result<()> {
        Sandbox::install_tools()?;
        self.systems.iter().try_for_each(|system| match system {
            System::Hawser | System::HawserSecure if self.binary.is_some() => Ok(()),
            System::Hawser | System::HawserSecure => hawser_harness::binary().map(drop),
            System::Kafka | System::KafkaSynced => hawser_stock::kafka_class_path().map(drop),
            System::Stub | System::Outside => Ok(()),
        })
    }

    /// Adds a setting, unless the command line gives it.
    pub fn set(&mut self, key: &str, value: &str) {
        if !self.settings.iter().any(|it| it.split('=').next() == Some(key)) {
            self.settings.push(format!("{key}={value}"));
        }
    }

    pub fn has_device_for_each_broker(&self) -> bool {
        !self.hosts.is_empty() || self.device.is_some() && self.bootstrap.is_none()
    }

    fn mount(&self, device: Device, brokers: u16, dir: &Path) -> Result<CappedVolumes> {
        self.prepare_for_sandbox()?;
        eprintln!(
            "each broker has a loop device capped by the kernel; they share this machine's cores, \
             its dirty pages, and whatever holds {}",
            self.data.display()
        );
        device.mount(&Vec::from_iter((1..=brokers.into()).map(|broker| only_disk(broker, dir))))
    }

    /// Must outlive the rig that is started in it.
    pub fn scratch(&self) -> Result<TempDir> {
        std::fs::create_dir_all(&self.data)?;
        Ok(TempDir::with_prefix_in("bench-", std::path::absolute(&self.data)?)?)
    }
}

impl Rig {
    pub fn start(system: System, load: &Load, options: &RigOptions, dir: &Path) -> Result<Self> {
        let device = options.device.filter(|_| system != System::Outside);
        let load = &Load { disks: device.map_or(load.disks, |_| 1), ..load.clone() };
        let volumes = device.map(|it| options.mount(it, load.brokers, dir)).transpose()?;
        if system != System::Outside {
            eprintln!("{system}: starting {} brokers with {} disks each", load.brokers, load.disks);
        }
        let kafka = |extra: &[&str]| {
            let settings = KAFKA_SETTINGS.lines().chain(extra.iter().copied()).map(str::to_owned);
            let settings = settings.chain(options.settings.clone()).collect();
            let Load { brokers, disks, .. } = *load;
            let shape = KafkaShape { brokers, disks, controllers: CONTROLLERS, settings };
            let heap = format!("-Xms{0}g -Xmx{0}g -XX:+AlwaysPreTouch", options.kafka_heap_gib);
            Kafka::start_with_heap(shape, &heap, dir)
        };
        let hawser = || hawser_shape(load, options, dir);
        secure::forget();
        let nodes = match system {
            System::Hawser => Nodes::Hawser(hawser()?.start()?.into()),
            System::HawserSecure => Nodes::Hawser(secure::start(hawser()?, dir)?.into()),
            System::Kafka => Nodes::Kafka(kafka(&[])?.into()),
            System::KafkaSynced => Nodes::Kafka(kafka(SYNCED_KAFKA_SETTINGS)?.into()),
            System::Stub => Nodes::Stubs(Stubs::start(load, &options.settings, dir)?),
            System::Outside => {
                Nodes::Outside(options.bootstrap.clone().context("give --bootstrap")?)
            }
        };
        let is_native = matches!(nodes, Nodes::Hawser(_) | Nodes::Stubs(_));
        let warm_up = options.warm_up.unwrap_or(if is_native { 10 } else { 40 });
        let hosts = options.hosts.iter().map(|it| resolve(it).map(Host::Remote));
        let (hosts, team) = (hosts.collect::<Result<_>>()?, Team::alone());
        let warm_up = Duration::from_secs(warm_up);
        let mut rig = Self { system, warm_up, team, hosts, nodes, _volumes: volumes };
        if let Some(each) = options.broker_cores {
            cores::share_out(load.brokers, each, |broker| rig.restart(broker, |_| {}))?;
        }
        if device.is_some() {
            let hosts = (1..=load.brokers.into()).map(|broker| rig.local_host(broker, dir));
            rig.hosts = hosts.collect::<Result<_>>()?;
        }
        Ok(rig)
    }

    fn local_host(&self, broker: u32, dir: &Path) -> Result<Host> {
        let metrics = match &self.nodes {
            Nodes::Hawser(cluster) => Some(cluster.node(broker).http.clone()),
            Nodes::Kafka(_) | Nodes::Stubs(_) | Nodes::Outside(_) => None,
        };
        Ok(Host::Local { folder: only_disk(broker, dir), pid: self.pid(broker)?, metrics })
    }

    pub fn host(&self, broker: BrokerId) -> Result<&Host> {
        let host = self.hosts.get((broker.0 as usize).wrapping_sub(1));
        host.with_context(|| format!("--hosts does not name broker {}", broker.0))
    }

    pub fn evict_page_cache(&self, dir: &Path) -> Result<()> {
        if let Nodes::Outside(_) = self.nodes {
            eprintln!("waiting {REMOTE_EVICTION_INTERVAL:?} for you to drop the brokers' caches");
            std::thread::sleep(REMOTE_EVICTION_INTERVAL);
        }
        Ok(page_cache::evict(dir).map(drop)?)
    }

    /// The cluster, if it is a Hawser of ours that takes commands without credentials.
    pub fn hawser(&self) -> Option<&Cluster> {
        match &self.nodes {
            Nodes::Hawser(cluster) if self.system == System::Hawser => Some(cluster),
            _ => None,
        }
    }

    pub fn bootstrap(&self) -> String {
        match &self.nodes {
            Nodes::Hawser(cluster) => cluster.bootstrap().into(),
            Nodes::Kafka(kafka) => kafka.bootstrap(),
            Nodes::Stubs(stubs) => stubs.bootstrap.clone(),
            Nodes::Outside(bootstrap) => bootstrap.clone(),
        }
    }

    /// Each node's id and pid, controllers included.
    pub fn pids(&self) -> Vec<(u32, u32)> {
        match &self.nodes {
            Nodes::Hawser(cluster) => cluster.nodes().iter().map(|it| (it.id, it.pid)).collect(),
            Nodes::Kafka(kafka) => kafka.pids().collect(),
            Nodes::Stubs(stubs) => stubs.pids(),
            Nodes::Outside(_) => Vec::new(),
        }
    }

    /// Where a node hears from the others. Kafka has no such port: its followers fetch.
    pub fn peer_port(&self, node: u32) -> Result<u16> {
        let Nodes::Hawser(cluster) = &self.nodes else { bail!("only Hawser has a port for peers") };
        Ok(cluster.node(node).peer.parse::<SocketAddr>()?.port())
    }

    pub fn pid(&self, node: u32) -> Result<u32> {
        let found = self.pids().into_iter().find(|&(id, _)| id == node);
        Ok(found.context("only a cluster that we started can be broken")?.1)
    }

    pub fn signal(&self, node: u32, signal: Signal) -> Result<()> {
        let pid = Pid::from_raw(self.pid(node)?.cast_signed()).expect("no node has pid 0");
        Ok(kill_process(pid, signal)?)
    }

    /// Kills a node if it still runs, and returns once it serves again.
    pub fn restart(&mut self, node: u32, adjust: impl FnOnce(&mut Command)) -> Result<()> {
        match &mut self.nodes {
            Nodes::Hawser(cluster) => {
                if cluster.is_running(node) {
                    cluster.kill(node)?;
                }
                cluster.spawn_with(node, adjust)?;
                cluster.wait_until_ready(node)
            }
            Nodes::Kafka(kafka) => {
                kafka.spawn_with(node, adjust)?;
                kafka.wait_until_ready(node)
            }
            Nodes::Stubs(_) => bail!("a stub cannot be restarted"),
            Nodes::Outside(_) => bail!("only a cluster that we started can be restarted"),
        }
    }

    pub fn finish(self) -> Result<()> {
        match self.nodes {
            Nodes::Hawser(cluster) => cluster.finish(),
            Nodes::Kafka(_) | Nodes::Stubs(_) | Nodes::Outside(_) => Ok(()),
        }
    }
}

/// Keeps any sandbox that a trial enters from outlasting it.
pub fn in_own_thread<T: Send>(trial: impl FnOnce() -> T + Send) -> T {
    std::thread::scope(|scope| scope.spawn(trial).join()).expect("the trial panicked")
}

pub fn only_disk(broker: u32, dir: &Path) -> PathBuf {
    dir.join(format!("node-{broker}/disk-0"))
}

fn hawser_shape(load: &Load, options: &RigOptions, dir: &Path) -> Result<Builder> {
    let builder = Cluster::builder()
        .brokers(load.brokers)
        .disks(load.disks)
        .controllers(CONTROLLERS)
        .dir(dir);
    let builder = options.binary.iter().fold(builder, Builder::binary);
    let builder = options.environment.iter().fold(builder, |it, (name, value)| it.env(name, value));
    with_settings(builder, &options.settings)
}

pub fn with_settings(mut builder: Builder, settings: &[String]) -> Result<Builder> {
    for setting in settings {
        let (key, value) = setting.split_once('=').context("a setting reads KEY=VALUE")?;
        builder = builder.set(key, value);
    }
    Ok(builder)
}

impl fmt::Display for System {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(&name_of(*self))
    }
}
