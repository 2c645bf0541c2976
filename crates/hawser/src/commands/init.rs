//! `hawser init`: the one-time command that founds a cluster.

use std::path::PathBuf;

use anyhow::{Context, Result};
use hawser_node::config::{Override, Source};

/// Where a node under the package's systemd unit notes its mounts.
const UNITS_STATE_DIRECTORY: &str = "/var/lib/hawser";

#[derive(clap::Args)]
pub struct Arguments {
    /// The TOML file of one controller on this machine, which may be running
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Override one setting of the file. Only `disks` and `roles` matter here
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<Override>,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let path = std::path::absolute(&arguments.config)?;
    let mut source = Source::read(&path)?;
    source.apply(&arguments.set);
    let folder = path.parent().context("the configuration is not a file")?;
    let disks = source.controllers_disks(folder)?;
    let state = std::env::var_os("STATE_DIRECTORY").unwrap_or(UNITS_STATE_DIRECTORY.into());
    hawser_node::founding::ensure_mounted(&disks, &[folder.to_owned(), state.into()])?;
    hawser_node::founding::order(&disks)?;
    println!(
        "The cluster is founded as soon as all its controllers and a broker run. See `hawser status --wait 2m`."
    );
    Ok(())
}
