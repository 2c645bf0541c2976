//! Reads the journal from a checkpoint on: gathers the evidence at each position, and does what the
//! [recovery table](super::table) says.
//!
//! # Invariant
//!
//! It writes only bytes that were once durable at the same place, until the journal is known to be
//! whole. Only then are end marks written. So damage is still to be seen if recovery is interrupted.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use bytes::BytesMut;

use super::group_commit::{self, Condition, Found, Layout};
use super::outline::{self, Outline};
use super::table::{self, Action, Data, Ending};
use super::{BLOCK, OpenFile, Size, mark_end};
use crate::folder::Folder;
use crate::frame::Scanner;
use crate::fs::{Access, BLOCK_BYTES, unless_full};
use crate::name::{JournalId, JournalPosition, Name};
use crate::opening::OpenError;
use crate::record::{Entry, Record};

const READ_AHEAD_BYTES: u64 = 4 << 20;

/// Reads one journal file.
pub struct Replay<'a> {
    folder: &'a Folder,
    file: JournalId,
    scanner: Scanner,
    outline: Outline,
    /// The outline from its last frame on, with frames for the group commits that it lacks.
    outline_tail: BytesMut,
    /// The last group commit, if that was intact.
    last: Option<Found>,
    is_mended: bool,
}

pub enum Step {
    GroupCommit(Vec<Record>, Layout),
    Stop(Ending),
}

impl<'a> Replay<'a> {
    pub fn open(folder: &'a Folder, file: JournalId) -> io::Result<Self> {
        let mut scanner = scan(folder, Name::Outline(file))?;
        let outline = Outline::read(&mut scanner)?;
        let outline_tail = scanner.bytes(outline.last_frame.clone())?[..].into();
        let scanner = scan(folder, Name::Journal(file))?;
        Ok(Self { folder, file, scanner, outline, outline_tail, last: None, is_mended: false })
    }

    /// Mends the group commits before this position, which are not replayed.
    pub fn mend_before(&mut self, end: u64) -> io::Result<()> {
        let outlined = Vec::from_iter(self.outline.group_commits.range(..end).map(|it| *it.0));
        outlined.into_iter().try_for_each(|position| self.mend(position).map(drop))?;
        self.sync_mended()
    }

    /// Adds the name of the row that applies at this position to `rows`.
    pub fn step(&mut self, at: u64, rows: &mut BTreeSet<&'static str>) -> Result<Step, OpenError> {
        let found = group_commit::read(&mut self.scanner, at)?;
        // The group commit before may have raised the feature level.
        let salt = self.folder.salt(Name::Journal(self.file));
        let records = found.as_ref().map(|it| it.records(salt)).transpose()?.flatten();
        let found = found.zip(records);
        let data = match &found {
            Some((it, _)) if it.condition == Condition::Flawed => Data::Flawed,
            Some(_) => Data::Intact,
            None => match self.scanner.frame_despite_flipped_bit(at)?.map(|it| it.entry) {
                Some(Entry::End(_)) => Data::EndMark,
                _ => Data::Nothing,
            },
        };
        let trace = self.outline.trace(at, self.last.as_ref().map(|it| it.position));
        let row = table::look_up(data, trace, || {
            let later = self.file.at(at + BLOCK);
            if self.outline.reaches(at) { Ok(true) } else { goes_on_from(self.folder, later) }
        })?;
        rows.insert(row.name);

        let (records, layout) = match row.action {
            Action::Stop(ending) => return Ok(self.sync_mended().map(|()| Step::Stop(ending))?),
            Action::Mend => {
                self.last = None;
                let mended = self.mend(at)?.records(salt)?;
                mended.expect("an outline has the header of every frame")
            }
            Action::Replay => {
                let (found, (records, layout)) = found.expect("only a group commit is replayed");
                if found.condition == Condition::Corrected {
                    self.write_back(&found, std::iter::once(0..found.bytes.len()).collect())?;
                }
                if !self.outline.reaches(at) {
                    let salt = self.folder.salt(Name::Outline(self.file));
                    let (from, tail) = (self.outline.last_frame.start, &mut self.outline_tail);
                    let bytes_from = |position| &found.bytes[(position - at) as usize..];
                    outline::encode(salt, from, (at, bytes_from), &records, &layout, tail);
                }
                self.last = (data == Data::Intact).then_some(found);
                (records, layout)
            }
        };
        assert!(layout.end > at && layout.end.is_multiple_of(BLOCK), "it ends within a block");
        Ok(Step::GroupCommit(records, layout))
    }

    /// Ends the file at `end`, where it is sealed or else the journal is whole. Queues the repairs that
    /// complete the outline and mark the end. They write the last group commit and the outline's last
    /// frame again: if an fsync has failed, the page cache may show those although the device lacks them.
    pub fn finish(mut self, end: u64, is_sealed: bool, open: &mut OpenFile) -> io::Result<()> {
        self.sync_mended()?;
        let (journal, outline) = (Name::Journal(self.file), Name::Outline(self.file));
        let (at, last) = self.last.map_or((end, Vec::new()), |it| (it.position, it.bytes));
        let (mut last, mut tail) = (BytesMut::from(&last[..]), self.outline_tail);
        let from = self.outline.last_frame.start;
        let used = Size { journal: end, outline: from + tail.len() as u64 };
        mark_end(self.folder.salt(outline), from, self.file.at(end), &mut tail);
        // No end mark but the new one may be left.
        tail.resize(tail.len().max((self.outline.intact_bytes - from) as usize), 0);
        if !is_sealed {
            assert_eq!(at + last.len() as u64, end, "the head follows the last group commit");
            mark_end(self.folder.salt(journal), at, self.file.at(end), &mut last);
            // Files that have been cut short grow by what it takes to seal them.
            let needed = used + Size::SEALING;
            open.outlined_bytes = used.outline;
            open.size = Size {
                journal: self.folder.size(journal)?.max(needed.journal),
                outline: self.folder.size(outline)?.max(needed.outline).next_multiple_of(BLOCK),
            };
        }
        if !last.is_empty() {
            open.add_repair(move |folder| folder.write(journal, at, &last).map(drop));
        }
        open.add_repair(move |folder| {
            let written = folder.write(outline, from, &tail).map(drop);
            if is_sealed { unless_full(written) } else { written }
        });
        Ok(())
    }

    fn mend(&mut self, position: u64) -> io::Result<Found> {
        let outlined = &self.outline.group_commits[&position];
        let mut bytes = self.scanner.bytes(outlined.bytes.clone())?.to_vec();
        let changed = outlined.lay_over(&mut bytes);
        let found = Found { position, bytes, condition: Condition::Flawed };
        self.write_back(&found, changed).map(|()| found)
    }

    /// Writes these parts of a group commit to its file, which is made again if it is gone.
    fn write_back(&mut self, found: &Found, parts: Vec<Range<usize>>) -> io::Result<()> {
        let (disk, name) = (self.folder.label.disk, Name::Journal(self.file));
        if parts.is_empty() {
            return Ok(());
        } else if !std::mem::replace(&mut self.is_mended, true) {
            let position = found.position;
            tracing::warn!(%disk, file = %name, position, "the journal is corrupt; mending it");
        }
        unless_full(self.folder.open_or_create(name).and_then(|file| {
            let at = |part: &Range<usize>| found.position + part.start as u64;
            parts.into_iter().try_for_each(|part| file.write_at(at(&part), &found.bytes[part]))
        }))
    }

    fn sync_mended(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.is_mended) {
            scan(self.folder, Name::Journal(self.file))?;
            self.folder.fs.sync_folder()?;
        }
        Ok(())
    }
}

/// Whether a group commit begins at this position or later: in the same file, or after the first of
/// a later file.
fn goes_on_from(folder: &Folder, at: JournalPosition) -> Result<bool, OpenError> {
    for name in folder.list()? {
        let from = match name {
            Name::Journal(id) if id >= at.file => id.at(BLOCK).max(at).byte,
            _ => continue,
        };
        let mut scanner = scan(folder, name)?;
        for position in (from..scanner.end).step_by(BLOCK_BYTES) {
            // The very next group commit is usually there.
            scanner.read_ahead_bytes = (position - from).min(READ_AHEAD_BYTES);
            if group_commit::begins_at(&mut scanner, position)? {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Fsyncs the file first, so that nothing counts as evidence which a power loss could take back.
pub fn scan(folder: &Folder, name: Name) -> io::Result<Scanner> {
    let mut scanner = Scanner::open(folder, name, Access::Buffered, 0)?;
    if let Some(file) = &scanner.file {
        file.sync()?;
        (scanner.end, scanner.read_ahead_bytes) = (file.size()?, READ_AHEAD_BYTES);
    }
    Ok(scanner)
}
