//! The paths and bodies of the HTTP interface, shared by the server and its clients.

use std::collections::BTreeMap;
use std::path::PathBuf;

use hawser_model::NodeId;
use hawser_model::Offset;
use hawser_model::metadata::{Origin, Selection, Source};
use hawser_protocol::peer::status_query::{Busiest, UnfinishedTransactions, Usage};
use hawser_storage::fs::Fault;
use serde::{Deserialize, Serialize};

/// GET: Prometheus text.
pub const METRICS: &str = "/metrics";
/// GET: [`Health`], with status 200 for as long as the process lives.
pub const HEALTH: &str = "/health";
/// GET: [`Health`], with status 200 if it is ready and 503 if not.
pub const READY: &str = "/ready";
/// With this query, a broker is [`READY`] only while its replicas are in sync.
pub const IN_SYNC: &str = "in-sync";
/// GET, for the console: brokers, disks, topics, traffic and the event log.
pub const CLUSTER: &str = "/api/cluster";
/// GET, for the console: each broker's writes in the last minute.
pub const WRITES: &str = "/api/writes";
/// GET, for the console: one broker's traffic and writes, second by second.
pub const BROKER_HISTORY: &str = "/api/broker-history/{broker}";
/// GET, for the console: every group's lag.
pub const GROUPS: &str = "/api/groups";
/// GET, for the console: every broker's share of each mirror's lag.
pub const MIRROR_LAGS: &str = "/api/mirror-lags";
/// GET, for the console: the topic with this id, in a list.
pub const TOPIC: &str = "/api/topic/{topic}";
/// GET, for the console: the topics whose names contain the text.
pub const TOPIC_SEARCH: &str = "/api/topics/with-{text}";
/// GET, for the console: a page of a topic's partitions.
pub const PARTITIONS: &str = "/api/partitions/{topic}/{first}";
/// GET, for the console: a topic's configs, from any broker.
pub const CONFIGS: &str = "/api/configs/{broker}/{topic}";
/// GET, for the console: a page of committed records, from their partition's leader.
pub const RECORDS: &str = "/api/records/{broker}/{topic}/{partition}/{from}";
/// GET, for the console: a page of one committed record, uncut, from its partition's leader.
pub const RECORD: &str = "/api/record/{broker}/{topic}/{partition}/{offset}";
/// GET, for the console: a group's members, from its coordinator. Without the prefix, a browser
/// would take the name `..` for a step up.
pub const MEMBERS: &str = "/api/members/{broker}/of-{group}";
/// GET: a group's `GroupDetails`, from its coordinator.
pub const GROUP_LAG: &str = "/api/group-lag/{broker}/of-{group}";
/// GET: a [`TransactionsReport`].
pub const TRANSACTIONS: &str = "/api/transactions";
/// GET: a [`UsageReport`].
pub const USAGE: &str = "/api/usage";
/// GET: a [`UsageReport`] of one topic.
pub const TOPIC_USAGE: &str = "/api/topic-usage/{topic}";
/// POST an `admin::Request` to any broker, for the active controller's `admin::Reply`.
pub const ADMIN: &str = "/admin";
/// POST a [`DiskToOpen`] to a broker.
pub const DISKS: &str = "/disks";
/// GET from a broker: its `Report` on each mirror.
pub const MIRRORS: &str = "/api/mirrors";
/// GET from a broker: a `Survey` of the mirror's source.
pub const MIRROR_SOURCE: &str = "/api/mirror-source/{name}";
/// The same for a promotion, with the offsets that are pending. That takes a question for each group and partition.
pub const MIRROR_SOURCE_IN_FULL: &str = "/api/mirror-source-in-full/{name}";
/// POST a mirror's name to a broker, which records how far it knows that mirror's transactions to be whole.
pub const MIRROR_CUTS: &str = "/mirror-cuts";
/// GET from a broker: the `Endings` of the copies that it leads, by topic and partition.
pub const MIRROR_ENDINGS: &str = "/api/mirror-endings/{name}";
/// POST a [`Source`] and the partitions that are `Wanted` to a broker, for `Digests` of that cluster's records.
pub const MIRROR_DIGESTS: &str = "/mirror-digests";
/// POST a [`NewMirror`] to a broker, for a [`MirrorPlan`].
pub const NEW_MIRROR: &str = "/mirrors";
/// GET from a broker: a [`StoredTopic`] for each topic in its object store.
pub const STORED_TOPICS: &str = "/api/stored-topics";
/// GET from a broker: each [`Restore`] that has begun, and has not been ended.
pub const RESTORES: &str = "/api/restores";
/// POST to a broker: the operator's word that no copy of the cluster uses the object store. Answers whether it has one.
pub const STORE_CLAIM: &str = "/api/store-claim";
/// POST a [`RestorePlan`] to a broker: the `Doubts` of each partition that has any.
pub const RESTORE_DOUBTS: &str = "/api/restore-doubts";
/// GET from a broker: the `Loss` by which a restore gets past an [`Obstacle`], unless that can be read.
pub const RESTORE_LOSS: &str = "/api/restore-loss/{mirror}/{partition}/{offset}";
/// GET from a broker: each [`StoredHistory`] of a partition of a [`StoredTopic::id`], and the damaged manifests that
/// may know more, with their keys.
pub const STORED_HISTORIES: &str = "/api/stored-histories/{cluster}/{topic}/{partition}";
/// GET from a broker: the `Uploaded` by which the object store goes beyond an offline partition's metadata, if it does.
pub const LATER_UPLOADS: &str = "/api/later-uploads/{topic}/{partition}";
/// GET from a broker: [`CheckedObjects`] for the partition's first objects that end after the offset, if any.
pub const CHECKED_OBJECTS: &str = "/api/checked-objects/{topic}/{partition}/{offset}";
/// POST the names of mirrored topics to a broker, which then compares its partitions with their source.
pub const MIRROR_COMPARISON: &str = "/mirror-comparison";
/// POST an [`Injection`].
pub const FAULT: &str = "/fault";
/// POST: simulates a power cut. Writes that were not fsynced are dropped, and the process dies.
pub const POWER_CUT: &str = "/fault/power-cut";

/// After [`ADMIN`], [`DISKS`] or a mirror's path, a slash and a broker's `boot` say which process the request is
/// meant for. Any other node refuses it, also one of a release that knows no such path.
pub fn meant_for(path: &str, boot: &str) -> String {
    format!("{path}/{boot}")
}

/// Whether [`meant_for`] may have made this path, for any process.
pub fn names_a_process(path: &str) -> bool {
    let boot = path.rsplit('/').next().unwrap_or_default();
    !boot.is_empty() && boot.bytes().all(|it| it.is_ascii_hexdigit())
}

/// A path with these values for the parameters at its end.
pub fn filled(path: &str, values: &[&dyn std::fmt::Display]) -> String {
    let fixed = path.split_once("/{").map_or(path, |(fixed, _)| fixed);
    values.iter().fold(fixed.to_owned(), |path, value| format!("{path}/{value}"))
}

/// The header with which a request to [`ADMIN`] says which index of the metadata log its client has heard of, at first 0.
/// If its subject may have changed since, nothing is done, and the reply `Overtaken` has the index to ask again with.
pub const SEEN: &str = "hawser-seen";

/// The header for [`hawser_access::NodeSecret::operators_token`], in Base64.
pub const OPERATORS_TOKEN: &str = "hawser-operator";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckedObjects {
    pub end: Offset,
    pub count: u64,
    pub bytes: u64,
    pub damage: Vec<String>,
    /// With the next, of their partition.
    pub uploaded_end: Offset,
    pub local_start: Offset,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredHistory {
    pub manifest: hawser_model::metadata::ManifestName,
    pub topic: String,
    pub partitions: u32,
    pub configs: BTreeMap<String, String>,
    /// Those of the partition's other manifests.
    pub other_configs: Vec<BTreeMap<String, String>>,
    pub greatest_time: Option<hawser_model::Timestamp>,
    /// Whether a cluster wrote it that ran on copies or backups of the disks.
    #[serde(default)]
    pub is_of_copy: bool,
    /// Its transactions in doubt, if any.
    pub in_doubt: Option<hawser_model::metadata::Loss>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestorePlan {
    pub id: hawser_model::metadata::SourceTopicId,
    pub source: hawser_model::metadata::Source,
    /// Whether any of the topic's partitions has several histories.
    pub is_forked: bool,
    /// What the restores of its cluster's other topics have given up.
    #[serde(default)]
    pub given_up: Vec<(hawser_model::metadata::SourceTopicId, hawser_model::metadata::Loss)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Restore {
    /// It has the plan.
    pub mirror: hawser_model::metadata::Mirror,
    pub source_id: hawser_model::metadata::SourceTopicId,
    pub topic: String,
    pub configs: BTreeMap<String, String>,
}

/// Where a restore cannot read on. A mirror's troubles carry it as text.
#[derive(Clone, Copy, Debug)]
pub struct Obstacle {
    pub partition: u32,
    pub offset: Offset,
}

impl Obstacle {
    pub fn within(trouble: &str) -> Option<Self> {
        let (offset, rest) =
            trouble.split_once("cannot read offset ")?.1.split_once(" of partition ")?;
        let partition = rest.split(':').next()?.parse().ok()?;
        Some(Self { partition, offset: Offset::new(offset.parse().ok()?) })
    }
}

impl std::fmt::Display for Obstacle {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "cannot read offset {} of partition {}", self.offset, self.partition)
    }
}

/// A topic that has objects.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredTopic {
    pub folder: String,
    pub id: hawser_model::metadata::SourceTopicId,
    /// Whether the cluster that answers has uploaded it.
    pub is_own: bool,
    /// Whether its cluster had deleted it, or turned its tiering off, but has not emptied the folder.
    #[serde(default)]
    pub is_deleted: bool,
    pub bytes: u64,
    pub greatest_time: Option<hawser_model::Timestamp>,
    pub name: String,
    pub partitions: u32,
    pub configs: BTreeMap<String, String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Health {
    pub cluster: String,
    pub node: NodeId,
    pub pid: u32,
    pub ready: bool,
    /// `None` if the node does not have that role.
    pub broker: Option<Phase>,
    pub controller: Option<Phase>,
    /// Where the controller keeps its store.
    pub controller_folder: Option<PathBuf>,
    pub disks: Vec<DiskHealth>,
}

/// How far one of a node's roles has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Phase {
    Starting,
    Running,
    Stopping,
    Stopped,
    /// A controller whose disk has failed.
    Failed,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiskHealth {
    pub path: PathBuf,
    #[serde(flatten)]
    pub state: DiskPhase,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case", tag = "state", content = "reason")]
pub enum DiskPhase {
    Recovering,
    Open,
    Failed(String),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UsageReport {
    /// The time that the counts cover.
    pub seconds: u64,
    #[serde(flatten)]
    pub usage: Usage,
    /// The traffic of these brokers is missing.
    pub silent: Vec<NodeId>,
    /// `None` if no controller has answered, or the cluster is still at feature level 5.
    #[serde(default)]
    pub busiest: Option<Busiest>,
}

/// Of the transactions that the user may describe.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TransactionsReport {
    #[serde(flatten)]
    pub unfinished: UnfinishedTransactions,
    /// Those that these brokers coordinate are missing.
    pub silent: Vec<NodeId>,
}

/// A new disk, or the folder of a failed one that has been repaired or replaced.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiskToOpen {
    pub path: PathBuf,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Injection {
    /// The index of the disk in the node's list of disks. `None` means all disks.
    pub disk: Option<usize>,
    #[serde(flatten)]
    pub fault: Fault,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewMirror {
    pub name: String,
    pub source: Source,
    pub selection: Selection,
    /// If set, nothing is created.
    pub is_plan: bool,
}

/// What a mirror would copy of its source as that is now.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MirrorPlan {
    /// Each with its partition count.
    pub topics: BTreeMap<String, u32>,
    pub groups: Vec<String>,
    /// What cannot be copied, or will be different here, with the topics that it concerns.
    pub remarks: BTreeMap<String, Vec<String>>,
    /// Of the source's topics whose name is taken here, those that are promoted copies.
    pub promoted: BTreeMap<String, Origin>,
    /// How the copy of each of those would differ from it.
    #[serde(default)]
    pub remarks_if_reversed: BTreeMap<String, Vec<String>>,
    /// The rights and quotas that this cluster has and the source lacks, if the mirror is to copy those.
    pub surplus: hawser_model::metadata::Permits,
}
