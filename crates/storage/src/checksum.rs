//! Checksums, including salted ones that tie bytes to the place where they were written.
//!
//! # Invariant
//!
//! A salted checksum is valid only on the disk, in the file and at the position for which it was
//! written. So a search for the next intact frame cannot be fooled by what a client put in a
//! record.

use hawser_model::DiskId;

use crate::name::Name;

pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// A 64-bit CRC, which is long enough to locate a flipped bit.
pub fn long_checksum(bytes: &[u8]) -> u64 {
    crc_fast::crc64_nvme(bytes)
}

/// Flips back the one bit that keeps `bytes` from having the `expected` long checksum. False if no
/// single bit does.
///
/// A CRC is linear, so a flipped bit changes it by an amount that depends only on the bit's
/// distance from the end. Other corruption passes for one flipped bit with a chance of one in 2^64
/// for each bit of `bytes`.
pub fn correct_flipped_bit(bytes: &mut [u8], expected: u64) -> bool {
    const NVME_REFLECTED: u64 = 0x9a6c_9329_ac4b_c9b5;
    let difference = long_checksum(bytes) ^ expected;
    let mut effect = 1_u64;
    let flipped = (0..bytes.len() * 8).rev().find(|_| {
        effect = (effect >> 1) ^ ((effect & 1) * NVME_REFLECTED);
        effect == difference
    });
    flipped.inspect(|bit| bytes[bit / 8] ^= 1 << (bit % 8)).is_some()
}

/// Flips each bit of a header in turn until `decode` accepts it, and leaves that bit flipped.
pub fn decode_despite_flipped_bit<T>(
    header: &mut [u8],
    decode: impl Fn(&[u8]) -> Option<T>,
) -> Option<T> {
    (0..header.len() * 8).find_map(|bit| {
        header[bit / 8] ^= 1 << (bit % 8);
        decode(header).or_else(|| {
            header[bit / 8] ^= 1 << (bit % 8);
            None
        })
    })
}

/// Identifies one file of one disk, and is mixed into its checksums.
#[derive(Clone, Copy, Debug)]
pub struct Salt(u64);

impl Salt {
    pub fn new(disk: DiskId, file: Name) -> Self {
        Self(scramble(scramble(disk.get()) ^ file.serial()))
    }

    fn checksum(self, position: u64, bytes: &[u8]) -> u32 {
        checksum(bytes) ^ (scramble(self.0 ^ position) >> 32) as u32
    }

    /// Fills the first four bytes with the salted checksum of the rest.
    pub fn put_checksum(self, position: u64, bytes: &mut [u8]) {
        let (sum, rest) = bytes.split_at_mut(SALTED_CHECKSUM_BYTES);
        sum.copy_from_slice(&self.checksum(position, rest).to_le_bytes());
    }

    /// The bytes after the salted checksum, if they match it.
    pub fn verify(self, position: u64, bytes: &[u8]) -> Option<&[u8]> {
        let (sum, rest) = bytes.split_first_chunk()?;
        (u32::from_le_bytes(*sum) == self.checksum(position, rest)).then_some(rest)
    }
}

pub const SALTED_CHECKSUM_BYTES: usize = 4;

fn scramble(value: u64) -> u64 {
    const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
    let value = value.wrapping_add(GOLDEN_RATIO);
    (value ^ (value >> 32)).wrapping_mul(GOLDEN_RATIO).rotate_left(29).wrapping_mul(GOLDEN_RATIO)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_one_flipped_bit_is_corrected_and_two_are_not() {
        let intact = *b"the entries of one group commit";
        for bit in 0..intact.len() * 8 {
            let mut bytes = intact;
            bytes[bit / 8] ^= 1 << (bit % 8);
            let mut twice = bytes;
            twice[(bit / 8 + 1) % intact.len()] ^= 1;

            assert!(correct_flipped_bit(&mut bytes, long_checksum(&intact)));
            assert_eq!(bytes, intact);
            assert!(!correct_flipped_bit(&mut twice, long_checksum(&intact)));
        }
    }
}
