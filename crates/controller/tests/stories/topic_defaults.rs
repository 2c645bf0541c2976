//! The defaults of topics are the cluster's, whatever one controller's file says.

use std::time::Duration;

use hawser_controller::Settings;
use hawser_model::{NodeId, TopicId};
use hawser_protocol::peer::admin::{ConfigChange, Edit, Operation, Reply, Request};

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

#[test]
fn other_defaults_are_reported_and_are_applied_on_request_once_every_file_has_them() {
    let (mut world, ledger) = ledger_that_is_kept_for_ever();
    let standby = world.standbys()[0];
    restart(&mut world, standby);
    assert_eq!(world.status().other_topic_defaults, [standby]);
    world.operate(Operation::ApplyTopicDefaults).unwrap_err();

    world.controller_ids().into_iter().for_each(|id| restart(&mut world, id));
    world.ask(Request::Operate { operations: vec![Operation::ApplyTopicDefaults], dry_run: true });
    assert_eq!(world.status().other_topic_defaults.len(), 3);
    assert_eq!(retention(&world, ledger), FOR_EVER);

    let plan = world.operate(Operation::ApplyTopicDefaults).unwrap();
    assert_eq!(plan.remarks[1], "retention.ms changes from -1 to 604800000 on 1 of the topics");
    let new = world.create_topic("new", 1)[0].topic;
    assert_eq!([ledger, new].map(|it| retention(&world, it)), [A_WEEK; 2]);
    assert_eq!(world.status().other_topic_defaults, []);
}
