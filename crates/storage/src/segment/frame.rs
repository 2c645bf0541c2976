//! A frame is one batch in a segment: a header with a salted checksum, the body, and perhaps
//! padding to the end of a block.
//!
//! # Invariant
//!
//! The header holds the body's size and checksum and is checked separately, so a corrupt body costs
//! only its own batch.

use std::ops::Range;

use bytes::{Buf, BufMut};
use hawser_protocol::batch::{Batch, BatchHeader};

use crate::checksum::{SALTED_CHECKSUM_BYTES, Salt, checksum};
use crate::fs::BLOCK_BYTES;

/// Follows the salted checksum. It speeds up the search for a frame, and identifies the layout.
const MARKER: [u8; 2] = [0xb5, 1];
/// The salted checksum, the marker, the header's size, the body's size and checksum, and the
/// padding's size.
const FIXED_BYTES: usize = 17;
pub const MOST_HEADER_BYTES: usize = 160;

#[derive(Clone, Copy, Debug)]
pub struct Frame {
    pub header: BatchHeader,
    body_position: u64,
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
    let body = &batch.body[..];
    let variable = postcard::to_slice(&batch.header, &mut header[FIXED_BYTES..]);
    let size = FIXED_BYTES + variable.expect("a batch's header is small").len();
    let end = position + (size + body.len()) as u64;
    let padding = if ends_block { end.wrapping_neg() % BLOCK_BYTES as u64 } else { 0 };
    let mut fields = &mut header[SALTED_CHECKSUM_BYTES..];
    fields.put_slice(&MARKER);
    fields.put_u8(size as u8);
    fields.put_u32_le(batch.body.len().try_into().expect("a batch is under 4 GiB"));
    fields.put_u32_le(checksum(body));
    fields.put_u16_le(padding as u16);
    salt.put_checksum(position, &mut header[..size]);
    out.extend_from_slice(&header[..size]);
    out.extend_from_slice(body);
    out.put_bytes(0, padding as usize);
}

/// The frame that begins these bytes, if its header is intact.
pub fn decode(salt: Salt, position: u64, bytes: &[u8]) -> Option<Frame> {
    let mut fields = bytes.get(SALTED_CHECKSUM_BYTES..FIXED_BYTES)?.strip_prefix(&MARKER)?;
    let header = bytes.get(..usize::from(fields.get_u8()))?;
    salt.verify(position, header)?;
    let batch_header = postcard::from_bytes(header.get(FIXED_BYTES..)?).ok()?;
    Some(Frame {
        header: batch_header,
        body_position: position + header.len() as u64,
        body_bytes: fields.get_u32_le(),
        body_checksum: fields.get_u32_le(),
        padding_bytes: fields.get_u16_le(),
    })
}
