//! What the tests of the parts share: a broker that leads one partition, and needs no follower.

use std::time::Duration;

use hawser_model::metadata::{
    Address, Broker, BrokerState, Disk, DiskState, Partition, Position, Record, Replica,
    ReplicaState,
};
use hawser_model::{
    DiskId, FeatureLevels, MetadataLogId, NodeId, Nonce, Now, PartitionId, ReplicaId, Timestamp,
    TopicId,
};
use hawser_protocol::batch::{Builder, Submitted};
use hawser_replication::{LocalReplica, Log};
use hawser_storage::{Command, Completion, MetadataOutcome};

use crate::config::{Config, Settings};
use crate::env::Shared;
use crate::event::{DiskSlot, Effect};
use crate::input::DiskEvent;
use crate::outbox::Outbox;
use crate::producer_ids::ProducerIdKey;
use crate::recovered_disk::RecoveredDisk;
use crate::replica_manager::ReplicaManager;
use crate::waiter::Waiter;

pub const SCANS: PartitionId = PartitionId { topic: TopicId::new(1), index: 0 };
pub const REPLICA: ReplicaId = ReplicaId::new(1);
pub const SLOT: DiskSlot = DiskSlot(0);
pub const SECOND: Duration = Duration::from_secs(1);
pub const OWN: NodeId = NodeId::new(1);
pub const DISK: DiskId = DiskId::new(1);

pub fn partition() -> Partition {
    Partition {
        version: Default::default(),
        epoch: Default::default(),
        leader: Some(REPLICA),
        replicas: vec![Replica { id: REPLICA, node: OWN, disk: DISK, state: ReplicaState::InSync }],
        min_isr: 1,
        known_committed: Default::default(),
        start: Default::default(),
        written_off: None,
        evidence: Default::default(),
        skips: Vec::new(),
        leader_gaps: Default::default(),
        tiered: None,
        moving: None,
    }
}

pub fn batch() -> Submitted {
    Builder::new().record(Timestamp::new(0), None, Some(b"parcel-17")).finish()
}

pub fn leader_of(partition: &Partition) -> LocalReplica {
    let log = Log::create(REPLICA, SCANS, Settings::default().log_limits());
    let mut replica = LocalReplica::new(REPLICA, SCANS, log);
    replica.assign(partition, true, Timestamp::default());
    replica
}

/// A registered broker's view, in which it leads the topic `scans`.
pub fn shared() -> Shared {
    let (address, boot) = (Address { host: "broker".to_owned(), port: 9092 }, Nonce::default());
    let config = Config {
        cluster: "test".to_owned(),
        id: OWN,
        boot,
        producer_id_key: ProducerIdKey([7; 16]),
        rack: None,
        kafka: address.clone(),
        listeners: Default::default(),
        peer: address.clone(),
        controllers: vec![NodeId::new(1001)],
        security: Default::default(),
        settings: Settings::default(),
    };
    let (path, broker_epoch) = ("disk".to_owned(), Default::default());
    let disk =
        Disk { path, state: DiskState::Online, broker_epoch, disk_session: boot, is_slow: false };
    let broker = Broker {
        id: OWN,
        broker_epoch,
        boot,
        chosen_range: None,
        first_disks: Vec::new(),
        state: BrokerState::Live,
        rack: None,
        kafka: address.clone(),
        listeners: Default::default(),
        peer: address,
        disks: [(DISK, disk)].into(),
        feature_levels: FeatureLevels::SUPPORTED,
        has_object_store: false,
    };
    let mut shared =
        Shared::new(config, Now { instant: Default::default(), wall: Timestamp::new(0) });
    for record in [
        Record::Genesis(MetadataLogId::new(1)),
        Record::Broker(broker.into()),
        Record::Topic { id: SCANS.topic, name: "scans".to_owned(), settings: Box::default() },
        Record::Partition(SCANS, partition()),
    ] {
        shared.view.cluster.apply(&record);
    }
    shared.view.cluster.reach(Position { term: 1, index: 1 });
    assert_eq!(shared.controller.check_registration(&shared.view), Ok(true));
    shared
}

/// A replica manager that has attached an empty disk, and created the replica of `scans` on it.
pub fn manager(shared: &mut Shared) -> ReplicaManager {
    let (mut manager, env) = (ReplicaManager::default(), &mut shared.env());
    let found = RecoveredDisk {
        disk: DISK,
        position: 0,
        closed_by: None,
        witness: None,
        lossy: false,
        damaged_end: false,
        corrupt: Vec::new(),
        severed: Vec::new(),
        without_state: Vec::new(),
        replicas: Vec::new(),
        metadata: None,
        credit_bytes: u64::MAX,
    };
    let opening = DiskEvent::Opening {
        path: "disk".to_owned(),
        disk_session: Nonce::default(),
        is_configured: true,
    };
    manager.take_disk_event(env, SLOT, opening);
    manager.take_disk_event(env, SLOT, DiskEvent::Opened(found.into()));
    assert_eq!(manager.attach_disks(env), Ok(()));
    let saved = Completion::Metadata(MetadataOutcome::Saved(env.view.cluster.witness().unwrap()));
    manager.take_disk_event(env, SLOT, DiskEvent::Completed(saved));
    manager
}

/// Ends a step, and returns its effects.
pub fn submit(shared: &mut Shared, manager: &mut ReplicaManager) -> Vec<Effect> {
    let mut effects = Vec::new();
    manager.settle_replicas(&mut shared.env());
    manager.submit(&mut shared.env());
    shared.out.flush(&mut effects);
    effects
}

/// Has the disk fsync the writes among these effects.
pub fn fsync(shared: &mut Shared, manager: &mut ReplicaManager, effects: &[Effect]) {
    for effect in effects {
        if let Effect::Disk { slot, command: Command::Write { ticket, .. } } = *effect {
            let durable = Completion::Durable { ticket, position: 0 };
            manager.take_disk_event(&mut shared.env(), slot, DiskEvent::Completed(durable));
        }
    }
    manager.settle_replicas(&mut shared.env());
}

/// A waiter that a test can tell from others.
pub fn waiter(number: u64) -> Waiter {
    Waiter::Operator(number)
}

/// Takes the waits that are over, each as its waiter's number and its outcome.
pub fn woken(out: &mut Outbox) -> Vec<String> {
    let all = std::iter::from_fn(|| out.pop_woken()).map(|woken| match woken {
        (Waiter::Operator(number), outcome) => format!("{number}: {outcome:?}"),
        other => format!("{other:?}"),
    });
    all.collect()
}
