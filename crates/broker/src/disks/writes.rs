//! Tracks the writes to one disk: those staged in this step, and those not yet durable.
//!
//! # Invariant
//!
//! All the changes that a step makes on a disk are submitted as one write. Each replica in a write
//! is told when that write is durable.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use hawser_model::metadata::Cluster;
use hawser_model::{BrokerEpoch, FeatureLevel, Instant, ReplicaId};
use hawser_protocol::batch::Batch;
use hawser_replication::LocalReplica;
use hawser_storage::{Change, Ticket};

use crate::metadata_copy::MetadataCopy;
use crate::metrics::WaitHistogram;

#[derive(Default)]
pub struct Writes {
    last_ticket: Ticket,
    staged: Vec<Change>,
    staged_replicas: Vec<ReplicaId>,
    awaiting_fsync: VecDeque<Write>,
    /// The bytes of records in `awaiting_fsync`.
    unsynced_bytes: usize,
    fsync_waits: WaitHistogram,
    is_closed: bool,
    /// The feature level that the disk was last given.
    level: FeatureLevel,
    pub metadata_copy: MetadataCopy,
    /// The next broker epoch in the metadata under which the last durable write was made.
    stored_before: BrokerEpoch,
}

struct Write {
    ticket: Ticket,
    since: Instant,
    record_bytes: usize,
    replicas: Vec<ReplicaId>,
    next_broker_epoch: BrokerEpoch,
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

    pub fn unsynced_bytes(&self) -> usize {
        self.unsynced_bytes
    }

    pub fn are_fsynced(&self) -> bool {
        self.awaiting_fsync.is_empty()
    }

    pub fn stored_before(&self) -> BrokerEpoch {
        self.stored_before
    }

    pub fn fsync_waits(&self) -> &WaitHistogram {
        &self.fsync_waits
    }

    pub fn stage(&mut self, change: Change) {
        assert!(!self.is_closed, "the mark of a clean shutdown is a disk's last write");
        self.is_closed = matches!(change, Change::Close { .. });
        self.staged.push(change);
    }

    pub fn stage_changes_of(&mut self, replica: &mut LocalReplica) {
        if replica.log.take_changes(self.next_ticket(), &mut self.staged) {
            assert!(!self.is_closed, "the mark of a clean shutdown is a disk's last write");
            self.staged_replicas.push(replica.id);
        }
    }

    /// Whether the disk has yet to be given this feature level. It then counts as given.
    pub fn is_new_level(&mut self, level: FeatureLevel) -> bool {
        std::mem::replace(&mut self.level, level) < level
    }

    /// Puts what the disk lacks of the metadata ahead of what is staged.
    pub fn stage_metadata(&mut self, cluster: &Cluster, whole: &mut Option<Bytes>) {
        if !self.staged.is_empty() || (!self.is_closed && self.metadata_copy.is_due(cluster)) {
            let saves = self.metadata_copy.take_saves(cluster, whole);
            self.staged.splice(..0, saves.into_iter().map(Change::SaveMetadata));
        }
    }

    /// Makes one write of all that is staged, if anything is.
    pub fn take_staged(
        &mut self,
        now: Instant,
        cluster: &Cluster,
    ) -> Option<(Ticket, Vec<Change>)> {
        if self.staged.is_empty() {
            return None;
        }
        let (ticket, replicas) = (self.next_ticket(), std::mem::take(&mut self.staged_replicas));
        let record_bytes = self.staged.iter().map(record_bytes).sum();
        self.last_ticket = ticket;
        self.unsynced_bytes += record_bytes;
        let next_broker_epoch = cluster.next_broker_epoch();
        self.awaiting_fsync.push_back(Write {
            ticket,
            since: now,
            record_bytes,
            replicas,
            next_broker_epoch,
        });
        Some((ticket, std::mem::take(&mut self.staged)))
    }

    /// Forgets the writes up to `ticket`, and tells `fsynced` of each replica in them. Returns how
    /// many bytes of records they had.
    pub fn take_durable(
        &mut self,
        ticket: Ticket,
        now: Instant,
        mut fsynced: impl FnMut(ReplicaId),
    ) -> usize {
        assert!(ticket <= self.last_ticket, "a disk has fsynced a write that it was never given");
        self.fsync_waits.observe(self.backlog(now));
        let mut bytes = 0;
        while let Some(write) = self.awaiting_fsync.pop_front_if(|write| write.ticket <= ticket) {
            bytes += write.record_bytes;
            self.stored_before = write.next_broker_epoch;
            write.replicas.into_iter().for_each(&mut fsynced);
        }
        self.unsynced_bytes -= bytes;
        bytes
    }
}

fn record_bytes(change: &Change) -> usize {
    match change {
        Change::Append { batches, .. } => batches.iter().map(Batch::size).sum(),
        _ => 0,
    }
}
