//! `hawser node --check`: finds what would make a start exit.
//!
//! # Invariant
//!
//! It listens on none of the node's ports, and neither locks nor writes a disk, so the node may be running.

use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::Result;
use hawser_controller::Store;
use hawser_storage::fs::{FileSystem, OverlayFileSystem, RealFileSystem};
use hawser_storage::{Owner, peek_at_owner};

use crate::authenticator::Authenticator;
use crate::config::{Config, Role};
use crate::controller_store::misplaced;
use crate::disks::folders::{CONTROLLER_FOLDER, Verdict, judge_labels};
use crate::socket::Port;
use crate::tls::Tls;
use crate::{secrets, threads};

/// A disk that hangs or has failed does not keep a node from starting.
const DISK_TIMEOUT: Duration = Duration::from_secs(10);

pub fn check(config: &Config) -> Result<()> {
    Tls::start(config)?;
    secrets::node_secret(config)?;
    Authenticator::start(config, threads::spawn_pool("helper", 1)?, Arc::default())?;
    for (setting, address) in config.listeners() {
        Port::check(address, setting)?;
    }
    check_disks(config)
}

fn check_disks(config: &Config) -> Result<()> {
    let (sender, verdicts) = mpsc::channel();
    for disk in config.disks.clone() {
        let (sender, config) = (sender.clone(), config.clone());
        threads::spawn_small("check".to_owned(), move || {
            let owner = Owner { cluster: config.cluster.clone(), node: config.id };
            let _ = sender.send((disk.clone(), peek_at_owner(&files(&disk), &owner)));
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
    let has_store = |folder| files(folder).list().is_ok_and(|names| Store::is_among(&names));
    if is_broker && has_store(&disk) {
        let verdict = Err(misplaced(&disk));
        return (disk, verdict);
    }
    let inner = disk.join(CONTROLLER_FOLDER);
    let folder = if is_broker || has_store(&inner) { inner } else { disk };
    let verdict = Store::peek(&files(&folder), owner);
    (folder, verdict)
}

fn files(folder: &Path) -> OverlayFileSystem {
    OverlayFileSystem::new(Arc::new(RealFileSystem::read_only(folder)))
}
