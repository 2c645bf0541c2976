//! The project's own chores. Run them with `cargo xtask`.

mod bugs;
mod package;
mod tally;
mod tidy;

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Instant;
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use hawser_harness::SKIP_LIST_VARIABLE;
use hawser_stock::cargo;

use tally::Tally;

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Chore {
    /// Everything that must pass before a merge. Installs what it needs.
    Test,
    /// The lints, and the packages whose tests need no cluster and nothing installed.
    Quick,
    /// Formatting, clippy, rustdoc, and the repository's own conventions.
    Lint,
    /// Only the repository's own conventions: file sizes, import circles, and the documents' links.
    Tidy,
    /// Generates the index of journal/bugs from its entries.
    Bugs,
    /// Installs Apache Kafka and the stock clients, under target/clients.
    Install,
    /// Builds a static binary, a Debian package and a container image, under target/package.
    Package,
}

/// The packages whose tests start real clusters.
const CLUSTER_PACKAGES: &[&str] =
    &["hawser", "hawser-bench", "hawser-clients", "hawser-known-bugs", "hawser-torture"];
const SIMULATOR_SEEDS: &str = "2000";
/// The runs that spare no controller.
const RECKLESS_SEEDS: [&str; 4] = ["--from", "1000000000000000", "--seeds", "500"];

fn main() -> Result<()> {
    let started = Instant::now();
    match Chore::parse() {
        Chore::Lint => lint()?,
        Chore::Tidy => step("tidy", tidy::check)?,
        Chore::Bugs => step("bugs", bugs::write_index)?,
        Chore::Install => install()?,
        Chore::Package => step("package", package::build)?,
        Chore::Quick => {
            lint()?;
            tests_without_a_cluster()?;
        }
        Chore::Test => {
            install()?;
            lint()?;
            all_tests()?;
        }
    }
    eprintln!("==> all done in {:.0?}", started.elapsed());
    Ok(())
}

fn install() -> Result<()> {
    step("install the stock clients", hawser_stock::install)
}

fn lint() -> Result<()> {
    run(&mut cargo("fmt --all --check"))?;
    step("tidy", tidy::check)?;
    run(&mut cargo("clippy --locked --workspace --all-targets -- -D warnings"))?;
    let mut rustdoc = cargo("doc --locked --workspace --no-deps --document-private-items");
    run(rustdoc.env("RUSTDOCFLAGS", "-D warnings"))
}

fn tests_without_a_cluster() -> Result<()> {
    let excluded = CLUSTER_PACKAGES.join(" --exclude ");
    run_tests(&mut cargo(&format!("test --workspace --exclude {excluded}")))
}

/// Every step selects the whole workspace, so that it is compiled only once.
fn all_tests() -> Result<()> {
    // As cargo named it, since our own folder may be a link to elsewhere.
    let program = std::path::absolute(env::args_os().next().context("no name")?)?;
    let binaries = program.ancestors().nth(2).context("no target")?.join("release");
    run(&mut cargo("build --release --workspace --all-targets"))?;
    run(Command::new(binaries.join("hawser-sim")).args(["run", "--seeds", SIMULATOR_SEEDS]))?;
    run(Command::new(binaries.join("hawser-sim")).arg("run").args(RECKLESS_SEEDS))?;
    let mut tests = cargo("test --release --workspace --no-fail-fast");
    run_tests(tests.env("HAWSER_BIN", binaries.join("hawser")))
}

fn run(command: &mut Command) -> Result<()> {
    step(&name_of(command), || {
        let status = command.current_dir(hawser_stock::root()).status()?;
        ensure!(status.success(), "{status}");
        Ok(())
    })
}

/// Ends with how many tests passed and failed, and with each one that was skipped.
fn run_tests(command: &mut Command) -> Result<()> {
    let (skip_list, mut tally) = (tempfile::NamedTempFile::new()?, Tally::default());
    let outcome = step(&name_of(command), || {
        command.current_dir(hawser_stock::root()).env(SKIP_LIST_VARIABLE, skip_list.path());
        let mut runner = command.stdout(Stdio::piped()).spawn()?;
        for line in BufReader::new(runner.stdout.take().expect("it is piped")).split(b'\n') {
            let line = String::from_utf8_lossy(&line?).into_owned();
            println!("{}", tally.correct(&line, &fs::read_to_string(&skip_list)?));
        }
        let status = runner.wait()?;
        ensure!(status.success(), "{status}");
        Ok(())
    });
    eprintln!("==> {tally}");
    outcome
}

fn name_of(command: &Command) -> String {
    let program = Path::new(command.get_program()).file_name().unwrap_or_default();
    let words: Vec<_> = [program].into_iter().chain(command.get_args()).collect();
    words.join(" ".as_ref()).display().to_string()
}

fn step(name: &str, work: impl FnOnce() -> Result<()>) -> Result<()> {
    eprintln!("==> {name}");
    let started = Instant::now();
    work().with_context(|| format!("`{name}` failed"))?;
    eprintln!("==> {name}: passed in {:.1?}", started.elapsed());
    Ok(())
}
