//! Where one replica's saved producer state is.
//!
//! # Invariant
//!
//! Unless it is corrupt, the state is the pieces in its file followed by those still in memory.

use bytes::Bytes;
use hawser_model::Offset;
use serde::{Deserialize, Serialize};

use crate::name::FileId;
use crate::state_file::StateFile;

/// Up to this many bytes stay in memory and in the checkpoint, and so cost no fsync of their own.
const INLINE_BYTES: u64 = 2048;

#[derive(Default, Serialize, Deserialize)]
pub struct Saved {
    pub at: Offset,
    pub corrupt: bool,
    pub file: Option<StateFile>,
    pub unwritten: Vec<Bytes>,
    pub unwritten_bytes: u64,
    /// Counts the times that all pieces were dropped.
    #[serde(skip)]
    pub generation: u64,
    /// The files of earlier generations.
    #[serde(skip)]
    pub replaced: Vec<FileId>,
}

impl Saved {
    /// Whether the pieces in memory should go to the file.
    pub fn is_large(&self) -> bool {
        self.unwritten_bytes > INLINE_BYTES
    }

    pub fn replace(&mut self, at: Offset, state: Option<Bytes>) {
        self.lose();
        self.corrupt = false;
        self.add(at, state);
    }

    pub fn add(&mut self, at: Offset, delta: Option<Bytes>) {
        self.at = at;
        match delta.filter(|_| !self.corrupt) {
            Some(delta) => {
                self.unwritten_bytes += delta.len() as u64;
                self.unwritten.push(delta);
            }
            None => self.lose(),
        }
    }

    pub fn lose(&mut self) {
        self.corrupt = true;
        self.generation += 1;
        self.replaced.extend(self.file.take().map(|file| file.id));
        self.unwritten.clear();
        self.unwritten_bytes = 0;
    }

    /// Records that the first `pieces` in memory were added to the file, or that the file is gone.
    pub fn note_written(&mut self, generation: u64, pieces: usize, file: Option<StateFile>) {
        if generation != self.generation {
            self.replaced.extend(file.map(|file| file.id));
        } else if file.is_none() {
            self.lose();
        } else {
            self.file = file;
            let written = self.unwritten.drain(..pieces);
            self.unwritten_bytes -= written.map(|piece| piece.len() as u64).sum::<u64>();
        }
    }
}
