//! The life of a coordinator shard: it loads its partition, serves requests, and is unloaded when
//! its leader epoch ends.
//!
//! # Invariant
//!
//! A shard lasts for one leader epoch. It serves only once it has replayed the whole log, all of
//! that is committed, and no write of an earlier leader can reappear. From then on nobody else
//! appends to the log, so the shard's state always equals a replay of the log up to its end.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use hawser_coordinator::{Entry, Reply, Ticket, Unreadable};
use hawser_model::{Instant, LeaderEpoch, Offset, ReplicaId};
use hawser_protocol::batch::{Batch, Outcome, up_to_bytes};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::backfill::Chunk;
use hawser_storage::Priority;

use super::{Intent, Kind};
use crate::Broker;
use crate::broker::Then;
use crate::lookup::Leading;
use crate::timers::Timer;

const LOAD_CHUNK_BYTES: u32 = 1 << 20;
/// Ends the step between two chunks, so that a long load does not delay the broker's other work.
const PAUSE_BETWEEN_CHUNKS: Duration = Duration::from_millis(1);
const RETRY_PAUSE: Duration = Duration::from_millis(10);

/// Identifies a shard: one leader epoch of one partition of an internal topic.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShardId {
    pub index: u32,
    pub replica_id: ReplicaId,
    pub epoch: LeaderEpoch,
}

pub struct Shard<M> {
    shard_id: ShardId,
    pub is_loaded: bool,
    pub machine: M,
    /// The deferred requests that the coordinator has yet to reply to.
    pub tickets: BTreeMap<Ticket, Then<Reply>>,
    wake_timer: Option<(Instant, Timer)>,
}

impl Broker {
    /// The indexes of the internal topic's partitions that this broker leads, according to its
    /// metadata.
    pub(super) fn partitions_led<M: Kind>(&self) -> Vec<u32> {
        let all = self.cluster.topic_named(M::TOPIC).into_iter().flat_map(|it| it.partitions());
        let led = all.filter(|(_, partition)| {
            partition.leading_replica().is_some_and(|leader| leader.node == self.config.id)
        });
        led.map(|(id, _)| id.index).collect()
    }

    fn current_shard_id<M: Kind>(&self, index: u32) -> Option<ShardId> {
        let partition = self.cluster.topic_named(M::TOPIC)?.partitions.get(index as usize)?;
        let leading = self.leading(partition).ok()?;
        Some(ShardId { index, replica_id: leading.replica_id, epoch: leading.leader.epoch() })
    }

    /// The shard with this id, loaded or not. `None` once its leader epoch has ended.
    pub(super) fn shard<M: Kind>(&mut self, shard_id: ShardId) -> Option<&mut Shard<M>> {
        self.as_leading(shard_id.replica_id)
            .filter(|leading| leading.leader.epoch() == shard_id.epoch)?;
        let shard = M::shard_set(&mut self.coordinators).shards.get_mut(&shard_id.index);
        shard.filter(|shard| shard.shard_id == shard_id)
    }

    pub(crate) fn shard_for<M: Kind>(
        &mut self,
        key: &str,
        intent: Intent,
    ) -> Result<ShardId, ErrorCode> {
        let partition = self.coordinating_partition::<M>(key).ok_or(ErrorCode::NotCoordinator)?;
        self.loaded_shard::<M>(partition.index, intent)
    }

    /// The shard of a partition if it can serve the request now, or else the error for the client.
    pub(super) fn loaded_shard<M: Kind>(
        &mut self,
        index: u32,
        intent: Intent,
    ) -> Result<ShardId, ErrorCode> {
        let shard_id = self.current_shard_id::<M>(index).ok_or(ErrorCode::NotCoordinator)?;
        if !self.shard::<M>(shard_id).is_some_and(|shard| shard.is_loaded) {
            return Err(ErrorCode::CoordinatorLoadInProgress);
        }
        if intent == Intent::Write && !self.can_commit(shard_id.replica_id) {
            return Err(ErrorCode::CoordinatorNotAvailable);
        }
        Ok(shard_id)
    }

    /// Whether the replica leads, and a batch that is appended now can be expected to commit.
    pub(super) fn can_commit(&self, replica_id: ReplicaId) -> bool {
        self.as_leading(replica_id).is_some_and(|leading| {
            !leading.leader.is_cut_off()
                && leading.leader.meets_min_isr()
                && self.takes_records(replica_id).is_ok()
        })
    }

    pub(super) fn append_entry(&mut self, replica_id: ReplicaId, entry: &Entry) {
        let now = self.clock.cluster_now().latest;
        let (leader, log) =
            self.replicas.edit_leader(replica_id).expect("it was just seen to lead");
        leader.append(log, entry.to_batch(now), now);
    }

    /// Unloads the shards whose leader epoch has ended, and starts to load the new ones.
    pub(super) fn review_shards<M: Kind>(&mut self) {
        let shards = M::shard_set(&mut self.coordinators).shards.values();
        for shard_id in shards.map(|shard| shard.shard_id).collect::<Vec<_>>() {
            if self.shard::<M>(shard_id).is_none() {
                self.unload::<M>(shard_id);
            }
        }
        for index in self.partitions_led::<M>() {
            if let Some(shard_id) = self.current_shard_id::<M>(index)
                && self.shard::<M>(shard_id).is_none()
            {
                let (machine, tickets) = Default::default();
                let shard =
                    Shard::<M> { shard_id, is_loaded: false, machine, tickets, wake_timer: None };
                M::shard_set(&mut self.coordinators).shards.insert(index, shard);
                self.load::<M>(shard_id, Offset::ZERO);
            }
        }
    }

    fn unload<M: Kind>(&mut self, shard_id: ShardId) {
        let shards = &mut M::shard_set(&mut self.coordinators).shards;
        let shard = shards.remove(&shard_id.index).expect("it was just listed");
        if let Some((_, timer)) = shard.wake_timer {
            self.timers.cancel(timer);
        }
        for then in shard.tickets.into_values() {
            then(self, Reply::Refused(ErrorCode::NotCoordinator));
        }
    }

    /// Replays the log from offset `next`, a chunk at a time, and then marks the shard as loaded.
    fn load<M: Kind>(&mut self, shard_id: ShardId, next: Offset) {
        let cut = self.truncated_at::<M>(shard_id.index);
        let Some(shard) = self.shard::<M>(shard_id) else { return };
        if cut == Some(next) {
            shard.machine.replay_truncation();
        }
        let Leading { leader, log, .. } =
            self.as_leading(shard_id.replica_id).expect("a shard's replica is hosted here");
        let next = next.max(log.start());
        let rest = next..cut.filter(|&cut| cut > next).map_or(log.end(), |cut| cut.min(log.end()));
        let first_chunk = |batches| up_to_bytes(batches, LOAD_CHUNK_BYTES as usize);
        if !leader.has_taken_over(log) {
            self.load_after::<M>(RETRY_PAUSE, shard_id, next);
        } else if rest.is_empty() {
            self.shard::<M>(shard_id).expect("it was just found").is_loaded = true;
            self.run_and_publish(shard_id, M::resume);
        } else if let Some(chunk) = log.in_memory(rest.clone()).map(first_chunk) {
            let end = chunk.last().expect("the range is not empty").header.end();
            if self.replay::<M>(shard_id, &chunk) {
                self.load_after::<M>(PAUSE_BETWEEN_CHUNKS, shard_id, end);
            }
        } else {
            self.load_from_disk::<M>(shard_id, rest);
        }
    }

    fn truncated_at<M: Kind>(&self, index: u32) -> Option<Offset> {
        let partition = self.cluster.topic_named(M::TOPIC)?.partitions.get(index as usize)?;
        Some(partition.truncation()?.at)
    }

    fn load_from_disk<M: Kind>(&mut self, shard_id: ShardId, rest: Range<Offset>) {
        let next = rest.start;
        let then = move |broker: &mut Self, read: Result<Chunk, _>| {
            // The range may be in a gap, which backfill is filling.
            let Ok(chunk) = read else {
                return broker.load_after::<M>(RETRY_PAUSE, shard_id, next);
            };
            if broker.replay::<M>(shard_id, &chunk.batches) {
                broker.load::<M>(shard_id, chunk.range.end);
            }
        };
        self.read_from_disk(shard_id.replica_id, rest, LOAD_CHUNK_BYTES, Priority::Client, then);
    }

    fn load_after<M: Kind>(&mut self, pause: Duration, shard_id: ShardId, next: Offset) {
        self.timers.set(self.clock.now() + pause, move |broker| broker.load::<M>(shard_id, next));
    }

    /// Applies batches to the shard's state. Returns false if the load must stop, because the
    /// leader epoch has ended or a batch cannot be decoded.
    fn replay<M: Kind>(&mut self, shard_id: ShardId, batches: &[Batch]) -> bool {
        let Some(_) = self.shard::<M>(shard_id) else { return false };
        let log = &self
            .replicas
            .get(shard_id.replica_id)
            .expect("a shard's replica is hosted here")
            .replica
            .log;
        let shard = M::shard_set(&mut self.coordinators).shards.get_mut(&shard_id.index);
        let machine = &mut shard.expect("it was just found").machine;
        let mut replay = |batch: &Batch| -> Result<(), Unreadable> {
            // The producer state knows how a transaction ended, even if an unclean election lost
            // its marker.
            match Entry::from_batch(batch)? {
                Entry::Transactional(producer, records) => {
                    match log
                        .producer_state()
                        .transactions
                        .outcome_at(producer.id, batch.header.base)
                    {
                        Some(Outcome::Commit) => machine.replay(&Entry::Records(records)),
                        Some(Outcome::Abort) => Ok(()),
                        None => machine.replay(&Entry::Transactional(producer, records)),
                    }
                }
                entry => machine.replay(&entry),
            }
        };
        batches.iter().all(|batch| {
            let (topic, index, offset) = (M::TOPIC, shard_id.index, batch.header.base);
            let complain =
                |error: &_| tracing::error!(topic, index, %offset, "the coordinator cannot load its partition, because this build cannot read a record in it: {error}. \
                     The record is intact and is left as it is. Run the build that wrote it, or a later one");
            replay(batch).inspect_err(complain).is_ok()
        })
    }

    pub(super) fn set_wake_timer<M: Kind>(&mut self, shard_id: ShardId) {
        let shards = &mut M::shard_set(&mut self.coordinators).shards;
        let shard = shards.get_mut(&shard_id.index).expect("the shard is loaded");
        let Some(due) = shard.machine.next_wake() else { return };
        if shard.wake_timer.is_some_and(|(set, _)| set <= due) {
            return;
        }
        let timer = self.timers.set(due, move |broker| {
            if let Some(shard) = broker.shard::<M>(shard_id) {
                shard.wake_timer = None;
                broker.run_and_publish(shard_id, M::wake);
            }
        });
        if let Some((_, later)) = shard.wake_timer.replace((due, timer)) {
            self.timers.cancel(later);
        }
    }
}
