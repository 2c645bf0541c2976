//! How far a log's start may have moved.
//!
//! # Invariant
//!
//! No start is published, given to a disk or told to a client that passes a record unless a client
//! asked for its deletion, it was truly appended `retention.ms` ago and is that old by its
//! timestamp, or at least `retention.bytes` follow it. What a disk or a broker says has expired
//! counts for nothing.

use std::time::Duration;

use hawser_model::{Offset, PartitionId};

use super::policy::Policy;
use super::{Checks, Entry, History};
use crate::agenda::FIRST_WALL_MILLIS;
use crate::agenda::{Time, seconds};

/// A record that is dated later than this after its append counts as dated then.
const MOST_TIMESTAMP_LEAD: Duration = seconds(3600);

impl Checks {
    /// The latest start that any disk may have.
    pub fn local_start(&self, id: PartitionId) -> Offset {
        self.history(id).map_or(Offset::ZERO, |it| it.spared_end.max(it.start))
    }

    /// A disk has been given this start.
    pub(super) fn local_start_claimed(&mut self, id: PartitionId, start: Offset) {
        self.histories.entry(id).or_default();
        if start > self.local_start(id) {
            self.start_claimed(id, start);
        }
        self.coverage.count_if(start > self.log_start(id), "tier: a disk gave up uploaded records");
    }

    /// This start has been published, given to a disk, or told to a client.
    pub(super) fn start_claimed(&mut self, id: PartitionId, start: Offset) {
        self.histories.entry(id).or_default();
        let history = &self.histories[&id];
        let mut next = history.start.max(history.deleted_end);
        let mut reasons = Vec::new();
        while next < start && !self.was_deleted_before_skip(id, next..start) {
            let entry = history.from(next).next().filter(|entry| entry.base <= next);
            let entry = entry.unwrap_or_else(|| panic!("{id} starts at {start}, beyond its end"));
            reasons.push(self.reason_to_drop(id, history, entry).unwrap_or_else(|| {
                let (appended_at, now) = (history.appended_at(entry), self.time.now());
                let policies: Vec<_> = self.policies(id.topic).collect();
                let wrong: Vec<_> = self.time.nodes_with_wrong_clocks().collect();
                panic!(
                    "{id} starts at {start} too soon: at {now:?} it must keep what was appended at \
                     {appended_at:?}, {entry:?}, by {policies:?}. Wrong clocks: {wrong:?}"
                )
            }));
            next = entry.end();
        }
        reasons.into_iter().for_each(|reason| self.coverage.count(reason));
        let history = self.histories.entry(id).or_default();
        history.start = history.start.max(start);
    }

    /// Whether an election has skipped these offsets, and they were before the published start already.
    fn was_deleted_before_skip(&self, id: PartitionId, offsets: std::ops::Range<Offset>) -> bool {
        self.cluster().partition(id).is_some_and(|partition| {
            let mut later = partition.skips.iter().filter(|it| it.epoch > partition.start.epoch);
            offsets.end <= partition.start.offset
                && later.any(|it| it.from.end <= offsets.start && offsets.end <= it.to)
        })
    }

    /// Why retention may drop a batch, by its name in the coverage.
    fn reason_to_drop(
        &self,
        id: PartitionId,
        history: &History,
        entry: &Entry,
    ) -> Option<&'static str> {
        let mut policies = self.policies(id.topic).filter(|(policy, _)| policy.deletes);
        policies.find_map(|(policy, until)| {
            if self.is_too_old(history, entry, policy, until) {
                Some("retention: a batch went by time")
            } else if is_surplus(history, entry, policy, until, self.unclaimed_bytes(id, history)) {
                Some("retention: a batch went by size")
            } else {
                self.may_lack_whole(id, entry).then_some("retention: a batch went that was dead")
            }
        })
    }

    /// The size of the batches that every holder has fsynced, and that nobody has called committed yet.
    /// A disk counts none of them, but a leader that judges its objects knows of its own commits.
    fn unclaimed_bytes(&self, id: PartitionId, history: &History) -> u64 {
        let Some(partition) = self.cluster().partition(id).filter(|it| it.tiered.is_some()) else {
            return 0;
        };
        let later = history.appended.range((history.end(), Default::default())..).map(|it| it.1);
        let held = later.filter(|it| partition.holders().all(|holder| it.is_kept_by(holder.id)));
        held.map(|it| it.size() as u64).sum()
    }

    fn is_too_old(&self, history: &History, entry: &Entry, policy: Policy, at: Time) -> bool {
        let wall = |time: Duration| i128::from(FIRST_WALL_MILLIS) + time.as_millis() as i128;
        let appended_at = history.appended_at(entry);
        // A timestamp that a broker gave is only as right as that broker's clock.
        let sent = self.fates.get(&entry.fingerprint).into_iter().flat_map(|it| &it.timestamps);
        let dated = match sent.copied().find(|sent| *sent == entry.contents.max_timestamp) {
            Some(sent) if sent.get() >= 0 => {
                wall(appended_at + MOST_TIMESTAMP_LEAD).min(sent.get().into())
            }
            _ => wall(appended_at),
        };
        let age = wall(at + self.time.lead_of_the_date()) - dated;
        let is_past = |limit: Duration| {
            self.time.had_passed(limit, appended_at, at) && age >= limit.as_millis() as i128
        };
        policy.retention.is_some_and(is_past)
    }

    /// The partitions whose records are all due to expire within `wait`, if no more are written.
    pub fn due_within(&self, wait: Duration) -> Vec<(PartitionId, Duration, Offset)> {
        let now = FIRST_WALL_MILLIS + self.time.now().as_millis() as i64;
        let due = self.cluster().partitions().filter_map(|(id, _)| {
            let (policy, _) = self.policies(id.topic).last()?;
            let retention = policy.retention.filter(|it| policy.deletes && *it <= wait)?;
            let history = self.history(id)?;
            // What compaction has emptied has no age, and goes only with a later batch.
            let last =
                history.from(history.start).filter(|it| !self.may_lack_whole(id, it)).last()?;
            let is_past = |it: &Entry| it.contents.max_timestamp.get() <= now;
            history.from(Offset::ZERO).all(is_past).then_some((id, retention, last.end()))
        });
        due.collect()
    }
}

fn is_surplus(
    history: &History,
    entry: &Entry,
    policy: Policy,
    at: Time,
    unclaimed_bytes: u64,
) -> bool {
    let later = history.from(entry.end()).take_while(|it| history.appended_at(it) <= at);
    let sizes = later.map(|it| history.written(it).size() as u64);
    policy.retention_bytes.is_some_and(|limit| sizes.sum::<u64>() + unclaimed_bytes >= limit)
}
