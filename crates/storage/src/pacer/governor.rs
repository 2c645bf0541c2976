//! Gives background work what live writes leave of a device, by their delay alone.
//!
//! A rented device is quick until its budget is used up, and then stalls until that is refilled. So
//! one job at a time is already too much, and the rate must stay just below the limit. The governor
//! sets no ceiling: it always tries for more, gently where it last met a delay and quickly elsewhere.
//! Each time that it meets the limit in the same place, it takes longer over the next try.
//!
//! Every machine also has delays that background work does not cause, its [`Noise`] and [`Stalls`]. Others that
//! recur are answered in steps: a small cut, then half, then all. Only grave ones are answered while
//! the device is given far less than it has lately carried.
//!
//! # Invariant
//!
//! Nothing is held back while there are no live writes. A few seconds without delays make up for
//! any cut.

use std::time::Duration;

use hawser_model::Instant;

use super::budget::{Budget, Class, Usage};
use super::noise::{GRAVE, Noise};
use super::stalls::Stalls;

/// How often the rates are adjusted.
pub const INTERVAL: Duration = Duration::from_millis(100);
/// How long after a live write another is expected.
const LIVE_FOR: Duration = Duration::from_secs(1);
/// A delay that exceeds the noise by less than this earns only a first cut, and only near a known limit.
const SLIGHT: Duration = Duration::from_millis(12);
/// The first cut leaves this share of what was carried. The rest absorbs bursts.
const FIRST_CUT: f64 = 0.91;
/// Delays that come back within this many intervals are answered with the next step.
const INTERVALS_TO_ESCALATE: u32 = 7;
/// How much a budget grows in one interval: least where a first cut leaves it, and more with the
/// square of its distance from there. It is back at the limit in two seconds, and at twice that in five.
const LEAST_GROWTH: f64 = 0.003;
const MOST_GROWTH: f64 = 0.5;
/// Until it is so many times what the cut left, the limit is likely to show yet.
const WARY_UNTIL: f64 = 1.4;
const WARY_GROWTH: f64 = 0.015;
/// A small volume saves up, and shows its limit only a few intervals late. So it is neared in even steps.
const LARGEST_STEP_BYTES_PER_S: f64 = 10e6;
const SMALL_VOLUME_BYTES_PER_S: f64 = 60e6;
/// A budget that has been ample for so many intervals forgets its last cut.
const INTERVALS_TO_FORGET: u32 = 50;
/// A limit that is met again within this share of the last is confirmed.
const SAME_PLACE: f64 = 0.06;
/// Each confirmation makes the way from here to the limit so many times slower, and the memory longer.
const NEAR_THE_LIMIT: std::ops::Range<f64> = 1.04..1.15;
const PATIENCE_PER_CONFIRMATION: u32 = 4;
const MOST_PATIENCE: u32 = 64;
/// A device that is given less than this share of the most that it has carried is not at its limit.
const FAR_BELOW: f64 = 0.75;
/// The share of that most which is remembered from one interval to the next: half, after a minute.
const MOST_CARRIED_KEPT: f64 = 0.9988;

/// Each has a budget of its own, since many devices limit the two apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// Writes, and what maintenance reads.
    In,
    Out,
}

pub struct Governor {
    lanes: [Lane; 2],
    interval: Interval,
    live_until: Instant,
    live_bytes_per_s: f64,
    /// The delays of the last intervals, the latest first, as far as no cut has answered them.
    delays: [Duration; 2],
    /// Whether the last interval that had a measurement had a delay that matters.
    is_delaying: bool,
    noise: Noise,
    pub stalls: Stalls,
    /// The intervals since the last cut.
    since_cut: u32,
}

struct Lane {
    budget: Budget,
    first_bytes_per_s: f64,
    /// The cuts in a row so far.
    cuts: u32,
    used_bytes_per_s: f64,
    /// What its work gets whatever the budget.
    least_bytes_per_s: f64,
    /// With the live writes, over about a second. The limit is at least that, whatever a pause suggests.
    carried_bytes_per_s: f64,
    most_carried_bytes_per_s: f64,
    /// A total that is thought to be just below the limit, until that is forgotten.
    safe_bytes_per_s: Option<f64>,
    /// One, unless that limit has been confirmed.
    patience: u32,
    /// The intervals since work last wanted more.
    ample_intervals: u32,
}

/// What happened between two adjustments.
#[derive(Clone, Copy, Default)]
pub struct Interval {
    start: Instant,
    pub live_bytes: u64,
    pub background_bytes: u64,
    /// The most by which a live write took longer than usual.
    delay: Option<Duration>,
}

impl Governor {
    /// Work in each [`Direction`] begins at the given rate, which may be infinite.
    pub fn new(first_bytes_per_s: [f64; 2]) -> Self {
        let lanes = first_bytes_per_s.map(|first_bytes_per_s| Lane {
            budget: Budget::new(first_bytes_per_s),
            first_bytes_per_s,
            used_bytes_per_s: 0.0,
            least_bytes_per_s: Class::Bulk.least_bytes_per_s(),
            carried_bytes_per_s: 0.0,
            most_carried_bytes_per_s: 0.0,
            patience: 1,
            cuts: 0,
            safe_bytes_per_s: None,
            ample_intervals: INTERVALS_TO_FORGET,
        });
        Self {
            lanes,
            interval: Interval::default(),
            live_until: Instant::default(),
            live_bytes_per_s: 0.0,
            delays: Default::default(),
            is_delaying: false,
            noise: Noise::default(),
            stalls: Stalls::default(),
            since_cut: INTERVALS_TO_ESCALATE,
        }
    }

    /// One that has nothing to spare for the next hour.
    #[cfg(test)]
    pub fn saturated(now: Instant) -> Self {
        let live_until = now + Duration::from_secs(3600);
        let interval = Interval { start: live_until, ..Interval::default() };
        Self { live_until, interval, ..Self::new([1.0; 2]) }
    }

    pub fn interval_began_at(&self) -> Instant {
        self.interval.start
    }

    pub fn note_live_write(&mut self, bytes: u64, now: Instant) {
        self.interval.live_bytes += bytes;
        self.live_until = now + LIVE_FOR;
    }

    /// Records by how much a live write took longer than usual.
    pub fn note_delay(&mut self, delay: Duration) {
        self.interval.delay = self.interval.delay.max(Some(delay));
    }

    fn has_live_writes(&self, now: Instant) -> bool {
        now < self.live_until
    }

    /// Whether live writes have lately been delayed again and again.
    pub fn is_strained(&self) -> bool {
        self.since_cut < INTERVALS_TO_ESCALATE
    }

    /// Whether delays go on although a further cut of the writes would take nothing from a repair.
    pub fn has_cut_in_vain(&self) -> bool {
        let spare = self.lanes[Direction::In as usize].budget.spare_bytes_per_s();
        self.is_strained() && spare <= Class::Repair.least_bytes_per_s()
    }

    /// Whether background work is searching for a limit that it has lately met.
    pub fn is_contended(&self) -> bool {
        self.lanes.iter().filter(|it| it.ample_intervals == 0).any(|lane| {
            let is_near = |safe| lane.budget.total_bytes_per_s() < safe * NEAR_THE_LIMIT.end;
            self.since_cut < INTERVALS_TO_FORGET || lane.safe_bytes_per_s.is_some_and(is_near)
        })
    }

    /// When work of this class may begin, or should ask again. Only work that `may_probe` makes the
    /// budget grow, since growth ends in a delay.
    pub fn turn_of(
        &mut self,
        way: Direction,
        class: Class,
        may_probe: bool,
        now: Instant,
    ) -> Instant {
        if !self.has_live_writes(now) {
            return now;
        }
        self.lanes[way as usize].budget.turn_of(class, may_probe, now).clamp(now, now + INTERVAL)
    }

    /// When maintenance of this class may begin if it gets only its least rate.
    pub fn least_turn_of(&self, class: Class) -> Instant {
        self.lanes[Direction::In as usize].budget.least_turn_of(class)
    }

    /// Records that a job has taken its turn. Others wait a little for it to be charged.
    pub fn begin(&mut self, way: Direction, now: Instant) {
        self.lanes[way as usize].budget.begin(now);
    }

    pub fn charge(&mut self, way: Direction, class: Class, bytes: u64, began_at: Instant) {
        let is_paced = self.has_live_writes(began_at);
        self.lanes[way as usize].budget.charge(class, bytes, is_paced, began_at);
        self.interval.background_bytes += bytes;
    }

    /// What the budget allows in this time, or all that is wanted.
    pub fn bytes_in(&self, time: Duration, way: Direction, now: Instant) -> u64 {
        match self.has_live_writes(now) {
            true => {
                (self.lanes[way as usize].budget.spare_bytes_per_s() * time.as_secs_f64()) as u64
            }
            false => u64::MAX,
        }
    }

    /// Adjusts the rates if an interval has ended, and returns that.
    pub fn tick(&mut self, now: Instant) -> Option<Interval> {
        let length = now - self.interval.start;
        if length < INTERVAL {
            return None;
        }
        let past =
            std::mem::replace(&mut self.interval, Interval { start: now, ..Interval::default() });
        let rate = |bytes: u64| bytes as f64 / length.as_secs_f64();
        let passed = length.div_duration_f64(INTERVAL) as u32;
        let tolerated = self.noise.tolerated();
        // Live writes that are held up have not become fewer.
        let is_held_up = past.delay > Some(tolerated);
        let least_live = if is_held_up { self.live_bytes_per_s } else { 0.0 };
        self.live_bytes_per_s =
            rate(past.live_bytes).midpoint(self.live_bytes_per_s).max(least_live * FIRST_CUT);
        let usages = self.lanes.each_mut().map(|lane| {
            let usage = lane.budget.end_interval();
            lane.used_bytes_per_s = rate(usage.bytes).midpoint(lane.used_bytes_per_s);
            lane.least_bytes_per_s =
                usage.class.map_or(lane.least_bytes_per_s, Class::least_bytes_per_s);
            let carried = rate(past.live_bytes + usage.bytes);
            lane.carried_bytes_per_s += (carried - lane.carried_bytes_per_s) / 10.0;
            let most = lane.most_carried_bytes_per_s * MOST_CARRIED_KEPT.powf(passed.into());
            lane.most_carried_bytes_per_s = most.max(lane.carried_bytes_per_s);
            usage
        });

        let is_chance = past.delay.is_some_and(|it| self.stalls.excuses(it > tolerated + SLIGHT));
        // The interval after a cut still has delays from before it.
        let delay = past.delay.filter(|_| self.since_cut > 0 && !is_chance);
        self.since_cut = self.since_cut.saturating_add(passed);
        if let Some(delay) = delay {
            let [last, second] = self.delays;
            // A limit shows in every interval, so where chance is common only that counts.
            let earlier = match self.noise.is_jittery() {
                true => last.min(second),
                false => last.max(second),
            };
            let is_grave = delay.min(last) > GRAVE;
            // A budget that is near no known limit grows so quickly that a second delay would be far longer.
            let is_overshoot =
                delay > tolerated + SLIGHT && self.lanes[0].is_racing(self.live_bytes_per_s);
            let recurring = match is_overshoot {
                true => delay,
                false => delay.min(if is_grave { last } else { earlier }),
            };
            self.delays = [delay, last];
            let is_innocent = self.lanes.iter().all(|it| it.is_innocent(self.live_bytes_per_s));
            // A queue takes a while to drain.
            let is_easing = self.is_strained() && delay < last - last / 5;
            // A copy's flushes delay writes slightly at any rate. A limit soon delays them by more.
            let minded = match self.lanes.iter().all(Lane::is_near_no_limit) {
                true => GRAVE.min(tolerated + SLIGHT),
                false => tolerated,
            };
            if recurring > minded && !is_easing && (is_grave || !is_innocent) {
                self.back_off(recurring, usages, now);
            } else if is_innocent || !self.lanes.iter().any(Lane::is_probing) {
                self.noise.learn(delay);
            }
        }
        self.is_delaying = past.delay.map_or(self.is_delaying, |it| it > tolerated);
        let may_grow = !self.is_delaying && !self.is_strained();
        for (lane, usage) in self.lanes.iter_mut().zip(usages) {
            lane.relax(usage, may_grow, passed, self.live_bytes_per_s, now);
        }
        Some(past)
    }

    /// A delay does not say which direction caused it, so both are cut, unless the writes have met their known
    /// limit, outweigh the reads, or alone have been rising. If they do share one limit,
    /// the deeper cuts of the less urgent soon leave all of it to the other.
    fn back_off(&mut self, delay: Duration, usages: [Usage; 2], now: Instant) {
        let live = self.live_bytes_per_s;
        // A device that has just met its limit has nothing saved up, so any burst delays it a little.
        if self.since_cut > INTERVALS_TO_ESCALATE || delay < self.noise.tolerated() + SLIGHT {
            self.lanes.iter_mut().for_each(|lane| lane.cuts = 0);
        }
        let [writes, reads] = &mut self.lanes;
        let gives_way = |own: Usage, other: Usage| other.class.is_some() && other.class < own.class;
        let [writes_give_way, reads_give_way] =
            [0, 1].map(|it| gives_way(usages[it], usages[1 - it]));
        let writes_are_suspect = writes.used_bytes_per_s > reads.used_bytes_per_s
            || writes.is_rising(live) && !reads.is_rising(live);
        let mut has_cut = writes.cut(writes_give_way, delay, live, now);
        if !has_cut
            || reads_give_way
            || !(writes_are_suspect || writes.patience > 1)
            || writes.cuts > 2
        {
            has_cut |= reads.cut(reads_give_way, delay, live, now);
        }
        if has_cut {
            self.stalls.suspect();
        }
        // Only by running into the limit does the more urgent take a shared one from the other.
        for (own, other) in [(0, 1), (1, 0)] {
            let least = usages[other].class.map_or(0.0, Class::least_bytes_per_s);
            let fair = least + self.lanes[own].used_bytes_per_s / 8.0;
            if usages[own].class < usages[other].class && self.lanes[other].used_bytes_per_s > fair
            {
                self.lanes[own].patience = 1;
            }
        }
        (self.since_cut, self.delays) = Default::default();
    }
}

impl Lane {
    fn is_rising(&self, live: f64) -> bool {
        (live + self.used_bytes_per_s) * FIRST_CUT > self.carried_bytes_per_s
    }

    fn is_near_no_limit(&self) -> bool {
        let total = self.budget.total_bytes_per_s();
        self.safe_bytes_per_s.is_none_or(|safe| total > WARY_UNTIL * safe)
    }

    fn is_racing(&self, live: f64) -> bool {
        self.is_near_no_limit() && self.is_rising(live)
    }

    /// Whether its work is too little to be the cause of a delay.
    fn is_innocent(&self, live: f64) -> bool {
        self.used_bytes_per_s <= self.least_bytes_per_s + Class::Bulk.least_bytes_per_s()
            || self.carried_bytes_per_s.max(live + self.used_bytes_per_s)
                < FAR_BELOW * self.most_carried_bytes_per_s
    }

    /// The cut is from what was used, which on a device at its limit is all that it has to spare.
    /// Returns false if there was next to nothing to cut.
    fn cut(&mut self, is_less_urgent: bool, delay: Duration, live: f64, now: Instant) -> bool {
        let used = self.used_bytes_per_s.min(self.budget.spare_bytes_per_s());
        if used <= self.least_bytes_per_s {
            return false;
        }
        let carried =
            self.carried_bytes_per_s.min(self.budget.total_bytes_per_s()).max(live + used);
        let earlier_cuts = self.cuts;
        self.cuts += 1;
        let total = match earlier_cuts {
            0 => carried * FIRST_CUT.powi(1 + i32::from(is_less_urgent)),
            1 => live + used / 2.0,
            _ => live,
        };
        self.budget.set(total, live, now);
        self.budget.drain(delay, now);
        match self.safe_bytes_per_s {
            Some(safe) if earlier_cuts == 1 => self.safe_bytes_per_s = Some(safe * FIRST_CUT),
            Some(_) if earlier_cuts > 1 => {}
            safe => {
                let is_confirmed = safe.is_some_and(|it| (total / it - 1.0).abs() < SAME_PLACE);
                let patience = MOST_PATIENCE.min(self.patience * PATIENCE_PER_CONFIRMATION);
                self.patience = if is_confirmed { patience } else { 1 };
                self.safe_bytes_per_s = Some(total.max(used / 2.0));
            }
        }
        self.ample_intervals = 0;
        true
    }

    /// Whether it is creeping up to a limit, so that its own delays could pass for noise.
    fn is_probing(&self) -> bool {
        let is_near = |safe| NEAR_THE_LIMIT.contains(&(self.budget.total_bytes_per_s() / safe));
        self.ample_intervals == 0 && self.safe_bytes_per_s.is_some_and(is_near)
    }

    fn relax(&mut self, usage: Usage, may_grow: bool, passed: u32, live: f64, now: Instant) {
        let mut total = self.budget.total_bytes_per_s();
        // A short burst, such as the scrub's, waits at any rate, and shows nothing of a higher one.
        let proven = (1.5 * self.used_bytes_per_s).max(Class::Repair.least_bytes_per_s());
        let is_hungry = usage.is_hungry && self.budget.spare_bytes_per_s() <= proven;
        self.ample_intervals =
            if is_hungry { 0 } else { self.ample_intervals.saturating_add(passed) };
        if self.ample_intervals >= INTERVALS_TO_FORGET * self.patience {
            (self.patience, self.safe_bytes_per_s) = (1, None);
        } else if is_hungry && may_grow {
            total = total.max(live * FIRST_CUT);
            // Nobody waits for optional work, so once it gets a fair rate more is not worth a delay.
            let is_content = usage.class == Some(Class::Optional)
                && self.used_bytes_per_s > self.first_bytes_per_s;
            let patience = if is_content { MOST_PATIENCE } else { self.patience };
            let growth = self.safe_bytes_per_s.map_or(MOST_GROWTH, |safe| {
                let growth = (LEAST_GROWTH + (total / safe - 1.0).powi(2) / 2.0).min(MOST_GROWTH);
                let growth =
                    if total < WARY_UNTIL * safe { growth.min(WARY_GROWTH) } else { growth };
                if NEAR_THE_LIMIT.contains(&(total / safe)) {
                    growth / f64::from(patience)
                } else {
                    growth
                }
            });
            // Where live writes take most of it, a share of the total would be a leap.
            let spare = self.budget.spare_bytes_per_s().max(Class::Repair.least_bytes_per_s());
            let most = (spare / 2.0)
                .min(LARGEST_STEP_BYTES_PER_S.max(spare / 2.0 - SMALL_VOLUME_BYTES_PER_S));
            total += (growth * total.max(Class::Repair.least_bytes_per_s())).min(most);
            total = self.safe_bytes_per_s.map_or(total, |safe| total.max(total.midpoint(safe)));
        }
        if self.safe_bytes_per_s.is_none() {
            total = total.max(live + self.first_bytes_per_s);
        }
        self.budget.set(total, live, now);
    }
}
