//! Controllers are added and removed while the cluster runs, and while things go wrong.

use std::collections::{BTreeMap, BTreeSet};

use hawser_controller::Settings;
use hawser_model::NodeId;
use hawser_model::metadata::ControllerState;
use hawser_protocol::peer::admin::{Layout, Operation, Reply, Request};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::quorum::{decides, has_topic};
use crate::world::*;

const FIRST: NodeId = NodeId::new(1001);

fn with_controllers(seed: u64, controllers: u32) -> World {
    World::new(seed, controllers, 3, Settings { snapshot_bytes: 40_000, ..Settings::default() })
}

fn adding(id: NodeId) -> Operation {
    Operation::AddController(id, peer_address(id))
}

fn state(world: &World, id: NodeId) -> Option<ControllerState> {
    world.cluster().controllers().iter().find(|it| it.id == id).map(|it| it.state)
}

fn listed(world: &World) -> Vec<NodeId> {
    world.cluster().controllers().iter().map(|controller| controller.id).collect()
}

fn grow(world: &mut World) -> NodeId {
    let id = world.add_controller();
    world.start(id);
    world.operate(adding(id)).unwrap();
    world.wait_for(seconds(5), |it| state(it, id) == Some(ControllerState::Voter)).unwrap();
    id
}

fn retire(world: &mut World, id: NodeId) {
    world.operate(Operation::RemoveController(id)).unwrap();
    world.wait_for(seconds(5), |it| state(it, id).is_none()).unwrap();
    world.kill(id);
}

fn empty(world: &mut World, id: NodeId) {
    world.kill(id);
    world.controllers[&id].disk.wipe();
}

fn refusal(world: &mut World, operation: Operation) -> String {
    world.operate(operation).unwrap_err().message
}

#[test]
fn one_controller_becomes_three_then_five_and_then_another_one() {
    let mut world = with_controllers(0, 1);
    world.create_topic("scans", 1);
    let added = [(); 4].map(|()| grow(&mut world));

    // Five go on without any two, and not without three.
    [FIRST, added[0]].into_iter().for_each(|id| world.kill(id));
    assert!(decides(&mut world, 2000));
    world.kill(added[1]);
    assert!(!decides(&mut world, 10_000));
    [FIRST, added[0], added[1]].into_iter().for_each(|id| world.start(id));

    [FIRST, added[0], added[1], added[2]].into_iter().for_each(|id| retire(&mut world, id));
    world.create_topic("routes", 1);
    assert_eq!((listed(&world), world.active()), (vec![added[3]], Some(added[3])));
    assert!(has_topic(&world, added[3], "scans"));
}

#[test]
fn a_restart_with_a_longer_list_loses_nothing_and_adds_no_voter_until_the_operator_does() {
    let mut world = with_controllers(0, 1);
    world.create_topic("scans", 1);
    world.kill(FIRST);
    let new = [(); 2].map(|()| world.add_controller());
    let everyone = world.controller_ids();
    for &id in everyone.iter().rev() {
        world.controllers.get_mut(&id).unwrap().contacts = everyone.clone();
        world.start(id);
        world.run_for(seconds(10));
    }
    assert_eq!((listed(&world), world.active()), (vec![FIRST], Some(FIRST)));

    for id in new {
        world.operate(adding(id)).unwrap();
        world.wait_for(seconds(5), |it| state(it, id) == Some(ControllerState::Voter)).unwrap();
    }

    assert!(everyone.iter().all(|&id| has_topic(&world, id, "scans")));
}

#[test]
fn a_new_cluster_waits_for_its_last_controller_however_late_that_starts() {
    for (count, late) in [(3, 0), (3, 1), (3, 2), (5, 0), (5, 4)] {
        let mut world = with_controllers(0, 0);
        let founders: Vec<_> = (0..count).map(|_| world.add_controller()).collect();
        world.controllers.values_mut().for_each(|voter| voter.contacts = founders.clone());
        for &id in founders.iter().filter(|&&id| id != founders[late]) {
            world.start(id);
            assert!(!decides(&mut world, 40_000));
        }

        world.start(founders[late]);

        assert!(decides(&mut world, 2000));
    }
}

#[test]
fn a_dead_controller_is_replaced_by_one_with_another_id() {
    let mut world = with_controllers(0, 3);
    let dead = world.active().unwrap();
    world.kill(dead);

    let new = grow(&mut world);
    retire(&mut world, dead);

    let other = listed(&world).into_iter().find(|&id| id != new).unwrap();
    world.kill(other);
    assert!(decides(&mut world, 2000));
}

#[test]
fn a_controller_that_has_not_caught_up_does_not_count_and_can_be_called_off() {
    let mut world = with_controllers(0, 1);
    let (absent, hung) = (world.add_controller(), world.add_controller());
    world.controllers.get_mut(&hung).unwrap().sync_time = seconds(1000);
    world.start(hung);

    for id in [absent, hung] {
        world.operate(adding(id)).unwrap();
        world.run_for(seconds(10));
        assert!(decides(&mut world, 100));
        assert_eq!(state(&world, id), Some(ControllerState::Joining));
        retire(&mut world, id);
    }
}

#[test]
fn a_change_that_is_unsafe_is_refused() {
    let mut world = with_controllers(0, 1);
    assert!(refusal(&mut world, Operation::RemoveController(FIRST)).contains("only voter"));
    assert!(refusal(&mut world, Operation::RemoveController(A)).contains("no controller"));
    let twin = Operation::AddController(NodeId::new(7), peer_address(FIRST));
    assert!(refusal(&mut world, twin).contains("is listed at"));
    let slip = Operation::AddController(A, peer_address(NodeId::new(7)));
    assert!(refusal(&mut world, slip).contains("is a broker at"));

    let (second, third) = (grow(&mut world), grow(&mut world));
    world.kill(third);
    assert!(refusal(&mut world, Operation::RemoveController(second)).contains("would be lost"));

    world.operate(adding(NodeId::new(7))).unwrap();
    assert!(refusal(&mut world, adding(NodeId::new(8))).contains("still joining"));
    assert!(refusal(&mut world, Operation::RemoveController(third)).contains("still joining"));
}

#[test]
fn the_first_controller_emptied_rejoins_although_its_configuration_lists_only_itself() {
    let mut world = with_controllers(0, 1);
    world.create_topic("scans", 1);
    let _ = [(); 2].map(|()| grow(&mut world));

    // The only broker that it hears is a new one, which knows of no cluster.
    empty(&mut world, FIRST);
    world.cuts.extend([A, B, C].map(|broker| (broker, FIRST)));
    world.run_for(seconds(2));
    world.add_broker(None);
    world.start(FIRST);
    world.run_for(seconds(10));

    assert!(has_topic(&world, FIRST, "scans"));
}

#[test]
fn new_controllers_that_cannot_reach_the_old_one_found_no_cluster_of_their_own() {
    let mut world = with_controllers(0, 1);
    [A, B, C, FIRST].into_iter().for_each(|id| world.kill(id));
    world.run_for(seconds(1));
    let new = [(); 4].map(|()| world.add_controller());
    let everyone = world.controller_ids();
    for id in new {
        world.controllers.get_mut(&id).unwrap().contacts = everyone.clone();
        world.start(id);
    }
    world.add_broker(None);

    assert!(!decides(&mut world, 60_000));
}

/// Controllers come and go under every fault. Now and then, while there are three voters or more,
/// one of them loses its disk in the middle of a change.
fn reshuffle(seed: u64) -> BTreeSet<usize> {
    let mut world = with_controllers(seed, [1, 3][seed as usize % 2]);
    while world.controllers.len() < 6 {
        world.add_controller();
    }
    let (everyone, mut acknowledged) = (world.controller_ids(), Vec::new());
    let (mut images, mut sizes) = (BTreeMap::new(), BTreeSet::new());
    heal(&mut world, seed);
    world.loss = 0.02;
    for round in 0..40 {
        let [changed, other, anyone] = [(); 3].map(|()| *everyone.choose(&mut world.rng).unwrap());
        let loses_disk = round % 8 == 7;
        if loses_disk {
            heal(&mut world, seed);
        }
        let voters = listed(&world).len();
        sizes.insert(voters);
        let operations = vec![match state(&world, changed) {
            None | Some(ControllerState::Leaving) => adding(changed),
            Some(_) => Operation::RemoveController(changed),
        }];
        world.try_ask(Request::Operate { operations, dry_run: false }, millis(1));
        let moment = std::time::Duration::from_micros(world.rng.random_range(0..20_000));
        world.run_for(moment);

        let victim = world.active().filter(|_| world.rng.random()).unwrap_or(anyone);
        match world.rng.random_range(0..7) {
            _ if loses_disk && voters > 3 => {
                world.unplug(victim);
                let disk = &world.controllers[&victim].disk;
                images.get(&victim).map_or_else(|| disk.wipe(), |image| disk.restore(image));
                heal(&mut world, seed);
            }
            0 => world.kill(victim),
            1 => drop(world.cuts.insert((victim, other))),
            2 => heal(&mut world, seed),
            3 => drop(images.insert(victim, world.controllers[&victim].disk.image())),
            _ => {
                world.unplug(victim);
                world.start(victim);
            }
        }
        let (name, timeout) = (format!("scans-{round}"), millis(world.rng.random_range(1..2500)));
        let reply = world.try_ask(creation(&name, Layout::Assigned(vec![vec![A]])), timeout);
        acknowledged.extend(matches!(reply, Some(Reply::Created(_))).then_some(name));
    }
    heal(&mut world, seed);
    for (id, name) in
        listed(&world).into_iter().flat_map(|id| acknowledged.iter().map(move |it| (id, it)))
    {
        assert!(has_topic(&world, id, name), "seed {seed}: {id} lost {name}");
    }
    sizes
}

/// Starts every controller, and waits for any change to end.
fn heal(world: &mut World, seed: u64) {
    world.cuts.clear();
    for id in world.controller_ids() {
        if world.controllers[&id].process.is_none() {
            world.start(id);
        }
    }
    assert!(decides(world, 10_000), "seed {seed}: the controllers did not recover");
    world.run_for(seconds(3));
    let has_ended = |world: &World| {
        world.cluster().controllers().iter().all(|it| it.state == ControllerState::Voter)
    };
    assert!(world.wait_for(seconds(10), has_ended).is_some(), "seed {seed}: a change is stuck");
}

#[test]
fn no_acknowledged_decision_is_lost_while_the_voters_change_under_random_faults() {
    let sizes: BTreeSet<_> = (0..100).flat_map(reshuffle).collect();
    assert!((1..=6).all(|size| sizes.contains(&size)));
}
