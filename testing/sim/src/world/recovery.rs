//! `hawser controller recover`, and what the status says of it.

use hawser_model::NodeId;
use hawser_protocol::peer::admin::{MetadataWait, Recovery, Request};

use super::Sim;
use crate::agenda::{millis, seconds};

impl Sim {
    /// Why the controllers decide nothing, or refuse a broker, if a command ends that.
    pub fn metadata_wait(&self) -> Option<MetadataWait> {
        let roles = self.nodes.values().filter_map(|it| it.process.as_ref()?.controller.as_ref());
        let is_one_active = self.has_an_active_controller();
        let waits = roles.filter(|it| it.machine.is_active() == is_one_active);
        waits.filter_map(|role| role.machine.wait()).find(MetadataWait::has_a_command)
    }

    /// Runs the command, perhaps with `--from`. False if the status does not name it, or it has not helped.
    pub fn recover_controllers(&mut self, from: Option<NodeId>) -> bool {
        self.recover_controllers_without(from, |_| true)
    }

    /// The same, but stops if the command would give up a broker that is not gone.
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
