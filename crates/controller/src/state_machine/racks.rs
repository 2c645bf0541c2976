//! Which partitions have more replicas in one rack than they need to.
//!
//! # Invariant
//!
//! A partition is listed exactly if moving one replica out of its most used rack, to some broker
//! that may be given replicas, would spread it better. That broker may be down: the partition is no
//! safer for that. A partition that is moving is judged by the replicas that it had before, since
//! the new ones protect nothing yet.
//!
//! When a broker joins, leaves, is drained or changes its rack, each copyset is judged as a whole.

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::metadata::{Cluster, Partition};
use hawser_model::{NodeId, PartitionId};

use super::index::Index;

#[derive(Clone, Default)]
pub struct Racks {
    /// The brokers that may be given replicas, by rack. Brokers without a rack do not count as
    /// sharing one.
    brokers: BTreeMap<Option<String>, Vec<NodeId>>,
    pub poorly_spread: BTreeSet<PartitionId>,
}

impl Racks {
    pub fn watch(&mut self, cluster: &Cluster, id: PartitionId, partition: Option<&Partition>) {
        let is_poor =
            |it: &Partition| self.better_brokers(cluster, &settled_brokers(it)).next().is_some();
        // With one rack or none there is nothing to choose, and no need to look.
        if self.brokers.len() > 1 && partition.is_some_and(is_poor) {
            self.poorly_spread.insert(id);
        } else {
            self.poorly_spread.remove(&id);
        }
    }

    /// The brokers to which a replica could move from the most used rack of `holding`, and so
    /// improve the spread.
    pub fn better_brokers<'a>(
        &'a self,
        cluster: &'a Cluster,
        holding: &'a [NodeId],
    ) -> impl Iterator<Item = NodeId> + 'a {
        let most = most_in_one_rack(cluster, holding);
        let racks = self.brokers.iter().filter(move |(rack, _)| {
            most > 1 && in_rack(cluster, rack.as_deref(), holding) + 1 < most
        });
        racks.flat_map(|(_, brokers)| brokers).copied().filter(|it| !holding.contains(it))
    }

    /// Takes in the brokers that may be given replicas now, and reviews the partitions if they differ.
    pub fn refresh(&mut self, cluster: &Cluster, index: &Index, usable: Vec<NodeId>) {
        let mut brokers = BTreeMap::<_, Vec<_>>::new();
        for id in usable {
            brokers.entry(rack_of(cluster, id).map(str::to_owned)).or_default().push(id);
        }
        if brokers != self.brokers {
            self.brokers = brokers;
            let is_poor = |set: &Vec<NodeId>| self.better_brokers(cluster, set).next().is_some();
            let holders = BTreeSet::from_iter(index.occupied_disks().map(|it| it.0.broker));
            let has_poor_set = |&id: &NodeId| {
                index.broker(id).copysets.keys().any(|it| it[0] == id && is_poor(it))
            };
            let suspects =
                holders.into_iter().filter(has_poor_set).flat_map(|it| index.partitions_on(it));
            let due = Vec::from_iter(suspects.chain(index.moving.iter().copied()));
            self.poorly_spread.clear();
            due.into_iter().for_each(|id| self.watch(cluster, id, cluster.partition(id)));
        }
    }
}

pub fn settled_brokers(partition: &Partition) -> Vec<NodeId> {
    let is_settled =
        |replica_id| partition.moving.as_ref().is_none_or(|it| it.original.contains(replica_id));
    partition.replicas.iter().filter(|it| is_settled(&it.id)).map(|it| it.node).collect()
}

pub fn most_in_one_rack(cluster: &Cluster, brokers: &[NodeId]) -> usize {
    brokers.iter().map(|&broker| in_rack_of(cluster, broker, brokers)).max().unwrap_or(0)
}

/// How many of `others` are in the same rack as `broker`.
pub fn in_rack_of(cluster: &Cluster, broker: NodeId, others: &[NodeId]) -> usize {
    in_rack(cluster, rack_of(cluster, broker), others)
}

fn in_rack(cluster: &Cluster, rack: Option<&str>, brokers: &[NodeId]) -> usize {
    brokers.iter().filter(|&&broker| rack.is_some() && rack_of(cluster, broker) == rack).count()
}

fn rack_of(cluster: &Cluster, broker: NodeId) -> Option<&str> {
    cluster.broker(broker)?.rack.as_deref()
}
