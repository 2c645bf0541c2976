//! A file of saved producer state: a full state and then deltas, each in a frame.
//!
//! # Invariant
//!
//! The file has a *twin* with the same bytes, since a replica that loses its producer state may
//! not lead. Both are durable before the catalog learns of a piece, but a full disk gives the twin
//! up until the scrub can make it again.

use std::io;

use bytes::{Bytes, BytesMut};
use hawser_model::ReplicaId;

use crate::folder::Folder;
use crate::frame::{self, Scanner};
use crate::fs::{Access, is_full, unless_full};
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

/// The file and its twin.
pub fn names(replica_id: ReplicaId, id: FileId) -> [Name; 2] {
    [Name::State(replica_id, id), Name::Twin(replica_id, id)]
}

impl StateFile {
    /// Writes and fsyncs pieces at the end of the file, and returns the file with its new size.
    pub fn append(
        self,
        folder: &Folder,
        replica_id: ReplicaId,
        pieces: &[Bytes],
    ) -> io::Result<Self> {
        let (salt, mut frames) = (folder.salt(Name::State(replica_id, self.id)), BytesMut::new());
        for piece in pieces {
            frame::encode(salt, self.bytes, &Entry::Bare, piece, &mut frames);
        }
        let [file, twin] = names(replica_id, self.id);
        folder.write(file, self.bytes, &frames)?;
        match folder.write(twin, self.bytes, &frames) {
            // It may hold other pieces there, from an attempt that no checkpoint recorded.
            Err(error) if is_full(&error) => {
                folder.remove(twin).and_then(|()| folder.fs.sync_folder())?
            }
            written => drop(written?),
        }
        Ok(Self { bytes: self.bytes + frames.len() as u64, ..self })
    }

    /// `None` if some piece is corrupt in both copies. It repairs the file from its twin.
    pub fn read(self, folder: &Folder, replica_id: ReplicaId) -> io::Result<Option<Vec<Bytes>>> {
        let [file, twin] = names(replica_id, self.id);
        self.read_copy(folder, file, twin)
    }

    /// Reads both copies, and repairs each from the other. False if some piece is lost.
    pub fn scrub(self, folder: &Folder, replica_id: ReplicaId) -> io::Result<bool> {
        let [file, twin] = names(replica_id, self.id);
        self.read_copy(folder, twin, file)?;
        Ok(self.read(folder, replica_id)?.is_some())
    }

    fn read_copy(self, folder: &Folder, name: Name, other: Name) -> io::Result<Option<Vec<Bytes>>> {
        let open = |name| {
            let mut scanner = Scanner::open(folder, name, Access::Direct, self.bytes)?;
            scanner.read_ahead_bytes = self.bytes;
            io::Result::Ok(scanner)
        };
        let (mut scanner, mut other) = (open(name)?, open(other)?);
        let (mut pieces, mut repairs, mut position) = (Vec::new(), Vec::new(), 0);
        while position < self.bytes {
            let mut found = scanner.body_at(position)?;
            if found.is_none() {
                found = other.body_at(position)?;
                repairs.extend(found.as_ref().map(|(piece, _)| (position, piece.clone())));
            }
            let Some((piece, end)) = found else { return Ok(None) };
            pieces.push(piece);
            position = end;
        }
        scanner.write_back(folder, name)?;
        if !repairs.is_empty() {
            unless_full(repair(folder, name, &repairs))?;
        }
        Ok(Some(pieces))
    }
}

/// Writes each piece again at its position.
fn repair(folder: &Folder, name: Name, pieces: &[(u64, Bytes)]) -> io::Result<()> {
    let disk = folder.label.disk;
    if matches!(name, Name::Twin(..)) {
        tracing::warn!(%disk, file = %name, "a twin lacks pieces, after a full disk or damage; writing them again");
    } else {
        tracing::warn!(%disk, file = %name, "found corruption: repairing it from its other copy");
    }
    let file = folder.open_or_create(name)?;
    for (position, piece) in pieces {
        let mut frame = BytesMut::new();
        frame::encode(folder.salt(name), *position, &Entry::Bare, piece, &mut frame);
        file.write_at(*position, &frame)?;
    }
    file.sync()?;
    folder.fs.sync_folder()
}
