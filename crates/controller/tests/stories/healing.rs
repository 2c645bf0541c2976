//! Without an operator, lost replicas are rebuilt, preferred leaders are elected and the load is
//! balanced.

use hawser_controller::Settings;
use hawser_model::metadata::{DiskState, ReplicaState, Topic};
use hawser_model::{NodeId, PartitionId};
use hawser_protocol::peer::admin::{Layout, Operation};

use crate::world::*;

fn moving(world: &World) -> Vec<PartitionId> {
    world.cluster().partitions().filter(|(_, it)| it.moving.is_some()).map(|(id, _)| id).collect()
}

fn impatient(brokers: u32) -> World {
    World::new(0, 1, brokers, Settings { repair_grace: seconds(20), ..Settings::default() })
}

/// [`A`] is dead, and its replica is being rebuilt on [`D`], which does not catch up.
fn with_a_slow_repair(brokers: u32) -> (World, PartitionId) {
    let mut world = impatient(brokers);
    let scans = world.create_partition(&[A, B, C]);
    world.broker(D).lagging = true;
    world.kill(A);
    world.run_for(seconds(25));
    assert_eq!(world.nodes(scans), [A, B, C, D]);
    (world, scans)
}

#[test]
fn a_failed_disks_replicas_are_rebuilt_at_once_on_the_same_broker() {
    let mut world = World::with_brokers(3);
    world.create_topic("scans", 20);

    world.broker(A).disks[0].state = DiskState::Failed;
    world.settle();

    let disks = world.status().brokers.remove(0).disks;
    assert_eq!([disks[0].replicas, disks[1].replicas], [0, 20]);
}

#[test]
fn a_failed_disk_is_rebuilt_on_every_disk_that_the_racks_allow_but_for_what_an_operator_placed() {
    for (racks, helpers) in [(None, 11), (Some(3), 3)] {
        let mut world = World::new(0, 1, 0, Settings::default());
        (0..6)
            .for_each(|n| world.add_broker(racks.map(|it| format!("rack-{}", n % it)).as_deref()));
        world.run_for(seconds(2));
        let pinned = world.create_partition(&[A, B, C]);
        let partitions = world.create_topic("scans", 240);
        world.sizes.extend(partitions.iter().map(|&id| (id, GIB / 100)));
        world.run_for(seconds(2));
        let counts = |world: &mut World| {
            Vec::from_iter(
                world.status().brokers.iter().flat_map(|it| &it.disks).map(|it| it.replicas),
            )
        };
        let before = counts(&mut world);

        world.disk(A, pinned).state = DiskState::Failed;
        world.settle();

        let gains =
            counts(&mut world).into_iter().zip(before).map(|(new, old)| new.saturating_sub(old));
        let gains = Vec::from_iter(gains.filter(|&it| it > 0));
        assert!(
            gains.len() == helpers && gains.iter().all(|&it| it <= 3 + 61 / helpers as u32),
            "{gains:?}"
        );
        assert_eq!((world.nodes(pinned), world.status().totals.poorly_spread), (vec![A, B, C], 0));
    }
}

#[test]
fn a_failed_disk_is_reported_until_an_operator_drains_it() {
    let mut world = World::with_brokers(3);
    world.create_topic("scans", 20);
    world.broker(A).disks[0].state = DiskState::Failed;
    world.settle();

    let failed = world.status().brokers.remove(0).disks.remove(0);
    assert_eq!(failed.state, DiskState::Failed);
    world.operate(Operation::Drain { broker: A, disk: Some(failed.id) }).unwrap();
    assert_eq!(world.status().brokers[0].disks.len(), 1);
}

#[test]
fn a_wiped_broker_is_refilled_and_its_old_disks_are_forgotten() {
    let mut world = World::with_brokers(3);
    world.create_topic("scans", 100);

    world.kill(A);
    world.wipe(A);
    world.start(A);
    world.settle();

    assert_eq!(world.cluster().broker(A).unwrap().disks.len(), 2);
    assert_eq!(world.replicas_on(A), 100);
}

#[test]
fn the_most_under_replicated_are_rebuilt_first_and_only_a_few_at_a_time() {
    let mut world = World::with_brokers(4);
    let spare = world.broker(A).disks[1].id;
    world.operate(Operation::Drain { broker: A, disk: Some(spare) }).unwrap();
    let layouts = [[A, B, C], [A, B, C], [A, B, D], [A, B, C], [A, B, D], [A, B, C]];
    let partitions = layouts.map(|brokers| world.create_partition(&brokers));
    world.operate(Operation::Undrain { broker: A, disk: Some(spare) }).unwrap();
    world.sizes.extend(partitions.map(|id| (id, GIB)));
    world.kill(D);
    world.broker(A).lagging = true;
    world.run_for(seconds(2));

    world.broker(A).disks[0].state = DiskState::Failed;
    world.run_for(seconds(5));

    assert_eq!(moving(&world), [partitions[2], partitions[4]]);
}

#[test]
fn an_absent_brokers_replicas_are_rebuilt_only_after_its_grace() {
    let mut world = impatient(5);
    world.create_topic("scans", 20);

    world.kill(A);
    world.run_for(seconds(19));
    assert_eq!(world.replicas_on(A), 12);
    assert!(world.status().under_replicated[0].waiting_for[0].contains("is rebuilt in 1 s"));

    world.settle();
    assert_eq!(world.replicas_on(A), 0);
}

#[test]
fn no_rebuild_is_promised_where_no_broker_could_take_the_replica() {
    let mut world = impatient(3);
    world.create_topic("scans", 1);

    world.kill(A);
    world.run_for(seconds(5));

    let awaited = &world.status().under_replicated[0].waiting_for[0];
    assert!(awaited.contains("nowhere to go"), "{awaited}");
}

#[test]
fn a_repair_is_called_off_if_the_original_is_back_first() {
    let (mut world, scans) = with_a_slow_repair(4);
    world.start(A);
    world.settle();

    assert_eq!(world.nodes(scans), [A, B, C]);
}

#[test]
fn a_repair_whose_target_dies_is_planned_again() {
    let (mut world, scans) = with_a_slow_repair(7);
    world.kill(D);
    world.run_for(seconds(25));

    assert_eq!(world.nodes(scans), [NodeId::new(5), B, C]);
}

#[test]
fn a_replica_with_nowhere_to_go_says_so_and_is_rebuilt_once_there_is_a_place() {
    let mut world = World::with_brokers(3);
    world.create_partition(&[A, B, C]);

    world.broker(A).disks.iter_mut().for_each(|disk| disk.state = DiskState::Failed);
    world.run_for(seconds(2));
    assert!(world.status().under_replicated[0].waiting_for[0].contains("nowhere to go"));

    world.add_broker(None);
    world.settle();
    assert_eq!(world.replicas_on(D), 1);
}

#[test]
fn a_mass_outage_is_repaired_unaided_and_starts_no_storm() {
    let mut world = World::new(
        0,
        1,
        7,
        Settings { repair_grace: seconds(20), moves_per_broker: 1, ..Settings::default() },
    );
    let survivors = [4, 5, 6, 7].map(NodeId::new);
    (0..1200).for_each(|it| _ = world.create_partition(&[survivors[it % 4], A, [B, C][it % 2]]));

    [A, B, C].into_iter().for_each(|id| world.kill(id));
    let mut most_moving = 0;
    for _ in 0..1500 {
        world.run_for(seconds(1) / 10);
        most_moving = moving(&world).len().max(most_moving);
    }

    assert_eq!([A, B, C].map(|id| world.replicas_on(id)), [0; 3]);
    assert!(most_moving <= survivors.len() * 256, "{most_moving} small partitions moved at once");
}

#[test]
fn a_standalone_nodes_default_topics_gain_replicas_as_brokers_arrive() {
    let mut world = World::new(0, 1, 1, Settings { is_standalone: true, ..Settings::default() });
    let default = [world.create_topic(Topic::GROUPS, 4), world.create_topic("scans", 4)].concat();
    let single = Layout::Counts { partitions: None, replicas: Some(1) };
    let topic = world.try_create("scratch", single).unwrap().id.unwrap();

    for replicas in [2, 3, 3] {
        world.add_broker(None);
        world.settle();
        assert!(default.iter().all(|&id| world.nodes(id).len() == replicas));
    }

    assert!(default.iter().all(|&id| world.partition(id).min_isr == 2));
    assert_eq!(world.nodes(PartitionId { topic, index: 0 }).len(), 1);
}

#[test]
fn the_brokers_own_topics_gain_replicas_when_the_default_is_raised() {
    let mut world = World::with_brokers(1);
    let groups = world.create_topic(Topic::GROUPS, 4);

    world.settings.default_replication_factor = 3;
    let controller = world.active().unwrap();
    world.kill(controller);
    world.start(controller);
    (0..3).for_each(|_| world.add_broker(None));
    world.run_for(seconds(10));
    world.settle();

    assert!(groups.iter().all(|&id| world.nodes(id).len() == 3));
}

#[test]
fn preferred_leaders_are_elected_gradually_after_a_while_and_all_within_ten_seconds() {
    let mut world = World::with_brokers(3);
    world.create_topic("scans", 6000);
    world.kill(A);
    world.start(A);

    world.run_for(seconds(5));
    let mut led = vec![world.leaders_on(A)];
    for _ in 0..100 {
        world.run_for(seconds(1) / 20);
        led.push(world.leaders_on(A));
    }

    assert_eq!((led[0], led[100]), (0, 2000));
    assert!(led.windows(2).all(|it| it[1] - it[0] <= 512), "{led:?}");
}

#[test]
fn the_balancer_fills_a_new_broker_spares_what_an_operator_placed_and_comes_to_rest() {
    let mut world = World::with_brokers(3);
    let pinned = world.create_partition(&[A, B, C]);
    let partitions = world.create_topic("scans", 60);
    world.sizes.extend(partitions.iter().map(|&id| (id, u64::from(id.index % 4) * GIB)));
    world.sizes.insert(pinned, 4 * GIB);

    world.add_broker(None);
    world.run_for(seconds(120));

    let bytes = |it: &hawser_protocol::peer::admin::BrokerStatus| -> u64 {
        it.disks.iter().map(|disk| disk.log_bytes / GIB).sum()
    };
    let gibibytes: Vec<_> = world.status().brokers.iter().map(bytes).collect();
    assert!(gibibytes.iter().all(|it| (63..=78).contains(it)), "{gibibytes:?}");
    assert_eq!(world.nodes(pinned), [A, B, C]);

    let rested = world.cluster().position;
    world.run_for(seconds(300));
    assert_eq!(world.cluster().position, rested);
}

#[test]
fn the_balancer_waits_for_a_move_that_an_operator_asked_for() {
    let mut world = World::with_brokers(3);
    let large = world.create_partition(&[A, B, C]);
    world.create_topic("scans", 40);
    world.add_broker(None);
    world.run_for(seconds(5));
    world.broker(D).lagging = true;
    let brokers = vec![A, B, D];
    world
        .operate(Operation::Reassign {
            partition: large,
            brokers,
            may_change_replication_factor: false,
        })
        .unwrap();

    world.run_for(seconds(200));
    assert_eq!(moving(&world), [large]);

    world.broker(D).lagging = false;
    world.run_for(seconds(200));
    assert!(world.replicas_on(D) > 20);
}

#[test]
fn a_rebalance_is_carried_out_even_if_the_balancer_is_off() {
    let mut world = World::new(0, 1, 3, Settings { auto_balance: false, ..Settings::default() });
    world.create_topic("scans", 40);
    world.add_broker(None);
    world.run_for(seconds(100));
    assert_eq!(world.replicas_on(D), 0);

    let plan = world.operate(Operation::Rebalance).unwrap();
    world.settle();

    assert!(plan.moves.len() >= 28 && (28..=30).contains(&world.replicas_on(D)));
    assert!(!world.status().rebalancing);
    world.run_for(seconds(15));
    assert_eq!([A, B, C, D].map(|id| world.leaders_on(id)), [10; 4]);
}

#[test]
fn a_filling_disk_is_relieved() {
    let mut world = World::with_brokers(3);
    world.broker(A).disks[0].total_bytes = 11 * GIB;
    let partitions = world.create_topic("scans", 20);
    world.sizes.extend(partitions.iter().map(|&id| (id, GIB)));

    world.run_for(seconds(200));

    assert_eq!(world.status().brokers[0].disks[0].replicas, 9);
}

#[test]
fn of_three_full_disks_the_one_whose_replica_is_behind_is_relieved_first() {
    let mut world = World::with_brokers(3);
    let scans = world.create_partition(&[A, B, C]);
    world.sizes.insert(scans, 10 * GIB);
    for node in [C, B, A] {
        for disk in &mut world.broker(node).disks {
            (disk.state, disk.total_bytes) = (DiskState::Full, 10 * GIB);
        }
        world.run_for(seconds(2));
    }
    assert_eq!(world.replica_states(scans)[2], ReplicaState::Behind);

    world.add_broker(None);
    world.run_for(seconds(200));

    assert_eq!(world.nodes(scans), [A, B, D]);
}

#[test]
fn a_holder_moves_to_another_disk_of_its_broker_while_a_replica_is_behind_on_a_full_disk() {
    let mut world = World::with_brokers(3);
    let scans = world.create_partition(&[A, B, C]);
    world.sizes.insert(scans, 10 * GIB);
    for disk in &mut world.broker(C).disks {
        (disk.state, disk.total_bytes) = (DiskState::Full, 10 * GIB);
    }
    world.run_for(seconds(2));
    assert_eq!(world.replica_states(scans)[2], ReplicaState::Behind);

    let filling = world.partition(scans).replicas[0].disk;
    let disks = &mut world.broker(A).disks;
    disks.iter_mut().find(|it| it.id == filling).unwrap().total_bytes = 11 * GIB;
    world.run_for(seconds(200));

    assert_eq!(world.nodes(scans), [A, B, C]);
    assert_ne!(world.partition(scans).replicas[0].disk, filling);
}
