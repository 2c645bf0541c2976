//! A controller while it follows: takes the leader's entries, and says how far its disk has come.

use hawser_model::metadata::Position;
use hawser_model::{Instant, NodeId};

use super::Quorum;
use super::message::{Append, Appended, Body};
use crate::Effect;
use crate::image::MetadataImage;
use crate::store::{HardState, Stored};

/// The leader that we last heard from, and what we last told it.
pub struct Following {
    pub leader: NodeId,
    pub reply: Appended,
}

impl Quorum {
    pub(super) fn hear_leader(
        &mut self,
        now: Instant,
        leader: NodeId,
        append: Append,
        out: &mut Vec<Effect>,
    ) {
        let (term, last) = (self.raft.term(), append.last());
        let is_current = append.term > term || (append.term == term && !self.is_leader());
        if !is_current {
            // The serial number is of an earlier term, and must not pass for one of this term.
            return out.push(self.seal(leader, Body::Appended(self.reply(0, false))));
        }
        if append.positions().any(|position| self.contradicts_committed(position)) {
            tracing::error!(
                "the other controllers have lost an entry that no broker saw; dropping it"
            );
            return self.start_over();
        }
        let Append { term, serial, commit, previous, snapshot, entries } = append;
        let is_needed =
            previous.index > self.raft.hard_state().commit && !self.raft.contains(previous);
        if let Some(snapshot) = snapshot.filter(|_| is_needed) {
            self.image = MetadataImage::restore(&snapshot);
            self.raft.learn_term(leader, term);
            self.raft.install(snapshot);
        }
        self.raft.append((leader, term), previous, &entries, commit);
        let is_rejected = !self.raft.contains(last) && last.index > self.image.applied.index;
        let reply = self.reply(serial, is_rejected);
        out.push(self.seal(leader, Body::Appended(reply)));
        (self.following, self.pre_votes) = (Some(Following { leader, reply }), None);
        self.note_leader();
        self.timer.heard_leader(now, term, &mut self.rng);
    }

    /// Tells the leader, if more is durable than it knows.
    pub(super) fn acknowledge(&mut self, out: &mut Vec<Effect>) {
        let (term, durable) = (self.raft.term(), self.raft.durable());
        let is_outdated =
            |it: &&mut Following| it.reply.term == term && it.reply.durable != durable;
        if let Some(Following { leader, reply }) = self.following.as_mut().filter(is_outdated) {
            reply.durable = durable;
            let (leader, body) = (*leader, Body::Appended(*reply));
            out.push(self.seal(leader, body));
        }
    }

    fn reply(&self, serial: u64, is_rejected: bool) -> Appended {
        let HardState { term, commit, .. } = self.raft.hard_state();
        let (last, durable) = (self.last(), self.raft.durable());
        Appended { term, serial, is_rejected, last, durable, commit }
    }

    /// Possible only if we committed an entry with a voter that then lost it, and no broker or
    /// other voter ever saw it. The others have gone on without it.
    fn contradicts_committed(&self, position: Position) -> bool {
        match position.index <= self.image.applied.index {
            true => !self.image.contains(position),
            false => {
                position.index <= self.raft.hard_state().commit && !self.raft.contains(position)
            }
        }
    }

    /// Behaves from here on like a controller that has restarted with an empty disk.
    pub(super) fn start_over(&mut self) {
        let hard_state = HardState { commit: 0, ..self.raft.hard_state() };
        self.start_from(Stored { hard_state, ..Stored::default() });
    }
}
