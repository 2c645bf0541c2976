//! A local cluster's nodes, as children of this process: started, awaited, watched and killed.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use hawser_node::api::{self, DiskPhase, Health, Phase};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use super::manifest::{Manifest, Node};
use super::{down, processes};
use crate::remote::http::Client;

const STANDBY_TIMEOUT: Duration = Duration::from_secs(5);
const START_TIMEOUT: Duration = Duration::from_secs(120);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(3);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const PROBE_INTERVAL: Duration = Duration::from_millis(20);
const WATCH_INTERVAL: Duration = Duration::from_millis(100);
const LOG_TAIL_LINES: usize = 8;

pub struct Launch {
    pub manifest: Manifest,
    /// In the order of the manifest.
    children: Vec<Child>,
    interrupted: Arc<AtomicBool>,
}

impl Launch {
    pub fn new(manifest: Manifest) -> Result<Self> {
        let interrupted = Arc::new(AtomicBool::new(false));
        for signal in [SIGINT, SIGTERM, SIGHUP] {
            signal_hook::flag::register(signal, Arc::clone(&interrupted))?;
        }
        Ok(Self { manifest, children: Vec::new(), interrupted })
    }

    pub fn start(&mut self, dir: &Path) -> Result<()> {
        // Written first too, so that `down` finds the nodes even if we are killed halfway.
        self.manifest.write(dir)?;
        // From the end, so that the controllers are there when the brokers look for them.
        for node in self.manifest.nodes.iter_mut().rev() {
            let child = spawn(node).with_context(|| format!("cannot start node {}", node.id))?;
            node.pid = child.id();
            self.children.insert(0, child);
        }
        self.manifest.write(dir)?;
        self.wait_until_ready()?;
        self.wait_for_standbys();
        Ok(())
    }

    /// Brokers can serve before the last controller has caught up. A controller that never
    /// catches up is no reason to fail.
    fn wait_for_standbys(&self) {
        let start = Instant::now();
        while !self.manifest.controllers().all(is_ready) && start.elapsed() < STANDBY_TIMEOUT {
            std::thread::sleep(PROBE_INTERVAL);
        }
    }

    fn wait_until_ready(&mut self) -> Result<()> {
        let start = Instant::now();
        let mut next_report = PROGRESS_INTERVAL;
        let mut waiting: Vec<&Node> = self.manifest.brokers().collect();
        loop {
            waiting.retain(|node| !is_ready(node));
            for (node, child) in self.manifest.nodes.iter().zip(&mut self.children) {
                if let Some(status) = child.try_wait()? {
                    bail!("node {} ended ({status}). {}", node.id, log_tail(node));
                }
            }
            let Some(slow) = waiting.first() else { return Ok(()) };
            self.check_for_interruption()?;
            if start.elapsed() > START_TIMEOUT {
                bail!(
                    "broker {} is not ready after {START_TIMEOUT:?}. {}",
                    slow.id,
                    log_tail(slow)
                );
            }
            if start.elapsed() > next_report {
                eprintln!("Waiting for {} brokers, among them {}.", waiting.len(), slow.id);
                next_report += PROGRESS_INTERVAL;
            }
            std::thread::sleep(PROBE_INTERVAL);
        }
    }

    pub fn check_for_interruption(&self) -> Result<()> {
        ensure!(!self.interrupted.load(Ordering::Relaxed), "interrupted");
        Ok(())
    }

    /// Kills one node with SIGKILL, and waits for it to exit.
    pub fn kill(&mut self, id: u32) -> Result<()> {
        let index = self.index_of(id)?;
        self.children[index].kill()?;
        Ok(self.children[index].wait().map(drop)?)
    }

    pub fn start_again(&mut self, id: u32) -> Result<()> {
        let index = self.index_of(id)?;
        self.children[index] = spawn(&self.manifest.nodes[index])?;
        self.manifest.nodes[index].pid = self.children[index].id();
        Ok(())
    }

    fn index_of(&self, id: u32) -> Result<usize> {
        self.manifest.nodes.iter().position(|node| node.id == id).context("there is no such node")
    }

    pub fn abandon(&mut self) {
        for child in &mut self.children {
            // Both calls fail only if the process has already exited.
            let _ = child.kill().and_then(|()| child.wait());
        }
    }

    /// Reports nodes that end, until the user interrupts or no node is left.
    pub fn watch(mut self) -> Result<()> {
        let mut running: Vec<_> = self.manifest.nodes.iter().zip(&mut self.children).collect();
        while !self.interrupted.load(Ordering::Relaxed) {
            running.retain_mut(|(node, child)| {
                let Ok(Some(status)) = child.try_wait() else { return true };
                eprintln!("Node {} ended ({status}); see {}.", node.id, node.log.display());
                false
            });
            if running.is_empty() && processes::find(&self.manifest)?.is_empty() {
                return Ok(());
            }
            std::thread::sleep(WATCH_INTERVAL);
        }
        down::stop_all(&self.manifest)?;
        println!("Stopped. The data stays for the next start.");
        Ok(())
    }
}

fn spawn(node: &Node) -> std::io::Result<Child> {
    let log = File::options().create(true).append(true).open(&node.log)?;
    let mut command = Command::new(&node.command[0]);
    // Each node has its own process group, so Ctrl-C reaches only this process, which then stops
    // the brokers before the controllers.
    command.args(&node.command[1..]).process_group(0);
    command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn()
}

/// The pid tells our node from another cluster's on the same port. A broker with no open disk
/// is never ready, and is waited for only until it has started.
fn is_ready(node: &Node) -> bool {
    let health = Client::with_timeout(&node.http, PROBE_TIMEOUT).get::<Health>(api::HEALTH);
    health.is_ok_and(|Health { pid, ready, broker, disks, .. }| {
        let has_no_disk = disks.iter().all(|disk| disk.state != DiskPhase::Open);
        pid == node.pid && (ready || (broker == Some(Phase::Running) && has_no_disk))
    })
}

fn log_tail(node: &Node) -> String {
    let text = fs::read_to_string(&node.log).unwrap_or_default();
    let lines: Vec<&str> = text.lines().collect();
    let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n  ");
    format!("{} ends:\n  {tail}", node.log.display())
}
