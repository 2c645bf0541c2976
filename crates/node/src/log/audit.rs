//! Bounds the rate of the [audit log](hawser_access::audit).
//!
//! # Invariant
//!
//! Each user has an allowance for each kind of line, so a flood of one kind hides
//! nothing else. What is left out is counted, and the count is logged. The first is counted at once, so the
//! log of a process that was killed shows whose last count is missing.

use std::collections::HashMap;
use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use hawser_access::audit::{CHANGES, DENIALS, LOGINS, OFFSETS};
use parking_lot::Mutex;
use tracing::field::{Field, Visit};
use tracing::{Event, Subscriber};
use tracing_subscriber::layer::{Context, Layer};

const INTERVAL: Duration = Duration::from_secs(10);
/// How many lines of each kind a user may cause in one interval.
const ALLOWANCES: [(&str, u64); 4] = [(CHANGES, 2000), (DENIALS, 50), (LOGINS, 50), (OFFSETS, 5)];
/// Further users in one interval get one line of a kind.
const USERS_WITH_AN_ALLOWANCE: usize = 100;
/// Further ones are counted together, with the clients that have not logged in.
const MOST_USERS: usize = 2000;

#[derive(Clone, Default)]
pub struct AuditLimit(Arc<[Counts; ALLOWANCES.len()]>);

/// The lines of one kind that each user has caused in this interval.
#[derive(Default)]
struct Counts(Mutex<HashMap<String, Count>>);

struct Count {
    left: u64,
    /// How many were left out after the first.
    dropped: Option<u64>,
}

impl AuditLimit {
    pub fn start() -> Self {
        let limit = Self::default();
        let shared = limit.clone();
        let run = move || {
            let mut reported = 0;
            loop {
                std::thread::sleep(INTERVAL);
                shared.end_interval();
                super::BACKLOG.end_interval();
                // If this line is dropped too, that raises the total, so it is logged again.
                let total = super::dropped_lines();
                if std::mem::replace(&mut reported, total) < total {
                    tracing::warn!(
                        target: "audit", audit = "overflow", user = "",
                        "{total} lines have been dropped since the start, while standard error took none"
                    );
                }
            }
        };
        std::thread::Builder::new().name("audit".to_owned()).spawn(run).expect("a thread starts");
        limit
    }

    pub fn end_interval(&self) {
        for (Counts(counts), (target, _)) in self.0.iter().zip(ALLOWANCES) {
            let (counts, kind) =
                (std::mem::take(&mut *counts.lock()), target.replace("audit::", ""));
            let counts = counts.into_iter().filter_map(|(user, it)| Some((user, it.dropped?)));
            for (user, more) in counts.filter(|it| it.1 > 0) {
                tracing::warn!(target: "audit", audit = "overflow", user, "{more} more {kind} were not logged");
            }
        }
    }
}

impl<S: Subscriber> Layer<S> for AuditLimit {
    fn event_enabled(&self, event: &Event, _: Context<S>) -> bool {
        let mut kinds = self.0.iter().zip(ALLOWANCES);
        let kind = kinds.find(|(_, (target, _))| *target == event.metadata().target());
        kind.is_none_or(|(counts, (target, most))| {
            let mut counter = Counter { counts, most, is_allowed: true, overflowing: None };
            event.record(&mut counter);
            if let Some(user) = counter.overflowing {
                tracing::warn!(
                    target: "audit", audit = "overflow", user,
                    "1 of the {} was not logged; further ones are counted", target.replace("audit::", "")
                );
            }
            counter.is_allowed
        })
    }
}

/// Counts an event for the user that it names.
struct Counter<'a> {
    counts: &'a Counts,
    most: u64,
    is_allowed: bool,
    /// The user, if this is the first of its lines that is left out.
    overflowing: Option<String>,
}

impl Visit for Counter<'_> {
    fn record_str(&mut self, field: &Field, user: &str) {
        if field.name() == "user" {
            let mut counts = self.counts.0.lock();
            let has_own = counts.len() < MOST_USERS || counts.contains_key(user);
            let left = if counts.len() < USERS_WITH_AN_ALLOWANCE { self.most } else { 1 };
            let user = if has_own { user } else { "" };
            let count = counts.entry(user.to_owned()).or_insert(Count { left, dropped: None });
            self.is_allowed = count.left > 0;
            match &mut count.dropped {
                _ if self.is_allowed => count.left -= 1,
                Some(more) => *more += 1,
                None => (count.dropped, self.overflowing) = (Some(0), Some(user.to_owned())),
            }
        }
    }

    fn record_debug(&mut self, _: &Field, _: &dyn Debug) {}
}
