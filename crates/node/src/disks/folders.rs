//! The file system under each of a node's folders: the real one, unless a test asks otherwise.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use hawser_storage::fs::{Fault, FaultyFileSystem, FileSystem, MemoryFileSystem, RealFileSystem};
use hawser_storage::{OpenError, Owner, check_owner};
use parking_lot::Mutex;

use crate::config::{Config, Role, Testing};
use crate::threads;

/// Where a node with both roles keeps the controller's store, within its first disk.
const CONTROLLER_FOLDER: &str = "controller";
/// How long a starting node waits for the check of its disks' labels. A slower disk does not hold
/// up the others.
const VETTING_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the threads of a disk that has failed may take to finish what they were doing.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(5);
const RELEASE_RETRY: Duration = Duration::from_millis(10);
const STILL_HELD: &str = "another node has it, or an operation from before it failed has not \
                          returned; try again, or restart this node";

pub struct Folders {
    testing: Testing,
    controller: Option<PathBuf>,
    /// The disks of the configuration come first, in order.
    folders: Mutex<Vec<Folder>>,
}

#[derive(Clone)]
struct Folder {
    path: PathBuf,
    files: Arc<dyn FileSystem>,
    faults: Option<FaultyFileSystem>,
    vetting: Arc<tokio::sync::Mutex<()>>,
}

impl Folders {
    pub fn new(config: &Config) -> Arc<Self> {
        let first = &config.disks[0];
        let controller = config.has_role(Role::Controller).then(|| {
            if config.has_role(Role::Broker) {
                first.join(CONTROLLER_FOLDER)
            } else {
                first.clone()
            }
        });
        let folders =
            Self { testing: config.testing.clone(), controller, folders: Mutex::default() };
        config.disks.iter().chain(&folders.controller).for_each(|path| drop(folders.folder(path)));
        Arc::new(folders)
    }

    /// The file system of a folder. Blocks until [`Self::vet`] has finished with that folder, since
    /// the check would otherwise look like another node's use of it.
    pub fn vetted(&self, path: &Path) -> Arc<dyn FileSystem> {
        let Folder { files, vetting, .. } = self.folder(path);
        drop(vetting.blocking_lock());
        files
    }

    /// Blocks until a disk that has failed lets go of its folder.
    pub fn await_release(&self, path: &Path) -> Result<(), OpenError> {
        let (files, start) = (self.vetted(path), Instant::now());
        while files.lock().is_err_and(|error| error.kind() == ErrorKind::WouldBlock) {
            if start.elapsed() > RELEASE_TIMEOUT {
                return Err(OpenError::Refused(STILL_HELD.into()));
            }
            std::thread::sleep(RELEASE_RETRY);
        }
        Ok(())
    }

    fn folder(&self, path: &Path) -> Folder {
        let mut folders = self.folders.lock();
        let index = folders.iter().position(|folder| folder.path == path).unwrap_or_else(|| {
            folders.push(Folder::new(path, &self.testing));
            folders.len() - 1
        });
        folders[index].clone()
    }

    pub fn controller(&self) -> Option<&Path> {
        self.controller.as_deref()
    }

    /// Checks each folder's label, and fails if one belongs to another node or cluster. This runs
    /// before anything is written to any of them.
    pub fn vet(&self, owner: &Owner) -> Result<()> {
        let (sender, verdicts) = mpsc::channel();
        for Folder { path, files, vetting, .. } in self.folders.lock().clone() {
            let (sender, owner) = (sender.clone(), owner.clone());
            let vetting = vetting.try_lock_owned()?;
            threads::spawn_small("vet".to_owned(), move || {
                let _vetting = vetting;
                let _ = sender.send((path, check_owner(&*files, &owner)));
            })?;
        }
        drop(sender);
        let deadline = Instant::now() + VETTING_TIMEOUT;
        while let Ok(verdict) = verdicts.recv_timeout(deadline.duration_since(Instant::now())) {
            if let (path, Err(OpenError::Refused(reason))) = verdict {
                bail!(refusal(&path, &reason));
            }
        }
        Ok(())
    }

    /// Injects a fault, and may block. `disk` is an index into the configured disks, and `None`
    /// means all.
    pub fn inject(&self, disk: Option<usize>, fault: &Fault) -> Result<()> {
        ensure!(self.testing.fault_injection, "start the node with testing.fault_injection = true");
        let folders = self.folders.lock().clone();
        let root = match disk {
            Some(index) => &folders.get(index).context("the node has no such disk")?.path,
            None => Path::new(""),
        };
        tracing::warn!(?disk, ?fault, "injecting a fault");
        let chosen = folders.iter().filter(|folder| folder.path.starts_with(root));
        let outcomes: Vec<_> = chosen
            .flat_map(|folder| &folder.faults)
            .map(|faults| faults.inject(fault.clone()))
            .collect();
        Ok(outcomes.into_iter().collect::<std::io::Result<()>>()?)
    }
}

pub fn refusal(path: &Path, reason: &str) -> String {
    format!("refusing the disk {}: {reason}", path.display())
}

impl Folder {
    fn new(path: &Path, testing: &Testing) -> Self {
        let mut files: Arc<dyn FileSystem> = Arc::new(RealFileSystem::new(path));
        if let Some(delay) = testing.memory_disks {
            let slow = FaultyFileSystem::new(Arc::new(MemoryFileSystem::new()));
            let delay_ms = delay.as_millis().try_into().unwrap_or(u64::MAX);
            slow.inject(Fault::Slow { delay_ms }).expect("slowing a disk does no I/O");
            files = Arc::new(slow);
        }
        let faults = testing.fault_injection.then(|| FaultyFileSystem::new(Arc::clone(&files)));
        let files = faults.clone().map_or(files, |faults| Arc::new(faults));
        Self { path: path.to_owned(), files, faults, vetting: Arc::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reopening_waits_for_the_failed_disks_last_thread() {
        let dir = tempfile::tempdir().unwrap();
        let (testing, folders) = Default::default();
        let folders = Folders { testing, controller: None, folders };
        let files = folders.vetted(dir.path());
        let claim = files.lock().unwrap();
        std::thread::spawn(move || {
            std::thread::sleep(5 * RELEASE_RETRY);
            drop(claim);
        });
        folders.await_release(dir.path()).unwrap();
        assert!(files.lock().is_ok());
    }
}
