//! One broker's traffic, second by second.

use hawser_model::{DiskId, Timestamp};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug)]
pub struct BrokerStats {
    /// The time by the broker's own clock, so that the node that asked can correct for clock skew.
    pub now: Timestamp,
    /// One entry for each second, oldest first.
    pub seconds: Vec<SecondStats>,
    pub connections: u64,
    pub disks: Vec<DiskStats>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SecondStats {
    /// When this second ended, in seconds since 1970.
    pub end: i64,
    pub records_in: u64,
    pub bytes_in: u64,
    pub bytes_out: u64,
    /// How many batches fell in each bucket of the histogram of commit waits.
    pub commit_waits: Vec<u32>,
    /// For each stage of a write, how many were timed and their microseconds in all.
    pub stages: Vec<(u64, u64)>,
    /// For how long the broker's thread was stalled, in microseconds.
    pub stall_micros: u64,
}

/// One disk's statistics for the last second.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DiskStats {
    pub disk: DiskId,
    /// The mean wait for an fsync, or the age of one that has not finished if that is longer, in
    /// microseconds.
    pub fsync_micros: u64,
}

hawser_format::schema! {
    struct BrokerStats {
        0 now: Timestamp, 1 seconds: Vec<SecondStats>, 2 connections: u64, 3 disks: Vec<DiskStats>,
    }
    struct SecondStats {
        0 end: i64, 1 records_in: u64, 2 bytes_in: u64, 3 bytes_out: u64, 4 commit_waits: Vec<u32>,
        5 stages: Vec<(u64, u64)> [since 6, ignorable], 6 stall_micros: u64 [since 6, ignorable],
    }
    struct DiskStats { 0 disk: DiskId, 1 fsync_micros: u64 }
}
