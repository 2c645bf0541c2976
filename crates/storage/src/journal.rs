//! The journal: the log that all replicas on a disk share, and where their batches are first
//! stored. It is a chain of files, which are filled with group commits.
//!
//! The journal is not a temporary copy. A batch can be read from it for as long as it is kept, so a
//! disk that has no bandwidth to spare writes each batch only once.
//!
//! # Invariant
//!
//! A group commit begins only when the one before is fsynced, and on a fresh block, so a block that
//! holds a durable group commit is never written with anything else. Space is reserved, durably,
//! before it is written to, and at least one block of it is left after the last group commit. A file
//! begins with an empty group commit, and is named by its predecessor only once that is durable.

pub mod durable_end;
pub mod group_commit;
mod index;
mod indexes;
pub mod mending;
pub mod outline;
pub mod replay;

use std::io;
use std::sync::Arc;

use bytes::BytesMut;

use self::group_commit::Layout;
pub use self::index::Run;
pub use self::indexes::{Indexes, Rescan};
use self::outline::Outline;
use crate::folder::Folder;
use crate::fs::{Access, BLOCK_BYTES, File, if_found, unless_full};
use crate::name::{JournalId, JournalPosition, Name};
use crate::options::Options;
use crate::record::{Entry, Record};

pub const BLOCK: u64 = BLOCK_BYTES as u64;
/// The name of a journal file while it is being restored.
const DRAFT: &str = "journal.draft";

/// The file that is being written.
#[derive(Clone)]
pub struct OpenFile {
    pub file: Arc<dyn File>,
    pub reserved_bytes: u64,
    pub outline: Outline,
}

impl OpenFile {
    /// Makes a file ready for group commits from its second block on.
    ///
    /// A `spare` file is renamed for it. Writing over blocks that have been written before changes
    /// none of the file system's metadata, which on ext4 saves two thirds of an fsync's operations.
    /// What is left in it cannot be misread, because tags depend on the file's number. Only a
    /// keyed disk reuses files that have held batches, or a client could leave group commits there.
    pub fn create(
        folder: &Folder,
        id: JournalId,
        spare: Option<Name>,
        headroom_bytes: u64,
    ) -> io::Result<Self> {
        let name = Name::Journal(id);
        if let Some(spare) = spare {
            if_found(folder.fs.rename(&spare.to_string(), &name.to_string()))?;
        }
        let (file, outline) = (folder.open_or_create(name)?, Outline::open(folder, id, 0..0)?);
        let mut new = Self { file, reserved_bytes: 0, outline };
        let begun = new.reserve(BLOCK + headroom_bytes).and_then(|()| {
            group_commit::write(folder, &*new.file, id.at(0), &[], &mut BytesMut::new())
        });
        if let Err(error) = begun {
            folder.remove(name)?;
            folder.remove(Name::Outline(id))?;
            return Err(error);
        }
        folder.fs.sync_folder()?;
        Ok(new)
    }

    /// Cuts off what lies beyond a sealed file's last group commit. Besides the reservation, that may
    /// be intact frames of a torn write, which a rebuilt index would take for batches of the log.
    pub fn seal(file: &dyn File, end: u64) -> io::Result<()> {
        if file.size()? > end {
            unless_full(file.resize(end))?;
        }
        file.sync()
    }

    /// If somebody has deleted the file, copies its first `end` bytes from the descriptor to a new
    /// file of its name, and goes on in that.
    fn restore_if_deleted(&mut self, folder: &Folder, end: JournalPosition) -> io::Result<()> {
        if !self.file.is_deleted()? {
            return Ok(());
        }
        folder.inspect()?;
        let name = Name::Journal(end.file).to_string();
        tracing::warn!(disk = %folder.label.disk, name, "restoring the open journal file");
        let mut bytes = vec![0; end.byte as usize];
        self.file.read_at(0, &mut bytes)?;
        let file = folder.fs.create(DRAFT, Access::Buffered)?;
        file.write_at(0, &bytes)?;
        let mut copy = Self { file, reserved_bytes: 0, outline: self.outline.clone() };
        copy.reserve(self.reserved_bytes)?;
        folder.fs.rename(DRAFT, &name)?;
        folder.fs.sync_folder()?;
        *self = copy;
        Ok(())
    }

    /// Makes sure that the first `bytes` of the file can be written however full the disk gets.
    pub fn reserve(&mut self, bytes: u64) -> io::Result<()> {
        self.reserved_bytes = reserve(&*self.file, bytes)?;
        Ok(())
    }

    /// Writes and fsyncs one group commit, and then its outline. If the disk has no space even to
    /// [note](durable_end) that it has no outline, it must not be reported, and is written again later.
    pub fn commit(
        &mut self,
        folder: &Folder,
        at: JournalPosition,
        records: &[Record],
        buffer: &mut BytesMut,
    ) -> io::Result<Layout> {
        self.outline.note_if_absent(folder, at)?;
        let layout = group_commit::write(folder, &*self.file, at, records, buffer)?;
        self.restore_if_deleted(folder, at.file.at(layout.end))?;
        let description = outline::describe(folder, at, buffer, records, &layout);
        let outlined = self.outline.add(folder, &[description]);
        // Recovery misses no frame without a key, nor a file's last. And it would follow that one to
        // the next file, which a second attempt may remove.
        let ends_file = matches!(records, [Record { entry: Entry::Continue(_), .. }]);
        match ends_file || !folder.is_keyed(at) {
            true => unless_full(outlined)?,
            false => outlined?,
        }
        Ok(layout)
    }
}

/// Returns the file's new size.
fn reserve(file: &dyn File, bytes: u64) -> io::Result<u64> {
    let (bytes, size) = (bytes.next_multiple_of(BLOCK), file.size()?);
    if size < bytes {
        file.allocate(bytes)?;
    }
    file.sync()?;
    Ok(bytes.max(size))
}

/// Keeps a file with the least headroom ready, if there is space for it. Deleted batches in the open
/// file are freed only once that is sealed, and a full disk could not make its successor.
pub fn keep_standby(folder: &Folder, options: &Options) -> io::Result<()> {
    let bytes = BLOCK + options.headroom_bytes(0);
    if folder.size(Name::Standby)? >= bytes {
        return Ok(());
    }
    unless_full(folder.open_or_create(Name::Standby).and_then(|file| {
        reserve(&*file, bytes)?;
        folder.fs.sync_folder()
    }))
}
