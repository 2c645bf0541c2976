//! A file of saved producer state: a full state and then deltas, each in a frame.

use std::io;

use bytes::{Bytes, BytesMut};
use hawser_model::ReplicaId;

use crate::folder::Folder;
use crate::frame::{self, Scanner};
use crate::fs::Access;
use crate::name::{FileId, Name};
use crate::record::Entry;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StateFile {
    pub id: FileId,
    pub bytes: u64,
}

hawser_format::schema! {
    struct StateFile { 0 id: FileId, 1 bytes: u64 }
}

impl StateFile {
    /// Writes and fsyncs pieces at the end of the file, and returns the file with its new size.
    pub fn append(
        self,
        folder: &Folder,
        replica_id: ReplicaId,
        pieces: &[Bytes],
    ) -> io::Result<Self> {
        let (name, mut frames) = (Name::State(replica_id, self.id), BytesMut::new());
        for piece in pieces {
            frame::encode(folder.salt(name), self.bytes, &Entry::Bare, piece, &mut frames);
        }
        folder.write(name, self.bytes, &frames)?;
        Ok(Self { bytes: self.bytes + frames.len() as u64, ..self })
    }

    /// `None` if any piece is corrupt. One flipped bit in a piece is repaired.
    pub fn read(self, folder: &Folder, replica_id: ReplicaId) -> io::Result<Option<Vec<Bytes>>> {
        let name = Name::State(replica_id, self.id);
        let mut scanner = Scanner::open(folder, name, Access::Direct, self.bytes)?;
        scanner.read_ahead_bytes = self.bytes;
        let (mut pieces, mut position) = (Vec::new(), 0);
        while position < self.bytes {
            let Some((piece, end)) = scanner.body_at(position)? else { return Ok(None) };
            pieces.push(piece);
            position = end;
        }
        scanner.write_back(folder, name).map(|()| Some(pieces))
    }
}
