//! A program of its own, since the time is that of the whole process.

use std::sync::Arc;
use std::time::Duration;

use hawser_storage::fs::{Access, Fault, FaultyFileSystem, FileSystem};
use hawser_storage::fs::{RealFileSystem, take_quickest_fsync};

#[test]
fn an_fsync_takes_as_long_as_its_caller_has_waited() -> std::io::Result<()> {
    let folder = tempfile::tempdir()?;
    let fs = FaultyFileSystem::new(Arc::new(RealFileSystem::new(folder.path())));
    let file = fs.create("journal", Access::Buffered)?;
    fs.inject(Fault::Slow { delay_ms: 1000 })?;

    file.sync()?;

    assert!(take_quickest_fsync() >= Some(Duration::from_secs(1)));
    Ok(())
}
