//! Counters that fence: each only rises, and whoever holds an older value is refused.

use serde::{Deserialize, Serialize};

use crate::{Offset, counted, number, signed_on_the_wire};

number! {
    /// Rises whenever a partition gains, changes or loses its leader.
    LeaderEpoch(u32), "{}"
}
signed_on_the_wire!(LeaderEpoch, i32);

number! {
    /// Rises with every change to a partition's metadata. A leader's proposal names the version
    /// that it is based on, and is void once that has passed.
    PartitionEpoch(u32), "{}"
}

number! {
    /// One run of one broker's process. Counts the registrations of the whole cluster, from 1.
    BrokerEpoch(u32), "{}"
}

counted!(LeaderEpoch, PartitionEpoch, BrokerEpoch);

/// How far a replica has come. Among replicas of which at least one holds every committed record,
/// the greatest holds them all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    /// The latest epoch whose leader's log, as it was at election, this replica held in full.
    /// It may be later than the epoch of the last batch.
    pub epoch: LeaderEpoch,
    pub end: Offset,
}
