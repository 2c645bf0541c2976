//! What restored controllers, and the brokers that followed them, have that the lost history lacks.

use hawser_protocol::peer::admin::Request;

use crate::restored_controllers::*;
use crate::salvage::*;
use crate::stage::*;

/// Restores backups of which one ends with a topic's deletion that was never committed there.
fn restore_an_uncommitted_change() -> (Sim, PartitionId) {
    let (mut sim, scans, _) = three_replicas();
    let active = status(&mut sim, A).active_controller;
    let apart = sim.lose(move |packet| packet.from == active);
    sim.ask(A, Request::DeleteTopics(vec![scans.topic]));
    sim.run_for(millis(100));
    let backups = CONTROLLERS.map(|node| sim.back_up(Bay::Store(node)));
    sim.kill(active, Crash);
    sim.clear(apart);
    assert!(carries_on(&mut sim));
    let billing = create_billing(&mut sim);
    black_out_brokers(&mut sim);
    restore_controllers(&mut sim, &backups);
    (sim, billing)
}

#[test]
fn a_salvage_drops_a_change_in_a_backup_that_a_later_leader_had_replaced() {
    let (mut sim, billing) = restore_an_uncommitted_change();

    let apart = sim.lose(|packet| packet.from.get() > 1000 && packet.to.get() > 1000);
    start_all(&mut sim);
    sim.run_for(seconds(1));
    sim.clear(apart);

    assert_served_again(&mut sim, billing);
}

#[test]
fn nor_is_that_change_committed_before_the_brokers_disks_have_opened() {
    let (mut sim, billing) = restore_an_uncommitted_change();

    let bays = start_without_disks(&mut sim);
    mount(&mut sim, bays);

    assert_served_again(&mut sim, billing);
}

#[test]
fn nor_on_the_word_of_an_emptied_broker() {
    let (mut sim, billing) = restore_an_uncommitted_change();

    Vec::from_iter(sim.bays(C)).into_iter().for_each(|bay| sim.wipe(bay));
    start(&mut sim, &CONTROLLERS);
    sim.start(C);
    sim.run_for(seconds(4));
    start_all(&mut sim);

    assert_served_again(&mut sim, billing);
}

// A known bug: journal/bugs/diverged-metadata.md
#[test]
#[should_panic(expected = "carries_on")]
fn nor_while_no_broker_runs() {
    let (mut sim, billing) = restore_an_uncommitted_change();

    start(&mut sim, &CONTROLLERS);
    sim.run_for(seconds(20));
    let bays = start_without_disks(&mut sim);
    mount(&mut sim, bays);

    assert_served_again(&mut sim, billing);
}

#[test]
fn a_salvage_keeps_a_registration_that_only_the_brokers_memory_has() {
    let mut sim = Sim::with_brokers(3);
    let backups = back_up_controllers(&mut sim);
    let billing = create_billing(&mut sim);
    black_out_brokers(&mut sim);
    restore_controllers(&mut sim, &backups);
    let bays = start_without_disks(&mut sim);

    restore_controllers(&mut sim, &backups);
    mount(&mut sim, bays);
    sim.run_for(seconds(1));
    start_all(&mut sim);

    assert_served_again(&mut sim, billing);
}

#[test]
fn the_number_that_accepts_a_loss_fits_whichever_broker_has_made_the_controllers_step_down() {
    let mut sim = Sim::with_brokers(4);
    sim.create_partition([A, B, C]);
    sim.kill(D, Crash);
    let backups = back_up_controllers(&mut sim);
    let billing = create_billing(&mut sim);
    lose_follower(&mut sim, billing, B);
    sim.write(&Parcel::plain(billing, "without B"));
    black_out_brokers(&mut sim);
    restore_controllers(&mut sim, &backups);
    let start_in_order = |sim: &mut Sim, brokers: [NodeId; 3]| {
        start(sim, &CONTROLLERS);
        for broker in brokers {
            sim.start(broker);
            sim.run_for(seconds(40));
        }
    };
    start_in_order(&mut sim, [D, B, A]);
    let (_, number) = sim.awaited_consent().expect("C may have seen more");

    sim.kill(A, Blackout);
    sim.controller_settings().accept_loss = Some(number);
    sim.checks.expect_lost_decisions();
    start_in_order(&mut sim, [D, A, B]);

    assert!(sim.has_an_active_controller(), "the number no longer fits");
}

/// The partition has moved from [`A`] to [`C`] since the backup. The restored controllers have registered
/// every broker without its disks, and the salvage is made when only the `first` of those have opened.
fn assert_a_holder_outlasts_a_salvage_with(first: fn(&Bay) -> bool) {
    let mut sim = Sim::with_brokers(3);
    let scans = sim.create_partition([A]);
    let backups = back_up_controllers(&mut sim);
    reassign(&mut sim, scans, [C]);
    sim.run_until_settled();
    sim.write(&Parcel::plain(scans, "scan"));
    sim.kill(A, Blackout);
    restore_controllers(&mut sim, &backups);
    let late = start_without_disks(&mut sim);

    let (first, rest) = late.into_iter().partition(first);
    mount(&mut sim, first);
    assert!(carries_on(&mut sim));
    mount(&mut sim, rest);
    sim.run_for(seconds(30));

    assert!(sim.partition(scans).holders().next().is_some(), "no holder is left");
    assert_eq!(sim.consume(scans), ["scan"]);
}

#[test]
fn a_salvage_keeps_the_holders_although_a_branch_that_attached_no_disk_lists_others() {
    assert_a_holder_outlasts_a_salvage_with(|bay| matches!(bay, Bay::Data(_, 0)));
}

// A known bug: journal/bugs/salvage-demotes-holders-for-a-branch-that-never-served.md
#[test]
#[should_panic(expected = "no holder is left")]
fn a_salvage_keeps_the_holders_although_the_other_branchs_holder_has_opened_no_disk() {
    assert_a_holder_outlasts_a_salvage_with(|bay| bay.node() != A);
}
