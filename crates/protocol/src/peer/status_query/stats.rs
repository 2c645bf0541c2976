//! One broker's traffic, second by second.

use hawser_model::{DiskId, Timestamp};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BrokerStats {
    /// By the broker's own clock, so that the asker can allow for the difference.
    pub now: Timestamp,
    /// The oldest first.
    pub seconds: Vec<SecondStats>,
    pub connections: u64,
    pub disks: Vec<DiskStats>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SecondStats {
    /// When it ended, in seconds since 1970.
    pub end: i64,
    pub records_in: u64,
    pub bytes_in: u64,
    pub bytes_out: u64,
    /// How many batches fell in each bucket of the histogram of commit waits.
    pub commit_waits: Vec<u32>,
}

/// In the last second.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DiskStats {
    pub disk: DiskId,
    /// The mean wait for a sync, or the age of one that has not ended, if that is longer.
    pub sync_micros: u64,
}
