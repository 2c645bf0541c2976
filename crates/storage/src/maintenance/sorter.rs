//! Sorts the journal: copies batches to their segments' own files. That makes them quick to read by
//! themselves, and frees the journal's files of all that has been deleted in them. But it writes them a
//! second time, so the [`Review`] picks only what pays, and a [`Pass`] copies it.
//!
//! # Invariant
//!
//! Nothing waits for sorting, and nothing is lost if it never runs, so it gets only the bandwidth
//! that is spare. The one exception is a journal with much *waste*: deleted batches in files that
//! also hold scattered ones. Only sorting frees all of that space. A pass of a full disk copies at most one
//! file's worth before it frees any, and so can always end with what the reserve holds.

mod calm;
mod pass;
mod review;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use hawser_model::Instant;

use self::calm::Calm;
pub use self::pass::Job;
use self::pass::Pass;
use self::review::Goal;
pub use self::review::Review;
use super::context::Context;
use crate::catalog::{Catalog, Survey};
use crate::command::Completion;
use crate::name::JournalId;
use crate::pacer::Class;

#[derive(Default)]
pub struct Sorter {
    /// The files that were the head recently, each with the time when it stopped being that.
    sealed_at: VecDeque<(JournalId, Instant)>,
    pub head: JournalId,
    calm: Calm,
    pub review: Review,
    pass: Option<Pass>,
    /// Whether the last pass was for replicas that are wanted sorted, so that the next is for space.
    was_selective: bool,
}

impl Sorter {
    pub fn new(catalog: &Catalog, now: Instant) -> Self {
        let (sealed_at, head) = (VecDeque::from([(JournalId(0), now)]), catalog.head().file);
        Self { sealed_at, head, ..Self::default() }
    }

    /// Returns true if a file has been sealed since the last call.
    pub fn note_head(&mut self, head: JournalId, now: Instant) -> bool {
        let sealed = Some(std::mem::replace(&mut self.head, head)).filter(|&it| it != head);
        self.sealed_at.extend(sealed.map(|sealed| (sealed, now)));
        sealed.is_some()
    }

    /// Decides from a new survey of the journal what to sort, and how urgent that is.
    pub fn review(&mut self, survey: &Survey, cx: &Context) {
        let (delay, now) = (cx.catalog.options.least_sort_delay(), cx.now.instant);
        while self.sealed_at.pop_front_if(|(_, at)| now - *at > 2 * delay).is_some() {}
        self.calm.observe(survey, &cx.catalog.options, now);
        let first_young = self.first_younger_than(2 * delay, now);
        let mut review = Review::of(survey, &self.calm, first_young, cx);
        // What a pass has copied so far looks like waste until it ends. But a pass that gets no
        // bandwidth does not end, while the true waste grows.
        if let Some(pass) = &self.pass {
            review.is_wasteful = self.review.is_wasteful || review.excess_bytes > pass.copied_bytes;
            review.is_pressed &= review.is_wasteful;
        }
        self.review = review;
    }

    /// The next survey comes by this time, even if nothing changes.
    pub fn next_review_at(&self) -> Option<Instant> {
        self.calm.next_at()
    }

    /// Asks the broker to save the producer state of each replica whose unsaved batches lie far back
    /// in the journal, since recovery would have to read those one run at a time.
    ///
    /// A save also records the high watermark, so that an idle replica's last batch counts as
    /// committed and can be sorted.
    pub fn ask_for_saves(&self, cx: &mut Context) {
        let Catalog { contents, unsaved, options, .. } = &mut *cx.catalog;
        let previous = contents.sealed.keys().next_back().copied().unwrap_or_default();
        let before =
            previous.max(self.first_younger_than(options.least_sort_delay(), cx.now.instant));
        unsaved.retain(|replica_id, _| {
            contents.logs.get(replica_id).is_some_and(|log| log.end() > log.saved.at)
        });
        let due = unsaved.iter().filter(|&(_, &since)| since < before);
        let due = BTreeSet::from_iter(due.map(|(&replica_id, _)| replica_id));
        cx.out.extend(due.into_iter().map(|replica_id| Completion::SaveDue { replica_id }));
    }

    /// `None` if there is nothing to sort.
    pub fn class(&self, cx: &Context) -> Option<Class> {
        let is_needed = self.review.is_wasteful || cx.allocator.is_full();
        let class = if is_needed { Class::Upkeep } else { Class::Optional };
        (self.pass.is_some() || self.due(cx).is_some()).then_some(class)
    }

    pub fn is_in_pass(&self) -> bool {
        self.pass.is_some()
    }

    /// `None` when a pass has ended.
    pub fn next_job(&mut self, cx: &mut Context) -> Option<Job> {
        if self.pass.is_none() {
            let goal = self.due(cx)?;
            if !goal.is_selective() {
                self.calm.being_sorted = Some(goal.last);
            }
            let bytes = if cx.allocator.is_full() { 0 } else { self.review.affordable_bytes };
            (self.pass, self.was_selective) =
                (Some(Pass::begin(goal, bytes, cx.catalog)), goal.is_selective());
        }
        let job = self.pass.as_mut()?.next_job(cx);
        if job.is_none() {
            (self.pass, self.review.for_space, self.review.for_readers) = (None, None, None);
        }
        job
    }

    pub fn finish(&mut self, job: Job, had_space: bool, cx: &mut Context) {
        self.pass.as_mut().expect("a job is of a pass").finish(job, cx);
        if !had_space {
            // The next pass knows that space is short, and takes fewer files.
            (self.pass, self.review.affordable_bytes) = (None, 0);
        }
    }

    /// What a pass would take on now.
    fn due(&self, cx: &Context) -> Option<Goal> {
        let (review, now) = (&self.review, cx.now.instant);
        let aged =
            |goal: Option<Goal>, age| goal.filter(|it| it.from < self.first_younger_than(age, now));
        if cx.allocator.is_full() || review.is_pressed {
            return aged(review.for_space, Duration::ZERO).filter(|_| review.is_wasteful);
        }
        let (delay, has_room) =
            (cx.catalog.options.least_sort_delay(), review.affordable_bytes > 0);
        let for_space = aged(review.for_space, delay).filter(|_| review.is_wasteful || has_room);
        let for_readers = aged(review.for_readers, delay).filter(|_| has_room);
        if self.was_selective { for_space.or(for_readers) } else { for_readers.or(for_space) }
    }

    /// The first file that was sealed less than `age` ago, or else the head's.
    fn first_younger_than(&self, age: Duration, now: Instant) -> JournalId {
        self.sealed_at.iter().find(|(_, at)| now - *at < age).map_or(self.head, |&(file, _)| file)
    }
}
