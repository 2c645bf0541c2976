//! One disk: a journal that all its replicas are written to, and the segments into which that is
//! sorted when there is bandwidth to spare.
//!
//! This is plain blocking code over [`fs::FileSystem`]. It keeps no thread and reads no clock: the
//! node gives each [`WorkQueue`] a thread, and the simulator runs the queues in any order it likes.
//!
//! From the top down: `disk` is the interface, and `recovery` opens it. The state `machine` makes
//! every decision, in three parts: `commits`, `reads` and `maintenance`, which the `pacer` keeps
//! within what the device can do. Each part hands out jobs of I/O and takes them back. The `catalog`
//! says where each `segment` is, and a `walk` reads it. The formats are in `frame`, `record`,
//! `journal`, `segment_file`, `state_file` and `checkpoint`. An `inspection` recovers a disk without
//! changing it.

mod catalog;
mod checkpoint;
mod checksum;
mod command;
mod commits;
mod disk;
mod files;
mod folder;
mod frame;
pub mod fs;
mod inspection;
mod journal;
mod machine;
mod maintenance;
mod name;
mod opening;
mod options;
mod pacer;
mod policy;
mod reads;
mod record;
mod recovered;
mod recovery;
mod segment;
mod segment_file;
mod state_file;
mod turn;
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
