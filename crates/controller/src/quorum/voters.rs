//! Who the other controllers are, and how the leader brings the voters in line with the metadata.
//!
//! # Invariant
//!
//! The membership changes one committed step at a time, and only to voters of whom a majority has
//! just shown that it keeps up. A leader never takes itself out: it hands over first.

use std::collections::BTreeSet;

use hawser_model::metadata::{Controller, ControllerState, Position};
use hawser_model::{Instant, NodeId};

use super::Quorum;
use super::guard::Report;
use crate::Effect;
use crate::membership::Membership;
use crate::witnesses::EVIDENCE_LIFE;

/// The membership in the furthest log that another controller has lately told us of.
pub struct ReportedMembers {
    at: Instant,
    last: Position,
    members: Membership,
}

impl Quorum {
    /// The latest that we know of. Our own log may be old, and the configuration older still.
    pub(super) fn members(&self) -> &Membership {
        let later = self.reported_members.as_ref().filter(|it| it.last > self.last());
        later.map_or(self.raft.members(), |it| &it.members)
    }

    pub(super) fn peers(&self) -> impl Iterator<Item = NodeId> {
        self.members().all().filter(|&id| id != self.raft.id())
    }

    pub(super) fn learn_members(&mut self, now: Instant, report: &Report, out: &mut Vec<Effect>) {
        let best = self.reported_members.as_ref().map(|it| it.last);
        if report.last > self.last() && Some(report.last) >= best {
            let (last, members) = (report.last, report.members.clone());
            self.reported_members = Some(ReportedMembers { at: now, last, members });
            locate(&report.controllers, out);
        }
    }

    pub(super) fn forget_old_reports(&mut self, now: Instant) {
        self.reported_members.take_if(|it| now - it.at >= EVIDENCE_LIFE);
    }

    /// Takes the next step, if one can be taken, of the change that the committed metadata asks
    /// for. Returns whether there is such a change, and it is complete.
    pub fn change_voters(&mut self, now: Instant) -> bool {
        let mut listed = self.image.cluster.controllers().iter();
        let Some(&Controller { id, state, .. }) =
            listed.find(|it| it.state != ControllerState::Voter)
        else {
            return false;
        };
        let Some(leadership) = self.leadership.as_mut() else { return false };
        let (own, mut members) = (self.raft.id(), self.raft.members().clone());
        if members.is_joint() || members != self.raft.members_at(self.image.applied.index) {
            return false;
        }
        let keeps_up = |id| id == own || leadership.keeps_up(now, id);
        match (state == ControllerState::Joining, members.is_voter(id), members.contains(id)) {
            (true, true, _) | (false, _, false) => return true,
            (true, false, false) => _ = members.learners.insert(id),
            (false, false, true) => _ = members.learners.remove(&id),
            (true, false, true) if !keeps_up(id) => return false,
            (true, false, true) | (false, true, true) => {
                members.learners.remove(&id);
                members.new_voters = &members.voters ^ &BTreeSet::from([id]);
                if !Membership::of(members.new_voters.clone()).is_quorum(keeps_up) {
                    return false;
                }
            }
        }
        match leadership.best_heir(own, |id| members.stays_voter(id) && keeps_up(id)) {
            Some(successor) if !members.stays_voter(own) => leadership.hand_over(now, successor),
            _ => self.raft.propose_members(&members),
        }
        false
    }
}

pub fn locate(controllers: &[Controller], out: &mut Vec<Effect>) {
    out.extend(
        controllers.iter().map(|it| Effect::Locate { node: it.id, address: it.peer.clone() }),
    );
}
