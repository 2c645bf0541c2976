//! The speed benchmark: one load on each system in turn, at set rates or at the highest it can
//! take.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use serde::Serialize;

use crate::bad_day::BadDay;
use crate::costs::Costs;
use crate::generator::{Generator, Overtaken, Pace};
use crate::load::{Load, LoadName};
use crate::measurement::Measurement;
use crate::plot::Curves;
use crate::rig::{Rig, RigOptions, System};
use crate::search::Search;
use crate::table::{Table, name_of, publish};
use crate::team::TeamOptions;
use crate::{plot, traffic};

#[derive(Debug, Args)]
pub struct Speed {
    load: LoadName,
    /// Events a second to offer, one rate after another. Without this it searches for the highest
    /// at which ack p99 is within 100 ms and read p99 within 1 s, and no backlog is growing.
    #[arg(long = "rate", value_delimiter = ',')]
    rates: Vec<f64>,
    /// Where the search starts. It is also the rate of the warm-up.
    #[arg(long, conflicts_with = "rates")]
    from: Option<f64>,
    /// How long each rate is measured. Confirm a result with 300.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    /// How often to do it all, each time on a new cluster.
    #[arg(long, default_value_t = 1)]
    runs: u32,
    /// How many seconds of events the topic keeps [default: all if each broker has a device of its
    /// own, else 15]
    #[arg(long)]
    retention: Option<u64>,
    /// How long producers wait to fill a batch [default: the load's]
    #[arg(long)]
    linger_ms: Option<u64>,
    /// Readers keep no fetch session and do not pause between fetches, as with librdkafka.
    #[arg(long)]
    eager_readers: bool,
    /// How many consumer groups each read all of it [default: the load's]
    #[arg(long)]
    groups: Option<u32>,
    /// Scales the tidewater load, which has 150 brokers at full size.
    #[arg(long, default_value_t = 15)]
    tidewater_brokers: u16,
    /// How many brokers carry the load [default: the load's]
    #[arg(long, value_parser = clap::value_parser!(u16).range(3..))]
    brokers: Option<u16>,
    /// How many disks each broker has [default: the load's]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    disks: Option<u16>,
    /// How many producers there are. Each takes a file descriptor [default: the load's]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    producers: Option<u32>,
    #[command(flatten)]
    rig: RigOptions,
    #[command(flatten)]
    team: TeamOptions,
}

/// All that was measured on one cluster.
#[derive(Debug, Serialize)]
struct Series {
    system: System,
    measurements: Vec<Measurement>,
}

impl Speed {
    pub fn run(&self, out: &Path) -> Result<()> {
        let load = self.load();
        let (team, mut all) = (self.team.gather()?, Vec::new());
        for &system in (0..self.runs).flat_map(|_| &self.rig.systems) {
            let dir = self.rig.scratch()?;
            let mut rig = Rig::start(system, &load, &self.rig, dir.path())?;
            rig.team = team.clone();
            all.push(Series { system, measurements: self.measure(&rig, &load)? });
            rig.finish()?;
        }
        self.report(&load, &all, out)
    }

    fn load(&self) -> Load {
        let mut load = self.load.load(self.tidewater_brokers);
        load.brokers = self.brokers.unwrap_or(load.brokers);
        load.disks = self.disks.map_or(load.disks, Into::into);
        load.producers = self.producers.unwrap_or(load.producers);
        load.groups = self.groups.unwrap_or(load.groups);
        load.linger = self.linger_ms.map_or(load.linger, Duration::from_millis);
        let load = if self.eager_readers { load.with_eager_readers() } else { load };
        if self.retention() == traffic::LONG_RETENTION { load.with_stock_segments() } else { load }
    }

    fn retention(&self) -> Duration {
        match self.retention {
            Some(seconds) => Duration::from_secs(seconds),
            None if self.rig.has_device_for_each_broker() => traffic::LONG_RETENTION,
            None => traffic::SHORT_RETENTION,
        }
    }

    fn is_search(&self) -> bool {
        self.rates.is_empty() && self.load != LoadName::Firehose
    }

    fn measure(&self, rig: &Rig, load: &Load) -> Result<Vec<Measurement>> {
        let mut generator =
            traffic::generator(rig, load, self.retention(), traffic::STOCK_REQUEST_TIMEOUT)?;
        let first = self.rates.first().copied().or(self.from).unwrap_or(modest_rate(rig.system));
        traffic::warm_up(rig, &mut generator, Pace::PerSecond(first))?;
        let is_bad = self.load == LoadName::BadDay;
        let bad_day = is_bad.then(|| BadDay::begin(rig, generator.shared())).transpose()?;
        let mut offer = |pace| self.offer(rig, &mut generator, bad_day.as_ref(), pace);
        if !self.rates.is_empty() {
            return self.rates.iter().map(|&rate| offer(Pace::PerSecond(rate))).collect();
        }
        if !self.is_search() {
            return Ok(vec![offer(Pace::Flood)?]);
        }
        let (mut search, mut measurements) = (Search::starting_at(first), Vec::new());
        while let Some(rate) = search.next_rate() {
            let measurement = match offer(Pace::PerSecond(rate)) {
                Err(error) if error.is::<Overtaken>() && !measurements.is_empty() => {
                    eprintln!("{}: at {rate:.0}/s, {error:#}", rig.system);
                    break;
                }
                other => other?,
            };
            search.note(measurement.meets_limits());
            measurements.push(measurement);
        }
        Ok(measurements)
    }

    fn offer(
        &self,
        rig: &Rig,
        generator: &mut Generator,
        bad_day: Option<&BadDay>,
        pace: Pace,
    ) -> Result<Measurement> {
        bad_day.map_or(Ok(()), |day| day.prepare(generator.shared()))?;
        let duration = Duration::from_secs(self.seconds);
        let (measurement, _) =
            traffic::measure(rig, generator, traffic::plan(pace, self.seconds), |shared| {
                bad_day.map_or(Ok(()), |day| day.unfold(shared, duration))
            })?;
        Ok(measurement)
    }

    fn report(&self, load: &Load, all: &[Series], out: &Path) -> Result<()> {
        let costs = Costs::COLUMNS.into_iter().filter(|_| self.rig.has_device_for_each_broker());
        let mut table = Table::new(["system"].into_iter().chain(Measurement::COLUMNS).chain(costs));
        let mut headlines = String::new();
        for series in all {
            let shown = match self.is_search() {
                true => Vec::from_iter(series.best()),
                false => Vec::from_iter(&series.measurements),
            };
            for measurement in &shown {
                let costs = measurement.costs.iter().flat_map(Costs::cells);
                let cells = measurement.cells().into_iter().chain(costs);
                table.push([series.system.to_string()].into_iter().chain(cells));
            }
            let rate = shown.last().map_or(0.0, |it| it.acknowledged_per_second);
            headlines += &format!("{}: {rate:.0} events/s\n", series.system);
        }
        let name = name_of(self.load);
        let curves = Vec::from_iter(all.iter().map(Series::curves));
        std::fs::write(out.join(format!("{name}-curves.json")), serde_json::to_vec(&curves)?)?;
        plot::draw_all(&curves, out, &name)?;
        publish(out, &name, &table, &serde_json::json!({ "load": load, "series": all }))?;
        print!("{headlines}");
        Ok(())
    }
}

impl Series {
    /// The seconds are those of the best run, or else of the last.
    fn curves(&self) -> Curves {
        let drawn = |wait: f64| (wait.min(plot::LONGEST_MS) * 10.0).round() / 10.0;
        let point = |it: &Measurement| (it.offered_per_second.round(), drawn(it.ack_p99_ms));
        let mut by_rate = Vec::from_iter(self.measurements.iter().map(point));
        by_rate.sort_by(|a, b| a.0.total_cmp(&b.0));
        let shown = self.best().or(self.measurements.last());
        let by_second = shown.iter().flat_map(|it| &it.ack_p99_ms_by_second).map(|&it| drawn(it));
        Curves { label: self.system.to_string(), by_rate, by_second: by_second.collect() }
    }

    /// The highest rate that met the limits.
    fn best(&self) -> Option<&Measurement> {
        let passed = self.measurements.iter().filter(|it| it.meets_limits());
        passed.max_by(|a, b| a.offered_per_second.total_cmp(&b.offered_per_second))
    }
}

/// A rate near enough to what the system can take for a search to be short.
fn modest_rate(system: System) -> f64 {
    match system {
        System::Hawser | System::HawserSecure | System::Stub => 150_000.0,
        System::Kafka | System::Outside => 60_000.0,
        System::KafkaSynced => 2_400.0,
    }
}
