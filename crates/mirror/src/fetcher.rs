//! Copies the partitions that this broker leads from the one broker of the source that leads them there.
//!
//! A partition is first *located*: the local leader says where its copy ends, and in which of the source's
//! leader epochs. Then the source must confirm that this epoch reaches so far. Only then is it fetched,
//! from the last batch that was copied, which must still be the same.
//!
//! # Invariant
//!
//! Every fetch names the leader epoch, and the topic's id, under which the source gave that confirmation.
//! Any error begins again from the local log. So records are copied only onto a log that is a prefix of the
//! source's, and nothing here has to survive a crash.

mod requests;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hawser_model::metadata::{Halt, HaltCause, SourceTopicId};
use hawser_model::{LeaderEpoch, Map, Offset, PartitionId, Timestamp};
use hawser_protocol::batch::{Appended, SourceSegments};

use crate::calls::{CopiedLog, Led};
use crate::transactions::{Crossing, OpenTransactions};

const RETRY_AFTER: Duration = Duration::from_millis(250);
/// How often a halt, or a log start offset, is proposed again to the controller.
const REPEAT_AFTER: Duration = Duration::from_secs(1);

/// A source whose brokers all name an earlier leader epoch for longer has been restored from a backup.
const LONGEST_STALE_LISTING: Duration = Duration::from_secs(15);
/// It must have said so this often. Otherwise an outage after one stale listing would pass for a restore.
const LEAST_STALE_LISTINGS: u64 = 10;

/// A partition as the source names it.
pub type Key = (SourceTopicId, u32);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Task {
    pub led: Led,
    pub topic: Arc<str>,
    /// The partition's current leader epoch at the source.
    pub source_epoch: LeaderEpoch,
    /// Whether either side may have been compacted.
    pub is_compacted: bool,
    /// Whether its application deletes records as soon as it has read them, so that no copy needs those.
    pub is_purged: bool,
    /// See [`hawser_model::metadata::Origin::trimmed`].
    pub was_trimmed: bool,
    /// See [`CopiedLog::has_loss`]. A task that changes is located anew, so even an idle copy halts.
    pub has_loss: bool,
    pub segments: SourceSegments,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lag {
    /// In offsets, as of the source's last answer.
    pub records: u64,
    /// When the copy last had all that the source had. Like every time here, it is on a monotonic clock.
    pub caught_up_at: Timestamp,
    pub source_start: Offset,
    /// Whether the source has records again that it had deleted.
    pub starts_later: bool,
    pub measured_at: Timestamp,
    /// The last batch that was fetched, if the source is a Hawser.
    pub tail: Option<Appended>,
}

#[derive(Default)]
pub struct Fetcher {
    partitions: BTreeMap<Key, Copying>,
    /// Each partition that is not being fetched is in one of these four.
    unlocated: BTreeSet<Key>,
    unconfirmed: BTreeSet<Key>,
    out_of_range: BTreeSet<Key>,
    halted: BTreeMap<Key, Halt>,
    /// Those whose log start offset trails the source's.
    untrimmed: BTreeSet<Key>,
    /// The fetch session's id and next epoch. An epoch of 0 opens a new one with every partition.
    session: (i32, i32),
    /// The session's partitions whose fetch offset has changed.
    advanced: BTreeSet<Key>,
    /// When the last fetch that was answered had been sent.
    fetched_at: Timestamp,
    next_locating: Timestamp,
    next_repeat: Timestamp,
    /// The last error that an operator may have to mend, and whether any suggests a new leader at the source.
    trouble: Option<String>,
    wants_metadata: bool,
    /// What partitions have lately been found to wait for.
    crossings: Vec<(Key, Crossing)>,
    /// How often the source has listed its leaders. The caller counts that.
    pub listings: u64,
}

struct Copying {
    task: Task,
    is_fetching: bool,
    /// It has a `last` batch until that has been compared with the source's.
    log: CopiedLog,
    /// Since when, and since which listing, the source has been in an earlier leader epoch than the copy.
    outdated_since: Option<(Timestamp, u64)>,
    /// The source's leader epoch of the last offset that was copied.
    last_epoch: Option<LeaderEpoch>,
    /// The copy has no offset yet, and is to begin wherever the source's log does.
    is_blank: bool,
    /// It is beyond the copy's end only if the offsets between are to be passed over.
    source_start: Offset,
    /// `None` until a fetch has been answered.
    source_end: Option<Offset>,
    caught_up_at: Option<Timestamp>,
    /// How many bytes it could use of a fetch, going by its last ones.
    appetite: usize,
    transactions: OpenTransactions,
    allowed: Option<Crossing>,
    /// See [`Lag::tail`].
    tail: Option<Appended>,
    /// When it was last fetched, if it is not being fetched now.
    measured_at: Timestamp,
}

impl Copying {
    fn fetch_offset(&self) -> Offset {
        match self.transactions.search_from() {
            Some(from) => from.max(self.source_start),
            None if self.log.last.is_some() => self.last_offset(),
            None => self.next_offset(),
        }
    }

    fn last_offset(&self) -> Offset {
        Offset::new(self.log.end.get().saturating_sub(1))
    }

    fn next_offset(&self) -> Offset {
        self.log.end.max(self.source_start)
    }

    /// A session's answers leave out the partitions that have nothing new.
    fn is_at_end(&self) -> bool {
        self.is_fetching && self.source_end.is_some_and(|it| it <= self.log.end)
    }

    /// When it last had everything.
    fn caught_up_at(&self, fetched_at: Timestamp) -> Option<Timestamp> {
        if self.is_at_end() { Some(fetched_at) } else { self.caught_up_at }
    }

    fn is_untrimmed(&self) -> bool {
        self.is_fetching && self.log.start < self.source_start.min(self.log.end)
    }
}

impl Fetcher {
    pub fn assign(&mut self, tasks: &BTreeMap<Key, Task>) {
        let is_over =
            |(key, it): (&Key, &Copying)| (tasks.get(key) != Some(&it.task)).then_some(*key);
        for key in Vec::from_iter(self.partitions.iter().filter_map(is_over)) {
            self.suspend(key);
            self.partitions.remove(&key);
        }
        for (&key, task) in tasks {
            self.partitions.entry(key).or_insert_with(|| {
                self.unlocated.insert(key);
                let (log, outdated_since, last_epoch, source_start, source_end, caught_up_at) =
                    Default::default();
                let (task, is_fetching, is_blank) = (task.clone(), false, false);
                Copying {
                    task,
                    is_fetching,
                    log,
                    outdated_since,
                    last_epoch,
                    is_blank,
                    source_start,
                    source_end,
                    caught_up_at,
                    appetite: 0,
                    allowed: None,
                    tail: None,
                    measured_at: Timestamp::MIN,
                    transactions: OpenTransactions::default(),
                }
            });
        }
    }

    /// The connection has failed, so the next may lead to a broker that has restarted.
    pub fn start_over(&mut self) {
        let going = self.partitions.keys().filter(|key| !self.halted.contains_key(key));
        Vec::from_iter(going.copied()).into_iter().for_each(|key| self.retry(key));
        (self.session, self.wants_metadata) = ((0, 0), true);
    }

    pub fn to_locate(&mut self, now: Timestamp) -> Vec<(Key, Led)> {
        if now < self.next_locating || self.unlocated.is_empty() {
            return Vec::new();
        }
        self.next_locating = now + RETRY_AFTER;
        self.unlocated.iter().map(|key| (*key, self.partitions[key].task.led)).collect()
    }

    /// `lags` is what this broker's other fetchers have known.
    pub fn take_location(
        &mut self,
        key: Key,
        mut log: CopiedLog,
        lags: &Map<PartitionId, Lag>,
        now: Timestamp,
    ) {
        let Some(it) = self.partitions.get_mut(&key).filter(|_| self.unlocated.remove(&key)) else {
            return;
        };
        it.transactions = OpenTransactions::new(std::mem::take(&mut log.open));
        (it.last_epoch, it.log) = (log.last.and_then(|last| last.source_epoch), log);
        it.is_blank = it.log.end == Offset::ZERO && it.task.was_trimmed;
        it.source_start = Offset::ZERO;
        let known = lags.get(&it.task.led.partition);
        it.tail = known.and_then(|lag| lag.tail);
        it.log.last.take_if(|last| last.source_epoch.is_none());
        let appended_at = it.log.last.map(|last| now - last.age);
        it.caught_up_at = it.caught_up_at.max(known.map(|lag| lag.caught_up_at)).or(appended_at);
        let is_outdated = it.last_epoch > Some(it.task.source_epoch);
        it.outdated_since =
            it.outdated_since.or(Some((now, self.listings))).filter(|_| is_outdated);
        let is_restored = it.outdated_since.is_some_and(|(since, listing)| {
            now - since > LONGEST_STALE_LISTING && self.listings >= listing + LEAST_STALE_LISTINGS
        });
        let last = it.last_offset();
        match it.last_epoch {
            _ if it.log.has_loss => self.halt(key, HaltCause::LostHere),
            _ if is_restored => self.halt(key, HaltCause::Truncated(last)),
            // Such a leader may be a deposed one, so nothing follows from its log being shorter.
            _ if is_outdated => {
                self.complain(key, "the source is in an earlier leader epoch than the copy")
            }
            Some(_) => _ = self.unconfirmed.insert(key),
            None => self.begin_fetching(key),
        }
    }

    /// Puts each crossing that a partition waits for to `is_allowed`. The partition asks again until it is.
    pub fn ask_about_crossings(&mut self, mut is_allowed: impl FnMut(Led, Crossing) -> bool) {
        for (key, crossing) in self.crossings.drain(..) {
            if let Some(it) = self.partitions.get_mut(&key) {
                it.allowed = is_allowed(it.task.led, crossing).then_some(crossing);
            }
        }
    }

    /// Takes the broker's answer about a run that was appended. A refusal voids whatever later fetches have shown.
    pub fn take_receipt(&mut self, key: Key, log: Option<CopiedLog>) {
        let Some(it) = self.partitions.get_mut(&key) else { return };
        match log {
            Some(log) => it.log.start = log.start,
            // What the source had then was not copied after all.
            None => {
                it.source_end = None;
                self.retry(key)
            }
        }
    }

    /// The partitions that the controller should record as halted.
    pub fn halts(&self) -> impl Iterator<Item = (Led, Halt)> {
        self.halted.iter().map(|(key, halt)| (self.partitions[key].task.led, *halt))
    }

    /// The controller has answered. Whichever is still a task after that is looked at afresh, since an
    /// operator may have resumed the mirror before this broker heard of the halt.
    pub fn forget_halts(&mut self, now: Timestamp) {
        self.unlocated.extend(std::mem::take(&mut self.halted).into_keys());
        self.next_locating = now + REPEAT_AFTER;
    }

    /// Looks at every partition.
    pub fn lags(&self) -> impl Iterator<Item = (PartitionId, Lag)> {
        self.partitions.values().filter_map(|it| {
            let records = it.source_end?.get().saturating_sub(it.next_offset().get());
            let (caught_up_at, source_start) = (it.caught_up_at(self.fetched_at)?, it.source_start);
            let measured_at = if it.is_fetching { self.fetched_at } else { it.measured_at };
            let starts_later = it.is_at_end() && source_start < it.log.start;
            Some((
                it.task.led.partition,
                Lag {
                    records,
                    caught_up_at,
                    source_start,
                    starts_later,
                    measured_at,
                    tail: it.tail,
                },
            ))
        })
    }

    /// Whether the source has answered a fetch of every partition since its last failure.
    pub fn is_fetching_all(&self) -> bool {
        self.partitions.values().all(|it| it.is_fetching && it.source_end.is_some())
    }

    pub fn take_trouble(&mut self) -> Option<String> {
        self.trouble.take()
    }

    pub fn take_wish_for_metadata(&mut self) -> bool {
        std::mem::take(&mut self.wants_metadata)
    }

    fn begin_fetching(&mut self, key: Key) {
        self.suspend(key);
        let it = self.partitions.get_mut(&key).expect("it has a task");
        (it.is_fetching, it.source_end, self.session.1) = (true, None, 0);
    }

    /// Takes a partition out of whatever stage it is in.
    fn suspend(&mut self, key: Key) {
        let it = self.partitions.get_mut(&key).expect("it has a task");
        it.caught_up_at = it.caught_up_at(self.fetched_at);
        if std::mem::take(&mut it.is_fetching) {
            (self.session.1, it.measured_at) = (0, self.fetched_at);
        }
        self.halted.remove(&key);
        let Self { unlocated, unconfirmed, out_of_range, untrimmed, advanced, .. } = self;
        for keys in [unlocated, unconfirmed, out_of_range, untrimmed, advanced] {
            keys.remove(&key);
        }
    }

    fn retry(&mut self, key: Key) {
        self.suspend(key);
        self.unlocated.insert(key);
    }

    fn complain(&mut self, key: Key, why: impl std::fmt::Display) {
        self.trouble = Some(format!("{}-{}: {why}", self.partitions[&key].task.topic, key.1));
        self.wants_metadata = true;
        self.retry(key);
    }

    fn halt(&mut self, key: Key, cause: HaltCause) {
        self.suspend(key);
        self.halted.insert(key, Halt { at: self.partitions[&key].log.end, cause });
    }
}
