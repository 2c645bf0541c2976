//! The records of `__consumer_offsets`.
//!
//! Each member has a record of its own, so that one member's change writes one member's bytes.

use hawser_model::PartitionId;
use serde::{Deserialize, Serialize};

use super::{Committed, classic, consumer};
use crate::Name;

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

#[derive(Debug, Serialize, Deserialize)]
pub enum Value {
    Offset(Committed),
    ClassicGroup(classic::Generation),
    ClassicMember(classic::Profile),
    ConsumerGroup(consumer::Revision),
    ConsumerMember(consumer::Profile),
    /// Marks the start of an empty group's deletion. The tombstones of its offsets follow, and then
    /// its own.
    Deleting,
}
