//! Rounds that the usual schedules lack: two faults on one node, and one fault on every broker.
//!
//! # Invariant
//!
//! As in any schedule, data is destroyed on one node at a time, and only once the cluster has
//! healed.

use std::time::Duration;

use rand::Rng;

use super::{Planner, Step};
use crate::nemesis::{DISKS_PER_BROKER, DiskAt, Disks, Fault, Misbehaviour, Mishap};

impl Planner {
    pub(super) fn stack(&mut self) {
        let broker = self.rng.random_range(1..=self.scope.brokers);
        match self.rng.random_range(0..6) {
            0 => self.crash_on_a_sick_disk(broker),
            1 => self.blackout_on_full_disks(),
            2 => self.fault_among_slow_disks(broker),
            3 => self.destruction_and_blackout(broker),
            4 => self.interrupted_recoveries(broker),
            _ => self.flapping(broker),
        }
    }

    fn crash_on_a_sick_disk(&mut self, broker: u32) {
        use Misbehaviour::*;
        let disk = self.disk(broker);
        let sickness = Fault::Misbehave(disk, self.pick(&[FailFsync, TornWrite, Hang, Slow, Full]));
        self.during(vec![sickness], |this| {
            this.during(vec![Fault::Kill(broker)], |_| {});
            this.blackout();
        });
    }

    fn blackout_on_full_disks(&mut self) {
        let fill = |disk| match self.scope.disks {
            Disks::Folders => Fault::Misbehave(disk, Misbehaviour::Full),
            _ => Fault::Mishap(disk, Mishap::Fill),
        };
        self.during(self.all_disks().map(fill).collect(), Self::blackout);
    }

    /// Slowness that all share is excused, but must not hide one that has stopped.
    fn fault_among_slow_disks(&mut self, broker: u32) {
        let hang = Fault::Misbehave(self.disk(broker), Misbehaviour::Hang);
        let fault =
            [hang, Fault::Pause(broker), Fault::Kill(broker)][self.rng.random_range(0..3)].clone();
        let slow = self.all_disks().map(|disk| Fault::Misbehave(disk, Misbehaviour::Sluggish));
        self.steps.push(Step::Heal);
        self.during(slow.collect(), |this| {
            this.during(vec![fault], |this| this.steps.push(Step::Progress));
        });
    }

    fn destruction_and_blackout(&mut self, broker: u32) {
        let fault = self.destructive_fault(broker);
        self.steps.push(Step::Heal);
        self.during(vec![fault], |_| {});
        self.blackout();
    }

    fn interrupted_recoveries(&mut self, broker: u32) {
        for _ in 0..self.rng.random_range(3..8) {
            let is_power = self.rng.random();
            self.flick(
                if is_power { Fault::PowerLoss(vec![broker]) } else { Fault::Kill(broker) },
                0,
            );
        }
    }

    /// Each pause is about as long as the failure detectors' patience.
    fn flapping(&mut self, broker: u32) {
        for turn in 0..self.rng.random_range(3..8) {
            let lasts_ms = self.rng.random_range(900..1500);
            self.flick(Fault::Pause((broker + turn) % self.scope.brokers + 1), lasts_ms);
        }
    }

    fn flick(&mut self, fault: Fault, lasts_ms: u64) {
        let [lasts, rest] = [lasts_ms, self.rng.random_range(0..400)].map(Duration::from_millis);
        self.steps.extend([Step::Inject(fault.clone()), Step::Sleep(lasts)]);
        self.steps.extend([Step::Lift(fault), Step::Sleep(rest)]);
    }

    fn during(&mut self, faults: Vec<Fault>, meanwhile: impl FnOnce(&mut Self)) {
        self.steps.extend(faults.iter().cloned().map(Step::Inject));
        self.sleep();
        meanwhile(self);
        self.steps.extend(faults.into_iter().map(Step::Lift));
    }

    fn all_disks(&self) -> impl Iterator<Item = DiskAt> + use<> {
        let of_broker = |node| (0..DISKS_PER_BROKER).map(move |index| DiskAt { node, index });
        (1..=self.scope.brokers).flat_map(of_broker)
    }
}
