//! Kafka's four codecs, straight from their libraries.

use std::io::{Read, Write};

use anyhow::{Context, Result};
use bytes::{Bytes, BytesMut};
use kafka_protocol::records::Compression;

pub const ALL: [Compression; 5] = {
    use Compression::*;
    [None, Gzip, Snappy, Lz4, Zstd]
};

/// Java's client writes this, and then blocks with their lengths. Others write one bare block.
const SNAPPY_HEADER: &[u8] = b"\x82SNAPPY\0\0\0\0\x01\0\0\0\x01";

pub fn compress(plain: &mut BytesMut, batch: &mut BytesMut, codec: Compression) -> Result<()> {
    batch.extend(match codec {
        Compression::None => plain.to_vec(),
        Compression::Gzip => {
            let mut encoder = flate2::write::GzEncoder::new(Vec::new(), Default::default());
            encoder.write_all(plain).and_then(|()| encoder.finish())?
        }
        Compression::Snappy => snap::raw::Encoder::new().compress_vec(plain)?,
        Compression::Lz4 => {
            let mut encoder = lz4_flex::frame::FrameEncoder::new(Vec::new());
            encoder.write_all(plain)?;
            encoder.finish()?
        }
        Compression::Zstd => zstd::encode_all(&plain[..], 1)?,
    });
    Ok(())
}

pub fn decompress(stored: &mut Bytes, codec: Compression) -> Result<Bytes> {
    match codec {
        Compression::None => Ok(stored.clone()),
        Compression::Gzip => read_all(flate2::read::GzDecoder::new(&stored[..])),
        Compression::Snappy => decompress_snappy(stored),
        Compression::Lz4 => read_all(lz4_flex::frame::FrameDecoder::new(&stored[..])),
        Compression::Zstd => read_all(zstd::Decoder::new(&stored[..])?),
    }
}

fn read_all(mut decoder: impl Read) -> Result<Bytes> {
    let mut plain = Vec::new();
    decoder.read_to_end(&mut plain)?;
    Ok(plain.into())
}

fn decompress_snappy(stored: &[u8]) -> Result<Bytes> {
    let mut decoder = snap::raw::Decoder::new();
    let Some(mut blocks) = stored.strip_prefix(SNAPPY_HEADER) else {
        return Ok(decoder.decompress_vec(stored)?.into());
    };
    let mut plain = Vec::new();
    while let Some((length, rest)) = blocks.split_first_chunk() {
        let split = rest.split_at_checked(u32::from_be_bytes(*length) as usize);
        let (block, rest) = split.context("a block is cut short")?;
        plain.extend(decoder.decompress_vec(block)?);
        blocks = rest;
    }
    Ok(plain.into())
}
