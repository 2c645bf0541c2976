//! The one-time order to found a cluster: a file on a controller's first disk, which `hawser init` writes.
//!
//! # Invariant
//!
//! The file is never written beside the log of a founded cluster, and the controller deletes it as soon as it
//! has such a log. It lies on the disk, so a disk that is emptied or not mounted brings no order with it.
//! An order lapses, so neither does an image that was taken before the founding and is put back long after.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use hawser_controller::{Event, Store};
use hawser_storage::fs::{RealFileSystem, if_found};

use crate::controller_store::sightings::read_only;
use crate::disks::folders::CONTROLLER_FOLDER;
use crate::disks::fstab::bare_mount_point_of;
use crate::disks::mounts::Mounts;
use crate::mailbox::Mailbox;
use crate::threads;

const ORDER: &str = "found-cluster";
const LOOK_INTERVAL: Duration = Duration::from_millis(100);
const LAPSES_AFTER: Duration = Duration::from_secs(24 * 3600);

/// Whether one of a controller's disks has the log of a founded cluster. The node may be running.
pub fn is_founded(disks: &[PathBuf]) -> Result<bool> {
    for folder in disks.iter().flat_map(|it| [it.clone(), it.join(CONTROLLER_FOLDER)]) {
        let unreadable = || format!("cannot tell whether {} has a cluster", folder.display());
        let files = read_only(&folder);
        let names = if_found(hawser_storage::fs::FileSystem::list(&files));
        if names.with_context(unreadable)?.is_some_and(|it| Store::is_among(&it))
            && hawser_controller::is_founded(
                &Store::peek_as_its_owner(&files).with_context(unreadable)?,
            )
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Fails if one of these disks is a bare mount point, by `/etc/fstab` or by any node's list of mounts in these folders.
/// Its disk may have the cluster.
pub fn ensure_mounted(disks: &[PathBuf], folders: &[PathBuf]) -> Result<()> {
    let files = folders.iter().flat_map(fs::read_dir).flatten().flatten().map(|it| it.path());
    let lists = Vec::from_iter(
        files.filter(|it| it.extension() == Some("mounts".as_ref())).map(Mounts::new),
    );
    for disk in disks {
        if let Some(point) = bare_mount_point_of(disk) {
            bail!("nothing is mounted at {}, so nothing was done", point.display());
        }
        lists.iter().try_for_each(|it| it.ensure_mounted(disk)).context("nothing was done")?;
    }
    Ok(())
}

/// Tells the controller with these disks to found a cluster, now or when it starts.
pub fn order(disks: &[PathBuf]) -> Result<()> {
    let disk = disks.first().context("the node has no disk")?;
    if is_founded(disks)? {
        bail!("this controller's cluster has been founded already, so nothing was done");
    }
    let write = || {
        let existing = disk.ancestors().find(|it| it.exists()).unwrap_or(disk);
        let owner = existing.metadata()?;
        RealFileSystem::create_folder(disk)?;
        // Root may give the order for a node that runs as the owner of the folder above.
        if rustix::process::geteuid().is_root() {
            for made in disk.ancestors().take_while(|it| *it != existing) {
                std::os::unix::fs::chown(made, Some(owner.uid()), Some(owner.gid()))?;
            }
        }
        File::create(disk.join(ORDER))?.sync_all()?;
        File::open(disk)?.sync_all()
    };
    write().with_context(|| format!("cannot write in {}", disk.display()))
}

/// Looks for the order on a thread of its own, since the disk may hang. Dropping this leaves the order.
pub(crate) struct Watch(mpsc::Sender<()>);

impl Watch {
    pub fn start(disk: PathBuf, events: Mailbox<Event>) -> Self {
        let (sender, founded) = mpsc::channel();
        threads::spawn_when_possible("founding", move || {
            let mut is_ordered = false;
            loop {
                if !is_ordered && is_in_force(&disk) {
                    is_ordered = true;
                    events.send(Event::Found);
                }
                match founded.recv_timeout(LOOK_INTERVAL) {
                    Ok(()) => break,
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => return,
                }
            }
            if let Err(error) = withdraw(&disk) {
                tracing::error!("cannot delete {}; delete it: {error}", disk.join(ORDER).display());
            }
        });
        Self(sender)
    }

    /// The controller has the log of a founded cluster.
    pub fn finish(self) {
        // The thread ends only on this message, or once this sender is gone.
        let _ = self.0.send(());
    }
}

fn is_in_force(disk: &Path) -> bool {
    let given_at = disk.join(ORDER).metadata().and_then(|it| it.modified());
    given_at.is_ok_and(|it| it.elapsed().unwrap_or_default() < LAPSES_AFTER)
}

fn withdraw(disk: &Path) -> io::Result<()> {
    let order = disk.join(ORDER);
    if order.exists() {
        fs::remove_file(order)?;
        File::open(disk)?.sync_all()?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_order_lapses_and_can_be_given_again() {
        let dir = tempfile::tempdir().unwrap();
        let disks = [dir.path().join("disk")];
        order(&disks).unwrap();
        let file = File::options().write(true).open(disks[0].join(ORDER)).unwrap();
        assert!(is_in_force(&disks[0]));

        file.set_modified(file.metadata().unwrap().modified().unwrap() - LAPSES_AFTER).unwrap();

        assert!(!is_in_force(&disks[0]));
        order(&disks).unwrap();
        assert!(is_in_force(&disks[0]));
    }

    #[test]
    fn no_order_is_given_where_a_disk_was_mounted_whatever_else_lies_there() {
        let dir = tempfile::tempdir().unwrap();
        let (disks, folders) = ([dir.path().join("disk")], [dir.path().to_owned()]);
        fs::create_dir(&disks[0])
            .and_then(|()| fs::write(disks[0].join("NOT_MOUNTED"), ""))
            .unwrap();
        ensure_mounted(&disks, &folders).unwrap();

        let list = format!(
            "{:?} = {:?}",
            disks[0].to_str().unwrap(),
            dir.path().join("gone").to_str().unwrap()
        );
        fs::write(dir.path().join("node-1.mounts"), list).unwrap();

        assert!(
            format!("{:#}", ensure_mounted(&disks, &folders).unwrap_err())
                .contains("nothing is mounted")
        );
    }
}
