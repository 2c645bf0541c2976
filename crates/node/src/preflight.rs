//! `hawser node --check`: finds what would make a start exit.
//!
//! # Invariant
//!
//! It takes none of the node's ports, and neither locks nor writes a disk, so the node may be running.

use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use hawser_controller::Store;
use hawser_model::metadata::Address;
use hawser_storage::fs::{OverlayFileSystem, RealFileSystem};
use hawser_storage::{OpenError, Owner, peek_at_owner};

use crate::authenticator::Authenticator;
use crate::config::{Config, Role};
use crate::disks::folders::{CONTROLLER_FOLDER, refusal};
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
        Port::bind(&Address { port: 0, ..address.clone() }, setting)?;
    }
    check_disks(config)
}

fn check_disks(config: &Config) -> Result<()> {
    let is_broker = config.has_role(Role::Broker);
    let mut folders = Vec::new();
    for disk in &config.disks {
        let store = if is_broker { disk.join(CONTROLLER_FOLDER) } else { disk.clone() };
        folders.extend(is_broker.then(|| (Role::Broker, disk.clone())));
        folders.extend(config.has_role(Role::Controller).then_some((Role::Controller, store)));
    }
    let (sender, verdicts) = mpsc::channel();
    for (role, path) in folders {
        let (sender, owner) =
            (sender.clone(), Owner { cluster: config.cluster.clone(), node: config.id });
        threads::spawn_small("check".to_owned(), move || {
            let _ = sender.send((read(role, &path, &owner), path));
        })?;
    }
    drop(sender);
    let deadline = Instant::now() + DISK_TIMEOUT;
    while let Ok(verdict) = verdicts.recv_timeout(deadline.duration_since(Instant::now())) {
        if let (Err(OpenError::Refused(reason)), path) = verdict {
            bail!(refusal(&path, &reason));
        }
    }
    Ok(())
}

fn read(role: Role, path: &Path, owner: &Owner) -> Result<(), OpenError> {
    let files = OverlayFileSystem::new(Arc::new(RealFileSystem::read_only(path)));
    match role {
        Role::Broker => peek_at_owner(&files, owner),
        Role::Controller => Store::peek(&files, owner),
    }
}
