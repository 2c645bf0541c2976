//! Clusters that each release wrote are started, after a migration if need be, and a stock client finds
//! them as it left them.

use std::process::Command;

use anyhow::Result;
use hawser_harness::{Ports, binary, run};

fn check(fixture: &str) -> Result<()> {
    let (ports, mut python) = (Ports::reserve(24)?, Command::new("python3"));
    python.env("PYTHONPATH", hawser_stock::python_path()?);
    python.arg(hawser_stock::root().join("crates/migrate/tests/fixtures/fixture.py"));
    run(python.args(["check", fixture, &ports.base().to_string()]).arg(binary()?)).map(drop)
}

#[test]
fn a_stopped_cluster_of_either_earlier_release_is_migrated_whole() -> Result<()> {
    ["ab53891-stopped", "5c5b1b09-stopped"].into_iter().try_for_each(check)
}

#[test]
fn a_killed_cluster_of_either_earlier_release_is_migrated_whole() -> Result<()> {
    ["ab53891-killed", "upgraded-killed"].into_iter().try_for_each(check)
}

#[test]
fn a_killed_cluster_of_level_4_opens_whole() -> Result<()> {
    check("level-4-killed")
}

#[test]
fn a_killed_cluster_of_level_5_opens_whole() -> Result<()> {
    check("level-5-killed")
}
