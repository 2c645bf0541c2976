//! A broker without the token issuer's keys admits no token, so others lead if they can.

use hawser_model::NodeId;
use hawser_protocol::peer::admin::Operation;

use crate::world::*;

const E: NodeId = NodeId::new(5);

#[test]
fn a_broker_without_keys_rejoins_the_isr_but_leads_again_only_once_it_has_them() {
    let mut world = World::with_brokers(3);
    let scans = world.create_partition(&[A, B, C]);
    world.kill(A);
    world.broker(A).lacks_token_keys = true;
    world.start(A);
    world.run_for(seconds(3));
    let epoch = world.partition(scans).epoch;

    world.run_for(seconds(30));
    let refusal = world.operate(Operation::ElectPreferred(scans)).unwrap_err();

    assert!(format!("{refusal:?}").contains("keys"), "{refusal:?}");
    assert_eq!(world.partition(scans).epoch, epoch);
    assert_eq!((world.leaders_on(A), world.partition(scans).in_sync().count()), (0, 3));
    assert_eq!(world.status().brokers_without_keys, [A]);

    world.broker(A).lacks_token_keys = false;
    world.run_for(seconds(10));
    assert_eq!(world.leader(scans), Some(A));
    assert_eq!(world.status().brokers_without_keys, []);
}

#[test]
fn nor_does_it_lead_a_new_partition_or_after_a_failover_or_a_move() {
    let mut world = World::with_brokers(5);
    let [failing, moving] = [[B, A, C], [C, D, E]].map(|it| world.create_partition(&it));
    world.broker(A).lacks_token_keys = true;
    world.run_for(seconds(1));

    let new = world.create_partition(&[A, D, E]);
    assert_eq!(world.leaders_on(A), 0);
    world.kill(B);
    let (brokers, may_change_replication_factor) = (vec![A, D, E], false);
    let reassign =
        Operation::Reassign { partition: moving, brokers, may_change_replication_factor };
    world.operate(reassign).unwrap();

    assert_eq!(world.wait_for(seconds(30), |it| it.leaders_on(A) > 0), None);
    assert_eq!(world.nodes(moving), [A, D, E]);
    assert!([new, failing, moving].iter().all(|&it| world.leader(it).is_some()));
}

#[test]
fn it_leads_while_no_other_can_and_hands_over_once_one_has_the_keys() {
    let mut world = World::with_brokers(3);
    let scans = world.create_partition(&[A, B, C]);
    [C, B, A].into_iter().for_each(|it| world.broker(it).lacks_token_keys = true);
    world.run_for(seconds(30));
    assert_eq!((world.leader(scans), world.partition(scans).in_sync().count()), (Some(A), 3));

    world.broker(C).lacks_token_keys = false;
    world.run_for(seconds(1));

    assert_eq!(world.leader(scans), Some(C));
}
