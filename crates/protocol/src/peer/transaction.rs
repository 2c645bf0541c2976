//! What passes between a transaction's coordinator and the leaders of its partitions.
//!
//! Questions are repeated until they are answered, and each message is harmless however late.

use std::sync::Arc;

use hawser_model::{PartitionId, ProducerIdentity, TransactionSerial};
use serde::{Deserialize, Serialize};

use super::control::AskId;
use crate::batch::Outcome;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// From a leader that has been sent a transaction's first write to these partitions.
    AddPartitions(AskId, AddPartitions),
    /// The open transaction that lists them, or one of Kafka's final error codes.
    PartitionsAdded(AskId, Result<TransactionSerial, i16>),
    Mark(Delivery),
    /// Names those of the partitions that have committed the marker.
    Marked(Delivery),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AddPartitions {
    pub transactional_id: Arc<str>,
    pub producer: ProducerIdentity,
    pub protocol: Protocol,
    pub partitions: Vec<PartitionId>,
}

/// The two versions of Kafka's transaction protocol (KIP-890).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Protocol {
    /// The client lists its partitions, and keeps its epoch from one transaction to the next.
    V1,
    /// Leaders list their partitions, and each transaction has an epoch of its own.
    V2,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Delivery {
    pub transactional_id: Arc<str>,
    pub marker: Marker,
    pub partitions: Vec<PartitionId>,
}

/// Ends one transaction in one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marker {
    pub producer: ProducerIdentity,
    pub serial: TransactionSerial,
    pub outcome: Outcome,
}

impl Protocol {
    /// Of a request at `version`, if its kind has had the second protocol `since` that version.
    pub fn at(version: i16, since: i16) -> Self {
        if version >= since { Self::V2 } else { Self::V1 }
    }
}

impl From<Message> for super::Message {
    fn from(message: Message) -> Self {
        Self::Transaction(message)
    }
}
