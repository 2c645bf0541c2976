//! A large failover is done in slices, and may lose its controller between any two.

use hawser_controller::Settings;
use hawser_model::PartitionId;
use hawser_model::metadata::ReplicaState::{Behind, Doubtful};
use hawser_model::metadata::{Cluster, DiskState, Record};

use crate::world::*;

const SLICE: usize = 4;
const PARTITIONS: usize = 300;

fn world(seed: u64) -> (World, Vec<PartitionId>) {
    let mut world =
        World::new(seed, 3, 3, Settings { slice_partitions: SLICE, ..Settings::default() });
    let partitions = world.create_topic("scans", PARTITIONS as u32);
    (world, partitions)
}

/// The partitions in each change after `index`.
fn changed_since(world: &World, index: u64) -> Vec<Vec<PartitionId>> {
    let id = |record: &Record| if let Record::Partition(id, _) = record { Some(*id) } else { None };
    let changes = world.history.range(index + 1..);
    changes.map(|(_, change)| change.records.iter().filter_map(id).collect()).collect()
}

fn in_sync_on_a(world: &World) -> usize {
    let partitions = world.cluster().partitions();
    partitions.filter(|(_, it)| it.in_sync().any(|it| it.node == A)).count()
}

#[test]
fn the_busy_partitions_fail_over_first_and_then_the_idle_ones_that_have_lost_their_leader() {
    let (mut world, partitions) = world(0);
    let busy = [partitions[299], partitions[150], partitions[200]];
    world.rates.extend(busy.into_iter().zip([1 << 20, 1 << 10, 1]));
    world.sizes.extend(busy.map(|id| (id, GIB)));
    world.run_for(seconds(3));
    let led = Vec::from_iter(partitions.iter().filter(|&&id| world.leader(id) == Some(A)));
    let before = world.cluster().position.index;

    world.kill(A);
    world.wait_for(seconds(5), |world| in_sync_on_a(world) == 0).unwrap();

    let mut order = changed_since(&world, before).concat();
    let mut seen = std::collections::BTreeSet::new();
    order.retain(|&id| seen.insert(id));
    assert_eq!(order[..3], busy);
    let first = &order[..busy.len() + led.len()];
    assert!(led.iter().all(|id| first.contains(id)));
    assert_eq!(changed_since(&world, before).iter().map(Vec::len).find(|&it| it > 0), Some(SLICE));
}

#[test]
fn the_next_controller_finishes_a_failover_that_was_half_done() {
    let (mut world, partitions) = world(0);
    world.kill(A);
    world.wait_for(seconds(5), |world| in_sync_on_a(world) < PARTITIONS - 20).unwrap();
    world.kill(world.active().unwrap());
    assert!(in_sync_on_a(&world) > PARTITIONS / 2);

    world.wait_for(seconds(10), |world| in_sync_on_a(world) == 0).unwrap();

    assert!(partitions.iter().all(|&id| world.leader(id).is_some_and(|it| it != A)));
}

#[test]
fn a_crashed_disk_is_attached_only_once_none_of_its_replicas_is_trusted_whenever_the_controller_dies()
 {
    for seed in 0..20 {
        let (mut world, _) = world(seed);
        let mut cluster = Cluster::clone(world.cluster());
        world.unplug(A);
        world.start(A);
        world.run_for(millis(10 * seed));
        world.kill(world.active().unwrap());
        world.run_for(seconds(10));
        assert_eq!(in_sync_on_a(&world), PARTITIONS);

        let boot = world.cluster().broker(A).unwrap().boot;
        let is_attached = |cluster: &Cluster| {
            let broker = cluster.broker(A).unwrap();
            broker.boot == boot && broker.disks.values().any(|it| it.state == DiskState::Online)
        };
        for (_, change) in world.history.range(cluster.position.index + 1..) {
            change.records.iter().for_each(|record| cluster.apply(record));
            if is_attached(&cluster) {
                assert!(change.records.len() < PARTITIONS / 4, "it took one large step");
                break;
            }
        }
        let replicas = cluster.partitions().flat_map(|(_, it)| &it.replicas);
        let mut states = replicas.filter(|it| it.node == A).map(|it| it.state);
        assert!(
            is_attached(&cluster) && states.all(|it| [Doubtful, Behind].contains(&it)),
            "seed {seed}"
        );
    }
}
