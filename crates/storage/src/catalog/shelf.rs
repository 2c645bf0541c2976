//! The *shelf*: journal files that are no longer written, but that segments may still point into.
//!
//! # Invariant
//!
//! A file stays here, unchanged, while any segment points into its generation. Pointers are made
//! only into files that are here or are being written.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::journal::JournalFile;
use crate::volume::{Generation, Volume};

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

    /// Removes and returns the files before a volume, except those of the generations that are
    /// needed.
    pub fn release(
        &mut self,
        before: Volume,
        is_needed: impl Fn(Generation) -> bool,
    ) -> Vec<JournalFile> {
        let released = self.files.extract_if(..before, |volume, _| !is_needed(volume.generation()));
        released.map(|(_, file)| file).collect()
    }
}
