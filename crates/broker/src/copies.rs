//! The copies that this broker holds, and what follows when one of them changes.
//!
//! # Invariant
//!
//! The broker holds exactly the copies that its metadata places on its working disks, each in
//! the role given there. Whoever edits a copy does so through [`Copies::edit`], which touches it;
//! by the end of the step, [`Broker::settle_copy`] has drawn every consequence.

use std::collections::BTreeSet;
use std::time::Duration;

use hawser_model::metadata::Topic;
use hawser_model::{CopyId, Instant, Map, Offset, PartitionId, Retention, Set};
use hawser_protocol::kafka::fetch::Bounds;
use hawser_protocol::peer::control::Proposal;
use hawser_replication::{Leader, Log, Replica};
use hawser_storage::{Change, Command};

use crate::clock::Every;
use crate::commit_waits::CommitWaits;
use crate::compaction::Compacting;
use crate::ration::Ration;
use crate::{Broker, DiskSlot};

/// How long the disk may go without knowing of the last commit of a burst.
const NOTE_COMMITS_EVERY: Duration = Duration::from_secs(1);

/// Copies with many producers tend to come due together. This takes about a twentieth of the thread.
const SAVED_BYTES_PER_TICK: usize = 512 << 10;

pub struct Held {
    pub replica: Replica,
    pub slot: DiskSlot,
    pub waits: CommitWaits,
    pub leading_since: Instant,
    /// Its size on disk.
    pub bytes: u64,
    /// Retention would let go of all before this.
    pub expired: Offset,
    pub compacting: Compacting,
    pub reported_weight: u64,
    retention: Option<Retention>,
    /// What fetches were last woken for, and the tail budget last charged for.
    settled_bounds: Bounds,
    settled_weight: u64,
    is_touched: bool,
}

#[derive(Default)]
pub struct Copies {
    held: Map<CopyId, Box<Held>>,
    touched: Vec<CopyId>,
    /// To be touched at the next tick, since time alone may change them.
    watched: Set<CopyId>,
    proposing: BTreeSet<CopyId>,
    leaderless: BTreeSet<CopyId>,
    unnoted: Set<CopyId>,
    note_commits: Every,
    saving: Ration<SAVED_BYTES_PER_TICK>,
}

impl Copies {
    pub fn ids(&self) -> impl Iterator<Item = CopyId> {
        self.held.keys().copied()
    }

    pub fn on_disk(&self, slot: DiskSlot) -> Vec<(PartitionId, CopyId)> {
        let there = self.held.values().filter(|held| held.slot == slot);
        there.map(|held| (held.replica.partition, held.replica.copy)).collect()
    }

    pub fn get(&self, copy: CopyId) -> Option<&Held> {
        self.held.get(&copy).map(Box::as_ref)
    }

    /// For a change that has no consequences.
    pub fn get_mut(&mut self, copy: CopyId) -> Option<&mut Held> {
        self.held.get_mut(&copy).map(Box::as_mut)
    }

    pub fn edit(&mut self, copy: CopyId) -> Option<&mut Held> {
        let held = self.held.get_mut(&copy)?;
        if !std::mem::replace(&mut held.is_touched, true) {
            self.touched.push(copy);
        }
        Some(held)
    }

    pub fn edit_leader(&mut self, copy: CopyId) -> Option<(&mut Leader, &mut Log)> {
        self.edit(copy)?.replica.as_leader()
    }

    pub fn touch(&mut self, copy: CopyId) {
        self.edit(copy);
    }

    pub fn any_touched(&self) -> bool {
        !self.touched.is_empty()
    }

    pub fn leaderless(&self) -> impl Iterator<Item = CopyId> {
        self.leaderless.iter().copied()
    }

    pub fn open_proposals(&mut self) -> impl Iterator<Item = &Proposal> {
        let proposal = |copy: &CopyId| self.held.get(copy)?.replica.leader()?.proposal();
        self.proposing.retain(|copy| proposal(copy).is_some());
        self.proposing.iter().filter_map(proposal)
    }

    pub fn add(&mut self, replica: Replica, slot: DiskSlot, bytes: u64) {
        let weight = replica.log.committed_weight();
        let held = Held {
            slot,
            waits: CommitWaits::default(),
            leading_since: Instant::default(),
            bytes,
            expired: Offset::ZERO,
            compacting: Compacting::default(),
            reported_weight: weight,
            retention: None,
            settled_bounds: replica.log.bounds(),
            settled_weight: weight,
            is_touched: false,
            replica,
        };
        self.held.insert(held.replica.copy, Box::new(held));
    }
}

impl Broker {
    /// Creates, deletes or reassigns a copy, as the metadata now says.
    pub(crate) fn reconcile(&mut self, id: PartitionId, copy: CopyId) {
        self.fetches.wake(id);
        let Some(member) = self.cluster.partition(id).and_then(|p| p.member(copy)) else {
            // It may have been created in this very step, and its disk not told yet.
            if let Some(held) = self.copies.get_mut(copy) {
                self.disks.stage_changes_of(held.slot, copy, &mut held.replica.log);
            }
            if let Some(slot) = self.drop_copy(copy) {
                self.disks.stage(slot, Change::Delete { copy });
            }
            return;
        };
        let Some(slot) = self.disks.working(member.disk) else { return };
        if self.copies.get(copy).is_none() {
            let log = Log::create(copy, id, self.config.settings.log_limits());
            self.copies.add(Replica::new(copy, id, log), slot, 0);
        }
        self.assign(id, copy);
    }

    fn assign(&mut self, id: PartitionId, copy: CopyId) {
        let topic = self.cluster.topic(id.topic).expect("a member has a topic");
        let partition = &topic.partitions[id.index as usize];
        if topic.is_internal() {
            self.coordinators.review();
        }
        if partition.leader.is_some() {
            self.copies.leaderless.remove(&copy);
        } else {
            self.copies.leaderless.insert(copy);
            self.controller.note_news();
        }

        let held = self.copies.edit(copy).expect("it is held");
        let retention = retention_of(topic);
        let compaction = topic.settings.cleanup.compact.then_some(topic.settings.compaction);
        if (held.retention, held.compacting.settings) != (Some(retention), compaction) {
            (held.retention, held.compacting.settings) = (Some(retention), compaction);
            (held.expired, held.compacting.suggested) = (Offset::ZERO, Offset::ZERO);
            self.disks.command(held.slot, Command::Retain { copy, retention, compaction });
        }

        if held.replica.leader().is_none_or(|leader| leader.epoch() != partition.epoch) {
            held.leading_since = self.clock.now();
        }

        // The stream must hear of a new role at once, or it could deliver to it what was meant
        // for the old one.
        let followed = held.replica.following();
        held.replica.assign(partition, !self.disks.is_full(held.slot));
        if held.replica.following() != followed {
            if let Some((leader, ..)) = followed {
                self.pulls.unfollow(leader, copy, partition.epoch);
            }
            self.follow(copy);
        }
    }

    /// Lets go of a copy, leaving its disk as it is. Returns that disk.
    pub(crate) fn drop_copy(&mut self, copy: CopyId) -> Option<DiskSlot> {
        let held = self.copies.held.remove(&copy)?;
        self.copies.leaderless.remove(&copy);
        self.fetches.wake(held.replica.partition);
        self.backfills.forget(copy);
        if let Some((leader, followed, _)) = held.replica.following() {
            let latest = self.cluster.partition(held.replica.partition).map(|now| now.epoch);
            self.pulls.unfollow(leader, copy, latest.unwrap_or(followed));
        }
        held.waits.abandon(self);
        Some(held.slot)
    }

    pub(crate) fn tick_copies(&mut self) {
        self.copies.saving.tick();
        for copy in std::mem::take(&mut self.copies.watched) {
            self.copies.touch(copy);
        }
        if self.copies.note_commits.is_due(NOTE_COMMITS_EVERY, self.clock.now()) {
            for copy in std::mem::take(&mut self.copies.unnoted) {
                if let Some(held) = self.copies.edit(copy) {
                    held.replica.log.note_commit();
                }
            }
        }
    }

    pub(crate) fn settle_copies(&mut self) {
        while self.copies.any_touched() {
            for copy in std::mem::take(&mut self.copies.touched) {
                self.settle_copy(copy);
            }
        }
    }

    fn settle_copy(&mut self, copy: CopyId) {
        let now = self.clock.now();
        let Some(held) = self.copies.held.get_mut(&copy) else { return };
        held.is_touched = false;
        let partition = held.replica.partition;
        let mut needs_watching = !held.waits.is_empty();

        if let Some(order) =
            held.compacting.settle(&mut held.replica, &mut self.timers, self.clock.both())
        {
            self.disks.command(held.slot, order);
        }
        if let Some((leader, log)) = held.replica.as_leader() {
            let timeout = self.config.settings.follower_timeout;
            leader.excuse_followers(|node| self.jury.excused_at(node));
            leader.advance_commit(log);
            if let Some(proposal) = leader.review(partition, log, &self.cluster, timeout, now) {
                self.controller.propose(proposal.clone());
                self.copies.proposing.insert(copy);
            }
            // The review may have given up on a joiner that commit was waiting for.
            leader.advance_commit(log);
            log.trim(held.expired);
            for (peer, news) in leader.news(log) {
                self.feeds.offer(peer, news);
            }
            needs_watching |= leader.needs_watching(log);
        } else if self.disks.is_full(held.slot) {
            // It cannot wait for a leader, which may be gone, to tell it what has expired.
            held.replica.log.trim(held.expired);
        }
        if let Some((follower, log)) = held.replica.as_follower()
            && let Some(progress) = follower.news(log)
        {
            self.pulls.report(follower.leader, copy, progress);
        }

        held.replica.note_start();
        let log = &mut held.replica.log;
        if log.is_save_due() && self.copies.saving.is_left() {
            self.copies.saving.spend(log.save());
        }
        needs_watching |= log.is_save_due();
        self.disks.stage_changes_of(held.slot, copy, log);
        if log.bounds() != held.settled_bounds {
            held.settled_bounds = log.bounds();
            self.fetches.wake(partition);
            let weight = log.committed_weight();
            let added = weight - std::mem::replace(&mut held.settled_weight, weight);
            self.tails.charge(copy, log.committed(), added, now);
            if log.has_unnoted_commit() {
                self.copies.unnoted.insert(copy);
            }
        }
        if !log.gaps().is_empty() && self.backfills.want(copy, held.slot) {
            self.controller.figures.changed(copy);
        }
        if needs_watching {
            self.copies.watched.insert(copy);
            self.settle_commit_waits(copy);
        }
    }
}

fn retention_of(topic: &Topic) -> Retention {
    let retention = topic.settings.retention;
    if topic.settings.cleanup.delete {
        retention
    } else {
        Retention { age: None, bytes: None, ..retention }
    }
}
