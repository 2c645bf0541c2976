//! Tracks the writes to one disk: those staged in this step, and those not yet durable.
//!
//! # Invariant
//!
//! All the changes that a step makes on a disk are submitted as one write. Each replica in a write
//! is told when that write is durable.

use std::collections::VecDeque;
use std::time::Duration;

use hawser_model::{Instant, ReplicaId};
use hawser_protocol::batch::Batch;
use hawser_replication::Log;
use hawser_storage::{Change, Command, Ticket};

use super::Disks;
use crate::{Broker, DiskMetrics, DiskSlot, Effect, WaitHistogram};

#[derive(Default)]
pub struct Writes {
    last_ticket: Ticket,
    staged: Vec<Change>,
    staged_replicas: Vec<ReplicaId>,
    awaiting_fsync: VecDeque<Write>,
    fsync_waits: WaitHistogram,
}

struct Write {
    ticket: Ticket,
    since: Instant,
    record_bytes: usize,
    replicas: Vec<ReplicaId>,
}

impl Writes {
    /// How long the oldest write that is not yet fsynced has waited.
    pub fn backlog(&self, now: Instant) -> Duration {
        self.awaiting_fsync.front().map_or(Duration::ZERO, |oldest| now - oldest.since)
    }

    /// Restarts the wait of every write, since time spent waiting for free space is not slowness.
    pub fn restart_clock(&mut self, now: Instant) {
        self.awaiting_fsync.iter_mut().for_each(|write| write.since = now);
    }

    fn next_ticket(&self) -> Ticket {
        Ticket(self.last_ticket.0 + 1)
    }
}

impl Disks {
    pub fn metrics(&self, now: Instant) -> Vec<DiskMetrics> {
        let metrics = self.disks.values().map(|disk| DiskMetrics {
            path: disk.path.clone(),
            report: disk.report(),
            backlog: disk.writes.backlog(now),
            scrub: disk.scrub,
            fsync_waits: disk.writes.fsync_waits.clone(),
        });
        metrics.collect()
    }

    pub fn are_fsynced(&self) -> bool {
        self.disks.values().all(|disk| disk.writes.awaiting_fsync.is_empty())
    }

    pub fn stage(&mut self, slot: DiskSlot, change: Change) {
        self.disk_mut(slot).writes.staged.push(change);
    }

    pub fn stage_changes_of(&mut self, slot: DiskSlot, replica_id: ReplicaId, log: &mut Log) {
        let writes = &mut self.disk_mut(slot).writes;
        if log.take_changes(writes.next_ticket(), &mut writes.staged) {
            writes.staged_replicas.push(replica_id);
        }
    }
}

impl Broker {
    pub(crate) fn submit_to_disks(&mut self) {
        for (&slot, disk) in &mut self.disks.disks {
            let writes = &mut disk.writes;
            if writes.staged.is_empty() {
                continue;
            }
            let ticket = writes.next_ticket();
            writes.last_ticket = ticket;
            let replicas = std::mem::take(&mut writes.staged_replicas);
            let record_bytes = writes.staged.iter().map(record_bytes).sum();
            writes.awaiting_fsync.push_back(Write {
                ticket,
                since: self.clock.now(),
                record_bytes,
                replicas,
            });
            let witness = self.cluster.witness().expect("only a registered broker writes");
            let changes = std::mem::take(&mut writes.staged);
            let command = Command::Write { ticket, witness, changes };
            self.effects.push(Effect::Disk { slot, command });
        }
        let commands = self.disks.commands.drain(..);
        self.effects.extend(commands.map(|(slot, command)| Effect::Disk { slot, command }));
    }

    pub(super) fn take_durable(&mut self, slot: DiskSlot, ticket: Ticket) {
        let disk = self.disks.disk_mut(slot);
        let waited = disk.writes.backlog(self.clock.now());
        let mut bytes = 0;
        disk.writes.fsync_waits.observe(waited);
        self.backfills.pacer.observe(waited);
        while let Some(write) =
            disk.writes.awaiting_fsync.pop_front_if(|write| write.ticket <= ticket)
        {
            bytes += write.record_bytes;
            for replica_id in write.replicas {
                if let Some(hosted) = self.replicas.edit(replica_id) {
                    hosted.replica.log.fsynced(ticket);
                }
            }
        }
        let allowance = self.overload_detector.allowance(self.config.settings.disk_timeout);
        disk.health.finished(bytes, waited, allowance, self.clock.now());
    }
}

fn record_bytes(change: &Change) -> usize {
    match change {
        Change::Append { batches, .. } => batches.iter().map(Batch::size).sum(),
        _ => 0,
    }
}
