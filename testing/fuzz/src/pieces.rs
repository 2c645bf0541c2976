//! Takes a broker's golden disk apart, replaces pieces of it, and computes every checksum again. A piece
//! is a frame or the checkpoint.
//!
//! Storage and the migration keep their layouts private. The targets' tests show that these agree.

use std::path::Path;

use hawser_storage::Options;
use hawser_storage::fs::{Access, BLOCK_BYTES, FileSystem, MemoryFileSystem};

use crate::{MIB, golden, join, split};

pub const DISK_ID: u64 = 1;
const CHECKPOINT_ENVELOPE_BYTES: usize = 24;

#[derive(Clone)]
pub struct Pieces {
    in_crate: &'static str,
    level: Level,
    pub files: Vec<(String, Vec<Piece>)>,
}

/// The checkpoint has only an entry.
#[derive(Clone)]
pub struct Piece {
    pub entry: Vec<u8>,
    pub body: Vec<u8>,
}

/// A feature level. Frames of level 2 have no key, and shorter checksums.
#[derive(Clone, Copy)]
struct Level(u8);

impl Pieces {
    /// Leaves out the files whose names end in one of `without`.
    pub fn of(in_crate: &'static str, level: u8, without: &[&str]) -> Self {
        let folder = format!("../../crates/{in_crate}/tests/golden/disk.{level}");
        let mut files =
            hawser_golden::read_folder(&Path::new(env!("CARGO_MANIFEST_DIR")).join(folder));
        files.retain(|(name, _)| !without.iter().any(|it| name.ends_with(it)));
        let level = Level(level);
        let files = files.iter().map(|(name, bytes)| (name.clone(), level.take_apart(name, bytes)));
        Self { in_crate, level, files: files.collect() }
    }

    pub fn all(&self) -> Vec<&Piece> {
        self.files.iter().flat_map(|(_, pieces)| pieces).collect()
    }

    pub fn seeds(&self) -> Vec<Vec<u8>> {
        let pieces = self.all();
        let own = pieces.iter().enumerate().map(|(number, it)| {
            let padding = it.body.iter().all(|&byte| byte == 0);
            seed(number, &it.entry, if padding { b"" } else { &it.body })
        });
        // Every other kind of entry goes in place of the last batch that is replayed.
        let is_batch = |it: &&Piece| it.entry.starts_with(&[self.level.0, 0x84, 0]);
        let last_batch = pieces.iter().rposition(is_batch).expect("the journal has a batch");
        let others = golden::samples(self.in_crate, "entry").into_iter();
        own.chain(others.map(|entry| seed(last_batch, &entry, b""))).collect()
    }

    /// The input has pairs of parts: the number of a piece (1) with its new entry, and then its new body.
    pub fn altered(&self, input: &[u8]) -> Vec<(String, Vec<u8>)> {
        let mut files = self.files.clone();
        let mut pieces = Vec::from_iter(files.iter_mut().flat_map(|(_, pieces)| pieces));
        for parts in split(input).chunks(2) {
            if let Some((&number, entry)) = parts[0].split_first() {
                let (at, body) =
                    (usize::from(number) % pieces.len(), parts.get(1).unwrap_or(&entry));
                *pieces[at] =
                    Piece { entry: with_modest_numbers(entry), body: with_modest_numbers(body) };
            }
        }
        files.iter().map(|(name, it)| (name.clone(), self.level.put_together(name, it))).collect()
    }
}

pub fn seed(number: usize, entry: &[u8], body: &[u8]) -> Vec<u8> {
    join(&[[&[number as u8], entry].concat(), body.to_vec()])
}

/// Blanks the start of the first group commit, in the journal files whose names end so.
pub fn damage(files: &mut [(String, Vec<u8>)], ending: &str) {
    for (_, bytes) in files.iter_mut().filter(|(name, _)| name.ends_with(ending)) {
        bytes[BLOCK_BYTES..].iter_mut().take(64).for_each(|it| *it = 0);
    }
}

pub fn in_memory(files: &[(String, Vec<u8>)]) -> MemoryFileSystem {
    let fs = MemoryFileSystem::new();
    fs.set_capacity(Some(4 * MIB));
    for (name, bytes) in files {
        let written = fs.create(name, Access::Buffered).and_then(|it| it.write_at(0, bytes));
        written.expect("the disk has space");
    }
    fs
}

/// Keeps CBOR's integers below 2^56. Storage does not guard against a stored counter, size or offset
/// that is about to overflow, since none can grow that far.
fn with_modest_numbers(bytes: &[u8]) -> Vec<u8> {
    const EIGHT_BYTES_FOLLOW: u8 = 0x1b;
    let previous = [&0].into_iter().chain(bytes);
    bytes
        .iter()
        .zip(previous)
        .map(|(&byte, &it)| if it == EIGHT_BYTES_FOLLOW { 0 } else { byte })
        .collect()
}

impl Level {
    /// The sizes of a frame's tag or checksum, and of its marker.
    fn sum_and_marker_bytes(self) -> (usize, usize) {
        if self.0 == 2 { (4, 1) } else { (8, 2) }
    }

    fn take_apart(self, name: &str, mut bytes: &[u8]) -> Vec<Piece> {
        let number = |bytes: &[u8]| u32::from_le_bytes(bytes[..4].try_into().unwrap()) as usize;
        if name.ends_with(".checkpoint") {
            let entry = bytes[CHECKPOINT_ENVELOPE_BYTES..][..number(&bytes[16..])].to_vec();
            return vec![Piece { entry, body: Vec::new() }];
        }
        let ((sum, marker), mut pieces) = (self.sum_and_marker_bytes(), Vec::new());
        while bytes.get(sum).is_some_and(|&marker| marker != 0) {
            let (header, rest) = bytes.split_at(bytes[sum + marker].into());
            let (body, rest) = rest.split_at(number(&header[sum + marker + 1..]));
            pieces.push(Piece {
                entry: header[2 * sum + marker + 5..].to_vec(),
                body: body.to_vec(),
            });
            bytes = rest;
        }
        pieces
    }

    fn put_together(self, name: &str, pieces: &[Piece]) -> Vec<u8> {
        if name.ends_with(".checkpoint") {
            let entry = &pieces[0].entry;
            let version: u32 = match (self.0, entry.first()) {
                (4, _) => 3,
                // The plan of a migration that was interrupted.
                (_, Some(4)) => 0,
                _ => 2,
            };
            let checked =
                [&version.to_le_bytes()[..], &(entry.len() as u64).to_le_bytes(), entry].concat();
            return [&b"HAWSERCK"[..], &crc_fast::crc32_iscsi(&checked).to_le_bytes(), &checked]
                .concat();
        }
        let (serial, mut file) = (serial(name), Vec::new());
        if !name.ends_with(".journal") {
            pieces
                .iter()
                .for_each(|it| file.extend(self.frame(serial, file.len(), &it.entry, &it.body)));
            return file;
        }
        let (header, padding) = ([self.0, 3], [self.0, 6]);
        let bare_bytes = self.frame(serial, 0, &padding, b"").len();
        let has_end_mark = pieces.last().is_some_and(|it| it.entry.starts_with(&[self.0, 0x82, 8]));
        let (pieces, end_mark) = pieces.split_at(pieces.len() - usize::from(has_end_mark));
        for group_commit in pieces.split_inclusive(|piece| piece.entry == padding) {
            let (start, rest) = (file.len(), file.len() + bare_bytes + 16);
            file.resize(rest, 0);
            for piece in group_commit.iter().filter(|it| it.entry != header && it.entry != padding)
            {
                file.extend(self.frame(serial, file.len(), &piece.entry, &piece.body));
            }
            let zeros = vec![0; (file.len() + bare_bytes).wrapping_neg() % BLOCK_BYTES];
            file.extend(self.frame(serial, file.len(), &padding, &zeros));
            let fields = [(file.len() - start) as u64, crc_fast::crc64_nvme(&file[rest..])];
            let fields = fields.map(u64::to_le_bytes);
            file[start..rest].copy_from_slice(&self.frame(
                serial,
                start,
                &header,
                fields.as_flattened(),
            ));
        }
        end_mark
            .iter()
            .for_each(|it| file.extend(self.frame(serial, file.len(), &it.entry, &it.body)));
        [file, vec![0; BLOCK_BYTES]].concat()
    }

    fn frame(self, serial: u64, position: usize, entry: &[u8], body: &[u8]) -> Vec<u8> {
        let (sum_bytes, marker_bytes) = self.sum_and_marker_bytes();
        let fixed_bytes = 2 * sum_bytes + marker_bytes + 5;
        let entry = &entry[..entry.len().min(usize::from(u8::MAX) - fixed_bytes)];
        let marker = self.tag(serial, u64::MAX, &[]).map(|it| it.max(1));
        let (header_bytes, body_bytes) =
            ([(fixed_bytes + entry.len()) as u8], (body.len() as u32).to_le_bytes());
        let sum = if self.0 == 2 {
            crc_fast::crc32_iscsi(body).into()
        } else {
            crc_fast::crc64_nvme(body)
        };
        let sum = &sum.to_le_bytes()[..sum_bytes];
        let tagged = [&marker[..marker_bytes], &header_bytes, &body_bytes, sum, entry].concat();
        [&self.tag(serial, position as u64, &tagged)[..sum_bytes], &tagged, body].concat()
    }

    fn tag(self, serial: u64, position: u64, bytes: &[u8]) -> [u8; 8] {
        if self.0 == 2 {
            let salt = scramble(scramble(scramble(DISK_ID) ^ serial) ^ position);
            return (u64::from(crc_fast::crc32_iscsi(bytes)) ^ (salt >> 32)).to_le_bytes();
        }
        let [first, second] = Options::tiny().fixed_secret.unwrap();
        let all = [&serial.to_le_bytes(), &position.to_le_bytes(), bytes].concat();
        siphasher::sip::SipHasher24::new_with_keys(first, second).hash(&all).to_le_bytes()
    }
}

fn scramble(value: u64) -> u64 {
    const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
    let value = value.wrapping_add(GOLDEN_RATIO);
    (value ^ (value >> 32)).wrapping_mul(GOLDEN_RATIO).rotate_left(29).wrapping_mul(GOLDEN_RATIO)
}

fn serial(name: &str) -> u64 {
    let (stem, kind) = name.rsplit('-').next().unwrap().split_once('.').unwrap_or_default();
    stem.parse::<u64>().map_or(3, |number| match kind {
        "journal" => number << 2,
        "index" => number << 2 | 1,
        "outline" => (number + 2) << 2 | 3,
        _ => number << 2 | 2,
    })
}
