//! How a coordinator's state is written to its log.
//!
//! # Invariant
//!
//! A record holds the whole state of the thing that its key names, never a change to it, and a
//! deleted thing leaves a tombstone. Compaction, which keeps only the last record of each key,
//! therefore keeps the state.
//!
//! Keys and values begin with [`FORMAT`], and the rest is in `postcard`. A type that is stored is
//! never edited: its successor is a new variant at the end of the enum that holds it.

use bytes::Bytes;
use hawser_model::{ProducerIdentity, Timestamp};
use hawser_protocol::batch::{Batch, Builder, Kind, Stamp, Submitted};
use hawser_protocol::peer::transaction::Marker;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Takes the place of the type field in Kafka's own records, and matches none of Kafka's types, so
/// that tools which read Kafka's internal topics skip our records instead of misreading them.
const FORMAT: [u8; 2] = *b"H1";

/// One batch of a coordinator's log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Entry {
    Records(Vec<Record>),
    /// Records that take effect only once their producer's marker commits them.
    Transactional(ProducerIdentity, Vec<Record>),
    Marker(Marker),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub key: Bytes,
    pub value: Option<Bytes>,
}

/// A record cannot be decoded. The coordinator then does not start, because answering from part of
/// its state would be worse.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a record is not in a format that this version knows; was it written by a newer one?")]
pub struct Unreadable;

impl Entry {
    /// The total size of the entry's keys and values, in bytes.
    pub fn bytes(&self) -> usize {
        let (Self::Records(records) | Self::Transactional(_, records)) = self else { return 0 };
        records.iter().map(|it| it.key.len() + it.value.as_ref().map_or(0, Bytes::len)).sum()
    }

    pub fn to_batch(&self, time: Timestamp) -> Submitted {
        let (mut builder, records) = match self {
            Self::Records(records) => (Builder::new(), records),
            Self::Transactional(ProducerIdentity { id, epoch }, records) => {
                let stamp = Stamp { id: *id, epoch: *epoch, sequence: None };
                (Builder::new().transactional(stamp), records)
            }
            Self::Marker(Marker { producer, serial, outcome }) => {
                return Submitted::marker(producer.id, producer.epoch, *outcome, *serial, time);
            }
        };
        for record in records {
            builder.push(time, Some(&record.key), record.value.as_deref());
        }
        builder.finish()
    }

    /// Reads an entry back from the log. Compaction may have removed some or all of the batch's
    /// records.
    pub fn from_batch(batch: &Batch) -> Result<Self, Unreadable> {
        let contents = batch.header.contents;
        let producer =
            contents.producer.map(|Stamp { id, epoch, .. }| ProducerIdentity { id, epoch });
        let producer = producer.ok_or(Unreadable);
        let records = || {
            let copy = |record: hawser_protocol::batch::Record| {
                let key = Bytes::copy_from_slice(record.key.ok_or(Unreadable)?);
                Ok(Record { key, value: record.value.map(Bytes::copy_from_slice) })
            };
            batch.records().map_err(|_| Unreadable)?.iter().map(copy).collect::<Result<_, _>>()
        };
        Ok(match contents.kind {
            Kind::Plain => Self::Records(records()?),
            Kind::Transactional => Self::Transactional(producer?, records()?),
            Kind::Marker { outcome, serial } => {
                Self::Marker(Marker { producer: producer?, serial, outcome })
            }
        })
    }
}

impl Record {
    pub(crate) fn new(key: &impl Serialize, value: Option<&impl Serialize>) -> Self {
        Self { key: encode(key), value: value.map(encode) }
    }

    pub(crate) fn read<K, V>(&self) -> Result<(K, Option<V>), Unreadable>
    where
        K: DeserializeOwned,
        V: DeserializeOwned,
    {
        Ok((decode(&self.key)?, self.value.as_deref().map(decode).transpose()?))
    }
}

fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_extend(value, FORMAT.to_vec()).expect("our own types encode").into()
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Unreadable> {
    postcard::from_bytes(bytes.strip_prefix(&FORMAT).ok_or(Unreadable)?).map_err(|_| Unreadable)
}
