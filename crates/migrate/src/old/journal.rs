//! Follows the group commits of one old journal file from its start. Where it is damaged, its outline
//! supplies all but the batches' bodies, if it has one.

use std::collections::BTreeMap;

use anyhow::Result;
use bytes::{Buf, Bytes};
use hawser_storage::fs::BLOCK_BYTES;

use super::frames::{Files, Frame, FrameFile, Name, corrected};
use super::schema::{Entry, Place};

pub const BLOCK: u64 = BLOCK_BYTES as u64;

pub struct JournalFile {
    pub file: FrameFile,
    /// Where the next group commit begins.
    pub at: Place,
    outline: FrameFile,
    /// By each group commit's position: its end (8), and the position (8), size (4) and bytes of each
    /// piece that the outline keeps.
    outlined: BTreeMap<u64, Bytes>,
    /// Where the outline's intact frames end.
    intact_bytes: u64,
    /// The group commits after those, each with the size that its frame in the outline would have.
    unoutlined: Vec<(Place, u64)>,
}

pub struct GroupCommit {
    /// Up to the first corrupt header.
    pub frames: Vec<Frame>,
    pub end: u64,
    pub is_intact: bool,
    /// Whether the outline has it, which shows that it was durable.
    pub is_outlined: bool,
}

impl GroupCommit {
    pub fn has_every_header(&self) -> bool {
        self.frames.last().is_some_and(|last| last.bytes.end == self.end)
    }
}

impl JournalFile {
    pub fn open(files: Files, id: u64) -> Result<Self> {
        let (file, mut outline) = (files.open(Name::Journal(id))?, files.open(Name::Outline(id))?);
        let (mut outlined, mut intact_bytes) = (BTreeMap::new(), 0);
        while let Some((mut body, end)) = outline.body_at(intact_bytes)? {
            outlined.insert(body.try_get_u64_le()?, body);
            intact_bytes = end;
        }
        Ok(Self { file, at: (id, BLOCK), outline, outlined, intact_bytes, unoutlined: Vec::new() })
    }

    /// The group commit at `self.at`. `None` if nothing says where it ends.
    pub fn read(&mut self) -> Result<Option<GroupCommit>> {
        let (position, outlined) = (self.at.1, self.outlined.get(&self.at.1).cloned());
        let is_outlined = outlined.is_some();
        let mut found = None;
        if let Some(Frame { entry: Entry::GroupCommit, body: Some(mut body), bytes, .. }) =
            self.file.frame_at(position)?
        {
            let (end, sum) = (position + body.try_get_u64_le()?, body.try_get_u64_le()?);
            let rest = self.file.bytes(bytes.end..end)?;
            let intact = corrected(rest.clone(), sum);
            found = Some((bytes.end..end, intact.is_some(), intact.unwrap_or(rest)));
        }
        if let Some(mut pieces) = outlined.filter(|_| !matches!(found, Some((_, true, _)))) {
            let end = pieces.get_u64_le();
            let mut bytes = self.file.bytes(position..end)?.to_vec();
            bytes.resize((end - position) as usize, 0);
            while !pieces.is_empty() {
                let (at, size) = (pieces.get_u64_le() - position, pieces.get_u32_le());
                pieces.copy_to_slice(&mut bytes[at as usize..][..size as usize]);
            }
            found = Some((position..end, false, bytes.into()));
        }
        let Some((range, is_intact, bytes)) = found else { return Ok(None) };
        let (mut within, mut frames) = (self.file.holding(range.start, bytes), Vec::new());
        let mut next = range.start;
        while let Some(frame) = within.frame_at(next)? {
            next = frame.bytes.end;
            frames.push(frame);
        }
        Ok(Some(GroupCommit { frames, end: range.end, is_intact, is_outlined }))
    }

    /// Moves on behind the group commit that was just read.
    pub fn pass(&mut self, commit: &GroupCommit) {
        if self.outlined.range(self.at.1..).next().is_none() {
            const PIECE_HEADER_BYTES: u64 = 12;
            let mut bytes = self.outline.bare_header_bytes(0) + 16 + (commit.end - self.at.1);
            for frame in &commit.frames {
                match frame.entry {
                    Entry::Appended(..) => bytes = bytes + PIECE_HEADER_BYTES - frame.body_bytes,
                    Entry::Bare => bytes = bytes + 2 * PIECE_HEADER_BYTES - frame.body_bytes,
                    _ => {}
                }
            }
            self.unoutlined.push((self.at, bytes));
        }
        self.at.1 = commit.end;
    }

    /// For a journal that ends at `self.at`: whether a group commit may have been durable there, so that
    /// it is damaged and not merely torn. `has_begun` says whether a part of one is there.
    pub fn may_have_gone_on(&self, files: Files, has_begun: bool) -> Result<bool> {
        // Written in place of an outline for which there was no space.
        let durable = files.open(Name::DurableEnd)?.body_at(0)?;
        let durable = durable.map(|(mut body, _)| (body.get_u64_le(), body.get_u64_le()));
        let needs_outline =
            |at: Place| durable.is_some_and(|it| it <= at) && self.file.secret_at(at.1).is_some();
        // A crash explains why the last group commit that was begun is not in the outline.
        let acknowledged = self.unoutlined.iter().rev().skip(usize::from(!has_begun));
        let least: u64 = acknowledged.filter(|it| needs_outline(it.0)).map(|it| it.1).sum();
        let most: u64 = self.unoutlined.iter().map(|it| it.1).sum();
        let is_deleted = !self.outline.exists() && needs_outline((self.at.0, 0));
        Ok(durable > Some(self.at)
            || is_deleted && (has_begun || self.at.1 > BLOCK)
            || !(least..=most).contains(&(self.outline.size - self.intact_bytes)))
    }
}
