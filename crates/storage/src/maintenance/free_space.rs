//! Frees a read-only disk, and reports a disk's usage.
//!
//! # Invariant
//!
//! Removing a file takes no space, so trims and deletes free a disk even if it can journal nothing.
//! It then stays full until it has journaled them.

use hawser_model::{Offset, ReplicaId};

use super::context::Context;
use crate::catalog::Catalog;
use crate::command::Completion;
use crate::commits::Serial;
use crate::fs::Space;
use crate::record::{Entry, LogEntry};

#[derive(Default)]
pub struct FreeSpace {
    /// Segments have been released for trims or deletes among the requests up to this one.
    released_for: Serial,
    /// The space, and the size of the journal, that were last reported.
    reported: Option<(Space, u64)>,
}

impl FreeSpace {
    pub fn review(&mut self, cx: &mut Context) {
        if cx.commits.is_read_only(cx.catalog, cx.allocator) {
            self.release_early(cx);
        }
        // Until a trim is journaled, a crash leaves its replica with a gap, so it should not become
        // leader.
        let is_recovering = !cx.commits.has_applied(self.released_for);
        if !is_recovering {
            cx.catalog.early_starts.clear();
        }
        cx.allocator.tick(!is_recovering);
    }

    /// If writes wait for space, the trims and deletes that wait behind
    /// them release their segments at once. After a crash those show as a gap, which is safe.
    fn release_early(&mut self, cx: &mut Context) {
        let releases =
            Vec::from_iter(cx.commits.waiting().filter_map(|record| match record.entry {
                Entry::Replica(replica_id, LogEntry::Trim(start)) => {
                    Some((replica_id, Some(start)))
                }
                Entry::Replica(replica_id, LogEntry::Delete) => Some((replica_id, None)),
                _ => None,
            }));
        for (replica_id, start) in releases {
            self.released_for = cx.commits.submitted();
            cx.catalog.early_starts.extend(start.map(|start| (replica_id, start)));
            cx.catalog.update(replica_id, |log| match start {
                Some(start) => log.release_before(start),
                None => {
                    log.history.drop_before(Offset::MAX);
                    log.narrow_lost(|_, _| Vec::new());
                }
            });
        }
    }

    /// The new sizes of the replicas whose compaction is among these answers, ahead of the next tick.
    pub fn usage_after(&self, answers: &[Completion], catalog: &Catalog) -> Option<Completion> {
        let replicas = Vec::from_iter(answers.iter().filter_map(|answer| {
            let Completion::Compacted { replica_id, .. } = answer else { return None };
            Some((*replica_id, catalog.logs().get(replica_id)?.history.bytes()))
        }));
        let (Space { total_bytes, free_bytes }, journal_bytes) =
            self.reported.filter(|_| !replicas.is_empty())?;
        Some(Completion::Usage { replicas, total_bytes, free_bytes, journal_bytes })
    }

    pub fn report_usage(
        &mut self,
        replicas: Vec<(ReplicaId, u64)>,
        space: Space,
        journal_bytes: u64,
        out: &mut Vec<Completion>,
    ) {
        const NOTABLE_SHARE: u64 = 1000;
        let Space { total_bytes, free_bytes } = space;
        let is_notable = self.reported.is_none_or(|(last, last_journal_bytes)| {
            last.free_bytes.abs_diff(free_bytes) > total_bytes / NOTABLE_SHARE
                || last_journal_bytes != journal_bytes
        });
        if !replicas.is_empty() || is_notable {
            self.reported = Some((space, journal_bytes));
            out.push(Completion::Usage { replicas, total_bytes, free_bytes, journal_bytes });
        }
    }
}
