//! Kafka's four codecs.
//!
//! # Invariant
//!
//! Decompression stops at a limit, and holds only one window or one block meanwhile. From a
//! producer, only what every stock consumer decompresses in full is accepted: one gzip member or
//! one frame, with no empty block and nothing after it.

use std::borrow::Cow;
use std::cell::RefCell;
use std::io::{self, BufReader, Read, Write};

use flate2::bufread::{GzDecoder, MultiGzDecoder};
use hawser_model::Intake;
use lz4_flex::frame::{BlockSize, FrameEncoder, FrameInfo};
use zstd::zstd_safe::{self, DCtx, ResetDirective};

use super::blocks::{Blocks, Lz4, Snappy};
use super::invalid::{Invalid, Origin};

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

/// Go's decoder refuses a gzip header with a name or a comment that is longer.
const LONGEST_GZIP_TEXT_BYTES: usize = 511;

thread_local! {
    /// Making a context costs more than decompressing a small batch.
    static ZSTD: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

impl Compression {
    pub const ALL: [Self; 5] = [Self::None, Self::Gzip, Self::Snappy, Self::Lz4, Self::Zstd];

    pub(super) fn compress(self, plain: &[u8]) -> Cow<'_, [u8]> {
        self.compress_for(&Intake::default(), plain)
    }

    /// At the level that `intake` has for this codec.
    pub(super) fn compress_for<'a>(self, intake: &Intake, plain: &'a [u8]) -> Cow<'a, [u8]> {
        self.try_compress(intake, plain).expect("compressing into memory cannot fail")
    }

    fn try_compress<'a>(self, intake: &Intake, plain: &'a [u8]) -> io::Result<Cow<'a, [u8]>> {
        Ok(Cow::Owned(match self {
            Self::None => return Ok(Cow::Borrowed(plain)),
            Self::Gzip => {
                let level = intake.gzip_level.map(|it| flate2::Compression::new(it.into()));
                let mut encoder =
                    flate2::write::GzEncoder::new(Vec::new(), level.unwrap_or_default());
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
            Self::Zstd => zstd::bulk::compress(
                plain,
                intake.zstd_level.map_or(zstd::DEFAULT_COMPRESSION_LEVEL, |it| it as i32),
            )?,
        }))
    }

    pub(super) fn decompress(self, stored: &[u8], limit: usize) -> Result<Vec<u8>, Invalid> {
        let read_all = |stream: &mut BufReader<Metered>| {
            let mut plain = Vec::new();
            stream.read_to_end(&mut plain).map_err(|_| Invalid::Compression)?;
            Ok(plain)
        };
        self.stream(stored, limit, Origin::Log, read_all).0
    }

    /// Lets `consume` read the decompressed bytes, and also returns how many there were. A
    /// decompression error overrides the result of `consume`.
    pub(super) fn stream<T>(
        self,
        stored: &[u8],
        limit: usize,
        origin: Origin,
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
            (failure.map_or(result, Err), bytes)
        };
        let outcome = match self {
            Self::None => Ok(run(&mut &*stored)),
            Self::Gzip if origin == Origin::Log => Ok(run(&mut MultiGzDecoder::new(stored))),
            Self::Gzip => Ok(run(&mut GzipMember(GzDecoder::new(stored)))),
            Self::Snappy => Snappy::new(stored, limit, origin).map(|it| run(&mut Blocks::new(it))),
            Self::Lz4 => Lz4::new(stored, origin).map(|it| run(&mut Blocks::new(it))),
            Self::Zstd => ZSTD.with_borrow_mut(|context| {
                // A frame that is broken is left for the decoder to find.
                let first_frame = || zstd_safe::find_frame_compressed_size(stored).ok();
                origin.demand(|| first_frame().is_none_or(|bytes| bytes == stored.len()))?;
                context.reset(ResetDirective::SessionOnly).expect("a session can always be reset");
                Ok(run(&mut zstd::stream::read::Decoder::with_context(stored, context)))
            }),
        };
        outcome.unwrap_or_else(|invalid| (Err(invalid), 0))
    }
}

/// One gzip member, with nothing after it. librdkafka drops the records of any further member.
struct GzipMember<'a>(GzDecoder<&'a [u8]>);

impl Read for GzipMember<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let read = self.0.read(buffer)?;
        if read == 0 && !buffer.is_empty() {
            let texts = self.0.header().into_iter().flat_map(|it| [it.filename(), it.comment()]);
            let has_long_text = texts.flatten().any(|text| text.len() > LONGEST_GZIP_TEXT_BYTES);
            if has_long_text || !self.0.get_ref().is_empty() {
                return Err(io::Error::other(Invalid::Unportable));
            }
        }
        Ok(read)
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
