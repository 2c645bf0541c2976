//! A file of saved state: a full state and then deltas, each sealed and preceded by its size.

use std::io;

use bytes::{Buf, BufMut, Bytes};
use hawser_model::CopyId;
use serde::{Deserialize, Serialize};

use crate::checksum::SEAL_BYTES;
use crate::folder::Folder;
use crate::fs::{Access, File};
use crate::name::{FileId, Name};

const SIZE_BYTES: usize = size_of::<u64>();

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateFile {
    pub id: FileId,
    pub bytes: u64,
}

impl StateFile {
    /// Writes pieces at the end of the file, and returns what this makes of it.
    pub fn append(self, folder: &Folder, file: &dyn File, pieces: &[Bytes]) -> io::Result<Self> {
        let mut bytes = Vec::new();
        for piece in pieces {
            let at = bytes.len();
            bytes.put_bytes(0, SEAL_BYTES);
            bytes.put_u64_le(piece.len() as u64);
            bytes.put_slice(piece);
            folder.salt(self.id).seal(self.bytes + at as u64, &mut bytes[at..]);
        }
        file.write_at(self.bytes, &bytes)?;
        Ok(Self { bytes: self.bytes + bytes.len() as u64, ..self })
    }

    /// `None` if any piece is damaged.
    pub fn read(self, folder: &Folder, copy: CopyId) -> io::Result<Option<Vec<Bytes>>> {
        let mut bytes = vec![0; self.bytes as usize];
        if let Some(file) = folder.open(Name::State(copy, self.id), Access::Buffered)? {
            file.read_at(0, &mut bytes)?;
        }
        Ok(self.decode(folder, &bytes.into()))
    }

    fn decode(self, folder: &Folder, bytes: &Bytes) -> Option<Vec<Bytes>> {
        let (mut pieces, mut at) = (Vec::new(), 0);
        while at < bytes.len() {
            let size = bytes.get(at + SEAL_BYTES..)?.try_get_u64_le().ok()?;
            let start = at + SEAL_BYTES + SIZE_BYTES;
            let end = start.checked_add(size.try_into().ok()?)?;
            folder.salt(self.id).unseal(at as u64, bytes.get(at..end)?)?;
            pieces.push(bytes.slice(start..end));
            at = end;
        }
        Some(pieces)
    }
}
