//! Opens a broker's disks and runs each on I/O threads of its own.
//!
//! # Invariant
//!
//! Only a disk's own threads ever wait for it. A disk's `Opening` event reaches the broker before
//! its `Opened` or `Unreadable` event, and those come before any of its completions.

pub mod folders;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use anyhow::{Result, ensure};
use hawser_broker::{DiskEvent, DiskSlot, Event, RecoveredDisk, Settings};
use hawser_model::{DiskId, Nonce};
use hawser_storage::fs::RetryingFileSystem;
use hawser_storage::{Command, Completion, Disk, OpenError, Options, Owner, WorkQueue};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use self::folders::Folders;
use crate::api::{DiskHealth, DiskPhase};
use crate::config::Config;
use crate::mailbox::Mailbox;
use crate::metrics::Metrics;
use crate::pace::Rest;
use crate::{clock, shortage, threads};

pub struct Disks {
    owner: Owner,
    options: Options,
    settings: Settings,
    between_fsyncs: Rest,
    folders: Arc<Folders>,
    events: Mailbox<Event>,
    metrics: Arc<Metrics>,
    /// Every disk session so far, indexed by [`DiskSlot`].
    sessions: Mutex<Vec<DiskSession>>,
}

/// One use of a disk, from when it is opened until it fails or the process ends.
struct DiskSession {
    path: PathBuf,
    phase: DiskPhase,
    /// The disk's I/O threads own it, so that a failed disk releases its folder once they have
    /// ended.
    disk: Weak<Disk>,
}

/// Tells whether a disk could be opened.
pub type Outcome = oneshot::Receiver<Result<(), OpenError>>;

impl Disks {
    pub fn new(
        owner: Owner,
        config: &Config,
        between_fsyncs: Rest,
        folders: Arc<Folders>,
        events: Mailbox<Event>,
        metrics: Arc<Metrics>,
    ) -> Arc<Self> {
        let (options, settings) = (config.storage.clone(), config.broker.clone());
        Arc::new(Self {
            owner,
            options,
            settings,
            between_fsyncs,
            folders,
            events,
            metrics,
            sessions: Mutex::default(),
        })
    }

    /// Begins to open a disk.
    pub fn open(self: &Arc<Self>, path: &Path) -> Result<Outcome> {
        let mut sessions = self.sessions.lock();
        let latest = sessions.iter().rfind(|session| session.path == path);
        let is_free = latest.is_none_or(|session| matches!(session.phase, DiskPhase::Failed(_)));
        ensure!(is_free, "{} is open already, and has not failed", path.display());
        let is_reopening = latest.is_some();
        let slot = DiskSlot(sessions.len().try_into()?);
        sessions.push(DiskSession {
            path: path.into(),
            phase: DiskPhase::Recovering,
            disk: Weak::new(),
        });
        drop(sessions);

        let disk_session = Nonce::new(rand::random());
        self.report(slot, DiskEvent::Opening { path: path.display().to_string(), disk_session });
        let (disks, path, (sender, outcome)) =
            (Arc::clone(self), path.to_owned(), oneshot::channel());
        let started = threads::spawn_small(format!("open-{}", slot.0), move || {
            let released = if is_reopening { disks.folders.await_release(&path) } else { Ok(()) };
            let opened = released.and_then(|()| disks.recover(slot, &path));
            if let Err(error) = &opened {
                disks.give_up(slot, error.to_string());
            }
            // The caller may have stopped waiting for the outcome.
            let _ = sender.send(opened);
        });
        started.inspect_err(|error| self.give_up(slot, error.to_string())).map(|()| outcome)
    }

    /// Queues a command for a disk. A command for a failed disk is dropped.
    pub fn submit(&self, slot: DiskSlot, command: Command) {
        let disk = self.sessions.lock()[slot.0 as usize].disk.upgrade();
        if let Some(disk) = disk {
            disk.submit(command);
        }
    }

    /// The state of each path's latest disk session.
    pub fn health(&self) -> Vec<DiskHealth> {
        let mut disks: Vec<DiskHealth> = Vec::new();
        for DiskSession { path, phase, .. } in self.sessions.lock().iter() {
            match disks.iter_mut().find(|disk| disk.path == *path) {
                Some(disk) => disk.state = phase.clone(),
                None => disks.push(DiskHealth { path: path.clone(), state: phase.clone() }),
            }
        }
        disks
    }

    fn recover(self: &Arc<Self>, slot: DiskSlot, path: &Path) -> Result<(), OpenError> {
        let (now, fresh_id) = (clock::now(), DiskId::new(rand::random()));
        let events = self.events.clone();
        let wait = move |error: &io::Error| {
            events.send(Event::Disk { slot, event: DiskEvent::Shortage });
            shortage::wait("use a disk", error);
        };
        let folder = Arc::new(RetryingFileSystem::new(self.folders.vetted(path), wait));
        let (disk, recovered) =
            Disk::open(folder, &self.owner, fresh_id, self.options.clone(), now)?;

        let found = Box::new(RecoveredDisk::new(recovered, &self.settings));
        let disk = Arc::new(disk);
        let session =
            DiskSession { path: path.into(), phase: DiskPhase::Open, disk: Arc::downgrade(&disk) };
        self.sessions.lock()[slot.0 as usize] = session;
        self.report(slot, DiskEvent::Opened(found));
        for work_queue in WorkQueue::ALL {
            let (disks, disk) = (Arc::clone(self), Arc::clone(&disk));
            let name = format!("{work_queue:?}-{}", slot.0).to_lowercase();
            threads::spawn_when_possible(&name, move || {
                disks.run_work_queue(slot, &disk, work_queue)
            });
        }
        Ok(())
    }

    fn run_work_queue(&self, slot: DiskSlot, disk: &Disk, work_queue: WorkQueue) {
        let mut completions = Vec::new();
        loop {
            let now = clock::now();
            let worked = disk.work(work_queue, now, &mut completions);
            let has_fsynced = completions.iter().any(|it| matches!(it, Completion::Durable { .. }));
            for completion in &completions {
                if let Completion::Failed { reason } = completion {
                    self.note_failure(slot, reason);
                }
            }
            let event = |completion| Event::Disk { slot, event: DiskEvent::Completed(completion) };
            self.events.send_all(completions.drain(..).map(event));
            if has_fsynced {
                self.between_fsyncs.after_round(now.instant);
            }
            if worked && work_queue == WorkQueue::Journal {
                std::thread::sleep(disk.rest());
            }
            if !worked && !disk.wait(work_queue, clock::now()) {
                return;
            }
        }
    }

    fn give_up(&self, slot: DiskSlot, reason: String) {
        self.note_failure(slot, &reason);
        self.report(slot, DiskEvent::Unreadable { reason });
    }

    fn note_failure(&self, slot: DiskSlot, reason: &str) {
        self.sessions.lock()[slot.0 as usize].phase = DiskPhase::Failed(reason.to_owned());
        self.metrics.disk_failures.inc();
    }

    fn report(&self, slot: DiskSlot, event: DiskEvent) {
        self.events.send(Event::Disk { slot, event });
    }
}
