//! What every part of the broker may read, and none may change: the configuration, the time and the
//! cluster's metadata. Also resolves the topics and partitions that clients name.

use hawser_access::{Operation, Resource, Rights};
use hawser_model::dynamic::Dynamic;
use hawser_model::metadata::{self, Cluster, Partition, Topic};
use hawser_model::share::{self, ShareConfig};
use hawser_model::{ClusterNow, Instant, LeaderEpoch, NodeId, PartitionId};
use hawser_protocol::batch::Submitted;
use hawser_protocol::kafka::{ErrorCode, LeaderHint, TopicRef};

use crate::clock::Clock;
use crate::config::{Config, ListenerId};

pub struct View {
    pub config: Config,
    pub clock: Clock,
    pub cluster: Cluster,
    /// The running brokers that do not answer this one's pings.
    pub unreachable: Vec<NodeId>,
    pub standing: Standing,
    /// The broker is about to stop, so a write that it took now might be stored and never answered.
    pub is_leaving: bool,
    /// While no controller answers: since this time on the monotonic clock, most brokers have said that
    /// they have no later metadata. So this one has every change that was acknowledged before it.
    pub agreed_since: Option<hawser_model::Instant>,
    /// When this broker last heard of an upload, or of a torn transaction.
    pub restores_changed_at: Option<hawser_model::Instant>,
}

/// Whether the cluster goes on without this broker.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    /// A controller answers, or nothing shows that one could.
    InTouch,
    /// No controller answers, and one of the broker's leaders is deposed or stuck, or the brokers that are
    /// out of its reach could take a partition's writes.
    Doubtful,
    /// No controller answers, and the other brokers are out of reach or say that it is fenced.
    LeftBehind,
}

/// A partition that a client has named, as found in the metadata.
#[derive(Clone, Copy)]
pub struct Named<'a> {
    pub id: PartitionId,
    pub topic: &'a Topic,
    pub partition: &'a Partition,
}

impl<'a> Named<'a> {
    pub fn of(topic: &'a Topic, index: i32) -> Result<Self, ErrorCode> {
        let found = u32::try_from(index).ok().and_then(|index| {
            let partition = topic.partitions.get(index as usize)?;
            Some(Self { id: PartitionId { topic: topic.id, index }, topic, partition })
        });
        found.ok_or(ErrorCode::UnknownTopicOrPartition)
    }

    /// Fails if only coordinators may write to the topic, or only a mirror.
    pub fn check_open_to_clients(&self) -> Result<(), ErrorCode> {
        if self.topic.is_internal() {
            Err(ErrorCode::InvalidTopicException)
        } else if self.topic.mirrored().is_some() {
            Err(ErrorCode::PolicyViolation)
        } else {
            Ok(())
        }
    }

    /// Fails if the topic's settings forbid such a batch.
    #[inline]
    pub fn check_batch(&self, batch: &Submitted) -> Result<(), ErrorCode> {
        if batch.size() > self.topic.settings.max_batch_bytes as usize {
            Err(ErrorCode::MessageTooLarge)
        } else if self.topic.settings.cleanup.compact && !batch.keyless.is_empty() {
            Err(ErrorCode::InvalidRecord)
        } else {
            batch.objection.map_or(Ok(()), Err)
        }
    }

    /// Accepts only a client that names the current leader epoch, or none.
    pub fn admit(&self, claimed: Option<LeaderEpoch>) -> Result<(), ErrorCode> {
        match claimed {
            Some(epoch) if epoch < self.partition.epoch => Err(ErrorCode::FencedLeaderEpoch),
            Some(epoch) if epoch > self.partition.epoch => Err(ErrorCode::UnknownLeaderEpoch),
            _ => Ok(()),
        }
    }
}

impl View {
    /// The time by which to judge the age of what was stamped in a partition.
    pub fn cluster_now_in(&self, id: PartitionId) -> ClusterNow {
        let now = self.clock.cluster_now();
        self.cluster.partition(id).map_or(now, |partition| now.across(&partition.leader_gaps))
    }

    /// Takes over the dynamic settings that the metadata has now.
    pub fn follow_configs(&mut self) {
        let settings = &mut self.config.settings;
        *settings = settings.with(&settings.in_file).with(self.cluster.configs().of_cluster());
    }

    /// Without metadata the level is unknown, and a client would remember for as long as its
    /// connection lasts that it was told no.
    pub fn serves_share_groups(&self) -> bool {
        self.config.settings.share_groups
            && (self.cluster.feature_level() >= share::SINCE
                || self.cluster.metadata_log_id().is_none())
    }

    pub fn share_config(&self, group: &str) -> ShareConfig {
        self.config.settings.coordinator.share.config(self.cluster.configs().of(Some(group)))
    }

    /// Unlike [`Self::now`], it goes on during a pause.
    pub fn monotonic_time(&self) -> Instant {
        self.clock.reading(self.config.boot).taken_at
    }

    pub fn now(&self) -> Instant {
        self.clock.now()
    }

    /// This process's entry in the metadata.
    pub fn registered(&self) -> Option<&metadata::Broker> {
        self.cluster.broker(self.config.id).filter(|own| own.boot == self.config.boot)
    }

    pub fn leader_of(&self, partition: PartitionId) -> Option<NodeId> {
        Some(self.cluster.partition(partition)?.leading_replica()?.node)
    }

    pub fn find_topic(&self, topic: &TopicRef) -> Result<&Topic, ErrorCode> {
        match topic {
            TopicRef::Name(name) => {
                self.cluster.topic_named(name).ok_or(ErrorCode::UnknownTopicOrPartition)
            }
            TopicRef::Id(uuid) => {
                self.cluster.topic_with_uuid(*uuid).ok_or(ErrorCode::UnknownTopicId)
            }
        }
    }

    pub fn find(&self, topic: &TopicRef, index: i32) -> Result<Named<'_>, ErrorCode> {
        Named::of(self.find_topic(topic)?, index)
    }

    /// Finds a partition after authorizing the operation, so that an unauthorized client does not
    /// learn whether the partition exists.
    pub fn find_for(
        &self,
        rights: &Rights,
        operation: Operation,
        topic: &TopicRef,
        index: i32,
    ) -> Result<Named<'_>, ErrorCode> {
        self.check_topic(rights, operation, topic)?;
        self.find(topic, index)
    }

    /// Checks the right to an operation on a topic. A topic id that names no topic has no ACLs, and
    /// is refused as unknown.
    #[inline]
    pub fn check_topic(
        &self,
        rights: &Rights,
        operation: Operation,
        topic: &TopicRef,
    ) -> Result<(), ErrorCode> {
        if rights.are_unlimited() {
            return Ok(());
        }
        let name = self.name_of(topic).ok_or(ErrorCode::UnknownTopicId)?;
        rights.check(operation, Resource::Topic(name))
    }

    pub fn name_of<'a>(&'a self, topic: &'a TopicRef) -> Option<&'a str> {
        match topic {
            TopicRef::Name(name) => Some(name),
            TopicRef::Id(_) => Some(&self.find_topic(topic).ok()?.name),
        }
    }

    /// The current leader, for a client that was refused with `code` and should go there (KIP-951).
    pub fn hint(
        &self,
        partition: &Partition,
        code: ErrorCode,
        listener: ListenerId,
    ) -> Option<Box<LeaderHint>> {
        let is_useful = match code {
            ErrorCode::NotLeaderOrFollower => partition.leading_replica()?.node != self.config.id,
            code => code == ErrorCode::FencedLeaderEpoch,
        };
        is_useful.then(|| self.name_leader(partition, listener))?
    }

    pub fn name_leader(
        &self,
        partition: &Partition,
        listener: ListenerId,
    ) -> Option<Box<LeaderHint>> {
        let leader = self.cluster.broker(partition.leading_replica()?.node)?;
        let (address, rack) =
            (self.config.address_of(leader, listener)?.clone(), leader.rack.clone());
        Some(Box::new(LeaderHint { node: leader.id, epoch: partition.epoch, address, rack }))
    }
}
