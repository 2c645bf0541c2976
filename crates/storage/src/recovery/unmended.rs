//! The part of the journal that recovery has replayed although it is damaged up to its end.

use std::collections::BTreeSet;

use hawser_model::ReplicaId;

use crate::catalog::Catalog;
use crate::name::JournalPosition;
use crate::record::{Entry, LogEntry, Record};
use crate::recovered::Cut;

pub struct Unmended {
    pub from: JournalPosition,
    /// The disk's count of writes before it.
    position: u64,
    /// The replicas that may be worse off than before it. An epoch that they adopted in it may vouch
    /// for a batch which is lost. A truncation in it may be that of a [rewrite](crate::commits::rewrite),
    /// whose batches were reported durable long before.
    impaired: BTreeSet<ReplicaId>,
}

impl Unmended {
    pub fn at_head(catalog: &Catalog) -> Self {
        Self {
            from: catalog.head(),
            position: catalog.contents.position,
            impaired: BTreeSet::new(),
        }
    }

    pub fn note(&mut self, records: &[Record]) {
        self.impaired.extend(records.iter().filter_map(|record| match record.entry {
            Entry::Replica(replica_id, LogEntry::Adopt(_) | LogEntry::Truncate(_)) => {
                Some(replica_id)
            }
            _ => None,
        }));
    }

    /// `tails` has each replica whose tail recovery has cut, with the place of its corrupt batch.
    pub fn cut(&self, tails: &[(ReplicaId, JournalPosition)], catalog: &Catalog) -> Option<Cut> {
        let within = tails.iter().filter(|(_, at)| *at >= self.from);
        let is_prefix = |replica_id: &ReplicaId| {
            let losses = catalog.contents.lost_tails.iter().filter(|it| *it == replica_id);
            let is_severed = catalog.severed.contains_key(replica_id);
            losses.count() + usize::from(is_severed) == 1 && !self.impaired.contains(replica_id)
        };
        let replicas = within.map(|&(replica_id, _)| replica_id);
        let replicas = Vec::from_iter(replicas.filter(is_prefix));
        (!replicas.is_empty()).then_some(Cut { position: self.position, replicas })
    }
}
