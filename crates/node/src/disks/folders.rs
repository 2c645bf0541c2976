//! The file system under each of a node's folders: the real one, unless a test asks otherwise.

use std::collections::BTreeMap;
use std::fs::Permissions;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use hawser_model::DiskId;
use hawser_storage::fs::{Fault, FaultyFileSystem, FileSystem, MemoryFileSystem};
use hawser_storage::fs::{RealFileSystem, RetryingFileSystem, is_shortage};
use hawser_storage::{OpenError, Owner, check_owner, is_own_file, peek_at_owner};
use parking_lot::Mutex;
use rustix::fs::Access;
use rustix::io::Errno;

pub use super::fstab::CONTROLLER_FOLDER;
use super::fstab::{FSTAB, bare_mount_point_of};
use super::mounts::Mounts;
use crate::config::{Config, Role, Testing};
use crate::{process, shortage, threads};

/// How long a starting node waits for the check of its disks' labels. A slower disk does not hold
/// up the others.
const VETTING_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the threads of a disk that has failed may take to finish what they were doing.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(5);
const RELEASE_RETRY: Duration = Duration::from_millis(10);
pub const STILL_HELD: &str = "another node has it, or an operation from before it failed has not \
                          returned; try again, or restart this node";

pub struct Folders {
    testing: Testing,
    is_private: bool,
    mounts: Option<Mounts>,
    /// The disks of the configuration come first, in order.
    folders: Mutex<Vec<Folder>>,
}

#[derive(Clone)]
struct Folder {
    path: PathBuf,
    /// Only a folder that the configuration names is made, since any other path may be mistyped.
    is_made_if_missing: bool,
    files: Arc<dyn FileSystem>,
    faults: Option<FaultyFileSystem>,
    vetting: Arc<tokio::sync::Mutex<()>>,
}

impl Folders {
    pub fn new(config: &Config) -> Arc<Self> {
        let has_both_roles = config.has_role(Role::Controller) && config.has_role(Role::Broker);
        let for_store = config.disks.iter().map(|disk| disk.join(CONTROLLER_FOLDER));
        let paths = config.disks.iter().cloned().chain(for_store.filter(|_| has_both_roles));
        let is_made_if_missing = config.testing.memory_disks.is_none();
        let is_private = config.authenticates_clients();
        let folder = |path: PathBuf| Folder {
            is_made_if_missing,
            ..Folder::new(&path, &config.testing, is_private)
        };
        let folders = Mutex::new(paths.map(folder).collect());
        let mounts = config.mounts_file.clone().filter(|_| is_made_if_missing).map(Mounts::new);
        Arc::new(Self { testing: config.testing.clone(), is_private, mounts, folders })
    }

    /// The file system of a folder that is about to be opened, which waits out shortages.
    /// `attempt` is for the log, and `on_shortage` is called before each wait.
    pub fn for_use(
        &self,
        path: &Path,
        attempt: &'static str,
        on_shortage: impl Fn() + Send + Sync + 'static,
    ) -> io::Result<Arc<RetryingFileSystem>> {
        let files = self.vetted(path);
        if let Some(point) = self.are_real().then(|| bare_mount_point_of(path)).flatten() {
            return Err(io::Error::other(format!(
                "nothing is mounted at {}; mount its disk, or take it out of {FSTAB}",
                point.display()
            )));
        }
        let wait = move |error: &io::Error| {
            on_shortage();
            shortage::wait(attempt, error);
        };
        while let Some(Err(error)) = self.mounts.as_ref().map(|it| it.ensure_mounted(path)) {
            if is_shortage(&error) { wait(&error) } else { return Err(error) }
        }
        while self.folder(path).is_made_if_missing
            && let Err(error) = RealFileSystem::create_folder(path)
        {
            if is_shortage(&error) { wait(&error) } else { return Err(error) }
        }
        if self.is_private
            && self.are_real()
            && let Err(error) = close_to_other_users(path)
        {
            tracing::warn!(disk = %path.display(), "other users may be able to read its files: {error}");
        }
        let disk = path.parent().filter(|_| path.ends_with(CONTROLLER_FOLDER)).unwrap_or(path);
        if let Some(Err(error)) = self.mounts.as_ref().map(|it| it.remember(disk)) {
            let disk = disk.display();
            tracing::info!(%disk, "cannot note the disk's mount, so its bare mount point could pass for a new disk: {error}");
        }
        Ok(Arc::new(RetryingFileSystem::new(files, wait)))
    }

    /// The file system of a folder. Blocks until [`Self::vet`] has finished with that folder, since
    /// the check would otherwise look like another node's use of it.
    pub fn vetted(&self, path: &Path) -> Arc<dyn FileSystem> {
        let Folder { files, vetting, .. } = self.folder(path);
        drop(vetting.blocking_lock());
        files
    }

    /// Lets a folder be used although its disk's mount has gone.
    pub fn forget_mount(&self, disk: &Path) -> io::Result<()> {
        self.mounts.as_ref().map_or(Ok(()), |it| it.forget(disk))
    }

    /// Whether this process may not write the folder, or may not make it.
    pub fn is_unwritable(&self, path: &Path) -> bool {
        let mut answers = path.ancestors().map(|it| rustix::fs::access(it, Access::WRITE_OK));
        let nearest = answers.find(|it| *it != Err(Errno::NOENT));
        self.testing.memory_disks.is_none()
            && (matches!(nearest, Some(Err(Errno::ACCESS | Errno::PERM | Errno::ROFS)))
                || bare_mount_point_of(path).is_some()
                || self
                    .mounts
                    .as_ref()
                    .is_some_and(|it| it.ensure_mounted(path).is_err_and(|it| !is_shortage(&it))))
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

    pub fn are_real(&self) -> bool {
        self.testing.memory_disks.is_none()
    }

    /// Leaves a path's file system to the threads that hang in it, and makes one for its new folder.
    pub fn renew(&self, path: &Path) {
        for folder in self.folders.lock().iter_mut().filter(|it| it.path == path) {
            let new = Folder::new(path, &self.testing, self.is_private);
            *folder = Folder { is_made_if_missing: folder.is_made_if_missing, ..new };
        }
    }

    fn folder(&self, path: &Path) -> Folder {
        let mut folders = self.folders.lock();
        let index = folders.iter().position(|folder| folder.path == path).unwrap_or_else(|| {
            folders.push(Folder::new(path, &self.testing, self.is_private));
            folders.len() - 1
        });
        folders[index].clone()
    }

    /// Checks each folder's label, and fails if one belongs to another node or cluster, or is a copy
    /// of another. This runs before anything is written to any of them.
    pub fn vet(&self, owner: &Owner) -> Result<()> {
        let (sender, verdicts) = mpsc::channel();
        let folders = self.folders.lock().clone();
        for Folder { path, files, vetting, .. } in folders.clone() {
            let is_for_store = folders.iter().any(|it| it.path.join(CONTROLLER_FOLDER) == path);
            let (sender, owner) = (sender.clone(), owner.clone());
            let vetting = vetting.try_lock_owned()?;
            threads::spawn_small("vet".to_owned(), move || {
                let _vetting = vetting;
                // A link or a mount may give a store two names. It is locked when it is opened.
                let verdict = process::contain_panic(|| match is_for_store {
                    true => peek_at_owner(&*files, &owner),
                    false => check_owner(files, &owner),
                });
                let _ = sender.send((path, verdict.flatten()));
            })?;
        }
        drop(sender);
        judge_labels(&verdicts, VETTING_TIMEOUT)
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
        let inject = |folder: &Folder| match folder.faults.as_ref()?.inject(fault.clone()) {
            // Most disks have no such folder.
            Err(_) if folder.path.ends_with(CONTROLLER_FOLDER) && !folder.path.exists() => None,
            outcome => Some(outcome),
        };
        Ok(Vec::from_iter(chosen.filter_map(inject)).into_iter().collect::<io::Result<()>>()?)
    }
}

/// For files from before the cluster had logins, or that an earlier release has migrated.
fn close_to_other_users(folder: &Path) -> io::Result<()> {
    const FOR_OTHER_USERS: u32 = 0o077;
    for entry in folder.read_dir()? {
        let entry = entry?;
        if entry.file_name().to_str().is_some_and(is_own_file)
            && let mode = entry.metadata()?.mode()
            && mode & FOR_OTHER_USERS != 0
        {
            std::fs::set_permissions(
                entry.path(),
                Permissions::from_mode(mode & !FOR_OTHER_USERS),
            )?;
        }
    }
    Ok(())
}

/// What reading a folder's label came to.
pub type Verdict<T> = (PathBuf, Result<T, OpenError>);

/// Fails if a folder is refused, or is a copy of another, as far as that is known in time.
pub fn judge_labels(
    verdicts: &mpsc::Receiver<Verdict<Option<DiskId>>>,
    timeout: Duration,
) -> Result<()> {
    let (deadline, mut paths) = (Instant::now() + timeout, BTreeMap::new());
    while let Ok(verdict) = verdicts.recv_timeout(deadline.duration_since(Instant::now())) {
        match verdict {
            (path, Err(OpenError::Refused(reason))) => bail!(refusal(&path, &reason)),
            (path, Ok(Some(id))) => {
                if let Some(twin) = paths.insert(id, path.clone()) {
                    bail!(refusal(&path, &is_a_copy_of(&twin)));
                }
            }
            _ => {}
        }
    }
    Ok(())
}

pub fn refusal(path: &Path, reason: &str) -> String {
    format!("refusing the disk {}: {reason}", path.display())
}

pub fn is_a_copy_of(twin: &Path) -> String {
    format!(
        "it has the same id as {}, so one is a copy of the other; keep to the one that was used \
         last, and empty the other to use it as a new disk",
        twin.display()
    )
}

impl Folder {
    fn new(path: &Path, testing: &Testing, is_private: bool) -> Self {
        let mut files: Arc<dyn FileSystem> =
            Arc::new(RealFileSystem::new(path).private(is_private));
        if let Some(delay) = testing.memory_disks {
            let slow = FaultyFileSystem::new(Arc::new(MemoryFileSystem::new()));
            let delay_ms = delay.as_millis().try_into().unwrap_or(u64::MAX);
            slow.inject(Fault::Slow { delay_ms }).expect("slowing a disk does no I/O");
            files = Arc::new(slow);
        }
        let faults = testing.fault_injection.then(|| FaultyFileSystem::new(Arc::clone(&files)));
        let files = faults.clone().map_or(files, |faults| Arc::new(faults));
        let (path, vetting) = (path.to_owned(), Arc::default());
        Self { path, is_made_if_missing: false, files, faults, vetting }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reopening_waits_for_the_failed_disks_last_thread() {
        let dir = tempfile::tempdir().unwrap();
        let (testing, folders) = Default::default();
        let folders = Folders { testing, is_private: false, mounts: None, folders };
        let files = folders.vetted(dir.path());
        let claim = files.lock().unwrap();
        std::thread::spawn(move || {
            std::thread::sleep(5 * RELEASE_RETRY);
            drop(claim);
        });
        folders.await_release(dir.path()).unwrap();
        assert!(files.lock().is_ok());
    }

    #[test]
    fn with_logins_a_start_closes_old_files_to_other_users_and_leaves_foreign_ones() {
        let dir = tempfile::tempdir().unwrap();
        let files =
            ["a.checkpoint", "metadata.corrupted", "notes.txt"].map(|it| dir.path().join(it));
        for file in &files {
            std::fs::write(file, "").unwrap();
            std::fs::set_permissions(file, Permissions::from_mode(0o644)).unwrap();
        }
        let (testing, folders) = Default::default();
        let folders = Folders { testing, is_private: true, mounts: None, folders };

        folders.for_use(dir.path(), "open it", || {}).unwrap();

        assert_eq!(files.map(|it| it.metadata().unwrap().mode() & 0o777), [0o600, 0o600, 0o644]);
    }

    /// As it is while its other name is checked, if it is mounted twice.
    #[test]
    fn the_check_of_labels_refuses_a_disk_that_is_locked_but_not_a_store() {
        let dir = tempfile::tempdir().unwrap();
        let (disk, store) = (dir.path(), dir.path().join(CONTROLLER_FOLDER));
        std::fs::create_dir(&store).unwrap();
        let (testing, folders) = Default::default();
        let folders = Folders { testing, is_private: false, mounts: None, folders };
        let owner = Owner { cluster: "harbour".into(), node: hawser_model::NodeId::new(1) };
        drop(folders.vetted(disk));

        let _store = folders.vetted(&store).lock().unwrap();
        folders.vet(&owner).unwrap();

        drop(folders.vetted(&store));
        let _disk = folders.vetted(disk).lock().unwrap();
        assert!(folders.vet(&owner).unwrap_err().to_string().contains("it is in use"));
    }
}
