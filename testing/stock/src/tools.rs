//! The test runner, and the checkers of Python and JavaScript.
//!
//! `testing/clients/nextest` and `testing/clients/tools` pin their versions.

use std::path::PathBuf;
use std::process::Command;

use anyhow::Result;

use crate::{conda_program, npm_packages, python_packages, sources};

const NAME: &str = "tools";

pub fn nextest() -> Result<PathBuf> {
    conda_program("nextest", "cargo-nextest")
}

pub fn ruff() -> Result<Command> {
    Ok(Command::new(python_packages(NAME)?.join("bin/ruff")))
}

pub fn mypy() -> Result<Command> {
    let mut python = Command::new("python3");
    python.env("PYTHONPATH", python_packages(NAME)?).args(["-m", "mypy"]);
    Ok(python)
}

/// A `node_modules` with oxlint, TypeScript and the types of Node.js.
pub fn node_modules() -> Result<PathBuf> {
    Ok(npm_packages("tools-node", &[sources(NAME).join("package.json")])?.join("node_modules"))
}
