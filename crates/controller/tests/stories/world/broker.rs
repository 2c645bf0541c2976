//! A broker that speaks the control protocol faithfully, and holds no records.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::metadata::{
    Address, Cluster, DiskState, Partition, Replica, ReplicaState, Witness,
};
use hawser_model::{
    BrokerEpoch, DiskId, FeatureLevels, Instant, LogPosition, NodeId, Nonce, Offset, ReplicaId,
};
use hawser_model::{LeaderEpoch, PartitionId};
use hawser_protocol::peer::control::ClockReading;
use hawser_protocol::peer::control::*;

pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);
const CALL_EVERYONE_AFTER: Duration = Duration::from_millis(400);

pub struct Broker {
    pub id: NodeId,
    pub host: String,
    pub rack: Option<String>,
    pub disks: Vec<Disk>,
    pub witness: Option<Witness>,
    /// The log end offset of each of this broker's replicas.
    pub log_end: u64,
    /// While this is set, this broker's replicas never catch up.
    pub lagging: bool,
    /// The brokers that this one cannot reach.
    pub unreachable: Vec<NodeId>,
    pub lacks_token_keys: bool,
    pub writes_held_for: Duration,
    /// In each report, of each partition that it leads and that has a size.
    pub traffic: Traffic,
    pub run: Option<Run>,
}

#[derive(Clone)]
pub struct Disk {
    pub id: DiskId,
    pub disk_session: Nonce,
    pub state: DiskState,
    pub position: u64,
    pub closed_by: Option<BrokerEpoch>,
    pub total_bytes: u64,
    /// What another program keeps on its file system.
    pub foreign_bytes: u64,
}

/// What the process holds in memory.
#[derive(Default)]
pub struct Run {
    pub boot: Nonce,
    pub cluster: Cluster,
    pub stopping: bool,
    pub rights_age: Duration,
    pub refusal: Option<String>,
    pub active: Option<NodeId>,
    pub next_heartbeat: Instant,
    replaces: Option<Nonce>,
    serial: u64,
    answered_at: Instant,
    standbys: Vec<NodeId>,
    questions: BTreeMap<NodeId, Nonce>,
}

/// What a stand-in broker would otherwise learn by replicating.
pub struct Data<'a> {
    pub can_catch_up: &'a dyn Fn(&Replica) -> bool,
    pub sizes: &'a BTreeMap<PartitionId, u64>,
    pub rates: &'a BTreeMap<PartitionId, u64>,
    pub fragile: &'a [PartitionId],
}

impl Broker {
    pub fn start(&mut self, now: Instant, boot: Nonce) {
        self.disks.iter_mut().for_each(|disk| disk.disk_session = boot);
        self.run = Some(Run { boot, answered_at: now, next_heartbeat: now, ..Run::default() });
    }

    pub fn broker_epoch(&self) -> Option<BrokerEpoch> {
        let run = self.run.as_ref()?;
        run.cluster.broker(self.id).filter(|it| it.boot == run.boot).map(|it| it.broker_epoch)
    }

    pub fn receive(&mut self, now: Instant, from: NodeId, message: FromController) {
        let Some(run) = &mut self.run else { return };
        let applied = run.cluster.position;
        match message {
            FromController::Alive { .. } => (run.active, run.answered_at) = (Some(from), now),
            FromController::Question(question) if run.questions.get(&from) != Some(&question) => {
                run.questions.insert(from, question);
                run.next_heartbeat = now;
            }
            FromController::Standby => run.standbys.push(from),
            FromController::Challenge { boot, latest } if boot == run.boot => {
                run.replaces = Some(latest);
            }
            FromController::Waiting(wait) if wait.is_refusal => run.refusal = Some(wait.text),
            FromController::Refused { reason, .. } => run.refusal = Some(reason),
            FromController::Snapshot(cluster) if cluster.position > applied => {
                run.cluster = Cluster::clone(&cluster);
            }
            FromController::Changes { after, changes, .. } if after <= applied.index => {
                for change in changes.iter().filter(|it| it.position.index > applied.index) {
                    change.records.iter().for_each(|record| run.cluster.apply(record));
                    run.cluster.reach(change.position);
                }
            }
            _ => {}
        }
        if run.cluster.position != applied {
            run.next_heartbeat = now;
            self.witness = run.cluster.witness();
        }
    }

    /// Returns what to send, and to whom if not to every controller.
    pub fn speak(&self, now: Instant, data: &Data) -> (Option<NodeId>, FromBroker) {
        let run = self.run.as_ref().expect("only a running broker speaks");
        let to = run.active.filter(|_| now - run.answered_at < CALL_EVERYONE_AFTER);
        let witness_report = WitnessReport::Seen(self.witness);
        let clock = ClockReading {
            wall: super::at(now).wall,
            boot: run.boot,
            taken_at: now,
            ..Default::default()
        };
        let echoes = Some(run.questions.values().copied().collect());
        let Some(broker_epoch) = self.broker_epoch() else {
            let address = Address { host: self.host.clone(), port: 1 };
            let (boot, replaces, rack) = (run.boot, run.replaces, self.rack.clone());
            let (kafka, peer) = (address.clone(), address);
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
                unanswered_for: now - run.answered_at,
                standbys: run.standbys.clone(),
                metadata_copy: None,
                unreadable_disks: 0,
                echoes,
                disks: self.disks.iter().map(|disk| disk.id).collect(),
            };
            return (to, FromBroker::Register(Box::new(registration)));
        };
        let mut heartbeat = Heartbeat {
            broker_epoch,
            serial: run.serial,
            applied: run.cluster.position,
            stored: run.cluster.position,
            unanswered_for: now - run.answered_at,
            witness_report,
            clock,
            stopping: run.stopping,
            opened_disks: Vec::new(),
            disks: Vec::new(),
            unreadable: Vec::new(),
            opening: Vec::new(),
            transactions: Default::default(),
            final_commits: Vec::new(),
            controller_disk: None,
            standbys: run.standbys.clone(),
            echoes,
            rights_age: run.rights_age,
            upload_lag: None,
            set_aside: Vec::new(),
            unreachable: self.unreachable.clone(),
            tunnels: Vec::new(),
            dead_letter_obstacle: None,
            unreached_controllers: Vec::new(),
            debts: Vec::new(),
            writes_held_for: self.writes_held_for,
            lacks_token_keys: self.lacks_token_keys,
            proposals: Vec::new(),
            candidates: Vec::new(),
            replicas: Vec::new(),
            metadata_copy: None,
        };
        self.describe_replicas(&run.cluster, data, &mut heartbeat);
        self.describe_disks(&run.cluster, data, &mut heartbeat);
        (to, FromBroker::Heartbeat(Box::new(heartbeat)))
    }

    pub fn has_spoken(&mut self, now: Instant) {
        let run = self.run.as_mut().expect("only a running broker speaks");
        run.serial += 1;
        run.standbys.clear();
        run.next_heartbeat = now + HEARTBEAT_INTERVAL;
    }

    fn describe_disks(&self, cluster: &Cluster, data: &Data, heartbeat: &mut Heartbeat) {
        let known = &cluster.broker(self.id).expect("it is registered").disks;
        for (slot, disk) in self.disks.iter().enumerate() {
            let Disk { id, disk_session, state, position, closed_by, total_bytes, foreign_bytes } =
                *disk;
            let path = format!("disk-{slot}");
            let is_here = |id| cluster.partition(id).is_some_and(|it| self.holds(it, disk));
            let used: u64 = data.sizes.iter().filter(|it| is_here(*it.0)).map(|it| it.1).sum();
            let free_bytes = total_bytes.saturating_sub(used + foreign_bytes);
            if known.get(&id).is_some_and(|known| known.disk_session == disk_session) {
                let report =
                    DiskReport { disk: id, disk_session, state, position, total_bytes, free_bytes };
                heartbeat.disks.push(report);
            } else if state == DiskState::Failed {
                heartbeat.unreadable.push(path);
            } else {
                let (lossy, corrupt) = (false, Vec::new());
                let opened = OpenedDisk {
                    disk: id,
                    path,
                    disk_session,
                    position,
                    closed_by,
                    lossy,
                    corrupt,
                    severed: Vec::new(),
                    without_state: Vec::new(),
                    damaged_end: false,
                    witness: None,
                };
                heartbeat.opened_disks.push(opened);
            }
        }
    }

    fn holds(&self, partition: &Partition, disk: &Disk) -> bool {
        partition.replicas.iter().any(|replica| replica.node == self.id && replica.disk == disk.id)
    }

    fn describe_replicas(&self, cluster: &Cluster, data: &Data, heartbeat: &mut Heartbeat) {
        for (id, partition) in cluster.partitions() {
            for &Replica { id: replica_id, .. } in
                partition.replicas.iter().filter(|it| it.node == self.id)
            {
                if partition.leader == Some(replica_id) {
                    heartbeat.proposals.extend(propose(cluster, id, partition, data));
                    heartbeat.replicas.extend(data.sizes.get(&id).map(|&bytes| ReplicaReport {
                        traffic: self.traffic,
                        ..figures(id, replica_id, bytes, data)
                    }));
                } else if partition.leader.is_none() {
                    let end = Offset::new(self.log_end);
                    let position = LogPosition { epoch: LeaderEpoch::default(), end };
                    let (epoch, complete) = (partition.epoch, true);
                    heartbeat.candidates.push(Candidate {
                        torn: Default::default(),
                        partition: id,
                        replica_id,
                        epoch,
                        position,
                        committed: LogPosition::default(),
                        gaps: Vec::new(),
                        producer_state_condition: Default::default(),
                        complete,
                        reaches_commit_bound: false,
                        is_fsynced: true,
                        last_batch: None,
                        commit_bound: None,
                        severed: None,
                        asked_in_vain: None,
                        epoch_ends: Vec::new(),
                    });
                }
            }
        }
    }
}

fn figures(
    partition: PartitionId,
    replica_id: ReplicaId,
    bytes: u64,
    data: &Data,
) -> ReplicaReport {
    ReplicaReport {
        stale_sources: Vec::new(),
        torn: Default::default(),
        partition,
        replica_id,
        bytes,
        bytes_per_second: data.rates.get(&partition).copied().unwrap_or(0),
        traffic: Traffic::default(),
        has_fragile_writer: data.fragile.contains(&partition),
        backfill: None,
        gaps: Vec::new(),
        in_conflict: false,
        is_passed_over: false,
    }
}

fn propose(
    cluster: &Cluster,
    id: PartitionId,
    partition: &Partition,
    data: &Data,
) -> Option<Proposal> {
    let outside = partition.replicas.iter().filter(|replica| replica.state != ReplicaState::InSync);
    let joiner = |replica: &Replica| {
        let broker = cluster.broker(replica.node)?;
        let disk_session = broker.disks.get(&replica.disk)?.disk_session;
        let is_too_slow = partition.does_without(replica, |it| cluster.is_slow(it.node, it.disk));
        (cluster.is_healthy(replica) && (data.can_catch_up)(replica) && !is_too_slow).then_some(
            Joiner { replica_id: replica.id, broker_epoch: broker.broker_epoch, disk_session },
        )
    };
    let join: Vec<_> = outside.clone().filter_map(joiner).collect();
    let may_release = partition.meets_min_isr() && outside.clone().any(|it| it.state.is_holder());
    let keep = partition.in_sync().map(|replica| replica.id).collect();
    let ends_move = partition.is_ready_to_shrink()
        && partition.unproven_holders().all(|it| cluster.disk_state(it) == Some(DiskState::Full));
    (may_release || ends_move || !join.is_empty()).then_some(Proposal {
        partition: id,
        version: partition.version,
        join,
        keep,
        keeps_holders: false,
        ends_move,
    })
}
