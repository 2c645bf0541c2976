//! One batch in a segment: a sealed header, the body, and perhaps padding to the end of a block.
//!
//! # Invariant
//!
//! The header holds the body's size and checksum and is checked apart from it, so a rotted body
//! costs only its own batch.

use std::ops::Range;

use bytes::{Buf, BufMut};
use hawser_protocol::batch::{Batch, BatchHeader};

use crate::checksum::{SEAL_BYTES, Salt, checksum};
use crate::fs::BLOCK_BYTES;

/// Follows the seal. Makes the search for a frame quick, and names the layout.
const MARKER: [u8; 2] = [0xb5, 1];
/// The seal, the marker, the header's size, the body's size and checksum, and the padding's size.
const FIXED_BYTES: usize = 17;
pub const MOST_HEADER_BYTES: usize = 128;

#[derive(Clone, Copy, Debug)]
pub struct Frame {
    pub header: BatchHeader,
    pub body_position: u64,
    pub body_bytes: u32,
    pub body_checksum: u32,
    padding_bytes: u16,
}

impl Frame {
    pub fn body_positions(&self) -> Range<u64> {
        self.body_position..self.body_position + u64::from(self.body_bytes)
    }

    pub fn end_position(&self) -> u64 {
        self.body_positions().end + u64::from(self.padding_bytes)
    }
}

pub fn encode(salt: Salt, position: u64, batch: &Batch, ends_block: bool, out: &mut Vec<u8>) {
    let mut header = [0; MOST_HEADER_BYTES];
    let variable = postcard::to_slice(&batch.header, &mut header[FIXED_BYTES..]);
    let size = FIXED_BYTES + variable.expect("a batch's header is small").len();
    let end = position + (size + batch.body.len()) as u64;
    let padding = if ends_block { end.wrapping_neg() % BLOCK_BYTES as u64 } else { 0 };
    let mut fields = &mut header[SEAL_BYTES..];
    fields.put_slice(&MARKER);
    fields.put_u8(size as u8);
    fields.put_u32_le(batch.body.len().try_into().expect("a batch is under 4 GiB"));
    fields.put_u32_le(checksum(&batch.body));
    fields.put_u16_le(padding as u16);
    salt.seal(position, &mut header[..size]);
    out.extend_from_slice(&header[..size]);
    out.extend_from_slice(&batch.body);
    out.put_bytes(0, padding as usize);
}

/// The frame that begins these bytes, if its header is sound.
pub fn decode(salt: Salt, position: u64, bytes: &[u8]) -> Option<Frame> {
    let mut fields = bytes.get(SEAL_BYTES..FIXED_BYTES)?.strip_prefix(&MARKER)?;
    let header = bytes.get(..usize::from(fields.get_u8()))?;
    salt.unseal(position, header)?;
    Some(Frame {
        header: postcard::from_bytes(header.get(FIXED_BYTES..)?).ok()?,
        body_position: position + header.len() as u64,
        body_bytes: fields.get_u32_le(),
        body_checksum: fields.get_u32_le(),
        padding_bytes: fields.get_u16_le(),
    })
}
