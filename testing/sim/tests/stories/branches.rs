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
    assert!(carries_on(&mut sim));
    resume_without_empty_disks(&mut sim);

    assert_whole(&mut sim, billing);
}

#[test]
fn an_uncommitted_change_in_a_backup_is_not_committed_while_no_broker_runs() {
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
fn the_newest_copy_is_recovered_in_whichever_order_the_brokers_report() {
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
    assert_awaited(&mut sim, &[C]);

    sim.kill(A, Blackout);
    start_in_order(&mut sim, [D, A, B]);
    assert!(sim.recover_controllers(None));

    sim.start(C);
    sim.run_until_settled();
    assert_eq!(sim.consume(billing), ["scan", "without B"]);
}

/// The partition has moved from [`A`] to [`C`] since the backup. Every broker starts without its
/// disks, and the `first` of those open long before the rest.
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
    sim.run_for(seconds(30));
    mount(&mut sim, rest);
    sim.run_for(seconds(30));

    assert!(sim.partition(scans).holders().next().is_some(), "no holder is left");
    assert_eq!(sim.consume(scans), ["scan"]);
}

#[test]
fn a_salvage_keeps_the_holders_although_a_branch_that_attached_no_disk_lists_others() {
    assert_a_holder_outlasts_a_salvage_with(|bay| matches!(bay, Bay::Data(_, 0)));
}

#[test]
fn a_salvage_keeps_the_holders_although_the_other_branchs_holder_has_opened_no_disk() {
    assert_a_holder_outlasts_a_salvage_with(|bay| bay.node() != A);
}
