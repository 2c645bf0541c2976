//! Gives each disk a loop-mounted ext4 or XFS of its own, which can fail without the node's help.
//!
//! # Invariant
//!
//! Nothing stays frozen. A shell waits on a pipe that only we hold open, and thaws every volume
//! when it closes, even if that is because we were killed.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::Result;
use rustix::fs::{FallocateFlags, fallocate, statvfs};

use crate::{Refused, Sandbox, run};

/// The images are sparse.
const IMAGE_BYTES: u64 = 2 << 30;
const ROOMY_IMAGE_BYTES: u64 = 16 << 30;
const THAW_SCRIPT: &str = r#"read -r _; for disk; do fsfreeze --unfreeze "$disk"; done"#;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mishap {
    /// Every call fails, and what was not synced is lost.
    ShutDown,
    /// Writes hang until it is thawed.
    Freeze,
    Fill,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileSystem {
    Ext4,
    Xfs,
}

pub struct Volumes {
    disks: Vec<PathBuf>,
    thawer: Child,
    options: &'static str,
}

impl Volumes {
    pub fn mount(sandbox: &Sandbox, disks: Vec<PathBuf>) -> Result<Self> {
        Self::mount_as(sandbox, disks, FileSystem::Ext4)
    }

    pub fn mount_as(_: &Sandbox, disks: Vec<PathBuf>, kind: FileSystem) -> Result<Self> {
        let options = if kind == FileSystem::Xfs { "loop" } else { "loop,noinit_itable" };
        Self::mount_with(disks, (kind, options), IMAGE_BYTES)
    }

    /// What is freed on them is given back to the file system that holds their images.
    pub fn mount_roomy(_: &Sandbox, disks: Vec<PathBuf>) -> Result<Self> {
        Self::mount_with(disks, (FileSystem::Ext4, "loop,noinit_itable,discard"), ROOMY_IMAGE_BYTES)
    }

    /// A direct write survives a shutdown even if it was never synced, since a loop device has no
    /// cache to lose. When ext4 journals data it buffers every write, so a missing fsync shows.
    pub fn mount_without_direct_io(_: &Sandbox, disks: Vec<PathBuf>) -> Result<Self> {
        Self::mount_with(disks, (FileSystem::Ext4, "loop,noinit_itable,data=journal"), IMAGE_BYTES)
    }

    fn mount_with(
        disks: Vec<PathBuf>,
        (kind, options): (FileSystem, &'static str),
        bytes: u64,
    ) -> Result<Self> {
        File::open("/dev/loop-control")
            .map_err(|error| Refused(format!("loop devices are refused: {error}")))?;
        let mut shell = Command::new("sh");
        shell.args(["-c", THAW_SCRIPT, "sh"]).args(&disks).process_group(0);
        let thawer =
            shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        let volumes = Self { disks, thawer, options };
        for disk in &volumes.disks {
            fs::create_dir_all(disk)?;
            File::create(image_of(disk))?.set_len(bytes)?;
            let (program, options) = match kind {
                FileSystem::Ext4 => {
                    ("mkfs.ext4", "-q -m0 -Elazy_journal_init=1,lazy_itable_init=1")
                }
                FileSystem::Xfs => ("mkfs.xfs", "-q"),
            };
            run(Command::new(program).args(options.split(' ')).arg(image_of(disk)))?;
            volumes.attach(disk)?;
        }
        Ok(volumes)
    }

    pub fn suffer(&self, disk: &Path, mishap: Mishap) -> Result<()> {
        // These commands act on whatever file system holds the path, so it must be one of ours.
        assert!(self.disks.iter().any(|ours| ours == disk), "{} is not ours", disk.display());
        run(Command::new("mountpoint").arg(disk))?;
        match mishap {
            Mishap::ShutDown => {
                run(Command::new("xfs_io").args(["-x", "-c", "shutdown"]).arg(disk)).map(drop)
            }
            Mishap::Freeze => run(Command::new("fsfreeze").arg("--freeze").arg(disk)).map(drop),
            Mishap::Fill => fill(disk),
        }
    }

    pub fn thaw(&self, disk: &Path) -> Result<()> {
        run(Command::new("fsfreeze").arg("--unfreeze").arg(disk)).map(drop)
    }

    pub fn thaw_all(&self) {
        for disk in &self.disks {
            // Most are not frozen, and say so.
            let _ = self.thaw(disk);
        }
    }

    pub fn make_room(&self, disk: &Path) -> Result<()> {
        // A power loss may have taken it.
        if ballast_of(disk).try_exists()? {
            fs::remove_dir_all(ballast_of(disk))?;
        }
        // And one must not bring it back.
        Ok(File::open(disk)?.sync_all()?)
    }

    /// Its node must not be running.
    pub fn remount(&self, disk: &Path) -> Result<()> {
        run(Command::new("umount").arg(disk))?;
        self.attach(disk)
    }

    fn attach(&self, disk: &Path) -> Result<()> {
        run(Command::new("mount").args(["-o", self.options]).arg(image_of(disk)).arg(disk))
            .map(drop)
    }
}

impl Drop for Volumes {
    fn drop(&mut self) {
        // Waiting closes the pipe.
        let _ = self.thawer.wait();
        let _ = run(Command::new("umount").arg("--lazy").args(&self.disks));
    }
}

/// Takes the room by halves, since the node is taking and freeing some too.
fn fill(disk: &Path) -> Result<()> {
    const SMALL_BYTES: u64 = 1 << 20;
    fs::create_dir(ballast_of(disk))?;
    let mut ballast =
        File::options().append(true).create(true).open(ballast_of(disk).join("sand"))?;
    loop {
        let space = statvfs(disk)?;
        let (taken, half) = (ballast.metadata()?.len(), space.f_bavail * space.f_frsize / 2);
        if half < SMALL_BYTES || fallocate(&ballast, FallocateFlags::empty(), taken, half).is_err()
        {
            break;
        }
    }
    while ballast.write_all(&[0; 4096]).is_ok() {}
    Ok(())
}

fn image_of(disk: &Path) -> PathBuf {
    disk.with_extension("image")
}

fn ballast_of(disk: &Path) -> PathBuf {
    disk.join("ballast")
}
