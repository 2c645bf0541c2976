//! Decompresses Snappy and LZ4, which come in independent blocks, one block at a time.
//!
//! # Invariant
//!
//! A block's buffer is sized by what its bytes can really expand to, never by a header's claim.
//! Go's clients declare LZ4 blocks of 4 MiB for the smallest batch, and the library's own frame
//! reader clears that much each time.

use std::io::{self, Cursor, Read};

use bytes::Buf;
use lz4_flex::block::{DecompressError, decompress_into};
use twox_hash::XxHash32;

use super::invalid::{Invalid, Origin};

pub trait Format {
    /// The next block's plain bytes, or `None` at a proper end.
    fn next_block(&mut self) -> Result<Option<Vec<u8>>, Invalid>;
}

pub struct Blocks<F> {
    format: F,
    block: Cursor<Vec<u8>>,
}

impl<F: Format> Blocks<F> {
    pub fn new(format: F) -> Self {
        Self { format, block: Cursor::default() }
    }
}

impl<F: Format> Read for Blocks<F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while !self.block.has_remaining() {
            let Some(block) = self.format.next_block().map_err(io::Error::other)? else { break };
            self.block = Cursor::new(block);
        }
        self.block.read(buffer)
    }
}

/// One raw block, as librdkafka sends, or Java's "xerial" list of blocks with their lengths.
pub struct Snappy<'a> {
    stored: &'a [u8],
    has_lengths: bool,
    limit: usize,
    origin: Origin,
}

impl<'a> Snappy<'a> {
    const XERIAL_MAGIC: &'static [u8] = b"\x82SNAPPY\0";
    /// The magic and two version numbers. Some consumers know no other versions.
    const XERIAL_HEADER: &'static [u8] = b"\x82SNAPPY\0\0\0\0\x01\0\0\0\x01";
    /// At best, 3 bytes stand for 64.
    const MAX_RATIO: usize = 22;

    pub fn new(stored: &'a [u8], limit: usize, origin: Origin) -> Result<Self, Invalid> {
        let has_lengths = stored.starts_with(Self::XERIAL_MAGIC);
        origin.demand(|| !has_lengths || stored.starts_with(Self::XERIAL_HEADER))?;
        let skip = if has_lengths { Self::XERIAL_HEADER.len().min(stored.len()) } else { 0 };
        Ok(Self { stored: &stored[skip..], has_lengths, limit, origin })
    }
}

impl Format for Snappy<'_> {
    fn next_block(&mut self) -> Result<Option<Vec<u8>>, Invalid> {
        if self.stored.is_empty() {
            return Ok(None);
        }
        let length = match self.has_lengths {
            true => take(&mut self.stored, 4)?.get_u32() as usize,
            false => self.stored.len(),
        };
        let block = take(&mut self.stored, length)?;
        let claim = snap::raw::decompress_len(block).map_err(|_| Invalid::Compression)?;
        ensure(claim <= Self::MAX_RATIO * length)?;
        self.origin.demand(|| claim > 0)?;
        if claim > self.limit {
            return Err(Invalid::TooLarge);
        }
        snap::raw::Decoder::new().decompress_vec(block).map(Some).map_err(|_| Invalid::Compression)
    }
}

/// Exactly one frame, of independent blocks and with no dictionary: Java reads nothing else.
pub struct Lz4<'a> {
    stored: &'a [u8],
    flags: u8,
    max_block_bytes: usize,
    declared_bytes: Option<u64>,
    /// `None` once the frame has ended.
    content: Option<XxHash32>,
    plain_bytes: u64,
    origin: Origin,
}

impl<'a> Lz4<'a> {
    const MAGIC: u32 = 0x184d_2204;
    const VERSION_1_INDEPENDENT: u8 = 0x60;
    const BLOCK_CHECKSUMS: u8 = 0x10;
    const CONTENT_SIZE: u8 = 0x08;
    const CONTENT_CHECKSUM: u8 = 0x04;
    const OPTIONS: u8 = Self::BLOCK_CHECKSUMS | Self::CONTENT_SIZE | Self::CONTENT_CHECKSUM;
    /// The flag in a block's length that marks it as stored uncompressed.
    const UNCOMPRESSED: u32 = 1 << 31;
    /// The buffer starts at this many times a block's length, and grows by the same factor.
    const GUESSED_RATIO: usize = 4;
    /// Decoders copy several bytes at a time, so the format keeps matches away from a block's end:
    /// the last bytes are literals, and the last match begins this far before the buffer's end.
    const LAST_LITERALS: usize = 5;
    const LAST_MATCH_MARGIN: usize = 12;
    const SHORTEST_MATCH: usize = 4;

    pub fn new(mut stored: &'a [u8], origin: Origin) -> Result<Self, Invalid> {
        ensure(take(&mut stored, 4)?.get_u32_le() == Self::MAGIC)?;
        let has_size = stored.first().is_some_and(|flags| flags & Self::CONTENT_SIZE != 0);
        let mut descriptor = take(&mut stored, if has_size { 10 } else { 2 })?;
        ensure(take(&mut stored, 1)? == [XxHash32::oneshot(0, descriptor).to_le_bytes()[1]])?;

        let flags = descriptor.get_u8();
        ensure(flags & !Self::OPTIONS == Self::VERSION_1_INDEPENDENT)?;
        let max_block_bytes = match descriptor.get_u8() {
            0x40 => 64 << 10,
            0x50 => 256 << 10,
            0x60 => 1 << 20,
            0x70 => 4 << 20,
            _ => return Err(Invalid::Compression),
        };
        let declared_bytes = descriptor.try_get_u64_le().ok();
        let content = Some(XxHash32::with_seed(0));
        Ok(Self { stored, flags, max_block_bytes, declared_bytes, content, plain_bytes: 0, origin })
    }

    fn expand(&self, block: &[u8]) -> Result<Vec<u8>, Invalid> {
        let mut capacity = block.len();
        loop {
            capacity = self.max_block_bytes.min(capacity * Self::GUESSED_RATIO);
            let mut plain = vec![0; capacity];
            match decompress_into(block, &mut plain) {
                Ok(length) => {
                    plain.truncate(length);
                    return Ok(plain);
                }
                Err(DecompressError::OutputTooSmall { .. }) if capacity < self.max_block_bytes => {}
                Err(_) => return Err(Invalid::Compression),
            }
        }
    }

    /// Whether a block that [`Self::expand`] has accepted also keeps the rules which that does not
    /// check, and on which the reference decoder and Java's insist. `None` if it is malformed.
    fn ends_properly(&self, mut block: &[u8]) -> Option<bool> {
        let (mut expanded, mut last_match) = (0, None);
        loop {
            let token = *block.split_off_first()?;
            let literals = read_length(token >> 4, &mut block)?;
            block = block.get(literals..)?;
            if block.is_empty() {
                let is_clear = |start| start + Self::LAST_MATCH_MARGIN <= self.max_block_bytes;
                let fits = |start| literals >= Self::LAST_LITERALS && is_clear(start);
                return Some(last_match.map_or(literals > 0, fits));
            }
            block.try_get_u16_le().ok().filter(|&distance| distance > 0)?;
            last_match = Some(expanded + literals);
            expanded += literals + Self::SHORTEST_MATCH + read_length(token & 0xf, &mut block)?;
        }
    }

    fn verify(&mut self, option: u8, checksum: impl FnOnce() -> u32) -> Result<(), Invalid> {
        ensure(self.flags & option == 0 || take(&mut self.stored, 4)?.get_u32_le() == checksum())
    }
}

impl Format for Lz4<'_> {
    fn next_block(&mut self) -> Result<Option<Vec<u8>>, Invalid> {
        let Some(mut content) = self.content.take() else { return Ok(None) };
        let word = take(&mut self.stored, 4)?.get_u32_le();
        let length = (word & !Self::UNCOMPRESSED) as usize;
        if length == 0 {
            self.origin.demand(|| word == 0)?;
            self.verify(Self::CONTENT_CHECKSUM, || content.finish_32())?;
            ensure(self.declared_bytes.is_none_or(|declared| declared == self.plain_bytes))?;
            return ensure(self.stored.is_empty()).map(|()| None);
        }

        ensure(length <= self.max_block_bytes)?;
        let block = take(&mut self.stored, length)?;
        self.verify(Self::BLOCK_CHECKSUMS, || XxHash32::oneshot(0, block))?;
        let is_compressed = word & Self::UNCOMPRESSED == 0;
        let plain = if is_compressed { self.expand(block)? } else { block.into() };
        self.origin.demand(|| !is_compressed || self.ends_properly(block) == Some(true))?;
        if self.flags & Self::CONTENT_CHECKSUM != 0 {
            std::hash::Hasher::write(&mut content, &plain);
        }
        self.plain_bytes += plain.len() as u64;
        self.content = Some(content);
        Ok(Some(plain))
    }
}

/// An LZ4 length: four bits, and if those are all set, further bytes up to one that is not 255.
fn read_length(nibble: u8, block: &mut &[u8]) -> Option<usize> {
    let (mut length, mut goes_on) = (usize::from(nibble), nibble == 0xf);
    while goes_on {
        let byte = *block.split_off_first()?;
        (length, goes_on) = (length + usize::from(byte), byte == u8::MAX);
    }
    Some(length)
}

fn take<'a>(stored: &mut &'a [u8], length: usize) -> Result<&'a [u8], Invalid> {
    stored.split_off(..length).ok_or(Invalid::Compression)
}

fn ensure(holds: bool) -> Result<(), Invalid> {
    if holds { Ok(()) } else { Err(Invalid::Compression) }
}
