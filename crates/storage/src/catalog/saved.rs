//! Where one replica's saved producer state is.
//!
//! # Invariant
//!
//! Unless it is corrupt, the state is the pieces in its file followed by the inline ones, which are
//! in memory and in the checkpoint. It never refers to the journal, and so keeps none of it.

use bytes::Bytes;
use hawser_model::Offset;

use super::transient::Transient;
use crate::name::FileId;
use crate::state_file::StateFile;

#[derive(Clone, Default)]
pub struct Saved {
    /// The state reflects every batch before this offset.
    pub at: Offset,
    pub corrupt: bool,
    pub file: Option<StateFile>,
    /// The pieces that have not been moved to the file: the full state first, if it is among them,
    /// and then deltas.
    pub inline: Vec<Bytes>,
    /// The file of an earlier state, until it has been marked as garbage.
    pub replaced: Transient<Vec<FileId>>,
}

hawser_format::schema! {
    struct Saved {
        0 at: Offset, 1 corrupt: bool, 2 file: Option<StateFile>, 3 inline: Vec<Bytes>,
        4 replaced: Transient<Vec<FileId>>,
    }
}

impl Saved {
    pub fn inline_bytes(&self) -> u64 {
        self.inline.iter().map(|piece| piece.len() as u64).sum()
    }

    /// Saves a full state. It is `None` if recovery has found it corrupt, as in [`Self::add`].
    pub fn replace(&mut self, at: Offset, state: Option<Bytes>) {
        self.lose();
        self.corrupt = false;
        self.add(at, state);
    }

    pub fn add(&mut self, at: Offset, delta: Option<Bytes>) {
        self.at = at;
        match delta.filter(|_| !self.corrupt) {
            Some(delta) => self.inline.push(delta),
            None => self.lose(),
        }
    }

    /// Discards the state, which then counts as corrupt until a full one is saved.
    pub fn lose(&mut self) {
        self.corrupt = true;
        self.replaced.0.extend(self.file.take().map(|file| file.id));
        self.inline.clear();
    }

    /// Records that the first inline `pieces` were added to this file, if it is still the state's.
    pub fn note_written(&mut self, pieces: usize, file: StateFile) {
        if let Some(own) = self.file.as_mut().filter(|own| own.id == file.id) {
            *own = file;
            self.inline.drain(..pieces);
        }
    }
}
