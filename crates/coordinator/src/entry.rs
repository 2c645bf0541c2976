//! The batches of a coordinator's log.

use bytes::Bytes;
use hawser_model::{ProducerIdentity, Timestamp};
use hawser_protocol::batch::{Batch, Builder, Kind, Stamp, Submitted};
use hawser_protocol::peer::transaction::Marker;

use crate::record::{Record, Unreadable};

/// The name of the record header that holds a record's extras.
const EXTRAS_HEADER: &[u8] = b"hawser";

/// One batch of a coordinator's log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Entry {
    Records(Vec<Record>),
    /// Records that take effect only once their producer's marker commits them.
    Transactional(ProducerIdentity, Vec<Record>),
    Marker(Marker),
}

impl Entry {
    /// The total size of the entry's keys, values and extras, in bytes.
    pub fn bytes(&self) -> usize {
        let parts =
            self.records().iter().flat_map(|it| it.value.iter().chain(&it.extras).chain([&it.key]));
        parts.map(Bytes::len).sum()
    }

    pub(crate) fn records(&self) -> &[Record] {
        match self {
            Self::Records(records) | Self::Transactional(_, records) => records,
            Self::Marker(_) => &[],
        }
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
        for Record { key, value, extras, .. } in records {
            let header = extras.as_deref().map(|extras| (EXTRAS_HEADER, Some(extras)));
            builder.push_with_headers(time, Some(key), value.as_deref(), header.as_slice());
        }
        builder.finish()
    }

    /// Reads an entry back from the log. Compaction may have removed some or all of the batch's
    /// records.
    pub fn from_batch(batch: &Batch) -> Result<Self, Unreadable> {
        let contents = batch.header.contents;
        let producer =
            contents.producer.map(|Stamp { id, epoch, .. }| ProducerIdentity { id, epoch });
        let producer = producer.ok_or(Unreadable::Layout("batch"));
        let records = || {
            let copy = |record: hawser_protocol::batch::Record| {
                let extras = match record.headers()[..] {
                    [] => None,
                    [(EXTRAS_HEADER, Some(extras))] => Some(Bytes::copy_from_slice(extras)),
                    _ => return Err(Unreadable::Layout("header")),
                };
                let key = Bytes::copy_from_slice(record.key.unwrap_or_default());
                let wall_lead_ms = record.timestamp.millis_after(batch.header.appended_at);
                Ok(Record {
                    key,
                    value: record.value.map(Bytes::copy_from_slice),
                    extras,
                    wall_lead_ms,
                })
            };
            let records = batch.records().or(Err(Unreadable::Layout("batch")))?;
            records.iter().map(copy).collect::<Result<_, _>>()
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
