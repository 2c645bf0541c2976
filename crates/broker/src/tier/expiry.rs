//! Applies a topic's retention to its objects, and its local retention to those that the disks may lack.
//!
//! # Invariant
//!
//! Objects expire whole and oldest first, by the rules for segments. Only the objects of the committed
//! manifest count toward `retention.bytes`, and the batches that this leader has committed after them.
//! So no byte counts twice, no failed upload counts, and what is not known keeps records.

use std::time::Duration;

use hawser_model::metadata::Uploaded;
use hawser_model::{MOST_STAMP_LEAD, Offset, Retention, Timestamp};
use hawser_protocol::peer::admin::DeletionReason;
use hawser_tiering::{Command, ObjectSummary, Reply, UNKNOWN_TIME};

use super::proposals::WAIT_FOR_CONTROLLER;
use super::turns::{Chore, Next};
use super::{Led, Work};
use crate::clock::Every;
use crate::waiter::{Outcome, TierTask, Turn, Waiter};

const MOST_LISTED: u32 = 1024;
/// The cluster time may be adjusted, and the log grows, so the oldest object is looked at this often.
const LONGEST_REST: Duration = Duration::from_secs(60);
const SHORTEST_REST: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Expiry {
    /// The manifest that is being listed, unless that is for the local retention.
    listing: Option<Box<Uploaded>>,
    /// The oldest object that is [owed](hawser_model::metadata::Tiered::owed), and the size of those after it.
    oldest_owed: Option<(ObjectSummary, u64)>,
    /// When the objects that are owed were last listed.
    owed_listing: Every,
    oldest: Option<ObjectSummary>,
    /// An offset, and a cluster time by which all before it had been written. It dates an object whose
    /// stamp is in the future, since the cluster time was set back.
    written_by: Option<(Offset, Timestamp)>,
}

impl Chore for Expiry {
    const TASK: fn(Turn) -> TierTask = TierTask::Expire;

    fn begin(&mut self, work: &mut Work, led: Led, task: TierTask) -> Next {
        let (now, log) =
            (work.env.view.clock.cluster_now(), work.parts.replicas.log(led.replica_id));
        // While a controller's time is provisional, only the lower bound goes back with it.
        self.written_by.take_if(|(_, time)| *time > now.latest);
        self.written_by = self.written_by.or(log.map(|it| (it.end(), now.latest)));
        let Some(tiered) = &led.partition.tiered else { return Next::Rest(None) };
        let owed = tiered.owed(led.partition.start.offset);
        let local = led.topic.local_retention();
        if owed.is_empty()
            || !led.tracks_expiry
            || !has_limit(local)
            || local == led.topic.retention()
        {
            return self.list_if_due(work, led, &tiered.uploaded, task);
        }
        // The disk reports only on the records that it has.
        let oldest = self.oldest_owed.filter(|(it, _)| it.end > owed.start);
        let verdict =
            oldest.map(|(it, later)| self.judge(work, led, local, it.bytes + later, &[it]));
        let is_stale = self.owed_listing.is_due(LONGEST_REST, work.env.view.now());
        let wait = match verdict.filter(|_| !is_stale || local.bytes.is_none()) {
            Some(Err(wait)) => wait,
            _ => {
                let (manifest, from) = (tiered.uploaded.manifest, owed.start);
                work.store.call(
                    work.env,
                    Command::List { manifest, from, most: MOST_LISTED },
                    task,
                );
                return Next::Wait;
            }
        };
        match self.list_if_due(work, led, &tiered.uploaded, task) {
            Next::Rest(rest) => Next::Rest(Some(rest.map_or(wait, |it| it.min(wait)))),
            next => next,
        }
    }

    fn resume(&mut self, work: &mut Work, led: Led, _: TierTask, outcome: Outcome) -> Next {
        let listing = self.listing.take();
        let Ok(Reply::Listed(objects)) = outcome.of_tier() else { return Next::Retry };
        let is_undated = |it: &ObjectSummary| it.last_appended_at == UNKNOWN_TIME;
        self.written_by
            .take_if(|(end, _)| objects.iter().any(|it| is_undated(it) && it.end > *end));
        let Some(listed) = listing else { return self.expire_owed(work, led, &objects) };
        let is_kept = |it: &ObjectSummary| it.end > led.partition.start.offset;
        let was_known = self.oldest.as_ref().is_some_and(is_kept);
        self.oldest = objects.first().copied();
        let verdict = self.judge_total(work, led, &listed, &objects);
        // Only the oldest was listed. Those after it may be due too, and a deletion takes as long for one as for all.
        if verdict.is_ok() && !was_known && self.oldest.as_ref().is_some_and(is_kept) {
            return Next::Again;
        }
        let wait = verdict.map(|before| {
            let proposer = work.parts.replicas.get(led.replica_id).zip(Some(led.partition.epoch));
            let reason = DeletionReason::Retention(led.topic.retention());
            work.parts.starts.propose(work.env.out, proposer, before, reason, Waiter::Nobody);
            WAIT_FOR_CONTROLLER
        });
        Next::Rest(Some(wait.unwrap_or_else(|wait| wait)))
    }
}

fn has_limit(retention: Retention) -> bool {
    retention.age.is_some() || retention.bytes.is_some()
}

/// The size of what this leader has committed from `end` on, if it has counted from there.
fn unlisted_bytes(work: &Work, led: Led, end: Offset) -> u64 {
    let tier = work.parts.replicas.log(led.replica_id).and_then(|log| log.tier());
    tier.filter(|it| it.new_from >= end).map_or(0, |it| it.new_bytes)
}

impl Expiry {
    fn list_if_due(
        &mut self,
        work: &mut Work,
        led: Led,
        uploaded: &Uploaded,
        task: TierTask,
    ) -> Next {
        let (manifest, start) = (uploaded.manifest, led.partition.start.offset);
        // A new start wakes this again, once a manifest has it.
        if !has_limit(led.topic.retention()) || uploaded.start < start || uploaded.end <= start {
            return Next::Rest(None);
        }
        let most = match self.oldest.filter(|it| it.end > start) {
            None => 1,
            Some(oldest) => match self.judge_total(work, led, uploaded, &[oldest]) {
                Ok(_) => MOST_LISTED,
                Err(wait) => return Next::Rest(Some(wait)),
            },
        };
        self.listing = Some(uploaded.clone().into());
        work.store.call(work.env, Command::List { manifest, from: manifest.start, most }, task);
        Next::Wait
    }

    fn expire_owed(&mut self, work: &mut Work, led: Led, objects: &[ObjectSummary]) -> Next {
        let (Some(uploaded), Some(&oldest)) = (led.uploaded(), objects.first()) else {
            return Next::Retry;
        };
        let sizes = objects.iter().map(|it| it.bytes);
        let bytes = sizes.fold(0, u64::saturating_add).min(uploaded.bytes);
        let bytes = bytes + unlisted_bytes(work, led, uploaded.end);
        self.oldest_owed = Some((oldest, bytes.saturating_sub(oldest.bytes)));
        let Ok(end) = self.judge(work, led, led.topic.local_retention(), bytes, objects) else {
            return Next::Again;
        };
        work.proposals.advance(led, uploaded, Offset::ZERO, end);
        Next::Rest(Some(WAIT_FOR_CONTROLLER))
    }

    fn judge_total(
        &self,
        work: &Work,
        led: Led,
        listed: &Uploaded,
        objects: &[ObjectSummary],
    ) -> Result<Offset, Duration> {
        let bytes = listed.bytes + unlisted_bytes(work, led, listed.end);
        self.judge(work, led, led.topic.retention(), bytes, objects)
    }

    /// Given a run of objects, and the size of the log from their start on, returns the end of those that have
    /// expired. If none has, the error says when to look again.
    fn judge(
        &self,
        work: &Work,
        led: Led,
        retention: Retention,
        mut later_bytes: u64,
        objects: &[ObjectSummary],
    ) -> Result<Offset, Duration> {
        let (now, mut end) = (work.env.view.cluster_now_in(led.id), None);
        for object in objects {
            later_bytes = later_bytes.saturating_sub(object.bytes);
            let known = self.written_by.filter(|&(end, _)| object.end <= end);
            let stamp = known.map_or(object.last_appended_at, |(_, time)| {
                object.last_appended_at.min(time + MOST_STAMP_LEAD)
            });
            let until = |age| now.until_expiry(age, stamp, Some(object.greatest_time));
            let wait = retention.age.map_or(Duration::MAX, until);
            if !wait.is_zero() && retention.bytes.is_none_or(|limit| later_bytes < limit) {
                return end.ok_or(wait.clamp(SHORTEST_REST, LONGEST_REST));
            }
            end = Some(object.end);
        }
        end.ok_or(LONGEST_REST)
    }

    /// The cluster time has been set back, so the next turn dates the log again.
    pub fn forget_date(&mut self) {
        self.written_by = None;
    }
}
