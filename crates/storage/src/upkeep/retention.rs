//! Works out when segments end, expire or are worth compacting. Acting on it is the leader's call.
//!
//! # Invariant
//!
//! Segments expire whole and oldest first, the one being written included. A copy is looked at
//! only when it has changed or one of its segments has come of age.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::{Compaction, CopyId, Offset, Retention, Timestamp};
use hawser_protocol::batch::Batch;

use crate::catalog::Log;
use crate::segment::{Origin, Segment};
use crate::shared::{Policy, Shared};
use crate::{Completion, Options};

/// A verdict is repeated, because the copy may not have been the leader when it was first told.
const TICKS_BETWEEN_REMINDERS: u32 = 3;
const AT_ONCE: Timestamp = Timestamp::new(i64::MIN);
const NEVER: Timestamp = Timestamp::new(i64::MAX);

#[derive(Default)]
pub struct Retainer {
    copies: BTreeMap<CopyId, Watched>,
    due: BTreeSet<(Timestamp, CopyId)>,
}

struct Watched {
    policy: Policy,
    due_at: Timestamp,
}

#[derive(Clone, Copy)]
pub struct SegmentLimits {
    bytes: u64,
    age: Duration,
}

impl SegmentLimits {
    /// How many of these batches a segment may take. A new or empty one takes at least the first.
    pub fn count_admitted<'a>(
        self,
        segment: Option<&Segment>,
        batches: impl IntoIterator<Item = &'a Batch>,
    ) -> usize {
        let mut bytes = segment.map_or(0, |segment| segment.bytes);
        let mut begun_at = segment.filter(|_| bytes > 0).map(|segment| segment.first_appended_at);
        let is_admitted = |batch: &&Batch| {
            let (is_first, appended_at) = (bytes == 0, batch.header.appended_at);
            bytes += batch.size() as u64;
            let is_young = appended_at - *begun_at.get_or_insert(appended_at) < self.age;
            is_first || is_young && bytes <= self.bytes
        };
        batches.into_iter().take_while(is_admitted).count()
    }
}

impl Policy {
    fn segment_age(&self) -> Duration {
        self.compaction.map_or(Duration::MAX, |it| it.max_age).min(self.retention.segment_age)
    }
}

impl Retainer {
    pub fn set(&mut self, copy: CopyId, policy: Option<Policy>) {
        self.schedule(copy, NEVER);
        self.copies.remove(&copy);
        self.copies.extend(policy.map(|policy| (copy, Watched { policy, due_at: NEVER })));
        self.schedule(copy, AT_ONCE);
    }

    pub fn limits(&self, copy: CopyId, options: &Options) -> SegmentLimits {
        let policy = self.copies.get(&copy).map(|watched| watched.policy);
        let bytes = policy.map_or(u64::MAX, |policy| policy.retention.segment_bytes);
        let age = policy.map_or(Duration::MAX, |policy| policy.segment_age());
        SegmentLimits { bytes: bytes.min(options.segment_bytes), age }
    }

    /// Compaction merges old with new, unless that would keep the old from expiring.
    pub fn limits_when_compacting(&self, copy: CopyId, options: &Options) -> SegmentLimits {
        let limits = self.limits(copy, options);
        let expires = self.copies.get(&copy).is_some_and(|it| it.policy.retention.age.is_some());
        if expires { limits } else { SegmentLimits { age: Duration::MAX, ..limits } }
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
            let Some(policy) = self.copies.get(&copy).map(|it| it.policy) else { continue };
            let mut due_at = NEVER;
            for verdict in judge(shared, copy, &policy, now) {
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
        let Some(watched) = self.copies.get_mut(&copy) else { return };
        self.due.remove(&(std::mem::replace(&mut watched.due_at, due_at), copy));
        self.due.extend((due_at < NEVER).then_some((due_at, copy)));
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
            remaining_bytes -= segment.bytes;
            let expires_at =
                retention.age.map_or(NEVER, |age| after(segment.retention_time(), age));
            let is_surplus = retention.bytes.is_some_and(|limit| remaining_bytes >= limit);
            if expires_at >= now && !is_surplus && extent.end > log.start {
                kept_until = expires_at;
                break;
            }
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
        let is_open = segment.origin == Origin::Journal && extents.peek().is_none();
        let ends_at = if is_open { after(segment.first_appended_at, segment_age) } else { AT_ONCE };
        let may_begin_at = ends_at.max(after(segment.last_appended_at, compaction.min_age));
        clean_bytes = clean_bytes.saturating_sub(segment.bytes);
        if ripe_at.is_none() && may_begin_at <= now {
            (before, dirty_bytes) = (extent.end, dirty_bytes + segment.bytes);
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
