//! Reads the brokers' counters and the scheduler's at both ends of a run, and probes in between.

use std::collections::BTreeMap;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use hawser_harness::{Metrics, Node};

use super::probes::Probes;
use super::threads::{Scheduled, Threads};
use crate::host::MachineTime;
use crate::rig::Rig;

/// The generator's threads end with the run, and must be read before that.
const MARGIN: Duration = Duration::from_millis(300);

pub struct Watch {
    brokers: Vec<Node>,
    broker_pids: Vec<u32>,
    controller_pids: Vec<u32>,
}

pub struct Watched {
    pub brokers: BTreeMap<String, Scheduled>,
    pub controllers: Scheduled,
    pub generator: BTreeMap<String, Scheduled>,
    pub probes: Probes,
    /// Of the file system, when it was fullest: used, and free.
    pub space_gb: [f64; 2],
    /// In each second.
    pub stolen_cores: Vec<f64>,
    seconds: f64,
    metrics: [Vec<Metrics>; 2],
}

/// Its busy time is not here. Linux samples that at its ticks, and misses most of the work of
/// brokers whose timetable keeps step with them.
struct Machine {
    stolen_seconds: f64,
    used_gb: f64,
    free_gb: f64,
}

impl Watch {
    pub fn of(rig: &Rig, brokers: u16) -> Self {
        let (ours, others): (Vec<_>, Vec<_>) =
            rig.pids().into_iter().partition(|&(id, _)| id <= brokers.into());
        let [broker_pids, controller_pids] =
            [ours, others].map(|all| all.into_iter().map(|(_, pid)| pid).collect());
        let brokers = rig.hawser().iter().flat_map(|it| it.brokers()).cloned().collect();
        Self { brokers, broker_pids, controller_pids }
    }

    pub fn over(&self, length: Duration, folder: &Path) -> Result<Watched> {
        let (start, end) = (Instant::now(), Instant::now() + length - MARGIN);
        let threads = || {
            [&[std::process::id()][..], &self.broker_pids, &self.controller_pids].map(Threads::of)
        };
        let metrics = || self.brokers.iter().map(Node::metrics).collect::<Result<Vec<_>>>();
        thread::scope(|scope| {
            let probes = scope.spawn(|| Probes::until(end, folder));
            let machine = scope.spawn(|| machine_by_second(start, length.as_secs(), folder));
            let (then, first) = (threads(), metrics()?);
            thread::sleep(end.saturating_duration_since(Instant::now()));
            let seconds = start.elapsed().as_secs_f64();
            let (now, last) = (threads(), metrics()?);
            let [generator, brokers, controllers] =
                [0, 1, 2].map(|it| now[it].rates_since(&then[it], seconds));
            let machine = machine.join().expect("watching the machine panicked")?;
            let stolen = machine.windows(2).map(|it| it[1].stolen_seconds - it[0].stolen_seconds);
            Ok(Watched {
                brokers,
                controllers: total(&controllers),
                generator,
                probes: probes.join().expect("a probe panicked")?,
                space_gb: [
                    machine.iter().map(|it| it.used_gb).fold(0.0, f64::max),
                    machine.iter().map(|it| it.free_gb).fold(f64::INFINITY, f64::min),
                ],
                stolen_cores: stolen.collect(),
                seconds,
                metrics: [first, last],
            })
        })
    }
}

impl Watched {
    pub fn has_metrics(&self) -> bool {
        !self.metrics[0].is_empty()
    }

    /// For each second, of all brokers' series whose labels hold this text.
    pub fn rate(&self, name: &str, label: &str) -> f64 {
        let name = format!("hawser_{name}");
        let [first, last] = self.metrics.each_ref().map(|brokers| {
            let series = brokers.iter().flat_map(|it| it.series(&name));
            series.filter(|(labels, _)| labels.contains(label)).map(|it| it.1).sum::<f64>()
        });
        (last - first) / self.seconds
    }

    pub fn mean_ms(&self, histogram: &str, label: &str) -> f64 {
        let part = |part| self.rate(&format!("{histogram}_{part}"), label);
        part("sum") / part("count") * 1e3
    }
}

pub fn total(kinds: &BTreeMap<String, Scheduled>) -> Scheduled {
    kinds.values().fold(Scheduled::default(), |sum, &it| sum.plus(it, 1.0))
}

fn machine_by_second(start: Instant, seconds: u64, folder: &Path) -> Result<Vec<Machine>> {
    let at = |second| {
        let due = start + Duration::from_secs(second);
        thread::sleep(due.saturating_duration_since(Instant::now()));
        let space = rustix::fs::statvfs(folder)?;
        let [used_gb, free_gb] = [space.f_blocks - space.f_bfree, space.f_bavail]
            .map(|blocks| (blocks * space.f_frsize) as f64 / 1e9);
        Ok(Machine { stolen_seconds: MachineTime::now()?.stolen_seconds, used_gb, free_gb })
    };
    (0..=seconds).map(at).collect()
}
