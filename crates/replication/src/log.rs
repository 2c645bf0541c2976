//! A replica's log as its broker sees it in memory, which may be ahead of its disk.
//!
//! # Invariant
//!
//! `start <= committed <= end`, and `committed` never decreases. Every batch from `committed` on is
//! in memory, so the disk is only ever read for records that cannot be truncated.
//!
//! Each edit takes effect here at once and is queued for the disk in the same order.

mod archiving;
mod compacting;
mod disk;
mod jumping;
mod producers;
mod retry_search;
mod saving;
mod scanning;
mod severed;
mod start;
mod tier;
mod torn;
mod torn_elsewhere;
mod written_off;

use std::ops::Range;
use std::time::Duration;

use hawser_format::Unreadable;
use hawser_model::metadata::{Partition, WriteOff};
use hawser_model::{LeaderEpoch, LogPosition, Offset, OffsetSet, PartitionId, ReplicaId};
use hawser_protocol::batch::{Batch, Batches};
use hawser_protocol::kafka::fetch::Bounds;
use hawser_storage::{Change, RecoveredReplica, SeveredBatch};

use self::archiving::Lookups;
pub use self::retry_search::RetrySearch;
pub use self::tier::Tier;
use self::torn::TornSearch;
pub use self::torn_elsewhere::Elsewhere;
use self::torn_elsewhere::TornElsewhere;
pub use self::written_off::is_given_up;
use crate::compaction::Compaction;
use crate::durability::{Durability, Extent};
use crate::prefetch::{prefetch_end, prefetch_next};
use crate::producer_state::{Epochs, ProducerState, Rebuild};
use crate::tail::Tail;
use crate::uncommitted::Uncommitted;

/// What a batch costs to keep in memory or to replay, beyond its own bytes.
const BATCH_OVERHEAD_BYTES: u64 = 192;

/// A follower in use keeps room for so many batches, or it would allocate that again for each.
const USUAL_UNCOMMITTED: usize = 8;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// How many bytes may be committed before the producer state is saved again. This bounds what
    /// recovery replays.
    pub replay_bytes: u64,
    pub producer_expiry: Duration,
    /// How many producers a page of the archive has.
    pub page_producers: usize,
    /// How many producers the table may have before idle ones are archived. This bounds the time
    /// that a sweep, a full save or a load takes.
    pub table_producers: usize,
    /// The most producers, and the most aborted transactions, in one piece of a jump's producer
    /// state.
    pub piece_entries: usize,
}

#[derive(Debug)]
pub struct Log {
    replica_id: ReplicaId,
    limits: Limits,
    /// The log start offset, which the controller has committed. The metadata preserves it across a
    /// crash, so nothing waits for the disk to record it. In a tiered log it is the start on the disk.
    start: Offset,
    tier: Option<Box<Tier>>,
    committed: Offset,
    /// The last epoch in which this replica, as leader, has committed anything.
    committed_in: Option<LeaderEpoch>,
    adopted: Option<LeaderEpoch>,
    /// The batches that are in memory: all uncommitted ones, and the latest committed ones.
    tail: Tail,
    severed: Vec<SeveredBatch>,
    /// The batches that were severed until a leader accepted this replica.
    spares: Vec<SeveredBatch>,
    gaps: OffsetSet,
    torn_search: Option<Box<TornSearch>>,
    torn_elsewhere: Option<Box<TornElsewhere>>,
    /// The disk has been told to discard the records before this offset, and they are not all back.
    forgotten: Offset,
    pub(crate) compaction: Compaction,
    producer_state: ProducerState,
    lookups: Lookups,
    /// What unclean elections have given up, as the metadata has it.
    pub(crate) written_off: Option<Box<WriteOff>>,
    /// Set if the saved producer state was corrupt. `producer_state` is then incomplete and must be
    /// neither used nor saved. This rebuild replaces it if an unclean election chooses this
    /// replica.
    rebuild: Option<Box<Rebuild>>,
    /// How far the log has been read back since it was opened, to prepare for an unclean election.
    scanned: Offset,
    /// The leader epochs of the whole log, including uncommitted batches.
    epochs: Epochs,
    uncommitted: Uncommitted,
    /// The memory size in bytes of all batches committed since this log was opened.
    committed_weight: u64,
    committed_batches: u64,
    last_save: LastSave,
    /// Whether the disk has asked for a save.
    is_save_wanted: bool,
    /// How many pieces of an unfinished jump have been saved to disk, in place of this log's own
    /// producer state.
    pieces_saved: usize,
    /// The high watermark that was last queued for the disk.
    noted: Offset,
    /// The edits that have not been handed to the disk yet.
    changes: Vec<Change>,
    /// How far the writes that have been handed to the disk are fsynced.
    durability: Durability,
}

/// Where the log stood when its producer state was last saved.
#[derive(Clone, Copy, Debug)]
struct LastSave {
    at: Offset,
    committed_weight: u64,
}

impl Log {
    pub fn create(replica_id: ReplicaId, partition: PartitionId, limits: Limits) -> Self {
        let empty = RecoveredReplica::empty(replica_id, partition);
        Self {
            changes: vec![Change::Create { replica_id, partition }],
            ..Self::recover(empty, limits).expect("nothing is saved yet")
        }
    }

    pub fn recover(found: RecoveredReplica, limits: Limits) -> Result<Self, Unreadable> {
        let RecoveredReplica { replica_id, start, committed, adopted, .. } = found;
        let restored =
            found.state.as_ref().map_or(Ok(None), |it| ProducerState::restore(&it.saved))?;
        let rebuild = restored.is_none().then(|| Rebuild::new(committed, found.marks).into());
        let mut producer_state =
            restored.unwrap_or_else(|| ProducerState::with_unknown_history(committed));
        let replay = found.state.map(|state| state.replay).unwrap_or_default();
        replay.iter().for_each(|batch| producer_state.apply(batch));
        producer_state.trim(start);

        let mut gaps = OffsetSet::default();
        found.missing.into_iter().for_each(|gap| gaps.add(gap));
        let mut tail = Tail::empty_at(committed);
        found.uncommitted.into_iter().for_each(|batch| tail.push(batch));
        let mut log = Self {
            replica_id,
            limits,
            start,
            committed,
            committed_in: None,
            tier: None,
            adopted,
            durability: Durability::new(Extent { end: tail.end(), adopted }),
            tail,
            severed: found.severed,
            spares: Vec::new(),
            gaps,
            torn_search: None,
            torn_elsewhere: None,
            forgotten: Offset::ZERO,
            compaction: Compaction::new(found.marks),
            epochs: Epochs::default(),
            uncommitted: Uncommitted::default(),
            producer_state,
            lookups: Lookups::default(),
            written_off: None,
            rebuild,
            scanned: start,
            // Any replay makes a save due, or repeated restarts would replay more and more.
            committed_weight: if replay.is_empty() { 0 } else { limits.replay_bytes },
            committed_batches: 0,
            last_save: LastSave {
                at: replay.first().map_or(committed, |first| first.base),
                committed_weight: 0,
            },
            is_save_wanted: false,
            pieces_saved: 0,
            noted: committed,
            changes: Vec::new(),
        };
        log.withhold_unlisted();
        log.refold_uncommitted();
        Ok(log)
    }

    /// Begins to fetch what an append and a commit use.
    pub(crate) fn prefetch(&self) {
        self.tail.prefetch();
        self.tail.prefetch_room();
        self.durability.prefetch();
        self.producer_state.producers.prefetch();
        prefetch_end(&self.producer_state.epochs.0);
        prefetch_end(&self.epochs.0);
        prefetch_next(&self.changes);
    }

    pub(crate) fn prefetch_tail(&self) {
        self.tail.prefetch();
    }

    fn refold_uncommitted(&mut self) {
        (self.epochs, self.uncommitted) =
            (self.producer_state.epochs.clone(), Uncommitted::default());
        for batch in self.tail.within(self.committed..self.tail.end()) {
            self.epochs.apply(&batch.header);
        }
        self.fold_uncommitted();
    }

    /// Applies the uncommitted batches to the leader's view of producers, up to the log's end.
    pub(crate) fn fold_uncommitted(&mut self) {
        let from = self.uncommitted.folded.max(self.committed);
        for batch in self.tail.within(from..self.tail.end()) {
            self.uncommitted.apply(&self.producer_state, &batch.header);
        }
    }
}

/// The log's offsets and condition.
impl Log {
    /// Where this replica's own records start. Clients are told [`Self::earliest`].
    pub fn start(&self) -> Offset {
        self.start
    }

    /// The high watermark, as far as this replica knows.
    pub fn committed(&self) -> Offset {
        self.committed
    }

    pub fn end(&self) -> Offset {
        self.tail.end()
    }

    pub fn on_disk(&self) -> Extent {
        self.durability.on_disk()
    }

    pub fn bounds(&self) -> Bounds {
        let first_open = self.producer_state.transactions.first_open();
        let last_stable = first_open.map_or(self.committed, |first| first.max(self.start));
        Bounds { start: self.earliest(), last_stable, high_watermark: self.committed }
    }

    /// The end of the records that are both committed and fsynced, and so may be read from disk.
    pub fn stored_end(&self) -> Offset {
        self.committed.min(self.on_disk().end)
    }

    pub fn position(&self) -> LogPosition {
        let epoch = self.adopted.max(self.epochs().last()).unwrap_or_default();
        LogPosition { epoch, end: self.end() }
    }

    /// A position that every holder has reached on disk, as far as this replica knows.
    pub fn committed_position(&self) -> LogPosition {
        let epoch = self.committed_in.max(self.producer_state.epochs.last()).unwrap_or_default();
        LogPosition { epoch, end: self.committed }
    }

    /// The epoch of the batch that ends at `end`, with that offset. `None` if the log does not reach
    /// so far, or its epochs are lost.
    pub fn batch_ending_at(&self, end: Offset) -> Option<LogPosition> {
        let epoch = match end.get().checked_sub(1) {
            Some(last) => self.epochs.at(Offset::new(last))?,
            None => LeaderEpoch::default(),
        };
        (end <= self.end() && !self.producer_state_is_lost()).then_some(LogPosition { epoch, end })
    }

    /// The last batch of each epoch, from that of the last committed batch on.
    pub fn recent_epoch_ends(&self) -> Vec<LogPosition> {
        let ends = self.epochs.0.iter().skip(1).map(|&(_, first)| first).chain([self.end()]);
        ends.filter(|&end| end >= self.committed)
            .filter_map(|it| self.batch_ending_at(it))
            .collect()
    }

    /// The offset from which this log may differ from its partition's, if an operator has forced an
    /// election since it last led or followed.
    pub fn passed_over_from(&self, partition: &Partition) -> Option<Offset> {
        let forced =
            partition.evidence.forced.iter().find(|it| it.epoch > self.position().epoch)?;
        let last = forced.last_batch;
        // Two logs that share a batch share all before it.
        let (epoch, end) = self.epochs.end_of(last.epoch, self.end());
        Some(if epoch == Some(last.epoch) { end.min(last.end) } else { forced.committed })
    }

    pub fn epochs(&self) -> &Epochs {
        &self.epochs
    }

    pub fn gaps(&self) -> &[Range<Offset>] {
        self.gaps.ranges()
    }

    pub fn producer_state_is_lost(&self) -> bool {
        self.rebuild.is_some()
    }

    /// Frees the room that writes have left in its queues.
    pub fn shrink(&mut self) {
        self.changes.shrink_to_fit();
        self.tail.shrink(0);
        self.uncommitted.shrink();
        self.durability.shrink();
    }

    pub fn is_complete(&self) -> bool {
        self.gaps().is_empty() && !self.producer_state_is_lost()
    }

    /// The memory size in bytes of all batches committed since this log was opened.
    pub fn committed_weight(&self) -> u64 {
        self.committed_weight
    }

    /// Running counts of the committed batches and of their bytes. Only differences mean anything.
    pub fn committed_traffic(&self) -> [u64; 2] {
        let batches = self.committed_batches;
        [batches, self.committed_weight - batches * BATCH_OVERHEAD_BYTES]
    }

    /// The end of the last whole batch before `offset`, or the high watermark if that is later.
    pub(crate) fn boundary_before(&self, offset: Offset) -> Offset {
        let ends = self.tail.within(self.committed..offset).map(|batch| batch.header.end());
        ends.filter(|end| *end <= offset).last().unwrap_or(self.committed)
    }

    /// The batches that overlap `range`. `None` if the first of them is no longer in memory.
    pub fn in_memory(&self, range: Range<Offset>) -> Option<impl Iterator<Item = &Batch>> {
        self.is_in_memory(range.start).then(|| self.tail.within(range))
    }

    pub fn has_committed_in_memory(&self) -> bool {
        self.tail.start() < self.committed
    }

    pub(crate) fn is_in_memory(&self, offset: Offset) -> bool {
        offset >= self.tail.start()
    }
}

/// Edits.
impl Log {
    pub(crate) fn append(&mut self, batch: Batch) {
        self.epochs.apply(&batch.header);
        self.tail.push(batch.clone());
        match self.changes.last_mut() {
            Some(Change::Append { batches, .. }) => batches.push(batch),
            _ => self.queue_append([batch].into()),
        }
    }

    /// Like [`Self::append`] for each, but the list itself goes on to the disk.
    pub(crate) fn append_all(&mut self, mut new: Batches) {
        for batch in &new {
            self.epochs.apply(&batch.header);
            self.tail.push(batch.clone());
        }
        match self.changes.last_mut() {
            _ if new.is_empty() => {}
            Some(Change::Append { batches, .. }) => batches.append(&mut new),
            _ => self.queue_append(new),
        }
    }

    fn queue_append(&mut self, batches: Batches) {
        self.noted = self.committed;
        // Room for the usual four would cost every replica in use half a kilobyte.
        self.changes.reserve_exact(usize::from(self.changes.capacity() == 0));
        self.changes.push(Change::Append {
            replica_id: self.replica_id,
            batches,
            committed: self.committed,
        });
    }

    pub(crate) fn commit(&mut self, up_to: Offset) {
        for batch in self.tail.within(self.committed..up_to) {
            assert!(batch.header.end() <= up_to, "a batch commits whole");
            self.producer_state.apply(&batch.header);
            self.uncommitted.committed(&batch.header);
            self.committed = batch.header.end();
            self.committed_weight += batch.size() as u64 + BATCH_OVERHEAD_BYTES;
            self.committed_batches += 1;
            if let Some(tier) = &mut self.tier {
                tier.note_commit(batch);
            }
        }
        self.drop_needless_spares();
    }

    /// Advances the high watermark. Every holder must have adopted this log's epoch, and have
    /// fsynced all records before `up_to`.
    pub(crate) fn commit_as_leader(&mut self, up_to: Offset) {
        if up_to > self.committed {
            assert!(up_to <= self.on_disk().end, "a leader commits only what it has fsynced");
            self.committed_in = self.adopted;
            self.commit(up_to);
        }
    }

    pub(crate) fn truncate(&mut self, end: Offset) {
        assert!(end >= self.committed, "committed records are never truncated");
        if end >= self.end() {
            return;
        }
        self.torn_search = None;
        self.gaps.remove(end..self.end());
        self.tail.truncate(end);
        self.durability.truncate(end);
        self.refold_uncommitted();
        self.changes.push(Change::Truncate { replica_id: self.replica_id, end });
    }

    pub(crate) fn has_adopted(&self, epoch: LeaderEpoch) -> bool {
        self.adopted >= Some(epoch)
    }

    pub(crate) fn adopt(&mut self, epoch: LeaderEpoch) {
        if !self.has_adopted(epoch) {
            self.adopted = Some(epoch);
            self.changes.push(Change::Adopt { replica_id: self.replica_id, epoch });
        }
    }

    /// Frees the memory of the committed batches before `offset`.
    pub fn forget_before(&mut self, offset: Offset) {
        self.forget(offset, 0);
    }

    /// Frees the memory of the batches that the disk can serve, but keeps room for the next few.
    pub fn forget_stored(&mut self) {
        self.forget(self.stored_end(), USUAL_UNCOMMITTED);
    }

    fn forget(&mut self, before: Offset, kept_room: usize) {
        self.tail.forget_before(before.min(self.committed));
        self.tail.shrink(kept_room);
        assert!(self.is_in_memory(self.committed), "every uncommitted batch stays in memory");
    }
}
