//! The shape of a cluster that is yet to be started.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;

use super::Cluster;

/// Three brokers with two disks each, and three controllers, unless told otherwise.
#[derive(Clone, Debug)]
pub struct Builder {
    brokers: u16,
    disks: u16,
    controllers: u16,
    racks: Option<u16>,
    settings: Vec<String>,
    pub(super) environment: Vec<(String, String)>,
    pub(super) binary: Option<PathBuf>,
    pub(super) dir: Option<PathBuf>,
}

impl Default for Builder {
    fn default() -> Self {
        Self {
            brokers: 3,
            disks: 2,
            controllers: 3,
            racks: None,
            settings: Vec::new(),
            environment: Vec::new(),
            binary: None,
            dir: None,
        }
    }
}

impl Builder {
    pub fn brokers(self, brokers: u16) -> Self {
        Self { brokers, ..self }
    }

    pub fn disks(self, disks: u16) -> Self {
        Self { disks, ..self }
    }

    pub fn controllers(self, controllers: u16) -> Self {
        Self { controllers, ..self }
    }

    pub fn racks(self, racks: u16) -> Self {
        Self { racks: Some(racks), ..self }
    }

    /// Passes a setting to every node.
    pub fn set(mut self, key: &str, value: impl Display) -> Self {
        self.settings.push(format!("{key}={value}"));
        self
    }

    /// Gives every node an environment variable, at each of its starts.
    pub fn env(mut self, name: &str, value: impl Display) -> Self {
        self.environment.push((name.to_owned(), value.to_string()));
        self
    }

    pub fn binary(self, path: impl Into<PathBuf>) -> Self {
        Self { binary: Some(path.into()), ..self }
    }

    /// Uses the caller's folder, and leaves it in place, instead of a temporary one.
    pub fn dir(self, path: impl Into<PathBuf>) -> Self {
        Self { dir: Some(path.into()), ..self }
    }

    /// Returns once every broker serves clients.
    pub fn start(self) -> Result<Cluster> {
        Cluster::start(self)
    }

    pub(super) fn port_count(&self) -> u16 {
        3 * (self.brokers + self.controllers)
    }

    pub(super) fn up_command(&self, binary: &Path, dir: &Path, base_port: u16) -> Command {
        let mut command = Command::new(binary);
        command.args(["cluster", "up", "--detach", "--dir"]).arg(dir);
        command.envs(self.environment.clone());
        command.arg(format!("--brokers={}", self.brokers));
        command.arg(format!("--disks={}", self.disks));
        command.arg(format!("--controllers={}", self.controllers));
        command.arg(format!("--base-port={base_port}"));
        command.args(self.racks.map(|racks| format!("--racks={racks}")));
        command.args(self.settings.iter().map(|setting| format!("--set={setting}")));
        command
    }
}
