//! Measures Hawser and Apache Kafka side by side. `docs/performance.md` has the results.

mod account;
mod admin;
mod backfill;
mod bad_day;
mod breadth;
mod card;
mod cores;
mod costs;
mod crowd;
mod device;
mod generator;
mod group;
mod history;
mod host;
mod link;
mod load;
mod measurement;
mod memory;
mod mirror;
mod moves;
mod overload;
mod page_cache;
mod plot;
mod restart;
mod rig;
mod scale;
mod search;
mod secure;
mod space;
mod speed;
mod stalls;
mod storm;
mod stub;
mod table;
mod team;
mod tiering;
mod tls;
mod traffic;
mod unrest;
mod usage;
mod wire;

use std::fs;
use std::path::PathBuf;

use anyhow::Result;
use clap::{Parser, Subcommand};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Measures Hawser and Apache Kafka side by side, checking every event.
///
/// Kafka needs a JDK and Maven, and is fetched on first use. HAWSER_BIN names a Hawser binary to
/// measure instead of the one built from this tree.
#[derive(Debug, Parser)]
struct Arguments {
    #[command(subcommand)]
    benchmark: Benchmark,
    /// The folder for tables, JSON and plots.
    #[arg(long, global = true, default_value = "target/bench")]
    out: PathBuf,
}

#[derive(Debug, Subcommand)]
enum Benchmark {
    /// The scorecard: each target of speed, for Hawser beside another build and Kafka, in turns.
    Card(card::Card),
    /// Prints one scorecard from the runs that several calls of `card` saved.
    CardSum(card::Sum),
    /// How many events a second are acknowledged, how soon, and at what cost.
    Speed(speed::Speed),
    /// Where the waits and the cores go under Tidewater's load, for each shape of cluster.
    Account(account::Account),
    /// The rate and the CPU of many small loads of stock clients.
    Breadth(breadth::Breadth),
    /// How long writes wait when a broker or a disk fails under load.
    Stalls(stalls::Stalls),
    /// How soon a killed broker serves again.
    Restart(restart::Restart),
    /// How fast a busy replica moves, and how much the other partitions feel it.
    Move(moves::Move),
    /// How fast a move, a drain or a rebuild goes under the fleet, and how much the fleet feels it.
    Backfill(backfill::Backfill),
    /// What happens when far more is offered than the cluster can take.
    Overload(overload::Overload),
    /// How soon impatient producers get through a narrow link after an outage. It needs root.
    Storm(storm::Storm),
    /// How much of a device's bandwidth a group, or one partition's reader, reads cold history with.
    History(history::History),
    /// How fast a mirror copies history, how far it trails the fleet, and how soon it is promoted.
    Mirror(mirror::Mirror),
    /// What uploading costs the fleet, and how fast tiered history is moved and replayed.
    Tiering(tiering::Tiering),
    /// How much space stays in use after topics expire and replicas move.
    Space(space::Space),
    /// Runs beside a broker on another machine, and tells --hosts what Linux counts there.
    Export(host::Export),
    /// Stands in for a broker, but only forwards, fsyncs and answers, to find what the machines allow.
    Stub(stub::Stub),
    /// Draws the curves of several speed runs together.
    Plot(plot::Plot),
    /// How soon a large consumer group settles.
    Group(group::Group),
    /// What it costs for every producer to write to every partition.
    Crowd(crowd::Crowd),
    /// How soon half a million producers are served when they all reconnect and retry.
    Stampede(crowd::Stampede),
    /// The most memory that hostile clients make a broker and a controller use.
    Memory(memory::Memory),
    /// Tidewater's 150 brokers on this machine, through one trouble after another.
    Scale(scale::Scale),
    /// A share of Tidewater's load, for a cluster that runs elsewhere.
    ScalePart(scale::Part),
    /// Adds up what the shares saw.
    ScaleSum(scale::Sum),
    /// Draws several such sums against the size of the cluster.
    ScaleGrowth(scale::Growth),
}

fn main() -> Result<()> {
    let Arguments { benchmark, out } = Arguments::parse();
    fs::create_dir_all(&out)?;
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;
    match benchmark {
        Benchmark::Card(card) => card.run(&out),
        Benchmark::CardSum(sum) => sum.run(&out),
        Benchmark::Speed(speed) => speed.run(&out),
        Benchmark::Account(account) => account.run(&out),
        Benchmark::Breadth(breadth) => breadth.run(&out),
        Benchmark::Stalls(stalls) => stalls.run(&out),
        Benchmark::Restart(restart) => restart.run(&out),
        Benchmark::Scale(scale) => scale.run(&out),
        Benchmark::ScalePart(part) => part.run(),
        Benchmark::ScaleSum(sum) => sum.run(&out),
        Benchmark::ScaleGrowth(growth) => growth.run(&out),
        Benchmark::Crowd(crowd) => crowd.run(&out),
        Benchmark::Stampede(stampede) => stampede.run(&out),
        Benchmark::Memory(memory) => memory.run(&out),
        Benchmark::Move(moving) => moving.run(&out),
        Benchmark::Backfill(backfill) => backfill.run(&out),
        Benchmark::Overload(overload) => overload.run(&out),
        Benchmark::Storm(storm) => storm.run(&out),
        Benchmark::History(history) => history.run(&out),
        Benchmark::Mirror(mirror) => mirror.run(&out),
        Benchmark::Tiering(tiering) => tiering.run(&out),
        Benchmark::Space(space) => space.run(&out),
        Benchmark::Export(export) => export.run(),
        Benchmark::Stub(stub) => stub.run(),
        Benchmark::Plot(plot) => plot.run(&out),
        Benchmark::Group(group) => group.run(&out),
    }
}
