//! `hawser disk`: opens a disk on a running broker, or reads a disk of a stopped broker.

mod dump;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use hawser_node::api::{self, DiskToOpen};
use hawser_protocol::kafka::messages::BrokerId;
use serde_json::json;

use crate::remote::{Brokers, Target};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Add a disk to a running broker, or bring back one that failed and was repaired or replaced
    Open(Box<Open>),
    /// Show what a stopped broker's disk holds: its replicas, their batches, or their records
    Dump(dump::Arguments),
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("whose").required(true).args(["broker", "http"]))]
pub struct Open {
    #[command(flatten)]
    target: Target,
    /// The broker's id
    #[arg(long)]
    broker: Option<i32>,
    /// The broker's HTTP address, instead of its id, for a broker that serves no clients
    #[arg(long, value_name = "HOST:PORT")]
    http: Option<String>,
    /// The disk's folder on the broker's machine
    path: PathBuf,
}

pub fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Open(arguments) => open(*arguments).map(|()| ExitCode::SUCCESS),
        Command::Dump(arguments) => dump::run(&arguments),
    }
}

fn open(Open { target, broker, http, path }: Open) -> Result<()> {
    ensure!(path.is_absolute(), "give the folder's absolute path, as the broker sees it");
    let disk = DiskToOpen { path: path.clone() };
    let outcome: Result<()> = match broker {
        Some(id) => target.post(&Brokers::of(&target)?.http_port(BrokerId(id))?, api::DISKS, &disk),
        None => target.http(&http.expect("one of the two is required"))?.post(api::DISKS, &disk),
    };
    outcome.with_context(|| {
        format!(
            "cannot open {}, which must be mounted and belong to the broker's user",
            path.display()
        )
    })?;
    target.print(&json!({ "opened": path }), |_| {
        let advice = "If it is not in the broker's `disks` setting, add it before the next start.";
        format!("Opened {}.\n{advice}", path.display())
    });
    Ok(())
}
