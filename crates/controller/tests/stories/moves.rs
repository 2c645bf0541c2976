//! An operator moves replicas, elects leaders, and drains and removes brokers.

use hawser_controller::Settings;
use hawser_model::metadata::ReplicaState::{Behind, InSync};
use hawser_model::{NodeId, PartitionId};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::{Operation, Place, Reply, Request};

use crate::world::*;

fn reassign(partition: PartitionId, brokers: &[NodeId]) -> Operation {
    Operation::Reassign {
        partition,
        brokers: brokers.to_vec(),
        may_change_replication_factor: true,
    }
}

#[test]
fn the_old_replica_leaves_only_once_the_new_one_is_in_sync_even_if_the_controller_dies() {
    let mut world = World::new(0, 3, 4, Settings::default());
    let scans = world.create_partition(&[A, B, C]);
    world.broker(D).lagging = true;

    world.operate(reassign(scans, &[D, B, C])).unwrap();
    world.kill(world.active().unwrap());
    world.run_for(seconds(5));
    assert_eq!(world.replica_states(scans), [InSync, InSync, InSync, Behind]);

    world.broker(D).lagging = false;
    world.settle();
    assert_eq!((world.nodes(scans), world.leader(scans)), (vec![D, B, C], Some(D)));
}

#[test]
fn a_move_waits_rather_than_lower_the_number_in_sync_and_says_why() {
    let mut world = World::with_brokers(4);
    let scans = world.create_partition(&[A, B, C]);
    world.kill(B);

    world.operate(reassign(scans, &[A, B, D])).unwrap();
    world.run_for(seconds(5));

    assert_eq!(world.replica_states(scans), [InSync, Behind, InSync, InSync]);
    assert_eq!(world.status().moves[0].stalled.as_deref(), Some("broker 2 is down"));
}

#[test]
fn a_move_that_is_ending_is_not_called_stalled() {
    let mut world = World::with_brokers(4);
    let scans = world.create_partition(&[A, B, C]);
    world.paused.insert(A);

    world.operate(reassign(scans, &[A, B])).unwrap();

    assert_eq!(world.status().moves[0].stalled, None);
}

#[test]
fn a_move_is_given_a_new_target_and_then_cancelled() {
    let mut world = World::with_brokers(4);
    let scans = world.create_partition(&[A, B]);
    let original = world.partition(scans).replicas.clone();
    [C, D].into_iter().for_each(|id| world.broker(id).lagging = true);

    world.operate(reassign(scans, &[A, C])).unwrap();
    world.operate(reassign(scans, &[A, D])).unwrap();
    assert_eq!(world.nodes(scans), [A, B, D]);

    world.operate(Operation::Cancel(scans)).unwrap();
    assert_eq!(world.partition(scans).replicas, original);
    assert!(world.is_at_rest());
}

#[test]
fn a_cancelled_move_keeps_a_new_replica_that_has_become_needed() {
    let mut world = World::with_brokers(4);
    let scans = world.create_partition(&[A, B]);
    world.broker(D).lagging = true;
    world.operate(reassign(scans, &[C, D])).unwrap();
    world.run_for(seconds(1));
    world.kill(A);

    world.operate(Operation::Cancel(scans)).unwrap();
    assert_eq!(world.nodes(scans), [A, B, C]);

    world.start(A);
    world.settle();
    assert_eq!(world.nodes(scans), [A, B]);
}

#[test]
fn a_partition_stays_writable_as_it_gains_and_loses_replicas() {
    let mut world = World::with_brokers(3);
    let scans = world.create_partition(&[A]);
    for (brokers, min_isr) in [(&[A, B, C][..], 2), (&[C], 1)] {
        world.operate(reassign(scans, brokers)).unwrap();
        assert!(world.partition(scans).meets_min_isr());
        world.settle();
        assert_eq!(world.nodes(scans), brokers);
        assert_eq!(world.partition(scans).min_isr, min_isr);
    }
}

#[test]
fn a_move_to_fewer_replicas_lowers_min_isr_only_when_it_ends() {
    let mut world = World::with_brokers(4);
    let scans = world.create_partition(&[A, B, C]);
    world.broker(D).lagging = true;

    world.operate(reassign(scans, &[D])).unwrap();
    world.run_for(seconds(5));
    assert_eq!(world.partition(scans).min_isr, 2);

    world.broker(D).lagging = false;
    world.settle();
    assert_eq!((world.nodes(scans), world.partition(scans).min_isr), (vec![D], 1));
}

#[test]
fn a_leader_moves_to_another_disk_of_its_broker_in_a_new_epoch() {
    let mut world = World::with_brokers(1);
    let partition = world.create_partition(&[A]);
    let (old, epoch) = (world.disk(A, partition).id, world.partition(partition).epoch);
    let disk = world.broker(A).disks.iter().find(|disk| disk.id != old).unwrap().id;

    world.operate(Operation::MoveToDisk { partition, to: Place { broker: A, disk } }).unwrap();
    world.settle();

    assert_eq!(world.disk(A, partition).id, disk);
    assert!(world.partition(partition).epoch > epoch);
}

#[test]
fn an_impossible_operation_gets_a_clear_error_and_changes_nothing() {
    let mut world = World::with_brokers(4);
    let partition = world.create_partition(&[A, B, C]);
    world.sizes.insert(partition, 100 * GIB);
    world.broker(D).disks.iter_mut().for_each(|disk| disk.total_bytes = 50 * GIB);
    world.run_for(seconds(1));
    let (mut before, disk) = (world.cluster().clone(), world.broker(D).disks[0].id);

    for (operation, code) in [
        (reassign(partition, &[A, B, D]), ErrorCode::InvalidReplicaAssignment),
        (reassign(partition, &[A, A]), ErrorCode::InvalidReplicaAssignment),
        (reassign(partition, &[NodeId::new(9)]), ErrorCode::InvalidReplicaAssignment),
        (reassign(PartitionId { index: 1, ..partition }, &[A]), ErrorCode::UnknownTopicOrPartition),
        (Operation::Cancel(partition), ErrorCode::NoReassignmentInProgress),
        (
            Operation::MoveToDisk { partition, to: Place { broker: A, disk } },
            ErrorCode::LogDirNotFound,
        ),
        (Operation::ElectPreferred(partition), ErrorCode::ElectionNotNeeded),
        (Operation::ElectUnclean(partition), ErrorCode::ElectionNotNeeded),
        (Operation::Drain { broker: A, disk: None }, ErrorCode::InvalidReplicaAssignment),
        (Operation::RemoveBroker(A), ErrorCode::InvalidRequest),
    ] {
        assert_eq!(
            world.operate(operation.clone()).unwrap_err().code,
            code.code(),
            "{operation:?}"
        );
    }
    world.run_for(seconds(1));
    before.position = world.cluster().position;
    assert_eq!(world.cluster(), &before);
}

#[test]
fn a_broker_is_drained_as_its_plan_said_then_stopped_and_removed() {
    let mut world = World::with_brokers(4);
    world.create_topic("scans", 40);
    let drain = Operation::Drain { broker: A, disk: None };

    let request = Request::Operate { operations: vec![drain.clone()], dry_run: true };
    let Reply::Plans(plans) = world.ask(request) else { panic!() };
    world.settle();
    assert_eq!((plans[0].as_ref().unwrap().moves.len(), world.replicas_on(A)), (30, 30));

    world.operate(drain).unwrap();
    world.create_topic("later", 4);
    world.settle();
    assert_eq!(world.replicas_on(A), 0);

    world.stop_cleanly(A);
    world.operate(Operation::RemoveBroker(A)).unwrap();
    assert!(world.cluster().broker(A).is_none());
}

#[test]
fn a_dead_broker_is_drained_without_waiting_for_its_grace() {
    let mut world = World::with_brokers(4);
    world.create_topic("scans", 8);
    world.kill(A);

    world.operate(Operation::Drain { broker: A, disk: None }).unwrap();
    world.settle();

    assert_eq!(world.replicas_on(A), 0);
}

#[test]
fn undraining_calls_off_the_moves_under_way() {
    let mut world = World::with_brokers(4);
    let scans = world.create_partition(&[A, B, C]);
    world.broker(D).lagging = true;
    world.operate(Operation::Drain { broker: A, disk: None }).unwrap();
    world.run_for(seconds(2));
    assert_eq!(world.nodes(scans), [A, B, C, D]);

    world.operate(Operation::Undrain { broker: A, disk: None }).unwrap();
    world.settle();

    assert_eq!(world.nodes(scans), [A, B, C]);
}

#[test]
fn records_are_given_up_only_by_an_unclean_election_which_names_them() {
    let mut world = World::with_brokers(3);
    let scans = world.create_partition(&[A, B, C]);
    world.broker(C).log_end = 7;
    world.kill(C);
    world.run_for(seconds(1));
    [A, B].into_iter().for_each(|id| world.kill(id));
    world.start(C);
    world.run_for(seconds(100));
    let (before, waiting_for) =
        (world.partition(scans).clone(), world.status().under_replicated.remove(0).waiting_for);
    assert!(waiting_for.len() == 3 && waiting_for[0].contains("broker 1 is down"));
    assert!(waiting_for[2].contains("`hawser elect-unclean"), "{waiting_for:?}");

    let plan = world.elect_unclean(scans);

    assert!(
        plan.remarks[0]
            .contains("from offset 0 on may be lost: the replica has records up to offset 7"),
        "{plan:?}"
    );
    assert_eq!(world.replica_states(scans), [Behind, Behind, InSync]);
    assert!(
        before.replicas[..2].iter().all(|old| world.partition(scans).replica(old.id).is_none())
    );
}

#[test]
fn a_broker_with_the_only_replica_is_removed_only_after_that_is_given_up() {
    let mut world = World::with_brokers(2);
    let scans = world.create_partition(&[A]);
    world.kill(A);
    assert!(world.operate(Operation::RemoveBroker(A)).unwrap_err().message.contains("only"));

    let plan = world.elect_unclean(scans);
    assert!(plan.remarks[0].contains("ALL"));

    world.operate(Operation::RemoveBroker(A)).unwrap();
    assert_eq!(world.leader(scans), Some(B));
}
