//! Draws a schedule of faults from a seed.
//!
//! # Invariant
//!
//! No schedule exceeds the promises. Data is destroyed on one broker at a time, only once the
//! cluster has healed, and while no other disk is failing. All else may happen together.

mod overlay;
mod stacks;
mod turnover;

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::{
    CONTROLLERS, Cut, DISKS_PER_BROKER, DiskAt, Disks, Fault, FileKind, Misbehaviour, Mishap,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    Inject(Fault),
    Lift(Fault),
    Sleep(Duration),
    /// Every partition must take a write.
    Progress,
    /// Every partition must get back to three sound replicas.
    Heal,
    /// The controllers must be able to make a change.
    Quorum,
}

/// What there is to break.
#[derive(Clone, Copy, Debug)]
pub struct Scope {
    pub brokers: u32,
    pub network: bool,
    pub disks: Disks,
    /// Whether every round is followed by one of faults that are stacked on one another.
    pub stacks: bool,
    /// Whether some are followed by one in which machines are replaced.
    pub turnover: bool,
}

struct Planner {
    scope: Scope,
    rng: StdRng,
    steps: Vec<Step>,
}

pub fn draw(seed: u64, scope: Scope, rounds: u32) -> Vec<Step> {
    let mut planner = Planner { scope, rng: StdRng::seed_from_u64(seed), steps: Vec::new() };
    for _ in 0..rounds {
        let drain = planner.drain();
        planner.steps.extend(drain.clone().map(Step::Inject));
        match planner.rng.random_range(0..10) {
            0..2 => planner.one_fault(),
            2..6 => planner.pile_up(),
            6..9 => planner.destruction(),
            _ => planner.blackout(),
        }
        planner.sleep();
        if scope.stacks {
            planner.stack();
        }
        if scope.turnover {
            planner.turnover();
        }
        planner.steps.extend(drain.map(Step::Lift));
    }
    planner.overlay(rounds);
    planner.steps
}

impl Planner {
    /// Some rounds happen in the middle of one.
    fn drain(&mut self) -> Option<Fault> {
        let node = self.rng.random_range(1..=self.scope.brokers);
        let disk = Some(self.disk(node).index).filter(|_| self.rng.random());
        self.rng.random_ratio(1, 3).then_some(Fault::Drain { node, disk })
    }

    /// A healthy cluster must serve on through it.
    fn one_fault(&mut self) {
        let node = self.victims()[0];
        let fault = self.passing_fault(node);
        self.steps.extend([Step::Heal, Step::Inject(fault.clone())]);
        self.sleep();
        self.steps.extend(fault.must_be_ridden_out().then_some(Step::Progress));
        self.steps.push(Step::Lift(fault));
    }

    fn pile_up(&mut self) {
        let (victims, count) = (self.victims(), self.rng.random_range(2..=4));
        let faults = victims[..count].iter().map(|&node| self.passing_fault(node)).collect();
        self.overlap(faults);
    }

    fn destruction(&mut self) {
        let (victims, others) = (self.victims(), self.rng.random_range(0..=2));
        let mut faults = vec![self.destructive_fault(victims[0])];
        faults.extend(victims[1..=others].iter().map(|&node| self.diskless_fault(node)));
        self.steps.push(Step::Heal);
        self.overlap(faults);
    }

    /// Often again while the cluster is still recovering.
    fn blackout(&mut self) {
        let mut nodes: Vec<u32> = (1..=self.scope.brokers).collect();
        nodes.extend(self.rng.random_ratio(3, 4).then_some(CONTROLLERS).into_iter().flatten());
        let fault = Fault::PowerLoss(nodes);
        for _ in 0..self.rng.random_range(1..=3) {
            self.steps.extend([Step::Inject(fault.clone()), Step::Lift(fault.clone())]);
            self.steps.push(Step::Sleep(Duration::from_millis(self.rng.random_range(0..1500))));
        }
    }

    /// Each is injected and later lifted, in any order with the others.
    fn overlap(&mut self, faults: Vec<Fault>) {
        let mut turns: Vec<usize> = (0..faults.len()).flat_map(|index| [index; 2]).collect();
        turns.shuffle(&mut self.rng);
        for (place, &index) in turns.iter().enumerate() {
            let step = if turns[..place].contains(&index) { Step::Lift } else { Step::Inject };
            self.steps.push(step(faults[index].clone()));
            self.sleep();
        }
    }

    /// From well within a failure detector's patience to well beyond it.
    fn sleep(&mut self) {
        let most_ms = *[50, 1000, 2500, 4000].choose(&mut self.rng).expect("there are some");
        self.steps.push(Step::Sleep(Duration::from_millis(self.rng.random_range(0..most_ms))));
    }

    /// Every node, with brokers more often in front.
    fn victims(&mut self) -> Vec<u32> {
        let mut nodes: Vec<u32> = (1..=self.scope.brokers).chain(CONTROLLERS).collect();
        nodes.sort_by_cached_key(|id| {
            self.rng.random_range(0..if is_broker(*id) { 700 } else { 1000 })
        });
        nodes
    }

    fn passing_fault(&mut self, node: u32) -> Fault {
        let disk = self.disk(node);
        match self.rng.random_range(0..10) {
            0 if is_broker(node) => Fault::DeadAtStart(disk),
            1..4 if is_broker(node) && self.scope.disks != Disks::Folders => {
                Fault::Mishap(disk, self.pick(&[Mishap::ShutDown, Mishap::Freeze, Mishap::Fill]))
            }
            1..5 if is_broker(node) => Fault::Misbehave(disk, self.pick(&Misbehaviour::ALL)),
            _ => self.diskless_fault(node),
        }
    }

    fn diskless_fault(&mut self, node: u32) -> Fault {
        match self.rng.random_range(0..if self.scope.network { 10 } else { 6 }) {
            0..2 => Fault::Kill(node),
            2 => Fault::Terminate(node),
            3 => Fault::PowerLoss(vec![node]),
            4..6 => Fault::Pause(node),
            _ => Fault::Cut(self.cut(node)),
        }
    }

    fn cut(&mut self, node: u32) -> Cut {
        let other =
            self.victims().into_iter().find(|&other| other != node).expect("there are more");
        self.pick(&[
            Cut::Isolate(node),
            Cut::Unplug(node),
            Cut::Mute(node),
            Cut::Deafen(node),
            Cut::Between(node, other),
            Cut::OneWay(node, other),
            Cut::FromControllers(node),
            Cut::LoseAnswers(node),
        ])
    }

    fn destructive_fault(&mut self, node: u32) -> Fault {
        let (disk, kind, seed) =
            (self.disk(node), self.pick(&FileKind::ALL), self.rng.random::<u16>().into());
        match self.rng.random_range(0..if is_broker(node) { 8 } else { 3 }) {
            0 => Fault::Wipe(node),
            1..3 => Fault::Rewind { node, from_clean_stop: self.rng.random() },
            3 => Fault::WipeDisk(disk),
            4..6 => Fault::Corrupt { disk, kind, seed },
            _ => Fault::CorruptWhileDown { disk, kind, seed },
        }
    }

    fn disk(&mut self, node: u32) -> DiskAt {
        DiskAt { node, index: self.rng.random_range(0..DISKS_PER_BROKER) }
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.rng).expect("there are choices")
    }
}

fn is_broker(node: u32) -> bool {
    !CONTROLLERS.contains(&node)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SCOPE: Scope =
        Scope { brokers: 5, network: true, disks: Disks::Ext4, stacks: false, turnover: false };

    #[test]
    fn a_seed_always_gives_the_same_schedule() {
        assert_eq!(draw(7, SCOPE, 20), draw(7, SCOPE, 20));
        assert_ne!(draw(7, SCOPE, 20), draw(8, SCOPE, 20));
    }

    #[test]
    fn no_two_clocks_are_wrong_at_once_and_some_stay_wrong_for_good() {
        let is_wrong_at_the_end = |seed| {
            draw(seed, SCOPE, 12).iter().fold(false, |is_wrong, step| match step {
                Step::Inject(Fault::WrongClock { .. }) => {
                    assert!(!is_wrong);
                    true
                }
                Step::Lift(Fault::WrongClock { .. }) => false,
                _ => is_wrong,
            })
        };
        assert!((1..100).contains(&(0..100).filter(|&seed| is_wrong_at_the_end(seed)).count()));
    }

    #[test]
    fn the_cluster_heals_between_any_two_destructive_faults_and_every_fault_is_lifted() {
        let (mut active, mut is_corrupt) = (Vec::new(), false);
        let stacked =
            [vec![Step::Heal], draw(1, Scope { stacks: true, turnover: true, ..SCOPE }, 2000)]
                .concat();
        for step in draw(1, SCOPE, 2000).into_iter().chain(stacked) {
            match step {
                Step::Inject(Fault::WrongClock { .. }) | Step::Lift(Fault::WrongClock { .. }) => {}
                Step::Inject(fault) => {
                    assert!(!(is_corrupt && fault.destroys_data()));
                    is_corrupt |= fault.destroys_data();
                    active.push(fault);
                }
                Step::Lift(fault) => {
                    drop(active.remove(active.iter().position(|it| *it == fault).unwrap()))
                }
                Step::Heal => {
                    assert!(active.iter().all(|it| matches!(it, Fault::Drain { .. })));
                    is_corrupt = false;
                }
                Step::Sleep(_) | Step::Progress | Step::Quorum => {}
            }
        }
        assert_eq!(active, []);
    }
}
