//! Faults that never end, on nearly full and unequal disks, with more replicas than slots. No move costs a
//! copy or a rack, or fills a disk. In the end every partition is whole or has a named obstacle, and nothing
//! changes any more.

use std::collections::{BTreeMap, BTreeSet};

use hawser_controller::Settings;
use hawser_controller::rules::brokers_in_sync;
use hawser_model::metadata::{DiskState, MoveReason, Partition, Record};
use hawser_model::{DiskId, NodeId, PartitionId};
use hawser_protocol::peer::admin::Operation;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::world::*;

const SEEDS: u64 = 40;
const GRACE_SECONDS: u64 = 20;

/// `HAWSER_SIEGES=FROM,COUNT` runs other seeds.
fn seeds() -> std::ops::Range<u64> {
    let Ok(asked) = std::env::var("HAWSER_SIEGES") else { return 0..SEEDS };
    let (from, count) = asked.split_once(',').unwrap();
    let from: u64 = from.parse().unwrap();
    from..from + count.parse::<u64>().unwrap()
}

#[test]
fn with_its_faults_in_place_the_cluster_heals_what_it_can_names_the_rest_and_comes_to_rest() {
    for seed in seeds() {
        println!("seed {seed}");
        let (mut world, partitions) = loaded_cluster(seed);
        // One fault leaves two copies, so no move may pass the ceiling.
        strike(&mut world);
        for _ in 0..3 {
            operate(&mut world, &partitions);
            run_within_the_ceiling(&mut world, 10);
        }
        let mut rested = 0;
        while rested < 4 * GRACE_SECONDS {
            let before = world.cluster().position;
            run_within_the_ceiling(&mut world, 10);
            rested = if world.cluster().position == before { rested + 10 } else { 0 };
            assert!(world.now - Default::default() < seconds(1500), "{}", last_changes(&world));
        }
        check_obstacles(&mut world);
        let before = world.cluster().position;
        world.run_for(seconds(600));
        assert!(world.cluster().position == before, "{}", last_changes(&world));
        check_history(&world);
    }
}

fn last_changes(world: &World) -> String {
    let records = world.history.values().rev().flat_map(|it| it.records.iter().rev());
    let lines = records.take(30).map(|record| match record {
        Record::Partition(id, it) => {
            let replicas =
                Vec::from_iter(it.replicas.iter().map(|it| (it.node, it.disk, it.state)));
            format!("{id} {replicas:?} {:?}", it.moving.as_ref().map(|it| it.reason))
        }
        other => format!("{other:?}"),
    });
    format!("no rest; the latest changes come first:\n{}", Vec::from_iter(lines).join("\n"))
}

fn loaded_cluster(seed: u64) -> (World, Vec<PartitionId>) {
    let (repair_grace, balance_delay) = (seconds(GRACE_SECONDS), seconds(10));
    let settings =
        Settings { repair_grace, balance_delay, moves_per_disk: 1, ..Settings::default() };
    let mut world = World::new(seed, 1, 0, settings);
    let (brokers, racks) = (world.rng.random_range(4..=7), world.rng.random_range(2..=4));
    for number in 0..brokers {
        world.add_broker((racks > 2).then(|| format!("rack-{}", number % racks)).as_deref());
    }
    world.run_for(seconds(2));
    let partitions = world.create_topic("scans", 24);
    for &id in &partitions {
        let gibibytes = *[1, 1, 2, 5].choose(&mut world.rng).unwrap();
        world.sizes.insert(id, gibibytes * GIB);
    }
    let (held, least_percent) = (held_bytes(&world), world.rng.random_range(20..=80));
    for disk in world.brokers.values_mut().flat_map(|it| &mut it.disks) {
        let percent = world.rng.random_range(least_percent..=92);
        disk.total_bytes = held.get(&disk.id).unwrap_or(&GIB) * 100 / percent;
    }
    world.run_for(seconds(2));
    (world, partitions)
}

fn held_bytes(world: &World) -> BTreeMap<DiskId, u64> {
    let mut held = BTreeMap::new();
    for (id, partition) in world.cluster().partitions() {
        partition
            .replicas
            .iter()
            .for_each(|it| *held.entry(it.disk).or_default() += world.sizes[&id]);
    }
    held
}

fn any_brokers(world: &mut World, count: usize) -> Vec<NodeId> {
    world.brokers.keys().copied().choose_multiple(&mut world.rng, count)
}

fn strike(world: &mut World) {
    let [victim, other] = any_brokers(world, 2)[..] else { unreachable!() };
    match world.rng.random_range(0..6) {
        0 => world.kill(victim),
        1 => world.broker(victim).disks[0].state = DiskState::Failed,
        2 => world.broker(victim).disks[0].state = DiskState::Stalled,
        3 => world.break_link(victim, other),
        4 => {
            world.kill(victim);
            world.broker(victim).lagging = true;
            world.start(victim);
        }
        _ => {}
    }
}

fn operate(world: &mut World, partitions: &[PartitionId]) {
    let (partition, brokers) = (*partitions.choose(&mut world.rng).unwrap(), any_brokers(world, 3));
    let (broker, disk) = (brokers[0], world.broker(brokers[0]).disks[1].id);
    let operations = [
        Operation::Drain { broker, disk: None },
        Operation::Drain { broker, disk: Some(disk) },
        Operation::Reassign { partition, brokers, may_change_replication_factor: false },
        Operation::Rebalance,
    ];
    let operation = operations.choose(&mut world.rng).unwrap().clone();
    _ = world.operate(operation);
}

fn run_within_the_ceiling(world: &mut World, duration_seconds: u64) {
    for _ in 0..5 * duration_seconds {
        let before = held_bytes(world);
        world.run_for(millis(200));
        let after = held_bytes(world);
        for disk in world.brokers.values().flat_map(|it| &it.disks) {
            let held = after.get(&disk.id);
            let percent = held.map_or(0, |it| 100 * it / disk.total_bytes);
            assert!(held <= before.get(&disk.id) || percent <= 85, "a move filled {percent}%");
        }
    }
}

fn check_obstacles(world: &mut World) {
    let status = world.status();
    for short in &status.under_replicated {
        let is_named = short.waiting_for.iter().any(|it| it.contains("nowhere to go"))
            || status.moves.iter().any(|it| it.plan.partition == short.partition);
        assert!(is_named, "{short:?}");
    }
    for moving in &status.moves {
        // An operator's move to a broker that lags looks like one that is being copied.
        let is_copying = moving.plan.reason == MoveReason::Requested
            && moving.plan.joining.iter().any(|it| world.broker(it.broker).lagging);
        assert!(moving.stalled.is_some() || is_copying, "{moving:?}");
    }
    let mut disks = status.brokers.iter().flat_map(|it| &it.disks);
    let is_drain_unfinished = disks.any(|it| it.draining && it.replicas > 0);
    assert!(!is_drain_unfinished || status.move_obstacles.len() + status.moves.len() > 0);
}

fn check_history(world: &World) {
    let in_sync = |it: &Partition| brokers_in_sync(it.replicas.iter());
    let racks = |partition: &Partition, original_only: bool| {
        let counted =
            partition.replicas.iter().filter(|it| !original_only || !partition.is_newcomer(it.id));
        BTreeSet::from_iter(counted.map(|it| &world.brokers[&it.node].rack)).len()
    };
    let mut latest = BTreeMap::new();
    for record in world.history.values().flat_map(|change| &change.records) {
        let Record::Partition(id, new) = record else { continue };
        let Some(old) = latest.insert(id, new) else { continue };
        if old.in_sync().any(|it| new.replica(it.id).is_none()) {
            assert!(in_sync(new) >= in_sync(old).min(new.replicas.len()), "{old:?} {new:?}");
            let reason = old.moving.as_ref().unwrap().reason;
            let is_for_balance = matches!(reason, MoveReason::Balance | MoveReason::Spread);
            assert!(!is_for_balance || racks(new, false) >= racks(old, true), "{old:?} {new:?}");
        }
    }
}
