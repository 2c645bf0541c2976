//! Tracks the writes to one disk: those staged in this step, those that wait for the copy of the
//! metadata, and those not yet durable.
//!
//! # Invariant
//!
//! All the changes that a step makes on a disk are submitted as one write. Each replica in a write
//! is told when that write is durable.

use std::collections::VecDeque;
use std::mem::take;
use std::time::Duration;

use hawser_model::metadata::{Position, Witness};
use hawser_model::{FeatureLevel, Instant, ReplicaId};
use hawser_protocol::batch::Batch;
use hawser_replication::LocalReplica;
use hawser_storage::{Change, Command, Ticket};

use crate::metadata_copy::MetadataCopy;
use crate::metrics::WaitHistogram;

/// Room for more replicas than this is freed after a burst.
const RETAINED_REPLICAS: usize = 4096;

#[derive(Default)]
pub struct Writes {
    last_ticket: Ticket,
    staged: Staged,
    /// A write that waits for the copy of the metadata, and the commands behind it.
    held: VecDeque<Command>,
    awaiting_fsync: VecDeque<Write>,
    /// The replicas of each of those, in turn.
    replicas: VecDeque<ReplicaId>,
    /// The bytes of records in `awaiting_fsync`.
    unsynced_bytes: usize,
    fsync_waits: WaitHistogram,
    is_closed: bool,
    /// The feature level that the disk was last given.
    level: FeatureLevel,
    pub metadata_copy: MetadataCopy,
}

struct Write {
    ticket: Ticket,
    /// `None` while it is held.
    since: Option<Instant>,
    record_bytes: usize,
    replicas: usize,
}

/// Changes for a disk's next write.
#[derive(Default)]
pub struct Staged {
    changes: Vec<Change>,
    replicas: Vec<ReplicaId>,
    record_bytes: usize,
}

impl Staged {
    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    pub fn take_changes_of(&mut self, replica: &mut LocalReplica, ticket: Ticket) {
        let earlier = self.changes.len();
        if replica.log.take_changes(ticket, &mut self.changes) {
            self.replicas.push(replica.id);
            self.record_bytes += self.changes[earlier..].iter().map(record_bytes).sum::<usize>();
        }
    }
}

impl Writes {
    /// How long the oldest write has waited for the disk's fsync.
    pub fn backlog(&self, now: Instant) -> Duration {
        let oldest = self.awaiting_fsync.front().and_then(|it| it.since);
        oldest.map_or(Duration::ZERO, |since| now - since)
    }

    /// Restarts the wait of every write, since time spent waiting for free space is not slowness.
    pub fn restart_clock(&mut self, now: Instant) {
        self.awaiting_fsync.iter_mut().flat_map(|it| &mut it.since).for_each(|it| *it = now);
    }

    pub fn next_ticket(&self) -> Ticket {
        Ticket(self.last_ticket.0 + 1)
    }

    pub fn unsynced_bytes(&self) -> usize {
        self.unsynced_bytes
    }

    pub fn are_fsynced(&self) -> bool {
        self.awaiting_fsync.is_empty()
    }

    pub fn fsync_waits(&self) -> &WaitHistogram {
        &self.fsync_waits
    }

    pub fn stage(&mut self, change: Change) {
        assert!(!self.is_closed, "the mark of a clean shutdown is a disk's last write");
        self.is_closed = matches!(change, Change::Close { .. });
        self.staged.record_bytes += record_bytes(&change);
        self.staged.changes.push(change);
    }

    pub fn stage_changes_of(&mut self, replica: &mut LocalReplica) {
        let mut staged = Staged::default();
        staged.take_changes_of(replica, self.next_ticket());
        self.stage_all(&mut staged);
    }

    /// Empties `more`, whose changes must have been taken for the next ticket.
    pub fn stage_all(&mut self, more: &mut Staged) {
        let is_open = !self.is_closed || more.is_empty();
        assert!(is_open, "the mark of a clean shutdown is a disk's last write");
        if self.staged.is_empty() {
            self.staged.changes.reserve_exact(more.changes.len());
        }
        self.staged.changes.append(&mut more.changes);
        self.staged.replicas.append(&mut more.replicas);
        self.staged.record_bytes += take(&mut more.record_bytes);
    }

    /// Whether the disk has yet to be given this feature level. It then counts as given.
    pub fn is_new_level(&mut self, level: FeatureLevel) -> bool {
        std::mem::replace(&mut self.level, level) < level
    }

    /// Makes one write of all that is staged, if anything is.
    pub fn hold_staged(&mut self, witness: Witness) {
        if self.staged.is_empty() {
            return;
        }
        let ticket = self.next_ticket();
        let (changes, record_bytes) =
            (take(&mut self.staged.changes), take(&mut self.staged.record_bytes));
        let replicas = self.staged.replicas.len();
        self.replicas.extend(self.staged.replicas.drain(..));
        self.staged.replicas.shrink_to(RETAINED_REPLICAS);
        self.last_ticket = ticket;
        self.unsynced_bytes += record_bytes;
        self.awaiting_fsync.push_back(Write { ticket, since: None, record_bytes, replicas });
        self.hold(Command::Write { ticket, witness, changes });
    }

    pub fn are_held(&self) -> bool {
        !self.held.is_empty()
    }

    pub fn hold(&mut self, command: Command) {
        self.held.push_back(command);
    }

    /// The next command for the disk, unless it is a write that rests on metadata beyond `stored`.
    pub fn release(&mut self, stored: Position, now: Instant) -> Option<Command> {
        if let &Command::Write { ticket, witness, .. } = self.held.front()? {
            if witness.position > stored {
                return None;
            }
            let write = self.awaiting_fsync.iter_mut().rfind(|it| it.ticket == ticket);
            write.expect("a held write is not durable").since = Some(now);
        }
        self.held.pop_front()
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
            self.replicas.drain(..write.replicas).for_each(&mut fsynced);
        }
        if self.replicas.is_empty() {
            self.replicas.shrink_to(RETAINED_REPLICAS);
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
