//! One write to the journal: a header, every entry, every payload, and padding to a block.
//!
//! # Invariant
//!
//! The header's seal vouches for the entries, and each entry for its payload. So no mixture of
//! sectors from different writes passes for a round.

use std::io;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};

use super::{BLOCK, JournalFile, Place};
use crate::checksum::{
    SEAL_BYTES, Salt, checksum, correct_flipped_bit, decode_despite_flipped_bit,
};
use crate::folder::Folder;
use crate::fs::{Access, AlignedBuffer, File};
use crate::record::{Entry, Journaled, Record};

const MAGIC: &[u8; 3] = b"HWJ";
pub const ROUND_HEADER_BYTES: usize = 40;

#[derive(Clone, Copy)]
pub struct Header {
    pub round: u64,
    /// It was written through the page cache.
    pub was_cached: bool,
    entry_bytes: u64,
    payload_bytes: u64,
    entry_checksum: u32,
}

/// An entry, with its payload's size and checksum.
type Framed<E> = (E, u64, u32);

impl Header {
    /// With its padding.
    pub fn round_bytes(&self) -> u64 {
        (ROUND_HEADER_BYTES as u64 + self.entry_bytes + self.payload_bytes).next_multiple_of(BLOCK)
    }

    pub fn decode(salt: Salt, position: u64, bytes: &[u8]) -> Option<Self> {
        let sealed = salt.unseal(position, bytes.get(..ROUND_HEADER_BYTES)?)?;
        let mut fields = sealed.strip_prefix(MAGIC)?;
        Some(Self {
            was_cached: fields.get_u8() != 0,
            round: fields.get_u64_le(),
            entry_bytes: fields.get_u64_le(),
            payload_bytes: fields.get_u64_le(),
            entry_checksum: fields.get_u32_le(),
        })
    }

    /// Corrects one flipped bit in the header or the entries of the round that begins `bytes`,
    /// which lie at `position`. False if there is none, or more is wrong.
    pub fn correct(salt: Salt, position: u64, bytes: &mut [u8]) -> bool {
        let Some((header, rest)) = bytes.split_at_mut_checked(ROUND_HEADER_BYTES) else {
            return false;
        };
        let decode = |header: &[u8]| Self::decode(salt, position, header);
        let Some(sound) = decode(header) else {
            return decode_despite_flipped_bit(header, decode).is_some();
        };
        let entries = rest.get_mut(..sound.entry_bytes as usize);
        entries.is_some_and(|entries| correct_flipped_bit(entries, sound.entry_checksum))
    }

    fn encode(&self, salt: Salt, position: u64, out: &mut [u8]) {
        let mut fields = &mut out[SEAL_BYTES..];
        fields.put_slice(MAGIC);
        fields.put_u8(self.was_cached.into());
        fields.put_u64_le(self.round);
        fields.put_u64_le(self.entry_bytes);
        fields.put_u64_le(self.payload_bytes);
        fields.put_u32_le(self.entry_checksum);
        salt.seal(position, &mut out[..ROUND_HEADER_BYTES]);
    }

    /// The records of the round at this position of a file. `None` if its entries are corrupt.
    pub fn records(&self, file: &[u8], position: u64) -> Option<Vec<Record>> {
        let rest = file.get(position as usize + ROUND_HEADER_BYTES..)?;
        let (mut entries, mut payloads) = rest.split_at_checked(self.entry_bytes as usize)?;
        if checksum(entries) != self.entry_checksum {
            return None;
        }
        let mut records = Vec::new();
        while !entries.is_empty() {
            let ((entry, size, sum), rest) =
                postcard::take_from_bytes::<Framed<_>>(entries).ok()?;
            let position = (file.len() - payloads.len()) as u64;
            let payload = payloads.split_off(..size as usize)?;
            let is_sound = payload.is_empty() || checksum(payload) == sum;
            let payload = is_sound.then(|| Bytes::copy_from_slice(payload));
            let journaled = Some(Journaled { position, checksum: sum });
            records.push(Record { entry, payload, journaled });
            entries = rest;
        }
        Some(records)
    }
}

pub struct RoundWriter {
    file: Arc<dyn File>,
    access: Access,
    place: Place,
    entries: Vec<u8>,
    /// Of the last round's records.
    payloads: Vec<Journaled>,
    buffer: AlignedBuffer,
}

impl RoundWriter {
    pub fn open(folder: &Folder, place: Place) -> io::Result<Self> {
        let file = open(folder, place.file, Access::Direct)?;
        let (entries, payloads, buffer) = Default::default();
        Ok(Self { file, access: Access::Direct, place, entries, payloads, buffer })
    }

    pub fn place(&self) -> Place {
        self.place
    }

    /// Where each payload of the last round went.
    pub fn payloads(&self) -> &[Journaled] {
        &self.payloads
    }

    /// One write and one sync. Returns the room that the round took.
    pub fn write<'a>(
        &mut self,
        folder: &Folder,
        records: impl Iterator<Item = &'a Record> + Clone,
    ) -> io::Result<u64> {
        let header = self.encode_entries(records.clone());
        let round = self.buffer.get(header.round_bytes() as usize);
        header.encode(folder.salt(self.place.file.id), self.place.position, round);
        let mut rest = &mut round[ROUND_HEADER_BYTES..];
        rest.put_slice(&self.entries);
        records.for_each(|record| rest.put_slice(record.payload()));
        rest.fill(0);
        assert!(self.place.position + header.round_bytes() <= self.place.file.bytes);
        self.file.write_at(self.place.position, round)?;
        self.file.sync()?;
        self.place = self.place.after(header.round_bytes());
        Ok(header.round_bytes())
    }

    pub fn continue_in(
        &mut self,
        folder: &Folder,
        next: JournalFile,
        access: Access,
    ) -> io::Result<()> {
        let file = open(folder, next, access)?;
        self.write(folder, [Record::bare(Entry::Continue(next))].iter())?;
        (self.file, self.access) = (file, access);
        self.place = Place::at_start(next, self.place.round);
        Ok(())
    }

    /// Gives back the memory that busier times needed.
    pub fn rest(&mut self) {
        (self.entries, self.payloads, self.buffer) = Default::default();
    }

    fn encode_entries<'a>(&mut self, records: impl Iterator<Item = &'a Record>) -> Header {
        self.entries.clear();
        self.payloads.clear();
        let mut payload_bytes = 0;
        for record in records {
            let payload = record.payload();
            let sum = if payload.is_empty() { 0 } else { checksum(payload) };
            let framed: Framed<_> = (&record.entry, payload.len() as u64, sum);
            postcard::to_io(&framed, &mut self.entries).expect("it is memory");
            self.payloads.push(Journaled { position: payload_bytes, checksum: sum });
            payload_bytes += payload.len() as u64;
        }
        let first = self.place.position + (ROUND_HEADER_BYTES + self.entries.len()) as u64;
        self.payloads.iter_mut().for_each(|payload| payload.position += first);
        Header {
            round: self.place.round,
            was_cached: self.access == Access::Buffered,
            entry_bytes: self.entries.len() as u64,
            payload_bytes,
            entry_checksum: checksum(&self.entries),
        }
    }
}

fn open(folder: &Folder, file: JournalFile, access: Access) -> io::Result<Arc<dyn File>> {
    let opened = folder.open(file.name(), access)?;
    opened.ok_or_else(|| io::Error::other(format!("{} has been deleted", file.name())))
}
