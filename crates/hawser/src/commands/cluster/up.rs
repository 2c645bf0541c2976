//! `hawser cluster up`.
//!
//! # Invariant
//!
//! If it fails or is interrupted, it leaves no node running.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};

use super::launch::Launch;
use super::layout::{self, ClusterOptions};
use super::manifest::Manifest;
use super::{DEFAULT_DIR, processes};

#[derive(clap::Args)]
pub struct Arguments {
    /// Return once every broker serves clients, and leave the cluster running
    #[arg(long)]
    detach: bool,
    /// Where the cluster keeps its data, configuration and logs
    #[arg(long, default_value = DEFAULT_DIR)]
    dir: PathBuf,
    #[command(flatten)]
    options: ClusterOptions,
}

pub fn run(Arguments { detach, dir, options }: &Arguments) -> Result<()> {
    let dir = std::path::absolute(dir)?;
    let before = Manifest::read(&dir)?;
    if let Some(before) = &before {
        let advice = format!("hawser cluster down --dir {}", dir.display());
        ensure!(
            processes::find(before)?.is_empty(),
            "the cluster is running already; first run `{advice}`"
        );
    }
    let manifest = layout::lay_out(&dir, options, before.as_ref())?;
    let mut launch = Launch::new(manifest)?;
    if let Err(error) = launch.start(&dir) {
        launch.abandon();
        return Err(error);
    }
    announce(&launch.manifest, &dir);
    if *detach {
        println!("Stop it with `hawser cluster down --dir {}`.", dir.display());
        return Ok(());
    }
    println!("Stop it with Ctrl-C.");
    launch.watch()
}

fn announce(manifest: &Manifest, dir: &Path) {
    let (brokers, controllers) = (manifest.brokers().count(), manifest.controllers().count());
    let first: Vec<_> = manifest.bootstrap.split(',').take(3).collect();
    println!("Hawser is up, with {brokers} brokers and {controllers} controllers.");
    println!("  Kafka clients  {}", first.join(","));
    println!("  Console        http://{}/", manifest.nodes[0].http);
    println!("  Data and logs  {}", dir.display());
}
