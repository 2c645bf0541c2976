//! Savepoints, which let decisions be made and then rolled back, at a cost in proportion to those
//! decisions.

use hawser_model::Instant;
use hawser_model::metadata::Record;

use super::{ChangeCounts, Election, PendingImage};
use crate::notes::Notes;

/// The state to roll back to. Savepoints may nest, and must be rolled back in reverse order.
#[must_use]
pub struct Savepoint {
    outer: Option<Vec<Undo>>,
    notes: Notes,
    change_counts: ChangeCounts,
    pending_records: usize,
    pending_notes: usize,
    brokers_changed_at: Instant,
}

/// Restores what one record replaced.
pub(super) struct Undo {
    record: Record,
    election: Option<Election>,
    displaced: Option<Instant>,
}

impl PendingImage {
    /// Until the rollback, partitions and brokers may be changed and brokers removed, and nothing
    /// else may be recorded.
    pub fn begin_savepoint(&mut self) -> Savepoint {
        Savepoint {
            outer: self.undo.replace(Vec::new()),
            notes: self.notes.clone(),
            change_counts: self.reporter.change_counts.clone(),
            pending_records: self.unproposed.records.len(),
            pending_notes: self.unproposed.notes.len(),
            brokers_changed_at: self.brokers_changed_at,
        }
    }

    /// Undoes all that was recorded since the savepoint. Replica ids that were assigned since then
    /// are never used.
    pub fn roll_back(&mut self, savepoint: Savepoint) {
        let undo = std::mem::replace(&mut self.undo, savepoint.outer).expect("a savepoint is open");
        for Undo { record, election, displaced } in undo.into_iter().rev() {
            self.apply(&record);
            if let Record::Partition(id, _) = record {
                self.elections.extend(election.map(|election| (id, election)));
                self.displaced.extend(displaced.map(|since| (id, since)));
            }
        }
        self.notes = savepoint.notes;
        self.reporter.change_counts = savepoint.change_counts;
        self.unproposed.records.truncate(savepoint.pending_records);
        self.unproposed.notes.truncate(savepoint.pending_notes);
        self.brokers_changed_at = savepoint.brokers_changed_at;
    }

    pub(super) fn undo_for(&self, record: &Record) -> Undo {
        let restore_broker = |id| {
            let broker = self.cluster.broker(id).expect("no operation adds a broker");
            Undo {
                record: Record::Broker(Box::new(broker.clone())),
                election: None,
                displaced: None,
            }
        };
        match *record {
            Record::Partition(id, _) => Undo {
                record: Record::Partition(id, self.partition(id).clone()),
                election: self.elections.get(&id).cloned(),
                displaced: self.displaced.get(&id).copied(),
            },
            Record::Broker(ref broker) => restore_broker(broker.id),
            Record::RemoveBroker(id) => restore_broker(id),
            _ => unreachable!("no operation records {record:?}"),
        }
    }
}
