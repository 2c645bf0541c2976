//! A running cluster, and the ways to break it.
//!
//! # Invariant
//!
//! No node outlives its [`Cluster`]. Unless [`Cluster::finish`] was called, the end of each log is
//! printed on the way out, which the test runner shows only for a test that failed.

mod builder;

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Stdio};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::Signal;
use serde::Deserialize;

pub use self::builder::Builder;
use crate::process::Process;
use crate::sweeper::Sweeper;
use crate::{Node, Ports, run, wait_until};

const LOG_TAIL_LINES: usize = 25;

#[derive(Debug)]
pub struct Cluster {
    shape: Builder,
    binary: PathBuf,
    dir: PathBuf,
    manifest: Manifest,
    shows_logs: bool,
    // Dropped in this order: kill, reap, then free the ports.
    sweeper: Sweeper,
    processes: BTreeMap<u32, Process>,
    ports: Ports,
}

#[derive(Debug, Default, Deserialize)]
struct Manifest {
    bootstrap: String,
    nodes: Vec<Node>,
}

impl Cluster {
    pub fn builder() -> Builder {
        Builder::default()
    }

    fn start(shape: Builder) -> Result<Self> {
        let binary = shape.binary.clone().map_or_else(crate::binary, Ok)?;
        let ports = Ports::reserve(shape.port_count())?;
        let dir = match &shape.dir {
            Some(dir) => std::path::absolute(dir)?,
            None => tempfile::Builder::new().prefix("hawser-").tempdir()?.keep(),
        };
        let sweeper = Sweeper::watch(&binary, &dir)?;
        let keep = shape.dir.is_some() || std::env::var_os("HAWSER_KEEP").is_some();
        let (manifest, processes) = Default::default();
        let mut cluster =
            Self { shape, binary, dir, manifest, shows_logs: true, sweeper, processes, ports };
        if keep {
            cluster.sweeper.keep_folder();
        }
        cluster.up()?;
        Ok(cluster)
    }

    /// The brokers' addresses, separated by commas.
    pub fn bootstrap(&self) -> &str {
        &self.manifest.bootstrap
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn nodes(&self) -> &[Node] {
        &self.manifest.nodes
    }

    pub fn brokers(&self) -> impl Iterator<Item = &Node> {
        self.nodes().iter().filter(|node| node.is_broker())
    }

    pub fn controllers(&self) -> impl Iterator<Item = &Node> {
        self.nodes().iter().filter(|node| !node.is_broker())
    }

    /// Brokers count from 1, and controllers from 1001.
    pub fn node(&self, id: u32) -> &Node {
        self.nodes().iter().find(|node| node.id == id).expect("the cluster has no such node")
    }

    /// True also while it is paused.
    pub fn is_running(&self, id: u32) -> bool {
        self.processes[&id].is_running()
    }

    /// How a node ended. Known only if its latest start was by [`Self::spawn`].
    pub fn exit_status(&mut self, id: u32) -> Option<ExitStatus> {
        self.processes.get_mut(&id)?.exit_status()
    }

    /// Runs the binary, and returns what it printed if it succeeded.
    pub fn hawser(&self, arguments: &[&str]) -> Result<String> {
        run(Command::new(&self.binary).args(arguments))
    }

    /// Starts every node again, with its data, and waits until every broker serves clients.
    pub fn up(&mut self) -> Result<()> {
        run(&mut self.shape.up_command(&self.binary, &self.dir, self.ports.base()))?;
        self.manifest = serde_json::from_slice(&fs::read(self.dir.join("cluster.json"))?)?;
        self.processes =
            self.nodes().iter().map(|node| (node.id, Process::adopt(node.pid))).collect();
        Ok(())
    }

    /// Runs `hawser init` with a node's file, and these options besides.
    pub fn init(&self, id: u32, options: &[&str]) -> Result<()> {
        let file = self.node(id).command[2..].iter().map(String::as_str);
        run(Command::new(&self.binary).arg("init").args(file).args(options)).map(drop)
    }

    /// Stops every node cleanly.
    pub fn down(&self) -> Result<()> {
        run(Command::new(&self.binary).args(["cluster", "down", "--dir"]).arg(&self.dir)).map(drop)
    }

    /// `kill -9`, waiting until the process has gone.
    pub fn kill(&self, id: u32) -> Result<()> {
        self.send_kill(id)?;
        self.wait_for_exit(id)
    }

    /// The same for several, none of which is waited for until all have been signalled.
    pub fn kill_together(&self, ids: &[u32]) -> Result<()> {
        ids.iter().try_for_each(|&id| self.send_kill(id))?;
        ids.iter().try_for_each(|&id| self.wait_for_exit(id))
    }

    /// `kill -9` without waiting, as for a node that is stuck on a frozen disk.
    pub fn send_kill(&self, id: u32) -> Result<()> {
        self.signal(id, Signal::KILL)
    }

    /// SIGTERM, waiting until the node has handed over and gone.
    pub fn terminate(&self, id: u32) -> Result<()> {
        self.signal(id, Signal::TERM)?;
        self.wait_for_exit(id)
    }

    /// SIGSTOP, waiting until it has taken effect: all threads run on until one of them has had a
    /// processor to take the signal. One that waits for a disk stops on its way back.
    pub fn pause(&self, id: u32) -> Result<()> {
        self.pause_until(id, |all| all.contains(&'T') && all.iter().all(|&it| "TD".contains(it)))
    }

    /// Like [`Self::pause`], also waiting for the writes that its threads are in.
    pub fn hold_still(&self, id: u32) -> Result<()> {
        self.pause_until(id, |all| all.iter().all(|&it| it == 'T'))
    }

    fn pause_until(&self, id: u32, holds: fn(&[char]) -> bool) -> Result<()> {
        self.signal(id, Signal::STOP)?;
        let is_paused = || holds(&self.processes[&id].thread_states()) || !self.is_running(id);
        wait_until(&format!("node {id} to pause"), is_paused)
    }

    pub fn resume(&self, id: u32) -> Result<()> {
        self.signal(id, Signal::CONT)
    }

    pub fn wait_for_exit(&self, id: u32) -> Result<()> {
        wait_until(&format!("node {id} to exit"), || !self.is_running(id))
    }

    /// Makes a node run another build from its next start on.
    pub fn install(&mut self, id: u32, binary: &Path) {
        let node = self.manifest.nodes.iter_mut().filter(|node| node.id == id);
        node.for_each(|node| node.command[0] = binary.display().to_string());
    }

    /// Makes commands run another build from now on.
    pub fn install_command_line(&mut self, binary: &Path) {
        binary.clone_into(&mut self.binary);
    }

    /// Starts a node that is not running, and waits until it is ready.
    pub fn restart(&mut self, id: u32) -> Result<()> {
        self.spawn(id)?;
        self.wait_until_ready(id)
    }

    /// Starts a node that is not running, without waiting for it.
    pub fn spawn(&mut self, id: u32) -> Result<()> {
        self.spawn_with(id, |_| {})
    }

    /// Like [`Self::spawn`], with a last say over the command.
    pub fn spawn_with(&mut self, id: u32, adjust: impl FnOnce(&mut Command)) -> Result<()> {
        ensure!(!self.is_running(id), "node {id} is still running");
        let node =
            self.manifest.nodes.iter_mut().find(|node| node.id == id).context("no such node")?;
        let log = fs::File::options().create(true).append(true).open(&node.log)?;
        let mut command = Command::new(&node.command[0]);
        command.args(&node.command[1..]).envs(self.shape.environment.clone()).process_group(0);
        adjust(command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log));
        let child = command.spawn()?;
        node.pid = child.id();
        self.processes.insert(id, Process::own(child));
        Ok(())
    }

    pub fn wait_until_ready(&self, id: u32) -> Result<()> {
        let node = self.node(id);
        wait_until(&format!("node {id} to be ready"), || {
            node.has_started() || !self.is_running(id)
        })?;
        ensure!(self.is_running(id), "node {id} exited:\n{}", node.log_tail(LOG_TAIL_LINES));
        Ok(())
    }

    /// Empties every disk of a node that is not running.
    pub fn wipe(&self, id: u32) -> Result<()> {
        (0..self.node(id).disks.len()).try_for_each(|disk| self.wipe_disk(id, disk))
    }

    /// Empties one disk of a node that is not running. The folder stays: it may be a mount point.
    pub fn wipe_disk(&self, id: u32, disk: usize) -> Result<()> {
        ensure!(!self.is_running(id), "node {id} is still running");
        for entry in fs::read_dir(&self.node(id).disks[disk])? {
            let path = entry?.path();
            if path.is_dir() { fs::remove_dir_all(path)? } else { fs::remove_file(path)? }
        }
        Ok(())
    }

    /// For a caller that has its own way of showing what went wrong.
    pub fn hide_logs(&mut self) {
        self.shows_logs = false;
        self.sweeper.save_no_logs();
    }

    /// Ends the cluster without printing its logs. Fails if any node ever panicked.
    pub fn finish(mut self) -> Result<()> {
        for node in self.nodes() {
            if let Some(line) = node.log_text().lines().find(|line| line.contains("panicked")) {
                bail!("node {} panicked: {line}", node.id);
            }
        }
        self.hide_logs();
        Ok(())
    }

    fn signal(&self, id: u32, signal: Signal) -> Result<()> {
        self.processes[&id].signal(signal).with_context(|| format!("cannot signal node {id}"))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for node in self.nodes().iter().filter(|_| self.shows_logs) {
            eprintln!("--- {} ends:\n{}", node.log.display(), node.log_tail(LOG_TAIL_LINES));
        }
    }
}
