//! Shows that the simulator has teeth.
//!
//! Each file in `planted/` is a bug: a description, and then one or more substitutions.
//!
//! ```text
//! === crates/some/src/file.rs
//! text that occurs exactly once
//! ---
//! what replaces it
//! ```
//!
//! They are made in a scratch copy under `target/`, never in the source itself.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};

const PACKAGE: &str = env!("CARGO_MANIFEST_DIR");

struct Bug {
    name: String,
    /// Each file by its path in the repository, with the bug in it.
    files: Vec<(PathBuf, String)>,
}

fn repository() -> PathBuf {
    Path::new(PACKAGE).join("../..")
}

impl Bug {
    fn all() -> Result<Vec<Self>> {
        let entries = fs::read_dir(Path::new(PACKAGE).join("planted"))?;
        let mut paths = entries.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
        paths.sort();
        let read = |path: &PathBuf| Self::read(path).with_context(|| path.display().to_string());
        paths.iter().map(read).collect()
    }

    fn read(path: &Path) -> Result<Self> {
        let mut files: Vec<(PathBuf, String)> = Vec::new();
        for substitution in fs::read_to_string(path)?.split("\n=== ").skip(1) {
            let (file, texts) = substitution.split_once('\n').context("a path, and no more")?;
            let (right, wrong) = texts.split_once("\n---").context("no line of `---`")?;
            let source = match files.pop_if(|(last, _)| last == Path::new(file)) {
                Some((_, changed)) => changed,
                None => fs::read_to_string(repository().join(file))?,
            };
            let count = source.matches(right.trim()).count();
            ensure!(count == 1, "{file} has this {count} times now; fit the bug to it:\n{right}");
            files.push((file.into(), source.replace(right.trim(), wrong.trim())));
        }
        Ok(Self { name: path.file_stem().context("no name")?.display().to_string(), files })
    }

    fn hunt(&self, scratch: &Path, seeds: u64) -> Result<Option<String>> {
        let mut originals = Vec::new();
        for (path, source) in &self.files {
            originals.push((scratch.join(path), fs::read(scratch.join(path))?));
            fs::write(scratch.join(path), source)?;
        }
        let failure = first_failure(scratch, seeds);
        originals.into_iter().try_for_each(|(path, source)| fs::write(path, source))?;
        failure
    }
}

/// Builds the scratch copy and runs it. Returns the lowest seed that fails and why, or else a story
/// that fails.
fn first_failure(scratch: &Path, seeds: u64) -> Result<Option<String>> {
    let output = Command::new("cargo")
        .current_dir(scratch)
        .env("CARGO_TARGET_DIR", scratch.join("target"))
        .args(["run", "--quiet", "--release", "-p", "hawser-sim", "--", "run"])
        .args(["--failures", "1", "--seeds", &seeds.to_string()])
        .output()?;
    let report = String::from_utf8(output.stdout)?;
    ensure!(report.contains("seeds passed"), "{}", String::from_utf8_lossy(&output.stderr));
    match report.lines().find(|line| line.starts_with("seed ")) {
        Some(failure) => Ok(Some(failure.to_owned())),
        None => first_failing_story(scratch),
    }
}

fn first_failing_story(scratch: &Path) -> Result<Option<String>> {
    let output = Command::new("cargo")
        .current_dir(scratch)
        .env("CARGO_TARGET_DIR", scratch.join("target"))
        .args(["test", "--release", "-p", "hawser-sim", "--test", "stories"])
        .output()?;
    let report = String::from_utf8(output.stdout)?;
    ensure!(report.contains("test result"), "{}", String::from_utf8_lossy(&output.stderr));
    let failed = |line: &str| {
        let name = line.strip_prefix("test ")?.strip_suffix(" ... FAILED")?;
        Some(format!("no seed fails, but the story {name} does"))
    };
    Ok(report.lines().find_map(failed))
}

/// False if a bug went uncaught.
pub fn plant(names: &[String], seeds: u64) -> Result<bool> {
    let mut bugs = Bug::all()?;
    bugs.retain(|bug| names.is_empty() || names.contains(&bug.name));
    ensure!(bugs.len() >= names.len(), "each name must be that of a file in {PACKAGE}/planted");
    let (scratch, mut caught) = (repository().join("target/planted"), 0);
    copy_changes(&repository(), &scratch)?;
    let failure = first_failure(&scratch, seeds)?;
    ensure!(failure.is_none(), "even with no bug planted, {}", failure.unwrap_or_default());
    for bug in &bugs {
        let failure = bug.hunt(&scratch, seeds).with_context(|| bug.name.clone())?;
        caught += usize::from(failure.is_some());
        println!("{}: {}", bug.name, failure.unwrap_or(format!("NOT CAUGHT in {seeds} seeds")));
    }
    println!("caught {caught} of {}", bugs.len());
    Ok(caught == bugs.len())
}

/// Leaves unchanged files alone, so that cargo rebuilds only what it must.
fn copy_changes(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (name, target) = (entry.file_name(), to.join(entry.file_name()));
        if entry.file_type()?.is_dir()
            && !["target", ".git", "node_modules"].iter().any(|it| name == *it)
        {
            copy_changes(&entry.path(), &target)?;
        } else if entry.path().extension().is_some() && entry.file_type()?.is_file() {
            let contents = fs::read(entry.path())?;
            if fs::read(&target).ok().as_ref() != Some(&contents) {
                fs::write(target, contents)?;
            }
        }
    }
    Ok(())
}

#[test]
fn every_planted_bug_still_fits_the_source() {
    assert!(Bug::all().unwrap().iter().all(|bug| !bug.files.is_empty()));
}
