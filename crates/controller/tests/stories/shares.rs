//! A broker leads only as much as it has shown that it can take.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_controller::Settings;
use hawser_model::{NodeId, PartitionId};

use crate::world::*;

const STEP: Duration = millis(200);
/// Each broker's share.
const LEADERS: usize = 24;

/// All partitions are equally busy. What a leader cannot take stays with the partition's producers.
struct Fleet {
    world: World,
    /// In seconds of the partition's traffic.
    backlogs: BTreeMap<PartitionId, f64>,
    /// How many partitions each broker can serve.
    capacities: BTreeMap<NodeId, f64>,
}

impl Fleet {
    fn new(brokers: u32, settings: Settings) -> Self {
        let mut world = World::new(0, 1, brokers, settings);
        let partitions = world.create_topic("scans", brokers * LEADERS as u32);
        world.sizes.extend(partitions.iter().map(|&it| (it, 1)));
        world.brokers.values_mut().for_each(|it| it.traffic.batches = 10);
        let capacities = world.brokers.keys().map(|&it| (it, 1.5 * LEADERS as f64)).collect();
        let backlogs = partitions.into_iter().map(|it| (it, 0.0)).collect();
        let mut fleet = Self { world, backlogs, capacities };
        fleet.run_for(seconds(5));
        fleet
    }

    /// Returns the longest backlog meanwhile.
    fn run_for(&mut self, time: Duration) -> Duration {
        let mut longest = 0.0f64;
        for _ in 0..time.as_millis() / STEP.as_millis() {
            for (&id, capacity) in &self.capacities {
                let led =
                    self.backlogs.iter_mut().filter(|it| self.world.leader(*it.0) == Some(id));
                let mut led = Vec::from_iter(led.map(|it| it.1));
                led.iter_mut().for_each(|it| **it += STEP.as_secs_f64());
                let due: f64 = led.iter().map(|it| **it).sum();
                let left = (1.0 - capacity * STEP.as_secs_f64() / due).max(0.0);
                led.iter_mut().for_each(|it| **it *= left);
                let wait = led.iter().fold(0.0f64, |most, it| most.max(**it));
                self.world.broker(id).writes_held_for = Duration::from_secs_f64(wait.min(2.0));
                longest = longest.max(wait);
            }
            self.world.run_for(STEP);
        }
        Duration::from_secs_f64(longest)
    }

    fn elections(&self) -> u32 {
        self.backlogs.keys().map(|&it| self.world.partition(it).epoch.get()).sum()
    }

    fn starve(&mut self, id: NodeId, part_of_its_share: f64) {
        self.capacities.insert(id, part_of_its_share * LEADERS as f64);
    }
}

#[test]
fn a_starved_broker_soon_leads_only_what_it_can_take_and_then_hardly_anything_changes() {
    for part in [0.1, 0.35, 0.6, 0.85] {
        let mut fleet = Fleet::new(6, Settings::default());
        let before = Vec::from_iter(fleet.backlogs.keys().map(|&it| fleet.world.nodes(it)));
        fleet.starve(B, part);
        assert!(fleet.run_for(seconds(20)) < seconds(8), "{part}");
        assert!(fleet.run_for(seconds(600)) < seconds(2), "{part}");

        let (elections, mut late, mut led) = (fleet.elections(), 0, 0);
        for _ in 0..1800 {
            late += u32::from(fleet.run_for(seconds(1)) > millis(100));
            led += fleet.world.leaders_on(B);
        }
        let used = led as f64 / 1800.0 / fleet.capacities[&B];
        let elections = fleet.elections() - elections;
        assert!(late < 36 && elections < 90 && used > 0.6, "{part}: {late}, {elections}, {used}");
        assert!(fleet.backlogs.keys().map(|&it| fleet.world.nodes(it)).eq(before));
    }
}

#[test]
fn it_gets_its_leaders_back_a_few_at_a_time() {
    let mut fleet = Fleet::new(6, Settings::default());
    fleet.starve(B, 0.2);
    fleet.run_for(seconds(15));
    assert!(fleet.world.leaders_on(B) < LEADERS / 3);
    assert_eq!(fleet.world.status().limited_brokers, [B]);

    fleet.starve(B, 1.5);
    for _ in 0..90 {
        let before = fleet.world.leaders_on(B);
        fleet.run_for(seconds(1));
        assert!(fleet.world.leaders_on(B) <= before + LEADERS / 8);
    }
    assert_eq!(fleet.world.leaders_on(B), LEADERS);
    assert_eq!(fleet.world.status().limited_brokers, []);
}

#[test]
fn overload_that_all_share_moves_nothing_and_nor_does_one_stall() {
    let mut fleet = Fleet::new(6, Settings::default());
    let elections = fleet.elections();
    fleet.starve(B, 0.0);
    fleet.run_for(seconds(1));
    fleet.starve(B, 10.0);
    fleet.run_for(seconds(10));
    for (number, id) in Vec::from_iter(fleet.capacities.keys().copied()).into_iter().enumerate() {
        fleet.starve(id, 0.5 + 0.05 * number as f64);
    }
    fleet.run_for(seconds(120));
    assert_eq!(fleet.elections(), elections);
}

#[test]
fn nothing_moves_if_balancing_is_off() {
    let mut fleet = Fleet::new(6, Settings { auto_balance: false, ..Settings::default() });
    fleet.starve(B, 0.5);
    fleet.run_for(seconds(30));
    assert_eq!(fleet.world.leaders_on(B), LEADERS);
}

#[test]
fn a_failover_passes_over_it_although_it_leads_least() {
    let mut fleet = Fleet::new(6, Settings::default());
    fleet.starve(B, 0.5);
    fleet.run_for(seconds(40));
    let led = fleet.world.leaders_on(B);
    let shares_with_b = |id: &&PartitionId| fleet.world.nodes(**id)[1..].contains(&B);
    let peer = fleet.world.leader(*fleet.backlogs.keys().find(shares_with_b).unwrap()).unwrap();

    fleet.world.kill(peer);
    fleet.world.run_for(millis(100));

    assert_eq!(fleet.world.leaders_on(peer), 0);
    assert!(fleet.world.leaders_on(B) <= led + 1);
}

#[test]
fn overload_that_all_share_moves_nothing_even_if_one_holds_writes_far_longer() {
    let mut fleet = Fleet::new(6, Settings::default());
    let elections = fleet.elections();
    for (id, broker) in &mut fleet.world.brokers {
        broker.writes_held_for = millis(if *id == B { 3400 } else { 800 });
    }
    fleet.world.run_for(seconds(30));
    assert_eq!(fleet.elections(), elections);
}

#[test]
fn a_starved_broker_keeps_its_leaders_if_any_partition_of_their_topic_has_a_fragile_writer() {
    let mut fleet = Fleet::new(6, Settings::default());
    let elsewhere = fleet.backlogs.keys().copied().find(|&it| fleet.world.leader(it) != Some(B));
    fleet.world.fragile.extend(elsewhere);
    let elections = fleet.elections();
    fleet.starve(B, 0.4);
    fleet.run_for(seconds(30));

    assert_eq!(fleet.elections(), elections);
}
