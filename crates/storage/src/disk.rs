//! An open disk, shared by the threads that work on it.
//!
//! # Invariant
//!
//! The first error other than a lack of free space takes the disk offline. The failure is reported
//! once, no work queue starts any more work, and nothing else is reported after it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use hawser_model::{DiskId, Now};
use parking_lot::Mutex;

use crate::commit::Committer;
use crate::fs::{Claim, FileSystem};
use crate::maintenance::Maintenance;
use crate::reads::Reader;
use crate::recovery::{self, Opened};
use crate::shared::Shared;
use crate::{Command, Completion, OpenError, Options, Owner, Recovered, WorkQueue};

pub struct Disk {
    shared: Shared,
    /// Each of these three locks is held across I/O, but only by its own work queue.
    committer: Mutex<Committer>,
    maintenance: Mutex<Maintenance>,
    reader: Mutex<Reader>,
    has_failed: AtomicBool,
    is_stopped: AtomicBool,
    _claim: Claim,
}

impl Disk {
    /// Recovers the disk, or labels it with `fresh_id` if it is empty. The folder stays locked
    /// until the `Disk` is dropped.
    pub fn open(
        fs: Arc<dyn FileSystem>,
        owner: &Owner,
        fresh_id: DiskId,
        options: Options,
        now: Now,
    ) -> Result<(Self, Recovered), OpenError> {
        let claim = recovery::claim(&*fs)?;
        let Opened { shared, committer, maintenance, recovered } =
            recovery::open(fs, owner, fresh_id, &options, now)?;
        let disk = Self {
            shared,
            committer: Mutex::new(committer),
            maintenance: Mutex::new(maintenance),
            reader: Mutex::default(),
            has_failed: AtomicBool::new(false),
            is_stopped: AtomicBool::new(false),
            _claim: claim,
        };
        Ok((disk, recovered))
    }

    /// Queues a command. Never waits for I/O, even if the disk hangs.
    pub fn submit(&self, command: Command) {
        if !self.has_failed.load(Ordering::Acquire) {
            self.shared.submit(command);
        }
    }

    /// Does one bounded piece of a queue's work. Returns false if there was none.
    pub fn work(&self, work_queue: WorkQueue, now: Now, out: &mut Vec<Completion>) -> bool {
        if self.has_failed.load(Ordering::Acquire) {
            return false;
        }
        let earlier = out.len();
        let worked = match work_queue {
            WorkQueue::Journal => self.committer.lock().work(&self.shared, out),
            WorkQueue::Maintenance => self.maintenance.lock().work(&self.shared, now, out),
            WorkQueue::Reads => self.reader.lock().work(&self.shared, out),
        };
        if self.has_failed.fetch_or(worked.is_err(), Ordering::AcqRel) {
            out.truncate(earlier);
            return false;
        }
        worked.unwrap_or_else(|error| {
            out.push(Completion::Failed { reason: error.to_string() });
            self.stop();
            true
        })
    }

    /// How long the journal's queue should sleep before it works again, so that group commits leave
    /// the device some operations.
    pub fn rest(&self) -> Duration {
        self.committer.lock().rest(&self.shared)
    }

    /// Parks the thread until the queue may have work. Returns false once the disk has failed or
    /// stopped.
    pub fn wait(&self, work_queue: WorkQueue, now: Now) -> bool {
        if !self.is_stopped.load(Ordering::Acquire) {
            let timeout = (work_queue == WorkQueue::Maintenance)
                .then(|| self.maintenance.lock().due_at(now.instant) - now.instant);
            self.shared.wait(work_queue, timeout);
        }
        !self.is_stopped.load(Ordering::Acquire)
    }

    /// Makes every `wait` return false.
    pub fn stop(&self) {
        self.is_stopped.store(true, Ordering::Release);
        WorkQueue::ALL.into_iter().for_each(|work_queue| self.shared.wake(work_queue));
    }
}
