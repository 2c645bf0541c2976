//! How long each kind of thread has run, and has waited for a core, by the scheduler's own count.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

/// Seconds and counts, or after [`Threads::rates_since`] the same for each second.
#[derive(Clone, Copy, Debug, Default)]
pub struct Scheduled {
    pub running: f64,
    /// Runnable, while its core ran another thread.
    pub waiting: f64,
    /// How often it was given a core.
    pub turns: f64,
}

/// Each with its kind, which is its name without a number.
pub struct Threads(BTreeMap<PathBuf, (String, Scheduled)>);

impl Scheduled {
    pub fn of(task: &Path) -> Option<Self> {
        let text = fs::read_to_string(task.join("schedstat")).ok()?;
        let mut numbers = text.split_whitespace().map(|it| it.parse::<f64>().ok());
        let (running, waiting, turns) = (numbers.next()??, numbers.next()??, numbers.next()??);
        Some(Self { running: running / 1e9, waiting: waiting / 1e9, turns })
    }

    pub fn plus(self, other: Self, times: f64) -> Self {
        Self {
            running: self.running + other.running * times,
            waiting: self.waiting + other.waiting * times,
            turns: self.turns + other.turns * times,
        }
    }
}

impl Threads {
    pub fn of(pids: &[u32]) -> Self {
        let folders = pids.iter().filter_map(|pid| fs::read_dir(format!("/proc/{pid}/task")).ok());
        let read = |task: PathBuf| {
            let name = fs::read_to_string(task.join("comm")).ok()?;
            let kind = name.trim_end_matches(|it: char| !it.is_alphabetic()).to_owned();
            Scheduled::of(&task).map(|it| (task, (kind, it)))
        };
        Self(folders.flatten().flatten().filter_map(|it| read(it.path())).collect())
    }

    /// By kind. Threads that have ended meanwhile are left out.
    pub fn rates_since(&self, then: &Self, seconds: f64) -> BTreeMap<String, Scheduled> {
        let mut kinds = BTreeMap::<_, Scheduled>::new();
        for (task, (kind, now)) in &self.0 {
            let before = then.0.get(task).map(|it| it.1).unwrap_or_default();
            let sum = kinds.entry(kind.clone()).or_default();
            *sum = sum.plus(now.plus(before, -1.0), seconds.recip());
        }
        kinds
    }
}
