//! Resolves the topic and partition that a client names to the local replica that may serve it.

use hawser_access::{Operation, Rights};
use hawser_model::metadata::{Partition, Topic};
use hawser_model::{LeaderEpoch, PartitionId, ReplicaId};
use hawser_protocol::kafka::{ErrorCode, LeaderHint, TopicRef};
use hawser_replication::{Leader, Log};

use crate::Broker;

/// A partition that a client has named, as found in the metadata.
#[derive(Clone, Copy)]
pub struct Named<'a> {
    pub id: PartitionId,
    pub topic: &'a Topic,
    pub partition: &'a Partition,
}

/// A replica that leads, as far as this broker knows.
pub struct Leading<'a> {
    pub replica_id: ReplicaId,
    pub leader: &'a Leader,
    pub log: &'a Log,
}

impl Named<'_> {
    /// Accepts only a client that names the current leader epoch, or none.
    pub fn admit(&self, claimed: Option<LeaderEpoch>) -> Result<(), ErrorCode> {
        match claimed {
            Some(epoch) if epoch < self.partition.epoch => Err(ErrorCode::FencedLeaderEpoch),
            Some(epoch) if epoch > self.partition.epoch => Err(ErrorCode::UnknownLeaderEpoch),
            _ => Ok(()),
        }
    }
}

impl Broker {
    pub(crate) fn find_topic(&self, topic: &TopicRef) -> Result<&Topic, ErrorCode> {
        match topic {
            TopicRef::Name(name) => {
                self.cluster.topic_named(name).ok_or(ErrorCode::UnknownTopicOrPartition)
            }
            TopicRef::Id(uuid) => {
                self.cluster.topic_with_uuid(*uuid).ok_or(ErrorCode::UnknownTopicId)
            }
        }
    }

    pub(crate) fn find(&self, topic: &TopicRef, index: i32) -> Result<Named<'_>, ErrorCode> {
        let topic = self.find_topic(topic)?;
        let found = u32::try_from(index).ok().and_then(|index| {
            let partition = topic.partitions.get(index as usize)?;
            Some(Named { id: PartitionId { topic: topic.id, index }, topic, partition })
        });
        found.ok_or(ErrorCode::UnknownTopicOrPartition)
    }

    /// Finds a partition after authorizing the operation, so that an unauthorized client does not
    /// learn whether the partition exists.
    pub(crate) fn find_for(
        &self,
        rights: &Rights,
        operation: Operation,
        topic: &TopicRef,
        index: i32,
    ) -> Result<Named<'_>, ErrorCode> {
        self.check_topic(rights, operation, topic)?;
        self.find(topic, index)
    }

    pub(crate) fn leading(&self, partition: &Partition) -> Result<Leading<'_>, ErrorCode> {
        let replica = partition.leading_replica().filter(|leader| leader.node == self.config.id);
        let replica_id = replica.ok_or(ErrorCode::NotLeaderOrFollower)?.id;
        self.replicas.get(replica_id).ok_or(ErrorCode::KafkaStorageError)?;
        self.as_leading(replica_id).ok_or(ErrorCode::NotLeaderOrFollower)
    }

    pub(crate) fn as_leading(&self, replica_id: ReplicaId) -> Option<Leading<'_>> {
        let hosted = self.replicas.get(replica_id)?;
        let leader = hosted.replica.leader().filter(|leader| !leader.is_deposed())?;
        Some(Leading { replica_id, leader, log: &hosted.replica.log })
    }

    /// The local leader of a partition, if the client may describe the topic and names the right
    /// leader epoch.
    pub(crate) fn find_leader(
        &self,
        rights: &Rights,
        topic: &TopicRef,
        index: i32,
        claimed_epoch: i32,
    ) -> Result<Leading<'_>, ErrorCode> {
        let named = self.find_for(rights, Operation::Describe, topic, index)?;
        named.admit(LeaderEpoch::from_wire(claimed_epoch))?;
        self.leading(named.partition)
    }

    /// The current leader, for a client that was refused with `code` and should go there (KIP-951).
    pub(crate) fn hint(&self, partition: &Partition, code: ErrorCode) -> Option<Box<LeaderHint>> {
        let leader = self.cluster.broker(partition.leading_replica()?.node)?;
        let is_useful = match code {
            ErrorCode::NotLeaderOrFollower => leader.id != self.config.id,
            code => code == ErrorCode::FencedLeaderEpoch,
        };
        is_useful.then(|| {
            let (address, rack) = (leader.kafka.clone(), leader.rack.clone());
            Box::new(LeaderHint { node: leader.id, epoch: partition.epoch, address, rack })
        })
    }
}
