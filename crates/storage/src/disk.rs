//! An open disk, shared by the threads that work on it.

use std::sync::Arc;

use hawser_model::{DiskId, NodeId, Now};

use crate::fs::FileSystem;
use crate::{Command, Completion, Recovered};

pub struct Disk {}

/// A kind of work. Each lane is run by one thread at a time, and none waits for another's I/O.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Makes writes durable.
    Journal,
    /// Writes segments, takes checkpoints, applies retention and scrubs.
    Upkeep,
    Reads,
}

impl Lane {
    pub const ALL: [Self; 3] = [Self::Journal, Self::Upkeep, Self::Reads];
}

/// Whose a disk is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Owner {
    pub cluster: String,
    pub node: NodeId,
}

/// Sizes and rates. The simulator shrinks them, so that rare events become common.
#[derive(Clone, Debug, Default)]
pub struct Options {}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// It is another node's or cluster's, is in use, or is of a newer format. It was not touched,
    /// and the node must not start.
    #[error("{0}")]
    Refused(String),
    /// It cannot be read or written. The node carries on without it.
    #[error("{0}")]
    Failed(String),
}

impl Disk {
    /// Recovers the disk, or labels it with `fresh_id` if it is empty.
    pub fn open(
        _fs: Arc<dyn FileSystem>,
        _owner: &Owner,
        _fresh_id: DiskId,
        _options: Options,
        _now: Now,
    ) -> Result<(Self, Recovered), OpenError> {
        todo!()
    }

    /// Queues a command. Never waits for I/O, even if the disk hangs.
    pub fn submit(&self, _command: Command) {
        todo!()
    }

    /// Does one bounded piece of a lane's work. False if there was none.
    pub fn work(&self, _lane: Lane, _now: Now, _out: &mut Vec<Completion>) -> bool {
        todo!()
    }

    /// Parks the thread until the lane may have work. False once the disk has failed or stopped.
    pub fn wait(&self, _lane: Lane, _now: Now) -> bool {
        todo!()
    }

    /// Makes every `wait` return false.
    pub fn stop(&self) {
        todo!()
    }
}
