//! How much may be destroyed before the promises no longer apply.
//!
//! Crashes, power losses, pauses, hangs, full disks and network faults are free, in any number at
//! once. Faults that may cost a disk its contents are rationed, partition by partition:
//!
//! - Every partition keeps a holder that is unharmed, or whose disk has merely failed and will
//!   come back intact. During a move it keeps one among the old replicas and one among the new.
//! - A *silent* harm (a disk restored from an older image, or corruption) can pass for a sound
//!   replica, and only a comparison with that holder shows it up.
//! - Wipes that the controller has yet to notice are on too few brokers to take a whole new topic.
//!   For want of better, a new topic is also placed on failed disks. So those that are lost and
//!   still listed, and older disks that have yet to be opened, are on at most two brokers.
//! - Any number of controllers may be wiped or restored together, once the brokers' disks have all
//!   that was decided. The storm then waits for them to recover.
//! - Amid other faults, of three or more controllers any may lose its disk once the last that did
//!   has recovered, while most brokers have the latest metadata on disk to bear witness to it.
//!   One of three goes for good only once the others have joined: an empty one waits for both.
//!   One of five goes only once the cluster has been founded, which takes them all.
//!
//! The last two rules do not hold in a reckless run (`loss/reckless.rs`).
//! The runs of `ruin.rs` have no budget, and judge by what the disks still hold.
//!
//! A failure or an older disk is forgiven once the replica is in sync again. Corruption may lie
//! undiscovered for any time, so it is held against a replica for as long as its partition lists
//! it.

use hawser_model::metadata::{Broker, DiskState, Partition, Replica, ReplicaState};
use hawser_model::{DiskId, NodeId, PartitionId, ReplicaId};

use crate::checks::Checks;
use crate::world::Sim;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    Failure,
    Wipe,
    RestoreImage,
    Corrupt,
}

pub struct Budget {
    wipes_overlap: bool,
    debts: Vec<Debt>,
    /// The controller that lost its disk last.
    scapegoat: Option<NodeId>,
}

struct Debt {
    harm: Harm,
    disk: DiskId,
    /// Later replicas on the disk are unharmed, if it opens at all.
    next_replica: ReplicaId,
    /// How often the disk had been opened before.
    openings: usize,
}

impl Debt {
    /// Whether the controller knows of a disk session that began after the harm.
    fn has_reopened(&self, node: NodeId, checks: &Checks) -> bool {
        let disk = checks.cluster().broker(node).and_then(|it| it.disks.get(&self.disk));
        let later_openings = &checks.openings(self.disk)[self.openings..];
        disk.is_some_and(|disk| later_openings.contains(&disk.disk_session))
    }

    fn weighs_on(&self, replica: &Replica, checks: &Checks) -> bool {
        let is_sound_again =
            self.has_reopened(replica.node, checks) && replica.state == ReplicaState::InSync;
        replica.disk == self.disk
            && match self.harm {
                Harm::Failure | Harm::RestoreImage => !is_sound_again,
                Harm::Corrupt => replica.id < self.next_replica || !is_sound_again,
                Harm::Wipe => true,
            }
    }
}

impl Budget {
    /// `wipes_overlap` allows wipes on several of a partition's brokers, which is safe only if
    /// every topic has three replicas or more, and keeps them.
    pub fn new(wipes_overlap: bool) -> Self {
        Self { wipes_overlap, debts: Vec::new(), scapegoat: None }
    }

    /// Books the harm, if it can be afforded.
    pub fn spend(&mut self, checks: &Checks, disk: DiskId, harm: Harm) -> bool {
        self.book(checks, disk, harm);
        let mut partitions = checks.cluster().partitions();
        let affordable = partitions.all(|(id, it)| self.covers(checks, id, it))
            && self.brokers_wiped_unnoticed(checks) <= 1 + usize::from(self.wipes_overlap)
            && self.brokers_unfit_for_a_new_topic(checks) <= 2;
        if !affordable {
            self.debts.pop();
        }
        affordable
    }

    /// Books the wipe that a refused disk has coming, whether or not it can be afforded.
    pub fn write_off(&mut self, checks: &Checks, disk: DiskId) {
        if !self.debts.iter().any(|it| (it.harm, it.disk) == (Harm::Wipe, disk)) {
            self.book(checks, disk, Harm::Wipe);
        }
    }

    fn book(&mut self, checks: &Checks, disk: DiskId, harm: Harm) {
        let (next_replica, openings) =
            (checks.cluster().next_replica(), checks.openings(disk).len());
        self.debts.push(Debt { harm, disk, next_replica, openings });
    }

    pub fn spend_controller(&mut self, sim: &Sim, node: NodeId) -> bool {
        let Sim { checks, setup, .. } = sim;
        self.scapegoat.take_if(|last| sim.has_recovered(*last));
        let witnesses = setup.brokers().filter(|broker| checks.is_witness(*broker)).count();
        setup.controllers >= 3
            && 2 * witnesses > setup.brokers().count()
            && *self.scapegoat.get_or_insert(node) == node
    }

    fn brokers_wiped_unnoticed(&self, checks: &Checks) -> usize {
        let is_wiped = |disk| self.debts.iter().any(|it| (it.harm, it.disk) == (Harm::Wipe, disk));
        let hides_a_wipe = |broker: &&Broker| {
            let mut disks = broker.disks.iter();
            disks.any(|(id, disk)| disk.state == DiskState::Online && is_wiped(*id))
        };
        checks.cluster().brokers().filter(hides_a_wipe).count()
    }

    /// The brokers on which a new replica might never become a holder that can lead.
    fn brokers_unfit_for_a_new_topic(&self, checks: &Checks) -> usize {
        let is_unfit = |broker: &&Broker| {
            self.debts.iter().any(|debt| {
                broker.disks.get(&debt.disk).is_some_and(|disk| match debt.harm {
                    Harm::Wipe => disk.state != DiskState::Replaced,
                    Harm::RestoreImage => !debt.has_reopened(broker.id, checks),
                    Harm::Failure | Harm::Corrupt => false,
                })
            })
        };
        checks.cluster().brokers().filter(is_unfit).count()
    }

    fn covers(&self, checks: &Checks, id: PartitionId, partition: &Partition) -> bool {
        let harms = |replica: Replica| {
            let debts = self.debts.iter().filter(move |debt| debt.weighs_on(&replica, checks));
            debts.map(move |debt| (replica.node, debt.harm))
        };
        let all: Vec<(NodeId, Harm)> = partition.replicas.iter().copied().flat_map(harms).collect();
        let clashes = |&(node, harm): &(NodeId, Harm)| {
            let mut elsewhere = all.iter().filter(|(other, _)| *other != node);
            elsewhere
                .any(|&(_, other)| !self.wipes_overlap && (harm, other) == (Harm::Wipe, Harm::Wipe))
        };
        let is_intact =
            |replica: &&Replica| harms(**replica).all(|(_, harm)| harm == Harm::Failure);
        let survivors: Vec<ReplicaId> =
            checks.firm_holders(id).filter(is_intact).map(|it| it.id).collect();
        let has_survivor =
            |replicas: &[ReplicaId]| survivors.iter().any(|it| replicas.contains(it));
        let survives = match &partition.moving {
            Some(moving) => has_survivor(&moving.original) && has_survivor(&moving.target),
            None => !survivors.is_empty(),
        };
        !all.iter().any(clashes) && (survives || all.iter().all(|(_, it)| *it == Harm::Failure))
    }
}
