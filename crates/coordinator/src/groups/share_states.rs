//! What a share group has done in each partition, as the partitions' leaders have had it stored.
//!
//! Kafka keeps this in a topic of its own. Here it lies with the group's members, so a reset or a deletion
//! is one entry of the log that also says that the group is empty.
//!
//! # Invariant
//!
//! A state takes only updates of its own epoch, in the order of their versions. So no update undoes a reset
//! or a later update, and none of a deposed leader is stored once its successor has been given the state.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::metadata::Cluster;
use hawser_model::{Instant, LeaderEpoch, Offset, PartitionId};
use hawser_protocol::peer::share::{Activity, StateEpoch, Sync, Verdict, Version};
use hawser_share::Snapshot;

use super::key::Item;
use super::scope::Scope;
use crate::memory_budget::{Charge, OFFSET_BYTES};
use crate::{Record, Unreadable};

/// How often a leader is reminded of waiting dead letters. One that no member fetches from has not loaded them.
const REMINDER_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub struct ShareStates {
    all: BTreeMap<PartitionId, (Stored, Activity)>,
    with_letters: BTreeSet<PartitionId>,
    remind_at: Option<Instant>,
    bytes: usize,
}

#[derive(Clone, Debug)]
struct Stored {
    epoch: StateEpoch,
    version: Version,
    /// `None` until a leader has found the start.
    snapshot: Option<Snapshot>,
    /// The offset of the last reset.
    reset_to: Offset,
    /// The start that a mirror has last copied.
    copied: Option<Offset>,
}

hawser_format::schema! {
    struct Stored { 0 epoch: StateEpoch, 1 version: Version, 2 snapshot: Option<Snapshot>, 4 reset_to: Offset, 5 copied: Option<Offset> }
}

/// One partition's state, for those who look at it.
#[derive(Clone, Debug)]
pub struct ShareProgress {
    pub partition: PartitionId,
    /// `None` until a member has fetched from the partition, or its start has been set.
    pub snapshot: Option<Snapshot>,
    pub leader_epoch: LeaderEpoch,
    pub activity: Activity,
    reset_to: Offset,
}

impl ShareProgress {
    /// For a partition that has no state yet. See [`first_snapshot`].
    pub(super) fn unread(partition: PartitionId, subscribed: u32) -> Self {
        let (leader_epoch, activity, reset_to) = Default::default();
        Self {
            partition,
            snapshot: first_snapshot(partition, subscribed),
            leader_epoch,
            activity,
            reset_to,
        }
    }

    /// The first record that is unfinished or awaits its dead letter. So a copy of the group that starts there loses
    /// neither.
    pub fn start(&self) -> Option<Offset> {
        let Snapshot { start, letters, .. } = self.snapshot.as_ref()?;
        Some(
            letters
                .iter()
                .map(|it| it.first)
                .filter(|it| *it >= self.reset_to)
                .fold(*start, Offset::min),
        )
    }
}

/// A partition that is younger than the group's subscription is read from its first record.
fn first_snapshot(partition: PartitionId, subscribed: u32) -> Option<Snapshot> {
    (partition.index >= subscribed).then(|| Snapshot::at(Offset::ZERO))
}

fn bytes_of(snapshot: Option<&Snapshot>) -> usize {
    2 * OFFSET_BYTES + snapshot.map_or(0, Snapshot::bytes)
}

impl ShareStates {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// Each state's record and tombstone repeat the group's id, so it is charged for that too.
    pub fn bytes(&self, group: &str) -> usize {
        self.bytes + self.all.len() * group.len()
    }

    pub fn progress(&self, cluster: &Cluster) -> impl Iterator<Item = ShareProgress> {
        self.all.iter().filter_map(|(&partition, (stored, activity))| {
            let leader_epoch = stored.version.leader_epoch;
            let is_current = cluster.partition(partition)?.epoch <= leader_epoch;
            let activity = if is_current { activity.clone() } else { Activity::default() };
            Some(ShareProgress {
                partition,
                snapshot: stored.snapshot.clone(),
                leader_epoch,
                activity,
                reset_to: stored.reset_to,
            })
        })
    }

    /// Each partition that has a start, with the last that a mirror has copied, and whether nothing has happened since.
    pub fn copies(&self) -> impl Iterator<Item = (PartitionId, Option<Offset>, bool)> {
        let started = self.all.iter().filter(|(_, (it, _))| it.snapshot.is_some());
        started.map(|(&partition, (it, _))| (partition, it.copied, !self.has_own(partition)))
    }

    /// Whether the partition has a start, or more, that no mirror has copied.
    pub fn has_own(&self, partition: PartitionId) -> bool {
        self.all.get(&partition).is_some_and(|(Stored { snapshot, copied, .. }, _)| {
            snapshot.is_some() && *snapshot != copied.map(Snapshot::at)
        })
    }

    /// The memory that the partition would gain with this snapshot, or by having a state at all.
    pub fn charge_for(
        &self,
        group: &str,
        partition: PartitionId,
        snapshot: Option<&Snapshot>,
    ) -> Charge {
        let before =
            self.all.get(&partition).map(|it| group.len() + bytes_of(it.0.snapshot.as_ref()));
        Charge {
            bytes: (group.len() + bytes_of(snapshot)).saturating_sub(before.unwrap_or(0)),
            is_new: before.is_none(),
        }
    }

    /// `subscribed` is how many partitions the topic had when the group first subscribed to it. Returns `None` for a
    /// sync that a later one of its leader has overtaken.
    pub fn sync(
        &mut self,
        scope: &mut Scope,
        sync: Sync,
        subscribed: Option<u32>,
    ) -> Option<Verdict> {
        let Sync { partition, version, update, .. } = sync;
        let Some((stored, activity)) = self.all.get_mut(&partition) else {
            let exists = scope.cluster.partition(partition).is_some();
            let Some(count) = subscribed.filter(|_| exists && update.is_none()) else {
                return Some(if update.is_some() { Verdict::Fenced } else { Verdict::Absent });
            };
            let (epoch, snapshot) = (scope.new_state_epoch(), first_snapshot(partition, count));
            self.save(
                scope,
                partition,
                Stored { epoch, version, snapshot, reset_to: Offset::ZERO, copied: None },
            );
            return self.sync(scope, Sync { partition, version, update, terms: None }, subscribed);
        };
        if version.leader_epoch < stored.version.leader_epoch
            || update.as_ref().is_some_and(|it| it.epoch != stored.epoch)
        {
            return Some(Verdict::Fenced);
        } else if version < stored.version {
            return None;
        }
        let is_later = std::mem::replace(&mut stored.version, version) < version;
        let Some(update) = update else {
            let stored = stored.clone();
            let verdict = Verdict::Loaded(stored.epoch, stored.snapshot.clone());
            // The next coordinator must refuse the earlier versions too.
            if is_later {
                self.save(scope, partition, stored);
            }
            return Some(verdict);
        };
        *activity = update.activity;
        if stored.snapshot.as_ref() != Some(&update.snapshot) {
            let stored = Stored { snapshot: Some(update.snapshot), ..*stored };
            self.save(scope, partition, stored);
        }
        Some(Verdict::Stored)
    }

    /// Forgets all that has become of the partition's records. Dead letters that wait are still written.
    pub fn reset(
        &mut self,
        scope: &mut Scope,
        partition: PartitionId,
        start: Offset,
        is_copy: bool,
    ) {
        let before = self.remove(partition);
        let version = before.as_ref().map(|it| it.version).unwrap_or_default();
        let copied = if is_copy { Some(start) } else { before.as_ref().and_then(|it| it.copied) };
        let letters = before.and_then(|it| it.snapshot).unwrap_or_default().letters;
        let (epoch, snapshot) =
            (scope.new_state_epoch(), Some(Snapshot { letters, ..Snapshot::at(start) }));
        self.save(scope, partition, Stored { epoch, version, snapshot, reset_to: start, copied });
    }

    /// Erases as many of these states as the workload admits. Returns whether that is all of them.
    pub fn erase(&mut self, scope: &mut Scope, is_meant: impl Fn(PartitionId) -> bool) -> bool {
        let meant = Vec::from_iter(self.all.keys().copied().filter(|it| is_meant(*it)));
        let work = meant.len() * (OFFSET_BYTES + scope.group.len());
        for partition in meant {
            if !scope.workload.admits(work) {
                return false;
            }
            self.remove(partition);
            scope.erase(Item::ShareState(partition));
        }
        true
    }

    /// Whether the sender goes by configs that have been changed since, in a way that could skip a job, deliver an
    /// aborted record or lose a dead letter.
    pub fn is_outdated(&self, scope: &Scope, sync: &Sync, subscribed: Option<u32>) -> bool {
        let Some(terms) = sync.terms.as_ref().filter(|it| it.as_of < scope.cluster.position) else {
            return false;
        };
        let needs_start = match self.all.get(&sync.partition) {
            Some((stored, _)) => stored.snapshot.is_none(),
            None => subscribed.is_some_and(|it| first_snapshot(sync.partition, it).is_none()),
        };
        let config = super::share::config(scope);
        needs_start && terms.reset.as_ref().is_some_and(|it| **it != config.reset.to_string())
            || config.read_committed && !terms.read_committed
            || config.dead_letter_topic.is_some() && !terms.has_dead_letters
    }

    pub fn replay(&mut self, partition: PartitionId, record: &Record) -> Result<(), Unreadable> {
        self.remove(partition);
        if !record.is_tombstone() {
            record.read_empty_value()?;
            self.put(partition, record.read_extras()?);
        }
        Ok(())
    }

    /// Ends each event.
    pub fn settle(&mut self, scope: &mut Scope) {
        let now = scope.now.instant;
        if self.remind_at.take_if(|it| *it <= now).is_some() {
            self.with_letters.iter().for_each(|it| scope.remind_of_letters(*it));
        }
        if !self.with_letters.is_empty() {
            scope.wake_by(*self.remind_at.get_or_insert(now + REMINDER_INTERVAL));
        }
    }

    fn save(&mut self, scope: &mut Scope, partition: PartitionId, stored: Stored) {
        scope.write(Item::ShareState(partition), |it| it.with_empty_value().with_extras(&stored));
        self.put(partition, stored);
    }

    fn put(&mut self, partition: PartitionId, stored: Stored) {
        let activity = self.all.get(&partition).map(|it| it.1.clone()).unwrap_or_default();
        self.remove(partition);
        self.bytes += bytes_of(stored.snapshot.as_ref());
        self.with_letters
            .extend(stored.snapshot.iter().filter(|it| !it.letters.is_empty()).map(|_| partition));
        self.all.insert(partition, (stored, activity));
    }

    fn remove(&mut self, partition: PartitionId) -> Option<Stored> {
        let (stored, _) = self.all.remove(&partition)?;
        self.bytes -= bytes_of(stored.snapshot.as_ref());
        self.with_letters.remove(&partition);
        Some(stored)
    }
}
