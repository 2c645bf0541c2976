//! Sequence numbers that are used again, forgotten, or carried over into a re-created topic.

use hawser_sim::clients::requests;

use crate::stage::*;

/// Its version of Produce.
const KAFKAJS: i16 = 7;
const OUT_OF_ORDER: Result<u64, ErrorCode> = Err(ErrorCode::OutOfOrderSequenceNumber);

fn is_retriable(answer: Result<u64, ErrorCode>) -> bool {
    answer.is_err_and(|code| code.is_retriable())
}

/// A partition in which each of `count` producers has written one batch, and then expired.
fn with_expired_producers(count: usize) -> (Sim, PartitionId, Sender, Vec<Sender>) {
    let mut setup = Setup::default();
    setup.broker.producer_expiry = seconds(8);
    let (mut sim, scans, unused) = three_replicas_in(setup);
    let mut sleepers: Vec<_> = (0..count).map(|_| sim.sender(scans)).collect();
    for (number, sleeper) in sleepers.iter_mut().enumerate() {
        sim.write(&sleeper.pack(&format!("sleeper {number}")));
    }
    let mut van = sim.sender(scans);
    for second in 0..20 {
        sim.write(&van.pack(&format!("second {second}")));
        sim.run_for(seconds(1));
    }
    (sim, scans, unused, sleepers)
}

#[test]
fn other_records_under_a_used_sequence_are_never_called_stored() {
    let (mut sim, scans, mut truck) = three_replicas();
    let mut restarted = truck;
    let history = write_history(&mut sim, &mut truck, 8);

    // Three are older than the last five batches, and five are among them.
    for number in 0..8 {
        assert_eq!(sim.write_at(A, &restarted.pack(&format!("other {number}"))), OUT_OF_ORDER);
    }
    assert_eq!(sim.consume(scans), history);
}

#[test]
fn batches_left_with_an_old_leader_are_known_after_many_more_went_to_the_new_one() {
    let (mut sim, scans, mut truck) = three_replicas_in(short_memory(3));
    let left = ["1", "2", "3", "4"].map(|value| truck.pack(value));
    left.iter().for_each(|scan| _ = sim.write(scan));
    sim.kill(A, Crash);
    sim.run_until_led_by_another_than(scans, A);
    write_history(&mut sim, &mut truck, 30);
    sim.run_for(seconds(30));
    sim.kill(B, Blackout);
    start_all(&mut sim);

    assert_eq!(left.map(|scan| sim.write(&scan)), [0, 1, 2, 3]);
}

#[test]
fn batches_that_hundreds_of_producers_left_with_an_old_leader_are_all_known() {
    let (mut sim, scans, _) = three_replicas_in(short_memory(3));
    let mut fleet: Vec<_> = (0..300).map(|_| sim.sender(scans)).collect();
    let mut write_five_each = |sim: &mut Sim, round: &str| {
        let mut written = Vec::new();
        for number in 0..5 * fleet.len() {
            let scan = fleet[number / 5].pack(&format!("{round} {number}"));
            written.push((sim.write(&scan), scan));
        }
        written
    };
    let left = write_five_each(&mut sim, "left");
    lose_follower(&mut sim, scans, A);
    sim.run_until_led_by_another_than(scans, A);
    write_five_each(&mut sim, "overtaking");
    sim.run_for(seconds(30));
    sim.kill(B, Blackout);
    start_all(&mut sim);
    sim.run_until_settled();

    // This leader has loaded the producer state from its disk, and the next was sent it.
    assert_ne!(sim.leader(scans), Some(A));
    left.iter().for_each(|(offset, scan)| assert_eq!(sim.write(scan), *offset));
    lead_again(&mut sim, scans, A);
    left.iter().for_each(|(offset, scan)| assert_eq!(sim.write(scan), *offset));
}

#[test]
fn a_producer_that_never_wrote_here_starts_at_zero_whoever_has_expired() {
    let (mut sim, _, mut truck, _) = with_expired_producers(30);
    let (first, second) = (truck.pack("first"), truck.pack("second"));

    for _ in 0..3 {
        assert_eq!(sim.write_at(A, &second), OUT_OF_ORDER);
    }
    assert_eq!([sim.write(&first), sim.write(&second)], [50, 51]);
}

#[test]
fn an_expired_producer_goes_on_exactly_where_it_stopped() {
    let (mut sim, scans, _, mut sleepers) = with_expired_producers(1);
    sim.kill(A, Blackout);
    start_all(&mut sim);
    sim.run_until_settled();
    let leader = sim.leader(scans).unwrap();
    let (first, second) = (sleepers[0].pack("first"), sleepers[0].pack("second"));

    for _ in 0..3 {
        assert!(sim.write_at(leader, &second).is_err());
    }
    assert_eq!([first, second].map(|scan| sim.write_at(leader, &scan)), [Ok(21), Ok(22)]);
}

#[test]
fn a_producer_writes_on_in_order_when_its_topic_is_re_created_on_other_brokers() {
    let (mut sim, scans, mut truck) = three_replicas_in(Setup { brokers: 5, ..Setup::default() });
    write_history(&mut sim, &mut truck, 3);
    let scans = sim.recreate_partition(scans, [D, E]);
    let mut truck = truck.carried_over_to(scans);
    let [first, second, third] = ["first", "second", "third"].map(|value| truck.pack(value));

    // The first goes to the old leader, and the others overtake it.
    assert!(is_retriable(sim.write_at(A, &first)));
    assert!(is_retriable(sim.write_at(D, &second)));
    assert!(is_retriable(sim.write_at(D, &third)));

    assert_eq!([first, second, third].map(|scan| sim.write_at(D, &scan)), [Ok(0), Ok(1), Ok(2)]);
}

/// Kafka takes it too, and KafkaJS would spread the records of its retry anew.
#[test]
fn kafkajs_needs_only_one_try_in_a_re_created_topic() {
    for has_key in [false, true] {
        let (mut sim, scans, mut truck) = three_replicas();
        write_history(&mut sim, &mut truck, 3);
        let write = sim.connect_to(A);
        let mut truck = truck.carried_over_to(sim.recreate_partition(scans, [A, B, C]));
        let first = if has_key { truck.pack_keyed("key", None) } else { truck.pack("first") };
        let first = first.in_version(KAFKAJS);

        assert_eq!([first, truck.pack("second")].map(|it| write(&mut sim, &it)), [Ok(0), Ok(1)]);
    }
}

#[test]
fn a_client_like_kafkajs_that_pipelines_is_kept_in_order_in_a_re_created_topic() {
    let (mut sim, scans, mut truck) = three_replicas();
    write_history(&mut sim, &mut truck, 3);
    let mut truck = truck.carried_over_to(sim.recreate_partition(scans, [A, B, C]));
    // The first is refused for its version, in place of any passing cause.
    let both = [truck.pack("first"), truck.pack("second").in_version(KAFKAJS)];
    let write = sim.connect_to(A);

    assert!(both.iter().all(|it| is_retriable(write(&mut sim, it))));
    assert_eq!(both.map(|it| write(&mut sim, &it)), [Ok(0), Ok(1)]);
}

#[test]
fn a_batch_that_kafkajs_has_abandoned_does_not_enter_a_re_created_topic() {
    let (mut sim, scans, mut truck) = three_replicas();
    write_history(&mut sim, &mut truck, 3);
    let late = requests::produce(&[(&sim.target(scans), &truck.pack("late").batch)], seconds(10));
    let abandoned = sim.open(A);
    sim.abandon(&abandoned, &late, KAFKAJS, seconds(10));

    let scans = sim.recreate_partition(scans, [A, B, C]);
    sim.run_for(seconds(10));

    assert!(sim.consume(scans).is_empty());
}

#[test]
fn a_producer_that_is_younger_than_a_re_created_topic_starts_at_zero() {
    let (mut sim, scans, _) = three_replicas();
    let scans = sim.recreate_partition(scans, [A, B, C]);
    let mut truck = sim.sender(scans);
    let (first, second) = (truck.pack("first"), truck.pack("second"));

    for _ in 0..3 {
        assert_eq!(sim.write_at(A, &second), OUT_OF_ORDER);
    }
    assert_eq!([sim.write(&first), sim.write(&second)], [0, 1]);
}

#[test]
fn older_and_younger_producers_are_told_apart_after_any_number_of_re_creations() {
    let (mut sim, mut scans, _) = three_replicas();
    for _ in 0..1030 {
        scans = sim.recreate_partition(scans, [A, B, C]);
    }
    let mut older = sim.sender(scans);
    sim.write(&older.pack("in the deleted topic"));
    let scans = sim.recreate_partition(scans, [A, B, C]);
    let mut younger = sim.sender(scans);
    let (first, second) = (younger.pack("first"), younger.pack("second"));

    for _ in 0..3 {
        assert_eq!(sim.write_at(A, &second), OUT_OF_ORDER);
    }
    assert_eq!([sim.write(&first), sim.write(&second)], [0, 1]);

    assert_eq!(sim.write(&older.carried_over_to(scans).pack("carried over")), 2);
}

/// The simulator found this and the next as seed 21105860.
#[test]
fn a_retriable_error_in_one_topic_is_not_passed_on_to_another() {
    let (mut sim, scans, mut truck) = three_replicas();
    let elsewhere = sim.create_partition([B, A, C]);
    let misdirected = truck.carried_over_to(elsewhere).pack("misdirected");
    sim.write(&truck.pack("first"));
    sim.run_for(seconds(10));
    let write = sim.connect_to(A);
    assert!(is_retriable(write(&mut sim, &misdirected)));

    truck.pack("skipped");

    assert_eq!(write(&mut sim, &truck.pack("out of order")), OUT_OF_ORDER);
    assert_eq!(sim.consume(scans), ["first"]);
}

#[test]
fn a_batch_is_given_the_retriable_error_of_an_earlier_batch_only_once() {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.write(&truck.pack("first"));
    let [refused, _skipped, out_of_order] = ["2", "3", "4"].map(|value| truck.pack(value));
    let write = sim.connect_to(B);
    assert!(is_retriable(write(&mut sim, &refused)));
    reassign(&mut sim, scans, [B, A, C]);
    lead_again(&mut sim, scans, B);
    sim.run_for(seconds(10));

    assert!(is_retriable(write(&mut sim, &out_of_order)));
    assert_eq!(write(&mut sim, &refused), Ok(1));
    assert_eq!(write(&mut sim, &out_of_order), OUT_OF_ORDER);
}
