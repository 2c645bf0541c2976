//! Where things stand, by the latest metadata that any controller has made known.

use hawser_model::metadata::{Partition, Replica, ReplicaState};
use hawser_model::{NodeId, Offset, PartitionId};
use hawser_protocol::kafka::StrBytes;
use hawser_protocol::kafka::messages::TopicName;

use super::{Bay, Sim};
use crate::clients::Target;

impl Sim {
    pub fn partition(&self, id: PartitionId) -> &Partition {
        self.cluster().partition(id).expect("a known partition")
    }

    /// `None` too if lost decisions have taken the partition with them.
    pub fn leader(&self, id: PartitionId) -> Option<NodeId> {
        self.cluster().partition(id)?.leading_replica().map(|leader| leader.node)
    }

    pub fn replica_on(&self, id: PartitionId, node: NodeId) -> Option<Replica> {
        self.partition(id).replicas.iter().find(|replica| replica.node == node).copied()
    }

    pub fn state(&self, id: PartitionId, node: NodeId) -> Option<ReplicaState> {
        self.replica_on(id, node).map(|replica| replica.state)
    }

    pub fn disk_holding(&self, id: PartitionId, node: NodeId) -> Bay {
        let replica = self.replica_on(id, node).expect("the broker has a replica");
        self.bay_of(node, replica.disk).expect("its disk is still there")
    }

    /// How many offsets a broker's replica has on disk, committed or not.
    pub fn on_disk(&self, id: PartitionId, node: NodeId) -> u64 {
        let replica = self.replica_on(id, node);
        replica.and_then(|it| self.checks.durable_end(it.disk, it.id)).map_or(0, Offset::get)
    }

    pub fn target(&self, id: PartitionId) -> Target {
        let name = self.cluster().topic(id.topic).expect("a known topic").name.clone();
        let topic_id =
            id.topic.to_uuid(self.cluster().metadata_log_id().expect("the log has begun"));
        Target { topic: TopicName(StrBytes::from_string(name)), topic_id, index: id.index as i32 }
    }

    /// `None` once its topic has been deleted.
    pub fn id_of(&self, target: &Target) -> Option<PartitionId> {
        let id = self.checks.partition_of(&target.topic, target.topic_id, target.index)?;
        // A topic that a disaster has undone was never deleted, and its namesake is another.
        (self.cluster().uuid_of(id.topic) == target.topic_id).then_some(id)
    }
}
