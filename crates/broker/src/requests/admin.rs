//! The admin requests, with which operators inspect and change topics, configs, reassignments,
//! ACLs, users and quotas.

pub mod acls;
pub mod alter_configs;
pub mod alter_partition_reassignments;
pub mod alter_replica_log_dirs;
mod broker_settings;
pub mod client_quotas;
mod controller;
pub mod create_partitions;
pub mod create_topics;
pub mod delete_records;
pub mod delete_topics;
pub mod describe_cluster;
pub mod describe_configs;
pub mod describe_log_dirs;
pub mod elect_leaders;
pub mod list_partition_reassignments;
pub mod scram_credentials;
