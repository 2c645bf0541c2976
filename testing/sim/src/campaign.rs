//! Runs many seeds on all cores, and gathers what they found.

use std::cell::RefCell;
use std::ops::Range;
use std::panic;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use crate::coverage::Coverage;
use crate::faults::DELICATE_MOMENTS;
use crate::log;
use crate::run::{Outcome, run};

/// One seed in this many is run twice, to show that it replays exactly.
const REPLAYED_ONE_IN: u64 = 50;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

/// Besides the delicate moments.
const RARE_EVENTS: &[&str] = &[
    "client: kept its sequence in a new topic",
    "client: restarted its sequence",
    "client: retried a batch from before its last five",
    "client: reused a sequence for other records",
    "client: sent a disk's own frames",
    "client: sent old records",
    "client: sent records dated in the future",
    "client: sent records without timestamps",
    "client: wrote under another's producer id",
    "compaction: purged",
    "disk: asked for a save",
    "disk: found corruption",
    "disk: reopened with damage",
    "disk: reported full",
    "expiry: a group's offset was forgotten",
    "expiry: a producer came back",
    "expiry: a transaction timed out",
    "expiry: a transactional id was forgotten",
    "fault: all clocks at once",
    "fault: clock ahead",
    "fault: clock behind",
    "fault: clock of a controller",
    "fault: clock wrong for good",
    "fault: clocks of several nodes",
    "fault: index lost",
    "fault: journal file lost",
    "fault: older disk",
    "fault: older disk that only a witness shows up",
    "fault: wipe",
    "fetch: sent to a follower",
    "journal: commits spaced",
    "journal: index rebuilt",
    "journal: read for the broker",
    "journal: sorted into a segment",
    "journal: outline recycled",
    "fault: wipe of a controller",
    "move: cancelled",
    "node: died during recovery",
    "produce: a retry was acknowledged",
    "retention: a batch went by size",
    "retention: a batch went by time",
    "retention: a topic's policy changed",
    "siege: everything went on",
    "siege: links cut",
    "tier: a disk gave up uploaded records",
    "tier: an object was deleted",
    "tier: found corruption",
    "tier: read an abort",
    "tier: searched by epoch",
    "tier: searched by time",
    "tier: turned off",
];

thread_local! {
    static LAST_PANIC: RefCell<String> = const { RefCell::new(String::new()) };
}

pub struct Campaign {
    pub seeds: Range<u64>,
    /// No seed is begun after this long.
    pub time_limit: Duration,
    /// Nor after this many have failed.
    pub most_failures: usize,
    pub threads: usize,
}

#[derive(Default)]
pub struct Findings {
    pub passed: u64,
    pub simulated: Duration,
    pub coverage: Coverage,
    /// The sum of the passed seeds' traces, which hash every byte sent and its time. A change that
    /// is meant to alter no behaviour must leave it the same.
    pub digest: u64,
    /// In order of seed, each with its reason.
    pub failures: Vec<(u64, String)>,
}

impl Campaign {
    /// Takes over the process's panic hook.
    pub fn wage(&self) -> Findings {
        panic::set_hook(Box::new(|panic| {
            LAST_PANIC.set(format!("{} {panic}", log::scene().trim()))
        }));
        let (next, findings) = (AtomicU64::new(self.seeds.start), Mutex::new(Findings::default()));
        let began = Instant::now();
        thread::scope(|scope| {
            for worker in 0..self.threads {
                let (next, findings) = (&next, &findings);
                scope.spawn(move || self.work(worker == 0, next, findings, began));
            }
        });
        drop(panic::take_hook());
        let mut findings = findings.into_inner().expect("no seed runs under the lock");
        findings.failures.sort();
        findings
    }

    fn work(&self, reports: bool, next: &AtomicU64, findings: &Mutex<Findings>, began: Instant) {
        let mut reported = began;
        loop {
            let seed = next.fetch_add(1, Ordering::Relaxed);
            if seed >= self.seeds.end || began.elapsed() > self.time_limit {
                return;
            }
            let result =
                panic::catch_unwind(|| run_and_replay(seed)).map_err(|_| LAST_PANIC.take());
            let mut findings = findings.lock().expect("no seed runs under the lock");
            if result.is_err() {
                eprintln!("seed {seed} has failed");
            }
            findings.add(seed, result);
            if findings.failures.len() >= self.most_failures {
                return;
            }
            if reports && reported.elapsed() > PROGRESS_INTERVAL {
                reported = Instant::now();
                eprintln!("{} seeds passed, {} failed", findings.passed, findings.failures.len());
            }
        }
    }
}

impl Findings {
    /// The rare events that so many seeds should have reached, and did not.
    pub fn unreached(&self) -> Vec<&'static str> {
        let due =
            DELICATE_MOMENTS.iter().chain(RARE_EVENTS).copied().filter(|_| self.passed >= 1000);
        due.filter(|event| self.coverage.times(event) == 0).collect()
    }

    fn add(&mut self, seed: u64, result: Result<Outcome, String>) {
        match result {
            Ok(outcome) => {
                self.passed += 1;
                self.digest = self.digest.wrapping_add(outcome.trace);
                self.simulated += outcome.simulated;
                self.coverage.add(&outcome.coverage);
            }
            Err(reason) => self.failures.push((seed, reason)),
        }
    }
}

fn run_and_replay(seed: u64) -> Outcome {
    let outcome = run(seed);
    if seed.is_multiple_of(REPLAYED_ONE_IN) {
        assert_eq!(run(seed).trace, outcome.trace, "a second run of the seed went differently");
    }
    outcome
}
