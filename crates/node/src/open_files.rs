//! How the process's limit on open files is shared out.
//!
//! # Invariant
//!
//! Connections from outside cannot take the descriptors that disks and peer links need: together
//! they get at most five eighths of a small limit. The limit is read each time, since `prlimit`
//! can change it while the node runs.

use rustix::process::{Resource, getrlimit};

/// What Kafka clients may not take: for the other two ports, for links, and for each disk.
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

/// For HTTP's connections, and as many again for peers that have not proved themselves yet.
pub fn for_side_port() -> usize {
    (limit() / 16).clamp(1, MOST_PER_SIDE_PORT) as usize
}
