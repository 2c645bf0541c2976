//! The one clock of a write: trades a little latency for much less work when many clients write at once.
//!
//! A message to a peer and a group commit cost nearly the same however little they carry. So while many
//! clients are active (a *crowd*), their sockets are read once a *round*, and the disks begin their group
//! commits together, on a *beat*. Nothing else waits: feeds, pulls and fsyncs are taken as they come. A few
//! clients cannot fill a round, and are likely to be waiting for their responses, so they meet neither.
//!
//! Rounds and beats fall on multiples of their length in the time of day, and lengths differ by powers of
//! two. Brokers whose clocks agree thus feed each other together, just before a beat.
//!
//! # Invariant
//!
//! The time of day decides only where in its period a round or a beat falls. Whatever that clock does,
//! neither is ever further off than its length.

use std::time::{Duration, SystemTime};

use hawser_broker::{ConnectionId, Effect, Event};
use hawser_model::{Instant, NodeId, Set};
use hawser_protocol::peer::Channel;
use tokio::sync::watch;

use crate::clock;
use crate::config::ProcessSettings;

/// There is a crowd if this many connections send requests within one [`WINDOW`].
const CROWD: usize = 48;
/// A smaller crowd gets shorter rounds and beats, roughly in proportion.
const FULL_CROWD: usize = 256;
const WINDOW: Duration = Duration::from_millis(100);
/// Each round and each beat costs a message to every peer. So a round lasts one batching interval for
/// every this many that were sent live replication traffic in the last window.
const PEERS_PER_INTERVAL: usize = 3;
const MAX_INTERVALS: usize = 8;

/// Tells any thread when the next round or beat is.
#[derive(Clone, Default)]
pub struct Pace(watch::Sender<Lengths>);

/// Zero for what is not waited for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Lengths {
    round: Duration,
    beat: Duration,
}

/// Counts the crowd and the peers, on the broker's thread, and sets the pace by them.
pub struct Census {
    pace: Pace,
    settings: Lengths,
    window_start: Instant,
    heard: Set<ConnectionId>,
    peers: Set<NodeId>,
}

impl Pace {
    pub async fn until_crowd_is(&self, present: bool) {
        _ = self.0.subscribe().wait_for(|it| it.round.is_zero() != present).await;
    }

    /// `None` if clients are not made to wait.
    pub fn next_round(&self) -> Option<Instant> {
        let round = self.0.borrow().round;
        next_multiple(round, Duration::ZERO)
    }

    /// It comes half a round after a round, by when that one's feeds have usually arrived. `None` if
    /// group commits are not made to wait.
    pub fn next_beat(&self) -> Option<Instant> {
        let Lengths { round, beat } = *self.0.borrow();
        next_multiple(beat, round / 2)
    }

    #[cfg(test)]
    pub fn set(&self, length: Duration) {
        self.0.send_replace(Lengths { round: length, beat: length });
    }
}

fn next_multiple(period: Duration, phase: Duration) -> Option<Instant> {
    (!period.is_zero()).then(|| {
        let time_of_day = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_else(|it| it.duration());
        let past = time_of_day.saturating_sub(phase).as_nanos() % period.as_nanos();
        // Rounding must not leave it before the multiple, or that would come twice.
        clock::instant() + (period - Duration::from_nanos(past as u64)) + Duration::from_micros(2)
    })
}

impl Census {
    pub fn new(pace: Pace, settings: &ProcessSettings) -> Self {
        let settings = Lengths { round: settings.batching_interval, beat: settings.fsync_interval };
        let (window_start, heard, peers) = Default::default();
        Self { pace, settings, window_start, heard, peers }
    }

    pub fn note_events(&mut self, events: &[Event], now: Instant) {
        if now - self.window_start >= WINDOW {
            let lengths = self.lengths();
            self.pace.0.send_if_modified(|it| std::mem::replace(it, lengths) != lengths);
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

    pub fn note_effects(&mut self, effects: &[Effect]) {
        self.peers.extend(effects.iter().filter_map(|effect| match effect {
            Effect::Send { to, message } if message.channel() == Channel::Live => Some(*to),
            _ => None,
        }));
    }

    fn lengths(&self) -> Lengths {
        let (Lengths { round, beat }, crowd) = (self.settings, self.heard.len());
        if crowd < CROWD {
            return Lengths::default();
        }
        let divisor = (FULL_CROWD / (crowd * 3 / 4).next_power_of_two()) as u32;
        let intervals =
            1 << (self.peers.len() / PEERS_PER_INTERVAL).clamp(1, MAX_INTERVALS).ilog2();
        let round = if intervals > 1 { round * intervals } else { round / divisor };
        // Whoever turns the beat off means it.
        Lengths { round, beat: if beat.is_zero() { beat } else { (beat / divisor).max(round) } }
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

    /// The round and the beat, in microseconds.
    fn lengths_after(census: &mut Census, connections: u64, peers: u32) -> [u128; 2] {
        let session = Session { follower: BrokerEpoch::new(1), serial: 1 };
        let feed = |peer| Effect::Send {
            to: NodeId::new(peer),
            message: Message::Feed(Feed::Reset(session)),
        };
        let ask = |connection| {
            let key = ApiKey::ApiVersions;
            let header = Header { key, version: 0, correlation_id: 0, client_id: None };
            let request = Request { header, body: RequestBody::ApiVersions(Default::default()) };
            Event::Request {
                id: RequestId { connection: ConnectionId(connection), serial: 0 },
                request,
            }
        };
        census.note_effects(&Vec::from_iter((1..=peers).chain(1..=peers).map(feed)));
        census.note_events(&Vec::from_iter((0..connections).map(ask)), census.window_start);
        census.note_events(&[], census.window_start + WINDOW);
        let Lengths { round, beat } = *census.pace.0.borrow();
        [round, beat].map(|it| it.as_micros())
    }

    fn census() -> Census {
        Census::new(Pace::default(), &ProcessSettings::default())
    }

    #[test]
    fn a_few_clients_wait_for_nothing_and_a_small_crowd_briefly() {
        let mut census = census();
        let lengths = [47, 64, 5000, 1].map(|it| lengths_after(&mut census, it, 2));
        assert_eq!(lengths, [[0, 0], [250, 500], [1000, 2000], [0, 0]]);
        assert_eq!((census.pace.next_round(), census.pace.next_beat()), (None, None));
    }

    #[test]
    fn rounds_and_beats_lengthen_with_the_number_of_busy_peers_and_shorten_again() {
        let mut census = census();
        let lengths = [0, 5, 14, 149, 2].map(|it| lengths_after(&mut census, 1000, it));
        assert_eq!(
            lengths.map(|it| it.map(|us| us / 1000)),
            [[1, 2], [1, 2], [4, 4], [8, 8], [1, 2]]
        );
    }
}
