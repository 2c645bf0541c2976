//! Draws the consequences of whatever a step has done to a copy.
//!
//! # Invariant
//!
//! A settled copy has nothing left to tell its disk, its peers, its readers or its writers. If time
//! alone could change that, it is watched, and so is settled again at the next tick.

use std::time::Duration;

use hawser_model::CopyId;

use crate::Broker;

/// How long the disk may go without knowing of the last commit of a burst.
const NOTE_COMMITS_EVERY: Duration = Duration::from_secs(1);

impl Broker {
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
        let Some(held) = self.copies.held.get_mut(&copy) else { return };
        held.is_touched = false;
        let mut needs_watching = !held.waits.is_empty();
        let now = self.clock.cluster_now();
        if let Some(order) = held.compacting.settle(&mut held.replica, &mut self.timers, now) {
            self.disks.command(held.slot, order);
        }
        if held.replica.leader().is_some() {
            needs_watching |= self.settle_leader(copy);
        } else {
            self.settle_other_role(copy);
            self.scan_if_due(copy);
        }
        needs_watching |= self.settle_log(copy);
        if needs_watching {
            self.copies.watched.insert(copy);
            self.settle_commit_waits(copy);
        }
    }

    /// Commits, weighs the followers and offers them what is new. True if it needs watching.
    fn settle_leader(&mut self, copy: CopyId) -> bool {
        let (now, timeout) = (self.clock.now(), self.config.settings.follower_timeout);
        let held = self.copies.held.get_mut(&copy).expect("it is being settled");
        let partition = held.replica.partition;
        let (leader, log) = held.replica.as_leader().expect("it was just seen to lead");
        leader.excuse_followers(|node| self.jury.excused_at(node));
        leader.advance_commit(log);
        if let Some(proposal) = leader.review(partition, log, &self.cluster, timeout, now) {
            self.controller.propose(proposal.clone());
            self.copies.proposing.insert(copy);
        }
        // The review may have given up on a joiner that commit was waiting for.
        leader.advance_commit(log);
        for (peer, news) in leader.news(log) {
            self.feeds.offer(peer, news);
        }
        leader.needs_watching(log)
    }

    fn settle_other_role(&mut self, copy: CopyId) {
        let held = self.copies.held.get_mut(&copy).expect("it is being settled");
        if let Some((follower, log)) = held.replica.as_follower()
            && let Some(progress) = follower.news(log)
        {
            self.pulls.report(follower.leader, copy, progress);
        }
    }

    /// Tells the disk, the readers and the backfills. True if a save has had to wait its turn.
    fn settle_log(&mut self, copy: CopyId) -> bool {
        let held = self.copies.held.get_mut(&copy).expect("it is being settled");
        let log = &mut held.replica.log;
        let now = self.clock.cluster_now();
        if self.copies.saving.is_left() {
            self.copies.saving.spend(log.expire_producers(now));
        }
        if log.is_save_due() && self.copies.saving.is_left() {
            self.copies.saving.spend(log.save());
        }
        self.disks.stage_changes_of(held.slot, copy, log);
        if log.bounds() != held.settled_bounds {
            held.settled_bounds = log.bounds();
            self.fetches.wake(held.replica.partition);
            let weight = log.committed_weight();
            let added = weight - std::mem::replace(&mut held.settled_weight, weight);
            self.tails.charge(copy, log.committed(), added, self.clock.now());
            if log.has_unnoted_commit() {
                self.copies.unnoted.insert(copy);
            }
        }
        if !log.gaps().is_empty() && self.backfills.want(copy, held.slot) {
            self.controller.figures.changed(copy);
        }
        log.is_save_due()
    }
}
