//! What befalls a machine: its process is stopped, killed or paused, or its clock is set.

use std::time::Duration;

use hawser_model::NodeId;
use tracing::info;

use super::{Bay, Death, Sim};
use crate::agenda::{millis, seconds};

/// How long a process that is asked to stop has, before it is killed.
const STOP_GRACE: Duration = seconds(20);

impl Sim {
    pub fn kill(&mut self, id: NodeId, death: Death) {
        match death {
            Death::Crash => self.end_process(id),
            Death::PowerLoss => self.cut_power(id),
            Death::Blackout => self.setup.nodes().for_each(|id| self.cut_power(id)),
        }
    }

    /// Kills a node in the middle of its disk's work, after so many more operations.
    pub fn doom(&mut self, bay: Bay, operations: u64, death: Death) {
        let Some(process) = &mut self.node(bay.node()).process else { return };
        process.doom = Some(death);
        self.drive(bay).files.die_after(operations);
        self.in_life(bay.node(), seconds(1), move |sim| sim.kill(bay.node(), death));
    }

    /// As SIGTERM does.
    pub fn stop(&mut self, id: NodeId) {
        info!("stop node {id}");
        self.in_life(id, STOP_GRACE, move |sim| {
            sim.coverage().count("node: killed while stopping");
            sim.end_process(id);
        });
        self.in_process(id, Duration::ZERO, move |sim| {
            if sim.process(id).broker.is_some() {
                sim.tell_broker(id, hawser_broker::Event::Stop);
            } else {
                sim.finish_stopping(id);
            }
        });
    }

    /// Does something once the process that is running now, if any, has ended.
    pub fn once_down(&mut self, id: NodeId, action: impl FnOnce(&mut Self) + 'static) {
        match &mut self.node(id).process {
            Some(process) => process.epilogues.push(Box::new(action)),
            None => self.after(Duration::ZERO, action),
        }
    }

    pub fn pause(&mut self, id: NodeId) {
        if let Some(process) = &mut self.node(id).process {
            info!("pause node {id}");
            process.backlog.get_or_insert_default();
        }
    }

    /// A pause during which the machine's monotonic clock stands still.
    pub fn suspend(&mut self, id: NodeId) {
        let now = self.now();
        if let Some(process) = &mut self.node(id).process {
            info!("suspend node {id}");
            process.suspended_at.get_or_insert(now);
        }
        self.pause(id);
    }

    pub fn resume(&mut self, id: NodeId) {
        let process = self.node(id).process.as_mut();
        let Some(backlog) = process.and_then(|process| process.backlog.take()) else { return };
        info!("resume node {id}");
        let (now, process) = (self.now(), self.process(id));
        process.time_suspended += now - process.suspended_at.take().unwrap_or(now);
        // Its timers may well fire before it has read what is waiting.
        if self.dice.chance(0.5) {
            self.step(id);
        }
        let life = self.node(id).life;
        for action in backlog {
            self.run_in_process(id, life, action);
        }
    }

    /// Sets a machine's wall clock this far from the true time.
    pub fn skew_clock(&mut self, id: NodeId, millis: i64) {
        info!("the clock of node {id} is now off by {millis} ms");
        self.node(id).wall_skew_millis = millis;
        self.checks.clock_set(id, millis);
    }

    /// Moves a machine's wall clock by this much.
    pub fn shift_clock(&mut self, id: NodeId, millis: i64) {
        self.skew_clock(id, self.nodes[&id].wall_skew_millis + millis);
    }

    /// Lets the controller hand over, if there is one here, and exits.
    pub(super) fn finish_stopping(&mut self, id: NodeId) {
        self.tell_controller(id, hawser_controller::Event::Stop);
        let has_controller = self.process(id).controller.is_some();
        let linger = if has_controller { millis(100) } else { millis(1) };
        self.in_process(id, linger, move |sim| sim.end_process(id));
    }

    fn end_process(&mut self, id: NodeId) {
        if self.bury(id) {
            info!("node {id} ends");
            self.reset_connections_of(id);
            self.setup.nodes().filter(|peer| *peer != id).for_each(|peer| self.refuse(id, peer));
        }
    }

    fn cut_power(&mut self, id: NodeId) {
        info!("node {id} loses power");
        self.bury(id);
        let node = self.nodes.get_mut(&id).expect("a known node");
        node.powered = false;
        node.all_drives().for_each(|drive| drive.files.power_loss(self.dice.seed()));
    }

    /// False if nothing was running.
    fn bury(&mut self, id: NodeId) -> bool {
        let node = self.node(id);
        // First, so that nothing is written as the process is dropped.
        node.all_drives().for_each(|drive| drive.files.crash());
        let Some(process) = node.process.take() else { return false };
        self.checks.share_broker_died(id);
        process.epilogues.into_iter().for_each(|action| self.after(Duration::ZERO, action));
        true
    }

    /// To be asked after any use of a disk. If it is true, the process is gone.
    pub(super) fn met_its_doom(&mut self, bay: Bay) -> bool {
        let doom = self.process(bay.node()).doom.filter(|_| self.drive(bay).files.has_died());
        let Some(death) = doom else { return false };
        self.coverage().count("node: died in the middle of disk work");
        self.kill(bay.node(), death);
        true
    }
}
