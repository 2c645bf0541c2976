//! The client's side of the wire, for our own tools and tests. It trusts the broker.

use bytes::{Buf, Bytes, BytesMut};
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{ProduceRequest, RequestHeader, ResponseHeader};
pub use kafka_protocol::protocol::Request as Call;
use kafka_protocol::protocol::{Decodable, HeaderVersion};

use super::codec::{self, Encode, LENGTH_BYTES};
use super::frame;
use super::{Malformed, StrBytes, Unencodable};
use crate::batch::Submitted;

pub const CLIENT_ID: &str = "hawser";

/// Appends a request's frame.
pub fn encode_request<C: Call>(
    request: &C,
    version: i16,
    correlation_id: i32,
    out: &mut BytesMut,
) -> Result<(), Unencodable> {
    encode_request_as(CLIENT_ID, request, version, correlation_id, out)
}

pub fn encode_request_as<C: Call>(
    client_id: &'static str,
    request: &C,
    version: i16,
    correlation_id: i32,
    out: &mut BytesMut,
) -> Result<(), Unencodable> {
    let header = RequestHeader::default()
        .with_request_api_key(C::KEY)
        .with_request_api_version(version)
        .with_correlation_id(correlation_id)
        .with_client_id(Some(StrBytes::from_static_str(client_id)));
    codec::framed(out, |out| {
        header.write_body(C::header_version(version), out)?;
        request.write_body(version, out)
    })
}

/// Takes the next frame, without its length, if all of it has come.
pub fn split_response(buffer: &mut BytesMut) -> Option<Bytes> {
    let length = (&buffer[..]).try_get_u32().ok()?;
    frame::split(buffer, LENGTH_BYTES + length as usize)
}

/// Reads the answer to a `C` of `version`, and its correlation id.
pub fn decode_response<C: Call>(
    mut frame: Bytes,
    version: i16,
) -> Result<(i32, C::Response), Malformed> {
    let header = ResponseHeader::decode(&mut frame, C::Response::header_version(version))
        .map_err(|_| Malformed::Header)?;
    match C::Response::decode(&mut frame, version) {
        Ok(body) if frame.is_empty() => Ok((header.correlation_id, body)),
        Ok(_) => Err(Malformed::Body(format!("{} bytes are left over", frame.len()))),
        Err(error) => Err(Malformed::Body(error.to_string())),
    }
}

/// A Produce with `acks=all` of one batch for each of a topic's given partitions. It names the
/// topic, so it suits versions up to 12.
pub fn produce_request<'a>(
    topic: &str,
    batches: impl IntoIterator<Item = (i32, &'a Submitted)>,
) -> ProduceRequest {
    const TIMEOUT_MS: i32 = 30_000;
    let partitions = batches.into_iter().map(|(index, batch)| {
        let mut records = Vec::with_capacity(batch.size());
        batch.write(&mut records);
        PartitionProduceData::default().with_index(index).with_records(Some(records.into()))
    });
    let topic = TopicProduceData::default()
        .with_name(StrBytes::from_string(topic.to_owned()).into())
        .with_partition_data(partitions.collect());
    ProduceRequest::default().with_acks(-1).with_timeout_ms(TIMEOUT_MS).with_topic_data(vec![topic])
}
