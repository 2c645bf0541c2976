//! Runs one row on one system, on a new cluster.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use serde_json::{Value, json};

use super::archive::Archive;
use super::event::Event;
use super::figure::{Figure, Figures, Mark};
use super::rows::{Disks, Row, Work};
use super::run::Run;
use super::{Conditions, Entrant, gauges};
use crate::admin::REPLICAS;
use crate::backfill::{Backfill, Cause};
use crate::costs::Costs;
use crate::generator::{Generator, Pace, Plan, Tally};
use crate::host::{DeviceCounts, MachineTime};
use crate::load::Load;
use crate::measurement::{Measurement, READ_P99_LIMIT_MS};
use crate::rig::{BEST_KAFKA_HEAP_GIB, Rig, RigOptions, System, only_disk};
use crate::search::Search;
use crate::traffic::{self, STOCK_REQUEST_TIMEOUT};
use crate::usage::Meter;

/// The same for every system, so that each is measured on a log of the same age.
const WARM_UP_SECONDS: u64 = 40;
const FLOOD_WARM_UP_RATE: f64 = 100_000.0;
const SEARCH_STEP_SECONDS: u64 = 10;
/// How many rates a search tries at full length, each lower than the last.
const LASTING_ATTEMPTS: usize = 5;
const LASTING_DRIFT: f64 = 1.25;
const NEAR_PEAK: f64 = 0.8;
const BALANCING_SECONDS: u64 = 300;

pub struct Trial<'a> {
    row: &'a Row,
    entrant: &'a Entrant,
    conditions: &'a Conditions,
    seconds: u64,
}

#[derive(Default)]
struct Outcome {
    figures: Figures,
    marks: BTreeSet<Mark>,
    detail: Value,
    /// Within the limits of waiting, in the last minute as before.
    has_lasted: bool,
}

/// A cluster that is warm, and what loads it.
struct Stage<'a> {
    rig: &'a Rig,
    dir: &'a Path,
    generator: Generator,
    archive: Option<Archive>,
}

impl<'a> Trial<'a> {
    pub fn new(row: &'a Row, entrant: &'a Entrant, conditions: &'a Conditions) -> Self {
        Self { row, entrant, conditions, seconds: conditions.seconds.unwrap_or(row.seconds) }
    }

    /// Also returns what does not fit on the run's line.
    pub fn run(&self) -> (Run, Value) {
        // Sandboxes and pinned cores end with the thread.
        let outcome = thread::scope(|scope| scope.spawn(|| self.attempt()).join());
        let outcome = outcome.unwrap_or_else(|_| Err(anyhow!("the benchmark panicked")));
        let failure = outcome.as_ref().err().map(|error| format!("{error:#}"));
        let Outcome { figures, mut marks, detail, .. } = outcome.unwrap_or_default();
        let Conditions { scale, kafka_heap_gib, .. } = *self.conditions;
        let is_cramped = self.entrant.is_kafka() && kafka_heap_gib < BEST_KAFKA_HEAP_GIB;
        if self.seconds < self.row.seconds || scale < 1.0 || is_cramped {
            marks.insert(Mark::Reduced);
        }
        let detail = failure.clone().map_or(detail, Value::from);
        let (row, system) = (self.row.name.into(), self.entrant.name.clone());
        (Run { row, system, figures, marks, failure }, detail)
    }

    fn attempt(&self) -> Result<Outcome> {
        let (options, load) = (self.options(), self.load());
        if let Work::Backfill(cause, rate) = self.row.work {
            return self.backfill(cause, rate, options);
        }
        let dir = options.scratch()?;
        let rig = Rig::start(options.systems[0], &load, &options, dir.path())?;
        let idle = Meter::start(rig.pids().into_iter().map(|it| it.1)).read().node_memory_mb;
        let mut outcome = match self.row.work {
            Work::Read { is_cold } => self.read(&rig, &load, dir.path(), is_cold)?,
            _ => self.write(&rig, &load, dir.path())?,
        };
        rig.finish()?;
        dir.close()?;
        outcome.figures.insert(Figure::Idle, idle);
        if self.row.work == Work::Flood {
            let stored = outcome.figures[&Figure::Rate] * load.event_bytes as f64;
            let possible = gauges::device_speed(&options.data, Duration::from_secs(self.seconds))?;
            outcome.figures.insert(Figure::Device, 100.0 * stored * f64::from(REPLICAS) / possible);
        }
        Ok(outcome)
    }

    fn options(&self) -> RigOptions {
        let Conditions { data, memory, kafka_heap_gib, scale, .. } = self.conditions;
        let system = match (self.entrant.is_kafka(), self.row.has_tls) {
            (true, _) => System::Kafka,
            (false, true) => System::HawserSecure,
            (false, false) => System::Hawser,
        };
        let mut options = RigOptions::default();
        (options.systems, options.binary) = (vec![system], self.entrant.binary.clone());
        options.data = if self.row.disks == Disks::Shared { data } else { memory }.clone();
        options.device =
            if let Disks::Capped(device) = self.row.disks { Some(device) } else { None };
        options.broker_cores = self.row.cores.map(|it| (f64::from(it) * scale).ceil() as u16);
        options.kafka_heap_gib = *kafka_heap_gib;
        options.warm_up = Some(self.shortened(WARM_UP_SECONDS));
        if matches!(self.row.event, Some(Event::SlowDisk | Event::SlowBroker)) {
            options.set("testing.fault_injection", "true");
        }
        options
    }

    fn load(&self) -> Load {
        let mut load = (self.row.load)();
        let scaled = |count: u32| (f64::from(count) * self.conditions.scale).ceil() as u32;
        (load.partitions, load.producers) = (scaled(load.partitions), scaled(load.producers));
        load.partitions_per_producer = scaled(load.partitions_per_producer);
        if let Disks::Capped(_) = self.row.disks {
            load.disks = 1;
        }
        let fills_a_segment = matches!(self.row.work, Work::Rate(rate) if load.fills_a_segment(rate, traffic::SEGMENT_AGE));
        // Short segments cost Kafka much and are unlike its real use, so it has them only where
        // space is short.
        let is_roomy = self.row.disks == Disks::Shared;
        if !is_roomy || !fills_a_segment && !self.entrant.is_kafka() {
            load.segment_age = Some(traffic::SEGMENT_AGE);
        }
        load
    }

    /// A time that shrinks with a run that is shorter than its row asks.
    fn shortened(&self, seconds: u64) -> u64 {
        (seconds * self.seconds).div_ceil(self.row.seconds).min(seconds)
    }

    fn write(&self, rig: &Rig, load: &Load, dir: &Path) -> Result<Outcome> {
        let mut archive = None;
        if self.row.event == Some(Event::Replay) {
            archive.insert(Archive::fill(rig, load, self.conditions.scale)?).keep_cold(dir)?;
        }
        self.row.event.iter().try_for_each(|event| event.prepare(rig, load))?;
        let retention = Duration::from_secs(self.row.retention_seconds);
        let mut generator = traffic::generator(rig, load, retention, STOCK_REQUEST_TIMEOUT)?;
        let rate = match self.row.work {
            Work::Rate(rate) | Work::Highest(rate) | Work::NearPeak(rate) => rate,
            _ => FLOOD_WARM_UP_RATE,
        } * self.conditions.scale;
        traffic::warm_up(rig, &mut generator, Pace::PerSecond(rate))?;
        let stage = &mut Stage { rig, dir, generator, archive };
        match self.row.work {
            Work::Highest(_) => self.highest(stage, rate),
            Work::NearPeak(_) => {
                let rate = NEAR_PEAK * self.climb(stage, rate)?;
                self.hold(stage, Pace::PerSecond(rate), self.row.event)
            }
            Work::Flood => self.hold(stage, Pace::Flood, self.row.event),
            _ => self.hold(stage, Pace::PerSecond(rate), self.row.event),
        }
    }

    /// The highest rate that meets the limits for a few seconds.
    fn climb(&self, stage: &mut Stage, from: f64) -> Result<f64> {
        let (mut search, mut best) = (Search::starting_at(from), None);
        while let Some(rate) = search.next_rate() {
            let plan = traffic::plan(Pace::PerSecond(rate), self.shortened(SEARCH_STEP_SECONDS));
            let (step, _) = traffic::measure(stage.rig, &mut stage.generator, plan, |_| Ok(()))?;
            search.note(step.meets_limits());
            best = step.meets_limits().then_some(rate).or(best);
        }
        best.context("no rate meets the limits")
    }

    /// The row's event comes first, and the cluster is given time to get over it.
    fn highest(&self, stage: &mut Stage, from: f64) -> Result<Outcome> {
        if let Some(event) = self.row.event {
            let plan = traffic::plan(Pace::PerSecond(from), self.shortened(BALANCING_SECONDS));
            stage.generator.run(plan, |it| event.strike(stage.rig, it, None, Duration::ZERO))?;
        }
        let mut search = Search::starting_at(self.climb(stage, from)?);
        for _ in 0..LASTING_ATTEMPTS {
            let Some(rate) = search.next_rate() else { break };
            let outcome = self.hold(stage, Pace::PerSecond(rate), None)?;
            if outcome.has_lasted {
                return Ok(outcome);
            }
            search.note(false);
        }
        Err(anyhow!("none of the {LASTING_ATTEMPTS} highest rates lasted"))
    }

    /// The measured part of a run.
    fn hold(&self, stage: &mut Stage, pace: Pace, event: Option<Event>) -> Result<Outcome> {
        let Stage { rig, dir, generator, archive } = stage;
        let (time, onset) = (Duration::from_secs(self.seconds), self.seconds / 3);
        let devices = self.devices(dir, generator.shared().load.brokers);
        let mut plan = traffic::plan(pace, self.seconds);
        if event.is_some() {
            plan = Plan { grace: STOCK_REQUEST_TIMEOUT, ..plan };
        }
        let mut seen = None;
        let (measurement, tally) = traffic::measure(rig, generator, plan, |shared| {
            thread::scope(|scope| {
                let watched = scope.spawn(|| gauges::watch(shared, dir, &devices, time));
                let calm = Duration::from_secs(onset);
                sleep(calm);
                let struck = event.map(|it| it.strike(rig, shared, archive.as_ref(), time - calm));
                seen = Some((struck.transpose()?, watched.join().expect("a gauge panicked")?));
                Ok(())
            })
        })?;
        let (struck, watched) = seen.expect("the run succeeded");
        let mut figures = figures_of(&measurement, &tally);
        figures.extend(watched.figures.into_iter().chain(struck.into_iter().flatten()));
        let (calm, since) = tally.seconds.split_at(onset as usize);
        figures.extend(event.into_iter().flat_map(|it| it.felt(calm, since)));
        if event == Some(Event::Kill) {
            // What the dead broker used is unknown.
            figures.remove(&Figure::Cpu);
        } else {
            let shared = generator.shared();
            let newcomers = self.row.event.into_iter().flat_map(|it| it.newcomers(&shared.load));
            figures.extend(gauges::balance(shared, newcomers)?);
        }

        let is_steady = event.is_none() && self.row.work != Work::Flood;
        let is_full_size = self.seconds >= self.row.seconds && self.conditions.scale == 1.0;
        let marks = [
            (Mark::Undeleted, is_full_size && !watched.was_deleting && !self.entrant.is_kafka()),
            (
                Mark::ReadersLate,
                is_steady && measurement.read_p99_ms > READ_P99_LIMIT_MS + measurement.ack_p99_ms,
            ),
            (Mark::Backlog, measurement.costs.as_ref().is_some_and(Costs::is_backlog_growing)),
        ];
        let has_drifted = figures.get(&Figure::Drift).is_some_and(|&it| it > LASTING_DRIFT);
        Ok(Outcome {
            figures,
            marks: marks.into_iter().filter(|it| it.1).map(|it| it.0).collect(),
            has_lasted: measurement.meets_limits() && !has_drifted,
            detail: json!({ "load": generator.shared().load, "measurement": measurement }),
        })
    }

    /// A folder on each block device that the brokers write to.
    fn devices(&self, dir: &Path, brokers: u16) -> Vec<PathBuf> {
        match self.row.disks {
            Disks::Capped(_) => (1..=brokers.into()).map(|it| only_disk(it, dir)).collect(),
            _ => Vec::from_iter(DeviceCounts::under(dir).is_ok().then(|| dir.to_owned())),
        }
    }

    fn read(&self, rig: &Rig, load: &Load, dir: &Path, is_cold: bool) -> Result<Outcome> {
        let mut archive = Archive::fill(rig, load, self.conditions.scale)?;
        archive.replay(rig.warm_up)?;
        if is_cold {
            archive.keep_cold(dir)?;
        }
        let fetched = || DeviceCounts::under(dir).map_or(0, |it| it.read_bytes);
        let (start, machine, before) = (Instant::now(), MachineTime::now()?, fetched());
        let meter = Meter::start(rig.pids().into_iter().map(|it| it.1));
        let bytes = archive.replay(Duration::from_secs(self.seconds))? as f64;
        let (usage, per_second) = (meter.read(), bytes / start.elapsed().as_secs_f64());
        let from_device = (fetched() - before) as f64 / bytes;
        let is_small = self.conditions.scale < 1.0;
        ensure!(!is_cold || is_small || from_device > 0.9, "only {from_device:.2} of it was cold");
        let figures = Figures::from([
            (Figure::Mbps, per_second / 1e6),
            (Figure::Cpu, usage.cluster_cores * 1e6 * load.event_bytes as f64 / per_second),
            (Figure::Stolen, 100.0 * MachineTime::now()?.stolen_since(&machine)),
        ]);
        let detail = json!({ "usage": usage, "device_bytes_per_byte_read": from_device });
        Ok(Outcome { figures, detail, ..Outcome::default() })
    }

    fn backfill(&self, cause: Cause, rate: f64, options: RigOptions) -> Result<Outcome> {
        let (machine, rate) = (MachineTime::now()?, rate * self.conditions.scale);
        let share = f64::min(self.seconds as f64 / self.row.seconds as f64, 1.0);
        let outcome = Backfill::once(cause, rate, share, options)?;
        let mut figures = Figures::from([
            (Figure::After, outcome.p99_ms_during),
            (Figure::Rise, outcome.p99_ms_during / outcome.p99_ms_before),
            (Figure::Mbps, outcome.bytes_per_second() / 1e6),
            (Figure::Lag, outcome.generator_lag_p99_ms),
            (Figure::Stolen, 100.0 * MachineTime::now()?.stolen_since(&machine)),
        ]);
        figures.extend(outcome.share_of_spare_bandwidth().map(|it| (Figure::Spare, 100.0 * it)));
        Ok(Outcome { figures, detail: json!(outcome), ..Outcome::default() })
    }
}

fn figures_of(measurement: &Measurement, tally: &Tally) -> Figures {
    let Measurement { usage, acknowledged_per_second: rate, .. } = measurement;
    let mut figures = Figures::from([
        (Figure::Rate, *rate),
        (Figure::Requests, measurement.requests_per_second),
        (Figure::P50, measurement.ack_p50_ms),
        (Figure::P99, measurement.ack_p99_ms),
        (Figure::P999, measurement.ack_p999_ms),
        (Figure::Worst, measurement.worst_minute_ms),
        (Figure::Read, measurement.read_p99_ms),
        (Figure::Cpu, usage.cluster_cores * 1e6 / rate),
        (Figure::Memory, usage.node_memory_mb),
        (Figure::Shrunk, measurement.unrest.shrunk as f64),
        (Figure::Lag, measurement.generator_lag_p99_ms),
    ]);
    let minutes = Vec::from_iter(tally.by_minute().map(|it| it.ack_ms(0.99)));
    if let [_, early, .., last] | [early, last] = minutes[..] {
        figures.insert(Figure::Drift, last / early);
    }
    figures
}
