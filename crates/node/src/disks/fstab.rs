//! Tells a bare mount point from a new disk, by the table of what the machine is meant to mount.
//!
//! # Invariant
//!
//! A folder that has a node's files is never refused. Nothing else in a mount point makes it a disk.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use hawser_storage::fs::if_found;
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};

/// Where a node with both roles keeps the controller's store, within one of its disks.
pub const CONTROLLER_FOLDER: &str = "controller";
pub const FSTAB: &str = "/etc/fstab";

/// The mount point at or above this folder that [`FSTAB`] lists, if nothing is mounted there.
pub fn bare_mount_point_of(folder: &Path) -> Option<PathBuf> {
    bare_in(&std::fs::read_to_string(FSTAB).ok()?, folder)
}

fn bare_in(table: &str, folder: &Path) -> Option<PathBuf> {
    let entries = table.lines().filter(|line| !line.trim_start().starts_with('#'));
    let points = entries.filter_map(|line| line.split_whitespace().nth(1));
    let mut points = points.map(|it| PathBuf::from(it.replace("\\040", " ")));
    // The table's paths are not resolved, since any of them may be a mount that hangs.
    let resolved = folder.ancestors().find_map(|it| it.canonicalize().ok());
    let leads_under =
        |point: &Path| folder.starts_with(point) || resolved.iter().any(|it| it.starts_with(point));
    let bare = points.find(|it| it.is_absolute() && leads_under(it) && is_bare(it));
    bare.filter(|_| is_in_use(folder).is_ok_and(|it| !it))
}

/// Whether a broker or a controller has files on the disk that this folder is, or is the controller's part of.
pub(super) fn is_in_use(folder: &Path) -> io::Result<bool> {
    let disk = folder.parent().filter(|_| folder.ends_with(CONTROLLER_FOLDER)).unwrap_or(folder);
    for part in [disk, &disk.join(CONTROLLER_FOLDER)] {
        for entry in if_found(part.read_dir())?.into_iter().flatten() {
            if hawser_storage::is_own_file(&entry?.file_name().to_string_lossy()) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

fn is_bare(point: &Path) -> bool {
    // Listing it first sets off an automatic mount.
    match point.read_dir() {
        Ok(_) => is_mounted(point) == Some(false),
        Err(error) => error.kind() == ErrorKind::NotFound,
    }
}

/// `None` if the kernel does not say, as before Linux 5.8.
pub(super) fn is_mounted(point: &Path) -> Option<bool> {
    let found = statx(CWD, point, AtFlags::empty(), StatxFlags::empty()).ok()?;
    let root = StatxAttributes::MOUNT_ROOT;
    found.stx_attributes_mask.contains(root).then(|| found.stx_attributes.contains(root))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_listed_mount_point_without_a_nodes_files_is_bare() {
        let dir = tempfile::tempdir().unwrap();
        let point = dir.path().canonicalize().unwrap().join("disk 0");
        let listed = point.display().to_string().replace(' ', "\\040");
        let table =
            format!("/dev/sda / ext4 rw\n/dev/sdb\t{listed} ext4 nofail\n/dev/sdc none swap");

        assert_eq!(bare_in(&table, &point.join("hawser")), Some(point.clone()));
        assert_eq!(bare_in(&table, &dir.path().join("disk 01")), None);
        assert_eq!(bare_in(&format!("#/dev/sdb {listed} ext4"), &point), None);

        std::fs::create_dir(&point).unwrap();
        std::os::unix::fs::symlink(&point, dir.path().join("link")).unwrap();
        let direct = bare_in(&table, &point);
        assert_eq!(bare_in(&table, &dir.path().join("link/hawser")), direct);

        std::fs::create_dir_all(point.join("hawser")).unwrap();
        std::fs::write(point.join("NOT_MOUNTED"), "").unwrap();
        assert_eq!(bare_in(&table, &point.join("hawser")), direct);

        std::fs::write(point.join("hawser/a.checkpoint"), "").unwrap();
        assert_eq!(bare_in(&table, &point.join("hawser")), None);
    }
}
