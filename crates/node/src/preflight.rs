//! `hawser node --check`: finds what would make a start exit, or leave the controller
//! undecided between stores.
//!
//! # Invariant
//!
//! It listens on none of the node's ports, and neither locks nor writes a disk, so the node may be running.

use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Result, anyhow};
use hawser_controller::Store;
use hawser_storage::fs::FileSystem;
use hawser_storage::{Owner, peek_at_owner};

use crate::authenticator::Authenticator;
use crate::config::{Config, Role};
use crate::controller_store::misplaced;
use crate::controller_store::sightings::{self, Sighting, read_only};
use crate::disks::folders::{CONTROLLER_FOLDER, Verdict, judge_labels};
use crate::listener::Listener;
use crate::socket::Port;
use crate::{secrets, threads};

/// A disk that hangs or has failed does not keep a node from starting.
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
    for disk in config.disks.clone() {
        let (sender, config) = (sender.clone(), config.clone());
        threads::spawn_small("check".to_owned(), move || {
            let owner = Owner { cluster: config.cluster.clone(), node: config.id };
            let _ = sender.send((disk.clone(), peek_at_owner(&read_only(&disk), &owner)));
            if config.has_role(Role::Controller) {
                let (folder, verdict) = peek_at_store(disk, &owner, config.has_role(Role::Broker));
                let _ = sender.send((folder, verdict.map(|()| None)));
            }
        })?;
    }
    drop(sender);
    judge_labels(&verdicts, DISK_TIMEOUT)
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
