//! Writes values in the format of one feature level.

use std::convert::Infallible;

use bytes::BytesMut;
use minicbor::Encoder;

use crate::{FeatureLevel, Format};

pub struct Writer<'a> {
    pub(crate) cbor: Encoder<Buffer<'a>>,
    level: FeatureLevel,
    too_new: Option<TooNew>,
}

/// A value has a field or variant that the format of the writer's level lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{what} needs feature level {since}, and cannot be written at level {level}")]
pub struct TooNew {
    what: &'static str,
    since: FeatureLevel,
    level: FeatureLevel,
}

impl<'a> Writer<'a> {
    /// A writer that appends to `out`.
    pub fn new(out: &'a mut BytesMut, level: FeatureLevel) -> Self {
        Self { cbor: Encoder::new(Buffer(out)), level, too_new: None }
    }

    /// After an error, what was written must be discarded.
    pub fn finish(self) -> Result<(), TooNew> {
        self.too_new.map_or(Ok(()), Err)
    }

    /// Writes the items as a `Vec` of them is written.
    pub fn list<'b, T: Format + 'b>(&mut self, items: impl ExactSizeIterator<Item = &'b T>) {
        self.begin_array(items.len());
        items.for_each(|item| item.write(self));
    }

    #[inline]
    pub fn begin_array(&mut self, length: usize) {
        let _ = self.cbor.array(length as u64);
    }

    #[inline]
    pub fn begin_fields(&mut self, count: usize) {
        let _ = self.cbor.map(count as u64);
    }

    /// A variant without values is its bare number. Any other is an array that begins with it.
    #[inline]
    pub fn begin_variant(&mut self, number: u8, values: usize) {
        if values > 0 {
            self.begin_array(1 + values);
        }
        number.write(self);
    }

    pub fn has_level(&self, since: u16) -> bool {
        since <= self.level.get()
    }

    /// Like [`Self::has_level`], but if the answer is no, [`Self::finish`] fails.
    pub fn require_level(&mut self, since: u16, what: &'static str) -> bool {
        if !self.has_level(since) {
            self.too_new =
                Some(TooNew { what, since: FeatureLevel::new(since), level: self.level });
        }
        self.has_level(since)
    }
}

/// Writing to memory cannot fail, which is why the encoder's results are ignored.
pub(crate) struct Buffer<'a>(&'a mut BytesMut);

impl minicbor::encode::Write for Buffer<'_> {
    type Error = Infallible;

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> Result<(), Infallible> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }
}
