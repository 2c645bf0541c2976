//! Elections, with a pre-vote and leadership transfer around the library's plain ones.
//!
//! # Invariant
//!
//! A term begins only when a majority has lost its leader, or when the leader hands over. So a
//! controller that is cut off deposes nobody on its return. No vote, our own included, goes to a
//! log that the guard finds too short. The first term after a restart is drawn at random, so that
//! controllers whose disks were restored give no position of the log a second meaning.

use std::collections::BTreeSet;

use hawser_model::metadata::Position;
use hawser_model::{Instant, NodeId};
use rand::Rng;

use super::Quorum;
use super::guard::TERMS_SKIPPED;
use super::message::Body;
use super::second_round::Ballot;
use crate::Effect;

/// The voters that would vote for us in `term`.
pub struct PreVotes {
    term: u64,
    granted: BTreeSet<NodeId>,
}

impl Quorum {
    pub(super) fn may_campaign(&self) -> bool {
        let is_installing_snapshot = self.raft.durable() < self.raft.snapshot().position;
        let is_voter = self.raft.members().is_voter(self.raft.id());
        let is_able = self.may_lead() && !self.stopping && !is_installing_snapshot;
        is_voter && is_able && (self.may_found || self.is_founded())
    }

    /// The election timeout has passed.
    pub(super) fn ask_for_pre_votes(&mut self, now: Instant, out: &mut Vec<Effect>) {
        self.timer.await_election(now, self.raft.term(), &mut self.rng);
        let is_prompt = self.raft.oldest_write_age(now) <= self.tick;
        if self.may_campaign() && is_prompt {
            let (term, last) = (self.raft.term() + 1, self.last());
            self.following = None;
            self.pre_votes = Some(PreVotes { term, granted: BTreeSet::new() });
            for voter in self.other_voters() {
                out.push(self.seal(voter, Body::PreVote { term, last }));
            }
            self.count_pre_vote(now, self.raft.id(), term, out);
        }
    }

    pub(super) fn answer_pre_vote(&self, now: Instant, term: u64, last: Position) -> Body {
        match term > self.raft.term() && last >= self.last() && self.may_vote(now, last, false) {
            true => Body::PreVoteGranted { term },
            false => Body::Vote { term: self.raft.term(), is_granted: false, last: self.last() },
        }
    }

    pub(super) fn count_pre_vote(
        &mut self,
        now: Instant,
        from: NodeId,
        term: u64,
        out: &mut Vec<Effect>,
    ) {
        let is_next = term == self.raft.term() + 1;
        let Some(votes) = self.pre_votes.as_mut().filter(|it| is_next && it.term == term) else {
            return;
        };
        votes.granted.insert(from);
        if self.raft.members().is_quorum(|voter| votes.granted.contains(&voter)) {
            self.campaign(now, false, out);
        }
    }

    pub(super) fn campaign(&mut self, now: Instant, is_transfer: bool, out: &mut Vec<Effect>) {
        if self.raft.is_leader() || !self.may_campaign() {
            return;
        }
        let last = self.last();
        if self.has_seen_a_start && !is_transfer && last != Position::default() {
            self.raft.step_down(self.raft.term() + self.rng.random_range(TERMS_SKIPPED));
        }
        self.raft.campaign();
        let term = self.raft.term();
        self.timer.await_election(now, term, &mut self.rng);
        self.ballot = Ballot { term, granted: [self.raft.id()].into(), is_asked_again: false };
        for peer in self.other_voters() {
            let request = self.seal(peer, Body::RequestVote { term, last, is_transfer });
            self.raft.send_when_durable(request, out);
        }
    }

    pub(super) fn count_vote(
        &mut self,
        from: NodeId,
        term: u64,
        is_granted: bool,
        out: &mut Vec<Effect>,
    ) {
        let (ballot, members) = (&mut self.ballot, self.raft.members());
        let is_confirmed = ballot.is_asked_again && ballot.granted.contains(&from);
        if !is_granted || !members.may_need_several_others() || is_confirmed {
            return self.raft.count_vote(from, term, is_granted);
        }
        if [ballot.term, self.raft.term()] != [term; 2] || ballot.is_asked_again {
            return;
        }
        ballot.granted.insert(from);
        ballot.is_asked_again = members.is_quorum(|voter| ballot.granted.contains(&voter));
        if ballot.is_asked_again {
            self.ask_for_votes_again(out);
        }
    }

    /// The new tokens keep a repeat of the first answer from passing for the second.
    fn ask_for_votes_again(&mut self, out: &mut Vec<Effect>) {
        let (term, last) = (self.raft.term(), self.last());
        for voter in self.other_voters() {
            let is_granted = self.ballot.granted.contains(&voter);
            if let Some(link) = self.links.get_mut(&voter).filter(|_| is_granted) {
                link.renew_token(&mut self.rng);
                out.push(self.seal(voter, Body::RequestVote { term, last, is_transfer: false }));
            }
        }
    }

    fn other_voters(&self) -> Vec<NodeId> {
        let members = self.raft.members();
        members.all().filter(|&id| id != self.raft.id() && members.is_voter(id)).collect()
    }

    pub(super) fn may_vote(&self, now: Instant, last: Position, is_transfer: bool) -> bool {
        let has_leader = self.is_leader() || (self.leader().is_some() && self.timer.is_loyal(now));
        (is_transfer || !has_leader) && self.guard.may_lead(self.log_id(), last)
    }

    pub(super) fn vote(
        &mut self,
        now: Instant,
        (candidate, term): (NodeId, u64),
        last: Position,
        out: &mut Vec<Effect>,
    ) {
        let is_granted = self.raft.vote(candidate, term, last);
        if is_granted {
            self.timer.await_election(now, term, &mut self.rng);
        }
        let vote = self
            .seal(candidate, Body::Vote { term: self.raft.term(), is_granted, last: self.last() });
        self.raft.send_when_durable(vote, out);
    }
}
