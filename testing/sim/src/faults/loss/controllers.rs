//! Any number of controllers go back to older disks or empty ones, while the brokers run or amid a
//! blackout, and the brokers' disks open late or never.
//!
//! Nothing is promised of a decision that no disk has seen, nor once restored controllers have gone
//! on with a disk as old as theirs. So this waits until every disk that works has the latest
//! structural change, and the storm holds off until the controllers are back. A reckless run
//! does neither.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::NodeId;
use hawser_model::metadata::Position;
use hawser_storage::fs::Fault;

use super::{Harm, Losses, take_down};
use crate::agenda::{millis, seconds};
use crate::world::{Backup, Bay, Pace, Sim};

/// The controllers' disks, and how far the metadata had come when they were copied.
pub struct ControllerBackups {
    disks: BTreeMap<NodeId, Backup>,
    position: Position,
}

impl Losses {
    pub fn back_up_controllers(&mut self, sim: &mut Sim) {
        let disks = sim.setup.controllers().map(|it| (it, sim.back_up(Bay::Store(it)))).collect();
        self.controller_backups =
            Some(ControllerBackups { disks, position: sim.cluster().position });
    }

    pub fn set_controllers_back(&mut self, sim: &mut Sim, lasts: Duration) {
        // An operator would first replace a dead controller, and stop those that were removed.
        let is_plain =
            sim.setup.spare_controllers == 0 && !matches!(self.dead, Some(Bay::Store(_)));
        if self.is_reckless {
            self.note_set_back(sim);
        } else if !is_plain || !sim.run_at_most(seconds(2), |sim| self.do_disks_remember(sim)) {
            return sim.coverage().count("fault: withheld, as beyond the budget");
        }
        sim.coverage().count("fault: controllers set back");
        // As when a whole site comes back from its backups, and no disk is mounted in time.
        let is_whole_site = sim.dice.chance(0.4);
        let some = |sim: &mut Sim, shares: &[f64]| match is_whole_site {
            true => 1.0,
            false => *sim.dice.pick(shares).expect("there is a share"),
        };
        let (term, share) = (sim.cluster().position.term, some(sim, &[0.5, 1.0]));
        let last_structural = sim.cluster().witness().map(|it| it.last_structural);
        let backups = self.controller_backups.take();
        let backups = backups.filter(|it| self.is_reckless || Some(it.position) < last_structural);
        let wiped_share = 1.0 - some(sim, &[0.0, 0.5, 1.0]);
        for node in sim.setup.controllers() {
            let down = sim.dice.time(millis(30)..seconds(2));
            take_down(sim, node, down);
            match &backups {
                _ if !sim.dice.chance(share) => {}
                Some(backups) if !sim.dice.chance(wiped_share) => {
                    sim.restore_image(Bay::Store(node), &backups.disks[&node])
                }
                _ => sim.wipe(Bay::Store(node)),
            }
        }
        sim.checks.expect_lost_decisions();
        let share = some(sim, &[0.0, 0.5, 1.0, 1.0]);
        for node in sim.setup.brokers() {
            if sim.dice.chance(share) {
                let late_share = some(sim, &[0.0, 0.5, 1.0]);
                self.restart_with_late_disks(sim, node, lasts, late_share);
            }
        }
        let (began, holds_off) = (sim.now(), !self.is_reckless || sim.dice.chance(0.5));
        while holds_off && sim.cluster().position.term <= term && sim.now() - began < seconds(60) {
            sim.run_for(seconds(1));
            if sim.now() - began > lasts {
                self.mend_all(sim);
            }
        }
        self.back_up_controllers(sim);
    }

    fn do_disks_remember(&self, sim: &Sim) -> bool {
        let Some(latest) = sim.cluster().witness() else { return false };
        let bays = sim.setup.brokers().flat_map(|node| sim.bays(node));
        let bays = bays.filter(|bay| matches!(bay, Bay::Data(..)) && self.dead != Some(*bay));
        let mut copies = bays.map(|bay| sim.disk_in(bay).map(|it| sim.checks.metadata_copy(it)));
        copies.all(|copy| copy >= Some(latest.last_structural))
            && sim.setup.brokers().any(|node| sim.checks.is_witness(node))
    }

    /// Every attempt to open the disk fails, or hangs until an operator pulls it. Its broker must be down.
    fn keep_from_opening(&mut self, sim: &mut Sim, bay: Bay) -> bool {
        let can_be_spared = self.dead.is_none() && sim.setup.disks_per_broker > 1;
        if !can_be_spared || !self.can_afford(sim, bay, Harm::Wipe) {
            return false;
        }
        sim.coverage().count("fault: disk never opens");
        sim.destroy_disk(bay);
        sim.drive(bay).pace = sim.dice.one_of([Pace::Normal, Pace::Hung]);
        self.dead = Some(bay);
        true
    }

    fn restart_with_late_disks(
        &mut self,
        sim: &mut Sim,
        node: NodeId,
        lasts: Duration,
        share: f64,
    ) {
        let down = sim.dice.time(millis(30)..lasts.max(seconds(1)));
        take_down(sim, node, down);
        for bay in sim.bays(node).filter(|bay| matches!(bay, Bay::Data(..))) {
            if !sim.dice.chance(share) {
                continue;
            }
            if self.is_reckless && sim.dice.chance(0.2) && self.keep_from_opening(sim, bay) {
                continue;
            }
            sim.coverage().count("fault: disk opens late");
            match sim.dice.chance(0.5) && self.can_afford(sim, bay, Harm::Failure) {
                true => sim.break_disk(bay, Fault::Eio),
                false => sim.drive(bay).pace = Pace::Hung,
            }
            let late = down + sim.dice.time(millis(100)..seconds(8));
            sim.after(late, move |sim| {
                sim.drive(bay).pace = Pace::Normal;
                sim.heal_disk(bay);
                sim.reopen(bay);
            });
        }
    }
}
