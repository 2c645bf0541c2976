//! The cluster's health, as the active controller sees it.

use std::time::Duration;

use hawser_model::metadata::{BrokerState, Controller, DiskState};
use hawser_model::{DiskId, FeatureLevel, FeatureLevels, NodeId};
use serde::{Deserialize, Serialize};

use super::{MetadataWait, PlannedMove, Resume, TransactionStatus, UploadLag};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub active_controller: NodeId,
    pub controllers: Vec<Controller>,
    /// The controllers that the active one has not heard from lately.
    pub missing_controllers: Vec<NodeId>,
    /// The controllers whose disks are too full for the metadata to grow.
    #[serde(default)]
    pub full_controllers: Vec<NodeId>,
    /// Each first node's connections to the second are blocked, and go through a third.
    #[serde(default)]
    pub blocked_links: Vec<(NodeId, NodeId)>,
    /// The running brokers that can admit no token, since they have none of the issuer's keys.
    #[serde(default)]
    pub brokers_without_keys: Vec<NodeId>,
    /// Why share groups' dead letters wait. Each running broker gives at most one reason.
    #[serde(default)]
    pub dead_letter_obstacles: std::collections::BTreeSet<String>,
    /// The brokers that lead less than their shares, because they were overloaded or slow.
    #[serde(default)]
    pub limited_brokers: Vec<NodeId>,
    /// Each mirror that has [complaints](hawser_model::mirroring::complaints).
    #[serde(default)]
    pub troubled_mirrors: Vec<(String, Vec<String>)>,
    /// The controllers whose files give other topic defaults than the cluster has.
    #[serde(default)]
    pub other_topic_defaults: Vec<NodeId>,
    /// The brokers that are refused, or why the metadata cannot be changed.
    pub metadata_wait: Option<MetadataWait>,
    /// How the metadata differed from the histories that the last recovery gave up, as far as those were at hand.
    #[serde(default)]
    pub undone_by_recovery: Vec<String>,
    pub totals: Totals,
    pub brokers: Vec<BrokerStatus>,
    /// The partitions most at risk come first. A long list is cut short, but `totals` counts them
    /// all.
    pub under_replicated: Vec<UnderReplicatedPartition>,
    /// The brokers that no partition which is under-replicated, or has a broken link, needs for its writes, or for a second copy.
    #[serde(default)]
    pub spare_brokers: Vec<NodeId>,
    /// The moves in progress. A long list is cut short.
    pub moves: Vec<MoveStatus>,
    /// An operator asked for a rebalance, and it has not finished yet.
    pub rebalancing: bool,
    /// A gap may yet turn up, since a disk has not had time to report, or a leader is still asking for one.
    #[serde(default)]
    pub is_provisional: bool,
    #[serde(default)]
    pub removals: Vec<Removal>,
    /// Why repairs and drains cannot begin their moves, in words for the operator.
    #[serde(default)]
    pub move_obstacles: Vec<String>,
    pub clocks: ClockStatus,
    pub transactions: TransactionStatus,
    pub features: FeatureStatus,
    /// The offsets that elections have skipped, as long as their logs go back so far. A long list is
    /// cut short.
    #[serde(default)]
    pub skipped_offsets: Vec<SkippedOffsets>,
    /// Why partitions are offline: one entry for each cause, however many partitions it stops.
    pub offline_causes: Vec<OfflineCause>,
    /// A long list is cut short.
    pub set_aside: Vec<SetAsideRecords>,
    /// For each running broker that leads a tiered partition, or has trouble with the object store.
    #[serde(default)]
    pub uploads: Vec<(NodeId, UploadLag)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OfflineCause {
    /// An estimate, if thousands are offline.
    pub partitions: u32,
    /// What is missing and how the wait can be ended, in words for the operator.
    pub text: String,
    /// What ends the wait with no known loss, if anything does.
    pub resume: Option<Resume>,
}

/// Records that a replica had beyond its partition's log, after an operator had gone on without it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetAsideRecords {
    pub topic: String,
    pub partition: u32,
    pub from: u64,
    /// The offset after the last of them.
    pub to: u64,
    pub broker: NodeId,
    /// A shell pattern for the files on that broker, which have the batches in Kafka's format.
    pub files: String,
}

/// A broker that has been unregistered, but whose disks may still have the only readable copy of a record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removal {
    pub broker: NodeId,
    /// Its replicas that have yet to be rebuilt, which reads all their records from the others.
    pub replicas: u32,
    /// Those of them that have no leader, nowhere to go, or records that no running replica can supply.
    pub held_up: u32,
}

/// Offsets that hold no records, because an operator accepted the loss of any that had them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SkippedOffsets {
    pub topic: String,
    pub partition: u32,
    pub from: u64,
    /// The offset at which the log resumes.
    pub to: u64,
}

/// The cluster's feature level, and the levels that its nodes support.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeatureStatus {
    pub level: FeatureLevel,
    /// `None` for a controller that the active one has not heard from lately.
    pub controllers: Vec<(NodeId, Option<FeatureLevels>)>,
    /// As of each broker's last registration, even if it is down now.
    pub brokers: Vec<(NodeId, FeatureLevels)>,
}

impl FeatureStatus {
    /// What keeps the cluster from moving to `level`, as one phrase for each node.
    pub fn obstacles_to(&self, level: FeatureLevel) -> Vec<String> {
        let controllers = self.controllers.iter().map(|&(id, it)| ("controller", id, it));
        let brokers = self.brokers.iter().map(|&(id, it)| ("broker", id, Some(it)));
        let obstacle = |(role, id, supported): (_, _, Option<FeatureLevels>)| match supported {
            Some(levels) if levels.contains(level) => None,
            Some(levels) => Some(format!("{role} {id} supports {levels}")),
            None => Some(format!("{role} {id} does not answer")),
        };
        controllers.chain(brokers).filter_map(obstacle).collect()
    }
}

/// What is wrong with the nodes' wall clocks. The default value means that nothing is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockStatus {
    /// The brokers, and perhaps the active controller, whose clocks differ from the median.
    pub wrong_clocks: Vec<WrongClock>,
    /// For how many milliseconds the cluster has lately not been running, if the wall clocks are
    /// right. An operator has yet to confirm that.
    pub leap_ms: Option<i64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrongClock {
    pub node: NodeId,
    /// How far the node's clock is ahead of the median, in milliseconds. Negative if it is behind.
    pub ahead_ms: i64,
}

impl ClockStatus {
    /// What an operator should know and do, in one sentence or two for each finding.
    pub fn warnings(&self) -> Vec<String> {
        let describe = |ms: i64| {
            let amount = humantime::format_duration(Duration::from_secs(ms.unsigned_abs() / 1000));
            format!("{amount} {}", if ms > 0 { "ahead of" } else { "behind" })
        };
        let wrong = self.wrong_clocks.iter().map(|WrongClock { node, ahead_ms }| {
            let error = describe(*ahead_ms);
            format!("The clock of node {node} is {error} the others. It is ignored; set it right.")
        });
        let leap = self.leap_ms.map(|ms| {
            format!(
                "The nodes' clocks are {} the time for which the cluster has been seen running, \
                 because it was stopped or they all jumped. What was written before expires that \
                 much late. If the clocks are right, `hawser trust-clocks` adds the outage to its age.",
                describe(ms)
            )
        });
        wrong.chain(leap).collect()
    }
}

/// Counts for the whole cluster. Every field except `topics` counts partitions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub topics: u32,
    pub partitions: u32,
    pub offline: u32,
    /// Partitions that have a leader, but refuse writes because the ISR is below the minimum.
    pub under_min_isr: u32,
    /// Partitions whose ISR is smaller than their replication factor, including those that are
    /// offline or under min ISR.
    pub under_replicated: u32,
    /// Partitions with a replication factor of 1.
    pub unprotected: u32,
    /// Partitions with more replicas in one rack than necessary.
    pub poorly_spread: u32,
    /// Poorly spread partitions that an operator placed that way. `poorly_spread` excludes them.
    pub poorly_spread_on_request: u32,
    pub moving: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BrokerStatus {
    pub id: NodeId,
    pub state: BrokerState,
    pub address: String,
    pub rack: Option<String>,
    pub draining: bool,
    pub replicas: u32,
    pub leaders: u32,
    pub disks: Vec<DiskStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskStatus {
    /// A failed disk that has never been opened has no id, and gets a small number in its place.
    pub id: DiskId,
    pub path: String,
    pub state: DiskState,
    pub draining: bool,
    /// The number of replicas on the disk. A drain is done when this is 0.
    pub replicas: u32,
    pub log_bytes: u64,
    /// This and `free_bytes` are 0 until the disk's broker has reported to this controller.
    pub total_bytes: u64,
    pub free_bytes: u64,
    /// Set while its replicas are kept out of the ISRs for being much slower than their peers.
    #[serde(default)]
    pub slow: Option<Slowness>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slowness {
    /// How long a late write has lately taken to become durable on the disk, as seen by its leader,
    /// and on all the other in-sync replicas. Both are 0 if no leader reports any.
    pub wait_ms: u64,
    pub peers_wait_ms: u64,
    /// If it keeps up now, for how much longer it must do so.
    pub returns_in_seconds: Option<u64>,
}

impl std::fmt::Display for Slowness {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { wait_ms, peers_wait_ms, returns_in_seconds } = self;
        match returns_in_seconds {
            Some(seconds) => write!(f, "it keeps up now, and returns in {seconds} s"),
            None if *wait_ms == 0 => write!(f, "it has yet to keep up"),
            None => {
                write!(f, "writes take {wait_ms} ms there, and {peers_wait_ms} ms on its peers")
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnderReplicatedPartition {
    pub topic: String,
    pub partition: u32,
    pub leader: Option<NodeId>,
    pub in_sync: u32,
    pub replicas: u32,
    pub writable: bool,
    /// What the partition needs in order to recover, in words for the operator.
    pub waiting_for: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveStatus {
    pub plan: PlannedMove,
    pub done_bytes: u64,
    pub remaining_bytes: u64,
    pub bytes_per_second: u64,
    pub eta_seconds: Option<u64>,
    /// Why the move is making no progress, or `None` if it is advancing.
    pub stalled: Option<String>,
    /// What keeps the move from going faster, in words for the operator.
    pub limited_by: Option<String>,
}

hawser_format::schema! {
    struct Removal { 0 broker: NodeId, 1 replicas: u32, 2 held_up: u32 }
    struct Status {
        0 active_controller: NodeId, 1 controllers: Vec<Controller>,
        2 missing_controllers: Vec<NodeId>, 3 totals: Totals, 4 brokers: Vec<BrokerStatus>,
        5 under_replicated: Vec<UnderReplicatedPartition>, 6 moves: Vec<MoveStatus>,
        7 rebalancing: bool, 8 clocks: ClockStatus,
        9 features: FeatureStatus, 10 is_provisional: bool,
        12 skipped_offsets: Vec<SkippedOffsets> [optional],
        15 other_topic_defaults: Vec<NodeId> [optional],
        16 offline_causes: Vec<OfflineCause> [optional],
        17 set_aside: Vec<SetAsideRecords> [optional],
        30 metadata_wait: Option<MetadataWait>,
        31 undone_by_recovery: Vec<String> [since 5, ignorable],
        50 transactions: TransactionStatus,
        57 blocked_links: Vec<(NodeId, NodeId)> [since 5, ignorable],
        58 brokers_without_keys: Vec<NodeId> [since 5, ignorable],
        59 limited_brokers: Vec<NodeId> [since 6, ignorable],
        60 full_controllers: Vec<NodeId> [optional],
        65 troubled_mirrors: Vec<(String, Vec<String>)> [since 5, ignorable],
        68 spare_brokers: Vec<NodeId> [since 6, ignorable],
        70 removals: Vec<Removal> [optional],
        75 uploads: Vec<(NodeId, UploadLag)> [optional],
        77 dead_letter_obstacles: std::collections::BTreeSet<String> [since 6, ignorable],
        120 move_obstacles: Vec<String> [since 7, ignorable],
    }
    struct OfflineCause { 0 partitions: u32, 1 text: String, 2 resume: Option<Resume> }
    struct SetAsideRecords {
        0 topic: String, 1 partition: u32, 2 from: u64, 3 to: u64, 4 broker: NodeId, 5 files: String,
    }
    struct SkippedOffsets { 0 topic: String, 1 partition: u32, 2 from: u64, 3 to: u64 }
    struct FeatureStatus {
        0 level: FeatureLevel, 1 controllers: Vec<(NodeId, Option<FeatureLevels>)>,
        2 brokers: Vec<(NodeId, FeatureLevels)>,
    }
    struct ClockStatus { 0 wrong_clocks: Vec<WrongClock>, 1 leap_ms: Option<i64> }
    struct WrongClock { 0 node: NodeId, 1 ahead_ms: i64 }
    struct Totals {
        0 topics: u32, 1 partitions: u32, 2 offline: u32, 3 under_min_isr: u32,
        4 under_replicated: u32, 5 unprotected: u32, 6 poorly_spread: u32,
        7 poorly_spread_on_request: u32, 8 moving: u32,
    }
    struct BrokerStatus {
        0 id: NodeId, 1 state: BrokerState, 2 address: String, 3 rack: Option<String>,
        4 draining: bool, 5 replicas: u32, 6 leaders: u32, 7 disks: Vec<DiskStatus>,
    }
    struct DiskStatus {
        0 id: DiskId, 1 path: String, 2 state: DiskState, 3 draining: bool, 4 replicas: u32,
        5 log_bytes: u64, 6 total_bytes: u64, 7 free_bytes: u64,
        8 slow: Option<Slowness> [since 6, ignorable],
    }
    struct Slowness { 0 wait_ms: u64, 1 peers_wait_ms: u64, 2 returns_in_seconds: Option<u64> }
    struct UnderReplicatedPartition {
        0 topic: String, 1 partition: u32, 2 leader: Option<NodeId>, 3 in_sync: u32,
        4 replicas: u32, 5 writable: bool, 6 waiting_for: Vec<String>,
    }
    struct MoveStatus {
        0 plan: PlannedMove, 1 done_bytes: u64, 2 remaining_bytes: u64, 3 bytes_per_second: u64,
        4 eta_seconds: Option<u64>, 5 stalled: Option<String>, 6 limited_by: Option<String> [optional],
    }
}
