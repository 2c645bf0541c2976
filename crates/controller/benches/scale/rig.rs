//! One controller, and a fleet that exists only as the heartbeats that it would send.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hawser_controller::{Controller, Effect, Event, Settings, Store};
use hawser_model::metadata::{Address, Cluster, DiskState, Record, Replica, ReplicaState};
use hawser_model::{DiskId, FeatureLevels, Instant, NodeId, Nonce, Now, PartitionId};
use hawser_protocol::peer::Message;
use hawser_protocol::peer::admin::{Reply, Request};
use hawser_protocol::peer::control::*;
use hawser_storage::Owner;
use hawser_storage::fs::MemoryFileSystem;

const CONTROLLER: NodeId = NodeId::new(10_001);
const DISKS: u64 = 12;
const RACKS: u32 = 10;
const STEP: Duration = Duration::from_millis(20);
const STEPS_PER_HEARTBEAT: u64 = 10;
const HEARTBEATS_PER_REPORT: u64 = 5;
/// How many changes the leaders react to in a step, as real ones apply them in slices.
const RECORDS_PER_STEP: usize = 2000;
const DISK_BYTES: u64 = 4 << 40;
const REPLICA_BYTES: u64 = 1 << 30;
const MEAN_BYTES_PER_SECOND: f64 = 75_000.0;

pub struct Rig {
    controller: Controller,
    store: Option<Store>,
    disk: MemoryFileSystem,
    settings: Settings,
    steps: u64,
    pub running: BTreeSet<NodeId>,
    /// The replicas that each broker reports on.
    replicas: BTreeMap<NodeId, Vec<ReplicaReport>>,
    /// Partitions whose leaders may have something to propose.
    changed: BTreeSet<PartitionId>,
    /// Whether replicas that are behind catch up. If so, they do it at once.
    pub catching_up: bool,
    /// On every disk.
    pub free_bytes: u64,
    pub inbox: Vec<Event>,
    reply: Option<Reply>,
    pub cost: Cost,
}

#[derive(Clone, Copy, Default)]
pub struct Cost {
    pub cpu: Duration,
    /// This is simulated time, throughout which heartbeats go on.
    pub elapsed: Duration,
    pub longest_step: Duration,
    pub bytes_to_each_broker: usize,
}

impl Rig {
    pub fn new(brokers: u32, settings: Settings) -> Self {
        let disk = MemoryFileSystem::new();
        let (controller, store) = open(&disk, &settings, Now::default());
        Self {
            controller,
            store: Some(store),
            disk,
            settings,
            steps: 0,
            running: (1..=brokers).map(NodeId::new).collect(),
            replicas: BTreeMap::new(),
            changed: BTreeSet::new(),
            catching_up: true,
            free_bytes: DISK_BYTES / 2,
            inbox: Vec::new(),
            reply: None,
            cost: Cost::default(),
        }
    }

    pub fn cluster(&self) -> &Cluster {
        self.controller.cluster()
    }

    pub fn restart(&mut self) {
        self.store = None;
        let before = thread_cpu();
        let (controller, store) = open(&self.disk, &self.settings, self.now());
        self.cost.cpu += thread_cpu() - before;
        (self.controller, self.store) = (controller, Some(store));
    }

    pub fn kill(&mut self, broker: NodeId) {
        self.running.remove(&broker);
        self.inbox.push(Event::PeerDown(broker));
    }

    pub fn ask(&mut self, request: Request) -> Reply {
        let id = AskId { boot: Nonce::default(), serial: self.steps };
        self.inbox.push(from_broker(
            self.observer(),
            FromBroker::Ask { id, request, witness: None, as_of: None },
        ));
        loop {
            self.step();
            if let Some(reply) = self.reply.take() {
                return reply;
            }
        }
    }

    pub fn ask_for_busiest(&mut self) {
        let before = thread_cpu();
        self.controller.busiest(None).expect("it is active");
        self.cost.cpu = thread_cpu() - before;
        self.cost.longest_step = self.cost.cpu;
    }

    pub fn start_reporting(&mut self) {
        let count = self.cluster().partitions().count();
        for (number, (partition, state)) in self.controller.cluster().partitions().enumerate() {
            // Zipf's law with an exponent of 0.6, in a scattered order.
            let rank = (number * 7919 % count + 1) as f64 / count as f64;
            let bytes_per_second = (0.4 * MEAN_BYTES_PER_SECOND * rank.powf(-0.6)) as u64;
            for &Replica { id: replica_id, node, .. } in &state.replicas {
                let (bytes, in_conflict) = (REPLICA_BYTES, false);
                let bytes_in = if state.leader == Some(replica_id) { bytes_per_second } else { 0 };
                let report = ReplicaReport {
                    stale_sources: Vec::new(),
                    torn: Default::default(),
                    partition,
                    replica_id,
                    bytes,
                    bytes_per_second,
                    has_fragile_writer: false,
                    traffic: Traffic {
                        batches: bytes_in / 2000,
                        bytes_in,
                        bytes_out: bytes_in,
                        followers_bytes_out: 0,
                    },
                    backfill: None,
                    gaps: Vec::new(),
                    in_conflict,
                    is_passed_over: false,
                };
                self.replicas.entry(node).or_default().push(report);
            }
        }
    }

    pub fn run_for(&mut self, span: Duration) {
        (0..span.div_duration_f64(STEP) as u64).for_each(|_| self.step());
    }

    /// Returns how far the metadata has come.
    pub fn run_steps(&mut self, count: u32) -> u64 {
        self.run_for(STEP * count);
        self.cluster().position.index
    }

    pub fn step(&mut self) {
        self.steps += 1;
        let mut proposals = self.proposals();
        for &id in &self.running {
            let turn = self.steps + u64::from(id.get());
            if turn.is_multiple_of(STEPS_PER_HEARTBEAT) || proposals.contains_key(&id) {
                let reports = turn.is_multiple_of(STEPS_PER_HEARTBEAT * HEARTBEATS_PER_REPORT);
                let said = self.speak(id, proposals.remove(&id).unwrap_or_default(), reports);
                self.inbox.push(from_broker(id, said));
            }
        }
        let mut spent = Duration::ZERO;
        loop {
            let (now, events, mut effects) =
                (self.now(), std::mem::take(&mut self.inbox), Vec::new());
            let before = thread_cpu();
            self.controller.step(now, events, &mut effects);
            let step = thread_cpu() - before;
            (spent, self.cost.longest_step) = (spent + step, self.cost.longest_step.max(step));
            effects.into_iter().for_each(|effect| self.carry_out(effect));
            if self.inbox.is_empty() {
                break;
            }
        }
        self.cost.cpu += spent;
        self.cost.elapsed += STEP;
    }

    fn now(&self) -> Now {
        Now { instant: Instant::default() + STEP * self.steps as u32, ..Now::default() }
    }

    fn observer(&self) -> NodeId {
        *self.running.last().expect("a broker runs")
    }

    fn carry_out(&mut self, effect: Effect) {
        match effect {
            Effect::Persist(write) => {
                self.store.as_mut().expect("it is open").persist(write).expect("memory holds it");
                self.inbox.push(Event::Persisted);
            }
            Effect::Encode(image) => self.inbox.push(Event::Encoded(image.encode())),
            Effect::Send { to, message: Message::ToBroker(message) } if to == self.observer() => {
                self.observe(message);
            }
            _ => {}
        }
    }

    fn observe(&mut self, message: FromController) {
        match message {
            FromController::Answer { reply, .. } => self.reply = Some(reply),
            FromController::Changes { changes, .. } => {
                self.cost.bytes_to_each_broker +=
                    hawser_format::encode(&changes, hawser_model::FeatureLevel::NEWEST).len();
                for record in changes.iter().flat_map(|change| &change.records) {
                    if let Record::Partition(id, _) = record {
                        self.changed.insert(*id);
                    }
                }
            }
            _ => {}
        }
    }

    fn proposals(&mut self) -> BTreeMap<NodeId, Vec<Proposal>> {
        let (cluster, mut proposals) = (self.controller.cluster(), BTreeMap::<_, Vec<_>>::new());
        for id in std::iter::from_fn(|| self.changed.pop_first()).take(RECORDS_PER_STEP) {
            let partition = cluster.partition(id).expect("no topic is deleted");
            let outside = partition.replicas.iter().filter(|it| it.state != ReplicaState::InSync);
            let joiner = |replica: &Replica| Joiner {
                replica_id: replica.id,
                broker_epoch: cluster.broker(replica.node).expect("it is healthy").broker_epoch,
                disk_session: Nonce::default(),
            };
            let joiners = outside.clone().filter(|it| self.catching_up && cluster.is_healthy(it));
            let join: Vec<_> = joiners.map(joiner).collect();
            let releases =
                partition.meets_min_isr() && outside.clone().any(|it| it.state.is_holder());
            let ends_move =
                partition.is_ready_to_shrink() && partition.unproven_holders().next().is_none();
            if let Some(leader) =
                partition.leading_replica().filter(|_| releases || ends_move || !join.is_empty())
            {
                let (version, keep) = (partition.version, partition.in_sync().map(|it| it.id));
                let proposal = Proposal {
                    partition: id,
                    version,
                    join,
                    keep: keep.collect(),
                    keeps_holders: false,
                    ends_move,
                };
                proposals.entry(leader.node).or_default().push(proposal);
            }
        }
        proposals
    }

    fn speak(&self, id: NodeId, proposals: Vec<Proposal>, reports: bool) -> FromBroker {
        let (witness_report, clock) =
            (WitnessReport::Seen(self.cluster().witness()), Default::default());
        let disks = (0..DISKS).map(|slot| DiskId::new(u64::MAX - slot));
        let Some(known) = self.cluster().broker(id) else {
            let kafka = Address { host: format!("broker-{id}.example.com"), port: 9092 };
            let (rack, peer) = (Some(format!("rack-{}", id.get() % RACKS)), kafka.clone());
            let (boot, replaces) = (Nonce::default(), None);
            let registration = Registration {
                boot,
                replaces,
                rack,
                kafka,
                listeners: Default::default(),
                peer,
                witness_report,
                clock,
                feature_levels: FeatureLevels::SUPPORTED,
                has_object_store: false,
                unanswered_for: Default::default(),
                standbys: Vec::new(),
                metadata_copy: None,
                unreadable_disks: 0,
                echoes: None,
                disks: disks.collect(),
            };
            return FromBroker::Register(Box::new(registration));
        };
        let growing =
            |it: &ReplicaReport| ReplicaReport { bytes: it.bytes + self.steps, ..it.clone() };
        let replicas =
            self.replicas.get(&id).filter(|_| reports).into_iter().flatten().map(growing);
        FromBroker::Heartbeat(Box::new(Heartbeat {
            broker_epoch: known.broker_epoch,
            serial: self.steps,
            applied: self.cluster().position,
            stored: self.cluster().position,
            unanswered_for: Duration::ZERO,
            standbys: Vec::new(),
            witness_report,
            clock,
            stopping: false,
            opened_disks: disks
                .clone()
                .filter(|it| !known.disks.contains_key(it))
                .map(opened)
                .collect(),
            disks: disks.map(|disk| disk_report(disk, self.steps, self.free_bytes)).collect(),
            unreadable: Vec::new(),
            opening: Vec::new(),
            transactions: Default::default(),
            final_commits: Vec::new(),
            controller_disk: None,
            echoes: None,
            rights_age: Default::default(),
            upload_lag: None,
            set_aside: Vec::new(),
            unreachable: Vec::new(),
            tunnels: Vec::new(),
            dead_letter_obstacle: None,
            unreached_controllers: Vec::new(),
            debts: Vec::new(),
            writes_held_for: Duration::ZERO,
            lacks_token_keys: false,
            proposals,
            candidates: Vec::new(),
            replicas: replicas.collect(),
            metadata_copy: None,
        }))
    }
}

fn opened(disk: DiskId) -> OpenedDisk {
    let (path, disk_session) = (format!("/data/{}", u64::MAX - disk.get()), Nonce::default());
    OpenedDisk {
        damaged_end: false,
        disk,
        path,
        disk_session,
        position: 0,
        closed_by: None,
        lossy: false,
        corrupt: Vec::new(),
        severed: Vec::new(),
        without_state: Vec::new(),
        witness: None,
    }
}

fn disk_report(disk: DiskId, position: u64, free_bytes: u64) -> DiskReport {
    let (disk_session, state) = (Nonce::default(), DiskState::Online);
    DiskReport { disk, disk_session, state, position, total_bytes: DISK_BYTES, free_bytes }
}

fn from_broker(from: NodeId, message: FromBroker) -> Event {
    Event::Message { from, message: Message::ToController(message) }
}

fn open(disk: &MemoryFileSystem, settings: &Settings, now: Now) -> (Controller, Store) {
    let owner = Owner { cluster: "scale".to_owned(), node: CONTROLLER };
    let (store, stored) = Store::open(Arc::new(disk.clone()), &owner).expect("memory opens");
    let peer = Address { host: "controller".to_owned(), port: 9093 };
    let contacts = vec![hawser_model::metadata::Controller::voter(CONTROLLER, peer)];
    let mut controller = Controller::new(CONTROLLER, contacts, settings.clone(), stored, 0, now);
    controller.found();
    (controller, store)
}

/// Unlike the wall clock, it leaves out the time that other processes take.
fn thread_cpu() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
