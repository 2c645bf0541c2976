//! Slowness that all share removes nobody, and whatever is slow leaves every ISR large enough.

use super::*;

const SEEDS: u64 = 6;

/// `HAWSER_CALM_MINUTES` makes the stories of lasting load that long, with one seed each.
fn long_run() -> Option<Duration> {
    Some(seconds(60) * std::env::var("HAWSER_CALM_MINUTES").ok()?.parse().unwrap())
}

/// With three to five brokers.
fn seeded(mut story: impl FnMut(Fleet, &mut Dice)) {
    for seed in (0..long_run().map_or(SEEDS, |_| 1)).map(|it| it + SEEDS * Sim::story_seed()) {
        println!("seed {seed}");
        let mut dice = Dice::new(seed);
        let setup = Setup { brokers: dice.number(3..=5), ..Setup::default() };
        story(Fleet::with(setup, seed, &[]), &mut dice);
    }
}

impl Fleet {
    pub(super) fn brokers(&self) -> Vec<NodeId> {
        self.sim.cluster().brokers().map(|it| it.id).collect()
    }

    /// No election is held, no ISR changes and no disk is marked, during the trouble or after it.
    #[track_caller]
    fn rides_out(mut self, trouble: impl FnOnce(&mut Self)) {
        let versions = |it: &Self| {
            Vec::from_iter(it.partitions.iter().map(|&id| it.sim.partition(id).version))
        };
        let before = versions(&self);
        trouble(&mut self);
        self.heal();
        self.write_for(seconds(3));
        assert_eq!((versions(&self), self.named()), (before, Vec::new()));
    }

    fn heal(&mut self) {
        self.brokers().into_iter().for_each(|node| self.pace_disks(node, Pace::Normal));
        self.sim.clear_all();
        self.record_bytes = 0;
    }
}

#[test]
fn even_load_removes_nobody() {
    seeded(|fleet, _| fleet.rides_out(|it| it.write_for(long_run().unwrap_or(seconds(20)))));
}

#[test]
fn equally_slow_disks_remove_nobody() {
    seeded(|fleet, dice| {
        let pace = Pace::Slow(millis(dice.size(10..=600)));
        fleet.rides_out(|fleet| {
            fleet.brokers().into_iter().for_each(|node| fleet.pace_disks(node, pace));
            fleet.write_for(long_run().unwrap_or(seconds(20)));
        });
    });
}

#[test]
fn brokers_that_stall_by_turns_excuse_each_other() {
    seeded(|fleet, dice| {
        fleet.rides_out(|fleet| {
            for _ in 0..100 {
                let node = dice.pick(fleet.brokers()).unwrap();
                fleet.sim.pause(node);
                fleet.write_for(dice.time(millis(1)..millis(200)));
                fleet.sim.resume(node);
                fleet.write_for(millis(50));
            }
        });
    });
}

/// As on a machine with three times as many busy threads as cores: every broker is stopped all the time,
/// mostly for a moment, now and then for half a second, and by chance one much more than another.
#[test]
fn brokers_on_a_crowded_machine_remove_nobody() {
    for stops in [(0.015, 600), (0.2, 300)] {
        let time = long_run().unwrap_or(seconds(40));
        seeded(|fleet, dice| fleet.rides_out(|fleet| fleet.crowd(dice, stops, time)));
    }
}

impl Fleet {
    /// Every 50 ms, each broker has this chance of being stopped for up to so many milliseconds.
    pub(super) fn crowd(&mut self, dice: &mut Dice, (chance, most_ms): (f64, u64), time: Duration) {
        let (end, mut paused) = (self.sim.now() + time, Vec::new());
        while self.sim.now() < end || !paused.is_empty() {
            let now = self.sim.now();
            for (node, _) in paused.extract_if(.., |it: &mut (NodeId, _)| it.1 <= now) {
                self.sim.resume(node);
            }
            self.write_for(millis(50));
            for node in self.brokers().into_iter().filter(|_| now < end) {
                if paused.iter().all(|it| it.0 != node) && dice.chance(chance) {
                    self.sim.pause(node);
                    paused.push((node, self.sim.now() + millis(dice.size(20..=most_ms))));
                }
            }
        }
    }
}

#[test]
fn equally_distant_brokers_remove_nobody() {
    seeded(|fleet, dice| {
        let pace = LinkPace { delay: dice.time(millis(10)..millis(500)), ..LinkPace::default() };
        fleet.rides_out(|fleet| {
            fleet.brokers().into_iter().for_each(|node| fleet.pace_links(node, pace));
            fleet.write_for(seconds(15));
        });
    });
}

#[test]
fn links_that_are_all_too_narrow_for_the_load_remove_nobody() {
    seeded(|fleet, dice| {
        // Each leader offers each of its followers 80 kB a second.
        let pace =
            LinkPace { bytes_per_second: Some(dice.number(20_000..=60_000)), delay: millis(1) };
        fleet.rides_out(|fleet| {
            fleet.brokers().into_iter().for_each(|node| fleet.pace_links(node, pace));
            fleet.record_bytes = 2000;
            fleet.write_for(long_run().unwrap_or(seconds(10)));
            fleet.record_bytes = 0;
            fleet.write_for(seconds(30));
        });
    });
}

#[test]
fn whatever_turns_slow_every_partition_keeps_two_in_sync_replicas() {
    seeded(|mut fleet, dice| {
        for _ in 0..6 {
            let node = dice.pick(fleet.brokers()).unwrap();
            let (bay, time) =
                (dice.pick(fleet.sim.bays(node)).unwrap(), dice.time(millis(20)..millis(120)));
            match dice.number(0..=3) {
                0 => fleet.sim.drive(bay).pace = Pace::Slow(time),
                1 => fleet.pace_disks(node, Pace::Slow(time)),
                2 => fleet.pace_links(node, LinkPace { delay: time, ..LinkPace::default() }),
                _ => fleet.heal(),
            }
            let is_too_much = |it: &Fleet| {
                it.smallest_isr() < 2 || it.named().windows(2).any(|two| two[0].0 != two[1].0)
            };
            assert_eq!(fleet.write_until(seconds(4), is_too_much), None);
        }
        fleet.heal();
        fleet.sim.audit();
    });
}
