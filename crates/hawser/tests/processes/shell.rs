//! Runs `hawser` against a cluster, as an operator would.

use std::io::{Seek, Write};
use std::process::Command;

use anyhow::Result;
use hawser_harness::{Cluster, PATIENCE, retry_for, run};
use serde_json::Value;

use crate::hawser;

/// `words` are split at spaces.
pub fn command(cluster: &Cluster, words: &str) -> Command {
    let mut command = hawser();
    command.args(words.split(' ')).env("HAWSER_BOOTSTRAP", cluster.bootstrap());
    command
}

pub fn say(cluster: &Cluster, words: &str) -> Result<String> {
    run(&mut command(cluster, words))
}

/// Shows the plan of an unclean election, and accepts it. `what` begins with the topic and the partition.
pub fn elect_unclean(say: impl Fn(&str) -> Result<String>, what: &str) -> Result<String> {
    let elect = |step| say(&format!("elect-unclean {what} {step}"));
    retry_for(PATIENCE, || elect("--plan").and_then(|_| elect("--accept-loss")))
}

pub fn ask(cluster: &Cluster, words: &str) -> Result<Value> {
    Ok(serde_json::from_str(&run(command(cluster, words).arg("--json"))?)?)
}

pub fn feed(command: &mut Command, input: impl AsRef<[u8]>) -> Result<String> {
    let mut file = tempfile::tempfile()?;
    file.write_all(input.as_ref())?;
    file.rewind()?;
    run(command.stdin(file))
}

pub fn numbers(range: std::ops::Range<u32>) -> String {
    range.map(|number| format!("{number}\n")).collect()
}
