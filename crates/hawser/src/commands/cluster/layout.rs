//! Where a local cluster's nodes keep their files and listen.
//!
//! # Invariant
//!
//! Nothing is written until every node's configuration has been found good. A cluster that is
//! started again keeps its shape and its settings, except for what the command line changes.

use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use hawser_node::config::{Override, Source};
use hawser_node::founding;

use super::manifest::{CONFIG_FILE, Manifest, Node, home_of};

const FIRST_CONTROLLER_ID: u32 = 1001;
const PORTS_PER_NODE: u32 = 3;
const DEFAULT_REPLICATION_FACTOR: i64 = 3;

/// Settings that differ between nodes, or follow from the shape.
const OWN_KEYS: [&str; 7] =
    ["id", "roles", "disks", "controllers", "listen.kafka", "listen.peer", "listen.http"];

/// An option that is left out keeps its value from the previous start, or else has its default.
#[derive(Default, clap::Args)]
pub struct ClusterOptions {
    /// The number of brokers [default: 3]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=1000))]
    pub brokers: Option<u32>,
    /// Disks on each broker [default: 2]
    #[arg(long, value_name = "K", value_parser = clap::value_parser!(u32).range(1..=256))]
    pub disks: Option<u32>,
    /// The number of controllers [default: 3]
    #[arg(long, value_name = "C", value_parser = clap::value_parser!(u32).range(1..=9))]
    pub controllers: Option<u32>,
    /// Spread the brokers over this many racks [default: none]
    #[arg(long, value_name = "R", value_parser = clap::value_parser!(u32).range(1..))]
    pub racks: Option<u32>,
    /// The first broker's Kafka port; each node takes up to three from here on [default: 9092]
    #[arg(long, value_name = "P", value_parser = clap::value_parser!(u32).range(1..=65535))]
    pub base_port: Option<u32>,
    /// Give every node this setting; see docs/configuration.md
    #[arg(long, value_name = "KEY=VALUE")]
    pub set: Vec<Override>,
}

#[derive(Clone, Copy)]
struct Shape {
    brokers: u32,
    disks: u32,
    controllers: u32,
    base_port: u32,
}

const DEFAULT_SHAPE: Shape = Shape { brokers: 3, disks: 2, controllers: 3, base_port: 9092 };

/// Writes each node's folder and configuration. The pids are not known yet.
pub fn lay_out(
    dir: &Path,
    options: &ClusterOptions,
    before: Option<&Manifest>,
) -> Result<Manifest> {
    if let Some(own) = options.set.iter().find(|setting| OWN_KEYS.contains(&&*setting.key)) {
        anyhow::bail!("setting `{}` is chosen by `cluster up`; see its --help", own.key);
    }
    let manifest = Shape::choose(options, before)?.manifest(dir, &std::env::current_exe()?);
    let shared = shared_settings(&manifest)?;
    let (mut sources, mut is_new) = (Vec::new(), before.is_none());
    for node in &manifest.nodes {
        let path = node.config_path();
        let mut source = if path.exists() { Source::read(path)? } else { shared.clone() };
        describe(&mut source, node, &manifest);
        if let Some(racks) = options.racks.filter(|_| node.kafka.is_some()) {
            source.set("rack", format!("rack-{}", node.id % racks));
        }
        fit_replication(&mut source, &manifest, before);
        source.apply(&options.set);
        let config = source.to_config(dir)?;
        is_new |= config.testing.memory_disks.is_some();
        if let Some(folder) = config.tiering.folder() {
            std::fs::create_dir_all(&folder)
                .with_context(|| format!("cannot make {}", folder.display()))?;
        }
        sources.push(source);
    }
    for (node, source) in manifest.nodes.iter().zip(sources) {
        write(node, &source).with_context(|| format!("cannot write in {}", dir.display()))?;
    }
    if is_new {
        order_founding(&manifest)?;
    }
    Ok(manifest)
}

/// A folder that has lost only its `cluster.json` is not new.
fn order_founding(manifest: &Manifest) -> Result<()> {
    let first = manifest.controllers().next().context("the cluster has no controller")?;
    if founding::is_founded(&first.disks)? { Ok(()) } else { founding::order(&first.disks) }
}

/// What a new node starts from: the first broker's settings, or else a new cluster's.
fn shared_settings(manifest: &Manifest) -> Result<Source> {
    let first = manifest.nodes[0].config_path();
    if first.exists() {
        return Source::read(first);
    }
    let mut source = Source::default();
    source.set("cluster", format!("local-{:08x}", RandomState::new().hash_one(first) as u32));
    Ok(source)
}

fn describe(source: &mut Source, node: &Node, manifest: &Manifest) {
    let voters = manifest.controllers().map(|voter| format!("{}@{}", voter.id, voter.peer));
    let disks = node.disks.iter().map(|disk| disk.display().to_string());
    source.set("id", node.id);
    source.set("roles", node.roles.clone());
    source.set("disks", disks.collect::<Vec<_>>());
    source.set("controllers", voters.collect::<Vec<_>>());
    source.set("listen.peer", node.peer.clone());
    source.set("listen.http", node.http.clone());
    if let Some(kafka) = &node.kafka {
        source.set("listen.kafka", kafka.clone());
    }
}

/// Lowers the default replication factor to the number of brokers if there are fewer than three,
/// and raises it again as brokers are added. A value that the operator chose is left alone.
fn fit_replication(source: &mut Source, manifest: &Manifest, before: Option<&Manifest>) {
    const KEY: &str = "controller.default_replication_factor";
    let fitting =
        |manifest: &Manifest| DEFAULT_REPLICATION_FACTOR.min(manifest.brokers().count() as i64);
    let given =
        source.get(KEY).map_or(Some(DEFAULT_REPLICATION_FACTOR), |value| value.as_integer());
    if given == Some(before.map_or(DEFAULT_REPLICATION_FACTOR, fitting))
        && given != Some(fitting(manifest))
    {
        source.set(KEY, fitting(manifest));
    }
}

fn write(node: &Node, source: &Source) -> std::io::Result<()> {
    let path = node.config_path();
    fs::create_dir_all(path.parent().unwrap_or(path))?;
    for disk in &node.disks {
        // If this fails, the folder exists or the disk is bad. The node handles a bad disk itself.
        let _ = fs::create_dir(disk);
    }
    fs::write(path, source.to_string())
}

impl Shape {
    fn choose(options: &ClusterOptions, before: Option<&Manifest>) -> Result<Self> {
        let old = before.map(|manifest| Self::of(manifest).context("cluster.json is corrupt"));
        let old = old.transpose()?;
        let fallback = old.unwrap_or(DEFAULT_SHAPE);
        let shape = Self {
            brokers: options.brokers.unwrap_or(fallback.brokers),
            disks: options.disks.unwrap_or(fallback.disks),
            controllers: options.controllers.unwrap_or(fallback.controllers),
            base_port: options.base_port.unwrap_or(fallback.base_port),
        };
        if let Some(Self { brokers, disks, controllers, .. }) = old {
            ensure!(
                shape.brokers >= brokers
                    && shape.disks >= disks
                    && shape.controllers == controllers,
                "this folder holds {brokers} brokers with {disks} disks each, and {controllers} \
                 controllers; it can gain brokers and disks, but for any other shape use a new --dir"
            );
        }
        let end = shape.base_port + PORTS_PER_NODE * (shape.brokers + shape.controllers);
        ensure!(end <= 1 << 16, "the ports would run to {}; give a lower --base-port", end - 1);
        Ok(shape)
    }

    fn of(manifest: &Manifest) -> Option<Self> {
        let first = manifest.brokers().next()?;
        Some(Self {
            brokers: manifest.brokers().count().try_into().ok()?,
            disks: first.disks.len().try_into().ok()?,
            controllers: manifest.controllers().count().try_into().ok()?,
            base_port: first.kafka.as_ref()?.rsplit_once(':')?.1.parse().ok()?,
        })
    }

    fn manifest(self, dir: &Path, binary: &Path) -> Manifest {
        let count = self.brokers + self.controllers;
        let nodes: Vec<_> = (0..count).map(|index| self.node(index, dir, binary)).collect();
        let brokers: Vec<_> = nodes.iter().filter_map(|node| node.kafka.as_deref()).collect();
        Manifest { bootstrap: brokers.join(","), nodes }
    }

    /// The Kafka ports come first, then the HTTP ports, then the peer ports.
    fn node(self, index: u32, dir: &Path, binary: &Path) -> Node {
        let count = self.brokers + self.controllers;
        let address = |bank: u32| format!("127.0.0.1:{}", self.base_port + bank * count + index);
        let (id, role, disks, kafka) = match index.checked_sub(self.brokers) {
            None => (index + 1, "broker", self.disks, Some(address(0))),
            Some(rank) => (FIRST_CONTROLLER_ID + rank, "controller", 1, None),
        };
        let home = home_of(dir, id);
        let config = home.join(CONFIG_FILE);
        Node {
            id,
            roles: vec![role.to_owned()],
            pid: 0,
            kafka,
            http: address(1),
            peer: address(2),
            disks: (0..disks).map(|disk| home.join(format!("disk-{disk}"))).collect(),
            log: home.join("node.log"),
            command: vec![binary.to_owned(), "node".into(), "--config".into(), config],
        }
    }
}
