//! Delivers a transaction's marker from its coordinator to the leaders of its partitions.
//!
//! # Invariant
//!
//! A partition appends each transaction's marker once. A repeated marker is acknowledged but not
//! appended, so it cannot end the producer's next transaction. An acknowledgement means that the
//! marker is committed, and that any group offsets that it commits are visible.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_coordinator::{Entry, Groups, Machine, Transactions};
use hawser_model::metadata::Topic;
use hawser_model::{NodeId, PartitionId, ReplicaId};
use hawser_protocol::peer::transaction::{Delivery, Marker, Message};

use super::{Intent, last};
use crate::Broker;
use crate::gather::Part;
use crate::lookup::Leading;

/// How long a marker waits to commit. The coordinator resends the marker long before this.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(1);

impl Broker {
    pub(super) fn deliver(&mut self, Delivery { transactional_id, marker, partitions }: Delivery) {
        let mut by_leader = BTreeMap::<_, Vec<_>>::new();
        for partition in partitions {
            if let Some(leader) = self.leader_of(partition) {
                by_leader.entry(leader).or_default().push(partition);
            }
        }
        for (leader, partitions) in by_leader {
            let transactional_id = transactional_id.clone();
            self.send(
                leader,
                Message::WriteMarker(Delivery { transactional_id, marker, partitions }).into(),
            );
        }
    }

    pub(super) fn take_marker(&mut self, from: NodeId, delivery: Delivery) {
        let Delivery { transactional_id, marker, partitions } = delivery;
        let begin = |broker: &mut Self, partition, part: Part<_>| {
            broker.write_marker(partition, marker, move |broker, done| {
                part.fill(broker, done.then_some(partition));
            });
        };
        self.gather(partitions, begin, move |broker, marked| {
            let partitions = marked.into_iter().flatten().collect();
            let receipt = Message::MarkerWritten(Delivery { transactional_id, marker, partitions });
            broker.send(from, receipt.into());
        });
    }

    pub(super) fn take_marker_written(&mut self, receipt: &Delivery) {
        if let Ok(shard_id) =
            self.shard_for::<Transactions>(&receipt.transactional_id, Intent::Read)
        {
            self.run_and_publish(shard_id, |transactions: &mut Transactions, context| {
                transactions.delivered(context, receipt);
            });
        }
    }

    /// Appends the marker unless the log already has it. `then` learns whether it is committed.
    fn write_marker(
        &mut self,
        partition: PartitionId,
        marker: Marker,
        then: impl FnOnce(&mut Self, bool) + Send + 'static,
    ) {
        let Some(Leading { replica_id, log, .. }) = self.leading_partition(partition) else {
            return then(self, false);
        };
        if log.awaits_marker(marker.producer.id, marker.serial) {
            self.append_marker(partition, marker, then);
        } else {
            self.when_marked(replica_id, then);
        }
    }

    /// Appends the marker without checking for a duplicate. `then` learns whether it is committed.
    pub(crate) fn append_marker(
        &mut self,
        partition: PartitionId,
        marker: Marker,
        then: impl FnOnce(&mut Self, bool) + Send + 'static,
    ) {
        let replica_id = self.leading_partition(partition).map(|leading| leading.replica_id);
        let Some(replica_id) = replica_id.filter(|replica_id| self.can_commit(*replica_id)) else {
            return then(self, false);
        };
        let entry = Entry::Marker(marker);
        if self.cluster.topic(partition.topic).is_some_and(|topic| topic.name == Topic::GROUPS) {
            let Ok(shard_id) = self.loaded_shard::<Groups>(partition.index, Intent::Write) else {
                return then(self, false);
            };
            let shard = self.shard::<Groups>(shard_id).expect("it was just found");
            shard.machine.replay(&entry).expect("groups understand markers");
        }
        self.append_entry(replica_id, &entry);
        self.when_marked(replica_id, then);
    }

    fn when_marked(
        &mut self,
        replica_id: ReplicaId,
        then: impl FnOnce(&mut Self, bool) + Send + 'static,
    ) {
        let end = self.as_leading(replica_id).expect("it was just found").log.end();
        self.when_committed(replica_id, last(end), COMMIT_TIMEOUT, |broker, outcome| {
            then(broker, outcome.is_ok())
        });
    }

    fn leading_partition(&self, partition: PartitionId) -> Option<Leading<'_>> {
        self.leading(self.cluster.partition(partition)?).ok()
    }
}
