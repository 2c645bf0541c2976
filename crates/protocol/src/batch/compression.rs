//! Kafka's four codecs.
//!
//! # Invariant
//!
//! Decompression stops at a limit, and holds only the codec's window meanwhile. Snappy has no
//! window: it holds one block, which the format keeps within a small multiple of the input.

use std::borrow::Cow;
use std::cell::RefCell;
use std::io::{self, BufReader, Read, Write};

use bytes::Buf;
use lz4_flex::frame::{BlockSize, FrameDecoder, FrameEncoder, FrameInfo};
use zstd::zstd_safe::{DCtx, ResetDirective};

use super::Invalid;

/// In the order of Kafka's codes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Compression {
    #[default]
    None,
    Gzip,
    Snappy,
    Lz4,
    Zstd,
}

/// The least that opening a codec is counted as, so that many tiny batches are not free.
const SETUP_COST_BYTES: usize = 1024;

thread_local! {
    /// Making a context costs more than decompressing a small batch.
    static ZSTD: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

impl Compression {
    pub const ALL: [Self; 5] = [Self::None, Self::Gzip, Self::Snappy, Self::Lz4, Self::Zstd];

    pub(super) fn compress(self, plain: &[u8]) -> Cow<'_, [u8]> {
        self.try_compress(plain).expect("compressing into memory cannot fail")
    }

    fn try_compress(self, plain: &[u8]) -> io::Result<Cow<'_, [u8]>> {
        Ok(Cow::Owned(match self {
            Self::None => return Ok(Cow::Borrowed(plain)),
            Self::Gzip => {
                let mut encoder = flate2::write::GzEncoder::new(Vec::new(), Default::default());
                encoder.write_all(plain)?;
                encoder.finish()?
            }
            Self::Snappy => snap::raw::Encoder::new().compress_vec(plain)?,
            Self::Lz4 => {
                let frame = FrameInfo::new().block_size(BlockSize::Max64KB);
                let mut encoder = FrameEncoder::with_frame_info(frame, Vec::new());
                encoder.write_all(plain)?;
                encoder.finish()?
            }
            Self::Zstd => zstd::bulk::compress(plain, zstd::DEFAULT_COMPRESSION_LEVEL)?,
        }))
    }

    pub(super) fn decompress(self, stored: &[u8], limit: usize) -> Result<Vec<u8>, Invalid> {
        let read_all = |stream: &mut BufReader<Metered>| {
            let mut plain = Vec::new();
            stream.read_to_end(&mut plain).map_err(|_| Invalid::Compression)?;
            Ok(plain)
        };
        self.stream(stored, limit, read_all).0
    }

    /// Lets `consume` read the plain bytes, and tells how many were made. A failure of the stream
    /// overrides whatever `consume` made of it.
    pub(super) fn stream<T>(
        self,
        stored: &[u8],
        limit: usize,
        consume: impl FnOnce(&mut BufReader<Metered>) -> Result<T, Invalid>,
    ) -> (Result<T, Invalid>, usize) {
        if limit == 0 {
            return (Err(Invalid::TooLarge), 0);
        }
        let run = |decoder: &mut dyn Read| {
            let mut stream = BufReader::new(Metered { decoder, bytes: 0, limit, failure: None });
            let result = consume(&mut stream);
            let Metered { bytes, failure, .. } = stream.into_inner();
            let bytes = if failure == Some(Invalid::TooLarge) { limit } else { bytes };
            (failure.map_or(result, Err), bytes.max(SETUP_COST_BYTES))
        };
        match self {
            Self::None => run(&mut &*stored),
            Self::Gzip => run(&mut flate2::bufread::MultiGzDecoder::new(stored)),
            Self::Snappy => run(&mut Snappy::new(stored, limit)),
            Self::Lz4 => run(&mut Lz4(FrameDecoder::new(stored))),
            Self::Zstd => ZSTD.with_borrow_mut(|context| {
                context.reset(ResetDirective::SessionOnly).expect("a session can always be reset");
                run(&mut zstd::stream::read::Decoder::with_context(stored, context))
            }),
        }
    }
}

/// Counts what a decoder yields, and remembers why it stopped.
pub struct Metered<'a> {
    decoder: &'a mut dyn Read,
    bytes: usize,
    limit: usize,
    failure: Option<Invalid>,
}

impl Read for Metered<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let result = self.decoder.read(buffer);
        self.bytes += result.as_ref().unwrap_or(&0);
        let failure = match result {
            Ok(read) if self.bytes <= self.limit => return Ok(read),
            Err(error) if error.kind() != io::ErrorKind::FileTooLarge => Invalid::Compression,
            _ => Invalid::TooLarge,
        };
        self.failure = Some(failure);
        Err(io::ErrorKind::InvalidData.into())
    }
}

/// Exactly one frame: Java's consumer reads no second one.
struct Lz4<'a>(FrameDecoder<&'a [u8]>);

impl Read for Lz4<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.0.read(buffer)? {
            0 if !self.0.get_ref().is_empty() => Err(io::ErrorKind::InvalidData.into()),
            read => Ok(read),
        }
    }
}

/// One raw block, as librdkafka sends, or Java's "xerial" list of blocks with their lengths.
struct Snappy<'a> {
    stored: &'a [u8],
    has_lengths: bool,
    block: io::Cursor<Vec<u8>>,
    limit: usize,
}

impl<'a> Snappy<'a> {
    const XERIAL_MAGIC: &'static [u8] = b"\x82SNAPPY\0";
    /// The magic and two version numbers.
    const XERIAL_HEADER_BYTES: usize = 16;
    /// At best, 3 bytes stand for 64.
    const MAX_RATIO: usize = 22;

    fn new(stored: &'a [u8], limit: usize) -> Self {
        let has_lengths = stored.starts_with(Self::XERIAL_MAGIC);
        let skip = if has_lengths { Self::XERIAL_HEADER_BYTES.min(stored.len()) } else { 0 };
        Self { stored: &stored[skip..], has_lengths, block: io::Cursor::default(), limit }
    }

    fn next_block(&mut self) -> io::Result<()> {
        let length =
            if self.has_lengths { self.stored.try_get_u32()? as usize } else { self.stored.len() };
        let block = self.stored.split_off(..length).ok_or(io::ErrorKind::UnexpectedEof)?;
        match snap::raw::decompress_len(block)? {
            claim if claim > Self::MAX_RATIO * length => Err(io::ErrorKind::InvalidData.into()),
            claim if claim > self.limit => Err(io::ErrorKind::FileTooLarge.into()),
            _ => {
                self.block = io::Cursor::new(snap::raw::Decoder::new().decompress_vec(block)?);
                Ok(())
            }
        }
    }
}

impl Read for Snappy<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while !self.block.has_remaining() && !self.stored.is_empty() {
            self.next_block()?;
        }
        self.block.read(buffer)
    }
}
