//! The threads that work on a broker's disk.
//!
//! # Invariant
//!
//! Each work queue does one piece of work at a time and reports it later, in order. Work queues
//! overtake one another freely, and a process may die between a piece of work and its report.

use std::time::Duration;

use hawser_broker::{DiskEvent, DiskSlot, Event, RecoveredDisk};
use hawser_model::{DiskId, Instant, NodeId, Nonce};
use hawser_storage::fs::Fault;
use hawser_storage::{Command, Completion, Disk, WorkQueue};
use tracing::{debug, info};

use super::device::{Bay, OpenDisk, Pace, replace_fault};
use super::watcher::Watcher;
use super::{Count, Sim};
use crate::agenda::{micros, millis};
use crate::setup::{Stalls, owner};

/// How often hung work queues look for their release.
const POLL_INTERVAL: Duration = millis(200);

impl Sim {
    /// Does `work` on a drive. If it needs a file descriptor during a shortage, its first attempt
    /// fails, and this returns how long its thread would have waited.
    pub(super) fn amid_shortage<T>(
        &mut self,
        bay: Bay,
        work: impl FnOnce(&mut Self) -> T,
    ) -> (T, Duration) {
        let (now, faults) = (self.now(), self.drive(bay).faults.clone());
        let ends = self.drive(bay).shortage_ends;
        let Some(ends) = ends.filter(|&ends| now < ends && faults.fault() == Fault::Heal) else {
            return (work(self), Duration::ZERO);
        };
        replace_fault(&faults, Fault::Heal, Fault::Shortage);
        let outcome = work(self);
        if faults.fault() == Fault::Shortage {
            replace_fault(&faults, Fault::Shortage, Fault::Heal);
            return (outcome, Duration::ZERO);
        }
        self.coverage().count("disk: waited out a shortage");
        (outcome, ends - now)
    }

    /// Whether a running broker has this disk open, or is opening it.
    pub fn is_in_use(&self, bay: Bay) -> bool {
        self.broker_if_running(bay.node()).is_some_and(|role| role.claimed.contains(&bay))
    }

    /// Has a running broker open a disk that it is not using.
    pub(super) fn open_disk(&mut self, bay: Bay) {
        let node = bay.node();
        if self.broker_if_running(node).is_none() || self.is_in_use(bay) {
            return;
        }
        let disk_session = Nonce::new(self.dice.seed());
        let role = self.broker(node);
        role.claimed.push(bay);
        role.openings += 1;
        let slot = DiskSlot(role.openings);
        let opening = DiskEvent::Opening { path: bay.path(), disk_session, is_configured: true };
        self.report(node, slot, opening);
        let queueing = self.dice.time(millis(1)..millis(100));
        self.in_process(node, queueing, move |sim| {
            sim.use_drive(bay, WorkQueue::Maintenance, move |sim| {
                sim.recover(bay, slot, disk_session)
            });
        });
    }

    /// Does `work` once the drive gets round to it.
    pub(super) fn use_drive<F: FnOnce(&mut Self) + 'static>(
        &mut self,
        bay: Bay,
        work_queue: WorkQueue,
        work: F,
    ) {
        let mut delay = self.dice.time(self.setup.disk_time.clone());
        if let Pace::Slow(most) = self.drive(bay).pace {
            delay += self.dice.time(most / 4..most);
        }
        self.in_process(bay.node(), delay, move |sim| {
            if [Pace::Hung, Pace::WorkQueueHung(work_queue)].contains(&sim.drive(bay).pace) {
                sim.in_process(bay.node(), POLL_INTERVAL, move |sim| {
                    sim.use_drive(bay, work_queue, work)
                });
            } else {
                work(sim);
            }
        });
    }

    fn recover(&mut self, bay: Bay, slot: DiskSlot, disk_session: Nonce) {
        let node = bay.node();
        let (fresh_id, options) = (DiskId::new(self.dice.seed()), self.setup.storage.clone());
        let (now, watcher) = (self.clocks(node), Watcher::new(self.drive(bay).mount()));
        let (result, _) = self.amid_shortage(bay, |_| {
            Disk::open(watcher.clone(), &owner(node), fresh_id, options, now)
        });
        let written = watcher.take_written(&self.drive(bay).files);
        self.drive(bay).id.into_iter().for_each(|id| self.checks.recovery_wrote(id, &written));
        if self.met_its_doom(bay) {
            return self.coverage().count("node: died during recovery");
        }
        self.drive(bay).note_opening(result.is_ok());
        match result {
            Ok((disk, mut recovered)) => {
                if self.drive(bay).lacks_metadata {
                    recovered.metadata = None;
                }
                info!(
                    "{} opens as {} at position {}",
                    bay.path(),
                    recovered.disk,
                    recovered.position
                );
                let id = recovered.disk;
                self.drive(bay).id = Some(id);
                self.checks.disk_opened(node, disk_session, &recovered);
                let (busy, alarms) = Default::default();
                self.broker(node)
                    .disks
                    .insert(slot, OpenDisk { id, disk, bay, busy, alarms, watcher });
                let found =
                    RecoveredDisk::new(recovered, &self.setup.broker).expect("it is of this build");
                self.report(node, slot, DiskEvent::Opened(Box::new(found)));
                self.rouse_all(node, slot);
            }
            Err(error) => {
                info!("{} does not open: {error}", bay.path());
                self.coverage().count("disk: would not open");
                self.broker(node).claimed.retain(|claimed| *claimed != bay);
                self.report(node, slot, DiskEvent::Unreadable { reason: error.to_string() });
            }
        }
    }

    pub(super) fn submit(&mut self, node: NodeId, slot: DiskSlot, command: Command) {
        let Some(id) = self.broker(node).disks.get(&slot).map(|open| open.id) else { return };
        debug!("to disk {id}: {command:?}");
        self.checks.disk_given(id, &command);
        let work_queue = match command {
            Command::Write { .. } => WorkQueue::Journal,
            Command::Metadata(_) => WorkQueue::Metadata,
            Command::Read { .. }
            | Command::Fetch { .. }
            | Command::ReadPage { .. }
            | Command::FindTime { .. } => WorkQueue::Reads,
            _ => WorkQueue::Maintenance,
        };
        let (meter, disk) = (self.meter.clone(), &self.broker(node).disks[&slot].disk);
        meter.allocations(Count::DiskAllocations, || disk.submit(command));
        self.rouse(node, slot, work_queue);
        self.rouse(node, slot, WorkQueue::Maintenance);
    }

    fn rouse_all(&mut self, node: NodeId, slot: DiskSlot) {
        WorkQueue::ALL.into_iter().for_each(|work_queue| self.rouse(node, slot, work_queue));
    }

    /// Lets a work queue sleep until it is roused, or its next turn comes, as [`Disk::wait`] does.
    fn rest(&mut self, node: NodeId, slot: DiskSlot, work_queue: WorkQueue) {
        let now = self.clocks(node).instant;
        let open = self.broker(node).disks.get_mut(&slot).expect("it has just been used");
        open.busy.retain(|busy| *busy != work_queue);
        let alarm = &mut open.alarms[work_queue as usize];
        let is_needed = |&turn: &Instant| turn > now && (*alarm <= now || turn < *alarm);
        if let Some(turn) = open.disk.next_turn(work_queue).filter(is_needed) {
            *alarm = turn;
            self.in_process(node, turn - now, move |sim| sim.rouse(node, slot, work_queue));
            self.coverage().count_if(work_queue == WorkQueue::Journal, "journal: commits spaced");
        }
    }

    fn rouse(&mut self, node: NodeId, slot: DiskSlot, work_queue: WorkQueue) {
        let open = self.broker(node).disks.get_mut(&slot);
        let Some(open) = open.filter(|open| !open.busy.contains(&work_queue)) else { return };
        open.busy.push(work_queue);
        let bay = open.bay;
        self.use_drive(bay, work_queue, move |sim| sim.work(bay, slot, work_queue));
    }

    fn work(&mut self, bay: Bay, slot: DiskSlot, work_queue: WorkQueue) {
        let (node, now) = (bay.node(), self.clocks(bay.node()));
        let Some(open) = self.broker(node).disks.get(&slot) else { return };
        let (id, watcher, stall) = (open.id, open.watcher.clone(), self.draw_stall());
        let (true_time, transferred) = (self.now(), self.drive(bay).files.transferred_bytes());
        watcher.begin_piece(stall + self.drive(bay).busy_until.saturating_sub(true_time));
        let (mut completions, operations) = (Vec::new(), self.drive(bay).files.operations());
        let (has_worked, wait) = self.amid_shortage(bay, |sim| {
            let (meter, disk) = (sim.meter.clone(), &sim.broker(node).disks[&slot].disk);
            meter.allocations(Count::DiskAllocations, || {
                disk.work(work_queue, now, &mut completions)
            })
        });
        let operations = self.drive(bay).files.operations() - operations;
        self.count_steps(operations);
        let transferred = self.drive(bay).files.transferred_bytes() - transferred;
        let transfer_time = self.drive(bay).transfer(transferred, true_time);
        watcher.end_piece(work_queue, self.coverage());
        let written = watcher.take_written(&self.drive(bay).files);
        if work_queue == WorkQueue::Journal {
            self.checks.journal_written(id, &written);
            self.meter.add(Count::GroupCommits, (!written.is_empty()).into());
        }
        if !has_worked && completions.is_empty() {
            return self.rest(node, slot, work_queue);
        }
        if self.met_its_doom(bay) {
            return;
        }
        for completion in &completions {
            debug!("from disk {id}: {completion:?}");
            self.checks.disk_completed(id, completion);
        }
        if !wait.is_zero() {
            self.report(node, slot, DiskEvent::Shortage);
        }
        let mut delay = wait + stall + transfer_time + self.dice.time(micros(8)..millis(1));
        if work_queue == WorkQueue::Reads {
            delay += std::mem::take(&mut self.drive(bay).next_read_delay);
        }
        self.in_process(node, delay, move |sim| {
            sim.finish_work(bay, slot, work_queue, completions)
        });
    }

    fn draw_stall(&mut self) -> Duration {
        match self.setup.stalls {
            Some(Stalls { chance, longest }) if self.dice.chance(chance) => {
                self.dice.time(longest / 4..longest)
            }
            _ => Duration::ZERO,
        }
    }

    fn finish_work(
        &mut self,
        bay: Bay,
        slot: DiskSlot,
        work_queue: WorkQueue,
        completions: Vec<Completion>,
    ) {
        let node = bay.node();
        let role = self.broker(node);
        let Some(open) = role.disks.get_mut(&slot) else { return };
        open.busy.retain(|busy| *busy != work_queue);
        if completions.iter().any(|completion| matches!(completion, Completion::Failed { .. })) {
            role.disks.remove(&slot);
            role.claimed.retain(|claimed| *claimed != bay);
        }
        for completion in completions {
            self.report(node, slot, DiskEvent::Completed(completion));
        }
        self.rouse_all(node, slot);
    }

    fn report(&mut self, node: NodeId, slot: DiskSlot, event: DiskEvent) {
        self.tell_broker(node, Event::Disk { slot, event });
    }
}
