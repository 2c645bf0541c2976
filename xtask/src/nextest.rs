//! Runs the tests through cargo-nextest: each in a process of its own, and as many at once as fit.
//!
//! `.config/nextest.toml` says how many slots each test takes, which go first, and when one has hung.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::OnceLock;
use std::{fs, thread};

use anyhow::Result;
use hawser_harness::{LOGS_VARIABLE, NEXT_RELEASE_VARIABLE, SKIP_LIST_VARIABLE, logs_of};
use hawser_stock::{cargo_like, root, tools};
use procfs::{Current, Meminfo};

use crate::steps::show;
use crate::tally::{Tally, cases};

/// The machine has as many slots for tests with clusters as both of these allow.
const SLOTS_PER_CORE: u64 = 2;
const SLOT_BYTES: u64 = 1 << 30;

const WITH_CLUSTERS: &str = "package(=hawser) | package(=hawser-bench) | package(=hawser-clients) \
                             | package(=hawser-known-bugs) | package(=hawser-torture) \
                             | package(=hawser-fuzz) & test(hostile::clients_that_stall)";

#[derive(Clone, Copy)]
pub enum Part {
    NoCluster,
    Clusters,
    /// The gate's choice of those.
    FewClusters,
}

pub struct Nextest {
    /// With this list nextest runs no build, and so does not wait for another's.
    list: PathBuf,
    hawser: PathBuf,
    logs: PathBuf,
    next_release: OnceLock<PathBuf>,
}

impl Nextest {
    /// Takes the tests that have been built in `profile`, and deletes the last run's logs.
    pub fn list(target: &Path, binaries: &Path, profile: &str) -> Result<Self> {
        let (list, logs) = (target.join("test-binaries.json"), target.join("test-logs"));
        remove(&logs)?;
        let mut command = nextest("list --workspace --list-type=binaries-only")?;
        command.args(["--message-format=json", "--cargo-profile", profile]);
        show(command.stdout(fs::File::create(&list)?))?;
        Ok(Self { list, hawser: binaries.join("hawser"), logs, next_release: OnceLock::new() })
    }

    pub fn use_next_release(&self, folder: PathBuf) {
        _ = self.next_release.set(folder);
    }

    pub fn run(
        &self,
        part: Part,
        only: Option<&str>,
        slots: Option<u64>,
        tally: &mut Tally,
    ) -> Result<()> {
        let (profile, tests) = match part {
            Part::NoCluster => ("default", format!("not ({WITH_CLUSTERS})")),
            Part::Clusters => ("clusters", WITH_CLUSTERS.to_owned()),
            Part::FewClusters => ("gate", WITH_CLUSTERS.to_owned()),
        };
        let mut command = nextest(&format!("run --retries=0 --no-input-handler -P {profile}"))?;
        command.arg("--binaries-metadata").arg(&self.list);
        command.arg(format!("--filterset=({tests}) & ({})", only.unwrap_or("all()")));
        command.args(only.map(|_| "--no-tests=pass"));
        if !matches!(part, Part::NoCluster) {
            let slots = slots.map_or_else(slots_of_this_machine, Ok)?;
            eprintln!("==> {slots} slots");
            command.arg(format!("--test-threads={slots}"));
        }
        let skip_list = tempfile::NamedTempFile::new()?;
        command.env(SKIP_LIST_VARIABLE, skip_list.path()).env(LOGS_VARIABLE, &self.logs);
        command.env("HAWSER_BIN", &self.hawser);
        command.envs(self.next_release.get().map(|folder| (NEXT_RELEASE_VARIABLE, folder)));

        let reports = root().join("target/nextest").join(profile);
        remove(&reports)?;
        let outcome = show(&mut command);
        let report = fs::read_to_string(reports.join("junit.xml"));
        let cases = match report {
            Ok(report) => cases(&report)?,
            Err(error) => return outcome.and(Err(error.into())),
        };
        for case in &cases {
            let folder = logs_of(&self.logs, &case.binary, &case.name);
            if case.has_failed() {
                fs::create_dir_all(&folder)?;
                fs::write(folder.join("output.txt"), case.output())?;
            } else {
                remove(&folder)?;
            }
        }
        tally.add(cases, &fs::read_to_string(skip_list)?, &self.logs);
        outcome
    }
}

fn nextest(arguments: &str) -> Result<Command> {
    Ok(cargo_like(tools::nextest()?, &format!("nextest {arguments}")))
}

fn slots_of_this_machine() -> Result<u64> {
    let cores = thread::available_parallelism()?.get() as u64;
    Ok((cores * SLOTS_PER_CORE).min(Meminfo::current()?.mem_total / SLOT_BYTES).max(1))
}

fn remove(folder: &Path) -> Result<()> {
    if folder.exists() {
        fs::remove_dir_all(folder)?;
    }
    Ok(())
}
