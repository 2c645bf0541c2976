//! A partition's replicas get back into different racks once there are racks for them.

use std::collections::BTreeSet;

use hawser_controller::Settings;
use hawser_model::{NodeId, PartitionId};
use hawser_protocol::peer::admin::{Operation, Place, Request};

use crate::world::*;

const E: NodeId = NodeId::new(5);
const F: NodeId = NodeId::new(6);

/// [`A`] and [`D`] share a rack, as do [`B`] and [`E`], and [`C`] and [`F`].
fn three_racks(settings: Settings) -> World {
    let mut world = World::new(0, 1, 0, Settings { repair_grace: seconds(20), ..settings });
    (0..6).for_each(|n| world.add_broker(Some(&format!("rack-{}", n % 3))));
    world.run_for(seconds(2));
    world
}

fn lose_a_rack_past_its_grace(world: &mut World) {
    [C, F].into_iter().for_each(|id| world.kill(id));
    world.run_for(seconds(60));
    assert_eq!(world.replicas_on(C) + world.replicas_on(F), 0);
    [C, F].into_iter().for_each(|id| world.start(id));
}

fn in_fewer_racks_than(racks: usize, world: &World) -> usize {
    let racks_of = |id: PartitionId| -> BTreeSet<_> {
        world.nodes(id).iter().map(|node| world.brokers[node].rack.clone()).collect()
    };
    world.cluster().partitions().filter(|&(id, _)| racks_of(id).len() < racks).count()
}

#[test]
fn a_rack_that_returns_gets_a_replica_of_every_partition_whatever_their_sizes() {
    for auto_balance in [true, false] {
        let mut world = three_racks(Settings { auto_balance, ..Settings::default() });
        let partitions = world.create_topic("scans", 60);
        world.sizes.extend(partitions.iter().map(|&id| (id, u64::from(id.index % 7).pow(2) * GIB)));
        world.create_partition(&[A, B, C]);

        lose_a_rack_past_its_grace(&mut world);
        world.run_for(seconds(300));
        assert_eq!(in_fewer_racks_than(3, &world), 0);

        let rested = world.cluster().position;
        world.run_for(seconds(300));
        assert_eq!(world.cluster().position, rested);
    }
}

#[test]
fn a_topic_created_while_a_rack_is_down_spreads_once_it_is_back() {
    let mut world = three_racks(Settings { auto_balance: false, ..Settings::default() });
    [C, F].into_iter().for_each(|id| world.kill(id));
    world.create_topic("scans", 200);

    [C, F].into_iter().for_each(|id| world.start(id));
    world.settle();

    assert_eq!(in_fewer_racks_than(3, &world), 0);
}

#[test]
fn status_shows_poor_spread_until_the_moves_of_a_rebalance_have_ended() {
    let settings = Settings { self_heal: false, auto_balance: false, ..Settings::default() };
    let mut world = three_racks(settings);
    [C, F].into_iter().for_each(|id| world.kill(id));
    let partitions = world.create_topic("scans", 10);
    world.sizes.extend(partitions.iter().map(|&id| (id, u64::from(id.index).pow(2) * GIB)));
    for id in [C, F] {
        world.start(id);
        world.broker(id).lagging = true;
    }
    world.run_for(seconds(100));
    assert_eq!(world.status().totals.poorly_spread, 10);

    assert!(world.operate(Operation::Rebalance).unwrap().moves.len() >= 10);
    world.run_for(seconds(10));
    let totals = world.status().totals;
    assert!(totals.moving > 0 && totals.poorly_spread == 10, "{totals:?}");

    [C, F].into_iter().for_each(|id| world.broker(id).lagging = false);
    world.settle();
    assert_eq!((world.status().totals.poorly_spread, in_fewer_racks_than(3, &world)), (0, 0));
}

#[test]
fn replicas_that_an_operator_put_in_one_rack_stay_there() {
    let mut world = three_racks(Settings::default());
    let scans = world.create_partition(&[A, B, E]);

    world.run_for(seconds(200));

    assert_eq!(world.nodes(scans), [A, B, E]);
    let totals = world.status().totals;
    assert_eq!((totals.poorly_spread, totals.poorly_spread_on_request), (0, 1));
}

#[test]
fn a_move_between_disks_does_not_ask_for_poor_spread() {
    let mut world = three_racks(Settings::default());
    [C, F].into_iter().for_each(|id| world.kill(id));
    let partition = world.create_topic("scans", 1)[0];
    let from = world.partition(partition).replicas[0];
    let mut disks = world.cluster().broker(from.node).unwrap().disks.keys().copied();
    let to = Place { broker: from.node, disk: disks.find(|&disk| disk != from.disk).unwrap() };
    world.operate(Operation::MoveToDisk { partition, to }).unwrap();

    [C, F].into_iter().for_each(|id| world.start(id));
    world.run_for(seconds(100));

    assert_eq!(in_fewer_racks_than(3, &world), 0);
}

#[test]
fn a_rack_that_is_drained_is_not_missed() {
    let mut world = three_racks(Settings::default());
    world.create_topic("scans", 20);

    for broker in [C, F] {
        world.operate(Operation::Drain { broker, disk: None }).unwrap();
    }
    world.settle();

    assert_eq!((world.status().totals.poorly_spread, in_fewer_racks_than(3, &world)), (0, 20));
}

#[test]
fn the_plan_of_a_removal_leaves_the_count_of_poorly_spread_partitions_alone() {
    let mut world = three_racks(Settings { self_heal: false, ..Settings::default() });
    world.create_partition(&[A, D]);
    world.run_for(seconds(5));
    world.kill(A);
    world.run_for(seconds(5));
    let count = |world: &mut World| {
        let totals = world.status().totals;
        totals.poorly_spread + totals.poorly_spread_on_request
    };
    assert_eq!(count(&mut world), 1);

    world.ask(Request::Operate { operations: vec![Operation::RemoveBroker(A)], dry_run: true });

    assert_eq!(count(&mut world), 1, "the plan has changed the status");
}
