//! All that a disk holds, and where. Decides, and does no I/O.
//!
//! # Invariant
//!
//! The catalog is the result of applying every durable record of the journal, in order, up to
//! [`Catalog::journal`]. Besides that only data's whereabouts change: it moves from memory into
//! files, is found damaged, or is let go. A checkpoint is the catalog and its [`Tails`], written out.

mod census;
mod history;
mod log;
mod saved;
mod shelf;
mod tails;
mod uncommitted;

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::metadata::Witness;
use hawser_model::{CopyId, Incarnation};
use serde::{Deserialize, Serialize};

pub use self::census::{Census, Tenancy};
pub use self::log::{Location, Log, Unwritten};
pub use self::saved::Saved;
pub use self::shelf::Shelf;
pub use self::tails::Tails;
pub use self::uncommitted::Body;
use crate::journal::Place;
use crate::name::Name;
use crate::record::{Entry, Life, LogEntry, Record};
use crate::segment::{Pointer, Spot};

#[derive(Serialize, Deserialize)]
pub struct Catalog {
    journal: Place,
    pub shelf: Shelf,
    /// Counts the broker's writes.
    pub position: u64,
    pub witness: Option<Witness>,
    pub closed_by: Option<Incarnation>,
    pub lossy: bool,
    pub lost_tails: Vec<CopyId>,
    logs: BTreeMap<CopyId, Log>,
    /// What is in memory and belongs in files, over all copies.
    #[serde(skip)]
    backlog_bytes: u64,
    /// The copies that may have some of that.
    #[serde(skip)]
    pub unflushed: BTreeSet<CopyId>,
    /// The copies that have changed since upkeep last looked.
    #[serde(skip)]
    pub changed: BTreeSet<CopyId>,
    /// Files that nothing refers to any more.
    #[serde(skip)]
    pub garbage: Vec<Name>,
}

/// A record that cannot follow those before it: the bug of whoever asked for it.
#[derive(Debug, thiserror::Error)]
#[error("copy {copy} was given a change that {reason}")]
pub struct Illegal {
    copy: CopyId,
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

    /// Works out again what a checkpoint leaves out.
    pub fn restored(mut self) -> Self {
        self.logs.values_mut().for_each(|log| log.history.doubt_every_segment());
        self.backlog_bytes = self.logs.values().map(Log::backlog_bytes).sum();
        self.unflushed = self.logs.keys().copied().collect();
        self.changed = self.unflushed.clone();
        self
    }

    /// Where the next round goes.
    pub fn journal(&self) -> Place {
        self.journal
    }

    pub fn advance(&mut self, place: Place) {
        if place.file != self.journal.file {
            self.shelf.add(self.journal.file);
        }
        self.journal = place;
    }

    pub fn logs(&self) -> &BTreeMap<CopyId, Log> {
        &self.logs
    }

    pub fn backlog_bytes(&self) -> u64 {
        self.backlog_bytes
    }

    /// `None` if there is no such copy.
    pub fn update<T>(&mut self, copy: CopyId, change: impl FnOnce(&mut Log) -> T) -> Option<T> {
        let log = self.logs.get_mut(&copy)?;
        let before = log.backlog_bytes();
        let result = change(log);
        let after = log.backlog_bytes();
        self.backlog_bytes = self.backlog_bytes - before + after;
        if after > 0 {
            self.unflushed.insert(copy);
        }
        self.changed.insert(copy);
        Some(result)
    }

    /// `None` if that life is over.
    pub fn update_life<T>(&mut self, life: Life, change: impl FnOnce(&mut Log) -> T) -> Option<T> {
        self.update(life.copy, |log| (log.life == life).then(|| change(log))).flatten()
    }

    /// Turns to garbage what the copy no longer needs.
    pub fn prune(&mut self, copy: CopyId, prune: impl FnOnce(&mut Log) -> Vec<Name>) {
        let Some(log) = self.logs.get_mut(&copy) else { return };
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
            Entry::Close(incarnation) => self.closed_by = Some(incarnation),
            Entry::Create(copy, partition) => {
                self.delete(copy);
                self.logs.insert(copy, Log::new(Life { copy, since: self.position }, partition));
                self.changed.insert(copy);
            }
            Entry::Delete(copy) => self.delete(copy),
            Entry::Log(copy, entry) => {
                let spot = record.journaled.map(|it| Spot {
                    volume: self.shelf.current(),
                    pointer: Pointer { journal: self.journal.file.id, position: it.position },
                    checksum: it.checksum,
                });
                let position = self.position;
                let applied = self.update(copy, |log| {
                    if matches!(entry, LogEntry::Forget(_)) {
                        log.marked_at = position;
                    }
                    log.apply(entry, record.payload, spot)
                });
                let applied = applied.unwrap_or_else(|| Err("precedes its creation".into()));
                applied.map_err(|reason| Illegal { copy, reason })?;
            }
            Entry::LostTail(copy, end) => {
                self.update(copy, |log| log.cut_tail(end));
                self.lost_tails.push(copy);
            }
            Entry::Stored(life, segment, range) => {
                if self.update_life(life, |log| log.store(segment, range)).is_none() {
                    self.garbage.extend(segment.names(life.copy));
                }
            }
            Entry::Rewritten(edition, segment, range) => {
                let copy = edition.life.copy;
                let log = self.logs.get(&copy);
                if log.is_some_and(|log| log.edition() == edition) {
                    self.update(copy, |log| log.store(segment, range));
                } else if log.is_none_or(|log| !log.history.segments().contains_key(&segment.id)) {
                    self.garbage.extend(segment.names(copy));
                }
            }
            Entry::Mark(copy, marks) => {
                let position = self.position;
                self.update(copy, |log| (log.marks, log.marked_at) = (marks, position));
            }
            Entry::Seal | Entry::Continue(_) => {}
        }
        Ok(())
    }

    fn delete(&mut self, copy: CopyId) {
        if let Some(log) = self.logs.remove(&copy) {
            self.backlog_bytes -= log.backlog_bytes();
            self.garbage.extend(log.files());
            self.garbage.extend(log.saved.replaced.iter().map(|&file| Name::State(copy, file)));
        }
    }
}
