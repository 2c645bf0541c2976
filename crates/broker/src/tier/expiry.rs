//! Applies a topic's retention to its objects, and deletes those before the log start offset.
//!
//! # Invariant
//!
//! Objects expire whole and oldest first, by the rules for segments. Only the objects of the committed
//! manifest count toward `retention.bytes`, and the batches that this leader has committed after them.
//! So no byte counts twice, no failed upload counts, and what is not known keeps records.

use std::time::Duration;

use hawser_model::metadata::Uploaded;
use hawser_model::{MOST_STAMP_LEAD, Offset, Timestamp};
use hawser_protocol::peer::admin::DeletionReason;
use hawser_tiering::{Command, ObjectSummary, Reply};

use super::proposals::WAIT_FOR_CONTROLLER;
use super::turns::{Chore, Next};
use super::{Led, Work};
use crate::waiter::{Outcome, TierTask, Turn, Waiter};

const MOST_LISTED: u32 = 1024;
/// The cluster time may be adjusted, and the log grows, so the oldest object is looked at this often.
const LONGEST_REST: Duration = Duration::from_secs(60);
const SHORTEST_REST: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Expiry {
    /// The start of the manifest that was last swept, and of the one that is being swept.
    swept: Offset,
    sweeping: Offset,
    /// The manifest that is being listed.
    listing: Option<Box<Uploaded>>,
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
        self.written_by = self.written_by.or(log.map(|it| (it.end(), now.latest)));
        let Some(uploaded @ &Uploaded { manifest, .. }) = led.uploaded() else {
            return Next::Rest(None);
        };
        if uploaded.start > self.swept {
            self.sweeping = uploaded.start;
            work.store.call(work.env, Command::Sweep { manifest }, task);
            return Next::Wait;
        }
        let (retention, start) = (led.topic.retention(), led.partition.start.offset);
        let has_limit = retention.age.is_some() || retention.bytes.is_some();
        // A new start wakes this again, once a manifest has it.
        if !has_limit || uploaded.start < start || uploaded.end <= start {
            return Next::Rest(None);
        }
        let most = match self.oldest.filter(|it| it.end > start) {
            None => 1,
            Some(oldest) => match self.judge(work, led, uploaded, &[oldest]) {
                Ok(_) => MOST_LISTED,
                Err(wait) => return Next::Rest(Some(wait)),
            },
        };
        self.listing = Some(uploaded.clone().into());
        work.store.call(work.env, Command::List { manifest, from: manifest.start, most }, task);
        Next::Wait
    }

    fn resume(&mut self, work: &mut Work, led: Led, _: TierTask, outcome: Outcome) -> Next {
        let (listed, objects) = match (self.listing.take(), outcome.of_tier()) {
            (Some(listed), Ok(Reply::Listed(objects))) => (listed, objects),
            (None, Ok(_)) => {
                self.swept = self.sweeping;
                return Next::Again;
            }
            _ => return Next::Retry,
        };
        self.oldest = objects.first().copied();
        let wait = self.judge(work, led, &listed, &objects).map(|before| {
            let proposer = work.parts.replicas.get(led.replica_id).zip(Some(led.partition.epoch));
            let reason = DeletionReason::Retention(led.topic.retention());
            work.parts.starts.propose(work.env.out, proposer, before, reason, Waiter::Nobody);
            WAIT_FOR_CONTROLLER
        });
        Next::Rest(Some(wait.unwrap_or_else(|wait| wait)))
    }
}

impl Expiry {
    /// Given the oldest objects of a manifest, returns the end of those that have expired. If none has,
    /// the error says when to look again.
    fn judge(
        &self,
        work: &Work,
        led: Led,
        listed: &Uploaded,
        objects: &[ObjectSummary],
    ) -> Result<Offset, Duration> {
        let (retention, now) = (led.topic.retention(), work.env.view.cluster_now_in(led.id));
        let tier = work.parts.replicas.log(led.replica_id).and_then(|log| log.tier());
        let unlisted_bytes =
            tier.filter(|it| it.new_from >= listed.end).map_or(0, |it| it.new_bytes);
        let (mut later_bytes, mut end) = (listed.bytes + unlisted_bytes, None);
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
