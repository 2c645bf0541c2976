//! Converts a stopped node's disks from feature levels 2 and 3 to the current format. No other crate
//! knows those levels.
//!
//! `old` reads a broker's files, `replay` makes a `plan` of them, and `broker` writes everything
//! again. `controller` converts the metadata log. Both leave encoded values to `values`.
//!
//! # Invariant
//!
//! After a crash at any point a folder is as the earlier release left it, or is converted, or is refused
//! by both releases until the migration has been repeated.

mod broker;
mod controller;
mod copy;
mod old;
mod plan;
mod replay;
mod values;

use std::sync::Arc;
use std::{fmt, io};

use anyhow::Result;
use hawser_storage::Owner;
use hawser_storage::fs::{Access, BadSectorFileSystem, Claim, FileSystem};

/// A broker's disk or a controller's store, which no node can open meanwhile.
pub struct Folder {
    fs: Arc<dyn FileSystem>,
    _claim: Claim,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Outcome {
    Empty,
    AlreadyCurrent,
    /// Each warning tells of something that could not be read.
    Converted {
        warnings: Vec<String>,
    },
}

impl Folder {
    /// Fails with [`io::ErrorKind::WouldBlock`] if a node is using it.
    pub fn lock(fs: Arc<dyn FileSystem>) -> io::Result<Self> {
        Ok(Self { _claim: fs.lock()?, fs: BadSectorFileSystem::over(fs) })
    }

    /// Fails if a migration would be refused, and returns what it would warn of in the metadata log. It
    /// changes nothing.
    pub fn check(&self, owner: &Owner) -> Result<Vec<String>> {
        let (outcome, _) = controller::check(&*self.fs, owner)?;
        _ = broker::check(&*self.fs, owner)?;
        Ok(if let Outcome::Converted { warnings } = outcome { warnings } else { Vec::new() })
    }

    /// `progress` is told how many bytes have been read, and how many there are.
    pub fn migrate(&self, owner: &Owner, progress: &mut dyn FnMut(u64, u64)) -> Result<Outcome> {
        let store = controller::migrate(&*self.fs, owner)?;
        let disk = broker::migrate(&self.fs, owner, progress)?;
        Ok(if disk == Outcome::Empty { store } else { disk })
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Empty => write!(f, "holds no data"),
            Self::AlreadyCurrent => write!(f, "has the current format already"),
            Self::Converted { warnings } => {
                write!(f, "migrated")?;
                warnings.iter().try_for_each(|warning| write!(f, "\n  warning: {warning}"))
            }
        }
    }
}

/// Replaces a file atomically and durably.
fn replace(fs: &dyn FileSystem, name: &str, bytes: &[u8]) -> io::Result<()> {
    const DRAFT: &str = "migration.draft";
    let file = fs.create(DRAFT, Access::Buffered)?;
    file.write_at(0, bytes)?;
    file.sync()?;
    fs.rename(DRAFT, name)?;
    fs.sync_folder()
}
