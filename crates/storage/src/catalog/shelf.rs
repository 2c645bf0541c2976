//! The *shelf*: journal files that are no longer written, but that a checkpoint may still need.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::journal::JournalFile;
use crate::volume::Volume;

#[derive(Default, Serialize, Deserialize)]
pub struct Shelf {
    /// The volume that is being written.
    current: Volume,
    files: BTreeMap<Volume, JournalFile>,
}

impl Shelf {
    pub fn current(&self) -> Volume {
        self.current
    }

    pub fn files(&self) -> &BTreeMap<Volume, JournalFile> {
        &self.files
    }

    pub fn holds(&self, volume: Volume) -> bool {
        volume == self.current || self.files.contains_key(&volume)
    }

    /// The journal has moved on from this file.
    pub fn add(&mut self, file: JournalFile) {
        self.files.insert(self.current, file);
        self.current = self.current.next();
    }

    /// Removes and returns the files before a volume.
    pub fn release(&mut self, before: Volume) -> Vec<JournalFile> {
        let released = self.files.extract_if(..before, |_, _| true);
        released.map(|(_, file)| file).collect()
    }
}
