//! A disk, a broker or a link that is much slower than its peers stops holding up commits, and is named.

mod moves;
mod needed;
mod shared;
mod starved;

use std::time::Duration;

use hawser_protocol::peer::admin::{Place, Slowness};
use hawser_sim::dice::Dice;
use hawser_sim::world::LinkPace;

use crate::stage::*;

const SLOW: Pace = Pace::Slow(millis(100));
/// Each piece of work takes at least a quarter of that pace.
const LEAST_WAIT_MS: u64 = 25;
/// A slow replica has left its ISRs by then.
const FOUND_WITHIN: Duration = seconds(4);

/// Each broker leads two partitions, which are written to all the time.
struct Fleet {
    sim: Sim,
    partitions: Vec<PartitionId>,
    record_bytes: usize,
}

impl Fleet {
    fn new(brokers: u32) -> Self {
        Self::with(Setup { brokers, ..Setup::default() }, Sim::story_seed(), &[])
    }

    fn with(mut setup: Setup, seed: u64, settings: &[(&'static str, &str)]) -> Self {
        setup.controller.auto_leader_rebalance = true;
        let brokers = setup.brokers;
        let mut sim = Sim::with_seed(setup, seed);
        let layout = |first| [0, 1, 2].map(|next| NodeId::new((first + next) % brokers + 1));
        let create = |first| sim.create_partition_with(layout(first), settings);
        let partitions = (0..2 * brokers).map(create).collect();
        let mut fleet = Self { sim, partitions, record_bytes: 0 };
        fleet.write_for(seconds(1));
        fleet
    }

    fn write_for(&mut self, duration: Duration) {
        self.write_until(duration, |_| false);
    }

    /// Returns how long it took, if it took less than `most`.
    fn write_until(
        &mut self,
        most: Duration,
        mut done: impl FnMut(&Self) -> bool,
    ) -> Option<Duration> {
        let began = self.sim.now();
        while self.sim.now() - began < most {
            if done(self) {
                return Some(self.sim.now() - began);
            }
            for &id in &self.partitions {
                let (now, padding) = (self.sim.now(), ".".repeat(self.record_bytes));
                let parcel = Parcel::plain(id, &format!("{id} at {now:?}{padding}"));
                self.sim.leader(id).map(|leader| self.sim.send(leader, &parcel));
            }
            self.sim.run_for(millis(50));
        }
        None
    }

    /// The longest that a write to any partition takes now.
    fn longest_wait(&mut self) -> Duration {
        let wait = |&id| {
            let began = self.sim.now();
            self.sim.write(&Parcel::plain(id, &format!("timed {id} at {began:?}")));
            self.sim.now() - began
        };
        self.partitions.iter().map(wait).max().unwrap()
    }

    fn pace_disks(&mut self, node: NodeId, pace: Pace) {
        self.sim.bays(node).for_each(|bay| self.sim.drive(bay).pace = pace);
    }

    fn pace_links(&mut self, node: NodeId, pace: LinkPace) {
        for other in Vec::from_iter(self.sim.cluster().brokers().map(|it| it.id)) {
            self.sim.pace_link(node, other, pace);
        }
    }

    /// The disks that the status calls slow, by their brokers.
    fn named(&self) -> Vec<(NodeId, Slowness)> {
        let brokers = self.sim.status().into_iter().flat_map(|it| it.brokers);
        brokers
            .flat_map(|it| it.disks.into_iter().filter_map(move |disk| Some((it.id, disk.slow?))))
            .collect()
    }

    fn in_sync_on(&self, node: NodeId) -> usize {
        self.partitions.iter().filter(|&&id| self.sim.state(id, node) == Some(InSync)).count()
    }

    fn smallest_isr(&self) -> usize {
        self.partitions.iter().map(|&id| self.sim.partition(id).in_sync().count()).min().unwrap()
    }

    /// All of the broker's replicas leave their ISRs, and nobody else's.
    #[track_caller]
    fn does_without(&mut self, node: NodeId) {
        let found = self.write_until(FOUND_WITHIN, |it| it.in_sync_on(node) == 0);
        assert!(found.is_some(), "it is still in sync; named: {:?}", self.named());
        self.write_for(seconds(1));
        assert!(self.longest_wait() < millis(20));
        assert_eq!(self.smallest_isr(), 2);
        assert!(!self.named().is_empty() && self.named().iter().all(|it| it.0 == node));
    }
}

#[test]
fn a_slow_disk_gives_up_its_leaders_and_leaves_the_isrs_but_goes_on_copying() {
    let mut fleet = Fleet::new(3);
    let scans = fleet.partitions[0];
    let disk = fleet.sim.disk_holding(scans, A);
    fleet.sim.drive(disk).pace = SLOW;
    fleet.write_for(FOUND_WITHIN);

    for id in fleet.partitions.clone() {
        let is_there = fleet.sim.disk_holding(id, A) == disk;
        assert_eq!(fleet.sim.state(id, A), Some(if is_there { Behind } else { InSync }));
    }
    assert!(fleet.longest_wait() < millis(20));
    let [(A, slowness)] = fleet.named()[..] else { panic!("{:?}", fleet.named()) };
    assert!(slowness.wait_ms >= LEAST_WAIT_MS && slowness.peers_wait_ms < 10, "{slowness}");

    let end = fleet.sim.on_disk(scans, B);
    fleet.write_for(seconds(40));
    assert!(fleet.sim.on_disk(scans, A) > end);
    assert_eq!(fleet.sim.state(scans, A), Some(Behind));

    fleet.sim.drive(disk).pace = Pace::Normal;
    assert!(fleet.write_until(seconds(30), |it| it.sim.leader(scans) == Some(A)).is_some());
    fleet.sim.audit();
}

#[test]
fn a_broker_behind_a_slow_link_leaves_the_isrs() {
    for delay in [millis(30), millis(300), millis(700)] {
        let mut fleet = Fleet::new(3);
        fleet.pace_links(B, LinkPace { delay, ..LinkPace::default() });
        // The verdict takes at least four writes in turn, and each of those a round trip.
        fleet.write_for(10 * delay);
        fleet.does_without(B);
    }
}

#[test]
fn one_slow_link_between_two_brokers_costs_only_one_of_them() {
    let mut fleet = Fleet::new(3);
    fleet.sim.pace_link(A, C, LinkPace { delay: millis(50), ..LinkPace::default() });
    fleet.write_for(FOUND_WITHIN);
    fleet.does_without(fleet.named()[0].0);
}

#[test]
fn a_broker_that_pauses_again_and_again_is_named_and_not_its_peers() {
    let mut fleet = Fleet::new(3);
    for _ in 0..10 {
        fleet.sim.pause(B);
        fleet.write_for(millis(300));
        fleet.sim.resume(B);
        fleet.write_for(millis(1700));
    }
    fleet.does_without(B);
}

#[test]
fn in_a_calm_cluster_the_second_pause_is_enough() {
    let mut fleet = Fleet::new(6);
    fleet.write_for(seconds(11));
    for (rest, in_sync) in [(2700, 6), (700, 0)] {
        fleet.sim.pause(B);
        fleet.write_for(millis(300));
        fleet.sim.resume(B);
        fleet.write_for(millis(rest));
        assert_eq!(fleet.in_sync_on(B), in_sync);
    }
    fleet.does_without(B);
}

#[test]
fn a_disk_that_stalls_again_and_again_stays_out_in_between() {
    let mut fleet = Fleet::new(3);
    let scans = fleet.partitions[0];
    let disk = fleet.sim.disk_holding(scans, A);
    let returns = [(); 6].map(|()| {
        fleet.sim.drive(disk).pace = Pace::Hung;
        fleet.write_for(seconds(2));
        fleet.sim.drive(disk).pace = Pace::Normal;
        let is_back = |it: &Fleet| it.sim.state(scans, A) == Some(InSync);
        fleet.write_until(seconds(12), is_back).is_some()
    });
    assert!(returns[0] && returns[3..] == [false; 3], "{returns:?}");
    assert!(fleet.write_until(seconds(30), |it| it.smallest_isr() == 3).is_some());
}

/// The disk is too quick to count as stalled, and cannot be late four times as often as its peers.
#[test]
fn a_disk_is_found_among_brokers_that_are_all_often_late() {
    let (mut fleet, mut dice, stops) = (Fleet::new(6), Dice::new(Sim::story_seed()), (0.35, 50));
    fleet.crowd(&mut dice, stops, seconds(15));
    let disk = fleet.sim.disk_holding(fleet.partitions[0], A);
    fleet.sim.drive(disk).pace = Pace::Slow(millis(450));
    fleet.crowd(&mut dice, stops, seconds(15));

    for _ in 0..10 {
        assert!(matches!(fleet.named()[..], [(A, _)]), "{:?}", fleet.named());
        assert_eq!(fleet.sim.state(fleet.partitions[0], A), Some(Behind));
        fleet.crowd(&mut dice, stops, seconds(4));
    }
}

/// Once the others are slow and uneven too, its debt is no greater than theirs.
#[test]
fn a_marked_disk_stays_out_until_it_is_about_as_quick_as_its_peers() {
    let (mut fleet, mut dice) = (Fleet::new(6), Dice::new(Sim::story_seed()));
    let (usual, stops) = (Pace::Slow(millis(40)), (0.2, 100));
    fleet.pace_disks(C, SLOW);
    fleet.does_without(C);
    fleet.brokers().into_iter().for_each(|it| fleet.pace_disks(it, usual));
    fleet.pace_disks(C, Pace::Slow(millis(200)));
    for _ in 0..10 {
        fleet.crowd(&mut dice, stops, seconds(4));
        assert_eq!(fleet.in_sync_on(C), 0);
    }

    fleet.pace_disks(C, usual);
    fleet.crowd(&mut dice, stops, seconds(40));
    assert_eq!(fleet.named(), []);
}

#[test]
fn a_marked_disk_that_is_too_far_behind_to_be_timed_stays_out() {
    let mut fleet = Fleet::new(3);
    fleet.pace_disks(C, SLOW);
    fleet.does_without(C);
    fleet.sim.lose(|packet| packet.to == C && is_feed(packet));
    assert_eq!(fleet.write_until(seconds(40), |it| it.named().is_empty()), None);
}

#[test]
fn a_disk_that_stalls_twice_a_minute_is_not_let_back_in_between() {
    let mut fleet = Fleet::new(3);
    let scans = fleet.partitions[0];
    let disk = fleet.sim.disk_holding(scans, A);
    let returns = [(); 4].map(|()| {
        fleet.sim.drive(disk).pace = Pace::Hung;
        fleet.write_for(seconds(2));
        fleet.sim.drive(disk).pace = Pace::Normal;
        fleet.write_for(seconds(24));
        fleet.sim.state(scans, A) == Some(InSync)
    });
    assert_eq!(returns, [true, false, false, false]);
}

#[test]
fn a_broker_that_was_slow_gets_its_leaders_back_one_after_the_other() {
    let mut fleet = Fleet::new(3);
    fleet.pace_disks(C, SLOW);
    fleet.does_without(C);
    fleet.pace_disks(C, Pace::Normal);

    assert!(fleet.write_until(seconds(30), |it| it.led_by(C) > 0).is_some());
    let took = fleet.write_until(seconds(30), |it| it.led_by(C) == 2);
    assert!(took.is_some_and(|it| it > seconds(1)), "{took:?}");
}

#[test]
fn the_time_for_which_a_disk_must_keep_up_doubles() {
    let mut fleet = Fleet::new(3);
    let absences = [(); 3].map(|()| {
        fleet.pace_disks(C, SLOW);
        fleet.does_without(C);
        fleet.write_for(seconds(2));
        fleet.pace_disks(C, Pace::Normal);
        fleet.write_until(seconds(60), |it| it.smallest_isr() == 3).unwrap().as_secs_f64()
    });
    let growth = [absences[1] - absences[0], absences[2] - absences[1]];
    assert_eq!(growth.map(f64::round), [5.0, 10.0], "{absences:?}");
}

#[test]
fn a_slow_replica_rejoins_at_once_when_its_partition_loses_another() {
    for min_isr in ["1", "2"] {
        let mut fleet = Fleet::with(Setup::default(), 1, &[("min.insync.replicas", min_isr)]);
        fleet.pace_disks(C, SLOW);
        fleet.does_without(C);
        fleet.sim.kill(B, Crash);
        assert!(fleet.write_until(seconds(2), |it| it.in_sync_on(C) == 6).is_some());
        fleet.write_for(seconds(2));
        assert!(fleet.partitions.iter().all(|&id| fleet.sim.leader(id) == Some(A)));

        fleet.sim.start(B);
        fleet.write_for(seconds(2));
        fleet.does_without(C);
    }
}

/// As when TCP backs off on one connection after the other, because all links have turned narrow.
#[test]
fn followers_that_lag_by_turns_leave_no_partition_under_min_isr() {
    let mut fleet = Fleet::new(3);
    let late = LinkPace { delay: millis(900), ..LinkPace::default() };
    fleet.sim.pace_link(A, B, late);
    assert!(fleet.write_until(seconds(3), |it| it.smallest_isr() == 2).is_some());
    fleet.sim.pace_link(A, C, late);
    assert_eq!(fleet.write_until(seconds(10), |it| it.smallest_isr() < 2), None);
}

#[test]
fn a_slow_replica_that_min_isr_needs_stays_and_only_stops_leading() {
    let mut fleet = Fleet::with(Setup::default(), 1, &[("min.insync.replicas", "3")]);
    fleet.pace_disks(A, SLOW);
    assert_eq!(fleet.write_until(FOUND_WITHIN, |it| it.smallest_isr() < 3), None);
    let scans = fleet.partitions[0];
    let epoch = fleet.sim.partition(scans).epoch;
    assert_ne!(fleet.sim.leader(scans), Some(A));

    assert_eq!(fleet.write_until(seconds(10), |it| it.smallest_isr() < 3), None);
    assert_eq!(fleet.sim.partition(scans).epoch, epoch);
    let refusal = fleet.sim.operate(Operation::ElectPreferred(scans)).unwrap_err();
    assert_eq!(refusal.code, ErrorCode::PreferredLeaderNotAvailable.code());
}

#[test]
fn replicas_that_stay_slow_past_the_repair_grace_are_rebuilt_elsewhere() {
    // With a minimum of three they are in the ISR until they have been replaced.
    for min_isr in ["2", "3"] {
        let mut setup = Setup { brokers: 4, ..Setup::default() };
        setup.controller.repair_grace = seconds(10);
        let mut fleet = Fleet::with(setup, 1, &[("min.insync.replicas", min_isr)]);
        fleet.pace_disks(A, SLOW);
        let is_empty = |it: &Fleet| it.partitions.iter().all(|&id| it.sim.state(id, A).is_none());
        let took = fleet.write_until(seconds(30), is_empty).expect("the replicas have left");
        assert!(took > seconds(10));
        assert_eq!(fleet.smallest_isr(), 3);
        fleet.sim.audit();
    }
}

/// Four brokers, of which A has had these disks emptied for their slowness. Also returns a partition that is
/// on the other three.
fn emptied_for_slowness(slow_disks: usize) -> (Fleet, PartitionId, Vec<Place>) {
    let mut setup = Setup { brokers: 4, ..Setup::default() };
    setup.controller.repair_grace = seconds(10);
    let mut fleet = Fleet::with(setup, 1, &[]);
    for bay in fleet.sim.bays(A).take(slow_disks) {
        fleet.sim.drive(bay).pace = SLOW;
    }
    let marked = |it: &Fleet| {
        let brokers = it.sim.status().into_iter().flat_map(|it| it.brokers);
        let disks = brokers.flat_map(|it| it.disks).filter(|it| it.slow.is_some());
        Vec::from_iter(disks.map(|it| Place { broker: A, disk: it.id }))
    };
    let is_emptied = |it: &Fleet| {
        let (marked, partitions) = (marked(it), it.partitions.iter());
        let mut replicas = partitions.flat_map(|&id| it.sim.partition(id).replicas.iter());
        marked.len() == slow_disks && replicas.all(|it| marked.iter().all(|at| at.disk != it.disk))
    };
    fleet.write_until(seconds(30), is_emptied).expect("the replicas have left");
    let (elsewhere, marked) = (fleet.partitions[1], marked(&fleet));
    assert_eq!(fleet.sim.state(elsewhere, A), None);
    (fleet, elsewhere, marked)
}

/// The simulator found this as seed 338.
#[test]
fn a_move_to_a_broker_passes_over_its_slow_disk_although_that_is_the_emptiest() {
    let (mut fleet, id, slow) = emptied_for_slowness(1);

    reassign(&mut fleet.sim, id, [A, B, C]);

    assert!(fleet.sim.partition(id).replicas.iter().all(|it| it.disk != slow[0].disk));
    let refusal = fleet.sim.operate(Operation::MoveToDisk { partition: id, to: slow[0] });
    assert!(refusal.unwrap_err().message.contains("has been slow"));
    assert!(fleet.write_until(seconds(15), |it| it.sim.partition(id).moving.is_none()).is_some());
    assert_eq!(brokers_of(&fleet.sim, id), [A, B, C]);
}

#[test]
fn a_move_that_repair_would_undo_is_refused_until_the_mark_has_gone() {
    let (mut fleet, partition, _) = emptied_for_slowness(2);
    let brokers = vec![A, B, C];

    let asked = Operation::Reassign { partition, brokers, may_change_replication_factor: false };
    let refusal = fleet.sim.operate(asked.clone()).unwrap_err();

    assert!(refusal.message.contains("has been slow"), "{refusal:?}");
    assert_eq!(brokers_of(&fleet.sim, partition), [B, C, D]);
    fleet.pace_disks(A, Pace::Normal);
    assert!(fleet.write_until(seconds(20), |it| it.named().is_empty()).is_some());
    fleet.sim.operate(asked).unwrap();
    fleet.write_for(seconds(5));
    assert_eq!(brokers_of(&fleet.sim, partition), [A, B, C]);
}

#[test]
fn a_new_controller_keeps_a_slow_disk_out() {
    let mut fleet = Fleet::new(3);
    fleet.pace_disks(C, SLOW);
    fleet.does_without(C);
    let active = fleet.sim.active_controller().unwrap();
    fleet.sim.kill(active, Crash);
    assert_eq!(fleet.write_until(seconds(15), |it| it.in_sync_on(C) > 0), None);
    assert!(fleet.named().iter().all(|it| it.1.wait_ms >= LEAST_WAIT_MS));
}

#[test]
fn only_a_fifth_of_the_brokers_are_marked_at_once() {
    let mut fleet = Fleet::new(5);
    fleet.pace_disks(A, SLOW);
    fleet.does_without(A);
    fleet.pace_disks(D, SLOW);
    assert_eq!(fleet.write_until(seconds(10), |it| it.in_sync_on(D) < 6), None);

    fleet.pace_disks(A, Pace::Normal);
    fleet.write_for(seconds(20));
    fleet.does_without(D);
}
