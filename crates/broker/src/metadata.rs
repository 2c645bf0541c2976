//! Applies the controller's metadata changes, and updates the local replicas that they affect.
//!
//! # Invariant
//!
//! The broker's metadata never goes backwards, and the broker acts on none of it until it shows
//! this process as registered. So a restarted broker never resumes a leader epoch from before its
//! restart.

use std::sync::Arc;

use hawser_model::metadata::{self, Change, Cluster, Partition, Record};
use hawser_model::{NodeId, PartitionId, ReplicaId};

use crate::{Broker, Effect};

/// The parts of this broker that a metadata update affects.
#[derive(Default)]
struct Affected {
    replicas: Vec<(PartitionId, ReplicaId)>,
    brokers: Vec<NodeId>,
    controllers: bool,
    quotas: bool,
    /// Whether cached Metadata responses are out of date. Log start offsets change often, but do
    /// not appear in those responses.
    metadata_answers: bool,
}

impl Affected {
    fn add<'a>(
        &mut self,
        own: NodeId,
        partitions: impl IntoIterator<Item = (PartitionId, &'a Partition)>,
    ) {
        for (id, partition) in partitions {
            let here = partition.replicas.iter().filter(|replica| replica.node == own);
            self.replicas.extend(here.map(|replica| (id, replica.id)));
        }
    }
}

impl Broker {
    /// This process's entry in the metadata.
    pub(crate) fn registered(&self) -> Option<&metadata::Broker> {
        self.cluster.broker(self.config.id).filter(|own| own.boot == self.config.boot)
    }

    pub(crate) fn take_snapshot(&mut self, snapshot: Arc<Cluster>) {
        let is_ours = self
            .cluster
            .metadata_log_id()
            .is_none_or(|own| snapshot.metadata_log_id() == Some(own));
        if !is_ours || snapshot.position.index <= self.cluster.position.index {
            return;
        }
        let mut affected = Affected { metadata_answers: true, ..Affected::default() };
        affected.add(self.config.id, self.cluster.partitions().chain(snapshot.partitions()));
        affected.brokers.extend(snapshot.brokers().map(|broker| broker.id));
        affected.controllers = snapshot.controllers() != self.cluster.controllers();
        affected.quotas = snapshot.quotas() != self.cluster.quotas();
        self.cluster = Arc::unwrap_or_clone(snapshot);
        self.act_on(affected);
    }

    pub(crate) fn take_changes(&mut self, after: u64, changes: &[Arc<Change>]) {
        let applied = self.cluster.position.index;
        if after > applied {
            return self.controller.request_heartbeat();
        }
        let mut affected = Affected::default();
        for change in changes.iter().filter(|change| change.position.index > applied) {
            for record in &change.records {
                self.note_affected(record, &mut affected);
                self.cluster.apply(record);
            }
            self.cluster.reach(change.position);
        }
        self.act_on(affected);
    }

    fn note_affected(&self, record: &Record, affected: &mut Affected) {
        affected.metadata_answers |= !matches!(record, Record::LogStart(..));
        match record {
            Record::Genesis(_)
            | Record::FeatureLevel(_)
            | Record::Access(_)
            | Record::Throttle(_) => {}
            Record::Controllers(_) => affected.controllers = true,
            Record::Quota(_) => affected.quotas = true,
            Record::Broker(broker) => affected.brokers.push(broker.id),
            Record::RemoveBroker(id) => affected.brokers.push(*id),
            Record::Topic { id, .. } | Record::RemoveTopic(id) => {
                let topic = self.cluster.topic(*id).into_iter();
                affected.add(self.config.id, topic.flat_map(metadata::Topic::partitions));
            }
            Record::LogStart(id, _) => {
                affected.add(self.config.id, self.cluster.partition(*id).map(|it| (*id, it)));
            }
            Record::Partition(id, new) => {
                let both = self.cluster.partition(*id).into_iter().chain([new]);
                affected.add(self.config.id, both.map(|partition| (*id, partition)));
            }
        }
    }

    fn act_on(&mut self, mut affected: Affected) {
        if affected.metadata_answers {
            self.metadata_cache.clear();
        }
        if affected.controllers {
            self.controller.forget_referrals();
            self.effects.push(Effect::Controllers(self.cluster.controllers().to_vec()));
        }
        if affected.quotas {
            self.effects.push(Effect::Limit(self.cluster.quotas().clone()));
        }
        for &node in &affected.brokers {
            if let Some(broker) = self.cluster.broker(node) {
                self.effects.push(Effect::Locate { node, address: broker.peer.clone() });
            }
            self.reconsider_followers_on(node);
        }
        if !self.check_registration() || !self.phase.holds_replicas() {
            return;
        }
        self.attach_disks();
        affected.replicas.sort_unstable();
        affected.replicas.dedup();
        for (partition, replica_id) in affected.replicas {
            self.reconcile(partition, replica_id);
        }
        self.retry_parked_follows();
        self.confirmations.recheck();
        self.release_answers();
    }

    /// Reconciles every replica that the metadata places on this broker.
    pub(crate) fn reconcile_all(&mut self) {
        let mut affected = Affected::default();
        affected.add(self.config.id, self.cluster.partitions());
        for (partition, replica_id) in affected.replicas {
            self.reconcile(partition, replica_id);
        }
    }
}
