//! Reports a test that this machine cannot run.
//!
//! # Invariant
//!
//! A test that did not run never passes in silence. Rust's test runner cannot skip a test once it
//! has begun, and would count it as passed. So the test says so itself, where the runner does not
//! capture it and where `cargo xtask test` counts it. In CI it fails.

use std::io::Write;
use std::{env, fs, io, thread};

use anyhow::{Context, Result, ensure};

/// Names the file that gets a line for each skipped test: its name, a tab, and the reason.
pub const SKIP_LIST_VARIABLE: &str = "HAWSER_SKIP_LIST";

/// Call it on the test's own thread, which bears the test's name, and return what it returns.
pub fn skip(reason: &str) -> Result<()> {
    let is_ci = env::var_os("CI").is_some_and(|value| !value.is_empty());
    ensure!(!is_ci, "no test may be skipped when CI is set, and this one would be: {reason}");
    let test = thread::current().name().context("this is not the thread of a test")?.to_owned();
    match env::var_os(SKIP_LIST_VARIABLE) {
        Some(path) => {
            let mut list = fs::File::options().create(true).append(true).open(path)?;
            Ok(list.write_all(format!("{test}\t{reason}\n").as_bytes())?)
        }
        None => Ok(io::stderr().write_all(format!("SKIPPED {test}: {reason}\n").as_bytes())?),
    }
}
