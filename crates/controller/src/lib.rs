//! Elections, placement, moves and repair, decided by one controller and agreed through Raft.
//!
//! From the outside in:
//!
//! - [`Controller`] takes events and gives effects. It does no I/O and reads no clock.
//! - `quorum` agrees on a log, which the [`Store`] keeps and the `ledger` replays.
//! - `active` is the leader's side of the talk with brokers; its `feed` pushes them the ledger.
//! - `decider` turns what brokers and operators say into records.
//! - [`rules`] are the few pure functions on one partition that the promises rest on.

mod active;
mod clock;
mod controller;
mod decider;
mod event;
mod feed;
mod intake;
mod ledger;
mod log_start_batch;
mod membership;
mod notes;
mod quorum;
pub mod rules;
mod settings;
mod store;
mod timekeeper;
mod timeline;

pub use controller::Controller;
pub use event::{Effect, Event};
pub use settings::Settings;
pub use store::{Store, Stored, Write};
