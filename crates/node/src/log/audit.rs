//! Bounds the rate of the [audit log](hawser_access::audit).
//!
//! # Invariant
//!
//! Each user has an allowance for changes and another for denials, so a flood of either hides
//! nothing else. What is left out is counted, and the count is logged.

use std::collections::HashMap;
use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use hawser_access::audit::{CHANGES, DENIALS};
use parking_lot::Mutex;
use tracing::field::{Field, Visit};
use tracing::{Event, Subscriber};
use tracing_subscriber::layer::{Context, Layer};

const INTERVAL: Duration = Duration::from_secs(10);
/// How many lines of each kind a user may cause in one interval.
const ALLOWANCES: [(&str, u64); 2] = [(CHANGES, 2000), (DENIALS, 50)];
/// Further users in one interval share one allowance, with the clients that have not logged in.
const MOST_USERS: usize = 100;

#[derive(Clone, Default)]
pub struct AuditLimit(Arc<[Counts; 2]>);

/// The lines of one kind that each user has caused in this interval.
#[derive(Default)]
struct Counts(Mutex<HashMap<String, u64>>);

impl AuditLimit {
    pub fn start() -> Self {
        let limit = Self::default();
        let shared = limit.clone();
        let run = move || {
            loop {
                std::thread::sleep(INTERVAL);
                shared.end_interval();
            }
        };
        std::thread::Builder::new().name("audit".to_owned()).spawn(run).expect("a thread starts");
        limit
    }

    fn end_interval(&self) {
        for (Counts(counts), (target, most)) in self.0.iter().zip(ALLOWANCES) {
            let (counts, kind) =
                (std::mem::take(&mut *counts.lock()), target.replace("audit::", ""));
            for (user, count) in counts.into_iter().filter(|(_, count)| *count > most) {
                let more = count - most;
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
            let mut counter = Counter { counts, count: 0 };
            event.record(&mut counter);
            counter.count <= most
        })
    }
}

/// Counts an event for the user that it names.
struct Counter<'a> {
    counts: &'a Counts,
    count: u64,
}

impl Visit for Counter<'_> {
    fn record_str(&mut self, field: &Field, user: &str) {
        if field.name() == "user" {
            let mut counts = self.counts.0.lock();
            let has_own = counts.len() < MOST_USERS || counts.contains_key(user);
            let count = counts.entry(if has_own { user } else { "" }.to_owned()).or_default();
            *count += 1;
            self.count = *count;
        }
    }

    fn record_debug(&mut self, _: &Field, _: &dyn Debug) {}
}
