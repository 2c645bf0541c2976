//! Planned changes of every kind, in a random order and without a fault, while every disk is equally slow.

use hawser_sim::dice::Dice;

use super::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Change {
    Election,
    OtherDisk,
    OtherBroker,
    Stop,
}

/// Writes to the former leader, without idempotence, until well after it has ceased to lead.
struct Run {
    sim: Sim,
    scans: PartitionId,
    seed: u64,
    sent: usize,
    acknowledged: usize,
}

impl Run {
    fn begin(&mut self, change: Change, leader: NodeId) {
        let (sim, partition) = (&mut self.sim, self.scans);
        let mut brokers = brokers_of(sim, partition);
        brokers.retain(|it| *it != leader);
        let reassignment = |brokers| Operation::Reassign {
            partition,
            brokers,
            may_change_replication_factor: false,
        };
        match change {
            Change::Election => {
                brokers.push(leader);
                sim.operate(reassignment(brokers)).unwrap();
                order(sim, Operation::ElectPreferred(partition));
            }
            Change::OtherDisk => move_to_other_disk(sim, partition),
            Change::OtherBroker => {
                brokers.extend([A, B, C, D].iter().find(|it| sim.state(partition, **it).is_none()));
                order(sim, reassignment(brokers));
            }
            Change::Stop => sim.stop(leader),
        }
    }

    fn play(&mut self, change: Change) {
        let (scans, seed) = (self.scans, self.seed);
        let (leader, former) = (self.sim.leader(scans).unwrap(), self.sim.partition(scans).leader);
        self.begin(change, leader);
        let (mut writes, mut since) = (Vec::new(), 0);
        while since < 10 {
            assert!(writes.len() < 5000, "seed {seed}: the leader stays after {change:?}");
            self.sent += 1;
            writes.push(self.sim.send(leader, &Parcel::plain(scans, &self.sent.to_string())));
            self.sim.run_for(millis(10));
            since += usize::from(self.sim.partition(scans).leader != former);
        }
        for write in writes {
            match self.sim.receipt(&write) {
                Ok(_) => self.acknowledged += 1,
                Err(ErrorCode::NotLeaderOrFollower) if change != Change::OtherDisk => {}
                // The count of the records shows whether it was stored.
                Err(ErrorCode::NetworkException) if change == Change::Stop => {}
                Err(code) => panic!("seed {seed}: {change:?} has cost a write {code:?}"),
            }
        }
        if change == Change::Stop {
            self.sim.run_for(seconds(8));
            self.sim.start(leader);
        }
        self.sim.run_until_settled();
        let stored = self.sim.consume(scans).len();
        assert_eq!(stored, self.acknowledged, "seed {seed}: {change:?} has stored a failed write");
    }
}

#[test]
fn no_planned_change_leaves_a_write_in_doubt_however_slow_all_disks_are() {
    let seeds = std::env::var("HAWSER_HAND_OVER_SEEDS").map_or(12, |it| it.parse().unwrap());
    for seed in 0..seeds {
        let mut sim = Sim::with_seed(Setup { brokers: 4, ..Setup::default() }, seed);
        let scans = sim.create_partition([A, B, C]);
        let pace = Pace::Slow(millis([2, 60, 150, 300][seed as usize % 4]));
        for bay in [A, B, C, D].map(|node| sim.bays(node)).into_iter().flatten() {
            sim.drive(bay).pace = pace;
        }
        let (mut run, mut dice) =
            (Run { sim, scans, seed, sent: 0, acknowledged: 0 }, Dice::new(seed));
        let kinds = [Change::Election, Change::OtherDisk, Change::OtherBroker, Change::Stop];
        (0..6).for_each(|_| run.play(dice.one_of(kinds)));
        run.sim.audit();
    }
}
