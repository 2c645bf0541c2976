//! A journal file's *outline*: a second copy of its group commits, without the bodies of batches.
//!
//! Recovery mends a damaged journal from it, so that damage costs only the batches that it has hit.
//! It also shows how far the journal was durable, and so tells damage at the end from a torn write.
//!
//! Its file has a frame for each group commit. The body has the group commit's position (8) and end
//! (8), and then each piece that is kept: its position (8), its size (4) and its bytes.
//!
//! # Invariant
//!
//! A group commit is outlined only once it is durable, and is reported so only once its outline is
//! fsynced too. So an outline never has one that the journal has not had, and lacks one that was
//! reported only if it is damaged itself, or the disk had no space for it. Its file is never longer than
//! the frames of the durable group commits, so its size still tells of a frame that is damaged.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes, BytesMut};

use super::group_commit::{self, Condition, Layout};
use super::{BLOCK, durable_end};
use crate::folder::Folder;
use crate::frame::{self, Scanner, bare_header_bytes};
use crate::fs::{Access, File, is_full, unless_full};
use crate::name::{JournalId, JournalPosition, Name};
use crate::opening::OpenError;
use crate::record::{Entry, Record};

const READ_AHEAD_BYTES: u64 = 1 << 20;

/// The outline of the journal file that is being written.
#[derive(Clone)]
pub struct Outline {
    id: JournalId,
    /// `None` if there was no space to make it.
    file: Option<Arc<dyn File>>,
    bytes: u64,
}

/// One group commit, as an outline has it.
pub struct Outlined {
    /// Where it lies in the journal file.
    pub bytes: Range<u64>,
    /// Each with its position, in order. The first begins with the group commit's header, and the
    /// last is the header of its padding.
    pub pieces: Vec<(u64, Bytes)>,
    /// Where its frame lies in the outline.
    pub frame: Range<u64>,
}

/// How far a file's outline can be used.
pub struct Reach {
    /// The journal file was durable up to here.
    pub journal_bytes: u64,
    /// Where the frame that says so lies in the outline.
    pub frame: Range<u64>,
}

impl Outline {
    /// Goes on after its `last` frame, and drops the rest. That frame is written again, since its
    /// fsync may have failed. The caller makes a new name durable.
    pub fn open(folder: &Folder, id: JournalId, last: Range<u64>) -> io::Result<Self> {
        let bytes = last.end;
        let file = match folder.open_or_create(Name::Outline(id)) {
            Err(error) if is_full(&error) => return Ok(Self { id, file: None, bytes }),
            file => file?,
        };
        if !last.is_empty() {
            let mut frame = vec![0; (last.end - last.start) as usize];
            file.read_at(last.start, &mut frame)?;
            unless_full(file.write_at(last.start, &frame).and_then(|()| file.sync()))?;
        }
        let mut outline = Self { id, file: Some(file), bytes };
        outline.trim().map(|()| outline)
    }

    /// Cuts off what follows the last whole frame. If there is no space even for that, the outline ends.
    fn trim(&mut self) -> io::Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        if file.size()? > self.bytes {
            match file.resize(self.bytes).and_then(|()| file.sync()) {
                Err(error) if is_full(&error) => self.file = None,
                trimmed => trimmed?,
            }
        }
        Ok(())
    }

    /// Before the group commit at `at`: notes that there was no space for the file, lest it pass for deleted.
    pub fn note_if_absent(&self, folder: &Folder, at: JournalPosition) -> io::Result<()> {
        match self.file.is_none() && durable_end::load(folder)? < self.id.at(BLOCK) {
            true => durable_end::raise(folder, at),
            false => Ok(()),
        }
    }

    /// Adds what [`describe`] has made, and fsyncs it. A full disk notes only where the last one ends.
    pub fn add(&mut self, folder: &Folder, descriptions: &[Vec<u8>]) -> io::Result<()> {
        let Some(last) = descriptions.last() else { return Ok(()) };
        match self.append(folder, descriptions) {
            Err(error) if is_full(&error) => {
                self.trim()?;
                durable_end::raise(folder, self.id.at((&last[8..]).get_u64_le()))
            }
            appended => appended,
        }
    }

    fn append(&mut self, folder: &Folder, descriptions: &[Vec<u8>]) -> io::Result<()> {
        let file = self.file.as_ref().ok_or(io::ErrorKind::StorageFull)?;
        for description in descriptions {
            let (salt, mut frame) = (folder.salt(Name::Outline(self.id)), BytesMut::new());
            let end = frame::encode(salt, self.bytes, &Entry::Bare, description, &mut frame).end;
            file.write_at(self.bytes, &frame)?;
            self.bytes = end;
        }
        file.sync()
    }

    /// All the group commits whose frames are intact.
    pub fn read(folder: &Folder, id: JournalId) -> io::Result<Vec<Outlined>> {
        let (name, mut outlined, mut position) = (Name::Outline(id), Vec::new(), 0);
        let mut scanner = Scanner::open(folder, name, Access::Buffered, folder.size(name)?)?;
        scanner.read_ahead_bytes = READ_AHEAD_BYTES;
        while let Some(frame) = scanner.search(position..scanner.end)? {
            position = frame.body.end;
            let body = scanner.body(&frame)?;
            outlined.extend(body.and_then(|body| Outlined::decode(body, frame.position..position)));
        }
        Ok(outlined)
    }
}

/// Whether the outline's file is too long to hold only frames of the group commits before `at`. The one
/// at `at` has then been durable.
pub fn goes_beyond(folder: &Folder, at: JournalPosition) -> Result<bool, OpenError> {
    let (name, journal) = (Name::Outline(at.file), Name::Journal(at.file));
    let (size, mut scanner) =
        (folder.size(name)?, Scanner::open(folder, journal, Access::Buffered, at.byte)?);
    let last = Outline::read(folder, at.file)?.pop();
    let (mut byte, mut explained) = last.map_or((BLOCK, 0), |it| (it.bytes.end, it.frame.end));
    while explained < size && byte < at.byte {
        let Some((bytes, end)) = measure(folder, &mut scanner, at.file.at(byte), explained)? else {
            break;
        };
        (byte, explained) = (end, explained + bytes);
    }
    Ok(explained < size)
}

/// Whether the outline's file is too short for the group commits before `end`, which were all
/// reported durable. It has then been cut or deleted, and may have had any number more. Nothing follows
/// from those that may have found the disk full, or have no key: an old release kept no outlines.
pub fn is_cut(
    folder: &Folder,
    end: JournalPosition,
    reach: Option<&Reach>,
) -> Result<bool, OpenError> {
    let Some(from) = durable_end::outlined_from(folder)?.filter(|&it| it < end) else {
        return Ok(false);
    };
    let (outlined, intact_bytes) = reach.map_or((BLOCK, 0), |it| (it.journal_bytes, it.frame.end));
    let mut scanner = Scanner::open(folder, Name::Journal(end.file), Access::Buffered, end.byte)?;
    let mut at = from.max(end.file.at(outlined));
    if !folder.is_keyed(at) {
        at.byte = scanner.salt.scheme_end(at.byte);
    }
    let (size, mut needed) = (folder.size(Name::Outline(end.file))?, intact_bytes);
    while needed <= size && at < end {
        (needed, at.byte) = match measure(folder, &mut scanner, at, needed)? {
            Some((bytes, next)) => (needed + bytes, next),
            // All that is known of a damaged one is that it had a frame.
            None => (needed.max(intact_bytes + 1), at.byte + BLOCK),
        };
    }
    Ok(size < needed)
}

/// Whether the outline's file is gone, although the disk had space to make it.
pub fn is_deleted(folder: &Folder, at: JournalPosition) -> io::Result<bool> {
    Ok(folder.is_keyed(at)
        && durable_end::outlined_from(folder)?.is_some_and(|from| from < at.file.at(BLOCK))
        && folder.open(Name::Outline(at.file), Access::Buffered)?.is_none())
}

/// The size of the frame that the group commit at `at` has at `frame_at` in the outline, and where
/// that group commit ends. `None` if it is damaged.
fn measure(
    folder: &Folder,
    scanner: &mut Scanner,
    at: JournalPosition,
    frame_at: u64,
) -> Result<Option<(u64, u64)>, OpenError> {
    let found = group_commit::read(scanner, at.byte)?;
    let Some(found) = found.filter(|it| it.condition != Condition::Flawed) else { return Ok(None) };
    let Some((records, layout)) = found.records(scanner.salt)? else { return Ok(None) };
    let header_bytes = bare_header_bytes(folder.salt(Name::Outline(at.file)), frame_at);
    let description = describe(folder, at, &found.bytes, &records, &layout);
    Ok(Some(((header_bytes + description.len()) as u64, layout.end)))
}

/// Outlines the group commit that has these `bytes`. Its padding may be among the records or not.
pub fn describe(
    folder: &Folder,
    at: JournalPosition,
    bytes: &[u8],
    records: &[Record],
    layout: &Layout,
) -> Vec<u8> {
    let mut description = [at.byte, layout.end].map(u64::to_le_bytes).as_flattened().to_vec();
    let mut keep = |piece: Range<u64>| {
        description.put_u64_le(piece.start);
        description.put_u32_le((piece.end - piece.start) as u32);
        description.put(&bytes[(piece.start - at.byte) as usize..(piece.end - at.byte) as usize]);
    };
    let mut from = at.byte;
    for (record, frame) in records.iter().zip(&layout.frames) {
        if matches!(record.entry, Entry::Appended(..)) {
            // The size of a body that is corrupt is not known, so that one is kept.
            keep(from..frame.end - record.body().len() as u64);
            from = frame.end;
        }
    }
    let header_bytes = bare_header_bytes(folder.salt(Name::Journal(at.file)), at.byte) as u64;
    keep(from..layout.padding);
    keep(layout.padding..layout.padding + header_bytes);
    description
}

impl Outlined {
    /// The whole group commit, given what the journal file still has in its place.
    pub fn laid_over(&self, found: &[u8]) -> Vec<u8> {
        let mut bytes = found.to_vec();
        bytes.resize((self.bytes.end - self.bytes.start) as usize, 0);
        for (position, piece) in &self.pieces {
            bytes[(position - self.bytes.start) as usize..][..piece.len()].copy_from_slice(piece);
        }
        bytes
    }

    fn decode(mut body: Bytes, frame: Range<u64>) -> Option<Self> {
        let bytes = body.try_get_u64_le().ok()?..body.try_get_u64_le().ok()?;
        let (mut pieces, mut reached) = (Vec::new(), bytes.start);
        while !body.is_empty() {
            let (position, size) = (body.try_get_u64_le().ok()?, body.try_get_u32_le().ok()?);
            if position < reached || size as usize > body.len() {
                return None;
            }
            reached = position.checked_add(size.into())?;
            pieces.push((position, body.split_to(size as usize)));
        }
        let is_whole = pieces.first()?.0 == bytes.start && bytes.end.checked_sub(reached)? < BLOCK;
        is_whole.then_some(Self { bytes, pieces, frame })
    }
}
