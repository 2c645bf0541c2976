//! The formats in which this crate's types are stored and sent. See `docs/internals/formats.md`.
//!
//! A type with private fields has its schema beside it.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::num::{NonZeroU32, NonZeroU64};
use std::ops::Range;
use std::time::Duration;

use hawser_format::{FeatureLevel, FeatureLevels, schema};

use crate::Suspects;
use crate::cluster_time::{AgeAdjustments, Interruption};
use crate::compaction::CompactionMarks;
use crate::epoch::{BrokerEpoch, LeaderEpoch, LogPosition, PartitionEpoch};
use crate::id::{DiskId, MetadataLogId, NodeId, Nonce, PartitionId, ReplicaId, TopicId};
use crate::leader_gaps::{LeaderGap, LeaderGaps};
use crate::metadata::*;
use crate::offset::Offset;
use crate::producer::{ProducerEpoch, ProducerId, ProducerIdentity, ProducerRange, Recreation};
use crate::time::Timestamp;
use crate::topic_settings::{Cleanup, Compaction, Retention, TimestampKind, TopicSettings};

// Positions.
schema! {
    fixed PartitionId { topic: TopicId, index: u32 }
    fixed LogPosition { epoch: LeaderEpoch, end: Offset }
    fixed LogStart { epoch: LeaderEpoch, offset: Offset }
    fixed Position { term: u64, index: u64 }
    fixed ProducerIdentity { id: ProducerId, epoch: ProducerEpoch }
    struct Witness {
        0 metadata_log_id: MetadataLogId, 1 position: Position, 2 last_structural: Position,
    }
    struct CompactionMarks {
        0 purged: Offset, 1 clean: Offset, 2 goal: Offset, 3 has_tombstones: bool,
        4 agreed: Option<(Offset, Timestamp)>,
    }
}

// The cluster time.
schema! {
    struct AgeAdjustments {
        0 began_at: Timestamp, 1 suspension: Interruption, 2 outage: Interruption,
        3 short_suspensions: [Interruption; 3] [since 5],
    }
    struct Interruption { 0 stamps_before: Timestamp, 1 length: Duration }
}

// The metadata log.
schema! {
    struct Change { 0 position: Position, 1 records: Vec<Record> }
    enum Record {
        0 Genesis(id: MetadataLogId),
        1 Controllers(all: Vec<Controller>),
        2 Broker(broker: Box<Broker>),
        3 RemoveBroker(id: NodeId),
        4 Topic { 0 id: TopicId, 1 name: String, 2 settings: Box<TopicSettings> },
        5 RemoveTopic(id: TopicId),
        6 Throttle(throttle: Throttle),
        7 Quota(quota: Box<Quota>),
        8 Partition(id: PartitionId, partition: Partition),
        9 LogStart(id: PartitionId, start: LogStart),
        10 Access(change: Box<AccessChange>),
        11 FeatureLevel(level: FeatureLevel),
        12 Secret(secret: ClusterSecret),
        13 TopicDefaults(configs: BTreeMap<String, String>),
        14 NewcomersCounted,
        20 Mirror(mirror: Box<Mirror>),
        21 RemoveMirror(name: String),
        22 Origin(id: TopicId, origin: Box<Origin>),
        23 NewFingerprints,
        45 Tiered(id: PartitionId, tiered: Box<Tiered>),
        46 FolderPurged(folder: TopicFolder),
        55 Intent(intent: crate::metadata::Intent, value: Option<u32>) [since 5],
        60 Configs { 0 group: Option<String>, 1 values: BTreeMap<String, String> },
        70 SetAside { 0 id: TopicId, 1 name: String } [since 6],
        71 LeftDenials {
            0 source_cluster: String, 1 denials: std::collections::BTreeSet<crate::metadata::Acl>,
        } [since 6],
    }
}

// Nodes and disks.
schema! {
    struct Address { 0 host: String, 1 port: u16 }
    struct Controller { 0 id: NodeId, 1 peer: Address, 2 state: ControllerState }
    enum ControllerState { 0 Joining, 1 Voter, 2 Leaving }
    struct Broker {
        0 id: NodeId, 1 broker_epoch: BrokerEpoch, 2 boot: Nonce, 3 state: BrokerState,
        4 rack: Option<String>, 5 kafka: Address, 6 peer: Address, 7 disks: BTreeMap<DiskId, Disk>,
        8 feature_levels: FeatureLevels,
        9 chosen_range: Option<ProducerRange> [optional],
        10 listeners: BTreeMap<String, Address> [optional],
        11 first_disks: Vec<DiskId> [since 5],
        45 has_object_store: bool [optional],
    }
    enum BrokerState { 0 Live, 1 Stopping, 2 Fenced }
    struct Disk {
        0 path: String, 1 state: DiskState, 2 broker_epoch: BrokerEpoch, 3 disk_session: Nonce,
        4 is_slow: bool [since 6],
    }
    enum DiskState { 0 Online, 1 Stalled, 2 Starved, 3 Full, 4 Absent, 5 Failed, 6 Replaced }
}

// Topics.
schema! {
    struct Topic {
        0 id: TopicId, 1 name: String, 2 recreation: Option<Recreation>, 3 settings: TopicSettings,
        4 ever_compacted: bool, 5 partitions: Vec<Partition>,
        10 origin: Option<Box<Origin>> [optional], 11 tier_generation: u32 [optional],
        20 has_mixed_timestamps: bool [since 5],
    }
    struct TopicSettings {
        0 overrides: BTreeMap<String, String>, 1 min_isr: u8, 2 max_batch_bytes: u32,
        3 timestamps: TimestampKind, 4 cleanup: Cleanup, 5 retention: Retention,
        6 compaction: Compaction, 7 intake: crate::Intake [optional],
        8 tiering: crate::Tiering [optional],
    }
    enum TimestampKind { 0 CreateTime, 1 LogAppendTime }
    struct Cleanup { 0 delete: bool, 1 compact: bool }
    struct Retention {
        0 age: Option<Duration>, 1 bytes: Option<u64>, 2 segment_age: Duration, 3 segment_bytes: u64,
    }
    struct Compaction {
        0 min_age: Duration, 1 max_age: Duration, 2 tombstone_age: Duration, 3 dirty_thousandths: u16,
    }
}

// Partitions.
schema! {
    struct Partition {
        0 version: PartitionEpoch, 1 epoch: LeaderEpoch, 2 leader: Option<ReplicaId>,
        3 replicas: Vec<Replica>, 4 min_isr: u8, 5 known_committed: LogPosition, 6 start: LogStart,
        7 written_off: Option<Box<WriteOff>>, 8 moving: Option<Box<Move>>,
        9 evidence: Evidence [optional], 10 skips: Vec<OffsetSkip> [optional],
        20 leader_gaps: LeaderGaps [optional], 21 tiered: Option<Box<Tiered>> [optional],
    }
    struct LeaderGaps { 0 gaps: Vec<LeaderGap> }
    struct LeaderGap { 0 from: Timestamp, 1 until: Timestamp, 2 longest: Option<Duration> }
    struct Evidence {
        0 commit_bounds: Vec<CommitBound>, 1 damaged_ends: Vec<ReplicaId>,
        3 severed: Vec<SeveredLog> [optional], 5 forced: Vec<ForcedElection> [optional],
        6 set_aside: Vec<SetAside> [optional], 7 may_list_former_holders: bool [optional],
        8 stand_in: Option<ReplicaId> [optional],
        9 vouchers: Option<Box<Vouchers>> [optional],
    }
    struct Vouchers { 0 replicas: Vec<ReplicaId>, 1 needed: u32 }
    struct ForcedElection {
        0 epoch: LeaderEpoch, 1 last_batch: LogPosition, 2 committed: Offset, 3 resumed_at: Offset,
    }
    struct SetAside { 0 replica_id: ReplicaId, 1 broker: NodeId, 2 disk: DiskId, 3 offsets: Range<Offset> }
    struct SeveredLog { 0 replica_id: ReplicaId, 1 reach: LogPosition }
    struct CommitBound { 0 holder: ReplicaId, 1 last: LogPosition }
    struct OffsetSkip { 0 epoch: LeaderEpoch, 1 from: LogPosition, 2 to: Offset }
    struct Replica { 0 id: ReplicaId, 1 node: NodeId, 2 disk: DiskId, 3 state: ReplicaState }
    enum ReplicaState { 0 InSync, 1 Eligible, 2 Doubtful, 3 Behind }
    struct WriteOff {
        0 gaps: Vec<Range<Offset>>, 1 truncation: Option<Truncation>,
        2 hidden: Vec<TornTransaction> [optional],
        3 in_doubt: Vec<TornTransaction> [optional],
        4 unmarked: Vec<TornTransaction> [optional],
        5 committed: Vec<TornTransaction> [optional],
        6 markers_before: Vec<(Offset, crate::TransactionSerial)> [since 5],
        7 uncompacted: Vec<Offset> [since 5],
        8 serials: Vec<(Offset, crate::TransactionSerial)> [since 6],
        9 torn_elsewhere: Vec<TornTransaction> [since 6],
        10 suspects: Vec<(TornTransaction, Suspects)> [since 6],
    }
    struct Suspects {
        0 after: crate::TransactionSerial, 1 last: Option<crate::TransactionSerial>, 2 has_committed: bool,
    }
    struct TornTransaction { 0 producer: ProducerId, 1 offsets: Range<Offset> }
    struct Truncation { 0 at: Offset, 1 epoch: LeaderEpoch }
    struct Move { 0 original: Vec<ReplicaId>, 1 target: Vec<ReplicaId>, 2 reason: MoveReason }
    enum MoveReason { 0 Requested, 1 Repair, 2 Drain, 3 Balance, 4 Spread }
}

// Throttles and quotas.
schema! {
    struct Throttle { 0 broker: Option<NodeId>, 1 flow: Flow, 2 bytes_per_second: Option<NonZeroU64> }
    enum Flow { 0 Out, 1 In, 2 BetweenDisks }
    struct Quota { 0 entity: Entity, 1 measure: QuotaKind, 2 per_second: Option<NonZeroU64> }
    struct Entity { 0 user: Option<EntityName>, 1 client_id: Option<EntityName> }
    enum EntityName { 0 Default, 1 Named(name: String) }
    enum QuotaKind { 0 ProducedBytes, 1 FetchedBytes, 2 Requests }
}

// Users and ACLs. The variants' numbers are Kafka's codes.
schema! {
    enum AccessChange {
        0 AddAcl(acl: Acl),
        1 RemoveAcl(acl: Acl),
        2 Credential { 0 user: String, 1 hash: ScramHash, 2 credential: Option<Credential> },
    }
    struct Account { 0 created: AccessVersion, 1 credentials: BTreeMap<ScramHash, Credential> }
    struct Credential {
        0 salt: Vec<u8>, 1 iterations: NonZeroU32, 2 stored_key: Vec<u8>, 3 server_key: Vec<u8>,
    }
    enum ScramHash { 1 Sha256, 2 Sha512 }
    struct Acl { 0 pattern: Pattern, 1 user: String, 2 rule: Rule }
    struct Pattern { 0 kind: ResourceKind, 1 matching: Matching, 2 name: String }
    struct Rule {
        0 permission: Permission, 1 operation: Operation, 2 host: Option<IpAddr>,
        3 prefix: Option<u8> [since 6],
    }
    enum ResourceKind { 2 Topic, 3 Group, 4 Cluster, 5 TransactionalId }
    enum Matching { 3 Literal, 4 Prefixed }
    enum Permission { 2 Deny, 3 Allow }
    enum Operation {
        2 All, 3 Read, 4 Write, 5 Create, 6 Delete, 7 Alter, 8 Describe, 9 ClusterAction,
        10 DescribeConfigs, 11 AlterConfigs, 12 IdempotentWrite,
    }
}
