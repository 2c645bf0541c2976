//! A retry lands once, a correct batch is never refused for good, and a fenced one always is.

use crate::stage::*;

#[test]
fn a_retry_after_disk_loss_lands_exactly_once() {
    let (mut sim, scans, mut truck) = three_replicas();
    let scan = truck.pack("parcel-17");
    assert_eq!(sim.write(&scan), 0);

    let disk = sim.disk_holding(scans, A);
    sim.break_disk(disk, Fault::Eio);
    let leader = sim.run_until_led_by_another_than(scans, A);

    assert_eq!(sim.write_at(leader, &scan), Ok(0));
    assert_eq!(sim.consume(scans), ["parcel-17"]);
}

#[test]
fn a_moved_replica_knows_producers_whose_batches_have_aged_out() {
    let mut sim = Sim::with(short_memory(4));
    let scans = sim.create_partition_with([A, B, C], &[("retention.bytes", "1")]);
    let (mut old, mut van) = (sim.sender(scans), sim.sender(scans));
    let mut truck = old.reborn();
    let scan = truck.pack("aged out");
    sim.write(&scan);
    write_history(&mut sim, &mut van, 40);
    sim.run_for(seconds(5));
    assert!(sim.start_offset(scans) > 0);

    reassign(&mut sim, scans, [D, B, C]);
    sim.run_until_settled();
    if sim.leader(scans) != Some(D) {
        lead_again(&mut sim, scans, D);
    }
    sim.run_for(millis(100));

    assert_eq!(sim.write_at(D, &old.pack("zombie")), Err(ErrorCode::InvalidProducerEpoch));
    assert_eq!(sim.write_at(D, &scan), Ok(0));
    assert_eq!(sim.write_at(D, &truck.pack("next")), Ok(41));
}

#[test]
fn a_second_batch_is_not_taken_in_place_of_the_first() {
    let (mut sim, scans, mut truck) = three_replicas();
    let (first, second) = (truck.pack("first"), truck.pack("second"));

    assert_eq!(sim.write_at(B, &first), Err(ErrorCode::NotLeaderOrFollower));
    assert!(sim.write_at(A, &second).is_err());

    assert_eq!([sim.write(&first), sim.write(&second)], [0, 1]);
    assert_eq!(sim.consume(scans), ["first", "second"]);
}

#[test]
fn a_batch_that_overtakes_another_on_the_way_to_a_new_leader_may_try_again() {
    let (mut sim, scans, mut truck) = three_replicas();
    let [first, second, third] = ["first", "second", "third"].map(|value| truck.pack(value));
    sim.kill(A, Crash);
    let leader = sim.run_until_led_by_another_than(scans, A);
    sim.write(&first);

    assert_eq!(sim.write_at(leader, &third), Err(ErrorCode::NotLeaderOrFollower));
    assert_eq!([sim.write(&second), sim.write(&third)], [1, 2]);

    sim.run_for(seconds(70));
    let [_lost, late] = ["lost", "late"].map(|value| truck.pack(value));
    assert_eq!(sim.write_at(leader, &late), Err(ErrorCode::OutOfOrderSequenceNumber));
}

#[test]
fn producers_expire_by_the_brokers_clock_and_not_by_their_records() {
    let mut setup = Setup::default();
    setup.broker.producer_expiry = seconds(60);
    let (mut sim, scans, mut truck) = three_replicas_in(setup);
    let mut van = sim.sender(scans);
    let scan = truck.pack("two days old");
    sim.write(&scan);

    sim.run_for(seconds(30));
    sim.write(&van.pack("moves the log's time on"));

    assert_eq!(sim.write_at(A, &scan), Ok(0));
}

#[test]
fn a_duplicate_is_not_acknowledged_before_its_original_commits() {
    let (mut sim, _, mut truck) = three_replicas();
    let scan = truck.pack("once");
    let delay = sim.hold(is_feed);
    let original = sim.send(A, &scan);
    sim.run_for(millis(100));
    let retry = sim.send(A, &scan);
    sim.run_for(millis(100));
    assert!(!retry.is_answered());

    sim.clear(delay);
    assert_eq!([sim.receipt(&original), sim.receipt(&retry)], [Ok(0), Ok(0)]);
}

#[test]
fn a_batch_that_was_truncated_is_not_mistaken_for_a_duplicate() {
    let (mut sim, scans, mut truck) = three_replicas();
    let mut van = sim.sender(scans);
    let scan = truck.pack("cut, then retried");
    strand(&mut sim, A, &scan);
    cut_off(&mut sim, A);
    sim.run_until_led_by_another_than(scans, A);
    sim.write(&van.pack("in its place"));
    sim.clear_all();
    lead_again(&mut sim, scans, A);

    assert_eq!(sim.write(&scan), 1);
    assert_eq!(sim.consume(scans), ["in its place", "cut, then retried"]);
}

#[test]
fn retention_stops_at_the_high_watermark_and_keeps_the_sequences() {
    let mut sim = Sim::with_brokers(3);
    let scans = sim.create_partition_with([A, B], &[("retention.ms", "1"), ("segment.ms", "1")]);
    let mut truck = sim.sender(scans);
    let committed = truck.pack("expires");
    sim.write(&committed);
    let waiting = truck.pack("waits");
    strand(&mut sim, A, &waiting);
    sim.run_for(seconds(5));
    assert_eq!(sim.checks.log_start(scans).get(), 1);

    sim.clear_all();
    assert_eq!([sim.write(&committed), sim.write(&waiting)], [0, 1]);
}

#[test]
fn all_five_batches_in_flight_are_known_after_a_power_cut() {
    let mut setup = Setup::default();
    setup.broker.replay_bytes = 1;
    let (mut sim, scans, mut truck) = three_replicas_in(setup);
    let five = ["1", "2", "3", "4", "5"].map(|value| truck.pack(value));
    five.iter().for_each(|scan| _ = sim.write(scan));

    // Enough follows that recovery replays none of them.
    let mut van = sim.sender(scans);
    write_history(&mut sim, &mut van, 20);
    sim.run_for(seconds(10));
    sim.kill(A, Blackout);
    start_all(&mut sim);

    assert_eq!(five.map(|scan| sim.write(&scan)), [0, 1, 2, 3, 4]);
}

#[test]
fn a_deposed_leader_does_not_call_a_correct_batch_out_of_order() {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.write(&truck.pack("first"));
    cut_off(&mut sim, A);
    sim.run_until_led_by_another_than(scans, A);
    sim.write(&truck.pack("second"));

    // Going by what A has seen, this one skips a sequence.
    let third = truck.pack("third");
    assert!(sim.write_at(A, &third).is_err_and(|code| code.is_retriable()));
    assert_eq!(sim.write(&third), 2);
}

/// Stock clients refresh their metadata when a connection closes, and not when a write is in doubt.
#[test]
fn a_leader_that_is_cut_off_does_not_keep_a_producer_retrying_there() {
    let (mut sim, scans, mut truck) = three_replicas();
    let write_at_a = sim.connect_to(A);
    assert_eq!(write_at_a(&mut sim, &truck.pack("first")), Ok(0));
    cut_off(&mut sim, A);
    let second = truck.pack("second");
    assert_eq!(write_at_a(&mut sim, &second), Err(ErrorCode::RequestTimedOut));
    sim.run_until_led_by_another_than(scans, A);
    assert_eq!(write_at_a(&mut sim, &second), Err(ErrorCode::RequestTimedOut));

    sim.run_for(seconds(10));
    assert_eq!(write_at_a(&mut sim, &second), Err(ErrorCode::NetworkException));
    assert_eq!(sim.write(&second), 1);
}

#[test]
fn without_controllers_a_stuck_partition_closes_only_the_old_connection_that_retries_there() {
    let (mut sim, scans, mut truck) = three_replicas();
    let healthy = sim.create_partition([A, B]);
    let mut van = sim.sender(healthy);
    let [trucks, vans] = [A, A].map(|it| sim.connect_to(it));
    let (parcel, stuck) = (van.pack("first"), truck.pack("stuck"));
    assert_eq!(vans(&mut sim, &parcel), Ok(0));
    Setup::default().controllers().chain([C]).for_each(|it| sim.kill(it, Crash));
    assert_eq!(trucks(&mut sim, &stuck), Err(ErrorCode::RequestTimedOut));
    sim.run_for(seconds(20));

    assert_eq!(trucks(&mut sim, &stuck), Err(ErrorCode::NetworkException));
    assert_eq!(vans(&mut sim, &parcel), Ok(0));
    assert_eq!(vans(&mut sim, &van.pack("second")), Ok(1));
    let anew = sim.connect_to(A);
    assert_eq!(anew(&mut sim, &stuck), Err(ErrorCode::RequestTimedOut));
    assert_eq!(anew(&mut sim, &van.pack("third")), Ok(2));

    Setup::default().controllers().for_each(|it| sim.start(it));
    sim.write(&stuck);
    assert_eq!(sim.consume(scans), ["stuck"]);
}

#[test]
fn a_leader_that_is_deposed_after_appending_never_says_not_written() {
    let (mut sim, scans, mut truck) = three_replicas();
    let deafness = sim.lose(|packet| packet.to == A && is_pull(packet));
    let pending = sim.send(A, &truck.pack("written"));
    sim.run_until_led_by_another_than(scans, A);
    sim.clear(deafness);

    let maybe =
        [Ok(0), Err(ErrorCode::RequestTimedOut), Err(ErrorCode::NotEnoughReplicasAfterAppend)];
    assert!(maybe.contains(&sim.receipt(&pending)));
    assert_eq!(sim.consume(scans), ["written"]);
}

/// See `journal/bugs/archiving-restarts-a-jump-for-ever.md`.
#[test]
fn a_move_ends_although_producers_are_archived_more_often_than_their_state_can_be_sent() {
    let mut setup = short_memory(4);
    (setup.broker.piece_entries, setup.broker.producer_memory_bytes) = (2, 1);
    let (mut sim, scans, _) = three_replicas_in(setup);
    let write_as_a_newcomer = |sim: &mut Sim| {
        let parcel = sim.sender(scans).pack("scan");
        sim.write(&parcel);
    };
    (0..100).for_each(|_| write_as_a_newcomer(&mut sim));

    reassign(&mut sim, scans, [A, B, D]);

    let deadline = sim.now() + seconds(20);
    while brokers_of(&sim, scans) != [A, B, D] {
        assert!(sim.now() < deadline, "the move does not end");
        write_as_a_newcomer(&mut sim);
    }
    sim.audit();
}
