//! The machines of a simulated cluster, and their settings.

use std::ops::Range;
use std::time::Duration;

use hawser_broker::Config;
use hawser_model::metadata::{Address, Controller};
use hawser_model::{NodeId, Nonce};
use hawser_storage::Owner;

use crate::agenda::{micros, millis};

pub const CLUSTER_NAME: &str = "simulated";

#[derive(Clone, Debug)]
pub struct Setup {
    pub brokers: u32,
    pub disks_per_broker: usize,
    /// Those that found the cluster.
    pub controllers: u32,
    /// Further controllers, which run from the start and wait to be added.
    pub spare_controllers: u32,
    /// The `controllers` setting of every node, once an operator has brought it up to date. No other
    /// controller is started from then on.
    pub relisted: Option<Vec<NodeId>>,
    /// The first brokers are the controllers too.
    pub combined: bool,
    /// 0 leaves the brokers without racks.
    pub racks: u32,
    pub clients: ClientLimits,
    pub broker: hawser_broker::Settings,
    pub controller: hawser_controller::Settings,
    pub storage: hawser_storage::Options,
    pub tiering: hawser_tiering::Limits,
    pub wire_time: Range<Duration>,
    /// For one piece of a disk's work.
    pub disk_time: Range<Duration>,
    pub stalls: Option<Stalls>,
}

/// The brokers' devices stall now and then, as one does that has used up its budget. Only these
/// stalls show on a disk's stopwatch, so without them its pacer never holds anything back.
#[derive(Clone, Copy, Debug)]
pub struct Stalls {
    /// For each piece of a disk's work.
    pub chance: f64,
    pub longest: Duration,
}

/// What the admission queue is given.
#[derive(Clone, Copy, Debug)]
pub struct ClientLimits {
    pub memory_bytes: u64,
    pub write_queue_time: Duration,
    /// A write above this size asks for its turn before it has arrived.
    pub large_write_bytes: usize,
}

impl Default for ClientLimits {
    fn default() -> Self {
        Self { memory_bytes: 32 << 20, write_queue_time: millis(125), large_write_bytes: 32 << 10 }
    }
}

impl Default for Setup {
    fn default() -> Self {
        Self {
            brokers: 3,
            disks_per_broker: 2,
            controllers: 3,
            spare_controllers: 0,
            relisted: None,
            combined: false,
            racks: 0,
            clients: ClientLimits::default(),
            broker: hawser_broker::Settings { auto_create_topics: false, ..Default::default() },
            controller: hawser_controller::Settings {
                auto_balance: false,
                auto_leader_rebalance: false,
                ..Default::default()
            },
            storage: hawser_storage::Options::tiny(),
            tiering: Default::default(),
            wire_time: micros(100)..micros(500),
            disk_time: micros(300)..millis(2),
            stalls: None,
        }
    }
}

pub fn owner(node: NodeId) -> Owner {
    Owner { cluster: CLUSTER_NAME.to_owned(), node }
}

pub fn peer_address(id: NodeId) -> Address {
    Address { host: format!("node-{id}"), port: 9093 }
}

impl Setup {
    pub fn broker_config(&self, id: NodeId, boot: Nonce) -> Config {
        Config {
            cluster: CLUSTER_NAME.to_owned(),
            id,
            boot,
            producer_id_key: hawser_broker::ProducerIdKey(u128::from(boot.get()).to_le_bytes()),
            rack: id.get().checked_rem(self.racks).map(|rack| format!("rack-{rack}")),
            kafka: Address { port: 9092, ..peer_address(id) },
            peer: peer_address(id),
            listeners: Default::default(),
            controllers: self.listed(),
            security: Default::default(),
            settings: self.broker.clone(),
        }
    }

    /// The controllers that the nodes' files list.
    pub fn listed(&self) -> Vec<NodeId> {
        self.relisted.clone().unwrap_or_else(|| self.controllers().collect())
    }

    pub fn brokers(&self) -> impl Iterator<Item = NodeId> + use<> {
        (1..=self.brokers).map(NodeId::new)
    }

    pub fn controllers(&self) -> impl Iterator<Item = NodeId> + use<> {
        let first = if self.combined { 1 } else { 1001 };
        (first..first + self.controllers).map(NodeId::new)
    }

    pub fn spares(&self) -> impl Iterator<Item = NodeId> + use<> {
        (2001..2001 + self.spare_controllers).map(NodeId::new)
    }

    /// What a controller's configuration lists. It is never brought up to date.
    pub fn contacts(&self, id: NodeId) -> Vec<Controller> {
        let listed = self.listed();
        let ids = listed.iter().copied().chain(Some(id).filter(|it| !listed.contains(it)));
        ids.map(|id| Controller::voter(id, peer_address(id))).collect()
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        let separate = if self.combined { 0 } else { usize::MAX };
        self.brokers().chain(self.controllers().take(separate)).chain(self.spares())
    }
}
