//! Checksums that also vouch for where their bytes lie.
//!
//! # Invariant
//!
//! Framing is valid only on the disk, in the file and at the position for which it was written.
//! So a search for the next sound frame cannot be fooled by what a client put in a record.

use hawser_model::DiskId;

use crate::name::FileId;

pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// Stands for one file of one disk.
#[derive(Clone, Copy, Debug)]
pub struct Salt(u64);

impl Salt {
    pub fn new(disk: DiskId, file: FileId) -> Self {
        Self(scramble(scramble(disk.get()) ^ file.0))
    }

    pub fn checksum(self, position: u64, bytes: &[u8]) -> u32 {
        checksum(bytes) ^ (scramble(self.0 ^ position) >> 32) as u32
    }

    /// Fills the first four bytes with the checksum of the rest.
    pub fn seal(self, position: u64, bytes: &mut [u8]) {
        let (seal, rest) = bytes.split_at_mut(SEAL_BYTES);
        seal.copy_from_slice(&self.checksum(position, rest).to_le_bytes());
    }

    /// What follows the seal, if that is unbroken.
    pub fn unseal(self, position: u64, bytes: &[u8]) -> Option<&[u8]> {
        let (seal, rest) = bytes.split_first_chunk()?;
        (u32::from_le_bytes(*seal) == self.checksum(position, rest)).then_some(rest)
    }
}

pub const SEAL_BYTES: usize = 4;

fn scramble(value: u64) -> u64 {
    const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
    let value = value.wrapping_add(GOLDEN_RATIO);
    (value ^ (value >> 32)).wrapping_mul(GOLDEN_RATIO).rotate_left(29).wrapping_mul(GOLDEN_RATIO)
}
