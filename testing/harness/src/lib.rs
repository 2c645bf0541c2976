//! Starts a cluster of real processes for a test or a benchmark, and breaks it on request.
//!
//! It knows only what any outsider knows: `hawser cluster up`, `cluster.json`, signals and HTTP.
//!
//! ```no_run
//! # fn main() -> anyhow::Result<()> {
//! let mut cluster = hawser_harness::Cluster::builder().brokers(3).disks(2).start()?;
//! println!("clients connect to {}", cluster.bootstrap());
//! cluster.kill(2)?;
//! cluster.wipe_disk(2, 0)?;
//! cluster.restart(2)?;
//! # Ok(()) }
//! ```
//!
//! `HAWSER_BIN` names a binary to use instead of building one. `HAWSER_KEEP=1` keeps every
//! cluster's folder.

mod authority;
mod binary;
mod clocks;
mod cluster;
mod http;
mod kafka;
mod metrics;
mod next_release;
mod node;
mod object_store;
mod ports;
mod process;
mod sandbox;
mod skip;
mod sweeper;
mod volumes;
mod wait;

pub use authority::Authority;
pub use binary::binary;
pub use clocks::Clocks;
pub use cluster::{Builder, Cluster};
pub use hawser_stock::run;
pub use kafka::{Kafka, KafkaShape};
pub use metrics::Metrics;
pub use next_release::{
    NEXT_RELEASE_VARIABLE, NextRelease, build_next_release, check_next_release_patch, next_release,
};
pub use node::{Node, last_lines};
pub use object_store::{ObjectStore, StoreFault};
pub use ports::Ports;
pub use sandbox::{Refused, Sandbox};
pub use skip::{SKIP_LIST_VARIABLE, skip};
pub use sweeper::{LOGS_VARIABLE, logs_of};
pub use volumes::{FileSystem, Mishap, Volumes};
pub use wait::{PATIENCE, retry_for, wait_for, wait_until};
