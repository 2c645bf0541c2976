//! Real controllers and their stores, among stand-in brokers, on a seeded network.

mod access;
mod broadcasts;
mod chaos;
mod event_log;
mod failover;
mod gate;
mod healing;
mod keyless;
mod large;
mod moves;
mod peers;
mod policy;
mod quorum;
mod racks;
mod reach;
mod resizing;
mod shares;
mod sieges;
mod slices;
mod stalls;
mod topic_defaults;
mod topics;
mod voters;
mod world;
