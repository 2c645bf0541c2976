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
    /// The topics, largest first. A long list keeps those in trouble, and then the largest.
    pub topics: Vec<TopicSummary>,
    /// The event log, oldest first.
    pub event_log: Vec<ClusterEvent>,
    /// How many times a partition's leader has changed, for any reason, since this controller
    /// became active.
    pub leader_changes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TopicSummary {
    pub id: TopicId,
    pub name: String,
    pub partitions: u32,
    pub replicas: u32,
    pub under_replicated: u32,
    /// These two are among the under-replicated.
    pub offline: u32,
    pub under_min_isr: u32,
    /// How many of its partitions are being moved or rebuilt.
    pub moving: u32,
    pub compacted: bool,
    /// The topic's size, counting one replica of each partition. This and the rate below are only
    /// as exact as replica placement needs them to be.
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

/// One entry of the event log. It describes one incident, however many partitions that affected.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterEvent {
    pub at: Timestamp,
    pub severity: Severity,
    /// What happened.
    pub title: String,
    /// Why, and what came of it. It may be empty.
    pub detail: String,
    /// The brokers that the event is about.
    pub brokers: Vec<NodeId>,
    /// The event is that those brokers went down.
    pub is_departure: bool,
}

/// The variants are ordered from most to least severe.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Severity {
    Failure,
    Warning,
    Recovery,
    #[default]
    Routine,
}

hawser_format::schema! {
    struct Overview {
        0 status: Status, 1 peers: Vec<(NodeId, Address)>, 2 topics: Vec<TopicSummary>,
        3 event_log: Vec<ClusterEvent>, 4 leader_changes: u64,
    }
    struct TopicSummary {
        0 id: TopicId, 1 name: String, 2 partitions: u32, 3 replicas: u32, 4 under_replicated: u32,
        5 compacted: bool, 6 bytes: u64, 7 bytes_per_second: u64,
        8 offline: u32 [since 5, ignorable], 9 under_min_isr: u32 [since 5, ignorable],
        10 moving: u32 [since 6, ignorable],
    }
    struct PartitionView { 0 index: u32, 1 bytes: u64, 2 replicas: Vec<ReplicaView> }
    struct ReplicaView { 0 place: Place, 1 state: ReplicaState, 2 leads: bool }
    struct ClusterEvent {
        0 at: Timestamp, 1 severity: Severity, 2 title: String, 3 detail: String,
        4 brokers: Vec<NodeId>, 5 is_departure: bool,
    }
    enum Severity { 0 Failure, 1 Warning, 2 Recovery, 3 Routine }
}
