//! Topics are created, placed, grown, altered and deleted.

use std::collections::BTreeSet;

use hawser_controller::{Event, Settings};
use hawser_model::metadata::{DiskState, LogStart, Topic};
use hawser_model::{Cleanup, NodeId, Nonce, Offset};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::Message;
use hawser_protocol::peer::admin::{
    ConfigChange, DeletionReason, Edit, Layout, NewPartitions, NewTopic, Reply, Request,
    StartProposal,
};
use hawser_protocol::peer::control::{AsOf, AskId, FromBroker};

use crate::world::*;

fn counts(partitions: u32, replicas: u16) -> Layout {
    Layout::Counts { partitions: Some(partitions), replicas: Some(replicas) }
}

#[test]
fn an_impossible_topic_gets_kafkas_error_and_changes_nothing() {
    let mut world = World::with_brokers(3);
    world.create_topic("scans", 1);
    let mut before = world.cluster().clone();

    for (name, layout, code) in [
        ("scans", counts(1, 1), ErrorCode::TopicAlreadyExists),
        ("no spaces", counts(1, 1), ErrorCode::InvalidTopicException),
        ("t", counts(0, 1), ErrorCode::InvalidPartitions),
        ("t", counts(u32::MAX, 3), ErrorCode::PolicyViolation),
        ("t", counts(1, 0), ErrorCode::InvalidReplicationFactor),
        ("t", counts(1, 4), ErrorCode::InvalidReplicationFactor),
        ("t", Layout::Assigned(vec![vec![A, A]]), ErrorCode::InvalidReplicaAssignment),
        ("t", Layout::Assigned(vec![vec![A, D]]), ErrorCode::InvalidReplicaAssignment),
        ("t", Layout::Assigned(vec![vec![A], vec![A, B]]), ErrorCode::InvalidReplicaAssignment),
    ] {
        assert_eq!(world.try_create(name, layout).unwrap_err().code, code.code(), "{code:?}");
    }
    before.position = world.cluster().position;
    assert_eq!(world.cluster(), &before);
}

#[test]
fn the_brokers_own_topics_are_compacted_whoever_creates_them() {
    let mut world = World::with_brokers(3);
    let settings = [("cleanup.policy".to_owned(), "delete".to_owned())].into();
    let expiring = NewTopic { name: Topic::GROUPS.to_owned(), layout: counts(1, 3), settings };

    let reply = world.ask(Request::CreateTopics { topics: vec![expiring], validate_only: false });
    assert!(matches!(reply, Reply::Created(results) if results[0].is_err()));

    let created = world.try_create(Topic::GROUPS, counts(1, 3)).unwrap();
    assert_eq!(created.settings.cleanup, Cleanup { delete: false, compact: true });
}

#[test]
fn a_full_cluster_says_which_setting_to_raise_and_accepts_topics_again_after_a_deletion() {
    for (settings, setting) in [
        (Settings { max_topics: 1, ..Settings::default() }, "max_topics"),
        (Settings { max_replicas: 14, ..Settings::default() }, "max_replicas"),
        (Settings { max_replicas_per_broker: 4, ..Settings::default() }, "max_replicas_per_broker"),
    ] {
        let mut world = World::new(0, 1, 3, settings);
        let scans = world.create_topic("scans", 4)[0].topic;

        let refusal = world.try_create("routes", counts(1, 3)).unwrap_err();
        assert_eq!(refusal.code, ErrorCode::PolicyViolation.code());
        assert!(refusal.message.ends_with(setting), "{}", refusal.message);
        let topics = vec![NewPartitions { topic: scans, total: 5, assigned: None }];
        let grown = world.ask(Request::CreatePartitions { topics, validate_only: true });
        assert!(matches!(grown, Reply::Each(it) if it[0].is_ok() == (setting == "max_topics")));

        world.ask(Request::DeleteTopics(vec![scans]));
        world.try_create("routes", counts(4, 3)).unwrap();
    }
}

#[test]
fn a_default_topic_has_three_replicas_even_while_a_broker_is_down() {
    for (brokers, replicas, min_isr) in [(3, 3, 2), (5, 3, 2)] {
        let mut world = World::with_brokers(brokers);
        world.kill(A);
        let scans = world.create_topic("scans", 1)[0];
        assert_eq!(world.nodes(scans).len(), replicas);
        assert_eq!(world.partition(scans).min_isr, min_isr);
        assert!(world.partition(scans).meets_min_isr());
    }
}

#[test]
fn a_default_topic_is_refused_until_there_are_brokers_for_all_its_replicas() {
    let mut world = World::with_brokers(0);
    let default = || Layout::Counts { partitions: None, replicas: None };
    for _ in 0..2 {
        world.add_broker(None);
        world.run_for(seconds(1));
        for name in ["scans", Topic::GROUPS, Topic::TRANSACTIONS] {
            let refusal = world.try_create(name, default()).unwrap_err();
            assert_eq!(refusal.code, ErrorCode::InvalidReplicationFactor.code());
            assert!(
                refusal.message.contains("controller.default_replication_factor"),
                "{}",
                refusal.message
            );
        }
    }

    world.add_broker(None);
    world.run_for(seconds(1));
    assert_eq!(world.try_create("scans", default()).unwrap().replicas, 3);
}

#[test]
fn a_min_isr_above_the_replication_factor_is_taken_as_in_kafka_and_kept_as_it_was_set() {
    let mut world = World::with_brokers(3);
    let (name, four) = ("min.insync.replicas".to_owned(), "4".to_owned());

    let layout = Layout::Counts { partitions: None, replicas: None };
    let settings = [(name.clone(), four.clone())].into();
    let topics = vec![NewTopic { name: "routes".to_owned(), layout, settings }];
    let reply = world.ask(Request::CreateTopics { topics, validate_only: false });
    let Reply::Created(results) = reply else { panic!() };
    assert_eq!(results[0].as_ref().unwrap().settings.min_isr, 4);

    let topic = world.create_topic("scans", 1)[0].topic;
    let topics =
        vec![ConfigChange { topic, replace_all: false, edits: vec![(name, Edit::Set(four))] }];
    let reply = world.ask(Request::AlterTopics { topics, validate_only: false });
    let Reply::Each(results) = reply else { panic!() };
    assert_eq!(results, [Ok(())]);
    assert_eq!(world.cluster().topic(topic).unwrap().settings.min_isr, 4);
}

#[test]
fn a_creation_repeated_to_the_next_controller_gets_the_same_answer() {
    let mut world = World::new(0, 3, 3, Settings::default());
    let id = AskId { boot: Nonce::new(1), serial: 1 };
    let first = world.ask_as(id, creation("scans", counts(1, 3)), seconds(1)).unwrap();

    world.kill(world.active().unwrap());

    assert_eq!(world.ask_as(id, creation("scans", counts(1, 3)), seconds(1)), Some(first));
}

#[test]
fn a_late_repeat_of_a_creation_does_not_bring_a_deleted_topic_back() {
    let id = AskId { boot: Nonce::new(1), serial: 1 };
    let topic = |number| NewTopic {
        name: format!("scans-{number}"),
        layout: counts(1, 3),
        settings: Default::default(),
    };
    // A reply too long to keep, a request that changed nothing, and one that is long past.
    for (topics, existed, later_requests) in [(600, false, 0), (1, true, 0), (1, false, 300)] {
        let mut world = World::new(0, 3, 3, Settings::default());
        let topics = (0..topics).map(topic).collect();
        let request = Request::CreateTopics { topics, validate_only: false };
        if existed {
            world.ask(request.clone());
        }
        world.ask_as(id, request.clone(), seconds(5)).unwrap();
        world.ask(Request::DeleteTopics(vec![world.cluster().topic_named("scans-0").unwrap().id]));
        for number in 0..later_requests {
            world.create_topic(&format!("bills-{number}"), 1);
        }

        world.kill(world.active().unwrap());
        world.ask(Request::Barrier);
        world.ask_as(id, request, seconds(5));

        assert!(world.cluster().topic_named("scans-0").is_none(), "{existed}, {later_requests}");
    }
}

#[test]
fn a_topic_grows_is_altered_and_is_deleted() {
    let mut world = World::with_brokers(3);
    let scans = world.create_topic("scans", 1)[0];
    let (topic, validate_only, done) = (scans.topic, false, Reply::Each(vec![Ok(())]));

    let topics = vec![NewPartitions { topic, total: 3, assigned: None }];
    assert_eq!(world.ask(Request::CreatePartitions { topics, validate_only }), done);
    assert_eq!([A, B, C].map(|id| world.leaders_on(id)), [1, 1, 1]);

    let edits = vec![
        ("min.insync.replicas".to_owned(), Edit::Set("3".to_owned())),
        ("cleanup.policy".to_owned(), Edit::Append("compact".to_owned())),
    ];
    let topics = vec![ConfigChange { topic, replace_all: false, edits }];
    assert_eq!(world.ask(Request::AlterTopics { topics, validate_only }), done);
    let cleanup = world.cluster().topic(topic).unwrap().settings.cleanup;
    assert!(cleanup.compact && cleanup.delete);
    assert_eq!(world.partition(scans).min_isr, 3);

    assert_eq!(world.ask(Request::DeleteTopics(vec![topic])), done);
    assert_ne!(world.create_topic("scans", 1)[0].topic, topic);
}

#[test]
fn replicas_go_to_different_racks_evenly_and_to_few_peers() {
    let mut world = World::with_brokers(0);
    (0..60).for_each(|n| world.add_broker(Some(&format!("rack-{}", n % 5))));
    world.run_for(seconds(2));

    let partitions = world.create_topic("scans", 2000);

    let rack = |id: &NodeId| world.brokers[id].rack.clone();
    let sets: Vec<_> = partitions.iter().map(|&id| world.nodes(id)).collect();
    assert!(sets.iter().all(|set| set.iter().map(rack).collect::<BTreeSet<_>>().len() == 3));
    for &id in world.brokers.keys() {
        let peers: BTreeSet<_> = sets.iter().filter(|set| set.contains(&id)).flatten().collect();
        assert!((8..=17).contains(&peers.len()), "{id} and its peers are {}", peers.len());
        assert!((95..=105).contains(&world.replicas_on(id)), "{id} has {}", world.replicas_on(id));
        assert!((31..=36).contains(&world.leaders_on(id)), "{id} leads {}", world.leaders_on(id));
    }
}

#[test]
fn large_topics_are_created_one_after_another_as_the_brokers_take_them_up() {
    let mut world = World::with_brokers(3);
    let active = world.active().unwrap();
    world.paused.extend([B, C]);
    for serial in 0..4 {
        let id = AskId { boot: Nonce::default(), serial };
        let request = creation(&format!("scans-{serial}"), counts(1000, 3));
        let message =
            Message::ToController(FromBroker::Ask { id, request, witness: None, as_of: None });
        world.tell(active, Event::Message { from: A, message });
    }
    let created = |world: &World| world.cluster().partitions().count();

    world.run_for(seconds(1));
    assert_eq!(created(&world), 1000, "most brokers have not applied the first");
    world.run_for(millis(1500));
    assert_eq!(created(&world), 2000, "but they are not awaited for ever");
    world.paused.clear();
    world.wait_for(seconds(1), |world| created(world) == 4000).unwrap();
}

#[test]
fn log_start_offsets_are_committed_in_batches_however_often_they_are_proposed() {
    let mut world = World::with_brokers(3);
    let (active, partitions) = (world.active().unwrap(), world.create_topic("scans", 200));
    let first_entry = world.cluster().position.index;

    for (serial, &partition) in (0..).zip(&partitions) {
        let start = LogStart { epoch: world.partition(partition).epoch, offset: Offset::new(7) };
        let proposal = StartProposal { partition, start, reason: DeletionReason::DeleteRecords };
        let id = AskId { boot: Nonce::default(), serial };
        let request = Request::AdvanceLogStarts(vec![proposal]);
        let message =
            Message::ToController(FromBroker::Ask { id, request, witness: None, as_of: None });
        world.tell(active, Event::Message { from: A, message });
        world.run_for(millis(5));
    }
    world.run_for(millis(500));

    assert!(partitions.iter().all(|&id| world.partition(id).start.offset == Offset::new(7)));
    let entries = world.cluster().position.index - first_entry;
    assert!(entries <= 25, "each of {entries} entries was sent to every broker");
}

#[test]
fn changes_to_the_configs_of_many_topics_wait_for_the_brokers_too() {
    let mut world = World::with_brokers(3);
    let topics: Vec<_> =
        (0..10).map(|it| world.create_topic(&it.to_string(), 1)[0].topic).collect();
    world.settle();
    let active = world.active().unwrap();
    world.paused.extend([B, C]);
    for serial in 1..=300 {
        let edits = vec![("retention.ms".to_owned(), Edit::Set(serial.to_string()))];
        let alter = |&topic| ConfigChange { topic, replace_all: false, edits: edits.clone() };
        let request = Request::AlterTopics {
            topics: topics.iter().map(alter).collect(),
            validate_only: false,
        };
        let id = AskId { boot: Nonce::default(), serial: 1_000_000 + serial };
        let message =
            Message::ToController(FromBroker::Ask { id, request, witness: None, as_of: None });
        world.tell(active, Event::Message { from: A, message });
    }
    let retention =
        |world: &World| world.cluster().topic(topics[0]).unwrap().settings.retention.age;

    world.run_for(seconds(1));
    assert!(retention(&world) <= Some(millis(100)), "most brokers have applied none of them");
    world.paused.clear();
    world.wait_for(seconds(1), |world| retention(world) == Some(millis(300))).unwrap();
}

#[test]
fn no_partition_starts_out_on_failed_disks_alone() {
    let fail_disks = |world: &mut World, id| {
        world.broker(id).disks.iter_mut().for_each(|disk| disk.state = DiskState::Failed);
        world.run_for(seconds(1));
    };
    let mut world = World::with_brokers(4);
    [B, C].into_iter().for_each(|id| fail_disks(&mut world, id));

    world.try_create("scans", counts(6, 3)).unwrap();
    assert_eq!(world.replicas_on(A), 6);
    let refusal = world.try_create("chosen", Layout::Assigned(vec![vec![B, C]])).unwrap_err();
    assert_eq!(refusal.code, ErrorCode::InvalidReplicaAssignment.code());

    fail_disks(&mut world, A);
    let late = NewTopic { name: "late".into(), layout: counts(1, 2), settings: Default::default() };
    let request = Request::CreateTopics { topics: vec![late], validate_only: false };
    assert_eq!(world.try_ask(request, seconds(5)), None);
    assert!(world.cluster().topic_named("late").is_none());
}

/// The command line's first try is always refused like this. Its second is what frees full disks.
#[test]
fn a_refusal_does_not_wait_for_brokers_that_store_nothing() {
    let mut world = World::with_brokers(3);
    let [old, other] = ["old", "other"].map(|name| world.create_topic(name, 1)[0].topic);
    world.paused.extend([B, C]);
    let [unstored, refused] = [1, 2].map(|serial| AskId { boot: Nonce::new(7), serial });

    for (id, topic, as_of) in [(unstored, other, None), (refused, old, Some(AsOf::default()))] {
        let request = Request::DeleteTopics(vec![topic]);
        let message = Message::ToController(FromBroker::Ask { id, request, witness: None, as_of });
        world.tell(world.active().unwrap(), Event::Message { from: A, message });
        world.run_for(millis(100));
    }

    assert!(!world.answers.contains_key(&unstored) && world.answers.contains_key(&refused));
}
