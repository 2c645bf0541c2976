//! Checksums, and the correction of one flipped bit by them.

pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// A 64-bit CRC, which is long enough to locate a flipped bit.
pub fn long_checksum(bytes: &[u8]) -> u64 {
    crc_fast::crc64_nvme(bytes)
}

/// The long checksum of two pieces, one after the other, from the checksum of each.
///
/// A CRC is a remainder of polynomials, and each byte that follows multiplies the first piece's by
/// x^8. `crc_fast` can do this too, but takes longer than it does to checksum a megabyte.
pub fn long_checksum_of_both(first: u64, second: u64, second_bytes: usize) -> u64 {
    /// x^8, squared again and again.
    const POWERS: [u64; usize::BITS as usize] = {
        let (mut powers, mut n) = ([1 << (63 - 8); usize::BITS as usize], 1);
        while n < powers.len() {
            (powers[n], n) = (multiply(powers[n - 1], powers[n - 1]), n + 1);
        }
        powers
    };
    let powers = (0..usize::BITS as usize).filter(|n| first != 0 && second_bytes >> n & 1 == 1);
    powers.fold(first, |product, n| multiply(product, POWERS[n])) ^ second
}

/// Modulo the long checksum's polynomial, in which the highest bit stands for x^0.
const fn multiply(mut a: u64, mut b: u64) -> u64 {
    let mut product = 0;
    while a != 0 {
        (product, a, b) = (product ^ ((a >> 63) * b), a << 1, times_x(b));
    }
    product
}

const fn times_x(remainder: u64) -> u64 {
    const NVME_REFLECTED: u64 = 0x9a6c_9329_ac4b_c9b5;
    (remainder >> 1) ^ ((remainder & 1) * NVME_REFLECTED)
}

/// Flips back the one bit that keeps `bytes` from having the `expected` long checksum. False if no
/// single bit does.
///
/// A CRC is linear, so a flipped bit changes it by an amount that depends only on the bit's
/// distance from the end. Other corruption passes for one flipped bit with a chance of one in 2^64
/// for each bit of `bytes`.
pub fn correct_flipped_bit(bytes: &mut [u8], expected: u64) -> bool {
    let difference = long_checksum(bytes) ^ expected;
    let mut effect = 1_u64;
    let flipped = (0..bytes.len() * 8).rev().find(|_| {
        effect = times_x(effect);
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
