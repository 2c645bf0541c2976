//! Breaks a real cluster under load, records what clients saw, and checks every promise.
//!
//! [`record`] runs the clients and writes a [`history`], [`nemesis`] injects the faults, and
//! [`check`] judges a history. A [`trial`] puts them together.

pub mod check;
pub mod history;
pub mod nemesis;
pub mod record;
pub mod trial;
pub mod wire;
