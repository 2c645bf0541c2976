//! `hawser fault`: injects faults into a running node's disks.

use anyhow::Result;
use hawser_node::api::{self, Injection};
use hawser_storage::fs::Fault;

use crate::remote::Login;
use crate::remote::http::Client;

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's HTTP address
    #[arg(long, value_name = "HOST:PORT")]
    http: String,
    /// Which of its disks, counting from 0 [default: all]
    #[arg(long, global = true)]
    disk: Option<usize>,
    #[command(subcommand)]
    kind: Kind,
    #[command(flatten)]
    login: Login,
}

/// A fault lasts until the next one is injected, except where its description says otherwise.
#[derive(clap::Subcommand)]
enum Kind {
    /// End the current fault
    Heal,
    /// Fail every operation
    Eio,
    /// Accept writes, but fail fsyncs
    FailFsync,
    /// Stop the next write halfway, then fail everything
    TornWrite,
    /// Drop what was never fsynced, and fail fsyncs
    LoseUnsynced,
    /// Make every operation hang
    Hang,
    /// Delay every read, write and fsync
    Slow {
        /// The delay of each operation, in milliseconds
        #[arg(long)]
        delay_ms: u64,
    },
    /// Let no file grow, as if the disk were full
    Full,
    /// Let no file be opened, as if the process were out of file descriptors
    Shortage,
    /// Fail fsyncs as if the kernel were out of memory
    OutOfMemory,
    /// Flip bits in stored files, once
    FlipBits {
        /// Only in files whose names contain this
        #[arg(long, default_value = "")]
        pattern: String,
        /// How many bits to flip
        #[arg(long, default_value_t = 1)]
        count: u32,
        /// The seed from which the bits are chosen
        #[arg(long, default_value_t = 0)]
        seed: u64,
    },
    /// Drop what was never fsynced on all of the node's disks, and kill the node
    PowerCut,
}

pub fn run(Arguments { http, disk, kind, login }: Arguments) -> Result<()> {
    let node = Client::logging_in(&http, &login)?;
    let fault = match kind {
        Kind::Heal => Fault::Heal,
        Kind::Eio => Fault::Eio,
        Kind::FailFsync => Fault::FailFsync,
        Kind::TornWrite => Fault::TornWrite,
        Kind::LoseUnsynced => Fault::LoseUnsynced,
        Kind::Hang => Fault::Hang,
        Kind::Slow { delay_ms } => Fault::Slow { delay_ms },
        Kind::Full => Fault::Full,
        Kind::Shortage => Fault::Shortage,
        Kind::OutOfMemory => Fault::OutOfMemory,
        Kind::FlipBits { pattern, count, seed } => Fault::FlipBits { pattern, count, seed },
        Kind::PowerCut => return node.post(api::POWER_CUT, &()),
    };
    node.post(api::FAULT, &Injection { disk, fault })
}
