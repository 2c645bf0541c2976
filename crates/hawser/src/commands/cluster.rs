//! `hawser cluster`: a whole cluster on this machine, each node its own process.

mod down;
mod launch;
mod layout;
mod manifest;
mod processes;
mod up;

use anyhow::Result;

pub use self::launch::Launch;
pub use self::layout::{ClusterOptions, lay_out};

const DEFAULT_DIR: &str = "hawser-data";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a cluster, or restart the one that is already in the folder
    Up(up::Arguments),
    /// Stop a cluster, keeping its data
    Down(down::Arguments),
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Up(arguments) => up::run(&arguments),
        Command::Down(arguments) => down::run(&arguments),
    }
}
