//! Any number of controllers go back to older disks or empty ones, while the brokers run or amid a
//! blackout, and the brokers' disks open late or never.
//!
//! That may happen at any moment. Unless the run is reckless, the storm then holds off until the
//! controllers are back, and no decision may be lost if every broker's disks had the latest structural change.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::NodeId;
use hawser_protocol::peer::admin::{Operation, Request};
use hawser_storage::fs::Fault;

use super::{Harm, Losses, take_down};
use crate::agenda::{millis, seconds};
use crate::world::{Backup, Bay, Death, Pace, Sim, audit};

pub type ControllerBackups = BTreeMap<NodeId, Backup>;

impl Losses {
    pub fn back_up_controllers(&mut self, sim: &mut Sim) {
        let disks = sim.setup.controllers().map(|it| (it, sim.back_up(Bay::Store(it)))).collect();
        self.controller_backups = Some(disks);
    }

    pub fn set_controllers_back(&mut self, sim: &mut Sim, lasts: Duration) {
        // An operator would first replace a dead controller, and stop those that were removed.
        let is_plain =
            sim.setup.spare_controllers == 0 && !matches!(self.dead, Some(Bay::Store(_)));
        if !self.is_reckless && !is_plain {
            return sim.coverage().count("fault: withheld, as beyond the budget");
        }
        self.note_set_back(sim);
        let is_remembered = !self.is_reckless && self.do_disks_remember(sim);
        sim.checks.allow_lost_decisions(sim.checks.is_amid_a_disaster() || !is_remembered);
        sim.coverage().count_if(is_remembered, "fault: controllers set back, and no disk behind");
        sim.coverage().count("fault: controllers set back");
        // As when a whole site comes back from its backups, and no disk is mounted in time.
        let is_whole_site = sim.dice.chance(0.4);
        let some = |sim: &mut Sim, shares: &[f64]| match is_whole_site {
            true => 1.0,
            false => *sim.dice.pick(shares).expect("there is a share"),
        };
        let (term, share) = (sim.cluster().position.term, some(sim, &[0.5, 1.0]));
        let backups = self.controller_backups.take();
        let wiped_share = 1.0 - some(sim, &[0.0, 0.5, 1.0]);
        let may_pause = self.is_reckless && !is_whole_site && sim.setup.controllers >= 3;
        let paused =
            sim.dice.pick(sim.setup.controllers()).filter(|_| may_pause && sim.dice.chance(0.2));
        if let Some(node) = paused {
            // It will find heartbeats waiting that know nothing of what has been decided since.
            sim.coverage().count("fault: a controller sleeps through the setback of the others");
            sim.pause(node);
            let [before, after] = [0; 2].map(|_| sim.dice.time(millis(300)..seconds(4)));
            sim.run_for(before);
            sim.after(after, move |sim| sim.resume(node));
        }
        for node in sim.setup.controllers().filter(|&it| Some(it) != paused) {
            let down = sim.dice.time(millis(30)..seconds(2));
            take_down(sim, node, down);
            match &backups {
                _ if !sim.dice.chance(share) => {}
                Some(backups) if !sim.dice.chance(wiped_share) => {
                    sim.restore_image(Bay::Store(node), &backups[&node])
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
        if !self.is_reckless || sim.dice.chance(0.5) {
            self.hold_off(sim, term, lasts);
        }
        self.back_up_controllers(sim);
    }

    /// Half of the brokers store a change while the others are down. The controllers are then restored to
    /// before it, and that half starts on empty folders. No disk is harmed, so it costs no budget.
    pub fn mount_half_late(&mut self, sim: &mut Sim, lasts: Duration) {
        let is_settled = sim
            .run_at_most(seconds(10), |sim| sim.setup.brokers().all(|it| sim.is_ready(it)))
            && audit::is_settled(sim).is_ok()
            && sim.cluster().newcomers().is_empty()
            && sim.setup.controllers().all(|it| sim.has_recovered(it));
        if !is_settled
            || self.dead.is_some()
            || sim.setup.spare_controllers > 0
            || sim.checks.may_lose_decisions()
        {
            return sim.coverage().count("fault: withheld, as beyond the budget");
        }
        sim.coverage().count("fault: half of the brokers' disks are mounted late");
        self.back_up_controllers(sim);
        let brokers = sim.dice.shuffled(sim.setup.brokers());
        let (late, stale) = brokers.split_at(brokers.len().div_ceil(2));
        stale.iter().for_each(|&node| sim.kill(node, Death::Crash));
        let operations = vec![Operation::Undrain { broker: late[0], disk: None }];
        sim.ask(late[0], Request::Operate { operations, dry_run: false });
        sim.run_for(seconds(2));

        let term = sim.cluster().position.term;
        sim.nodes().for_each(|node| sim.kill(node, Death::Crash));
        self.note_set_back(sim);
        sim.checks.allow_lost_decisions(true);
        for (node, backup) in self.controller_backups.iter().flatten() {
            sim.restore_image(Bay::Store(*node), backup);
        }
        let unmounted = Vec::from_iter(late.iter().map(|&node| (node, sim.unmount(node))));
        sim.nodes().for_each(|node| sim.start(node));
        let has_gone_on = sim.run_at_most(seconds(6), |sim| sim.has_an_active_controller());
        assert!(!has_gone_on, "restored controllers went on without the disks of {late:?}");
        for (node, drives) in unmounted {
            take_down(sim, node, lasts);
            sim.mount(node, drives);
        }
        self.hold_off(sim, term, lasts);
    }

    /// Until the controllers are back in a later term.
    fn hold_off(&mut self, sim: &mut Sim, term: u64, lasts: Duration) {
        let began = sim.now();
        while sim.cluster().position.term <= term && sim.now() - began < seconds(60) {
            sim.run_for(seconds(1));
            if sim.now() - began > lasts {
                self.mend_all(sim);
            }
        }
    }

    fn do_disks_remember(&self, sim: &Sim) -> bool {
        let Some(latest) = sim.cluster().witness() else { return false };
        let has_its_copies = |node| {
            let bays = sim.bays(node);
            let bays = bays.filter(|bay| matches!(bay, Bay::Data(..)) && self.dead != Some(*bay));
            let copies = bays.map(|bay| sim.disk_in(bay).map(|it| sim.checks.metadata_copy(it)));
            let is_current = Vec::from_iter(copies.map(|it| it >= Some(latest.last_structural)));
            is_current.iter().filter(|&&it| it).count() >= is_current.len().min(2)
        };
        sim.setup.brokers().all(has_its_copies)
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
