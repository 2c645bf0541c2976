//! Elections, placement, moves and repair, decided by one controller and agreed through Raft.
//!
//! The modules, from the outside in:
//!
//! - [`Controller`] takes events and gives effects. It does no I/O and reads no clock.
//! - `quorum` agrees on a log, which the [`Store`] keeps on disk and `image` replays.
//! - `active` handles brokers' messages on the active controller, and `publisher` pushes committed
//!   metadata to them.
//! - `state_machine` turns what brokers and operators say into records.
//! - [`rules`] are the few pure functions on one partition that the durability guarantees rest on.

mod active;
mod addresses;
pub mod broker_quorum;
mod clock;
mod controller;
mod counting;
mod creation_queue;
mod event;
mod event_log;
mod heard;
mod image;
mod item;
mod leases;
mod log_start_batch;
mod loss;
mod membership;
mod notes;
mod overtaking;
mod pacing;
mod policy;
mod publisher;
mod quorum;
mod refusals;
pub mod rules;
mod served;
mod settings;
mod state_machine;
mod store;
mod timekeeper;
mod waits;
mod wall_clocks;
mod witnesses;

pub use controller::Controller;
pub use event::{Effect, Event};
pub use image::{ENTRY_SHAPE, ImageSnapshot, SNAPSHOT_SHAPE, Snapshot};
pub use quorum::is_founded;
pub use settings::Settings;
pub use store::{Store, Stored, Write};
