//! What another controller's message must get past, and where it then goes.

use bytes::Bytes;
use hawser_format::Unreadable;
use hawser_model::{Instant, NodeId, Nonce};
use rand::Rng;

use super::guard::Report;
use super::link::{Admission, Envelope, Link};
use super::message::Body;
use super::{Complaint, Quorum};
use crate::Effect;

impl Quorum {
    pub fn receive(
        &mut self,
        now: Instant,
        from: NodeId,
        bytes: &Bytes,
        out: &mut Vec<Effect>,
    ) -> Option<Complaint> {
        let envelope: Envelope =
            hawser_format::decode(bytes).map_err(|why| self.note_unreadable(from, why)).ok()?;
        let lineages = self.image.cluster.metadata_log_id().zip(envelope.metadata_log_id);
        if lineages.is_some_and(|(ours, theirs)| ours != theirs) {
            tracing::debug!(%from, "ignoring a controller whose log began separately");
            return None;
        }
        // The sender may have joined since our log or our configuration was written.
        let link = self.links.entry(from).or_insert_with(|| Link::new(self.boot));
        match (link.admit(now, &envelope, &mut self.rng), envelope.body) {
            (Admission::Accepted, Body::Complaint) => return Some(Complaint::MostBrokers),
            (Admission::Accepted, Body::Plea(it)) => return Some(Complaint::FencedBroker(it)),
            (Admission::Accepted, body) if body.is_well_formed() => {
                self.dispatch(now, from, body, out);
                self.follow_role(now);
            }
            (Admission::Accepted, _) => tracing::debug!(%from, "ignoring a malformed message"),
            (admission, _) => {
                if admission == Admission::Restarted {
                    self.has_seen_a_start = true;
                    self.guard.witnesses.question = Nonce::new(self.rng.random());
                    self.ballot.granted.remove(&from);
                    self.forget_progress(from);
                }
                out.push(self.seal(from, Body::Query));
            }
        }
        None
    }

    /// Controllers write to each other at the cluster's feature level. One that has caught up knows
    /// that level, and so does not give up on another's word.
    fn note_unreadable(&mut self, from: NodeId, why: Unreadable) {
        match why {
            Unreadable::Level(level) if !self.has_caught_up() => {
                self.refusal = Some(format!(
                    "this build cannot read what controller {from} sends: {why}; start a release \
                     that supports level {level}"
                ));
            }
            _ => tracing::debug!(%from, "ignoring a message: {why}"),
        }
    }

    fn dispatch(&mut self, now: Instant, from: NodeId, body: Body, out: &mut Vec<Effect>) {
        if let Body::Vote { last, .. }
        | Body::Report(Report { last, .. })
        | Body::Finding(_, Report { last, .. }) = body
            && self.yield_salvage(from, last)
        {
            return;
        }
        match body {
            // Nobody may count on a salvage that a crash could still take back.
            Body::Query | Body::Inquiry(_) if self.is_salvaged() && self.raft.is_writing() => {}
            Body::Query => {
                self.refresh_roster();
                out.push(self.seal(from, Body::Report(self.durable_report())));
            }
            Body::Report(report) => {
                self.learn_members(now, &report, out);
                self.guard.report(now, from, report);
            }
            Body::Inquiry(nonce) => out.push(self.seal(from, Body::Finding(nonce, self.report()))),
            Body::Finding(nonce, report) => {
                self.learn_members(now, &report, out);
                self.guard.prove(report.committed);
                if let Some(search) = &mut self.loss_search {
                    search.find(from, nonce, report);
                }
            }
            // All the rest is Raft, in which we take no part yet.
            _ if self.guard.is_surveying() => {}
            Body::PreVote { term, last } => {
                out.push(self.seal(from, self.answer_pre_vote(now, term, last)));
            }
            Body::PreVoteGranted { term } => self.count_pre_vote(now, from, term, out),
            Body::RequestVote { term, last, is_transfer } => {
                if self.may_vote(now, last, is_transfer) {
                    self.vote(now, (from, term), last, out);
                }
            }
            Body::Vote { term, is_granted, .. } => self.count_vote(from, term, is_granted, out),
            Body::Append(append) => self.hear_leader(now, from, append, out),
            Body::Appended(reply) => self.hear_follower(now, from, reply),
            Body::TimeoutNow { term } if term == self.raft.term() => self.campaign(now, true, out),
            Body::TimeoutNow { .. } | Body::Complaint | Body::Plea(_) => {}
        }
    }
}
