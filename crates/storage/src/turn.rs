//! Bounds a piece of a lane's work by time.
//!
//! Each pointer and each file may cost a seek, so bytes are no measure of how long work over many
//! takes. A disk is judged by what it finishes, and one that is merely slow must not seem to hang.

use std::time::Duration;

use crate::folder::Folder;

const LONGEST: Duration = Duration::from_millis(200);

pub struct Turn<'a> {
    folder: &'a Folder,
    began_at: Duration,
}

impl<'a> Turn<'a> {
    pub fn begin(folder: &'a Folder) -> Self {
        Self { folder, began_at: folder.fs.stopwatch() }
    }

    pub fn is_over(&self) -> bool {
        self.folder.fs.stopwatch() - self.began_at > LONGEST
    }
}
