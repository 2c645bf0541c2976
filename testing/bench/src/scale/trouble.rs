//! What befalls the cluster, and how it is put right afterwards.

use anyhow::{Context, Result};
use clap::ValueEnum;
use hawser_harness::Cluster;
use serde::Serialize;
use serde_json::json;

pub const RACKS: u16 = 10;
pub const ZONES: u16 = 3;
/// Not among the brokers that clients start from.
const VICTIM: u32 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Trouble {
    None,
    Disk,
    Broker,
    /// A tenth of the brokers.
    Rack,
    /// The active controller, and a broker with it.
    Controller,
    Drain,
    /// Every producer loses its connection with a batch unanswered, all at once.
    Reconnect,
    /// Every node is killed and started again.
    Restart,
    /// A third of the brokers and the active controller fall silent, as when their zone is cut off.
    /// The cluster then has three racks and no moves, so this is run only if it is named.
    Zone,
}

impl Trouble {
    /// The brokers that it touches.
    pub fn victims(self, cluster: &Cluster) -> Vec<u32> {
        let brokers = cluster.brokers().map(|node| node.id);
        match self {
            Self::None | Self::Reconnect => Vec::new(),
            Self::Disk | Self::Broker | Self::Controller | Self::Drain => vec![VICTIM],
            Self::Rack => brokers.filter(|id| id % u32::from(RACKS) == VICTIM).collect(),
            Self::Restart => brokers.collect(),
            Self::Zone => {
                brokers.filter(|id| id % u32::from(ZONES) == VICTIM % u32::from(ZONES)).collect()
            }
        }
    }

    pub fn strike(self, cluster: &mut Cluster, victims: &[u32]) -> Result<()> {
        match self {
            Self::None | Self::Reconnect => Ok(()),
            Self::Disk => fault(cluster, VICTIM, &json!({ "disk": 0, "fault": "eio" })),
            Self::Broker | Self::Rack => cluster.kill_together(victims),
            Self::Controller => cluster.kill_together(&[active_controller(cluster)?, VICTIM]),
            Self::Drain => drain(cluster, "--no-wait"),
            Self::Zone => [active_controller(cluster)?]
                .iter()
                .chain(victims)
                .try_for_each(|&id| cluster.pause(id)),
            Self::Restart => {
                cluster
                    .kill_together(&Vec::from_iter(cluster.nodes().iter().map(|node| node.id)))?;
                cluster.up()
            }
        }
    }

    pub fn mend(self, cluster: &mut Cluster, victims: &[u32]) -> Result<()> {
        match self {
            Self::Disk => cluster.terminate(VICTIM)?,
            Self::Drain => drain(cluster, "--json").and_then(|()| drain(cluster, "--undo"))?,
            Self::Zone => cluster.nodes().iter().try_for_each(|node| cluster.resume(node.id))?,
            _ => {}
        }
        let nodes = cluster.controllers().map(|node| node.id).chain(victims.iter().copied());
        let dead: Vec<_> = nodes.filter(|&id| !cluster.is_running(id)).collect();
        dead.iter().try_for_each(|&id| cluster.spawn(id))?;
        dead.iter().try_for_each(|&id| cluster.wait_until_ready(id))
    }
}

/// A restart forgets this.
pub fn slow_disks(cluster: &Cluster, delay_ms: u64) -> Result<()> {
    let slow = json!({ "fault": "slow", "delay_ms": delay_ms });
    let mut brokers = cluster.brokers().filter(|_| delay_ms > 0);
    brokers.try_for_each(|broker| fault(cluster, broker.id, &slow))
}

fn fault(cluster: &Cluster, broker: u32, fault: &serde_json::Value) -> Result<()> {
    cluster.node(broker).post("/fault", fault).map(drop)
}

fn drain(cluster: &Cluster, manner: &str) -> Result<()> {
    let victim = VICTIM.to_string();
    cluster.hawser(&["drain", &victim, manner, "--bootstrap", cluster.bootstrap()]).map(drop)
}

fn active_controller(cluster: &Cluster) -> Result<u32> {
    let active = cluster.controllers().find(|node| {
        node.metrics().is_ok_and(|metrics| metrics.sum("hawser_active_controller") == Some(1.0))
    });
    active.map(|node| node.id).context("no controller is active")
}
