//! Builds a stand-in for the next release: this source with `next-release.patch` applied.
//!
//! The patch adds a feature level, and fields at that level. It also changes the version and the
//! binaries' names, so the build can share the `target` folder, and the dependencies that are compiled
//! there, without overwriting anything.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use anyhow::{Context, Result};

use crate::binary::build;
use crate::run;

const SOURCES: [&str; 5] = ["Cargo.toml", "Cargo.lock", "crates", "testing", "xtask"];
const PATCH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/next-release.patch");

pub struct NextRelease {
    pub hawser: PathBuf,
    /// That release's torture harness, since ours cannot read a disk of its feature level.
    pub torture: PathBuf,
}

pub fn next_release() -> Result<NextRelease> {
    // A test runs from target/PROFILE/deps.
    let target = env::current_exe()?.ancestors().nth(3).context("no target folder")?.to_owned();
    let (fresh, source) = (tempfile::tempdir_in(&target)?, target.join("next-release"));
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
    let either = build(|cargo| {
        cargo.current_dir(source).args(["--package=hawser-torture", "--offline", "--target-dir"]);
        cargo.arg(target);
    })?;
    let [hawser, torture] = ["hawser-next", "torture-next"].map(|name| either.with_file_name(name));
    Ok(NextRelease { hawser, torture })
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
