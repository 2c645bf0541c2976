//! Where the protocol's documents are unclear, Apache Kafka 4.4.0 is the specification.
//!
//! Each script goes to both brokers. The differences that it lists are on purpose, and are the ones
//! in docs/compatibility.md.

mod groups;
mod log;
mod topics;
mod transactions;
