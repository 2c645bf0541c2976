//! The helpers that the scenario tests are written with.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_controller::Settings;
use hawser_model::metadata::{Address, Cluster, DiskState, Partition, ReplicaState};
use hawser_model::{DiskId, Instant, NodeId, Nonce, PartitionId};
use hawser_protocol::peer::Message;
use hawser_protocol::peer::admin::{CreatedTopic, Layout, NewTopic, Rejection, Reply, Request};
use hawser_protocol::peer::admin::{Operation, Plan, Status};
use hawser_protocol::peer::control::{AskId, FromBroker};
use hawser_storage::fs::MemoryFileSystem;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::broker::{Broker, Disk};
use super::{Voter, World};

pub const A: NodeId = NodeId::new(1);
pub const B: NodeId = NodeId::new(2);
pub const C: NodeId = NodeId::new(3);
pub const D: NodeId = NodeId::new(4);
pub const GIB: u64 = 1 << 30;

pub const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

pub const fn millis(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

impl World {
    /// One controller, and brokers with two disks each, all running.
    pub fn with_brokers(brokers: u32) -> Self {
        let default_replication_factor = if let 1..3 = brokers { brokers as u16 } else { 3 };
        Self::new(0, 1, brokers, Settings { default_replication_factor, ..Settings::default() })
    }

    pub fn new(seed: u64, controllers: u32, brokers: u32, settings: Settings) -> Self {
        let mut world = Self {
            now: Instant::default(),
            rng: StdRng::seed_from_u64(seed),
            settings,
            controllers: BTreeMap::new(),
            brokers: BTreeMap::new(),
            cuts: BTreeSet::new(),
            paused: BTreeSet::new(),
            loss: 0.0,
            sizes: BTreeMap::new(),
            rates: BTreeMap::new(),
            fragile: Vec::new(),
            history: BTreeMap::new(),
            writes: 0,
            answers: BTreeMap::new(),
            agenda: BTreeMap::new(),
            opened_disks: BTreeMap::new(),
            serial: 0,
            is_founded: false,
        };
        let founders: Vec<_> = (0..controllers).map(|_| world.add_controller()).collect();
        world.controllers.values_mut().for_each(|voter| voter.contacts = founders.clone());
        world.controller_ids().into_iter().for_each(|id| world.start(id));
        (0..brokers).for_each(|_| world.add_broker(None));
        world.run_for(millis(2800));
        world
    }

    /// A machine whose configuration lists itself and the controllers before it. It is not started.
    pub fn add_controller(&mut self) -> NodeId {
        let id = NodeId::new(1001 + self.controllers.len() as u32);
        let (contacts, disk) =
            ([self.controller_ids(), vec![id]].concat(), MemoryFileSystem::new());
        self.controllers.insert(id, Voter { contacts, disk, sync_time: millis(1), process: None });
        id
    }

    pub fn add_broker(&mut self, rack: Option<&str>) {
        let id = NodeId::new(self.brokers.len() as u32 + 1);
        let (rack, disks) = (rack.map(str::to_owned), vec![self.new_disk(), self.new_disk()]);
        let broker = Broker {
            id,
            host: format!("broker-{id}"),
            rack,
            disks,
            witness: None,
            log_end: 0,
            lagging: false,
            unreachable: Vec::new(),
            lacks_token_keys: false,
            writes_held_for: Duration::ZERO,
            traffic: Default::default(),
            run: None,
        };
        self.brokers.insert(id, broker);
        self.start(id);
    }

    pub fn new_disk(&mut self) -> Disk {
        Disk {
            id: DiskId::new(self.rng.random()),
            disk_session: Nonce::new(self.rng.random()),
            state: DiskState::Online,
            position: 0,
            closed_by: None,
            total_bytes: 1000 * GIB,
            foreign_bytes: 0,
        }
    }

    pub fn broker(&mut self, id: NodeId) -> &mut Broker {
        self.brokers.get_mut(&id).expect("the broker exists")
    }

    /// The disk under a broker's replica of a partition.
    pub fn disk(&mut self, broker: NodeId, id: PartitionId) -> &mut Disk {
        let replica = *self.partition(id).replicas.iter().find(|it| it.node == broker).unwrap();
        self.broker(broker).disks.iter_mut().find(|disk| disk.id == replica.disk).unwrap()
    }

    pub fn wipe(&mut self, id: NodeId) {
        let disks = vec![self.new_disk(), self.new_disk()];
        let broker = self.broker(id);
        (broker.disks, broker.witness, broker.log_end) = (disks, None, 0);
    }

    pub fn break_link(&mut self, one: NodeId, other: NodeId) {
        self.broker(one).unreachable.push(other);
        self.broker(other).unreachable.push(one);
    }

    pub fn stop_cleanly(&mut self, id: NodeId) {
        self.broker(id).run.as_mut().unwrap().stopping = true;
        self.run_for(millis(300));
        let broker_epoch = self.broker(id).broker_epoch();
        self.kill(id);
        self.broker(id).disks.iter_mut().for_each(|disk| disk.closed_by = broker_epoch);
    }

    pub fn controller_ids(&self) -> Vec<NodeId> {
        self.controllers.keys().copied().collect()
    }

    pub fn active(&self) -> Option<NodeId> {
        let is_active =
            |it: &Voter| it.process.as_ref().is_some_and(|it| it.controller.is_active());
        self.controllers.iter().find(|(_, voter)| is_active(voter)).map(|(&id, _)| id)
    }

    pub fn standbys(&self) -> Vec<NodeId> {
        self.controller_ids().into_iter().filter(|&id| Some(id) != self.active()).collect()
    }

    /// The latest committed metadata on any running controller.
    pub fn cluster(&self) -> &Cluster {
        let running = self.controllers.values().filter_map(|voter| voter.process.as_ref());
        running.map(|it| it.controller.cluster()).max_by_key(|it| it.position).unwrap()
    }

    pub fn partition(&self, id: PartitionId) -> &Partition {
        self.cluster().partition(id).expect("the partition exists")
    }

    pub fn leader(&self, id: PartitionId) -> Option<NodeId> {
        self.partition(id).leading_replica().map(|replica| replica.node)
    }

    pub fn replica_states(&self, id: PartitionId) -> Vec<ReplicaState> {
        self.partition(id).replicas.iter().map(|replica| replica.state).collect()
    }

    pub fn nodes(&self, id: PartitionId) -> Vec<NodeId> {
        self.partition(id).replicas.iter().map(|replica| replica.node).collect()
    }

    pub fn leaders_on(&self, broker: NodeId) -> usize {
        self.cluster().partitions().filter(|&(id, _)| self.leader(id) == Some(broker)).count()
    }

    pub fn replicas_on(&self, broker: NodeId) -> usize {
        let replicas = self.cluster().partitions().flat_map(|(_, partition)| &partition.replicas);
        replicas.filter(|replica| replica.node == broker).count()
    }

    pub fn is_at_rest(&self) -> bool {
        let is_whole = |it: &Partition| it.in_sync().count() == it.replicas.len();
        self.cluster().partitions().all(|(_, it)| it.moving.is_none() && is_whole(it))
    }

    pub fn ask(&mut self, request: Request) -> Reply {
        self.try_ask(request, seconds(10)).expect("the controllers answer")
    }

    /// Repeats the request through a running broker, to every controller, until it is answered.
    pub fn try_ask(&mut self, request: Request, limit: Duration) -> Option<Reply> {
        let id = AskId { boot: Nonce::new(self.rng.random()), serial: 1 };
        self.ask_as(id, request, limit)
    }

    pub fn ask_as(&mut self, id: AskId, request: Request, limit: Duration) -> Option<Reply> {
        let end = self.now + limit;
        while self.now < end && !self.answers.contains_key(&id) {
            let via = self.brokers.values().rfind(|broker| broker.run.is_some())?.id;
            for controller in self.controller_ids() {
                let ask =
                    FromBroker::Ask { id, request: request.clone(), witness: None, as_of: None };
                self.send(via, controller, Message::ToController(ask));
            }
            self.wait_for(millis(200), |world| world.answers.contains_key(&id));
        }
        self.answers.remove(&id)
    }

    pub fn operate(&mut self, operation: Operation) -> Result<Plan, Rejection> {
        let request = Request::Operate { operations: vec![operation], dry_run: false };
        let Reply::Plans(mut plans) = self.ask(request) else { panic!() };
        plans.remove(0)
    }

    /// Shows the plan, and accepts it.
    pub fn elect_unclean(&mut self, id: PartitionId) -> Plan {
        self.ask(Request::Operate { operations: vec![Operation::ElectUnclean(id)], dry_run: true });
        self.operate(Operation::ElectUnclean(id)).unwrap()
    }

    pub fn status(&mut self) -> Status {
        let Reply::Status(status) = self.ask(Request::Status) else { panic!() };
        *status
    }

    /// Gives anything that is due time to start, and waits for all of it to end.
    pub fn settle(&mut self) {
        loop {
            let before = self.cluster().position;
            self.run_for(seconds(3));
            if self.cluster().position == before {
                return assert!(self.is_at_rest(), "stuck: {:#?}", self.status());
            }
        }
    }

    pub fn try_create(&mut self, name: &str, layout: Layout) -> Result<CreatedTopic, Rejection> {
        let Reply::Created(mut created) = self.ask(creation(name, layout)) else { panic!() };
        created.remove(0)
    }

    pub fn create_topic(&mut self, name: &str, partitions: u32) -> Vec<PartitionId> {
        let layout = Layout::Counts { partitions: Some(partitions), replicas: None };
        let topic = self.try_create(name, layout).unwrap().id.unwrap();
        (0..partitions).map(|index| PartitionId { topic, index }).collect()
    }

    pub fn create_partition(&mut self, brokers: &[NodeId]) -> PartitionId {
        let name = format!("scans-{}", self.cluster().next_topic());
        let created = self.try_create(&name, Layout::Assigned(vec![brokers.to_vec()]));
        PartitionId { topic: created.unwrap().id.unwrap(), index: 0 }
    }
}

pub fn peer_address(id: NodeId) -> Address {
    Address { host: format!("node-{id}"), port: 9093 }
}

pub fn creation(name: &str, layout: Layout) -> Request {
    let topic = NewTopic { name: name.to_owned(), layout, settings: BTreeMap::new() };
    Request::CreateTopics { topics: vec![topic], validate_only: false }
}
