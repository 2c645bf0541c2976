//! Each story builds only the part that it is about, and a pending image.

use std::time::Duration;

use hawser_model::metadata::{
    Address, BrokerState, Controller, Disk, DiskState, Intent, LogStart, Partition, Position,
    Record, ReplicaState,
};
use hawser_model::{DiskId, FeatureLevel, FeatureLevels, Instant, NodeId, Nonce, PartitionId};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::{Layout, NewTopic, Place};
use hawser_protocol::peer::control::{Registration, WitnessReport};
use hawser_storage::fs::Space;

use super::brokers::{Admission, Sessions};
use super::features::raise_feature_level;
use super::held_names::HeldNames;
use super::index::place;
use super::outcome::{Outcome, reject};
use super::repair::{Repair, RepairAction};
use super::{PendingImage, topics};
use crate::Settings;
use crate::heard::HeardController;
use crate::image::MetadataImage;

pub const EMPTY: Space = Space { total_bytes: 1 << 50, free_bytes: 1 << 50 };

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
            is_slow: false,
        };
        broker.disks.insert(DiskId::new(1), disk);
        pending.put_broker(broker);
        pending.set_space(Place { broker: id, disk: DiskId::new(1) }, EMPTY);
    }
    let layout = Layout::Assigned(vec![[1, 2, 3].map(NodeId::new).to_vec()]);
    let topic = NewTopic { name: "scans".to_owned(), layout, settings: Default::default() };
    let created = topics::create_topics(&mut pending, &HeldNames::default(), &[topic], false)
        .remove(0)
        .unwrap();
    (pending, PartitionId { topic: created.id.unwrap(), index: 0 })
}

pub fn registration() -> Registration {
    Registration {
        boot: Nonce::new(1),
        replaces: None,
        rack: None,
        kafka: Address { host: "localhost".to_owned(), port: 9092 },
        listeners: Default::default(),
        peer: Address { host: "localhost".to_owned(), port: 9093 },
        witness_report: WitnessReport::Seen(None),
        clock: Default::default(),
        feature_levels: FeatureLevels::SUPPORTED,
        has_object_store: false,
        unanswered_for: Default::default(),
        standbys: Vec::new(),
        metadata_copy: None,
        unreadable_disks: 0,
        echoes: None,
        disks: Vec::new(),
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

    repair.run(&mut pending, &Default::default());
    pending.advance(pending.now() + (grace - Duration::from_secs(1)));
    repair.run(&mut pending, &Default::default());
    assert_eq!(repair.action(&pending, dead), RepairAction::Grace(Duration::from_secs(1)));
    assert_eq!(pending.partition(id).moving, None);

    pending.advance(pending.now() + Duration::from_secs(1));
    repair.run(&mut pending, &Default::default());
    assert!(pending.partition(id).replicas.iter().any(|replica| replica.node == NodeId::new(4)));
}

/// What a new process of broker 1 sends once the controller has challenged it.
fn answer_to_challenge(pending: &mut PendingImage, boot: u64) -> Registration {
    let first = Registration { boot: Nonce::new(boot), ..registration() };
    let Admission::Challenged(latest) = register(pending, &first) else { panic!("no challenge") };
    Registration { replaces: Some(latest), ..first }
}

fn register(pending: &mut PendingImage, registration: &Registration) -> Admission {
    Sessions::new(pending).register(pending, NodeId::new(1), registration)
}

/// The simulator found this as seed 81102586.
#[test]
fn a_dead_process_cannot_displace_its_successor_by_answering_a_challenge_that_was_not_committed() {
    let (mut lost, _) = cluster();
    let second = answer_to_challenge(&mut lost, 2);
    assert_eq!(register(&mut lost, &second), Admission::Accepted);
    let delayed = answer_to_challenge(&mut lost, 3);

    // The next controller knows nothing of that, and gives the same broker epoch to a fourth.
    let (mut pending, _) = cluster();
    let fourth = answer_to_challenge(&mut pending, 4);
    assert_eq!(register(&mut pending, &fourth), Admission::Accepted);
    register(&mut pending, &delayed);

    assert_eq!(pending.broker(NodeId::new(1)).boot, fourth.boot);
}

#[test]
fn a_process_with_other_disks_takes_a_silent_brokers_id_only_after_the_grace_period() {
    let (id, peer) = (NodeId::new(1), Address { host: "elsewhere".to_owned(), port: 9093 });
    let (boot, replaces) = (Nonce::new(2), Some(Nonce::new(1)));
    let grace = Settings::default().repair_grace;
    for (disk, silence, has_ended, expected) in [
        (2, grace / 2, false, Admission::Postponed),
        (2, grace, false, Admission::Accepted),
        (2, grace / 2, true, Admission::Accepted),
        (1, grace / 2, false, Admission::Accepted),
    ] {
        let (mut pending, _) = cluster();
        let mut sessions = Sessions::new(&pending);
        pending.advance(pending.now() + silence);
        sessions.fence_timed_out_brokers(&mut pending);
        if has_ended {
            sessions.peer_down(&mut pending, id);
        }
        let (peer, disks) = (peer.clone(), vec![DiskId::new(disk)]);
        let second = Registration { boot, replaces, peer, disks, ..registration() };
        assert_eq!(sessions.register(&mut pending, id, &second), expected);
    }
}

const NEXT: FeatureLevel = FeatureLevel::new(FeatureLevel::NEWEST.get() + 1);
const UPGRADED: FeatureLevels = FeatureLevels { oldest: FeatureLevel::OLDEST, newest: NEXT };

fn restart_as(pending: &mut PendingImage, id: u32, feature_levels: FeatureLevels) -> Admission {
    let known = pending.broker(NodeId::new(id)).clone();
    let (boot, replaces) = (Nonce::new(known.boot.get() + 1), Some(known.boot));
    let registration = Registration { boot, replaces, feature_levels, ..registration() };
    Sessions::new(pending).register(pending, known.id, &registration)
}

#[test]
fn the_feature_level_rises_only_once_every_node_supports_it_and_then_keeps_old_builds_out() {
    let (mut pending, _) = cluster();
    let controller = Controller::voter(NodeId::new(1001), registration().peer);
    let (old, new) = ((controller.id, FeatureLevels::SUPPORTED), (controller.id, UPGRADED));
    pending.record(Record::Controllers(vec![controller]));
    let heard_of =
        |&(id, levels): &_| HeardController { id, levels, topic_defaults: None, is_full: false };
    let raise = |pending: &mut PendingImage, heard: &[_]| {
        raise_feature_level(pending, &heard.iter().map(heard_of).collect(), NEXT, false)
            .map_err(|it| it.message)
    };

    (1..=4).for_each(|id| _ = restart_as(&mut pending, id, UPGRADED));
    assert!(raise(&mut pending, &[old]).unwrap_err().contains("controller 1001 supports"));
    assert!(raise(&mut pending, &[]).unwrap_err().contains("controller 1001 does not answer"));

    // A broker that was rolled back blocks the upgrade even while it is down.
    assert_eq!(restart_as(&mut pending, 2, FeatureLevels::SUPPORTED), Admission::Accepted);
    Sessions::new(&pending).peer_down(&mut pending, NodeId::new(2));
    assert!(raise(&mut pending, &[new]).unwrap_err().contains("broker 2 supports"));
    assert_eq!(pending.cluster().feature_level(), FeatureLevel::OLDEST);

    restart_as(&mut pending, 2, UPGRADED);
    raise(&mut pending, &[new]).unwrap();
    assert_eq!(pending.cluster().feature_level(), NEXT);
    assert!(matches!(restart_as(&mut pending, 2, FeatureLevels::SUPPORTED), Admission::Refused(_)));
    assert!(
        raise_feature_level(&mut pending, &vec![heard_of(&new)], FeatureLevel::OLDEST, false)
            .is_err()
    );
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
        topics::delete_topic(pending, &mut HeldNames::default(), id.topic)?;
        reject(ErrorCode::InvalidRequest, "too late")
    });
}

fn raise_to_the_newest_level(pending: &mut PendingImage) {
    raise_feature_level(pending, &Default::default(), FeatureLevel::NEWEST, false).unwrap();
}

#[test]
fn what_was_asked_for_before_an_upgrade_is_given_to_the_brokers_to_store() {
    let (mut pending, id) = cluster();
    pending.pin(id, &[1, 2, 3].map(NodeId::new));
    assert_eq!(pending.cluster().intents().iter().count(), 0);

    raise_to_the_newest_level(&mut pending);

    assert!(pending.cluster().intents().iter().map(|it| it.0).eq([Intent::Pin(id)]));
}

#[test]
fn no_decision_of_an_operator_on_a_loss_passes_for_a_failover() {
    let decisions: [fn(&mut Partition); 2] = [
        |it| it.written_off = Some(Box::default()),
        |it| crate::rules::note_forced(it, Default::default(), Default::default()),
    ];
    for decide in decisions {
        let (mut pending, id) = cluster();
        raise_to_the_newest_level(&mut pending);
        pending.record(Record::Genesis(Default::default()));
        let (mut cluster, mut partition) =
            (pending.cluster().clone(), pending.partition(id).clone());
        cluster.reach(Position { term: 1, index: 1 });

        decide(&mut partition);
        cluster.apply(&Record::Partition(id, partition));
        cluster.reach(Position { term: 1, index: 2 });

        assert_eq!(cluster.witness().unwrap().last_structural, cluster.position);
    }
}

#[test]
fn restarted_controllers_put_an_announced_log_start_in_force_since_it_may_have_been_shown() {
    for follows_restart in [false, true] {
        let (mut pending, id) = cluster();
        let start =
            LogStart { epoch: pending.partition(id).epoch, offset: hawser_model::Offset::new(7) };
        pending.record(Record::Intent(Intent::Start(id, start), Some(0)));

        super::LogStarts::inheriting(&mut pending, 1, follows_restart);

        assert_eq!(pending.partition(id).start == start, follows_restart);
    }
}
