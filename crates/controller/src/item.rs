//! What the Raft log is made of.

use bytes::Bytes;
use hawser_model::metadata::Position;

use crate::membership::Membership;

/// An entry of the log, or a snapshot of all entries up to a position.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Item {
    pub position: Position,
    pub data: Bytes,
    /// In a snapshot, and in an entry that changes them. Such an entry has no data.
    pub members: Option<Membership>,
}

hawser_format::schema! {
    struct Item { 0 position: Position, 1 data: Bytes, 2 members: Option<Membership> }
}
