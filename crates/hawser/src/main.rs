//! The `hawser` command.

mod cluster;
mod disk;
mod fault;
mod http;
mod node;

use std::io::Write;
use std::process::ExitCode;

use clap::{CommandFactory, Parser};

/// A message broker that speaks Kafka's protocol and keeps what it acknowledges.
#[derive(Parser)]
#[command(name = "hawser", version)]
enum Command {
    /// Run one node in the foreground
    Node(node::Arguments),
    /// Start or stop a cluster on this machine
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Open a disk on a running broker
    #[command(subcommand)]
    Disk(disk::Command),
    /// Make a node's disks misbehave (needs testing.fault_injection = true)
    Fault(fault::Arguments),
    /// Print a script that completes this command in a shell
    Completions { shell: clap_complete::Shell },
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Node(arguments) => node::run(&arguments),
        Command::Cluster(command) => cluster::run(command),
        Command::Disk(command) => disk::run(command),
        Command::Fault(arguments) => fault::run(arguments),
        Command::Completions { shell } => print_completions(shell),
    };
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn print_completions(shell: clap_complete::Shell) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Command::command(), "hawser", &mut script);
    Ok(std::io::stdout().write_all(&script)?)
}
