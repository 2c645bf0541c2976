//! The cluster's health, as the active controller sees it.

use std::time::Duration;

use hawser_model::metadata::{BrokerState, DiskState};
use hawser_model::{DiskId, NodeId};
use serde::{Deserialize, Serialize};

use super::PlannedMove;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub active_controller: NodeId,
    /// The controllers that the active one has not heard from lately.
    pub missing_controllers: Vec<NodeId>,
    pub totals: Totals,
    pub brokers: Vec<BrokerStatus>,
    /// The most under-replicated first. A long list is cut short; the totals count them all.
    pub under_replicated: Vec<UnderReplicatedPartition>,
    /// A long list is cut short here too.
    pub moves: Vec<MoveStatus>,
    /// A rebalance was asked for, and has not come to rest yet.
    pub rebalancing: bool,
    pub clocks: ClockStatus,
}

/// What is amiss with the nodes' wall clocks. By default, nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockStatus {
    /// The brokers, and perhaps the active controller, whose clocks differ from the median.
    pub wrong_clocks: Vec<WrongClock>,
    /// How far the majority's clocks are ahead of the time that the cluster has seen pass, after
    /// they all jumped or the cluster was stopped for long. Negative if they are behind it.
    pub leap_ms: Option<i64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrongClock {
    pub node: NodeId,
    /// Negative if it is behind.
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
                "The nodes' clocks are {} the cluster time, because they all jumped or the \
                 cluster was stopped. Retention and expiry run that much late until the gap has \
                 closed, within a day. If the clocks are right, `hawser trust-clocks` closes it now.",
                describe(ms)
            )
        });
        wrong.chain(leap).collect()
    }
}

/// All but the first count partitions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub topics: u32,
    pub partitions: u32,
    pub offline: u32,
    /// Led, but refusing writes for want of in-sync replicas.
    pub under_min_isr: u32,
    /// With fewer in-sync replicas than they should have. Includes the two above.
    pub under_replicated: u32,
    /// Asked to keep only one replica.
    pub unprotected: u32,
    /// With more replicas in one rack than they need have.
    pub poorly_spread: u32,
    /// The same, but an operator placed them so. Not counted in the line above.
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
    pub id: DiskId,
    pub path: String,
    pub state: DiskState,
    pub draining: bool,
    /// A drain is done when this is 0.
    pub replicas: u32,
    pub log_bytes: u64,
    /// Both are 0 until its broker has reported to this controller.
    pub total_bytes: u64,
    pub free_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnderReplicatedPartition {
    pub topic: String,
    pub partition: u32,
    pub leader: Option<NodeId>,
    pub in_sync: u32,
    pub replicas: u32,
    pub writable: bool,
    /// In words for the operator.
    pub waiting_for: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveStatus {
    pub plan: PlannedMove,
    pub done_bytes: u64,
    pub remaining_bytes: u64,
    pub bytes_per_second: u64,
    pub eta_seconds: Option<u64>,
    /// Why it is making no progress, if it is not.
    pub stalled: Option<String>,
}
