//! A controller while it leads: replication, read confirmation and handing over.
//!
//! # Invariant
//!
//! A leader that no majority has answered for [`CHECK_QUORUM_TICKS`] steps down. Any later, and
//! one that has gone deaf could fence every broker, and its successor commit that.

use std::time::Duration;

use hawser_model::{FeatureLevel, Instant, NodeId};

use super::Quorum;
use super::leadership::Leadership;
use super::message::{Appended, Body};
use super::progress::Progress;
use crate::Effect;
use crate::image::Decisions;

/// Also how long a leadership transfer may take before it is given up.
const CHECK_QUORUM_TICKS: u32 = 8;
/// On one swamped device each controller is the slow one in turn, and handing over mends nothing.
const SLOW_HANDOVER_INTERVAL: Duration = Duration::from_secs(300);

impl Quorum {
    /// The term in which we may propose, if we lead and are not handing over.
    pub fn leading_term(&self) -> Option<u64> {
        self.leadership.as_ref()?.transfer.is_none().then(|| self.raft.term())
    }

    /// `level` is the cluster's feature level once these decisions have taken effect.
    pub fn propose(&mut self, decisions: &Decisions, level: FeatureLevel) {
        self.raft.propose(decisions.encode(level));
    }

    /// Asks a majority whether we still lead. Returns the number for [`Self::is_confirmed`].
    pub fn confirm(&mut self) -> u64 {
        self.leadership.as_mut().expect("only a leader asks").is_heartbeat_due = true;
        self.serial + 1
    }

    pub fn is_confirmed(&self, serial: u64) -> bool {
        let has_answered = |follower: &Progress| follower.answered >= serial;
        self.leadership.as_ref().is_some_and(|it| it.has_majority(&self.raft, has_answered))
    }

    /// The other voters that have none of the log on disk. They count as emptied, and could not help
    /// to elect our successor.
    pub fn empty_voters(&self) -> impl Iterator<Item = NodeId> {
        let followers = self.leadership.iter().flat_map(|it| &it.followers);
        let empty = followers.filter(|(_, it)| it.matched == 0).map(|(&id, _)| id);
        empty.filter(|&id| self.raft.members().is_voter(id))
    }

    /// Gives way to a standby that the brokers can reach.
    pub fn yield_to(&mut self, now: Instant, successor: NodeId) {
        self.note_retreat(now);
        if let Some(leadership) = &mut self.leadership
            && self.raft.members().stays_voter(successor)
        {
            leadership.hand_over(now, successor);
        }
    }

    /// Called after anything that may have changed our role, or who our followers are.
    pub(super) fn follow_role(&mut self, now: Instant) {
        if !self.raft.is_leader() {
            self.leadership = None;
            return;
        }
        // All that a new follower may be expected to lack is the entry that we appended last.
        let (last, own) = (self.raft.last().index, self.raft.id());
        if last == 1 {
            // From the start of the log on, it is the log that says who votes.
            self.raft.propose_members(&self.raft.members().clone());
        }
        let (guess, members) = (last - 1, self.raft.members());
        let leadership = self.leadership.get_or_insert_with(|| Leadership::new(last));
        leadership.followers.retain(|&id, _| members.contains(id));
        for peer in members.all().filter(|&id| id != own) {
            leadership.followers.entry(peer).or_insert_with(|| Progress::new(now, guess));
        }
    }

    pub(super) fn step_down(&mut self) {
        self.raft.step_down(self.raft.term());
        self.leadership = None;
    }

    pub(super) fn hear_follower(&mut self, now: Instant, from: NodeId, reply: Appended) {
        if reply.term > self.raft.term() {
            self.raft.learn_term(from, reply.term);
        } else if reply.term == self.raft.term()
            && reply.serial <= self.serial
            && let Some(progress) =
                self.leadership.as_mut().and_then(|it| it.followers.get_mut(&from))
        {
            progress.hear(now, reply, &self.raft, self.serial);
        }
    }

    /// A follower has restarted, perhaps with less than it acknowledged. The library cannot forget
    /// an acknowledgement, so one that could still count ends the term.
    pub(super) fn forget_progress(&mut self, peer: NodeId) {
        if self.raft.counts_on(peer) {
            self.step_down();
        } else if let Some(leadership) = &mut self.leadership {
            leadership.forget_acks(peer);
        }
    }

    pub(super) fn progress(&mut self, follower: NodeId) -> Option<&mut Progress> {
        self.leadership.as_mut()?.followers.get_mut(&follower)
    }

    /// A leader that is being removed commits nothing, and hands over. Otherwise it could be left
    /// with the longest log, in which it has no right to campaign, and a vote that the others need.
    pub(super) fn commit(&mut self) {
        let stays = self.raft.members().stays_voter(self.raft.id());
        if let Some(leadership) = self.leadership.as_mut().filter(|_| stays) {
            leadership.count_acks(&mut self.raft, self.serial + 1);
        }
    }

    /// Sends the followers whatever is new.
    pub(super) fn replicate(&mut self, out: &mut Vec<Effect>) {
        let Some(leadership) = &mut self.leadership else { return };
        let is_heartbeat_due = std::mem::take(&mut leadership.is_heartbeat_due);
        let mut messages = Vec::new();
        for (&follower, progress) in &mut leadership.followers {
            let mut is_due = is_heartbeat_due;
            while let Some(append) = progress.next(&self.raft, self.serial + 1, is_due) {
                (self.serial, is_due) = (append.serial, false);
                messages.push((follower, Body::Append(append)));
            }
        }
        let term = self.raft.term();
        messages.extend(leadership.ready_heir(&self.raft).zip(Some(Body::TimeoutNow { term })));
        out.extend(messages.into_iter().map(|(to, body)| self.seal(to, body)));
    }

    pub(super) fn tick_as_leader(&mut self, now: Instant) {
        self.timer.heard_leader(now, self.raft.term(), &mut self.rng);
        self.note_leader();
        let (silent, timeout) = (self.awaited(now), self.tick * CHECK_QUORUM_TICKS);
        let Some(leadership) = &mut self.leadership else { return };
        let is_heard = |it: &Progress| it.answered_at.is_some_and(|at| now - at <= timeout);
        if !leadership.has_majority(&self.raft, is_heard) {
            return self.step_down();
        }
        for follower in leadership.followers.values_mut() {
            follower.stall.observe(now, follower.matched < self.raft.durable().index);
        }
        leadership.is_heartbeat_due = true;
        leadership.recent_commits = [leadership.recent_commits[1], self.raft.committed()];
        leadership.transfer.take_if(|transfer| now - transfer.since >= timeout);

        let members = self.raft.members();
        let successor = leadership
            .best_heir(self.raft.id(), |id| members.stays_voter(id) && !silent.contains(&id));
        let is_leaving = !members.stays_voter(self.raft.id());
        let minds_slowness = now >= self.next_slow_handover;
        let is_slow = leadership.has_the_worse_disk(now, &self.raft, successor, minds_slowness);
        match successor {
            Some(successor) if self.stopping || is_leaving => leadership.hand_over(now, successor),
            Some(successor) if is_slow && leadership.transfer.is_none() => {
                self.next_slow_handover = now + SLOW_HANDOVER_INTERVAL;
                tracing::warn!(%successor, "this controller's disk is slow; handing over");
                leadership.hand_over(now, successor);
            }
            None if self.stopping => self.step_down(),
            _ => {}
        }
    }
}
