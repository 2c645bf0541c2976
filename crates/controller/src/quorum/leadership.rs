//! What a leader keeps for its term: its followers' progress, and whether it should give up its
//! place.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::{Instant, NodeId};

use super::progress::Progress;
use super::raft::Raft;
use super::second_round::Rechecks;
use super::stall::StallWatch;

/// A leader applies nothing that it has not synced itself, so it hands over if a write takes this
/// long that a follower made promptly.
const SLOW_DISK: Duration = Duration::from_secs(1);
const PROMPTLY: Duration = Duration::from_millis(300);
/// If the follower was slow too, its election would be as well. Only a longer lead is worth that.
const HUNG_DISK: Duration = Duration::from_secs(5);

/// A follower that has not answered for this long does not keep up, whatever it has.
const ANSWERED_WITHIN: Duration = Duration::from_secs(1);

pub struct Leadership {
    pub followers: BTreeMap<NodeId, Progress>,
    pub is_heartbeat_due: bool,
    rechecks: Rechecks,
    pub transfer: Option<Transfer>,
    /// The commit index at the tick before last, and at the last.
    pub recent_commits: [u64; 2],
    /// Since when a follower has had more on disk than this leader.
    outrun_since: Option<Instant>,
}

/// A leadership transfer. Nothing is proposed while it lasts.
pub struct Transfer {
    pub successor: NodeId,
    pub since: Instant,
    pub is_heir_told: bool,
}

impl Leadership {
    pub fn new(last_index: u64) -> Self {
        Self {
            followers: BTreeMap::new(),
            is_heartbeat_due: false,
            rechecks: Rechecks::default(),
            transfer: None,
            recent_commits: [last_index; 2],
            outrun_since: None,
        }
    }

    /// Whether a follower has on disk all that was committed a moment ago.
    pub fn keeps_up(&self, now: Instant, follower: NodeId) -> bool {
        self.followers.get(&follower).is_some_and(|it| {
            it.matched >= self.recent_commits[0]
                && it.answered_at.is_some_and(|at| now - at < ANSWERED_WITHIN)
        })
    }

    /// Whether a majority of the voters consists of the leader and followers that pass `test`.
    pub fn has_majority(&self, raft: &Raft, test: impl Fn(&Progress) -> bool) -> bool {
        raft.members().is_quorum(|id| id == raft.id() || self.followers.get(&id).is_some_and(&test))
    }

    /// Tells the library of the acknowledgements that may be counted. `serial` is that of the
    /// leader's next message.
    pub fn count_acks(&mut self, raft: &mut Raft, serial: u64) {
        let followers = &self.followers;
        if !raft.members().may_need_several_others() {
            return followers.iter().for_each(|(&id, it)| raft.count_ack(id, it.matched));
        }
        let answered = |id| followers.get(&id).map_or(0, |it| it.answered);
        if let Some((index, holders)) = self.rechecks.finish(raft, answered) {
            holders.into_iter().for_each(|id| raft.count_ack(id, index));
        }
        let matched = |id| followers.get(&id).map_or(0, |it| it.matched);
        self.is_heartbeat_due |= self.rechecks.begin(raft, matched, serial);
    }

    /// A follower has restarted, perhaps with less than it acknowledged.
    pub fn forget_acks(&mut self, follower: NodeId) {
        self.rechecks.forget(follower);
        if let Some(progress) = self.followers.get_mut(&follower) {
            (progress.matched, progress.stall) = (0, StallWatch::default());
        }
    }

    pub fn hand_over(&mut self, now: Instant, successor: NodeId) {
        self.transfer.get_or_insert(Transfer { successor, since: now, is_heir_told: false });
    }

    /// The heir, once, as soon as it has the whole log and can win an election.
    pub fn ready_heir(&mut self, raft: &Raft) -> Option<NodeId> {
        let transfer = self.transfer.as_mut().filter(|transfer| !transfer.is_heir_told)?;
        transfer.is_heir_told =
            self.followers.get(&transfer.successor)?.matched == raft.last().index;
        transfer.is_heir_told.then_some(transfer.successor)
    }

    /// Of the `candidates`, the one that has most on disk. Among equals it is the next id below `own`,
    /// going round, so that every standby has its turn and a restart in the order of the ids hands
    /// over to one that is done.
    pub fn best_heir(&self, own: NodeId, candidates: impl Fn(NodeId) -> bool) -> Option<NodeId> {
        let followers = self.followers.iter().filter(|&(&id, _)| candidates(id));
        followers.max_by_key(|&(&id, it)| (it.matched, id < own, id)).map(|(&id, _)| id)
    }

    /// Called at each tick. A disk that is merely slow counts only if `minds_slowness`.
    pub fn has_the_worse_disk(
        &mut self,
        now: Instant,
        raft: &Raft,
        successor: Option<NodeId>,
        minds_slowness: bool,
    ) -> bool {
        let is_ahead =
            |id| self.followers.get(&id).is_some_and(|it| it.matched > raft.durable().index);
        // Otherwise the heir would wait for a slow disk too, to be elected and for each commit.
        let is_dispensable = raft.members().is_quorum(is_ahead);
        let is_outrun = successor.is_some_and(is_ahead);
        self.outrun_since = is_outrun.then(|| self.outrun_since.unwrap_or(now));
        let waited = raft.oldest_write_age(now);
        let lead = self.outrun_since.map_or(Duration::ZERO, |since| waited.min(now - since));
        let is_outclassed = waited > SLOW_DISK && waited - lead < PROMPTLY;
        (is_outclassed && is_dispensable && minds_slowness) || lead > HUNG_DISK
    }
}
