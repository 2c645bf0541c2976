//! Punches holes in the journal files that are kept only for settled or corrupt batches. That erases
//! the batches around those once they have been sorted or deleted, and frees their space without a copy.
//! While a checkpoint does not fit, any file gets holes for what has been deleted, which takes no space.
//!
//! # Invariant
//!
//! A hole covers only what the file's index shows to be no batch that is needed, and only once a
//! recovery would not need it either. What a sealed file is needed for never grows.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;

use hawser_model::{Instant, Offset, ReplicaId};

use super::context::Context;
use crate::catalog::{Punched, Survey};
use crate::files::Files;
use crate::frame::Stretch;
use crate::fs::{Access, BLOCK, BLOCK_BYTES, File, is_full};
use crate::journal::Index;
use crate::name::{JournalId, Name};
use crate::pacer::Cost;
use crate::segment::Unsorted;

/// No survey finds so many, so the file is still due for an ordinary round.
const UNCOUNTED_SPANS: u64 = u64::MAX;

#[derive(Default)]
pub struct Holes {
    /// Whether the last survey found files to punch, and whether that is urgent.
    has_files: bool,
    is_urgent: bool,
    /// Segments expire one after another, and a file may soon be free as a whole. So rounds are spaced.
    next_round_at: Instant,
    round: Option<Plan>,
    /// The first offset that each log still needed, when a round last began without a checkpoint.
    released_before: Option<Vec<(ReplicaId, Offset)>>,
}

/// One round.
pub struct Plan {
    /// Each with the number of spans that it lies in.
    files: VecDeque<(JournalId, u64)>,
    needs: Vec<Need>,
}

/// A replica's batches that must stay where they are.
#[derive(Clone)]
struct Need {
    replica_id: ReplicaId,
    place: Unsorted,
    offsets: Range<Offset>,
    is_corrupt: bool,
}

pub struct Job {
    file: JournalId,
    end: u64,
    spans: u64,
    needs: BTreeMap<ReplicaId, Vec<Need>>,
    /// `None` while the file's index is being rebuilt, which takes several turns.
    outcome: Option<Punched>,
}

impl Holes {
    pub fn review(&mut self, survey: &Survey, is_wasteful: bool) {
        self.has_files = !survey.to_punch.is_empty();
        // A file that only corrupt batches keep has just been sorted, in order to free it.
        self.is_urgent = is_wasteful || survey.to_punch.iter().any(|&(_, spans)| spans == 0);
    }

    /// Whether a checkpoint should be taken, to begin a round.
    pub fn is_due(&self, cx: &Context) -> bool {
        let is_time = self.is_urgent || cx.now.instant >= self.next_round_at;
        self.has_files && is_time && self.round.is_none()
    }

    /// The round that a checkpoint of the catalog allows, if one is due.
    pub fn plan(&mut self, survey: &Survey, cx: &Context) -> Option<Plan> {
        if !self.is_due(cx) {
            return None;
        }
        self.has_files = false;
        self.next_round_at = cx.now.instant + cx.catalog.options.journal_file_age;
        let mut needs = Vec::new();
        for (&replica_id, log) in cx.catalog.logs() {
            let held = log
                .history
                .segments()
                .values()
                .map(Box::as_ref)
                .map(|it| (it, it.sorted.end..it.end, false));
            let lost = log.lost.iter().map(|it| (&it.segment, it.start..it.end, true));
            needs.extend(held.chain(lost).filter_map(|(segment, offsets, is_corrupt)| {
                Some(Need { replica_id, place: segment.unsorted?, offsets, is_corrupt })
            }));
        }
        Some(Plan { files: survey.to_punch.iter().copied().collect(), needs })
    }

    /// The plan's checkpoint has been written.
    pub fn begin(&mut self, plan: Option<Plan>) {
        self.round = self.round.take().or(plan);
    }

    /// A checkpoint did not fit. What has been sorted since the last one must stay, but no recovery
    /// needs what has been trimmed or deleted, unless it replays or mends that file.
    pub fn begin_without_checkpoint(&mut self, cx: &Context) {
        let starts = cx.catalog.logs().iter().map(|(&id, log)| (id, log.first_needed()));
        let starts = Vec::from_iter(starts);
        if self.round.is_some() || self.released_before.as_ref() == Some(&starts) {
            return;
        }
        let place = Unsorted::between(JournalId(0).at(0), cx.catalog.head());
        let needs = starts.iter().map(|&(replica_id, start)| Need {
            replica_id,
            place,
            offsets: start..Offset::MAX,
            is_corrupt: false,
        });
        let files = cx.catalog.contents.sealed.range(..cx.commits.checkpointed).map(|it| *it.0);
        let files = files.filter(|it| !cx.catalog.outlined.contains(it));
        let files = files.map(|it| (it, UNCOUNTED_SPANS)).collect();
        self.round = Some(Plan { files, needs: needs.collect() });
        self.released_before = Some(starts);
    }

    pub fn has_work(&self) -> bool {
        self.round.is_some()
    }

    /// `None` when the round has ended.
    pub fn next_job(&mut self, cx: &Context) -> Option<Job> {
        let (mut round, sealed) = (self.round.take()?, &cx.catalog.contents.sealed);
        let (file, spans, end) = std::iter::from_fn(|| round.files.pop_front())
            .find_map(|(file, spans)| Some((file, spans, *sealed.get(&file)?)))?;
        let mut needs = BTreeMap::<_, Vec<_>>::new();
        for need in round.needs.iter().filter(|it| it.place.overlaps(file.at(0), file.at(end))) {
            needs.entry(need.replica_id).or_default().push(need.clone());
        }
        self.round = Some(round);
        Some(Job { file, end, spans, needs, outcome: None })
    }

    pub fn finish(&mut self, job: Job, cx: &mut Context) {
        match (job.outcome, &mut self.round) {
            (Some(punched), _) => _ = cx.catalog.contents.punched.insert(job.file, punched),
            (None, round) => {
                round.iter_mut().for_each(|it| it.files.push_front((job.file, job.spans)))
            }
        }
    }
}

impl Job {
    pub fn run(&mut self, Files { folder, indexes, .. }: &Files) -> io::Result<Cost> {
        let Some(mut index) = indexes.whole(folder, self.file)? else { return Ok(Cost::default()) };
        // Otherwise a needed batch that the index does not list may lie between any two runs.
        let are_all_listed =
            indexes.is_complete(self.file) || self.spans == 0 && self.lists_all_corrupt(&index);
        let mut runs = Vec::new();
        index.runs.retain(|&replica_id, own| {
            own.retain(|run| {
                let is_needed = self.needs(replica_id, &run.stretch);
                runs.push((run.stretch.bytes.clone(), is_needed));
                is_needed
            });
            !own.is_empty()
        });
        runs.sort_unstable_by_key(|(bytes, _)| bytes.start);
        let needed_bytes = runs.iter().filter(|it| it.1).map(|(it, _)| it.end - it.start).sum();
        let groups = runs.chunk_by(|a, b| a.1 == b.1 && (are_all_listed || a.0.end == b.0.start));
        let holes = groups.filter(|it| !it[0].1).map(|it| it[0].0.start..it[it.len() - 1].0.end);
        let holes = Vec::from_iter(holes);

        let (mut bytes, mut operations) = (self.end, 0);
        if let Some(file) = folder.open(Name::Journal(self.file), Access::Buffered)? {
            if !holes.is_empty() {
                // Recovery would mend the holes from it.
                folder.remove(Name::Outline(self.file)).and_then(|()| folder.fs.sync_folder())?;
                operations = 3 * holes.len() as u64 + 2;
                match holes.into_iter().try_for_each(|hole| erase(&*file, hole)) {
                    Err(error) if is_full(&error) => {}
                    erased => erased.map(|()| indexes.replace(self.file, index))?,
                }
                file.sync()?;
            }
            bytes = bytes.saturating_sub(file.size()?.saturating_sub(file.used_bytes()?));
        }
        self.outcome = Some(Punched { spans: self.spans, bytes, needed_bytes });
        Ok(Cost { operations, ..Cost::default() })
    }

    fn needs(&self, replica_id: ReplicaId, Stretch { bytes, offsets }: &Stretch) -> bool {
        self.needs.get(&replica_id).into_iter().flatten().any(|it| {
            it.place.overlaps(self.file.at(bytes.start), self.file.at(bytes.end - 1))
                && it.offsets.start < offsets.end
                && offsets.start < it.offsets.end
        })
    }

    fn lists_all_corrupt(&self, index: &Index) -> bool {
        self.needs.values().flatten().filter(|it| it.is_corrupt).all(|need| {
            let own = index.runs.get(&need.replica_id).into_iter().flatten();
            let follow = |at, it: &Range<_>| if it.contains(&at) { it.end } else { at };
            own.map(|it| &it.stretch.offsets).fold(need.offsets.start, follow) >= need.offsets.end
        })
    }
}

/// Frees the whole blocks in the range, and overwrites the rest of it.
fn erase(file: &dyn File, Range { start, end }: Range<u64>) -> io::Result<()> {
    let first = start.next_multiple_of(BLOCK).min(end);
    let last = (end / BLOCK * BLOCK).max(first);
    if first < last {
        file.punch_hole(first..last)?;
    }
    let edges = [start..first, last..end].into_iter().filter(|it| !it.is_empty());
    edges.into_iter().try_for_each(|it| {
        file.write_at(it.start, &[0; BLOCK_BYTES][..(it.end - it.start) as usize])
    })
}
