//! Record batches: built, checked, and refused.

use std::io::Write;

use bytes::{BufMut, Bytes};
use hawser_model::{Timestamp, TransactionSerial};
use hawser_protocol::batch::*;
use kafka_protocol::records::RecordBatchDecoder;
use lz4_flex::frame::{BlockMode, BlockSize, FrameEncoder, FrameInfo};

use crate::samples::*;

fn edited(at: usize, with: &[u8]) -> Vec<u8> {
    let mut bytes = on_the_wire(&scans(Compression::None));
    bytes[at..][..with.len()].copy_from_slice(with);
    resealed(bytes)
}

fn keys(batch: &Batch) -> Vec<(u64, u8)> {
    let records = batch.records().unwrap();
    records.iter().map(|record| (record.offset.get(), record.key.unwrap()[0])).collect()
}

#[test]
fn every_codec_survives_the_trip_from_producer_to_consumer() {
    for codec in Compression::ALL {
        let sent = scans(codec);
        assert_eq!(check(on_the_wire(&sent)), Ok(sent.clone()));

        let stored = placed(sent);
        let mut fetched = Vec::new();
        stored.write(&mut fetched);
        fetched.extend_from_within(..30); // A fetch may end within a batch.
        assert_eq!(Batch::parse_all(fetched.into()), Ok(vec![as_fetched(stored.clone())]));
        assert_eq!(keys(&stored), [(100, b'a'), (101, b'b'), (102, b'c')]);
    }
}

#[test]
fn another_implementation_reads_what_we_build() {
    let mut bytes = Vec::new();
    placed(scans(Compression::None)).write(&mut bytes);
    let records = RecordBatchDecoder::decode(&mut Bytes::from(bytes)).unwrap().records;
    let seen: Vec<_> = records.iter().map(|it| (it.offset, it.timestamp, it.sequence)).collect();
    assert_eq!(seen, [(100, 1000, 40), (101, 3000, 41), (102, 2000, 42)]);
    assert_eq!(records[0].value.as_deref(), Some(&b"loaded"[..]));
    assert_eq!((&records[2].value, records[2].partition_leader_epoch), (&None, 5));
}

#[test]
fn snappy_is_read_in_javas_blocks_too() {
    let plain = on_the_wire(&scans(Compression::None));
    let mut bytes = plain[..at::RECORDS].to_vec();
    bytes[at::ATTRIBUTES + 1] = Compression::Snappy as u8;
    bytes.put_slice(b"\x82SNAPPY\0\0\0\0\x01\0\0\0\x01");
    for part in plain[at::RECORDS..].chunks(100) {
        let block = snap::raw::Encoder::new().compress_vec(part).unwrap();
        bytes.put_u32(block.len() as u32);
        bytes.put_slice(&block);
    }
    assert_eq!(keys(&placed(check(resealed(bytes)).unwrap())).len(), 3);
}

#[test]
fn lz4_is_read_with_every_option_that_java_knows_in_the_memory_that_it_needs() {
    let plain = on_the_wire(&scans(Compression::None));
    let (head, records) = plain.split_at(at::RECORDS);
    let compressed = |frame: FrameInfo| {
        let mut encoder = FrameEncoder::with_frame_info(frame, head.to_vec());
        encoder.write_all(records).unwrap();
        let mut bytes = encoder.finish().unwrap();
        bytes[at::ATTRIBUTES + 1] = Compression::Lz4 as u8;
        resealed(bytes)
    };
    let frame = FrameInfo::new().block_size(BlockSize::Max4MB).block_checksums(true);
    let frame = frame.content_checksum(true).content_size(Some(records.len() as u64));

    let bytes = compressed(frame.clone());
    assert!(peak_bytes(|| assert!(check(bytes.clone()).is_ok())) < 16 << 10);
    for at in at::RECORDS..bytes.len() {
        let mut corrupt = bytes.clone();
        corrupt[at] ^= 1;
        assert!(check(resealed(corrupt)).is_err(), "byte {at}");
    }
    assert_eq!(check(compressed(frame.block_mode(BlockMode::Linked))), Err(Invalid::Compression));
}

/// The same records in framings that our decoders read, and some stock consumer does not.
fn unportable_framings(records: &[u8]) -> Vec<(Compression, Vec<u8>)> {
    let (first, second) = records.split_at(20);
    let gzip = |builder: flate2::GzBuilder, part: &[u8]| {
        let mut encoder = builder.write(Vec::new(), Default::default());
        encoder.write_all(part).unwrap();
        encoder.finish().unwrap()
    };
    let member = |part| gzip(flate2::GzBuilder::new(), part);
    let frame = |part| zstd::bulk::compress(part, 0).unwrap();
    let lz4 = |blocks: &[&[u8]], end: u32| {
        let mut frame = b"\x04\x22\x4d\x18\x60\x40\x82".to_vec();
        blocks.iter().for_each(|it| frame.extend([&(it.len() as u32).to_le_bytes(), *it].concat()));
        [frame, end.to_le_bytes().into()].concat()
    };
    let xerial = |version: u32, parts: &[&[u8]]| {
        let mut stream = [b"\x82SNAPPY\0", &version.to_be_bytes()[..], b"\0\0\0\x01"].concat();
        for block in parts.iter().map(|it| snap::raw::Encoder::new().compress_vec(it).unwrap()) {
            stream.extend([&(block.len() as u32).to_be_bytes(), &block[..]].concat());
        }
        stream
    };
    let block = lz4_flex::block::compress;
    let at = records.iter().position(|&byte| byte == b'x').unwrap() + 10;
    // One literal, a match of four bytes, and only one more literal.
    let short_end = b"\x10x\x01\0\x10x";
    vec![
        (Compression::Gzip, [member(first), member(second)].concat()),
        (Compression::Gzip, [member(records), member(b"")].concat()),
        (Compression::Gzip, gzip(flate2::GzBuilder::new().comment([b'c'; 512]), records)),
        (
            Compression::Lz4,
            lz4(&[&block(&records[..at]), short_end, &block(&records[at + 6..])], 0),
        ),
        (Compression::Lz4, lz4(&[&block(first), b"\0", &block(second)], 0)),
        (Compression::Lz4, lz4(&[&block(records)], 1 << 31)),
        (Compression::Snappy, xerial(0, &[records])),
        (Compression::Snappy, xerial(1, &[first, b"", second])),
        (Compression::Zstd, [frame(first), frame(second)].concat()),
    ]
}

#[test]
fn what_some_consumer_cannot_decompress_is_refused_but_is_still_read_from_a_log() {
    let plain = on_the_wire(&scans(Compression::None));
    let (head, records) = plain.split_at(at::RECORDS);
    for (number, (codec, stored)) in unportable_framings(records).into_iter().enumerate() {
        let mut bytes = [head, &stored].concat();
        bytes[at::ATTRIBUTES + 1] = codec as u8;
        let bytes = resealed(bytes);

        assert_eq!(check(bytes.clone()).err(), Some(Invalid::Unportable), "framing {number}");
        assert_eq!(keys(&Batch::parse_all(bytes.into()).unwrap()[0]).len(), 3, "framing {number}");
    }
}

#[test]
fn a_headers_name_must_be_utf_8() {
    // Long enough to be decompressed in several pieces, which split some characters.
    let text = "€".repeat(10_000).into_bytes();
    for codec in [Compression::None, Compression::Gzip] {
        let with_name = |name: &[u8]| {
            let mut builder = Builder::new().compression(codec);
            builder.push_with_headers(Timestamp::new(0), None, None, &[(name, Some(b"\xff"))]);
            check(on_the_wire(&builder.finish())).err()
        };
        assert_eq!(with_name(&text), None);
        assert_eq!(with_name(&text[..text.len() - 1]), Some(Invalid::Record));
        assert_eq!(with_name(b"depot-\xff-east"), Some(Invalid::Record));
    }
}

#[test]
fn each_false_field_in_a_header_is_detected() {
    let two = [on_the_wire(&scans(Compression::None)), on_the_wire(&scans(Compression::None))];
    let mut flipped = two[0].clone();
    flipped[at::RECORDS + 8] ^= 1;
    let claiming = |count: u8| {
        let mut bytes = edited(at::COUNT + 3, &[count]);
        bytes[at::LAST_OFFSET_DELTA + 3] = count - 1;
        resealed(bytes)
    };
    let cases = [
        (Vec::new(), Invalid::NotOneBatch),
        (two.concat(), Invalid::NotOneBatch),
        (two[0][..80].to_vec(), Invalid::NotOneBatch),
        (resealed(two[0][..40].to_vec()), Invalid::Length),
        (flipped, Invalid::Checksum),
        (edited(at::MAGIC, &[1]), Invalid::Format),
        (edited(at::ATTRIBUTES, &[0, 0x30]), Invalid::Attributes),
        (edited(at::ATTRIBUTES, &[0, 5]), Invalid::Codec),
        (edited(at::ATTRIBUTES, &[0, 1]), Invalid::Compression),
        (edited(at::COUNT, &[0; 4]), Invalid::Count),
        (edited(at::LAST_OFFSET_DELTA, &[0, 0, 0, 9]), Invalid::Count),
        (claiming(2), Invalid::Count),
        (claiming(4), Invalid::Count),
        (edited(at::RECORDS, &[2]), Invalid::Record),
        (edited(at::RECORDS + 3, &[2]), Invalid::Offsets),
        (edited(at::PRODUCER_EPOCH, &[0xff; 2]), Invalid::Producer),
        (edited(at::SEQUENCE, &[0xff; 4]), Invalid::Producer),
    ];
    for (number, (bytes, expected)) in cases.into_iter().enumerate() {
        assert_eq!(check(bytes), Err(expected), "case {number}");
    }
}

#[test]
fn a_missing_max_timestamp_is_put_right() {
    assert_eq!(check(edited(at::MAX_TIMESTAMP, &[0xff; 8])), Ok(scans(Compression::None)));
}

#[test]
fn a_decompression_bomb_is_refused_in_little_memory() {
    let zeros = vec![0; Allowance::BATCH_BYTES];
    for codec in &Compression::ALL[1..] {
        let builder = Builder::new().compression(*codec);
        let bomb = builder.record(Timestamp::default(), None, Some(&zeros)).finish();
        let bytes = Bytes::from(on_the_wire(&bomb));
        let peak = peak_bytes(|| assert_eq!(check(bytes.clone()), Err(Invalid::TooLarge)));
        assert!(peak < 1 << 20, "{codec:?} took {peak} bytes");
    }
}

#[test]
fn the_brokers_clock_overrides_every_records_time() {
    let batch = placed(scans(Compression::Zstd).with_log_append_time(Timestamp::new(9)));
    assert_eq!(Contents::of(&batch.body), Ok(batch.header.contents));
    assert!(batch.records().unwrap().iter().all(|record| record.timestamp.get() == 9));
}

#[test]
fn compaction_keeps_offsets_and_sequences_even_with_no_record_left() {
    let batch = placed(scans(Compression::Gzip));
    let thinned = batch.retain(|record| record.value.is_none()).unwrap();
    assert_eq!(keys(&thinned), [(102, b'c')]);

    let emptied = thinned.retain(|_| false).unwrap();
    assert_eq!(keys(&emptied), []);
    assert_eq!(Contents::of(&emptied.body), Ok(batch.header.contents));
    assert_eq!(Contents::of(&Batch::emptied_with(batch.header).body), Ok(batch.header.contents));
}

#[test]
fn a_marker_reads_back_but_no_client_may_send_one() {
    for outcome in [Outcome::Commit, Outcome::Abort] {
        let serial = TransactionSerial::new(3);
        let time = Timestamp::new(1);
        let marker = Submitted::marker(TRUCK.id, TRUCK.epoch, outcome, serial, time);
        assert_eq!(marker.contents.kind, Kind::Marker { outcome, serial });
        assert_eq!(check(on_the_wire(&marker)), Err(Invalid::Attributes));
    }
}
