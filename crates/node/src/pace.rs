//! Batching: trades a little latency for much less work when many clients are writing at once.
//!
//! A round is one pass of a thread over the work that has arrived. It costs nearly the same however
//! little it carries: a wake-up, an fsync on each disk, a message to each peer. Many clients (a
//! crowd) would start a new round for every request, so the broker's threads sleep (rest) between
//! rounds and let work accumulate. A few clients cannot fill a round however long it waits, and are
//! likely to be waiting for their responses, so without a crowd no thread rests, and for a small one
//! they rest in proportion to its size.
//!
//! A resting thread sleeps instead of polling its sockets, so what arrives meanwhile causes no
//! wake-up.
//!
//! The more peers a broker shares partitions with, the more a round costs, and the longer it rests.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use hawser_broker::{ConnectionId, Effect, Event};
use hawser_model::{Instant, NodeId, Set};
use hawser_protocol::peer::Channel;

use crate::clock;

/// There is a crowd if this many connections send requests within one [`WINDOW`].
const CROWD: usize = 48;
/// Threads rest for their whole interval from this many connections on.
const FULL_CROWD: usize = 256;
const WINDOW: Duration = Duration::from_millis(100);
/// A round lasts one batching interval for every this many peers that were sent live replication
/// traffic in the last window.
const PEERS_PER_INTERVAL: usize = 3;
const MAX_INTERVALS: usize = 8;

/// The size of the crowd in the last window, up to [`FULL_CROWD`]. 0 if there was none.
#[derive(Clone, Default)]
pub struct Crowd(Arc<AtomicUsize>);

/// The least time from one of a thread's rounds to the next, while there is a crowd.
#[derive(Clone, Default)]
pub struct Rest {
    interval: Duration,
    /// The part of a round that is for its peers, whatever the crowd's size.
    for_peers: Duration,
    crowd: Crowd,
}

/// The pace of the broker's own thread, which also counts the crowd.
pub struct Pace {
    rest: Rest,
    last_round: Instant,
    window_start: Instant,
    heard: Set<ConnectionId>,
    peers: Set<NodeId>,
}

impl Crowd {
    pub fn rest_of(&self, interval: Duration) -> Rest {
        Rest { interval, for_peers: Duration::ZERO, crowd: self.clone() }
    }
}

impl Rest {
    /// Sleeps until the next round may begin. Returns whether it had to sleep.
    pub fn after_round(&self, begun: Instant) -> bool {
        let left = self.round().map(|round| begun + round - clock::now().instant);
        left.filter(|left| !left.is_zero()).map(std::thread::sleep).is_some()
    }

    fn round(&self) -> Option<Duration> {
        let crowd = self.crowd.0.load(Ordering::Relaxed) as u32;
        (crowd > 0).then(|| self.interval * crowd / FULL_CROWD as u32 + self.for_peers)
    }
}

impl Pace {
    pub fn new(rest: Rest) -> Self {
        let (last_round, window_start, heard, peers) = Default::default();
        Self { rest, last_round, window_start, heard, peers }
    }

    pub fn begin_round(&mut self, events: &[Event], now: Instant) {
        self.last_round = now;
        if now - self.window_start >= WINDOW {
            let crowd = if self.heard.len() >= CROWD { self.heard.len() } else { 0 };
            self.rest.crowd.0.store(crowd, Ordering::Relaxed);
            let intervals = (self.peers.len() / PEERS_PER_INTERVAL).clamp(1, MAX_INTERVALS);
            self.rest.for_peers = self.rest.interval * (intervals as u32 - 1);
            self.window_start = now;
            self.heard.clear();
            self.peers.clear();
        }
        for event in events {
            match event {
                _ if self.heard.len() >= FULL_CROWD => break,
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
    use hawser_broker::RequestId;
    use hawser_model::BrokerEpoch;
    use hawser_protocol::kafka::messages::ApiKey;
    use hawser_protocol::kafka::{Header, Request, RequestBody};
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
        round_after_hearing(pace, 1000).unwrap().as_millis()
    }

    fn round_after_hearing(pace: &mut Pace, connections: u64) -> Option<Duration> {
        let ask = |connection| {
            let key = ApiKey::ApiVersions;
            let header = Header { key, version: 0, correlation_id: 0, client_id: None };
            let request = Request { header, body: RequestBody::ApiVersions(Default::default()) };
            Event::Request {
                id: RequestId { connection: ConnectionId(connection), serial: 0 },
                request,
            }
        };
        pace.begin_round(&Vec::from_iter((0..connections).map(ask)), pace.window_start);
        pace.begin_round(&[], pace.window_start + WINDOW);
        pace.rest.round()
    }

    #[test]
    fn a_few_clients_cause_no_rest_and_a_small_crowd_a_short_one() {
        let mut pace = Pace::new(Crowd::default().rest_of(Duration::from_millis(1)));
        let rounds = [47, 64, 5000, 1].map(|it| round_after_hearing(&mut pace, it));
        assert_eq!(rounds.map(|it| Some(it?.as_micros())), [None, Some(250), Some(1000), None]);
    }

    #[test]
    fn rounds_lengthen_with_the_number_of_busy_peers_and_shorten_again() {
        let mut pace = Pace::new(Crowd::default().rest_of(Duration::from_millis(1)));
        let rounds_ms = [0, 5, 14, 149, 2].map(|peers| round_ms_after_feeding(&mut pace, peers));
        assert_eq!(rounds_ms, [1, 1, 4, 8, 1]);
    }
}
