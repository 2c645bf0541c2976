//! The active controller changes soon after the controllers were restored from a backup. Its
//! successor must be as wary as it was.

use std::time::Duration;

use hawser_model::{Offset, TopicId};
use hawser_protocol::peer::admin::Request;

use crate::restored_controllers::*;
use crate::salvage::{CONTROLLERS, assert_awaited, black_out_brokers};
use crate::stage::*;

/// Nothing that it has yet to get to the others arrives.
fn lose_the_active_controller(sim: &mut Sim, after: Duration) {
    sim.run_until(Sim::has_an_active_controller);
    let active = sim.active_controller().unwrap();
    sim.run_for(after);
    sim.lose(move |packet| packet.from == active);
    sim.kill(active, PowerLoss);
}

#[test]
fn no_offset_is_used_again_if_the_first_restored_leader_dies_before_its_first_decision() {
    (0..16).for_each(|step| fail_over_without_a_holder(Duration::from_micros(300) * step));
}

fn fail_over_without_a_holder(after: Duration) {
    let mut sim = Sim::with_brokers(3);
    let scans = sim.create_partition_with([A, B], &[("min.insync.replicas", "1")]);
    sim.stop(B);
    sim.run_until(|sim| !sim.is_running(B));
    sim.kill(C, Crash);
    let backups = back_up_controllers(&mut sim);
    let first = sim.write(&Parcel::plain(scans, "first"));
    black_out_brokers(&mut sim);
    restore_controllers(&mut sim, &backups);

    start(&mut sim, &CONTROLLERS);
    start(&mut sim, &[B, C]);
    sim.checks.expect_loss_from(scans, Offset::new(first));
    lose_the_active_controller(&mut sim, after);
    sim.run_for(seconds(20));
    assert_waits(&sim, scans, "broker 1 is down");
    resume_as_restored(&mut sim);
    sim.run_for(seconds(5));

    let second = sim.write_at(B, &Parcel::plain(scans, "second")).unwrap();
    assert!(second > first, "two records were acknowledged at one offset");
}

#[test]
fn two_restored_controllers_still_wait_for_most_brokers_when_the_third_dies() {
    let (mut sim, billing, backups) = with_an_old_witness();
    restore_controllers(&mut sim, &backups);
    start(&mut sim, &CONTROLLERS);
    sim.start(D);
    sim.run_for(seconds(40));

    sim.kill(CONTROLLERS[0], PowerLoss);
    assert_awaited(&mut sim, &[A, B, C]);
    sim.ask(D, Request::DeleteTopics(vec![TopicId::new(1)]));
    sim.run_for(seconds(10));

    sim.clear_all();
    start_all(&mut sim);
    assert_served_again(&mut sim, billing);
}

/// The simulator found this as seed 1000000000000455.
#[test]
fn failovers_that_restored_controllers_went_on_without_are_no_second_history_after_the_next_restore()
 {
    let mut sim = Sim::with_brokers(5);
    let scans = sim.create_partition([A, D, E]);
    let backups = back_up_controllers(&mut sim);
    black_out_brokers(&mut sim);
    sim.run_until_led_by_another_than(scans, A);
    sim.write(&Parcel::plain(scans, "on D and E"));
    sim.kill(A, Blackout);
    restore_controllers(&mut sim, &backups);
    sim.checks.allow_lost_decisions(true);
    start(&mut sim, &CONTROLLERS);
    start(&mut sim, &[A, B, C]);
    sim.run_for(seconds(10));

    sim.kill(A, Blackout);
    restore_controllers(&mut sim, &backups);
    start_all(&mut sim);
    sim.run_for(seconds(30));

    assert_eq!(sim.metadata_wait().map(|it| it.text), None);
    assert_eq!(sim.consume(scans), ["on D and E"]);
}

/// The simulator found this as seed 1000003300000318.
#[test]
fn a_broker_that_is_refused_while_one_of_its_disks_hangs_is_named() {
    let mut sim = Sim::with(Setup { brokers: 5, disks_per_broker: 2, ..Setup::default() });
    let scans = sim.create_partition([A, B, C]);
    let backups = back_up_controllers(&mut sim);
    [B, C, D, E].into_iter().for_each(|broker| sim.kill(broker, PowerLoss));
    sim.run_until(|sim| sim.state(scans, B) != Some(InSync));
    sim.run_for(seconds(2));
    sim.kill(A, PowerLoss);
    restore_controllers(&mut sim, &backups);
    start(&mut sim, &CONTROLLERS);
    start(&mut sim, &[B, C, D, E]);
    sim.run_until(Sim::has_an_active_controller);

    sim.drive(Bay::Data(A, 1)).pace = Pace::Hung;
    sim.start(A);
    sim.run_for(seconds(20));

    let refusal = sim.refusal().expect("the status says why A does not serve").text;
    assert!(refusal.starts_with("broker 1 ") && refusal.contains("If one hangs"), "{refusal}");
}
