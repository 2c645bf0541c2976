//! Reads the secrets whose files the settings name.
//!
//! # Invariant
//!
//! No error message repeats a setting's value, in case the secret itself was given in place of a
//! path.

use std::path::Path;

use anyhow::{Context, Result, anyhow};
use hawser_access::{NodeSecret, Secret};

use crate::config::Config;

/// A password, which is one line.
pub fn read(setting: &str, path: &Path) -> Result<Secret> {
    read_with(Secret::from_one_line, setting, path)
}

fn read_with(
    parse: fn(&[u8]) -> Result<Secret, &'static str>,
    setting: &str,
    path: &Path,
) -> Result<Secret> {
    let complaint = |what| format!("setting `{setting}`: {what}");
    let contents = std::fs::read(path).with_context(|| complaint("cannot read that file"))?;
    parse(&contents).map_err(|why| anyhow!(complaint(why)))
}

pub fn node_secret(config: &Config) -> Result<Option<NodeSecret>> {
    let Some(path) = &config.security.node_secret_file else { return Ok(None) };
    let (setting, least) = ("security.node_secret_file", NodeSecret::LEAST_BYTES);
    let secret = NodeSecret::new(&read_with(Secret::from_file_contents, setting, path)?);
    secret.map(Some).with_context(|| {
        format!("setting `{setting}`: give at least {least} random characters on each line")
    })
}
