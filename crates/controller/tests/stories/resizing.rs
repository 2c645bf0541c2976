//! Several brokers are drained at once, and a topic's replication factor is changed.

use hawser_model::NodeId;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::Operation;

use crate::world::*;

#[test]
fn brokers_that_are_drained_together_are_given_none_of_each_others_replicas() {
    let mut world = World::with_brokers(6);
    world.create_topic("scans", 60);

    let plan = world.operate(Operation::DrainBrokers([A, B].into())).unwrap();
    world.settle();

    let joining = Vec::from_iter(plan.moves.iter().flat_map(|it| &it.joining));
    assert!(joining.len() == 60 && joining.iter().all(|it| it.broker > B), "{joining:?}");
    assert_eq!([A, B].map(|it| world.replicas_on(it)), [0, 0]);
}

#[test]
fn a_drain_of_too_many_brokers_or_of_an_unknown_one_drains_none() {
    let mut world = World::with_brokers(4);
    world.create_topic("scans", 8);

    for other in [B, NodeId::new(9)] {
        assert!(world.operate(Operation::DrainBrokers([A, other].into())).is_err());
        assert!(world.status().brokers.iter().all(|it| !it.draining));
    }
}

#[test]
fn a_topic_gains_and_loses_replicas_evenly_in_different_racks_and_keeps_its_leaders() {
    let mut world = World::new(0, 1, 0, Default::default());
    (0..8).for_each(|n| world.add_broker(Some(&format!("rack-{}", n % 4))));
    world.run_for(seconds(2));
    let partitions = world.create_topic("scans", 80);
    let leaders = |world: &World| Vec::from_iter(partitions.iter().map(|&id| world.leader(id)));
    let (topic, before) = (partitions[0].topic, leaders(&world));

    for factor in [4, 2, 1, 3] {
        world.operate(Operation::SetReplicationFactor { topic, factor }).unwrap();
        world.settle();

        assert!(partitions.iter().all(|&id| world.nodes(id).len() == factor.into()));
        let counts = Vec::from_iter((1..=8).map(|it| world.replicas_on(NodeId::new(it))));
        assert!(counts.iter().all(|it| it.abs_diff(10 * usize::from(factor)) <= 3), "{counts:?}");
        assert_eq!((world.status().totals.poorly_spread, leaders(&world)), (0, before.clone()));
    }
    assert_eq!(world.operate(Operation::Rebalance).unwrap().remarks, [""; 0], "nothing is pinned");
}

#[test]
fn a_replication_factor_that_some_partition_cannot_have_changes_none() {
    let mut world = World::with_brokers(4);
    let partitions = world.create_topic("scans", 8);
    let topic = partitions[0].topic;
    world.kill(D);
    world.run_for(seconds(2));
    let states =
        |world: &World| Vec::from_iter(partitions.iter().map(|&id| world.partition(id).clone()));
    let before = states(&world);

    let mut refusal =
        |factor| world.operate(Operation::SetReplicationFactor { topic, factor }).unwrap_err().code;

    assert_eq!([0, 5].map(&mut refusal), [ErrorCode::InvalidReplicationFactor.code(); 2]);
    assert_eq!(refusal(4), ErrorCode::InvalidReplicaAssignment.code());
    assert_eq!(states(&world), before);
}

#[test]
fn the_replica_that_a_topic_loses_is_one_that_is_out_of_sync() {
    let mut world = World::with_brokers(3);
    let partitions = world.create_topic("scans", 9);
    world.kill(A);
    world.run_for(seconds(2));

    world
        .operate(Operation::SetReplicationFactor { topic: partitions[0].topic, factor: 2 })
        .unwrap();
    world.settle();

    assert_eq!([A, B, C].map(|it| world.replicas_on(it)), [0, 9, 9]);
}
