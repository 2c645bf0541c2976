//! Leaves a journal that cannot be followed any further, and goes on in a new file.
//!
//! # Invariant
//!
//! What lies beyond the damage is not destroyed: it is set aside in files
//! whose names end in `.aside`, which only an operator removes. The damage stays to be seen until a
//! checkpoint has recorded it.

use std::collections::BTreeSet;
use std::io;

use crate::catalog::Catalog;
use crate::checkpoint::CheckpointFiles;
use crate::emergency;
use crate::files::Files;
use crate::folder::Folder;
use crate::frame::Scanner;
use crate::fs::{Access, if_found, is_full, unless_full};
use crate::journal::mending::mend;
use crate::journal::replay::Ending;
use crate::journal::{BLOCK, OpenFile};
use crate::name::{JournalId, JournalPosition, Name};
use crate::opening::OpenError;

/// How far a disk that has lost writes advances its count of writes, so that no count is reported
/// twice. It is more than any journal holds after its checkpoint.
const POSITION_LEAP: u64 = 1 << 32;
/// The new file gives up the rest of its reservation if the checkpoint needs the space.
const LEAST_RESERVED_BYTES: u64 = 4 * BLOCK;
const PIECE_BYTES: u64 = 1 << 20;

/// Goes on in the file `next`, takes a checkpoint there, and returns that file.
pub fn abandon_journal(
    Files { folder, indexes, options, .. }: &Files,
    catalog: &mut Catalog,
    checkpoint_files: &mut CheckpointFiles,
    ending: Ending,
    next: JournalId,
) -> io::Result<OpenFile> {
    let (end, create) =
        (catalog.head(), |spare| OpenFile::create(folder, next, spare, options.headroom_bytes(0)));
    let (disk, file) = (folder.label.disk, Name::Journal(end.file));
    tracing::warn!(
        %disk, %file, position = end.byte,
        "the journal is corrupt, and durable writes are lost; what follows is kept in *.aside files"
    );
    let mut open = match create(None) {
        Err(error) if is_full(&error) => {
            emergency::spend_on(folder, 0, || create(Some(Name::Standby)))?
        }
        open => open?,
    };
    let is_copied = copy_aside(folder, end)?;

    indexes.add(next, &[], &[]);
    catalog.continue_in(next);
    let contents = &mut catalog.contents;
    contents.closed_by = None;
    // The checkpoint of a disk without a key has no place for the difference.
    if ending == Ending::Damaged && contents.format.key.is_some() {
        contents.damaged_end = true;
    } else {
        (contents.position, contents.lossy) = (contents.position + POSITION_LEAP, true);
    }
    let encoded = checkpoint_files.encode(&folder.label, contents);
    match emergency::spend_on(folder, 0, || checkpoint_files.write(&*folder.fs, &encoded)) {
        Err(error) if is_full(&error) => {
            open.file.resize(LEAST_RESERVED_BYTES)?;
            open.reserve(LEAST_RESERVED_BYTES)?;
            checkpoint_files.write(&*folder.fs, &encoded)?;
        }
        written => written?,
    }

    if let Some(file) = folder.open(file, Access::Buffered)?.filter(|_| is_copied) {
        OpenFile::seal(&*file, end.byte)?;
    }
    Ok(open)
}

/// Mends the damage at the end of the abandoned journal, which a checkpoint has now recorded.
pub fn mend_abandoned(
    Files { folder, indexes, .. }: &Files,
    catalog: &Catalog,
    first: JournalId,
) -> Result<(), OpenError> {
    let files = catalog.contents.sealed.range(first..);
    mend(folder, files.clone().map(|(&id, &end)| (id, Some(end))))?;
    for (&id, &end) in files {
        indexes.rebuild(folder, id, end.min(folder.size(Name::Journal(id))?))?;
    }
    Ok(())
}

/// Renames the files that followed an abandoned one. Each recovery of a lossy disk does so, in case
/// the last was interrupted.
pub fn set_later_files_aside(
    folder: &Folder,
    listed: &BTreeSet<Name>,
    catalog: &Catalog,
) -> io::Result<()> {
    let Some(abandoned) = catalog.contents.sealed.keys().next_back() else { return Ok(()) };
    for later in listed.range(Name::Journal(abandoned.next())..Name::Journal(catalog.head().file)) {
        let renamed = folder.fs.rename(&later.to_string(), &format!("{later}.aside"));
        unless_full(if_found(renamed).map(drop))?;
    }
    folder.fs.sync_folder()
}

/// Keeps the segment files that the catalog does not name from being removed. The part of the journal
/// that was lost may have named them, and they may hold the only copy of their batches.
pub fn set_unknown_segments_aside(folder: &Folder, catalog: &mut Catalog) -> io::Result<()> {
    for name in catalog.garbage.extract_if(.., |name| matches!(name, Name::Segment(..))) {
        let renamed = folder.fs.rename(&name.to_string(), &format!("{name}.aside"));
        unless_full(if_found(renamed).map(drop))?;
    }
    folder.fs.sync_folder()
}

/// Copies what a journal file holds from this position on, unless that is all zeros. False if there
/// is no space for it, so that it must stay where it is.
pub fn copy_aside(folder: &Folder, from: JournalPosition) -> io::Result<bool> {
    let name = Name::Journal(from.file);
    let aside = format!("{name}.from-{}.aside", from.byte);
    let mut scanner = Scanner::open(folder, name, Access::Buffered, folder.size(name)?)?;
    let copy = || {
        let mut file = None;
        for position in (from.byte..scanner.end).step_by(PIECE_BYTES as usize) {
            let piece = scanner.bytes(position..position + PIECE_BYTES)?;
            let Some(last) = piece.iter().rposition(|&byte| byte != 0) else { continue };
            let file = match &file {
                Some(file) => file,
                None => file.insert(folder.fs.create(&aside, Access::Buffered)?),
            };
            file.write_at(position - from.byte, &piece[..=last])?;
        }
        file.map_or(Ok(()), |file| file.sync().and_then(|()| folder.fs.sync_folder()))
    };
    match emergency::spend_on(folder, 0, copy) {
        Err(error) if is_full(&error) => if_found(folder.fs.remove(&aside)).map(|_| false),
        copied => copied.map(|()| true),
    }
}
