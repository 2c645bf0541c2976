//! Reads values, and refuses whatever this build's schemas do not describe.

use minicbor::Decoder;

use crate::{FeatureLevel, FeatureLevels, Format};

/// CBOR's initial bytes for the number 0, an empty array, an empty map, false and null.
pub(crate) const NUMBER: u8 = 0x00;
pub(crate) const ARRAY: u8 = 0x80;
const MAP: u8 = 0xa0;
pub(crate) const FALSE: u8 = 0xf4;
pub(crate) const NULL: u8 = 0xf6;
/// A number or a length under this is added to the initial byte.
pub(crate) const SHORT: u8 = 24;

pub struct Reader<'a> {
    pub(crate) cbor: Decoder<'a>,
}

/// Why this build cannot read some data. Each message completes "This build cannot read X: ...".
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    #[error(
        "it was written at feature level {0}, and this build supports {supported}",
        supported = FeatureLevels::SUPPORTED
    )]
    Level(FeatureLevel),
    #[error("it has a {of} with field {number}, which this build does not know")]
    UnknownField { of: &'static str, number: u8 },
    #[error("it has a {of} without field {number}, which this build needs")]
    MissingField { of: &'static str, number: u8 },
    #[error("it has a {of} of kind {number}, which this build does not know")]
    UnknownVariant { of: &'static str, number: u8 },
    #[error("it is in a format that this build does not know")]
    Malformed,
}

impl From<minicbor::decode::Error> for Unreadable {
    fn from(_: minicbor::decode::Error) -> Self {
        Self::Malformed
    }
}

/// The fields of one struct that have not been read yet. They are in the order of their numbers.
pub struct Fields {
    of: &'static str,
    left: u64,
}

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { cbor: Decoder::new(bytes) }
    }

    /// What has not been read yet.
    pub fn rest(&self) -> &'a [u8] {
        &self.cbor.input()[self.cbor.position()..]
    }

    /// Takes the next byte if it is one of the `count` from `first` on, and says which. Most items
    /// are one byte long, and a call into the library for each makes decoding markedly slower.
    #[inline]
    pub(crate) fn take_short(&mut self, first: u8, count: u8) -> Option<u8> {
        let at = self.cbor.position();
        let value = self.cbor.input().get(at)?.wrapping_sub(first);
        (value < count).then(|| self.cbor.set_position(at + 1)).map(|()| value)
    }

    #[inline]
    pub(crate) fn begin_list(&mut self) -> Result<u64, Unreadable> {
        match self.take_short(ARRAY, SHORT) {
            Some(length) => Ok(length.into()),
            None => self.cbor.array()?.ok_or(Unreadable::Malformed),
        }
    }

    #[inline]
    pub fn begin_array(&mut self, length: usize) -> Result<(), Unreadable> {
        (self.begin_list()? == length as u64).then_some(()).ok_or(Unreadable::Malformed)
    }

    #[inline]
    pub fn begin_fields(&mut self, of: &'static str) -> Result<Fields, Unreadable> {
        let left = match self.take_short(MAP, SHORT) {
            Some(count) => count.into(),
            None => self.cbor.map()?.ok_or(Unreadable::Malformed)?,
        };
        Ok(Fields { of, left })
    }

    /// Returns the variant's number, and how many values follow it.
    #[inline]
    pub fn begin_variant(&mut self) -> Result<(u8, u8), Unreadable> {
        let values = self.take_short(ARRAY + 2, SHORT - 2).map_or(0, |more| more + 1);
        Ok((u8::read(self)?, values))
    }
}

impl Fields {
    #[inline]
    pub fn required<T: Format>(&mut self, from: &mut Reader, number: u8) -> Result<T, Unreadable> {
        if self.left == 0 || u8::read(from)? != number {
            return Err(Unreadable::MissingField { of: self.of, number });
        }
        self.left -= 1;
        T::read(from)
    }

    /// Reads a field that older levels lack.
    pub fn or_default<T>(&mut self, from: &mut Reader, number: u8) -> Result<T, Unreadable>
    where
        T: Format + Default,
    {
        let is_next = self.left > 0 && from.cbor.probe().u8()? == number;
        if is_next { self.required(from, number) } else { Ok(T::default()) }
    }

    #[inline]
    pub fn finish(self, from: &mut Reader) -> Result<(), Unreadable> {
        match self.left {
            0 => Ok(()),
            _ => Err(Unreadable::UnknownField { of: self.of, number: from.cbor.u8()? }),
        }
    }
}
