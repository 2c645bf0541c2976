//! `cluster.json`, which tells other programs what runs where.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

const FILE: &str = "cluster.json";
pub const CONFIG_FILE: &str = "node.toml";

/// The folder with a node's configuration, text log and disks.
pub fn home_of(dir: &Path, id: u32) -> PathBuf {
    dir.join(format!("node-{id}"))
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub bootstrap: String,
    pub nodes: Vec<Node>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Node {
    pub id: u32,
    pub roles: Vec<String>,
    pub pid: u32,
    pub kafka: Option<String>,
    #[serde(default)]
    pub peer: String,
    pub http: String,
    pub disks: Vec<PathBuf>,
    pub log: PathBuf,
    /// The command line that runs the node. The last argument is the node's configuration file.
    pub command: Vec<PathBuf>,
}

impl Manifest {
    /// `None` if the folder holds no cluster.
    pub fn read(dir: &Path) -> Result<Option<Self>> {
        let path = dir.join(FILE);
        let read = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            bytes => bytes.and_then(|bytes| Ok(serde_json::from_slice::<Self>(&bytes)?)),
        };
        let mut manifest = read.with_context(|| format!("cannot read {}", path.display()))?;
        // In a copy of a cluster's folder, the file still names the original's nodes.
        for node in &mut manifest.nodes {
            if let Some(config) = node.command.last_mut() {
                *config = home_of(dir, node.id).join(CONFIG_FILE);
            }
        }
        Ok(Some(manifest))
    }

    /// A reader sees the old file or the new, never a part.
    pub fn write(&self, dir: &Path) -> Result<()> {
        let (temporary, path) = (dir.join(".cluster.json.new"), dir.join(FILE));
        let written = fs::write(&temporary, serde_json::to_string_pretty(self)? + "\n");
        let renamed = written.and_then(|()| fs::rename(&temporary, &path));
        renamed.with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn brokers(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.is_broker())
    }

    pub fn controllers(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| !node.is_broker())
    }
}

impl Node {
    pub fn is_broker(&self) -> bool {
        self.kafka.is_some()
    }

    pub fn config_path(&self) -> &Path {
        self.command.last().map_or(Path::new(""), PathBuf::as_path)
    }
}
