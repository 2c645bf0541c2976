//! The encoding of what nodes store and send, and the feature levels by which it evolves.
//!
//! A value is written as CBOR, with a number for each field and each enum variant. A [`schema!`]
//! gives those numbers, apart from the Rust type, so no edit to a type changes its format unnoticed.
//! `docs/internals/formats.md` says how to add a field.
//!
//! # Invariant
//!
//! Nothing is dropped silently. A reader refuses a field, a variant or a feature level that it does
//! not know, since a node that skipped it would later write the data back without it. A writer
//! refuses a field or variant that is newer than the level at which it writes, unless the schema
//! calls the field ignorable.
//!
//! Decoding never panics, and never allocates by a length that the input merely claims.

mod level;
mod reader;
mod schema;
mod values;
mod writer;

use bytes::{Bytes, BytesMut};

pub use level::{FeatureLevel, FeatureLevels};
pub use reader::{Fields, Reader, Unreadable};
pub use schema::{Field, Shape, Variant, is_default};
pub use values::{Obsolete, Octets};
pub use writer::{TooNew, Writer};

/// Why a node refuses a disk of an earlier release.
pub const NEEDS_MIGRATION: &str = "it has the format of an earlier release. It is intact and has not been changed; \
    with the node stopped, run `hawser migrate --config FILE`";

/// A type that can be stored or sent. Implement it with [`schema!`].
pub trait Format: Sized {
    const SHAPE: Shape;

    fn write(&self, to: &mut Writer);

    fn read(from: &mut Reader) -> Result<Self, Unreadable>;
}

/// Encodes `level`, and then `value` in the format of that level.
///
/// # Panics
///
/// If the value needs a later level. Code must check the cluster's level before it uses a new field.
pub fn encode(value: &impl Format, level: FeatureLevel) -> Bytes {
    encode_with(level, 0, |to| value.write(to))
}

/// Like [`encode`], for a large value that is written in parts so that it need not be copied first.
pub fn encode_with(
    level: FeatureLevel,
    usual_bytes: usize,
    write: impl FnOnce(&mut Writer),
) -> Bytes {
    let mut out = BytesMut::with_capacity(usual_bytes);
    let mut to = Writer::new(&mut out, level);
    level.write(&mut to);
    write(&mut to);
    to.finish().unwrap_or_else(|error| panic!("{error}"));
    out.freeze()
}

/// Whether `value` can be written at `level`.
pub fn check(value: &impl Format, level: FeatureLevel) -> Result<(), TooNew> {
    let mut out = BytesMut::new();
    let mut to = Writer::new(&mut out, level);
    value.write(&mut to);
    to.finish()
}

/// Decodes what [`encode`] wrote. Verify the checksum first: an error here means that the data is
/// of another build, and not that it is corrupt.
pub fn decode<T: Format>(bytes: &[u8]) -> Result<T, Unreadable> {
    let mut from = Reader::new(bytes);
    FeatureLevel::read(&mut from)?;
    read_to_end(from)
}

/// Like [`decode`], for a value in a batch. A batch is never rewritten, so its level may be any earlier one.
pub fn decode_in_batch<T: Format>(bytes: &[u8]) -> Result<T, Unreadable> {
    let mut from = Reader::new(bytes);
    let level = FeatureLevel::new(u16::read(&mut from)?);
    if level > FeatureLevel::NEWEST { Err(Unreadable::Level(level)) } else { read_to_end(from) }
}

fn read_to_end<T: Format>(mut from: Reader) -> Result<T, Unreadable> {
    let value = T::read(&mut from)?;
    from.rest().is_empty().then_some(value).ok_or(Unreadable::Malformed)
}
