//! Tells the disks' [budget of cores](Cores) how the broker's thread is faring.
//!
//! # Invariant
//!
//! A step pays for a system call only a few times in each of the budget's intervals.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use hawser_model::Instant;
use hawser_storage::pacer::Cores;

const REPORT_INTERVAL: Duration = Duration::from_millis(40);
/// Admission holds writes back for moments at any load. It counts once it has for this share of the last
/// half second.
const HELD_SHARE: f64 = 0.25;
const HELD_MEMORY: Duration = Duration::from_millis(500);

/// It must stay on the thread that made it.
pub struct Pressure {
    cores: Cores,
    /// `None` on a kernel that keeps no such statistics.
    schedule: Option<File>,
    /// How long the thread has waited for a core, in nanoseconds, and how often it has had one.
    totals: [u64; 2],
    held_share: f64,
    reported_at: Instant,
}

impl Pressure {
    pub fn new(cores: Cores) -> Self {
        let schedule = File::open("/proc/thread-self/schedstat").ok();
        let (totals, held_share, reported_at) = Default::default();
        Self { cores, schedule, totals, held_share, reported_at }
    }

    /// Returns how long the thread has waited for a core in each turn, whenever that has been measured anew.
    pub fn end_step(
        &mut self,
        writes_wait: impl FnOnce() -> bool,
        now: Instant,
    ) -> Option<Duration> {
        let time = now - self.reported_at;
        if time < REPORT_INTERVAL {
            return None;
        }
        let weight = time.div_duration_f64(HELD_MEMORY).min(1.0);
        self.held_share += weight * (f64::from(u8::from(writes_wait())) - self.held_share);
        let totals = self.read_totals().unwrap_or(self.totals);
        let [waited, turns] = [0, 1].map(|it| totals[it].saturating_sub(self.totals[it]));
        let core_wait = Duration::from_nanos(waited / turns.max(1));
        self.cores.report(core_wait, self.held_share > HELD_SHARE, now);
        (self.totals, self.reported_at) = (totals, now);
        Some(core_wait)
    }

    fn read_totals(&self) -> Option<[u64; 2]> {
        let mut line = [0; 80];
        let size = self.schedule.as_ref()?.read_at(&mut line, 0).ok()?;
        let mut fields = str::from_utf8(&line[..size]).ok()?.split_whitespace().skip(1);
        Some([fields.next()?.parse().ok()?, fields.next()?.parse().ok()?])
    }
}
