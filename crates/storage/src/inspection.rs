//! Reads a disk that no node is using.
//!
//! # Invariant
//!
//! It shows what a broker would find, since it runs the same recovery, and it changes no file.

use std::io;
use std::ops::{ControlFlow, Range};
use std::path::Path;
use std::sync::Arc;

use hawser_model::{Now, Offset};
use hawser_protocol::batch::Batch;

use crate::checkpoint::CheckpointFiles;
use crate::fs::{Claim, OverlayFileSystem};
use crate::shared::Shared;
use crate::walk::Walk;
use crate::{OpenError, Options, Owner, Recovered, RecoveredReplica, recovery};

pub struct Inspection {
    pub owner: Owner,
    pub recovered: Recovered,
    shared: Shared,
    _claim: Claim,
}

impl Inspection {
    pub fn of(folder: &Path) -> Result<Self, OpenError> {
        let fs = Arc::new(OverlayFileSystem::new(folder));
        let claim = recovery::claim(&*fs)?;
        let unlabelled =
            || OpenError::Failed("it has no checkpoint, so is no broker's disk".into());
        let label = CheckpointFiles::load(&*fs)?.ok_or_else(unlabelled)?.label;
        let opened =
            recovery::open(fs, &label.owner, label.disk, &Options::default(), Now::default())?;
        Ok(Self {
            owner: label.owner,
            recovered: opened.recovered,
            shared: opened.shared,
            _claim: claim,
        })
    }

    /// Visits each intact batch from `from` on, and returns the ranges that are missing or corrupt.
    pub fn read(
        &self,
        replica: &RecoveredReplica,
        from: Offset,
        mut visit: impl FnMut(&Batch),
    ) -> io::Result<Vec<Range<Offset>>> {
        let mut rest = from.max(replica.start).min(replica.committed)..replica.committed;
        let mut lacking = Vec::new();
        loop {
            let mut walk = Walk::new(&self.shared, replica.replica_id, rest.clone());
            let _stopped_at_a_gap = walk.run(|batch| {
                visit(&batch);
                ControlFlow::Continue(())
            })?;
            let gaps =
                self.shared.catalog.lock().logs()[&replica.replica_id].missing(walk.range.clone());
            let gap = gaps.into_iter().next().unwrap_or(walk.range);
            if gap.is_empty() {
                break;
            }
            rest.start = gap.end;
            lacking.push(gap);
        }
        replica.uncommitted.iter().filter(|batch| batch.header.end() > from).for_each(visit);
        Ok(lacking)
    }
}
