//! An open disk, shared by the threads that work on it.
//!
//! # Invariant
//!
//! The first error other than a lack of room retires the disk: it is reported once, no lane
//! starts any more work, and nothing else is reported after it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use hawser_model::{DiskId, NodeId, Now};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::commit::Committer;
use crate::fs::{Claim, FileSystem};
use crate::reads::Reader;
use crate::recovery::{self, Opened};
use crate::shared::Shared;
use crate::upkeep::Upkeep;
use crate::{Command, Completion, Options, Recovered};

pub struct Disk {
    shared: Shared,
    /// Each of these is held across I/O, but only by its own lane.
    committer: Mutex<Committer>,
    upkeep: Mutex<Upkeep>,
    reader: Mutex<Reader>,
    has_failed: AtomicBool,
    is_stopped: AtomicBool,
    _claim: Claim,
}

/// A kind of work. Each lane is run by one thread at a time, and none waits for another's I/O.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Makes writes durable.
    Journal,
    /// Writes segments, takes checkpoints, applies retention and scrubs.
    /// It has work once every [`Options::tick`], even without commands.
    Upkeep,
    Reads,
}

impl Lane {
    pub const ALL: [Self; 3] = [Self::Journal, Self::Upkeep, Self::Reads];
}

/// Whose a disk is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    pub cluster: String,
    pub node: NodeId,
}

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

impl From<io::Error> for OpenError {
    fn from(error: io::Error) -> Self {
        Self::Failed(error.to_string())
    }
}

impl Disk {
    /// Recovers the disk, or labels it with `fresh_id` if it is empty.
    /// It is in use until this is dropped.
    pub fn open(
        fs: Arc<dyn FileSystem>,
        owner: &Owner,
        fresh_id: DiskId,
        options: Options,
        now: Now,
    ) -> Result<(Self, Recovered), OpenError> {
        let claim = recovery::claim(&*fs)?;
        let Opened { shared, committer, upkeep, recovered } =
            recovery::open(fs, owner, fresh_id, &options, now)?;
        let disk = Self {
            shared,
            committer: Mutex::new(committer),
            upkeep: Mutex::new(upkeep),
            reader: Mutex::default(),
            has_failed: AtomicBool::new(false),
            is_stopped: AtomicBool::new(false),
            _claim: claim,
        };
        Ok((disk, recovered))
    }

    /// Queues a command. Never waits for I/O, even if the disk hangs.
    pub fn submit(&self, command: Command) {
        if !self.has_failed.load(Ordering::Acquire) {
            self.shared.submit(command);
        }
    }

    /// Does one bounded piece of a lane's work. False if there was none.
    pub fn work(&self, lane: Lane, now: Now, out: &mut Vec<Completion>) -> bool {
        if self.has_failed.load(Ordering::Acquire) {
            return false;
        }
        let earlier = out.len();
        let worked = match lane {
            Lane::Journal => self.committer.lock().work(&self.shared, now.instant, out),
            Lane::Upkeep => self.upkeep.lock().work(&self.shared, now, out),
            Lane::Reads => self.reader.lock().work(&self.shared, out),
        };
        if self.has_failed.fetch_or(worked.is_err(), Ordering::AcqRel) {
            out.truncate(earlier);
            return false;
        }
        worked.unwrap_or_else(|error| {
            out.push(Completion::Failed { reason: error.to_string() });
            self.stop();
            true
        })
    }

    /// Parks the thread until the lane may have work. False once the disk has failed or stopped.
    pub fn wait(&self, lane: Lane, now: Now) -> bool {
        if !self.is_stopped.load(Ordering::Acquire) {
            let timeout =
                (lane == Lane::Upkeep).then(|| self.upkeep.lock().next_tick - now.instant);
            self.shared.wait(lane, timeout);
        }
        !self.is_stopped.load(Ordering::Acquire)
    }

    /// Makes every `wait` return false.
    pub fn stop(&self) {
        self.is_stopped.store(true, Ordering::Release);
        Lane::ALL.into_iter().for_each(|lane| self.shared.wake(lane));
    }
}
