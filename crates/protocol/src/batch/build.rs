//! Makes batches: the coordinators' own records, transaction markers, and load for tests.

use hawser_model::metadata::OffsetSkip;
use hawser_model::{
    LeaderEpoch, Offset, ProducerEpoch, ProducerId, Sequence, Timestamp, TransactionSerial,
};

use super::check::summarize;
use super::invalid::Origin;
use super::layout::{self, Fields};
use super::{
    Batch, BatchHeader, Compression, Contents, Kind, Outcome, RecordHeader, Stamp, Submitted,
    record,
};

#[derive(Clone, Debug)]
pub struct Builder {
    fields: Fields,
    compression: Compression,
    records: Vec<u8>,
}

impl Default for Builder {
    fn default() -> Self {
        let fields = Fields {
            attributes: 0,
            last_offset_delta: -1,
            base_timestamp: Timestamp::default(),
            max_timestamp: Timestamp::new(i64::MIN),
            producer_id: -1,
            producer_epoch: -1,
            base_sequence: -1,
            count: 0,
        };
        Self { fields, compression: Compression::None, records: Vec::new() }
    }
}

impl Builder {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn producer(mut self, stamp: Stamp) -> Self {
        self.fields.producer_id = stamp.id.to_wire();
        self.fields.producer_epoch = stamp.epoch.to_wire();
        self.fields.base_sequence = stamp.sequence.map_or(-1, Sequence::to_wire);
        self
    }

    /// Makes the batch part of this producer's open transaction.
    pub fn transactional(mut self, stamp: Stamp) -> Self {
        self.fields.attributes |= layout::TRANSACTIONAL;
        self.producer(stamp)
    }

    pub fn compression(self, compression: Compression) -> Self {
        Self { compression, ..self }
    }

    pub fn push(&mut self, time: Timestamp, key: Option<&[u8]>, value: Option<&[u8]>) {
        self.push_with_headers(time, key, value, &[]);
    }

    pub fn push_with_headers(
        &mut self,
        time: Timestamp,
        key: Option<&[u8]>,
        value: Option<&[u8]>,
        headers: &[RecordHeader],
    ) {
        let fields = &mut self.fields;
        if fields.count == 0 {
            fields.base_timestamp = time;
        }
        let timestamp_delta = time.get().wrapping_sub(fields.base_timestamp.get());
        record::write(&mut self.records, timestamp_delta, fields.count, [key, value], headers);
        fields.max_timestamp = fields.max_timestamp.max(time);
        fields.last_offset_delta = fields.count;
        fields.count += 1;
    }

    /// [`Self::push`], for a chain of calls.
    pub fn record(mut self, time: Timestamp, key: Option<&[u8]>, value: Option<&[u8]>) -> Self {
        self.push(time, key, value);
        self
    }

    pub fn count(&self) -> u32 {
        self.fields.count.unsigned_abs()
    }

    /// The size of the records so far, before compression.
    pub fn bytes(&self) -> usize {
        self.records.len()
    }

    /// # Panics
    ///
    /// If it holds no record.
    pub fn finish(self) -> Submitted {
        let fields = self.fields.with_compression(self.compression);
        let contents =
            record::contents(&fields, &self.records).expect("a batch has at least one record");
        let body = fields.encode_body(&self.compression.compress(&self.records));
        let summary = summarize(&self.records[..], &fields, Origin::Log, None)
            .expect("its records are well formed");
        Submitted {
            contents,
            keyless: summary.keyless,
            objection: None,
            fingerprints: summary.fingerprints,
            plain_bytes: self.records.len() as u32,
            has_zeros_for_unknown: false,
            body,
        }
    }
}

impl Submitted {
    /// The control batch that ends a producer's transaction in one partition.
    pub fn marker(
        id: ProducerId,
        epoch: ProducerEpoch,
        outcome: Outcome,
        serial: TransactionSerial,
        time: Timestamp,
    ) -> Self {
        let mut builder = Builder::new().transactional(Stamp { id, epoch, sequence: None });
        builder.fields.attributes |= layout::CONTROL;
        let (key, value) = layout::marker_record(outcome, serial);
        builder.record(time, Some(&key), Some(&value)).finish()
    }

    /// A batch that takes up `span` offsets and holds no records. It has no timestamp, so retention
    /// counts from its append. See [`OffsetSkip`].
    pub fn skip(span: u32) -> Self {
        let last_offset_delta = i32::try_from(span - 1).expect("a skip's batch fits the format");
        let (mut builder, max_timestamp) = (Builder::new(), Timestamp::new(-1));
        builder.fields = Fields { last_offset_delta, max_timestamp, ..builder.fields };
        builder.finish()
    }
}

impl Batch {
    /// Whether the batch is a part of an [`OffsetSkip`].
    pub fn is_skip(&self) -> bool {
        u64::from(self.header.contents.span) >= OffsetSkip::BATCH_OFFSETS && self.is_empty()
    }

    /// Whether it holds no record. Its length spares most bodies a look, which is a cache miss.
    pub fn is_empty(&self) -> bool {
        /// The fields, and nothing in any codec.
        const MOST_BYTES: usize = 128;
        self.body.len() <= MOST_BYTES
            && Fields::split(&self.body).is_ok_and(|(fields, _)| fields.count == 0)
    }

    /// Whether it is as its leader appended it: no record has been compacted away or given up.
    pub fn is_whole(&self) -> bool {
        let span = i64::from(self.header.contents.span);
        self.is_skip() || Fields::split(&self.body).is_ok_and(|(it, _)| i64::from(it.count) == span)
    }

    /// The batch that has this header, if it is a transaction marker. A marker's body holds nothing
    /// that its header does not, so a corrupt one can be made again byte for byte.
    pub fn marker_with(header: BatchHeader) -> Option<Self> {
        let Kind::Marker { outcome, serial } = header.contents.kind else { return None };
        let (Stamp { id, epoch, .. }, time) =
            (header.contents.producer?, header.contents.max_timestamp);
        Some(Self { header, body: Submitted::marker(id, epoch, outcome, serial, time).body })
    }

    /// The batch that has this header, as compaction would leave it with none of its records. It
    /// must not be a marker.
    pub fn emptied_with(header: BatchHeader) -> Self {
        let Contents { span, max_timestamp, producer, kind } = header.contents;
        let builder = match producer {
            Some(stamp) if kind == Kind::Transactional => Builder::new().transactional(stamp),
            Some(stamp) => Builder::new().producer(stamp),
            None => Builder::new(),
        };
        let (last_offset_delta, base_timestamp) = ((span - 1).cast_signed(), max_timestamp);
        let fields = Fields { last_offset_delta, base_timestamp, max_timestamp, ..builder.fields };
        Self { header, body: fields.encode_body(&[]) }
    }

    /// A batch with no records, which moves a consumer's position past `offset`.
    pub fn empty_at(offset: Offset, epoch: LeaderEpoch) -> Self {
        let time = Timestamp::default();
        let batch = Builder::new().record(time, None, None).finish().place(offset, epoch, time);
        batch.retain(|_| false).expect("it was just built")
    }
}
