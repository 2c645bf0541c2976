//! Mutates well-formed input, mends its checksums so that the parsers behind them are reached,
//! and demands no panic and bounded memory. `PROPTEST_CASES=10000000` makes it a long run.

use std::sync::LazyLock;

use bytes::{BufMut, Bytes, BytesMut};
use hawser_format::{FeatureLevel, Format};
use hawser_protocol::batch::{Batch, Compression, Contents};
use hawser_protocol::kafka::messages::{ApiKey, RequestHeader};
use hawser_protocol::kafka::{Request, SERVED, client};
use hawser_protocol::peer::{Hello, Message};
use kafka_protocol::protocol::Encodable;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};

use crate::samples::*;

const CASES: u32 = 20_000;
/// Every input here is under 2 KiB.
const CEILING_BYTES: usize = 1 << 20;

#[derive(Clone, Debug)]
enum Edit {
    Overwrite(Vec<u8>),
    Insert(Vec<u8>),
    Remove(usize),
    Truncate,
}

/// Bytes that mean something as a length or a count, in each of the encodings.
fn telling_bytes() -> impl Strategy<Value = Vec<u8>> {
    let numbers = prop_oneof![-2..5, select(&[i32::MIN, i32::MAX, 1 << 15, 1 << 24][..])];
    prop_oneof![
        (0..5_u8).prop_map(|byte| vec![byte]),
        vec(any::<u8>(), 1..4),
        numbers.prop_map(|number: i32| number.to_be_bytes().to_vec()),
        (1..11_usize).prop_map(|length| [vec![0xff; length], vec![7]].concat()),
    ]
}

fn mutants(originals: Vec<Vec<u8>>) -> impl Strategy<Value = Vec<u8>> {
    let edit = prop_oneof![
        8 => telling_bytes().prop_map(Edit::Overwrite),
        2 => telling_bytes().prop_map(Edit::Insert),
        2 => (1..8_usize).prop_map(Edit::Remove),
        1 => Just(Edit::Truncate),
    ];
    (select(originals), vec((any::<Index>(), edit), 1..5)).prop_map(|(mut bytes, edits)| {
        for (place, edit) in edits {
            let at = place.index(bytes.len() + 1);
            let (removed, added) = match edit {
                Edit::Overwrite(with) => (with.len(), with),
                Edit::Insert(with) => (0, with),
                Edit::Remove(count) => (count, Vec::new()),
                Edit::Truncate => (bytes.len(), Vec::new()),
            };
            bytes.splice(at..bytes.len().min(at + removed), added);
        }
        bytes
    })
}

fn batches() -> Vec<Vec<u8>> {
    Compression::ALL.map(|codec| on_the_wire(&scans(codec))).into()
}

/// For every version of every request, a body of ones. With those for its counts and lengths, a
/// decoder descends into every nested structure, whatever the schema.
fn requests() -> Vec<Vec<u8>> {
    let mut frames = Vec::new();
    for (key, versions) in SERVED {
        for version in versions.clone() {
            let mut header = Vec::new();
            let fields = RequestHeader::default().with_request_api_key(*key as i16);
            let fields = fields.with_request_api_version(version);
            fields.encode(&mut header, key.request_header_version(version)).unwrap();
            for filling in [&[0, 0, 0, 1][..], &[0, 1], &[2], &[2, 0], &[0]] {
                frames.push([header.clone(), filling.repeat(64 / filling.len())].concat());
            }
            if *key == ApiKey::Produce {
                let request = client::produce_request("scans", [(0, &scans(Compression::Zstd))]);
                frames.push(frame(&request, version).into());
            }
        }
    }
    frames
}

/// The heads of frames: one with a real batch, and a sample of every kind of message.
fn peer_heads() -> Vec<Vec<u8>> {
    let (mut frame, level) = (BytesMut::new(), FeatureLevel::NEWEST);
    range_reply(vec![placed(scans(Compression::None))]).encode(level, &mut frame).unwrap();
    let head = frame[12..frame.len() - BODY.len()].to_vec();
    let samples = [Message::SHAPE, Hello::SHAPE].map(|shape| hawser_golden::samples(shape, level));
    [samples.concat(), vec![head; 32]].concat()
}

static BODY: LazyLock<Bytes> = LazyLock::new(|| scans(Compression::None).body);

fn peer_frame(head: &[u8]) -> BytesMut {
    let mut frame = BytesMut::new();
    frame.put_u32(head.len() as u32);
    frame.put_u32(BODY.len() as u32);
    frame.put_u32(crc_fast::crc32_iscsi(&[&frame, head].concat()));
    frame.put_slice(head);
    frame.put_slice(&BODY);
    frame
}

fn config() -> ProptestConfig {
    let cases = std::env::var("PROPTEST_CASES").map_or(CASES, |cases| cases.parse().unwrap());
    ProptestConfig { cases, failure_persistence: None, ..Default::default() }
}

proptest! {
    #![proptest_config(config())]

    #[test]
    fn a_batch_that_is_accepted_can_be_read_by_anyone(bytes in mutants(batches())) {
        let bytes = resealed(bytes);
        let mut verdict = None;
        let peak = peak_bytes(|| verdict = check(bytes.clone()).ok());
        assert!(peak < CEILING_BYTES, "{peak}");

        if let Some(batch) = verdict.map(placed) {
            let contents = batch.header.contents;
            assert_eq!(Contents::of(&batch.body), Ok(contents));
            let records = batch.records().unwrap();
            let offsets = records.iter().map(|record| record.offset.get());
            assert!(offsets.eq(100..batch.header.end().get()));
            let latest = records.iter().map(|record| record.timestamp).max();
            assert_eq!(latest, Some(contents.max_timestamp));
        }
    }

    #[test]
    fn no_stored_batch_breaks_its_reader(bytes in mutants(batches())) {
        for batch in Batch::parse_all(resealed(bytes).into()).unwrap_or_default() {
            _ = batch.records().map(|records| records.iter().count());
            let _ = batch.retain(|record| record.value.is_some());
        }
    }

    #[test]
    fn no_request_breaks_its_decoder(frame in mutants(requests())) {
        assert!(peak_bytes(|| drop(Request::decode(frame.into()))) < CEILING_BYTES);
    }

    #[test]
    fn no_peer_frame_breaks_its_decoder(head in mutants(peer_heads())) {
        let mut frame = peer_frame(&head);
        let mut hello = frame.clone();
        assert!(peak_bytes(|| drop(Hello::split(&mut hello))) < CEILING_BYTES);
        assert!(peak_bytes(|| drop(Message::split(&mut frame))) < CEILING_BYTES);
    }
}
