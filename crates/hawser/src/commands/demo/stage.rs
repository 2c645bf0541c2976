//! The demo's cluster, and its narration.
//!
//! # Invariant
//!
//! Every wait gives way to Ctrl-C, and dropping the stage ends every node and deletes its data.

use std::io::IsTerminal;
use std::net::{Ipv4Addr, TcpListener};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hawser_protocol::peer::admin::Status;
use indicatif::HumanCount;
use tempfile::TempDir;

use super::fleet::Fleet;
use crate::commands::cluster::{ClusterOptions, Launch, lay_out};
use crate::remote::Target;

pub const BROKERS: u32 = 6;
pub const DISKS: u32 = 3;
const RACKS: u32 = 3;
const PORTS: u16 = 27;
const FIRST_PORT_TRIED: u16 = 9292;
const SETTINGS: [&str; 3] =
    ["cluster=demo", "testing.fault_injection=true", "controller.leader_rebalance_delay=3s"];
/// Waits on a pipe that only the demo holds open, and so cleans up even if the demo is killed.
const SWEEP: &str = r#"read -r _; "$0" cluster down --kill --dir "$1"; rm -rf "$1""#;
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Long enough that reaching it means that the cluster is stuck, not merely slow.
const RETRY_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a person is given to open the console, unless they say that they are ready.
const INVITATION: Duration = Duration::from_secs(30);

pub struct Stage {
    pub launch: Launch,
    pub target: Arc<Target>,
    pub pause: Duration,
    sweeper: Child,
}

impl Stage {
    pub fn set_up(base_port: Option<u16>, pause: Duration) -> Result<Self> {
        let folder =
            TempDir::with_prefix("hawser-demo-").context("cannot make a temporary folder")?;
        let (dir, sweeper) = (folder.path().to_owned(), start_sweeper(&folder.keep())?);
        let options = ClusterOptions {
            brokers: Some(BROKERS),
            disks: Some(DISKS),
            racks: Some(RACKS),
            base_port: Some(base_port.or_else(free_ports).context("no ports are free")?.into()),
            set: SETTINGS.iter().map(|it| it.parse().expect("it is well formed")).collect(),
            ..ClusterOptions::default()
        };
        let launch = Launch::new(lay_out(&dir, &options, None)?)?;
        let target = Arc::new(Target::at(&launch.manifest.bootstrap));
        let mut stage = Self { launch, target, pause, sweeper };
        stage.launch.start(&dir)?;
        Ok(stage)
    }

    /// Prints the address of a controller's console, since no scenario stops a controller.
    pub fn invite(&self) {
        let manifest = &self.launch.manifest;
        let host = manifest.controllers().next().expect("a cluster has controllers");
        println!("\n    Watch it at    http://{}/", host.http);
        println!("    Kafka clients  {}", manifest.bootstrap.split(',').next().unwrap_or_default());
        if !std::io::stdin().is_terminal() {
            return;
        }
        println!("\nOpen the console, and press Enter. Otherwise it begins in {INVITATION:?}.");
        let (pressed, enter) = mpsc::channel();
        std::thread::spawn(move || pressed.send(std::io::stdin().lines().next()));
        let began = Instant::now();
        while began.elapsed() < INVITATION && self.launch.check_for_interruption().is_ok() {
            if enter.recv_timeout(POLL_INTERVAL).is_ok() {
                return;
            }
        }
    }

    pub fn scene(&self, title: &str) {
        println!("\n{title}");
    }

    pub fn say(&self, line: &str) {
        println!("    {line}");
    }

    pub fn report_on(&self, fleet: &Fleet) {
        let (scans, wait) = fleet.take_stats();
        let (scans, wait) = (HumanCount(scans), wait.as_millis());
        self.say(&format!("{scans} scans were acknowledged; the longest wait was {wait} ms."));
    }

    pub fn linger(&self) -> Result<()> {
        let began = Instant::now();
        while began.elapsed() < self.pause {
            self.launch.check_for_interruption()?;
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    /// Waits until the cluster's status meets a condition, and returns that status.
    pub fn wait_for(&self, what: &str, holds: impl Fn(&Status) -> bool) -> Result<Status> {
        self.retry(what, || Ok(Some(self.target.status()?).filter(&holds)))
    }

    /// Tries until it yields something, since a busy machine can make any one try fail. `what`
    /// completes "gave up waiting for ...".
    pub fn retry<T>(&self, what: &str, attempt: impl Fn() -> Result<Option<T>>) -> Result<T> {
        let began = Instant::now();
        loop {
            self.launch.check_for_interruption()?;
            match attempt().and_then(|found| found.context("it has not happened")) {
                Err(_) if began.elapsed() < RETRY_TIMEOUT => std::thread::sleep(POLL_INTERVAL),
                outcome => return outcome.with_context(|| format!("gave up waiting for {what}")),
            }
        }
    }
}

impl Drop for Stage {
    fn drop(&mut self) {
        self.launch.abandon();
        // `wait` closes the sweeper's standard input, which makes it clean up.
        let _ = self.sweeper.wait();
    }
}

fn start_sweeper(dir: &Path) -> Result<Child> {
    let mut shell = Command::new("sh");
    shell.args(["-c", SWEEP]).arg(std::env::current_exe()?).arg(dir).process_group(0);
    shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
    shell.spawn().context("cannot run sh")
}

fn free_ports() -> Option<u16> {
    let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
    (FIRST_PORT_TRIED..u16::MAX - PORTS)
        .step_by(100)
        .find(|&base| (base..base + PORTS).all(is_free))
}
