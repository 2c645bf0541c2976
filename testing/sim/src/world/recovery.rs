//! `hawser controller recover`, and what the status says of it.

use hawser_model::metadata::{DiskState, Position, Witness};
use hawser_model::{DiskId, MetadataLogId, NodeId};
use hawser_protocol::peer::admin::{MetadataWait, Recovery, Request};

use super::{Bay, Death, Sim};
use crate::agenda::{millis, seconds};

impl Sim {
    /// Takes effect as each node next starts.
    pub fn list_in_every_file(&mut self, controllers: Vec<NodeId>) {
        self.setup.relisted = Some(controllers);
    }

    fn log_followed_by(&self, broker: NodeId) -> Option<MetadataLogId> {
        self.nodes[&broker].process.as_ref()?.broker.as_ref()?.machine.cluster().metadata_log_id()
    }

    fn log_on(&self, bay: Bay) -> Option<MetadataLogId> {
        self.checks.metadata_log_of(self.disk_in(bay)?)
    }

    /// A process follows one cluster for good, so only a new one can offer such a disk's metadata.
    pub(super) fn has_a_disk_of_another_cluster(&self, broker: NodeId) -> bool {
        let mut logs = self.bays(broker).filter_map(|bay| self.log_on(bay));
        self.log_followed_by(broker).is_some_and(|own| logs.any(|it| it != own))
    }

    /// The brokers whose process, or a disk of which, has joined a cluster that was founded by mistake.
    pub fn brokers_of_a_second_cluster(&self) -> Vec<NodeId> {
        let has_joined = |&broker: &NodeId| {
            let logs = self.bays(broker).map(|bay| self.log_on(bay));
            let mut logs = logs.chain([self.log_followed_by(broker)]);
            logs.any(|it| self.checks.is_of_a_second_cluster(it))
        };
        self.setup.brokers().filter(has_joined).collect()
    }

    /// The running controllers that have the log of such a cluster.
    pub(crate) fn controllers_of_a_second_cluster(&self) -> Vec<NodeId> {
        let log_of = |node: &NodeId| {
            self.nodes[node]
                .process
                .as_ref()?
                .controller
                .as_ref()?
                .machine
                .cluster()
                .metadata_log_id()
        };
        let first = self.cluster().metadata_log_id();
        self.nodes().filter(|it| log_of(it).is_some_and(|it| Some(it) != first)).collect()
    }

    /// Stops a broker, and empties those of its disks that a second cluster has written.
    pub fn take_out_of_a_second_cluster(&mut self, broker: NodeId) {
        self.kill(broker, Death::Crash);
        for bay in self.bays(broker) {
            if self.checks.is_of_a_second_cluster(self.log_on(bay)) {
                self.wipe(bay);
            }
        }
    }

    /// The disks that have seen a change which never counted, and which the controllers have gone on without.
    pub(crate) fn abandoned_disks(&self) -> Vec<(Bay, DiskId)> {
        let bays = self.setup.brokers().flat_map(|broker| self.bays(broker));
        let disks = bays.filter_map(|bay| Some((bay, self.disk_in(bay)?)));
        disks.filter(|it| self.checks.is_abandoned(self.checks.witnessed_by(it.1))).collect()
    }

    /// Why the controllers decide nothing, or refuse a broker, if a command ends that.
    pub fn metadata_wait(&self) -> Option<MetadataWait> {
        let roles = self.nodes.values().filter_map(|it| it.process.as_ref()?.controller.as_ref());
        let is_one_active = self.has_an_active_controller();
        let waits = roles.filter(|it| it.machine.is_active() == is_one_active);
        waits.filter_map(|role| role.machine.wait()).find(MetadataWait::has_a_command)
    }

    /// What the status says of the brokers that the active controller refuses.
    pub fn refusal(&self) -> Option<MetadataWait> {
        let roles = self.nodes.values().filter_map(|it| it.process.as_ref()?.controller.as_ref());
        roles.filter_map(|role| role.machine.wait()).find(|it| it.is_refusal)
    }

    /// Runs the command, perhaps with `--from`. False if the status does not name it, or it has not helped.
    pub fn recover_controllers(&mut self, from: Option<NodeId>) -> bool {
        if self.refusal().is_some_and(|it| it.histories.iter().any(|it| Some(it.0) == from)) {
            let served = Vec::from_iter(self.setup.brokers().filter(|&it| self.is_ready(it)));
            served.into_iter().for_each(|it| self.broker(it).is_given_up = true);
        }
        self.recover_controllers_without(from, |_| true)
    }

    /// Sends a consent that answers no wait, which must change nothing.
    pub(crate) fn choose_a_history_that_nobody_has(&mut self) {
        let position = Position { term: 1 << 40, index: 1 << 40 };
        let from = self.cluster().witness().map(|it| Witness {
            position,
            last_structural: position,
            ..it
        });
        let ready = Vec::from_iter(self.setup.brokers().filter(|&it| self.is_ready(it)));
        if let Some(broker) = self.dice.pick(ready) {
            self.coverage().count("fault: stray consent to a recovery");
            self.ask(broker, Request::Recover(Recovery { from, ..Recovery::default() }.into()));
        }
    }

    /// As `hawser resume --empty-disks` does first, if restarted controllers wait for nothing else.
    pub fn go_on_without_emptied_brokers(&mut self) {
        self.run_at_most(seconds(10), |it| {
            it.has_an_active_controller() || it.metadata_wait().is_some()
        });
        if let Some(wait) = self.metadata_wait().filter(|it| it.is_precaution)
            && self.have_half_lost_their_copies()
        {
            self.recover_controllers_without(None, |it| wait.emptied.contains(it));
        }
    }

    /// Whether the disks that may have had a broker's two copies of the metadata are gone, and their successors
    /// are not registered yet.
    pub(crate) fn has_lost_its_copies(&self, broker: NodeId) -> bool {
        if let Some(new) = self.cluster().broker(broker)
            && new.disks.values().all(|it| it.state == DiskState::Replaced)
        {
            let gone = new.first_disks.iter().filter(|&&it| self.bay_of(broker, it).is_none());
            return gone.count() >= new.first_disks.len().min(2);
        }
        let listed = self.cluster().broker(broker).into_iter().flat_map(|it| &it.disks);
        let listed = listed.filter(|(_, it)| it.state != DiskState::Replaced);
        let (gone, left): (Vec<_>, Vec<_>) =
            listed.partition(|it| self.bay_of(broker, *it.0).is_none());
        gone.len() > 1 || gone.len() == 1 && left.iter().all(|it| it.1.state == DiskState::Failed)
    }

    /// Fewer are no reason for the controllers to wait.
    pub(crate) fn have_half_lost_their_copies(&self) -> bool {
        let replaced = self.setup.brokers().filter(|&it| self.has_lost_its_copies(it));
        let listed = self.cluster().brokers().len() - self.cluster().newcomers().len();
        // Removing a broker that has lost its copies only lowers the share of such brokers.
        let removed = self.checks.pending_removals().filter(|&it| !self.has_lost_its_copies(it));
        2 * replaced.count() + removed.count() >= listed
    }

    /// Like [`Self::recover_controllers`], but stops if the command would give up a broker that is not gone.
    pub(crate) fn recover_controllers_without(
        &mut self,
        from: Option<NodeId>,
        is_gone: impl Fn(&NodeId) -> bool,
    ) -> bool {
        self.run_at_most(seconds(10), |sim| sim.metadata_wait().is_some());
        let Some(wait) = self.metadata_wait() else { return false };
        let chosen = wait.histories.iter().find(|it| Some(it.0) == from).map(|it| it.1);
        let from = chosen.or(wait.recovery.and_then(|it| it.from));
        (0..60).any(|_| {
            let needed = self.metadata_wait().and_then(|it| it.recovery).unwrap_or_default();
            if !needed.without.iter().all(&is_gone) {
                return false;
            }
            let consent = Request::Recover(Recovery { from, ..needed }.into());
            self.setup.brokers().for_each(|broker| _ = self.ask(broker, consent.clone()));
            self.run_for(millis(300));
            let is_chosen = |it: MetadataWait| it.histories.iter().any(|it| Some(it.1) == from);
            self.has_an_active_controller() && !self.metadata_wait().is_some_and(is_chosen)
        })
    }
}
