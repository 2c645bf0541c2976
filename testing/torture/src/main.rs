//! The `torture` command.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Result, ensure};
use clap::Parser;
use hawser_torture::check::{Summary, check};
use hawser_torture::history::{self, Entry, Moment};
use hawser_torture::nemesis::operator::{Desk, Operator};
use hawser_torture::record::{Clients, Load, Pen, Recorder, history_path, replicas};
use hawser_torture::trial::{self, Variety};
use hawser_torture::wire::Survey;

const ROUNDS: u32 = 12;

/// Breaks a real cluster under load, records what clients saw, and checks every promise.
#[derive(Parser)]
#[command(name = "torture")]
enum Command {
    /// Run the faults of one seed against a cluster on this machine
    Run {
        #[arg(long)]
        seed: u64,
        #[arg(long, default_value_t = ROUNDS)]
        rounds: u32,
        #[arg(long, value_enum, default_value_t)]
        variety: Variety,
    },
    /// Upgrade a cluster of an earlier release under load and faults, roll it back, and upgrade it for good
    Upgrade {
        /// That release's `hawser`
        #[arg(long, value_name = "BINARY")]
        from: PathBuf,
        #[arg(long)]
        seed: u64,
        /// Rounds of faults at each mix of the releases
        #[arg(long, default_value_t = 1)]
        rounds: u32,
    },
    /// Run one fresh seed after another
    Soak(Soak),
    /// Put load on a cluster that something else breaks, and write its history
    Record(Record),
    /// Write the replicas on a stopped broker's disks as a history
    Dump {
        /// The cluster's name, as in its configuration
        #[arg(long)]
        cluster: String,
        #[arg(long, value_name = "ID")]
        broker: u32,
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        #[arg(required = true)]
        disks: Vec<PathBuf>,
    },
    /// Check a history together with every broker's dump
    Check {
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
}

#[derive(clap::Args)]
struct Soak {
    /// For how long new seeds are started
    #[arg(long, default_value_t = 60)]
    minutes: u64,
    /// [default: the time]
    #[arg(long)]
    first_seed: Option<u64>,
    #[arg(long, default_value_t = ROUNDS)]
    rounds: u32,
    /// Seeds take turns at these
    #[arg(
        long,
        value_enum,
        value_delimiter = ',',
        default_value = "usual,sorting,unsorted,crowded,compacting,changing,secure,expiring,careless,tiered,sharing"
    )]
    varieties: Vec<Variety>,
    /// Clusters at once, if there are three cores for each
    #[arg(long, default_value_t = 8)]
    jobs: usize,
}

#[derive(clap::Args)]
struct Record {
    /// Every broker's address
    #[arg(long, value_delimiter = ',', required = true, value_name = "HOST:PORT")]
    brokers: Vec<String>,
    /// After this the faults must have stopped, and the cluster must heal
    #[arg(long)]
    seconds: u64,
    /// Keep moving replicas, as this seed decides
    #[arg(long, value_name = "SEED")]
    moves: Option<u64>,
    /// For the history and the clients' logs
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    load: Load,
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Run { seed, rounds, variety } => {
            trial::random(seed, rounds, variety).map(|it| println!("passed: {it}"))
        }
        Command::Upgrade { from, seed, rounds } => {
            trial::upgrade(&from, seed, rounds).map(|it| println!("passed: {it}"))
        }
        Command::Soak(soak) => soak.run(),
        Command::Record(record) => record.run(),
        Command::Dump { cluster, broker, out, disks } => dump(&cluster, broker, &disks, &out),
        Command::Check { files } => {
            let verdict = check(&history::load(&files)?);
            println!("{verdict}");
            ensure!(verdict.broken.is_empty(), "promises were broken");
            Ok(())
        }
    }
}

impl Soak {
    fn run(&self) -> Result<()> {
        let first = self.first_seed.unwrap_or(UNIX_EPOCH.elapsed()?.as_secs() * 1000);
        let (next, end) =
            (AtomicU64::new(first), Instant::now() + Duration::from_secs(self.minutes * 60));
        let (total, failed) = (Mutex::new(Summary::default()), Mutex::new(Vec::new()));
        let job = || {
            while Instant::now() < end && failed.lock().unwrap().len() < trial::FAILURES_KEPT {
                let seed = next.fetch_add(1, Ordering::Relaxed);
                // The seed's lowest digits choose the cluster's shape, so each variety meets all.
                let count = self.varieties.len() as u64;
                let variety = self.varieties[((seed + seed / count) % count) as usize];
                match trial::random(seed, self.rounds, variety) {
                    Ok(summary) => {
                        println!("seed {seed} ({variety:?}) passed: {summary}");
                        total.lock().unwrap().add(&summary);
                    }
                    Err(error) => {
                        println!("{error:#}");
                        failed.lock().unwrap().push(seed);
                    }
                }
            }
        };
        std::thread::scope(|scope| (0..self.jobs).for_each(|_| drop(scope.spawn(job))));
        println!(
            "seeds {first}..{}; those that passed had {}",
            next.into_inner(),
            total.into_inner()?
        );
        let failed = failed.into_inner()?;
        ensure!(failed.is_empty(), "these seeds failed: {failed:?}");
        Ok(())
    }
}

impl Record {
    fn run(&self) -> Result<()> {
        fs::create_dir_all(&self.dir)?;
        let pen = Pen::create(&history_path(&self.dir))?;
        let outcome = self.record(&pen);
        pen.flush().and(outcome)
    }

    fn record(&self, pen: &Pen) -> Result<()> {
        let mut recorder = Recorder::start(
            Survey::of(&self.brokers, None),
            &self.load,
            &Clients::install()?,
            pen.clone(),
            &self.dir,
        )?;
        let operator = self.moves.map(|seed| {
            let operator = Operator::new(recorder.survey().clone(), pen.clone(), seed);
            recorder.runtime().spawn(operator.work(Desk::default()))
        });
        println!("the load has started");
        std::thread::sleep(Duration::from_secs(self.seconds));
        operator.inspect(|operator| operator.abort());
        let since = Moment::now();
        recorder.wait("every partition to take a write", || recorder.stall(since))?;
        recorder.finish(|| Ok(()))
    }
}

fn dump(cluster: &str, broker: u32, disks: &[PathBuf], out: &Path) -> Result<()> {
    let pen = Pen::create(out)?;
    // This machine's clock is not the recorder's. All that is known is that the dump came last.
    let date = |event| Entry { at: Moment(u64::MAX), event };
    for disk in disks {
        replicas::read(disk, cluster, broker)?
            .into_iter()
            .for_each(|replica| pen.write_dated(date(replica)));
    }
    pen.flush()
}
