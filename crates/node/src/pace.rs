//! The one clock of a write: trades a little latency for much less work when many clients write at once.
//!
//! A wake-up, a message to a peer and a group commit each cost nearly the same however little they
//! carry. So while many clients are active (a *crowd*), a broker keeps to a timetable:
//!
//! | when | what |
//! |---|---|
//! | each *round* | It takes clients' requests and disks' completions, and so sends each peer one feed and one pull |
//! | each *look*, between rounds | It takes only what its peers have sent, and so stores their batches and answers its clients |
//! | each *beat*, just after a look | Its disks begin a group commit, unless they are still in the last |
//!
//! The beat is a budget for each device. Disks that are folders of one take turns, so that it begins one group commit
//! in each half of a beat, and each of them waits for longer. `journal/one-device.md` has what that gains.
//! It is also a budget for the cores: a broker with more disks than cores has a longer one (`journal/disks-per-core.md`).
//!
//! All fall on multiples of their lengths in the time of day. So brokers whose clocks agree send
//! together, and what one sends in a round is taken in the next look of the others. In between the threads
//! sleep, and what arrives wakes nobody.
//!
//! A few clients cannot fill a round, and are likely to be waiting for their responses. Without a crowd
//! everything is therefore taken as it comes.
//!
//! A broker with many peers has many small things to do in each round. While it is [short of cores](scarcity), its
//! rounds are stretched, and at the worst it keeps to them for a [thin crowd](crowd) too.
//!
//! # Invariant
//!
//! The time of day decides only where in its period something falls. Whatever that clock does, nothing is
//! further off than its length.

mod crowd;
mod scarcity;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use hawser_broker::{Effect, Event};
use hawser_model::{Instant, NodeId, Set};
use hawser_protocol::peer::Channel;
use parking_lot::Mutex;
use tokio::task::yield_now;

use self::crowd::{CROWD, Crowd, FULL_CROWD};
use self::scarcity::Scarcity;
use crate::config::ProcessSettings;
use crate::mailbox::Mailbox;
use crate::{clock, rest};

const WINDOW: Duration = Duration::from_millis(100);
/// A round costs a message to every peer. So it lasts one batching interval for every this many that
/// were sent live replication traffic in the last window.
const PEERS_PER_INTERVAL: usize = 3;
const MAX_INTERVALS: usize = 4;
/// Any further disks of a device share these turns.
const MOST_TURNS: u32 = 4;
/// A core that has several disks begins a group commit in every this many turns. A small one takes it up to 0.3 ms,
/// and the kernel nearly as long again.
const TURNS_PER_COMMIT_OF_A_CORE: f64 = 4.0;

/// The timetable, for the threads that follow it.
#[derive(Clone, Default)]
pub struct Timetable(Arc<Mutex<Lengths>>);

/// Zero for what is not waited for. They change only by powers of two, so that brokers which differ in
/// them still meet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Lengths {
    round: Duration,
    look: Duration,
    beat: Duration,
    /// The part of a device's beat that each of its disks adds.
    turn: Duration,
    /// How often a network thread wakes.
    relay: Duration,
}

/// A disk's place among those of its device.
#[derive(Clone, Copy)]
pub struct Seat {
    pub number: u32,
    pub disks: u32,
    /// Of the whole broker.
    pub disks_per_core: f64,
}

/// The pace of the broker's own thread, which also sets the timetable.
pub struct Pace {
    timetable: Timetable,
    settings: Lengths,
    next_round: Instant,
    /// Whether the step's events are those of a look.
    has_looked: bool,
    window_start: Instant,
    crowd: Crowd,
    pub scarcity: Scarcity,
    peers: Set<NodeId>,
}

impl Lengths {
    /// The period and the phase. It comes after the look in the middle of a round, by when that look's step has usually
    /// ended. While the usual beat has a turn for each, all disks begin together, since a write waits for the last of three.
    fn beat_of(self, seat: Seat) -> (Duration, Duration) {
        let (phase, turns) = (self.round / 2 + self.look * 2 / 3, seat.disks.min(MOST_TURNS));
        if seat.disks_per_core > 1.0 && !self.beat.is_zero() {
            let least = self.turn.mul_f64(TURNS_PER_COMMIT_OF_A_CORE * seat.disks_per_core);
            return (self.beat * least.as_nanos().div_ceil(self.beat.as_nanos()) as u32, phase);
        }
        match self.turn * turns {
            period if period > self.beat => (period, phase + self.turn * (seat.number % turns)),
            _ => (self.beat, phase),
        }
    }
}

impl Timetable {
    pub fn next_beat(&self, seat: Seat) -> Instant {
        let (period, phase) = self.0.lock().beat_of(seat);
        next_multiple(period, phase)
    }

    /// How long a journal's thread may take from a beat on, and still have no write miss a round.
    pub fn shift(&self) -> Duration {
        self.0.lock().round / 4
    }

    /// It comes between two looks, so that each side finds what the other has just left for it.
    pub fn next_relay(&self) -> Instant {
        let relay = self.0.lock().relay;
        next_multiple(relay, relay / 2)
    }

    fn next_look(&self) -> Instant {
        let look = self.0.lock().look;
        next_multiple(look, Duration::ZERO)
    }
}

/// It has passed if there is no period.
fn next_multiple(period: Duration, phase: Duration) -> Instant {
    if period.is_zero() {
        return Instant::default();
    }
    let time_of_day = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_else(|it| it.duration());
    let past = time_of_day.saturating_sub(phase).as_nanos() % period.as_nanos();
    // Rounding must not leave it before the multiple, or that would come twice.
    clock::instant() + (period - Duration::from_nanos(past as u64) + Duration::from_micros(2))
}

pub fn sleep_until(time: Instant) {
    rest::begin();
    std::thread::sleep(time - clock::instant());
    rest::end();
}

impl Pace {
    pub fn new(timetable: Timetable, settings: &ProcessSettings) -> Self {
        let (round, beat) = (settings.batching_interval, settings.fsync_interval);
        let settings = Lengths { round, look: round / 2, beat, turn: beat / 2, relay: round / 2 };
        let (next_round, has_looked, window_start, crowd, scarcity, peers) = Default::default();
        Self { timetable, settings, next_round, has_looked, window_start, crowd, scarcity, peers }
    }

    pub fn begin_step(&mut self, events: &[Event], now: Instant) {
        if now - self.window_start >= WINDOW {
            let crowd = self.crowd.end_window();
            *self.timetable.0.lock() = self.lengths(crowd);
            self.window_start = now;
            self.peers.clear();
        }
        if !self.has_looked {
            self.next_round = next_multiple(self.timetable.0.lock().round, Duration::ZERO);
        }
        self.crowd.hear(events.iter().filter_map(|event| match event {
            Event::Request { id, .. } => Some(id.connection),
            _ => None,
        }));
    }

    pub fn end_step(&mut self, effects: &[Effect]) {
        self.peers.extend(effects.iter().filter_map(|effect| match effect {
            Effect::Send { to, message } if message.channel() == Channel::Live => Some(*to),
            _ => None,
        }));
    }

    /// Returns when a round is due, or when a look has moved something to `events`. Each yield lets this
    /// thread's sockets be written and read, however busy the disks keep it.
    pub async fn between_steps(&mut self, mailbox: &Mailbox<Event>, events: &mut Vec<Event>) {
        let mut next_look = self.timetable.next_look();
        yield_now().await;
        while events.is_empty() && clock::instant() < self.next_round {
            sleep_until(next_look.min(self.next_round));
            next_look = self.timetable.next_look();
            yield_now().await;
            if clock::instant() < self.next_round {
                mailbox.receive_only(is_replication, events);
            }
        }
        self.has_looked = !events.is_empty();
    }

    fn lengths(&self, crowd: usize) -> Lengths {
        let Lengths { round, beat, turn, relay, .. } = self.settings;
        let intervals =
            1 << (self.peers.len() / PEERS_PER_INTERVAL).clamp(1, MAX_INTERVALS).ilog2();
        let gathers_thin_crowd = intervals > 1 && self.scarcity.is_severe();
        if crowd < CROWD && !(gathers_thin_crowd && self.crowd.has_gathered) {
            Lengths::default()
        } else if intervals > 1 {
            let mut round = round * intervals;
            while !round.is_zero() && 2 * round <= self.scarcity.wanted_round() {
                round *= 2;
            }
            // Whoever turns the beat off means it.
            let beat = if beat.is_zero() { beat } else { beat.max(round) };
            Lengths { round, look: round / 4, beat, turn, relay }
        } else {
            let divisor = (FULL_CROWD / (crowd * 3 / 4).next_power_of_two()) as u32;
            let [round, beat, turn, relay] = [round, beat, turn, relay].map(|it| it / divisor);
            Lengths { round, look: round / 2, beat, turn, relay }
        }
    }
}

/// All of a link's messages are taken alike, so they keep their order.
fn is_replication(event: &Event) -> bool {
    matches!(event, Event::Message { message, .. } if message.channel() == Channel::Live)
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use hawser_broker::{ConnectionId, RequestId};
    use hawser_model::BrokerEpoch;
    use hawser_protocol::kafka::messages::ApiKey;
    use hawser_protocol::kafka::{Header, Request, RequestBody};
    use hawser_protocol::peer::Message;
    use hawser_protocol::peer::pull::{Feed, Session};

    use super::*;

    impl Timetable {
        pub fn of(round_ms: u64) -> Self {
            let round = Duration::from_millis(round_ms);
            let lengths = Lengths { round, look: round / 4, beat: round, ..Lengths::default() };
            Self(Arc::new(Mutex::new(lengths)))
        }
    }

    fn feed() -> Message {
        Message::Feed(Feed::Reset(Session { follower: BrokerEpoch::new(1), serial: 1 }))
    }

    /// The round and the beat, in microseconds.
    fn lengths_after(pace: &mut Pace, connections: u64, peers: u32) -> [u128; 2] {
        lengths_after_hearing(pace, 0..connections, peers)
    }

    fn lengths_after_hearing(pace: &mut Pace, connections: Range<u64>, peers: u32) -> [u128; 2] {
        let send = |peer| Effect::Send { to: NodeId::new(peer), message: feed() };
        let ask = |connection| {
            let key = ApiKey::ApiVersions;
            let header = Header { key, version: 0, correlation_id: 0, client_id: None };
            let request = Request { header, body: RequestBody::ApiVersions(Default::default()) };
            Event::Request {
                id: RequestId { connection: ConnectionId(connection), serial: 0 },
                request,
            }
        };
        pace.end_step(&Vec::from_iter((1..=peers).chain(1..=peers).map(send)));
        pace.begin_step(&Vec::from_iter(connections.map(ask)), pace.window_start);
        pace.begin_step(&[], pace.window_start + WINDOW);
        let Lengths { round, beat, .. } = *pace.timetable.0.lock();
        [round, beat].map(|it| it.as_micros())
    }

    fn pace() -> Pace {
        Pace::new(Timetable::default(), &ProcessSettings::default())
    }

    #[test]
    fn a_few_clients_wait_for_nothing_and_a_small_crowd_briefly() {
        let mut pace = pace();
        let lengths = [47, 64, 5000, 1].map(|it| lengths_after(&mut pace, it, 2));
        assert_eq!(lengths, [[0, 0], [250, 500], [1000, 2000], [0, 0]]);
        let beat = pace.timetable.next_beat(Seat { number: 3, disks: 4, disks_per_core: 1.0 });
        assert!(pace.timetable.next_look().max(beat) <= clock::instant());
    }

    #[test]
    fn the_disks_of_one_device_take_turns_unless_the_beat_has_room_for_all() {
        let mut pace = pace();
        let mut beats = |peers, disks| {
            lengths_after(&mut pace, 1000, peers);
            let beat = |number| {
                pace.timetable.0.lock().beat_of(Seat { number, disks, disks_per_core: 1.0 })
            };
            Vec::from_iter((0..disks).map(beat).map(|it| [it.0, it.1].map(|it| it.as_millis())))
        };
        assert_eq!(beats(5, 1), [[2, 0]]);
        assert_eq!(beats(5, 2), [[2, 0], [2, 0]]);
        assert_eq!(beats(5, 4), [[4, 0], [4, 1], [4, 2], [4, 3]]);
        assert_eq!(beats(5, 6), [[4, 0], [4, 1], [4, 2], [4, 3], [4, 0], [4, 1]]);
        assert_eq!(beats(14, 4), [[4, 2]; 4]);
    }

    #[test]
    fn disks_that_outnumber_the_cores_commit_together_and_less_often() {
        let mut pace = pace();
        let mut beat_us = |connections, peers, disks_per_core| {
            lengths_after(&mut pace, connections, peers);
            let beat = |number| {
                pace.timetable.0.lock().beat_of(Seat { number, disks: 12, disks_per_core })
            };
            assert!((0..12).all(|it| beat(it) == beat(0)));
            beat(0).0.as_micros()
        };
        assert_eq!([1.25, 2.0, 3.0].map(|it| beat_us(1000, 5, it)), [6000, 8000, 12_000]);
        assert_eq!([14, 149].map(|it| beat_us(1000, it, 3.0)), [12_000, 12_000]);
        assert_eq!([60, 10].map(|it| beat_us(it, 5, 3.0)), [3000, 0]);
    }

    #[test]
    fn rounds_and_beats_lengthen_with_the_number_of_busy_peers_and_shorten_again() {
        let mut pace = pace();
        let lengths = [0, 5, 14, 149, 2].map(|it| lengths_after(&mut pace, 1000, it));
        assert_eq!(
            lengths.map(|it| it.map(|us| us / 1000)),
            [[1, 2], [1, 2], [4, 4], [4, 4], [1, 2]]
        );
    }

    fn pace_that_waits(wait_us: u64, batching_ms: u64) -> Pace {
        let batching_interval = Duration::from_millis(batching_ms);
        let settings = ProcessSettings { batching_interval, ..ProcessSettings::default() };
        let mut pace = Pace::new(Timetable::default(), &settings);
        (0..50).for_each(|_| pace.scarcity.note_wait(Duration::from_micros(wait_us)));
        pace
    }

    #[test]
    fn a_lack_of_cores_stretches_only_the_rounds_of_many_peers_and_within_a_limit() {
        let round_ms = |(wait_us, batching_ms, peers)| {
            lengths_after(&mut pace_that_waits(wait_us, batching_ms), 1000, peers)[0] / 1000
        };
        assert_eq!([100, 700, 5000].map(|it| round_ms((it, 1, 14))), [4, 8, 16]);
        assert_eq!([5, 6].map(|it| round_ms((5000, 1, it))), [1, 16]);
        assert_eq!([0, 2, 3, 20].map(|it| round_ms((5000, it, 14))), [0, 16, 12, 80]);
    }

    #[test]
    fn a_thin_crowd_waits_only_where_cores_are_very_short_and_a_few_clients_never() {
        let round_ms = |(wait_us, new_in_each_window)| {
            let mut pace = pace_that_waits(wait_us, 1);
            let first = |window: u64| window * new_in_each_window;
            let lengths = |it| lengths_after_hearing(&mut pace, first(it)..first(it) + 20, 14);
            Vec::from_iter((0..25).map(lengths))[24][0] / 1000
        };
        assert_eq!([(5000, 10), (700, 10), (5000, 0)].map(round_ms), [16, 0, 0]);
    }

    #[tokio::test]
    async fn a_look_takes_only_replication_and_leaves_the_rest_in_order_for_the_round() {
        let (mut pace, mailbox, mut events) = (pace(), Mailbox::new(), Vec::new());
        lengths_after(&mut pace, 1000, 2);
        pace.next_round = clock::instant() + Duration::from_secs(3600);
        let [gone, also_gone] = [1, 2].map(|it| Event::Disconnected(ConnectionId(it)));
        mailbox.send_all([
            gone,
            Event::Message { from: NodeId::new(2), message: feed() },
            also_gone,
        ]);

        pace.between_steps(&mailbox, &mut events).await;

        assert!(matches!(std::mem::take(&mut events)[..], [Event::Message { .. }]));
        mailbox.receive_now(&mut events);
        use Event::Disconnected;
        assert!(matches!(
            events[..],
            [Disconnected(ConnectionId(1)), Disconnected(ConnectionId(2))]
        ));
    }
}
