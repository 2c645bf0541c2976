//! The records of `__consumer_offsets`.
//!
//! Each member has a record of its own, so that one member's change writes one member's bytes.

use hawser_model::PartitionId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Name, Record, Unreadable};

#[derive(Debug, Serialize, Deserialize)]
pub struct Key {
    pub group: Name,
    pub item: Item,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Item {
    Group,
    Member(Name),
    Offset(PartitionId),
}

/// What a value holds. The group's part that owns the state encodes the rest.
#[derive(Debug, Serialize, Deserialize)]
pub enum Kind {
    Offset,
    ClassicGroup,
    ClassicMember,
    ConsumerGroup,
    ConsumerMember,
    /// Marks the start of an empty group's deletion. The tombstones of its offsets follow, and then
    /// its own.
    Deleting,
}

pub fn value_of<T: DeserializeOwned>(record: &Record) -> Result<T, Unreadable> {
    record.read::<Key, (Kind, T)>()?.1.map(|(_, value)| value).ok_or(Unreadable)
}
