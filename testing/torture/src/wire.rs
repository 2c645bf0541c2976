//! Speaks Kafka's protocol directly, for the questions that a stock client cannot be made to ask.
//!
//! Nothing here retries or hides an answer, and nothing shares code with Hawser's own codecs.

pub mod codecs;
mod connection;
mod login;
pub mod records;
mod survey;

pub use connection::{Connection, LONGEST_DELAY};
pub use login::Login;
pub use survey::{Placement, Survey, View};

use kafka_protocol::messages::TopicName;
use kafka_protocol::protocol::StrBytes;
use uuid::Uuid;

use crate::history::PASSING;

pub fn text(text: &str) -> StrBytes {
    StrBytes::from_string(text.to_owned())
}

/// From what a history calls it.
pub fn topic_name(name: &str) -> TopicName {
    TopicName(text(name.split_once('@').map_or(name, |(name, _)| name)))
}

/// What a history calls it.
pub fn life_name(name: &str, id: Uuid) -> String {
    match name.starts_with(PASSING) {
        true => format!("{name}@{}", topic_number(id)),
        false => name.to_owned(),
    }
}

/// What disks call it.
pub fn topic_number(id: Uuid) -> u32 {
    id.as_u128() as u32
}
