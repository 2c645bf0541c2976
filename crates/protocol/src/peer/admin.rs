//! What a broker asks of the controller on a client's or an operator's behalf.

mod configs;
mod destruction;
mod in_doubt;
mod metadata_wait;
mod mirror;
mod operation;
mod status;
mod tier;

use std::collections::BTreeMap;

use hawser_model::metadata::{AccessChange, LogStart, Quota};
use hawser_model::{NodeId, PartitionId, ProducerId, Retention, TopicId, TopicSettings};
use serde::{Deserialize, Serialize};

use crate::kafka::ErrorCode;

pub use configs::{ActiveController, SettingsChange};
pub use in_doubt::{Doubt, DoubtReport, TransactionInDoubt, TransactionStatus};
pub use metadata_wait::{MetadataWait, Recovery};
pub use mirror::{CutOver, Doubted, Judged, MirrorChange, SourceTopic, Unshared};
pub use operation::{BrokerLoad, Operation, Place, Plan, PlannedMove, Resume};
pub use status::{
    BrokerStatus, DiskStatus, MoveStatus, Slowness, Status, Totals, UnderReplicatedPartition,
};
pub use status::{
    ClockStatus, FeatureStatus, OfflineCause, Removal, SetAsideRecords, SkippedOffsets, WrongClock,
};
pub use tier::{TierChange, TierProposal, UploadLag};

/// How many partitions one request can always create, as in Kafka. They appear in one step of each
/// broker, which this keeps short.
pub const MOST_NEW_PARTITIONS: u32 = 10_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Changes nothing. The answer carries a metadata position that was committed after the request
    /// arrived, so a broker that has applied that position is up to date.
    Barrier,
    CreateTopics {
        topics: Vec<NewTopic>,
        validate_only: bool,
    },
    DeleteTopics(Vec<TopicId>),
    CreatePartitions {
        topics: Vec<NewPartitions>,
        validate_only: bool,
    },
    AlterTopics {
        topics: Vec<ConfigChange>,
        validate_only: bool,
    },
    /// Answered with a plan for each change, which says what it does to topics.
    AlterSettings {
        changes: Vec<SettingsChange>,
        validate_only: bool,
    },
    /// A barrier that is answered with [`Reply::Controller`].
    DescribeController,
    /// Sent only by partition leaders. The metadata then shows which proposals were granted.
    AdvanceLogStarts(Vec<StartProposal>),
    /// Sent only by brokers themselves, and answered likewise.
    Tier(Vec<TierChange>),
    /// Changes users and ACLs. Each inner list takes effect atomically.
    ChangeAccess(Vec<Vec<AccessChange>>),
    /// Changes client quotas. There is one inner list for each entity.
    SetQuotas(Vec<Vec<Quota>>),
    /// Carries out each operation in turn, or with `dry_run` only says what it would do.
    Operate {
        operations: Vec<Operation>,
        dry_run: bool,
    },
    Status,
    /// Passed on to every controller, and answered by the broker at once.
    Recover(Box<Recovery>),
    /// Answered by the broker: all of this producer's, in the partitions that it leads.
    TransactionsInDoubt(ProducerId),
    /// Changes the mirror of this name.
    Mirror(String, MirrorChange),
}

impl Request {
    /// Whether it changes nothing, or only moves a value in one direction.
    pub fn is_harmless_to_repeat(&self) -> bool {
        match self {
            Self::Barrier
            | Self::Status
            | Self::DescribeController
            | Self::Recover(_)
            | Self::TransactionsInDoubt(_)
            | Self::AdvanceLogStarts(_)
            | Self::Tier(_) => true,
            Self::CreateTopics { validate_only, .. }
            | Self::CreatePartitions { validate_only, .. }
            | Self::AlterSettings { validate_only, .. }
            | Self::AlterTopics { validate_only, .. } => *validate_only,
            Self::Operate { dry_run, .. } => *dry_run,
            // The broker's next survey of the source corrects a stale one.
            Self::Mirror(_, change) => matches!(change, MirrorChange::Follow(_)),
            Self::DeleteTopics(_) | Self::ChangeAccess(_) | Self::SetQuotas(_) => false,
        }
    }

    /// Whether it may take a right away, now or in an earlier try. It is then answered only once every
    /// change of users and ACLs is in force, which can take longer than a lease.
    pub fn may_revoke(&self) -> bool {
        use MirrorChange::{Delete, Discard, Permit, Promote};
        match self {
            Self::Mirror(_, it) => matches!(it, Delete | Discard { .. } | Permit(_) | Promote(_)),
            other => matches!(other, Self::ChangeAccess(_)),
        }
    }
}

/// The answer to a [`Request`]. Lists are in the order of the request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Done,
    Created(Vec<Result<CreatedTopic, Rejection>>),
    Each(Vec<Result<(), Rejection>>),
    Plans(Vec<Result<Plan, Rejection>>),
    Status(Box<Status>),
    Controller(Box<ActiveController>),
    /// Made by the broker and not the controller: the client is not authorized.
    Forbidden(Rejection),
    /// Made by the broker: no controller serves it, and they say why.
    Waiting(Box<MetadataWait>),
    TransactionsInDoubt(Vec<TransactionInDoubt>),
    /// Nothing was done, since the request might undo the change at this index of the metadata log.
    /// The broker asks again if its client still waits.
    Overtaken(u64),
}

impl Reply {
    /// In place of the index in [`Self::Overtaken`]: the request would undo that change.
    pub const UNDOES: u64 = u64::MAX;
}

/// A leader's proposal to delete the committed records before an offset.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StartProposal {
    pub partition: PartitionId,
    pub start: LogStart,
    pub reason: DeletionReason,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DeletionReason {
    /// The records have expired under these limits.
    Retention(Retention),
    DeleteRecords,
    /// A mirror's source has deleted them.
    Source,
    /// A tiered log's disk remembers their deletion, which restored controllers have forgotten.
    Forgotten,
}

/// Why nothing was changed, and what to do about it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rejection {
    /// One of Kafka's error codes.
    pub code: i16,
    pub message: String,
}

impl Rejection {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code: code.code(), message: crate::kafka::shortened(message.into()) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewTopic {
    pub name: String,
    pub layout: Layout,
    /// The topic's config overrides, under Kafka's names.
    pub settings: BTreeMap<String, String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Layout {
    /// The controller places the replicas. `None` takes the cluster's default.
    Counts { partitions: Option<u32>, replicas: Option<u16> },
    /// The brokers of each partition.
    Assigned(Vec<Vec<NodeId>>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CreatedTopic {
    /// `None` if the request was `validate_only`.
    pub id: Option<TopicId>,
    pub partitions: u32,
    pub replicas: u16,
    pub settings: TopicSettings,
}

/// Raises a topic's partition count to `total`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewPartitions {
    pub topic: TopicId,
    pub total: u32,
    /// The brokers of each new partition.
    pub assigned: Option<Vec<Vec<NodeId>>>,
}

/// A change to a topic's settings, under Kafka's names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfigChange {
    pub topic: TopicId,
    /// If set, every config that `edits` does not name goes back to the cluster's default.
    pub replace_all: bool,
    pub edits: Vec<(String, Edit)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edit {
    Set(String),
    /// Goes back to the cluster's default.
    Delete,
    /// Adds items to a comma-separated list.
    Append(String),
    /// Takes items out of a comma-separated list.
    Subtract(String),
}

hawser_format::schema! {
    enum Request {
        0 Barrier,
        1 CreateTopics { 0 topics: Vec<NewTopic>, 1 validate_only: bool },
        2 DeleteTopics(list: Vec<TopicId>),
        3 CreatePartitions { 0 topics: Vec<NewPartitions>, 1 validate_only: bool },
        4 AlterTopics { 0 topics: Vec<ConfigChange>, 1 validate_only: bool },
        5 AdvanceLogStarts(list: Vec<StartProposal>),
        7 ChangeAccess(list: Vec<Vec<AccessChange>>),
        8 SetQuotas(list: Vec<Vec<Quota>>),
        9 Operate { 0 operations: Vec<Operation>, 1 dry_run: bool },
        10 Status,
        20 Recover(consent: Box<Recovery>),
        21 TransactionsInDoubt(producer: ProducerId),
        30 Mirror(name: String, change: MirrorChange),
        45 Tier(list: Vec<TierChange>),
        60 AlterSettings { 0 changes: Vec<SettingsChange>, 1 validate_only: bool },
        61 DescribeController,
    }
    enum Reply {
        0 Done,
        1 Created(list: Vec<Result<CreatedTopic, Rejection>>),
        2 Each(list: Vec<Result<(), Rejection>>),
        3 Plans(list: Vec<Result<Plan, Rejection>>),
        4 Status(status: Box<Status>),
        5 Forbidden(rejection: Rejection),
        20 Waiting(wait: Box<MetadataWait>),
        21 TransactionsInDoubt(list: Vec<TransactionInDoubt>),
        60 Controller(active: Box<ActiveController>),
        70 Overtaken(index: u64) [since 5],
    }
    struct StartProposal { 0 partition: PartitionId, 1 start: LogStart, 2 reason: DeletionReason }
    enum DeletionReason { 0 Retention(retention: Retention), 1 DeleteRecords, 2 Source, 3 Forgotten }
    struct Rejection { 0 code: i16, 1 message: String }
    struct NewTopic { 0 name: String, 1 layout: Layout, 2 settings: BTreeMap<String, String> }
    enum Layout {
        0 Counts { 0 partitions: Option<u32>, 1 replicas: Option<u16> },
        1 Assigned(list: Vec<Vec<NodeId>>),
    }
    struct CreatedTopic {
        0 id: Option<TopicId>, 1 partitions: u32, 2 replicas: u16, 3 settings: TopicSettings,
    }
    struct NewPartitions { 0 topic: TopicId, 1 total: u32, 2 assigned: Option<Vec<Vec<NodeId>>> }
    struct ConfigChange { 0 topic: TopicId, 1 replace_all: bool, 2 edits: Vec<(String, Edit)> }
    enum Edit { 0 Set(value: String), 1 Delete, 2 Append(value: String), 3 Subtract(value: String) }
}
