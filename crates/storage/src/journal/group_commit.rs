//! The format of a group commit, which is one write to the journal: a header, every entry, every
//! payload, and padding to a block.
//!
//! # Invariant
//!
//! The header has a salted checksum and contains the checksum of the entries, and each entry
//! contains that of its payload. So no mixture of sectors from different writes is mistaken for a
//! group commit.

use std::io;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};

use super::{BLOCK, JournalFile, Place};
use crate::checksum::{
    SALTED_CHECKSUM_BYTES, Salt, checksum, correct_flipped_bit, decode_despite_flipped_bit,
    long_checksum,
};
use crate::folder::Folder;
use crate::fs::{Access, AlignedBuffer, File};
use crate::record::{Entry, Journaled, Record};

const MAGIC: &[u8; 4] = b"HWJ\0";
pub const GROUP_COMMIT_HEADER_BYTES: usize = 48;

#[derive(Clone, Copy)]
pub struct Header {
    pub group_commit: u64,
    entry_bytes: u64,
    payload_bytes: u64,
    entry_checksum: u32,
    /// Covers the entries and the payloads together. It serves only to correct a flipped bit.
    body_checksum: u64,
}

/// An entry, with its payload's size and checksum.
type Framed<E> = (E, u64, u32);

impl Header {
    /// The size of the whole group commit, padding included.
    pub fn group_commit_bytes(&self) -> u64 {
        ((GROUP_COMMIT_HEADER_BYTES + self.body_bytes()) as u64).next_multiple_of(BLOCK)
    }

    fn body_bytes(&self) -> usize {
        (self.entry_bytes + self.payload_bytes) as usize
    }

    pub fn decode(salt: Salt, position: u64, bytes: &[u8]) -> Option<Self> {
        let verified = salt.verify(position, bytes.get(..GROUP_COMMIT_HEADER_BYTES)?)?;
        let mut fields = verified.strip_prefix(MAGIC)?;
        Some(Self {
            group_commit: fields.get_u64_le(),
            entry_bytes: fields.get_u64_le(),
            payload_bytes: fields.get_u64_le(),
            entry_checksum: fields.get_u32_le(),
            body_checksum: fields.get_u64_le(),
        })
    }

    /// The header that begins `bytes`, even if one of its bits is flipped.
    pub fn decode_despite_flipped_bit(salt: Salt, position: u64, bytes: &[u8]) -> Option<Self> {
        let decode = |header: &[u8]| Self::decode(salt, position, header);
        let mut header = *bytes.first_chunk::<GROUP_COMMIT_HEADER_BYTES>()?;
        decode(&header).or_else(|| decode_despite_flipped_bit(&mut header, decode))
    }

    /// Corrects a flipped bit after the header of the group commit that begins `bytes`. Returns
    /// false if more is wrong.
    pub fn correct(&self, bytes: &mut [u8]) -> bool {
        let body =
            bytes.get_mut(GROUP_COMMIT_HEADER_BYTES..GROUP_COMMIT_HEADER_BYTES + self.body_bytes());
        body.is_some_and(|body| {
            long_checksum(body) == self.body_checksum
                || correct_flipped_bit(body, self.body_checksum)
        })
    }

    fn encode(&self, salt: Salt, position: u64, out: &mut [u8]) {
        let mut fields = &mut out[SALTED_CHECKSUM_BYTES..];
        fields.put_slice(MAGIC);
        fields.put_u64_le(self.group_commit);
        fields.put_u64_le(self.entry_bytes);
        fields.put_u64_le(self.payload_bytes);
        fields.put_u32_le(self.entry_checksum);
        fields.put_u64_le(self.body_checksum);
        salt.put_checksum(position, &mut out[..GROUP_COMMIT_HEADER_BYTES]);
    }

    /// The records of the group commit at this position of a file. `None` if its entries are
    /// corrupt.
    pub fn records(&self, file: &[u8], position: u64) -> Option<Vec<Record>> {
        let rest = file.get(position as usize + GROUP_COMMIT_HEADER_BYTES..)?;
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
            let is_intact = payload.is_empty() || checksum(payload) == sum;
            let payload = is_intact.then(|| Bytes::copy_from_slice(payload));
            let journaled = Some(Journaled { position, checksum: sum });
            records.push(Record { entry, payload, journaled });
            entries = rest;
        }
        Some(records)
    }
}

pub struct GroupCommitWriter {
    file: Arc<dyn File>,
    place: Place,
    entries: Vec<u8>,
    /// The position and checksum of each payload of the last group commit.
    payloads: Vec<Journaled>,
    buffer: AlignedBuffer,
}

impl GroupCommitWriter {
    pub fn open(folder: &Folder, place: Place) -> io::Result<Self> {
        let file = open(folder, place.file)?;
        let (entries, payloads, buffer) = Default::default();
        Ok(Self { file, place, entries, payloads, buffer })
    }

    pub fn place(&self) -> Place {
        self.place
    }

    /// Where each payload of the last group commit went.
    pub fn payloads(&self) -> &[Journaled] {
        &self.payloads
    }

    /// Does one write and one fsync. Returns the number of bytes written.
    pub fn write<'a>(
        &mut self,
        folder: &Folder,
        records: impl Iterator<Item = &'a Record> + Clone,
    ) -> io::Result<u64> {
        let mut header = self.encode_entries(records.clone());
        let group_commit = self.buffer.get(header.group_commit_bytes() as usize);
        let mut rest = &mut group_commit[GROUP_COMMIT_HEADER_BYTES..];
        rest.put_slice(&self.entries);
        records.for_each(|record| rest.put_slice(record.payload()));
        rest.fill(0);
        header.body_checksum =
            long_checksum(&group_commit[GROUP_COMMIT_HEADER_BYTES..][..header.body_bytes()]);
        header.encode(folder.salt(self.place.file.id), self.place.position, group_commit);
        assert!(self.place.position + header.group_commit_bytes() <= self.place.file.bytes);
        self.file.write_at(self.place.position, group_commit)?;
        self.file.sync()?;
        self.place = self.place.after(header.group_commit_bytes());
        Ok(header.group_commit_bytes())
    }

    pub fn continue_in(&mut self, folder: &Folder, next: JournalFile) -> io::Result<()> {
        let file = open(folder, next)?;
        self.write(folder, [Record::bare(Entry::Continue(next))].iter())?;
        self.file = file;
        self.place = Place::at_start(next, self.place.group_commit);
        Ok(())
    }

    /// Frees the buffers, which may have grown under load.
    pub fn release_buffers(&mut self) {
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
        let first = self.place.position + (GROUP_COMMIT_HEADER_BYTES + self.entries.len()) as u64;
        self.payloads.iter_mut().for_each(|payload| payload.position += first);
        Header {
            group_commit: self.place.group_commit,
            entry_bytes: self.entries.len() as u64,
            payload_bytes,
            entry_checksum: checksum(&self.entries),
            body_checksum: 0,
        }
    }
}

fn open(folder: &Folder, file: JournalFile) -> io::Result<Arc<dyn File>> {
    let opened = folder.open(file.name(), Access::Direct)?;
    opened.ok_or_else(|| io::Error::other(format!("{} has been deleted", file.name())))
}
