//! A disk is restored from an image that is only a moment old, just as the disks under its peers
//! fail and their brokers live on.

use std::time::Duration;

use hawser_model::metadata::{DiskState, Replica};
use hawser_model::{DiskId, LeaderEpoch, Offset, PartitionId};

use super::{Harm, Losses, take_down};
use crate::agenda::{millis, seconds};
use crate::checks::Checks;
use crate::world::{Bay, Sim};

/// Longer than the controller waits for a failed disk whose broker lives on.
const FAILURES_LAST: Duration = seconds(6);

/// A replica on the disk, as things stood when the backup was made.
struct Before {
    partition: PartitionId,
    epoch: LeaderEpoch,
    /// The backup has nothing beyond this.
    furthest: Offset,
    /// The replicas in sync on other brokers, and how often their disks had been opened.
    peers: Vec<(Replica, usize)>,
}

impl Losses {
    pub fn restore_image_amid_failures(&mut self, sim: &mut Sim, bay: Bay, lasts: Duration) {
        let Some(disk) = sim.drive(bay).id.filter(|_| self.dead != Some(bay)) else { return };
        let (backup, replicas) = (sim.back_up(bay), replicas_on(&sim.checks, disk));
        let openings = sim.checks.openings(disk).len();
        let lost = sim.dice.time(millis(50)..millis(800));
        sim.run_for(lost);

        let peers = replicas.iter().flat_map(|replica| &replica.peers);
        let mut bays: Vec<_> = peers.filter_map(|(it, _)| sim.bay_of(it.node, it.disk)).collect();
        bays.sort();
        bays.dedup();
        bays.iter().for_each(|&bay| self.fail(sim, bay, FAILURES_LAST + lasts));
        sim.run_at_most(millis(500), |sim| bays.iter().all(|&bay| !sim.is_in_use(bay)));
        sim.run_for(millis(50));

        let checks = &sim.checks;
        let is_shown_up = replicas.iter().any(|replica| replica.is_shown_up(checks));
        if checks.openings(disk).len() == openings
            && self.budget.spend(checks, disk, Harm::RestoreImage)
        {
            sim.coverage().count_if(is_shown_up, "fault: older disk that only a witness shows up");
            take_down(sim, bay.node(), lasts / 8);
            sim.restore_image(bay, &backup);
        }
    }
}

impl Before {
    fn is_shown_up(&self, checks: &Checks) -> bool {
        let is_lacking = |committed: Offset| {
            let history = checks.history(self.partition).into_iter();
            let beyond = history.flat_map(|history| history.from(self.furthest));
            beyond.take_while(|it| it.end() <= committed).any(|it| it.epoch >= self.epoch)
        };
        self.peers.iter().any(|(peer, openings)| {
            checks.openings(peer.disk).len() == *openings
                && has_failed_under_its_broker(checks, peer)
                && checks.given_log(peer.disk, peer.id).is_some_and(|it| is_lacking(it.committed))
        })
    }
}

fn replicas_on(checks: &Checks, disk: DiskId) -> Vec<Before> {
    let partitions = checks.cluster().partitions();
    let replicas = partitions.filter_map(|(id, partition)| {
        let replica = *partition.replicas.iter().find(|replica| replica.disk == disk)?;
        let logs = [checks.given_log(disk, replica.id), checks.durable_log(disk, replica.id)];
        let peers = partition.in_sync().filter(|peer| peer.node != replica.node);
        Some(Before {
            partition: id,
            epoch: partition.epoch,
            furthest: logs.into_iter().flatten().map(|log| log.end()).max().unwrap_or_default(),
            peers: peers.map(|&peer| (peer, checks.openings(peer.disk).len())).collect(),
        })
    });
    replicas.collect()
}

/// The controller has heard of the failure from the very process that was using the disk.
fn has_failed_under_its_broker(checks: &Checks, replica: &Replica) -> bool {
    checks.cluster().broker(replica.node).is_some_and(|broker| {
        let disk = broker.disks.get(&replica.disk);
        disk.is_some_and(|it| {
            it.state == DiskState::Failed && it.broker_epoch == broker.broker_epoch
        })
    })
}
