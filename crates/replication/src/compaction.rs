//! Decides when a replica is compacted, and whether a backfilled chunk is safe to store in it.
//!
//! The leader sets a goal offset, and each replica compacts itself up to there. Tombstones, and
//! transaction markers with no record left, are purged by a later pass, once every replica has been
//! compacted past them for the topic's `delete.retention.ms`. That wait begins, and the purge runs,
//! only while no replica is less clean than this one, so a replica pauses for slower ones.
//!
//! # Invariant
//!
//! A replica never holds a superseded or aborted record without the tombstone or marker that
//! cancels it. So no deleted key comes back and no aborted record is read as committed. This
//! depends only on the [`CompactionMarks`], not on what a leader says: they reach the disk before
//! the batches that they describe, and are sent with every backfilled chunk.
//!
//! A replica that has missed a purge *replaces* its records with another's, from its start upward and
//! a chunk at a time. Each step removes only records that the source shows to be cancelled, so the
//! source may be lost at any moment.

mod pause;

use std::time::Duration;

use hawser_model::{ClusterNow, CompactionMarks, Instant, MOST_STAMP_LEAD, Offset, Timestamp};
use hawser_protocol::peer::pull::CompactionTargets;
use hawser_storage::{Compacted, CompactionOrder};

use pause::Pause;

/// How long to wait before retrying a pass that was abandoned.
const RETRY_AFTER: Duration = Duration::from_secs(5);
/// Ages stand still without a controller, and shorter waits would then only spin.
const SHORTEST_WAIT: Duration = Duration::from_millis(250);
/// About how long the controllers take to confirm a time.
const CONFIRMED_AFTER: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub struct Compaction {
    pub marks: CompactionMarks,
    pub targets: CompactionTargets,
    pass: Pass,
    pause: Pause,
    /// What becomes `marks.agreed` once a controller has confirmed the time. Until then it may be too
    /// early, and a restart would leave nobody who knows.
    unconfirmed: Option<(Offset, Timestamp)>,
    /// The front of the log, as far as other replicas' chunks have replaced it.
    replaced: Option<Replaced>,
    /// What `replaced` and `marks` become once the disk has stored the chunk that it was given. The
    /// disk records those marks with the chunk, so no others may be written meanwhile.
    replacing: Option<(Replaced, CompactionMarks)>,
}

#[derive(Clone, Copy, Debug)]
struct Replaced {
    end: Offset,
    /// It has no record that a record or a marker before this offset cancels.
    clean: Offset,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Pass {
    #[default]
    None,
    Underway {
        purges: bool,
    },
    /// A chunk was backfilled or withheld during the pass, so its result does not show that the log is clean.
    Invalidated,
    GivenUp {
        at: Instant,
    },
}

/// What a replica should do about compaction.
#[derive(Clone, Debug)]
pub enum CompactionStep {
    Nothing,
    WaitFor(Duration),
    /// A purge is due. First the broker must confirm with the controller that `delete.retention.ms`
    /// has not been raised.
    ConfirmSettings,
    Order(CompactionOrder),
}

/// A topic's `delete.retention.ms`, as this replica knows it.
#[derive(Clone, Copy, Debug, Default)]
pub struct TombstoneRetention {
    pub age: Duration,
    /// Whether the controller has just confirmed that `age` is up to date.
    pub is_confirmed: bool,
}

/// Whether a chunk from another replica is safe to store, given how far each has been compacted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fit {
    Fits,
    /// The chunk may hold records whose tombstones this replica has purged.
    SourceIsStale,
    /// This replica may hold records, before this offset, whose tombstones the source has purged.
    OwnIsStaleBefore(Offset),
}

impl Compaction {
    pub fn new(marks: CompactionMarks) -> Self {
        Self { marks, ..Self::default() }
    }

    pub fn is_underway(&self) -> bool {
        matches!(self.pass, Pass::Underway { .. } | Pass::Invalidated)
    }

    /// Decides the next step for a replica that has no gaps. `stable` is its last stable offset.
    /// The caller must add the aborted transactions and the given-up offsets to an order.
    ///
    /// A replica waits until it has the records up to the goal, unless its disk is full. It then gets
    /// no more of them until compaction has made space.
    pub fn step(
        &mut self,
        stable: Offset,
        is_disk_full: bool,
        retention: TombstoneRetention,
        now: ClusterNow,
    ) -> CompactionStep {
        if let Some(wait) = self.wait_for_last_pass(now.instant) {
            return wait;
        }
        // Freeing space waits for no purge.
        if is_disk_full && let Some(order) = self.clean_up_to(stable) {
            return order;
        }
        let (purge, goal) = (self.purge(retention, now), self.marks.goal.max(self.targets.goal));
        if self.is_underway() || self.marks.clean >= goal || stable < goal {
            return purge.unwrap_or(CompactionStep::Nothing);
        }
        let (horizon, now) = (self.targets.horizon, now.instant);
        match purge {
            None if self.marks.clean == self.marks.goal => {
                self.pause.for_slower_replicas(horizon, now).map(CompactionStep::WaitFor)
            }
            Some(CompactionStep::ConfirmSettings) => {
                purge.filter(|_| self.pause.for_controller(horizon, now))
            }
            _ => None,
        }
        .unwrap_or_else(|| self.clean(goal))
    }

    /// Like [`Self::step`], for a replica whose disk is too full to fill its gaps. It compacts what
    /// lies before `end`, which no gap may precede, and purges nothing.
    pub fn step_before_gap(&mut self, end: Offset, now: Instant) -> CompactionStep {
        let step = self.wait_for_last_pass(now).or_else(|| self.clean_up_to(end));
        step.unwrap_or(CompactionStep::Nothing)
    }

    fn wait_for_last_pass(&self, now: Instant) -> Option<CompactionStep> {
        match self.pass {
            Pass::Underway { .. } | Pass::Invalidated => Some(CompactionStep::Nothing),
            Pass::GivenUp { at } if now - at < RETRY_AFTER => {
                Some(CompactionStep::WaitFor(RETRY_AFTER - (now - at)))
            }
            Pass::None | Pass::GivenUp { .. } => None,
        }
    }

    /// Orders a pass that stops short of the goal, if that lies beyond `end`.
    fn clean_up_to(&mut self, end: Offset) -> Option<CompactionStep> {
        let goal = self.marks.goal.max(self.targets.goal).min(end);
        (self.marks.clean < goal).then(|| self.clean(goal))
    }

    fn clean(&mut self, goal: Offset) -> CompactionStep {
        self.marks.goal = self.marks.goal.max(goal);
        self.pass = Pass::Underway { purges: false };
        let dirty = self.marks.clean..goal;
        CompactionStep::Order(CompactionOrder { dirty, ..CompactionOrder::default() })
    }

    /// `None` if it can do nothing until every replica has reached this one's goal.
    fn purge(&mut self, retention: TombstoneRetention, now: ClusterNow) -> Option<CompactionStep> {
        let marks = &mut self.marks;
        if !marks.has_tombstones {
            return Some(CompactionStep::Nothing);
        }
        // A marker may be purged only once its records are gone from every replica, not just this
        // one.
        let are_all_as_clean = self.targets.horizon.min(marks.clean) >= marks.goal;
        // The cluster time has gone back, so the wait begins again.
        let is_ahead =
            |&mut (_, since): &mut (Offset, Timestamp)| since > now.latest + MOST_STAMP_LEAD;
        marks.agreed.take_if(is_ahead);
        self.unconfirmed.take_if(is_ahead);
        let begun = marks.agreed.or(self.unconfirmed.take());
        let (purge_before, since) =
            begun.or(are_all_as_clean.then_some((marks.clean, now.latest)))?;
        if marks.agreed.is_none() {
            match now.confirm(since) {
                Some(since) => marks.agreed = Some((purge_before, since)),
                None => self.unconfirmed = Some((purge_before, since)),
            }
        }
        let left = retention.age.saturating_sub(now.age_of(since));
        if !left.is_zero() {
            let wait = if marks.agreed.is_some() { left } else { left.min(CONFIRMED_AFTER) };
            return Some(CompactionStep::WaitFor(wait.max(SHORTEST_WAIT)));
        }
        if !are_all_as_clean {
            return None;
        }
        if !retention.is_confirmed {
            return Some(CompactionStep::ConfirmSettings);
        }
        self.pause = Pause::default();
        (marks.purged, self.pass) = (marks.clean, Pass::Underway { purges: true });
        let dirty = marks.clean..marks.clean;
        let order = CompactionOrder { dirty, purge_before, ..CompactionOrder::default() };
        Some(CompactionStep::Order(order))
    }

    pub fn finish(&mut self, done: Option<Compacted>, now: Instant) {
        let marks = &mut self.marks;
        match (std::mem::take(&mut self.pass), done) {
            (Pass::Underway { purges }, Some(done)) => {
                marks.clean = marks.clean.max(done.before);
                marks.goal = marks.goal.max(marks.clean);
                marks.has_tombstones = done.has_tombstones;
                if purges || !done.has_tombstones {
                    (marks.agreed, self.unconfirmed) = (None, None);
                }
            }
            _ => self.pass = Pass::GivenUp { at: now },
        }
    }

    /// Checks a chunk that begins at `from` against the marks of the replica that served it.
    pub fn judge(&self, from: Offset, source: &CompactionMarks) -> Fit {
        if source.clean.max(from) < self.marks.purged.max(source.purged) {
            Fit::SourceIsStale
        } else if from < source.purged && self.marks.clean < source.purged {
            Fit::OwnIsStaleBefore(source.purged)
        } else {
            Fit::Fits
        }
    }

    /// Where the replacement of stale records goes on, in a log that starts at `start`.
    pub fn replace_from(&self, start: Offset, source: &CompactionMarks) -> Offset {
        let usable = self.replaced.filter(|it| it.clean >= source.purged);
        usable.map_or(start, |it| it.end.max(start))
    }

    /// Returns the marks of a log whose records have been replaced up to `end`, by a chunk that begins
    /// no later than [`Self::replace_from`].
    pub fn begin_replacing(&mut self, end: Offset, source: &CompactionMarks) -> CompactionMarks {
        let earlier = self.replaced.filter(|it| it.clean >= source.purged);
        let clean = earlier.map_or(source.clean, |it| it.clean.min(source.clean));
        self.marks.goal = self.marks.goal.max(source.goal);
        self.invalidate_pass();
        let (own, reached) = (self.marks, end.min(source.purged));
        let (purged, has_tombstones) = (own.purged.max(reached), true);
        let marks =
            CompactionMarks { purged, clean: own.clean.max(reached), has_tombstones, ..own };
        self.replacing = Some((Replaced { end, clean }, marks));
        marks
    }

    pub fn is_replacing(&self) -> bool {
        self.replacing.is_some()
    }

    /// The offset before which a read may find tombstones and markers gone.
    pub fn may_be_purged_before(&self) -> Offset {
        self.replacing.map_or(self.marks, |(_, marks)| marks).purged
    }

    pub fn end_replacing(&mut self, is_stored: bool) {
        if let Some((replaced, marks)) = self.replacing.take().filter(|_| is_stored) {
            (self.replaced, self.marks) = (Some(replaced), marks);
        }
    }

    /// Updates the marks to describe this replica with the chunk stored. It must hold no record that
    /// [`Self::judge`] found stale.
    pub fn merge(&mut self, from: Offset, source: &CompactionMarks) {
        self.replaced = None;
        let marks = &mut self.marks;
        if from < source.purged {
            marks.purged = marks.purged.max(source.purged);
        }
        marks.clean = marks.clean.min(source.clean.max(from)).max(marks.purged);
        if from < source.goal {
            marks.goal = marks.goal.max(source.goal);
        }
        marks.has_tombstones |= from < marks.clean;
        for agreed in [&mut marks.agreed, &mut self.unconfirmed] {
            agreed.take_if(|(offset, _)| *offset > marks.clean);
        }
        self.invalidate_pass();
    }

    pub fn invalidate_pass(&mut self) {
        if self.is_underway() {
            self.pass = Pass::Invalidated;
        }
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::Interruption;

    use super::*;

    fn marks(purged: u64, clean: u64) -> CompactionMarks {
        let (purged, clean) = (Offset::new(purged), Offset::new(clean));
        CompactionMarks { purged, clean, goal: clean, ..CompactionMarks::default() }
    }

    #[test]
    fn a_chunk_that_may_hold_a_purged_key_is_refused() {
        let mut new = Compaction::default();
        new.merge(Offset::new(40), &marks(50, 80));

        assert_eq!(new.judge(Offset::ZERO, &marks(0, 30)), Fit::SourceIsStale);
        assert_eq!(new.judge(Offset::ZERO, &marks(0, 50)), Fit::Fits);
        assert_eq!(new.judge(Offset::new(50), &marks(0, 0)), Fit::Fits);
    }

    #[test]
    fn a_repair_from_a_dirtier_replica_has_to_be_compacted_again() {
        let (mut own, now) = (Compaction::new(marks(0, 80)), ClusterNow::default());
        own.merge(Offset::new(10), &marks(0, 30));

        let step = own.step(Offset::new(100), false, TombstoneRetention::default(), now);

        let dirty = Offset::new(30)..Offset::new(80);
        assert!(matches!(step, CompactionStep::Order(order) if order.dirty == dirty));
    }

    #[test]
    fn only_a_replica_on_a_full_disk_compacts_before_it_has_all_records_up_to_the_goal() {
        let (mut own, now, stable) =
            (Compaction::default(), ClusterNow::default(), Offset::new(50));
        own.targets.goal = Offset::new(80);
        let mut step = |is_full| own.step(stable, is_full, TombstoneRetention::default(), now);

        assert!(matches!(step(false), CompactionStep::Nothing));
        assert!(matches!(step(true), CompactionStep::Order(order) if order.dirty.end == stable));
    }

    fn at(seconds: i64) -> ClusterNow {
        ClusterNow::exactly(Instant::default(), Timestamp::new(1000 * seconds))
    }

    fn with_tombstones() -> Compaction {
        let mut own = Compaction::new(CompactionMarks { has_tombstones: true, ..marks(0, 80) });
        own.targets.horizon = own.marks.clean;
        own
    }

    /// Restarts the replica, and returns the second at which it first wants to purge.
    fn purges_after_restart(own: &Compaction, from: i64) -> Option<i64> {
        let mut own = Compaction { targets: own.targets, ..Compaction::new(own.marks) };
        (from..1000).find(|&it| matches!(step(&mut own, at(it)), CompactionStep::Order(_)))
    }

    fn step(own: &mut Compaction, now: ClusterNow) -> CompactionStep {
        let retention = TombstoneRetention { age: Duration::from_secs(20), is_confirmed: true };
        own.step(Offset::new(80), false, retention, now)
    }

    #[test]
    fn a_replica_that_wakes_from_a_suspension_and_dies_keeps_tombstones_for_their_whole_time() {
        let (mut own, length) = (with_tombstones(), Duration::from_secs(15));
        // It is truly second 115.
        step(&mut own, at(100));
        assert_eq!(purges_after_restart(&own, 116), Some(136));

        // It hears what it has missed, and dies before it can tell a controller.
        let mut now = at(116);
        now.adjustments.suspension = Interruption { stamps_before: now.latest, length };
        step(&mut own, now);
        assert_eq!(purges_after_restart(&own, 117), Some(135));
    }

    #[test]
    fn a_restart_does_not_begin_the_tombstones_time_again() {
        let mut own = with_tombstones();
        let first = step(&mut own, at(100));
        assert!(matches!(first, CompactionStep::WaitFor(it) if it <= Duration::from_secs(1)));
        step(&mut own, at(101));

        assert_eq!(purges_after_restart(&own, 110), Some(120));
    }

    #[test]
    fn tombstones_go_in_time_although_the_cluster_time_has_gone_back() {
        let mut own = with_tombstones();
        step(&mut own, at(90_000));
        step(&mut own, at(90_001));

        assert_eq!(purges_after_restart(&own, 100), Some(120));
    }

    /// Runs a replica whose passes take no time for an hour, under a new goal every second. Another
    /// takes `slow_pass` seconds to reach a goal. Returns the seconds of its passes, and of its purges.
    fn beside_a_slow_replica(slow_pass: i64, has_controller: bool) -> (Vec<i64>, Vec<i64>) {
        let (mut own, mut passes, mut purges) = (with_tombstones(), Vec::new(), Vec::new());
        let (mut slow_goal, mut is_confirmed) = (own.marks.clean, false);
        for second in 0..3600 {
            own.targets.goal = own.marks.clean + 1;
            if second % slow_pass == 0 {
                own.targets.horizon = std::mem::replace(&mut slow_goal, own.targets.goal);
            }
            let instant = Instant::default() + Duration::from_secs(second as u64);
            let now = ClusterNow::exactly(instant, Timestamp::new(1000 * second));
            let retention = TombstoneRetention { age: Duration::from_secs(20), is_confirmed };
            let step = own.step(Offset::MAX, false, retention, now);
            is_confirmed = has_controller && matches!(step, CompactionStep::ConfirmSettings);
            let CompactionStep::Order(order) = step else { continue };
            if order.dirty.is_empty() { &mut purges } else { &mut passes }.push(second);
            assert!(own.marks.purged <= own.targets.horizon, "the slow replica has become stale");
            own.finish(Some(Compacted { before: order.dirty.end, has_tombstones: true }), instant);
        }
        (passes, purges)
    }

    #[test]
    fn tombstones_are_purged_although_another_replica_is_always_a_goal_behind() {
        for slow_pass in [3, 30, 200] {
            let (_, purges) = beside_a_slow_replica(slow_pass, true);
            assert!(purges.first().is_some_and(|&it| it <= 20 + 10 * slow_pass), "{purges:?}");
        }
    }

    #[test]
    fn compaction_goes_on_beside_a_replica_that_never_ends_its_pass() {
        let (passes, purges) = beside_a_slow_replica(i64::MAX, true);
        assert!(passes.len() >= 3580 && purges.is_empty());
    }

    #[test]
    fn compaction_goes_on_while_no_controller_confirms_a_purge() {
        let (passes, purges) = beside_a_slow_replica(3, false);
        assert!(passes.len() >= 300 && purges.is_empty());
    }

    #[test]
    fn a_pass_proves_nothing_if_a_chunk_arrived_during_it() {
        let (mut own, now, goal) = (Compaction::default(), ClusterNow::default(), Offset::new(80));
        own.targets.goal = goal;
        own.step(goal, false, TombstoneRetention::default(), now);
        own.merge(Offset::new(10), &marks(0, 0));

        own.finish(Some(Compacted { before: goal, has_tombstones: false }), now.instant);

        assert_eq!(own.marks.clean, Offset::ZERO);
    }
}
