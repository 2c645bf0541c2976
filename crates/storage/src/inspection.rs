//! Reads a disk that no node is using.
//!
//! # Invariant
//!
//! It shows what a broker would find, since it runs the same recovery, and it changes no file.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use hawser_model::{Now, Offset};
use hawser_protocol::batch::Batch;
use parking_lot::Mutex;

use crate::catalog::Catalog;
use crate::checkpoint::CheckpointFiles;
use crate::files::Files;
use crate::fs::{BadSectorFileSystem, Claim, FileSystem, OverlayFileSystem, RealFileSystem};
use crate::opening::{OpenError, Owner};
use crate::options::Options;
use crate::recovered::{Recovered, RecoveredReplica};
use crate::recovery::{self, Opened, walk_past_gaps};
use crate::walk::Purpose;

pub struct Inspection {
    pub owner: Owner,
    pub recovered: Recovered,
    files: Files,
    catalog: Mutex<Catalog>,
    _claim: Claim,
}

impl Inspection {
    pub fn of(folder: &Path) -> Result<Self, OpenError> {
        Self::of_files(Arc::new(RealFileSystem::read_only(folder)))
    }

    pub fn of_files(fs: Arc<dyn FileSystem>) -> Result<Self, OpenError> {
        let fs = Arc::new(OverlayFileSystem::new(BadSectorFileSystem::over(fs)));
        let _claim = recovery::claim(&*fs)?;
        let unlabelled =
            || OpenError::Failed("it has no checkpoint, so is no broker's disk".into());
        let label = CheckpointFiles::load(&*fs)?.ok_or_else(unlabelled)?.label;
        let Opened { files, machine, recovered } =
            recovery::open(fs, &label.owner, label.disk, &Options::default(), Now::default())?;
        Ok(Self {
            owner: label.owner,
            recovered,
            files,
            catalog: Mutex::new(machine.catalog),
            _claim,
        })
    }

    /// Visits each intact batch from `from` on, and returns the ranges that are missing or corrupt.
    pub fn read(
        &self,
        replica: &RecoveredReplica,
        from: Offset,
        mut visit: impl FnMut(&Batch),
    ) -> io::Result<Vec<Range<Offset>>> {
        let (catalog, replica_id) = (&mut self.catalog.lock(), replica.replica_id);
        let range = from.max(replica.start).min(replica.committed)..replica.committed;
        walk_past_gaps(
            &self.files,
            catalog,
            replica_id,
            range.clone(),
            Purpose::Reading,
            &mut |it| visit(&it),
        )?;
        replica.uncommitted.iter().filter(|batch| batch.header.end() > from).for_each(visit);
        Ok(catalog.logs()[&replica_id].missing(range))
    }
}
