//! What a retry may change, and what makes it another batch.

use hawser_model::metadata::{Cluster, ClusterSecret, Record};
use hawser_model::{ProducerEpoch, ProducerId, ProducerRange, Sequence, Timestamp};
use hawser_protocol::batch::{
    Allowance, Builder, Compression, FingerprintKey, Fingerprints, RecordHeader, Stamp, Submitted,
};
use hawser_protocol::kafka::produce::{Checks, KAFKAJS_LEADER_EPOCH, LEADER_EPOCH_BYTES};
use hawser_protocol::kafka::{Request, RequestBody, client};

use crate::samples::frame;

const SECRET: ClusterSecret = ClusterSecret::new([7; 16]);
const KAFKAJS: i16 = 7;
const RECENT: i16 = 12;

/// A producer from before the cluster's present kind of fingerprint, one of another cluster, and
/// a new one.
const EARLIER: ProducerId = ProducerId::issued_by(ProducerRange::new(0), 0, 7);
const FOREIGN: ProducerId = ProducerId::new(7);
const NEW: ProducerId = ProducerId::issued_by(ProducerRange::new(1), 0, 7);

fn cluster_with(secret: ClusterSecret) -> Cluster {
    let mut cluster = Cluster::default();
    [Record::Secret(secret), Record::NewFingerprints].iter().for_each(|it| cluster.apply(it));
    cluster
}

fn at(id: ProducerId, sequence: u32) -> Builder {
    let (epoch, sequence) = (ProducerEpoch::new(0), Some(Sequence::new(sequence)));
    Builder::new().producer(Stamp { id, epoch, sequence })
}

/// As a broker finds them in a Produce request of this version.
fn decoded_with(batch: Builder, version: i16, key: Option<&FingerprintKey>) -> Submitted {
    let mut produce = client::produce_request("scans", [(0, &batch.finish())]);
    if version == KAFKAJS {
        let records = produce.topic_data[0].partition_data[0].records.as_mut().unwrap();
        let mut bytes = records.to_vec();
        bytes[LEADER_EPOCH_BYTES].copy_from_slice(&KAFKAJS_LEADER_EPOCH.to_be_bytes());
        *records = bytes.into();
    }
    let mut checks = Checks { key, ..Checks::new(Allowance::of(1 << 20), &|_, _| Ok(())) };
    let request = Request::decode_with(frame(&produce, version), &mut checks).unwrap();
    let RequestBody::Produce(mut produce) = request.body else { panic!() };
    produce.partitions.remove(0).batch.unwrap()
}

fn decoded(batch: Builder, version: i16) -> Fingerprints {
    decoded_with(batch, version, None).fingerprints
}

fn received(batch: Builder, version: i16) -> Fingerprints {
    let cluster = cluster_with(SECRET);
    let mut late = decoded_with(batch.clone(), version, None);
    late.key_fingerprints(&cluster);
    let early = decoded_with(batch, version, FingerprintKey::of(&cluster).as_ref());
    assert_eq!(early.fingerprints, late.fingerprints, "it must not matter when the key is known");
    early.fingerprints
}

fn is_retry(original: Builder, second: Builder, version: i16) -> bool {
    received(second, version).matches(received(original, version).stored())
}

fn scan(id: ProducerId, sequence: u32, time: i64) -> Builder {
    // Longer than a decompressor's buffer, so that it arrives in pieces.
    at(id, sequence).record(Timestamp::new(time), Some(b"parcel"), Some(&[b'x'; 20_000]))
}

#[test]
fn a_retry_may_be_compressed_differently_and_sent_in_another_version() {
    for id in [EARLIER, FOREIGN, NEW] {
        for codec in Compression::ALL {
            for (first, second) in [(KAFKAJS, RECENT), (RECENT, KAFKAJS), (RECENT, RECENT)] {
                let retry = received(scan(id, 0, 1).compression(codec), second);
                assert!(retry.matches(received(scan(id, 0, 1), first).stored()));
            }
        }
    }
}

#[test]
fn new_timestamps_make_another_batch_only_where_a_sequence_may_have_restarted() {
    for id in [EARLIER, FOREIGN, NEW] {
        assert!(is_retry(scan(id, 5, 1), scan(id, 5, 2), RECENT));
        assert!(!is_retry(scan(id, 0, 1), scan(id, 0, 2), RECENT));
        assert!(
            is_retry(scan(id, 0, 1), scan(id, 0, 2), KAFKAJS),
            "a first batch may be stamped anew too"
        );
    }
}

#[test]
fn any_change_to_a_key_a_value_or_a_header_makes_another_batch() {
    for id in [EARLIER, FOREIGN, NEW] {
        let record = |mut batch: Builder,
                      key: Option<&str>,
                      value: Option<&str>,
                      headers: &[RecordHeader]| {
            let (key, value) = (key.map(str::as_bytes), value.map(str::as_bytes));
            batch.push_with_headers(Timestamp::new(0), key, value, headers);
            batch
        };
        let batches = [
            record(at(id, 5), Some("a"), Some("b"), &[]),
            record(at(id, 6), Some("a"), Some("b"), &[]),
            record(at(id, 5), Some("a"), Some("c"), &[]),
            record(at(id, 5), Some("ab"), Some(""), &[]),
            record(at(id, 5), Some("ab"), None, &[]),
            record(at(id, 5), None, Some("ab"), &[]),
            record(at(id, 5), Some("a"), Some("b"), &[(b"c", Some(b"d"))]),
            record(at(id, 5), Some("a"), Some("b"), &[(b"c", None)]),
            record(record(at(id, 5), Some("a"), Some("b"), &[]), Some("c"), Some("d"), &[]),
        ];
        for (one, original) in batches.iter().enumerate() {
            for (other, second) in batches.iter().enumerate() {
                assert_eq!(is_retry(original.clone(), second.clone(), KAFKAJS), one == other);
            }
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
        let stored = decoded(scan(EARLIER, sequence, 1), version).stored();
        assert!(received(scan(EARLIER, sequence, 1), version).matches(stored));
    }
}

#[test]
fn a_producer_of_an_earlier_level_keeps_its_fingerprints_and_only_a_new_one_has_the_new_kind() {
    for (id, is_same) in [(EARLIER, true), (FOREIGN, true), (NEW, false)] {
        let mut at_level_3 = decoded(scan(id, 5, 1), RECENT);
        at_level_3.key_with(&SECRET);
        assert_eq!(received(scan(id, 5, 1), RECENT).stored() == at_level_3.stored(), is_same);
    }
}

/// Fingerprints are stored, so no change of the code or of a library may alter them.
#[test]
fn a_fingerprint_depends_on_the_secret_and_never_changes() {
    let under = |secret, id| {
        let key = FingerprintKey::of(&cluster_with(secret));
        format!("{:?}", decoded_with(scan(id, 5, 1), RECENT, key.as_ref()).fingerprints.stored())
    };
    assert_eq!(
        [EARLIER, NEW].map(|id| under(SECRET, id)),
        ["Fingerprint([202, 135, 196, 144, 101])", "Fingerprint([156, 124, 130, 54, 198])"]
    );
    assert_ne!(under(ClusterSecret::new([8; 16]), NEW), under(SECRET, NEW));
}
