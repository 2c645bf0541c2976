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
    nodes: Vec<Reading>,
    own: Option<Reading>,
}

impl Meter {
    pub fn start(pids: impl Iterator<Item = u32>) -> Self {
        Self {
            start: Instant::now(),
            nodes: pids.filter_map(Reading::of).collect(),
            own: Reading::of(std::process::id()),
        }
    }

    /// Leaves out the nodes that have died meanwhile.
    pub fn read(&self) -> Usage {
        let elapsed = self.start.elapsed().as_secs_f64();
        let cores = |then: &Reading| Some((then.again()?.cpu_seconds - then.cpu_seconds) / elapsed);
        let living = self.nodes.iter().filter_map(Reading::again);
        let memory = living.filter_map(|node| memory_mb(node.pid, "status", "VmHWM:"));
        Usage {
            cluster_cores: self.nodes.iter().filter_map(cores).fold(0.0, f64::add),
            generator_cores: self.own.as_ref().and_then(cores).unwrap_or_default(),
            node_memory_mb: memory.fold(0.0, f64::max),
        }
    }
}

/// A process at one moment.
struct Reading {
    pid: u32,
    started_at_tick: u64,
    cpu_seconds: f64,
}

impl Reading {
    fn of(pid: u32) -> Option<Self> {
        /// Among the fields after the program's name: user time, system time and the start.
        const FIELDS: [usize; 3] = [11, 12, 19];
        let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        let fields = text.rsplit_once(") ")?.1;
        let [user, system, start] = FIELDS.map(|at| fields.split(' ').nth(at)?.parse::<u64>().ok());
        let cpu_seconds = (user? + system?) as f64 / rustix::param::clock_ticks_per_second() as f64;
        Some(Self { pid, started_at_tick: start?, cpu_seconds })
    }

    /// `None` if it has died. A large cluster has so many threads that its pid may soon be another's.
    fn again(&self) -> Option<Self> {
        Self::of(self.pid).filter(|now| now.started_at_tick == self.started_at_tick)
    }
}

pub fn cpu_seconds(pid: u32) -> Option<f64> {
    Some(Reading::of(pid)?.cpu_seconds)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dead_node_is_left_out_although_its_pid_has_been_reused() {
        let mut meter = Meter::start([std::process::id()].into_iter());
        assert!(meter.read().node_memory_mb > 0.0);

        meter.nodes[0].started_at_tick -= 1;
        meter.nodes[0].cpu_seconds += 1000.0;
        let usage = meter.read();
        assert_eq!((usage.cluster_cores, usage.node_memory_mb), (0.0, 0.0));
    }
}
