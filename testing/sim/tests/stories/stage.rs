//! What all the stories share.

pub use hawser_model::metadata::ReplicaState::{Behind, Doubtful, Eligible, InSync};
pub use hawser_model::{NodeId, PartitionId};
pub use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::{ConfigChange, Edit, Reply, Request, Status};
pub use hawser_protocol::peer::admin::{Operation, Resume};
use hawser_protocol::peer::control::FromBroker;
pub use hawser_protocol::peer::{Channel, Message};
pub use hawser_sim::agenda::{millis, seconds};
pub use hawser_sim::story::{A, B, C, D, E, Parcel, Pending, Sender};
pub use hawser_sim::world::Death::{Blackout, Crash, PowerLoss};
pub use hawser_sim::world::{Bay, ObstacleId, Pace, Packet};
pub use hawser_sim::{Setup, Sim};
pub use hawser_storage::fs::Fault;

/// Three brokers, one partition that [`A`] leads, and a producer for it.
pub fn three_replicas() -> (Sim, PartitionId, Sender) {
    three_replicas_in(Setup::default())
}

pub fn three_replicas_in(setup: Setup) -> (Sim, PartitionId, Sender) {
    let mut sim = Sim::with(setup);
    let scans = sim.create_partition([A, B, C]);
    let truck = sim.sender(scans);
    (sim, scans, truck)
}

/// So little is kept in memory that history must come from disks, a few records at a time.
pub fn short_memory(brokers: u32) -> Setup {
    let mut setup = Setup { brokers, ..Setup::default() };
    setup.broker.tail_bytes = 1;
    setup.broker.replay_bytes = 1000;
    setup.broker.backfill_chunk_bytes = 1000;
    setup
}

/// Batches stay in the journal, unless a disk fills up.
pub fn never_sorting(mut setup: Setup) -> Setup {
    setup.storage.sort_delay = Some(seconds(3600));
    setup
}

/// Writes enough to fill several segments, and returns what it wrote.
pub fn write_history(sim: &mut Sim, sender: &mut Sender, records: usize) -> Vec<String> {
    let values: Vec<String> = (0..records).map(|number| format!("{number:.<300}")).collect();
    for value in &values {
        sim.write(&sender.pack(value));
    }
    values
}

pub fn cut_off(sim: &mut Sim, node: NodeId) -> ObstacleId {
    sim.lose(move |packet| packet.from == node || packet.to == node)
}

/// Gets a batch onto its leader's disk, and no follower's.
pub fn strand(sim: &mut Sim, leader: NodeId, parcel: &Parcel) -> Pending {
    let before = sim.on_disk(parcel.partition, leader);
    sim.lose(move |packet| packet.from == leader && is_feed(packet));
    let pending = sim.send(leader, parcel);
    sim.run_until(|sim| sim.on_disk(parcel.partition, leader) > before);
    pending
}

/// Kills a broker, and waits until it has left the ISR. The next write releases it.
pub fn lose_follower(sim: &mut Sim, partition: PartitionId, node: NodeId) {
    sim.kill(node, Crash);
    sim.run_until(|sim| sim.state(partition, node) != Some(InSync));
    sim.run_for(millis(20));
}

/// Has a follower released although it gets every record: its leader never hears that it has this
/// one. Returns the record's offset. The follower stays unheard until the obstacle is cleared.
pub fn let_go(sim: &mut Sim, node: NodeId, parcel: &Parcel) -> (u64, ObstacleId) {
    let unheard = sim.lose(move |packet| packet.from == node && is_pull(packet));
    let offset = sim.write(parcel);
    assert_eq!(sim.state(parcel.partition, node), Some(Behind));
    (offset, unheard)
}

/// The offset at which the partition's log resumed after the latest skip.
pub fn resumed_at(sim: &Sim, partition: PartitionId) -> u64 {
    sim.partition(partition).skips.last().expect("offsets were skipped").to.get()
}

pub fn status(sim: &mut Sim, via: NodeId) -> Status {
    let id = sim.ask(via, Request::Status);
    sim.run_until(|sim| sim.answer_to(id).is_some());
    let Some(Some(Reply::Status(status))) = sim.answer_to(id) else { panic!("no status") };
    Status::clone(status)
}

/// Lets the brokers report, and runs `hawser resume`. Like that command, it asks again while they have not.
/// Unless it accepts a loss, it may help only partitions that may wait for an operator.
pub fn resume(sim: &mut Sim, asked: &Resume) {
    sim.run_for(seconds(3));
    if asked.empty_disks || asked.restored {
        sim.go_on_without_emptied_brokers();
    }
    for _ in 0..20 {
        let cluster = sim.cluster();
        let unaided = cluster.partitions().filter(|(_, it)| {
            !asked.restored && !sim.checks.may_need_an_operator(it, |it| !cluster.is_healthy(it))
        });
        let unaided = Vec::from_iter(unaided.map(|(id, it)| (id, it.evidence.forced.len())));
        match sim.operate(Operation::Resume(asked.clone())) {
            Err(it) if it.code == ErrorCode::CoordinatorLoadInProgress.code() => {
                sim.run_for(millis(500))
            }
            outcome => {
                for (id, forced) in unaided {
                    let is_helped = sim.partition(id).evidence.forced.len() > forced;
                    assert!(!is_helped, "{id} should have needed no operator");
                }
                return outcome.unwrap();
            }
        }
    }
    panic!("the brokers have not reported");
}

pub fn resume_without<const N: usize>(sim: &mut Sim, brokers: [NodeId; N]) {
    resume(sim, &Resume { without: brokers.into(), ..Resume::default() });
}

pub fn resume_without_empty_disks(sim: &mut Sim) {
    resume(sim, &Resume { empty_disks: true, ..Resume::default() });
}

/// Every offline partition goes on from what is at hand, and skips offsets.
pub fn resume_as_restored(sim: &mut Sim) {
    resume(sim, &Resume { restored: true, ..Resume::default() });
}

/// The partition is offline, nothing has skipped offsets, and the status leads with this advice.
pub fn assert_waits(sim: &Sim, id: PartitionId, advice: &str) {
    let status = sim.status().expect("a controller is active");
    let topic = &sim.cluster().topic(id.topic).unwrap().name;
    let mut offline = status.under_replicated.iter().filter(|it| it.leader.is_none());
    assert!(offline.any(|it| (&it.topic, it.partition) == (topic, id.index)), "{id} has a leader");
    assert_eq!(status.skipped_offsets, []);
    let causes = status.offline_causes;
    assert!(causes.iter().any(|it| it.text.contains(advice)), "{causes:?}");
}

pub fn lead_again(sim: &mut Sim, partition: PartitionId, preferred: NodeId) {
    sim.run_until(|sim| sim.state(partition, preferred) == Some(InSync));
    sim.operate(Operation::ElectPreferred(partition)).unwrap();
    sim.run_until(|sim| sim.leader(partition) == Some(preferred));
}

pub fn reassign<const N: usize>(sim: &mut Sim, partition: PartitionId, brokers: [NodeId; N]) {
    let brokers = brokers.into();
    sim.operate(Operation::Reassign { partition, brokers, may_change_replication_factor: false })
        .unwrap();
}

/// Changes a topic setting through the broker `via`.
pub fn configure(sim: &mut Sim, via: NodeId, partition: PartitionId, name: &str, value: &str) {
    let edits = vec![(name.to_owned(), Edit::Set(value.to_owned()))];
    let topics = vec![ConfigChange { topic: partition.topic, replace_all: false, edits }];
    let id = sim.ask(via, Request::AlterTopics { topics, validate_only: false });
    sim.run_until(|sim| sim.answer_to(id).is_some());
    assert_eq!(sim.answer_to(id), Some(&Some(Reply::Each(vec![Ok(())]))));
}

pub fn brokers_of(sim: &Sim, partition: PartitionId) -> Vec<NodeId> {
    sim.partition(partition).replicas.iter().map(|replica| replica.node).collect()
}

pub fn start_all(sim: &mut Sim) {
    sim.nodes().for_each(|node| sim.start(node));
}

pub fn is_feed(packet: &Packet) -> bool {
    matches!(packet.message, Some(Message::Feed(_)))
}

pub fn is_pull(packet: &Packet) -> bool {
    matches!(packet.message, Some(Message::Pull(_)))
}

pub fn is_backfill(packet: &Packet) -> bool {
    packet.message.as_ref().is_some_and(|message| message.channel() == Channel::Bulk)
}

pub fn proposes_a_joiner(packet: &Packet) -> bool {
    let Some(Message::ToController(FromBroker::Heartbeat(heartbeat))) = &packet.message else {
        return false;
    };
    heartbeat.proposals.iter().any(|proposal| !proposal.join.is_empty())
}
