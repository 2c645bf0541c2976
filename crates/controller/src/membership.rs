//! Which controllers are in the quorum, as an entry of the Raft log states it.
//!
//! # Invariant
//!
//! The voters change by joint consensus: while `new_voters` is not empty, every decision needs a
//! majority of the old voters and a majority of the new ones.

use std::collections::BTreeSet;

use hawser_model::NodeId;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Membership {
    pub voters: BTreeSet<NodeId>,
    pub new_voters: BTreeSet<NodeId>,
    /// Learners are sent the log, but do not vote and do not count toward a majority.
    pub learners: BTreeSet<NodeId>,
}

impl Membership {
    pub fn of(voters: impl IntoIterator<Item = NodeId>) -> Self {
        Self { voters: voters.into_iter().collect(), ..Self::default() }
    }

    pub fn is_well_formed(&self) -> bool {
        !self.voters.is_empty() && !self.learners.iter().any(|&id| self.is_voter(id))
    }

    pub fn is_joint(&self) -> bool {
        !self.new_voters.is_empty()
    }

    pub fn is_voter(&self, id: NodeId) -> bool {
        self.voters.contains(&id) || self.new_voters.contains(&id)
    }

    /// Whether this controller is a voter, and will still be one after any change that is under
    /// way.
    pub fn stays_voter(&self, id: NodeId) -> bool {
        if self.is_joint() { &self.new_voters } else { &self.voters }.contains(&id)
    }

    pub fn contains(&self, id: NodeId) -> bool {
        self.is_voter(id) || self.learners.contains(&id)
    }

    /// Voters and learners, each once.
    pub fn all(&self) -> impl Iterator<Item = NodeId> {
        self.voters.union(&self.new_voters).chain(&self.learners).copied()
    }

    /// Whether some voter may need more than one other for a quorum.
    pub fn may_need_several_others(&self) -> bool {
        self.is_joint() || self.voters.len() > 3
    }

    /// Whether the controllers that pass `test` form a quorum.
    pub fn is_quorum(&self, test: impl Fn(NodeId) -> bool) -> bool {
        is_majority(&self.voters, &test)
            && (!self.is_joint() || is_majority(&self.new_voters, &test))
    }

    /// Whether the controllers that pass `test` are a majority of the voters either before or after
    /// any change that is under way.
    pub fn has_any_majority(&self, test: impl Fn(NodeId) -> bool) -> bool {
        is_majority(&self.voters, &test) || is_majority(&self.new_voters, &test)
    }
}

fn is_majority(voters: &BTreeSet<NodeId>, test: impl Fn(NodeId) -> bool) -> bool {
    2 * voters.iter().filter(|&&id| test(id)).count() > voters.len()
}

hawser_format::schema! {
    struct Membership {
        0 voters: BTreeSet<NodeId>, 1 new_voters: BTreeSet<NodeId>, 2 learners: BTreeSet<NodeId>,
    }
}
