//! Works out when segments end and when they expire. Deletes nothing: that is the leader's call.
//!
//! # Invariant
//!
//! Segments expire whole and oldest first, the one being written included. A copy is looked at
//! only when it has changed or its oldest segment has come of age.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::{CopyId, Offset, Retention, Timestamp};
use hawser_protocol::batch::Batch;

use crate::catalog::Log;
use crate::shared::Shared;
use crate::{Completion, Options};

/// An expiry is repeated, because the copy may not have been the leader when it was first told.
const TICKS_BETWEEN_REMINDERS: u32 = 3;
const AT_ONCE: Timestamp = Timestamp::new(i64::MIN);

#[derive(Default)]
pub struct Retainer {
    copies: BTreeMap<CopyId, Watched>,
    due: BTreeSet<(Timestamp, CopyId)>,
}

struct Watched {
    retention: Retention,
    due_at: Option<Timestamp>,
}

#[derive(Clone, Copy)]
pub struct SegmentLimits {
    pub bytes: u64,
    age: Duration,
}

impl SegmentLimits {
    /// Whether a segment of this size, begun at this time, may take the batch too.
    pub fn admit(self, bytes: u64, begun_at: Timestamp, batch: &Batch) -> bool {
        let is_young = batch.header.appended_at - begun_at < self.age;
        bytes == 0 || is_young && bytes + batch.size() as u64 <= self.bytes
    }
}

impl Retainer {
    pub fn set(&mut self, copy: CopyId, retention: Option<Retention>) {
        self.schedule(copy, None);
        self.copies.remove(&copy);
        self.copies.extend(retention.map(|retention| (copy, Watched { retention, due_at: None })));
        self.schedule(copy, Some(AT_ONCE));
    }

    pub fn limits(&self, copy: CopyId, options: &Options) -> SegmentLimits {
        let retention = self.copies.get(&copy).map(|watched| watched.retention);
        SegmentLimits {
            bytes: retention.map_or(u64::MAX, |it| it.segment_bytes).min(options.segment_bytes),
            age: retention.map_or(Duration::MAX, |it| it.segment_age),
        }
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
            let Some(watched) = self.copies.get(&copy) else { continue };
            let catalog = shared.catalog.lock();
            let judged = catalog.logs().get(&copy).map(|log| judge(log, &watched.retention, now));
            drop(catalog);
            match judged {
                Some(Verdict::ExpiredBefore(before)) => {
                    out.push(Completion::Expired { copy, before });
                    self.schedule(copy, Some(reminder));
                }
                Some(Verdict::KeptUntil(time)) => self.schedule(copy, time),
                None => self.schedule(copy, None),
            }
        }
    }

    fn schedule(&mut self, copy: CopyId, due_at: Option<Timestamp>) {
        let Some(watched) = self.copies.get_mut(&copy) else { return };
        if let Some(earlier) = std::mem::replace(&mut watched.due_at, due_at) {
            self.due.remove(&(earlier, copy));
        }
        self.due.extend(due_at.map(|due_at| (due_at, copy)));
    }
}

enum Verdict {
    ExpiredBefore(Offset),
    KeptUntil(Option<Timestamp>),
}

/// As in Kafka, a segment goes for size only if what remains is still at least the limit.
fn judge(log: &Log, retention: &Retention, now: Timestamp) -> Verdict {
    let (mut before, mut remaining_bytes, mut kept_until) = (log.start, log.bytes(), None);
    let mut expired = BTreeSet::new();
    for (extent, segment) in log.history.extents(Offset::ZERO..log.committed) {
        if expired.insert(segment.id) {
            remaining_bytes -= segment.bytes;
            let expires_at = retention.age.map(|age| after(segment.retention_time(), age));
            let is_old = expires_at.is_some_and(|time| time < now);
            let is_surplus = retention.bytes.is_some_and(|limit| remaining_bytes >= limit);
            if !(is_old || is_surplus || extent.end <= log.start) {
                kept_until = expires_at;
                break;
            }
        }
        before = before.max(extent.end);
    }
    if before > log.start { Verdict::ExpiredBefore(before) } else { Verdict::KeptUntil(kept_until) }
}

fn after(time: Timestamp, duration: Duration) -> Timestamp {
    Timestamp::new(time.get().saturating_add(duration.as_millis().try_into().unwrap_or(i64::MAX)))
}
