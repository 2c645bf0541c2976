//! Works out when segments expire or are worth compacting. The partition's leader decides whether
//! to act on that.
//!
//! # Invariant
//!
//! Segments expire whole and oldest first, the active one included. Whatever is not known counts in
//! favour of keeping records: those in a gap are taken to be as young as they could be, and to have
//! no size. A replica is checked only when it has changed or one of its segments has reached an age
//! limit, and every verdict is computed from scratch.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::{Compaction, Offset, ReplicaId, Retention, Timestamp};

use crate::catalog::{Catalog, Log};
use crate::command::Completion;
use crate::segment::Origin;

/// A replica with a verdict is checked again, because the broker drops a verdict that it cannot act
/// on at once.
const TICKS_BETWEEN_REMINDERS: usize = 3;
const AT_ONCE: Timestamp = Timestamp::new(i64::MIN);
const NEVER: Timestamp = Timestamp::new(i64::MAX);

#[derive(Default)]
pub struct Retainer {
    due_at: BTreeMap<ReplicaId, Timestamp>,
    due: BTreeSet<(Timestamp, ReplicaId)>,
    /// The replicas that have had a verdict on each of the last ticks, oldest first. These wait by
    /// ticks, so that a wall clock which was ahead does not put their next verdict off.
    reminders: [BTreeSet<ReplicaId>; TICKS_BETWEEN_REMINDERS],
}

impl Retainer {
    /// Schedules a check of the replica for the next tick.
    pub fn note_new_policy(&mut self, replica_id: ReplicaId) {
        self.schedule(replica_id, AT_ONCE);
    }

    pub fn review(
        &mut self,
        catalog: &Catalog,
        changed: impl Iterator<Item = ReplicaId>,
        now: Timestamp,
        out: &mut Vec<Completion>,
    ) {
        let due = self
            .due
            .iter()
            .take_while(|(due_at, _)| *due_at <= now)
            .map(|(_, replica_id)| *replica_id);
        let reminded = std::mem::take(&mut self.reminders[0]);
        self.reminders.rotate_left(1);
        for replica_id in due.chain(changed).chain(reminded).collect::<BTreeSet<_>>() {
            self.reminders.iter_mut().for_each(|replicas| _ = replicas.remove(&replica_id));
            let mut due_at = NEVER;
            for verdict in judge(catalog, replica_id, now) {
                match verdict {
                    Verdict::NotBefore(time) => due_at = due_at.min(time),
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
}

enum Verdict {
    Now(Completion),
    NotBefore(Timestamp),
}

fn judge(catalog: &Catalog, replica_id: ReplicaId, now: Timestamp) -> Vec<Verdict> {
    let Some(log) = catalog.logs().get(&replica_id) else { return Vec::new() };
    let policy = catalog.policy(replica_id);
    let compaction = policy
        .compaction
        .map(|it| judge_compaction(replica_id, log, &it, policy.segment_age(), now));
    [judge_expiry(replica_id, log, &policy.retention, now)].into_iter().chain(compaction).collect()
}

fn judge_expiry(
    replica_id: ReplicaId,
    log: &Log,
    retention: &Retention,
    now: Timestamp,
) -> Verdict {
    let surplus_end = retention.bytes.map_or(log.start, |limit| surplus_end(log, limit));
    let (mut before, mut kept_until) = (surplus_end, NEVER);
    let (mut held_end, mut follows_gap) = (before, false);
    for (extent, segment) in log.history.extents(before..log.committed) {
        follows_gap |= extent.start > held_end;
        held_end = extent.end;
        // The records of a gap would be deleted with this segment, and may have later timestamps
        // than its own.
        let time =
            if follows_gap { segment.latest_plausible_time() } else { segment.retention_time() };
        // An empty segment has no time. It and any gap before it expire with the next segment that
        // has a batch.
        let Some(time) = time else { continue };
        let expires_at = retention.age.map_or(NEVER, |age| after(time, age));
        if expires_at >= now {
            kept_until = expires_at;
            break;
        }
        (before, follows_gap) = (extent.end, false);
    }
    if before == log.start {
        return Verdict::NotBefore(kept_until);
    }
    Verdict::Now(Completion::Expired { replica_id, before, retention: *retention })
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
    now: Timestamp,
) -> Verdict {
    let from = log.marks.clean.max(log.start);
    let (mut before, mut dirty_bytes, mut clean_bytes) = (from, 0, log.history.bytes());
    let (mut ripe_at, mut overdue_at) = (None, NEVER);
    let mut extents = log.history.extents(from..log.committed).peekable();
    while let Some((extent, segment)) = extents.next() {
        let is_open = segment.origin == Origin::Append && extents.peek().is_none();
        let ends_at = if is_open { after(segment.first_appended_at, segment_age) } else { AT_ONCE };
        // Without `min.compaction.lag.ms` the time is ignored, so that a timestamp from a wrong
        // clock delays nothing.
        let lag = Some(compaction.min_age).filter(|lag| !lag.is_zero());
        let may_begin_at =
            ends_at.max(lag.map_or(AT_ONCE, |it| after(segment.last_appended_at, it)));
        clean_bytes = clean_bytes.saturating_sub(segment.size());
        if extent.start > before && ripe_at.is_none() {
            break;
        } else if ripe_at.is_none() && may_begin_at <= now {
            (before, dirty_bytes) = (extent.end, dirty_bytes + segment.size());
            overdue_at = overdue_at.min(after(segment.first_appended_at, compaction.max_age));
        } else {
            ripe_at.get_or_insert(may_begin_at);
        }
    }
    let needed = u64::from(compaction.dirty_thousandths) * (clean_bytes + dirty_bytes);
    if before > from && (1000 * dirty_bytes >= needed || overdue_at <= now) {
        return Verdict::Now(Completion::Compactable {
            replica_id,
            before,
            compaction: *compaction,
        });
    }
    Verdict::NotBefore(ripe_at.unwrap_or(NEVER).min(overdue_at))
}

fn after(time: Timestamp, duration: Duration) -> Timestamp {
    Timestamp::new(time.get().saturating_add(duration.as_millis().try_into().unwrap_or(i64::MAX)))
}
