//! Builds a stand-in for the next release: this source with `next-release.patch` applied.
//!
//! The patch adds a feature level, and fields at that level. It also changes the version and the
//! binaries' names, so the build can share the `target` folder, and the dependencies that are compiled
//! there, without overwriting anything.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use anyhow::{Context, Result};

use crate::binary::{OWN_PROFILE, build};
use crate::run;

const SOURCES: [&str; 5] = ["Cargo.toml", "Cargo.lock", "crates", "testing", "xtask"];
const PATCH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/next-release.patch");

/// Names the folder of the next release's binaries, if those have been built already.
pub const NEXT_RELEASE_VARIABLE: &str = "HAWSER_NEXT_RELEASE";

pub struct NextRelease {
    pub hawser: PathBuf,
    /// That release's torture harness, since ours cannot read a disk of its feature level.
    pub torture: PathBuf,
}

pub fn next_release() -> Result<NextRelease> {
    let folder = match env::var_os(NEXT_RELEASE_VARIABLE) {
        Some(folder) => folder.into(),
        None => {
            // A test runs from target/PROFILE/deps.
            let test = env::current_exe()?;
            build_next_release(test.ancestors().nth(3).context("no target folder")?, OWN_PROFILE)?
        }
    };
    Ok(NextRelease { hawser: folder.join("hawser-next"), torture: folder.join("torture-next") })
}

/// Returns the folder of its binaries.
pub fn build_next_release(target: &Path, profile: &str) -> Result<PathBuf> {
    let (fresh, source) = (tempfile::tempdir_in(target)?, target.join("next-release"));
    run(Command::new("cp")
        .current_dir(hawser_stock::root())
        .arg("-R")
        .args(SOURCES)
        .arg(fresh.path()))?;
    apply_patch(fresh.path(), &[])?;
    keep_times_of_unchanged_files(fresh.path(), &source)?;
    if source.exists() {
        fs::remove_dir_all(&source)?;
    }
    fs::rename(fresh.keep(), &source)?;
    let either = build(profile, |cargo| {
        cargo.current_dir(source).args(["--package=hawser-torture", "--offline", "--target-dir"]);
        cargo.arg(target);
    })?;
    Ok(either.parent().context("a binary has no folder")?.to_owned())
}

pub fn check_next_release_patch() -> Result<()> {
    apply_patch(hawser_stock::root(), &["--check"])
}

fn apply_patch(folder: &Path, options: &[&str]) -> Result<()> {
    // Inside a repository, git would take the patch's paths to be relative to that one's root.
    let above = folder.canonicalize()?.parent().context("no parent folder")?.to_owned();
    let mut git = Command::new("git");
    git.current_dir(folder).env("GIT_CEILING_DIRECTORIES", above).arg("apply").args(options);
    run(git.arg(PATCH))
        .map(drop)
        .context("update next-release.patch, as docs/internals/formats.md says")
}

/// Cargo goes by modification times, so this spares it from compiling everything at each run.
fn keep_times_of_unchanged_files(new: &Path, old: &Path) -> Result<()> {
    if new.is_dir() {
        for entry in fs::read_dir(new)? {
            let name = entry?.file_name();
            keep_times_of_unchanged_files(&new.join(&name), &old.join(&name))?;
        }
    } else if fs::read(old).ok() == Some(fs::read(new)?) {
        fs::File::open(new)?.set_modified(fs::metadata(old)?.modified()?)?;
    }
    Ok(())
}
