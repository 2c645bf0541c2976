//! A running cluster, as the command line reaches it: through any broker's Kafka address.

mod brokers;
mod group;
pub mod http;
mod identity;
mod login;
mod producer;
mod target;

use anyhow::{Context, Result};
use hawser_model::TopicId;
use hawser_protocol::kafka::StrBytes;
use hawser_protocol::kafka::messages::metadata_response::MetadataResponseTopic;

pub use brokers::{Brokers, Isolation, Offsets, Position};
pub use group::Group;
pub use hawser_node::client::{Connection, Member, Membership, Resource, check};
pub use login::{Login, mechanism, read_password};
pub use producer::{Producer, Receipt, record_time};
pub use target::{ControllersWait, HttpPort, Target};

pub fn name_of(topic: &MetadataResponseTopic) -> &str {
    topic.name.as_ref().map_or("", |name| name.as_str())
}

pub fn id_of(topic: &MetadataResponseTopic) -> TopicId {
    TopicId::new(topic.topic_id.as_u64_pair().1 as u32)
}

/// [`check`], in the broker's own words if it gave any.
pub fn explain(code: i16, message: &Option<StrBytes>) -> Result<()> {
    match message.as_ref().filter(|message| !message.is_empty()) {
        Some(message) => check(code).with_context(|| message.to_string()),
        None => check(code),
    }
}
