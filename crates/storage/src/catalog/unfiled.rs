//! The batches that are durable, and that their logs have yet to be given.
//!
//! A group commit has a batch or two for each of its replicas, and each replica's log is far from the
//! processor's cache. So the batches wait in one list, and a log then takes all of its own in one visit
//! (`journal/blocks.md`).
//!
//! # Invariant
//!
//! No log is looked at or changed while a batch waits, which [`Catalog::logs`] and [`Catalog::update`]
//! assert. So only the journal's own thread can tell that any ever does.

use hawser_model::ReplicaId;
use hawser_model::prefetch::prefetch;

use super::{Catalog, Illegal, Uncommitted};

/// The batches are filed once their frames are this large, since they keep their bodies in memory.
const MOST_BYTES: u64 = 512 << 10;
/// Or once there are this many, so that the disk's lock is held only briefly.
const MOST_BATCHES: usize = 512;
const PREFETCHED_LOGS: usize = 16;

#[derive(Default)]
pub struct Unfiled {
    /// Each with how far the high watermark was behind its end.
    batches: Vec<Option<(Uncommitted, u64)>>,
    /// Each batch's replica, and its place in `batches`.
    keys: Vec<(ReplicaId, usize)>,
    bytes: u64,
}

impl Unfiled {
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    pub fn is_due(&self) -> bool {
        self.bytes >= MOST_BYTES || self.keys.len() >= MOST_BATCHES
    }

    pub fn add(&mut self, replica_id: ReplicaId, batch: Uncommitted, uncommitted: u64) {
        self.bytes += batch.frame_bytes;
        self.keys.push((replica_id, self.batches.len()));
        self.batches.push(Some((batch, uncommitted)));
    }
}

impl Catalog {
    /// The catalog of a running disk, for whoever looks at its logs.
    pub fn filed(&mut self) -> &mut Self {
        self.file().unwrap_or_else(|illegal| panic!("{illegal}"));
        self
    }

    /// Gives the logs the batches that wait for them.
    pub(super) fn file(&mut self) -> Result<(), Illegal> {
        if self.unfiled.is_empty() {
            return Ok(());
        }
        let Unfiled { mut batches, mut keys, .. } = std::mem::take(&mut self.unfiled);
        let was_busy = keys.len() > keys.capacity() / 4 && keys.capacity() <= 2 * MOST_BATCHES;
        keys.sort_unstable();
        let mut replicas = keys.chunk_by(|a, b| a.0 == b.0).peekable();
        while replicas.peek().is_some() {
            self.prefetch(replicas.clone().map(|own| own[0].0));
            for own in replicas.by_ref().take(PREFETCHED_LOGS) {
                let (replica_id, first) = own[0];
                let file = batches[first].as_ref().expect("it is filed once").0.position.file;
                self.unsaved.entry(replica_id).or_insert(file);
                let own = own.iter().filter_map(|&(_, place)| batches[place].take());
                self.change_log(replica_id, |log, new| log.append_all(own, new))?;
            }
        }
        if was_busy {
            batches.clear();
            keys.clear();
            self.unfiled = Unfiled { batches, keys, bytes: 0 };
        }
        Ok(())
    }

    /// Asks for the memory of the first few logs together, so that the waits overlap.
    fn prefetch(&self, replicas: impl Iterator<Item = ReplicaId>) {
        let mut logs = [None; PREFETCHED_LOGS];
        for (log, replica_id) in logs.iter_mut().zip(replicas) {
            *log = self.logs().get(&replica_id).inspect(|it| prefetch(*it));
        }
        let logs = || logs.iter().flatten();
        logs().filter_map(|it| it.uncommitted.front()).for_each(prefetch);
        logs()
            .filter_map(|it| it.history.segments().values().next_back())
            .for_each(|it| prefetch(&**it));
        logs().for_each(|it| it.history.prefetch_last_extent());
    }
}
