//! What the tests in `tests/clients` are made of. See the README beside this crate.

mod aborts;
mod admin;
mod client;
mod connection;
mod fleet;
mod ledger;
mod long_life;
mod program;
mod subject;
mod transcript;

pub use aborts::{transact_across_moves, transact_with_aborts};
pub use admin::{Admin, name};
pub use client::{Client, tool};
pub use connection::Connection;
pub use fleet::Fleet;
pub use ledger::{Ledger, read_committed, scan};
pub use long_life::live_long;
pub use program::Program;
pub use subject::Subject;
pub use transcript::{Script, Transcript, compare};

use std::time::Duration;

/// Running out of it means stuck, not slow: a client may sit out a session timeout of 45 s.
pub const PATIENCE: Duration = Duration::from_secs(180);

/// Fails with the last error, if that outlasts [`PATIENCE`].
pub fn retry<T>(attempt: impl FnMut() -> anyhow::Result<T>) -> anyhow::Result<T> {
    hawser_harness::retry_for(PATIENCE, attempt)
}
