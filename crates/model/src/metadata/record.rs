//! The entries of the metadata log.

use serde::{Deserialize, Serialize};

use super::{AccessChange, Broker, LogStart, Partition, Quota, Throttle};
use crate::{MetadataLogId, NodeId, PartitionId, TopicId, TopicSettings};

/// A committed entry's place in the metadata log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub term: u64,
    pub index: u64,
}

/// A broker's testimony that the metadata log came at least this far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    pub metadata_log_id: MetadataLogId,
    pub position: Position,
    /// The last change up to there that was more than a failover. Any later one only moved leaders,
    /// distrusted replicas, began moves, advanced log start offsets, or followed the fortunes of
    /// known brokers and their disks.
    pub last_structural: Position,
}

/// One entry of the log. Its records take effect together, however many there are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    pub position: Position,
    pub records: Vec<Record>,
}

/// A decision, stated as its outcome, so that replaying it takes no judgement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// The first record of a log.
    Genesis(MetadataLogId),
    Broker(Box<Broker>),
    RemoveBroker(NodeId),
    /// Creates a topic without partitions, or replaces its settings.
    Topic {
        id: TopicId,
        name: String,
        settings: Box<TopicSettings>,
    },
    RemoveTopic(TopicId),
    Throttle(Throttle),
    Quota(Box<Quota>),
    /// Replaces a partition, or adds its topic's next one.
    Partition(PartitionId, Partition),
    /// Leaves the partition's version as it is, so that it voids no proposal to change the ISR.
    LogStart(PartitionId, LogStart),
    Access(Box<AccessChange>),
}
