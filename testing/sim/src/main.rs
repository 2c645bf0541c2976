//! The simulator's command line.

mod plant;

use std::process::ExitCode;
use std::time::{Duration, Instant, SystemTime};

use clap::{Args, Parser};
use hawser_sim::{Campaign, LongMove, log};
use tracing::Level;

/// A broken promise can be very long. A replay prints all of it.
const REASON_CHARACTERS: usize = 500;

/// Runs a whole Hawser cluster in one thread from one seed, breaks it, and checks its promises.
#[derive(Parser)]
enum Command {
    /// Runs a fixed range of seeds.
    Run {
        #[arg(long, default_value_t = 2000)]
        seeds: u64,
        #[arg(long, default_value_t = 0)]
        from: u64,
        #[command(flatten)]
        limits: Limits,
    },
    /// Runs fresh seeds for a while.
    Soak {
        #[arg(long, default_value_t = 30)]
        minutes: u64,
        #[command(flatten)]
        limits: Limits,
    },
    /// Runs one seed, and tells what happens.
    Replay {
        seed: u64,
        /// `info` shows faults and metadata, `debug` all that is sent, `trace` also its arrival.
        #[arg(long, default_value_t = Level::INFO)]
        log: Level,
    },
    /// Moves a huge, busy replica over disks and links that are only modelled.
    LongMove {
        #[arg(long, default_value_t = 2000)]
        history_gb: u64,
        #[arg(long, default_value_t = 50)]
        live_mb_per_s: u64,
        #[arg(long, default_value_t = 1000)]
        disk_mb_per_s: u64,
        /// Into the target.
        #[arg(long, default_value_t = 1250)]
        link_mb_per_s: u64,
    },
    /// Plants each known bug in a scratch copy of the source, and shows that a run catches it.
    Plant {
        /// Only the bugs of these names.
        bugs: Vec<String>,
        #[arg(long, default_value_t = 2000)]
        seeds: u64,
    },
}

#[derive(Args)]
struct Limits {
    /// Gives up after this many failures.
    #[arg(long, default_value_t = 5)]
    failures: usize,
    /// One for each core, unless this is given.
    #[arg(long)]
    threads: Option<usize>,
}

fn main() -> anyhow::Result<ExitCode> {
    let passed = match Command::parse() {
        Command::Run { seeds, from, limits } => wage(from..from + seeds, Duration::MAX, &limits),
        Command::Soak { minutes, limits } => {
            let from = SystemTime::UNIX_EPOCH.elapsed()?.as_secs() * 1000;
            wage(from..u64::MAX, Duration::from_secs(minutes * 60), &limits)
        }
        Command::Replay { seed, log } => {
            log::print(log);
            let outcome = hawser_sim::run(seed);
            println!("{}seed {seed} passed, with trace {:016x}", outcome.coverage, outcome.trace);
            true
        }
        Command::LongMove { history_gb, live_mb_per_s, disk_mb_per_s, link_mb_per_s } => {
            let long_move = LongMove {
                history_bytes: history_gb * 1_000_000_000,
                live_bytes_per_s: live_mb_per_s * 1_000_000,
                disk_bytes_per_s: disk_mb_per_s * 1_000_000,
                target_link_bytes_per_s: link_mb_per_s * 1_000_000,
            };
            println!("{}", long_move.run());
            true
        }
        Command::Plant { bugs, seeds } => plant::plant(&bugs, seeds)?,
    };
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn wage(seeds: std::ops::Range<u64>, time_limit: Duration, limits: &Limits) -> bool {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let (threads, began) = (limits.threads.unwrap_or(cores), Instant::now());
    let findings = Campaign { seeds, time_limit, most_failures: limits.failures, threads }.wage();
    println!("{}digest of all traces: {:016x}", findings.coverage, findings.digest);
    for (seed, reason) in &findings.failures {
        let reason: String = reason.replace('\n', " ").chars().take(REASON_CHARACTERS).collect();
        println!("seed {seed} failed at {reason}");
        println!("    cargo run --release -p hawser-sim -- replay {seed} --log debug");
    }
    println!(
        "{} seeds passed and {} failed: {:.1} simulated hours in {:.0} s on {threads} threads",
        findings.passed,
        findings.failures.len(),
        findings.simulated.as_secs_f64() / 3600.0,
        began.elapsed().as_secs_f64(),
    );
    let unreached = findings.unreached();
    if !unreached.is_empty() {
        println!("but no seed ever reached these, so they went untested: {unreached:?}");
    }
    findings.failures.is_empty() && unreached.is_empty()
}
