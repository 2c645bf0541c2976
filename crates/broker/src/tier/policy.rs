//! Decides when a leader uploads.
//!
//! # Invariant
//!
//! Unless `remote.copy.lag.ms` says otherwise, an upload is due within [`LONGEST_WAIT`] of a commit.
//! Each small object makes the next one wait longer, and each large one less long. So whatever its topic's
//! configs are, a slow partition soon makes objects that are nearly large, or only one in that time, or
//! in its retention if that is shorter.

use std::ops::Range;
use std::time::Duration;

use hawser_model::{Instant, Offset};
use hawser_replication::Log;

use super::Led;
use crate::replicas::Hosted;
use crate::view::View;

/// An object is held in memory while it is uploaded.
pub const MOST_OBJECT_BYTES: u64 = 32 << 20;
const SHORTEST_WAIT: Duration = Duration::from_secs(1);
const LONGEST_WAIT: Duration = Duration::from_secs(3600);
/// A new leader asks its disk for the age of the records that it has inherited only this late, after the failover's rush.
const DATE_AFTER: Duration = Duration::from_secs(30);
/// Objects expire whole, so there should be this many for each `retention.bytes`.
const OBJECTS_PER_RETENTION: u64 = 16;

/// What a leader knows of the committed records that are not uploaded.
#[derive(Default)]
pub struct Backlog {
    /// An estimate of the size of those that the log has not counted as new. `None` before the first turn.
    earlier_bytes: Option<u64>,
    /// Since when there have been any, in this leader epoch.
    since: Option<Instant>,
    /// The records before this offset were there when the epoch began, and their age is not known yet.
    undated_end: Offset,
    /// How old the oldest was at `since`.
    earlier_age: Duration,
    due_since: Option<Instant>,
    /// How old a small object must be.
    least_age: Duration,
}

pub enum Verdict {
    Upload {
        range: Range<Offset>,
        most_bytes: u64,
    },
    /// The first batch of this range must be read, for [`Backlog::date`].
    Date(Range<Offset>),
    /// Until that time has passed, or that many more bytes are committed.
    Wait {
        time: Option<Duration>,
        bytes: Option<u64>,
    },
}

impl Backlog {
    pub fn bytes(&self, led: Led, hosted: &Hosted) -> u64 {
        let (log, offsets) = (&hosted.replica.log, count(&pending(led, hosted)));
        let on_disk = || share(hosted.bytes, offsets, log.end() - log.start());
        let bytes = self.earlier_bytes.map_or_else(on_disk, |it| it + new_bytes(log));
        if offsets == 0 { 0 } else { bytes }
    }

    /// The offsets that could be uploaded now, and about their size.
    pub fn ready(&self, led: Led, hosted: &Hosted) -> (Range<Offset>, u64) {
        let (log, pending) = (&hosted.replica.log, pending(led, hosted));
        // An object must list every aborted transaction in it, so none in it may be undecided.
        let undecided = led.partition.undecided_from(pending.start);
        let end = log.bounds().last_stable.min(log.stored_end()).min(undecided);
        let range = pending.start..end;
        let bytes = share(self.bytes(led, hosted), count(&range), count(&pending));
        (range, bytes)
    }

    pub fn overdue(&self, now: Instant) -> Duration {
        self.due_since.map_or(Duration::ZERO, |since| now - since)
    }

    /// Begins to count afresh in a new leader epoch, and whenever nothing is left to upload.
    pub fn recount(&mut self, led: Led, hosted: &mut Hosted) {
        if self.earlier_bytes.is_none() {
            self.undated_end = hosted.replica.log.end();
        }
        if self.earlier_bytes.is_none() || pending(led, hosted).is_empty() {
            (self.since, self.earlier_age, self.due_since) = Default::default();
            self.count_from(pending(led, hosted).start, self.bytes(led, hosted), hosted);
        }
    }

    /// A new leader may not know yet that all before `uploaded_end` is committed.
    pub fn count_from(&mut self, uploaded_end: Offset, bytes: u64, hosted: &mut Hosted) {
        self.earlier_bytes = Some(bytes);
        let from = uploaded_end.max(hosted.replica.log.committed());
        if let Some(tier) = hosted.replica.log.tier_mut() {
            (tier.new_bytes, tier.new_from) = (0, from);
        }
    }

    /// Takes the present age of the oldest record.
    pub fn date(&mut self, age: Duration, now: Instant) {
        self.undated_end = Offset::ZERO;
        self.earlier_age = age.saturating_sub(now - self.since.unwrap_or(now));
    }

    pub fn judge(&mut self, view: &View, led: Led, hosted: &Hosted) -> Verdict {
        let verdict = self.verdict(view, led, hosted);
        let is_due = matches!(verdict, Verdict::Upload { .. });
        self.due_since = is_due.then(|| self.due_since.unwrap_or(view.now()));
        verdict
    }

    fn verdict(&mut self, view: &View, led: Led, hosted: &Hosted) -> Verdict {
        let (log, tiering) = (&hosted.replica.log, &led.topic.settings.tiering);
        let (total, local) = (led.topic.retention(), led.topic.local_retention());
        let (pending, now) = (pending(led, hosted), view.now());
        if tiering.is_copy_disabled || pending.is_empty() {
            return Verdict::Wait { time: None, bytes: pending.is_empty().then_some(1) };
        }
        let (range, bytes) = self.ready(led, hosted);
        let age = self.earlier_age.saturating_add(now - *self.since.get_or_insert(now));

        let small_bytes = view.config.settings.small_object_bytes;
        let full_bytes = local.segment_bytes.clamp(small_bytes, MOST_OBJECT_BYTES);
        let has_expired = log.tier().is_some_and(|it| it.expired_end > pending.start);
        let (due_age, due_bytes) = match tiering.copy_lag(local) {
            _ if has_expired => (Duration::ZERO, full_bytes),
            _ if view.cluster.restores_past_disks(led.topic) => (SHORTEST_WAIT, full_bytes),
            Some(lag) => (
                lag.age.unwrap_or(Duration::MAX),
                lag.bytes.map_or(u64::MAX, |it| it.max(full_bytes)),
            ),
            None => {
                let ages = local.age.into_iter().chain([local.segment_age]);
                (spread(led, ages.fold(LONGEST_WAIT, Duration::min)), full_bytes)
            }
        };
        let least_age = self.least_age.min(total.age.unwrap_or(LONGEST_WAIT)).max(SHORTEST_WAIT);
        let (due_age, next_bytes) = match bytes < small_bytes {
            true => (due_age.max(spread(led, least_age)), small_bytes),
            false => (due_age, due_bytes),
        };
        if !range.is_empty() && (age >= due_age || bytes >= due_bytes) {
            let most_bytes = total.bytes.map_or(u64::MAX, |it| it / OBJECTS_PER_RETENTION);
            // Each object takes a round trip to the controller, so small ones might never catch up.
            let most_bytes = most_bytes.max(bytes / 2).clamp(full_bytes, MOST_OBJECT_BYTES);
            return Verdict::Upload { range, most_bytes };
        }
        let longest = match !range.is_empty() && range.start < self.undated_end {
            true if age >= DATE_AFTER => return Verdict::Date(range),
            _ if range != pending => SHORTEST_WAIT,
            true => DATE_AFTER - age,
            false => LONGEST_WAIT,
        };
        let time = due_age.checked_sub(age).filter(|it| !it.is_zero()).unwrap_or(longest);
        Verdict::Wait { time: Some(time.min(longest)), bytes: Some(next_bytes - bytes) }
    }

    /// Notes an object that has been written. `began` is when its upload did, if it took all that was due.
    pub fn note_object(
        &mut self,
        view: &View,
        hosted: &mut Hosted,
        (range, bytes): (Range<Offset>, u64),
        began: Option<Instant>,
    ) {
        self.least_age = match bytes < view.config.settings.small_object_bytes {
            true => (self.least_age.max(SHORTEST_WAIT) * 5 / 4).min(LONGEST_WAIT),
            false => self.least_age * 4 / 5,
        };
        if began.is_some() {
            (self.since, self.earlier_age, self.due_since) = (began, Duration::ZERO, None);
        }
        let log = &hosted.replica.log;
        let rest = share(bytes, count(&(range.end..log.committed())), count(&range));
        // Skipped offsets have no size.
        self.count_from(range.end, rest.min(hosted.bytes + new_bytes(log)), hosted);
    }
}

/// The size of what a tiered log has committed since its last upload, in this leader epoch.
fn new_bytes(log: &Log) -> u64 {
    log.tier().map_or(0, |tier| tier.new_bytes)
}

fn pending(led: Led, hosted: &Hosted) -> Range<Offset> {
    let log = &hosted.replica.log;
    led.uploaded().map_or(log.start(), |it| it.end.max(log.start()))..log.committed()
}

/// Between half of the wait and all of it, by partition. Otherwise those that began together would all
/// upload in the same moment, ever after.
fn spread(led: Led, wait: Duration) -> Duration {
    let hash = led.id.index.wrapping_mul(159).wrapping_add(led.id.topic.get().wrapping_mul(7));
    wait * (512 - hash % 256) / 512
}

fn count(range: &Range<Offset>) -> u64 {
    range.end.get().saturating_sub(range.start.get())
}

/// The size of `part` offsets, if `whole` offsets have so many bytes.
fn share(bytes: u64, part: u64, whole: u64) -> u64 {
    let share = u128::from(bytes) * u128::from(part) / u128::from(whole.max(1));
    share.try_into().unwrap_or(u64::MAX)
}
