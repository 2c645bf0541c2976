//! Kafka's requests, and the subscriptions and assignments inside a classic group's.

use std::cmp::Reverse;

use bytes::{Bytes, BytesMut};
use hawser_protocol::batch::{Allowance, Compression};
use hawser_protocol::kafka::client::{self, Call};
use hawser_protocol::kafka::consumer::{self, Assignment, Subscription};
use hawser_protocol::kafka::messages::{ApiKey, RequestHeader};
use hawser_protocol::kafka::produce::Checks;
use hawser_protocol::kafka::{self, Request, SERVED};
use kafka_protocol::protocol::Encodable;

use crate::{MIB, Target, batches};

/// The name of every topic, group, member and transactional id in the seeds.
pub const NAME: &str = "t";

/// A request's frame, without its length.
pub const REQUEST: Target =
    Target { name: "kafka-request", run: decode, seeds: all_versions, max_heap_bytes: 16 * MIB };

pub const CONSUMER_PROTOCOL: Target = Target {
    name: "consumer-protocol",
    run: decode_consumer_protocol,
    seeds: || (0..4).map(|version| [vec![0, version], [0, 0, 0, 1].repeat(16)].concat()).collect(),
    max_heap_bytes: MIB,
};

fn decode(frame: &[u8]) {
    _ = (kafka::request_heading(frame), kafka::split_request(&mut BytesMut::from(frame)));
    let whole = [&(frame.len() as u32).to_be_bytes(), frame].concat();
    for arrived in [&whole[..whole.len() / 2], &whole] {
        _ = (kafka::request_heading(arrived), kafka::write_timeout(arrived));
        _ = kafka::without_only_batch(arrived).map(Request::decode);
    }
    let frame = Bytes::copy_from_slice(frame);
    let checks = &mut Checks::new(Allowance::of(4096), &|_, _| Ok(()));
    let (within, without) = (Request::decode_with(frame.clone(), checks), Request::decode(frame));
    assert_eq!(within.is_ok(), without.is_ok(), "the thread that decodes decides the outcome");
}

fn decode_consumer_protocol(input: &[u8]) {
    let bytes = Bytes::copy_from_slice(input);
    consumer::decode::<Subscription>(&bytes).inspect(|it| drop(consumer::encode(it, 0)));
    consumer::decode::<Assignment>(&bytes).inspect(|it| drop(consumer::encode(it, 0)));
}

/// A request's frame, without its length.
pub fn frame<C: Call>(request: &C, version: i16) -> Vec<u8> {
    let mut out = BytesMut::new();
    client::encode_request(request, version, 0, &mut out).expect("the request fits its version");
    out[4..].to_vec()
}

/// A request of every version that is served, and a Produce with each codec.
pub fn all_versions() -> Vec<Vec<u8>> {
    let versions = SERVED.iter().flat_map(|(key, all)| all.clone().map(|version| (*key, version)));
    let produce = Compression::ALL.map(|codec| {
        frame(&client::produce_request(NAME, [(0, &batches::sample(codec).finish())]), 9)
    });
    versions.map(|(key, version)| filled_request(key, version)).chain(produce).collect()
}

/// A request in which most lists have one element, strings are [`NAME`] and numbers are 0.
///
/// No schema is needed for that. The request grows by whichever of a few choices gives it the most
/// lists and strings, when the rest is padded with empty fields and decoded.
pub fn filled_request(key: ApiKey, version: i16) -> Vec<u8> {
    const FILLER_BYTES: usize = 256;
    let mut frame = Vec::new();
    let header = RequestHeader::default().with_request_api_key(key as i16);
    let header_version = key.request_header_version(version);
    let header = header.with_request_api_version(version).with_client_id(Some(NAME.into()));
    header.encode(&mut frame, header_version).expect("a header encodes");

    // In flexible versions a length of 0 means null, which most fields refuse. A filler of ones
    // makes lists and strings empty, and gives each structure one tagged field of one byte.
    let is_flexible = header_version >= 2;
    let filler = [u8::from(is_flexible); FILLER_BYTES];
    let one = if is_flexible { 2 } else { 1 };
    let choices = [&[0][..], &filler[..1], &[one], &[one, NAME.as_bytes()[0]]];
    let richness = |start: &[u8], next: &[u8]| {
        let request = Request::decode([start, next, &filler].concat().into()).ok()?;
        let text = format!("{:?}", request.body);
        let count = |pattern: &str| text.matches(pattern).count();
        let names: usize = ["(", " ", "["].iter().map(|it| count(&format!("{it}{NAME:?}"))).sum();
        Some(names + count("[") - count("[]"))
    };
    while frame.len() < FILLER_BYTES && Request::decode(frame.clone().into()).is_err() {
        let best = choices.into_iter().min_by_key(|next| Reverse(richness(&frame, next)));
        frame.extend(best.expect("there are choices"));
    }
    frame
}
