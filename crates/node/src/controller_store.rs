//! Finds the controller's store among the node's disks, and runs it on a thread of its own.
//!
//! # Invariant
//!
//! The store is used wherever it is, whatever the order of the disks. A new one is made only if
//! every disk has been read and none has one. A disk that may not be written counts as unread,
//! since that is how a mount point looks without its disk.

pub mod sightings;

use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use hawser_controller::{Event, Store, Stored, Write};
use hawser_storage::fs::{FileSystem, RealFileSystem, RetryingFileSystem, if_found};
use hawser_storage::{OpenError, Owner};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use self::sightings::Sighting;
use crate::config::Config;
use crate::disks::folders::{CONTROLLER_FOLDER, Folders};
use crate::mailbox::Mailbox;
use crate::{process, shortage, threads};

const FULL_DISK_RETRY: Duration = Duration::from_millis(250);
const SPACE_REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// Once a store has been found, a disk that takes longer than this is not searched for a second.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(1);
const ATTEMPT: &str = "use the controller's disk";

pub struct ControllerStore {
    owner: Owner,
    disks: Vec<PathBuf>,
    /// The broker that shares those disks, if the node is one.
    broker: Option<Mailbox<hawser_broker::Event>>,
    snapshot_bytes: u64,
    folders: Arc<Folders>,
    /// Where the store is, or was when it failed.
    folder: Mutex<Option<PathBuf>>,
    /// Asks for a store that has failed to be opened again.
    pub reopening: Notify,
    /// Asks for a store whose disk is gone to be given up, although its thread may hang.
    pub abandoning: Notify,
}

/// Why the store has stopped.
pub enum Failure {
    /// By a shortage or by a lack of free space, which says nothing about the disk.
    Interrupted(OpenError),
    Lasting(OpenError),
    Replaced,
}

/// One use of the store, from when it is opened until it fails.
pub struct Session {
    pub stored: oneshot::Receiver<Stored>,
    pub writes: mpsc::Sender<Write>,
    /// Comes after the session's last [`Event::Persisted`], once the folder is unlocked.
    pub failure: oneshot::Receiver<Failure>,
}

impl ControllerStore {
    pub fn new(
        config: &Config,
        owner: Owner,
        folders: Arc<Folders>,
        broker: Option<Mailbox<hawser_broker::Event>>,
    ) -> Arc<Self> {
        Arc::new(Self {
            owner,
            disks: config.disks.clone(),
            broker,
            snapshot_bytes: config.controller.snapshot_bytes,
            folders,
            folder: Mutex::default(),
            reopening: Notify::new(),
            abandoning: Notify::new(),
        })
    }

    pub fn folder(&self) -> Option<PathBuf> {
        self.folder.lock().clone()
    }

    pub fn may_be_on(&self, disk: &Path) -> bool {
        self.disks.iter().any(|it| it == disk)
    }

    /// Gives up the store if it was on this disk, and the path now leads to a disk without one. Says whether it has.
    pub async fn drop_if_replaced(&self, disk: &Path) -> anyhow::Result<bool> {
        let Some(folder) =
            self.folder().filter(|it| it.starts_with(disk) && self.folders.are_real())
        else {
            return Ok(false);
        };
        let ((sender, names), files) = (oneshot::channel(), RealFileSystem::new(&folder));
        threads::spawn_small("look".into(), move || _ = sender.send(if_found(files.list())))?;
        let is_gone = names.await?.is_ok_and(|names| !Store::is_among(&names.unwrap_or_default()));
        if is_gone {
            [folder.join(CONTROLLER_FOLDER), folder].iter().for_each(|it| self.folders.renew(it));
            self.abandoning.notify_waiters();
        }
        Ok(is_gone)
    }

    pub fn open(self: &Arc<Self>, events: Mailbox<Event>) -> Session {
        let (opened, stored) = oneshot::channel();
        let (writes, to_persist) = mpsc::channel();
        let (failed, failure) = oneshot::channel();
        let this = Arc::clone(self);
        threads::spawn_when_possible("store", move || {
            let files = match this.files() {
                Ok(files) => files,
                Err(error @ OpenError::Full(_)) => {
                    return drop(failed.send(Failure::Interrupted(error)));
                }
                Err(error) => return drop(failed.send(Failure::Lasting(error))),
            };
            let outcome = process::contain_panic(|| {
                let pause = || std::thread::sleep(FULL_DISK_RETRY);
                let (store, stored) =
                    Store::open_with(files.clone(), &this.owner, this.snapshot_bytes, Some(pause))?;
                let _ = opened.send(stored);
                // The next session's controller must not hear of this one's writes.
                let report = |event| (!failed.is_closed()).then(|| events.send(event));
                persist(store, &to_persist, |event| _ = report(event))
            });
            let Err(error) = outcome.flatten() else { return };
            let _ = failed.send(match files.was_interrupted() {
                true => Failure::Interrupted(error),
                false => Failure::Lasting(error),
            });
        });
        Session { stored, writes, failure }
    }

    fn files(&self) -> Result<Arc<RetryingFileSystem>, OpenError> {
        let folder = self.find()?;
        *self.folder.lock() = Some(folder.clone());
        if let Some((broker, disk)) = self.broker.as_ref().zip(folder.parent()) {
            broker.send(hawser_broker::Event::ControllerDisk(disk.display().to_string()));
        }
        Ok(self.folders.for_use(&folder, ATTEMPT, || {})?)
    }

    fn find(&self) -> Result<PathBuf, OpenError> {
        let (found, unreadable) = self.search();
        match (&found[..], unreadable) {
            ([folder], _) if self.broker.is_some() && self.disks.contains(folder) => {
                Err(misplaced(folder))
            }
            ([folder], _) => Ok(folder.clone()),
            ([], Some(error)) => Err(error),
            ([], None) if self.broker.is_some() => {
                self.ensure_all_are_mounted()?;
                Ok(self.disks[0].join(CONTROLLER_FOLDER))
            }
            ([], None) => Ok(self.disks[0].clone()),
            (several, _) => Err(OpenError::Failed(sightings::refusal(several))),
        }
    }

    fn ensure_all_are_mounted(&self) -> Result<(), OpenError> {
        match self.disks.iter().find(|disk| self.folders.is_unwritable(disk)) {
            Some(disk) => Err(OpenError::Failed(format!(
                "its store may be on {}, which cannot be written and so may not be mounted",
                disk.display()
            ))),
            None => Ok(()),
        }
    }

    /// The folders that hold a store, and the error of one that could not be read. Each is read on a
    /// thread of its own, since its disk may hang.
    fn search(&self) -> (Vec<PathBuf>, Option<OpenError>) {
        let (sender, answers) = mpsc::channel();
        for folder in self.disks.iter().flat_map(|it| [it.clone(), it.join(CONTROLLER_FOLDER)]) {
            let (sender, folders) = (sender.clone(), Arc::clone(&self.folders));
            threads::spawn_when_possible("search", move || {
                let wait = |error: &std::io::Error| shortage::wait(ATTEMPT, error);
                let names = if_found(RetryingFileSystem::new(folders.vetted(&folder), wait).list());
                let has_store = names.map(|names| names.is_some_and(|it| Store::is_among(&it)));
                let sighting =
                    has_store.and_then(|it| it.then(|| Sighting::of(&folder)).transpose());
                let _ = sender.send((folder, sighting));
            });
        }
        drop(sender);
        let (mut found, mut unreadable) = (Vec::new(), None);
        let deadline = Instant::now() + SEARCH_TIMEOUT;
        loop {
            let answer = match found.is_empty() {
                true => answers.recv().ok(),
                false => answers.recv_timeout(deadline.duration_since(Instant::now())).ok(),
            };
            match answer {
                Some((_, Ok(sighting))) => found.extend(sighting),
                Some((folder, Err(error))) => {
                    unreadable = Some(OpenError::Failed(format!(
                        "its store may be in {}, which cannot be read: {error}",
                        folder.display()
                    )));
                }
                None => return (sightings::distinct(found), unreadable),
            }
        }
    }
}

/// The refusal of a store that lies among a broker's files.
pub fn misplaced(disk: &Path) -> OpenError {
    OpenError::Refused(format!(
        "a node that is a broker too keeps the controller's files in {}; move the `metadata.*` \
         files there",
        disk.join(CONTROLLER_FOLDER).display()
    ))
}

fn persist(
    mut store: Store,
    writes: &mpsc::Receiver<Write>,
    report: impl Fn(Event),
) -> Result<(), OpenError> {
    loop {
        if let Some(is_full) = store.review_space() {
            report(Event::StoreFull(is_full));
        }
        let first = match writes.recv_timeout(SPACE_REVIEW_INTERVAL) {
            Ok(first) => first,
            Err(mpsc::RecvTimeoutError::Timeout) => continue,
            Err(mpsc::RecvTimeoutError::Disconnected) => return Ok(()),
        };
        let waiting: Vec<_> = writes.try_iter().collect();
        let count = 1 + waiting.len();
        let write = waiting.into_iter().fold(first, Write::followed_by);
        store.persist(write)?;
        (0..count).for_each(|_| report(Event::Persisted));
    }
}
