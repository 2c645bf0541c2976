//! What a disk should hold after some changes, worked out in the plainest way.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use hawser_model::{BrokerEpoch, CompactionMarks, LeaderEpoch, Offset, ReplicaId};
use hawser_protocol::batch::Batch;
use hawser_storage::{Change, SavedState};

#[derive(Clone, Default)]
pub struct Reference {
    pub logs: BTreeMap<ReplicaId, Log>,
    pub closed_by: Option<BrokerEpoch>,
    /// The ids that are not used again.
    pub retired: BTreeSet<ReplicaId>,
    /// The log after each change of the last write. Damage can take the rest of a write.
    pub steps: Vec<(ReplicaId, Log)>,
}

#[derive(Clone, Default)]
pub struct Log {
    /// Tells a replica from an earlier one with the same id.
    pub instance: u64,
    /// From offset 0, with those that were trimmed or jumped over.
    pub batches: Vec<Batch>,
    /// That of its next batches. As with a broker, it rises whenever the log may have been cut.
    pub epoch: LeaderEpoch,
    pub start: Offset,
    pub committed: Offset,
    pub adopted: Option<LeaderEpoch>,
    pub marks: CompactionMarks,
    pub saved_at: Offset,
    pub saved: Vec<Bytes>,
    pub forgotten: Offset,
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
    /// What the next write begins with.
    pub fn next(&self) -> Self {
        Self { logs: self.logs.clone(), retired: self.retired.clone(), ..Self::default() }
    }

    pub fn apply(&mut self, change: Change, instance: u64) {
        match change {
            Change::Create { replica_id, .. } => {
                _ = self.logs.insert(replica_id, Log { instance, ..Log::default() })
            }
            Change::Delete { replica_id } => _ = self.logs.remove(&replica_id),
            Change::SavePage { .. } => unreachable!("the model saves no pages"),
            Change::Mark { replica_id, marks } => self.log(replica_id).marks = marks,
            Change::Forget { replica_id, before } => {
                let log = self.log(replica_id);
                log.forgotten = log.forgotten.max(before);
            }
            Change::Close { broker_epoch } => self.closed_by = Some(broker_epoch),
            Change::Append { replica_id, batches, committed } => {
                self.log(replica_id).batches.extend(batches);
                self.log(replica_id).committed = committed;
            }
            Change::Truncate { replica_id, end } => {
                let log = self.log(replica_id);
                log.batches.retain(|it| it.header.base < end);
                log.epoch = log.epoch.next();
            }
            Change::Adopt { replica_id, epoch } => self.log(replica_id).adopted = Some(epoch),
            Change::Trim { replica_id, start } => self.log(replica_id).start = start,
            Change::Save { replica_id, at, state } => {
                let log = self.log(replica_id);
                (log.saved_at, log.committed) = (at, log.committed.max(at));
                match state {
                    SavedState::Full(state) => log.saved = vec![state],
                    SavedState::Delta(delta) => log.saved.push(delta),
                }
            }
            Change::Jump { replica_id, at, start, state } => {
                let log = self.log(replica_id);
                log.start = log.start.max(start);
                self.apply(Change::Save { replica_id, at, state }, instance);
            }
        }
    }

    pub fn log(&mut self, replica_id: ReplicaId) -> &mut Log {
        self.logs.get_mut(&replica_id).unwrap()
    }
}
