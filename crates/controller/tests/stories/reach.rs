//! The active controller cannot reach brokers that a standby can.

use crate::quorum::{cut_apart, three_controllers};
use crate::world::*;

#[test]
fn a_controller_that_the_brokers_cannot_reach_hands_over_instead_of_fencing_them() {
    let mut world = three_controllers(0);
    let scans = world.create_partition(&[A, B, C]);
    world.run_for(seconds(2));
    let (old, before) = (world.active().unwrap(), world.partition(scans).clone());

    [A, B, C].into_iter().for_each(|broker| cut_apart(&mut world, old, broker));
    world.run_for(seconds(5));

    assert_ne!(world.active(), Some(old));
    assert_eq!(world.partition(scans), &before);
}

#[test]
fn a_controller_hands_over_for_one_broker_only_once_writes_stop_without_it() {
    let mut world = World::new(0, 3, 5, Default::default());
    let scans = world.create_partition(&[A, B, C]);
    world.run_for(seconds(2));
    let old = world.active().unwrap();

    cut_apart(&mut world, old, A);
    world.run_for(seconds(10));
    assert_eq!(world.active(), Some(old));

    world.controller_ids().into_iter().for_each(|it| cut_apart(&mut world, it, B));
    world.run_for(seconds(10));
    assert!(world.partition(scans).meets_min_isr());
}

#[test]
fn writes_go_on_although_each_controller_in_turn_loses_the_brokers() {
    let mut world = three_controllers(0);
    let scans = world.create_partition(&[A, B, C]);
    for _ in 0..4 {
        world.run_for(seconds(3));
        let old = world.active().unwrap();
        world.cuts.clear();
        [A, B, C].into_iter().for_each(|broker| cut_apart(&mut world, old, broker));

        let is_served = |it: &World| {
            it.active().is_some_and(|new| new != old) && it.partition(scans).meets_min_isr()
        };
        assert!(world.wait_for(seconds(15), is_served).is_some());
    }
}

#[test]
fn a_broker_that_hears_no_controller_does_not_pass_the_lead_round_for_ever() {
    let mut world = three_controllers(0);
    world.create_partition(&[A, B]);
    world.cuts.extend(world.controller_ids().into_iter().map(|id| (id, A)));
    world.run_for(seconds(20));

    let term = world.cluster().position.term;
    world.run_for(seconds(200));
    assert_eq!(world.cluster().position.term, term);
}

#[test]
fn a_broker_that_heard_no_controller_gets_back_in_once_it_hears_the_standbys() {
    let mut world = three_controllers(0);
    let scans = world.create_partition(&[A, B]);
    world.cuts.extend(world.controller_ids().into_iter().map(|id| (id, A)));
    world.run_for(seconds(20));

    let active = world.active().unwrap();
    world.cuts.retain(|&(from, _)| from == active);

    assert!(world.wait_for(seconds(30), |it| it.partition(scans).meets_min_isr()).is_some());
}

#[test]
fn a_starved_broker_that_keeps_recovering_does_not_pass_the_lead_round() {
    let mut world = three_controllers(0);
    world.create_partition(&[A, B]);
    let term = world.cluster().position.term;

    for _ in 0..10 {
        world.cuts.extend(world.controller_ids().into_iter().map(|id| (id, A)));
        world.run_for(seconds(4));
        world.cuts.clear();
        world.run_for(seconds(2));
    }

    assert_eq!(world.cluster().position.term, term);
}

#[test]
fn brokers_that_hear_no_controller_do_not_pass_the_lead_round_for_ever() {
    let mut world = three_controllers(0);
    let term = world.cluster().position.term;

    // They keep recovering for a moment, as starved brokers do.
    for _ in 0..15 {
        world.run_for(seconds(2));
        world
            .cuts
            .extend(world.controller_ids().iter().flat_map(|&id| [A, B, C].map(|to| (id, to))));
        world.run_for(millis(1500));
        world.cuts.clear();
    }

    assert!(world.cluster().position.term <= term + 3);
}

#[test]
fn a_broker_that_restarts_out_of_the_active_controllers_reach_gets_back_in() {
    let mut world = three_controllers(0);
    let scans = world.create_partition(&[A, B]);
    world.run_for(seconds(2));
    world.kill(A);
    world.run_for(seconds(1));

    let active = world.active().unwrap();
    cut_apart(&mut world, active, A);
    world.start(A);

    assert!(world.wait_for(seconds(10), |it| it.partition(scans).meets_min_isr()).is_some());
}
