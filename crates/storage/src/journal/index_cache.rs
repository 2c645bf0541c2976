//! Keeps the parts of stored indexes that were used last. Many replicas are looked up in one index in
//! a row, and each of them many times.
//!
//! # Invariant
//!
//! It holds at most two generations of about [`GENERATION_BYTES`], and nothing after two idle ticks.
//! Nothing that was read before an index was stored anew is kept after that.

use std::mem::take;
use std::sync::Arc;

use hawser_model::{Map, ReplicaId};

use super::index::{Directory, Run};
use crate::name::JournalId;

/// The runs of three journal files of 1 KiB batches, or the directories of half a million replicas.
const GENERATION_BYTES: usize = 8 << 20;
const ENTRY_BYTES: usize = 64;

#[derive(Default)]
pub struct IndexCache {
    young: Generation,
    old: Generation,
    pub version: Version,
}

/// Changes whenever an index is forgotten. It is taken before a part is read from its file.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Version(u64);

#[derive(Default)]
struct Generation {
    directories: Map<JournalId, Directory>,
    runs: Map<(JournalId, ReplicaId), Arc<[Run]>>,
    bytes: usize,
}

impl IndexCache {
    pub fn directory(&mut self, file: JournalId) -> Option<Directory> {
        if let Some(found) = self.old.directories.remove(&file) {
            self.keep_directory(self.version, file, &found);
        }
        self.young.directories.get(&file).cloned()
    }

    pub fn runs(&mut self, key: (JournalId, ReplicaId)) -> Option<Arc<[Run]>> {
        if let Some(found) = self.old.runs.remove(&key) {
            self.keep_runs(self.version, key, &found);
        }
        self.young.runs.get(&key).cloned()
    }

    pub fn keep_directory(&mut self, read_at: Version, file: JournalId, directory: &Directory) {
        if self.admits(read_at, directory.bytes()) {
            self.young.directories.insert(file, directory.clone());
        }
    }

    pub fn keep_runs(&mut self, read_at: Version, key: (JournalId, ReplicaId), runs: &Arc<[Run]>) {
        if self.admits(read_at, size_of_val(&**runs)) {
            self.young.runs.insert(key, Arc::clone(runs));
        }
    }

    pub fn forget(&mut self, file: JournalId) {
        self.version.0 += 1;
        for generation in [&mut self.young, &mut self.old] {
            generation.directories.remove(&file);
            generation.runs.retain(|&(it, _), _| it != file);
        }
    }

    /// Drops what has not been used since the last call.
    pub fn age(&mut self) {
        self.old = take(&mut self.young);
    }

    fn admits(&mut self, read_at: Version, bytes: usize) -> bool {
        if self.young.bytes >= GENERATION_BYTES {
            self.age();
        }
        self.young.bytes += ENTRY_BYTES + bytes;
        read_at == self.version
    }
}
