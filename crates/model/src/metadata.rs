//! The cluster's metadata: what the controllers have decided, as every node sees it.
//!
//! # Invariant
//!
//! A [`Cluster`] equals a replay of the metadata log up to its position. One function,
//! [`Cluster::apply`], does that replay on controllers and brokers alike.

mod access;
mod acl;
mod broker;
mod cluster;
mod configs;
mod controller;
mod evidence;
mod intents;
mod mirror;
mod partition;
mod permits;
mod quotas;
mod record;
mod reused_names;
mod secret;
mod throttles;
mod tier;

pub use access::{
    Access, AccessChange, AccessVersion, Account, Credential, CredentialForm, SaltForm, ScramHash,
};
pub use acl::{Acl, Grants, Matching, Operation, Pattern, Permission, ResourceKind, Rule};
pub use broker::{Address, Broker, BrokerState, Disk, DiskState, NamedListeners};
pub use cluster::{Cluster, Topic, UsedRanges};
pub use configs::Configs;
pub use controller::{Controller, ControllerState};
pub use evidence::{
    CommitBound, Evidence, ForcedElection, OffsetSkip, SetAside, SeveredLog, Vouchers,
};
pub use intents::{Intent, Intents, Sought};
pub use mirror::{
    Concealed, Cut, Findings, Halt, HaltCause, Mirror, MirrorState, Origin, Selection, Source,
    SourceLogin, SourceTls, SourceTopicId,
};
pub use partition::{
    LogStart, Move, MoveReason, Partition, Replica, ReplicaState, TornTransaction, Truncation,
    WriteOff, count_brokers,
};
pub use permits::Permits;
pub use quotas::{Entity, EntityName, Quota, QuotaKind, Quotas, Rates};
pub use record::{Change, Position, Record, Witness};
pub use reused_names::ReusedNames;
pub use secret::ClusterSecret;
pub use throttles::{Flow, Throttle, Throttles};
pub use tier::{Doubts, Loss, ManifestName, Tiered, TopicFolder, Unended, Uploaded};
