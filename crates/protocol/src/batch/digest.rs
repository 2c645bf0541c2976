//! Reduces a batch's records to 16 bytes, in the one pass that parses them.
//!
//! # Invariant
//!
//! Nobody without the cluster's secret can find two batches with one digest. The digest is POLYVAL
//! (RFC 8452) under a key that is derived from the secret: whatever two inputs of `n` blocks are
//! chosen, they collide for at most `n` of the 2^128 keys. That holds only while the key is
//! unknown, and a digest would reveal it. So nothing shows a digest, or a part of one, before
//! the secret has hashed it again.
//!
//! A producer id has one kind of digest for life. An id that may have written at feature level 2 or
//! 3, or that Hawser has not issued, has those levels' SHA-256 and XXH64, which take three times as long.

use std::hash::Hasher;

use hawser_model::metadata::{Cluster, ClusterSecret, UsedRanges};
use hawser_model::{ProducerId, Timestamp};
use polyval::Polyval;
use polyval::universal_hash::UniversalHash;
use ring::digest::{Context, SHA256};
use twox_hash::XxHash64;

use super::fingerprint::Fingerprints;
use super::layout::Fields;

/// A multiple of the 64 bytes that POLYVAL takes at once.
const BUFFER_BYTES: usize = 256;
const STRIDE_BYTES: usize = 64;

/// All that a cluster's fingerprints depend on. It never changes.
#[derive(Clone, Debug)]
pub struct FingerprintKey {
    pub(super) secret: ClusterSecret,
    polyval: Polyval,
    earlier_ranges: UsedRanges,
}

/// Hashes a batch's records as they are parsed.
pub struct Digest<'a> {
    records: Records<'a>,
    first_record: Option<u32>,
    /// Only for a batch at sequence 0.
    timestamps: Option<XxHash64>,
}

enum Records<'a> {
    Keyed(Blocks, &'a ClusterSecret),
    Earlier(Context, XxHash64),
}

/// Gathers pieces of any size into blocks, so that the hash does not depend on how they are cut.
struct Blocks {
    polyval: Polyval,
    buffer: [u8; BUFFER_BYTES],
    buffered: usize,
    total_bytes: u64,
}

impl FingerprintKey {
    /// `None` until the cluster's first controller has taken over.
    pub fn of(cluster: &Cluster) -> Option<Self> {
        let (secret, earlier_ranges) = (*cluster.secret()?, cluster.earlier_ranges()?.clone());
        let polyval = Polyval::new(&secret.hash("digest key", &[]).into());
        Some(Self { secret, polyval, earlier_ranges })
    }

    /// Whether the producer's digests need this key.
    pub(super) fn covers(&self, fields: &Fields) -> bool {
        ProducerId::from_wire(fields.producer_id).is_some_and(|id| self.earlier_ranges.precede(id))
    }
}

impl<'a> Digest<'a> {
    /// `None` for a batch without a sequence, which is never taken for a retry.
    pub fn of(fields: &Fields, key: Option<&'a FingerprintKey>) -> Option<Self> {
        if fields.producer_id < 0 || fields.base_sequence < 0 {
            return None;
        }
        let id = fields.producer_id.to_le_bytes();
        let records = match key.filter(|it| it.covers(fields)) {
            Some(key) => {
                let mut blocks = Blocks::new(key.polyval.clone());
                blocks.write(&id);
                Records::Keyed(blocks, &key.secret)
            }
            None => {
                let mut sha = Context::new(&SHA256);
                sha.update(&id);
                Records::Earlier(sha, XxHash64::with_seed(u64::from_le_bytes(id)))
            }
        };
        let timestamps = (fields.base_sequence == 0).then(XxHash64::default);
        let mut digest = Self { records, first_record: None, timestamps };
        digest.write(&fields.producer_epoch.to_le_bytes());
        digest.write(&fields.base_sequence.to_le_bytes());
        Some(digest)
    }

    /// Begins a key, a value, or a header's name or value. `None` for a null.
    #[inline]
    pub fn begin_field(&mut self, length: Option<usize>) {
        self.write(&length.map_or(-1, |length| length as i32).to_le_bytes());
    }

    #[inline]
    pub fn write(&mut self, bytes: &[u8]) {
        match &mut self.records {
            Records::Keyed(blocks, _) => blocks.write(bytes),
            Records::Earlier(sha, unkeyed) => {
                sha.update(bytes);
                unkeyed.write(bytes);
            }
        }
    }

    pub fn end_record(&mut self, timestamp: Timestamp) {
        const NO_FIELDS_LENGTH: i32 = -2;
        self.write(&NO_FIELDS_LENGTH.to_le_bytes());
        self.first_record.get_or_insert_with(|| match &self.records {
            Records::Keyed(blocks, secret) => {
                u128::from_le_bytes(secret.hash("first record", &[&blocks.finish()])) as u32
            }
            Records::Earlier(_, unkeyed) => unkeyed.finish() as u32,
        });
        if let Some(timestamps) = &mut self.timestamps {
            timestamps.write(&timestamp.get().to_le_bytes());
        }
    }

    pub fn finish(self) -> Fingerprints {
        let timestamps = self.timestamps.map_or(0, |hasher| hasher.finish());
        let (digest, unkeyed) = match self.records {
            Records::Keyed(blocks, _) => (blocks.finish(), None),
            Records::Earlier(sha, unkeyed) => {
                let digest = *sha.finish().as_ref().first_chunk().expect("SHA-256 has 32 bytes");
                (digest, Some(unkeyed.finish()))
            }
        };
        Fingerprints::new(digest, unkeyed, timestamps, self.first_record.unwrap_or_default())
    }
}

impl Blocks {
    fn new(polyval: Polyval) -> Self {
        Self { polyval, buffer: [0; BUFFER_BYTES], buffered: 0, total_bytes: 0 }
    }

    #[inline]
    fn write(&mut self, bytes: &[u8]) {
        self.total_bytes += bytes.len() as u64;
        match self.buffer.get_mut(self.buffered..self.buffered + bytes.len()) {
            Some(room) => {
                room.copy_from_slice(bytes);
                self.buffered += bytes.len();
            }
            None => self.overflow(bytes),
        }
    }

    /// Only the ends of a piece are copied.
    fn overflow(&mut self, bytes: &[u8]) {
        let rounded = self.buffered.next_multiple_of(STRIDE_BYTES);
        let (head, rest) = bytes.split_at(rounded - self.buffered);
        let (middle, tail) = rest.split_at(rest.len() - rest.len() % STRIDE_BYTES);
        self.buffer[self.buffered..rounded].copy_from_slice(head);
        self.polyval.update_padded(&self.buffer[..rounded]);
        self.polyval.update_padded(middle);
        self.buffer[..tail.len()].copy_from_slice(tail);
        self.buffered = tail.len();
    }

    /// The last block is the length, which tells zeros in the input from padding.
    fn finish(&self) -> [u8; 16] {
        let mut polyval = self.polyval.clone();
        polyval.update_padded(&self.buffer[..self.buffered]);
        polyval.update_padded(&self.total_bytes.to_le_bytes());
        polyval.finalize().into()
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn pieces_of_any_size_hash_as_their_whole_does(pieces in vec(vec(any::<u8>(), 0..700), 0..12)) {
            let (mut polyval, whole) = (Polyval::new(&[7; 16].into()), pieces.concat());
            let mut blocks = Blocks::new(polyval.clone());
            pieces.iter().for_each(|piece| blocks.write(piece));
            polyval.update_padded(&whole);
            polyval.update_padded(&(whole.len() as u64).to_le_bytes());
            prop_assert_eq!(blocks.finish(), <[u8; 16]>::from(polyval.finalize()));
        }
    }
}
