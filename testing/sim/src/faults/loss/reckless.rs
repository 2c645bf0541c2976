//! Runs that spare no controller, and the operator who helps them back.
//!
//! # Invariant
//!
//! Decisions may be lost, and the operator helps, only after more was lost than Raft makes good.
//! The operator does what the runbook says, and accepts the loss only of what nobody has a copy of.

use std::collections::BTreeSet;
use std::time::Duration;

use hawser_model::NodeId;
use hawser_model::metadata::{ControllerState, Disk, DiskState, Position, Witness};
use hawser_protocol::peer::admin::Recovery;
use tracing::info;

use super::Losses;
use crate::agenda::{Time, seconds};
use crate::world::{Bay, Death, Pace, Sim};

/// How long the operator watches a cluster without an active controller before reading the runbook.
const OPERATOR_WAITS: Duration = seconds(15);

#[derive(Default)]
pub struct LostControllers {
    /// Those that have lost their disks, and have not caught up since.
    unrecovered: BTreeSet<NodeId>,
    /// More is lost than Raft makes good. Only then may decisions be lost, or an operator help.
    is_disaster: bool,
    has_met_a_disaster: bool,
    leaderless_since: Option<Time>,
    /// Those that a controller's log has named as missing in this disaster.
    named: BTreeSet<NodeId>,
}

impl Losses {
    pub(super) fn note_set_back(&mut self, sim: &Sim) {
        self.controllers.unrecovered.extend(sim.setup.controllers());
        self.controllers.is_disaster = true;
    }

    pub(super) fn note_loss_of_store(&mut self, sim: &mut Sim, node: NodeId) {
        self.review_controllers(sim);
        let (lost, brokers) = (&mut self.controllers, sim.setup.brokers());
        let witnesses = brokers.filter(|broker| sim.checks.is_witness(*broker)).count();
        lost.unrecovered.insert(node);
        lost.is_disaster |= sim.setup.controllers < 3
            || lost.unrecovered.len() > 1
            || 2 * witnesses <= sim.setup.brokers().count()
            || sim.is_awaited_by_a_new_controller(node);
        sim.checks.allow_lost_decisions(lost.is_disaster);
        sim.checks.founds_by_mistake |= lost.is_disaster;
        sim.coverage()
            .count_if(lost.is_disaster, "fault: more controllers lost than Raft can spare");
    }

    fn review_controllers(&mut self, sim: &mut Sim) {
        let lost = &mut self.controllers;
        lost.has_met_a_disaster |= lost.is_disaster;
        if !self.can_controllers_work(sim) {
            return;
        }
        let lost = &mut self.controllers;
        let listed = listed_controllers(sim);
        // A controller runs on for a while after its disk has died.
        let is_dead = |&node: &NodeId| self.dead == Some(Bay::Store(node));
        lost.unrecovered
            .retain(|it| listed.contains(it) && (is_dead(it) || !sim.has_recovered(*it)));
        if lost.is_disaster && lost.unrecovered.iter().all(is_dead) {
            lost.is_disaster = false;
            lost.named.clear();
            sim.checks.allow_lost_decisions(false);
        }
    }

    pub fn are_controllers_back(&self, sim: &Sim) -> bool {
        !self.controllers.is_disaster || self.can_controllers_work(sim)
    }

    /// Fewer than three voters cannot do without a dead one, and a new cluster not even without a stopped one.
    fn can_controllers_work(&self, sim: &Sim) -> bool {
        let listed = sim.cluster().controllers();
        let voters = listed.iter().filter(|it| it.state == ControllerState::Voter).count();
        let is_one_dead =
            listed_controllers(sim).into_iter().any(|it| self.dead == Some(Bay::Store(it)));
        let are_all_needed = voters < 3 || sim.cluster().brokers().len() == 0;
        let is_one_missed =
            sim.cluster().brokers().len() == 0 && !sim.awaited_controllers().is_empty();
        sim.has_an_active_controller() && !(is_one_dead && are_all_needed) && !is_one_missed
    }

    pub(super) fn write_off_abandoned_disks(&mut self, sim: &Sim) {
        sim.abandoned_disks().iter().for_each(|it| self.budget.write_off(&sim.checks, it.1));
    }

    /// Keeps the controllers' history, once the status says that some disks have another.
    fn empty_abandoned_disks(&mut self, sim: &mut Sim) {
        if !sim.refusal().is_some_and(|it| it.text.contains("Empty those disks")) {
            return;
        }
        self.write_off_abandoned_disks(sim);
        for (bay, _) in sim.abandoned_disks().into_iter().filter(|it| self.dead != Some(it.0)) {
            sim.coverage().count("operator: emptied a disk with a change that never counted");
            sim.kill(bay.node(), Death::Crash);
            sim.wipe(bay);
        }
    }

    /// See `docs/runbooks/disaster.md`.
    pub(super) fn follow_the_controllers_runbook(&mut self, sim: &mut Sim) {
        self.review_controllers(sim);
        if self.controllers.has_met_a_disaster {
            empty_a_joiner_that_has_another_log(sim);
        }
        self.empty_abandoned_disks(sim);
        recover_without_the_last_copy(sim, self.dead);
        resume_without_emptied_brokers(sim, self.dead);
        let is_a_disk_hung = self.dead.is_some_and(|bay| sim.drive(bay).pace == Pace::Hung);
        let is_one_refused = self.controllers.has_met_a_disaster
            && (sim.metadata_wait().is_some() || is_a_disk_hung && sim.refusal().is_some());
        let are_back = self.are_controllers_back(sim)
            && !is_one_refused
            && sim.brokers_of_a_second_cluster().is_empty()
            && (sim.has_an_active_controller() || !sim.checks.has_had_a_second_cluster());
        let lost = &mut self.controllers;
        // A broker that starts must find a running controller in its file.
        let is_file_stale = lost.has_met_a_disaster
            && !sim
                .setup
                .listed()
                .iter()
                .any(|&it| sim.runs_a_controller(it) && listed_controllers(sim).contains(&it));
        if !is_file_stale && are_back {
            return lost.leaderless_since = None;
        }
        if sim.now() - *lost.leaderless_since.get_or_insert(sim.now()) < OPERATOR_WAITS {
            return;
        }
        lost.leaderless_since = None;
        if let Some(bay) = self.dead.take_if(|bay| matches!(bay, Bay::Store(_))) {
            sim.coverage().count("operator: replaced a controller");
            sim.replace_dead_disk(bay);
        }
        // Its broker says nothing of its other disks until this one has opened or failed.
        // Those may have the latest metadata, so it is heard before the operator goes on without it.
        if let Some(bay) = self.dead
            && !matches!(std::mem::replace(&mut sim.drive(bay).pace, Pace::Normal), Pace::Normal)
        {
            return;
        }
        empty_a_removed_controller_that_has_another_log(sim);
        recover_if_told_to(sim, self.dead);
        for broker in sim.brokers_of_a_second_cluster() {
            sim.coverage().count("operator: emptied a broker of a second cluster");
            sim.take_out_of_a_second_cluster(broker);
        }
        lost.named.extend(sim.awaited_controllers());
        let mut listed = listed_controllers(sim);
        listed.extend(&(&lost.named - &listed.iter().copied().collect()));
        let is_nothing_left = sim.remembered_metadata().iter().all(|it| *it == Position::default());
        // The controllers then ask for `hawser init`, and nothing can tell that it was run before.
        sim.checks.founds_by_mistake |= is_nothing_left && sim.cluster().is_founded();
        if is_nothing_left
            || sim.setup.spare_controllers > 0 && sim.setup.relisted.as_ref() != Some(&listed)
        {
            info!("the operator lists {listed:?} in every file, and stops the other controllers");
            sim.coverage().count("operator: brought the list of controllers up to date");
            sim.list_in_every_file(listed);
            for node in sim.nodes() {
                if sim.runs_a_controller(node) || !sim.is_ready(node) {
                    sim.kill(node, Death::Crash);
                }
            }
        }
    }
}

/// Runs `hawser controller recover` if the status names it, which it may only for a broker whose disk
/// is gone, for changes of which nobody has a copy, or to give up a second cluster or an abandoned history.
fn recover_if_told_to(sim: &mut Sim, dead: Option<Bay>) {
    let Some(wait) = sim.metadata_wait() else { return };
    // Only an emptied broker joins a second cluster, so what the first had on it is gone too.
    let mut emptied = sim.brokers_of_a_second_cluster();
    emptied.extend(wait.emptied.iter().filter(|&&it| sim.has_lost_its_copies(it)));
    let is_gone =
        |node: &NodeId| dead.is_some_and(|bay| bay.node() == *node) || emptied.contains(node);
    let first_log = sim.cluster().metadata_log_id();
    let of_the_first = wait.histories.iter().filter(|it| Some(it.1.metadata_log_id) == first_log);
    let (abandoned, kept): (Vec<_>, Vec<&(NodeId, Witness)>) =
        of_the_first.partition(|it| sim.checks.is_abandoned(it.1.position));
    if let Some(&(broker, _)) = kept.into_iter().max_by_key(|it| it.1.position) {
        if sim.checks.has_had_a_second_cluster() || !abandoned.is_empty() && !wait.is_refusal {
            sim.coverage().count("operator: gave up a second cluster or history");
            sim.recover_controllers_without(Some(broker), is_gone);
        }
    } else if let Some(Recovery { without, undone, from: None, .. }) = wait.recovery
        && without.iter().all(is_gone)
        && (undone.is_none() || !sim.has_a_copy_of_the_metadata())
    {
        sim.coverage().count("operator: accepted a loss of metadata");
        sim.recover_controllers_without(None, is_gone);
    }
}

/// Restarted controllers wait for a newly dead disk if some broker may have lost both its copies of the
/// metadata, and half of the brokers lack a disk. They cannot tell that they were not restored.
fn recover_without_the_last_copy(sim: &mut Sim, dead: Option<Bay>) {
    let Some(Bay::Data(owner, _)) = dead else { return };
    let losses = Vec::from_iter(sim.cluster().brokers().map(|broker| {
        let bays = broker.disks.keys().map(|&disk| sim.bay_of(broker.id, disk));
        let lost = bays.filter(|&bay| bay.is_none() || bay == dead).count();
        // One that is listed with no working disk looks just like one that was emptied since.
        let is_spent = |it: &Disk| matches!(it.state, DiskState::Failed | DiskState::Replaced);
        if broker.disks.values().all(is_spent) { usize::MAX } else { lost }
    }));
    if losses.iter().any(|&it| it > 1)
        && 2 * losses.iter().filter(|&&it| it > 0).count() >= losses.len()
        && let Some(wait) = sim.metadata_wait().filter(|it| it.is_precaution)
        && wait.recovery.is_some_and(|it| it.without == [owner])
    {
        sim.coverage().count("operator: went on without a dead disk beside an emptied broker");
        sim.recover_controllers_without(None, |it| *it == owner);
    }
}

/// Restarted controllers wait if half of the brokers show empty disks. `Fault::LateMounts` shows them just the
/// same, and there they must not go on. So only an operator can tell them that these disks are really gone.
fn resume_without_emptied_brokers(sim: &mut Sim, dead: Option<Bay>) {
    let Some(wait) = sim.metadata_wait().filter(|it| it.is_precaution) else { return };
    let mut gone = wait.emptied;
    gone.retain(|&it| sim.has_lost_its_copies(it) && sim.have_half_lost_their_copies());
    if wait.recovery.is_some_and(|needed| needed.without.iter().any(|it| gone.contains(it))) {
        gone.extend(dead.map(Bay::node));
        let has_helped = sim.recover_controllers_without(None, |it| gone.contains(it));
        sim.coverage().count_if(has_helped, "operator: went on without half of the brokers' disks");
    }
}

/// A controller is added with an empty disk. One that was removed may since have begun a log of its own.
fn empty_a_joiner_that_has_another_log(sim: &mut Sim) {
    for node in sim.controllers_of_a_second_cluster() {
        let mut listed = sim.cluster().controllers().iter();
        if listed.any(|it| it.id == node && it.state == ControllerState::Joining) {
            sim.coverage().count("operator: emptied a joining controller");
            sim.kill(node, Death::Crash);
            sim.wipe(Bay::Store(node));
        }
    }
}

/// It runs a second cluster by itself, which an emptied broker may join again and again.
fn empty_a_removed_controller_that_has_another_log(sim: &mut Sim) {
    for node in sim.controllers_of_a_second_cluster() {
        if !listed_controllers(sim).contains(&node) {
            sim.coverage().count("operator: emptied a removed controller");
            sim.kill(node, Death::Crash);
            sim.wipe(Bay::Store(node));
        }
    }
}

fn listed_controllers(sim: &Sim) -> Vec<NodeId> {
    match sim.cluster().controllers() {
        [] => sim.setup.listed(),
        listed => listed.iter().map(|it| it.id).collect(),
    }
}
