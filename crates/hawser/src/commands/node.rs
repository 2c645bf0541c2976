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
    let config = arguments.settings.read()?;
    if arguments.check {
        return hawser_node::check(&config);
    }
    let thread = std::thread::Builder::new().name("memory".to_owned());
    thread
        .spawn(crate::memory::give_back)
        .context("cannot start a thread; raise the limit on processes")?;
    hawser_node::run(&config)
}
