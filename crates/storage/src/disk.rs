//! An open disk: lets threads take jobs from its state machine, do them, and hand them back.
//!
//! # Invariant
//!
//! No lock is held during I/O. The first error other than a lack of free space takes the disk
//! offline. The failure is reported once, no work queue starts any more work, and nothing else is
//! reported after it. Once a thread has panicked within the state machine, no other takes a job
//! from it, so what that left half done never reaches the device.

use std::io;
use std::mem::take;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, MutexGuard};
use std::task::Waker;

use hawser_model::{DiskId, Instant, Now};
use parking_lot::{Condvar, Mutex};

use crate::allocator::Class;
use crate::command::{Command, Completion};
use crate::files::Files;
use crate::fs::{BadSectorFileSystem, Claim, FileSystem, is_full};
use crate::machine::{Machine, Outcome};
use crate::opening::{OpenError, Owner};
use crate::options::Options;
use crate::pacer::{Device, Pacer};
use crate::recovered::Recovered;
use crate::recovery::{self, Opened};
use crate::work_queue::WorkQueue;

pub struct Disk {
    files: Files,
    /// Unlike the other locks, this one remembers a panic.
    machine: std::sync::Mutex<Machine>,
    /// Commands wait here, so that whoever submits one never waits for the state machine.
    inbox: Mutex<Vec<Command>>,
    bells: [Bell; WorkQueue::ALL.len()],
    has_failed: AtomicBool,
    is_stopped: AtomicBool,
    _claim: Claim,
}

/// Wakes one work queue's thread, or keeps it from going to sleep.
#[derive(Default)]
struct Bell {
    has_rung: Mutex<bool>,
    sleeper: Condvar,
    /// Told instead, for a queue that has no thread of its own.
    waker: Option<Waker>,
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
        let _claim = recovery::claim(&*fs)?;
        let Opened { files, mut machine, recovered } =
            recovery::open(BadSectorFileSystem::over(fs), owner, fresh_id, &options, now)?;
        files.folder.reserve.replenish(machine.allocator.grant(Class::Freeing))?;
        machine.allocator.note_job(files.folder.reserve.available_bytes(), true);
        let (inbox, bells, has_failed, is_stopped) = Default::default();
        let disk =
            Self { files, machine: machine.into(), inbox, bells, has_failed, is_stopped, _claim };
        // Recovery may have cut logs. That is journaled before it is reported, if there is space.
        while disk.do_job(WorkQueue::Journal, now, &mut Vec::new())? {}
        let credit_bytes = disk.machine(&mut Vec::new())?.allocator.report_afresh();
        disk.ring(WorkQueue::Journal);
        Ok((disk, Recovered { credit_bytes, ..recovered }))
    }

    /// Puts the disk on the schedule of a device that it may share with others.
    pub fn on_device(mut self, device: Device) -> Self {
        self.machine.get_mut().expect("no thread has used it yet").pacer = Pacer::on(device);
        self
    }

    /// Has the `waker` told whenever the queue may have work, so that no thread need [wait](Self::wait) for it.
    pub fn waking(mut self, queue: WorkQueue, waker: Waker) -> Self {
        self.bells[queue as usize].waker = Some(waker);
        self
    }

    /// Queues a command. Never waits for I/O, even if the disk hangs.
    pub fn submit(&self, command: Command) {
        let queue = command.work_queue();
        if !self.has_failed.load(Ordering::Acquire) {
            self.inbox.lock().push(command);
            queue.into_iter().for_each(|queue| self.ring(queue));
        }
    }

    /// Does one bounded piece of a queue's work. Returns false if there was none.
    pub fn work(&self, queue: WorkQueue, now: Now, out: &mut Vec<Completion>) -> bool {
        if self.has_failed.load(Ordering::Acquire) {
            return false;
        }
        let earlier = out.len();
        let worked = self.do_job(queue, now, out);
        match worked {
            Ok(worked) if !self.has_failed.load(Ordering::Acquire) => worked || out.len() > earlier,
            Err(error) if self.fail() => {
                out.push(Completion::Failed { reason: error.to_string() });
                true
            }
            _ => {
                out.truncate(earlier);
                false
            }
        }
    }

    /// Takes the disk offline. Returns true if it had not failed yet, and the caller is the one to
    /// report that.
    pub fn fail(&self) -> bool {
        let is_first = !self.has_failed.swap(true, Ordering::AcqRel);
        self.stop();
        is_first
    }

    /// When an idle queue must be run again even if no command comes: for the next tick, or for
    /// work that the pacer is holding back. For the journal this may be in the past.
    pub fn next_turn(&self, queue: WorkQueue) -> Option<Instant> {
        match queue {
            WorkQueue::Journal => Some(self.machine.lock().ok()?.next_commit_at()),
            WorkQueue::Maintenance => Some(self.machine.lock().ok()?.next_maintenance_at()),
            WorkQueue::Reads => self.machine.lock().ok()?.reads_held_until,
            WorkQueue::Metadata => None,
        }
    }

    /// Parks the thread until the queue may have work. Returns false once the disk has failed or
    /// stopped.
    pub fn wait(&self, queue: WorkQueue, now: Now) -> bool {
        let mut timeout = self.next_turn(queue).map(|at| at - now.instant);
        if queue == WorkQueue::Journal {
            // Writes that arrive between group commits do not wake the thread.
            std::thread::sleep(timeout.take().unwrap_or_default());
        }
        let bell = &self.bells[queue as usize];
        let mut has_rung = bell.has_rung.lock();
        if !*has_rung && !self.is_stopped() {
            match timeout {
                Some(timeout) => _ = bell.sleeper.wait_for(&mut has_rung, timeout),
                None => bell.sleeper.wait(&mut has_rung),
            }
        }
        *has_rung = false;
        !self.is_stopped()
    }

    pub fn is_stopped(&self) -> bool {
        self.is_stopped.load(Ordering::Acquire)
    }

    /// Makes every `wait` return false.
    pub fn stop(&self) {
        self.is_stopped.store(true, Ordering::Release);
        WorkQueue::ALL.into_iter().for_each(|queue| self.ring(queue));
    }

    fn do_job(&self, queue: WorkQueue, now: Now, out: &mut Vec<Completion>) -> io::Result<bool> {
        let mut machine = self.machine(out)?;
        let job = machine.next_job(queue, now, out);
        let is_paced = queue == WorkQueue::Journal && now.instant < machine.next_commit_at();
        let Some(mut job) = job else {
            let roused = if is_paced { Some(queue) } else { machine.roused_by(queue) };
            drop(machine);
            roused.filter(|&it| it == WorkQueue::Journal).into_iter().for_each(|it| self.ring(it));
            return Ok(false);
        };
        drop(machine);

        let fs = &self.files.folder.fs;
        let uncached_bytes = || if queue == WorkQueue::Journal { 0 } else { fs.uncached_bytes() };
        let (read_before, began_at) = (uncached_bytes(), fs.stopwatch());
        let had_space = match job.run(&self.files) {
            Err(error) if is_full(&error) => false,
            result => result.map(|()| true)?,
        };
        let (took, read_bytes) = (fs.stopwatch() - began_at, uncached_bytes() - read_before);

        let mut machine = self.machine(out)?;
        let available_bytes = self.files.folder.reserve.available_bytes();
        let outcome = Outcome { began: now, took, read_bytes, had_space, available_bytes };
        machine.finish(job, outcome, out);
        let roused = machine.roused_by(queue);
        drop(machine);
        roused.into_iter().for_each(|queue| self.ring(queue));
        Ok(true)
    }

    /// The state machine, with every command that has been submitted.
    fn machine(&self, out: &mut Vec<Completion>) -> io::Result<MutexGuard<'_, Machine>> {
        let poisoned = |_| io::Error::other("one of its threads has panicked");
        let mut machine = self.machine.lock().map_err(poisoned)?;
        let commands = take(&mut *self.inbox.lock());
        commands.into_iter().for_each(|command| machine.accept(command, out));
        Ok(machine)
    }

    fn ring(&self, queue: WorkQueue) {
        let bell = &self.bells[queue as usize];
        if let Some(waker) = &bell.waker {
            return waker.wake_by_ref();
        }
        *bell.has_rung.lock() = true;
        bell.sleeper.notify_one();
    }
}
