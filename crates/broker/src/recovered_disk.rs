//! What recovery found on a disk, converted into the replicas that the broker will use.

use std::sync::Arc;

use hawser_model::metadata::{Cluster, SeveredLog, Witness};
use hawser_model::{BrokerEpoch, DiskId, Nonce, ReplicaId};
use hawser_protocol::peer::control::OpenedDisk;
use hawser_replication::{LocalReplica, Log};
use hawser_storage::{OpenError, Recovered, RecoveredReplica};

use crate::config::Settings;
use crate::event::DiskSlot;
use crate::metadata_copy::FoundCopy;
use crate::replicas::Hosted;

#[derive(Debug)]
pub struct RecoveredDisk {
    pub(crate) disk: DiskId,
    pub(crate) position: u64,
    pub(crate) closed_by: Option<BrokerEpoch>,
    pub(crate) witness: Option<Witness>,
    pub(crate) metadata: Option<FoundCopy>,
    pub(crate) credit_bytes: u64,
    pub(crate) lossy: bool,
    pub(crate) damaged_end: bool,
    pub(crate) corrupt: Vec<ReplicaId>,
    pub(crate) severed: Vec<SeveredLog>,
    pub(crate) without_state: Vec<ReplicaId>,
    /// In the order of their partitions. Each is given its slot and disk session when it is attached.
    #[expect(clippy::vec_box, reason = "the broker's thread keeps the boxes, and allocates none")]
    pub(crate) replicas: Vec<Box<Hosted>>,
}

impl RecoveredDisk {
    /// Rebuilds each replica's log and producer state. With millions of producers this takes
    /// seconds, so call it on the disk's own thread.
    pub fn new(recovered: Recovered, settings: &Settings) -> Result<Self, OpenError> {
        let Recovered {
            disk,
            position,
            closed_by,
            witness,
            lossy,
            damaged_end,
            rows: _,
            replicas: all_found,
            metadata,
            credit_bytes,
        } = recovered;
        let (mut corrupt, mut without_state, mut replicas) = (Vec::new(), Vec::new(), Vec::new());
        let mut severed = Vec::new();
        for found in all_found {
            let (replica_id, partition) = (found.replica_id, found.partition);
            let RecoveredReplica { bytes, lost_tail, is_only_severed, .. } = found;
            let log = Log::recover(found, settings.log_limits()).map_err(|why| {
                OpenError::Refused(format!(
                    "this build cannot read the producer state of replica {replica_id}: {why}. \
                     It is intact and has not been changed; start the release that wrote it"
                ))
            })?;
            corrupt.extend(lost_tail.then_some(replica_id));
            let tail = log.severed_tail().filter(|_| is_only_severed);
            severed.extend(tail.map(|it| SeveredLog { replica_id, reach: it.position }));
            without_state.extend(log.producer_state_is_lost().then_some(replica_id));
            let replica = LocalReplica::new(replica_id, partition, log);
            replicas.push(Box::new(Hosted::new(replica, DiskSlot(0), Nonce::default(), bytes)));
        }
        replicas.sort_by_cached_key(|it| it.replica.partition);
        let metadata = metadata.map(FoundCopy::new);
        Ok(Self {
            disk,
            position,
            closed_by,
            witness,
            metadata,
            credit_bytes,
            lossy,
            damaged_end,
            corrupt,
            severed,
            without_state,
            replicas,
        })
    }

    /// Decodes the disk's copy of the metadata.
    pub fn metadata(&self) -> Option<Arc<Cluster>> {
        self.metadata.as_ref()?.decode()
    }

    pub(crate) fn arrival(&self, path: String, disk_session: Nonce) -> OpenedDisk {
        let &Self { disk, position, closed_by, lossy, damaged_end, witness, .. } = self;
        let (corrupt, without_state) = (self.corrupt.clone(), self.without_state.clone());
        OpenedDisk {
            disk,
            path,
            disk_session,
            position,
            closed_by,
            lossy,
            corrupt,
            severed: self.severed.clone(),
            without_state,
            damaged_end,
            witness,
        }
    }

    /// Whether the disk has been written under another metadata log than that of `cluster`.
    pub(crate) fn is_foreign_to(&self, cluster: &Cluster) -> bool {
        self.witness.is_some_and(|seen| Some(seen.metadata_log_id) != cluster.metadata_log_id())
    }

    pub(crate) fn is_ahead_of(&self, cluster: &Cluster) -> bool {
        self.witness.is_some_and(|seen| seen.position > cluster.position)
    }
}
