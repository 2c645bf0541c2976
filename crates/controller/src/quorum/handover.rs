//! When a leader gives up its place of its own accord.

use std::time::Duration;

use hawser_model::{Instant, NodeId};

use super::link::Link;
use super::{CHECK_QUORUM_TICKS, Quorum, raft_id};

/// A leader applies nothing that it has not synced itself, so it hands over if a write takes this
/// long that a follower made promptly.
const SLOW_DISK: Duration = Duration::from_secs(1);
const PROMPTLY: Duration = Duration::from_millis(300);
/// If the follower was slow too, its election would be as well. Only a longer lead is worth that.
const HUNG_DISK: Duration = Duration::from_secs(5);
/// On one swamped device each controller is the slow one in turn, and handing over mends nothing.
const SLOW_HANDOVER_INTERVAL: Duration = Duration::from_secs(300);
/// Starved brokers look cut off to every controller, and each takeover starves them further. So a
/// controller that has given way does not ask for its place back for this long.
const HUMBLED_FOR: Duration = Duration::from_secs(60);

impl Quorum {
    /// Gives way to a standby that the brokers can reach.
    pub fn yield_to(&mut self, now: Instant, heir: NodeId) {
        self.humbled_until = now + HUMBLED_FOR;
        self.hand_over(heir);
    }

    fn hand_over(&mut self, heir: NodeId) {
        if self.leading_term().is_some() {
            self.node.transfer_leader(raft_id(heir));
        }
    }

    pub(super) fn step_down(&mut self) {
        let term = self.node.raft.term;
        self.node.raft.become_follower(term, raft::INVALID_ID);
    }

    /// The library looks only once a period, and so can take two. That is long enough for a leader
    /// that has gone deaf to fence every broker, and for its successor to commit that.
    pub(super) fn hears_a_majority(&self, now: Instant) -> bool {
        let period = self.tick * CHECK_QUORUM_TICKS as u32;
        let is_heard = |link: &&Link| link.last_heard.is_some_and(|at| now - at <= period);
        2 * (self.links.values().filter(is_heard).count() + 1) > self.links.len() + 1
    }

    pub(super) fn hand_over_if_unfit(&mut self, now: Instant) {
        let missing = self.missing(now);
        let matched = |id| self.node.raft.prs().get(raft_id(id)).map_or(0, |peer| peer.matched);
        let present = self.links.keys().copied().filter(|id| !missing.contains(id));
        let heir = present.max_by_key(|&id| matched(id));
        let is_outrun = heir.is_some_and(|heir| matched(heir) > matched(self.id));
        self.outrun_since = is_outrun.then(|| self.outrun_since.unwrap_or(now));
        match heir {
            Some(heir) if self.stopping => self.hand_over(heir),
            Some(heir) if self.leading_term().is_some() && self.has_the_slow_disk(now) => {
                self.next_slow_handover = now + SLOW_HANDOVER_INTERVAL;
                tracing::warn!(%heir, "this controller's disk is slow; handing over");
                self.hand_over(heir);
            }
            None if self.stopping => self.step_down(),
            _ => {}
        }
    }

    fn has_the_slow_disk(&self, now: Instant) -> bool {
        let waited = self.oldest_write_age(now);
        let lead = self.outrun_since.map_or(Duration::ZERO, |since| waited.min(now - since));
        let is_outclassed = waited > SLOW_DISK && waited - lead < PROMPTLY;
        (is_outclassed && now >= self.next_slow_handover) || lead > HUNG_DISK
    }
}
