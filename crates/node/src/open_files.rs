//! How the process's limit on open files is shared out.
//!
//! # Invariant
//!
//! Connections from outside cannot take the descriptors that disks and peer links need: together
//! they get at most five eighths of a small limit. The limit is read each time, since `prlimit`
//! can change it while the node runs.

use rustix::process::{Resource, getrlimit};

/// File descriptors that Kafka clients may not take. They are kept for the HTTP and peer ports and
/// for links to other nodes, with [`RESERVED_PER_DISK`] more for each disk.
const RESERVED: u64 = 1536;
const RESERVED_PER_DISK: u64 = 256;
const MOST_PER_SIDE_PORT: u64 = 256;

pub fn limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

pub fn for_kafka_clients(disks: usize) -> u64 {
    let limit = limit();
    limit - (RESERVED + RESERVED_PER_DISK * disks as u64).min(limit / 2)
}

/// The limit on HTTP connections, and separately on peer connections that have not finished their
/// handshake.
pub fn for_side_port() -> usize {
    (limit() / 16).clamp(1, MOST_PER_SIDE_PORT) as usize
}
