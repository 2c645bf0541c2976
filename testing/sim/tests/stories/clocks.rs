//! No wrong clock deletes a record, or makes the cluster forget a producer or an offset.

use std::time::Duration;

use hawser_model::Timestamp;
use hawser_model::metadata::Topic;
use hawser_protocol::batch::Builder;
use hawser_protocol::peer::control::FromController;
use hawser_protocol::peer::transaction::Protocol;
use hawser_sim::overdue;

use crate::groups::{commit_offset, coordinate, fetch_offset};
use crate::salvage::{CONTROLLERS, carries_on, lose};
use crate::stage::*;
use crate::transactions::Truck;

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
    Parcel::of(partition, batch)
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
fn the_time_for_which_no_controller_runs_delays_expiry_by_no_more_than_its_length() {
    let mut sim = Sim::with(Setup::default());
    let scans = sim.create_partition_with([A, B, C], &[("retention.ms", "10000")]);
    sim.skew_clock(A, -10 * DAY_MS);
    sim.write(&stamped_now(&sim, scans, "short-lived"));
    let controllers: Vec<_> = sim.nodes().filter(|node| ![A, B, C].contains(node)).collect();
    controllers.into_iter().for_each(|controller| sim.kill(controller, Crash));

    sim.run_for(seconds(15));
    assert_eq!(sim.consume(scans), ["short-lived"]);
    start_all(&mut sim);
    sim.run_for(seconds(9));
    assert_eq!(sim.start_offset(scans), 0);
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

fn controllers(sim: &Sim) -> Vec<NodeId> {
    sim.nodes().filter(|node| ![A, B, C].contains(node)).collect()
}

fn skew_all(sim: &mut Sim, millis: i64) {
    sim.nodes().for_each(|node| sim.skew_clock(node, millis));
}

/// To the nodes, this is an outage of a day.
fn come_back_a_day_later(sim: &mut Sim) {
    sim.run_for(seconds(2));
    sim.kill(A, Blackout);
    skew_all(sim, DAY_MS);
    start_all(sim);
    sim.run_for(seconds(5));
    sim.run_until_settled();
}

/// Asserts that the one record of a partition is there after `kept`, and gone `within` more.
fn expires_after(sim: &mut Sim, scans: PartitionId, kept: Duration, within: Duration) {
    sim.run_for(kept);
    assert_eq!(sim.start_offset(scans), 0);
    sim.run_for(within);
    assert_eq!(sim.start_offset(scans), 1);
}

#[test]
fn a_leap_of_all_clocks_as_the_controller_changes_deletes_nothing() {
    let mut sim = Sim::with(Setup::default());
    let scans = sim.create_partition_with([A, B, C], &[("retention.ms", "30000")]);
    sim.write(&stamped_now(&sim, scans, "parcel-17"));

    skew_all(&mut sim, 240_000);
    controllers(&sim).into_iter().for_each(|node| sim.kill(node, Crash));
    start_all(&mut sim);

    expires_after(&mut sim, scans, seconds(29), seconds(8));
}

#[test]
fn a_record_that_is_dated_long_ago_is_kept_for_its_whole_retention() {
    let mut sim = Sim::with(Setup::default());
    let scans = sim.create_partition_with([A, B, C], &[("retention.ms", "10000")]);
    let long_ago = sim.true_wall_time() - seconds(1_000_000);
    let batch = Builder::new().record(long_ago, None, Some(b"parcel-17")).finish();
    sim.write(&Parcel::of(scans, batch));

    expires_after(&mut sim, scans, seconds(9), seconds(4));
}

#[test]
fn a_confirmed_outage_ages_what_was_written_before_it_and_nothing_else() {
    let mut sim = Sim::with(Setup::default());
    let scans = sim.create_partition_with([A, B, C], &[("retention.ms", "70000")]);
    let later = sim.create_partition_with([A, B, C], &[("retention.ms", "70000")]);
    sim.write(&stamped_now(&sim, scans, "before"));
    sim.run_for(seconds(2));
    sim.kill(A, Blackout);
    sim.run_for(seconds(75));
    start_all(&mut sim);
    sim.run_for(seconds(5));
    sim.run_until_settled();

    // The clocks fall back to the time of the outage, as those without a battery do.
    skew_all(&mut sim, -80_000);
    sim.run_for(seconds(1));
    sim.write(&stamped_now(&sim, later, "after"));
    skew_all(&mut sim, 0);
    sim.run_for(seconds(1));
    assert_eq!(sim.start_offset(scans), 0);
    sim.operate(Operation::TrustClocks).unwrap();
    sim.run_for(seconds(5));

    assert_eq!([scans, later].map(|it| sim.start_offset(it)), [1, 0]);
    expires_after(&mut sim, later, seconds(60), seconds(10));
}

#[test]
fn an_outage_that_only_wrong_clocks_made_up_deletes_no_record_that_is_young_by_its_timestamp() {
    let mut sim = Sim::with(Setup::default());
    let scans = sim.create_partition_with([A, B, C], &[("retention.ms", "86400000")]);
    skew_all(&mut sim, -10 * DAY_MS);
    sim.write(&stamped_now(&sim, scans, "parcel-17"));
    sim.run_for(seconds(3));

    // The clocks are set right as the machines boot.
    sim.kill(A, Blackout);
    skew_all(&mut sim, 0);
    start_all(&mut sim);
    sim.run_for(seconds(5));
    sim.run_until_settled();
    sim.operate(Operation::TrustClocks).unwrap();
    sim.run_for(seconds(10));

    assert_eq!(sim.consume(scans), ["parcel-17"]);
}

#[test]
fn after_an_outage_new_records_bear_the_date_and_expire_on_time() {
    let mut sim = Sim::with(Setup::default());
    let configs = [("retention.ms", "10000"), ("message.timestamp.type", "LogAppendTime")];
    let scans = sim.create_partition_with([A, B, C], &configs);
    come_back_a_day_later(&mut sim);

    sim.write(&stamped_now(&sim, scans, "parcel-17"));

    let date = sim.consume_batches(scans)[0].header.contents.max_timestamp;
    assert!(date.distance(sim.true_wall_time().plus_millis(DAY_MS)) < seconds(1));
    expires_after(&mut sim, scans, seconds(9), seconds(4));
}

#[test]
fn after_an_outage_a_transaction_times_out_however_often_its_coordinator_moves() {
    let (mut sim, scans, _) = three_replicas_in(crate::groups::setup());
    let log = coordinate(&mut sim, Topic::TRANSACTIONS);
    come_back_a_day_later(&mut sim);
    let mut truck = Truck::new(&mut sim, "truck", Protocol::V2, scans);
    truck.write(&mut sim, "left open").unwrap();

    keep_moving_the_coordinator(&mut sim, log, seconds(24));

    assert_eq!(truck.bounds(&mut sim), [2, 2]);
}

#[test]
fn so_does_one_that_began_while_no_controller_ran() {
    let (mut sim, scans, _) = three_replicas_in(crate::groups::setup());
    let log = coordinate(&mut sim, Topic::TRANSACTIONS);
    let mut truck = Truck::new(&mut sim, "truck", Protocol::V2, scans);
    controllers(&sim).into_iter().for_each(|node| sim.kill(node, Crash));
    sim.run_for(seconds(60));
    truck.write(&mut sim, "left open").unwrap();
    start_all(&mut sim);

    keep_moving_the_coordinator(&mut sim, log, seconds(30));

    assert_eq!(truck.bounds(&mut sim), [2, 2]);
}

/// Far more often than a [`Truck`]'s timeout, which is 20 s.
fn keep_moving_the_coordinator(sim: &mut Sim, log: PartitionId, time: Duration) {
    let began = sim.now();
    while sim.now() - began < time {
        sim.run_for(seconds(3));
        let coordinator = sim.leader(log).unwrap();
        sim.kill(coordinator, Crash);
        sim.run_until_led_by_another_than(log, coordinator);
        sim.start(coordinator);
        sim.run_until_settled();
    }
}

#[test]
fn after_an_outage_an_offset_is_stored_with_the_date_and_expires_on_time_at_the_next_coordinator() {
    let mut setup = crate::groups::setup();
    setup.broker.coordinator.offset_retention = seconds(20);
    let (mut sim, scans, _) = three_replicas_in(setup);
    let offsets = coordinate(&mut sim, Topic::GROUPS);
    come_back_a_day_later(&mut sim);
    let first = sim.leader(offsets).unwrap();
    commit_offset(&mut sim, first, scans, 17).unwrap();

    // Burrow and its like read the time of a commit from the end of its record.
    let batch = sim.consume_batches(offsets).pop().unwrap();
    let value = batch.records().unwrap().iter().last().unwrap().value.unwrap().to_vec();
    let date = Timestamp::new(i64::from_be_bytes(*value.last_chunk().unwrap()));
    assert!(date.distance(sim.true_wall_time().plus_millis(DAY_MS)) < seconds(1));

    sim.kill(first, Crash);
    let next = sim.run_until_led_by_another_than(offsets, first);
    sim.run_for(seconds(18));
    assert_eq!(fetch_offset(&mut sim, next, scans), Ok(17));
    sim.run_for(seconds(25));
    assert_eq!(fetch_offset(&mut sim, next, scans), Ok(-1));
}

/// Both of the leader's clocks miss 15 s, and it writes before any controller can tell it so.
fn write_on_waking() -> (Sim, PartitionId, ObstacleId) {
    let mut sim = Sim::with(Setup::default());
    let configs = [
        ("retention.ms", "20000"),
        ("min.insync.replicas", "1"),
        ("message.timestamp.type", "LogAppendTime"),
    ];
    let scans = sim.create_partition_with([A], &configs);
    sim.run_for(seconds(2));
    let silence =
        sim.lose(|packet| packet.to == A && matches!(packet.message, Some(Message::ToBroker(_))));
    sim.suspend(A);
    sim.run_for(seconds(15));
    sim.skew_clock(A, -15_000);
    sim.resume(A);
    assert_eq!(sim.write_at(A, &stamped_now(&sim, scans, "parcel-17")), Ok(0));
    (sim, scans, silence)
}

#[test]
fn what_a_leader_writes_on_waking_is_kept_even_if_it_dies_before_a_controller_answers() {
    let (mut sim, scans, silence) = write_on_waking();
    sim.kill(A, Crash);
    sim.clear(silence);
    sim.start(A);

    expires_after(&mut sim, scans, seconds(19), seconds(6));
}

#[test]
fn what_a_leader_writes_as_it_wakes_from_a_suspension_is_kept_for_its_whole_retention() {
    let (mut sim, scans, silence) = write_on_waking();

    // The controller keeps what the broker finds out, so the broker need not.
    sim.clear(silence);
    sim.run_for(seconds(3));
    sim.kill(A, Crash);
    sim.start(A);

    expires_after(&mut sim, scans, seconds(16), seconds(6));
}

#[test]
fn short_suspensions_do_not_delay_expiry_by_an_earlier_long_one() {
    let mut sim = Sim::with(Setup::default());
    let scans = sim.create_partition_with([A, B], &[("retention.ms", "10000")]);
    let freeze = |sim: &mut Sim, length| {
        sim.suspend(C);
        sim.run_for(length);
        sim.resume(C);
        sim.run_for(seconds(3));
    };
    sim.run_for(seconds(2));
    freeze(&mut sim, seconds(70));
    sim.write(&stamped_now(&sim, scans, "parcel-17"));

    (0..6).for_each(|_| freeze(&mut sim, millis(100)));

    assert_eq!(sim.start_offset(scans), 1);
}

/// The leader hears only a controller that was deposed while suspended, and is 15 s behind.
fn write_by_a_deposed_controllers_time() -> (Sim, PartitionId) {
    let mut sim = Sim::with(Setup::default());
    let configs = [
        ("retention.ms", "20000"),
        ("min.insync.replicas", "1"),
        ("message.timestamp.type", "LogAppendTime"),
    ];
    let scans = sim.create_partition_with([A], &configs);
    sim.run_for(seconds(2));
    let answers = sim.hold(|packet| matches!(packet.message, Some(Message::ToBroker(_))));
    sim.run_until(|sim| !sim.held(answers).is_empty());
    let deposed = sim.held(answers)[0].from;
    sim.clear(answers);
    let others = controllers(&sim);
    sim.lose(move |it| {
        others.contains(&it.from) && (it.from == deposed) != (it.to == A)
            || others.contains(&it.from) && it.to == deposed
    });
    sim.suspend(deposed);
    sim.run_for(seconds(15));
    sim.skew_clock(deposed, -15_000);
    sim.resume(deposed);
    sim.run_for(millis(300));
    sim.skew_clock(A, -15_000);
    assert_eq!(sim.write_at(A, &stamped_now(&sim, scans, "parcel-17")), Ok(0));
    (sim, scans)
}

#[test]
fn what_is_stamped_by_a_deposed_controllers_time_is_kept_for_its_whole_retention() {
    let (mut sim, scans) = write_by_a_deposed_controllers_time();
    sim.clear_all();

    expires_after(&mut sim, scans, seconds(19), seconds(6));
}

#[test]
fn it_is_kept_even_if_its_leader_dies_before_the_active_controller_answers() {
    let (mut sim, scans) = write_by_a_deposed_controllers_time();
    sim.kill(A, Crash);
    sim.clear_all();
    sim.run_for(seconds(1));
    sim.start(A);

    expires_after(&mut sim, scans, seconds(18), seconds(6));
}

#[test]
fn a_record_without_a_timestamp_expires_on_time_although_all_clocks_are_behind() {
    let mut sim = Sim::with(Setup::default());
    let scans = sim.create_partition_with([A, B, C], &[("retention.ms", "10000")]);
    skew_all(&mut sim, -DAY_MS);
    let batch = Builder::new().record(Timestamp::new(-1), None, Some(b"parcel-17")).finish();
    sim.write(&Parcel::of(scans, batch));

    expires_after(&mut sim, scans, seconds(9), seconds(4));
}

#[test]
fn an_offset_expires_although_the_clocks_were_behind_when_the_metadata_was_salvaged() {
    let mut setup = crate::groups::setup();
    setup.broker.coordinator.offset_retention = seconds(20);
    let (mut sim, scans, _) = three_replicas_in(setup);
    let offsets = coordinate(&mut sim, Topic::GROUPS);
    let coordinator = sim.leader(offsets).unwrap();
    commit_offset(&mut sim, coordinator, scans, 17).unwrap();

    salvage_a_day_behind(&mut sim);
    sim.run_for(seconds(100));

    let coordinator = sim.leader(offsets).unwrap();
    assert_eq!(fetch_offset(&mut sim, coordinator, scans).unwrap(), -1, "the offset is overdue");
}

#[test]
fn producers_and_transactional_ids_do_so_too() {
    let mut setup = crate::groups::setup();
    setup.broker.producer_expiry = seconds(20);
    setup.broker.coordinator.transactional_id_expiry = seconds(20);
    let (mut sim, scans, mut sender) = three_replicas_in(setup);
    coordinate(&mut sim, Topic::TRANSACTIONS);
    Truck::new(&mut sim, "truck", Protocol::V2, scans);
    sim.write(&sender.pack("parcel-17"));

    salvage_a_day_behind(&mut sim);

    for (wait, are_left) in [(seconds(15), true), (seconds(25), false)] {
        sim.run_for(wait);
        assert_eq!(overdue::has_producers_in(&mut sim, scans), are_left);
        assert_eq!(overdue::has_transactional_ids(&mut sim), are_left);
    }
}

/// The simulator found this as seed 1000001400000302.
#[test]
fn a_record_that_is_written_just_as_the_cluster_time_goes_back_is_kept() {
    for phase in 0..10 {
        let mut setup = Setup::default();
        setup.storage.tick = millis(10);
        let mut sim = Sim::with(setup);
        let scans = sim.create_partition_with([A, B, C], &[("retention.ms", "10000")]);
        sim.run_for(seconds(15) + millis(20) * phase);
        salvage_a_day_behind(&mut sim);
        let term = sim.cluster().position.term;
        sim.run_until(|sim| sim.cluster().position.term > term);
        sim.run_until(|sim| sim.partition(scans).meets_min_isr());
        let batch = Builder::new().record(Timestamp::new(-1), None, Some(b"parcel-17")).finish();
        sim.write(&Parcel::of(scans, batch));

        expires_after(&mut sim, scans, seconds(9), seconds(8));
    }
}

/// The simulator found this as seed 1000001100005203.
#[test]
fn records_expire_although_the_cluster_time_has_leapt_ahead_and_then_gone_back() {
    let mut sim = Sim::with(Setup::default());
    let scans = sim.create_partition_with([A, B, C], &[("retention.ms", "10000")]);
    for error in [DAY_MS, 0] {
        skew_all(&mut sim, error);
        lose(&mut sim, &CONTROLLERS);
        start_all(&mut sim);
        assert!(carries_on(&mut sim));
        sim.run_for(seconds(10));
    }
    sim.write(&stamped_now(&sim, scans, "parcel-17"));

    expires_after(&mut sim, scans, seconds(9), seconds(4));
}

pub fn salvage_a_day_behind(sim: &mut Sim) {
    skew_all(sim, -DAY_MS);
    for node in controllers(sim) {
        sim.kill(node, Crash);
        sim.wipe(Bay::Store(node));
    }
    sim.checks.expect_lost_decisions();
    start_all(sim);
}
