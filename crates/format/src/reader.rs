//! Reads values, and refuses whatever this build's schemas do not describe.

use minicbor::Decoder;
use minicbor::data::Type;

use crate::{FeatureLevel, FeatureLevels, Format};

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

    #[inline]
    pub(crate) fn begin_list(&mut self) -> Result<u64, Unreadable> {
        self.cbor.array()?.ok_or(Unreadable::Malformed)
    }

    #[inline]
    pub fn begin_array(&mut self, length: usize) -> Result<(), Unreadable> {
        (self.begin_list()? == length as u64).then_some(()).ok_or(Unreadable::Malformed)
    }

    #[inline]
    pub fn begin_fields(&mut self, of: &'static str) -> Result<Fields, Unreadable> {
        Ok(Fields { of, left: self.cbor.map()?.ok_or(Unreadable::Malformed)? })
    }

    /// Returns the variant's number, and how many values follow it.
    #[inline]
    pub fn begin_variant(&mut self) -> Result<(u8, u64), Unreadable> {
        let length = if self.cbor.datatype()? == Type::Array { self.begin_list()? } else { 1 };
        Ok((self.cbor.u8()?, length.checked_sub(1).ok_or(Unreadable::Malformed)?))
    }
}

impl Fields {
    #[inline]
    pub fn required<T: Format>(&mut self, from: &mut Reader, number: u8) -> Result<T, Unreadable> {
        if self.left == 0 || from.cbor.u8()? != number {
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
