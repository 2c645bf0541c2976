//! Controllers die, are cut off, and return with disks that are empty, old or rotted.

use std::collections::{BTreeMap, BTreeSet};

use hawser_controller::{Event, Settings};
use hawser_model::NodeId;
use hawser_model::metadata::{BrokerState, Witness};
use hawser_protocol::peer::Message;
use hawser_protocol::peer::admin::{Layout, Reply, Request};
use hawser_protocol::peer::control::{AskId, FromBroker};
use hawser_storage::fs::{FileSystem, Image};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::world::*;

pub fn three_controllers(seed: u64) -> World {
    World::new(seed, 3, 3, Settings { snapshot_bytes: 40_000, ..Settings::default() })
}

pub fn decides(world: &mut World, within_ms: u64) -> bool {
    world.try_ask(Request::Barrier, millis(within_ms)).is_some()
}

pub fn has_topic(world: &World, controller: NodeId, name: &str) -> bool {
    let process = world.controllers[&controller].process.as_ref().unwrap();
    process.controller.cluster().topic_named(name).is_some()
}

pub fn cut_apart(world: &mut World, one: NodeId, other: NodeId) {
    world.cuts.extend([(one, other), (other, one)]);
}

#[test]
fn idle_controllers_write_nothing_but_the_time_once_a_second() {
    let mut world = three_controllers(0);
    world.create_topic("scans", 10);
    world.run_for(seconds(5));
    let writes = world.writes;

    for _ in 0..50 {
        world.run_for(seconds(1));
        world.ask(Request::Barrier);
    }

    let rounds = (world.writes - writes) / 3;
    assert!((45..=51).contains(&rounds), "{rounds} writes on each controller");
}

#[test]
fn the_active_controller_is_replaced_within_a_second_and_no_broker_is_fenced() {
    type Fault = fn(&mut World, NodeId);
    let faults: [(Fault, u64); 3] =
        [(|world, id| world.tell(id, Event::Stop), 50), (World::kill, 400), (World::unplug, 900)];
    for (seed, (fault, limit)) in (0..20).flat_map(|seed| faults.map(|fault| (seed, fault))) {
        let mut world = three_controllers(seed);
        let (old, brokers) = (world.active().unwrap(), world.cluster().brokers().cloned());
        let brokers: Vec<_> = brokers.collect();

        fault(&mut world, old);

        let took = world.wait_for(millis(limit), |it| it.active().is_some_and(|new| new != old));
        assert!(took.is_some(), "seed {seed}, limit {limit}");
        world.run_for(seconds(3));
        assert!(world.cluster().brokers().eq(&brokers));
    }
}

#[test]
fn a_controller_whose_disk_hangs_hands_over() {
    let mut world = three_controllers(0);
    let old = world.active().unwrap();
    world.controllers.get_mut(&old).unwrap().sync_time = seconds(1000);

    world.kill(A);

    let is_fenced = |it: &World| it.cluster().broker(A).unwrap().state == BrokerState::Fenced;
    assert!(world.wait_for(millis(1500), |it| is_fenced(it) && it.active() != Some(old)).is_some());
}

#[test]
fn even_if_it_reaches_only_one_of_the_others() {
    let mut world = three_controllers(0);
    let (old, unreached) = (world.active().unwrap(), world.standbys()[0]);
    cut_apart(&mut world, old, unreached);
    world.controllers.get_mut(&old).unwrap().sync_time = seconds(1000);

    assert!(world.wait_for(seconds(8), |it| it.active().is_some_and(|new| new != old)).is_some());
}

#[test]
fn but_not_to_one_whose_disk_is_nearly_as_slow() {
    let mut world = three_controllers(0);
    let active = world.active();
    for (&id, voter) in &mut world.controllers {
        voter.sync_time = seconds(if Some(id) == active { 3 } else { 2 });
    }

    world.create_topic("scans", 1);
    world.run_for(seconds(10));

    assert_eq!((world.active(), world.cluster().position.term), (active, 1));
}

#[test]
fn nor_to_one_that_would_need_a_slow_disk_for_its_majority() {
    let mut world = three_controllers(0);
    let (active, prompt) = (world.active(), world.standbys()[0]);
    for (&id, voter) in &mut world.controllers {
        voter.sync_time = if id == prompt { millis(1) } else { seconds(2) };
    }

    world.run_for(seconds(20));

    assert_eq!((world.active(), world.cluster().position.term), (active, 1));
}

#[test]
fn nor_again_and_again_when_each_is_the_slow_one_in_turn() {
    let mut world = three_controllers(0);
    for round in 0..10 {
        let active = world.active();
        for (&id, voter) in &mut world.controllers {
            voter.sync_time = if Some(id) == active { seconds(2) } else { millis(1) };
        }
        world.create_topic(&format!("scans-{round}"), 1);
        world.run_for(seconds(8));
    }
    assert!(world.cluster().position.term <= 4);
}

#[test]
fn controllers_on_slow_disks_still_elect_one() {
    for seed in 0..10 {
        let mut world = three_controllers(seed);
        world.controllers.values_mut().for_each(|voter| voter.sync_time = millis(500));
        world.kill(world.active().unwrap());
        assert!(decides(&mut world, 15_000), "seed {seed}");
    }
}

#[test]
fn a_wiped_standby_catches_up_under_the_same_leader() {
    let mut world = three_controllers(0);
    (0..30).for_each(|n| drop(world.create_topic(&format!("scans-{n}"), 1)));
    let (active, standby) = (world.active(), world.standbys()[0]);

    world.unplug(standby);
    world.controllers[&standby].disk.wipe();
    world.start(standby);
    world.run_for(seconds(1));

    assert!(has_topic(&world, standby, "scans-29"));
    assert_eq!(world.active(), active);
}

#[test]
fn with_one_controller_gone_for_good_a_restart_of_either_other_still_gives_a_quorum() {
    let mut world = three_controllers(0);
    let [gone, first, second] = world.controller_ids()[..] else { panic!() };
    world.kill(gone);
    world.create_topic("scans", 1);

    for restarted in [&[first][..], &[second], &[first, second]] {
        restarted.iter().for_each(|&id| world.kill(id));
        restarted.iter().for_each(|&id| world.start(id));
        assert!(decides(&mut world, 3000));
    }
    assert!(world.cluster().topic_named("scans").is_some());
}

#[test]
fn a_voter_that_forgot_an_entry_does_not_help_elect_one_that_never_had_it() {
    for wiped in [false, true] {
        let mut world = three_controllers(0);
        let (leader, standbys) = (world.active().unwrap(), world.standbys());
        let (forgetful, ignorant) = (standbys[0], standbys[1]);
        let old_image = world.controllers[&forgetful].disk.image();
        cut_apart(&mut world, leader, ignorant);
        world.create_topic("scans", 1);

        [leader, forgetful].into_iter().for_each(|id| world.kill(id));
        let disk = &world.controllers[&forgetful].disk;
        if wiped {
            disk.wipe()
        } else {
            disk.restore(&old_image)
        }
        world.start(forgetful);
        assert!(!decides(&mut world, 60_000));

        world.cuts.clear();
        world.start(leader);
        assert!(decides(&mut world, 3000));
        world.run_for(seconds(1));
        assert!(world.controller_ids().iter().all(|&id| has_topic(&world, id, "scans")));
    }
}

#[test]
fn nor_does_it_when_nobody_left_knows_that_the_entry_was_committed() {
    let mut world = three_controllers(0);
    let (leader, standbys) = (world.active().unwrap(), world.standbys());
    let (forgetful, ignorant) = (standbys[0], standbys[1]);
    cut_apart(&mut world, leader, ignorant);
    world.create_topic("scans", 1);
    [A, B, C, leader, forgetful].into_iter().for_each(|id| world.unplug(id));
    world.controllers[&forgetful].disk.wipe();

    world.run_for(seconds(1));

    // The only one that has the entry is the slowest to stand.
    world.controllers.get_mut(&leader).unwrap().sync_time = millis(300);
    world.cuts.clear();
    // The brokers report, and their disks show nothing of the entry.
    [A, B, C].into_iter().for_each(|id| world.broker(id).witness = None);
    [leader, forgetful, A, B, C].into_iter().for_each(|id| world.start(id));
    world.run_for(seconds(10));

    assert!(world.controller_ids().iter().all(|&id| has_topic(&world, id, "scans")));
}

#[test]
fn an_entry_that_only_a_cut_off_leader_remembers_is_given_up() {
    let mut world = three_controllers(0);
    let (leader, standbys) = (world.active().unwrap(), world.standbys());
    let (forgetful, ignorant) = (standbys[0], standbys[1]);
    let old_image = world.controllers[&forgetful].disk.image();
    cut_apart(&mut world, leader, ignorant);
    world.cuts.extend([A, B, C].map(|broker| (leader, broker)));
    world.try_ask(creation("unseen", Layout::Assigned(vec![vec![A]])), millis(50));
    assert!(has_topic(&world, leader, "unseen"));

    cut_apart(&mut world, leader, forgetful);
    world.kill(forgetful);
    world.controllers[&forgetful].disk.restore(&old_image);
    world.start(forgetful);
    world.create_topic("scans", 1);
    world.cuts.clear();
    world.run_for(seconds(3));

    assert!(has_topic(&world, leader, "scans") && !has_topic(&world, leader, "unseen"));
}

#[test]
fn a_voter_that_forgot_a_whole_term_does_not_help_to_lead_it_again() {
    lead_twice_from_one_image(|world, id| world.broker(id).witness = None, |_| {});
}

#[test]
fn nor_does_it_once_the_operator_goes_on_without_the_emptied_brokers() {
    lead_twice_from_one_image(World::wipe, |world| {
        world.run_for(seconds(10));
        for id in world.controller_ids() {
            let wait = world.controllers[&id].process.as_ref().and_then(|it| it.controller.wait());
            if let Some(needed) = wait.and_then(|it| it.recovery) {
                let message = Message::ToController(FromBroker::Recover(needed.into()));
                world.tell(id, Event::Message { from: A, message });
            }
        }
    });
}

fn lead_twice_from_one_image(forget: fn(&mut World, NodeId), operate: fn(&mut World)) {
    let mut world = three_controllers(0);
    let voters = world.controller_ids();
    let (first, forgetful, last) = (voters[0], voters[1], voters[2]);
    voters.iter().for_each(|&id| world.kill(id));
    let old_image = world.controllers[&forgetful].disk.image();
    [A, B, C].into_iter().for_each(|id| world.kill(id));

    // Twice, two voters start from the same state, and no broker remembers the first time.
    let mut terms = Vec::new();
    for partner in [first, last] {
        world.controllers[&forgetful].disk.restore(&old_image);
        [A, B, C].into_iter().for_each(|id| forget(&mut world, id));
        [forgetful, partner, A, B, C].into_iter().for_each(|id| world.start(id));
        operate(&mut world);
        assert!(decides(&mut world, 60_000));
        terms.push(world.cluster().position.term);
        [forgetful, partner, A, B, C].into_iter().for_each(|id| world.kill(id));
        world.run_for(seconds(1));
    }

    assert_ne!(terms[0], terms[1]);
}

#[test]
fn a_lone_controller_on_an_old_disk_decides_nothing() {
    let mut world = World::with_brokers(3);
    let only = world.active().unwrap();
    let old_image = world.controllers[&only].disk.image();
    world.create_topic("scans", 1);
    world.kill(only);
    let latest_image = world.controllers[&only].disk.image();

    for (image, is_latest) in [(old_image, false), (latest_image, true)] {
        world.kill(only);
        world.controllers[&only].disk.restore(&image);
        world.start(only);
        assert_eq!(decides(&mut world, 60_000), is_latest);
    }
}

#[test]
fn controllers_that_began_again_have_no_say_over_brokers_that_knew_the_old_ones() {
    let mut world = three_controllers(0);
    [A, B, C].into_iter().for_each(|id| world.kill(id));
    for id in world.controller_ids() {
        world.kill(id);
        world.controllers[&id].disk.wipe();
    }
    world.run_for(seconds(1));
    // An operator founds another cluster by mistake.
    world.is_founded = false;
    world.controller_ids().into_iter().for_each(|id| world.start(id));
    world.history.clear();
    world.wipe(B);
    world.start(B);
    world.run_for(seconds(3));

    world.start(A);
    world.run_for(seconds(1));

    assert!(world.broker(A).run.as_ref().unwrap().refusal.is_some());
}

/// One disk at a time goes bad, and every kind of fault strikes the rest. Returns the history.
fn torment(seed: u64) -> World {
    let mut world =
        World::new(seed, [3, 3, 5][seed as usize % 3], 3, three_controllers(0).settings);
    let voters = world.controller_ids();
    let mut images = BTreeMap::<NodeId, Image>::new();
    let mut acknowledged = Vec::new();
    world.loss = 0.02;
    for round in 0..40 {
        let victim = *voters.choose(&mut world.rng).unwrap();
        let other = *voters.choose(&mut world.rng).unwrap();
        let is_running = world.controllers[&victim].process.is_some();
        match world.rng.random_range(0..8) {
            _ if !is_running => world.start(victim),
            0 => world.kill(victim),
            1 => world.unplug(victim),
            2 => drop(world.cuts.insert((victim, other))),
            3 => world.cuts.clear(),
            4 => drop(images.insert(victim, world.controllers[&victim].disk.image())),
            _ if round % 8 == 0 => {
                heal(&mut world, seed);
                spoil_disk(&mut world, victim, images.get(&victim));
            }
            _ => {
                world.unplug(victim);
                world.start(victim);
            }
        }
        let (name, patience) = (format!("scans-{round}"), millis(world.rng.random_range(1..1500)));
        let reply = world.try_ask(creation(&name, Layout::Assigned(vec![vec![A]])), patience);
        acknowledged.extend(matches!(reply, Some(Reply::Created(_))).then_some(name));
    }
    heal(&mut world, seed);
    for (&id, name) in voters.iter().flat_map(|id| acknowledged.iter().map(move |it| (id, it))) {
        assert!(has_topic(&world, id, name), "seed {seed}: {id} lost {name}");
    }
    world
}

fn spoil_disk(world: &mut World, victim: NodeId, old_image: Option<&Image>) {
    world.unplug(victim);
    let disk = &world.controllers[&victim].disk;
    match old_image {
        Some(image) => disk.restore(image),
        None if world.rng.random() => disk.wipe(),
        None => {
            // Zeros follow the last write, and a flipped bit there would do no harm.
            let log = disk.read("metadata.log").unwrap_or_default();
            let written = log.iter().rposition(|byte| *byte != 0).map_or(1, |last| last + 1);
            disk.flip_bit("metadata.log", world.rng.random_range(0..8 * written as u64));
        }
    }
    world.start(victim);
}

fn heal(world: &mut World, seed: u64) {
    world.cuts.clear();
    for id in world.controller_ids() {
        if world.controllers[&id].process.is_none() {
            world.start(id);
        }
    }
    assert!(decides(world, 10_000), "seed {seed}: the controllers did not recover");
    world.run_for(seconds(3));
}

#[test]
fn no_acknowledged_decision_is_lost_under_random_faults() {
    (0..300).for_each(|seed| drop(torment(seed)));
}

#[test]
fn a_seed_replays_exactly() {
    let (first, second) = (torment(7), torment(7));
    assert_eq!((first.now, first.history), (second.now, second.history));
}

#[test]
fn a_broker_that_dies_with_the_active_controller_is_replaced_without_waiting_for_its_silence() {
    let mut world = three_controllers(0);
    let scans = world.create_partition(&[A, B, C]);
    let active = world.active().unwrap();

    world.kill(active);
    world.kill(A);
    let is_replaced = |world: &World| world.active().is_some() && world.leader(scans) != Some(A);
    world.wait_for(millis(600), is_replaced).unwrap();
}

#[test]
fn a_request_of_another_clusters_broker_is_not_served() {
    let mut world = three_controllers(0);
    let (active, ours) = (world.active().unwrap(), world.cluster().witness().unwrap());
    let theirs = Witness { metadata_log_id: Default::default(), ..ours };

    for (serial, witness) in [(1, theirs), (2, ours)] {
        let id = AskId { boot: Default::default(), serial };
        let ask = FromBroker::Ask {
            id,
            request: Request::Barrier,
            witness: Some(witness.into()),
            as_of: None,
        };
        world.tell(active, Event::Message { from: A, message: Message::ToController(ask) });
        world.run_for(seconds(1));
        assert_eq!(world.answers.contains_key(&id), witness == ours);
    }
}

#[test]
fn a_standby_that_the_brokers_cannot_reach_does_not_stay_once_it_has_taken_over() {
    let mut world = three_controllers(0);
    let scans = world.create_partition(&[A, B, C]);
    let standby = world.standbys()[0];
    [A, B, C].into_iter().for_each(|broker| cut_apart(&mut world, standby, broker));
    for _ in 0..10 {
        let Some(old) = world.active().filter(|&active| active != standby) else { break };
        world.kill(old);
        world.run_for(seconds(1));
        world.start(old);
        world.run_for(millis(500));
    }
    assert_eq!(world.active(), Some(standby));

    world.run_for(seconds(6));

    assert_ne!(world.active(), Some(standby));
    assert!(world.partition(scans).meets_min_isr());
}

#[test]
fn a_controller_that_is_stopped_hands_over_to_each_of_the_others_in_turn() {
    let mut world = three_controllers(0);
    let mut have_led = BTreeSet::new();
    for _ in 0..3 {
        let old = world.active().unwrap();
        world.tell(old, Event::Stop);
        world.run_for(seconds(1));
        world.kill(old);
        world.start(old);
        world.run_for(millis(2500));
        have_led.insert(world.active().unwrap());
    }

    assert_eq!(have_led.len(), 3);
}

#[test]
fn an_entry_that_is_only_in_the_memory_of_a_controller_with_a_hung_disk_blocks_no_election() {
    let mut world = three_controllers(0);
    let (active, standbys) = (world.active().unwrap(), world.standbys());
    let (hung, other) = (standbys[0], standbys[1]);
    world.kill(other);
    for id in [hung, active] {
        world.controllers.get_mut(&id).unwrap().sync_time = seconds(1000);
    }
    world.try_ask(creation("on-its-way", Layout::Assigned(vec![vec![A]])), millis(100));

    world.unplug(active);
    world.controllers.get_mut(&active).unwrap().sync_time = millis(1);
    [active, other].into_iter().for_each(|id| world.start(id));

    assert!(decides(&mut world, 10_000));
}

#[test]
fn a_new_cluster_admits_no_broker_until_every_controller_has_some_of_the_log() {
    let mut world = World::new(0, 3, 0, Settings::default());
    let slow = world.controller_ids()[2];
    world.controllers.get_mut(&slow).unwrap().sync_time = seconds(3);

    world.add_broker(None);

    world.run_for(seconds(3));
    assert!(world.active().is_some() && world.broker(A).broker_epoch().is_none());
    world.run_for(seconds(20));
    assert!(world.broker(A).broker_epoch().is_some());
}

#[test]
fn limits_that_would_let_the_metadata_outgrow_a_message_are_refused() {
    assert!(Settings { max_replicas: 5_000_000, ..Settings::default() }.check().is_ok());
    assert!(Settings { max_replicas: 10_000_000, ..Settings::default() }.check().is_err());
    assert!(Settings { max_config_bytes: 1 << 30, ..Settings::default() }.check().is_err());
}

#[test]
fn of_five_a_paused_leader_does_not_count_an_acknowledgement_that_was_forgotten() {
    let mut world = World::new(0, 5, 3, Settings::default());
    let old = world.active().unwrap();
    let [emptied, late, third, fourth] = world.standbys()[..] else { panic!() };
    [late, third, fourth].into_iter().for_each(|id| cut_apart(&mut world, old, id));
    world.try_ask(creation("doomed", Layout::Assigned(vec![vec![A]])), millis(100));
    world.paused.insert(old);
    [emptied, A, B, C].into_iter().for_each(|id| cut_apart(&mut world, old, id));
    [third, fourth, A, B, C].into_iter().for_each(|id| cut_apart(&mut world, late, id));

    world.unplug(emptied);
    world.controllers[&emptied].disk.wipe();
    world.start(emptied);
    world.run_for(millis(700));
    cut_apart(&mut world, late, emptied);
    world.create_topic("scans", 1);
    world.cuts.retain(|&pair| pair != (old, late) && pair != (late, old));
    world.paused.clear();
    world.run_for(seconds(1));

    let has_doomed = |id| {
        let process = world.controllers[&id].process.as_ref().unwrap();
        process.controller.cluster().topic_named("doomed").is_some()
    };
    assert!(
        !has_doomed(old) || has_doomed(third),
        "a decision was committed that the new leader lacks"
    );
}
