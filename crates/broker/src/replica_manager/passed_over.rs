//! Copies aside the records of replicas that an operator has gone on without.
//!
//! # Invariant
//!
//! A replica that a forced election has passed over drops no batch that the elected one may have
//! lacked, and no replica is deleted with records that were written off, until those are in
//! `*.log.aside` files on its disk. Heartbeats report them until the metadata lists them.
//!
//! Nothing here outlives the process. A dropped replica stays on its disk until the copy is listed, so
//! after a restart it is found, dropped and copied again.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use hawser_model::metadata::{Cluster, Partition, SetAside};
use hawser_model::{Offset, PartitionId, ReplicaId};
use hawser_protocol::batch::Batch;
use hawser_replication::Log;
use hawser_storage::{Change, Command, Priority};

use crate::disks::{Disks, Query};
use crate::env::Env;
use crate::event::DiskSlot;
use crate::replicas::Hosted;
use crate::view::View;
use crate::waiter::{Outcome, ReplicaTask};

/// A file has about this much. The disk's journal waits while one is written.
const FILE_BYTES: u32 = 8 << 20;
/// The pause after each file, which keeps the copy from crowding out the journal.
const PAUSE: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct PassedOver {
    copying: BTreeMap<ReplicaId, Copying>,
    unlisted: Vec<(PartitionId, SetAside)>,
}

/// A replica that its partition has dropped.
struct Copying {
    hosted: Box<Hosted>,
    /// See [`Log::passed_over_from`].
    from: Option<Offset>,
    /// All before this offset has been dealt with.
    next: Offset,
    copied: Option<Range<Offset>>,
}

impl PassedOver {
    /// Called before a follower cuts its log to `keep`. Returns the offset up to which it may take its
    /// log for the leader's, which cannot tell if the follower has lost its leader epochs.
    pub fn before_cut(
        &mut self,
        view: &View,
        disks: &mut Disks,
        hosted: &Hosted,
        keep: Offset,
    ) -> Offset {
        let (log, partition) =
            (&hosted.replica.log, view.cluster.partition(hosted.replica.partition));
        let Some(from) = partition.and_then(|it| log.passed_over_from(it)) else { return keep };
        if log.producer_state_is_lost() && from < log.committed() {
            return from;
        }
        let copied = write(disks, hosted, tail_from(log, keep));
        self.report(view, disks, hosted, copied);
        keep
    }

    /// Deletes a replica that its partition has dropped, once its further records are copied.
    pub fn delete(&mut self, env: &mut Env, disks: &mut Disks, hosted: Box<Hosted>) {
        let replica_id = hosted.replica.id;
        let partition = env.view.cluster.partition(hosted.replica.partition);
        let from = partition.and_then(|it| hosted.replica.log.passed_over_from(it));
        self.copying.insert(replica_id, Copying { hosted, from, next: Offset::ZERO, copied: None });
        self.resume(env, disks, replica_id, Outcome::Due);
    }

    pub fn resume(
        &mut self,
        env: &mut Env,
        disks: &mut Disks,
        replica_id: ReplicaId,
        outcome: Outcome,
    ) {
        let Some(mut copying) = self.copying.remove(&replica_id) else { return };
        let Copying { hosted, from, next, copied } = &mut copying;
        let (log, task) = (&hosted.replica.log, ReplicaTask::SetAside(replica_id));
        let partition = env.view.cluster.partition(hosted.replica.partition);
        let due = partition.and_then(|it| next_range(it, log, *from, *next));
        let (batches, end) = match (outcome, due) {
            (Outcome::Read(chunk), Some(due)) if chunk.range.contains(&due.start) => {
                (chunk.batches, chunk.range.end)
            }
            (Outcome::Due, Some(due)) if due.start >= log.stored_end() => {
                (tail_from(log, due.start), Offset::MAX)
            }
            (Outcome::Due, Some(due)) => {
                let query = Query::Batches { max_bytes: FILE_BYTES, priority: Priority::Bulk };
                disks.read(env, Some(hosted), due, query, task.into());
                self.copying.insert(replica_id, copying);
                return;
            }
            (_, Some(_)) => (Vec::new(), *next),
            (_, None) => {
                self.report(env.view, disks, hosted, copied.take());
                if self.unlisted.iter().all(|(_, it)| it.replica_id != replica_id) {
                    return disks
                        .get_mut(hosted.slot)
                        .writes()
                        .stage(Change::Delete { replica_id });
                }
                (Vec::new(), *next)
            }
        };
        // The journal waits for the file, so that must fit. If it does not, its batches are read again.
        let bytes = batches.iter().map(Batch::size).sum();
        let disk = disks.get(hosted.slot);
        if bytes == 0 || (!disk.is_full() && disk.draw_credit(bytes)) {
            if let Some(written) = write(disks, hosted, batches) {
                copied.get_or_insert(written.clone()).end = written.end;
            }
            *next = end;
        }
        env.out.set_timer(env.view.now() + PAUSE, task);
        self.copying.insert(replica_id, copying);
    }

    /// The log of a replica that is being copied. It must be told of corruption, to pass over that.
    pub fn log_mut(&mut self, replica_id: ReplicaId) -> Option<&mut Log> {
        Some(&mut self.copying.get_mut(&replica_id)?.hosted.replica.log)
    }

    pub fn forget_disk(&mut self, slot: DiskSlot) {
        self.copying.retain(|_, it| it.hosted.slot != slot);
    }

    /// What the metadata has yet to list.
    pub fn unlisted(&mut self, cluster: &Cluster) -> Vec<(PartitionId, SetAside)> {
        self.unlisted.retain(|(id, records)| {
            cluster.partition(*id).is_some_and(|it| {
                it.evidence.keeps(records, it.start.offset)
                    && !it.evidence.set_aside.contains(records)
            })
        });
        self.unlisted.clone()
    }

    fn report(
        &mut self,
        view: &View,
        disks: &Disks,
        hosted: &Hosted,
        copied: Option<Range<Offset>>,
    ) {
        let (disk, replica) = (disks.get(hosted.slot), &hosted.replica);
        let Some((offsets, id)) = copied.zip(disk.working()) else { return };
        tracing::warn!(
            path = disk.path(), replica_id = %replica.id, partition = %replica.partition, ?offsets,
            "a replica has records that its partition went on without. They may have been \
             acknowledged, and are copied to *.log.aside files; see docs/runbooks/data-loss.md"
        );
        let records =
            SetAside { replica_id: replica.id, broker: view.config.id, disk: id, offsets };
        self.unlisted.push((replica.partition, records));
    }
}

/// The first run of offsets, from `next` on, at which the log may have records that its partition lacks.
fn next_range(
    partition: &Partition,
    log: &Log,
    from: Option<Offset>,
    next: Offset,
) -> Option<Range<Offset>> {
    let end = log.severed_tail().map_or(log.end(), |it| it.position.end);
    let from = from.unwrap_or(end);
    let written_off = partition.written_off.iter().flat_map(|it| &it.gaps);
    let written_off = written_off.map(|gap| gap.start..gap.end.min(from).min(log.stored_end()));
    written_off.chain(Some(from..end)).find_map(|range| {
        let start = range.start.max(next).max(log.start());
        let start = log.gaps().iter().find(|gap| gap.contains(&start)).map_or(start, |gap| gap.end);
        (start < range.end).then(|| log.up_to_gap(start..range.end))
    })
}

/// The batches from this offset on, which must be in memory.
fn tail_from(log: &Log, from: Offset) -> Vec<Batch> {
    let batches = log.in_memory(from.min(log.end())..log.end()).into_iter().flatten().cloned();
    batches.chain(log.intact_severed()).collect()
}

/// Has the batches that have records written to a file. Returns their offsets, if there are any.
fn write(disks: &mut Disks, hosted: &Hosted, mut batches: Vec<Batch>) -> Option<Range<Offset>> {
    batches.retain(|batch| !batch.is_empty());
    let offsets = batches.first()?.header.base..batches.last()?.header.end();
    disks.command_first(hosted.slot, Command::SetAside { replica_id: hosted.replica.id, batches });
    Some(offsets)
}
