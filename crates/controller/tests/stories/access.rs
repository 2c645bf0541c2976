//! A change of users or ACLs is acknowledged once no broker goes by the old ones.

use std::num::NonZeroU32;

use hawser_controller::Settings;
use hawser_model::metadata::{AccessChange, Credential, ScramHash};
use hawser_protocol::peer::admin::{MirrorChange, Operation, Request};
use hawser_protocol::peer::control::LEASE;

use crate::quorum::cut_apart;
use crate::world::*;

fn changes_password(world: &mut World, within_s: u64) -> bool {
    let (salt, stored_key, server_key) = (vec![1], vec![1; 32], vec![1; 32]);
    let salt = [salt, format!("{:?}", world.now).into()].concat();
    let credential = Some(Credential { salt, iterations: NonZeroU32::MIN, stored_key, server_key });
    let (user, hash) = ("ann".into(), ScramHash::Sha256);
    let change = AccessChange::Credential { user, hash, credential };
    world.try_ask(Request::ChangeAccess(vec![vec![change]]), seconds(within_s)).is_some()
}

#[test]
fn a_password_is_not_said_to_be_changed_while_most_brokers_are_cut_off_and_take_the_old_one() {
    let mut world = World::with_brokers(3);
    let controller = world.active().unwrap();
    [A, B].into_iter().for_each(|broker| cut_apart(&mut world, controller, broker));
    assert!(!changes_password(&mut world, 60));

    world.cuts.clear();
    assert!(changes_password(&mut world, 5));
}

#[test]
fn nor_while_one_broker_that_is_cut_off_still_takes_it() {
    for is_heard in [false, true] {
        let mut world = World::with_brokers(3);
        world.run_for(seconds(20));
        let (controller, cut_at) = (world.active().unwrap(), world.now);
        world.cuts.insert((controller, A));
        world.cuts.extend((!is_heard).then_some((A, controller)));

        assert!(changes_password(&mut world, 13));

        assert!(world.now - cut_at > LEASE + seconds(1));
    }
}

#[test]
fn nor_just_after_the_other_brokers_have_told_that_one_that_the_controllers_are_down() {
    let mut world = World::with_brokers(3);
    let controller = world.active().unwrap();
    [A, B].into_iter().for_each(|broker| cut_apart(&mut world, controller, broker));
    world.run_for(seconds(20));
    world.cuts.retain(|&(from, to)| from == A || to == A);
    let mended_at = world.now;

    assert!(changes_password(&mut world, 15));

    assert!(world.now - mended_at > LEASE + seconds(1));
}

#[test]
fn nor_just_after_a_broker_whose_metadata_lagged_has_told_it_so() {
    let mut world = World::with_brokers(3);
    world.unplug(A);
    world.broker(B).run.as_mut().unwrap().rights_age = seconds(3);
    world.run_for(seconds(20));
    world.broker(B).run.as_mut().unwrap().rights_age = seconds(0);
    let caught_up_at = world.now;

    assert!(changes_password(&mut world, 15));

    assert!(world.now - caught_up_at > LEASE + seconds(1));
}

#[test]
fn nor_while_a_removed_broker_still_has_its_lease() {
    for fails_over in [false, true] {
        let mut world = World::new(0, 3, 4, Settings::default());
        world.run_for(seconds(20));
        let cut_at = world.now;
        world.unplug(A);
        world.run_for(seconds(2));
        world.operate(Operation::RemoveBroker(A)).unwrap();
        if fails_over {
            world.kill(world.active().unwrap());
            world.run_for(seconds(2));
        }

        assert!(changes_password(&mut world, 15));

        assert!(world.now - cut_at > LEASE + seconds(1));
    }
}

#[test]
fn the_removal_of_a_long_dead_broker_holds_up_no_change_of_a_password() {
    let mut world = World::with_brokers(4);
    world.unplug(A);
    world.run_for(seconds(15));
    world.operate(Operation::RemoveBroker(A)).unwrap();

    assert!(changes_password(&mut world, 1));
}

#[test]
fn a_broker_that_has_long_been_silent_holds_up_no_change_of_a_password() {
    let mut world = World::with_brokers(5);
    world.unplug(A);
    world.kill(B);
    world.run_for(seconds(15));

    assert!(changes_password(&mut world, 1));
}

/// To the controller, a firewall that answers with resets looks like these deaths.
#[test]
fn a_refused_connection_does_not_cut_a_brokers_lease_short() {
    let mut world = World::with_brokers(3);
    world.run_for(seconds(20));
    let refused_at = world.now;
    world.kill(A);

    assert!(changes_password(&mut world, 13));

    assert!(world.now - refused_at > LEASE + seconds(1));
}

#[test]
fn no_controller_says_that_a_password_is_changed_while_most_brokers_refuse_connections() {
    let mut world = World::new(0, 3, 3, Settings::default());
    world.run_for(seconds(5));
    [A, B].into_iter().for_each(|broker| world.kill(broker));
    assert!(!changes_password(&mut world, 60));

    world.kill(world.active().unwrap());
    world.run_for(seconds(600));
    assert!(world.try_ask(Request::Barrier, seconds(1)).is_some());
    assert!(!changes_password(&mut world, 15));

    world.start(A);
    assert!(changes_password(&mut world, 15));
}

/// The first try has removed the mirror, and the rights that it had copied.
#[test]
fn a_mirrors_deletion_is_answered_only_once_the_last_change_of_rights_is_in_force() {
    let mut world = World::with_brokers(3);
    world.run_for(seconds(20));
    let (deletion, cut_at) = (Request::Mirror("old".into(), MirrorChange::Delete), world.now);
    world.unplug(A);
    assert!(world.try_ask(deletion.clone(), seconds(1)).is_some(), "no right has changed");
    assert!(!changes_password(&mut world, 1));

    assert!(world.try_ask(deletion, seconds(13)).is_some());

    assert!(world.now - cut_at > LEASE + seconds(1));
}
