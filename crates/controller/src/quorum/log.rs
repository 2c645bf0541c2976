//! The log in memory, as the Raft library reads it. It runs ahead of the store.

use std::ops::RangeInclusive;

use hawser_model::metadata::Position;
use raft::prelude::{ConfState, Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};

use crate::store::{Ballot, Item, Stored};

pub struct Log {
    voters: ConfState,
    opening_ballot: Ballot,
    snapshot: Item,
    entries: Vec<Entry>,
}

pub fn item(entry: &Entry) -> Item {
    Item { position: Position { term: entry.term, index: entry.index }, data: entry.data.clone() }
}

impl Log {
    pub fn new(voters: Vec<u64>, stored: Stored) -> Self {
        let entry = |Item { position: Position { term, index }, data }| Entry {
            term,
            index,
            data,
            ..Entry::default()
        };
        Self {
            voters: ConfState { voters, ..ConfState::default() },
            opening_ballot: stored.ballot,
            snapshot: stored.snapshot,
            entries: stored.entries.into_iter().map(entry).collect(),
        }
    }

    pub fn snapshot_bytes(&self) -> u64 {
        self.snapshot.data.len() as u64
    }

    pub fn append(&mut self, entries: &[Entry]) {
        if let Some(first) = entries.first() {
            self.entries.truncate(self.slot(first.index));
            self.entries.extend_from_slice(entries);
        }
    }

    pub fn items(&self, indexes: RangeInclusive<u64>) -> impl Iterator<Item = Item> {
        self.entries.iter().filter(move |entry| indexes.contains(&entry.index)).map(item)
    }

    /// Takes a snapshot from the leader in place of everything.
    pub fn install(&mut self, snapshot: Item) {
        self.entries.clear();
        self.snapshot = snapshot;
    }

    /// Drops the entries that a snapshot of our own covers, and returns the rest.
    pub fn compact(&mut self, snapshot: Item) -> Vec<Item> {
        self.entries.drain(..self.slot(snapshot.position.index + 1));
        self.snapshot = snapshot;
        self.entries.iter().map(item).collect()
    }

    fn slot(&self, index: u64) -> usize {
        (index - self.snapshot.position.index - 1) as usize
    }
}

impl raft::Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let Ballot { term, vote, commit } = self.opening_ballot;
        let commit = commit.max(self.snapshot.position.index);
        let ballot = HardState { term, vote, commit, ..HardState::default() };
        Ok(RaftState::new(ballot, self.voters.clone()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.snapshot.position.index {
            return Err(StorageError::Compacted.into());
        }
        let mut entries = self.entries[self.slot(low)..self.slot(high)].to_vec();
        raft::util::limit_size(&mut entries, max_size.into());
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        let first = self.snapshot.position;
        if index <= first.index {
            return (index == first.index)
                .then_some(first.term)
                .ok_or(StorageError::Compacted.into());
        }
        Ok(self.entries.get(self.slot(index)).ok_or(StorageError::Unavailable)?.term)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.snapshot.position.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.snapshot.position.index + self.entries.len() as u64)
    }

    fn snapshot(&self, _at_least: u64, _to: u64) -> raft::Result<Snapshot> {
        let mut snapshot = Snapshot { data: self.snapshot.data.clone(), ..Snapshot::default() };
        let metadata = snapshot.mut_metadata();
        Position { term: metadata.term, index: metadata.index } = self.snapshot.position;
        metadata.set_conf_state(self.voters.clone());
        Ok(snapshot)
    }
}
