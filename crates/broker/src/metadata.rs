//! Applies the controller's metadata changes, and works out what they affect on this broker.
//!
//! # Invariant
//!
//! The broker's metadata never goes backwards, and the broker acts on none of it until it shows
//! this process as registered. So a restarted broker never resumes a leader epoch from before its
//! restart.

use std::sync::Arc;

use hawser_model::metadata::{self, Change, Cluster, Intent, Partition, Record};
use hawser_model::{NodeId, PartitionId, ReplicaId};
use hawser_replication::prefetch;

use crate::replicas::PREFETCHED;

/// The parts of this broker that a metadata update affects.
#[derive(Default)]
pub struct Affected {
    pub replicas: Vec<(PartitionId, ReplicaId)>,
    pub brokers: Vec<NodeId>,
    pub controllers: bool,
    pub quotas: bool,
    pub configs: bool,
    pub intakes: bool,
    /// The controller acknowledges a change of users or ACLs only once brokers report that they have it.
    pub access: bool,
    /// The controller frees a deleted topic's name only once its brokers report that they know.
    pub deletion: bool,
    /// Whether cached Metadata responses are out of date. Log start offsets change often, but do
    /// not appear in those responses.
    pub metadata_answers: bool,
    /// Whether later writes rest on the update even if it affects no replica here. That is so of all
    /// but changes to other brokers, and to partitions that exist.
    pub writes: bool,
    /// A controller's time is provisional until half of the brokers have stored its term.
    pub term: bool,
    /// Whether a restore would now get more, or must hide more, in any partition of the cluster.
    pub restores: bool,
    /// The last topic that has gained a partition.
    pub grown: Option<hawser_model::TopicId>,
}

impl Affected {
    pub fn add<'a>(
        &mut self,
        own: NodeId,
        partitions: impl IntoIterator<Item = (PartitionId, &'a Partition)>,
    ) {
        for (id, partition) in partitions {
            let here = partition.replicas.iter().filter(|replica| replica.node == own);
            self.replicas.extend(here.map(|replica| (id, replica.id)));
        }
    }

    fn note(&mut self, own: NodeId, cluster: &Cluster, record: &Record) {
        if let Record::Intent(Intent::Start(..), _) = record {
            return;
        }
        self.restores |= matches!(record, Record::Tiered(..) | Record::Intent(Intent::Hide(..), _));
        self.intakes |= crate::intakes::are_changed_by(cluster, record);
        self.metadata_answers |= !matches!(record, Record::LogStart(..) | Record::Tiered(..));
        self.writes |= match record {
            Record::Broker(broker) => broker.id == own,
            Record::Partition(id, _) | Record::LogStart(id, _) | Record::Tiered(id, _) => {
                cluster.partition(*id).is_none()
            }
            _ => true,
        };
        match record {
            Record::Genesis(_)
            | Record::FeatureLevel(_)
            | Record::Secret(_)
            | Record::NewFingerprints
            | Record::NewcomersCounted
            | Record::TopicDefaults(_)
            | Record::Mirror(_)
            | Record::RemoveMirror(_)
            | Record::LeftDenials { .. }
            | Record::FolderPurged(_)
            | Record::Intent(..)
            | Record::Throttle(_) => {}
            Record::Controllers(_) => self.controllers = true,
            Record::Access(_) => self.access = true,
            Record::Configs { group, .. } => self.configs |= group.is_none(),
            Record::Quota(_) => self.quotas = true,
            Record::Broker(broker) => self.brokers.push(broker.id),
            Record::RemoveBroker(id) => self.brokers.push(*id),
            Record::Topic { id, .. }
            | Record::RemoveTopic(id)
            | Record::SetAside { id, .. }
            | Record::Origin(id, _) => {
                let topic = cluster.topic(*id).into_iter();
                self.add(own, topic.flat_map(metadata::Topic::partitions));
                self.deletion |= matches!(record, Record::RemoveTopic(_) | Record::SetAside { .. });
            }
            Record::LogStart(id, _) | Record::Tiered(id, _) => {
                self.add(own, cluster.partition(*id).map(|it| (*id, it)));
            }
            Record::Partition(id, new) => {
                let both = cluster.partition(*id).into_iter().chain([new]);
                self.add(own, both.map(|partition| (*id, partition)));
                // The other partitions' manifests tell a restore how many there are.
                if cluster.partition(*id).is_none()
                    && self.grown.replace(id.topic) != Some(id.topic)
                    && let Some(topic) = cluster.topic(id.topic).filter(|it| it.is_tiered())
                {
                    self.add(own, topic.partitions().filter(|(_, it)| it.tiered.is_some()));
                }
            }
        }
    }
}

/// Replaces the metadata, unless the snapshot is no later.
pub fn apply_snapshot(
    own: NodeId,
    cluster: &mut Cluster,
    snapshot: Arc<Cluster>,
) -> Option<Affected> {
    if snapshot.position.index <= cluster.position.index {
        return None;
    }
    let mut affected = Affected { metadata_answers: true, writes: true, ..Affected::default() };
    affected.add(own, cluster.partitions().chain(snapshot.partitions()));
    affected.brokers.extend(snapshot.brokers().map(|broker| broker.id));
    affected.controllers = snapshot.controllers() != cluster.controllers();
    affected.intakes = true;
    affected.configs = true;
    affected.restores = true;
    affected.quotas = snapshot.quotas() != cluster.quotas();
    *cluster = Arc::unwrap_or_clone(snapshot);
    Some(affected)
}

/// Applies those of the changes that are new. No change before them may be missing.
pub fn apply_changes(own: NodeId, cluster: &mut Cluster, changes: &[Arc<Change>]) -> Affected {
    let (applied, mut affected) = (cluster.position.index, Affected::default());
    for change in changes.iter().filter(|change| change.position.index > applied) {
        for records in change.records.chunks(PREFETCHED) {
            prefetch_partitions(cluster, records);
            for record in records {
                affected.note(own, cluster, record);
                cluster.apply(record);
            }
        }
        affected.term |= change.position.term > cluster.position.term;
        cluster.reach(change.position);
    }
    affected
}

/// Every broker applies every record of a failover, and has few of those partitions in its cache.
fn prefetch_partitions(cluster: &Cluster, records: &[Record]) {
    let versions = records.iter().flat_map(|record| match record {
        Record::Partition(id, new) => [cluster.partition(*id), Some(new)],
        _ => [None, None],
    });
    versions.clone().flatten().for_each(prefetch);
    versions.flatten().for_each(|it| prefetch(&it.replicas[..]));
}
