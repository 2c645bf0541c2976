//! Record batches, in every codec.

use bytes::Bytes;
use hawser_model::{LeaderEpoch, Offset, ProducerEpoch, ProducerId, Sequence, Timestamp};
use hawser_protocol::batch::{
    Allowance, Batch, Builder, Compression, Contents, PREFIX_BYTES, Stamp, Submitted,
};

use crate::{MIB, Target};

/// A batch from its attributes on. Reading an accepted batch back holds all of its records, twice
/// while the buffer grows.
pub const RECORD_BATCH: Target = Target {
    name: "record-batch",
    run,
    seeds: || Compression::ALL.map(|codec| input_for(&sample(codec).finish())).into(),
    max_heap_bytes: 3 * Allowance::BATCH_BYTES as u64,
};

/// The magic byte and the CRC, which come before the attributes.
const UNCHECKSUMMED_BYTES: usize = 5;

pub const PRODUCER: Stamp = Stamp {
    id: ProducerId::new(7),
    epoch: ProducerEpoch::new(0),
    sequence: Some(Sequence::new(0)),
};

fn run(input: &[u8]) {
    let bytes = with_length_and_crc(input);
    // As a consumer, or compaction, reads what was stored.
    for batch in Batch::parse_all(bytes.clone()).unwrap_or_default() {
        _ = batch.retain(|record| record.headers().is_empty());
    }

    let mut verdict = None;
    let check = || Submitted::check(bytes.clone(), &mut Allowance::for_request(bytes.len()));
    let peak = allocation_counter::measure(|| verdict = check().ok()).bytes_max;
    assert!(peak < 16 * MIB, "checking a batch of {} bytes took {peak}", bytes.len());
    let Some(accepted) = verdict else { return };

    let batch = accepted.place(Offset::new(100), LeaderEpoch::new(5), Timestamp::default());
    let contents = batch.header.contents;
    assert_eq!(Contents::of(&batch.body), Ok(contents));
    let records = batch.records().expect("an accepted batch can be read");
    let offsets = records.iter().map(|record| record.offset.get());
    assert!(offsets.eq(100..batch.header.end().get()));
    assert_eq!(records.iter().map(|record| record.timestamp).max(), Some(contents.max_timestamp));

    let compacted = batch.retain(|record| record.value.is_some()).expect("it can be compacted");
    let kept = compacted.records().expect("a compacted batch can be read");
    assert!(kept.iter().eq(records.iter().filter(|record| record.value.is_some())));
}

/// A batch in Kafka's format, of which `input` is all that the CRC covers.
pub fn with_length_and_crc(input: &[u8]) -> Bytes {
    let length = (size_of::<i32>() + UNCHECKSUMMED_BYTES + input.len()) as u32;
    let mut bytes = vec![0; PREFIX_BYTES];
    bytes[8..12].copy_from_slice(&length.to_be_bytes());
    [bytes, body_with_crc(input)].concat().into()
}

pub fn body_with_crc(input: &[u8]) -> Vec<u8> {
    const MAGIC: u8 = 2;
    [&[MAGIC][..], &crc_fast::crc32_iscsi(input).to_be_bytes(), input].concat()
}

pub fn input_for(batch: &Submitted) -> Vec<u8> {
    batch.body[UNCHECKSUMMED_BYTES..].to_vec()
}

/// Three records: one with a header, one that compresses well, and a tombstone.
pub fn sample(codec: Compression) -> Builder {
    let mut builder = Builder::new().producer(PRODUCER).compression(codec);
    let header = (&b"name"[..], Some(&b"value"[..]));
    builder.push_with_headers(Timestamp::new(1000), Some(b"a"), Some(b"loaded"), &[header]);
    builder.push(Timestamp::new(3000), Some(b"b"), Some(&[b'x'; 100]));
    builder.record(Timestamp::new(2000), Some(b"c"), None)
}
