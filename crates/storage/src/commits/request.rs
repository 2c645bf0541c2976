//! A request for the journal: one write of the broker's, a record of background work, or several
//! of those merged into a group commit.

use std::ops::Range;

use hawser_model::metadata::Witness;
use hawser_model::{Offset, ReplicaId};
use hawser_protocol::batch::Batch;

use crate::catalog::Catalog;
use crate::command::{Change, Compacted, Completion, Ticket};
use crate::journal::group_commit::{self, Layout};
use crate::record::{Entry, Record, Writes};

/// Numbers requests from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Serial(pub u64);

/// The default request has no records. Writing it proves that the group commit before was not torn.
#[derive(Default)]
pub struct Request {
    pub serial: Serial,
    pub records: Vec<Record>,
    /// An upper bound on the size of the records in the journal.
    pub most_bytes: u64,
    /// The broker's writes among the records, and the ticket of the last.
    writes: Option<(Writes, Ticket)>,
    answers: Vec<Answer>,
    /// Batches to copy to files of their own first.
    pub asides: Vec<(ReplicaId, Vec<Batch>)>,
    /// Whether an attempt to write it has found no space.
    pub was_put_off: bool,
}

/// What the broker is told once background work is durable.
pub enum Answer {
    Filled(ReplicaId, Range<Offset>),
    Reread(ReplicaId, Range<Offset>),
    Compacted(ReplicaId, Compacted),
}

impl Request {
    pub fn of_write(ticket: Ticket, witness: Witness, changes: Vec<Change>) -> Self {
        let (records, writes) = Record::of_write(witness, changes);
        Self { writes: Some((writes, ticket)), ..Self::internal(records, None) }
    }

    /// A request from the disk itself: from a fill, from compaction or from recovery.
    pub fn internal(records: Vec<Record>, answer: Option<Answer>) -> Self {
        let (most_bytes, answers) = (group_commit::most_bytes(&records), Vec::from_iter(answer));
        Self { records, most_bytes, answers, ..Self::default() }
    }

    pub fn setting_aside(replica_id: ReplicaId, batches: Vec<Batch>) -> Self {
        Self { asides: vec![(replica_id, batches)], ..Self::default() }
    }

    /// Merges the next request into this one, so that they share a group commit.
    pub fn absorb(&mut self, later: Self) {
        self.serial = later.serial;
        self.records.extend(later.records);
        self.most_bytes += later.most_bytes;
        self.answers.extend(later.answers);
        self.asides.extend(later.asides);
        if let Some((writes, ticket)) = later.writes {
            let count = writes.count + self.writes.map_or(0, |(earlier, _)| earlier.count);
            self.writes = Some((Writes { count, ..writes }, ticket));
        }
    }

    /// Puts each replica's records side by side, so that its batches can be read in one piece. A
    /// group commit is durable as a whole or not at all, so the order among replicas is free.
    pub fn arrange(&mut self) {
        // An earlier attempt, which found no space, may have left its summary.
        self.records.retain(|record| record.entry.replica_id().is_some());
        self.records.sort_by_cached_key(|record| record.entry.replica_id());
        self.records.extend(self.writes.map(|(writes, _)| Record::bare(Entry::Writes(writes))));
    }

    /// Applies and answers the request, which has become durable.
    pub fn apply(self, catalog: &mut Catalog, layout: &Layout, out: &mut Vec<Completion>) {
        catalog.apply(self.records, layout).unwrap_or_else(|illegal| panic!("{illegal}"));
        let position = catalog.contents.position;
        out.extend(self.writes.map(|(_, ticket)| Completion::Durable { ticket, position }));
        for answer in self.answers {
            match answer {
                Answer::Filled(replica_id, range) => {
                    out.push(Completion::Filled { replica_id, range: range.clone(), stored: true });
                    report_missing(catalog, replica_id, range, out);
                }
                Answer::Reread(replica_id, range) => {
                    out.push(Completion::Reread { replica_id, range: range.clone() });
                    report_missing(catalog, replica_id, range, out);
                }
                Answer::Compacted(replica_id, done) => {
                    out.push(Completion::Compacted { replica_id, done: Some(done) })
                }
            }
        }
    }
}

/// A part that a fill skipped because it was present may have been found corrupt since.
fn report_missing(
    catalog: &Catalog,
    replica_id: ReplicaId,
    range: Range<Offset>,
    out: &mut Vec<Completion>,
) {
    let missing = catalog.logs().get(&replica_id).map(|log| log.missing(range));
    out.extend(
        missing.into_iter().flatten().map(|range| Completion::Corrupt { replica_id, range }),
    );
}
