//! One disk: a journal that makes writes durable, and segments that keep each replica's records.
//!
//! This is plain blocking code over [`fs::FileSystem`]. It keeps no thread and reads no clock: the
//! node gives each [`WorkQueue`] a thread, and the simulator runs the queues in any order it likes.
//!
//! From the top down: `disk` is the interface, and `recovery` opens it. The work queues are
//! `commit`, `reads` and `maintenance`, and they communicate through `shared`. The `catalog` says
//! what the disk holds, and a `walk` reads it back. The formats are in `journal`, `record`,
//! `segment`, `state_file`, `remnants` and `checkpoint`. An `inspection` recovers a disk without
//! changing it.

mod catalog;
mod checkpoint;
mod checksum;
mod command;
mod commit;
mod disk;
mod folder;
pub mod fs;
mod headers;
mod inspection;
mod journal;
mod maintenance;
mod name;
mod opening;
mod options;
mod piece;
mod policy;
mod reads;
mod record;
mod recovered;
mod recovery;
mod remnants;
mod search;
mod segment;
mod shared;
mod state_file;
mod turn;
mod volume;
mod walk;
mod work_queue;

pub use command::{
    Change, Command, Completion, Headers, Priority, ReadError, ReadId, SavedState, ScrubProgress,
};
pub use command::{Compacted, CompactionOrder, Ticket, TimeMatch, TimeQuery};
pub use disk::Disk;
pub use inspection::Inspection;
pub use opening::{OpenError, Owner};
pub use options::Options;
pub use recovered::{Recovered, RecoveredReplica, RecoveredState};
pub use recovery::check_owner;
pub use work_queue::WorkQueue;
