//! A deterministic simulator. It runs the real brokers, controllers and storage in one thread, over
//! simulated clocks, wires and disks, and checks Hawser's promises as it goes.
//!
//! - [`world`] stands in for the node crate, and [`clients`] for Kafka's.
//! - [`checks`] watch every wire and disk, and panic at the first broken promise.
//! - [`run()`] draws a cluster, a workload and [`faults`] from a seed; a [`Campaign`] runs many.
//! - Some seeds go on to a second cluster, which loses its disks or has a fault that never ends.
//! - [`story`] is for scenarios written by hand.
//! - A [`LongMove`] leaves out storage, so as to move terabytes.

pub mod agenda;
mod campaign;
pub mod checks;
pub mod clients;
mod coverage;
pub mod dice;
pub mod faults;
pub mod log;
mod long_move;
pub mod overdue;
mod plan;
mod ruin;
mod run;
mod setup;
pub mod world;

pub use campaign::{Campaign, Findings};
pub use coverage::Coverage;
pub use dice::Dice;
pub use long_move::LongMove;
pub use run::{Outcome, run};
pub use setup::{Setup, Stalls, peer_address};
pub use world::{Sim, story};
