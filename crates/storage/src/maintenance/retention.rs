//! Works out when segments expire or are worth compacting. The partition's leader decides whether
//! to act on that.
//!
//! # Invariant
//!
//! Segments expire whole and oldest first, the active one included. One expires by age only when
//! its last append is that old by the cluster time, and its records' timestamps by the date.
//! Whatever is not known counts in favour of keeping records: those in a gap are taken to be as
//! young as they could be, and to have no size. A replica is checked only when it has changed or one
//! of its segments has reached an age limit, and every verdict is computed from scratch.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::{
    ClusterNow, Compaction, LeaderGaps, MOST_STAMP_LEAD, Offset, ReplicaId, Retention, Timestamp,
};

use crate::catalog::{Catalog, Log};
use crate::command::Completion;
use crate::segment::{Origin, Segment};

/// A replica with a verdict is checked again, because the broker drops a verdict that it cannot act
/// on at once.
const TICKS_BETWEEN_REMINDERS: usize = 3;
const AT_ONCE: Timestamp = Timestamp::new(i64::MIN);
const NEVER: Timestamp = Timestamp::new(i64::MAX);

#[derive(Default)]
pub struct Retainer {
    now: Option<ClusterNow>,
    /// For each replica with stamps from the future: an offset, and a cluster time by which all
    /// before it had been written. Such stamps are left by an outage of the controllers, and by
    /// a salvage.
    written_by: BTreeMap<ReplicaId, (Offset, Timestamp)>,
    /// Entries for `written_by` that await their time. The last one given may be older than they are.
    undated: BTreeMap<ReplicaId, Offset>,
    /// The replicas all of whose stamps have been looked at since the time was last set back or
    /// adjusted, and since their leader changed. A verdict looks at only the oldest, and the others
    /// would no longer be in the future when their turn came.
    surveyed: BTreeSet<ReplicaId>,
    leader_gaps: BTreeMap<ReplicaId, LeaderGaps>,
    due_at: BTreeMap<ReplicaId, Timestamp>,
    due: BTreeSet<(Timestamp, ReplicaId)>,
    /// The replicas that have had a verdict on each of the last ticks, oldest first. These wait by
    /// ticks, so that their next verdict comes even if the cluster time stands still.
    reminders: [BTreeSet<ReplicaId>; TICKS_BETWEEN_REMINDERS],
}

impl Retainer {
    /// Says at once if the replica is worth compacting now, and schedules a check for the next tick.
    pub fn note_new_policy(
        &mut self,
        catalog: &Catalog,
        replica_id: ReplicaId,
        out: &mut Vec<Completion>,
    ) {
        self.schedule(replica_id, AT_ONCE);
        if let Some(now) = self.now.filter(|_| catalog.policy(replica_id).compaction.is_some())
            && let Some(Verdict::Now(compactable)) = self.judge(catalog, replica_id, now).pop()
        {
            out.push(compactable);
        }
    }

    pub fn set_leader_gaps(&mut self, replica_id: ReplicaId, gaps: LeaderGaps) {
        self.leader_gaps.insert(replica_id, gaps);
        self.surveyed.remove(&replica_id);
        self.schedule(replica_id, AT_ONCE);
    }

    pub fn forget(&mut self, replica_id: ReplicaId) {
        self.leader_gaps.remove(&replica_id);
    }

    /// The replica's log is gone, and a new one may use its offsets again.
    pub fn forget_dates(&mut self, replica_id: ReplicaId) {
        self.written_by.remove(&replica_id);
        self.undated.remove(&replica_id);
        self.surveyed.remove(&replica_id);
    }

    pub fn set_time(&mut self, now: ClusterNow) {
        for (replica_id, end) in std::mem::take(&mut self.undated) {
            self.written_by.insert(replica_id, (end, now.latest));
            self.schedule(replica_id, AT_ONCE);
        }
        let before = self.now.replace(now);
        if before.is_none_or(|it| it.adjustments != now.adjustments || it.earliest > now.earliest) {
            self.surveyed.clear();
            let waiting = Vec::from_iter(self.due_at.keys().copied());
            waiting.into_iter().for_each(|replica_id| self.schedule(replica_id, AT_ONCE));
        }
    }

    pub fn review(
        &mut self,
        catalog: &Catalog,
        changed: impl Iterator<Item = ReplicaId>,
        out: &mut Vec<Completion>,
    ) {
        let now = self.now.unwrap_or(ClusterNow::exactly(Default::default(), Timestamp::MIN));
        let due = self
            .due
            .iter()
            .take_while(|(due_at, _)| *due_at <= now.earliest)
            .map(|(_, replica_id)| *replica_id);
        let reminded = std::mem::take(&mut self.reminders[0]);
        self.reminders.rotate_left(1);
        for replica_id in due.chain(changed).chain(reminded).collect::<BTreeSet<_>>() {
            self.reminders.iter_mut().for_each(|replicas| _ = replicas.remove(&replica_id));
            let mut due_at = NEVER;
            for verdict in self.judge(catalog, replica_id, now) {
                match verdict {
                    Verdict::Wait(Duration::MAX) => {}
                    Verdict::Wait(time) => due_at = due_at.min(now.earliest + time),
                    Verdict::Now(completion) => {
                        out.push(completion);
                        self.reminders[TICKS_BETWEEN_REMINDERS - 1].insert(replica_id);
                    }
                }
            }
            self.schedule(replica_id, due_at);
        }
    }

    fn schedule(&mut self, replica_id: ReplicaId, due_at: Timestamp) {
        if let Some(earlier) = self.due_at.remove(&replica_id) {
            self.due.remove(&(earlier, replica_id));
        }
        if due_at < NEVER {
            self.due_at.insert(replica_id, due_at);
            self.due.insert((due_at, replica_id));
        }
    }

    /// The verdict on expiry, and then any on compaction.
    fn judge(&mut self, catalog: &Catalog, replica_id: ReplicaId, now: ClusterNow) -> Vec<Verdict> {
        let Some(log) = catalog.logs().get(&replica_id) else { return Vec::new() };
        let written_by = self.written_by.get(&replica_id).copied();
        let gaps = self.leader_gaps.get(&replica_id).cloned().unwrap_or_default();
        let mut ages = Ages { now: now.across(&gaps), written_by, has_met_the_future: false };
        if self.surveyed.insert(replica_id) {
            for (_, segment) in log.history.extents(log.start..log.committed) {
                ages.date(segment.last_appended_at, segment);
            }
        }
        let policy = catalog.policy(replica_id);
        let compaction = policy
            .compaction
            .map(|it| judge_compaction(replica_id, log, &it, policy.segment_age(), &mut ages));
        let start =
            catalog.early_starts.get(&replica_id).map_or(log.start, |it| log.start.max(*it));
        let expiry = judge_expiry(replica_id, log, start, &policy.retention, gaps, &mut ages);
        if ages.has_met_the_future && self.now.is_some() {
            self.undated.insert(replica_id, log.committed);
        }
        [expiry].into_iter().chain(compaction).collect()
    }
}

enum Verdict {
    Now(Completion),
    Wait(Duration),
}

/// Measures the ages of one replica's segments.
struct Ages {
    now: ClusterNow,
    written_by: Option<(Offset, Timestamp)>,
    has_met_the_future: bool,
}

impl Ages {
    /// The stamp, or an earlier time by which its segment is known to have been written.
    fn date(&mut self, stamp: Timestamp, segment: &Segment) -> Timestamp {
        let known = self.written_by.filter(|&(end, _)| segment.end <= end);
        let stamp = known.map_or(stamp, |(_, time)| stamp.min(time));
        self.has_met_the_future |= stamp > self.now.latest + MOST_STAMP_LEAD;
        stamp
    }

    /// How long it is until a stamp in the segment has the given age.
    fn until(&mut self, age: Duration, stamp: Timestamp, segment: &Segment) -> Duration {
        let stamp = self.date(stamp, segment);
        age.saturating_sub(self.now.age_of(stamp))
    }

    /// How long it is until a segment is older than `age`. The records of a gap before it would be
    /// deleted with it, and may have later timestamps than its own.
    fn until_expiry(&mut self, age: Duration, segment: &Segment, follows_gap: bool) -> Duration {
        let stamp = self.date(segment.last_appended_at, segment);
        self.now.until_expiry(age, stamp, (!follows_gap).then_some(segment.greatest_time))
    }
}

/// What lies before `start` is deleted already, and so is no gap.
fn judge_expiry(
    replica_id: ReplicaId,
    log: &Log,
    start: Offset,
    retention: &Retention,
    leader_gaps: LeaderGaps,
    ages: &mut Ages,
) -> Verdict {
    let surplus_end = retention.bytes.map_or(start, |limit| surplus_end(log, limit).max(start));
    let (mut before, mut kept_for) = (surplus_end, Duration::MAX);
    let (mut held_end, mut follows_gap) = (before, false);
    for (extent, segment) in log.history.extents(before..log.committed) {
        let Some(age) = retention.age else { break };
        follows_gap |= extent.start > held_end;
        held_end = extent.end;
        // An empty segment has no time. It and any gap before it expire with the next segment that
        // has a batch.
        if segment.batch_bytes == 0 {
            continue;
        }
        let wait = ages.until_expiry(age, segment, follows_gap);
        if !wait.is_zero() {
            kept_for = wait;
            break;
        }
        (before, follows_gap) = (extent.end, false);
    }
    if before == start {
        return Verdict::Wait(kept_for);
    }
    let surplus_end = if surplus_end > start { surplus_end } else { Offset::ZERO };
    Verdict::Now(Completion::Expired {
        replica_id,
        before,
        surplus_end,
        retention: *retention,
        leader_gaps,
    })
}

/// The end of the segments that exceed `retention.bytes`. As in Kafka, at least `limit` bytes must
/// remain.
///
/// Only a segment whose extent covers all of it counts. Part of any other is corrupt, or has been
/// replaced by a repair or by compaction, and the size of the rest is not known.
fn surplus_end(log: &Log, limit: u64) -> Offset {
    let mut later_bytes = 0;
    for (extent, segment) in log.history.extents(log.start..log.committed).rev() {
        if later_bytes >= limit {
            return extent.end;
        }
        later_bytes += if extent == segment.range() { segment.batch_bytes } else { 0 };
    }
    log.start
}

/// Whether the log is worth compacting. The active segment is left alone until it is old enough to
/// roll. Compaction also stops at a gap, since the age of its records is not known.
fn judge_compaction(
    replica_id: ReplicaId,
    log: &Log,
    compaction: &Compaction,
    segment_age: Duration,
    ages: &mut Ages,
) -> Verdict {
    let from = log.marks.clean.max(log.start);
    let (mut before, mut dirty_bytes, mut clean_bytes) = (from, 0, log.history.bytes());
    let (mut ripe_in, mut overdue_in) = (None, Duration::MAX);
    let mut extents = log.history.extents(from..log.committed).peekable();
    while let Some((extent, segment)) = extents.next() {
        let is_open = segment.origin == Origin::Append && extents.peek().is_none();
        let open_for = if is_open { segment_age } else { Duration::ZERO };
        let may_begin_in = ages
            .until(open_for, segment.first_appended_at, segment)
            .max(ages.until(compaction.min_age, segment.last_appended_at, segment));
        clean_bytes = clean_bytes.saturating_sub(segment.size());
        if extent.start > before && ripe_in.is_none() {
            break;
        } else if ripe_in.is_none() && may_begin_in.is_zero() {
            (before, dirty_bytes) = (extent.end, dirty_bytes + segment.size());
            let own = ages.until(compaction.max_age, segment.first_appended_at, segment);
            overdue_in = overdue_in.min(own);
        } else {
            ripe_in.get_or_insert(may_begin_in);
        }
    }
    let needed = u64::from(compaction.dirty_thousandths) * (clean_bytes + dirty_bytes);
    if before > from && (1000 * dirty_bytes >= needed || overdue_in.is_zero()) {
        return Verdict::Now(Completion::Compactable {
            replica_id,
            before,
            compaction: *compaction,
        });
    }
    Verdict::Wait(ripe_in.unwrap_or(Duration::MAX).min(overdue_in))
}
