//! The log's part in compaction. The rules themselves are in [`crate::compaction`].
//!
//! # Invariant
//!
//! No batch is served of an aborted transaction that the producer state has forgotten. A replica
//! forgets only those that it has removed. But a jump may bring it the list of a leader that has
//! compacted further, and what it holds from before that list is then a gap.

use std::collections::BTreeSet;
use std::ops::Range;

use hawser_model::{ClusterNow, CompactionMarks, Instant, Offset, ProducerId};
use hawser_protocol::batch::{Batch, Stamp};
use hawser_protocol::peer::backfill::{Chunk, Provenance};
use hawser_storage::{Change, Compacted};

use super::Log;
use crate::compaction::{CompactionStep, Fit, TombstoneRetention};

impl Log {
    pub fn marks(&self) -> CompactionMarks {
        self.compaction.marks
    }

    /// The new compaction goal for all replicas, given that the leader's disk finds it worth
    /// compacting up to `before`. There is none until the leader has reached the previous goal.
    ///
    /// The goal stops before any open transaction. It also stops before an aborted transaction
    /// whose marker ends the log, because compaction never removes a partition's last record, and
    /// before one that an operator may be about to hide.
    pub fn next_compaction_goal(&self, before: Offset) -> Option<Offset> {
        let last_aborted = self.producer_state.transactions.last_aborted();
        let final_abort = last_aborted.filter(|it| it.marker + 1 == self.committed);
        let limit = final_abort.map_or(Offset::MAX, |it| it.first).min(self.bounds().last_stable);
        let torn = self.torn_transactions().into_iter().flatten().map(|it| it.offsets.start);
        let limit = torn.filter(|&it| it >= self.compaction.targets.goal).fold(limit, Offset::min);
        let (goal, last_goal) = (before.min(limit), self.compaction.targets.goal);
        (self.marks().clean == last_goal && goal > last_goal.max(self.start)).then_some(goal)
    }

    /// See [`hawser_protocol::peer::control::Torn::compaction_goal`].
    pub fn compaction_goal_at_gaps(&self) -> Offset {
        let goal = self.marks().goal.max(self.compaction.targets.goal);
        if self.gaps().is_empty() && self.severed.is_empty() { Offset::ZERO } else { goal }
    }

    /// See [`hawser_protocol::peer::control::Torn::partly_compacted`].
    pub fn partly_compacted_at_gaps(&self) -> Option<Range<Offset>> {
        (!self.gaps().is_empty()).then(|| self.marks().clean..self.marks().goal)
    }

    /// Sets the goal that [`Self::next_compaction_goal`] gives. For a leader only.
    pub fn raise_compaction_goal(&mut self, before: Offset) {
        if let Some(goal) = self.next_compaction_goal(before) {
            self.compaction.targets.goal = goal;
        }
    }

    /// Decides the next step of compaction. If that is an order, the caller must send it to the
    /// disk after the changes that this call queues.
    pub fn compact(
        &mut self,
        is_disk_full: bool,
        retention: TombstoneRetention,
        now: ClusterNow,
    ) -> CompactionStep {
        if self.producer_state_is_lost()
            || self.has_unmarked_transaction()
            || self.goal_covers_a_doubt()
            || self.compaction.is_replacing()
        {
            return CompactionStep::Nothing;
        }
        let (earlier, stable) = (self.marks(), self.bounds().last_stable);
        let mut step = match self.gaps().first().map(|gap| gap.start) {
            None => self.compaction.step(stable, is_disk_full, retention, now),
            Some(gap) if is_disk_full && gap > self.start => {
                self.compaction.step_before_gap(stable.min(gap), now.instant)
            }
            Some(_) => return CompactionStep::Nothing,
        };
        if let CompactionStep::Order(order) = &mut step {
            // The markers of transactions in the dirty range may lie beyond that range.
            self.note_commit();
            self.save_beyond(order.dirty.end);
            let aborted = self.producer_state.transactions.aborted_within(order.dirty.clone());
            let aborted = aborted.iter().filter(|it| !self.is_overruled(it.producer, it.marker));
            order.aborted = aborted.map(|it| (it.producer, it.first..it.marker)).collect();
            let hidden = self.written_off.iter().flat_map(|it| it.hidden_if(true));
            let hidden = hidden.filter(|it| it.overlaps(&order.dirty));
            order.aborted.extend(hidden.map(|it| (it.producer, it.offsets.clone())));
            order.written_off = self.given_up().to_vec();
        }
        if self.marks() != earlier {
            self.note_marks();
        }
        step
    }

    /// Whether a transaction has been put in doubt within the goal, before this replica has compacted it.
    fn goal_covers_a_doubt(&self) -> bool {
        let dirty =
            self.marks().clean.max(self.start)..self.marks().goal.max(self.compaction.targets.goal);
        let written_off = self.written_off.as_ref().filter(|_| !dirty.is_empty());
        written_off.is_some_and(|it| it.undecided_from(dirty.start) < dirty.end)
    }

    /// The first gap, if only that keeps records after it from being compacted. There is none while a
    /// pass is under way, which a chunk would make the disk abandon.
    pub fn gap_in_the_way(&self) -> Option<Range<Offset>> {
        let reach = self.compaction.targets.goal.min(self.stored_end());
        self.gaps().first().filter(|gap| gap.end < reach && !self.compaction.is_underway()).cloned()
    }

    /// `level` is the cluster's.
    pub fn compacted(&mut self, done: Option<Compacted>, now: Instant) {
        let earlier = self.marks();
        self.compaction.finish(done, now);
        self.forget_before(self.marks().clean);
        if self.marks() != earlier {
            self.note_marks();
        }
        // No record that was aborted before `purged` is left here, and none will be admitted.
        let purged = self.marks().purged;
        if self.is_complete() && self.producer_state.transactions.forget_before(purged) {
            self.save_in_full();
        }
    }

    /// See [`Transactions::listed_from`](crate::producer_state::Transactions::listed_from).
    pub fn aborted_listed_from(&self) -> Offset {
        self.producer_state.transactions.listed_from()
    }

    /// No read that has ended can have missed a transaction marker from this offset on because it was purged or deleted.
    pub fn unpurged_from(&self) -> Offset {
        let purged = self.compaction.may_be_purged_before().max(self.marks().purged);
        purged.max(self.aborted_listed_from()).max(self.start)
    }

    /// Cuts a range short at the first gap. The disk may still hold stale records there, which must
    /// not be served.
    pub fn up_to_gap(&self, range: Range<Offset>) -> Range<Offset> {
        let gap = self.gaps().iter().find(|gap| gap.end > range.start);
        range.start..gap.map_or(range.end, |gap| gap.start.min(range.end))
    }

    /// The run of offsets around the start of this range that the log cannot serve, if there is one.
    pub fn lacked_at(&self, range: &Range<Offset>) -> Option<Range<Offset>> {
        // A batch that is not known to be committed may still be served to those who know its epoch.
        let beyond = [self.end()..Offset::MAX, range.start.max(self.stored_end())..range.end];
        let runs = [Offset::ZERO..self.start].into_iter().chain(self.gaps().iter().cloned());
        runs.chain(beyond).find(|it| it.contains(&range.start))
    }

    /// Describes a chunk for the replica that backfills it. `earlier` is what this replica's marks
    /// were when the read of the chunk began.
    pub fn provenance(&self, earlier: CompactionMarks) -> Provenance {
        let (clean, purged) =
            (earlier.clean.min(self.marks().clean), self.compaction.may_be_purged_before());
        let marks = CompactionMarks { clean, purged, ..self.marks() };
        Provenance { marks, is_complete: self.gaps().is_empty() }
    }

    /// Whether a backfilled chunk may be stored. If so, the caller must send it to the disk after
    /// the changes that this call queues.
    pub fn admit(&mut self, chunk: &Chunk, source: &Provenance) -> bool {
        let (from, earlier) = (chunk.range.start, self.marks());
        let Some(marks) = self.marks_of(source, from) else { return false };
        match self.compaction.judge(from, &marks) {
            Fit::Fits => {}
            // No other source fits afterwards, so this one must have every record.
            Fit::OwnIsStaleBefore(before)
                if source.is_complete
                    && before <= self.committed
                    && !self.holds_any_before(before) =>
            {
                self.discard_before(before)
            }
            Fit::OwnIsStaleBefore(_) | Fit::SourceIsStale => return false,
        }
        self.save_beyond(marks.goal.min(chunk.range.end));
        self.compaction.merge(from, &marks);
        // Writing the marks, even unchanged, makes the disk abandon a pass that is under way.
        if self.marks() != earlier || self.compaction.is_underway() {
            self.note_marks();
        }
        true
    }

    /// The stale records that this source's must replace, before it can fill a gap among them.
    pub fn to_replace(&self, source: &Provenance) -> Option<Range<Offset>> {
        let marks = self.marks_of(source, self.start)?;
        let Fit::OwnIsStaleBefore(before) = self.compaction.judge(self.start, &marks) else {
            return None;
        };
        (before <= self.committed && self.holds_any_before(before))
            .then(|| self.compaction.replace_from(self.start, &marks)..before)
    }

    /// Takes a chunk that covers the front of [`Self::to_replace`], and returns the marks that the
    /// disk must record with it. The caller must send both after the changes that this call queues.
    pub fn admit_replacement(
        &mut self,
        chunk: &Chunk,
        source: &Provenance,
    ) -> Option<CompactionMarks> {
        let stale = self.to_replace(source)?;
        let marks = self.marks_of(source, self.start)?;
        if !chunk.range.contains(&stale.start) || chunk.range.end > self.committed {
            return None;
        }
        // What is withheld lies in a gap, and a restart would withhold its replacement too.
        let listed_from = self.aborted_listed_from();
        if self.marks().clean.max(self.start) < listed_from {
            self.discard_before(listed_from);
            self.compaction.merge(self.start, &CompactionMarks { purged: listed_from, ..marks });
        }
        self.note_commit();
        self.save_beyond(chunk.range.end);
        let later = self.compaction.begin_replacing(chunk.range.end, &marks);
        self.note_marks();
        Some(later)
    }

    /// The marks by which to judge the source's chunk at `from`. `None` if none can be taken.
    fn marks_of(&self, source: &Provenance, from: Offset) -> Option<CompactionMarks> {
        let (marks, listed_from) = (source.marks, self.aborted_listed_from());
        // This makes what is withheld count as stale.
        let purged = marks.purged.max(listed_from.min(marks.clean));
        (marks.clean.max(from) >= listed_from && !self.compaction.is_replacing())
            .then_some(CompactionMarks { purged, ..marks })
    }

    /// Has the disk drop what it still has of the gap at the log's start.
    fn discard_before(&mut self, before: Offset) {
        assert!(!self.holds_any_before(before), "no record that can be served is discarded");
        self.note_commit();
        self.save_beyond(before);
        self.forgotten = self.forgotten.max(before);
        self.changes.push(Change::Forget { replica_id: self.replica_id, before });
    }

    /// The offset before which this replica takes no chunk from that source, if there is one.
    pub fn purged_beyond(&self, source: &Provenance) -> Option<Offset> {
        let purged = self.marks().purged.max(self.aborted_listed_from());
        (source.marks.clean < purged).then_some(purged)
    }

    fn holds_any_before(&self, offset: Offset) -> bool {
        let first = self.gaps().first().filter(|gap| gap.start <= self.start);
        first.map_or(self.start, |gap| gap.end) < offset
    }

    /// Whether the disk may be offered a batch of a chunk that was refused, in case it is the very one
    /// that it has found corrupt. Not if the log has discarded those offsets as stale.
    pub fn may_mend(&self, batch: &Batch) -> bool {
        batch.header.base >= self.forgotten
    }

    /// Returns an empty chunk for a gap whose loss an operator has accepted. The caller must send
    /// it to the disk after the changes that this call queues. Readers then skip the range, as they
    /// skip records that compaction has removed.
    pub fn write_off(&mut self, given_up: &[Range<Offset>]) -> Option<Chunk> {
        let range = given_up.iter().find_map(|given_up| {
            let after = self.gaps().partition_point(|gap| gap.end <= given_up.start);
            let gap = self.gaps().get(after)?;
            let end = gap.end.min(given_up.end).min(self.stored_end());
            Some(gap.start.max(given_up.start)..end).filter(|range| !range.is_empty())
        })?;
        self.save_beyond(range.end);
        let chunk = Chunk { range, batches: Vec::new() };
        let mut source = self.provenance(self.marks());
        let listed_from = self.aborted_listed_from();
        // What is withheld is given up with the rest, and must leave the disk.
        if source.marks.clean.max(chunk.range.start) < listed_from {
            let goal = source.marks.goal.max(listed_from);
            let marks = CompactionMarks { clean: listed_from, goal, ..source.marks };
            source = Provenance { marks, is_complete: true };
        }
        self.admit(&chunk, &source).then_some(chunk)
    }

    /// The aborted transactions for a `read_committed` fetch response with these batches: the
    /// producer and offset of the first batch that each has among them, ascending by offset.
    ///
    /// KafkaJS consumes only one entry of that list at each record. Given the offset of an earlier
    /// batch, which was written off or is before the fetch, it would fall behind and show aborted
    /// records.
    ///
    /// A transaction whose marker was purged or written off would seem never to end, so the batches
    /// are cut short where its marker was. The work is one lookup for each batch, however many
    /// transactions the log has aborted.
    pub fn aborted_among(&self, batches: &mut Vec<Batch>) -> Vec<(ProducerId, Offset)> {
        Self::aborted_by(batches, |id, offset| {
            let marker = self.producer_state.transactions.abort_marker_of(id, offset);
            marker.filter(|&marker| !self.is_overruled(id, marker))
        })
    }

    /// The aborted transactions that reach into `range`, from their first batch to their marker.
    pub fn aborted_within(&self, range: Range<Offset>) -> Vec<(ProducerId, Range<Offset>)> {
        let all = self.producer_state.transactions.aborted_within(range).into_iter();
        let standing = all.filter(|it| !self.is_overruled(it.producer, it.marker));
        standing.map(|it| (it.producer, it.first..it.marker)).collect()
    }

    /// [`Self::aborted_among`], given the abort marker, if any, for a producer's batch at an offset.
    pub fn aborted_by(
        batches: &mut Vec<Batch>,
        marker_of: impl Fn(ProducerId, Offset) -> Option<Offset>,
    ) -> Vec<(ProducerId, Offset)> {
        let (mut aborted, mut awaited_markers) = (Vec::new(), BTreeSet::new());
        let cut = batches.iter().position(|Batch { header, .. }| {
            if awaited_markers.first().is_some_and(|&(marker, _)| marker < header.base) {
                return true;
            }
            let Some(Stamp { id, .. }) = header.contents.producer else { return false };
            if let Some(marker) = marker_of(id, header.base)
                && awaited_markers.insert((marker, id))
            {
                aborted.push((id, header.base));
            }
            awaited_markers.remove(&(header.base, id));
            false
        });
        batches.truncate(cut.unwrap_or(batches.len()));
        aborted
    }

    fn note_marks(&mut self) {
        self.changes.push(Change::Mark { replica_id: self.replica_id, marks: self.marks() });
    }
}
