//! The whole of the metadata at one position of its log.

mod announced;
mod config_bytes;
mod failover;
mod history;
mod left_denials;
mod producer_ranges;
mod set_aside;
mod snapshot;
mod tiers;

use std::collections::BTreeMap;
use std::sync::Arc;

use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;
use uuid::Uuid;

use self::config_bytes::config_bytes_of;
use self::history::History;
use self::left_denials::LeftDenials;
pub use self::producer_ranges::UsedRanges;
use super::{
    Access, Broker, BrokerState, ClusterSecret, DiskState, Partition, Position, Quotas, Record,
    Replica, ReusedNames, Throttles, Witness,
};
use super::{Configs, Controller, Intents, Mirror, Origin, TopicFolder};
use crate::{
    BrokerEpoch, FeatureLevel, MetadataLogId, NodeId, PartitionId, Recreation, ReplicaId,
    Retention, TopicId, TopicSettings,
};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cluster {
    /// The position in the metadata log that this reflects. Set by [`Cluster::reach`].
    pub position: Position,
    /// See [`Witness::last_structural`]. `None` while a structural change is being applied.
    last_structural: Option<Position>,
    metadata_log_id: Option<MetadataLogId>,
    feature_level: FeatureLevel,
    secret: Option<ClusterSecret>,
    controllers: Vec<Controller>,
    /// In the order of their ids. Nearly every decision looks brokers up, so they are hashed too.
    brokers: IndexMap<NodeId, Broker, FxBuildHasher>,
    newcomers: Vec<NodeId>,
    /// Shared, so that neither a clone nor the encoding of a snapshot copies every partition.
    topics: BTreeMap<TopicId, Arc<Topic>>,
    topic_ids: BTreeMap<String, TopicId>,
    founding_defaults: Option<BTreeMap<String, String>>,
    configs: Configs,
    /// Follows from those two.
    topic_defaults: Option<BTreeMap<String, String>>,
    reused_names: ReusedNames,
    throttles: Throttles,
    access: Access,
    quotas: Quotas,
    last_broker_epoch: BrokerEpoch,
    last_topic: TopicId,
    last_replica: ReplicaId,
    catalog_version: u64,
    config_bytes: usize,
    history: History,
    used_ranges: UsedRanges,
    mirrors: BTreeMap<String, Mirror>,
    left_denials: LeftDenials,
    earlier_ranges: Option<UsedRanges>,
    dropped_folders: Vec<TopicFolder>,
    intents: Arc<Intents>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Topic {
    pub id: TopicId,
    pub name: String,
    /// Set if a topic of this name may have been deleted before. See [`ReusedNames`].
    pub recreation: Option<Recreation>,
    pub settings: TopicSettings,
    /// Whether its policy has ever included compaction. Each replica compacts at its own pace and
    /// stops when the policy changes, so replicas may differ for good in their superseded records.
    pub ever_compacted: bool,
    /// Whether its timestamp type has changed at feature level 5 or later. Then only a batch's body tells its own.
    pub has_mixed_timestamps: bool,
    pub partitions: Vec<Partition>,
    /// Set if a mirror has created it.
    pub origin: Option<Box<Origin>>,
    /// See [`TopicFolder::generation`].
    pub tier_generation: u32,
}

impl Cluster {
    pub fn apply(&mut self, record: &Record) {
        if self.last_structural.is_some() && !self.is_part_of_failover(record) {
            self.last_structural = None;
        }
        self.config_bytes += config_bytes_of(record);
        self.config_bytes -= self.config_bytes_replaced_by(record);
        match record {
            Record::Genesis(metadata_log_id) => self.metadata_log_id = Some(*metadata_log_id),
            Record::FeatureLevel(level) => self.feature_level = *level,
            Record::Secret(secret) => self.secret = Some(*secret),
            Record::NewFingerprints => self.set_earlier_ranges(),
            Record::TopicDefaults(configs) => {
                self.founding_defaults = Some(configs.clone());
                self.topic_defaults = self.work_out_topic_defaults();
            }
            Record::Configs { group, values } => {
                self.configs.replace(group.as_deref(), values);
                self.topic_defaults = self.work_out_topic_defaults();
            }
            Record::Controllers(controllers) => self.controllers.clone_from(controllers),
            Record::Broker(broker) => {
                broker.chosen_range.inspect(|&range| self.use_producer_range(range));
                self.last_broker_epoch = self.last_broker_epoch.max(broker.broker_epoch);
                let (_, known) = self.brokers.insert_sorted(broker.id, Broker::clone(broker));
                if known.is_none() && !self.topics.is_empty() {
                    self.newcomers.push(broker.id);
                }
            }
            Record::RemoveBroker(id) => {
                self.brokers.shift_remove(id);
                Arc::make_mut(&mut self.intents).forget_broker(*id);
                self.newcomers.retain(|it| it != id);
            }
            Record::NewcomersCounted => self.newcomers.clear(),
            Record::Topic { id, name, settings } => self.put_topic(*id, name, settings),
            Record::RemoveTopic(id) => {
                self.drop_folder_of(*id);
                let topic = self.topics.remove(id).expect("only a known topic is removed");
                self.topic_ids.remove(&topic.name);
                Arc::make_mut(&mut self.intents).forget_topic(*id);
                self.reused_names.deleted(topic.name.clone(), self.feature_level);
                self.catalog_version += 1;
            }
            Record::SetAside { id, name } => self.set_aside(*id, name),
            Record::Mirror(it) => _ = self.mirrors.insert(it.name.clone(), Mirror::clone(it)),
            Record::RemoveMirror(name) => _ = self.mirrors.remove(name),
            Record::Origin(id, origin) => {
                let topic = self.topics.get_mut(id).expect("only a known topic has an origin");
                Arc::make_mut(topic).origin = Some(origin.clone());
            }
            Record::Intent(intent, value) => Arc::make_mut(&mut self.intents).set(*intent, *value),
            Record::LeftDenials { source_cluster, denials } => {
                self.put_left_denials(source_cluster, denials)
            }
            Record::Access(change) => {
                self.access.apply(change);
                self.forget_left_denial(change);
            }
            Record::Quota(quota) => self.quotas.apply(quota),
            Record::Throttle(throttle) => self.throttles.apply(*throttle),
            Record::Partition(id, partition) => self.put_partition(*id, partition.clone()),
            Record::Tiered(id, tiered) => self.put_tiered(*id, tiered),
            Record::FolderPurged(folder) => self.dropped_folders.retain(|it| it != folder),
            Record::LogStart(id, start) => {
                let topic = self
                    .topics
                    .get_mut(&id.topic)
                    .map(Arc::make_mut)
                    .expect("only a known log is trimmed");
                topic.partitions[id.index as usize].start = *start;
            }
        }
    }

    /// Records that the change at `position` is complete. Call it after applying the change's
    /// records.
    pub fn reach(&mut self, position: Position) {
        self.note_term_end(position);
        self.position = position;
        self.last_structural.get_or_insert(position);
    }

    fn put_topic(&mut self, id: TopicId, name: &str, settings: &TopicSettings) {
        if !settings.tiering.is_enabled {
            self.drop_folder_of(id);
        }
        let tier_generation = self.next_tier_generation(id, settings.tiering.is_enabled);
        self.last_topic = self.last_topic.max(id);
        self.topic_ids.insert(name.to_owned(), id);
        let has_mixed_timestamps = self.feature_level >= FeatureLevel::new(5)
            && self.topic(id).is_some_and(|old| {
                old.has_mixed_timestamps || old.settings.timestamps != settings.timestamps
            });
        let (recreation, was_compacted, partitions, origin) =
            match self.topics.remove(&id).map(Arc::unwrap_or_clone) {
                Some(old) => (old.recreation, old.ever_compacted, old.partitions, old.origin),
                None => (self.reused_names.created(name), false, Vec::new(), None),
            };
        let ever_compacted = was_compacted || settings.cleanup.compact;
        let (name, settings) = (name.to_owned(), settings.clone());
        self.topics.insert(
            id,
            Topic {
                id,
                name,
                recreation,
                settings,
                ever_compacted,
                has_mixed_timestamps,
                partitions,
                origin,
                tier_generation,
            }
            .into(),
        );
    }

    fn put_partition(&mut self, id: PartitionId, partition: Partition) {
        let replicas = partition.replicas.iter().map(|replica| replica.id);
        self.last_replica = replicas.fold(self.last_replica, ReplicaId::max);
        let topic = self
            .topics
            .get_mut(&id.topic)
            .map(Arc::make_mut)
            .expect("a topic precedes its partitions");
        if id.index as usize == topic.partitions.len() {
            topic.partitions.push(partition);
            self.catalog_version += 1;
        } else {
            topic.partitions[id.index as usize] = partition;
        }
    }

    pub fn metadata_log_id(&self) -> Option<MetadataLogId> {
        self.metadata_log_id
    }

    /// The newest formats that nodes may store. Every node supports this level.
    pub fn feature_level(&self) -> FeatureLevel {
        self.feature_level
    }

    /// `None` until a controller has drawn it.
    pub fn secret(&self) -> Option<&ClusterSecret> {
        self.secret.as_ref()
    }

    /// The configs that a topic takes unless it has its own. `None` until they are recorded.
    pub fn topic_defaults(&self) -> Option<&BTreeMap<String, String>> {
        self.topic_defaults.as_ref()
    }

    fn work_out_topic_defaults(&self) -> Option<BTreeMap<String, String>> {
        Some(crate::dynamic::topic_defaults(self.founding_defaults()?, self.configs.of_cluster()))
    }

    /// The defaults of topics, but for what has been set at run time.
    pub fn founding_defaults(&self) -> Option<&BTreeMap<String, String>> {
        self.founding_defaults.as_ref()
    }

    pub fn configs(&self) -> &Configs {
        &self.configs
    }

    pub fn witness(&self) -> Option<Witness> {
        let last_structural = self.last_structural.unwrap_or(self.position);
        Some(Witness {
            metadata_log_id: self.metadata_log_id?,
            position: self.position,
            last_structural,
        })
    }

    /// In the order of their ids.
    pub fn controllers(&self) -> &[Controller] {
        &self.controllers
    }

    pub fn broker(&self, id: NodeId) -> Option<&Broker> {
        self.brokers.get(&id)
    }

    pub fn brokers(&self) -> impl ExactSizeIterator<Item = &Broker> {
        self.brokers.values()
    }

    /// The brokers whose first registration too few of the others have stored, in the order in which
    /// they joined. Those that join before there is a topic found the cluster, and are none.
    pub fn newcomers(&self) -> &[NodeId] {
        &self.newcomers
    }

    /// A founding is complete once the first broker has registered.
    pub fn is_founded(&self) -> bool {
        self.brokers().next().is_some()
    }

    pub fn is_up(&self, id: NodeId) -> bool {
        self.broker(id).is_some_and(Broker::is_up)
    }

    /// The size of all topic configs, ACLs, users, quotas and throttles.
    pub fn config_bytes(&self) -> usize {
        self.config_bytes
    }

    pub fn access(&self) -> &Access {
        &self.access
    }

    /// Empty unless [`Self::brokers_store_everything`].
    pub fn intents(&self) -> &Intents {
        &self.intents
    }

    /// Whether the feature level has brokers store intents, and soon every change, whomever it concerns.
    pub fn brokers_store_everything(&self) -> bool {
        self.feature_level >= FeatureLevel::new(5)
    }

    pub fn quotas(&self) -> &Quotas {
        &self.quotas
    }

    pub fn reused_names(&self) -> &ReusedNames {
        &self.reused_names
    }

    pub fn mirror(&self, name: &str) -> Option<&Mirror> {
        self.mirrors.get(name)
    }

    pub fn mirrors(&self) -> impl Iterator<Item = &Mirror> {
        self.mirrors.values()
    }

    pub fn throttles(&self) -> &Throttles {
        &self.throttles
    }

    pub fn topic(&self, id: TopicId) -> Option<&Topic> {
        self.topics.get(&id).map(Arc::as_ref)
    }

    pub fn topic_named(&self, name: &str) -> Option<&Topic> {
        self.topic(*self.topic_ids.get(name)?)
    }

    /// Finds a topic by the UUID that Kafka clients see.
    pub fn topic_with_uuid(&self, uuid: Uuid) -> Option<&Topic> {
        self.topic(TopicId::from_uuid(uuid, self.metadata_log_id?)?)
    }

    /// The id that Kafka clients see.
    pub fn uuid_of(&self, topic: TopicId) -> Uuid {
        topic.to_uuid(self.metadata_log_id.unwrap_or_default())
    }

    pub fn topics(&self) -> impl ExactSizeIterator<Item = &Topic> {
        self.topics.values().map(Arc::as_ref)
    }

    /// In the order of their names, from `first` on.
    pub fn topics_from<'a>(&'a self, first: &str) -> impl Iterator<Item = &'a Topic> + use<'a> {
        self.topic_ids.range(first.to_owned()..).filter_map(|(_, id)| self.topic(*id))
    }

    /// Rises when a partition is created or deleted, and at no other change.
    pub fn catalog_version(&self) -> u64 {
        self.catalog_version
    }

    /// Whether a topic has been deleted, as opposed to created after this version of the metadata.
    pub fn was_deleted(&self, id: TopicId) -> bool {
        id <= self.last_topic && !self.topics.contains_key(&id)
    }

    pub fn partition(&self, id: PartitionId) -> Option<&Partition> {
        self.topic(id.topic)?.partitions.get(id.index as usize)
    }

    pub fn partitions(&self) -> impl Iterator<Item = (PartitionId, &Partition)> {
        self.topics().flat_map(Topic::partitions)
    }

    /// The state of a replica's disk, or `None` if its broker or disk has been removed.
    pub fn disk_state(&self, replica: &Replica) -> Option<DiskState> {
        Some(self.broker(replica.node)?.disks.get(&replica.disk)?.state)
    }

    /// Whether a replica's broker is live and its disk online, as they must be for it to join the
    /// ISR.
    pub fn is_healthy(&self, replica: &Replica) -> bool {
        self.broker(replica.node).is_some_and(|broker| broker.state == BrokerState::Live)
            && self.disk_state(replica) == Some(DiskState::Online)
    }

    /// See [`Disk::is_slow`](super::Disk::is_slow).
    pub fn is_slow(&self, broker: NodeId, disk: crate::DiskId) -> bool {
        self.broker(broker).and_then(|it| it.disks.get(&disk)).is_some_and(|it| it.is_slow)
    }

    /// Whether the feature level lets a disk be marked as slow.
    pub fn marks_slow_disks(&self) -> bool {
        self.feature_level >= FeatureLevel::new(6)
    }

    pub fn next_broker_epoch(&self) -> BrokerEpoch {
        self.last_broker_epoch.next()
    }

    pub fn next_topic(&self) -> TopicId {
        self.last_topic.next()
    }

    /// Whether a topic of this name, which none has now, may have existed.
    pub fn may_have_deleted(&self, name: &str) -> bool {
        self.reused_names.may_have_deleted(name)
    }

    /// How many changes of users or ACLs there have been, and how many topics were deleted or set aside.
    pub fn revocations(&self) -> u64 {
        let deletions = u64::from(self.last_topic.get()).saturating_sub(self.topics().len() as u64);
        self.access().version().get() + deletions
    }

    pub fn next_replica(&self) -> ReplicaId {
        self.last_replica.next()
    }
}

impl Topic {
    /// The config that gives [`Self::ever_compacted`]. It is given only when asked for alone, since no tool that
    /// copies a topic's configs could set it.
    pub const EVER_COMPACTED: &str = "hawser.ever.compacted";
    /// Holds consumer groups and their offsets.
    pub const GROUPS: &str = "__consumer_offsets";
    /// Holds the state of transactions.
    pub const TRANSACTIONS: &str = "__transaction_state";
    const LONGEST_NAME: usize = crate::text::LONGEST_NAME;

    /// Whether this is an internal topic, to which only coordinators may write. Such a topic is
    /// always compacted, never gains partitions and is never deleted.
    pub fn is_internal_name(name: &str) -> bool {
        name == Self::GROUPS || name == Self::TRANSACTIONS
    }

    /// Says what is wrong with a name for a topic, or for a mirror.
    pub fn check_name(name: &str) -> Result<(), String> {
        crate::text::check_name(name)
    }

    /// The topic's origin, unless clients may write to it.
    pub fn mirrored(&self) -> Option<&Origin> {
        self.origin.as_deref().filter(|it| !it.is_promoted)
    }

    /// The limits under which its leaders delete records. A copy follows its source's log start instead.
    pub fn retention(&self) -> Retention {
        let own = self.settings.effective_retention();
        if self.mirrored().is_some() { Retention { age: None, bytes: None, ..own } } else { own }
    }

    pub fn is_internal(&self) -> bool {
        Self::is_internal_name(&self.name)
    }

    pub fn partitions(&self) -> impl Iterator<Item = (PartitionId, &Partition)> {
        (0..).map(|index| PartitionId { topic: self.id, index }).zip(&self.partitions)
    }
}
