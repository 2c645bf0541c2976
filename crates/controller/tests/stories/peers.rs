//! A broker keeps few peers, whatever is repaired or drained.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_controller::Settings;
use hawser_model::NodeId;
use hawser_protocol::peer::admin::Operation;

use crate::world::*;

fn counts_of_peers(world: &World) -> Vec<usize> {
    let mut peers = BTreeMap::<_, BTreeSet<_>>::new();
    for nodes in world.cluster().partitions().map(|(id, _)| world.nodes(id)) {
        nodes.iter().for_each(|&it| peers.entry(it).or_default().extend(nodes.clone()));
    }
    peers.values().map(|it| it.len() - 1).collect()
}

const GRACE: Duration = seconds(2);

/// Of 80 brokers, six are drained and six die, in turns. Also returns how long the slowest repair took.
fn after_twelve_have_left(partition_bytes: u64) -> (World, Duration) {
    let settings = Settings { repair_grace: GRACE, auto_balance: false, ..Settings::default() };
    let mut world = World::new(0, 1, 0, settings);
    (0..80).for_each(|n| world.add_broker(Some(&format!("rack-{}", n % 10))));
    world.run_for(seconds(2));
    let partitions = world.create_topic("scans", 4000);
    world.sizes.extend(partitions.iter().map(|&it| (it, partition_bytes)));
    world.run_for(seconds(3));

    let mut slowest = Duration::ZERO;
    for [broker, dead] in (0..6).map(|it| [3, 6].map(|first| NodeId::new(first + 6 * it))) {
        world.operate(Operation::Drain { broker, disk: None }).unwrap();
        world.wait_for(seconds(60), |it| it.replicas_on(broker) == 0).unwrap();
        world.kill(dead);
        let took = world.wait_for(seconds(60), |it| it.replicas_on(dead) == 0).unwrap();
        slowest = slowest.max(took - GRACE);
    }
    (world, slowest)
}

#[test]
fn brokers_that_leave_one_after_another_leave_the_others_few_peers_and_even_loads() {
    let (world, _) = after_twelve_have_left(0);

    let (peers, limit) = (counts_of_peers(&world), world.settings.copyset_peers as usize);
    assert!(peers.iter().all(|&it| it <= limit * 3 / 2), "{peers:?}");
    assert!(peers.iter().sum::<usize>() <= peers.len() * limit * 5 / 4, "{peers:?}");
    let mean = 3 * 4000 / peers.len();
    for replicas in world.brokers.keys().map(|&it| world.replicas_on(it)).filter(|&it| it > 0) {
        assert!(replicas.abs_diff(mean) <= mean / 10, "{replicas} against {mean}");
    }
}

#[test]
fn a_partition_that_is_short_of_copies_does_not_wait_for_a_busy_broker_to_keep_peers_few() {
    let (_, slowest) = after_twelve_have_left(GIB);

    // Repairs are begun five times a second.
    assert!(slowest < millis(300), "a repair took {slowest:?}");
}
