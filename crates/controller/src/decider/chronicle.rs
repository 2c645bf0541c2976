//! Tells what was decided and why, in the log and on the timeline: a line for an event, however
//! many partitions it touched.
//!
//! # Invariant
//!
//! Every change of a partition is told once: with the event that caused it, or else summed up
//! with others of its kind, when they have let up. Nothing here bears on any decision.

mod news;
mod shifts;

use std::mem::discriminant;
use std::ops::Range;
use std::time::Duration;

use hawser_model::{Instant, Timestamp};
use hawser_protocol::peer::admin::{Operation, Plan};
use hawser_protocol::peer::status_query::{ClusterEvent, Severity};

use super::{Decider, Outcome};
pub use news::News;
pub use shifts::{Shift, Shifts};

/// Changes that no event caused are told when there has been none for this long,
const LULL: Duration = Duration::from_secs(1);
/// or when the first of them is this old.
const LONGEST_SILENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Chronicle {
    /// The event to which the draft's changes are being put down.
    open: Option<News>,
    routine: Option<Routine>,
    /// From the first step to the last that began or ended with a partition short of replicas.
    danger: Option<Range<Instant>>,
    is_under_replicated: bool,
    /// With the time of each.
    told: Vec<(Instant, News)>,
    pub leader_changes: u64,
}

struct Routine {
    shifts: Shifts,
    first: Instant,
    last: Instant,
}

impl Decider {
    /// What the draft records from now on is put down to this event, until the next or the end of
    /// the step.
    pub(super) fn announce(&mut self, news: News) {
        self.close_event();
        self.tell_routine();
        self.chronicle.open = Some(news);
    }

    /// For an event whose changes, if any, are told as routine.
    pub fn mention(&mut self, news: News) {
        if self.chronicle.open.is_some() {
            self.close_event();
        }
        self.tell_routine();
        self.chronicle.told.push((self.draft.now, news));
    }

    /// Those that were carried out. Several of one kind in a row are one event.
    pub(super) fn mention_operations(&mut self, operations: &[Operation], plans: &[Outcome<Plan>]) {
        let both = operations.iter().zip(plans);
        let done: Vec<_> = both.filter_map(|(it, plan)| Some((it, plan.as_ref().ok()?))).collect();
        for run in done.chunk_by(|a, b| discriminant(a.0) == discriminant(b.0)) {
            let subjects: Vec<_> = run.iter().map(|(it, _)| self.subject_of(it)).collect();
            let remarks: Vec<_> = run.iter().flat_map(|(_, plan)| &plan.remarks).collect();
            self.mention(News::operator_asked(run[0].0, &subjects, &remarks));
        }
    }

    fn subject_of(&self, operation: &Operation) -> String {
        match *operation {
            Operation::Reassign { partition, .. }
            | Operation::MoveToDisk { partition, .. }
            | Operation::Cancel(partition)
            | Operation::ElectPreferred(partition)
            | Operation::ElectUnclean(partition)
            | Operation::ElectSurvivor(partition) => self.draft.name(partition),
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

    /// Logs what there is to tell, and returns it for the timeline.
    pub(super) fn take_entries(&mut self, wall: Timestamp) -> Vec<ClusterEvent> {
        let now = self.draft.now;
        self.close_event();
        let is_due = |it: &Routine| now - it.last >= LULL || now - it.first >= LONGEST_SILENCE;
        if self.chronicle.routine.as_ref().is_some_and(is_due) {
            self.tell_routine();
        }
        self.tell_if_whole_again();
        let entry = |(at, news): (Instant, News)| {
            news.at(Timestamp::new(wall.get() - (now - at).as_millis() as i64))
        };
        self.chronicle.told.drain(..).map(entry).inspect(log).collect()
    }

    fn close_event(&mut self) {
        let (now, chronicle) = (self.draft.now, &mut self.chronicle);
        let mut shifts = std::mem::take(&mut self.draft.shifts);
        chronicle.leader_changes += shifts.leader_changes();
        if let Some(news) = chronicle.open.take() {
            chronicle.told.push((now, news.with(shifts.take_consequences())));
        }
        if !shifts.is_empty() {
            let fresh = || Routine { shifts: Shifts::default(), first: now, last: now };
            let routine = chronicle.routine.get_or_insert_with(fresh);
            routine.shifts.add(shifts);
            routine.last = now;
        }
    }

    fn tell_routine(&mut self) {
        let Some(Routine { shifts, last, .. }) = self.chronicle.routine.take() else { return };
        self.chronicle.told.extend(shifts.news(self.draft.cluster()).map(|news| (last, news)));
    }

    /// It waits for a lull, so that a replica which comes and goes does not flood the log.
    fn tell_if_whole_again(&mut self) {
        let (now, chronicle) = (self.draft.now, &mut self.chronicle);
        let is_under_replicated = !self.draft.index.under_replicated.is_empty();
        if std::mem::replace(&mut chronicle.is_under_replicated, is_under_replicated)
            || is_under_replicated
        {
            chronicle.danger.get_or_insert(now..now).end = now;
        } else if let Some(danger) = chronicle.danger.take_if(|_| chronicle.routine.is_none()) {
            chronicle.told.push((now, News::whole_again(danger.end - danger.start)));
        }
    }
}

fn log(ClusterEvent { tone, title, detail, .. }: &ClusterEvent) {
    let colon = if detail.is_empty() { "" } else { ": " };
    match tone {
        Severity::Failure | Severity::Warning => tracing::warn!("{title}{colon}{detail}"),
        Severity::Recovery | Severity::Routine => tracing::info!("{title}{colon}{detail}"),
    }
}
