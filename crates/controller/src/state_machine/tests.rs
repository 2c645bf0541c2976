//! Each story builds only the part that it is about, and a pending image.

use std::time::Duration;

use hawser_model::metadata::{
    Address, BrokerState, Disk, DiskState, Partition, Record, ReplicaState,
};
use hawser_model::{DiskId, Instant, NodeId, Nonce, PartitionId};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::{Layout, NewTopic};
use hawser_protocol::peer::control::{Registration, WitnessReport};

use super::brokers::{Admission, Sessions};
use super::index::place;
use super::outcome::{Outcome, reject};
use super::repair::{Repair, RepairAction};
use super::{PendingImage, topics};
use crate::Settings;
use crate::image::MetadataImage;

/// Four live brokers with a disk each, and one partition on the first three.
fn cluster() -> (PendingImage, PartitionId) {
    let image = MetadataImage::default();
    let mut pending = PendingImage::new(Instant::default(), &image, &Settings::default());
    let mut sessions = Sessions::new(&pending);
    for id in (1..=4).map(NodeId::new) {
        assert_eq!(sessions.register(&mut pending, id, &registration()), Admission::Accepted);
        let mut broker = pending.broker(id).clone();
        let disk = Disk {
            path: "/data".to_owned(),
            state: DiskState::Online,
            broker_epoch: broker.broker_epoch,
            disk_session: Nonce::new(1),
        };
        broker.disks.insert(DiskId::new(1), disk);
        pending.put_broker(broker);
    }
    let layout = Layout::Assigned(vec![[1, 2, 3].map(NodeId::new).to_vec()]);
    let topic = NewTopic { name: "scans".to_owned(), layout, settings: Default::default() };
    let created = topics::create_topics(&mut pending, &[topic], false).remove(0).unwrap();
    (pending, PartitionId { topic: created.id.unwrap(), index: 0 })
}

fn registration() -> Registration {
    Registration {
        boot: Nonce::new(1),
        replaces: None,
        rack: None,
        kafka: Address { host: "localhost".to_owned(), port: 9092 },
        peer: Address { host: "localhost".to_owned(), port: 9093 },
        witness_report: WitnessReport::Seen(None),
        clock: Default::default(),
    }
}

#[test]
fn brokers_that_time_out_together_do_not_inherit_each_others_leaderships() {
    let (mut pending, id) = cluster();
    let (mut sessions, before) = (Sessions::new(&pending), pending.partition(id).epoch);

    pending.advance(pending.now() + pending.settings().broker_session_timeout);
    sessions.fence_timed_out_brokers(&mut pending);

    assert!(pending.cluster().brokers().all(|broker| broker.state == BrokerState::Fenced));
    assert_eq!((pending.partition(id).leader, pending.partition(id).epoch), (None, before.next()));
}

#[test]
fn a_dead_brokers_replica_is_rebuilt_only_after_the_grace_period() {
    let (mut pending, id) = cluster();
    let (mut repair, grace) = (Repair::default(), pending.settings().repair_grace);
    let dead = place(&pending.partition(id).replicas[2]);
    Sessions::new(&pending).peer_down(&mut pending, dead.broker);

    repair.run(&mut pending);
    pending.advance(pending.now() + (grace - Duration::from_secs(1)));
    repair.run(&mut pending);
    assert_eq!(repair.action(&pending, dead), RepairAction::Grace(Duration::from_secs(1)));
    assert_eq!(pending.partition(id).moving, None);

    pending.advance(pending.now() + Duration::from_secs(1));
    repair.run(&mut pending);
    assert!(pending.partition(id).replicas.iter().any(|replica| replica.node == NodeId::new(4)));
}

fn record_edited(edit: impl FnOnce(&mut Partition)) {
    let (mut pending, id) = cluster();
    let mut partition = pending.partition(id).clone();
    partition.version = partition.version.next();
    edit(&mut partition);
    pending.record(Record::Partition(id, partition));
}

#[test]
#[should_panic(expected = "an epoch did not rise")]
fn a_new_leader_in_an_old_epoch_never_reaches_the_log() {
    record_edited(|partition| partition.leader = Some(partition.replicas[1].id));
}

#[test]
#[should_panic(expected = "the leader and the ISR disagree")]
fn a_leader_outside_the_isr_never_reaches_the_log() {
    record_edited(|partition| partition.replicas[0].state = ReplicaState::Behind);
}

#[test]
#[should_panic(expected = "a rejected request changed something")]
fn a_rejected_request_that_changed_something_never_reaches_the_log() {
    let (mut pending, id) = cluster();
    let _: Outcome = pending.all_or_nothing(|pending| {
        topics::delete_topic(pending, id.topic)?;
        reject(ErrorCode::InvalidRequest, "too late")
    });
}
