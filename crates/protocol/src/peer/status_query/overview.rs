//! The whole cluster, as the active controller sees it.

use hawser_model::metadata::{Address, ReplicaState};
use hawser_model::{NodeId, Timestamp, TopicId};
use serde::{Deserialize, Serialize};

use crate::peer::admin::{Place, Status};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Overview {
    pub status: Status,
    /// Where each broker that is not down listens for its peers.
    pub peers: Vec<(NodeId, Address)>,
    /// The largest first. A long list is cut short.
    pub topics: Vec<TopicSummary>,
    /// The oldest first.
    pub timeline: Vec<ClusterEvent>,
    /// Since this controller took over, for whatever reason.
    pub leader_changes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TopicSummary {
    pub id: TopicId,
    pub name: String,
    pub partitions: u32,
    pub replicas: u32,
    pub under_replicated: u32,
    pub compacted: bool,
    /// Of one replica of each partition. Both are kept only as exactly as placement needs them.
    pub bytes: u64,
    pub bytes_per_second: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartitionView {
    pub index: u32,
    pub bytes: u64,
    pub replicas: Vec<ReplicaView>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaView {
    pub place: Place,
    pub state: ReplicaState,
    pub leads: bool,
}

/// One event in the life of the cluster, however many partitions it touched.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterEvent {
    pub at: Timestamp,
    pub tone: Severity,
    /// What happened.
    pub title: String,
    /// Why, and what came of it. It may be empty.
    pub detail: String,
    /// Those that it is about.
    pub brokers: Vec<NodeId>,
    /// Those brokers went down.
    pub is_departure: bool,
}

/// The gravest first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Severity {
    Failure,
    Warning,
    Recovery,
    #[default]
    Routine,
}
