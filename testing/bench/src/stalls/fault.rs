//! The faults, all dealt from outside so that they mean the same to every system.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use clap::ValueEnum;
use hawser_harness::{Mishap, Sandbox, Volumes, run};
use rustix::process::Signal;
use serde::Serialize;

use crate::rig::Rig;

/// The broker that suffers. Of its disks, the first does.
pub const VICTIM: u32 = 1;
/// Tells the victim's sockets from the others on loopback.
const VICTIM_GROUP: u32 = 40_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    /// kill -9.
    Kill,
    /// SIGTERM.
    Stop,
    /// SIGSTOP.
    Pause,
    /// Every packet to and from the broker is dropped. Needs root, as do the faults of disks.
    Cut,
    /// The disk's file system shuts down.
    DiskError,
    DiskFull,
    /// The disk's file system freezes.
    DiskHang,
}

/// All that must be in place before a cluster starts, for a fault to be dealt to it later.
pub struct Trap {
    fault: Fault,
    disk: PathBuf,
    volume: Option<Volumes>,
}

impl Trap {
    /// For a fault that needs root, this thread gets a network and mounts of its own for good.
    pub fn set(fault: Fault, dir: &Path) -> Result<Self> {
        let disk = dir.join(format!("node-{VICTIM}/disk-0"));
        let volume = match fault {
            Fault::Kill | Fault::Stop | Fault::Pause => None,
            Fault::Cut => Sandbox::enter().map(|_| None)?,
            _ => Some(Volumes::mount(&Sandbox::enter()?, vec![disk.clone()])?),
        };
        if volume.is_some() {
            // Kafka will not start beside it.
            std::fs::remove_dir(disk.join("lost+found"))?;
        }
        Ok(Self { fault, disk, volume })
    }

    /// Comes before there is a topic, since it may restart the victim.
    pub fn arm(&self, rig: &mut Rig) -> Result<()> {
        match self.fault {
            Fault::Cut => rig.restart(VICTIM, |command| _ = command.gid(VICTIM_GROUP)),
            _ => Ok(()),
        }
    }

    pub fn spring(&self, rig: &Rig) -> Result<()> {
        let suffer = |mishap| self.volume.iter().try_for_each(|it| it.suffer(&self.disk, mishap));
        match self.fault {
            Fault::Kill => rig.signal(VICTIM, Signal::KILL),
            Fault::Stop => rig.signal(VICTIM, Signal::TERM),
            Fault::Pause => rig.signal(VICTIM, Signal::STOP),
            Fault::Cut => cut(),
            Fault::DiskError => suffer(Mishap::ShutDown),
            Fault::DiskFull => suffer(Mishap::Fill),
            Fault::DiskHang => suffer(Mishap::Freeze),
        }
    }

    /// Lets a system that has not got over a hung disk go on.
    pub fn release(&self) {
        self.volume.iter().for_each(Volumes::thaw_all);
    }
}

/// Drops what the victim sends, and from then on all that goes to the port it was sent from.
fn cut() -> Result<()> {
    run(Command::new("nft").arg(format!(
        "table inet cut {{
            set ports {{ type inet_service; flags dynamic; }};
            chain out {{
                type filter hook output priority 0;
                meta skgid {VICTIM_GROUP} add @ports {{ tcp sport }} drop;
                tcp dport @ports drop;
            }};
        }}"
    )))
    .map(drop)
}
