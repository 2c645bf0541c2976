//! No wrong clock deletes a record, or makes the cluster forget a producer or an offset.

use std::time::Duration;

use hawser_model::metadata::Topic;
use hawser_protocol::batch::Builder;
use hawser_protocol::peer::control::FromController;

use crate::groups::{commit_offset, coordinate, fetch_offset};
use crate::stage::*;

const DAY_MS: i64 = 86_400_000;

/// Which nodes' clocks are wrong, and by how much. [`A`] leads the partition.
fn clock_faults(sim: &Sim) -> Vec<(Vec<NodeId>, i64)> {
    let victims = sim.nodes().map(|node| vec![node]).chain([sim.nodes().collect()]);
    victims.flat_map(|nodes| [(nodes.clone(), 10 * DAY_MS), (nodes, -10 * DAY_MS)]).collect()
}

fn skew(sim: &mut Sim, nodes: &[NodeId], millis: i64) {
    nodes.iter().for_each(|&node| sim.skew_clock(node, millis));
}

fn stamped_now(sim: &Sim, partition: PartitionId, value: &str) -> Parcel {
    let batch = Builder::new().record(sim.true_wall_time(), None, Some(value.as_bytes())).finish();
    Parcel { partition, batch }
}

#[test]
fn no_wrong_clock_deletes_a_record_then_or_later() {
    for (nodes, error) in clock_faults(&Sim::with(Setup::default())) {
        let mut sim = Sim::with(Setup::default());
        let scans = sim.create_partition_with([A, B, C], &[("retention.ms", "86400000")]);
        sim.write(&stamped_now(&sim, scans, "before"));
        skew(&mut sim, &nodes, error);
        sim.run_for(seconds(5));
        sim.write(&stamped_now(&sim, scans, "during"));
        sim.run_for(seconds(5));
        skew(&mut sim, &nodes, 0);
        sim.run_for(seconds(3));
        sim.kill(A, Crash);
        sim.run_until_led_by_another_than(scans, A);
        sim.run_for(seconds(3));

        assert_eq!(sim.consume(scans), ["before", "during"], "{nodes:?} off by {error} ms");
    }
}

#[test]
fn no_wrong_clock_makes_a_partition_forget_a_producer() {
    for (nodes, error) in clock_faults(&Sim::with(Setup::default())) {
        let (mut sim, scans, mut truck) = three_replicas();
        let mut van = sim.sender(scans);
        let before = truck.pack("before");
        sim.write(&before);
        let mut sent = vec![(before, 0)];
        for error in [error, 2 * error, 0, 0] {
            skew(&mut sim, &nodes, error);
            sim.run_for(seconds(1));
            let scan = sim.sender(scans).pack("from a new truck");
            sent.push((scan.clone(), sim.write(&scan)));
            sim.write(&van.pack("moves the log's time on"));
        }

        for (scan, offset) in sent {
            assert_eq!(sim.write_at(A, &scan), Ok(offset), "{nodes:?} off by {error} ms");
        }
    }
}

#[test]
fn no_wrong_clock_expires_a_committed_offset() {
    let setup = || {
        let mut setup = crate::groups::setup();
        setup.broker.coordinator.offset_retention = Duration::from_secs(100);
        setup
    };
    for (nodes, error) in clock_faults(&Sim::with(setup())) {
        let (mut sim, scans, _) = three_replicas_in(setup());
        let offsets = coordinate(&mut sim, Topic::GROUPS);
        let coordinator = sim.leader(offsets).unwrap();
        commit_offset(&mut sim, coordinator, scans, 1).unwrap();
        sim.run_for(seconds(50));
        skew(&mut sim, &nodes, error.min(0));
        sim.run_for(seconds(1));
        commit_offset(&mut sim, coordinator, scans, 2).unwrap();
        skew(&mut sim, &nodes, error.max(0));
        sim.run_for(seconds(60));

        let kept = fetch_offset(&mut sim, coordinator, scans);
        assert_eq!(kept, Ok(2), "{nodes:?} off by {error} ms");
    }
}

#[test]
fn records_still_expire_while_the_leaders_clock_is_wrong() {
    let mut sim = Sim::with(Setup::default());
    let scans = sim.create_partition_with([A, B, C], &[("retention.ms", "10000")]);
    sim.skew_clock(A, -10 * DAY_MS);
    sim.write(&stamped_now(&sim, scans, "short-lived"));

    sim.run_for(seconds(9));
    assert_eq!(sim.start_offset(scans), 0);
    sim.run_for(seconds(6));
    assert_eq!(sim.start_offset(scans), 1);
}

#[test]
fn records_that_expire_while_no_controller_runs_are_deleted_once_one_does() {
    let mut sim = Sim::with(Setup::default());
    let scans = sim.create_partition_with([A, B, C], &[("retention.ms", "10000")]);
    sim.skew_clock(A, -10 * DAY_MS);
    sim.write(&stamped_now(&sim, scans, "short-lived"));
    let controllers: Vec<_> = sim.nodes().filter(|node| ![A, B, C].contains(node)).collect();
    controllers.into_iter().for_each(|controller| sim.kill(controller, Crash));

    sim.run_for(seconds(15));
    assert_eq!(sim.consume(scans), ["short-lived"]);
    start_all(&mut sim);
    sim.run_for(seconds(6));
    assert_eq!(sim.start_offset(scans), 1);
}

/// The simulator found this as seed 51102037.
#[test]
fn heartbeats_that_reach_a_new_controller_late_do_not_make_records_expire_early() {
    let mut sim = Sim::with(Setup::default());
    let configs = [("retention.ms", "20000"), ("message.timestamp.type", "LogAppendTime")];
    let scans = sim.create_partition_with([A, B, C], &configs);
    let nodes: Vec<_> = sim.nodes().collect();
    let stop_controllers = |sim: &mut Sim| {
        let controllers = sim.nodes().filter(|node| ![A, B, C].contains(node));
        controllers.for_each(|controller| sim.kill(controller, Crash));
        sim.run_for(seconds(1));
    };

    // The first clock readings that the new controller gets are three seconds old.
    sim.run_for(seconds(2));
    stop_controllers(&mut sim);
    let delay = sim.hold(|packet| matches!(packet.message, Some(Message::ToController(_))));
    start_all(&mut sim);
    sim.run_for(seconds(3));
    sim.clear(delay);
    sim.run_for(seconds(3));

    // While every clock is behind, the record is stamped by the controller's steady time.
    skew(&mut sim, &nodes, -10 * DAY_MS);
    sim.run_for(seconds(1));
    sim.write(&stamped_now(&sim, scans, "parcel-17"));
    skew(&mut sim, &nodes, 0);
    sim.run_for(seconds(2));

    // The next controller starts from prompt readings.
    stop_controllers(&mut sim);
    start_all(&mut sim);
    sim.run_for(millis(16_500));
    assert_eq!(sim.consume(scans), ["parcel-17"]);
}

/// The simulator found this as seed 62201055.
#[test]
fn a_controller_whose_handover_fails_does_not_take_a_leap_for_an_outage() {
    let mut sim = Sim::with(Setup::default());
    let scans = sim.create_partition_with([A, B, C], &[("retention.ms", "100000")]);
    sim.write(&stamped_now(&sim, scans, "parcel-17"));
    sim.run_for(seconds(3));
    let (nodes, term) = (sim.nodes().collect::<Vec<_>>(), sim.cluster().position.term);
    skew(&mut sim, &nodes, 200_000);

    // The brokers reach only one standby, which never hears that it is to take over.
    let answers = sim.hold(|packet| matches!(packet.message, Some(Message::ToBroker(_))));
    sim.run_until(|sim| !sim.held(answers).is_empty());
    let active = sim.held(answers)[0].from;
    sim.clear(answers);
    let heir = *nodes.iter().find(|&node| ![A, B, C, active].contains(node)).unwrap();
    sim.lose(move |packet| [A, B, C].contains(&packet.from) && packet.to != heir);
    sim.run_for(millis(400));
    sim.lose(move |packet| packet.from == active && packet.to == heir);

    // The active controller gives up on the handover, and greets the brokers again.
    let greetings = sim.hold(|packet| {
        matches!(packet.message, Some(Message::ToBroker(FromController::Alive { time: None, .. })))
    });
    sim.run_until(|sim| !sim.held(greetings).is_empty());
    sim.clear_all();
    sim.run_for(seconds(5));

    assert_eq!(sim.cluster().position.term, term);
    assert_eq!(sim.consume(scans), ["parcel-17"]);
}
