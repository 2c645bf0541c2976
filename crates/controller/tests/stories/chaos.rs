//! Faults and operations in any order: every step of every partition is sound, and it all ends.

use std::collections::{BTreeMap, BTreeSet};

use hawser_controller::Settings;
use hawser_controller::rules::{brokers_in_sync, target};
use hawser_model::metadata::{DiskState, Partition, Record, ReplicaState};
use hawser_model::{NodeId, Nonce, PartitionId};
use hawser_protocol::peer::admin::Resume;
use hawser_protocol::peer::admin::{Operation, Place, Request};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::world::*;

const SEEDS: u64 = 150;
const BROKERS: u32 = 5;

#[test]
fn every_change_is_sound_and_the_cluster_comes_to_rest() {
    for seed in 0..SEEDS {
        println!("seed {seed}");
        let (repair_grace, balance_delay) = (seconds(2), seconds(1));
        let settings = Settings { repair_grace, balance_delay, ..Settings::default() };
        let mut world = World::new(seed, 3, BROKERS, settings);
        let partitions = world.create_topic("scans", 6);
        world.sizes.extend(partitions.iter().map(|&id| (id, u64::from(id.index) * GIB)));

        for _ in 0..60 {
            match world.rng.random() {
                true => strike(&mut world),
                false => operate(&mut world, &partitions),
            }
            let pause = world.rng.random_range(0..700);
            world.run_for(millis(pause));
        }

        mend(&mut world, &partitions);
        check_history(&world);
    }
}

fn any_broker(world: &mut World) -> NodeId {
    NodeId::new(world.rng.random_range(1..=BROKERS))
}

fn strike(world: &mut World) {
    let (id, slot) = (any_broker(world), world.rng.random_range(0..2));
    let (fresh, disk_session) = (world.new_disk(), Nonce::new(world.rng.random()));
    let is_running = world.broker(id).run.is_some();
    match world.rng.random_range(0..10) {
        _ if !is_running => world.start(id),
        0 => world.kill(id),
        1 => world.unplug(id),
        2 => world.stop_cleanly(id),
        3 => world.broker(id).disks[slot] = fresh,
        4 => world.broker(id).disks[slot].state = DiskState::Failed,
        5 => world.broker(id).lagging ^= true,
        6 => {
            let controller = world.active().unwrap_or(world.controller_ids()[0]);
            world.kill(controller);
            world.start(controller);
        }
        n => {
            let disk = &mut world.broker(id).disks[slot];
            if disk.state == DiskState::Failed {
                disk.disk_session = disk_session;
            }
            disk.state = if n == 7 { DiskState::Stalled } else { DiskState::Online };
        }
    }
}

fn operate(world: &mut World, partitions: &[PartitionId]) {
    let (broker, slot) = (any_broker(world), world.rng.random_range(0..2));
    let to = Place { broker, disk: world.broker(broker).disks[slot].id };
    let disk = world.rng.random_bool(0.5).then_some(to.disk);
    let (partition, replicas) =
        (*partitions.choose(&mut world.rng).unwrap(), world.rng.random_range(1..5));
    let brokers = world.brokers.keys().copied().choose_multiple(&mut world.rng, replicas);
    let reassign = Operation::Reassign { partition, brokers, may_change_replication_factor: true };
    let choices = [
        reassign.clone(),
        reassign,
        Operation::Cancel(partition),
        Operation::MoveToDisk { partition, to },
        Operation::ElectPreferred(partition),
        Operation::ElectUnclean(partition),
        Operation::Drain { broker, disk },
        Operation::Undrain { broker, disk },
        Operation::RemoveBroker(broker),
        Operation::Rebalance,
    ];
    let operations = choices.choose_multiple(&mut world.rng, 2).cloned().collect();
    let dry_run = world.rng.random_bool(0.3);
    world.try_ask(Request::Operate { operations, dry_run }, seconds(1));
    world.try_ask(Request::Status, millis(1));
}

fn mend(world: &mut World, partitions: &[PartitionId]) {
    let brokers: Vec<_> = world.brokers.keys().copied().collect();
    for &id in &brokers {
        world.kill(id);
        world.broker(id).lagging = false;
        world.broker(id).disks.iter_mut().for_each(|disk| disk.state = DiskState::Online);
        world.start(id);
    }
    world.run_for(seconds(10));
    for broker in brokers {
        world.operate(Operation::Undrain { broker, disk: None }).unwrap();
    }
    _ = world.operate(Operation::Resume(Resume { empty_disks: true, ..Resume::default() }));
    for &id in partitions {
        if world.leader(id).is_none() {
            let waiting_for = world.status().under_replicated.remove(0).waiting_for;
            assert!(waiting_for.concat().contains("unclean election"), "{waiting_for:?}");
            world.elect_unclean(id);
        }
    }
    world.settle();
}

fn check_history(world: &World) {
    let mut latest = BTreeMap::new();
    for record in world.history.values().flat_map(|change| &change.records) {
        let Record::Partition(id, new) = record else { continue };
        check_partition(new);
        if let Some(old) = latest.insert(id, new) {
            assert!(new.version > old.version && new.epoch >= old.epoch, "{old:?} {new:?}");
            assert!(new.leader == old.leader || new.epoch > old.epoch, "{old:?} {new:?}");
            if new.version == old.version.next() && old.leader.is_some() {
                check_departures(old, new);
            }
        }
    }
}

fn check_partition(partition: &Partition) {
    let leader = partition.leader.map(|replica_id| partition.replica(replica_id).unwrap().state);
    assert_eq!(leader, partition.in_sync().next().map(|_| ReplicaState::InSync), "{partition:?}");
    let target = target(partition);
    let brokers: BTreeSet<_> = target.iter().map(|replica| replica.node).collect();
    assert_eq!(brokers.len(), target.len(), "{partition:?}");
    let before_move = partition.moving.as_ref().map_or(target.len(), |it| it.original.len());
    assert!((1..=before_move).contains(&partition.min_isr.into()), "{partition:?}");
}

/// A holder leaves only while enough others are in sync.
fn check_departures(old: &Partition, new: &Partition) {
    let holders = old.replicas.iter().filter(|replica| replica.state.is_holder());
    if holders.into_iter().any(|holder| new.replica(holder.id).is_none()) {
        let needed = usize::from(old.min_isr.min(new.min_isr));
        assert!(brokers_in_sync(new.replicas.iter()) >= needed, "{old:?} {new:?}");
    }
}
