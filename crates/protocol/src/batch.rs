//! A record batch, as it is stored, replicated and served.
//!
//! # Invariant
//!
//! A batch's records are checked once, when a client's bytes become a [`Submitted`]. Once it is
//! in its topic's codec, they are shared by reference and never rewritten: what the leader decides (offset, epoch, time)
//! lies beside them in the [`BatchHeader`], and is put in front of them again on the way out.

mod ages;
mod allowance;
mod append_times;
mod blocks;
mod build;
mod check;
mod compression;
mod copied;
mod digest;
mod fingerprint;
mod intake;
mod invalid;
mod keyless;
mod layout;
mod packer;
mod record;

pub use ages::{Ages, Dating, SourceSegments};
pub use allowance::Allowance;
pub use append_times::{AppendTimes, Appended};
pub use build::Builder;
pub use compression::Compression;
pub use copied::{Copied, Likeness, Uncopyable};
pub use digest::FingerprintKey;
pub use fingerprint::{Fingerprint, Fingerprints};
pub use intake::IntakeCost;
pub use invalid::Invalid;
pub use keyless::Keyless;
pub use packer::Packer;
pub use record::{Record, RecordHeader, Records};

use bytes::{Buf, BufMut, Bytes};
use hawser_model::{
    LeaderEpoch, Offset, ProducerEpoch, ProducerId, Sequence, Timestamp, TransactionSerial,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use layout::Fields;

/// The base offset, length and leader epoch that open a batch in Kafka's format.
pub const PREFIX_BYTES: usize = 16;

/// A batch that has been given its offsets in a log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub header: BatchHeader,
    /// The batch in Kafka's format from its magic byte on, so with its own CRC.
    pub body: Bytes,
}

/// Consecutive batches of one log. A step usually has one for each log, which takes no allocation.
pub type Batches = SmallVec<[Batch; 1]>;

/// All that replication needs to know of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchHeader {
    pub base: Offset,
    pub epoch: LeaderEpoch,
    /// When the leader appended the batch.
    pub appended_at: Timestamp,
    pub contents: Contents,
    /// The fingerprint of the records as their producer sent them, before any compaction.
    pub fingerprint: Fingerprint,
}

/// What a batch's body says about itself. It equals [`Contents::of`] that body, except that the
/// leader may have bound the producer id to a user with [`ProducerId::of_user`], and that a
/// [`Copied`] batch has no producer unless it is in a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    /// The number of offsets that the batch covers, at least 1. After compaction it may hold fewer
    /// records than that.
    pub span: u32,
    pub max_timestamp: Timestamp,
    pub producer: Option<Stamp>,
    pub kind: Kind,
}

/// The producer id, producer epoch and base sequence of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub id: ProducerId,
    pub epoch: ProducerEpoch,
    /// The sequence number of the first record. `None` on a batch that a coordinator writes on the
    /// producer's behalf.
    pub sequence: Option<Sequence>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    Plain,
    Transactional,
    /// The control batch that ends its producer's transaction.
    Marker {
        outcome: Outcome,
        serial: TransactionSerial,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Commit,
    Abort,
}

hawser_format::schema! {
    fixed Batch { header: BatchHeader, body: Bytes }
    fixed BatchHeader {
        base: Offset, epoch: LeaderEpoch, appended_at: Timestamp, contents: Contents,
        fingerprint: Fingerprint,
    }
    fixed Contents { span: u32, max_timestamp: Timestamp, producer: Option<Stamp>, kind: Kind }
    fixed Stamp { id: ProducerId, epoch: ProducerEpoch, sequence: Option<Sequence> }
    enum Kind {
        0 Plain, 1 Transactional, 2 Marker { 0 outcome: Outcome, 1 serial: TransactionSerial },
    }
    enum Outcome { 0 Commit, 1 Abort }
}

/// A batch that has passed every check but has not been given offsets yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Submitted {
    pub contents: Contents,
    /// A compacted topic accepts the batch only if there are none.
    pub keyless: Keyless,
    /// Why its topic takes it only if it is a retry. See [`Self::take_in`].
    pub objection: Option<kafka_protocol::ResponseError>,
    pub fingerprints: Fingerprints,
    /// The size of its records once they are decompressed.
    pub plain_bytes: u32,
    /// Whether its header had 0 for each epoch that its producer does not know, as KafkaJS's has. Most clients write -1.
    pub has_zeros_for_unknown: bool,
    pub body: Bytes,
}

impl Submitted {
    /// The batch's size in Kafka's format, in bytes.
    pub fn size(&self) -> usize {
        PREFIX_BYTES + self.body.len()
    }

    /// Writes the batch in Kafka's format, as a producer would.
    pub fn write(&self, out: &mut impl BufMut) {
        out.put_slice(&layout::prefix(Offset::ZERO, -1, &self.body));
        out.put_slice(&self.body);
    }

    /// Marks every record as written at `time`, for a topic whose timestamp type is
    /// `LogAppendTime`.
    pub fn with_log_append_time(mut self, time: Timestamp) -> Self {
        self.fingerprints.note_restamping();
        let (fields, records) = Fields::of_checked(&self.body);
        let attributes = fields.attributes | layout::LOG_APPEND_TIME;
        let body = Fields { attributes, max_timestamp: time, ..fields }.encode_body(records);
        Self { contents: Contents { max_timestamp: time, ..self.contents }, body, ..self }
    }

    pub fn place(self, base: Offset, epoch: LeaderEpoch, appended_at: Timestamp) -> Batch {
        let fingerprint = self.fingerprints.stored();
        let header = BatchHeader { base, epoch, appended_at, contents: self.contents, fingerprint };
        Batch { header, body: self.body }
    }
}

impl BatchHeader {
    /// A marker's serial number. An operator's marker, and one that a mirror has copied, have none that holds in
    /// other partitions.
    pub fn serial(&self) -> Option<TransactionSerial> {
        let Kind::Marker { serial, .. } = self.contents.kind else { return None };
        let by = self.contents.producer?;
        (by.id.may_be_issued_here() && by.epoch < ProducerEpoch::LAST).then_some(serial)
    }

    #[inline]
    pub fn end(&self) -> Offset {
        self.base + u64::from(self.contents.span)
    }
}

impl Batch {
    /// The batch's size in Kafka's format, in bytes.
    pub fn size(&self) -> usize {
        PREFIX_BYTES + self.body.len()
    }

    /// Whether the body still matches its CRC.
    pub fn is_intact(&self) -> bool {
        Fields::verify(&self.body).is_ok()
    }

    pub fn compression(&self) -> Result<Compression, Invalid> {
        Fields::split(&self.body)?.0.compression()
    }

    /// `None` if its records have their producer's timestamps.
    pub fn log_append_time(&self) -> Option<Timestamp> {
        let (fields, _) = Fields::split(&self.body).ok()?;
        fields.has(layout::LOG_APPEND_TIME).then_some(fields.max_timestamp)
    }

    /// Decompresses the records, if need be.
    pub fn records(&self) -> Result<Records, Invalid> {
        Records::of(self.header.base, &self.body)
    }

    /// Visits each record's offset and timestamp. If the records cannot be read, each offset counts as
    /// having the batch's greatest timestamp, so that a search by time passes over none.
    pub fn for_each_time(&self, mut visit: impl FnMut(Offset, Timestamp)) {
        let BatchHeader { base, contents, .. } = self.header;
        match self.records() {
            Ok(records) => records.iter().for_each(|it| visit(it.offset, it.timestamp)),
            Err(_) => (0..contents.span)
                .for_each(|it| visit(base + u64::from(it), contents.max_timestamp)),
        }
    }

    /// The same batch with only some of its records, or none. Its header stays as it is, so that
    /// its offsets and its producer's sequence survive compaction.
    pub fn retain(&self, mut keep: impl FnMut(&Record) -> bool) -> Result<Self, Invalid> {
        let (fields, _) = Fields::split(&self.body)?;
        let records = self.records()?;
        let kept = Vec::from_iter(records.iter().filter(|it| keep(it)).map(|it| it.encoded));
        let count = kept.len() as i32;
        if count == fields.count {
            return Ok(self.clone());
        }
        let kept = kept.concat();
        let compression = if count == 0 { Compression::None } else { fields.compression()? };
        let fields = Fields { count, ..fields }.with_compression(compression);
        Ok(Self { header: self.header, body: fields.encode_body(&compression.compress(&kept)) })
    }

    /// What comes before the body in Kafka's format.
    pub fn prefix(&self) -> [u8; PREFIX_BYTES] {
        layout::prefix(self.header.base, self.header.epoch.to_wire(), &self.body)
    }

    /// Writes the batch in Kafka's format.
    pub fn write(&self, out: &mut impl BufMut) {
        out.put_slice(&self.prefix());
        out.put_slice(&self.body);
    }

    /// Reads what a Fetch returned for one partition, checking each CRC. As in any client, a batch
    /// that is cut short at the end is ignored. The wire carries neither `appended_at` nor
    /// `fingerprint`, which are 0.
    pub fn parse_all(mut bytes: Bytes) -> Result<Vec<Self>, Invalid> {
        let mut batches = Vec::new();
        while let Some((base, epoch, body_bytes)) = layout::read_prefix(&bytes)? {
            bytes.advance(PREFIX_BYTES);
            let body = bytes.split_to(body_bytes);
            let header = BatchHeader {
                base: Offset::from_wire(base).ok_or(Invalid::Offsets)?,
                epoch: LeaderEpoch::from_wire(epoch).unwrap_or_default(),
                appended_at: Timestamp::default(),
                contents: Contents::of(&body)?,
                fingerprint: Fingerprint::default(),
            };
            batches.push(Self { header, body });
        }
        Ok(batches)
    }
}

impl Contents {
    /// Checks a stored body's CRC, and reads what it says about itself.
    pub fn of(body: &[u8]) -> Result<Self, Invalid> {
        let (fields, records) = Fields::verify(body)?;
        record::contents(&fields, records)
    }
}

/// Takes the first batch whatever its size, and then as many more as keep the total within
/// `max_bytes`.
pub fn up_to_bytes<'a>(batches: impl Iterator<Item = &'a Batch>, max_bytes: usize) -> Vec<Batch> {
    fitting(batches, max_bytes).cloned().collect()
}

/// The batches that [`up_to_bytes`] takes.
pub fn fitting<'a>(
    batches: impl Iterator<Item = &'a Batch>,
    max_bytes: usize,
) -> impl Iterator<Item = &'a Batch> {
    let mut total = 0;
    let fits = move |batch: &&Batch| {
        let is_first = total == 0;
        total += batch.size();
        is_first || total <= max_bytes
    };
    batches.take_while(fits)
}
