//! Ids of nodes, disks, topics, partitions and replicas.
//!
//! # Invariant
//!
//! Only a [`NodeId`] is ever reused. A re-created topic, an emptied disk and a re-added replica
//! each get a new id, so a late message about the old one cannot touch the new one.

use std::fmt;

use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::{counted, number, signed_on_the_wire};

number! {
    /// A broker or controller, as numbered by the operator.
    NodeId(u32), "{}"
}
signed_on_the_wire!(NodeId, i32);

number! {
    /// Identifies a disk. It is drawn at random when an empty disk is labelled.
    DiskId(#[serde(with = "hexadecimal")] u64), "{:016x}"
}

number! {
    /// Identifies a topic. Ids are assigned in ascending order, and never reused.
    TopicId(u32), "{}"
}

number! {
    /// Identifies one replica of one partition on one disk. Ids are assigned in ascending order, so
    /// a replica that is removed and placed again has a new id.
    ReplicaId(u64), "{}"
}

counted!(TopicId, ReplicaId);

number! {
    /// Identifies one metadata log, and is drawn at random when the log begins. Controllers that
    /// lost all their data and began a new log have another id, and brokers ignore them.
    MetadataLogId(u64), "{:016x}"
}

number! {
    /// A random number that distinguishes one start of a process (`boot`), or one disk session,
    /// from all others. A *disk session* lasts from when a broker opens a disk until it closes it.
    Nonce(u64), "{:016x}"
}

/// Writes a 64-bit id to JSON as a hexadecimal string, as the logs show it. Most JSON readers would
/// round so large a number.
mod hexadecimal {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(id: &u64, to: S) -> Result<S::Ok, S::Error> {
        match to.is_human_readable() {
            true => to.collect_str(&format_args!("{id:016x}")),
            false => to.serialize_u64(*id),
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<u64, D::Error> {
        match from.is_human_readable() {
            true => u64::from_str_radix(&String::deserialize(from)?, 16).map_err(D::Error::custom),
            false => u64::deserialize(from),
        }
    }
}

impl TopicId {
    /// The id that Kafka clients see.
    pub fn to_uuid(self, metadata_log_id: MetadataLogId) -> Uuid {
        Uuid::from_u64_pair(metadata_log_id.0, u64::from(self.0))
    }

    /// `None` if this cluster never issued an id of that form.
    pub fn from_uuid(uuid: Uuid, metadata_log_id: MetadataLogId) -> Option<Self> {
        let (high, low) = uuid.as_u64_pair();
        u32::try_from(low).ok().filter(|_| high == metadata_log_id.0).map(Self)
    }
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct PartitionId {
    pub topic: TopicId,
    pub index: u32,
}

impl fmt::Display for PartitionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.topic, self.index)
    }
}
