//! Reads the frames of one file, through a window that moves along it.
//!
//! # Invariant
//!
//! Nothing is returned that has not passed its checksum, if need be with one flipped bit corrected.
//! A file that is gone or too short reads as
//! corrupt, and is not an error.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use hawser_model::Offset;
use hawser_protocol::batch::{Batch, BatchHeader};

use super::{Frame, MOST_HEADER_BYTES, Salt, TAG_BYTES, decode};
use crate::checksum::{correct_flipped_bit, decode_despite_flipped_bit};
use crate::folder::Folder;
use crate::fs::{Access, AlignedBuffer, BLOCK, File, unless_full};
use crate::name::Name;
use crate::record::Entry;

/// A search for a frame reads this much at first, and twice as much each time up to the most.
const SEARCH_BYTES: Range<u64> = 16 << 10..1 << 20;
/// A larger buffer is allocated only if the file really has the bytes.
const MOST_UNMEASURED_BYTES: u64 = 16 << 20;

pub struct Scanner {
    pub file: Option<Arc<dyn File>>,
    pub salt: Salt,
    pub access: Access,
    /// Nothing beyond this position is read.
    pub end: u64,
    /// The least that is read at once.
    pub read_ahead_bytes: u64,
    /// What was last read. `window` is shorter if the file ends before that does.
    covered: Range<u64>,
    window: Bytes,
    /// Each byte in which a flipped bit has been corrected: its position, and what it should be.
    corrections: Vec<(u64, u8)>,
}

/// Consecutive frames, which hold all the batches that a replica has in a range of offsets.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stretch {
    pub bytes: Range<u64>,
    pub offsets: Range<Offset>,
}

pub enum Step {
    /// A batch whose frame header is intact. Its body has not been checked yet.
    Batch(BatchHeader, Frame),
    /// The batches with these offsets are corrupt, and their headers unknown.
    Corrupt(Range<Offset>),
    End,
}

impl Scanner {
    pub fn open(folder: &Folder, name: Name, access: Access, end: u64) -> io::Result<Self> {
        let (file, salt) = (folder.open(name, access)?, folder.salt(name));
        let (covered, window, corrections) = Default::default();
        Ok(Self { file, salt, access, end, read_ahead_bytes: 0, covered, window, corrections })
    }

    /// For bytes that have been read from this position of a file already.
    pub fn over(salt: Salt, position: u64, window: Bytes) -> Self {
        let (access, end) = (Access::Buffered, position + window.len() as u64);
        let (covered, corrections) = (position..end, Vec::new());
        Self { file: None, salt, access, end, read_ahead_bytes: 0, covered, window, corrections }
    }

    /// The bytes in the range, unchecked, as far as the file reaches.
    pub fn bytes(&mut self, range: Range<u64>) -> io::Result<Bytes> {
        let within = self.load(range)?;
        Ok(self.window.slice(within))
    }

    /// Unless the range can be had without another read, reads from its start up to `end`.
    pub fn load_ahead(&mut self, range: Range<u64>, end: u64) -> io::Result<()> {
        (self.end, self.read_ahead_bytes) = (end, end - range.start);
        self.load(range).map(drop)
    }

    /// The bytes that can be had without another read.
    pub fn loaded(&self) -> Range<u64> {
        self.covered.clone()
    }

    /// The frame at this position, if its header is intact.
    pub fn frame_at(&mut self, position: u64) -> io::Result<Option<Frame>> {
        let header = self.load(position..position.saturating_add(MOST_HEADER_BYTES as u64))?;
        Ok(decode(self.salt, position, &self.window[header]).and_then(Result::ok))
    }

    /// The frame at this position, if at most one bit of its header is flipped.
    pub fn frame_despite_flipped_bit(&mut self, position: u64) -> io::Result<Option<Frame>> {
        if let Some(intact) = self.frame_at(position)? {
            return Ok(Some(intact));
        }
        let found = self.bytes(position..position + MOST_HEADER_BYTES as u64)?;
        let mut header = found.to_vec();
        let frame =
            decode_despite_flipped_bit(&mut header, |it| decode(self.salt, position, it)?.ok());
        self.note_correction(position, &found, &header);
        Ok(frame)
    }

    /// `None` if the body is corrupt.
    pub fn body(&mut self, frame: &Frame) -> io::Result<Option<Bytes>> {
        let found = self.bytes(frame.body.clone())?;
        if frame.has_body(&found) {
            return Ok(Some(found));
        }
        let is_whole = found.len() as u64 == frame.body.end - frame.body.start;
        let mut body = found.to_vec();
        let is_corrected = is_whole && correct_flipped_bit(&mut body, frame.body_checksum);
        self.note_correction(frame.body.start, &found, &body);
        Ok(is_corrected.then(|| body.into()))
    }

    /// `None` if the body is corrupt, unless the batch is a transaction marker: its header says it all.
    pub fn batch(&mut self, header: BatchHeader, frame: &Frame) -> io::Result<Option<Batch>> {
        let intact = self.body(frame)?.map(|body| Batch { header, body });
        Ok(intact.or_else(|| Batch::marker_with(header)))
    }

    /// The body of the frame at this position, and where it ends.
    pub fn body_at(&mut self, position: u64) -> io::Result<Option<(Bytes, u64)>> {
        let Some(frame) = self.frame_despite_flipped_bit(position)? else { return Ok(None) };
        Ok(self.body(&frame)?.map(|body| (body, frame.body.end)))
    }

    /// Like [`Self::body_at`], for an [`Entry::Bare`] that is intact as it stands.
    pub fn bare_at(&mut self, position: u64) -> io::Result<Option<(Bytes, u64)>> {
        let frame = self.frame_at(position)?.filter(|it| matches!(it.entry, Entry::Bare));
        let Some(frame) = frame else { return Ok(None) };
        Ok(self.body(&frame)?.map(|body| (body, frame.body.end)))
    }

    pub fn has_corrections(&self) -> bool {
        !self.corrections.is_empty()
    }

    /// Repairs the bits that have been corrected so far. The file must not have been freed, or it
    /// might be in use for other frames by now.
    pub fn write_back(&mut self, folder: &Folder, name: Name) -> io::Result<()> {
        for (position, byte) in self.corrections.drain(..) {
            let disk = folder.label.disk;
            tracing::warn!(%disk, file = %name, position, "found corruption: corrected a flipped bit");
            if let Some(file) = folder.open(name, Access::Buffered)? {
                unless_full(file.write_at(position, &[byte]).and_then(|()| file.sync()))?;
            }
        }
        Ok(())
    }

    fn note_correction(&mut self, position: u64, found: &[u8], corrected: &[u8]) {
        let at = found.iter().zip(corrected).position(|(found, corrected)| found != corrected);
        self.corrections.extend(at.map(|at| (position + at as u64, corrected[at])));
    }

    /// The first frame with an intact header that begins in the range.
    pub fn search(&mut self, range: Range<u64>) -> io::Result<Option<Frame>> {
        let (mut from, mut step) = (range.start, SEARCH_BYTES.start);
        while from < range.end {
            let until = range.end.min(from + step);
            let bytes = self.bytes(from..until + MOST_HEADER_BYTES as u64)?;
            let Some(markers) = bytes.get(TAG_BYTES..) else { break };
            let marker = memchr::memmem::Finder::new(&self.salt.marker);
            // Markers may overlap, as when both their bytes are the same.
            let next = |&skip: &usize| Some(skip + 1 + marker.find(&markers[skip + 1..])?);
            let candidates = std::iter::successors(marker.find(markers), next);
            let found = candidates
                .take_while(|&skip| from + (skip as u64) < until)
                .find_map(|skip| decode(self.salt, from + skip as u64, &bytes[skip..])?.ok());
            if found.is_some() {
                return Ok(found);
            }
            (from, step) = (until, SEARCH_BYTES.end.min(2 * step));
        }
        Ok(None)
    }

    /// Takes the next batch off the front of a stretch, or as little as covers the corruption there.
    pub fn step(&mut self, rest: &mut Stretch) -> io::Result<Step> {
        let position = rest.bytes.start;
        if rest.bytes.is_empty() {
            return Ok(Step::End);
        }
        if let Some((header, frame)) = rest.own(self.frame_despite_flipped_bit(position)?) {
            (rest.bytes.start, rest.offsets.start) = (frame.body.end, header.end());
            return Ok(Step::Batch(header, frame));
        }
        let next = rest.own(self.search(position + 1..rest.bytes.end)?);
        let from = rest.offsets.start;
        let next = next.map(|(header, frame)| (frame.position, header.base.max(from)));
        (rest.bytes.start, rest.offsets.start) = next.unwrap_or((rest.bytes.end, rest.offsets.end));
        Ok(Step::Corrupt(from..rest.offsets.start))
    }

    /// Moves the window if need be, and returns where in it the range lies.
    fn load(&mut self, range: Range<u64>) -> io::Result<Range<usize>> {
        let range = range.start.min(self.end)..range.end.min(self.end);
        if range.start < self.covered.start || range.end > self.covered.end {
            self.read(
                range.start..range.end.max(self.end.min(range.start + self.read_ahead_bytes)),
            )?;
        }
        let within =
            |position: u64| self.window.len().min((position - self.covered.start) as usize);
        Ok(within(range.start)..within(range.end))
    }

    fn read(&mut self, mut range: Range<u64>) -> io::Result<()> {
        if range.end - range.start > MOST_UNMEASURED_BYTES {
            let size = self.file.as_ref().map_or(Ok(0), |file| file.size())?;
            range.end = size.clamp(range.start, range.end);
        }
        self.covered = match self.access {
            Access::Buffered => range,
            Access::Direct => range.start / BLOCK * BLOCK..range.end.next_multiple_of(BLOCK),
        };
        let (start, size) = (self.covered.start, (self.covered.end - self.covered.start) as usize);
        self.window = match (&self.file, self.access) {
            (None, _) => Bytes::new(),
            (Some(file), Access::Buffered) => file.read_new(start, size)?.into(),
            (Some(file), Access::Direct) => {
                let mut buffer = AlignedBuffer::default();
                let read = file.read_at(start, buffer.get(size))?;
                buffer.freeze(read)
            }
        };
        Ok(())
    }
}

impl Stretch {
    /// The frame with its batch's header, if that batch can be one of this stretch.
    fn own(&self, frame: Option<Frame>) -> Option<(BatchHeader, Frame)> {
        let header = frame.as_ref()?.entry.batch_header()?;
        let is_own = header.end() > self.offsets.start && header.base < self.offsets.end;
        Some(header).filter(|_| is_own).zip(frame)
    }
}
