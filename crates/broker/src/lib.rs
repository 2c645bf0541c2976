//! A broker: serves Kafka clients from the replicas that it hosts, and replicates their logs.
//!
//! The broker is one state machine, [`Broker::step`], and does no I/O. Each module keeps one piece
//! of its state, and adds the methods that work on that piece. A request that has to wait for a
//! commit, a confirmation, a read, a timer or the controller leaves a callback, named `then`.
//!
//! | for | see |
//! |---|---|
//! | the step | `broker`, `event`, `clock`, `lifecycle` |
//! | clients | `requests`, `connections`, `authorization`, `lookup`, `coordinators` |
//! | waiting | `commit_waits`, `confirmation`, `timers`, `gather` |
//! | replicas | `replicas`, `disks`, `compaction`, `tail_budget`, `tick_budget` |
//! | other brokers | `stream`, `backfills`, `overload_detector` |
//! | the controller | `controller_link`, `metadata` |
//! | monitoring | `metrics`, `group_lag` |

mod authorization;
mod backfills;
mod broker;
mod clock;
mod cluster_time;
mod commit_waits;
mod compaction;
mod config;
mod confirmation;
mod connections;
mod controller_link;
mod coordinators;
mod disks;
mod event;
mod gather;
mod group_lag;
mod lifecycle;
mod log_start;
mod lookup;
mod metadata;
mod metrics;
mod overload_detector;
mod producer_ids;
mod replicas;
mod requests;
mod stream;
mod tail_budget;
mod tick_budget;
mod timers;

pub use broker::Broker;
pub use config::{Config, Security, Settings};
pub use disks::RecoveredDisk;
pub use event::{ConnectionId, DiskEvent, DiskSlot, Effect, Event, RequestId};
pub use group_lag::GroupOffsets;
pub use metrics::{BrokerMetrics, Counters, DiskMetrics, WaitHistogram};
pub use producer_ids::ProducerIdKey;
