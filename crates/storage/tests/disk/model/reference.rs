//! What a disk should hold after some changes, worked out in the plainest way.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use hawser_model::{CompactionMarks, CopyId, Incarnation, LeaderEpoch, Offset};
use hawser_protocol::batch::Batch;
use hawser_storage::{Change, SavedState};

#[derive(Clone, Default)]
pub struct Reference {
    pub logs: BTreeMap<CopyId, Log>,
    pub closed_by: Option<Incarnation>,
}

#[derive(Clone, Default)]
pub struct Log {
    /// Tells a copy from an earlier one with the same id.
    pub life: u64,
    /// From offset 0, with those that were trimmed or jumped over.
    pub batches: Vec<Batch>,
    pub start: Offset,
    pub committed: Offset,
    pub adopted: Option<LeaderEpoch>,
    pub marks: CompactionMarks,
    pub saved_at: Offset,
    pub saved: Vec<Bytes>,
    pub jumped_over: Vec<Range<Offset>>,
}

impl Log {
    pub fn end(&self) -> Offset {
        self.batches.last().map_or(Offset::ZERO, |batch| batch.header.end())
    }

    /// The batches that overlap the range.
    pub fn within(&self, range: Range<Offset>) -> Vec<Batch> {
        let overlaps = |it: &&Batch| it.header.end() > range.start && it.header.base < range.end;
        self.batches.iter().filter(overlaps).cloned().collect()
    }
}

impl Reference {
    pub fn apply(&mut self, change: Change, life: u64) {
        match change {
            Change::Create { copy, .. } => {
                _ = self.logs.insert(copy, Log { life, ..Log::default() })
            }
            Change::Delete { copy } => _ = self.logs.remove(&copy),
            Change::Mark { copy, marks } => self.log(copy).marks = marks,
            Change::Forget { .. } => unreachable!("it has a story of its own"),
            Change::Close { incarnation } => self.closed_by = Some(incarnation),
            Change::Append { copy, batches, committed } => {
                self.log(copy).batches.extend(batches);
                self.log(copy).committed = committed;
            }
            Change::Truncate { copy, end } => {
                self.log(copy).batches.retain(|it| it.header.base < end)
            }
            Change::Adopt { copy, epoch } => self.log(copy).adopted = Some(epoch),
            Change::Trim { copy, start } => self.log(copy).start = start,
            Change::Save { copy, at, state } => {
                let log = self.log(copy);
                (log.saved_at, log.committed) = (at, log.committed.max(at));
                match state {
                    SavedState::Full(state) => log.saved = vec![state],
                    SavedState::Delta(delta) => log.saved.push(delta),
                }
            }
            Change::Jump { copy, at, start, state } => {
                let log = self.log(copy);
                log.start = log.start.max(start);
                self.apply(Change::Save { copy, at, state }, life);
            }
        }
    }

    pub fn log(&mut self, copy: CopyId) -> &mut Log {
        self.logs.get_mut(&copy).unwrap()
    }
}
