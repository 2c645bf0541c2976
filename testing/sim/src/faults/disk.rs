//! Faults of disks, on brokers and controllers alike.

use std::time::Duration;

use hawser_storage::Lane;
use hawser_storage::fs::Fault as FileFault;
use tracing::info;

use super::Storm;
use super::budget::Harm;
use crate::agenda::{millis, seconds};
use crate::world::{Bay, Death, Pace, Sim};

pub fn hang(sim: &mut Sim, bay: Bay, lasts: Duration) {
    sim.coverage().count("fault: disk hang");
    let lane = sim.dice.one_of(Lane::ALL);
    let pace = sim.dice.one_of([Pace::Hung, Pace::LaneHung(lane)]);
    set_pace(sim, bay, pace, lasts);
}

pub fn slow(sim: &mut Sim, bay: Bay, lasts: Duration) {
    sim.coverage().count("fault: disk slow");
    let pace = Pace::Slow(sim.dice.time(millis(10)..seconds(2)));
    set_pace(sim, bay, pace, lasts * 2);
}

fn set_pace(sim: &mut Sim, bay: Bay, pace: Pace, lasts: Duration) {
    info!("{bay:?} is {pace:?} for {lasts:?}");
    sim.drive(bay).pace = pace;
    sim.after(lasts, move |sim| sim.drive(bay).pace = Pace::Normal);
}

/// Someone else takes the room, all of it or nearly all.
pub fn fill(sim: &mut Sim, bay: Bay, lasts: Duration) {
    sim.coverage().count("fault: disk full");
    let room = sim.dice.size(1..=50_000) - 1;
    info!("{bay:?} has {room} bytes of room for {lasts:?}");
    let files = sim.drive(bay).files.clone();
    files.set_capacity(Some(files.used_bytes() + room));
    sim.after(lasts, move |sim| {
        files.set_capacity(None);
        sim.reopen(bay);
    });
}

impl Storm {
    fn can_afford(&mut self, sim: &mut Sim, bay: Bay, harm: Harm) -> bool {
        let affordable = match (bay, sim.drive(bay).id) {
            (Bay::Store(_), _) if harm == Harm::Failure => true,
            (Bay::Store(node), _) => self.budget.spend_controller(node, sim.setup.controllers),
            (Bay::Data(..), Some(disk)) => {
                self.budget.spend(&sim.checks, disk, harm, self.forecast.wipes_overlap)
            }
            (Bay::Data(..), None) => false,
        };
        sim.coverage().count_if(!affordable, "fault: withheld, as beyond the budget");
        affordable
    }

    /// It comes back with what was durable, in the same process or a new one.
    pub(super) fn fail(&mut self, sim: &mut Sim, bay: Bay, lasts: Duration) {
        if !self.can_afford(sim, bay, Harm::Failure) {
            return;
        }
        let fault = sim.dice.one_of([FileFault::Eio, FileFault::FailSync, FileFault::TornWrite]);
        sim.coverage().count("fault: disk failure");
        sim.break_disk(bay, fault);
        sim.after(lasts, move |sim| {
            sim.break_disk(bay, FileFault::Heal);
            if sim.dice.chance(0.5) {
                let death = sim.dice.one_of([Death::Crash, Death::PowerLoss]);
                sim.kill(bay.node(), death);
                sim.start(bay.node());
            }
            sim.reopen(bay);
        });
    }

    pub(super) fn rot(&mut self, sim: &mut Sim, bay: Bay, lasts: Duration) {
        if !self.can_afford(sim, bay, Harm::Rot) {
            return;
        }
        self.rotten.push(bay);
        sim.coverage().count(if matches!(bay, Bay::Store(_)) {
            "fault: rot on a controller"
        } else {
            "fault: rot"
        });
        // The scrub finds some rot, and recovery the rest.
        if sim.dice.chance(0.4) {
            take_down(sim, bay, lasts);
        }
        for _ in 0..sim.dice.size(1..=4) {
            let kind = sim.dice.one_of(["", "", ".segment", ".index", ".journal", ".checkpoint"]);
            sim.rot(bay, kind);
        }
    }

    pub(super) fn wipe(&mut self, sim: &mut Sim, bay: Bay, lasts: Duration) {
        let whole_machine = sim.dice.chance(0.5);
        for bay in sim.bays(bay.node()).filter(|other| whole_machine || *other == bay) {
            if self.can_afford(sim, bay, Harm::Wipe) {
                let is_store = matches!(bay, Bay::Store(_));
                sim.coverage().count(if is_store {
                    "fault: wipe of a controller"
                } else {
                    "fault: wipe"
                });
                take_down(sim, bay, lasts);
                sim.wipe(bay);
                self.images.remove(&bay);
            }
        }
    }

    /// One strike takes an image, and a later one puts it back.
    pub(super) fn put_back(&mut self, sim: &mut Sim, bay: Bay, lasts: Duration) {
        let Some(old) = sim.dice.pick(self.images.keys()).copied().filter(|_| sim.dice.chance(0.6))
        else {
            info!("take an image of {bay:?}");
            self.images.insert(bay, sim.drive(bay).files.image());
            return;
        };
        if self.can_afford(sim, old, Harm::PutBack) {
            let is_store = matches!(old, Bay::Store(_));
            sim.coverage().count(if is_store {
                "fault: older disk on a controller"
            } else {
                "fault: older disk"
            });
            take_down(sim, old, lasts);
            sim.put_back(old, &self.images[&old]);
        }
    }

    pub(super) fn mend_disk(&mut self, sim: &mut Sim, bay: Bay) {
        let drive = sim.drive(bay);
        let was_sound = drive.faults.fault() == FileFault::Heal;
        drive.pace = Pace::Normal;
        drive.files.set_capacity(None);
        if !was_sound {
            sim.break_disk(bay, FileFault::Heal);
        }
        if self.rotten.contains(&bay) && sim.drive(bay).is_unreadable {
            sim.coverage().count("disk: replaced, as too rotten to open");
            sim.kill(bay.node(), Death::Crash);
            sim.wipe(bay);
        }
        sim.reopen(bay);
    }
}

fn take_down(sim: &mut Sim, bay: Bay, lasts: Duration) {
    let death = sim.dice.one_of([Death::Crash, Death::PowerLoss]);
    sim.kill(bay.node(), death);
    sim.after(lasts, move |sim| sim.start(bay.node()));
}
