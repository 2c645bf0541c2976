//! What can be done to a disk that is only a folder.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use hawser_harness::run;

use super::{CONTROLLERS, DISKS_PER_BROKER, FileKind};

/// Where `hawser cluster up` will look for each node's disks.
pub fn all(dir: &Path, brokers: u32) -> Vec<PathBuf> {
    let places = (1..=brokers).flat_map(|id| (0..DISKS_PER_BROKER).map(move |disk| (id, disk)));
    let places = places.chain(CONTROLLERS.map(|id| (id, 0)));
    places.map(|(id, disk)| dir.join(format!("node-{id}/disk-{disk}"))).collect()
}

/// A segment counts only if sorting has written it, which its even number shows. Backfill and
/// compaction write segments too, with odd numbers, whether the disk sorts or not.
pub fn has_file(disk: &Path, kind: FileKind) -> bool {
    let counts =
        |stem: &str| kind != FileKind::Segment || stem.ends_with(['0', '2', '4', '6', '8']);
    let mut entries = fs::read_dir(disk).into_iter().flatten().flatten();
    entries.any(|entry| {
        entry.file_name().to_string_lossy().strip_suffix(kind.suffix()).is_some_and(counts)
    })
}

pub fn backup_of(disk: &Path) -> PathBuf {
    disk.with_extension("backup")
}

/// Makes `to` hold, durably, just what `from` does. The folder itself stays: it may be a mount
/// point.
pub fn mirror(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    run(Command::new("find").arg(to).args(["-mindepth", "1", "-delete"]))?;
    run(Command::new("cp").arg("-a").arg(from.join(".")).arg(to))?;
    run(Command::new("find").arg(to).args(["-exec", "sync", "{}", "+"])).map(drop)
}

/// Puts a plain file in the folder's place, which not even root can open as a folder.
pub fn block(disk: &Path) -> Result<()> {
    fs::rename(disk, disk.with_extension("unplugged"))?;
    Ok(fs::write(disk, "")?)
}

pub fn unblock(disk: &Path) -> Result<()> {
    fs::remove_file(disk)?;
    Ok(fs::rename(disk.with_extension("unplugged"), disk)?)
}
