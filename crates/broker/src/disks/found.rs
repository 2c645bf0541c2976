//! What a disk held when it was opened, ready for the broker to use.

use hawser_model::metadata::{Cluster, Witness};
use hawser_model::{CopyId, DiskId, Incarnation, Nonce};
use hawser_protocol::peer::control::Arrival;
use hawser_replication::{Log, Replica};
use hawser_storage::Recovered;

use crate::Settings;

#[derive(Debug)]
pub struct Found {
    pub(super) disk: DiskId,
    pub(super) position: u64,
    pub(super) closed_by: Option<Incarnation>,
    pub(super) witness: Option<Witness>,
    pub(super) lossy: bool,
    pub(super) damaged: Vec<CopyId>,
    pub(super) without_state: Vec<CopyId>,
    /// Each with its size.
    pub(super) replicas: Vec<(Replica, u64)>,
}

impl Found {
    /// With millions of producers this takes seconds, so the disk's own thread should do it.
    pub fn new(recovered: Recovered, settings: &Settings) -> Self {
        let Recovered { disk, position, closed_by, witness, lossy, copies } = recovered;
        let (mut damaged, mut without_state, mut replicas) = (Vec::new(), Vec::new(), Vec::new());
        for found in copies {
            let (copy, partition) = (found.copy, found.partition);
            let (bytes, lost_tail) = (found.bytes, found.lost_tail);
            let log = Log::recover(found, settings.log_limits());
            damaged.extend(lost_tail.then_some(copy));
            without_state.extend(log.ledger_is_lost().then_some(copy));
            replicas.push((Replica::new(copy, partition, log), bytes));
        }
        Self { disk, position, closed_by, witness, lossy, damaged, without_state, replicas }
    }

    pub(super) fn arrival(&self, path: String, opening: Nonce) -> Arrival {
        let &Self { disk, position, closed_by, lossy, .. } = self;
        let (damaged, without_state) = (self.damaged.clone(), self.without_state.clone());
        Arrival { disk, path, opening, position, closed_by, lossy, damaged, without_state }
    }

    /// Whether the disk has seen metadata that `cluster` knows nothing of.
    pub(super) fn is_ahead_of(&self, cluster: &Cluster) -> bool {
        self.witness.is_some_and(|seen| {
            Some(seen.lineage) != cluster.lineage() || seen.position > cluster.position
        })
    }
}
