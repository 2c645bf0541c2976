//! A request for the journal: one write of the broker's, a record of background work, or several
//! of those merged into a group commit.

use hawser_model::ReplicaId;
use hawser_model::metadata::Witness;
use hawser_protocol::batch::Batch;

use super::order::Order;
use crate::catalog::Catalog;
use crate::command::{Change, Completion, Ticket};
use crate::journal::Size;
use crate::journal::group_commit::Layout;
use crate::record::{Entry, Record, Writes};

/// Numbers requests from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Serial(pub u64);

#[derive(Default)]
pub struct Request {
    pub serial: Serial,
    pub records: Vec<Record>,
    /// An upper bound on the size of the records in the journal.
    pub size: Size,
    /// The broker's writes among the records, and the ticket of the last.
    writes: Option<(Writes, Ticket)>,
    /// What the broker is told once background work is durable.
    answers: Vec<Completion>,
    /// Damage that has been marked or cleared. It is reported ahead of the request's other results.
    pub findings: Vec<Completion>,
    /// Batches to copy to files of their own first.
    pub asides: Vec<(ReplicaId, Vec<Batch>)>,
}

impl Request {
    pub fn of_write(ticket: Ticket, witness: Witness, changes: Vec<Change>) -> Self {
        let (records, writes) = Record::of_write(witness, changes);
        Self { writes: Some((writes, ticket)), ..Self::internal(records, None) }
    }

    /// A request from the disk itself: from a fill, from compaction or from recovery.
    pub fn internal(records: Vec<Record>, answer: Option<Completion>) -> Self {
        let (size, answers) = (Size::of(&records), Vec::from_iter(answer));
        Self { records, size, answers, ..Self::default() }
    }

    /// An empty request, which completes no other than this one did.
    pub fn after(serial: Serial) -> Self {
        Self { serial, ..Self::default() }
    }

    pub fn setting_aside(replica_id: ReplicaId, batches: Vec<Batch>) -> Self {
        Self { asides: vec![(replica_id, batches)], ..Self::default() }
    }

    /// Merges the next request into this one, so that they share a group commit.
    pub fn absorb(&mut self, later: Self) {
        self.serial = later.serial;
        self.records.extend(later.records);
        self.size = self.size + later.size;
        self.answers.extend(later.answers);
        self.asides.extend(later.asides);
        if let Some((writes, ticket)) = later.writes {
            let count = writes.count + self.writes.map_or(0, |(earlier, _)| earlier.count);
            self.writes = Some((Writes { count, ..writes }, ticket));
        }
    }

    /// Puts each replica's records side by side, so that its batches can be read in one piece. A
    /// group commit is durable as a whole or not at all, so the order among replicas is free.
    pub fn arrange(&mut self, order: &Order) {
        // An earlier attempt, which found no space, may have left its summary.
        self.records.retain(|record| record.entry.replica_id().is_some());
        self.records.sort_by_cached_key(|record| record.entry.replica_id().map(|it| order.key(it)));
        self.records.extend(self.writes.map(|(writes, _)| Record::bare(Entry::Writes(writes))));
    }

    /// Applies and answers the request, which has become durable.
    pub fn apply(self, catalog: &mut Catalog, layout: &Layout, out: &mut Vec<Completion>) {
        catalog.apply_lazily(self.records, layout).unwrap_or_else(|illegal| panic!("{illegal}"));
        if !self.answers.is_empty() {
            catalog.filed();
        }
        out.extend(self.findings);
        let position = catalog.contents.position;
        out.extend(self.writes.map(|(_, ticket)| Completion::Durable { ticket, position }));
        for answer in self.answers {
            out.push(answer.clone());
            // A part that a fill skipped because it was present may have been found corrupt since.
            if let Completion::Filled { replica_id, range, .. } = answer
                && let Some(log) = catalog.logs().get(&replica_id)
            {
                let missing = log.missing(range).into_iter();
                out.extend(missing.map(|range| Completion::Corrupt { replica_id, range }));
            }
        }
    }
}
