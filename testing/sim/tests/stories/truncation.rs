//! Logs that have gone different ways come together again, and lose nothing committed.

use hawser_protocol::kafka::messages::ListOffsetsRequest;
use hawser_sim::clients::requests::{self, LATEST};

use crate::stage::*;

#[test]
fn a_restarted_follower_keeps_what_it_did_not_know_was_committed() {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.write(&truck.pack("kept"));

    // The followers have it on disk, but lose power before they hear that it committed.
    sim.kill(A, Blackout);
    let disk = sim.disk_holding(scans, A);
    sim.wipe(disk);
    start_all(&mut sim);
    resume_without_empty_disks(&mut sim);

    assert_eq!(sim.consume(scans), ["kept"]);
    sim.audit();
}

#[test]
fn a_follower_drops_an_epoch_that_its_leader_never_saw() {
    let (mut sim, scans, mut truck) = three_replicas();
    let mut van = sim.sender(scans);
    sim.write(&truck.pack("first"));

    // Two leaders in a row each write at offset 1, and die alone with it.
    strand(&mut sim, A, &truck.pack("only on A"));
    sim.kill(A, Crash);
    let second = sim.run_until_led_by_another_than(scans, A);
    strand(&mut sim, second, &van.pack("only on the second"));
    sim.kill(second, Crash);
    sim.run_until_led_by_another_than(scans, second);

    sim.clear_all();
    start_all(&mut sim);
    let last = sim.sender(scans).pack("last");
    assert_eq!(sim.write(&last), 1);
    assert_eq!(sim.consume(scans), ["first", "last"]);
    sim.audit();
}

#[test]
fn a_follower_that_slept_through_two_elections_still_compares_logs() {
    let (mut sim, scans, mut truck) = three_replicas();
    let mut van = sim.sender(scans);

    // Only A and C get this. Then C falls asleep, and A dies.
    let deafness = sim.lose(|packet| packet.to == B && is_feed(packet));
    sim.send(A, &truck.pack("lost"));
    sim.run_until(|sim| sim.on_disk(scans, C) == 1);
    sim.pause(C);
    sim.run_until(|sim| sim.state(scans, C) != Some(InSync));
    sim.kill(A, Crash);
    sim.clear(deafness);
    assert_eq!(sim.run_until_led_by_another_than(scans, A), B);

    // When C wakes, A leads as it did before, but with another record at that offset.
    sim.start(A);
    assert_eq!(sim.write(&van.pack("kept")), 0);
    lead_again(&mut sim, scans, A);
    sim.resume(C);

    sim.audit();
    assert_eq!(sim.consume(scans), ["kept"]);
}

#[test]
fn a_long_diverged_log_does_not_count_as_progress() {
    let (mut sim, scans, mut truck) = three_replicas();
    let mut van = sim.sender(scans);
    for value in ["one", "two", "three"] {
        strand(&mut sim, A, &truck.pack(value));
    }
    sim.kill(A, Crash);
    let leader = sim.run_until_led_by_another_than(scans, A);
    sim.clear_all();
    sim.write(&van.pack("without A"));
    assert_eq!(sim.state(scans, A), Some(Behind));

    // The new leader's record waits for a second replica, and A returns with a longer log.
    let other = if leader == B { C } else { B };
    let pending = strand(&mut sim, leader, &van.pack("kept"));
    sim.kill(other, Crash);
    sim.start(A);
    sim.run_for(millis(800));
    assert!(!pending.is_answered() || sim.receipt(&pending).is_err());

    sim.clear_all();
    sim.start(other);
    sim.audit();
    assert_eq!(sim.consume(scans), ["without A", "kept"]);
}

#[test]
fn a_late_answer_from_an_old_leader_truncates_nothing() {
    let (mut sim, scans, mut truck) = three_replicas();

    // C restarts, and A's answer, that their logs agree up to 0, is held up.
    lose_follower(&mut sim, scans, C);
    let delay = sim.hold(|packet| (packet.from, packet.to) == (A, C) && is_feed(packet));
    sim.start(C);
    sim.run_until(|sim| !sim.held(delay).is_empty());
    let stragglers = sim.take_held(delay);
    sim.kill(A, Crash);
    sim.write(&truck.pack("kept"));

    stragglers.into_iter().for_each(|packet| sim.deliver(packet));
    sim.run_for(seconds(1));
    assert_eq!(sim.on_disk(scans, C), 1);
    sim.start(A);
    sim.audit();
}

#[test]
fn records_that_were_cut_while_on_their_way_are_never_stored() {
    let (mut sim, scans, mut truck) = three_replicas();
    let delay = sim.hold(|packet| packet.from == A && is_feed(packet));
    sim.send(A, &truck.pack("cut"));
    sim.run_until(|sim| sim.on_disk(scans, A) == 1);
    let stragglers = sim.take_held(delay);

    // The same process is deposed, cuts that record, and leads again from the same offset.
    let cut = cut_off(&mut sim, A);
    sim.run_until_led_by_another_than(scans, A);
    sim.clear(cut);
    lead_again(&mut sim, scans, A);
    stragglers.into_iter().for_each(|packet| sim.deliver(packet));

    let kept = sim.sender(scans).pack("kept");
    assert_eq!(sim.write(&kept), 0);
    sim.audit();
}

#[test]
fn a_new_leader_gives_no_end_offset_until_it_knows_it() {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.write(&truck.pack("seen"));

    // Nobody else has heard that it committed, and the successor cannot find out.
    let silence = sim.hold(|packet| is_pull(packet) || is_feed(packet));
    sim.kill(A, Crash);
    let leader = sim.run_until_led_by_another_than(scans, A);
    assert_eq!(sim.end_offset_at(leader, scans), Err(ErrorCode::OffsetNotAvailable));

    sim.clear(silence);
    assert_eq!(sim.consume(scans), ["seen"]);
}

#[test]
fn a_deposed_leader_gives_no_stale_end_offset() {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.write(&truck.pack("first"));
    cut_off(&mut sim, A);
    sim.run_until_led_by_another_than(scans, A);
    sim.write(&truck.pack("second"));

    assert!(sim.end_offset_at(A, scans).is_err());
    assert_ne!(sim.fetch_at(A, scans, 2), Err(ErrorCode::OffsetOutOfRange));
}

/// One question to the controller serves all who wait. Only a request that came just as it was
/// put is not yet out of time when it goes unanswered, which random runs hardly ever arrange.
#[test]
fn a_deposed_leader_does_not_take_the_controllers_silence_for_confirmation() {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.write(&truck.pack("first"));
    cut_off(&mut sim, A);
    sim.run_until_led_by_another_than(scans, A);
    sim.write(&truck.pack("second"));

    let request = requests::list_offset(&sim.target(scans), LATEST);
    let mut ask = || {
        sim.run_for(millis(3));
        sim.begin(A, &request, 7)
    };
    for pending in Vec::from_iter((0..100).map(|_| ask())) {
        let response = sim.finish::<ListOffsetsRequest>(&pending).unwrap();
        assert_ne!(response.topics[0].partitions[0].error_code, 0);
    }
}
