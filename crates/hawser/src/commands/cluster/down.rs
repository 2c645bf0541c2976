//! `hawser cluster down`.
//!
//! Brokers stop first, because they need the controllers in order to stop cleanly.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rustix::process::Signal;

use super::DEFAULT_DIR;
use super::manifest::Manifest;
use super::processes::{self, Process};

/// A little longer than the default of `process.stop_timeout`, after which a node exits anyway.
const STOP_TIMEOUT: Duration = Duration::from_secs(20);
const KILL_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(clap::Args)]
pub struct Arguments {
    /// The cluster's folder
    #[arg(long, default_value = DEFAULT_DIR)]
    dir: PathBuf,
    /// Use SIGKILL at once, without a controlled shutdown
    #[arg(long)]
    kill: bool,
}

pub fn run(Arguments { dir, kill }: &Arguments) -> Result<()> {
    let manifest = Manifest::read(dir)?.with_context(|| {
        format!("{} holds no cluster; name its folder with --dir", dir.display())
    })?;
    let stopped = if *kill { kill_all(&manifest)? } else { stop_all(&manifest)? };
    println!("Stopped {stopped} nodes. Their data stays in {}.", dir.display());
    Ok(())
}

/// Returns how many nodes were running.
pub fn stop_all(manifest: &Manifest) -> Result<usize> {
    let (brokers, controllers): (Vec<_>, Vec<_>) =
        processes::find(manifest)?.into_iter().partition(|process| process.node.is_broker());
    // A node that was paused with SIGSTOP would not act on SIGTERM.
    brokers.iter().chain(&controllers).for_each(|process| process.signal(Signal::CONT));
    let outcomes = [stop(&brokers), stop(&controllers)];
    outcomes.into_iter().collect::<Result<()>>().map(|()| brokers.len() + controllers.len())
}

/// Returns how many nodes were running.
pub fn kill_all(manifest: &Manifest) -> Result<usize> {
    let processes = processes::find(manifest)?;
    kill(&processes).map(|()| processes.len())
}

fn stop(processes: &[Process]) -> Result<()> {
    let Some(slow) = signal_and_wait(processes, Signal::TERM, STOP_TIMEOUT) else { return Ok(()) };
    eprintln!("Node {} did not stop in {STOP_TIMEOUT:?}, and is being killed.", slow.node.id);
    kill(processes)
}

fn kill(processes: &[Process]) -> Result<()> {
    if let Some(Process { node, pid, .. }) = signal_and_wait(processes, Signal::KILL, KILL_TIMEOUT)
    {
        bail!(
            "node {} (pid {pid}) will not die; is a disk frozen, or is it another user's?",
            node.id
        );
    }
    Ok(())
}

/// Returns a process that is still running after `timeout`, if there is any.
fn signal_and_wait<'a>(
    processes: &'a [Process],
    signal: Signal,
    timeout: Duration,
) -> Option<&'a Process<'a>> {
    processes.iter().for_each(|process| process.signal(signal));
    let start = Instant::now();
    processes.iter().find(|process| {
        while process.is_running() && start.elapsed() < timeout {
            std::thread::sleep(POLL_INTERVAL);
        }
        process.is_running()
    })
}
