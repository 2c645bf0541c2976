//! One run's column of the table.

use serde::Serialize;

use super::threads::Scheduled;
use super::watch::{Watched, total};
use crate::generator::{PRODUCERS_THREAD, Second, Tally};
use crate::load::Load;
use crate::measurement::Measurement;
use crate::table::number;

/// Kinds of thread that use less of a core than this, on all brokers together, get no row.
const LEAST_CORES: f64 = 0.05;
const LEAST_CORES_IN_HEADLINE: f64 = 0.3;
const STAGES: [&str; 5] = ["admission", "append", "fsync", "followers", "answer"];
/// From a batch's append until its commit: the leader feeds it, the follower stores it, the
/// follower tells that it is durable, and the leader hears that.
const BROKER_TURNS_OF_A_COMMIT: f64 = 4.0;

#[derive(Default, Serialize)]
pub struct Figures {
    pub rows: Vec<(String, String)>,
    pub headline: String,
    p99_ms_by_second: Vec<f64>,
}

impl Figures {
    pub fn new(load: &Load, peers: f64, run: &Measurement, tally: &Tally, seen: &Watched) -> Self {
        let mut figures = Self::default();
        figures.row("events a second; peers", [run.acknowledged_per_second, peers]);
        figures.waits(load, run, tally, seen);
        if seen.has_metrics() {
            figures.commit(load, seen);
        }
        figures.cores(run, seen);
        figures.row("file system at its fullest, GB: used; free", seen.space_gb);
        let retries: u64 = run.retries.values().sum();
        figures
            .row("batches sent again; new epochs", [retries as f64, run.unrest.new_epochs as f64]);
        figures.headline = headline(peers, run, tally, seen);
        figures.p99_ms_by_second = run.ack_p99_ms_by_second.clone();
        figures
    }

    fn waits(&mut self, load: &Load, run: &Measurement, tally: &Tally, seen: &Watched) {
        let (probes, typical) = (&seen.probes, tally.legs.between(0.4, 0.6));
        let least = |linger: f64, echo: f64, fsync: f64| linger + 2.0 * echo + fsync;
        let limits = [
            least(typical.linger, probes.echo.mean_ms(), probes.fsync.mean_ms()),
            least(load.linger.as_secs_f64() * 1e3, probes.echo.p99_ms(), probes.fsync.p99_ms()),
        ];
        self.row("linger, two echoes and an fsync: mean; p99", limits);
        self.row("wait: p50; p99; p99.9", [run.ack_p50_ms, run.ack_p99_ms, run.ack_p999_ms]);
        let slowest = tally.legs.between(0.99, 1.0);
        for (which, it) in [("middle fifth", typical), ("slowest 1%", slowest)] {
            let name = format!("{which}: linger; held; sent late; in flight");
            self.row(&name, [it.linger, it.held, it.late, it.in_flight]);
        }
        let [second, broker] = tally.greatest_shares_of_slowest();
        let shares = [second, broker, slowest.share_of_busy_producers].map(|it| it * 100.0);
        self.row("slowest 1%, % in one second; of one broker; of ten producers", shares);
        let mut by_second = Vec::from_iter(seen.stolen_cores.iter().zip(&run.ack_p99_ms_by_second));
        by_second.sort_by(|a, b| a.1.total_cmp(b.1));
        let (median, worst) = (by_second[by_second.len() / 2], by_second[by_second.len() - 1]);
        self.row("median second: p99; cores stolen", [*median.1, *median.0]);
        self.row("worst second: p99; cores stolen", [*worst.1, *worst.0]);
        self.row("generator's lag, p99", [run.generator_lag_p99_ms]);
        let probes = [&probes.host, &probes.core, &probes.echo, &probes.fsync];
        self.row("probes, mean: host; core; echo; fsync", probes.map(|it| it.mean_ms()));
        self.row("probes, p99: host; core; echo; fsync", probes.map(|it| it.p99_ms()));
    }

    /// The brokers time the whole. Its parts are estimates. While cores are to spare, the rest is
    /// the wait for the timetable.
    fn commit(&mut self, load: &Load, seen: &Watched) {
        let stages = STAGES.map(|it| seen.mean_ms("write_stage_seconds", it));
        self.row(&format!("stages, mean: {}", STAGES.join("; ")), stages);
        self.row("a write until fsynced, mean", [seen.mean_ms("disk_fsync_wait_seconds", "")]);
        let steps = seen.rate("broker_steps_total", "");
        let kind = |name| seen.brokers.get(name).copied().unwrap_or_default();
        let (broker, journal) = (kind("broker"), kind("journal"));
        let path_ms = Scheduled::default()
            .plus(broker, BROKER_TURNS_OF_A_COMMIT * 1e3 / steps)
            .plus(journal, 1e3 / journal.turns.max(1.0));
        let (whole, fsync) = (seen.mean_ms("commit_wait_seconds", ""), seen.probes.fsync.mean_ms());
        // The probe's two wake-ups would count the wait for a core twice.
        let echo = seen.probes.echo.least_ms();
        let rest = whole - echo - fsync - path_ms.running - path_ms.waiting;
        self.row("commit, mean", [whole]);
        let parts = [echo, fsync, path_ms.running, path_ms.waiting, rest];
        self.row("of that: echo; fsync; computing; for a core; the rest", parts);
        let each = [steps, seen.rate("peer_sent_messages_total", "")];
        let each = each.map(|it| it / f64::from(load.brokers));
        self.row("a broker's steps a second; messages to peers", each);
    }

    fn cores(&mut self, run: &Measurement, seen: &Watched) {
        let (brokers, generator) = (total(&seen.brokers), total(&seen.generator));
        let cores = [brokers.running, seen.controllers.running, generator.running];
        self.row("cores: brokers; controllers; generator", cores);
        self.row("stolen, % of the time wanted", [stolen_percent(seen)]);
        let cost = run.usage.cluster_cores * 1e6 / run.acknowledged_per_second;
        self.row(
            "an event's CPU, us; wake-ups",
            [cost, brokers.turns / run.acknowledged_per_second],
        );
        let kinds = seen.brokers.iter().filter(|(_, it)| it.running >= LEAST_CORES);
        for (kind, it) in kinds.chain(seen.generator.get_key_value(PRODUCERS_THREAD)) {
            let name = format!("`{kind}` threads: running; waiting for a core; wake-ups a ms");
            self.row(&name, [it.running, it.waiting, it.turns / 1e3]);
        }
    }

    fn row<const N: usize>(&mut self, name: &str, values: [f64; N]) {
        let cell = |it: f64| match it {
            _ if it.fract() == 0.0 => format!("{it:.0}"),
            -1.0..1.0 => format!("{it:.2}"),
            _ => number(it),
        };
        self.rows.push((name.into(), values.map(cell).join("; ")));
    }
}

/// The main figures in one line, and then the cores of the busier kinds of thread.
fn headline(peers: f64, run: &Measurement, tally: &Tally, seen: &Watched) -> String {
    let main = [
        ("rate", run.acknowledged_per_second),
        ("p50", run.ack_p50_ms),
        ("p99", run.ack_p99_ms),
        ("p999", run.ack_p999_ms),
        ("median-second", Second::median_p99_ms(&tally.seconds)),
        ("cores", run.usage.cluster_cores),
        ("peers", peers),
        ("lag", run.generator_lag_p99_ms),
        ("stolen%", stolen_percent(seen)),
        ("retries", run.retries.values().sum::<u64>() as f64),
    ];
    let kinds = seen.brokers.iter().map(|(kind, it)| (kind.as_str(), it.running));
    let all = main.into_iter().chain(kinds.filter(|it| it.1 >= LEAST_CORES_IN_HEADLINE));
    Vec::from_iter(all.map(|(name, value)| format!("{name}={}", number(value)))).join(" ")
}

fn stolen_percent(seen: &Watched) -> f64 {
    let stolen = seen.stolen_cores.iter().sum::<f64>() / seen.stolen_cores.len() as f64;
    let running = [total(&seen.brokers), seen.controllers, total(&seen.generator)];
    100.0 * stolen / (stolen + running.iter().map(|it| it.running).sum::<f64>())
}
