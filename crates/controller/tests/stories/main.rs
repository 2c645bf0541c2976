//! Real controllers and their stores, among stand-in brokers, on a seeded network.

mod failover;
mod quorum;
mod topics;
mod world;
