//! The processor time and memory of local processes, as Linux counts them.

use std::fs;
use std::ops::Add;
use std::time::Instant;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// All nodes together.
    pub cluster_cores: f64,
    pub generator_cores: f64,
    /// The greatest resident size that any node has had.
    pub node_memory_mb: f64,
}

/// Counts from when it is started.
pub struct Meter {
    start: Instant,
    nodes: Vec<(u32, f64)>,
    own_seconds: f64,
}

impl Meter {
    pub fn start(pids: impl Iterator<Item = u32>) -> Self {
        Self {
            start: Instant::now(),
            nodes: pids.filter_map(|pid| Some((pid, cpu_seconds(pid)?))).collect(),
            own_seconds: cpu_seconds(std::process::id()).unwrap_or_default(),
        }
    }

    /// Leaves out the nodes that have died meanwhile.
    pub fn read(&self) -> Usage {
        let elapsed = self.start.elapsed().as_secs_f64();
        let cores = |&(pid, before): &(u32, f64)| Some((cpu_seconds(pid)? - before) / elapsed);
        let memory = self.nodes.iter().filter_map(|&(pid, _)| memory_mb(pid, "status", "VmHWM:"));
        Usage {
            cluster_cores: self.nodes.iter().filter_map(cores).fold(0.0, f64::add),
            generator_cores: cores(&(std::process::id(), self.own_seconds)).unwrap_or_default(),
            node_memory_mb: memory.fold(0.0, f64::max),
        }
    }
}

pub fn cpu_seconds(pid: u32) -> Option<f64> {
    /// Among the fields after the program's name. System time comes next.
    const USER_TIME_FIELD: usize = 11;
    let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let times = text.rsplit_once(") ")?.1.split(' ').skip(USER_TIME_FIELD).take(2);
    let ticks: f64 = times.map(|ticks| ticks.parse::<f64>().ok()).sum::<Option<_>>()?;
    Some(ticks / rustix::param::clock_ticks_per_second() as f64)
}

pub fn resident_mb(pid: u32) -> Option<f64> {
    memory_mb(pid, "status", "VmRSS:")
}

/// Shares the pages of the program among the processes that run it.
pub fn proportional_mb(pid: u32) -> Option<f64> {
    memory_mb(pid, "smaps_rollup", "Pss:")
}

fn memory_mb(pid: u32, file: &str, field: &str) -> Option<f64> {
    Some(kibibyte_field(&format!("/proc/{pid}/{file}"), field)? as f64 / 1e6)
}

/// In bytes, from a file like `/proc/meminfo`.
pub fn kibibyte_field(path: &str, field: &str) -> Option<u64> {
    let text = fs::read_to_string(path).ok()?;
    let kibibytes: u64 = text.split_once(field)?.1.split_whitespace().next()?.parse().ok()?;
    Some(kibibytes * 1024)
}
