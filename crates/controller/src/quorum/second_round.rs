//! Asks a second time, where a majority takes two or more of the other voters.
//!
//! Their answers may come far apart. Meanwhile the first may have lost its disk, heard from the
//! second that nothing had been promised, and helped another leader.
//!
//! # Invariant
//!
//! A vote or an acknowledgement counts only if its voter has answered again, in the same run, after
//! a whole majority had given theirs. A voter that restarts later hears from one of that majority.

use std::collections::{BTreeSet, VecDeque};

use hawser_model::NodeId;

use super::raft::Raft;

/// The voters that have granted us their vote in `term`.
#[derive(Default)]
pub struct Ballot {
    pub term: u64,
    pub granted: BTreeSet<NodeId>,
    pub is_asked_again: bool,
}

/// The acknowledgements that wait for their voters to answer again.
#[derive(Default)]
pub struct Rechecks {
    open: VecDeque<Recheck>,
    /// The last index for which they have.
    passed: u64,
}

struct Recheck {
    index: u64,
    /// The voters that had the log up to `index` before the message with this serial number left.
    holders: BTreeSet<NodeId>,
    serial: u64,
}

impl Rechecks {
    /// `matched` says how much of the log a voter has on disk, and `serial` is that of the leader's
    /// next message. Returns whether the followers must now be sent one.
    pub fn begin(&mut self, raft: &Raft, matched: impl Fn(NodeId) -> u64, serial: u64) -> bool {
        let (members, durable) = (raft.members(), raft.durable().index);
        let matched = |id| if id == raft.id() { durable } else { matched(id).min(durable) };
        let is_held = |&index: &u64| members.is_quorum(|id| matched(id) >= index);
        let index = members.all().map(matched).filter(is_held).max().unwrap_or(0);
        let holders: BTreeSet<_> = members.all().filter(|&id| matched(id) >= index).collect();
        let is_asked = |it: &Recheck| it.index >= index && holders.is_subset(&it.holders);
        let is_new = index > self.passed && !self.open.back().is_some_and(is_asked);
        if is_new {
            self.open.push_back(Recheck { index, holders, serial });
        }
        is_new
    }

    /// The furthest index that may now be counted, and for which voters. `answered` gives the serial
    /// number of the latest message that a follower has answered.
    pub fn finish(
        &mut self,
        raft: &Raft,
        answered: impl Fn(NodeId) -> u64,
    ) -> Option<(u64, BTreeSet<NodeId>)> {
        let is_passed = |it: &Recheck| {
            let has_answered = |id| id == raft.id() || answered(id) >= it.serial;
            raft.members().is_quorum(|id| it.holders.contains(&id) && has_answered(id))
        };
        let last = self.open.iter().rposition(is_passed)?;
        let Recheck { index, mut holders, serial } = self.open.drain(..=last).next_back()?;
        self.passed = self.passed.max(index);
        holders.retain(|&id| id != raft.id() && answered(id) >= serial);
        Some((index, holders))
    }

    pub fn forget(&mut self, restarted: NodeId) {
        self.open.iter_mut().for_each(|it| _ = it.holders.remove(&restarted));
    }
}
