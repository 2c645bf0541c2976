//! Rounds in which whole machines are replaced: a broker, or most of the controllers.
//!
//! # Invariant
//!
//! No broker is restarted while the controllers depend on what it knows. That would need an
//! operator.

use rand::Rng;
use rand::seq::SliceRandom;

use super::{Planner, Step};
use crate::nemesis::{CONTROLLERS, Fault};

impl Planner {
    pub(super) fn turnover(&mut self) {
        match self.rng.random_range(0..3) {
            0 => self.removal(),
            1 => self.loss_of_controllers(),
            _ => {}
        }
    }

    fn removal(&mut self) {
        let node = self.rng.random_range(1..=self.scope.brokers);
        let mut faults = vec![Fault::Remove { node, keeps_disks: self.rng.random() }];
        let others = self.victims().into_iter().filter(|&other| other != node);
        let others = others.take(self.rng.random_range(0..=2));
        faults.extend(others.map(|other| self.diskless_fault(other)));
        self.steps.push(Step::Heal);
        self.overlap(faults);
    }

    /// The third may be down meanwhile, so that it misses what the others decide.
    fn loss_of_controllers(&mut self) {
        let mut lost = CONTROLLERS.to_vec();
        lost.shuffle(&mut self.rng);
        let spared = lost.split_off(self.rng.random_range(2..=3));
        let mut faults = vec![Fault::WipeControllers(lost)];
        faults.extend(spared.into_iter().map(|node| self.diskless_fault(node)));
        let broker = self.rng.random_range(1..=self.scope.brokers);
        let fault = self.diskless_fault(broker);
        faults.extend(matches!(fault, Fault::Pause(_) | Fault::Cut(_)).then_some(fault));
        self.steps.push(Step::Heal);
        self.overlap(faults);
        self.steps.extend([Step::Quorum, Step::Heal]);
    }
}
