//! A broker: serves Kafka clients from the replicas that it hosts, and replicates their logs.
//!
//! The broker is one state machine, [`Broker::step`], and does no I/O. It is made of parts that
//! each own their state. A part calls only those in the rows below its own. Results travel back up
//! as data: whatever has to wait leaves a `Waiter`, which the broker resumes when the wait is over.
//!
//! | layer | modules | in Kafka |
//! |---|---|---|
//! | in front of the step | `admission` | `RequestChannel` |
//! | the step | `broker`, `lifecycle`, `links`, `metadata`, `operator`, `group_lag` | `BrokerServer` |
//! | client requests | `requests`, `late` | `KafkaApis`, and the purgatories |
//! | copies from other clusters | `mirrors` | |
//! | groups and transactions | `coordinators`, `producer_ids` | the coordinator runtime |
//! | the replica manager | `replica_manager` | `ReplicaManager` |
//! | its parts | `backfills`, `confirmation`, `stream`, `disks`, `log_start`, `tier`, `tail_budget`, `overload_detector` | the replica fetchers, `LogManager` |
//! | the replicas | `replicas`, `commit_waits`, `fragile_writers`, `compaction` | `Partition` |
//! | lent to all | `env`: the `view`, the `outbox` and the `controller_link` | `MetadataCache`, `BrokerLifecycleManager` |
//! | plain data | `waiter`, `event`, `chore`, `config`, `metrics` | |

pub mod admission;
mod backfills;
mod broker;
mod chore;
mod clock;
mod cluster_time;
mod commit_waits;
mod compaction;
mod config;
mod confirmation;
mod controller_link;
mod coordinators;
mod disks;
mod env;
mod event;
#[cfg(test)]
mod fixtures;
mod fragile_writers;
mod generations;
mod group_lag;
mod input;
mod intakes;
mod late;
mod lease;
mod lifecycle;
mod links;
mod log_start;
mod lone_writes;
mod metadata;
mod metadata_copy;
mod metrics;
mod mirrors;
mod operator;
mod outbox;
mod overload_detector;
mod producer_ids;
mod record_ages;
mod recovered_disk;
mod replica_manager;
mod replicas;
mod requests;
mod served;
mod stream;
mod tail_budget;
mod tick_budget;
mod tier;
mod view;
mod waiter;
mod workers;

pub use broker::Broker;
pub use chore::{Chore, ChoreResult};
pub use config::{Config, ListenerId, Security, Settings};
pub use event::{Caller, ConnectionId, DiskSlot, Effect, Greeting, Proof, RequestId};
pub use group_lag::{Ends, GroupOffsets, GroupSnapshot};
pub use hawser_coordinator::partition_for;
pub use hawser_replication::prefetch;
pub use input::{DiskEvent, Event};
pub use intakes::Intakes;
pub use metrics::{BrokerMetrics, Counters, DiskMetrics, Turn, WaitHistogram, WaitingRequests};
pub use producer_ids::ProducerIdKey;
pub use recovered_disk::RecoveredDisk;
pub use requests::admin::acls::filter::Fields as AclFields;
pub use workers::{Job, Workers};
