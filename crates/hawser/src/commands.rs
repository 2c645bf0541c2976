//! The subcommands, a module to each. They reach a cluster through `remote`, and print with `show`.

mod acl;
mod claim_store;
mod cluster;
mod config;
mod consume;
mod controller;
mod demo;
mod dev;
mod disk;
mod fault;
mod features;
mod group;
mod init;
mod may_stop;
mod migrate;
mod mirror;
mod node;
mod operate;
mod pair;
mod produce;
mod quota;
mod resume;
mod status;
mod top;
mod topic;
mod transaction;
mod user;
mod verify;

use std::process::ExitCode;

use clap::{CommandFactory, Parser};

/// A message broker that speaks Kafka's protocol and keeps what it acknowledges.
#[derive(Parser)]
#[command(name = "hawser", version)]
pub enum Command {
    /// Run a local cluster that loses a disk and a broker under load, and keeps every record
    Demo(demo::Arguments),
    /// Run a cluster of one process for development, with no configuration
    Dev(dev::Arguments),
    /// Run one node in the foreground
    Node(node::Arguments),
    /// Found a new cluster. Run it once, on one controller's machine, and never from a script that runs at each start
    Init(init::Arguments),
    /// Start or stop a cluster on this machine
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Show brokers, disks, under-replicated partitions and moves
    Status(status::Arguments),
    /// Say whether a node may be stopped now, without stopping writes or leaving a single copy
    MayStop(may_stop::Arguments),
    /// Show which topics, users and clients cause the load
    Top(top::Arguments),
    /// Create, list, describe, change or delete topics
    Topic(topic::Arguments),
    /// Write each line of standard input to a topic, exactly once
    Produce(produce::Arguments),
    /// Print a topic's records
    Consume(consume::Arguments),
    /// Show consumer groups and their lag, or move their offsets
    Group(group::Arguments),
    /// List open transactions, or decide those that a loss has left in doubt
    Transaction(transaction::Arguments),
    /// Copy topics from Kafka or from another Hawser, at the same offsets
    Mirror(mirror::Arguments),
    /// Bring a topic back from the object store, at its offsets
    Restore(mirror::restore::Arguments),
    /// Say that no copy of this cluster uses its object store, so that it deletes objects again
    ClaimStore(claim_store::Arguments),
    /// List, set or delete users and their passwords
    User(user::Arguments),
    /// List, add or remove ACLs
    Acl(acl::Arguments),
    /// List, set or remove client quotas
    Quota(quota::Arguments),
    /// List or change the settings of the running cluster: log level, topic defaults and limits
    Config(config::Arguments),
    /// List, add or remove controllers
    Controller(controller::Arguments),
    /// Show the cluster's feature level, or raise it after an upgrade
    Features(features::Arguments),
    /// Bring a stopped node's disks from an earlier release to the current format
    Migrate(migrate::Arguments),
    #[command(flatten)]
    Operate(operate::Command),
    /// Let offline partitions go on without the brokers or disks that they wait for
    Resume(resume::Arguments),
    /// Compare the committed contents of every replica
    Verify(verify::Arguments),
    /// Open a disk (a log directory) on a running broker, or dump a disk of a stopped broker
    #[command(subcommand)]
    Disk(disk::Command),
    /// Inject faults into a node's disks (needs testing.fault_injection = true)
    Fault(fault::Arguments),
    /// Print a shell completion script
    Completions { shell: clap_complete::Shell },
}

pub fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Demo(arguments) => demo::run(&arguments)?,
        Command::Dev(arguments) => dev::run(&arguments)?,
        Command::Node(arguments) => node::run(&arguments)?,
        Command::Init(arguments) => init::run(&arguments)?,
        Command::Cluster(command) => cluster::run(command)?,
        Command::Status(arguments) => return status::run(&arguments),
        Command::MayStop(arguments) => return may_stop::run(&arguments),
        Command::Top(arguments) => top::run(&arguments)?,
        Command::Topic(arguments) => topic::run(arguments)?,
        Command::Produce(arguments) => produce::run(&arguments)?,
        Command::Consume(arguments) => consume::run(&arguments)?,
        Command::Group(arguments) => group::run(&arguments)?,
        Command::Transaction(arguments) => transaction::run(arguments)?,
        Command::Mirror(arguments) => return mirror::run(arguments),
        Command::Restore(arguments) => mirror::restore::run(arguments)?,
        Command::ClaimStore(arguments) => claim_store::run(&arguments)?,
        Command::User(arguments) => user::run(arguments)?,
        Command::Acl(arguments) => acl::run(arguments)?,
        Command::Quota(arguments) => quota::run(arguments)?,
        Command::Config(arguments) => config::run(arguments)?,
        Command::Controller(arguments) => controller::run(arguments)?,
        Command::Features(arguments) => features::run(arguments)?,
        Command::Migrate(arguments) => migrate::run(&arguments)?,
        Command::Operate(command) => operate::run(command)?,
        Command::Resume(arguments) => resume::run(arguments)?,
        Command::Verify(arguments) => return verify::run(&arguments),
        Command::Disk(command) => return disk::run(command),
        Command::Fault(arguments) => fault::run(arguments)?,
        Command::Completions { shell } => print_completions(shell)?,
    }
    Ok(ExitCode::SUCCESS)
}

fn print_completions(shell: clap_complete::Shell) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Command::command(), "hawser", &mut script);
    Ok(crate::output::write_data(&script)?)
}
