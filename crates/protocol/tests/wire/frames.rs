//! What we read and write by hand is compared, in every version, with the library's codec.

use bytes::{Buf, BufMut, Bytes, BytesMut};
use hawser_model::metadata::Address;
use hawser_model::{LeaderEpoch, NodeId, Offset, ProducerId, Timestamp};
use hawser_protocol::batch::{Allowance, Batch, Builder, Compression};
use hawser_protocol::kafka::client::{self, Call};
use hawser_protocol::kafka::messages::*;
use hawser_protocol::kafka::{self, *};
use uuid::Uuid;

use crate::samples::*;

fn versions(key: ApiKey) -> impl Iterator<Item = i16> {
    SERVED.iter().filter(move |served| served.0 == key).flat_map(|served| served.1.clone())
}

fn as_seen_by_a_client<C: Call>(response: impl Into<Response>, version: i16) -> C::Response {
    let key = C::KEY.try_into().unwrap();
    let mut out = BytesMut::new();
    let header = Header { key, version, correlation_id: 42, client_id: None };
    response.into().encode(&header, &mut out).unwrap();
    let frame = client::split_response(&mut out).unwrap();
    let (correlation_id, response) = client::decode_response::<C>(frame, version).unwrap();
    assert_eq!(correlation_id, 42);
    response
}

fn topic(number: u8, version: i16) -> TopicRef {
    match version {
        13.. => TopicRef::Id(Uuid::from_u128(number.into())),
        _ => TopicRef::Name(format!("topic-{number}").into()),
    }
}

fn hint() -> Option<Box<LeaderHint>> {
    let address = Address { host: "two".into(), port: 9093 };
    let (node, epoch) = (NodeId::new(2), LeaderEpoch::new(8));
    Some(Box::new(LeaderHint { node, epoch, address, rack: None }))
}

fn decode_produce(frame: Bytes) -> produce::Request {
    let RequestBody::Produce(request) = Request::decode(frame).unwrap().body else { panic!() };
    request
}

#[test]
fn the_library_knows_every_version_that_we_serve_but_the_one_that_we_rewrite() {
    for (key, served) in SERVED {
        let (known, rewritten) = (key.valid_versions(), i16::from(*key == ApiKey::OffsetCommit));
        assert!(known.min <= served.start() + rewritten && *served.end() <= known.max, "{key:?}");
    }
}

#[test]
fn a_write_tells_its_timeout_before_its_records_unless_it_wants_no_answer() {
    fn framed<C: Call>(request: &C, version: i16) -> BytesMut {
        let mut bytes = BytesMut::new();
        client::encode_request(request, version, 42, &mut bytes).unwrap();
        bytes
    }
    let id = TransactionalId(StrBytes::from_static_str("producer_state"));
    let write = ProduceRequest::default().with_timeout_ms(1500).with_transactional_id(Some(id));
    for version in versions(ApiKey::Produce) {
        let frame = framed(&write.clone().with_acks(-1), version);
        assert_eq!(write_timeout(&frame).map(|it| it.as_millis()), Some(1500));
        assert_eq!(write_timeout(&frame[..20]), None);
        assert_eq!(write_timeout(&framed(&write.clone().with_acks(0), version)), None);
    }
    assert_eq!(write_timeout(&framed(&FetchRequest::default(), 4)), None);
}

#[test]
fn an_offset_commit_of_version_one_is_read_as_one_of_version_two() {
    let (one, text) = (&1i32.to_be_bytes()[..], &b"\0\x01x"[..]);
    let header = [&[0, 8, 0, 1], one, text].concat();
    let partition = [&4i32.to_be_bytes()[..], &17i64.to_be_bytes(), &[0xff; 8], text].concat();
    let frame = Bytes::from([&header, text, one, text, one, text, one, &partition].concat());

    let Request { header, body } = Request::decode(frame.clone()).unwrap();

    let RequestBody::OffsetCommit(commit) = body else { panic!() };
    let read = &commit.topics[0].partitions[0];
    assert_eq!((header.version, commit.retention_time_ms), (2, -1));
    assert_eq!((read.partition_index, read.committed_offset), (4, 17));
    assert_eq!(read.committed_metadata.as_deref(), Some("x"));
    assert!(Request::decode(frame.slice(..frame.len() - 1)).is_err());
}

#[test]
fn a_produce_is_read_in_every_version_without_copying() {
    let (plain, zstd) = (scans(Compression::None), scans(Compression::Zstd));
    for version in versions(ApiKey::Produce) {
        let mut request = client::produce_request("topic-1", [(4, &plain), (5, &zstd)]);
        request.topic_data[0].topic_id = Uuid::from_u128(1);
        request.transactional_id = Some(StrBytes::from("truck").into());
        let frame = frame(&request, version);

        let read = decode_produce(frame.clone());
        assert_eq!((read.acks, read.transactional_id.as_deref()), (-1, Some("truck")));
        let [first, second] = &read.partitions[..] else { panic!() };
        assert_eq!((&first.topic, first.index), (&topic(1, version), 4));
        assert_eq!(first.batch, Ok(plain.clone()));
        assert!(frame.as_ptr_range().contains(&first.batch.as_ref().unwrap().body.as_ptr()));
        assert_eq!(second.batch.is_ok(), version >= 7, "zstd came with version 7");
    }
}

#[test]
fn a_produce_is_answered_in_every_version() {
    for version in versions(ApiKey::Produce) {
        let (base, log_start) = (Offset::new(9), Some(Offset::new(3)));
        let written = produce::Written { base, log_start, log_append_time: None };
        let code = ErrorCode::NotLeaderOrFollower;
        let refusal = produce::Refusal { message: Some("ask 2"), leader: hint(), ..code.into() };
        let partitions = [(1, Ok(written)), (1, Err(refusal.clone())), (2, Err(refusal))].map(
            |(number, result)| produce::PartitionResult {
                topic: topic(number, version),
                index: 0,
                result,
            },
        );

        let response = produce::Response {
            partitions: partitions.into_iter().collect(),
            ..Default::default()
        };
        let seen = as_seen_by_a_client::<ProduceRequest>(response, version);
        let [written, refused] = &seen.responses[0].partition_responses[..] else { panic!() };
        assert_eq!((written.error_code, written.base_offset), (0, 9));
        assert_eq!((refused.error_code, refused.base_offset), (code.code(), -1));
        assert_eq!(refused.error_message.is_some(), version >= 8);
        assert_eq!(refused.current_leader.leader_epoch, if version >= 10 { 8 } else { -1 });
        assert_eq!(seen.node_endpoints.len(), usize::from(version >= 10));
    }
}

#[test]
fn a_fetch_is_answered_in_every_version() {
    for version in versions(ApiKey::Fetch) {
        let batches = vec![placed(scans(Compression::Snappy))];
        let [start, last_stable, high_watermark] = [1, 103, 200].map(Offset::new);
        let fetched = fetch::Fetched {
            bounds: fetch::Bounds { start, last_stable, high_watermark },
            batches: batches.clone(),
            aborted: Some(vec![(ProducerId::new(7), Offset::new(100))]),
            ..Default::default()
        };
        let refusal = fetch::Refusal { code: ErrorCode::FencedLeaderEpoch, leader: hint() };
        let partitions = [(1, Ok(fetched)), (2, Ok(Default::default())), (1, Err(refusal))].map(
            |(number, result)| fetch::PartitionResult {
                topic: topic(number, version),
                index: 0,
                result,
            },
        );

        let response = fetch::Response { partitions: partitions.into(), ..Default::default() };
        let seen = as_seen_by_a_client::<FetchRequest>(response, version);
        let [read, refused] = &seen.responses[0].partitions[..] else { panic!() };
        assert_eq!((read.last_stable_offset, read.high_watermark), (103, 200));
        assert_eq!(read.aborted_transactions.as_ref().unwrap()[0].first_offset, 100);
        assert_eq!(
            Batch::parse_all(read.records.clone().unwrap()),
            Ok(batches.into_iter().map(as_fetched).collect())
        );
        assert_eq!((refused.high_watermark, refused.records.clone()), (-1, Some(Bytes::new())));
        assert_eq!(refused.current_leader.leader_epoch, if version >= 16 { 8 } else { -1 });
        assert_eq!(seen.node_endpoints.len(), usize::from(version >= 16));
    }
}

#[test]
fn responses_that_share_their_large_batches_are_the_same_bytes_however_the_socket_takes_them() {
    let batch = |bytes| {
        let mut builder = Builder::new();
        builder.push(Timestamp::new(1), None, Some(&vec![7; bytes]));
        placed(builder.finish())
    };
    let result = |index| fetch::PartitionResult {
        topic: topic(1, 12),
        index,
        result: Ok(fetch::Fetched {
            batches: [5000, 10, 70_000, 4096].map(batch).into(),
            ..Default::default()
        }),
    };
    let fetched = fetch::Response { partitions: [0, 1].map(result).into(), ..Default::default() };
    let responses = [Response::Encoded("before".into()), fetched.clone().into(), fetched.into()];
    let header = Header { key: ApiKey::Fetch, version: 12, correlation_id: 42, client_id: None };
    for most_bytes in [1, 16, 4999, usize::MAX] {
        let (mut copied, mut shared, mut sent) = (BytesMut::new(), Outgoing::default(), Vec::new());
        for response in &responses {
            response.encode(&header, &mut copied).unwrap();
            response.encode_shared(&header, &mut shared).unwrap();
        }
        assert_eq!((shared.remaining(), shared.slices().len()), (copied.len(), 25));

        while shared.has_remaining() {
            let before = sent.len();
            sent.extend(shared.slices().iter().flat_map(|it| it.iter().copied()).take(most_bytes));
            shared.advance(sent.len() - before);
            if sent.len() > copied.len() / 2 && shared.is_shared() {
                shared.stop_sharing();
                assert!(!shared.is_shared());
            }
        }

        assert!(sent == copied);
    }
}

#[test]
fn a_client_from_the_future_learns_how_to_ask_again_in_the_oldest_format() {
    let frame = Bytes::from_static(b"\0\x12\0\x63\0\0\0\x2a and a header that we cannot know");
    let Request { header, .. } = Request::decode(frame).unwrap();
    let mut out = BytesMut::new();
    Response::from(kafka::api_versions(header.version, true)).encode(&header, &mut out).unwrap();

    let frame = client::split_response(&mut out).unwrap();
    let (_, seen) = client::decode_response::<ApiVersionsRequest>(frame, 0).unwrap();
    assert_eq!(seen.error_code, ErrorCode::UnsupportedVersion.code());
    let listed = seen.api_keys.iter().map(|it| (it.api_key, it.min_version, it.max_version));
    assert_eq!(Vec::from_iter(listed), [(ApiKey::ApiVersions as i16, 0, 5)]);
}

#[test]
fn only_a_produce_may_be_huge() {
    assert_eq!(request_size(b"\x04\0\0\0\0\0"), Ok(Some(4 + (64 << 20))));
    for start in [b"\x04\0\0\0\0\x03", b"\xff\xff\xff\xff\0\0", b"\0\0\0\0\0\0", b"GET / "] {
        assert!(matches!(request_size(start), Err(Malformed::Length(_))));
    }
}

#[test]
fn a_false_count_reserves_nothing_even_in_a_frame_long_enough_for_it() {
    const CLAIM: usize = 16_000_000;
    let mut bytes = frame(&CreateTopicsRequest::default(), 2)[..16].to_vec();
    bytes.put_u32(CLAIM as u32);
    bytes.put_bytes(0, CLAIM);
    let bytes = Bytes::from(bytes);
    assert!(peak_bytes(|| assert!(Request::decode(bytes.clone()).is_err())) < 1 << 20);
}

#[test]
fn the_batches_of_a_request_share_one_allowance() {
    let zeros = vec![0; Allowance::BATCH_BYTES / 3];
    let builder = Builder::new().compression(Compression::Zstd);
    let large = builder.record(Timestamp::default(), None, Some(&zeros)).finish();
    let frame = frame(&client::produce_request("scans", (0..1000).map(|index| (index, &large))), 9);

    let mut checks = produce::Checks::new(Allowance::of(1 << 20), &|_, _| Ok(()));
    Request::decode_with(frame.clone(), &mut checks).unwrap();
    assert!(checks.allowance.is_spent());
    let partitions = decode_produce(frame).partitions;
    assert_eq!(partitions.iter().filter(|partition| partition.batch.is_ok()).count(), 3);
}

#[test]
fn the_documentation_lists_exactly_what_is_served() {
    let mut served = SERVED.to_vec();
    served.sort_by_key(|(key, _)| *key as i16);
    let rows = served.iter().map(|(key, versions)| {
        format!("| {key:?} | {} | {} to {} |\n", *key as i16, versions.start(), versions.end())
    });
    let table = format!("|---|\n{}\n", rows.collect::<String>());
    let page = include_str!("../../../../docs/compatibility.md");
    assert!(page.contains(&table), "docs/compatibility.md should have:\n{table}");
    for setting in hawser_model::TOPIC_SETTINGS {
        assert!(page.contains(setting.name), "docs/compatibility.md lacks {}", setting.name);
    }
}

#[test]
fn a_client_id_need_not_be_utf_8() {
    let greeting = Bytes::from_static(b"\0\x12\0\0\0\0\0\x01\0\x04caf\xe9");
    assert_eq!(Request::decode(greeting).unwrap().header.client_id.as_deref(), Some("caf\u{fffd}"));
}

#[test]
fn an_offsets_metadata_need_not_be_utf_8() {
    for (version, retention, time) in [(1, &[][..], &[0; 8][..]), (2, &[0; 8], &[])] {
        let header = [0, 8, 0, version, 0, 0, 0, 1, 0, 0];
        let (group, partition) = (b"\0\x01g\0\0\0\0\0\0", b"\0\0\0\x01\0\x01t\0\0\0\x01\0\0\0\0");
        let frame = [&header[..], group, retention, partition, &[0; 8], time, b"\0\x04caf\xe9"];

        let body = Request::decode(frame.concat().into()).unwrap().body;

        let RequestBody::OffsetCommit(commit) = body else { panic!("it is another request") };
        let metadata = commit.topics[0].partitions[0].committed_metadata.as_deref();
        assert_eq!(metadata, Some("caf\u{fffd}"));
    }
}
