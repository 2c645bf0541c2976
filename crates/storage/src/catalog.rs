//! The catalog: which replicas a disk holds, and where their data is. It does no I/O.
//!
//! # Invariant
//!
//! The catalog is the result of applying every durable record of the journal, in order, up to
//! [`Catalog::journal`]. Apart from that only the location of data changes: it moves from memory
//! into files, is found corrupt, or is deleted. A checkpoint is the catalog and its [`Tails`],
//! serialized.

mod history;
mod log;
mod saved;
mod shelf;
mod tails;
mod uncommitted;

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::metadata::Witness;
use hawser_model::{BrokerEpoch, ReplicaId};
use serde::{Deserialize, Serialize};

pub use self::log::{Location, Log};
pub use self::saved::Saved;
pub use self::shelf::Shelf;
pub use self::tails::Tails;
pub use self::uncommitted::Body;
use crate::journal::{JournalLocation, Place, Pointer};
use crate::name::Name;
use crate::record::{Entry, LogEntry, Record, ReplicaInstance};

#[derive(Serialize, Deserialize)]
pub struct Catalog {
    journal: Place,
    pub shelf: Shelf,
    /// The disk's *position*: the number of broker writes that it has applied. It leaps ahead when
    /// writes are lost to corruption.
    pub position: u64,
    pub witness: Option<Witness>,
    pub closed_by: Option<BrokerEpoch>,
    pub lossy: bool,
    pub lost_tails: Vec<ReplicaId>,
    logs: BTreeMap<ReplicaId, Log>,
    /// The bytes in memory that are waiting to be flushed to files, over all replicas.
    #[serde(skip)]
    backlog_bytes: u64,
    /// The replicas that may have bytes waiting to be flushed.
    #[serde(skip)]
    pub unflushed: BTreeSet<ReplicaId>,
    /// The replicas that have changed since the last tick of maintenance.
    #[serde(skip)]
    pub changed: BTreeSet<ReplicaId>,
    /// Files that nothing refers to any more.
    #[serde(skip)]
    pub garbage: Vec<Name>,
}

/// A record that cannot follow those before it, which points to a bug in whoever sent the change.
#[derive(Debug, thiserror::Error)]
#[error("replica {replica_id} was given a change that {reason}")]
pub struct Illegal {
    replica_id: ReplicaId,
    reason: String,
}

impl Catalog {
    pub fn new(journal: Place) -> Self {
        Self {
            journal,
            shelf: Shelf::default(),
            position: 0,
            witness: None,
            closed_by: None,
            lossy: false,
            lost_tails: Vec::new(),
            logs: BTreeMap::new(),
            backlog_bytes: 0,
            unflushed: BTreeSet::new(),
            changed: BTreeSet::new(),
            garbage: Vec::new(),
        }
    }

    /// Recomputes the fields that a checkpoint does not store.
    pub fn restored(mut self) -> Self {
        self.logs.values_mut().for_each(|log| log.history.recheck_every_segment());
        self.backlog_bytes = self.logs.values().map(Log::backlog_bytes).sum();
        self.unflushed = self.logs.keys().copied().collect();
        self.changed = self.unflushed.clone();
        self
    }

    /// Where the next group commit goes.
    pub fn journal(&self) -> Place {
        self.journal
    }

    pub fn advance(&mut self, place: Place) {
        if place.file != self.journal.file {
            self.shelf.add(self.journal.file);
        }
        self.journal = place;
    }

    pub fn logs(&self) -> &BTreeMap<ReplicaId, Log> {
        &self.logs
    }

    pub fn backlog_bytes(&self) -> u64 {
        self.backlog_bytes
    }

    /// Changes a replica's log. Returns `None` if there is no such replica.
    pub fn update<T>(
        &mut self,
        replica_id: ReplicaId,
        change: impl FnOnce(&mut Log) -> T,
    ) -> Option<T> {
        let log = self.logs.get_mut(&replica_id)?;
        let before = log.backlog_bytes();
        let result = change(log);
        let after = log.backlog_bytes();
        self.backlog_bytes = self.backlog_bytes - before + after;
        if after > 0 {
            self.unflushed.insert(replica_id);
        }
        self.changed.insert(replica_id);
        Some(result)
    }

    /// Like [`Self::update`], but returns `None` if this instance of the replica has been deleted
    /// since.
    pub fn update_instance<T>(
        &mut self,
        instance: ReplicaInstance,
        change: impl FnOnce(&mut Log) -> T,
    ) -> Option<T> {
        self.update(instance.replica_id, |log| (log.instance == instance).then(|| change(log)))
            .flatten()
    }

    /// Marks the files that `prune` returns as garbage, without counting the replica as changed.
    pub fn prune(&mut self, replica_id: ReplicaId, prune: impl FnOnce(&mut Log) -> Vec<Name>) {
        let Some(log) = self.logs.get_mut(&replica_id) else { return };
        self.backlog_bytes -= log.backlog_bytes();
        self.garbage.extend(prune(log));
        self.backlog_bytes += log.backlog_bytes();
    }

    pub fn apply(&mut self, record: Record) -> Result<(), Illegal> {
        match record.entry {
            Entry::Write(witness) => {
                self.position += 1;
                self.witness = Some(witness);
                self.closed_by = None;
                self.lossy = false;
                self.lost_tails.clear();
            }
            Entry::Close(broker_epoch) => self.closed_by = Some(broker_epoch),
            Entry::Create(replica_id, partition) => {
                self.delete(replica_id);
                self.logs.insert(
                    replica_id,
                    Log::new(ReplicaInstance { replica_id, since: self.position }, partition),
                );
                self.changed.insert(replica_id);
            }
            Entry::Delete(replica_id) => self.delete(replica_id),
            Entry::Log(replica_id, entry) => {
                let location = record.journaled.map(|it| JournalLocation {
                    volume: self.shelf.current(),
                    pointer: Pointer { journal: self.journal.file.id, position: it.position },
                    checksum: it.checksum,
                });
                let position = self.position;
                let applied = self.update(replica_id, |log| {
                    if matches!(entry, LogEntry::Forget(_)) {
                        log.marked_at = position;
                    }
                    log.apply(entry, record.payload, location)
                });
                let applied = applied.unwrap_or_else(|| Err("precedes its creation".into()));
                applied.map_err(|reason| Illegal { replica_id, reason })?;
            }
            Entry::LostTail(replica_id, end) => {
                self.update(replica_id, |log| log.cut_tail(end));
                self.lost_tails.push(replica_id);
            }
            Entry::Stored(instance, segment, range) => {
                if self.update_instance(instance, |log| log.store(segment, range)).is_none() {
                    self.garbage.extend(segment.names(instance.replica_id));
                }
            }
            Entry::Rewritten(history_version, segment, range) => {
                let replica_id = history_version.instance.replica_id;
                let log = self.logs.get(&replica_id);
                if log.is_some_and(|log| log.history_version() == history_version) {
                    self.update(replica_id, |log| log.store(segment, range));
                } else if log.is_none_or(|log| !log.history.segments().contains_key(&segment.id)) {
                    self.garbage.extend(segment.names(replica_id));
                }
            }
            Entry::Mark(replica_id, marks) => {
                let position = self.position;
                self.update(replica_id, |log| (log.marks, log.marked_at) = (marks, position));
            }
            Entry::EndMarker | Entry::Continue(_) => {}
        }
        Ok(())
    }

    fn delete(&mut self, replica_id: ReplicaId) {
        if let Some(log) = self.logs.remove(&replica_id) {
            self.backlog_bytes -= log.backlog_bytes();
            self.garbage.extend(log.files());
            self.garbage
                .extend(log.saved.replaced.iter().map(|&file| Name::State(replica_id, file)));
        }
    }
}
