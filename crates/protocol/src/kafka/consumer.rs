//! The consumer protocol's subscriptions and assignments, which the members of a classic group
//! exchange as bytes that the coordinator passes on.
//!
//! Each message opens with its version, and later versions only add fields at the end.

use bytes::{Buf, BufMut, Bytes, BytesMut};
use kafka_protocol::protocol::{Decodable, Encodable, Message};

pub use kafka_protocol::messages::{
    ConsumerProtocolAssignment as Assignment, ConsumerProtocolSubscription as Subscription,
};

use super::field_limited::FieldLimited;

/// Tells a group of consumers from one of, say, connectors.
pub const PROTOCOL_TYPE: &str = "consumer";

/// Decodes a message. Some clients claim a later version than they write, so version 0 is tried
/// too.
pub fn decode<M: Message + Decodable>(bytes: &Bytes) -> Option<M> {
    let mut body = bytes.clone();
    let claimed = body.try_get_i16().ok()?.clamp(0, M::VERSIONS.max);
    let read = |version| M::decode(&mut FieldLimited::new(body.clone()), version).ok();
    read(claimed).or_else(|| read(0))
}

/// Encodes a message, whose topic names must fit Kafka's strings.
pub fn encode(message: &impl Encodable, version: i16) -> Bytes {
    let mut bytes = BytesMut::new();
    bytes.put_i16(version);
    message.encode(&mut bytes, version).expect("its names fit");
    bytes.freeze()
}
