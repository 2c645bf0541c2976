//! Pieces: byte strings stored one after another in a file, each after a salted checksum and its
//! size.

use bytes::{Buf, BufMut, Bytes};

use crate::checksum::{SALTED_CHECKSUM_BYTES, Salt};

const SIZE_BYTES: usize = size_of::<u64>();

/// Adds a piece to `out`, which is to be written at `position`.
pub fn encode(salt: Salt, position: u64, piece: &[u8], out: &mut Vec<u8>) {
    let at = out.len();
    out.put_bytes(0, SALTED_CHECKSUM_BYTES);
    out.put_u64_le(piece.len() as u64);
    out.put_slice(piece);
    salt.put_checksum(position + at as u64, &mut out[at..]);
}

/// The piece at this position of a file, and where it ends. `None` unless it is intact.
pub fn decode(salt: Salt, file: &Bytes, at: usize) -> Option<(Bytes, usize)> {
    let size = file.get(at + SALTED_CHECKSUM_BYTES..)?.try_get_u64_le().ok()?;
    let start = at + SALTED_CHECKSUM_BYTES + SIZE_BYTES;
    let end = start.checked_add(size.try_into().ok()?)?;
    salt.verify(at as u64, file.get(at..end)?)?;
    Some((file.slice(start..end), end))
}
