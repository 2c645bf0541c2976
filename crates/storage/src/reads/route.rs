//! The runs that a walk is going to ask for, in the order in which they lie in the journal.
//!
//! # Invariant
//!
//! A route only says what is worth reading ahead. The walk finds its runs again, so it is right
//! whatever its route has listed.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use hawser_model::{Offset, ReplicaId};

use crate::files::Files;
use crate::frame::Stretch;
use crate::journal::Run;
use crate::name::{JournalId, JournalPosition};
use crate::segment::Unsorted;
use crate::walk::Walk;

/// How many runs are looked at to tell whether they are large.
const SAMPLED_RUNS: usize = 8;

pub struct Route {
    pub replica_id: ReplicaId,
    /// What is left of [`Walk::unsorted_parts`]. Empty once the route has ended.
    parts: VecDeque<(Unsorted, Offset)>,
    next: Offset,
    file: JournalId,
    /// The replica's runs in that file, once they have been looked up, and which of them are ahead.
    runs: Option<(Arc<[Run]>, Range<usize>)>,
    bytes_left: u64,
    /// Whether it has ended because the walk can take no more.
    pub is_full: bool,
}

impl Route {
    /// `file` is the first that may have the walk's next batch.
    pub fn new(walk: &Walk, file: JournalId) -> Self {
        Self {
            replica_id: walk.replica_id,
            parts: walk.unsorted_parts().collect(),
            next: walk.range.start,
            file,
            runs: None,
            bytes_left: walk.bytes_left(),
            is_full: false,
        }
    }

    /// Where its next run begins, at the earliest. `None` once it has ended.
    pub fn position(&self) -> Option<JournalPosition> {
        let byte = self.ahead().first().map_or(0, |run| run.stretch.bytes.start);
        self.parts.front().map(|_| self.file.at(byte))
    }

    /// No index beyond this file may be asked for, since its file may not be complete.
    pub fn last_file(&self) -> Option<JournalId> {
        self.parts.back().map(|(part, _)| part.last.file)
    }

    /// The average size of its next few runs, if they have been looked up.
    pub fn usual_run_bytes(&self) -> Option<u64> {
        let sample = self.ahead().iter().take(SAMPLED_RUNS);
        sample.clone().map(Run::bytes).sum::<u64>().checked_div(sample.len() as u64)
    }

    /// Finds its next run in the current file, or else moves on to the next file.
    pub fn look_up(&mut self, files: &Files) -> io::Result<()> {
        while self.ahead().is_empty()
            && let Some(&(part, _)) = self.parts.front()
        {
            let known = self.runs.take().map(|(runs, _)| runs);
            let is_lost = !(part.first.file..=part.last.file).contains(&self.file);
            let runs = match known {
                None if !is_lost => {
                    files.indexes.runs(&files.folder, self.file, self.replica_id)?
                }
                known => known,
            };
            let Some(runs) = runs else {
                self.parts.clear();
                break;
            };
            let own = Run::within(&runs, self.file, part);
            let ahead = &own[own.partition_point(|it| it.stretch.offsets.end <= self.next)..];
            let Some(first) = ahead.first() else {
                self.file = self.file.next();
                break;
            };
            let from =
                runs.partition_point(|it| it.stretch.bytes.start < first.stretch.bytes.start);
            let ahead = from..from + ahead.len();
            self.runs = Some((runs, ahead));
        }
        Ok(())
    }

    /// Takes the next run, if it begins before `end`, which must be in the current file or an earlier one.
    pub fn take(&mut self, files: &Files, end: JournalPosition) -> io::Result<Option<Stretch>> {
        if self.file == end.file {
            self.look_up(files)?;
        }
        let is_near = |run: &&Run| self.file.at(run.stretch.bytes.start) < end;
        let Some(run) = self.ahead().first().filter(is_near).cloned() else { return Ok(None) };
        // A large batch is not worth reading before it is known to be wanted.
        if run.bytes() > files.options.piece_bytes().max(self.bytes_left) {
            self.end_full();
            return Ok(None);
        }
        // The walk skips the front of a run that it begins in.
        if run.stretch.offsets.start >= self.next {
            self.bytes_left = self.bytes_left.saturating_sub(run.bytes());
        }
        self.next = run.stretch.offsets.end;
        self.runs.iter_mut().for_each(|(_, ahead)| ahead.start += 1);
        while self.parts.pop_front_if(|&mut (_, end)| end <= self.next).is_some() {
            self.file = self.parts.front().map_or(self.file, |it| it.0.first.file.max(self.file));
            self.runs = None;
        }
        if self.bytes_left == 0 {
            self.end_full();
        }
        Ok(Some(run.stretch))
    }

    fn end_full(&mut self) {
        (self.is_full, self.runs) = (true, None);
        self.parts.clear();
    }

    fn ahead(&self) -> &[Run] {
        self.runs.as_ref().map_or(&[], |(runs, ahead)| &runs[ahead.clone()])
    }
}
