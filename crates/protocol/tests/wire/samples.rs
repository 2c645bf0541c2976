//! Well-formed input, and the means to spoil it.

use bytes::{Bytes, BytesMut};
use hawser_model::{
    LeaderEpoch, Offset, ProducerEpoch, ProducerId, ReplicaId, Sequence, Timestamp,
};
use hawser_protocol::batch::{Allowance, Batch, Builder, Compression, Invalid, Stamp, Submitted};
use hawser_protocol::kafka::client::{self, Call};
use hawser_protocol::peer::Message;
use hawser_protocol::peer::backfill::{Chunk, RangeReply, RangeRequest};

/// Where fields lie in a batch on the wire.
pub mod at {
    pub const LENGTH: usize = 8;
    pub const MAGIC: usize = 16;
    pub const CRC: usize = 17;
    pub const ATTRIBUTES: usize = 21;
    pub const LAST_OFFSET_DELTA: usize = 23;
    pub const MAX_TIMESTAMP: usize = 35;
    pub const PRODUCER_EPOCH: usize = 51;
    pub const SEQUENCE: usize = 53;
    pub const COUNT: usize = 57;
    pub const RECORDS: usize = 61;
}

pub const TRUCK: Stamp = Stamp {
    id: ProducerId::new(7),
    epoch: ProducerEpoch::new(2),
    sequence: Some(Sequence::new(40)),
};

/// Three records, of which the second is the latest and the third a tombstone.
pub fn scans(codec: Compression) -> Submitted {
    let builder = Builder::new().producer(TRUCK).compression(codec);
    builder
        .record(Timestamp::new(1000), Some(b"a"), Some(b"loaded"))
        .record(Timestamp::new(3000), Some(b"b"), Some(&[b'x'; 300]))
        .record(Timestamp::new(2000), Some(b"c"), None)
        .finish()
}

pub fn placed(batch: Submitted) -> Batch {
    batch.place(Offset::new(100), LeaderEpoch::new(5), Timestamp::default())
}

/// Kafka's format has no place for a fingerprint.
pub fn as_fetched(mut batch: Batch) -> Batch {
    batch.header.fingerprint = Default::default();
    batch
}

pub fn on_the_wire(batch: &Submitted) -> Vec<u8> {
    let mut bytes = Vec::new();
    batch.write(&mut bytes);
    bytes
}

pub fn check(bytes: impl Into<Bytes>) -> Result<Submitted, Invalid> {
    let bytes = bytes.into();
    let mut allowance = Allowance::for_request(bytes.len());
    Submitted::check(bytes, &mut allowance)
}

/// Puts the length and the CRC right, as an attacker would.
pub fn resealed(mut bytes: Vec<u8>) -> Vec<u8> {
    if bytes.len() >= at::ATTRIBUTES {
        let length = (bytes.len() - at::LENGTH - 4) as u32;
        let crc = crc_fast::crc32_iscsi(&bytes[at::ATTRIBUTES..]);
        bytes[at::LENGTH..][..4].copy_from_slice(&length.to_be_bytes());
        bytes[at::CRC..][..4].copy_from_slice(&crc.to_be_bytes());
    }
    bytes
}

/// A request's frame, without its length.
pub fn frame<C: Call>(request: &C, version: i16) -> Bytes {
    let mut out = BytesMut::new();
    client::encode_request(request, version, 42, &mut out).unwrap();
    out.freeze().slice(4..)
}

pub fn range_reply(batches: Vec<Batch>) -> Message {
    let range = Offset::new(100)..Offset::new(103);
    let (source, target) = (ReplicaId::new(1), ReplicaId::new(2));
    let request =
        RangeRequest { source, target, range: range.clone(), max_bytes: 1 << 20, epoch: None };
    Message::RangeReply(RangeReply {
        took: std::time::Duration::from_millis(7),
        is_repair: true,
        request,
        chunk: Some(Chunk { range, batches }),
        lacked: None,
        provenance: Default::default(),
    })
}

/// The most that `work` held at once on Rust's heap.
pub fn peak_bytes(work: impl FnOnce()) -> usize {
    allocation_counter::measure(work).bytes_max as usize
}
