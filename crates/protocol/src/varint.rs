//! Kafka's variable-length integers: seven bits to a byte, lowest first, signed ones zigzagged.

use bytes::BufMut;

/// `None` if `next_byte` runs out, or the number is longer than 64 bits.
#[inline(always)]
pub fn read(mut next_byte: impl FnMut() -> Option<u8>) -> Option<u64> {
    let mut value = 0;
    for place in 0..u64::BITS.div_ceil(7) {
        let byte = next_byte()?;
        value |= u64::from(byte & 0x7f) << (7 * place);
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

#[inline(always)]
pub fn read_signed(next_byte: impl FnMut() -> Option<u8>) -> Option<i64> {
    read(next_byte).map(|value| (value >> 1) as i64 ^ -((value & 1) as i64))
}

pub fn write(out: &mut impl BufMut, mut value: u64) {
    while value >= 0x80 {
        out.put_u8(value as u8 | 0x80);
        value >>= 7;
    }
    out.put_u8(value as u8);
}

pub fn write_signed(out: &mut impl BufMut, value: i64) {
    write(out, zigzag(value));
}

/// How many bytes [`write_signed`] writes.
pub fn signed_size(value: i64) -> usize {
    (zigzag(value) | 1).ilog2() as usize / 7 + 1
}

fn zigzag(value: i64) -> u64 {
    ((value << 1) ^ (value >> 63)) as u64
}
