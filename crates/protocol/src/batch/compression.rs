//! Kafka's four codecs.
//!
//! # Invariant
//!
//! Decompression stops at a limit, and holds only one window or one block meanwhile.

use std::borrow::Cow;
use std::cell::RefCell;
use std::io::{self, BufReader, Read, Write};

use lz4_flex::frame::{BlockSize, FrameEncoder, FrameInfo};
use zstd::zstd_safe::{DCtx, ResetDirective};

use super::Invalid;
use super::blocks::{Blocks, Lz4, Snappy};

/// The variants are in the order of Kafka's codec ids.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Compression {
    #[default]
    None,
    Gzip,
    Snappy,
    Lz4,
    Zstd,
}

/// The least that one batch counts against the decompression limit, so that many tiny batches are
/// not free.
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

    /// Lets `consume` read the decompressed bytes, and also returns how many there were. A
    /// decompression error overrides the result of `consume`.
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
            Self::Snappy => run(&mut Blocks::new(Snappy::new(stored, limit))),
            Self::Lz4 => match Lz4::new(stored) {
                Ok(frame) => run(&mut Blocks::new(frame)),
                Err(invalid) => (Err(invalid), 0),
            },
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
            Ok(_) => Invalid::TooLarge,
            Err(error) => error.downcast().unwrap_or(Invalid::Compression),
        };
        self.failure = Some(failure);
        Err(io::ErrorKind::InvalidData.into())
    }
}
