//! Flink keeps its offsets, and its sink's transactions, in checkpoints that no cluster knows of.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use hawser_clients::*;
use hawser_harness::wait_for;
use tempfile::TempDir;

/// The checkpoints of `flink/Tallies.java`.
pub struct Checkpoints(TempDir);

impl Checkpoints {
    pub fn new() -> Result<Self> {
        Ok(Self(TempDir::with_prefix("flink-")?))
    }

    /// Starts the job, from the latest if there is one.
    pub fn start(&self, cluster: &Subject) -> Result<Program> {
        let mut flink = hawser_stock::flink()?;
        flink.args(["Tallies", &cluster.bootstrap()]).arg(self.0.path());
        Program::start(flink.args(self.latest().map(|(_, path)| path)))
    }

    fn latest(&self) -> Option<(u64, PathBuf)> {
        let within = |path: PathBuf| path.read_dir().into_iter().flatten().flatten();
        let all = within(self.0.path().into()).flat_map(|job| within(job.path()));
        let complete = all.filter(|it| it.path().join("_metadata").exists());
        let numbered = |it: std::fs::DirEntry| {
            Some((it.file_name().to_str()?.strip_prefix("chk-")?.parse().ok()?, it.path()))
        };
        complete.filter_map(numbered).max()
    }

    pub fn wait_for_two_more(&self) -> Result<()> {
        let first = self.latest().map_or(0, |(number, _)| number);
        wait_for("checkpoints", PATIENCE, || self.latest().filter(|it| it.0 >= first + 2).map(drop))
    }
}

/// Waits until the job has tallied this many scans. Each must be there once, and the counts must run on.
pub fn expect_tallies(cluster: &Subject, total: usize) -> Result<()> {
    let tallies = retry(|| {
        let tallies = read_committed(cluster, "tallies", "%s\n")?;
        ensure!(tallies.lines().count() >= total, "{} of {total}", tallies.lines().count());
        Ok(tallies)
    })?;
    let mut scans = Vec::new();
    for (count, line) in (1..).zip(tallies.lines()) {
        let scan = line.strip_prefix(&format!("{count} "));
        scans.push(scan.with_context(|| format!("tally {count} is {line}"))?);
    }
    scans.sort_unstable();
    ensure!(scans.into_iter().eq((0..total).map(scan)), "a scan is doubled or missing");
    Ok(())
}
