//! Punches holes in a journal file that is kept only for its corrupt batches, so that sorting it
//! frees space as sorting any other does.
//!
//! # Invariant
//!
//! A hole covers only what the file's index shows to be no corrupt batch, and only once a checkpoint
//! has nothing else in the file.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use hawser_model::{Offset, ReplicaId};

use crate::catalog::Catalog;
use crate::files::Files;
use crate::fs::{Access, BLOCK, unless_full};
use crate::name::{JournalId, Name};
use crate::pacer::Cost;

pub struct Job {
    pub file: JournalId,
    corrupt: BTreeMap<ReplicaId, Vec<Range<Offset>>>,
    /// False while the file's index is being rebuilt, which takes several turns.
    pub is_done: bool,
}

impl Job {
    pub fn new(file: JournalId, catalog: &Catalog) -> Self {
        let mut corrupt = BTreeMap::<_, Vec<_>>::new();
        for (&replica_id, log) in catalog.logs() {
            for lost in log.lost.iter().filter(|it| it.journal_file() == Some(file)) {
                corrupt.entry(replica_id).or_default().push(lost.start..lost.end);
            }
        }
        Self { file, corrupt, is_done: false }
    }

    pub fn run(&mut self, Files { folder, indexes, .. }: &Files) -> io::Result<Cost> {
        let Some(index) = indexes.whole(folder, self.file)? else { return Ok(Cost::default()) };
        let (mut runs, mut are_all_listed) = (Vec::new(), true);
        for (replica_id, own) in &index.runs {
            let corrupt = self.corrupt.get(replica_id).map_or(&[][..], |it| it);
            for run in own.iter().map(|it| &it.stretch) {
                let is_hit =
                    |it: &Range<_>| it.start < run.offsets.end && run.offsets.start < it.end;
                runs.push((run.bytes.clone(), corrupt.iter().any(is_hit)));
            }
        }
        for (replica_id, corrupt) in &self.corrupt {
            let own =
                index.runs.get(replica_id).into_iter().flatten().map(|it| &it.stretch.offsets);
            let reach =
                |from| own.clone().fold(from, |at, it| if it.contains(&at) { it.end } else { at });
            are_all_listed &= corrupt.iter().all(|it| reach(it.start) >= it.end);
        }
        runs.sort_unstable_by_key(|(bytes, _)| bytes.start);

        // Recovery would mend the holes from it.
        folder.remove(Name::Outline(self.file)).and_then(|()| folder.fs.sync_folder())?;
        let (file, mut operations) = (folder.open(Name::Journal(self.file), Access::Buffered)?, 0);
        // A batch that the index does not list may lie between any two runs.
        for group in runs.chunk_by(|a, b| a.1 == b.1 && (are_all_listed || a.0.end == b.0.start)) {
            let ((first, is_hit), (last, _)) = (&group[0], &group[group.len() - 1]);
            let hole = first.start.next_multiple_of(BLOCK)..last.end / BLOCK * BLOCK;
            if let Some(file) = file.as_ref().filter(|_| !is_hit && !hole.is_empty()) {
                unless_full(file.punch_hole(hole))?;
                operations += 1;
            }
        }
        self.is_done = true;
        Ok(Cost { operations, ..Cost::default() })
    }
}
