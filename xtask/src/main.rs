//! The project's own chores. Run them with `cargo xtask`.

mod tidy;

use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use clap::Parser;

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Chore {
    /// Everything that must pass before a merge. Installs what it needs.
    Test,
    /// The lints, and the tests that need no cluster and nothing installed.
    Quick,
    /// Formatting, clippy, and the repository's own conventions.
    Lint,
    /// Installs Apache Kafka and the stock clients, under target/clients.
    Install,
}

/// The packages whose tests start real clusters. They run last, on the release build.
const CLUSTER_PACKAGES: &[&str] = &["hawser", "hawser-clients"];

fn main() -> Result<()> {
    let started = Instant::now();
    match Chore::parse() {
        Chore::Lint => lint()?,
        Chore::Install => install()?,
        Chore::Quick => {
            lint()?;
            unit_tests()?;
        }
        Chore::Test => {
            install()?;
            lint()?;
            unit_tests()?;
            cluster_tests()?;
        }
    }
    eprintln!("==> all done in {:.0?}", started.elapsed());
    Ok(())
}

fn install() -> Result<()> {
    step("install the stock clients", hawser_stock::install)
}

fn lint() -> Result<()> {
    cargo("fmt --all --check")?;
    step("tidy", tidy::check)?;
    cargo("clippy --locked --workspace --all-targets -- -D warnings")
}

fn unit_tests() -> Result<()> {
    cargo(&format!("test --workspace --exclude {}", CLUSTER_PACKAGES.join(" --exclude ")))
}

fn cluster_tests() -> Result<()> {
    cargo(&format!("test --release --package {}", CLUSTER_PACKAGES.join(" --package ")))
}

fn cargo(arguments: &str) -> Result<()> {
    let name = format!("cargo {arguments}");
    step(&name, || {
        let mut cargo = Command::new(std::env::var_os("CARGO").unwrap_or_else(|| "cargo".into()));
        // Build scripts watch these, so passing on our own would rebuild their crates each time.
        for (variable, _) in std::env::vars() {
            if variable.starts_with("CARGO_PKG_") || variable.starts_with("CARGO_MANIFEST_") {
                cargo.env_remove(variable);
            }
        }
        let status = cargo.current_dir(hawser_stock::root()).args(arguments.split(' ')).status()?;
        ensure!(status.success(), "{status}");
        Ok(())
    })
}

fn step(name: &str, work: impl FnOnce() -> Result<()>) -> Result<()> {
    eprintln!("==> {name}");
    let started = Instant::now();
    work().with_context(|| format!("`{name}` failed"))?;
    eprintln!("==> {name}: passed in {:.1?}", started.elapsed());
    Ok(())
}
