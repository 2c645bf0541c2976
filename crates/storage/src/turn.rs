//! A turn is one piece of a work queue's work. This bounds it by time.
//!
//! Each run of batches and each file may cost a seek, so bytes do not tell how long work over many
//! of them takes. The broker judges a disk's health by the work that it finishes, and one that is
//! merely slow must not seem to hang.

use std::time::Duration;

use crate::folder::Folder;

pub const LONGEST: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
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
