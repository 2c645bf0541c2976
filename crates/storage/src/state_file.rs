//! A file of saved producer state: a full state and then deltas, each stored as a [`piece`].

use std::io;

use bytes::Bytes;
use hawser_model::ReplicaId;
use serde::{Deserialize, Serialize};

use crate::folder::Folder;
use crate::fs::{Access, File};
use crate::name::{FileId, Name};
use crate::piece;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateFile {
    pub id: FileId,
    pub bytes: u64,
}

impl StateFile {
    /// Writes pieces at the end of the file, and returns the file with its new size.
    pub fn append(self, folder: &Folder, file: &dyn File, pieces: &[Bytes]) -> io::Result<Self> {
        let mut bytes = Vec::new();
        for piece in pieces {
            piece::encode(folder.salt(self.id), self.bytes, piece, &mut bytes);
        }
        file.write_at(self.bytes, &bytes)?;
        Ok(Self { bytes: self.bytes + bytes.len() as u64, ..self })
    }

    /// `None` if any piece is corrupt.
    pub fn read(self, folder: &Folder, replica_id: ReplicaId) -> io::Result<Option<Vec<Bytes>>> {
        let mut bytes = vec![0; self.bytes as usize];
        if let Some(file) = folder.open(Name::State(replica_id, self.id), Access::Buffered)? {
            file.read_at(0, &mut bytes)?;
        }
        Ok(self.decode(folder, &bytes.into()))
    }

    fn decode(self, folder: &Folder, bytes: &Bytes) -> Option<Vec<Bytes>> {
        let (mut pieces, mut at) = (Vec::new(), 0);
        while at < bytes.len() {
            let (piece, end) = piece::decode(folder.salt(self.id), bytes, at)?;
            pieces.push(piece);
            at = end;
        }
        Some(pieces)
    }
}
