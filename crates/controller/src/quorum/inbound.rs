//! What another controller's message must get past before the Raft library sees it.

use bytes::Bytes;
use hawser_model::metadata::Position;
use hawser_model::{Instant, NodeId};
use protobuf::Message as _;
use raft::prelude::{Message, MessageType};

use super::guard::Guard;
use super::link::{Admission, Body, Envelope};
use super::{CHECK_QUORUM_TICKS, Quorum, fresh_links, raft_id, start_raft};
use crate::Effect;
use crate::ledger::Ledger;
use crate::store::{Ballot, Stored};

/// A standby says that most brokers are calling it instead of us.
pub struct Complaint;

impl Quorum {
    pub fn receive(
        &mut self,
        now: Instant,
        from: NodeId,
        bytes: &Bytes,
        out: &mut Vec<Effect>,
    ) -> Option<Complaint> {
        let envelope: Envelope = postcard::from_bytes(bytes).ok()?;
        let lineages = self.ledger.cluster.metadata_log_id().zip(envelope.metadata_log_id);
        if lineages.is_some_and(|(ours, theirs)| ours != theirs) {
            tracing::debug!(%from, "ignoring a controller whose log began separately");
            return None;
        }
        match (self.links.get_mut(&from)?.admit(now, &envelope, &mut self.rng), envelope.body) {
            // Nobody may count on a salvage that a crash could still take back.
            (Admission::Accepted, Body::Query | Body::Inquiry(_))
                if self.is_salvaged() && !self.unfinished.is_empty() => {}
            (Admission::Accepted, Body::Inquiry(nonce)) => {
                out.push(self.seal(from, Body::Finding(nonce, self.report())));
            }
            (Admission::Accepted, Body::Finding(nonce, report)) => {
                self.guard.prove(report.committed);
                if let Some(inquest) = &mut self.inquest {
                    inquest.find(from, nonce, report);
                }
            }
            (Admission::Accepted, Body::Query) => {
                out.push(self.seal(from, Body::Report(self.report())));
            }
            (Admission::Accepted, Body::Report(report)) => self.guard.report(now, from, report),
            (Admission::Accepted, Body::Raft(bytes)) => {
                self.step(now, Message::parse_from_carllerche_bytes(&bytes).ok()?, out);
            }
            (Admission::Accepted, Body::Complaint) => return Some(Complaint),
            (admission, _) => {
                if admission == Admission::Restarted {
                    self.forget_progress(from);
                }
                out.push(self.seal(from, Body::Query));
            }
        }
        None
    }

    /// The library assumes that what a follower once had it has for ever, and would make it panic.
    fn forget_progress(&mut self, peer: NodeId) {
        let next = self.last().index + 1;
        self.node.raft.msgs.retain(|message| message.to != raft_id(peer));
        let progress = self.node.raft.mut_prs().get_mut(raft_id(peer)).expect("peers are voters");
        progress.become_probe();
        (progress.matched, progress.next_idx) = (0, next);
    }

    fn step(&mut self, now: Instant, message: Message, out: &mut Vec<Effect>) {
        use MessageType::{MsgAppend, MsgHeartbeat, MsgSnapshot, MsgTimeoutNow};
        use MessageType::{MsgRequestPreVote, MsgRequestVote};

        let (kind, sender) = (message.msg_type, message.from);
        let their_last = Position { term: message.log_term, index: message.index };
        let is_allowed = match kind {
            MsgRequestPreVote | MsgRequestVote => {
                self.guard.may_lead(self.ledger.cluster.metadata_log_id(), their_last)
            }
            MsgTimeoutNow => self.may_campaign(),
            _ => !self.guard.is_surveying(),
        };
        if !is_allowed {
            return;
        }
        if message.term >= self.node.raft.term && self.contradicts_committed(&message) {
            return self.start_over(now, out);
        }
        if !self.is_leader() && !self.timer.is_loyal(now) {
            self.node.raft.election_elapsed = CHECK_QUORUM_TICKS;
        }
        let is_current = message.term >= self.node.raft.term;
        if let Err(error) = self.node.step(message) {
            tracing::debug!(%error, "a Raft message was not taken");
        }
        let raft = &self.node.raft;
        match kind {
            MsgAppend | MsgHeartbeat | MsgSnapshot if is_current => {
                self.timer.heard_leader(now, raft.term, &mut self.rng);
            }
            MsgRequestVote if raft.vote == sender => {
                self.timer.await_election(now, raft.term, &mut self.rng);
            }
            _ if raft.state == raft::StateRole::Candidate && raft.vote == raft.id => {
                self.timer.await_election(now, raft.term, &mut self.rng);
            }
            _ => {}
        }
    }

    /// Possible only if we committed an entry with a voter that then lost it, and no broker or
    /// other voter ever saw it. The others have gone on without it.
    fn contradicts_committed(&self, message: &Message) -> bool {
        let committed = self.node.raft.raft_log.committed;
        let differs = |position: Position| match position.index {
            index if index <= self.ledger.applied.index => !self.ledger.contains(position),
            index => {
                index <= committed && !self.node.raft.raft_log.match_term(index, position.term)
            }
        };
        let previous = Position { term: message.log_term, index: message.index };
        let entries = message.entries.iter().map(|e| Position { term: e.term, index: e.index });
        let snapshot = message.get_snapshot().get_metadata();
        match message.msg_type {
            MessageType::MsgAppend => entries.chain([previous]).any(differs),
            MessageType::MsgSnapshot => {
                differs(Position { term: snapshot.term, index: snapshot.index })
            }
            _ => false,
        }
    }

    /// Behaves from here on like a controller that has restarted with an empty disk.
    fn start_over(&mut self, now: Instant, out: &mut Vec<Effect>) {
        tracing::error!("the other controllers have lost an entry that no broker saw; dropping it");
        let ballot = Ballot { commit: 0, ..self.ballot() };
        self.start_from(now, Stored { ballot, ..Stored::default() }, out);
    }

    /// Puts `stored` in place of all that we have, and behaves as if restarted with it.
    pub(super) fn start_from(&mut self, now: Instant, stored: Stored, out: &mut Vec<Effect>) {
        self.links = fresh_links(self.links.keys().copied(), &mut self.rng);
        self.node = start_raft(self.id, &self.links, stored.clone());
        (self.guard, self.inquest) = (Guard::new(self.links.len() + 1), None);
        self.ledger = Ledger::restore(&stored.snapshot);
        self.unfinished.iter_mut().for_each(super::Unfinished::abandon);
        self.persist(now, stored.into(), out);
    }
}
