//! How soon each broker of a large cluster hears of a change.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::NodeId;
use hawser_protocol::peer::admin::Operation;

use crate::world::*;

/// The network takes up to 2 ms, and the brokers are looked at once in each.
const AT_ONCE: Duration = millis(3);
const INTERVAL: Duration = millis(100);

/// Moves a partition from A, B and C. Its end follows hard on another change, the joining of D. Returns how long
/// after that end each of 100 brokers had it.
fn delays_of_a_moves_end(brokers: [NodeId; 3]) -> BTreeMap<NodeId, Duration> {
    let mut world = World::with_brokers(100);
    let (partition, brokers) = (world.create_partition(&[A, B, C]), brokers.to_vec());
    world.broker(D).lagging = true;
    let may_change_replication_factor = false;
    world
        .operate(Operation::Reassign { partition, brokers, may_change_replication_factor })
        .unwrap();
    world.run_for(seconds(1));

    world.broker(D).lagging = false;
    let (mut ended_at, mut delays) = (None, BTreeMap::new());
    for _ in 0..1000 {
        world.run_for(millis(1));
        if world.partition(partition).moving.is_none() {
            let ended_at = *ended_at.get_or_insert(world.now);
            for broker in world.brokers.values() {
                let seen = broker.run.as_ref().unwrap().cluster.partition(partition).unwrap();
                if seen.moving.is_none() {
                    delays.entry(broker.id).or_insert(world.now - ended_at);
                }
            }
        }
    }
    assert_eq!(delays.len(), 100);
    delays
}

#[test]
fn a_change_goes_at_once_to_its_partitions_brokers_and_to_the_others_with_the_next_broadcast() {
    for (broker, delay) in delays_of_a_moves_end([A, B, D]) {
        assert_eq!(delay <= AT_ONCE, broker <= D, "broker {broker} had it after {delay:?}");
        assert!(delay <= INTERVAL + AT_ONCE, "broker {broker} had it after {delay:?}");
    }
}

#[test]
fn a_new_leader_is_made_known_to_every_broker_at_once() {
    assert!(delays_of_a_moves_end([D, B, C]).values().all(|&it| it <= AT_ONCE));
}
