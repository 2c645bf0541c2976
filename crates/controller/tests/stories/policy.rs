//! An operator fences tenants in.

use hawser_model::TopicId;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::{
    ConfigChange, Edit, Layout, NewPartitions, NewTopic, Operation, Rejection, Reply, Request,
};

use crate::topic_defaults::alter;
use crate::world::*;

const POLICY: &str = "partitions.min=2 partitions.max=10 replicas.min=2 replicas.max=3 min_isr.min=2 \
                      retention.min=1h retention.max=30days retention_bytes.min=1MiB \
                      protected_topics=ledger,audit.* exempt_topics=scratch-*";

fn set(world: &mut World, words: &str) -> Result<String, String> {
    let keys = words.split_whitespace().map(|it| format!("controller.policy.{it}"));
    alter(world, &Vec::from_iter(keys).join(" "))
}

/// The rule that a request has broken, or nothing.
fn rule<T>(outcome: Result<T, Rejection>) -> String {
    let Err(Rejection { code, message }) = outcome else { return String::new() };
    assert_eq!(code, ErrorCode::PolicyViolation.code(), "{message}");
    message.split_once("controller.policy.").unwrap().1.to_owned()
}

fn create(world: &mut World, name: &str, shape: (u32, u16), configs: &str) -> String {
    let pairs = configs.split_whitespace().filter_map(|it| it.split_once('='));
    let settings = pairs.map(|(key, value)| (key.to_owned(), value.to_owned())).collect();
    let layout = Layout::Counts { partitions: Some(shape.0), replicas: Some(shape.1) };
    let topics = vec![NewTopic { name: name.into(), layout, settings }];
    let Reply::Created(mut all) = world.ask(Request::CreateTopics { topics, validate_only: false })
    else {
        panic!("nothing was created")
    };
    rule(all.remove(0))
}

fn ask(world: &mut World, request: Request) -> String {
    let Reply::Each(mut all) = world.ask(request) else { panic!("no outcome") };
    rule(all.remove(0))
}

fn edit(world: &mut World, topic: TopicId, name: &str, edit: Edit) -> String {
    let topics = vec![ConfigChange { topic, replace_all: false, edits: vec![(name.into(), edit)] }];
    ask(world, Request::AlterTopics { topics, validate_only: false })
}

#[test]
fn a_new_topic_that_breaks_a_bound_is_refused_with_the_rule() {
    let mut world = World::with_brokers(4);
    set(&mut world, POLICY).unwrap();
    for (shape, configs, broken) in [
        ((1, 3), "", "partitions.min is 2"),
        ((11, 3), "", "partitions.max is 10"),
        ((2, 1), "", "replicas.min is 2"),
        ((2, 4), "", "replicas.max is 3"),
        ((2, 3), "min.insync.replicas=1", "min_isr.min is 2"),
        ((2, 3), "retention.ms=-1", "retention.max is 2592000000"),
        ((2, 3), "retention.ms=1000 cleanup.policy=compact,delete", "retention.min is 3600000"),
        ((2, 3), "retention.bytes=1", "retention_bytes.min is 1048576"),
        ((2, 3), "cleanup.policy=", "retention.max is 2592000000"),
        ((2, 3), "retention.ms=-1 cleanup.policy=compact", ""),
    ] {
        assert_eq!(create(&mut world, "tenant", shape, configs), broken);
    }
    assert_eq!(create(&mut world, "scratch-1", (1, 1), "retention.ms=-1"), "");
    assert_eq!(create(&mut world, "__consumer_offsets", (16, 3), ""), "");
}

#[test]
fn no_later_change_gets_a_topic_past_a_bound() {
    let mut world = World::with_brokers(4);
    set(&mut world, POLICY).unwrap();
    create(&mut world, "tenant", (2, 3), "cleanup.policy=compact retention.ms=-1");
    let (topic, partition) = {
        let topic = world.cluster().topic_named("tenant").unwrap();
        (topic.id, topic.partitions().next().unwrap().0)
    };

    let deletes = Edit::Append("delete".into());
    assert_eq!(edit(&mut world, topic, "cleanup.policy", deletes), "retention.max is 2592000000");
    let one = Edit::Set("1".into());
    assert_eq!(edit(&mut world, topic, "min.insync.replicas", one), "min_isr.min is 2");
    let topics = vec![NewPartitions { topic, total: 11, assigned: None }];
    let growth = Request::CreatePartitions { topics, validate_only: true };
    assert_eq!(ask(&mut world, growth), "partitions.max is 10");
    let resizing = Operation::SetReplicationFactor { topic, factor: 4 };
    assert_eq!(rule(world.operate(resizing)), "replicas.max is 3");
    let shrinking =
        Operation::Reassign { partition, brokers: vec![A], may_change_replication_factor: true };
    assert_eq!(rule(world.operate(shrinking)), "replicas.min is 2");
}

#[test]
fn nor_does_a_change_of_the_clusters_defaults() {
    let mut world = World::with_brokers(3);
    set(&mut world, POLICY).unwrap();
    create(&mut world, "tenant", (2, 3), "");
    let settings = |world: &World| world.cluster().topic_named("tenant").unwrap().settings.clone();
    let before = settings(&world);

    for (words, broken) in [
        ("log.retention.ms=1000", "retention.min is 3600000"),
        ("log.retention.ms=-1", "retention.max is 2592000000"),
        ("log.retention.bytes=1", "retention_bytes.min is 1048576"),
        ("min.insync.replicas=1", "min_isr.min is 2"),
    ] {
        let refusal = alter(&mut world, words).unwrap_err();
        assert!(refusal.ends_with(broken), "{refusal}");
        assert_eq!(settings(&world), before);
    }
    alter(&mut world, "log.retention.ms=1000 controller.policy.retention.min=1s").unwrap();
    assert_eq!(settings(&world).retention.age, Some(seconds(1)));
}

#[test]
fn a_topic_from_before_the_policy_may_come_nearer_to_it_and_change_otherwise() {
    let mut world = World::with_brokers(3);
    create(&mut world, "old", (1, 1), "retention.ms=-1");
    set(&mut world, POLICY).unwrap();
    let topic = world.cluster().topic_named("old").unwrap().id;
    let mut edit = |name, value: &str| edit(&mut world, topic, name, Edit::Set(value.into()));

    assert_eq!(edit("segment.ms", "5000"), "");
    assert_eq!(edit("retention.ms", "9000000000"), "");
    assert_eq!(edit("retention.ms", "9000000001"), "retention.max is 2592000000");
}

#[test]
fn a_protected_topic_is_deleted_only_once_the_operator_has_lifted_that() {
    let mut world = World::new(0, 3, 3, Default::default());
    let [ledger, audit, other] =
        ["ledger", "audit.eu", "ledger-2"].map(|it| world.create_topic(it, 2)[0].topic);
    set(&mut world, POLICY).unwrap();
    world.kill(world.active().unwrap());
    world.run_for(seconds(3));
    let delete = |world: &mut World, topic| ask(world, Request::DeleteTopics(vec![topic]));

    assert_eq!(delete(&mut world, ledger), "protected_topics has 'ledger'");
    assert_eq!(delete(&mut world, audit), "protected_topics has 'audit.*'");
    assert_eq!(delete(&mut world, other), "");
    set(&mut world, "protected_topics").unwrap();
    assert_eq!(delete(&mut world, ledger), "");
}

#[test]
fn a_policy_that_cannot_be_meant_is_refused() {
    let mut world = World::with_brokers(3);
    for (words, advice) in [
        ("replicas.min=3 replicas.max=2", "must not exceed"),
        ("protected_topics=*.audit", "neither a topic's name nor a prefix"),
        ("retention.max=7", "its unit"),
    ] {
        let refusal = set(&mut world, words).unwrap_err();
        assert!(refusal.contains(advice), "{refusal}");
    }
}
