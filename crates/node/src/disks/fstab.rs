//! Tells a bare mount point from a new disk, by the table of what the machine is meant to mount.
//!
//! # Invariant
//!
//! Only an empty or missing mount point counts as bare, so a folder that is in use is never refused.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};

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
    points.find(|it| it.is_absolute() && leads_under(it) && is_bare(it))
}

fn is_bare(point: &Path) -> bool {
    // Listing it first sets off an automatic mount.
    match point.read_dir() {
        Ok(mut names) => names.next().is_none() && is_mounted(point) == Some(false),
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
    fn only_a_listed_mount_point_that_is_empty_or_missing_is_bare() {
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
        assert_eq!(bare_in(&table, &point), None);
    }
}
