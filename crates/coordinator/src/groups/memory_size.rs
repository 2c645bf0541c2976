//! How much memory a group's members take.

use crate::memory_budget::{GROUP_BYTES, MEMBER_BYTES, of_listed};

/// How many records a consumer-protocol member has. The key of each repeats the group's id and the
/// member's.
pub const RECORDS_PER_MEMBER: usize = 3;

/// Each change of a group pays for measuring this many of its members.
const MEMBERS_MEASURED_PER_CHANGE: usize = 64;

pub fn empty_group_bytes(id: &str, protocol_type: &str) -> usize {
    GROUP_BYTES + id.len() + protocol_type.len()
}

/// A group pays for the usual protocol types in advance, so that its first member adds nothing.
pub fn listed_group_bytes(id: &str, protocol_type: &str) -> usize {
    of_listed(id.len() + protocol_type.len().max("consumer".len()))
}

/// What a member takes without the data that its client supplies.
pub fn empty_member_bytes(group: &str) -> usize {
    MEMBER_BYTES + RECORDS_PER_MEMBER * group.len()
}

/// An upper bound on the memory of a group's members. It is exact for a small group. A large one is
/// not measured at each change, but before what has been added since can be an eighth too much.
#[derive(Debug, Default)]
pub struct MemberBytes {
    measured: usize,
    members: usize,
    added: usize,
    changes: usize,
}

impl MemberBytes {
    pub fn get(&self) -> usize {
        self.measured + self.added
    }

    pub fn add(&mut self, bytes: usize) {
        self.added += bytes;
    }

    /// `sizes` has the size of each member's client-supplied data.
    pub fn measure(&mut self, group: &str, sizes: &[usize]) {
        let measured = sizes.len() * empty_member_bytes(group) + sizes.iter().sum::<usize>();
        *self = Self { measured, members: sizes.len(), added: 0, changes: 0 };
    }

    /// Returns whether it is time to measure the group.
    pub fn note_change(&mut self) -> bool {
        self.changes += 1;
        self.changes * MEMBERS_MEASURED_PER_CHANGE >= self.members || self.added > self.measured / 8
    }
}
