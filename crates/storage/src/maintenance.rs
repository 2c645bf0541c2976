//! Decides which background job goes next: a checkpoint, the removal of files, backfill,
//! compaction, sorting or the scrub. Once a tick it also reviews free space and retention.
//!
//! # Invariant
//!
//! One job runs at a time, and only these jobs remove files or write segments. The tasks
//! take [`Turns`], so none starves another, and stay within what the [`Pacer`] allows, but for a
//! late checkpoint, small fills, and a disk whose writes are being slowed for its waste. A job that runs out of free space
//! leaves things as they were, and its task rests until the next tick.

mod checkpointer;
mod compaction;
mod context;
mod fill;
mod free_space;
mod holes;
mod removal;
mod rereading;
mod retention;
mod scrub;
mod sorter;
mod turns;

use std::collections::BTreeSet;
use std::io;
use std::mem::take;

use hawser_model::{Instant, ReplicaId};

use self::checkpointer::Checkpointer;
use self::compaction::Compactor;
pub use self::context::Context;
use self::fill::Fills;
use self::free_space::FreeSpace;
use self::rereading::Rereader;
use self::retention::Retainer;
use self::scrub::Scrub;
pub use self::scrub::{Bookmark, SegmentCheck};
use self::sorter::Sorter;
use self::turns::{Pacing, Turns};
use crate::allocator::{self, Holdings};
use crate::catalog::{Catalog, Survey};
use crate::checkpoint::CheckpointFiles;
use crate::command::Completion;
use crate::commits::{Commits, rewrite};
use crate::files::Files;
use crate::folder::Label;
use crate::fs::Space;
use crate::name::JournalId;
use crate::pacer::{Class, Cost, Pacer};
use crate::reserve::Grant;

/// A survey of more segments and files than this is followed by a rest, which bounds its share of a core.
const SURVEYED_PER_TICK: u64 = 10_000;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Task {
    Checkpoint,
    Remove,
    Punch,
    Fill,
    Compact,
    Scrub,
    Reread,
    Sort,
}

pub struct Maintenance {
    next_tick: Instant,
    /// When a task that the pacer has held back may go on.
    held_until: Option<Instant>,
    turns: Turns<Task>,
    /// The tasks that have run out of free space since the last tick.
    resting: Vec<Task>,
    was_tick_last: bool,
    pub free_space: FreeSpace,
    pub retainer: Retainer,
    pub fills: Fills,
    pub compactor: Compactor,
    checkpointer: Checkpointer,
    sorter: Sorter,
    scrub: Scrub,
    rereader: Rereader,
    /// Whether the last survey met batches that may be read again.
    has_lost: bool,
    /// Whether the use of the journal may have changed since it was last surveyed.
    needs_survey: bool,
    next_survey: Instant,
    holdings: Holdings,
    /// Set while a survey must come before any other job.
    due_survey: Option<Occasion>,
    /// The journal's results when maintenance last looked for work. What it has seen and put off needs no wake-up.
    seen: Sight,
}

/// What the journal changes that can give maintenance work, or make it more urgent.
#[derive(Default, PartialEq, Eq)]
struct Sight {
    head: JournalId,
    garbage: usize,
    has_new_marks: bool,
    waits_for_checkpoint: bool,
}

impl Sight {
    fn of(catalog: &Catalog, commits: &Commits) -> Self {
        Self {
            head: catalog.head().file,
            garbage: catalog.garbage.len(),
            has_new_marks: catalog.has_new_marks,
            waits_for_checkpoint: commits.waits_for_checkpoint(catalog),
        }
    }
}

/// What a survey follows.
enum Occasion {
    Tick(Tick),
    Pass,
    Holes,
}

/// What the second half of a tick needs of the first.
struct Tick {
    space: Space,
    changed: BTreeSet<ReplicaId>,
    is_strained: bool,
}

pub struct Job {
    work: Work,
    grant: Grant,
    class: Class,
    cost: Cost,
}

enum Work {
    /// Finds out the free space, and whether a rebuilt index is waiting to be stored.
    Tick {
        space: Space,
        has_index: bool,
    },
    /// Surveys a copy of the catalog, so that writes need not wait for it.
    Survey {
        snapshot: Option<Box<Catalog>>,
        found: Box<(Survey, Holdings)>,
        occasion: Occasion,
    },
    Checkpoint(checkpointer::Job),
    Remove(removal::Job),
    Punch(Box<holes::Job>),
    Fill(fill::Job),
    Compact(compaction::Job),
    Scrub(scrub::Job),
    Reread(Box<rereading::Job>),
    Sort(Box<sorter::Job>),
}

impl Maintenance {
    pub fn new(
        catalog: &Catalog,
        label: &Label,
        checkpoint_files: CheckpointFiles,
        bookmark: Bookmark,
        now: Instant,
    ) -> Self {
        Self {
            next_tick: now,
            held_until: None,
            turns: Turns::new([
                Task::Checkpoint,
                Task::Remove,
                Task::Punch,
                Task::Fill,
                Task::Compact,
                Task::Scrub,
                Task::Reread,
                Task::Sort,
            ]),
            resting: Vec::new(),
            was_tick_last: false,
            free_space: FreeSpace::default(),
            retainer: Retainer::default(),
            fills: Fills::default(),
            compactor: Compactor::new(label.key),
            checkpointer: Checkpointer::new(checkpoint_files),
            sorter: Sorter::new(catalog, now),
            scrub: Scrub::new(bookmark, label.disk, &catalog.options, now),
            rereader: Rereader::default(),
            has_lost: false,
            needs_survey: true,
            next_survey: now,
            holdings: Holdings::of(catalog),
            due_survey: None,
            seen: Sight::default(),
        }
    }

    /// When there will be work even if nothing else happens.
    pub fn wake_at(&self) -> Instant {
        self.held_until.map_or(self.next_tick, |at| at.min(self.next_tick))
    }

    /// Whether a group commit or the sealing of a file may have given maintenance new work.
    pub fn follows_journal(&self, catalog: &Catalog, commits: &Commits) -> bool {
        let is_waiting = !self.fills.is_empty() || !self.compactor.is_empty();
        is_waiting || self.seen != Sight::of(catalog, commits)
    }

    pub fn next_job(&mut self, pacer: &mut Pacer, cx: &mut Context) -> Option<Job> {
        self.seen = Sight::of(cx.catalog, cx.commits);
        if self.sorter.note_head(cx.catalog.head().file, cx.now.instant) {
            self.sorter.ask_for_saves(cx);
            self.needs_survey = true;
            // One more file changes little of what a large disk holds, and writes would wait for the count.
            if cx.is_space_tight() || !cx.catalog.is_large() {
                self.holdings = Holdings::of(cx.catalog);
            }
            cx.allocator.size_reserve(self.holdings, cx.commits.open_file_bytes());
        }
        if let Some(job) = self.survey_job(cx) {
            return Some(job);
        }
        // Two ticks never follow each other while there is other work, or on a very slow disk there
        // would be nothing but ticks.
        let is_tick_due = cx.now.instant >= self.next_tick;
        let job =
            (!is_tick_due || self.was_tick_last).then(|| self.next_in_turn(pacer, cx)).flatten();
        self.was_tick_last = job.is_none() && is_tick_due;
        let tick = || {
            let work =
                Work::Tick { space: Space { total_bytes: 0, free_bytes: 0 }, has_index: false };
            self.job_for(work, Class::Upkeep, cx)
        };
        job.or_else(|| is_tick_due.then(tick))
    }

    fn next_in_turn(&mut self, pacer: &mut Pacer, cx: &mut Context) -> Option<Job> {
        self.held_until = None;
        loop {
            self.drop_spares(cx);
            let need = |task| Some((self.class_of(task, cx)?, self.pacing(task, cx)));
            let (task, class, pacing) = match self.turns.choose(need, pacer, cx.now.instant) {
                Ok(chosen) => chosen,
                Err(held_until) => {
                    self.held_until = held_until;
                    return None;
                }
            };
            self.turns.note_turn(task);
            if let Some(work) = self.plan(task, cx) {
                if pacing == Pacing::Paced {
                    pacer.begin(class, cx.now.instant);
                }
                return Some(self.job_for(work, class, cx));
            } else if let Some(job) = self.survey_job(cx) {
                return Some(job);
            }
        }
    }

    fn survey_job(&mut self, cx: &Context) -> Option<Job> {
        let (occasion, snapshot) = (self.due_survey.take()?, Some(cx.catalog.snapshot().into()));
        Some(self.job_for(
            Work::Survey { snapshot, found: Box::default(), occasion },
            Class::Upkeep,
            cx,
        ))
    }

    fn job_for(&self, work: Work, class: Class, cx: &Context) -> Job {
        let space = match &work {
            Work::Checkpoint(checkpointer::Job::Catalog { .. }) => allocator::Class::Freeing,
            Work::Sort(_) if self.sorter.review.is_wasteful || cx.allocator.is_full() => {
                allocator::Class::Freeing
            }
            Work::Checkpoint(_) => allocator::Class::Live,
            Work::Compact(job) => job.class(),
            _ => allocator::Class::Background,
        };
        Job { work, grant: cx.allocator.grant(space), class, cost: Cost::default() }
    }

    fn pacing(&self, task: Task, cx: &Context) -> Pacing {
        match task {
            Task::Checkpoint if cx.commits.waits_for_checkpoint(cx.catalog) => Pacing::Urgent,
            // Writes will soon wait for a checkpoint that has fallen behind.
            Task::Checkpoint if cx.commits.files_awaiting_checkpoint(cx.catalog) > 1 => {
                Pacing::Unpaced
            }
            Task::Fill if self.fills.is_small() && !cx.commits.cadence.lacks_operations() => {
                Pacing::Unpaced
            }
            // Writes are being slowed to leave bandwidth for freeing space.
            _ if cx.commits.brake.is_holding() => Pacing::Unpaced,
            _ => Pacing::Paced,
        }
    }

    /// `None` if the task has no work. What frees space rises in class as the waste grows.
    fn class_of(&self, task: Task, cx: &Context) -> Option<Class> {
        let frees_space =
            matches!(task, Task::Checkpoint | Task::Remove | Task::Punch | Task::Sort);
        let class = self.usual_class_of(task, cx)?;
        Some(if frees_space && self.sorter.review.is_pressed { Class::Repair } else { class })
    }

    fn usual_class_of(&self, task: Task, cx: &Context) -> Option<Class> {
        let has_work = match task {
            _ if self.resting.contains(&task) || cx.commits.is_recovering() => false,
            Task::Checkpoint => self.checkpointer.has_work(cx),
            Task::Remove => !cx.catalog.garbage.is_empty(),
            Task::Punch => return self.checkpointer.holes.class(cx),
            Task::Fill => {
                return self.fills.has_work(cx).then(|| self.fills.priority().into());
            }
            Task::Compact => self.compactor.has_work(cx),
            Task::Scrub => self.scrub.has_work(cx.now.instant),
            Task::Reread => self.rereader.has_work(),
            // On a full disk the files of one pass are freed before the next needs space.
            Task::Sort => {
                let is_freeing = !cx.catalog.garbage.is_empty()
                    || self.checkpointer.holes.has_work()
                    || !self.sorter.is_in_pass() && self.checkpointer.has_work(cx);
                return self.sorter.class(cx).filter(|_| !cx.allocator.is_full() || !is_freeing);
            }
        };
        has_work.then_some(Class::Upkeep)
    }

    /// `None` if the task has made progress without I/O, so that there is no job to run.
    fn plan(&mut self, task: Task, cx: &mut Context) -> Option<Work> {
        match task {
            Task::Checkpoint => Some(Work::Checkpoint(self.checkpointer.next_job(cx))),
            Task::Remove => Some(Work::Remove(removal::Job::take_from(&mut cx.catalog.garbage))),
            Task::Punch => {
                let job = self.checkpointer.holes.next_job(cx);
                if job.is_none() {
                    self.survey(Occasion::Holes, cx);
                }
                job.map(|job| Work::Punch(Box::new(job)))
            }
            Task::Fill => self.fills.next_job(cx).map(Work::Fill),
            Task::Compact => self.compactor.next_job(cx).map(Work::Compact),
            Task::Scrub => Some(Work::Scrub(self.scrub.next_job(cx))),
            Task::Reread => self.rereader.next_job(cx).map(|job| Work::Reread(Box::new(job))),
            Task::Sort => {
                let job = self.sorter.next_job(cx);
                if job.is_none() {
                    self.survey(Occasion::Pass, cx);
                }
                job.map(|job| Work::Sort(Box::new(job)))
            }
        }
    }

    /// `had_space` is false if the job ran out of free space. `read_bytes` came from the device.
    pub fn finish(
        &mut self,
        job: Job,
        had_space: bool,
        read_bytes: u64,
        pacer: &mut Pacer,
        cx: &mut Context,
    ) {
        let cost = Cost { read_bytes, ..job.cost };
        pacer.charge(job.class, cost, cx.now.instant);
        let mut rest = |task| self.resting.extend((!had_space).then_some(task));
        match job.work {
            Work::Tick { space, has_index, .. } => return self.tick(space, has_index, pacer, cx),
            Work::Survey { found, occasion, .. } => return self.end_survey(*found, occasion, cx),
            Work::Checkpoint(job) => {
                if matches!(job, checkpointer::Job::Catalog { .. }) {
                    rest(Task::Checkpoint);
                }
                self.needs_survey |= matches!(job, checkpointer::Job::Catalog { .. });
                self.checkpointer.finish(job, had_space, cx);
            }
            Work::Remove(job) => {
                rest(Task::Remove);
                cx.catalog.garbage.extend(job.0);
            }
            Work::Punch(job) => {
                rest(Task::Punch);
                self.checkpointer.holes.finish(*job, cx);
            }
            Work::Fill(job) => self.fills.finish(job, had_space, cx),
            Work::Compact(job) => self.compactor.finish(job, had_space, cx),
            Work::Scrub(job) => self.checkpointer.is_wanted |= self.scrub.finish(job, cx),
            Work::Reread(job) => self.rereader.finish(*job, cx),
            Work::Sort(job) => {
                rest(Task::Sort);
                self.sorter.finish(*job, had_space, cx);
            }
        }
        if cx.commits.waits_for_checkpoint(cx.catalog) && had_space {
            cx.out.push(Completion::CatchingUp);
        }
    }

    fn tick(&mut self, space: Space, has_index: bool, pacer: &Pacer, cx: &mut Context) {
        let tick = cx.catalog.options.tick;
        self.next_tick = cx.now.instant + tick;
        cx.out.push(Completion::Ticked(tick));
        self.resting.clear();
        self.checkpointer.is_wanted |= has_index;
        self.checkpointer.holes.tick();
        self.free_space.review(cx);

        let changed = BTreeSet::from_iter(take(&mut cx.catalog.changed));
        cx.catalog.demands.retain(|_, it| it.until > cx.now.instant);
        self.needs_survey |= self.sorter.next_review_at().is_some_and(|it| it <= cx.now.instant);
        self.needs_survey |= !changed.is_empty();
        let tick = Tick { space, changed, is_strained: pacer.is_strained(cx.now.instant) };
        if cx.allocator.is_full() || self.needs_survey && cx.now.instant >= self.next_survey {
            self.survey(Occasion::Tick(tick), cx);
        } else {
            self.end_tick(tick, cx);
        }
    }

    fn end_tick(&mut self, Tick { space, changed, is_strained }: Tick, cx: &mut Context) {
        cx.commits.tick(cx.allocator.is_full() && self.sorter.review.is_wasteful);
        self.sorter.ask_for_saves(cx);
        take(&mut cx.catalog.emptied).into_iter().for_each(|id| self.retainer.forget_dates(id));
        self.retainer.review(cx.catalog, changed.iter().copied(), cx.out);
        let size = |id: ReplicaId| Some((id, cx.catalog.logs().get(&id)?.history.bytes()));
        let sizes = changed.into_iter().filter_map(size).collect();
        self.free_space.report_usage(sizes, space, self.sorter.review.backlog_bytes, cx.out);
        self.rereader.tick(self.has_lost, cx);
        self.scrub.tick(!is_strained, cx);
    }

    /// Writes wait for a survey that is made at once. So that is done only on a disk which takes none, or where it
    /// is as quick as the copy that a job would need.
    fn survey(&mut self, occasion: Occasion, cx: &mut Context) {
        self.needs_survey = false;
        if cx.allocator.is_full() || !cx.catalog.is_large() {
            self.end_survey(survey_of(cx.catalog), occasion, cx);
        } else {
            self.due_survey = Some(occasion);
        }
    }

    fn end_survey(
        &mut self,
        (survey, holdings): (Survey, Holdings),
        occasion: Occasion,
        cx: &mut Context,
    ) {
        self.holdings = holdings;
        self.review(&survey, cx);
        match occasion {
            Occasion::Tick(tick) => self.end_tick(tick, cx),
            // The file that has been sorted is freed only after the rewrite.
            Occasion::Pass if !cx.commits.stranded.is_empty() => self.resting.push(Task::Sort),
            Occasion::Pass | Occasion::Holes => {}
        }
    }

    fn review(&mut self, survey: &Survey, cx: &mut Context) {
        cx.allocator.size_reserve(self.holdings, cx.commits.open_file_bytes());
        let items = survey.segments + cx.catalog.contents.sealed.len() as u64;
        let rest = cx.catalog.options.tick * (items / SURVEYED_PER_TICK) as u32;
        self.next_survey = cx.now.instant + rest;
        self.checkpointer.is_wanted |= !survey.unused.is_empty();
        (self.has_lost, cx.catalog.segments) = (survey.has_lost, survey.segments);
        self.sorter.review(survey, cx);
        self.checkpointer.holes.review(survey, &self.sorter.review);
        let sorted_before = survey.oldest_unsorted().unwrap_or(cx.catalog.head().file);
        cx.commits.stranded = match cx.allocator.is_full() && self.sorter.review.is_wasteful {
            true => rewrite::stranded(cx.catalog, sorted_before),
            false => Vec::new(),
        };
        cx.commits.brake.remaining_bytes = (self.sorter.review.is_pressed
            && !cx.allocator.is_full())
        .then(|| cx.allocator.spare_bytes());
    }

    /// Marks spare journal files as garbage. As many as the journal has lately used are kept for reuse,
    /// unless they stay unused for long or free space is short.
    fn drop_spares(&self, cx: &mut Context) {
        let (options, is_tight) = (&cx.catalog.options, cx.is_space_tight());
        let recent = cx.commits.sealing.recent_files(options, cx.now.instant);
        let most = if is_tight { 0 } else { 5.max(2 * recent) + 2 * cx.commits.grace_files };
        while let Some(&(name, since)) = cx.commits.spares.front()
            && (cx.commits.spares.len() > most || cx.now.instant - since > options.journal_file_age)
        {
            cx.commits.spares.pop_front();
            cx.catalog.garbage.extend(name.index().into_iter().chain([name]));
        }
    }
}

fn survey_of(catalog: &Catalog) -> (Survey, Holdings) {
    (Survey::of(catalog), Holdings::of(catalog))
}

impl Job {
    pub fn run(&mut self, files: &Files) -> io::Result<()> {
        let (reserve, grant) = (&files.folder.reserve, self.grant);
        self.cost = match &mut self.work {
            Work::Tick { space, has_index } => {
                files.indexes.tick();
                (*space, *has_index) = (files.folder.inspect()?, files.indexes.has_any_to_store());
                reserve.fit(grant, space.free_bytes).map(|()| Cost::default())?
            }
            Work::Survey { snapshot, found, .. } => {
                **found = survey_of(&snapshot.take().expect("a job runs once"));
                Cost::default()
            }
            Work::Punch(job) => {
                let cost = job.run(files)?;
                reserve.replenish(grant).map(|()| cost)?
            }
            Work::Checkpoint(job) => reserve.spend(grant, 0, || job.run(files))?,
            Work::Remove(job) => {
                let cost = job.run(&files.folder)?;
                reserve.replenish(grant).map(|()| cost)?
            }
            Work::Fill(job) => job.run(files, grant)?,
            Work::Compact(job) => job.run(files, grant)?,
            Work::Scrub(job) => job.run(files)?,
            Work::Reread(job) => job.run(files)?,
            Work::Sort(job) => job.run(files, grant)?,
        };
        Ok(())
    }
}
