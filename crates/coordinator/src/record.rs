//! One record of a coordinator's log, in the format that Kafka gives its own.
//!
//! A key begins with the record's type and a value with its version, and both go on as Kafka's
//! schema for that type says. What Hawser keeps beyond Kafka's fields, the *extras*, is in a record
//! header. Kafka's readers ignore headers, and the versions that all of them can read have no
//! tagged fields.
//!
//! # Invariant
//!
//! A record holds the whole state of the thing that its key names, never a change to it, and a
//! deleted thing leaves a tombstone. Compaction, which keeps only the last record of each key,
//! therefore keeps the state.
//!
//! Nothing in a record is skipped. A coordinator that ignored an unknown type or field would answer
//! from a part of its state, and would later write the record back without that field.

use bytes::{Bytes, BytesMut};
use hawser_format::{FeatureLevel, Format};
use hawser_model::{ClusterNow, Timestamp};
use hawser_protocol::kafka::wire::{Reader, Writer};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub key: Bytes,
    /// `None` in a tombstone.
    pub value: Option<Bytes>,
    pub extras: Option<Bytes>,
    /// How far the date was ahead of the cluster time when the record was written. Kafka's fields
    /// hold dates, and this turns them back into the stamps by which ages are measured. It is stored
    /// as the difference between the record's timestamp and its batch's append time.
    pub wall_lead_ms: i64,
}

/// One version of one of Kafka's schemas for a value.
#[derive(Clone, Copy)]
pub struct Schema {
    pub name: &'static str,
    pub version: i16,
    pub flexible: bool,
}

const EMPTY: Schema = Schema { name: "value", version: 0, flexible: false };

/// Why this build cannot read a record, although its checksum is right.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    #[error("its key is of type {0}, which this build does not know")]
    Type(i16),
    #[error("it is version {version} of {of}, which this build does not know")]
    Version { of: &'static str, version: i16 },
    #[error("its {0} does not have the fields that this build expects")]
    Layout(&'static str),
    #[error(transparent)]
    Extras(#[from] hawser_format::Unreadable),
}

impl Record {
    pub(crate) fn tombstone(key_type: i16, write_key: impl FnOnce(&mut Writer)) -> Self {
        Self { key: encode(key_type, false, write_key), value: None, extras: None, wall_lead_ms: 0 }
    }

    pub(crate) fn written_at(self, now: ClusterNow) -> Self {
        Self { wall_lead_ms: now.wall_lead_ms(), ..self }
    }

    /// A stamp as the date that one of Kafka's fields holds.
    pub(crate) fn date_of(&self, stamp: Timestamp) -> Timestamp {
        stamp.plus_millis(self.wall_lead_ms)
    }

    pub(crate) fn stamp_of(&self, date: Timestamp) -> Timestamp {
        date.plus_millis(self.wall_lead_ms.saturating_neg())
    }

    pub(crate) fn with_value(self, schema: Schema, write: impl FnOnce(&mut Writer)) -> Self {
        Self { value: Some(encode(schema.version, schema.flexible, write)), ..self }
    }

    /// A field of a later level than the cluster's must have its default value.
    pub(crate) fn with_extras(self, extras: &impl Format) -> Self {
        let mut levels =
            (FeatureLevel::OLDEST.get()..FeatureLevel::NEWEST.get()).map(FeatureLevel::new);
        let oldest = levels.find(|&it| hawser_format::check(extras, it).is_ok());
        let level = oldest.unwrap_or(FeatureLevel::NEWEST);
        Self { extras: Some(hawser_format::encode(extras, level)), ..self }
    }

    /// Gives the record a value without fields, for a type whose key says all that there is to say.
    pub(crate) fn with_empty_value(self) -> Self {
        self.with_value(EMPTY, |_| {})
    }

    pub(crate) fn key_type(&self) -> Result<i16, Unreadable> {
        Ok(i16::from_be_bytes(*self.key.first_chunk().ok_or(Unreadable::Layout("key"))?))
    }

    /// Reads what follows the key's type.
    pub(crate) fn read_key<T>(
        &self,
        read: impl FnOnce(&mut Reader) -> Option<T>,
    ) -> Result<T, Unreadable> {
        let mut from = Reader { bytes: self.key.clone(), flexible: false };
        let key = from.i16().and_then(|_| read(&mut from));
        key.filter(|_| from.bytes.is_empty()).ok_or(Unreadable::Layout("key"))
    }

    pub(crate) fn is_tombstone(&self) -> bool {
        self.value.is_none()
    }

    pub(crate) fn has_version(&self, schema: Schema) -> bool {
        self.value.as_ref().is_some_and(|value| value.starts_with(&schema.version.to_be_bytes()))
    }

    pub(crate) fn read_value<T>(
        &self,
        Schema { name, version, flexible }: Schema,
        read: impl FnOnce(&mut Reader) -> Option<T>,
    ) -> Result<T, Unreadable> {
        let mut from = Reader { bytes: self.value.clone().unwrap_or_default(), flexible };
        let value = match from.i16() {
            Some(other) if other != version => {
                return Err(Unreadable::Version { of: name, version: other });
            }
            found => found.and_then(|_| read(&mut from)),
        };
        value.filter(|_| from.bytes.is_empty()).ok_or(Unreadable::Layout(name))
    }

    pub(crate) fn read_empty_value(&self) -> Result<(), Unreadable> {
        self.read_value(EMPTY, |_| Some(()))
    }

    pub(crate) fn read_extras<T: Format>(&self) -> Result<T, Unreadable> {
        Ok(hawser_format::decode_in_batch(
            self.extras.as_ref().ok_or(Unreadable::Layout("header"))?,
        )?)
    }
}

fn encode(prefix: i16, flexible: bool, write: impl FnOnce(&mut Writer)) -> Bytes {
    let mut out = BytesMut::with_capacity(64);
    let mut to = Writer { out: &mut out, flexible };
    to.i16(prefix);
    write(&mut to);
    out.freeze()
}
