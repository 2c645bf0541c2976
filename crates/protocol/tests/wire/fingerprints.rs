//! What a retry may change, and what makes it another batch.

use hawser_model::metadata::ClusterSecret;
use hawser_model::{ProducerEpoch, ProducerId, Sequence, Timestamp};
use hawser_protocol::batch::{Builder, Compression, Fingerprints, RecordHeader, Stamp};
use hawser_protocol::kafka::{Request, RequestBody, client};

use crate::samples::frame;

const SECRET: ClusterSecret = ClusterSecret::new([7; 16]);
const KAFKAJS: i16 = 7;
const RECENT: i16 = 12;

fn at(sequence: u32) -> Builder {
    let (id, epoch) = (ProducerId::new(7), ProducerEpoch::new(0));
    Builder::new().producer(Stamp { id, epoch, sequence: Some(Sequence::new(sequence)) })
}

/// As a broker finds them in a Produce request of this version.
fn decoded(batch: Builder, version: i16) -> Fingerprints {
    let produce = client::produce_request("scans", [(0, &batch.finish())]);
    let request = Request::decode(frame(&produce, version)).unwrap();
    let RequestBody::Produce(mut produce) = request.body else { panic!() };
    produce.partitions.remove(0).batch.unwrap().fingerprints
}

fn received(batch: Builder, version: i16) -> Fingerprints {
    let mut fingerprints = decoded(batch, version);
    fingerprints.key_with(&SECRET);
    fingerprints
}

fn is_retry(original: Builder, second: Builder, version: i16) -> bool {
    received(second, version).matches(received(original, version).stored())
}

fn scan(sequence: u32, time: i64) -> Builder {
    // Longer than a decompressor's buffer, so that it arrives in pieces.
    at(sequence).record(Timestamp::new(time), Some(b"parcel"), Some(&[b'x'; 20_000]))
}

#[test]
fn a_retry_may_be_compressed_differently_and_sent_in_another_version() {
    for codec in Compression::ALL {
        for (first, second) in [(KAFKAJS, RECENT), (RECENT, KAFKAJS), (RECENT, RECENT)] {
            let retry = received(scan(0, 1).compression(codec), second);
            assert!(retry.matches(received(scan(0, 1), first).stored()));
        }
    }
}

#[test]
fn new_timestamps_make_another_batch_only_where_a_sequence_may_have_restarted() {
    assert!(is_retry(scan(5, 1), scan(5, 2), RECENT));
    assert!(!is_retry(scan(0, 1), scan(0, 2), RECENT));
    assert!(is_retry(scan(0, 1), scan(0, 2), KAFKAJS), "a first batch may be stamped anew too");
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
            assert_eq!(is_retry(original.clone(), second.clone(), KAFKAJS), one == other);
        }
    }
}

/// A birthday search found this pair in seconds.
#[test]
fn batches_that_were_made_to_collide_are_told_apart_under_the_secret() {
    let (id, epoch) = (ProducerId::new(4242), ProducerEpoch::new(0));
    let batch = |values: &[&[u8]]| {
        let empty = Builder::new().producer(Stamp { id, epoch, sequence: Some(Sequence::ZERO) });
        values.iter().fold(empty, |it, value| it.record(Timestamp::new(0), None, Some(value)))
    };
    let (one, two) = (batch(&[b"a1894931"]), batch(&[b"b148336", b"x"]));
    assert!(decoded(two.clone(), KAFKAJS).matches(decoded(one.clone(), KAFKAJS).stored()));
    assert!(!is_retry(one, two, KAFKAJS));
}

#[test]
fn a_batch_from_before_the_cluster_had_a_secret_is_still_recognised() {
    for (sequence, version) in [(0, KAFKAJS), (0, RECENT), (5, RECENT)] {
        let stored = decoded(scan(sequence, 1), version).stored();
        assert!(received(scan(sequence, 1), version).matches(stored));
    }
}
