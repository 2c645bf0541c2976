//! A simulated storage device, and its place in a machine.

use std::sync::Arc;
use std::time::Duration;

use hawser_model::{DiskId, Instant, NodeId};
use hawser_storage::fs::{
    Fault, FaultyFileSystem, FileSystem, MemoryFileSystem, RetryingFileSystem,
};
use hawser_storage::{Disk, WorkQueue};

use super::watcher::Watcher;

/// A disk with this much room cannot blame a lack of it.
const AMPLE_BYTES: u64 = 1 << 30;

/// The place of a drive in a machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Bay {
    /// One of a broker's disks.
    Data(NodeId, usize),
    /// A controller's disk.
    Store(NodeId),
}

pub struct Drive {
    pub files: MemoryFileSystem,
    /// What the process sees of `files`.
    pub faults: FaultyFileSystem,
    pub pace: Pace,
    /// What its reads and writes share. `None` if their size makes no difference to their time.
    pub bytes_per_second: Option<u64>,
    /// When it will have transferred all that it has been given.
    pub(super) busy_until: Duration,
    /// Until this time, its process has no file descriptor to spare.
    pub shortage_ends: Option<Duration>,
    /// The next turn of its reads is reported this much later, although it has read at once.
    pub next_read_delay: Duration,
    /// Its identity when it was last opened.
    pub id: Option<DiskId>,
    /// It would not open when that was last tried, although it answered.
    pub is_unreadable: bool,
    /// It opens without its copy of the metadata.
    pub lacks_metadata: bool,
    pub(super) is_beyond_repair: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pace {
    Normal,
    /// Each piece of work takes up to this much longer.
    Slow(Duration),
    Hung,
    /// One thread is stuck, and the others carry on.
    WorkQueueHung(WorkQueue),
}

/// A disk that a broker has opened.
pub struct OpenDisk {
    pub id: DiskId,
    pub disk: Disk,
    pub bay: Bay,
    pub busy: Vec<WorkQueue>,
    /// When each work queue was last set to be woken.
    pub alarms: [Instant; WorkQueue::ALL.len()],
    pub watcher: Arc<Watcher>,
}

impl Bay {
    pub fn node(self) -> NodeId {
        let (Self::Data(node, _) | Self::Store(node)) = self;
        node
    }

    pub fn path(self) -> String {
        match self {
            Self::Data(_, index) => format!("/disk-{index}"),
            Self::Store(_) => "/metadata".to_owned(),
        }
    }
}

impl Drive {
    pub(super) fn new() -> Self {
        let files = MemoryFileSystem::new();
        let faults = FaultyFileSystem::new(Arc::new(files.clone()));
        Self {
            files,
            faults,
            pace: Pace::Normal,
            bytes_per_second: None,
            busy_until: Duration::ZERO,
            shortage_ends: None,
            next_read_delay: Duration::ZERO,
            id: None,
            is_unreadable: false,
            lacks_metadata: false,
            is_beyond_repair: false,
        }
    }

    /// Queues a transfer behind all earlier ones, and returns how long it is until it ends.
    pub(super) fn transfer(&mut self, bytes: u64, now: Duration) -> Duration {
        let Some(rate) = self.bytes_per_second else { return Duration::ZERO };
        self.busy_until = self.busy_until.max(now) + Duration::from_secs(bytes) / rate as u32;
        self.busy_until - now
    }

    pub(super) fn note_opening(&mut self, opened: bool) {
        let has_free_space = self.files.space().is_ok_and(|space| space.free_bytes > AMPLE_BYTES);
        self.is_unreadable = !opened && has_free_space && self.faults.fault() == Fault::Heal;
    }

    /// The simulator's one thread cannot wait, so a shortage is lifted for the second attempt.
    pub(super) fn mount(&self) -> Arc<dyn FileSystem> {
        let faults = self.faults.clone();
        let lift = move |_: &std::io::Error| replace_fault(&faults, Fault::Shortage, Fault::Heal);
        Arc::new(RetryingFileSystem::new(Arc::new(self.faults.clone()), lift))
    }
}

pub fn replace_fault(faults: &FaultyFileSystem, old: Fault, new: Fault) {
    if faults.fault() == old {
        faults.inject(new).expect("these faults need no I/O");
    }
}
