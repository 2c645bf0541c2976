//! Keeps a member's OffsetCommit from setting its offsets back, if it arrives late on a connection
//! that the member has given up.
//!
//! # Invariant
//!
//! Once a member has committed on one connection, this broker takes none of its commits on an older
//! one. That connection is closed, so a member that still uses it commits again on a new one.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use hawser_coordinator::transactions::Source;
use hawser_model::Instant;

/// At least this many of the members that committed last are remembered, and at most twice as many.
const GENERATION: usize = 100_000;

/// For a hash of each group and member id, when the connection of its last commit was opened.
#[derive(Default)]
pub struct LateCommits {
    recent: BTreeMap<u64, Instant>,
    older: BTreeMap<u64, Instant>,
}

impl LateCommits {
    pub fn may_be_late(&self, group: &str, member: &str, source: Source) -> bool {
        let key = key(group, member);
        self.recent.get(&key).or(self.older.get(&key)) > Some(&source.opened_at)
    }

    /// Clients that are no members cannot be told apart, and so are not noted.
    pub fn note(&mut self, group: &str, member: &str, source: Source) {
        if self.recent.len() == GENERATION {
            self.older = std::mem::take(&mut self.recent);
        }
        if !member.is_empty() {
            self.recent.insert(key(group, member), source.opened_at);
        }
    }
}

fn key(group: &str, member: &str) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one((group, member))
}
