//! Batching: trades a little latency for much less work when many clients are writing at once.
//!
//! A round is one pass of a thread over the work that has arrived. It costs nearly the same however
//! little it carries: a wake-up, an fsync on each disk, a message to each peer. Many clients (a
//! crowd) would start a new round for every request, so the broker's threads sleep (rest) between
//! rounds and let work accumulate. A few clients cannot fill a round however long it waits, and are
//! likely to be waiting for their responses, so without a crowd no thread rests.
//!
//! A resting thread sleeps instead of polling its sockets, so what arrives meanwhile causes no
//! wake-up.
//!
//! The more peers a broker shares partitions with, the more a round costs, and the longer it rests.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use hawser_broker::{ConnectionId, Effect, Event};
use hawser_model::{Instant, NodeId, Set};
use hawser_protocol::peer::Channel;

use crate::clock;

/// There is a crowd if this many connections send requests within one [`WINDOW`].
const CROWD: usize = 48;
const WINDOW: Duration = Duration::from_millis(100);
/// A round lasts one batching interval for every this many peers that were sent live replication
/// traffic in the last window.
const PEERS_PER_INTERVAL: usize = 3;
const MAX_INTERVALS: usize = 8;

/// Whether there was a crowd in the last window.
#[derive(Clone, Default)]
pub struct Crowd(Arc<AtomicBool>);

/// The least time from one of a thread's rounds to the next, while there is a crowd.
#[derive(Clone, Default)]
pub struct Rest {
    interval: Duration,
    crowd: Crowd,
}

/// The pace of the broker's own thread, which also counts the crowd.
pub struct Pace {
    rest: Rest,
    shortest_round: Duration,
    last_round: Instant,
    window_start: Instant,
    heard: Set<ConnectionId>,
    peers: Set<NodeId>,
}

impl Crowd {
    pub fn rest_of(&self, interval: Duration) -> Rest {
        Rest { interval, crowd: self.clone() }
    }
}

impl Rest {
    /// Sleeps until the next round may begin. Returns whether it had to sleep.
    pub fn after_round(&self, begun: Instant) -> bool {
        let is_crowded = self.crowd.0.load(Ordering::Relaxed);
        let left = is_crowded.then(|| begun + self.interval - clock::now().instant);
        left.filter(|left| !left.is_zero()).map(std::thread::sleep).is_some()
    }
}

impl Pace {
    pub fn new(rest: Rest) -> Self {
        let (last_round, window_start, heard, peers) = Default::default();
        Self { shortest_round: rest.interval, rest, last_round, window_start, heard, peers }
    }

    pub fn begin_round(&mut self, events: &[Event], now: Instant) {
        self.last_round = now;
        if now - self.window_start >= WINDOW {
            self.rest.crowd.0.store(self.heard.len() >= CROWD, Ordering::Relaxed);
            let intervals = (self.peers.len() / PEERS_PER_INTERVAL).clamp(1, MAX_INTERVALS);
            self.rest.interval = self.shortest_round * intervals as u32;
            self.window_start = now;
            self.heard.clear();
            self.peers.clear();
        }
        for event in events {
            match event {
                _ if self.heard.len() >= CROWD => break,
                Event::Request { id, .. } => drop(self.heard.insert(id.connection)),
                _ => {}
            }
        }
    }

    pub fn end_round(&mut self, effects: &[Effect]) {
        self.peers.extend(effects.iter().filter_map(|effect| match effect {
            Effect::Send { to, message } if message.channel() == Channel::Live => Some(*to),
            _ => None,
        }));
    }

    /// Each yield lets this thread's sockets be written and read, however busy the disks keep it.
    pub async fn between_rounds(&self) {
        tokio::task::yield_now().await;
        if self.rest.after_round(self.last_round) {
            tokio::task::yield_now().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::BrokerEpoch;
    use hawser_protocol::peer::Message;
    use hawser_protocol::peer::pull::{Feed, Session};

    use super::*;

    fn round_ms_after_feeding(pace: &mut Pace, peers: u32) -> u128 {
        let session = Session { follower: BrokerEpoch::new(1), serial: 1 };
        let feed = |peer| Effect::Send {
            to: NodeId::new(peer),
            message: Message::Feed(Feed::Reset(session)),
        };
        pace.end_round(&Vec::from_iter((1..=peers).chain(1..=peers).map(feed)));
        pace.begin_round(&[], pace.window_start + WINDOW);
        pace.rest.interval.as_millis()
    }

    #[test]
    fn rounds_lengthen_with_the_number_of_busy_peers_and_shorten_again() {
        let mut pace = Pace::new(Crowd::default().rest_of(Duration::from_millis(1)));
        let rounds_ms = [0, 5, 14, 149, 2].map(|peers| round_ms_after_feeding(&mut pace, peers));
        assert_eq!(rounds_ms, [1, 1, 4, 8, 1]);
    }
}
