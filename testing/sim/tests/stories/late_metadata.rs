//! Metadata that is out of date when it arrives, above all that of a history which a restore has lost.

use hawser_protocol::peer::control::FromController;

use crate::restored_controllers::*;
use crate::salvage::*;
use crate::stage::*;

#[test]
fn late_changes_from_before_a_restore_are_not_applied_to_the_new_history() {
    hear_late_metadata(|_| {}, |said| matches!(said, FromController::Changes { .. }));
}

#[test]
fn nor_does_a_late_snapshot_replace_it() {
    // An active controller sends the same snapshot again and again. Its successor makes a later one.
    let fail_over = |sim: &mut Sim| {
        let active = status(sim, A).active_controller;
        sim.kill(active, Crash);
        assert!(carries_on(sim));
    };
    hear_late_metadata(fail_over, |said| matches!(said, FromController::Snapshot(_)));
}

#[test]
fn a_starting_broker_has_no_lease_by_a_snapshot_from_before_its_start() {
    let (mut sim, ..) = three_replicas();
    sim.kill(C, Crash);
    let held = sim.hold(|packet| {
        packet.to == C
            && matches!(&packet.message, Some(Message::ToBroker(FromController::Changes { .. })))
    });
    let at_start = sim.cluster().position;

    sim.start(C);
    sim.run_until(|sim| sim.running_broker(C).cluster().metadata_log_id().is_some());

    assert!(sim.running_broker(C).cluster().position < at_start, "the snapshot is an old one");
    assert!(!sim.running_broker(C).has_lease());
    sim.clear(held);
    sim.run_until(|sim| sim.running_broker(C).has_lease());
}

/// Each restart of the quorum skips up to 2^20 terms.
fn reach_a_high_term(sim: &mut Sim) {
    while sim.cluster().position.term < 1 << 22 {
        CONTROLLERS.into_iter().for_each(|node| sim.kill(node, Crash));
        start(sim, &CONTROLLERS);
        assert!(carries_on(sim));
    }
}

#[test]
fn nor_one_of_a_history_that_had_reached_a_higher_term() {
    hear_late_metadata(reach_a_high_term, |said| matches!(said, FromController::Snapshot(_)));
}

#[test]
fn nor_if_the_announcement_of_that_term_is_late_too() {
    let fail_over_unheard = |sim: &mut Sim| {
        reach_a_high_term(sim);
        sim.kill(C, Crash);
        let held = sim.hold(|packet| {
            let is_announcement = |it: &_| matches!(it, FromController::Alive { time: None, .. });
            packet.to == C
                && matches!(&packet.message, Some(Message::ToBroker(it)) if is_announcement(it))
        });
        let active = status(sim, A).active_controller;
        sim.kill(active, Crash);
        assert!(carries_on(sim));
        sim.take_held(held)
    };
    hear_late(fail_over_unheard, |said| matches!(said, FromController::Snapshot(_)));
}

fn hear_late_metadata(prepare: fn(&mut Sim), is_late: fn(&FromController) -> bool) {
    let holding_nothing = |sim: &mut Sim| {
        prepare(sim);
        Vec::new()
    };
    hear_late(holding_nothing, is_late);
}

/// What was sent to one process of [`C`] reaches the next, which restored controllers registered.
/// So do the packets that `prepare` returns.
fn hear_late(prepare: impl Fn(&mut Sim) -> Vec<Packet>, is_late: fn(&FromController) -> bool) {
    let (mut sim, scans, mut truck) = three_replicas();
    let backups = back_up_controllers(&mut sim);
    for _ in 0..5 {
        sim.kill(C, Crash);
        sim.start(C);
        sim.run_until_settled();
    }
    let earlier = prepare(&mut sim);
    sim.kill(C, Crash);
    let held = sim.hold(move |packet| {
        packet.to == C && matches!(&packet.message, Some(Message::ToBroker(it)) if is_late(it))
    });
    sim.start(C);
    sim.run_for(seconds(1));
    let late = sim.take_held(held);
    assert!(!late.is_empty());

    let (apart, bays) = register_c_with_restored_controllers(&mut sim, &backups);
    earlier.into_iter().chain(late).for_each(|packet| sim.deliver(packet));
    sim.run_for(millis(100));
    assert!(sim.is_ready(C));

    apart.into_iter().for_each(|it| sim.clear(it));
    mount(&mut sim, bays);
    assert!(carries_on(&mut sim));
    sim.run_until_settled();
    sim.write(&truck.pack("after"));
    assert_eq!(sim.state(scans, C), Some(InSync));
}
