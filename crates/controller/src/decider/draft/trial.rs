//! Lets decisions be made and then taken back, at a cost in proportion to them.

use hawser_model::Instant;
use hawser_model::metadata::Record;

use super::{Draft, Shifts, Vacancy};
use crate::notes::Notes;

/// The point to go back to. Trials may nest, and must end in reverse order.
#[must_use]
pub struct Trial {
    outer: Option<Vec<Undo>>,
    notes: Notes,
    shifts: Shifts,
    pending_records: usize,
    pending_notes: usize,
    brokers_changed_at: Instant,
}

/// Restores what one record replaced.
pub(super) struct Undo {
    record: Record,
    vacancy: Option<Vacancy>,
    displaced: Option<Instant>,
}

impl Draft {
    /// Until it ends, partitions may be changed and brokers removed, and nothing else recorded.
    pub fn begin_trial(&mut self) -> Trial {
        Trial {
            outer: self.undo.replace(Vec::new()),
            notes: self.notes.clone(),
            shifts: self.shifts.clone(),
            pending_records: self.pending.records.len(),
            pending_notes: self.pending.notes.len(),
            brokers_changed_at: self.brokers_changed_at,
        }
    }

    /// Replica ids that the trial drew are simply never used.
    pub fn end_trial(&mut self, trial: Trial) {
        let undo = std::mem::replace(&mut self.undo, trial.outer).expect("a trial is under way");
        for Undo { record, vacancy, displaced } in undo.into_iter().rev() {
            self.apply(&record);
            if let Record::Partition(id, _) = record {
                self.vacancies.extend(vacancy.map(|vacancy| (id, vacancy)));
                self.displaced.extend(displaced.map(|since| (id, since)));
            }
        }
        self.notes = trial.notes;
        self.shifts = trial.shifts;
        self.pending.records.truncate(trial.pending_records);
        self.pending.notes.truncate(trial.pending_notes);
        self.brokers_changed_at = trial.brokers_changed_at;
    }

    pub(super) fn undo_for(&self, record: &Record) -> Undo {
        match *record {
            Record::Partition(id, _) => Undo {
                record: Record::Partition(id, self.partition(id).clone()),
                vacancy: self.vacancies.get(&id).cloned(),
                displaced: self.displaced.get(&id).copied(),
            },
            Record::RemoveBroker(id) => {
                let broker = self.cluster.broker(id).expect("only a known broker is removed");
                let record = Record::Broker(Box::new(broker.clone()));
                Undo { record, vacancy: None, displaced: None }
            }
            _ => unreachable!("no operation records {record:?}"),
        }
    }
}
