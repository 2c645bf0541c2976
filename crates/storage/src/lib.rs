//! One disk: a journal that makes writes durable, and segments that keep each copy's history.
//!
//! This is plain blocking code over [`fs::FileSystem`]. It starts no thread and reads no clock:
//! the node gives each [`Lane`] a thread, and the simulator runs the lanes in any order it likes.

mod command;
mod disk;
pub mod fs;
mod recovered;

pub use command::{Change, Command, Completion, Priority, ReadError, ReadId, SavedState};
pub use command::{Ticket, TimeMatch, TimeQuery};
pub use disk::{Disk, Lane, OpenError, Options, Owner};
pub use recovered::{Recovered, RecoveredCopy, RecoveredState};
