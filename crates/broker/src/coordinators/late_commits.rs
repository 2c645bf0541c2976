//! Keeps an OffsetCommit from setting offsets back, if it arrives late on a connection that its
//! client has given up.
//!
//! # Invariant
//!
//! Once a member has committed on one connection, this broker takes none of its commits on an older
//! one. That connection is closed, so a member that still uses it commits again on a new one. Clients
//! that are no members cannot be told apart, so for them the same holds of each partition.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use hawser_coordinator::groups::Commit;
use hawser_coordinator::transactions::Source;
use hawser_model::Instant;

/// At least this many of the latest committers are remembered, and at most twice as many.
const GENERATION: usize = 100_000;

/// For each committer, when the connection of its last commit was opened.
#[derive(Default)]
pub struct LateCommits {
    recent: BTreeMap<Committer, Instant>,
    older: BTreeMap<Committer, Instant>,
}

/// A hash of a group, and of a member id or a partition.
type Committer = u64;

impl LateCommits {
    pub fn committers(commit: &Commit) -> Vec<Committer> {
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        let group = hasher.hash_one(commit.group);
        match commit.member {
            "" => commit.offsets.iter().map(|(it, _)| hasher.hash_one((group, it))).collect(),
            member => vec![hasher.hash_one((group, member))],
        }
    }

    pub fn may_be_late(&self, committers: &[Committer], source: Source) -> bool {
        let last_of = |committer| self.recent.get(committer).or(self.older.get(committer));
        committers.iter().any(|it| last_of(it) > Some(&source.opened_at))
    }

    pub fn note(&mut self, committers: &[Committer], source: Source) {
        for &committer in committers {
            if self.recent.len() == GENERATION {
                self.older = std::mem::take(&mut self.recent);
            }
            self.recent.insert(committer, source.opened_at);
        }
    }
}
