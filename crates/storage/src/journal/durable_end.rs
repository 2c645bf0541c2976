//! Notes how far the journal is durable, in place of an outline for which a full disk has no space.
//!
//! That mends nothing, but tells damage at the journal's end from a torn write. The file has one
//! block, which is taken ahead and written over.
//!
//! # Invariant
//!
//! The journal has been durable at least up to the position in the file. From there on, each keyed
//! group commit was given a frame before the next began. A file that is not whole says neither.

use std::io;

use bytes::{Buf, BytesMut};

use crate::folder::Folder;
use crate::frame::{self, Scanner};
use crate::fs::{Access, BLOCK_BYTES, is_full};
use crate::name::{JournalId, JournalPosition, Name};
use crate::record::Entry;

/// Makes the file, unless it is whole. Nothing then says which group commits before `head` had a frame.
pub fn keep(folder: &Folder, head: JournalPosition) -> io::Result<()> {
    match outlined_from(folder)? {
        None if folder.is_keyed(head) => raise(folder, head),
        None => raise(folder, JournalPosition::default()),
        Some(_) => Ok(()),
    }
}

/// It never goes back, or an interrupted recovery would hide the damage that it had found.
///
/// A full file system that copies on write may refuse the note. That is an error if it leaves a whole
/// file with an earlier position, which would promise frames that were never written.
pub fn raise(folder: &Folder, end: JournalPosition) -> io::Result<()> {
    let end = end.max(load(folder)?);
    let (body, mut block) = ([end.file.0, end.byte].map(u64::to_le_bytes), BytesMut::new());
    frame::encode(folder.salt(Name::DurableEnd), 0, &Entry::Bare, body.as_flattened(), &mut block);
    block.resize(BLOCK_BYTES, 0);
    match folder.write(Name::DurableEnd, 0, &block) {
        Err(error) if is_full(&error) && outlined_from(folder)?.is_none_or(|it| it >= end) => {
            Ok(())
        }
        written => written.map(drop),
    }
}

/// The journal's very start if the file is gone or corrupt.
pub fn load(folder: &Folder) -> io::Result<JournalPosition> {
    Ok(read(folder)?.unwrap_or_default())
}

/// From where on no outline has lacked space. `None` if there may have been no space to note that.
pub fn outlined_from(folder: &Folder) -> io::Result<Option<JournalPosition>> {
    let has_block = folder.size(Name::DurableEnd)? >= BLOCK_BYTES as u64;
    Ok(read(folder)?.filter(|_| has_block))
}

fn read(folder: &Folder) -> io::Result<Option<JournalPosition>> {
    let mut scanner =
        Scanner::open(folder, Name::DurableEnd, Access::Buffered, BLOCK_BYTES as u64)?;
    Ok(scanner.bare_at(0)?.and_then(|(mut body, _)| {
        Some(JournalId(body.try_get_u64_le().ok()?).at(body.try_get_u64_le().ok()?))
    }))
}
