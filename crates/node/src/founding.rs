//! The one-time order to found a cluster: a file on a controller's first disk, which `hawser init` writes.
//!
//! # Invariant
//!
//! The file is never written beside the log of a founded cluster, and the controller deletes it as soon as it
//! has such a log. It lies on the disk, so a disk that is emptied or not mounted brings no order with it.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use hawser_controller::{Event, Store};
use hawser_storage::fs::{RealFileSystem, if_found};

use crate::controller_store::sightings::read_only;
use crate::disks::folders::CONTROLLER_FOLDER;
use crate::mailbox::Mailbox;
use crate::threads;

const ORDER: &str = "found-cluster";
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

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

/// Tells the controller with these disks to found a cluster, now or when it starts.
pub fn order(disks: &[PathBuf]) -> Result<()> {
    let disk = disks.first().context("the node has no disk")?;
    if is_founded(disks)? {
        bail!("this controller's cluster has been founded already, so nothing was done");
    }
    let write = || {
        RealFileSystem::create_folder(disk)?;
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
                if !is_ordered && disk.join(ORDER).exists() {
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

fn withdraw(disk: &Path) -> io::Result<()> {
    let order = disk.join(ORDER);
    if order.exists() {
        fs::remove_file(order)?;
        File::open(disk)?.sync_all()?;
    }
    Ok(())
}
