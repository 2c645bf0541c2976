//! Kafka's requests and responses.
//!
//! Most are the `kafka-protocol` crate's types. Those that carry records are our own, so that the
//! broker's state machine never copies or checks a record's bytes.

mod api;
mod checks;
pub mod client;
mod codec;
mod config_rows;
pub mod consumer;
pub mod fetch;
mod field_limited;
mod frame;
mod limits;
mod old_commit;
mod outgoing;
pub mod produce;
mod rows;
pub mod share_fetch;
mod versions;
pub mod wire;

pub use api::{RequestBody, Response, SERVED, is_of_share_groups, must_await};
pub use codec::{Header, MAX_ITEMS, MAX_STRING_BYTES, Malformed, Unencodable};
pub use config_rows::ConfigRows;
pub use frame::{
    Request, WRITE_HEADING_BYTES, begins_with_silent_write, request_heading, request_size,
    split_request, without_only_batch, write_timeout,
};
pub use kafka_protocol::error::ResponseError as ErrorCode;
pub use kafka_protocol::messages;
pub use kafka_protocol::protocol::StrBytes;
pub use outgoing::Outgoing;
pub use rows::{Rows, Table};
pub use versions::{api_versions, refuse_if_misrouted};

use std::time::Duration;

use hawser_model::metadata::Address;
use hawser_model::{LeaderEpoch, NodeId};

/// A topic as a client names it: newer versions of some requests go by id.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum TopicRef {
    Name(StrBytes),
    Id(uuid::Uuid),
}

impl TopicRef {
    fn name_bytes(&self) -> usize {
        if let Self::Name(name) = self { name.len() } else { 0 }
    }
}

/// Tells a refused client who leads now, sparing it a Metadata request (KIP-951).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LeaderHint {
    pub node: NodeId,
    pub epoch: LeaderEpoch,
    pub address: Address,
    pub rack: Option<String>,
}

/// A time limit that a client has sent. A negative one counts as zero.
pub fn timeout(milliseconds: i32) -> Duration {
    Duration::from_millis(milliseconds.try_into().unwrap_or(0))
}

/// An error message may quote what a client sent, and must still fit one of Kafka's strings.
pub fn shortened(message: String) -> String {
    const MAX_MESSAGE_BYTES: usize = 1024;
    if message.len() <= MAX_MESSAGE_BYTES {
        return message;
    }
    // The advice is at one end or the other, and the long quotation between them.
    let head = message.floor_char_boundary(MAX_MESSAGE_BYTES / 2);
    let tail = message.ceil_char_boundary(message.len() - MAX_MESSAGE_BYTES / 2);
    format!("{}...{}", &message[..head], &message[tail..])
}
