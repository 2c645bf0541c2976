//! Has the kernel read the journal ahead of the sweeps, for all who read the same stretch of it.
//!
//! The members of a consumer group each read some of a disk's replicas, in sweeps of their own.
//! Whichever comes to a *step* of the journal first asks for the runs of all, with few and large reads.
//! The others then find theirs in the page cache, and so catch up.
//!
//! # Invariant
//!
//! It gives only hints, and keeps no data. A step is asked for once for each replica, and again only
//! while sweeps wait for the device.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use hawser_model::{Map, ReplicaId};

use super::Pace;
use crate::files::Files;
use crate::fs::{Access, BLOCK, File};
use crate::name::{JournalId, JournalPosition, Name};
use crate::options::Options;
use crate::pacer::Cost;

/// Readers that are within this many journal files of each other are kept together: usually 1 GiB.
pub const NEAR_FILES: u64 = 16;
/// A replica that has not been read for this long is no longer read ahead for.
const LONGEST_PAUSE: Duration = Duration::from_secs(10);
/// After this long, nobody makes way for it.
const STRAGGLERS_PAUSE: Duration = Duration::from_secs(1);
/// Runs are read together with what lies between them if that is less. A rented volume takes as long
/// for one more operation as for about 40 KiB.
const LARGEST_GAP_BYTES: u64 = 32 << 10;
/// The same for a device that lacks operations, such as a hard disk.
const LARGEST_SLOW_GAP_BYTES: u64 = 320 << 10;
const MOST_STEPS_AHEAD: usize = 4;
/// No further step is asked for once this many reads are ahead, since writes may queue behind them.
const ENOUGH_READS_AHEAD: usize = 64;

/// A read that takes this long did not come from the page cache.
const SLOW_READ: Duration = Duration::from_millis(2);
const DOUBT_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct ReadAhead {
    doubted_at: Option<Duration>,
    trails: Map<ReplicaId, Trail>,
    /// How many reads the last step took that was asked for.
    reads_per_step: usize,
    /// How many reads it has asked for in this job.
    hints: u64,
    pace: Pace,
    /// How long the last read of a sweep took.
    pub last_read: Duration,
}

struct Trail {
    /// The step that the replica was last read in.
    at: Step,
    seen_at: Duration,
    /// The steps from there on that have been asked for.
    asked: BTreeSet<Step>,
}

/// A stretch of a journal file: usually 4 MiB.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Step {
    pub file: JournalId,
    start: u64,
    end: u64,
}

/// Replicas that are about to be read in a step.
#[derive(Clone, Copy)]
pub struct Visit<'a> {
    pub step: Step,
    pub file: &'a Arc<dyn File>,
    pub replicas: &'a [ReplicaId],
    /// The last file in which they may be read. `None` if they stop in this step.
    pub last: Option<JournalId>,
}

impl Step {
    pub fn around(position: JournalPosition, options: &Options) -> Self {
        let bytes = (4 * options.piece_bytes()).max(4 * LARGEST_GAP_BYTES);
        let start = position.byte / bytes * bytes;
        Self { file: position.file, start, end: start + bytes }
    }

    /// How far this step is beyond an earlier one, as if all files were of the largest size.
    pub fn steps_beyond(self, earlier: Self, options: &Options) -> u64 {
        let bytes = self.end - self.start;
        let files_bytes = (self.file.0 - earlier.file.0) * options.journal_file_bytes.max(bytes);
        (files_bytes + self.start).saturating_sub(earlier.start) / bytes
    }

    pub fn end(self) -> JournalPosition {
        self.file.at(self.end)
    }
}

impl Trail {
    fn is_coming_to(&self, step: Step) -> bool {
        self.at <= step && step.file.0 - self.at.file.0 <= NEAR_FILES
    }
}

impl ReadAhead {
    pub fn begin_job(&mut self, pace: Pace) {
        (self.hints, self.pace) = (0, pace);
    }

    /// What this job has asked of the device, which has given it `read_bytes`.
    pub fn cost(&self, read_bytes: u64) -> Cost {
        Cost { operations: self.hints.min(read_bytes / BLOCK), ..Cost::of_read(read_bytes) }
    }

    /// A quiet replica's reader finds little, however much the device reads for it.
    pub fn has_had_its_piece(&self, read_bytes: u64) -> bool {
        self.pace.is_limited && self.cost(read_bytes).bytes() >= self.pace.piece_bytes
    }

    /// Sees to it that the step has been asked for, and the next ones if the replicas may be read further.
    pub fn come_to(&mut self, files: &Files, visit: Visit) -> io::Result<()> {
        let (Visit { mut step, replicas, last, .. }, mut file) = (visit, Arc::clone(visit.file));
        let (now, mut is_news) = (files.folder.fs.stopwatch(), false);
        for &replica_id in replicas {
            let new = || Trail { at: step, seen_at: now, asked: BTreeSet::new() };
            let trail = self.trails.entry(replica_id).or_insert_with(new);
            while trail.asked.first().is_some_and(|&it| it < step) {
                trail.asked.pop_first();
            }
            is_news |= trail.at != step || trail.asked.len() <= usize::from(last.is_some());
            (trail.at, trail.seen_at) = (step, now);
        }
        if !is_news {
            return Ok(());
        }
        let mut size = file.size()?;
        for ahead in 0..=MOST_STEPS_AHEAD {
            if replicas.iter().any(|it| !self.trails[it].asked.contains(&step)) {
                self.trails.retain(|_, trail| now.saturating_sub(trail.seen_at) < LONGEST_PAUSE);
                let extents = self.extents(files, step)?;
                self.reads_per_step = extents.len();
                self.hints += extents.len() as u64;
                extents.into_iter().for_each(|extent| file.prefetch(extent));
                if step.start == 0 && last > Some(step.file) {
                    files.indexes.prefetch(&files.folder, step.file.next())?;
                }
            }
            if last.is_none() || ahead * self.reads_per_step >= ENOUGH_READS_AHEAD {
                break;
            } else if step.end < size {
                step = Step::around(step.end(), &files.options);
            } else if last > Some(step.file)
                && let Some(next) =
                    files.folder.open(Name::Journal(step.file.next()), Access::Buffered)?
            {
                step = Step::around(step.file.next().at(0), &files.options);
                (size, file) = (next.size()?, next);
            } else {
                break;
            }
        }
        Ok(())
    }

    pub fn knows(&self, replica_id: ReplicaId) -> bool {
        self.trails.contains_key(&replica_id)
    }

    /// Whether a replica is being read well behind this step, but not too far to catch up.
    pub fn has_straggler(&self, files: &Files, step: Step) -> bool {
        let now = files.folder.fs.stopwatch();
        self.trails.values().any(|trail| {
            trail.is_coming_to(step)
                && step.steps_beyond(trail.at, &files.options) > 2 * MOST_STEPS_AHEAD as u64
                && now < trail.seen_at + STRAGGLERS_PAUSE
        })
    }

    /// Notes when a sweep's read began and ended. If it was slow, the kernel may have dropped what was
    /// asked for, and each run would then be read by itself. Returns true if all is to be asked for again.
    pub fn doubts_after(&mut self, read: Range<Duration>) -> bool {
        self.last_read = read.end - read.start;
        let is_due = self.doubted_at.is_none_or(|it| read.end >= it + DOUBT_INTERVAL);
        let doubts = is_due && read.end >= read.start + SLOW_READ;
        if doubts {
            self.doubted_at = Some(read.end);
            self.trails.values_mut().for_each(|trail| trail.asked.clear());
        }
        doubts
    }

    /// What to read of a step, for all the replicas that are on their way to it.
    fn extents(&mut self, files: &Files, step: Step) -> io::Result<Vec<Range<u64>>> {
        let mut wanted = Vec::new();
        for (&replica_id, trail) in &mut self.trails {
            if !trail.is_coming_to(step) || !trail.asked.insert(step) {
                continue;
            }
            let Some(runs) = files.indexes.runs(&files.folder, step.file, replica_id)? else {
                break;
            };
            let runs =
                runs[runs.partition_point(|it| it.stretch.bytes.start < step.start)..].iter();
            let runs = runs.map(|it| it.stretch.bytes.clone());
            wanted.extend(runs.take_while(|it| it.start < step.end));
        }
        wanted.sort_unstable_by_key(|it| it.start);
        let gap_bytes =
            if self.pace.lacks_operations { LARGEST_SLOW_GAP_BYTES } else { LARGEST_GAP_BYTES };
        wanted.dedup_by(|next, extent| {
            let is_near = next.start <= extent.end + gap_bytes;
            extent.end = if is_near { next.end } else { extent.end };
            is_near
        });
        Ok(wanted)
    }
}
