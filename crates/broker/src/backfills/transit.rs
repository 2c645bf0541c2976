//! Tracks how long chunks take over the network from each broker, apart from the time to read them.
//!
//! # Invariant
//!
//! A slow link is asked for no more than it carries in a few seconds, and a request that only waits
//! behind others on its link does not time out.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::{Instant, NodeId};

/// A source that is still reading a chunk says so well within this time.
const REPLY_TIMEOUT: Duration = Duration::from_secs(5);
/// Chunks shrink while they take longer than this, and grow again once they take a quarter of it.
const SLOW: Duration = Duration::from_secs(1);
const MOST_HALVINGS: u32 = 6;

#[derive(Default)]
pub struct Transit(BTreeMap<NodeId, Link>);

#[derive(Clone, Copy, Default)]
struct Link {
    /// Of the last reply.
    took: Duration,
    is_slower_than_source: bool,
    halvings: u32,
    halved_at: Instant,
}

impl Transit {
    /// `at_source` is the part of the time since `asked_at` that the source has accounted for.
    pub fn note_reply(
        &mut self,
        from: NodeId,
        asked_at: Instant,
        at_source: Duration,
        now: Instant,
    ) {
        let link = self.0.entry(from).or_default();
        link.took = (now - asked_at).saturating_sub(at_source);
        link.is_slower_than_source = link.took > at_source;
        if link.took > SLOW {
            link.halve(asked_at, now);
        } else if link.took < SLOW / 4 {
            link.halvings = link.halvings.saturating_sub(1);
        }
    }

    pub fn note_timeout(&mut self, from: NodeId, asked_at: Instant, now: Instant) {
        self.0.entry(from).or_default().halve(asked_at, now);
    }

    pub fn timeout(&self, from: NodeId) -> Duration {
        REPLY_TIMEOUT + self.link(from).took
    }

    /// What to ask of this broker, in place of so many bytes.
    pub fn scale(&self, from: NodeId, bytes: u64) -> u64 {
        (bytes >> self.link(from).halvings).max(1)
    }

    /// The last reply explains no wait that is much longer than its own.
    pub fn is_the_limit(&self, from: NodeId, waited: Duration) -> bool {
        let link = self.link(from);
        link.is_slower_than_source && waited <= (4 * link.took).max(SLOW / 4)
    }

    fn link(&self, from: NodeId) -> Link {
        self.0.get(&from).copied().unwrap_or_default()
    }
}

impl Link {
    /// A request from before the last halving says nothing of its effect.
    fn halve(&mut self, asked_at: Instant, now: Instant) {
        if asked_at >= self.halved_at {
            (self.halvings, self.halved_at) = (MOST_HALVINGS.min(self.halvings + 1), now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SOURCE: NodeId = NodeId::new(2);

    #[test]
    fn chunks_that_queue_on_a_slow_link_do_not_time_out_and_later_ones_are_smaller() {
        let (mut transit, start) = (Transit::default(), Instant::default());
        for waited in (1..=12).map(|place| Duration::from_secs(3 * place)) {
            assert!(waited < transit.timeout(SOURCE));
            transit.note_reply(SOURCE, start, Duration::ZERO, start + waited);
        }
        assert!(transit.is_the_limit(SOURCE, SLOW));
        assert_eq!([SOURCE, NodeId::new(3)].map(|it| transit.scale(it, 1000)), [500, 1000]);
    }

    #[test]
    fn a_quick_reply_does_not_blame_the_link_for_a_long_wait() {
        let (mut transit, start) = (Transit::default(), Instant::default());
        transit.note_reply(SOURCE, start, Duration::ZERO, start + SLOW / 1000);
        assert!(transit.is_the_limit(SOURCE, SLOW / 1000) && !transit.is_the_limit(SOURCE, SLOW));
    }

    #[test]
    fn a_slow_disk_does_not_pass_for_a_slow_link() {
        let (mut transit, start) = (Transit::default(), Instant::default());
        transit.note_timeout(SOURCE, start, start);
        transit.note_reply(SOURCE, start, 9 * SLOW, start + 9 * SLOW);
        assert!(!transit.is_the_limit(SOURCE, SLOW));
        assert_eq!((transit.scale(SOURCE, 1000), transit.timeout(SOURCE)), (1000, REPLY_TIMEOUT));
    }
}
