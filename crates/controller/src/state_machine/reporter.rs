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

use std::mem::discriminant;
use std::ops::Range;
use std::time::Duration;

use hawser_model::{Instant, Timestamp};
use hawser_protocol::peer::admin::{Operation, Plan};
use hawser_protocol::peer::status_query::{ClusterEvent, Severity};

use super::{Outcome, StateMachine};
pub use change_counts::{ChangeCounts, ChangeKind};
pub use wording::EventText;

/// Routine changes are reported when there has been none for this long.
const QUIET_INTERVAL: Duration = Duration::from_secs(1);
/// Routine changes are also reported when the first of them is this old.
const LONGEST_DELAY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct EventReporter {
    /// The event to which the changes that are being recorded now are attributed.
    open: Option<EventText>,
    routine: Option<Routine>,
    /// The period, from its first step to its last, in which some partition has been
    /// under-replicated.
    under_replicated_period: Option<Range<Instant>>,
    is_under_replicated: bool,
    /// The events that are ready to be written, each with its time.
    ready: Vec<(Instant, EventText)>,
    pub leader_changes: u64,
}

struct Routine {
    change_counts: ChangeCounts,
    first: Instant,
    last: Instant,
}

impl StateMachine {
    /// Opens an event. The changes that are recorded from now on are attributed to it, until the
    /// next event or the end of the step.
    pub(super) fn open_event(&mut self, text: EventText) {
        self.close_event();
        self.log_routine_changes();
        self.reporter.open = Some(text);
    }

    /// Logs an event without attributing changes to it. Any that follow are reported as routine.
    pub fn log_event(&mut self, text: EventText) {
        if self.reporter.open.is_some() {
            self.close_event();
        }
        self.log_routine_changes();
        self.reporter.ready.push((self.pending.now, text));
    }

    /// Logs the operations that were carried out. Several of one kind in a row are one event.
    pub(super) fn log_operations(&mut self, operations: &[Operation], plans: &[Outcome<Plan>]) {
        let both = operations.iter().zip(plans);
        let done: Vec<_> = both.filter_map(|(it, plan)| Some((it, plan.as_ref().ok()?))).collect();
        for run in done.chunk_by(|a, b| discriminant(a.0) == discriminant(b.0)) {
            let subjects: Vec<_> = run.iter().map(|(it, _)| self.subject_of(it)).collect();
            let remarks: Vec<_> = run.iter().flat_map(|(_, plan)| &plan.remarks).collect();
            self.log_event(EventText::operator_asked(run[0].0, &subjects, &remarks));
        }
    }

    fn subject_of(&self, operation: &Operation) -> String {
        match *operation {
            Operation::Reassign { partition, .. }
            | Operation::MoveToDisk { partition, .. }
            | Operation::Cancel(partition)
            | Operation::ElectPreferred(partition)
            | Operation::ElectUnclean(partition)
            | Operation::ElectSurvivor(partition) => self.pending.name(partition),
            Operation::Drain { broker, disk: Some(_) }
            | Operation::Undrain { broker, disk: Some(_) } => format!("a disk of broker {broker}"),
            Operation::Drain { broker, .. }
            | Operation::Undrain { broker, .. }
            | Operation::RemoveBroker(broker) => format!("broker {broker}"),
            Operation::AddController(id, _) | Operation::RemoveController(id) => {
                format!("controller {id}")
            }
            Operation::Rebalance | Operation::TrustClocks => "the cluster".to_owned(),
        }
    }

    /// Writes this step's events to the text log, and returns them for the event log.
    pub(super) fn take_events(&mut self, wall: Timestamp) -> Vec<ClusterEvent> {
        let now = self.pending.now;
        self.close_event();
        let is_due =
            |it: &Routine| now - it.last >= QUIET_INTERVAL || now - it.first >= LONGEST_DELAY;
        if self.reporter.routine.as_ref().is_some_and(is_due) {
            self.log_routine_changes();
        }
        self.log_if_fully_replicated();
        let entry = |(at, text): (Instant, EventText)| {
            text.at(Timestamp::new(wall.get() - (now - at).as_millis() as i64))
        };
        self.reporter.ready.drain(..).map(entry).inspect(log).collect()
    }

    fn close_event(&mut self) {
        let (now, reporter) = (self.pending.now, &mut self.reporter);
        let mut change_counts = std::mem::take(&mut self.pending.change_counts);
        reporter.leader_changes += change_counts.leader_changes();
        if let Some(text) = reporter.open.take() {
            reporter.ready.push((now, text.with(change_counts.take_consequences())));
        }
        if !change_counts.is_empty() {
            let fresh =
                || Routine { change_counts: ChangeCounts::default(), first: now, last: now };
            let routine = reporter.routine.get_or_insert_with(fresh);
            routine.change_counts.add(change_counts);
            routine.last = now;
        }
    }

    fn log_routine_changes(&mut self) {
        let Some(Routine { change_counts, last, .. }) = self.reporter.routine.take() else {
            return;
        };
        self.reporter
            .ready
            .extend(change_counts.describe(self.pending.cluster()).map(|text| (last, text)));
    }

    /// Reports that no partition is under-replicated any more. This waits until routine changes
    /// have stopped, so that a replica which keeps leaving and rejoining the ISR does not flood the
    /// log.
    fn log_if_fully_replicated(&mut self) {
        let (now, reporter) = (self.pending.now, &mut self.reporter);
        let is_under_replicated = !self.pending.index.under_replicated.is_empty();
        if std::mem::replace(&mut reporter.is_under_replicated, is_under_replicated)
            || is_under_replicated
        {
            reporter.under_replicated_period.get_or_insert(now..now).end = now;
        } else if let Some(period) =
            reporter.under_replicated_period.take_if(|_| reporter.routine.is_none())
        {
            reporter.ready.push((now, EventText::fully_replicated(period.end - period.start)));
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
