//! What a retry may change, and what makes it another batch.

use hawser_model::{ProducerEpoch, ProducerId, Sequence, Timestamp};
use hawser_protocol::batch::{Builder, Compression, Fingerprints, RecordHeader, Stamp};
use hawser_protocol::kafka::messages::ApiVersionsRequest;
use hawser_protocol::kafka::{ClientSoftware, Request, RequestBody, client};

use crate::samples::frame;

const FRANZ_GO: &str = "kgo";
const OTHER: &str = "any-other-client";

fn at(sequence: u32) -> Builder {
    let (id, epoch) = (ProducerId::new(7), ProducerEpoch::new(0));
    Builder::new().producer(Stamp { id, epoch, sequence: Some(Sequence::new(sequence)) })
}

/// As a broker finds them in a Produce request from a client library of this name.
fn received(batch: Builder, name: &'static str) -> Fingerprints {
    let hello = ApiVersionsRequest::default().with_client_software_name(name.into());
    let produce = client::produce_request("scans", [(0, &batch.finish())]);
    let software = ClientSoftware::default();
    let [_, request] = [frame(&hello, 3), frame(&produce, 12)].map(|frame| {
        let mut request = Request::decode(frame).unwrap();
        software.take_in(&mut request);
        request
    });
    let RequestBody::Produce(mut produce) = request.body else { panic!() };
    produce.partitions.remove(0).batch.unwrap().fingerprints
}

fn is_retry(original: Builder, second: Builder, name: &'static str) -> bool {
    received(second, name).matches(received(original, name).stored())
}

fn scan(sequence: u32, time: i64) -> Builder {
    // Longer than a decompressor's buffer, so that it arrives in pieces.
    at(sequence).record(Timestamp::new(time), Some(b"parcel"), Some(&[b'x'; 20_000]))
}

#[test]
fn a_retry_may_be_compressed_differently_and_sent_under_another_name() {
    for codec in Compression::ALL {
        for (first, second) in [(OTHER, FRANZ_GO), (FRANZ_GO, OTHER), (FRANZ_GO, FRANZ_GO)] {
            let retry = received(scan(0, 1).compression(codec), second);
            assert!(retry.matches(received(scan(0, 1), first).stored()));
        }
    }
}

#[test]
fn new_timestamps_make_another_batch_only_where_a_sequence_may_have_restarted() {
    assert!(is_retry(scan(5, 1), scan(5, 2), FRANZ_GO));
    assert!(!is_retry(scan(0, 1), scan(0, 2), FRANZ_GO));
    assert!(is_retry(scan(0, 1), scan(0, 2), OTHER), "a first batch may be stamped anew too");
}

#[test]
fn any_change_to_a_key_a_value_or_a_header_makes_another_batch() {
    let record =
        |mut batch: Builder, key: Option<&str>, value: Option<&str>, headers: &[RecordHeader]| {
            let (key, value) = (key.map(str::as_bytes), value.map(str::as_bytes));
            batch.push_with_headers(Timestamp::new(0), key, value, headers);
            batch
        };
    let batches = [
        record(at(5), Some("a"), Some("b"), &[]),
        record(at(6), Some("a"), Some("b"), &[]),
        record(at(5), Some("a"), Some("c"), &[]),
        record(at(5), Some("ab"), Some(""), &[]),
        record(at(5), Some("ab"), None, &[]),
        record(at(5), None, Some("ab"), &[]),
        record(at(5), Some("a"), Some("b"), &[(b"c", Some(b"d"))]),
        record(at(5), Some("a"), Some("b"), &[(b"c", None)]),
        record(record(at(5), Some("a"), Some("b"), &[]), Some("c"), Some("d"), &[]),
    ];
    for (one, original) in batches.iter().enumerate() {
        for (other, second) in batches.iter().enumerate() {
            assert_eq!(is_retry(original.clone(), second.clone(), OTHER), one == other);
        }
    }
}
