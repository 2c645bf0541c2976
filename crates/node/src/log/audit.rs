//! Bounds the rate of the [audit log](hawser_access::audit).
//!
//! # Invariant
//!
//! Each user has an allowance for each kind of line, so a flood of one kind hides
//! nothing else. What is left out is counted, and the count is logged.

use std::collections::HashMap;
use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use hawser_access::audit::{CHANGES, DENIALS, OFFSETS};
use parking_lot::Mutex;
use tracing::field::{Field, Visit};
use tracing::{Event, Subscriber};
use tracing_subscriber::layer::{Context, Layer};

const INTERVAL: Duration = Duration::from_secs(10);
/// How many lines of each kind a user may cause in one interval.
const ALLOWANCES: [(&str, u64); 3] = [(CHANGES, 2000), (DENIALS, 50), (OFFSETS, 5)];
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
    dropped: u64,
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
            for (user, Count { dropped: more, .. }) in
                counts.into_iter().filter(|it| it.1.dropped > 0)
            {
                tracing::warn!(target: "audit", audit = "overflow", user, "{more} more {kind} were not logged");
            }
        }
    }
}

impl<S: Subscriber> Layer<S> for AuditLimit {
    fn event_enabled(&self, event: &Event, _: Context<S>) -> bool {
        let mut kinds = self.0.iter().zip(ALLOWANCES);
        let kind = kinds.find(|(_, (target, _))| *target == event.metadata().target());
        kind.is_none_or(|(counts, (_, most))| {
            let mut counter = Counter { counts, most, is_allowed: true };
            event.record(&mut counter);
            counter.is_allowed
        })
    }
}

/// Counts an event for the user that it names.
struct Counter<'a> {
    counts: &'a Counts,
    most: u64,
    is_allowed: bool,
}

impl Visit for Counter<'_> {
    fn record_str(&mut self, field: &Field, user: &str) {
        if field.name() == "user" {
            let mut counts = self.counts.0.lock();
            let has_own = counts.len() < MOST_USERS || counts.contains_key(user);
            let left = if counts.len() < USERS_WITH_AN_ALLOWANCE { self.most } else { 1 };
            let count = counts.entry(if has_own { user } else { "" }.to_owned());
            let count = count.or_insert(Count { left, dropped: 0 });
            self.is_allowed = count.left > 0;
            if self.is_allowed { count.left -= 1 } else { count.dropped += 1 }
        }
    }

    fn record_debug(&mut self, _: &Field, _: &dyn Debug) {}
}
