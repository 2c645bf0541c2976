//! `hawser node`: runs one node.

use std::path::PathBuf;

use anyhow::{Context, Result};
use hawser_node::config::{Config, Override, Source};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    settings: Settings,
    /// Check the configuration and the files, addresses and disks that it names, and exit
    #[arg(long)]
    check: bool,
}

#[derive(clap::Args)]
pub struct Settings {
    /// The node's TOML file; see docs/configuration.md
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Override one setting of the file
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<Override>,
}

impl Settings {
    pub fn read(&self) -> Result<Config> {
        let path = std::path::absolute(&self.config)?;
        let mut source = Source::read(&path)?;
        source.apply(&self.set);
        Ok(source.to_config(path.parent().context("the configuration is not a file")?)?)
    }
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let mut config = arguments.settings.read()?;
    // Under systemd the node may write only to its state directory.
    let file = std::path::absolute(&arguments.settings.config)?;
    let name = format!("node-{}.mounts", config.id);
    config.mounts_file = Some(match std::env::var_os("STATE_DIRECTORY") {
        Some(folder) => PathBuf::from(folder).join(name),
        None => file.with_file_name(name),
    });
    if arguments.check {
        return hawser_node::check(&config);
    }
    let thread = std::thread::Builder::new().name("memory".to_owned());
    thread
        .spawn(crate::memory::give_back)
        .context("cannot start a thread; raise the limit on processes")?;
    hawser_node::run(&config)
}
