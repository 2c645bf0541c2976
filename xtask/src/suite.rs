//! The steps of `cargo xtask test` and `cargo xtask gate`.
//!
//! # Invariant
//!
//! Clusters run last, and alone. Compilers, the simulator and the model checks fill every core and
//! the disk's queue, and a fault test would take that for a stall.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::{env, thread};

use anyhow::{Context, Result};
use hawser_harness::{Sandbox, build_next_release};
use hawser_stock::cargo;

use crate::nextest::{Nextest, Part};
use crate::steps::{Steps, show};
use crate::tally::Tally;
use crate::{scripts, tidy};

/// The simulator's runs from this seed on spare no controller.
const FIRST_RECKLESS_SEED: &str = "1000000000000000";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Extent {
    Everything,
    Gate,
}

#[derive(clap::Args)]
pub struct Options {
    /// Run only the tests of this nextest filterset, such as 'test(tiering::)', and no lint or seed
    #[arg(long, value_name = "FILTERSET")]
    only: Option<String>,
    /// Share out this many slots among the tests with clusters [default: by cores and memory]
    #[arg(long)]
    slots: Option<u64>,
    /// Cargo's profile
    #[arg(long, default_value = "release", value_parser = ["release", "dev"])]
    profile: String,
}

pub fn install() -> Result<()> {
    hawser_stock::tools::nextest()?;
    hawser_stock::install()?;
    Sandbox::install_tools()
}

pub fn lint(steps: &Steps) {
    steps.take("rustfmt", || show(&mut cargo("fmt --all --check")));
    steps.take("tidy", tidy::check);
    let mut clippy = cargo("clippy --quiet --locked --workspace --all-targets -- -D warnings");
    steps.take("clippy", || show(&mut clippy));
    let mut rustdoc = cargo("doc --quiet --locked --workspace --no-deps --document-private-items");
    steps.take("rustdoc", || show(rustdoc.env("RUSTDOCFLAGS", "-D warnings")));
    steps.take("scripts", scripts::check);
}

/// Ends with the line that counts the tests.
pub fn run(steps: &Steps, extent: Extent, options: &Options) -> ExitCode {
    let mut tally = Tally::default();
    if let Some(runner) = prepare(steps, options) {
        test(steps, extent, options, &runner, &mut tally);
    }
    eprint!("{}", tally.details());
    let code = steps.sum_up();
    println!("{}", tally.closing_line(steps.failures()));
    code
}

fn prepare(steps: &Steps, options: &Options) -> Option<Nextest> {
    let Options { only, profile, .. } = options;
    let mut build = cargo(&format!("build --locked --profile {profile} --workspace --all-targets"));
    let (installed, built) = thread::scope(|scope| {
        let installed = scope.spawn(|| steps.take("install", install));
        if only.is_none() {
            scope.spawn(|| lint(steps));
        }
        let built = steps.take("build", || show(build.arg("--quiet")));
        (installed.join().expect("no panic"), built)
    });
    installed.and(built)?;
    steps.take("list the tests", || Nextest::list(&target()?, &binaries(profile)?, profile))
}

fn test(steps: &Steps, extent: Extent, options: &Options, runner: &Nextest, tally: &mut Tally) {
    let Options { only, slots, profile } = options;
    let only = only.as_deref();
    if only.is_none() {
        let mut doc = cargo(&format!("test --profile {profile} --workspace --doc --no-fail-fast"));
        steps.take("doc tests", || tally.run_doc_tests(doc.arg("--quiet")));
    }
    let clusters = if extent == Extent::Gate { Part::FewClusters } else { Part::Clusters };
    thread::scope(|scope| {
        // A filter may leave out the upgrade's test, and if not, that builds what it needs.
        if extent == Extent::Everything && only.is_none() {
            scope.spawn(|| steps.take("build the next release", || next_release(runner, profile)));
        }
        if only.is_none() {
            simulate(steps, extent, profile);
        }
        steps.take("tests without a cluster", || runner.run(Part::NoCluster, only, None, tally));
    });
    steps.take("tests with clusters", || {
        // Or the kernel would write the compilers' gigabytes back among the brokers' fsyncs.
        rustix::fs::syncfs(File::open(target()?)?)?;
        runner.run(clusters, only, *slots, tally)
    });
}

fn next_release(runner: &Nextest, profile: &str) -> Result<()> {
    build_next_release(&target()?, profile).map(|folder| runner.use_next_release(folder))
}

fn simulate(steps: &Steps, extent: Extent, profile: &str) {
    let runs: &[_] = match extent {
        Extent::Everything => &[("0", "2000"), (FIRST_RECKLESS_SEED, "500")],
        Extent::Gate => &[("0", "400")],
    };
    for (first, count) in runs {
        steps.take(&format!("simulate {count} seeds from {first}"), || {
            let mut simulator = Command::new(binaries(profile)?.join("hawser-sim"));
            show(simulator.args(["run", "--from", first, "--seeds", count]))
        });
    }
}

/// As cargo named it, since our own folder may be a link to elsewhere.
fn target() -> Result<PathBuf> {
    let program = std::path::absolute(env::args_os().next().context("no name")?)?;
    program.ancestors().nth(2).map(Path::to_owned).context("no target folder")
}

fn binaries(profile: &str) -> Result<PathBuf> {
    Ok(target()?.join(if profile == "dev" { "debug" } else { profile }))
}
