//! Faults that may cost a disk its contents, and are therefore paid for from the budget.

mod controllers;
mod reckless;
mod witnessed;

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::metadata::{DiskState, Replica};
use hawser_model::{DiskId, NodeId};
use hawser_protocol::peer::admin::{Operation, Place, Request, Resume};
use hawser_storage::fs::Fault;
use tracing::info;

use self::controllers::ControllerBackups;
use self::reckless::LostControllers;
use super::budget::{Budget, Harm};
use crate::agenda::{millis, seconds};
use crate::world::{Backup, Bay, Death, Pace, Sim};

pub struct Losses {
    budget: Budget,
    backups: BTreeMap<Bay, Backup>,
    controller_backups: Option<ControllerBackups>,
    is_reckless: bool,
    controllers: LostControllers,
    corrupt: Vec<Bay>,
    /// The one disk that is never mended.
    dead: Option<Bay>,
}

impl Losses {
    pub fn new(budget: Budget, is_reckless: bool) -> Self {
        Self {
            budget,
            backups: BTreeMap::new(),
            controller_backups: None,
            is_reckless,
            controllers: LostControllers::default(),
            corrupt: Vec::new(),
            dead: None,
        }
    }

    fn can_afford(&mut self, sim: &mut Sim, bay: Bay, harm: Harm) -> bool {
        let disk = sim.drive(bay).id;
        self.can_afford_on(sim, bay, disk, harm)
    }

    fn can_afford_on(&mut self, sim: &mut Sim, bay: Bay, disk: Option<DiskId>, harm: Harm) -> bool {
        self.write_off_abandoned_disks(sim);
        let affordable = match bay {
            _ if self.dead == Some(bay) => false,
            Bay::Store(_) if harm == Harm::Failure => true,
            Bay::Store(node) if self.is_reckless => {
                self.note_loss_of_store(sim, node);
                true
            }
            Bay::Store(_) if matches!(self.dead, Some(Bay::Store(_))) => false,
            Bay::Store(node) => self.budget.spend_controller(sim, node),
            Bay::Data(..) => disk.is_some_and(|disk| self.budget.spend(&sim.checks, disk, harm)),
        };
        sim.coverage().count_if(!affordable, "fault: withheld, as beyond the budget");
        affordable
    }

    /// It comes back with what was durable, in the same process or a new one.
    pub fn fail(&mut self, sim: &mut Sim, bay: Bay, lasts: Duration) {
        if !self.can_afford(sim, bay, Harm::Failure) {
            return;
        }
        sim.coverage().count("fault: disk failure");
        let fault = sim.dice.one_of([Fault::Eio, Fault::FailFsync, Fault::TornWrite]);
        sim.break_disk(bay, fault);
        sim.after(lasts, move |sim| {
            sim.heal_disk(bay);
            if sim.dice.chance(0.5) {
                take_down(sim, bay.node(), Duration::ZERO);
            } else {
                sim.reopen(bay);
            }
        });
    }

    /// For good. Its replicas must find room on the broker's other disks, or elsewhere.
    pub fn destroy(&mut self, sim: &mut Sim, bay: Bay) {
        let can_be_spared = match bay {
            Bay::Store(node) => self.is_reckless || !sim.is_awaited_by_a_new_controller(node),
            Bay::Data(..) => sim.setup.disks_per_broker > 1,
        };
        if self.dead.is_none() && can_be_spared && self.retire(sim, bay) {
            count(sim, bay, "fault: disk dead for good", "fault: controller gone for good");
            sim.destroy_disk(bay);
            self.dead = Some(bay);
        }
    }

    /// Fails a disk, and says whether its contents may go too. That is known only once its broker
    /// has let go of it: until then a leader on it can still release the other holders.
    fn retire(&mut self, sim: &mut Sim, bay: Bay) -> bool {
        if !self.can_afford(sim, bay, Harm::Failure) {
            return false;
        }
        sim.break_disk(bay, Fault::Eio);
        let is_let_go = sim.run_at_most(seconds(1), |sim| !sim.is_in_use(bay));
        sim.run_for(millis(1));
        let may_go = is_let_go && !sim.is_in_use(bay) && self.can_afford(sim, bay, Harm::Wipe);
        sim.heal_disk(bay);
        if !may_go {
            sim.reopen(bay);
        }
        may_go
    }

    pub fn corrupt(&mut self, sim: &mut Sim, bay: Bay, lasts: Duration) {
        if !self.can_afford(sim, bay, Harm::Corrupt) {
            return;
        }
        count(sim, bay, "fault: corruption", "fault: corruption on a controller");
        self.corrupt.push(bay);
        // The scrub finds some of the corruption, and recovery the rest. A controller's would lie
        // in wait, and cost it all that it wrote meanwhile.
        if matches!(bay, Bay::Store(_)) || sim.dice.chance(0.4) {
            take_down(sim, bay.node(), lasts);
        }
        if matches!(bay, Bay::Data(..)) && sim.dice.chance(0.3) {
            let kind = sim.dice.one_of([".journal", ".index"]);
            sim.lose_file(bay, kind);
            // Alone, the loss is judged more strictly than amid flipped bits.
            if sim.dice.chance(0.7) {
                return;
            }
        }
        for _ in 0..sim.dice.size(1..=4) {
            if matches!(bay, Bay::Data(..)) && sim.dice.chance(0.5) {
                sim.damage_any_file(bay);
                continue;
            }
            let kinds = ["", "", ".segment", ".index", ".state", ".journal", ".checkpoint"];
            let kind = sim.dice.one_of(kinds);
            // A controller's spare file is never read.
            let is_any_of_a_store = kind.is_empty() && matches!(bay, Bay::Store(_));
            let kind = if is_any_of_a_store { ".log" } else { kind };
            // In a frame, a broker corrects a single bit and gives up on two.
            if sim.dice.chance(0.3) {
                sim.flip_any_bit(bay, kind);
            } else {
                sim.corrupt(bay, kind);
            }
        }
    }

    /// One disk, or all of a machine's.
    pub fn wipe(&mut self, sim: &mut Sim, bay: Bay, lasts: Duration) {
        let whole_machine = sim.dice.chance(0.5);
        for bay in sim.bays(bay.node()).filter(|other| whole_machine || *other == bay) {
            if self.can_afford(sim, bay, Harm::Wipe) {
                count(sim, bay, "fault: wipe", "fault: wipe of a controller");
                take_down(sim, bay.node(), lasts);
                sim.wipe(bay);
            }
        }
    }

    /// It fails, and an empty one is put in its place while the broker runs.
    pub fn replace(&mut self, sim: &mut Sim, bay: Bay) {
        if matches!(bay, Bay::Data(..)) && self.retire(sim, bay) {
            sim.coverage().count("fault: disk replaced without a restart");
            sim.wipe(bay);
            sim.reopen(bay);
        }
    }

    /// One strike makes a backup, and a later one restores it, perhaps over the disk's successor.
    pub fn restore_image(&mut self, sim: &mut Sim, bay: Bay, lasts: Duration) {
        if sim.dice.chance(0.5) {
            return self.rewind(sim, bay, lasts);
        }
        let old = sim.dice.pick(&self.backups).map(|(bay, backup)| (*bay, backup.clone()));
        let Some((bay, backup)) = old.filter(|_| sim.dice.chance(0.6)) else {
            self.backups.insert(bay, sim.back_up(bay));
            return;
        };
        let is_another = backup.id != sim.drive(bay).id;
        if self.can_afford_on(sim, bay, backup.id, Harm::RestoreImage)
            && (!is_another || self.can_afford(sim, bay, Harm::Wipe))
        {
            count(sim, bay, "fault: older disk", "fault: older disk on a controller");
            sim.coverage().count_if(is_another, "fault: a replaced disk returns");
            take_down(sim, bay.node(), lasts);
            sim.restore_image(bay, &backup);
        }
    }

    /// Goes back so little that the controller cannot tell, and often takes every other node down
    /// with it, so that only a comparison of the replicas can.
    fn rewind(&mut self, sim: &mut Sim, bay: Bay, lasts: Duration) {
        let (backup, lost) = (sim.back_up(bay), sim.dice.time(millis(5)..seconds(2)));
        sim.run_for(lost);
        if backup.id == sim.drive(bay).id && self.can_afford(sim, bay, Harm::RestoreImage) {
            count(sim, bay, "fault: older disk", "fault: older disk on a controller");
            let is_blackout = sim.dice.chance(0.6);
            for node in sim.nodes().filter(|node| is_blackout || *node == bay.node()) {
                let down = sim.dice.time(lasts / 16..lasts);
                take_down(sim, node, down);
            }
            sim.restore_image(bay, &backup);
        }
    }

    /// Two disks are mounted in each other's place.
    pub fn swap(&mut self, sim: &mut Sim, node: NodeId, lasts: Duration) {
        let bays = [0, 1].map(|index| Bay::Data(node, index));
        let is_plain = |bay: &Bay| {
            sim.bays(node).any(|it| it == *bay)
                && !self.backups.contains_key(bay)
                && !self.corrupt.contains(bay)
        };
        if bays.iter().all(is_plain)
            && bays.iter().all(|&it| self.can_afford(sim, it, Harm::Failure))
        {
            sim.coverage().count("fault: disks swapped");
            take_down(sim, node, lasts);
            sim.swap_disks(node);
        }
    }

    /// An operator gives a broker up for lost, and then it comes back after all.
    pub fn remove_broker(&mut self, sim: &mut Sim, node: NodeId) {
        let mut disks = sim.bays(node).filter(|bay| matches!(bay, Bay::Data(..))).peekable();
        if disks.peek().is_none() || !disks.all(|bay| self.can_afford(sim, bay, Harm::Wipe)) {
            return;
        }
        let lasts = sim.dice.time(millis(500)..seconds(5));
        sim.kill(node, Death::Crash);
        sim.after(lasts, move |sim| sim.start(node));
        let ready = sim.setup.brokers().filter(|other| sim.is_ready(*other)).collect::<Vec<_>>();
        let Some(asked) = sim.dice.pick(ready) else { return };
        sim.run_for(millis(100));
        sim.coverage().count("fault: broker given up");
        let operations = vec![Operation::RemoveBroker(node)];
        sim.ask(asked, Request::Operate { operations, dry_run: false });
    }

    /// Does what an operator would: starts whatever is down, and replaces disks that will not open.
    pub fn mend_all(&mut self, sim: &mut Sim) {
        self.follow_the_controllers_runbook(sim);
        for node in sim.setup.nodes() {
            sim.resume(node);
            sim.bays(node).for_each(|bay| self.mend(sim, bay));
            sim.start(node);
        }
        resume_without_empty_disks(sim, self.dead);
        remove_disks_that_older_ones_have_replaced(sim);
        vouch_for_the_unharmed_holder(sim);
    }

    /// Undoes what can be undone, and replaces a disk that is too corrupt to open.
    fn mend(&self, sim: &mut Sim, bay: Bay) {
        sim.heal_disk(bay);
        let drive = sim.drive(bay);
        if !(self.is_reckless && self.dead == Some(bay) && drive.pace == Pace::Hung) {
            drive.pace = Pace::Normal;
        }
        drive.files.set_capacity(None);
        if self.corrupt.contains(&bay) && drive.is_unreadable {
            info!("{bay:?} is too corrupt to open");
            sim.coverage().count("disk: replaced, as too corrupt to open");
            sim.kill(bay.node(), Death::Crash);
            sim.wipe(bay);
        }
        if self.dead != Some(bay) {
            sim.reopen(bay);
        } else if matches!(bay, Bay::Data(..)) {
            remove_if_awaited(sim, bay);
        }
    }
}

/// A partition for which no running process can vouch waits for a dead disk, until an operator says
/// that it is gone.
/// A partition that has a holder which kept running must need no such help. But a disk
/// whose opening hangs is rebuilt unasked only after `repair_grace`, which may outlast the run.
fn remove_if_awaited(sim: &mut Sim, bay: Bay) {
    let broker = bay.node();
    let is_hung = sim.drive(bay).pace == Pace::Hung;
    let state = if is_hung { DiskState::Absent } else { DiskState::Failed };
    let mut disks = sim.cluster().broker(broker).into_iter().flat_map(|it| &it.disks);
    let failed = disks.find(|(_, it)| it.path == bay.path() && it.state == state);
    let Some((&disk, _)) = failed else { return };
    let is_waiting = |(_, it)| sim.checks.may_need_an_operator(it, |holder| holder.disk == disk);
    if sim.is_ready(broker) && (is_hung || sim.cluster().partitions().any(is_waiting)) {
        sim.coverage().count("disk: declared gone, to end a comparison");
        let operations = vec![Operation::RemoveDisk(Place { broker, disk })];
        sim.ask(broker, Request::Operate { operations, dry_run: false });
    }
}

/// Likewise it waits for a disk that was emptied. The budget leaves it an unharmed holder, which is awaited.
fn resume_without_empty_disks(sim: &mut Sim, dead: Option<Bay>) {
    let asked = Resume { empty_disks: true, ..Resume::default() };
    let mut causes = sim.status().into_iter().flat_map(|it| it.offline_causes);
    let bays = Vec::from_iter(sim.nodes().flat_map(|node| sim.bays(node)));
    let is_emptied = |it: &Replica| {
        let is_replaced = sim.cluster().disk_state(it) == Some(DiskState::Replaced);
        let never_opens = |bay| is_replaced && dead == Some(bay);
        bays.iter().all(|&bay| sim.disk_in(bay) != Some(it.disk) || never_opens(bay))
    };
    if causes.any(|it| it.resume.is_some_and(|it| it.empty_disks))
        && sim.cluster().partitions().any(|(_, it)| sim.checks.may_need_an_operator(it, is_emptied))
        && let Some(broker) = sim.setup.brokers().find(|&it| sim.is_ready(it))
    {
        sim.coverage().count("disk: resumed without an emptied one");
        let operations = vec![Operation::Resume(asked)];
        sim.ask(broker, Request::Operate { operations, dry_run: false });
    }
}

/// Likewise for a disk over which an image of its predecessor was restored. That one is not empty, so the
/// status takes the other for one that is not mounted.
fn remove_disks_that_older_ones_have_replaced(sim: &mut Sim) {
    let is_gone = |it: &Replica| {
        sim.is_ready(it.node)
            && sim.cluster().disk_state(it) == Some(DiskState::Absent)
            && sim.bay_of(it.node, it.disk).is_none()
    };
    let mut partitions = sim.cluster().partitions().map(|(_, it)| it);
    let waiting = partitions.find(|it| sim.checks.may_need_an_operator(it, is_gone));
    let gone = waiting.and_then(|it| it.holders().copied().find(is_gone));
    drop(partitions);
    if let Some(Replica { node: broker, disk, .. }) = gone {
        sim.coverage().count("disk: declared gone, since an older one is in its place");
        let operations = vec![Operation::RemoveDisk(Place { broker, disk })];
        sim.ask(broker, Request::Operate { operations, dry_run: false });
    }
}

/// A salvage may have lost the proof that the budget has left each partition a holder.
fn vouch_for_the_unharmed_holder(sim: &mut Sim) {
    let cluster = sim.cluster();
    let is_gone = |it: &&Replica| {
        cluster.is_up(it.node) && cluster.disk_state(it).is_none_or(|state| !state.is_in_use())
    };
    let lacks_an_isr = cluster.partitions().any(|(_, it)| {
        it.evidence.may_list_former_holders
            && it.replicas.iter().filter(is_gone).count() >= it.min_isr.into()
    });
    if lacks_an_isr && let Some(broker) = sim.setup.brokers().find(|&it| sim.is_ready(it)) {
        sim.coverage().count("operator: vouched for a holder after a salvage");
        let asked = Resume { empty_disks: true, in_sync: true, ..Resume::default() };
        sim.ask(
            broker,
            Request::Operate { operations: vec![Operation::Resume(asked)], dry_run: false },
        );
    }
}

fn count(sim: &mut Sim, bay: Bay, on_broker: &'static str, on_controller: &'static str) {
    sim.coverage().count(if matches!(bay, Bay::Store(_)) { on_controller } else { on_broker });
}

fn take_down(sim: &mut Sim, node: NodeId, lasts: Duration) {
    let death = sim.dice.one_of([Death::Crash, Death::PowerLoss]);
    sim.kill(node, death);
    sim.after(lasts, move |sim| sim.start(node));
}
