//! Works out when segments expire or are worth compacting. Acting on it is the leader's call.
//!
//! # Invariant
//!
//! Segments expire whole and oldest first, the one being written included. Missing history is taken
//! to be as young as it could be. A copy is looked at only when it has changed or one of its
//! segments has come of age.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::{Compaction, CopyId, Offset, Retention, Timestamp};

use crate::Completion;
use crate::catalog::Log;
use crate::policy::Policy;
use crate::segment::Origin;
use crate::shared::Shared;

/// A verdict is repeated, because the copy may not have been the leader when it was first told.
const TICKS_BETWEEN_REMINDERS: u32 = 3;
const AT_ONCE: Timestamp = Timestamp::new(i64::MIN);
const NEVER: Timestamp = Timestamp::new(i64::MAX);

#[derive(Default)]
pub struct Retainer {
    due_at: BTreeMap<CopyId, Timestamp>,
    due: BTreeSet<(Timestamp, CopyId)>,
}

impl Retainer {
    /// Has the copy looked at on the next tick.
    pub fn note_new_policy(&mut self, copy: CopyId) {
        self.schedule(copy, AT_ONCE);
    }

    pub fn review(
        &mut self,
        shared: &Shared,
        changed: impl Iterator<Item = CopyId>,
        now: Timestamp,
        out: &mut Vec<Completion>,
    ) {
        let due = self.due.iter().take_while(|(due_at, _)| *due_at <= now).map(|(_, copy)| *copy);
        let reminder = after(now, shared.options.tick * TICKS_BETWEEN_REMINDERS);
        for copy in due.chain(changed).collect::<BTreeSet<_>>() {
            let mut due_at = NEVER;
            for verdict in judge(shared, copy, &shared.policy(copy), now) {
                due_at = due_at.min(match verdict {
                    Verdict::NotBefore(time) => time,
                    Verdict::Now(completion) => {
                        out.push(completion);
                        reminder
                    }
                });
            }
            self.schedule(copy, due_at);
        }
    }

    fn schedule(&mut self, copy: CopyId, due_at: Timestamp) {
        if let Some(earlier) = self.due_at.remove(&copy) {
            self.due.remove(&(earlier, copy));
        }
        if due_at < NEVER {
            self.due_at.insert(copy, due_at);
            self.due.insert((due_at, copy));
        }
    }
}

enum Verdict {
    Now(Completion),
    NotBefore(Timestamp),
}

fn judge(shared: &Shared, copy: CopyId, policy: &Policy, now: Timestamp) -> Vec<Verdict> {
    let catalog = shared.catalog.lock();
    let Some(log) = catalog.logs().get(&copy) else { return Vec::new() };
    let mut verdicts = vec![judge_expiry(log, &policy.retention, now)];
    verdicts.extend(policy.compaction.map(|it| judge_dirt(log, &it, policy.segment_age(), now)));
    verdicts
}

/// As in Kafka, a segment goes for size only if what remains is still at least the limit.
fn judge_expiry(log: &Log, retention: &Retention, now: Timestamp) -> Verdict {
    let (mut before, mut remaining_bytes, mut kept_until) = (log.start, log.bytes(), NEVER);
    let mut expired = BTreeSet::new();
    for (extent, segment) in log.history.extents(Offset::ZERO..log.committed) {
        if expired.insert(segment.id) {
            remaining_bytes -= segment.size();
        }
        // The records of a gap would go with it, and may bear later times than its own.
        let follows_gap = extent.start > before;
        let time =
            if follows_gap { segment.latest_believed_time() } else { segment.retention_time() };
        let expires_at = retention.age.map_or(NEVER, |age| after(time, age));
        let is_surplus = retention.bytes.is_some_and(|limit| remaining_bytes >= limit);
        if expires_at >= now && !is_surplus && extent.end > log.start {
            kept_until = expires_at;
            break;
        }
        before = before.max(extent.end);
    }
    if before == log.start {
        return Verdict::NotBefore(kept_until);
    }
    Verdict::Now(Completion::Expired { copy: log.life.copy, before })
}

/// The segment that is being written is left alone until it is old enough to end.
fn judge_dirt(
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
        let is_open = !matches!(segment.origin, Origin::Fill | Origin::Compaction)
            && extents.peek().is_none();
        let ends_at = if is_open { after(segment.first_appended_at, segment_age) } else { AT_ONCE };
        let may_begin_at = ends_at.max(after(segment.last_appended_at, compaction.min_age));
        clean_bytes = clean_bytes.saturating_sub(segment.size());
        if ripe_at.is_none() && may_begin_at <= now {
            (before, dirty_bytes) = (extent.end, dirty_bytes + segment.size());
            overdue_at = overdue_at.min(after(segment.first_appended_at, compaction.max_age));
        } else {
            ripe_at.get_or_insert(may_begin_at);
        }
    }
    let needed = u64::from(compaction.dirty_thousandths) * (clean_bytes + dirty_bytes);
    if before > from && (1000 * dirty_bytes >= needed || overdue_at <= now) {
        return Verdict::Now(Completion::Compactable { copy: log.life.copy, before });
    }
    Verdict::NotBefore(ripe_at.unwrap_or(NEVER).min(overdue_at))
}

fn after(time: Timestamp, duration: Duration) -> Timestamp {
    Timestamp::new(time.get().saturating_add(duration.as_millis().try_into().unwrap_or(i64::MAX)))
}
