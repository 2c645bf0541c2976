//! The defaults of topics are the cluster's, whatever one controller's file says.

use std::time::Duration;

use hawser_controller::Settings;
use hawser_model::{NodeId, TopicId};
use hawser_protocol::peer::admin::{ConfigChange, Edit, Reply, Request, SettingsChange};

use crate::world::*;

const FOR_EVER: Option<Duration> = None;
const A_WEEK: Option<Duration> = Some(Duration::from_secs(7 * 24 * 3600));

/// Controllers that are started from here on lack the line that keeps records for ever.
fn ledger_that_is_kept_for_ever() -> (World, TopicId) {
    let topic_defaults = [("retention.ms".to_owned(), "-1".to_owned())].into();
    let mut world = World::new(0, 3, 3, Settings { topic_defaults, ..Settings::default() });
    let ledger = world.create_topic("ledger", 1)[0].topic;
    world.settings.topic_defaults.clear();
    (world, ledger)
}

fn restart(world: &mut World, controller: NodeId) {
    world.kill(controller);
    world.run_for(seconds(2));
    world.start(controller);
    world.run_for(seconds(3));
}

fn retention(world: &World, topic: TopicId) -> Option<Duration> {
    world.cluster().topic(topic).unwrap().settings.retention.age
}

fn edit(world: &mut World, topic: TopicId, name: &str, edit: Edit) {
    let edits = vec![(name.to_owned(), edit)];
    let topics = vec![ConfigChange { topic, replace_all: false, edits }];
    let reply = world.ask(Request::AlterTopics { topics, validate_only: false });
    assert_eq!(reply, Reply::Each(vec![Ok(())]));
}

#[test]
fn a_controller_with_other_defaults_changes_no_topic_old_or_new() {
    let (mut world, ledger) = ledger_that_is_kept_for_ever();
    world.controller_ids().into_iter().for_each(|id| restart(&mut world, id));
    assert_eq!(retention(&world, ledger), FOR_EVER);

    edit(&mut world, ledger, "retention.ms", Edit::Set("5000".to_owned()));
    edit(&mut world, ledger, "retention.ms", Edit::Delete);
    let new = world.create_topic("new", 1)[0].topic;
    assert_eq!([ledger, new].map(|it| retention(&world, it)), [FOR_EVER; 2]);
}

/// `KEY=VALUE` sets, and `KEY` deletes.
fn change(words: &str) -> SettingsChange {
    let edits = words.split_whitespace().map(|word| match word.split_once('=') {
        Some((key, value)) => (key.to_owned(), Edit::Set(value.to_owned())),
        None => (word.to_owned(), Edit::Delete),
    });
    SettingsChange {
        group: None,
        replace_all: false,
        edits: edits.collect(),
        throttles: Vec::new(),
    }
}

/// Returns the plan's remarks, or the reason for the refusal.
fn ask(world: &mut World, change: SettingsChange, validate_only: bool) -> Result<String, String> {
    let request = Request::AlterSettings { changes: vec![change], validate_only };
    let Reply::Plans(mut plans) = world.ask(request) else { panic!("no plan") };
    plans.remove(0).map(|plan| plan.remarks.join("; ")).map_err(|why| why.message)
}

pub fn alter(world: &mut World, words: &str) -> Result<String, String> {
    ask(world, change(words), false)
}

#[test]
fn other_defaults_are_reported_and_change_nothing_until_an_operator_sets_them() {
    let (mut world, ledger) = ledger_that_is_kept_for_ever();
    let standby = world.standbys()[0];
    restart(&mut world, standby);
    assert_eq!(world.status().other_topic_defaults, [standby]);

    world.controller_ids().into_iter().for_each(|id| restart(&mut world, id));
    alter(&mut world, "topic.segment.ms=5000 process.log_level=debug").unwrap();
    let plan = ask(&mut world, change("topic.retention.ms=604800000"), true).unwrap();
    assert_eq!(plan, "retention.ms changes from -1 to 604800000 on 1 of the topics");
    assert_eq!(world.status().other_topic_defaults.len(), 3);
    assert_eq!(retention(&world, ledger), FOR_EVER);

    assert_eq!(alter(&mut world, "log.retention.ms=604800000"), Ok(plan));
    let new = world.create_topic("new", 1)[0].topic;
    assert_eq!([ledger, new].map(|it| retention(&world, it)), [A_WEEK; 2]);
    assert_eq!(world.status().other_topic_defaults, []);
}

#[test]
fn a_deleted_default_is_the_founding_one_again_whatever_the_files_say() {
    let (mut world, ledger) = ledger_that_is_kept_for_ever();
    let own = world.create_topic("own", 1)[0].topic;
    edit(&mut world, own, "retention.ms", Edit::Set("604800000".to_owned()));
    alter(&mut world, "topic.retention.ms=9000").unwrap();
    world.controller_ids().into_iter().for_each(|id| restart(&mut world, id));
    assert_eq!([ledger, own].map(|it| retention(&world, it)), [Some(seconds(9)), A_WEEK]);

    alter(&mut world, "log.retention.ms").unwrap();
    assert_eq!([ledger, own].map(|it| retention(&world, it)), [FOR_EVER, A_WEEK]);
}

#[test]
fn a_request_that_replaces_all_configs_resets_no_default_that_it_does_not_name() {
    let mut world = World::new(0, 3, 3, Settings::default());
    alter(&mut world, "log.retention.ms=-1").unwrap();
    let ledger = world.create_topic("ledger", 1)[0].topic;
    let replace = |words| SettingsChange { replace_all: true, ..change(words) };

    let refusal = ask(&mut world, replace("max.connections=5"), false).unwrap_err();
    assert!(refusal.contains("would reset topic.retention.ms"), "{refusal}");
    ask(&mut world, replace("max.connections=5 log.retention.ms=-1"), false).unwrap();
    assert_eq!(retention(&world, ledger), FOR_EVER);

    alter(&mut world, "controller.policy.protected_topics=ledger").unwrap();
    let refusal = ask(&mut world, replace("log.retention.ms=-1"), false).unwrap_err();
    assert!(refusal.contains("would reset controller.policy.protected_topics"), "{refusal}");
}

#[test]
fn a_change_with_one_fault_changes_nothing() {
    let (mut world, ledger) = ledger_that_is_kept_for_ever();
    let faults = [
        ("storage.tick=1s", "at run time"),
        ("num.partitions=0", "from 1 to"),
        ("topic.retention.ms=7", "twice"),
        ("min.insync.replicas=4", "default_replication_factor"),
        ("controller.max_replicas=100000000", "MiB of metadata"),
    ];
    for (fault, reason) in faults {
        let refusal = alter(&mut world, &format!("log.retention.ms=5 {fault}")).unwrap_err();
        assert!(refusal.contains(reason), "{refusal}");
    }
    assert_eq!(retention(&world, ledger), FOR_EVER);
    assert!(world.cluster().configs().of_cluster().is_empty());
}

#[test]
fn a_limit_that_was_set_at_run_time_holds_under_every_controller_until_it_is_deleted() {
    let (mut world, _) = ledger_that_is_kept_for_ever();
    let of_group = SettingsChange {
        group: Some("billing".to_owned()),
        ..change("consumer.session.timeout.ms=50000")
    };
    alter(&mut world, "controller.max_config_bytes=1").unwrap();
    for id in world.controller_ids() {
        let refusal = ask(&mut world, of_group.clone(), false).unwrap_err();
        assert!(refusal.contains("raise controller.max_config_bytes"), "{refusal}");
        restart(&mut world, id);
    }
    assert!(ask(&mut world, of_group.clone(), false).is_err());
    alter(&mut world, "controller.max_config_bytes").unwrap();
    ask(&mut world, of_group, false).unwrap();
}

#[test]
fn a_default_min_isr_that_would_rewrite_too_many_partitions_at_once_is_refused() {
    let mut world = World::new(0, 1, 3, Settings::default());
    let topics = ["a", "b", "c", "d"].map(|name| world.create_topic(name, 7501)[0]);
    let refusal = alter(&mut world, "min.insync.replicas=3").unwrap_err();
    assert!(refusal.contains("on 30004 partitions"), "{refusal}");

    edit(&mut world, topics[0].topic, "min.insync.replicas", Edit::Set("3".to_owned()));
    alter(&mut world, "min.insync.replicas=3").unwrap();
    assert!(world.cluster().partitions().all(|(_, it)| it.min_isr == 3));
}
