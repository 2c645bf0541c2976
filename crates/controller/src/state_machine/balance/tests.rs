use std::time::Duration;

use hawser_model::{DiskId, NodeId, PartitionId};
use hawser_protocol::peer::admin::Place;
use rand::Rng;

use super::rig::{MB, Rig};
use crate::Settings;
use crate::notes::Note;
use crate::state_machine::mover::target_places;

const MOST_SKEW: f64 = 1.15;
const LEAST_SHARE: f64 = 0.85;

fn assert_even(rig: &Rig, what: impl std::fmt::Debug) {
    assert!(rig.skews().iter().all(|&it| it <= MOST_SKEW), "{what:?}: {:?}", rig.skews());
}

/// Brokers with four disks in three racks, under a Zipf load on 800 partitions.
fn fleet(seed: u64, brokers: u32) -> (Rig, Vec<PartitionId>) {
    let mut rig = Rig::new(seed, brokers, 3, 4, &Settings::default());
    let partitions = rig.create(800, 3);
    rig.load(&partitions, 60.0 * MB, 0.8);
    (rig, partitions)
}

#[test]
fn under_shifting_loads_balancing_ends_near_the_mean_and_breaks_no_rule() {
    let seeds = std::env::var("HAWSER_BALANCE_SEEDS").map_or(10, |it| it.parse().unwrap());
    let mut missed = 0;
    for seed in 0..seeds {
        let (racks, disks) = ([0, 3][seed as usize % 2], 1 + seed / 2 % 4);
        let mut rig = Rig::new(seed, 3 * (1 + seed as u32 % 3), racks, disks, &Settings::default());
        let mut topics = Vec::new();
        for shift in 0..6 {
            if rig.rng.random_bool(0.3) {
                (0..3).for_each(|_| _ = rig.add_broker());
            }
            let (count, replicas) = (
                rig.rng.random_range(if shift == 0 { 200..400 } else { 1..60 }),
                [3, 3, 2, 1][shift % 4],
            );
            topics.push(rig.create(count, replicas));
            let pinned = topics[0][shift];
            rig.pending.pin_disks(pinned);
            for (number, topic) in topics.iter().enumerate() {
                let rate = rig.rng.random_range(if number == 0 { 100.0..200.0 } else { -0.3..0.3 });
                let rate = f64::max(rate, 0.0) * if number == 0 { 1.0 } else { topic.len() as f64 };
                let exponent = rig.rng.random_range(0.0..1.1);
                let unpinned = if number == 0 { &topic[6..] } else { topic };
                rig.load(unpinned, rate * MB, exponent);
            }
            let slow = Place { broker: NodeId::new(1), disk: DiskId::new(0) };
            if rig.rng.random_bool(0.3) {
                rig.mark_slow(slow, true);
                rig.run(5);
                rig.mark_slow(slow, false);
            }
            rig.run(8);
            // One in a hundred stays just above the target, where a few very busy partitions meet.
            assert!(rig.skews().iter().all(|&it| it < 1.25), "{seed}, {shift}: {:?}", rig.skews());
            missed += usize::from(rig.skews().iter().any(|&it| it > MOST_SKEW));
            // Noise may yet carry a bin over a threshold.
            rig.run(10);
            rig.noise = 0.0;
            rig.run(8);
            assert_eq!(rig.run(5), 0, "seed {seed} is still moving after shift {shift}");
            rig.noise = 0.1;
        }
        assert!(rig.most_peers() <= 2 * Settings::default().copyset_peers as usize);
    }
    assert!(missed as u64 <= seeds / 8, "{missed} of {} loads are uneven", 6 * seeds);
}

#[test]
fn a_new_broker_gets_its_share_within_two_minutes_and_little_else_is_copied() {
    for seed in 0..10 {
        let mut rig = Rig::new(seed, 5, 0, 4, &Settings::default());
        let partitions = rig.create(800, 3);
        rig.load(&partitions, 60.0 * MB, 0.8);
        rig.run(5);
        let (new, before) = (rig.add_broker(), rig.copied_bytes);

        rig.run(2);

        assert!(rig.shares_of(new).iter().all(|&it| it >= LEAST_SHARE), "{:?}", rig.shares_of(new));
        assert_even(&rig, seed);
        let share = 3.0 * 600.0 * 60.0 * MB / 6.0;
        let copied = (rig.copied_bytes - before) as f64 / share;
        assert!(copied < 1.3, "{seed}: {copied} times its share");
    }
}

#[test]
fn a_plan_changes_only_a_small_part_of_the_traffic_at_a_time() {
    let mut rig = Rig::new(0, 3, 0, 2, &Settings::default());
    let partitions = rig.create(400, 3);
    rig.load(&partitions, 100.0 * MB, 0.0);
    (0..3).for_each(|_| _ = rig.add_broker());

    assert!(rig.run(3) > 400);

    assert!(rig.most_at_once < 1.5 * MB, "{}", rig.most_at_once);
    assert_even(&rig, ());
}

#[test]
fn a_broker_that_leads_the_hottest_partition_leads_little_else() {
    for seed in 0..20 {
        let mut rig = Rig::new(seed, 4, 0, 1, &Settings::default());
        let partitions = rig.create(120, 3);
        rig.load(&partitions, 12.0 * MB, 1.0);
        rig.add_broker();
        rig.run(2);
        assert_even(&rig, seed);
    }
}

#[test]
fn doubling_the_cluster_spreads_a_busy_topic_and_an_idle_one() {
    let mut rig = Rig::new(0, 3, 3, 1, &Settings::default());
    let (idle, busy) = (rig.create(200, 3), rig.create(24, 3));
    rig.load(&busy, 12.0 * MB, 0.0);
    rig.run(1);
    (0..3).for_each(|_| _ = rig.add_broker());

    rig.run(2);

    assert_eq!(rig.replica_counts(&busy), [12; 6]);
    assert!(rig.replica_counts(&idle).iter().all(|it| (95..=105).contains(it)));
    assert_even(&rig, ());
}

#[test]
fn where_a_change_of_leaders_will_do_nothing_is_copied() {
    let mut rig = Rig::new(0, 3, 3, 1, &Settings::default());
    let mut partitions = rig.create(60, 3);
    partitions.retain(|&id| target_places(rig.pending.partition(id))[0].broker == NodeId::new(1));
    rig.load(&partitions, 30.0 * MB, 0.3);

    rig.run(2);

    assert_even(&rig, ());
    assert_eq!(rig.moved_replicas, 0);
}

#[test]
fn a_burst_of_a_minute_moves_nothing() {
    let (mut rig, partitions) = fleet(0, 6);
    rig.noise = 0.0;
    rig.run(10);
    for burst in partitions.chunks(100) {
        let moved = rig.run_with(1, |id| if id == burst[0] { 2000.0 } else { 1.0 });
        assert_eq!(moved + rig.run(3), 0);
    }
}

#[test]
fn after_a_few_days_a_daily_swing_moves_nothing() {
    for seed in 0..6 {
        let mut rig = Rig::new(seed, 6, 3, 2, &Settings::default());
        let (by_day, by_night) = (rig.create(120, 3), rig.create(120, 3));
        rig.load(&by_day, 100.0 * MB, 1.0);
        rig.load(&by_night, 50.0 * MB, 0.8);
        // A day has eight steps: the one topic rises and falls, and then the other.
        let steps = [
            [0.5, 0.1],
            [1.0, 0.1],
            [0.5, 0.1],
            [0.0, 0.0],
            [0.1, 0.5],
            [0.1, 1.0],
            [0.05, 0.5],
            [0.0, 0.0],
        ];
        let mut day = || -> usize {
            let step = |factors: [f64; 2]| {
                rig.run_with(10, |id| factors[usize::from(id.topic != by_day[0].topic)])
            };
            steps.into_iter().map(step).sum()
        };
        let moved = [(); 4].map(|()| day());
        assert!(moved[2] + moved[3] <= moved[0] / 5 && moved[3] == 0, "{seed}: {moved:?}");
    }
}

#[test]
fn a_partition_that_is_too_hot_for_any_broker_is_named_and_stays_where_it_is() {
    let (mut rig, partitions) = fleet(0, 6);
    let hot = partitions[7];
    let places = target_places(rig.pending.partition(hot));
    rig.rates.insert(hot, 60.0 * MB);

    rig.run(5);
    for factor in [3.0, 0.7, 2.0] {
        rig.run_with(5, |id| if id == hot { factor } else { 1.0 });
    }

    assert_eq!(target_places(rig.pending.partition(hot)), places);
    let plan = std::iter::repeat_with(|| {
        rig.balancer.plan_a_slice(&rig.pending);
        rig.balancer.forecast(&rig.pending)
    });
    let remarks = plan.flatten().next().unwrap().remarks;
    assert!(remarks.len() == 1 && remarks[0].starts_with("scans-1-7 alone"), "{remarks:?}");
}

#[test]
fn leaders_come_to_the_preferred_rack_and_are_even_within_it() {
    let (mut rig, partitions) = fleet(0, 6);
    let values = [("controller.leader_rack".to_owned(), "rack-1".to_owned())].into();
    rig.pending.record(hawser_model::metadata::Record::Configs { group: None, values });

    rig.run(3);

    let [led, ..] = rig.loads();
    assert!((0.9..1.1).contains(&(led[0] / led[3])), "{led:?}");
    let created = rig.create(10, 3);
    let leader =
        |id: &PartitionId| rig.pending.partition(*id).leading_replica().unwrap().node.get();
    assert!(partitions.iter().chain(&created).all(|id| [1, 4].contains(&leader(id))));
    assert_eq!(rig.run(10), 0);
}

#[test]
fn new_brokers_in_a_large_cluster_get_their_share_from_few_peers() {
    let mut rig = Rig::new(0, 40, 10, 2, &Settings::default());
    let partitions = Vec::from_iter((0..4).flat_map(|_| rig.create(1000, 3)));
    rig.load(&partitions, 400.0 * MB, 0.6);
    rig.run(4);
    assert_even(&rig, "at first");
    let new = [(); 4].map(|()| rig.add_broker());

    rig.run(3);

    assert_even(&rig, "grown");
    assert!(new.iter().flat_map(|&it| rig.shares_of(it)).all(|it| it >= LEAST_SHARE));
    assert!(rig.most_peers() <= 21);
}

#[test]
fn evening_out_a_new_topic_adds_hardly_any_peers() {
    for seed in 0..12 {
        let (brokers, racks) = ([30, 30, 70, 20][seed % 4], [0, 10, 3][seed % 3]);
        let mut rig = Rig::new(seed as u64, brokers, racks, 12, &Settings::default());
        let partitions = rig.create(133 * brokers, 3);
        rig.load(&partitions, 10.0 * MB * f64::from(brokers), 0.7);
        let before: usize = rig.peers().sum();

        rig.run(4);

        let after: usize = rig.peers().sum();
        assert!(after <= before + before / 10, "{seed}: {before} peers became {after}");
        assert!(rig.skews().iter().all(|&it| it < 1.2), "{seed}: {:?}", rig.skews());
    }
}

#[test]
fn a_rebalance_ends_although_uneven_racks_put_the_mean_out_of_reach() {
    let settings = Settings { balance_delay: Duration::from_secs(3600), ..Settings::default() };
    let mut rig = Rig::new(0, 5, 3, 2, &settings);
    let partitions = rig.create(200, 3);
    rig.load(&partitions, 60.0 * MB, 0.8);
    assert_eq!(rig.run(2), 0);

    rig.pending.note(Note::Rebalancing(true));

    assert!(rig.run(1) > 0 && !rig.pending.notes().is_rebalancing());
    assert!(rig.skews()[0] <= 1.06, "{:?}", rig.skews());
}

#[test]
fn new_brokers_get_followers_but_no_leaders_of_coordinators_or_of_partitions_with_fragile_writers()
{
    for seed in 0..5 {
        let mut rig = Rig::new(seed, 3, 0, 2, &Settings::default());
        let coordinators =
            rig.create_named(hawser_model::metadata::Topic::GROUPS.to_owned(), 30, 3);
        let [fragile, others] = [30, 200].map(|it| rig.create(it, 3));
        for (partitions, rate) in [(&coordinators, 5.0), (&fragile, 10.0), (&others, 60.0)] {
            rig.load(partitions, rate * MB, 0.5);
        }
        let leaders = |rig: &Rig| {
            let leader = |&id: &_| *rig.pending.partition(id).leading_replica().unwrap();
            let brokers = Vec::from_iter(fragile.iter().map(|it| leader(it).node));
            (brokers, Vec::from_iter(coordinators.iter().map(leader)))
        };
        let before = leaders(&rig);
        let new = [(); 3].map(|()| rig.add_broker());
        for minute in 0..10 {
            let (anchors, now) = (&mut rig.balancer.meters.anchors, rig.pending.now());
            fragile.iter().for_each(|&it| anchors.note_fragile_writer(it, now));
            if minute == 8 {
                rig.pending.note(Note::Rebalancing(true));
            }
            rig.run(1);
        }

        assert_eq!(leaders(&rig), before, "{seed}");
        assert!(new.iter().all(|&it| rig.shares_of(it).iter().all(|&it| it >= LEAST_SHARE)));
        for partitions in [&coordinators, &fragile] {
            assert!(rig.replica_counts(partitions)[3..].iter().all(|&it| it > 0), "{seed}");
        }
    }
}
