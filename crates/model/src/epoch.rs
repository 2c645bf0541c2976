//! Epochs: counters that only rise, so that a message which carries an older value can be fenced.

use serde::{Deserialize, Serialize};

use crate::{Offset, counted, number, signed_on_the_wire};

number! {
    /// Rises whenever a partition gains, changes or loses its leader.
    LeaderEpoch(u32), "{}"
}
signed_on_the_wire!(LeaderEpoch, i32);

number! {
    /// Rises with every change to a partition's metadata, except to its log start offset. A
    /// leader's proposal to change the ISR names the partition epoch that it is based on, and is
    /// ignored once the epoch has risen.
    PartitionEpoch(u32), "{}"
}

number! {
    /// Identifies one run of one broker's process. The controller assigns the next number, starting
    /// from 1, at each registration anywhere in the cluster.
    BrokerEpoch(u32), "{}"
}

counted!(LeaderEpoch, PartitionEpoch, BrokerEpoch);

/// How far a replica's log reaches, ordered by epoch and then by end offset. In a set of replicas
/// of which at least one has every committed record, the replica with the greatest position has
/// them all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    /// The latest leader epoch that this replica has *adopted*: it has recorded on disk that its
    /// log contains the whole log of that epoch's leader as of the election. This may be later than
    /// the epoch of the last batch.
    pub epoch: LeaderEpoch,
    /// The log end offset.
    pub end: Offset,
}
