//! A random run with no budget: any disks are lost, restored or opened late, during moves too.
//!
//! # Invariant
//!
//! Survival is judged by the bytes on the disks. Every acknowledged record that some replica still
//! has is served in the end, and no offset is given out twice. No loss needs to be accepted if a replica
//! that was in sync for the last write is unharmed.
//!
//! Two things are not asked, since no broker could know of them. Not all holders go back unnoticed
//! at once. And beside a holder that does, a replica that had been released counts for nothing.

use std::time::Duration;

use hawser_model::metadata::{Replica, ReplicaState};
use hawser_model::{NodeId, Offset, PartitionId, ReplicaId};
use hawser_protocol::peer::Message;
use hawser_protocol::peer::admin::{Operation, Reply, Request, Resume};
use tracing::info;

use crate::agenda::{millis, seconds};
use crate::dice::Dice;
use crate::setup::Setup;
use crate::story::{A, B, C, Parcel};
use crate::world::{Backup, Bay, Death, Sim};

/// Longer than any wait that the controller has ever taken for proof.
const LONGEST_ABSENCE: Duration = seconds(45);

struct Ruin {
    sim: Sim,
    id: PartitionId,
    /// The acknowledged records that have survived so far, with their offsets.
    records: Vec<(u64, String)>,
    last_offset: Option<u64>,
    /// The replicas that were in sync for the last write.
    complete: Vec<ReplicaId>,
}

/// A disk's contents at some moment, and how far the partition's replicas on it went.
#[derive(Clone)]
struct Image {
    bay: Bay,
    backup: Backup,
    ends: Vec<(ReplicaId, Offset)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Intact,
    OpenedLate,
    Restored,
    Wiped,
}

/// Panics if a promise is broken.
pub fn run(mut dice: Dice) -> Sim {
    let setup = Setup {
        brokers: dice.number(3..=5),
        disks_per_broker: dice.number(1..=2),
        ..Setup::default()
    };
    let mut sim = Sim::new(setup, dice);
    sim.run_until_settled();
    let id = sim.create_partition([A, B, C]);
    let mut ruin = Ruin { sim, id, records: Vec::new(), last_offset: None, complete: Vec::new() };
    for _ in 0..3 {
        ruin.write();
        let mut images = ruin.take_images();
        (0..ruin.sim.dice.number(0..=4)).for_each(|_| ruin.stir());
        if ruin.sim.dice.chance(0.7) {
            images = ruin.take_images_unnoticed();
        }
        ruin.strike_and_judge(&images);
    }
    ruin.sim
}

impl Ruin {
    fn write(&mut self) {
        if !self.sim.partition(self.id).meets_min_isr() {
            return;
        }
        let value = format!("{:?}", self.sim.now());
        let offset = self.sim.write(&Parcel::plain(self.id, &value));
        assert!(Some(offset) > self.last_offset.replace(offset), "offset {offset} was used again");
        self.records.push((offset, value));
        self.complete = self.sim.partition(self.id).in_sync().map(|replica| replica.id).collect();
    }

    /// A write, a death, or an operator's command. Whatever can then catch up has time to.
    fn stir(&mut self) {
        let (sim, partition) = (&mut self.sim, self.id);
        let mut brokers = sim.dice.shuffled(sim.setup.brokers());
        let (broker, are_all_up) = (brokers[0], brokers.iter().all(|&it| sim.is_running(it)));
        brokers.truncate(sim.dice.one_of([2, 3, 3, 3]));
        let may_change_replication_factor = true;
        match sim.dice.number(0..=7) {
            0..=2 if are_all_up => {
                // A successor that has not heard of the last commit must release the dead to make it.
                sim.run_for(millis(200));
                sim.kill(broker, Death::Crash);
            }
            0..=2 => self.write(),
            3..=5 => {
                _ = sim.operate(Operation::Reassign {
                    partition,
                    brokers,
                    may_change_replication_factor,
                })
            }
            6 => _ = sim.operate(Operation::Cancel(partition)),
            _ => _ = sim.operate(Operation::Drain { broker, disk: None }),
        }
        self.sim.run_for(seconds(1));
    }

    fn data_bays(&self) -> Vec<Bay> {
        self.sim.setup.brokers().flat_map(|broker| self.sim.bays(broker)).collect()
    }

    fn end_on_disk(&self, replica: &Replica) -> Offset {
        self.sim.checks.durable_end(replica.disk, replica.id).unwrap_or_default()
    }

    fn take_images(&mut self) -> Vec<Image> {
        let replicas = self.sim.partition(self.id).replicas.iter();
        let ends = Vec::from_iter(replicas.map(|it| (it.id, self.end_on_disk(it))));
        let bays = self.data_bays().into_iter();
        bays.map(|bay| Image { bay, backup: self.sim.back_up(bay), ends: ends.clone() }).collect()
    }

    /// The controllers hear nothing of the writes that follow these images.
    fn take_images_unnoticed(&mut self) -> Vec<Image> {
        let writes = self.sim.dice.number(0..=3);
        if writes > 0 {
            // A holder that is down must be released while the controllers can still be asked.
            self.write();
            self.sim.run_for(millis(200));
        }
        self.sim.lose(|packet| packet.message.as_ref().is_some_and(Message::is_for_controller));
        let images = self.take_images();
        (0..writes).for_each(|_| self.write());
        images
    }

    fn strike_and_judge(&mut self, images: &[Image]) {
        let partition = self.sim.partition(self.id).clone();
        let draw = |_| {
            use Fate::*;
            self.sim
                .dice
                .one_of([Intact, Intact, OpenedLate, OpenedLate, Restored, Restored, Wiped, Wiped])
        };
        let mut fates: Vec<Fate> = images.iter().map(draw).collect();
        let slot = |replica: &Replica| {
            let bay = self.sim.bay_of(replica.node, replica.disk);
            images.iter().position(|image| Some(image.bay) == bay)
        };
        let on_disks =
            Vec::from_iter(partition.replicas.iter().filter_map(|it| Some((it, slot(it)?))));
        let holders = || on_disks.iter().filter(|(it, _)| it.state != ReplicaState::Behind);
        if holders().all(|&(_, slot)| fates[slot] == Fate::Restored) {
            holders().take(1).for_each(|&(_, slot)| fates[slot] = Fate::Intact);
        }
        let has_old_holder = holders().any(|&(_, slot)| fates[slot] == Fate::Restored);
        let end_left = |&(replica, slot): &(&Replica, usize)| match fates[slot] {
            _ if has_old_holder && !replica.state.is_holder() => None,
            Fate::Intact | Fate::OpenedLate => Some(self.end_on_disk(replica)),
            Fate::Restored => images[slot].ends.iter().find(|it| it.0 == replica.id).map(|it| it.1),
            Fate::Wiped => None,
        };
        let held = on_disks.iter().filter_map(end_left).max().unwrap_or_default();
        let needs_no_operator = on_disks.iter().any(|&(replica, slot)| {
            self.complete.contains(&replica.id)
                && matches!(fates[slot], Fate::Intact | Fate::OpenedLate)
        });
        info!("ruin: some disk keeps all before offset {held}");

        let back_by = self.strike(images, &fates);
        self.run_noting_losses(back_by + seconds(8));
        self.go_on_without_half_of_the_disks();
        // The controllers may have admitted a holder just before the blackout, and told nobody yet.
        let is_emptied = |it: &Replica| self.sim.bay_of(it.node, it.disk).is_none();
        if self.sim.partition(self.id).holders().any(is_emptied) {
            self.resume_without_empty_disks(has_old_holder);
        }
        let is_helped = self.do_as_an_operator_would();
        assert!(!(is_helped && needs_no_operator), "an operator had to accept a loss");
        self.sim.run_until_settled();

        let served = self.sim.consume(self.id);
        let due = self.records.iter().filter(|(offset, _)| *offset < held.get()).count();
        assert!(
            served.len() >= due,
            "{due} records were on some disk, but only {served:?} are served"
        );
        self.sim
            .coverage()
            .count_if(served.len() < self.records.len(), "ruin: no disk kept a record");
        self.records.truncate(served.len());
        assert!(
            self.records.iter().map(|it| &it.1).eq(&served),
            "other records are served: {served:?}"
        );
    }

    /// Every node loses power. Returns how long it takes until all brokers and disks are back.
    fn strike(&mut self, images: &[Image], fates: &[Fate]) -> Duration {
        let sim = &mut self.sim;
        sim.kill(A, Death::Blackout);
        sim.clear_all();
        let (mut back_by, longest) =
            (Duration::ZERO, sim.dice.one_of([seconds(3), seconds(8), LONGEST_ABSENCE]));
        let mut later = |sim: &mut Sim| {
            let delay = sim.dice.time(longest / 4..longest);
            back_by = back_by.max(delay);
            delay
        };
        for (&Image { bay, ref backup, .. }, fate) in images.iter().zip(fates) {
            match fate {
                Fate::Intact => {}
                Fate::Restored => sim.restore_image(bay, backup),
                Fate::Wiped => sim.wipe(bay),
                Fate::OpenedLate => {
                    sim.break_disk(bay, hawser_storage::fs::Fault::Eio);
                    let delay = later(sim);
                    sim.after(delay, move |sim| {
                        sim.heal_disk(bay);
                        sim.reopen(bay);
                    });
                }
            }
        }
        let brokers: Vec<NodeId> = sim.setup.brokers().collect();
        for node in sim.nodes() {
            let is_late = brokers.contains(&node) && sim.dice.chance(0.4);
            let delay = if is_late { later(sim) } else { Duration::ZERO };
            sim.after(delay, move |sim| sim.start(node));
        }
        back_by
    }

    /// The checks learn of a loss from the skip, before its leader can have written anything.
    fn run_noting_losses(&mut self, duration: Duration) {
        let (id, until) = (self.id, self.sim.now() + duration);
        let last_skip = move |sim: &Sim| sim.partition(id).skips.last().copied();
        self.sim
            .checks
            .expect_loss_from(id, self.sim.checks.history(id).expect("it was written").end());
        while self.sim.now() < until {
            let known = last_skip(&self.sim);
            self.sim.run_at_most(until - self.sim.now(), |sim| last_skip(sim) != known);
            if let Some(skip) = last_skip(&self.sim).filter(|&it| Some(it) != known) {
                self.sim.coverage().count("ruin: offsets skipped");
                self.sim.checks.expect_loss_from(id, skip.from.end);
            }
        }
    }

    /// The restarted controllers wait if half of the brokers show empty disks, which may only be unmounted.
    fn go_on_without_half_of_the_disks(&mut self) {
        let Some(wait) = self.sim.metadata_wait() else { return };
        let needed = wait.recovery.filter(|_| wait.is_precaution).expect("no decision was lost");
        assert!(needed.without.iter().any(|it| wait.emptied.contains(it)), "{}", wait.text);
        assert!(needed.without.iter().all(|&it| self.sim.has_lost_its_copies(it)), "{}", wait.text);
        assert!(self.sim.have_half_lost_their_copies(), "{}", wait.text);
        self.sim.coverage().count("ruin: half of the brokers emptied");
        self.sim.ask(A, Request::Recover(needed.into()));
        self.run_noting_losses(seconds(8));
    }

    /// Gives the word that the status asks for, if it does, and gives it truly.
    fn resume_without_empty_disks(&mut self, restored: bool) {
        let causes = self.sim.status().into_iter().flat_map(|it| it.offline_causes);
        if let Some(resume) = causes.into_iter().find_map(|it| it.resume) {
            assert!(resume.without.is_empty(), "every broker is back, but `{resume}` is needed");
            self.sim.coverage().count("ruin: resumed without empty disks");
            let operations = vec![Operation::Resume(Resume { restored, ..resume })];
            self.sim.ask(A, Request::Operate { operations, dry_run: false });
            self.run_noting_losses(seconds(2));
        }
    }

    /// Lifts all drains, and accepts whatever loss the status names. False if it names none.
    fn do_as_an_operator_would(&mut self) -> bool {
        for broker in self.sim.setup.brokers() {
            self.sim
                .operate(Operation::Undrain { broker, disk: None })
                .expect("the broker is known");
        }
        let asked = self.sim.ask(A, Request::Status);
        self.sim.run_until(|sim| sim.answer_to(asked).is_some());
        let Some(Some(Reply::Status(status))) = self.sim.answer_to(asked) else {
            panic!("no status")
        };
        let is_needed = status.totals.offline > 0
            || status
                .under_replicated
                .iter()
                .flat_map(|it| &it.waiting_for)
                .any(|it| it.contains("rebuilds it"));
        if is_needed {
            self.sim.coverage().count("ruin: unclean election");
            self.sim.plan_unclean_election(A, self.id);
            let operations = vec![Operation::ElectUnclean(self.id)];
            self.sim.ask(A, Request::Operate { operations, dry_run: false });
            self.run_noting_losses(seconds(2));
        }
        is_needed
    }
}
