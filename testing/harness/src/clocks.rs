//! Gives each node a wall clock of its own, which can be made wrong while the node runs.
//!
//! # Invariant
//!
//! The machine's clock is never set, and the binary needs no part in this: a small library that is
//! preloaded into the node's process shifts what `clock_gettime` returns.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;

use crate::run;

const SOURCE: &str = include_str!("clocks.c");

#[derive(Debug)]
pub struct Clocks {
    dir: PathBuf,
}

impl Clocks {
    /// Builds the library in `dir`, with the C compiler that Rust needs for linking anyway.
    pub fn compile(dir: &Path) -> Result<Self> {
        let clocks = Self { dir: dir.join("clocks") };
        let source = clocks.library().with_extension("c");
        fs::create_dir_all(&clocks.dir)?;
        fs::write(&source, SOURCE)?;
        let mut cc = Command::new("cc");
        run(cc
            .args(["-shared", "-fPIC", "-O", "-o"])
            .args([clocks.library(), source])
            .arg("-ldl"))?;
        Ok(clocks)
    }

    /// Makes the command's process read this node's clock, which stays as it was across restarts.
    pub fn fit(&self, node: u32, command: &mut Command) {
        command.env("LD_PRELOAD", self.library()).env("CLOCK_SHIFT_FILE", self.shift_file(node));
    }

    /// Sets the node's clock this far ahead of the true time. Call it before the node first starts.
    pub fn shift(&self, node: u32, ahead_seconds: i64) -> Result<()> {
        // A running node has the file mapped, so it must never be shorter than the number.
        let file =
            File::options().write(true).create(true).truncate(false).open(self.shift_file(node))?;
        Ok(file.write_all_at(&ahead_seconds.to_ne_bytes(), 0)?)
    }

    fn library(&self) -> PathBuf {
        self.dir.join("shift.so")
    }

    fn shift_file(&self, node: u32) -> PathBuf {
        self.dir.join(format!("node-{node}"))
    }
}

#[cfg(test)]
mod tests {
    use std::time::UNIX_EPOCH;

    use super::*;

    #[test]
    fn a_process_reads_the_time_of_its_own_node() -> Result<()> {
        const DAY_SECONDS: i64 = 86_400;
        let dir = tempfile::tempdir()?;
        let clocks = Clocks::compile(dir.path())?;
        for shift in [10 * DAY_SECONDS, -DAY_SECONDS, 0] {
            clocks.shift(1, shift)?;
            let mut date = Command::new("date");
            clocks.fit(1, date.arg("+%s"));
            let before = UNIX_EPOCH.elapsed()?.as_secs() as i64;
            let told: i64 = run(&mut date)?.trim().parse()?;
            assert!((before..=UNIX_EPOCH.elapsed()?.as_secs() as i64).contains(&(told - shift)));
        }
        Ok(())
    }
}
