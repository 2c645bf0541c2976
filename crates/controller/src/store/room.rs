//! Keeps the store writing when its file system is full.
//!
//! Brokers may share it, and when they fill it the controller is needed most: to move their
//! leaders, and to delete the topic that will make room. So a file of ballast is kept, and let go
//! a little at a time. Once that is gone the store waits, as if its disk were merely slow.

use std::io;
use std::sync::Arc;

use hawser_storage::fs::{Access, FileSystem, is_full};

const BALLAST: &str = "metadata.ballast";
/// Enough for some hundreds of decisions.
const BALLAST_BYTES: u64 = 1 << 20;
/// Whatever is freed beyond our need, others may take.
const RELEASE_BYTES: u64 = 32 << 10;

pub struct Room {
    fs: Arc<dyn FileSystem>,
    pause: Option<fn()>,
    has_full_ballast: bool,
}

impl Room {
    /// Without `pause`, a file system that stays full is an error.
    pub fn new(fs: Arc<dyn FileSystem>, pause: Option<fn()>) -> Self {
        Self { fs, pause, has_full_ballast: false }
    }

    /// Tries `write` until it fits. Each try must write all of its bytes afresh, since a failed
    /// sync may have dropped those of the last.
    pub fn make_for<T>(&mut self, mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        let mut has_warned = false;
        loop {
            let error = match write() {
                Ok(written) => return self.restore_ballast().map(|()| written),
                Err(error) if is_full(&error) => error,
                Err(error) => return Err(error),
            };
            if !self.release_ballast()? {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::error!(
                        "the controller's disk is full; it sits out until there is room"
                    );
                }
                self.pause.ok_or(error)?();
            }
        }
    }

    /// False if there was none left.
    fn release_ballast(&mut self) -> io::Result<bool> {
        self.has_full_ballast = false;
        let size = self.ballast_bytes()?;
        if size > 0 {
            self.fs.open(BALLAST, Access::Buffered)?.resize(size.saturating_sub(RELEASE_BYTES))?;
        }
        Ok(size > 0)
    }

    fn restore_ballast(&mut self) -> io::Result<()> {
        if self.has_full_ballast || self.fs.space()?.free_bytes < 2 * BALLAST_BYTES {
            return Ok(());
        }
        if self.ballast_bytes()? < BALLAST_BYTES {
            match super::write_file(&*self.fs, BALLAST, &vec![0; BALLAST_BYTES as usize]) {
                Err(error) if is_full(&error) => return Ok(()),
                outcome => outcome?,
            }
        }
        self.has_full_ballast = true;
        Ok(())
    }

    fn ballast_bytes(&self) -> io::Result<u64> {
        match self.fs.open(BALLAST, Access::Buffered) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
            file => file?.size(),
        }
    }
}
