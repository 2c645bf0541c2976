//! Punches holes in the journal files that are kept only for settled or corrupt batches. That erases
//! the batches around those once they have been sorted or deleted, and frees their space without a copy.
//! Files that are kept for scattered batches get holes too once they are calm, unless they are worth sorting.
//! Those holes are mostly smaller than a block, and only erase. But each such file has a large index to write
//! again, so they are spread over the time until the next round.
//! While a checkpoint does not fit, any file gets holes for what has been deleted, which takes no space.
//!
//! # Invariant
//!
//! A hole covers only what the file's index shows to be no batch that is needed, and only once a
//! recovery would not need it either. What a sealed file is needed for never grows.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use hawser_model::{Instant, Offset, ReplicaId};

use super::context::Context;
use super::sorter::Review;
use crate::catalog::{Catalog, Punched, Survey};
use crate::files::Files;
use crate::frame::Stretch;
use crate::fs::{Access, BLOCK, BLOCK_BYTES, File, is_full, unless_full};
use crate::journal::Index;
use crate::name::{JournalId, Name};
use crate::options::Options;
use crate::pacer::{Class, Cost};
use crate::segment::Unsorted;

/// No survey finds so many, so the file is still due for an ordinary round.
const UNCOUNTED_SPANS: u64 = u64::MAX;
/// A round takes this many files with scattered batches, so that the next is not long in coming.
const ERASED_FILES_PER_ROUND: usize = 64;
const OPERATIONS_PER_HOLE: u64 = 3;

#[derive(Default)]
pub struct Holes {
    /// Whether the last survey found files to punch, and whether that is urgent.
    has_files: bool,
    is_urgent: bool,
    erasable: Vec<RangeInclusive<JournalId>>,
    /// Segments expire one after another, and a file may soon be free as a whole. So rounds are spaced.
    next_round_at: Instant,
    round: Option<Plan>,
    /// How many files have had their turn since the last tick.
    files_in_tick: u128,
    /// The file that has been given some of its holes.
    begun: Option<Job>,
    /// The first offset that each log still needed, when a round last began without a checkpoint.
    released_before: Option<Vec<(ReplicaId, Offset)>>,
}

/// Asks for a round to be planned.
pub struct Order {
    erasable: Vec<RangeInclusive<JournalId>>,
}

/// One round.
pub struct Plan {
    /// Each with the number of spans that it lies in.
    files: VecDeque<(JournalId, u64)>,
    /// How many of the last of them are kept for scattered batches.
    scattered_files: usize,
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
    /// The holes that are left, the next one last, once there are more than one turn makes.
    holes: Vec<Range<u64>>,
    holes_per_turn: usize,
    /// `None` while the file's index is being rebuilt, which takes several turns.
    outcome: Option<Punched>,
}

impl Holes {
    pub fn review(&mut self, survey: &Survey, review: &Review) {
        self.erasable.clone_from(&review.erasable);
        self.has_files =
            !survey.to_punch.is_empty() || to_erase(survey, &self.erasable).next().is_some();
        // A file that only corrupt batches keep has just been sorted, in order to free it.
        self.is_urgent = review.is_pressed
            || survey.to_punch.iter().any(|&(_, spans)| review.is_wasteful || spans == 0);
    }

    /// Whether a checkpoint should be taken, to begin a round.
    pub fn is_due(&self, cx: &Context) -> bool {
        let is_time = self.is_urgent || cx.now.instant >= self.next_round_at;
        self.has_files && is_time && self.round.is_none()
    }

    /// Has the checkpoint that is about to be taken plan a round, if one is due.
    pub fn order(&mut self, cx: &Context) -> Option<Order> {
        self.is_due(cx).then(|| {
            self.has_files = false;
            self.next_round_at = cx.now.instant + cx.catalog.options.journal_file_age;
            Order { erasable: self.erasable.clone() }
        })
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
        self.round = Some(Plan { files, scattered_files: 0, needs: needs.collect() });
        self.released_before = Some(starts);
    }

    pub fn has_work(&self) -> bool {
        self.round.is_some()
    }

    pub fn tick(&mut self) {
        self.files_in_tick = 0;
    }

    /// `None` if no round is under way, or it is ahead of its time.
    pub fn class(&self, cx: &Context) -> Option<Class> {
        let round = self.round.as_ref()?;
        let only_erases =
            round.files.len() + usize::from(self.begun.is_some()) <= round.scattered_files;
        if !only_erases || self.is_urgent || cx.allocator.is_full() {
            return Some(Class::Upkeep);
        }
        let Options { tick, journal_file_age, .. } = cx.catalog.options;
        let is_ahead = self.files_in_tick * journal_file_age.as_nanos()
            > ERASED_FILES_PER_ROUND as u128 * tick.as_nanos();
        (self.begun.is_some() || !is_ahead).then_some(Class::Optional)
    }

    /// `None` when the round has ended.
    pub fn next_job(&mut self, cx: &Context) -> Option<Job> {
        let holes_per_turn = (2 * cx.piece_bytes / cx.catalog.options.seek_bytes()).max(1) as usize;
        let is_kept = |job: &Job| cx.catalog.contents.sealed.contains_key(&job.file);
        if let Some(job) = self.begun.take().filter(is_kept) {
            return Some(Job { holes_per_turn, outcome: None, ..job });
        }
        let (mut round, sealed) = (self.round.take()?, &cx.catalog.contents.sealed);
        let (file, spans, end) = std::iter::from_fn(|| round.files.pop_front())
            .find_map(|(file, spans)| Some((file, spans, *sealed.get(&file)?)))?;
        let mut needs = BTreeMap::<_, Vec<_>>::new();
        for need in round.needs.iter().filter(|it| it.place.overlaps(file.at(0), file.at(end))) {
            needs.entry(need.replica_id).or_default().push(need.clone());
        }
        (self.round, self.files_in_tick) = (Some(round), self.files_in_tick + 1);
        Some(Job { file, end, spans, needs, holes: Vec::new(), holes_per_turn, outcome: None })
    }

    pub fn finish(&mut self, job: Job, cx: &mut Context) {
        match (job.outcome, &mut self.round) {
            (Some(punched), _) => {
                Arc::make_mut(&mut cx.catalog.contents.punched).insert(job.file, punched);
                self.begun = Some(job).filter(|it| !it.holes.is_empty());
            }
            (None, round) => {
                round.iter_mut().for_each(|it| it.files.push_front((job.file, job.spans)))
            }
        }
    }
}

impl Order {
    /// The round that a checkpoint of this catalog allows.
    pub fn plan(&self, survey: &Survey, catalog: &Catalog) -> Plan {
        let mut needs = Vec::new();
        for (&replica_id, log) in catalog.logs() {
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
        let files: VecDeque<_> =
            survey.to_punch.iter().copied().chain(to_erase(survey, &self.erasable)).collect();
        Plan { scattered_files: files.len() - survey.to_punch.len(), files, needs }
    }
}

/// The newest come first, since that is where a disk that has just filled has its waste.
fn to_erase(
    survey: &Survey,
    erasable: &[RangeInclusive<JournalId>],
) -> impl Iterator<Item = (JournalId, u64)> {
    let is_erasable = |file| erasable.iter().any(|it| it.contains(&file));
    let files = survey.to_erase.iter().rev().copied().filter(move |it| is_erasable(it.0));
    files.take(ERASED_FILES_PER_ROUND)
}

impl Job {
    pub fn run(&mut self, Files { folder, indexes, .. }: &Files) -> io::Result<Cost> {
        // The index loses the erased runs only in the last turn, or a crash would leave the others unerased.
        let mut sifted = None;
        if self.holes.len() <= self.holes_per_turn {
            let Some(mut index) = indexes.whole(folder, self.file)? else {
                return Ok(Cost::default());
            };
            let (holes, needed_bytes) = self.sift(&mut index, indexes.is_complete(self.file));
            sifted = Some((index, needed_bytes));
            if self.holes.is_empty() {
                self.holes = holes;
            }
        }
        let holes = self.holes.split_off(self.holes.len().saturating_sub(self.holes_per_turn));
        let (mut bytes, mut cost) = (self.end, Cost::default());
        let needed_bytes = sifted.as_ref().map_or(0, |it| it.1);
        if let Some(file) = folder.open(Name::Journal(self.file), Access::Buffered)? {
            if !holes.is_empty() {
                if sifted.is_some() {
                    // Recovery would mend the holes from it.
                    folder
                        .remove(Name::Outline(self.file))
                        .and_then(|()| folder.fs.sync_folder())?;
                }
                cost.operations = OPERATIONS_PER_HOLE * holes.len() as u64 + 2;
                match holes.into_iter().rev().try_for_each(|hole| erase(&*file, hole)) {
                    Err(error) if is_full(&error) => (self.holes, sifted) = (Vec::new(), None),
                    erased => erased?,
                }
                let index = sifted.filter(|_| self.holes.is_empty());
                let is_replaced = index.map(|it| indexes.replace(self.file, it.0)).is_some();
                file.sync()?;
                if is_replaced {
                    // Left to the next checkpoint, a round's indexes would make that late, and so unpaced.
                    let stored = indexes.store(folder, self.file);
                    unless_full(stored.map(|it| cost = cost + Cost::of_write(it)))?;
                }
            }
            bytes = bytes.saturating_sub(file.size()?.saturating_sub(file.used_bytes()?));
        }
        let spans = if self.holes.is_empty() { self.spans } else { UNCOUNTED_SPANS };
        self.outcome = Some(Punched { spans, bytes, needed_bytes });
        Ok(cost)
    }

    /// Takes the runs that are not needed out of the index. Returns their holes, the first one last, and
    /// the size of the other runs.
    fn sift(&self, index: &mut Index, is_complete: bool) -> (Vec<Range<u64>>, u64) {
        // Otherwise a needed batch that the index does not list may lie between any two runs.
        let are_all_listed = is_complete || self.spans == 0 && self.lists_all_corrupt(index);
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
        let mut holes = Vec::from_iter(holes);
        holes.reverse();
        (holes, needed_bytes)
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
