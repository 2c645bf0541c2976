//! The cluster and the load that a trial starts with.

use std::path::{Path, PathBuf};
use std::{fs, io};

use hawser_harness::{Builder, Cluster};

use super::Variety;
use crate::nemesis::Disks;
use crate::record::Load;

/// The scrub must come round, and the balancer come to rest, within a trial.
const ALWAYS: &[(&str, &str)] = &[
    ("controller.balance_delay", "2s"),
    ("storage.scrub_pause", "2s"),
    ("storage.scrub_bytes_per_second", "8 MiB"),
];

/// Small enough that followers fall off the memory tail, state is saved, journals are recycled and
/// controllers take snapshots every few seconds; and impatient, so that repairs meet the faults.
const CRAMPED: &[(&str, &str)] = &[
    ("broker.tail_bytes", "262144"),
    ("broker.replay_bytes", "16384"),
    ("broker.backfill_chunk_bytes", "32768"),
    ("storage.journal_file_bytes", "1 MiB"),
    ("storage.journal_file_age", "2s"),
    // Longer than a file's age, so that there is always a sealed file with an index.
    ("storage.sort_delay", "3s"),
    ("controller.leader_rebalance_delay", "2s"),
    ("controller.snapshot_bytes", "16384"),
    ("controller.repair_grace", "3s"),
];

/// A replica is rebuilt here in a fraction of a second. Retention must still get to look at it
/// meanwhile.
const QUICK_TICK: (&str, &str) = ("storage.tick", "20ms");

#[derive(Clone, Debug)]
pub struct Setup {
    pub brokers: u32,
    /// Otherwise the nodes run on their defaults.
    pub cramped: bool,
    /// Without root they are folders.
    pub disks: Disks,
    pub root: Root,
    /// The seed of an operator who keeps moving replicas.
    pub moves: Option<u64>,
    /// The seed of a client that sends oversized requests.
    pub oversized: Option<u64>,
    pub load: Load,
    pub variety: Variety,
    /// The binary of an earlier release, which founds the cluster and any second site.
    pub founder: Option<PathBuf>,
}

/// What becomes of a story on a machine that refuses namespaces or mounts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Root {
    Needless,
    /// It runs without network cuts and real file systems, and then counts as skipped.
    Preferred,
    /// It is skipped.
    Required,
}

impl Default for Setup {
    /// With three brokers, any fault hits every partition.
    fn default() -> Self {
        let load = Load::default();
        Self {
            brokers: 3,
            cramped: true,
            disks: Disks::Folders,
            root: Root::Needless,
            moves: None,
            oversized: None,
            load,
            variety: Variety::Usual,
            founder: None,
        }
    }
}

impl Setup {
    pub fn from_seed(seed: u64) -> Self {
        Self {
            brokers: [5, 4, 5, 3, 5][seed as usize % 5],
            cramped: !seed.is_multiple_of(3),
            disks: [Disks::Ext4, Disks::Folders, Disks::BufferedExt4, Disks::Folders]
                [seed as usize % 4],
            root: Root::Preferred,
            moves: Some(seed),
            oversized: Some(seed).filter(|seed| seed % 7 < 3),
            load: Load { topic_seed: Some(seed), ..Load::default() },
            ..Self::default()
        }
    }

    pub fn varied(self, variety: Variety) -> Self {
        let (load, topic_seed) = (variety.load(), self.load.topic_seed);
        let varied = Self { variety, load: Load { topic_seed, ..load }, ..self };
        match variety {
            Variety::Heavy => {
                Self { brokers: 3, cramped: false, disks: Disks::RoomyExt4, ..varied }
            }
            _ => varied,
        }
    }

    pub fn as_root() -> Self {
        Self { root: Root::Required, ..Self::default() }
    }

    pub fn on_real_disks() -> Self {
        Self { disks: Disks::Ext4, ..Self::as_root() }
    }

    /// The folder that stands in for an object store.
    pub(super) fn store(&self, dir: &Path) -> Option<PathBuf> {
        self.load.tiers.then(|| dir.join("objects"))
    }

    pub(super) fn shape(&self, dir: &Path) -> io::Result<Builder> {
        let settings = ALWAYS.iter().chain(if self.cramped { CRAMPED } else { &[] });
        let tick = self.load.topic_seed.filter(|_| self.cramped);
        let settings = settings.copied().chain(tick.map(|_| QUICK_TICK));
        let settings = settings.chain(self.variety.settings());
        let shape = settings.fold(Cluster::builder(), |shape, (key, value)| shape.set(key, value));
        let mut shape = self.founder.iter().fold(shape, Builder::binary);
        if let Some(store) = self.store(dir) {
            shape = shape.set("tiering.url", format!("file://{}", store.display()));
        }
        // A mirror keeps its password under that secret.
        if !matches!(self.variety, Variety::Crowded | Variety::SecureMirrored) {
            return Ok(shape);
        }
        let secret = dir.join("node.secret");
        fs::write(&secret, "only these nodes know this")?;
        Ok(shape.set("security.node_secret_file", secret.display()))
    }
}
