//! The `hawser` command.

mod cluster;
mod fault;
mod http;
mod node;

use std::process::ExitCode;

use clap::Parser;

/// A message broker that speaks Kafka's protocol and keeps what it acknowledges.
#[derive(Parser)]
#[command(name = "hawser", version)]
enum Command {
    /// Run one node in the foreground
    Node(node::Arguments),
    /// Start or stop a cluster on this machine
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Make a node's disks misbehave (needs testing.fault_injection = true)
    Fault(fault::Arguments),
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Node(arguments) => node::run(&arguments),
        Command::Cluster(command) => cluster::run(command),
        Command::Fault(arguments) => fault::run(arguments),
    };
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
