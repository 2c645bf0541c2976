//! The old files' names, and both layouts of their frames.
//!
//! ```text
//! tag (8), marker (2), size of the header (1), size of the body (4), its checksum (8), entry; body
//! ```
//!
//! Without a key, the tag and the checksum have 4 bytes, and the marker has 1.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use bytes::{Buf, Bytes};
use hawser_model::{DiskId, ReplicaId};
use hawser_storage::checksum::{
    checksum, correct_flipped_bit, decode_despite_flipped_bit, long_checksum,
};
use hawser_storage::fs::{Access, File, FileSystem, if_found};
use siphasher::sip::SipHasher24;

use super::schema::{self, Entry, Key, StateFile};

const MOST_HEADER_BYTES: u64 = 255;
const READ_AHEAD_BYTES: u64 = 256 << 10;

#[derive(Clone, Copy)]
pub enum Name {
    Journal(u64),
    Outline(u64),
    Segment(ReplicaId, u64),
    State(ReplicaId, u64),
    Twin(ReplicaId, u64),
    DurableEnd,
}

#[derive(Clone, Copy)]
pub struct Files<'a> {
    pub fs: &'a dyn FileSystem,
    pub disk: DiskId,
    pub key: Option<Key>,
}

/// A file that is gone reads as an empty one.
#[derive(Clone)]
pub struct FrameFile {
    file: Option<Arc<dyn File>>,
    pub size: u64,
    disk: DiskId,
    serial: u64,
    /// The secret, and the position from which it applies.
    key: Option<([u64; 2], u64)>,
    /// What was last read, and from where.
    window: (u64, Bytes),
}

pub struct Frame {
    pub bytes: Range<u64>,
    pub entry: Entry,
    /// `None` if it is corrupt.
    pub body: Option<Bytes>,
    pub body_bytes: u64,
}

impl Name {
    pub fn text(self) -> String {
        match self {
            Self::Journal(id) => format!("{id:08}.journal"),
            Self::Outline(id) => format!("{id:08}.outline"),
            Self::Segment(replica_id, id) => format!("{replica_id}-{id:08}.segment"),
            Self::State(replica_id, id) => format!("{replica_id}-{id:08}.state"),
            Self::Twin(replica_id, id) => format!("{replica_id}-{id:08}.twin"),
            Self::DurableEnd => "durable".into(),
        }
    }
}

/// The files of a broker's data, old or new. A file whose name only resembles theirs is somebody else's.
pub fn data_files(fs: &dyn FileSystem) -> io::Result<Vec<String>> {
    let is_number =
        |text: &str, digits| text.parse::<u64>().is_ok_and(|it| format!("{it:0digits$}") == text);
    let is_ours = |name: &String| match name.split_once('.') {
        Some((id, "journal" | "outline" | "index")) => is_number(id, 8),
        Some((stem, "segment" | "state" | "twin")) => stem
            .split_once('-')
            .is_some_and(|(replica, id)| is_number(replica, 1) && is_number(id, 8)),
        _ => name == "durable" || name == "scrub",
    };
    Ok(fs.list()?.into_iter().filter(is_ours).collect())
}

impl Files<'_> {
    pub fn open(self, name: Name) -> io::Result<FrameFile> {
        let serial = match name {
            Name::Journal(id) => id << 2,
            Name::Segment(_, id) | Name::State(_, id) | Name::Twin(_, id) => id << 2 | 2,
            Name::Outline(id) => (id + 2) << 2 | 3,
            Name::DurableEnd => 7,
        };
        let keyed_from = |Key { journal_from, files_from, .. }| match name {
            Name::Journal(id) if id == journal_from.0 => Some(journal_from.1),
            Name::Journal(id) | Name::Outline(id) => (id > journal_from.0).then_some(0),
            Name::Segment(_, id) | Name::State(_, id) | Name::Twin(_, id) => {
                (id >= files_from).then_some(0)
            }
            Name::DurableEnd => None,
        };
        let key = self.key.and_then(|key| Some((key.secret, keyed_from(key)?)));
        let file = if_found(self.fs.open(&name.text(), Access::Buffered))?;
        let size = file.as_ref().map_or(Ok(0), |file| file.size())?;
        Ok(FrameFile { file, size, disk: self.disk, serial, key, window: Default::default() })
    }

    /// The pieces in a file of producer state. `None` if one is corrupt in its twin too.
    pub fn pieces(self, replica_id: ReplicaId, state: &StateFile) -> Result<Option<Vec<Bytes>>> {
        let mut file = self.open(Name::State(replica_id, state.id))?;
        let mut twin = self.open(Name::Twin(replica_id, state.id))?;
        let (mut pieces, mut position) = (Vec::new(), 0);
        while position < state.bytes {
            let Some((piece, end)) = file.body_at(position)?.or(twin.body_at(position)?) else {
                return Ok(None);
            };
            pieces.push(piece);
            position = end;
        }
        Ok(Some(pieces))
    }
}

impl FrameFile {
    pub fn exists(&self) -> bool {
        self.file.is_some()
    }

    /// This file as if it had only these bytes, at this position.
    pub fn holding(&self, position: u64, bytes: Bytes) -> Self {
        Self { size: position + bytes.len() as u64, window: (position, bytes), ..self.clone() }
    }

    pub fn secret_at(&self, position: u64) -> Option<[u64; 2]> {
        self.key.filter(|&(_, from)| position >= from).map(|(secret, _)| secret)
    }

    /// The size of the header of an entry without values.
    pub fn bare_header_bytes(&self, position: u64) -> u64 {
        if self.secret_at(position).is_some() { 25 } else { 16 }
    }

    /// The bytes in the range, as far as the file reaches.
    pub fn bytes(&mut self, range: Range<u64>) -> io::Result<Bytes> {
        let (start, end) = (range.start, range.end.min(self.size));
        if start >= end {
            return Ok(Bytes::new());
        }
        if let Some(file) = &self.file
            && (start < self.window.0 || end > self.window.0 + self.window.1.len() as u64)
        {
            let until = end.max(start + READ_AHEAD_BYTES).min(self.size);
            let mut buffer = vec![0; (until - start) as usize];
            file.read_at(start, &mut buffer)?;
            self.window = (start, buffer.into());
        }
        Ok(self.window.1.slice((start - self.window.0) as usize..(end - self.window.0) as usize))
    }

    pub fn has_header_at(&mut self, position: u64) -> io::Result<bool> {
        let found = self.bytes(position..position + MOST_HEADER_BYTES)?;
        Ok(self.check_header(position, &found).is_some())
    }

    /// `None` if the header is corrupt. A flipped bit is corrected in it, and in a keyed frame's body.
    pub fn frame_at(&mut self, position: u64) -> Result<Option<Frame>> {
        let mut header = self.bytes(position..position + MOST_HEADER_BYTES)?.to_vec();
        let check = |header: &[u8]| self.check_header(position, header);
        let fields = check(&header).or_else(|| decode_despite_flipped_bit(&mut header, check));
        let Some((entry, body_bytes, sum)) = fields else { return Ok(None) };
        let end = position + entry.end as u64 + body_bytes;
        let body = self.bytes(end - body_bytes..end)?;
        let entry = schema::decode(&header[entry])?;
        let check = |body: &[u8]| (u64::from(checksum(body)) == sum).then_some(());
        let body = match self.secret_at(position) {
            _ if end > self.size => None,
            Some(_) => corrected(body, sum),
            // A short checksum can locate a bit only in so small a body.
            None if matches!(entry, Entry::GroupCommit) && check(&body).is_none() => {
                let mut body = body.to_vec();
                decode_despite_flipped_bit(&mut body, check).map(|()| body.into())
            }
            None => check(&body).map(|()| body),
        };
        Ok(Some(Frame { bytes: position..end, entry, body, body_bytes }))
    }

    /// The body of the frame at this position, and where it ends.
    pub fn body_at(&mut self, position: u64) -> Result<Option<(Bytes, u64)>> {
        Ok(self.frame_at(position)?.and_then(|frame| Some((frame.body?, frame.bytes.end))))
    }

    /// Where the entry lies in the header, the body's size and its checksum, if the tag is right.
    fn check_header(&self, position: u64, bytes: &[u8]) -> Option<(Range<usize>, u64, u64)> {
        let secret = self.secret_at(position);
        let (sum_bytes, marker_bytes) = if secret.is_some() { (8, 2) } else { (4, 1) };
        let fixed_bytes = 2 * sum_bytes + marker_bytes + 5;
        let mut fields = bytes.get(..fixed_bytes)?;
        let (tag, _marker) = (fields.get_uint_le(sum_bytes), fields.get_uint_le(marker_bytes));
        let entry = fixed_bytes..usize::from(fields.get_u8());
        let tagged = bytes.get(sum_bytes..entry.end).filter(|_| !entry.is_empty())?;
        let expected = match secret {
            Some([first, second]) => SipHasher24::new_with_keys(first, second)
                .hash(&[&self.serial.to_le_bytes(), &position.to_le_bytes(), tagged].concat()),
            None => {
                let salt = scramble(scramble(self.disk.get()) ^ self.serial);
                u64::from(checksum(tagged)) ^ (scramble(salt ^ position) >> 32)
            }
        };
        (tag == expected)
            .then(|| (entry, fields.get_u32_le().into(), fields.get_uint_le(sum_bytes)))
    }
}

/// The bytes, if they have this long checksum once at most one bit is flipped back.
pub fn corrected(bytes: Bytes, sum: u64) -> Option<Bytes> {
    if long_checksum(&bytes) == sum {
        return Some(bytes);
    }
    let mut bytes = bytes.to_vec();
    correct_flipped_bit(&mut bytes, sum).then(|| bytes.into())
}

fn scramble(value: u64) -> u64 {
    const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
    let value = value.wrapping_add(GOLDEN_RATIO);
    (value ^ (value >> 32)).wrapping_mul(GOLDEN_RATIO).rotate_left(29).wrapping_mul(GOLDEN_RATIO)
}
