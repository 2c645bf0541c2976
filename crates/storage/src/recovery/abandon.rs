//! Leaves a journal that cannot be followed any further, and goes on in a new file.
//!
//! # Invariant
//!
//! What lies beyond the damage is not destroyed: it is set aside in files
//! whose names end in `.aside`, which only an operator removes. The damage stays to be seen until a
//! checkpoint has recorded it. The writes are queued as repairs, so a disk with no space for them opens too.

use std::collections::BTreeSet;
use std::io;

use parking_lot::Mutex;

use crate::catalog::Catalog;
use crate::checkpoint::CheckpointFiles;
use crate::files::Files;
use crate::folder::Folder;
use crate::frame::Scanner;
use crate::fs::{Access, if_found, is_full};
use crate::journal::table::Ending;
use crate::journal::{OpenFile, Size};
use crate::name::{JournalId, JournalPosition, Name};
use crate::reserve::Grant;

/// How far a disk that has lost writes advances its count of writes, so that no count is reported
/// twice. It is more than any journal holds after its checkpoint.
const POSITION_LEAP: u64 = 1 << 32;
const PIECE_BYTES: u64 = 1 << 20;

/// Goes on in the file `next`, which `open` is to be, and takes a checkpoint there.
pub fn abandon_journal(
    Files { folder, indexes, options, .. }: &Files,
    catalog: &mut Catalog,
    checkpoint_files: &mut CheckpointFiles,
    ending: Ending,
    next: JournalId,
    open: &OpenFile,
) {
    let (end, size) = (catalog.head(), Size::least(options));
    let (disk, file) = (folder.label.disk, Name::Journal(end.file));
    tracing::warn!(
        %disk, %file, position = end.byte,
        "the journal is corrupt, and durable writes are lost; what follows is kept in *.aside files"
    );
    indexes.add(next, &[], &[]);
    catalog.continue_in(next);
    let contents = &mut catalog.contents;
    contents.closed_by = None;
    match ending {
        Ending::Whole => unreachable!("a whole journal is not abandoned"),
        Ending::Damaged => contents.damaged_end = true,
        Ending::Lossy => {
            (contents.position, contents.lossy) = (contents.position + POSITION_LEAP, true)
        }
    }
    let encoded = checkpoint_files.encode(&folder.label, contents);
    let checkpoint_files = Mutex::new(checkpoint_files.clone());
    open.add_repair(move |folder| OpenFile::create(folder, next, size, &[]).map(drop));
    open.add_repair(move |folder| {
        let is_copied = copy_aside(folder, end)?;
        checkpoint_files.lock().write(&*folder.fs, &encoded)?;
        if is_copied { OpenFile::seal(folder, end) } else { Ok(()) }
    });
}

/// Renames the files that followed an abandoned one. Each recovery of a lossy disk does so, in case
/// the last was interrupted.
pub fn set_later_files_aside(open: &OpenFile, listed: &BTreeSet<Name>, catalog: &Catalog) {
    let Some(abandoned) = catalog.contents.sealed.keys().next_back() else { return };
    let later = Name::Journal(abandoned.next())..Name::Journal(catalog.head().file);
    set_aside(open, listed.range(later).copied().collect());
}

/// Keeps the segment files that the catalog does not name from being removed. The part of the journal
/// that was lost may have named them, and they may hold the only copy of their batches.
pub fn set_unknown_segments_aside(open: &OpenFile, catalog: &mut Catalog) {
    let is_segment = |name: &mut Name| matches!(name, Name::Segment(..));
    set_aside(open, catalog.garbage.extract_if(.., is_segment).collect());
}

fn set_aside(open: &OpenFile, names: Vec<Name>) {
    open.add_repair(move |folder| {
        for name in &names {
            if_found(folder.fs.rename(&name.to_string(), &format!("{name}.aside")))?;
        }
        folder.fs.sync_folder()
    });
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
    match folder.reserve.spend(Grant::RECOVERY, 0, copy) {
        Err(error) if is_full(&error) => if_found(folder.fs.remove(&aside)).map(|_| false),
        copied => copied.map(|()| true),
    }
}
