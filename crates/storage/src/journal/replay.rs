//! Reads the journal from a checkpoint on, and tells a torn write at its end from corruption.
//!
//! # Invariant
//!
//! A group commit begins only when the one before is fsynced, and is outlined only when it is
//! fsynced itself. So one that is wrong in more than one bit is a torn write only if no later one
//! can be found, and the outline has no trace of it. Otherwise it was durable, and has been damaged
//! since. If the outline has it, it is put together in memory, and the file is left as it is.
//! An outline that is seen to be cut or deleted cannot show where the journal ended, so that counts as
//! damage too.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::mem::take;

use super::group_commit::{self, Condition, Found, Layout};
use super::outline::{self, Outline, Outlined, Reach};
use super::{BLOCK, durable_end};
use crate::emergency;
use crate::folder::Folder;
use crate::frame::Scanner;
use crate::fs::{Access, BLOCK_BYTES, is_full};
use crate::name::{JournalId, JournalPosition, Name};
use crate::opening::OpenError;
use crate::record::Record;

pub const READ_AHEAD_BYTES: u64 = 4 << 20;

/// How the part of the journal that can be followed ends, mildest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Ending {
    /// With the last group commit that was durable, or with a torn write.
    Whole,
    /// In damage that no group commit follows.
    Damaged,
    /// In damage that group commits follow, or in a file that is gone, blank or cut short.
    Lossy,
    /// Within an intact group commit, which cannot follow those before it.
    Illegal,
}

pub struct Replay<'a> {
    folder: &'a Folder,
    file: JournalId,
    scanner: Scanner,
    /// Whether the present file has been seen to hold a group commit.
    is_written: bool,
    /// Whether the present file has the empty group commit that it began with.
    has_first_block: bool,
    pub ending: Ending,
    /// What is left of the present file's outline, once that has been needed.
    outlined: Option<VecDeque<Outlined>>,
    /// The group commits in which a bit was corrected, and the last one.
    to_rewrite: Vec<(JournalId, Found)>,
    outlines: BTreeMap<JournalId, Reach>,
    /// The descriptions of the group commits that each file's outline lacks at its end.
    to_outline: BTreeMap<JournalId, Vec<Vec<u8>>>,
}

impl<'a> Replay<'a> {
    pub fn open(
        folder: &'a Folder,
        file: JournalId,
        outlines: BTreeMap<JournalId, Reach>,
    ) -> Result<Self, OpenError> {
        let mut scanner = scan(folder, file)?;
        let has_first_block = group_commit::read(&mut scanner, 0)?.is_some();
        scanner.read_ahead_bytes = READ_AHEAD_BYTES;
        Ok(Self {
            folder,
            file,
            scanner,
            is_written: has_first_block,
            has_first_block,
            ending: Ending::Whole,
            outlined: None,
            to_rewrite: Vec::new(),
            outlines,
            to_outline: BTreeMap::new(),
        })
    }

    /// Forgets what it has read ahead, since the journal has been mended again.
    pub fn note_mended(&mut self, outlines: BTreeMap<JournalId, Reach>) -> io::Result<()> {
        self.outlines.extend(outlines);
        self.scanner = scan(self.folder, self.file)?;
        self.scanner.read_ahead_bytes = READ_AHEAD_BYTES;
        Ok(())
    }

    /// The group commit at this position. `None` at the journal's end, or where the journal cannot
    /// be followed any further.
    pub fn read(
        &mut self,
        at: JournalPosition,
    ) -> Result<Option<(Vec<Record>, Layout)>, OpenError> {
        if at.file != self.file {
            let next = Self::open(self.folder, at.file, take(&mut self.outlines))?;
            let (to_rewrite, to_outline) = (take(&mut self.to_rewrite), take(&mut self.to_outline));
            *self = Self { to_rewrite, to_outline, ending: self.ending, ..next };
        }
        // The group commit before may have brought the key.
        self.scanner.salt = self.folder.salt(Name::Journal(at.file));
        let goes_on = || goes_on_from(self.folder, at.file.at(at.byte + BLOCK));
        let Some(found) = group_commit::read(&mut self.scanner, at.byte)? else {
            let is_cut_short = self.scanner.end < at.byte + BLOCK;
            let is_lossy = !self.is_written || is_cut_short || goes_on()?;
            let ending = if is_lossy { Ending::Lossy } else { self.ending_at(at, false)? };
            return self.read_outlined(at, ending);
        };
        if found.condition == Condition::Flawed && !goes_on()? {
            return self.read_outlined(at, self.ending_at(at, true)?);
        }
        let records = match found.condition {
            Condition::CutShort => None,
            _ => found.records(self.scanner.salt)?,
        };
        let Some((records, layout)) = records else {
            return self.read_outlined(at, Ending::Lossy);
        };
        self.is_written = true;
        if !self.is_outlined(at) {
            let description = outline::describe(self.folder, at, &found.bytes, &records, &layout);
            self.to_outline.entry(at.file).or_default().push(description);
        }
        self.to_rewrite.pop_if(|(_, last)| last.condition != Condition::Corrected);
        self.to_rewrite.push((at.file, found));
        Ok(Some((records, layout)))
    }

    /// Notes how the file ends at this position, and goes on with what its outline has beyond that.
    fn read_outlined(
        &mut self,
        at: JournalPosition,
        ending: Ending,
    ) -> Result<Option<(Vec<Record>, Layout)>, OpenError> {
        self.ending = self.ending.max(ending);
        if !self.is_outlined(at) {
            return Ok(None);
        }
        let rest = match &mut self.outlined {
            Some(rest) => rest,
            None => self.outlined.insert(Outline::read(self.folder, at.file)?.into()),
        };
        let next = std::iter::from_fn(|| rest.pop_front()).find(|it| it.bytes.start == at.byte);
        let Some(outlined) = next else { return Ok(None) };
        let bytes = outlined.laid_over(&self.scanner.bytes(outlined.bytes.clone())?);
        let found = Found { position: at.byte, bytes, condition: Condition::Flawed };
        Ok(found.records(self.scanner.salt)?)
    }

    /// Repairs the bits that were corrected, and makes the last group commit durable. If its fsync
    /// failed, the page cache may show it although the device lacks it, and no later fsync would
    /// write it. So the same bytes are written again. Then it completes the outlines, and returns
    /// that of the last file, which ends at `head`.
    pub fn make_durable(mut self, head: JournalPosition) -> io::Result<Outline> {
        let intact_bytes = self.outlines.get(&head.file).map_or(0, |reach| reach.frame.end);
        let mut drops_frames = self.folder.size(Name::Outline(head.file))? > intact_bytes;
        for (id, found) in &self.to_rewrite {
            let name = Name::Journal(*id);
            if found.condition == Condition::Corrected {
                let (disk, position) = (self.folder.label.disk, found.position);
                tracing::warn!(%disk, file = %name, position, "corrected a flipped bit in the journal");
            }
            match self.folder.write(name, found.position, &found.bytes) {
                Err(error) if is_full(&error) => {
                    drops_frames |= !take(&mut self.to_outline).is_empty();
                }
                written => drop(written?),
            }
        }
        // What this recovery leaves without a frame must not look like a cut to the next.
        durable_end::keep(self.folder, head)?;
        if drops_frames && self.folder.is_keyed(head) {
            self.note_durable_end(head)?;
        }
        let complete = |id, descriptions: &[Vec<u8>]| {
            let last = self.outlines.get(&id).map_or(0..0, |reach| reach.frame.clone());
            emergency::spend_on(self.folder, 0, || {
                let mut outline = Outline::open(self.folder, id, last.clone())?;
                outline.add(self.folder, descriptions).map(|()| outline)
            })
        };
        let last = self.to_outline.remove(&self.file).unwrap_or_default();
        self.to_outline.iter().try_for_each(|(&id, it)| complete(id, it).map(drop))?;
        let outline = complete(self.file, &last)?;
        self.folder.fs.sync_folder().map(|()| outline)
    }

    fn note_durable_end(&self, end: JournalPosition) -> io::Result<()> {
        emergency::spend_on(self.folder, 0, || durable_end::raise(self.folder, end))
    }

    fn is_outlined(&self, at: JournalPosition) -> bool {
        self.outlines.get(&at.file).is_some_and(|reach| at.byte < reach.journal_bytes)
    }

    /// For a journal that has no group commit after this position, and no intact one at it.
    /// `has_begun` says whether there is a flawed one.
    fn ending_at(&self, at: JournalPosition, has_begun: bool) -> Result<Ending, OpenError> {
        // A crash explains why the last group commit that was begun has no frame, unless a checkpoint has it.
        let last = self.to_rewrite.last().filter(|(id, _)| *id == at.file && !has_begun);
        let reported = last.map_or(at, |(id, found)| id.at(found.position));
        let has_lost_frame = !self.is_outlined(at)
            && (outline::goes_beyond(self.folder, at)?
                || (has_begun || at.byte > BLOCK) && outline::is_deleted(self.folder, at)?
                || outline::is_cut(self.folder, reported, self.outlines.get(&at.file))?);
        if has_lost_frame {
            // The outline is about to be made whole, and recovery may then be interrupted.
            self.note_durable_end(at.file.at(at.byte + BLOCK))?;
        }
        let was_durable = has_lost_frame
            || self.is_outlined(at)
            || self.outlines.keys().any(|&id| id > at.file)
            || at < durable_end::load(self.folder)?;
        Ok(if was_durable || !self.has_first_block { Ending::Damaged } else { Ending::Whole })
    }
}

/// Whether a group commit begins at this position or later: in the same file, or after the first of
/// a later file.
pub fn goes_on_from(folder: &Folder, at: JournalPosition) -> Result<bool, OpenError> {
    for name in folder.list()? {
        if let Name::Journal(id) = name
            && id >= at.file
            && has_group_commit(
                &mut scan(folder, id)?,
                if id == at.file { at.byte } else { BLOCK },
            )?
        {
            return Ok(true);
        }
    }
    Ok(false)
}

fn has_group_commit(scanner: &mut Scanner, from: u64) -> Result<bool, OpenError> {
    for position in (from..scanner.end).step_by(BLOCK_BYTES) {
        // The very next group commit is usually there.
        scanner.read_ahead_bytes = (position - from).min(READ_AHEAD_BYTES);
        if group_commit::begins_at(scanner, position)?
            || group_commit::begins_under_lost_key(scanner, position)?
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Fsyncs the file first, so that nothing is replayed which a power loss could take back.
pub fn scan(folder: &Folder, id: JournalId) -> io::Result<Scanner> {
    let mut scanner = Scanner::open(folder, Name::Journal(id), Access::Buffered, 0)?;
    if let Some(file) = &scanner.file {
        file.sync()?;
        scanner.end = file.size()?;
    }
    Ok(scanner)
}
