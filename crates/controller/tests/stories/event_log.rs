//! The event log, which the text log and the console show.

use hawser_controller::Settings;
use hawser_protocol::peer::admin::{Operation, Request};

use crate::world::*;

fn event_log(world: &World) -> Vec<String> {
    let process = world.controllers[&world.active().unwrap()].process.as_ref().unwrap();
    let entries = process.controller.overview().unwrap().event_log;
    entries.iter().map(|entry| format!("{} | {}", entry.title, entry.detail)).collect()
}

/// What is added to the event log by an action, and by all that follows from it in five seconds.
fn events_of(world: &mut World, act: impl FnOnce(&mut World)) -> Vec<String> {
    world.run_for(seconds(5));
    let before = event_log(world).len();
    act(world);
    world.run_for(seconds(5));
    event_log(world).split_off(before)
}

#[test]
fn a_dead_broker_is_one_line_that_says_why_and_what_came_of_it() {
    let mut world = World::with_brokers(6);
    world.create_topic("scans", 120);

    let events = events_of(&mut world, |world| world.kill(A));
    let outcome = "20 partitions changed leader; 60 replicas fell out of sync";
    assert_eq!(events, [format!("broker 1 is down | its process has ended; {outcome}")]);

    let events = events_of(&mut world, |world| world.start(A));
    assert!(events.len() <= 4, "{events:#?}");
    assert!(events[0].starts_with("broker 1 started again"), "{events:#?}");
    assert!(events.iter().any(|line| line.starts_with("60 replicas caught up on broker 1")));
    assert!(events.last().unwrap().starts_with("every partition has all its replicas in sync"));
}

#[test]
fn a_forecast_is_not_logged_as_if_it_had_happened() {
    let mut world = World::with_brokers(6);
    world.create_topic("scans", 12);
    let operations = vec![Operation::Drain { broker: A, disk: None }];
    let forecast =
        |world: &mut World| drop(world.ask(Request::Operate { operations, dry_run: true }));
    assert_eq!(events_of(&mut world, forecast), [""; 0]);
}

#[test]
fn the_event_log_outlives_the_controller_that_wrote_it() {
    let mut world = World::new(0, 3, 3, Settings::default());
    events_of(&mut world, |world| _ = world.paused.insert(A));
    let before = event_log(&world);
    assert!(before.last().unwrap().starts_with("broker 1 is down | no heartbeat"), "{before:#?}");

    let events = events_of(&mut world, |world| world.kill(world.active().unwrap()));
    assert!(event_log(&world).starts_with(&before));
    assert!(events[0].contains("is now active"), "{events:#?}");
}
