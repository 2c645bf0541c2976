//! Makes a journal file and its outline, under their own names or as a *draft* that gets those later.
//!
//! Spare files are renamed for them. Writing over blocks that have been written before changes none of
//! the file system's metadata, which on ext4 saves two thirds of an fsync's operations. What is left in
//! them cannot be misread, because tags depend on the file's number.

use std::io;

use bytes::BytesMut;

use super::{BLOCK, OpenFile, Size, group_commit, mark_end};
use crate::folder::Folder;
use crate::fs::{Access, if_found};
use crate::name::{JournalId, Name};

/// Files whose bytes are durable, and ready for group commits from the second block on.
#[derive(Clone, Copy)]
pub struct Draft {
    pub id: JournalId,
    pub size: Size,
    /// How far their blocks have been written in an earlier use.
    written: Size,
}

impl Draft {
    pub fn names(id: JournalId) -> [Name; 2] {
        [Name::DraftJournal(id), Name::DraftOutline(id)]
    }

    pub fn make(folder: &Folder, id: JournalId, size: Size, spares: &[Name]) -> io::Result<Self> {
        let names = Self::names(id);
        reuse(folder, spares, names)?;
        Ok(Self { id, size, written: prepare(folder, id, size, names)? })
    }
}

impl OpenFile {
    /// Makes a file and its outline, out of the `spares` if there are any.
    pub fn create(folder: &Folder, id: JournalId, size: Size, spares: &[Name]) -> io::Result<Self> {
        Self::create_with(folder, (id, size), spares, None)
    }

    /// Like [`Self::create`], but it has only the draft's names to change, if that is still there.
    pub fn of_draft(folder: &Folder, draft: Draft) -> io::Result<Self> {
        let Draft { id, size, written } = draft;
        Self::create_with(folder, (id, size), &Draft::names(id), Some(written))
    }

    fn create_with(
        folder: &Folder,
        (id, size): (JournalId, Size),
        spares: &[Name],
        drafted: Option<Size>,
    ) -> io::Result<Self> {
        let names = [Name::Journal(id), Name::Outline(id)];
        // An attempt that then found no space may have left a group commit which names the file.
        let may_be_named =
            if_found(folder.fs.open(&names[0].to_string(), Access::Buffered))?.is_some();
        let made =
            reuse(folder, if may_be_named { &[] } else { spares }, names).and_then(|reused| {
                let drafted = drafted.filter(|_| reused == names.len());
                drafted.map_or_else(|| prepare(folder, id, size, names), Ok)
            });
        spares.iter().try_for_each(|&unused| folder.remove(unused))?;
        if made.is_err() && !may_be_named {
            names.into_iter().try_for_each(|name| folder.remove(name))?;
        }
        let mut new = Self { written: made?, ..Self::of_size(size) };
        folder.fs.sync_folder()?;
        new.prepare(folder, id).map(|()| new)
    }
}

/// Gives the spares these names, and returns how many of them were found.
fn reuse(folder: &Folder, spares: &[Name], [journal, outline]: [Name; 2]) -> io::Result<usize> {
    spares.iter().try_fold(0, |found, spare| {
        let is_journal = matches!(spare, Name::Journal(_) | Name::DraftJournal(_));
        let name = if is_journal { journal } else { outline };
        let renamed = if_found(folder.fs.rename(&spare.to_string(), &name.to_string()))?;
        Ok(found + usize::from(renamed.is_some()))
    })
}

/// Gives the files their space and their first end marks. Returns the sizes that they had.
fn prepare(folder: &Folder, id: JournalId, size: Size, names: [Name; 2]) -> io::Result<Size> {
    assert_eq!(size, size.holding(Size::default()), "such a file has no room for a write");
    let make = |name: Name, salt, size: u64, mut bytes: BytesMut| {
        let file = folder.open_or_create(name)?;
        let used_bytes = file.size()?;
        if used_bytes > size {
            file.resize(size)?;
        }
        // This also fills a spare's holes.
        file.allocate(size)?;
        mark_end(salt, 0, id.at(BLOCK), &mut bytes);
        file.write_at(0, &bytes).and_then(|()| file.sync()).map(|()| used_bytes)
    };
    let salts = [Name::Journal(id), Name::Outline(id)].map(|name| folder.salt(name));
    let mut first = BytesMut::new();
    group_commit::encode(salts[0], 0, &[], &mut first);
    let journal = make(names[0], salts[0], size.journal, first)?;
    Ok(Size { journal, outline: make(names[1], salts[1], size.outline, BytesMut::new())? })
}
