//! A [`Cluster`] as it is stored and sent: without its indexes and sums, which the reader works out.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::{Cluster, History, LeftDenials, Topic, UsedRanges};
use crate::metadata::{
    Access, Broker, ClusterSecret, Configs, Controller, Intents, Mirror, Position, Quotas,
    ReusedNames, Throttles, TopicFolder,
};
use crate::{BrokerEpoch, FeatureLevel, MetadataLogId, NodeId, ReplicaId, TopicId};

struct ClusterSnapshot {
    position: Position,
    last_structural: Option<Position>,
    metadata_log_id: Option<MetadataLogId>,
    controllers: Vec<Controller>,
    brokers: Vec<Broker>,
    newcomers: Vec<NodeId>,
    topics: Vec<Arc<Topic>>,
    reused_names: ReusedNames,
    throttles: Throttles,
    access: Access,
    quotas: Quotas,
    last_broker_epoch: BrokerEpoch,
    last_topic: TopicId,
    last_replica: ReplicaId,
    catalog_version: u64,
    feature_level: FeatureLevel,
    secret: Option<ClusterSecret>,
    history: History,
    used_ranges: UsedRanges,
    earlier_ranges: Option<UsedRanges>,
    topic_defaults: Option<BTreeMap<String, String>>,
    configs: Configs,
    mirrors: Vec<Mirror>,
    left_denials: LeftDenials,
    dropped_folders: Vec<TopicFolder>,
    intents: Arc<Intents>,
}

hawser_format::schema! {
    converted Cluster(ClusterSnapshot)
    struct ClusterSnapshot {
        0 position: Position, 1 last_structural: Option<Position>,
        2 metadata_log_id: Option<MetadataLogId>, 3 controllers: Vec<Controller>,
        4 brokers: Vec<Broker>, 5 topics: Vec<Arc<Topic>>, 6 reused_names: ReusedNames,
        7 throttles: Throttles, 8 access: Access, 9 quotas: Quotas,
        10 last_broker_epoch: BrokerEpoch, 11 last_topic: TopicId, 12 last_replica: ReplicaId,
        13 catalog_version: u64, 14 feature_level: FeatureLevel,
        15 secret: Option<ClusterSecret> [optional],
        16 topic_defaults: Option<BTreeMap<String, String>> [optional],
        20 history: History [optional],
        24 used_ranges: UsedRanges [optional],
        25 newcomers: Vec<NodeId> [optional],
        30 mirrors: Vec<Mirror> [optional],
        31 earlier_ranges: Option<UsedRanges> [optional],
        45 dropped_folders: Vec<TopicFolder> [optional],
        55 intents: Arc<Intents> [since 5],
        60 configs: Configs [optional],
        71 left_denials: LeftDenials [since 6],
    }
}

impl From<&Cluster> for ClusterSnapshot {
    fn from(cluster: &Cluster) -> Self {
        Self {
            position: cluster.position,
            last_structural: cluster.last_structural,
            metadata_log_id: cluster.metadata_log_id,
            controllers: cluster.controllers.clone(),
            brokers: cluster.brokers().cloned().collect(),
            newcomers: cluster.newcomers.clone(),
            topics: cluster.topics.values().cloned().collect(),
            reused_names: cluster.reused_names.clone(),
            throttles: cluster.throttles.clone(),
            access: cluster.access.clone(),
            quotas: cluster.quotas.clone(),
            last_broker_epoch: cluster.last_broker_epoch,
            last_topic: cluster.last_topic,
            last_replica: cluster.last_replica,
            catalog_version: cluster.catalog_version,
            feature_level: cluster.feature_level,
            secret: cluster.secret,
            history: cluster.history.clone(),
            used_ranges: cluster.used_ranges.clone(),
            earlier_ranges: cluster.earlier_ranges.clone(),
            topic_defaults: cluster.founding_defaults.clone(),
            configs: cluster.configs.clone(),
            dropped_folders: cluster.dropped_folders.clone(),
            intents: Arc::clone(&cluster.intents),
            left_denials: cluster.left_denials.clone(),
            mirrors: cluster.mirrors().cloned().collect(),
        }
    }
}

impl From<ClusterSnapshot> for Cluster {
    fn from(snapshot: ClusterSnapshot) -> Self {
        let cluster = Self {
            position: snapshot.position,
            last_structural: snapshot.last_structural,
            metadata_log_id: snapshot.metadata_log_id,
            controllers: snapshot.controllers,
            brokers: snapshot.brokers.into_iter().map(|broker| (broker.id, broker)).collect(),
            newcomers: snapshot.newcomers,
            topic_ids: snapshot.topics.iter().map(|topic| (topic.name.clone(), topic.id)).collect(),
            topics: snapshot.topics.into_iter().map(|topic| (topic.id, topic)).collect(),
            reused_names: snapshot.reused_names,
            throttles: snapshot.throttles,
            access: snapshot.access,
            quotas: snapshot.quotas,
            last_broker_epoch: snapshot.last_broker_epoch,
            last_topic: snapshot.last_topic,
            last_replica: snapshot.last_replica,
            catalog_version: snapshot.catalog_version,
            feature_level: snapshot.feature_level,
            secret: snapshot.secret,
            history: snapshot.history,
            used_ranges: snapshot.used_ranges,
            earlier_ranges: snapshot.earlier_ranges,
            founding_defaults: snapshot.topic_defaults,
            configs: snapshot.configs,
            dropped_folders: snapshot.dropped_folders,
            intents: snapshot.intents,
            topic_defaults: None,
            mirrors: snapshot.mirrors.into_iter().map(|it| (it.name.clone(), it)).collect(),
            left_denials: snapshot.left_denials,
            config_bytes: 0,
        };
        let topic_defaults = cluster.work_out_topic_defaults();
        Self { config_bytes: cluster.count_config_bytes(), topic_defaults, ..cluster }
    }
}
