//! The replication stream between two brokers, which carries new batches for all the partitions
//! that they share. The follower sends a `Pull` (Kafka's replica fetch request), and the leader
//! sends a `Feed` (the response).

mod feeds;
mod pulls;

pub use feeds::{Fed, Feeds, Probe};
pub use pulls::Pulls;
