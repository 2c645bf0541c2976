//! Works out the cluster time, by which the age of records, producers and offsets is judged.
//!
//! # Invariant
//!
//! The cluster time says that an interval has passed only if two independent sources agree. One is
//! the wall clocks of a majority of the nodes, so no minority's clocks count. The other is the
//! *steady time*, which advances at the pace of the controller's monotonic clock and does not
//! follow a leap of the wall clocks. It covers what a majority cannot: nodes that share one
//! machine, or one faulty time server.
//!
//! A long outage looks exactly like a leap, so the steady time does close a gap in the end: slowly
//! at first, and faster for each hour that the majority goes on differing from it.
//!
//! No one steady time is safe both for counting ages and for stamping, because the clocks that it
//! is set by may be wrong either way. So it is set by the cautious end of what they say, and counts
//! ages. Stamps add the `lag` by which the clocks have shown that it may be behind.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::{Instant, NodeId, Now, Timestamp};
use hawser_protocol::peer::admin::{ClockStatus, WrongClock};
use hawser_protocol::peer::control::{ClockReading, TimeReply};

/// Clocks that are this close to each other agree.
const AGREEMENT: Duration = Duration::from_secs(10);
/// A broker's clock reading is ignored once it is this old.
const READING_LIFETIME: Duration = Duration::from_secs(5);
/// A wall clock that moves by this much against the monotonic clock in one step has leapt.
const SMALLEST_LEAP: Duration = Duration::from_millis(100);
const REVIEW_INTERVAL: Duration = Duration::from_millis(128);
/// A new active controller cannot have measured the time since its predecessor's last note, and a
/// paused one cannot tell the pause from a leap. An interval of up to this length is believed.
const LONGEST_BELIEVED_OUTAGE: Duration = Duration::from_secs(300);
/// The readings that the steady time was set by may have been delayed, or have come from the few
/// nodes that are behind. Any lag that a majority shows for this long afterwards is believed. One
/// that appears later is a leap, and must not leave stamps ahead once it is undone.
const SETTLING_TIME: Duration = Duration::from_secs(60);
/// Once this many clocks have agreed with the steady time, no greater number overrules it.
const ENOUGH_AGREEING_CLOCKS: usize = 3;
/// In the first hour of a gap the steady time runs this fraction faster or slower. The correction
/// then doubles every hour: a gap of a minute closes in about an hour, and a week in 14.
const FIRST_CORRECTION_DIVISOR: u32 = 64;
const CORRECTION_DOUBLES_AFTER: Duration = Duration::from_secs(3600);
/// A smaller gap between the steady time and the majority is not worth an operator's attention.
const REPORTED_GAP: Duration = Duration::from_secs(60);

/// The steady time, as a controller leaves it in the metadata log for its successor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SteadyTime {
    time: Timestamp,
    /// The most clocks that have agreed with it at once, up to [`ENOUGH_AGREEING_CLOCKS`]. A
    /// greater number overrules it. That is how a new cluster sets it, and corrects it if its first
    /// nodes were ahead. It is never overruled forwards, or a broker that joined during a leap
    /// would expire records.
    agreeing_clocks: usize,
}

pub struct Timekeeper {
    own_id: NodeId,
    now: Now,
    /// The same moment, on the clock that stops while the controller is paused.
    awake: Instant,
    /// How far `awake` is behind `now`, which is the total length of all pauses. `None` before the
    /// first step.
    paused_for: Option<Duration>,
    brokers: BTreeMap<NodeId, Heard>,
    /// The steady time as of `steady_at`, which is on the same clock as `awake`.
    steady: SteadyTime,
    steady_at: Instant,
    /// How far the steady time may be behind the true time.
    lag: Duration,
    /// What is left of [`SETTLING_TIME`]. It runs only while a majority agrees.
    settling: Duration,
    /// The steady time has not been compared with a majority since this controller took over.
    is_inherited: bool,
    /// This controller's own clocks in its first step as the active one.
    took_over_at: Option<Now>,
    /// For how long the majority has differed from the steady time.
    gap_age: Duration,
    review: Review,
    has_new_reading: bool,
}

struct Heard {
    reading: ClockReading,
    at: Instant,
}

/// What the nodes' clocks said at one moment.
#[derive(Default)]
struct Review {
    at: Instant,
    /// The median of the clocks. Of an even number, it is the later of the two in the middle.
    median: Timestamp,
    /// The latest of the clocks that agree with the median.
    latest_agreeing: Timestamp,
    /// The latest time that a majority of the nodes have reached, if a majority agree.
    majority: Option<Timestamp>,
    /// How many clocks agree, up to [`ENOUGH_AGREEING_CLOCKS`].
    agreeing_clocks: usize,
    wrong_clocks: Vec<WrongClock>,
}

impl Timekeeper {
    pub fn new(own_id: NodeId, inherited: SteadyTime, awake: Instant) -> Self {
        Self {
            own_id,
            now: Now::default(),
            awake,
            paused_for: None,
            brokers: BTreeMap::new(),
            steady: inherited,
            steady_at: awake,
            lag: Duration::ZERO,
            settling: SETTLING_TIME,
            is_inherited: true,
            took_over_at: None,
            gap_age: Duration::ZERO,
            review: Review::default(),
            has_new_reading: false,
        }
    }

    /// Begins a step. `awake` leaves out the time for which the controller was paused.
    pub fn advance(&mut self, now: Now, awake: Instant) {
        let paused_for = now.instant - awake;
        let pause = paused_for.saturating_sub(self.paused_for.unwrap_or(paused_for));
        if pause <= LONGEST_BELIEVED_OUTAGE {
            // Ages count the part that both of its clocks show, and stamps count all of it.
            let confirmed = pause.min(now.wall - self.now.wall);
            self.steady.time = self.steady.time + confirmed;
            self.lag += pause - confirmed;
        }
        let expected = self.now.wall + (now.instant - self.now.instant);
        if self.is_inherited && now.wall.distance(expected) >= SMALLEST_LEAP {
            // The first majority is discounted by this clock's leaps, so it must come after them.
            self.brokers.clear();
        }
        (self.now, self.awake, self.paused_for) = (now, awake, Some(paused_for));
        self.took_over_at.get_or_insert(now);
    }

    pub fn hear(&mut self, broker: NodeId, reading: ClockReading) {
        let known = self.brokers.get(&broker).map(|heard| heard.reading);
        self.has_new_reading |= known.is_none();
        if known.is_none_or(|it| it.boot != reading.boot || it.taken_at <= reading.taken_at) {
            self.brokers.insert(broker, Heard { reading, at: self.now.instant });
        }
    }

    /// Compares the clocks, if that is due. A registered broker without a recent reading counts as
    /// not agreeing.
    pub fn review(&mut self, registered: impl Iterator<Item = NodeId>) {
        let now = self.now.instant;
        if !std::mem::take(&mut self.has_new_reading) && now - self.review.at < REVIEW_INTERVAL {
            return;
        }
        self.brokers.retain(|_, heard| now - heard.at < READING_LIFETIME);
        let read = |heard: &Heard| heard.reading.wall + (now - heard.at);
        let mut clocks: BTreeMap<_, _> =
            self.brokers.iter().map(|(&id, heard)| (id, read(heard))).collect();
        clocks.insert(self.own_id, self.now.wall);
        let nodes: BTreeSet<_> = registered.chain(clocks.keys().copied()).collect();
        self.review = Review::of(&clocks, nodes.len(), now);
        self.review.majority.take_if(|_| self.brokers.is_empty());

        let elapsed = Duration::from_millis((self.awake - self.steady_at).as_millis() as u64);
        (self.steady.time, self.steady_at) = (self.steady.time + elapsed, self.steady_at + elapsed);
        if self.is_inherited {
            // Until a majority has spoken, any one clock may be the right one.
            clocks.values().for_each(|&time| self.allow_for(time));
        }
        let Some(majority) = self.review.majority else { return };
        let is_inherited = std::mem::take(&mut self.is_inherited);
        if self.is_overruled_by(majority) {
            self.trust_clocks();
        } else if is_inherited {
            self.make_up_outage(majority);
        } else {
            self.correct_steady_time(majority, elapsed);
        }
        if !self.settling.is_zero() {
            self.allow_for(self.review.median);
        }
        self.settling = self.settling.saturating_sub(elapsed);
    }

    /// Keeps stamps from falling behind `time`, if a short outage could have led to it.
    fn allow_for(&mut self, time: Timestamp) {
        let lag = time - self.steady.time;
        if lag <= LONGEST_BELIEVED_OUTAGE {
            self.lag = self.lag.max(lag);
        }
    }

    fn is_overruled_by(&self, majority: Timestamp) -> bool {
        let SteadyTime { time, agreeing_clocks } = self.steady;
        self.review.agreeing_clocks > agreeing_clocks && (agreeing_clocks == 0 || majority <= time)
    }

    /// Moves an inherited time to the first majority's, less any leap that the clocks have made
    /// while this controller waited for it. Such a leap is no part of the outage.
    fn make_up_outage(&mut self, majority: Timestamp) {
        let first = self.took_over_at.unwrap_or(self.now);
        let expected = first.wall + (self.now.instant - first.instant);
        let (forwards, backwards) = (self.now.wall - expected, expected - self.now.wall);
        // The median may be a reading that was delayed, so only a clock that disagrees is dropped.
        let floor = (self.steady.time + self.lag).min(self.review.latest_agreeing + backwards);

        let mut reached = majority - forwards;
        if expected.distance(majority) <= LONGEST_BELIEVED_OUTAGE {
            // Its own clock was plausible at the takeover, and the others may have leapt without it.
            reached = reached.min(expected);
        }
        if majority.distance(self.steady.time) <= LONGEST_BELIEVED_OUTAGE {
            self.steady.time = self.steady.time.max(reached);
        }
        self.lag = floor - self.steady.time;
    }

    fn correct_steady_time(&mut self, majority: Timestamp, elapsed: Duration) {
        let SteadyTime { time, agreeing_clocks } = self.steady;
        let has_gap = majority.distance(time) > AGREEMENT;
        if !has_gap {
            self.steady.agreeing_clocks = agreeing_clocks.max(self.review.agreeing_clocks);
        }
        self.gap_age = if has_gap { self.gap_age + elapsed } else { Duration::ZERO };
        let doublings = self.gap_age.div_duration_f64(CORRECTION_DOUBLES_AFTER) as u32;
        let most =
            elapsed.saturating_mul(2_u32.saturating_pow(doublings)) / FIRST_CORRECTION_DIVISOR;
        let approach = |from: Timestamp, to: Timestamp| to.clamp(from - most, from + most);
        self.steady.time = approach(time, majority);
        self.lag = approach(time + self.lag, self.review.median) - self.steady.time;
    }

    /// Sets the steady time to the majority's time at once, if there is a majority.
    pub fn trust_clocks(&mut self) {
        if let Some(time) = self.review.majority {
            let agreeing_clocks = self.steady.agreeing_clocks.max(self.review.agreeing_clocks);
            (self.steady, self.gap_age) = (SteadyTime { time, agreeing_clocks }, Duration::ZERO);
            (self.lag, self.settling) = (Duration::ZERO, SETTLING_TIME);
        }
    }

    /// The answer to a broker's reading, once the clocks have been reviewed in this step.
    pub fn reply(&self, asked: ClockReading) -> TimeReply {
        let Review { at, median, majority, .. } = self.review;
        let since_review = self.now.instant - at;
        TimeReply {
            asked,
            earliest: majority.map(|time| time.min(self.steady.time) + since_review),
            latest: median.max(self.steady.time + self.lag) + since_review,
        }
    }

    pub fn steady_time(&self) -> SteadyTime {
        self.steady
    }

    pub fn status(&self) -> ClockStatus {
        let steady = self.steady.time;
        let gap = self.review.majority.filter(|it| it.distance(steady) > REPORTED_GAP);
        ClockStatus {
            wrong_clocks: self.review.wrong_clocks.clone(),
            leap_ms: gap.map(|majority| majority.millis_after(steady)),
        }
    }
}

impl SteadyTime {
    /// Whether this is more than the passing of time since `noted`, and so should be noted at once.
    pub fn has_more_agreeing_clocks_than(self, noted: Self) -> bool {
        self.agreeing_clocks > noted.agreeing_clocks
    }
}

impl Review {
    fn of(clocks: &BTreeMap<NodeId, Timestamp>, nodes: usize, at: Instant) -> Self {
        let mut times: Vec<_> = clocks.values().copied().collect();
        times.sort_unstable();
        let median = times[times.len() / 2];
        let wrong = clocks.iter().filter(|(_, time)| time.distance(median) > AGREEMENT);
        let wrong_clocks: Vec<_> = wrong
            .map(|(&node, time)| WrongClock { node, ahead_ms: time.millis_after(median) })
            .collect();
        let (agreeing, quorum) = (times.len() - wrong_clocks.len(), nodes / 2 + 1);
        let majority = (agreeing >= quorum).then(|| times[times.len() - quorum]);
        let latest_agreeing = times[times.partition_point(|&it| it <= median + AGREEMENT) - 1];
        Self {
            at,
            median,
            latest_agreeing,
            majority,
            agreeing_clocks: agreeing.min(ENOUGH_AGREEING_CLOCKS),
            wrong_clocks,
        }
    }
}

hawser_format::schema! {
    struct SteadyTime { 0 time: Timestamp, 1 agreeing_clocks: usize }
}

#[cfg(test)]
mod tests;
