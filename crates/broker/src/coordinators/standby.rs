//! Keeps a follower's copy of a coordinator's state, so that it has little to load once it is elected.
//!
//! A coordinator's latest batches lie scattered over the journal, and each can cost a read. A *standby*
//! takes them from memory as they commit.
//!
//! # Invariant
//!
//! A standby is a [load](super::shard) that has begun early. It replays only committed batches, and only
//! while its replica could be elected as it is. It begins again whenever a load would, and a partition that
//! has ever lost records has none.

use std::collections::BTreeMap;

use hawser_model::metadata::Partition;
use hawser_model::{LeaderEpoch, Offset, ReplicaId};
use hawser_protocol::batch::{Batch, up_to_bytes};
use hawser_replication::Log;
use hawser_storage::Priority;

use super::replay::replay;
use super::topics::{Kind, partition_at};
use crate::disks::Query;
use crate::env::Env;
use crate::replica_manager::ReplicaManager;
use crate::view::View;
use crate::waiter::{CoordinatorTask, Outcome, ShardTask};

/// The most that one standby replays in a tick.
const CHUNK_BYTES: u32 = 256 << 10;

#[derive(Default)]
pub struct Standbys<M> {
    /// By partition index.
    standbys: BTreeMap<u32, Standby<M>>,
    /// They take turns at one read from the disk. This one has made it, from this offset.
    reading: Option<(u32, Offset)>,
    last_reader: u32,
}

struct Standby<M> {
    replica_id: ReplicaId,
    /// The offset before which compaction had purged tombstones when it began.
    purged: Offset,
    next: Offset,
    /// The leader epoch of the offset before `next`.
    epoch: Option<LeaderEpoch>,
    /// Whether the read that is under way is its own, and not that of one which it has replaced.
    has_asked: bool,
    /// `None` once it has met a batch that it cannot read.
    machine: Option<M>,
}

impl<M: Kind> Standbys<M> {
    /// The state for a new shard, and the offset from which it must load.
    pub fn take(
        &mut self,
        view: &View,
        index: u32,
        replica_id: ReplicaId,
        log: &Log,
    ) -> (M, Offset) {
        let is_sound = |it: &Standby<M>| {
            partition_at::<M>(view, index).is_some_and(has_lost_nothing) && it.fits(replica_id, log)
        };
        let standby = self.standbys.remove(&index).filter(is_sound);
        standby.and_then(|it| Some((it.machine?, it.next))).unwrap_or_default()
    }

    pub fn tick(&mut self, env: &mut Env, replicas: &mut ReplicaManager) {
        let (view, mut behind) = (env.view, Vec::new());
        let all = view.cluster.topic_named(M::TOPIC).into_iter().flat_map(|it| it.partitions());
        for (id, partition) in all {
            if partition.replicas.iter().all(|it| it.node != view.config.id) {
                self.standbys.remove(&id.index);
            } else if let Some((standby, log)) = self.current(view, replicas, id.index) {
                let rest = standby.next.max(log.start())..log.committed();
                match log.in_memory(rest.clone()) {
                    _ if rest.is_empty() => {}
                    Some(batches) => {
                        let chunk = up_to_bytes(batches, CHUNK_BYTES as usize);
                        let end = chunk.last().expect("the range is not empty").header.end();
                        standby.replay(view, id.index, log, &chunk, end);
                    }
                    None => behind.push((id.index, standby.replica_id, rest)),
                }
            }
        }
        let turn = behind.iter().find(|it| it.0 > self.last_reader).or(behind.first());
        if let Some((index, replica_id, rest)) = turn.filter(|_| self.reading.is_none()).cloned() {
            (self.reading, self.last_reader) = (Some((index, rest.start)), index);
            self.standbys.entry(index).and_modify(|it| it.has_asked = true);
            let query = Query::Batches { max_bytes: CHUNK_BYTES, priority: Priority::Bulk };
            let task = CoordinatorTask::Shard(M::ID, ShardTask::Standby);
            replicas.read(env, replica_id, rest, query, task.into());
        }
    }

    /// A read that has failed is made again in its turn.
    pub fn take_read(&mut self, view: &View, replicas: &ReplicaManager, outcome: Outcome) {
        let (index, from) = self.reading.take().expect("a read is answered once");
        if let Outcome::Read(chunk) = outcome
            && let Some((standby, log)) = self.current(view, replicas, index)
            && std::mem::take(&mut standby.has_asked)
            && standby.next.max(log.start()) == from
        {
            standby.replay(view, index, log, &chunk.batches, chunk.range.end);
        }
    }

    /// The partition's standby, if it may replay now. One that no longer fits its log is begun again.
    fn current<'a>(
        &mut self,
        view: &View,
        replicas: &'a ReplicaManager,
        index: u32,
    ) -> Option<(&mut Standby<M>, &'a Log)> {
        let partition = partition_at::<M>(view, index).filter(|it| has_lost_nothing(it))?;
        let own = partition.in_sync().find(|it| it.node == view.config.id)?.id;
        let replica = &replicas.replicas().get(own)?.replica;
        let log =
            Some(&replica.log).filter(|it| replica.follower().is_some() && it.is_complete())?;
        let new = || Standby {
            replica_id: own,
            purged: log.marks().purged,
            next: Offset::ZERO,
            epoch: None,
            has_asked: false,
            machine: Some(M::default()),
        };
        let standby = self.standbys.entry(index).or_insert_with(new);
        if !standby.fits(own, log) {
            *standby = new();
        }
        standby.machine.is_some().then_some((standby, log))
    }
}

impl<M: Kind> Standby<M> {
    fn fits(&self, replica_id: ReplicaId, log: &Log) -> bool {
        (self.replica_id, self.purged) == (replica_id, log.marks().purged)
            && self.next <= log.committed()
            && self.epoch == epoch_before(log, self.next)
    }

    fn replay(&mut self, view: &View, index: u32, log: &Log, batches: &[Batch], end: Offset) {
        let skipped = &view.config.settings.coordinator.skipped_batches;
        self.machine.take_if(|machine| {
            !batches
                .iter()
                .all(|it| replay(machine, index, log.outcome_of(&it.header), skipped, it))
        });
        (self.next, self.epoch) = (end, epoch_before(log, end));
    }
}

fn epoch_before(log: &Log, offset: Offset) -> Option<LeaderEpoch> {
    log.epochs().at(Offset::new(offset.get().checked_sub(1)?))
}

fn has_lost_nothing(partition: &Partition) -> bool {
    partition.written_off.is_none() && partition.losses().next().is_none()
}
