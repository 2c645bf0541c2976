//! Speaks Kafka's protocol directly, for the questions that a stock client cannot be made to ask.
//!
//! Nothing here retries or hides an answer, and nothing shares code with Hawser's own codecs.

mod connection;
pub mod records;
mod survey;

pub use connection::Connection;
pub use survey::{Placement, Survey, View};

use kafka_protocol::messages::TopicName;
use kafka_protocol::protocol::StrBytes;

pub fn text(text: &str) -> StrBytes {
    StrBytes::from_string(text.to_owned())
}

pub fn topic_name(name: &str) -> TopicName {
    TopicName(text(name))
}
