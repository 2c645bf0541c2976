//! `hawser disk`: a running broker's disks.

use std::path::PathBuf;

use anyhow::{Context, Result};
use hawser_node::api::{self, DiskToOpen};

use crate::http::Client;
use crate::login::Login;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Add a disk to a running broker, or bring back one that failed and was mended or replaced
    Open {
        /// That broker's HTTP address
        #[arg(long, value_name = "HOST:PORT")]
        http: String,
        /// The disk's folder on the broker's machine
        path: PathBuf,
        /// Print JSON
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        login: Login,
    },
}

pub fn run(Command::Open { http, path, json, login }: Command) -> Result<()> {
    Client::logging_in(&http, &login)?
        .post::<()>(api::DISKS, &DiskToOpen { path: path.clone() })
        .with_context(|| format!("cannot open {}", path.display()))?;
    if json {
        println!("{}", serde_json::json!({ "opened": path }));
        return Ok(());
    }
    println!("Opened {}.", path.display());
    println!("If it is not in the broker's `disks` setting, add it before the next start.");
    Ok(())
}
