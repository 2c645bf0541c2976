//! The state that a disk's work queues share.
//!
//! # Invariant
//!
//! No lock here is held across I/O, and none is taken while another is held.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use hawser_model::metadata::Witness;
use hawser_model::{Offset, ReplicaId, Timestamp};
use hawser_protocol::batch::BatchHeader;
use hawser_protocol::peer::backfill::Chunk;
use parking_lot::{Condvar, Mutex};

use crate::catalog::Catalog;
use crate::folder::Folder;
use crate::journal::Pool;
use crate::name::FileId;
use crate::policy::Policy;
use crate::record::Record;
use crate::search::Search;
use crate::segment::Corruption;
use crate::{
    Change, Command, Compacted, CompactionOrder, Options, Priority, ReadId, Ticket, WorkQueue,
};

pub struct Shared {
    pub folder: Folder,
    pub options: Options,
    pub catalog: Mutex<Catalog>,
    pub pool: Mutex<Pool>,
    pub inbox: Mutex<Inbox>,
    wakeups: [Wakeup; WorkQueue::ALL.len()],
}

/// The work that is waiting in each queue.
#[derive(Default)]
pub struct Inbox {
    pub writes: Vec<(Ticket, Witness, Vec<Change>)>,
    /// What the disk's position will be once all writes so far are durable.
    pub position: u64,
    /// Records that storage itself wants journaled. They go ahead of the broker's writes.
    pub internal_writes: Vec<Request>,
    /// The number of internal writes that are not durable yet, including those that the journal has
    /// taken.
    pub unapplied_internal_writes: usize,
    /// Corruption that has been found. The journal's queue reports it, to keep it in order with the
    /// fills that repair it.
    pub corruption: Vec<(ReplicaId, Range<Offset>)>,

    pub client_reads: VecDeque<Read>,
    pub bulk_reads: VecDeque<Read>,
    pub searches: Vec<Search>,

    pub fills: VecDeque<Queued<Chunk>>,
    pub compactions: VecDeque<Queued<CompactionOrder>>,
    policies: BTreeMap<ReplicaId, Policy>,
    pub time: Option<Timestamp>,
    pub new_policies: Vec<ReplicaId>,
    pub suspect_segments: BTreeSet<(ReplicaId, FileId)>,
    /// The segments that a pending internal write refers to, which must not be deleted meanwhile.
    pub growing: Vec<FileId>,
    /// The trims and deletes that are not durable yet, each with the offset before which it frees
    /// records.
    pub releases: VecDeque<(Ticket, ReplicaId, Offset)>,
    pub journal: JournalStatus,
    pub is_full: bool,
}

#[derive(Clone, Copy, Default)]
pub struct JournalStatus {
    /// Writes are waiting for maintenance.
    pub is_blocked: bool,
    /// Whether even overwriting failed for lack of space, as it can on a copy-on-write file system.
    pub is_out_of_space: bool,
    /// Whether the last group commit holds data, so that corruption in it must not be mistaken for
    /// a torn tail.
    pub needs_end_marker: bool,
    /// The least time from one group commit to the next. It shows how short the device is.
    pub gap: Duration,
}

/// Records that go into one group commit together.
pub struct Request {
    pub records: Vec<Record>,
    pub most_bytes: u64,
    pub purpose: Purpose,
}

pub enum Purpose {
    Write(Ticket),
    Fill(ReplicaId, Range<Offset>),
    /// Has the outcome if this is the last request of its pass.
    Compaction(ReplicaId, Option<Compacted>),
    Recovery,
    EndMarker,
}

/// Work that waits until the writes given before it are durable.
pub struct Queued<T> {
    pub replica_id: ReplicaId,
    pub what: T,
    /// The disk's position once they are. A replica created beyond it is not the one that was
    /// meant.
    pub position: u64,
}

pub struct Read {
    pub id: ReadId,
    pub replica_id: ReplicaId,
    pub range: Range<Offset>,
    pub wanted: Wanted,
}

pub enum Wanted {
    Batches { max_bytes: u32, priority: Priority },
    Headers,
}

#[derive(Default)]
struct Wakeup {
    is_signalled: Mutex<bool>,
    signal: Condvar,
}

impl Request {
    pub fn new(records: Vec<Record>, purpose: Purpose) -> Self {
        let most_bytes = records.iter().map(Record::most_bytes).sum::<usize>() as u64;
        Self { records, most_bytes, purpose }
    }
}

impl Shared {
    pub fn new(folder: Folder, options: Options, catalog: Catalog) -> Self {
        let (pool, inbox, wakeups) = Default::default();
        Self { folder, options, catalog: Mutex::new(catalog), pool, inbox, wakeups }
    }

    pub fn submit(&self, command: Command) {
        let work_queue = self.inbox.lock().accept(command);
        self.wake(work_queue);
    }

    pub fn policy(&self, replica_id: ReplicaId) -> Policy {
        self.inbox.lock().policies.get(&replica_id).copied().unwrap_or(Policy::KEEP_ALL)
    }

    pub fn write_internal(&self, records: Vec<Record>, purpose: Purpose) {
        let mut inbox = self.inbox.lock();
        inbox.internal_writes.push(Request::new(records, purpose));
        inbox.unapplied_internal_writes += 1;
        drop(inbox);
        self.wake(WorkQueue::Journal);
    }

    /// Removes a corrupt range from a segment's extents, and reports the part that was not already
    /// known.
    pub fn report_corruption(
        &self,
        replica_id: ReplicaId,
        segment: FileId,
        corruption: Corruption,
    ) {
        let cut = self.catalog.lock().update(replica_id, |log| {
            let mut lost = log.history.cut(corruption.range, |owner| owner.id == segment);
            let was_believed = |it: &BatchHeader| lost.iter().any(|range| range.contains(&it.base));
            corruption.header.filter(was_believed).into_iter().for_each(|it| log.note_corrupt(it));
            lost.retain(|range| range.end > log.start);
            lost
        });
        for range in cut.unwrap_or_default() {
            let disk = self.folder.label.disk;
            tracing::warn!(%disk, %replica_id, from = %range.start, to = %range.end, "found corruption");
            self.inbox.lock().corruption.push((replica_id, range));
            self.wake(WorkQueue::Journal);
        }
    }

    pub fn wake(&self, work_queue: WorkQueue) {
        let wakeup = &self.wakeups[work_queue as usize];
        *wakeup.is_signalled.lock() = true;
        wakeup.signal.notify_one();
    }

    pub fn wait(&self, work_queue: WorkQueue, timeout: Option<Duration>) {
        let wakeup = &self.wakeups[work_queue as usize];
        let mut is_signalled = wakeup.is_signalled.lock();
        match timeout {
            _ if *is_signalled => {}
            Some(timeout) => _ = wakeup.signal.wait_for(&mut is_signalled, timeout),
            None => wakeup.signal.wait(&mut is_signalled),
        }
        *is_signalled = false;
    }

    /// Between half and all of `interval`, depending on the disk's id, so that disks which were
    /// opened together do not run their background jobs together.
    pub fn staggered(&self, interval: Duration) -> Duration {
        interval - interval / 512 * u32::from(self.folder.label.disk.get() as u8)
    }
}

impl Inbox {
    fn accept(&mut self, command: Command) -> WorkQueue {
        match command {
            Command::Write { ticket, witness, changes } => {
                changes.iter().for_each(|change| self.preview(ticket, change));
                self.position += 1;
                self.writes.push((ticket, witness, changes));
                WorkQueue::Journal
            }
            Command::SetTime(time) => {
                self.time = Some(time);
                WorkQueue::Maintenance
            }
            Command::Read { id, replica_id, range, max_bytes, priority } => {
                let queue = match priority {
                    Priority::Client => &mut self.client_reads,
                    Priority::Bulk => &mut self.bulk_reads,
                };
                let wanted = Wanted::Batches { max_bytes, priority };
                queue.push_back(Read { id, replica_id, range, wanted });
                WorkQueue::Reads
            }
            Command::FindTime { id, replica_id, range, query } => {
                self.searches.push(Search::new(id, replica_id, range, query));
                WorkQueue::Reads
            }
            Command::ReadHeaders { id, replica_id, range } => {
                self.bulk_reads.push_back(Read { id, replica_id, range, wanted: Wanted::Headers });
                WorkQueue::Reads
            }
            Command::Fill { replica_id, chunk } => {
                self.fills.push_back(Queued { replica_id, what: chunk, position: self.position });
                WorkQueue::Maintenance
            }
            Command::Compact { replica_id, order } => {
                self.compactions.push_back(Queued {
                    replica_id,
                    what: order,
                    position: self.position,
                });
                WorkQueue::Maintenance
            }
            Command::Retain { replica_id, retention, compaction } => {
                self.policies.insert(replica_id, Policy { retention, compaction });
                self.new_policies.push(replica_id);
                WorkQueue::Maintenance
            }
        }
    }

    /// Tells maintenance of a trim or delete before it is journaled, since a full disk cannot wait
    /// for that.
    fn preview(&mut self, ticket: Ticket, change: &Change) {
        match *change {
            Change::Trim { replica_id, start } => {
                self.releases.push_back((ticket, replica_id, start))
            }
            Change::Delete { replica_id } => {
                self.releases.push_back((ticket, replica_id, Offset::MAX));
                self.policies.remove(&replica_id);
            }
            _ => {}
        }
    }
}
