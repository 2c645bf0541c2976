//! Keeps backfill from filling a narrow network link, by the rule that schedules each disk's device.
//!
//! A broker pings those that it copies with, over the connection that live writes use. A late answer
//! shows a queue on the link, and never a slow disk, so one disk does not hold back the others.
//!
//! # Invariant
//!
//! The rate never falls below a minimum, and live traffic does not count toward it. So every
//! backfill finishes, however busy its partition is. Chunks shrink with the rate, since on a slow
//! link one large chunk would stall the live writes behind it.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::{Instant, NodeId};
use hawser_storage::pacer::{self, Class, Governor, Quickest, Tolerance};

const FIRST_BYTES_PER_S: f64 = 8e6;
/// A chunk holds what the rate allows in this time. A smaller one than the least would cost little
/// but round trips and fsyncs.
const CHUNK_TIME: Duration = Duration::from_millis(10);
const LEAST_CHUNK_BYTES: u64 = 128 << 10;
/// A link's queue can stand for long, and must pass neither for its usual delay nor for noise.
const QUICKEST_MEMORY: Duration = Duration::from_secs(15);
const TOLERANCE: Tolerance =
    Tolerance { harmless: Duration::from_millis(2), most_noise: Duration::ZERO };
const MOST_UNAVOIDABLE: Duration = Duration::from_millis(60);
const MOST_JITTER: Duration = Duration::from_millis(40);
/// How long after the last sign of it a copy, or a repair, counts as going on.
const FORGET_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub enum Direction {
    Fetching,
    Serving,
}

pub struct Pacer {
    governor: Governor,
    peers: BTreeMap<NodeId, Peer>,
    /// The delay that the last chunk may have caused, since one batch was larger than what was asked for.
    unavoidable: Duration,
    urgent_until: Instant,
    now: Instant,
}

#[derive(Default)]
struct Peer {
    copied_at: Instant,
    pinged_at: Option<Instant>,
    /// The last two, the latest first.
    round_trips: [Duration; 2],
    /// How far they usually stray from a straight line, as those of a queue do not.
    jitter: Duration,
    quickest: Quickest,
    least: Duration,
}

impl Peer {
    /// A queue on the link shows in every answer, and a busy thread only in some.
    fn delay(&self) -> Duration {
        let [last, earlier] = self.round_trips;
        last.min(earlier).saturating_sub(self.least + 2 * self.jitter)
    }
}

impl From<Direction> for pacer::Direction {
    fn from(direction: Direction) -> Self {
        match direction {
            Direction::Fetching => Self::In,
            Direction::Serving => Self::Out,
        }
    }
}

impl Default for Pacer {
    fn default() -> Self {
        let (peers, unavoidable, urgent_until, now) = Default::default();
        Self {
            unavoidable,
            governor: Governor::new([FIRST_BYTES_PER_S; 2], TOLERANCE),
            peers,
            urgent_until,
            now,
        }
    }
}

impl Pacer {
    pub fn note_live_write(&mut self, now: Instant) {
        self.governor.note_live_write(0, now);
    }

    pub fn note_copy_with(&mut self, node: NodeId, now: Instant) {
        self.peers.entry(node).or_default().copied_at = now;
    }

    /// Records that some partition is under-replicated, and not merely being moved.
    pub fn note_urgency(&mut self, now: Instant) {
        self.urgent_until = now + FORGET_AFTER;
    }

    pub fn take_pong(&mut self, from: NodeId, now: Instant) {
        if let Some(peer) = self.peers.get_mut(&from)
            && let Some(pinged_at) = peer.pinged_at.take()
        {
            let round_trip = now - pinged_at;
            peer.least = peer.quickest.with(round_trip, QUICKEST_MEMORY, now);
            let [last, earlier] = peer.round_trips;
            let bend = (round_trip + earlier).abs_diff(2 * last);
            if !earlier.is_zero() {
                peer.jitter = (peer.jitter * 7 + bend.min(MOST_JITTER)) / 8;
            }
            peer.round_trips = [round_trip, last];
        }
    }

    pub fn chunk_bytes(&self, most: u32) -> u32 {
        let bytes = self.governor.bytes_in(CHUNK_TIME, Direction::Fetching.into(), self.now);
        // With one chunk for each round trip, the least rate must still be reached.
        let slowest = self.peers.values().map(|peer| peer.round_trips[0]).max().unwrap_or_default();
        let least = (2.0 * self.class().least_bytes_per_s() * slowest.as_secs_f64()) as u64;
        bytes.max(least).max(LEAST_CHUNK_BYTES).min(most.into()) as u32
    }

    /// The earliest time at which the next chunk may be requested or served.
    pub fn next_turn(&mut self, direction: Direction, now: Instant) -> Instant {
        self.governor.turn_of(direction.into(), self.class(), true, now)
    }

    pub fn charge(&mut self, direction: Direction, bytes: usize, since: Instant) {
        let paced = self.governor.bytes_in(CHUNK_TIME, direction.into(), self.now).max(1);
        let excess = (bytes as u64).saturating_sub(paced.max(LEAST_CHUNK_BYTES));
        self.unavoidable = CHUNK_TIME.mul_f64(excess as f64 / paced as f64).min(MOST_UNAVOIDABLE);
        self.governor.charge(direction.into(), self.class(), bytes as u64, since);
    }

    /// Returns the brokers to ping.
    pub fn tick(&mut self, now: Instant) -> Vec<NodeId> {
        self.now = now;
        self.governor.note_delay(self.delay().saturating_sub(self.unavoidable));
        self.governor.tick(now);
        let is_live = self.governor.has_live_writes(now);
        self.peers.retain(|_, peer| is_live && now - peer.copied_at < FORGET_AFTER);
        let answered = self.peers.iter_mut().filter(|(_, peer)| peer.pinged_at.is_none());
        let ping = |(&node, peer): (_, &mut Peer)| {
            peer.pinged_at = Some(now);
            node
        };
        answered.map(ping).collect()
    }

    /// Whether chunks queue on the link, or single batches do. Asking for several at once then only
    /// takes bandwidth from live writes.
    pub fn has_queue(&self) -> bool {
        self.delay() > CHUNK_TIME
            || !self.unavoidable.is_zero()
                && self.peers.values().any(|it| it.jitter > CHUNK_TIME / 2)
    }

    /// The median, since one slow peer paces its own side.
    fn delay(&self) -> Duration {
        let mut delays = Vec::from_iter(self.peers.values().map(Peer::delay));
        delays.sort_unstable();
        delays.get(delays.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }

    fn class(&self) -> Class {
        if self.now < self.urgent_until { Class::Repair } else { Class::Bulk }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::TICK;

    const BASELINE: Duration = Duration::from_millis(5);
    const STEP: Duration = Duration::from_millis(1);
    const PEER: NodeId = NodeId::new(2);
    const MIN_BYTES_PER_S: f64 = Class::Bulk.least_bytes_per_s();

    /// After one second without backfill, backfills as fast as the pacer allows over a link with
    /// this much spare bandwidth, on which live writes queue behind the chunks. Returns the rate
    /// reached and the mean latency of the live writes.
    fn backfill_with_spare(spare_bytes_per_s: f64) -> (f64, Duration) {
        backfill_with_noise(spare_bytes_per_s, |_| Duration::ZERO)
    }

    /// `noise` gives the extra latency that writes have at each millisecond, for unrelated reasons.
    fn backfill_with_noise(
        spare_bytes_per_s: f64,
        noise: impl Fn(u32) -> Duration,
    ) -> (f64, Duration) {
        let (mut pacer, mut now, mut pong_at) = (Pacer::default(), Instant::default(), None);
        let (mut queued, mut copied, mut waited) = (0.0, 0.0, Duration::ZERO);
        let capacity = spare_bytes_per_s + 80e6;
        for step in 0..21_000 {
            now = now + STEP;
            if step >= 1000 && pacer.next_turn(Direction::Fetching, now) <= now {
                let bytes = pacer.chunk_bytes(8 << 20);
                pacer.charge(Direction::Fetching, bytes as usize, now);
                pacer.note_copy_with(PEER, now);
                (queued, copied) = (queued + f64::from(bytes), copied + f64::from(bytes));
            }
            queued = (queued - spare_bytes_per_s * STEP.as_secs_f64()).max(0.0);
            let wait = BASELINE + noise(step) + Duration::from_secs_f64(queued / capacity);
            waited += wait;
            pacer.note_live_write(now);
            if pong_at.take_if(|at| *at <= now).is_some() {
                pacer.take_pong(PEER, now);
            }
            if step % TICK.as_millis() as u32 == 0 && pacer.tick(now) == [PEER] {
                pong_at = Some(now + wait);
            }
        }
        (copied / 20.0, waited / 21_000)
    }

    #[test]
    fn backfill_takes_what_is_spare() {
        assert!(backfill_with_spare(5e9).0 > 500e6);
    }

    #[test]
    fn backfill_recovers_quickly_from_latency_that_it_did_not_cause() {
        let noise = |ms| match ms {
            3000..5000 => Duration::from_millis(100),
            1000.. if ms % 500 < 100 => Duration::from_millis(6),
            _ => Duration::ZERO,
        };
        let (rate, _) = backfill_with_noise(400e6, noise);
        assert!(rate > 200e6, "{rate}");
    }

    #[test]
    fn jitter_does_not_wear_the_rate_down() {
        let draw = |n: u32| (n.wrapping_mul(2_654_435_761) >> 7).wrapping_mul(2_246_822_519) >> 16;
        let noise = |ms| Duration::from_micros((draw(ms) % 3000 + draw(ms / 170) % 3000).into());
        let (rate, _) = backfill_with_noise(400e6, noise);
        assert!(rate > 250e6, "{rate}");
    }

    /// See `journal/bugs/busy-cores-slow-a-move.md`.
    #[test]
    #[should_panic(expected = "the link is idle")]
    fn pings_that_wait_for_a_processor_do_not_slow_backfill() {
        let noise = |ms| Duration::from_millis(if ms % 1000 < 150 { 0 } else { 25 });
        let (rate, _) = backfill_with_noise(400e6, noise);
        assert!(rate > 50e6, "the link is idle: {rate}");
    }

    #[test]
    fn backfill_yields_to_live_writes() {
        let (rate, wait) = backfill_with_spare(16e6);
        assert!((MIN_BYTES_PER_S..16e6).contains(&rate), "{rate}");
        assert!(wait < BASELINE * 3 / 2, "{wait:?}");
    }

    #[test]
    fn with_nothing_to_spare_backfill_falls_to_its_minimum_rate_and_never_stops() {
        let (rate, _) = backfill_with_spare(0.0);
        assert!((MIN_BYTES_PER_S..1.5 * MIN_BYTES_PER_S).contains(&rate), "{rate}");
    }
}
