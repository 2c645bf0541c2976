//! Judges share groups by what was sent and answered. `README.md` has the rules.
//!
//! A [`Member`] makes requests, a [`Recorder`] turns anybody's requests and responses into a [`History`], and
//! [`check()`] lists what that history rules out. Those three do no I/O and read no clock. The [`driver`] runs them
//! against a real cluster.

mod check;
pub mod driver;
pub mod history;
mod member;
mod recorder;

pub use check::{Rule, Tally, Violation, check};
pub use history::History;
pub use member::{Member, POISON, Step};
pub use recorder::{Decoder, Recorder, Request, Response, decode};
