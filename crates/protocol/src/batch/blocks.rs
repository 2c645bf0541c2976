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

use super::Invalid;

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
}

impl<'a> Snappy<'a> {
    const XERIAL_MAGIC: &'static [u8] = b"\x82SNAPPY\0";
    /// The magic and two version numbers.
    const XERIAL_HEADER_BYTES: usize = 16;
    /// At best, 3 bytes stand for 64.
    const MAX_RATIO: usize = 22;

    pub fn new(stored: &'a [u8], limit: usize) -> Self {
        let has_lengths = stored.starts_with(Self::XERIAL_MAGIC);
        let skip = if has_lengths { Self::XERIAL_HEADER_BYTES.min(stored.len()) } else { 0 };
        Self { stored: &stored[skip..], has_lengths, limit }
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

    pub fn new(mut stored: &'a [u8]) -> Result<Self, Invalid> {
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
        Ok(Self { stored, flags, max_block_bytes, declared_bytes, content, plain_bytes: 0 })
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
            self.verify(Self::CONTENT_CHECKSUM, || content.finish_32())?;
            ensure(self.declared_bytes.is_none_or(|declared| declared == self.plain_bytes))?;
            return ensure(self.stored.is_empty()).map(|()| None);
        }

        ensure(length <= self.max_block_bytes)?;
        let block = take(&mut self.stored, length)?;
        self.verify(Self::BLOCK_CHECKSUMS, || XxHash32::oneshot(0, block))?;
        let plain = if word & Self::UNCOMPRESSED == 0 { self.expand(block)? } else { block.into() };
        if self.flags & Self::CONTENT_CHECKSUM != 0 {
            std::hash::Hasher::write(&mut content, &plain);
        }
        self.plain_bytes += plain.len() as u64;
        self.content = Some(content);
        Ok(Some(plain))
    }
}

fn take<'a>(stored: &mut &'a [u8], length: usize) -> Result<&'a [u8], Invalid> {
    stored.split_off(..length).ok_or(Invalid::Compression)
}

fn ensure(holds: bool) -> Result<(), Invalid> {
    if holds { Ok(()) } else { Err(Invalid::Compression) }
}
