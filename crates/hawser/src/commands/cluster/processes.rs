//! Finds the processes that run a local cluster's nodes, whoever started them.
//!
//! # Invariant
//!
//! A process is recognised by its command line, and from then on by its pid and start time
//! together. So a pid that has gone to another program is never signalled.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};

use super::manifest::{Manifest, Node};

pub struct Process<'a> {
    pub node: &'a Node,
    pub pid: u32,
    started_at: u64,
}

pub fn find(manifest: &Manifest) -> Result<Vec<Process<'_>>> {
    let real_path = |path: PathBuf| fs::canonicalize(&path).unwrap_or(path);
    let nodes: BTreeMap<_, _> =
        manifest.nodes.iter().map(|node| (real_path(node.config_path().into()), node)).collect();
    let recognise = |entry: fs::DirEntry| {
        let pid = entry.file_name().to_str()?.parse().ok()?;
        let started_at = started_at(pid)?;
        Some(Process { node: nodes.get(&real_path(config_of(pid)?))?, pid, started_at })
    };
    let entries = fs::read_dir("/proc").context("cannot list processes")?;
    Ok(entries.flatten().filter_map(recognise).collect())
}

impl Process<'_> {
    pub fn is_running(&self) -> bool {
        started_at(self.pid) == Some(self.started_at)
    }

    pub fn signal(&self, signal: Signal) {
        let pid = self.pid.try_into().ok().and_then(Pid::from_raw);
        if let Some(pid) = pid.filter(|_| self.is_running()) {
            // Whoever signals goes on to watch for the exit, and reports if there is none.
            let _ = kill_process(pid, signal);
        }
    }
}

/// The file that a process was given as `PROGRAM node --config FILE`.
fn config_of(pid: u32) -> Option<PathBuf> {
    let line = fs::read(format!("/proc/{pid}/cmdline")).ok()?;
    let words: Vec<&[u8]> = line.split(|byte| *byte == 0).collect();
    let file = match words.get(1..)? {
        [b"node", b"--config", file, ..] => file,
        [b"node", option, ..] => option.strip_prefix(b"--config=")?,
        _ => return None,
    };
    Some(PathBuf::from(format!("/proc/{pid}/cwd")).join(OsStr::from_bytes(file)))
}

/// The process's start time, in clock ticks since boot. `None` once its last thread has exited,
/// which is when its ports and its locks on its disks are released.
fn started_at(pid: u32) -> Option<u64> {
    let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let fields: Vec<&str> = text.rsplit_once(") ")?.1.split(' ').collect();
    let (state, threads, started_at) = (fields.first()?, fields.get(17)?, fields.get(19)?);
    let is_gone = matches!(*state, "Z" | "X") && matches!(*threads, "0" | "1");
    started_at.parse().ok().filter(|_| !is_gone)
}
