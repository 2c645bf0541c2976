//! Reports what was decided and why, in the text log and in the event log. One incident is one
//! line, however many partitions it affected.
//!
//! # Invariant
//!
//! Every change to a partition is reported once: either with the event that caused it, or as a
//! *routine* change, summed up with others of its kind once they have let up. Nothing here affects
//! any decision.

mod change_counts;
mod wording;

use std::ops::Range;
use std::time::Duration;

use hawser_model::metadata::Cluster;
use hawser_model::{Instant, Timestamp};
use hawser_protocol::peer::status_query::{ClusterEvent, Severity};

pub use change_counts::{ChangeCounts, ChangeKind};
pub use wording::{EventText, count, name_brokers};

/// Routine changes are reported when there has been none for this long.
const QUIET_INTERVAL: Duration = Duration::from_secs(1);
/// Routine changes are also reported when the first of them is this old.
const LONGEST_DELAY: Duration = Duration::from_secs(10);

#[derive(Clone, Default)]
pub struct EventReporter {
    /// The event to which the changes that are being recorded now are attributed.
    open: Option<EventText>,
    /// The changes that have been recorded since the last event was closed.
    pub change_counts: ChangeCounts,
    routine: Option<Routine>,
    /// Since when a failover has been done in slices, and what those after the first have changed.
    sliced: Option<(Instant, ChangeCounts)>,
    /// The period, from its first step to its last, in which some partition has been
    /// under-replicated.
    under_replicated_period: Option<Range<Instant>>,
    is_under_replicated: bool,
    /// The events that are ready to be written, each with its time.
    ready: Vec<(Instant, EventText)>,
    pub leader_changes: u64,
}

#[derive(Clone)]
struct Routine {
    change_counts: ChangeCounts,
    first: Instant,
    last: Instant,
}

impl EventReporter {
    /// Opens an event. The changes that are recorded from now on are attributed to it, until the
    /// next event or the end of the step.
    pub fn open_event(&mut self, now: Instant, cluster: &Cluster, text: EventText) {
        self.close_event(now);
        self.log_routine_changes(cluster);
        self.open = Some(text);
    }

    /// Logs an event without attributing changes to it. Any that follow are reported as routine.
    pub fn log_event(&mut self, now: Instant, cluster: &Cluster, text: EventText) {
        if self.open.is_some() {
            self.close_event(now);
        }
        self.log_routine_changes(cluster);
        self.ready.push((now, text));
    }

    /// The changes until [`Self::end_slice`] belong to the backlog, if there is one.
    pub fn begin_slice(&mut self, now: Instant, has_backlog: bool) {
        if has_backlog {
            self.close_event(now);
            self.sliced.get_or_insert_with(|| (now, ChangeCounts::default()));
        }
    }

    pub fn end_slice(&mut self, now: Instant, has_backlog: bool) {
        let Some((_, sum)) = &mut self.sliced else { return };
        self.leader_changes += self.change_counts.leader_changes();
        sum.add(std::mem::take(&mut self.change_counts));
        if let Some((since, mut sum)) = self.sliced.take_if(|_| !has_backlog) {
            let consequences = sum.take_consequences();
            if !consequences.is_empty() {
                self.ready.push((now, EventText::failover_ended(now - since).with(consequences)));
            }
            self.change_counts = sum;
        }
    }

    /// Writes this step's events to the text log, and returns them for the event log.
    pub fn take_events(
        &mut self,
        now: Instant,
        wall: Timestamp,
        cluster: &Cluster,
        is_under_replicated: bool,
    ) -> Vec<ClusterEvent> {
        self.close_event(now);
        let is_due =
            |it: &Routine| now - it.last >= QUIET_INTERVAL || now - it.first >= LONGEST_DELAY;
        if self.routine.as_ref().is_some_and(is_due) {
            self.log_routine_changes(cluster);
        }
        self.log_if_fully_replicated(now, is_under_replicated);
        let entry = |(at, text): (Instant, EventText)| {
            text.at(Timestamp::new(wall.get() - (now - at).as_millis() as i64))
        };
        self.ready.drain(..).map(entry).inspect(log).collect()
    }

    fn close_event(&mut self, now: Instant) {
        let mut change_counts = std::mem::take(&mut self.change_counts);
        self.leader_changes += change_counts.leader_changes();
        if let Some(text) = self.open.take() {
            self.ready.push((now, text.with(change_counts.take_consequences())));
        }
        if !change_counts.is_empty() {
            let fresh =
                || Routine { change_counts: ChangeCounts::default(), first: now, last: now };
            let routine = self.routine.get_or_insert_with(fresh);
            routine.change_counts.add(change_counts);
            routine.last = now;
        }
    }

    fn log_routine_changes(&mut self, cluster: &Cluster) {
        let Some(Routine { change_counts, last, .. }) = self.routine.take() else {
            return;
        };
        self.ready.extend(change_counts.describe(cluster).map(|text| (last, text)));
    }

    /// Reports that no partition is under-replicated any more. This waits until routine changes
    /// have stopped, so that a replica which keeps leaving and rejoining the ISR does not flood the
    /// log.
    fn log_if_fully_replicated(&mut self, now: Instant, is_under_replicated: bool) {
        if std::mem::replace(&mut self.is_under_replicated, is_under_replicated)
            || is_under_replicated
        {
            self.under_replicated_period.get_or_insert(now..now).end = now;
        } else if let Some(period) =
            self.under_replicated_period.take_if(|_| self.routine.is_none())
        {
            self.ready.push((now, EventText::fully_replicated(period.end - period.start)));
        }
    }
}

fn log(ClusterEvent { severity, title, detail, .. }: &ClusterEvent) {
    let colon = if detail.is_empty() { "" } else { ": " };
    match severity {
        Severity::Failure | Severity::Warning => tracing::warn!("{title}{colon}{detail}"),
        Severity::Recovery | Severity::Routine => tracing::info!("{title}{colon}{detail}"),
    }
}
