//! Breaks things at random while a run is stormy, and mends them afterwards.
//!
//! # Invariant
//!
//! Every fault is undone after a while, and all at once when the storm ends. What cannot be undone
//! stays within the [`budget`]. A clock may stay wrong for good. A [`LastingFault`] is no part of a
//! storm, and outlasts it.

pub mod budget;
mod clock;
mod disk;
mod lasting;
mod loss;
mod network;
mod process;

use std::time::Duration;

use hawser_model::NodeId;
use tracing::info;

use self::budget::Budget;
pub use self::lasting::LastingFault;
use self::loss::Losses;
use crate::agenda::{micros, millis, seconds};
use crate::world::{Sim, Weather};

/// The moments at which a fault is most likely to find a bug, by their names in the coverage.
pub const DELICATE_MOMENTS: [&str; 15] = [
    "election: of an in-sync replica",
    "election: of an eligible replica",
    "election: by comparison",
    "ISR: holder released",
    "ISR: join proposed",
    "ISR: replica joined",
    "journal: file recycled",
    "log: truncated",
    "log: jumped",
    "log: trimmed",
    "log: backfilled a chunk",
    "metadata: new term",
    "move: begun",
    "move: ended",
    "voters: change begun",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Crash,
    PowerLoss,
    Blackout,
    Pause,
    Stop,
    RollingRestart,
    ClockJump,
    CommonClockJump,
    Isolation,
    Split,
    LinkCut,
    LinkSlow,
    Stutter,
    DiskFailure,
    DiskHang,
    DiskSlow,
    DiskFull,
    DiskSwap,
    Shortage,
    DiskDeath,
    DiskReplacement,
    BrokerRemoval,
    Corrupt,
    Wipe,
    RestoreImage,
    RestoreImageAmidFailures,
    ControllersSetBack,
    LateMounts,
    StrayRecovery,
}

impl Fault {
    /// Those that leave every disk working.
    pub const OF_MACHINES: [Self; 13] = [
        Self::Crash,
        Self::PowerLoss,
        Self::Blackout,
        Self::Pause,
        Self::Stop,
        Self::RollingRestart,
        Self::ClockJump,
        Self::CommonClockJump,
        Self::Isolation,
        Self::Split,
        Self::LinkCut,
        Self::LinkSlow,
        Self::Stutter,
    ];
    /// Those that leave every disk's contents alone.
    pub const OF_DISKS: [Self; 6] = [
        Self::DiskFailure,
        Self::DiskHang,
        Self::DiskSlow,
        Self::DiskFull,
        Self::DiskSwap,
        Self::Shortage,
    ];
    /// Those that end by themselves, destroy nothing, and restart only the node that they strike.
    pub const PASSING: [Self; 12] = [
        Self::Crash,
        Self::PowerLoss,
        Self::Pause,
        Self::Stop,
        Self::Isolation,
        Self::Split,
        Self::LinkCut,
        Self::LinkSlow,
        Self::Stutter,
        Self::DiskHang,
        Self::DiskSlow,
        Self::Shortage,
    ];
    pub const DESTRUCTIVE: [Self; 8] = [
        Self::DiskDeath,
        Self::DiskReplacement,
        Self::BrokerRemoval,
        Self::Corrupt,
        Self::Wipe,
        Self::RestoreImage,
        Self::RestoreImageAmidFailures,
        Self::ControllersSetBack,
    ];
}

/// What is to go wrong in one run.
#[derive(Clone, Debug)]
pub struct Forecast {
    pub faults: Vec<Fault>,
    pub weather: Weather,
    /// The mean time between faults.
    pub pause: Duration,
    /// The most that one lasts.
    pub longest: Duration,
    /// See [`Budget::new`].
    pub wipes_overlap: bool,
    /// Any number of controllers may lose their disks, at any moment.
    pub is_reckless: bool,
}

pub struct Storm {
    forecast: Forecast,
    losses: Losses,
}

impl Storm {
    /// Strikes again and again for `duration`, and then mends everything.
    pub fn rage(sim: &mut Sim, forecast: Forecast, duration: Duration) -> Self {
        let mut storm = Self::rage_around(&[], sim, forecast, duration);
        sim.clear_all();
        storm.mend(sim);
        storm
    }

    /// Aims no fault at the `spared` nodes, and leaves the last faults to end in their own time.
    pub fn rage_around(
        spared: &[NodeId],
        sim: &mut Sim,
        forecast: Forecast,
        duration: Duration,
    ) -> Self {
        sim.weather = forecast.weather;
        let budget = Budget::new(forecast.wipes_overlap);
        let mut storm = Self { losses: Losses::new(budget, forecast.is_reckless), forecast };
        storm.losses.back_up_controllers(sim);
        let end = sim.now() + duration;
        while sim.now() < end {
            storm.wait(sim);
            if let Some(fault) = sim.dice.pick(&storm.forecast.faults).copied() {
                storm.strike(sim, fault, spared);
            }
        }
        info!("the storm is over");
        sim.weather = Weather::CALM;
        storm
    }

    pub fn mend(&mut self, sim: &mut Sim) {
        self.losses.mend_all(sim);
    }

    pub fn are_controllers_back(&self, sim: &Sim) -> Result<(), String> {
        let are_back = self.losses.are_controllers_back(sim);
        are_back.then_some(()).ok_or_else(|| "no controller is active".to_owned())
    }

    /// Faults come singly, in clusters, or just as something delicate happens.
    fn wait(&self, sim: &mut Sim) {
        let pause = sim.dice.time(self.forecast.pause / 4..self.forecast.pause * 4);
        match sim.dice.number(0..=3) {
            0 => sim.run_for(pause),
            1 => {
                let moment = sim.dice.time(micros(100)..millis(300));
                sim.run_for(moment);
            }
            _ => {
                let moment = sim.dice.one_of(DELICATE_MOMENTS);
                let seen = sim.checks.coverage.times(moment);
                sim.run_at_most(pause, |sim| sim.checks.coverage.times(moment) > seen);
                let moment = sim.dice.time(micros(10)..millis(10));
                sim.run_for(moment);
            }
        }
    }

    fn strike(&mut self, sim: &mut Sim, fault: Fault, spared: &[NodeId]) {
        let lasts = sim.dice.time(millis(30)..self.forecast.longest.max(seconds(1)));
        let node = victim(sim);
        if spared.contains(&node) {
            return;
        }
        let bay = sim.dice.pick(sim.bays(node)).expect("every node has a disk");
        match fault {
            Fault::Crash | Fault::PowerLoss | Fault::Blackout => {
                process::kill(sim, bay, fault, lasts)
            }
            Fault::Pause => process::pause(sim, node, lasts),
            Fault::Stop => process::restart(sim, vec![node], lasts),
            Fault::RollingRestart => process::restart(sim, sim.setup.nodes().collect(), millis(50)),
            Fault::ClockJump => clock::jump(sim, node, lasts),
            Fault::CommonClockJump => clock::jump_together(sim, lasts),
            Fault::Isolation => network::isolate(sim, node, lasts),
            Fault::Split => network::split(sim, lasts),
            Fault::LinkCut => network::cut_link(sim, node, lasts),
            Fault::LinkSlow => network::slow_down(sim, node, lasts * 2),
            Fault::Stutter => process::stutter(sim, node, lasts * 2),
            Fault::DiskFailure => self.losses.fail(sim, bay, lasts),
            Fault::DiskHang => disk::hang(sim, bay, lasts),
            Fault::DiskSlow => disk::slow(sim, bay, lasts),
            Fault::DiskFull => disk::fill(sim, bay, lasts),
            Fault::Shortage => sim.run_short_of_files(node, lasts),
            Fault::Corrupt => self.losses.corrupt(sim, bay, lasts),
            Fault::Wipe => self.losses.wipe(sim, bay, lasts),
            Fault::RestoreImage => self.losses.restore_image(sim, bay, lasts),
            Fault::RestoreImageAmidFailures => {
                self.losses.restore_image_amid_failures(sim, bay, lasts)
            }
            Fault::ControllersSetBack => self.losses.set_controllers_back(sim, lasts),
            Fault::LateMounts => self.losses.mount_half_late(sim, lasts),
            Fault::StrayRecovery => sim.choose_a_history_that_nobody_has(),
            Fault::DiskSwap => self.losses.swap(sim, node, lasts),
            Fault::DiskDeath => self.losses.destroy(sim, bay),
            Fault::DiskReplacement => self.losses.replace(sim, bay),
            Fault::BrokerRemoval => self.losses.remove_broker(sim, node),
        }
    }
}

/// Any node, but more often one that leads something.
fn victim(sim: &mut Sim) -> NodeId {
    let partitions = sim.cluster().partitions();
    let leaders: Vec<NodeId> =
        partitions.filter_map(|(_, it)| Some(it.leading_replica()?.node)).collect();
    let leader = sim.dice.pick(leaders).filter(|_| sim.dice.chance(0.3));
    leader.or_else(|| sim.dice.pick(sim.setup.nodes())).expect("there is a node")
}
