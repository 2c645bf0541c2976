//! `hawser node --check`: finds what would make a start exit, or leave the controller
//! undecided between stores.
//!
//! # Invariant
//!
//! It listens on none of the node's ports, and neither locks nor writes a disk, so the node may be running.

use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use hawser_controller::Store;
use hawser_storage::fs::FileSystem;
use hawser_storage::{Owner, peek_at_owner};
use parking_lot::Mutex;

use crate::authenticator::Authenticator;
use crate::config::{Config, Role};
use crate::controller_store::misplaced;
use crate::controller_store::sightings::{self, Sighting, read_only};
use crate::disks::folders::{CONTROLLER_FOLDER, Verdict, judge_labels};
use crate::listener::Listener;
use crate::socket::Port;
use crate::{secrets, threads};

/// A disk that takes longer is reported as unchecked.
const DISK_TIMEOUT: Duration = Duration::from_secs(10);

pub fn check(config: &Config) -> Result<()> {
    Listener::all(config, &Default::default())?;
    secrets::node_secret(config)?;
    Authenticator::start(config, None, threads::spawn_pool("helper", 1)?, Arc::default())?;
    for (setting, address) in config.ports() {
        Port::check(address, &setting)?;
    }
    check_disks(config)?;
    if config.has_role(Role::Broker) {
        crate::tiering::check(&config.tiering)?;
    }
    if config.has_role(Role::Controller) { check_for_a_second_store(config) } else { Ok(()) }
}

fn check_for_a_second_store(config: &Config) -> Result<()> {
    let ((sender, verdict), disks) = (mpsc::channel(), config.disks.clone());
    threads::spawn_small("check".to_owned(), move || {
        let folders = disks.iter().flat_map(|it| [it.clone(), it.join(CONTROLLER_FOLDER)]);
        let sightings = folders.filter(|it| has_store(it)).filter_map(|it| Sighting::of(&it).ok());
        let found = sightings::distinct(sightings.collect());
        if found.len() > 1 {
            let _ = sender.send(Err(sightings::refusal(&found)));
        }
    })?;
    verdict.recv_timeout(DISK_TIMEOUT).unwrap_or(Ok(())).map_err(|why| anyhow!(why))
}

fn check_disks(config: &Config) -> Result<()> {
    let (sender, verdicts) = mpsc::channel();
    let unchecked = Arc::new(Mutex::new(config.disks.clone()));
    for disk in config.disks.clone() {
        let (sender, config, unchecked) = (sender.clone(), config.clone(), Arc::clone(&unchecked));
        threads::spawn_small("check".to_owned(), move || {
            let owner = Owner { cluster: config.cluster.clone(), node: config.id };
            let _ = sender.send((disk.clone(), peek_at_owner(&read_only(&disk), &owner)));
            if config.has_role(Role::Controller) {
                let (folder, verdict) =
                    peek_at_store(disk.clone(), &owner, config.has_role(Role::Broker));
                let _ = sender.send((folder, verdict.map(|()| None)));
            }
            unchecked.lock().retain(|it| *it != disk);
        })?;
    }
    drop(sender);
    judge_labels(&verdicts, DISK_TIMEOUT)?;
    match unchecked.lock().first() {
        Some(disk) => bail!(
            "cannot check the disk {}, which does not answer. The node would start without it; to check \
             the rest, leave it out with --set disks=...",
            disk.display()
        ),
        None => Ok(()),
    }
}

fn peek_at_store(disk: PathBuf, owner: &Owner, is_broker: bool) -> Verdict<()> {
    if is_broker && has_store(&disk) {
        let verdict = Err(misplaced(&disk));
        return (disk, verdict);
    }
    let inner = disk.join(CONTROLLER_FOLDER);
    let folder = if is_broker || has_store(&inner) { inner } else { disk };
    let verdict = Store::peek(&read_only(&folder), owner).map(drop);
    (folder, verdict)
}

fn has_store(folder: &Path) -> bool {
    read_only(folder).list().is_ok_and(|names| Store::is_among(&names))
}

#[cfg(test)]
mod tests {
    use rustix::fs::{CWD, FileType, Mode, mknodat};

    use super::*;

    #[test]
    fn a_disk_that_hangs_does_not_pass_the_check() {
        let disk = tempfile::tempdir().unwrap();
        // To open a pipe that nobody writes never returns.
        mknodat(CWD, disk.path().join("a.checkpoint"), FileType::Fifo, Mode::RWXU, 0).unwrap();
        let config = Config { disks: vec![disk.path().into()], ..Config::default() };

        assert!(check_disks(&config).unwrap_err().to_string().contains("does not answer"));
    }
}
