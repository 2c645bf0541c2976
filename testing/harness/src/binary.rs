//! Finds the `hawser` binary, building it so that it is never older than the source.

use std::env;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::OnceLock;

use anyhow::{Context, Result, anyhow, ensure};
use hawser_stock::cargo;

pub(crate) const OWN_PROFILE: &str = if cfg!(debug_assertions) { "dev" } else { "release" };

/// The binary named by `HAWSER_BIN`, or else one built in the caller's own profile.
pub fn binary() -> Result<PathBuf> {
    static BUILT: OnceLock<Result<PathBuf, String>> = OnceLock::new();
    if let Some(path) = ["HAWSER_BIN", "CARGO_BIN_EXE_hawser"].iter().find_map(env::var_os) {
        return Ok(std::path::absolute(path)?);
    }
    let built =
        BUILT.get_or_init(|| build(OWN_PROFILE, |_| {}).map_err(|error| format!("{error:#}")));
    built.clone().map_err(|reason| anyhow!("{reason}; HAWSER_BIN can name a binary instead"))
}

pub(crate) fn build(profile: &str, adjust: impl FnOnce(&mut Command)) -> Result<PathBuf> {
    let mut cargo =
        cargo("build --quiet --package=hawser --message-format=json-render-diagnostics");
    adjust(cargo.args(["--profile", profile]));
    let output = cargo.stderr(Stdio::inherit()).output().context("cannot run cargo")?;
    ensure!(output.status.success(), "hawser does not build");
    String::from_utf8_lossy(&output.stdout)
        .lines()
        .filter_map(|line| serde_json::from_str::<serde_json::Value>(line).ok())
        .find_map(|message| message["executable"].as_str().map(PathBuf::from))
        .context("cargo named no executable")
}
