//! A log loses records that decide a transaction, and skips offsets. Whatever its producer does next,
//! nothing but the transaction's own marker or an operator ends it.

mod coordinator_losses;
mod needless_skips;
mod partition_losses;

use std::collections::BTreeMap;

use hawser_model::metadata::Topic;
use hawser_model::{Offset, Sequence};
use hawser_protocol::batch::Kind;
use hawser_protocol::batch::Outcome::{self, Abort, Commit};
use hawser_protocol::peer::transaction::Message::FindOwners;
use hawser_protocol::peer::transaction::{self, Protocol};

use crate::groups::{coordinate, setup};
use crate::retries::producers_in_memory;
use crate::stage::*;
use crate::transactions::{Truck, is_marker, result};
use crate::witnesses::back_up_unnoticed;

const PROTOCOLS: [Protocol; 2] = [Protocol::V1, Protocol::V2];
const HARMED: [NodeId; 3] = [A, B, C];
const SPARED: [NodeId; 3] = [D, E, NodeId::new(6)];

/// A transactional id, and what its producers have been told.
struct Story {
    truck: Truck,
    sequences: BTreeMap<PartitionId, Sequence>,
    /// The acknowledged records of the open transaction.
    open: Vec<(PartitionId, u64)>,
    /// For each acknowledged record, whether its commit was granted.
    truth: BTreeMap<(PartitionId, u64), Outcome>,
}

/// What the application does after the loss.
#[derive(Clone, Copy, Debug)]
enum Sequel {
    Nothing,
    /// It asks to commit, with no further write.
    Commits,
    /// It adds the partition to a transaction, and commits that with no write.
    CommitsNothing,
    GoesOn(Outcome),
    Restarts(Outcome),
}

const SEQUELS: [Sequel; 7] = [
    Sequel::Nothing,
    Sequel::Commits,
    Sequel::CommitsNothing,
    Sequel::GoesOn(Commit),
    Sequel::GoesOn(Abort),
    Sequel::Restarts(Commit),
    Sequel::Restarts(Abort),
];

fn story_on(coordinators: [NodeId; 3], leaders: [NodeId; 3], protocol: Protocol) -> (Sim, Story) {
    let mut setup = Setup { brokers: 6, ..setup() };
    setup.broker.table_producers = 2;
    let mut sim = Sim::with(setup);
    let log = coordinate(&mut sim, Topic::TRANSACTIONS);
    reassign(&mut sim, log, coordinators);
    let scans = sim.create_partition(leaders);
    sim.run_until_settled();
    sim.run_for(seconds(1));
    let story = Story::of(Truck::new(&mut sim, "truck", protocol, scans));
    (sim, story)
}

/// The partition loses what `lost` writes to it, and skips offsets. Until the obstacles are cleared,
/// no leader can ask the coordinators about its open transactions.
fn lose_tail(sim: &mut Sim, partition: PartitionId, lost: impl FnOnce(&mut Sim)) {
    lose_tail_and(sim, partition, |it| matches!(it, FindOwners(..)), lost);
}

fn lose_tail_and(
    sim: &mut Sim,
    partition: PartitionId,
    is_kept_back: fn(&transaction::Message) -> bool,
    lost: impl FnOnce(&mut Sim),
) {
    let disks = HARMED.map(|node| sim.disk_holding(partition, node));
    let backup = back_up_unnoticed(sim, partition, A);
    let end = Offset::new(sim.on_disk(partition, A));
    lost(sim);
    sim.run_for(millis(100));
    sim.kill(A, Blackout);
    sim.clear_all();
    sim.lose(
        move |packet| matches!(&packet.message, Some(Message::Transaction(it)) if is_kept_back(it)),
    );
    sim.restore_image(disks[0], &backup);
    disks[1..].iter().for_each(|&disk| sim.wipe(disk));
    sim.checks.expect_loss_from(partition, end);
    start_all(sim);
    resume_as_restored(sim);
    sim.run_until_settled();
    sim.run_for(seconds(1));
    assert_eq!(sim.partition(partition).skips.last().unwrap().from.end, end);
}

/// Moves a partition to the brokers that are harmed, and another away from them.
fn swap(sim: &mut Sim, harmed: PartitionId, spared: PartitionId) {
    reassign(sim, harmed, HARMED);
    reassign(sim, spared, SPARED);
    sim.run_until_settled();
    sim.run_for(seconds(1));
}

/// The outcome of each batch of records, by its offset: that of the next marker of its producer id.
fn outcomes(sim: &mut Sim, partition: PartitionId) -> BTreeMap<u64, Option<Outcome>> {
    let mut outcomes = Vec::new();
    for batch in sim.consume_batches(partition) {
        let producer = batch.header.contents.producer.map(|it| it.id);
        match batch.header.contents.kind {
            Kind::Plain => {}
            Kind::Transactional => outcomes.push((producer, batch.header.base.get(), None)),
            Kind::Marker { outcome, .. } => {
                let own = outcomes.iter_mut().filter(|it| it.0 == producer);
                own.for_each(|it| _ = it.2.get_or_insert(outcome));
            }
        }
    }
    outcomes.into_iter().map(|it| (it.1, it.2)).collect()
}

impl Story {
    fn of(truck: Truck) -> Self {
        let (sequences, open, truth) = Default::default();
        Self { truck, sequences, open, truth }
    }

    fn add(&mut self, sim: &mut Sim) -> Result<(), ErrorCode> {
        let (request, coordinator) = (self.truck.add_request(sim), sim.leader(self.truck.log));
        let added = sim.request(coordinator.unwrap(), &request, 3)?.results_by_topic_v3_and_below;
        result(added[0].results_by_partition[0].partition_error_code)
    }

    fn write(&mut self, sim: &mut Sim) -> Result<(), ErrorCode> {
        if self.truck.protocol == Protocol::V1 {
            self.add(sim)?;
        }
        // The first write after an abort marker, or after its producer was archived, must be sent twice.
        // One that is refused while the archive is still being read may be refused once more.
        let (partition, value) = (self.truck.scans, format!("{:?}", sim.now()));
        let (sequence, mut refusals) = (self.sequences.entry(partition).or_default(), Vec::new());
        let offset = loop {
            self.truck.sequence = *sequence;
            match self.truck.write(sim, &value) {
                Err(code) if code.is_retriable() => refusals.push(code),
                answer => break answer?,
            }
            assert!(
                matches!(refusals[..], [_] | [ErrorCode::NotEnoughReplicas, _]),
                "{refusals:?}"
            );
        };
        *sequence = self.truck.sequence;
        self.open.push((partition, offset));
        self.truth.insert((partition, offset), Abort);
        Ok(())
    }

    fn write_to(&mut self, sim: &mut Sim, other: PartitionId) -> Result<(), ErrorCode> {
        let usual = std::mem::replace(&mut self.truck.scans, other);
        let written = self.write(sim);
        self.truck.scans = usual;
        written
    }

    fn end(&mut self, sim: &mut Sim, outcome: Outcome) -> Result<(), ErrorCode> {
        self.truck.end(sim, outcome)?;
        self.truth.extend(self.open.drain(..).map(|it| (it, outcome)));
        if self.truck.protocol == Protocol::V2 {
            self.sequences.clear();
        }
        sim.run_for(millis(30));
        Ok(())
    }

    fn transact(&mut self, sim: &mut Sim, outcome: Outcome) -> Result<(), ErrorCode> {
        self.write(sim)?;
        self.end(sim, outcome)
    }

    fn restart(&mut self, sim: &mut Sim) {
        self.truck = Truck::new(sim, "truck", self.truck.protocol, self.truck.scans);
        (self.sequences, self.open) = Default::default();
    }

    /// Any step may be refused, since the producer id may be retired.
    fn attempt(&mut self, sim: &mut Sim, sequel: Sequel) {
        println!("{sequel:?} in {:?}", self.truck.protocol);
        _ = match sequel {
            Sequel::Nothing => Ok(()),
            Sequel::Commits => self.end(sim, Commit),
            Sequel::CommitsNothing => self.add(sim).and_then(|()| self.end(sim, Commit)),
            Sequel::GoesOn(outcome) => self.transact(sim, outcome),
            Sequel::Restarts(outcome) => {
                self.restart(sim);
                self.transact(sim, outcome)
            }
        };
    }

    /// Other producers write until the truck is archived.
    fn crowd_out(&self, sim: &mut Sim) {
        let Truck { scans, identity, .. } = self.truck;
        for _ in 0..4 {
            sim.run_for(millis(500));
            let value = format!("another at {:?}", sim.now());
            let other = sim.sender(scans).pack(&value);
            sim.write(&other);
        }
        assert!(!producers_in_memory(sim, scans).contains(&identity.id.to_wire()));
    }

    /// The records that no marker has ended. Every other must have ended as its producer was told.
    #[track_caller]
    fn undecided(&self, sim: &mut Sim) -> Vec<(PartitionId, u64)> {
        let (mut logs, mut undecided) = (BTreeMap::new(), Vec::new());
        for (&(partition, offset), &truth) in &self.truth {
            match logs.entry(partition).or_insert_with(|| outcomes(sim, partition)).get(&offset) {
                Some(Some(outcome)) => assert_eq!(*outcome, truth, "at {offset} of {partition}"),
                Some(None) => undecided.push((partition, offset)),
                None => assert!(sim.partition(partition).loss_end() > Some(Offset::new(offset))),
            }
        }
        undecided
    }

    /// Outlasts every timeout. An operator who knows the truth then decides what the status lists, which
    /// must end every transaction, and the transactional id must work again. Returns how many were listed.
    #[track_caller]
    fn audit(&mut self, sim: &mut Sim) -> usize {
        sim.clear_all();
        sim.run_for(seconds(45));
        let undecided = self.undecided(sim);
        let decided = sim.decide_transactions(|it| {
            let first = (it.partition, it.first_offset.get());
            assert!(undecided.contains(&first), "{it:?} has ended");
            assert!(it.decided.is_none_or(|said| said == self.truth[&first]), "{it:?} misleads");
            self.truth[&first]
        });
        self.restart(sim);
        assert!(decided.iter().all(|it| it.producer_id != self.truck.identity.id), "not retired");
        self.transact(sim, Commit).unwrap();
        assert_eq!(self.undecided(sim), []);
        decided.len()
    }
}
