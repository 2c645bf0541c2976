//! The entries of the metadata log.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{
    AccessChange, Acl, Broker, ClusterSecret, Controller, Intent, LogStart, Mirror, Origin,
    Partition, Quota, Throttle, Tiered, TopicFolder,
};
use crate::{FeatureLevel, MetadataLogId, NodeId, PartitionId, TopicId, TopicSettings};

/// A committed entry's Raft term and index in the metadata log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub term: u64,
    pub index: u64,
}

/// A broker's evidence that the metadata log was committed at least up to `position`. A controller
/// that may have lost data uses it to find out whether its own log is complete.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    pub metadata_log_id: MetadataLogId,
    pub position: Position,
    /// The last *structural* change at or before `position`: one that was more than a failover. Any
    /// later change only moved leaders, lowered the states of replicas, advanced log
    /// start offsets or uploads, or updated brokers that were already registered, and their disks.
    pub last_structural: Position,
}

/// One entry of the log. Its records take effect together, however many there are.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    pub position: Position,
    pub records: Vec<Record>,
}

/// A controller's decision, stated as its outcome, so that replaying it involves no decision logic.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "most records are of the large kind")]
pub enum Record {
    /// The first record of a log.
    Genesis(MetadataLogId),
    /// Replaces the list of controllers.
    Controllers(Vec<Controller>),
    Broker(Box<Broker>),
    RemoveBroker(NodeId),
    /// Half of the earlier brokers have stored the registrations of all the newcomers.
    NewcomersCounted,
    /// Creates a topic without partitions, or replaces its settings.
    Topic {
        id: TopicId,
        name: String,
        settings: Box<TopicSettings>,
    },
    RemoveTopic(TopicId),
    /// Gives a topic a name that marks it as [set aside](super::Topic::is_set_aside). Its old name is freed as by a
    /// deletion.
    SetAside {
        id: TopicId,
        name: String,
    },
    Throttle(Throttle),
    Quota(Box<Quota>),
    /// Replaces a partition's state, or adds the next partition to its topic.
    Partition(PartitionId, Partition),
    /// Advances the log start offset. The partition epoch stays as it is, so that a pending
    /// proposal to change the ISR remains valid.
    LogStart(PartitionId, LogStart),
    Access(Box<AccessChange>),
    /// Raises the cluster's feature level. This record is itself written at the new level.
    FeatureLevel(FeatureLevel),
    Secret(ClusterSecret),
    /// Producer ids of the ranges that are given out from now on have the present kind of fingerprint.
    NewFingerprints,
    /// The defaults of topics with which the cluster is founded, under Kafka's names.
    TopicDefaults(BTreeMap<String, String>),
    /// Replaces the dynamic settings of a group, or else of the cluster. Each topic that they change
    /// has a record of its own.
    Configs {
        group: Option<String>,
        values: BTreeMap<String, String>,
    },
    /// Creates a mirror, or replaces the one of that name.
    Mirror(Box<Mirror>),
    RemoveMirror(String),
    /// Replaces the [denials that deleted mirrors have left](super::Cluster::denials_left_by) of that source.
    LeftDenials {
        source_cluster: String,
        denials: BTreeSet<Acl>,
    },
    Origin(TopicId, Box<Origin>),
    /// Replaces a partition's pointer into the object store. The partition epoch stays as it is.
    Tiered(PartitionId, Box<Tiered>),
    /// A dropped folder of the object store has been emptied.
    FolderPurged(TopicFolder),
    /// Puts an intent in force with this value, or ends it.
    Intent(Intent, Option<u32>),
}
