//! What background work may take of one resource: a device, or the cores. Ten times a second the
//! [`BackOff`] judges the live writes' delay, each lane's [`Rate`] follows that, and is shared out anew.
//!
//! # Invariant
//!
//! Nothing is held back, and no debt is left, a second after the last live write.

use std::mem::take;
use std::time::Duration;

use hawser_model::Instant;

use super::Class;
use super::back_off::{BackOff, Load, Verdict};
use super::lane::{Lane, Usage};
use super::rate::Rate;

pub const INTERVAL: Duration = Duration::from_millis(100);
/// How long after a live write another is expected.
const LIVE_FOR: Duration = Duration::from_secs(1);

/// A rate grows only while this share of it is used.
const USED_UP: f64 = 0.7;
/// Stalled intervals lower the estimate of what can be carried to no less than this share of the last second's.
const LEAST_CARRIED: f64 = 0.8;
/// A resource that is given less than this share of what it had at its limit is not at that limit.
const LIGHT: f64 = 0.8;
/// A load is proven up to so many times that of the last second without delays.
const PROVEN: f64 = 1.15;
/// Reads that have gone on for so many intervals without a delay have a limit of their own.
const INTERVALS_OF_INNOCENCE: u32 = 4;

/// A class's least and most rate, given that of the live writes.
pub type Bounds = fn(Class, f64) -> (f64, f64);

/// Each of its lanes has a rate of its own, since many devices limit reads and writes apart.
pub struct Budget<const LANES: usize> {
    lanes: [Lane; LANES],
    back_off: BackOff,
    pub bounds: Bounds,
    live_until: Instant,
    live_bytes_per_s: f64,
    /// What it was given in all when it last met a limit.
    limit_bytes_per_s: f64,
    strained_until: Instant,
    /// The rest is of the current interval.
    began_at: Instant,
    live_bytes: u64,
    pub delay: Option<Duration>,
    /// Whether live writes want all there is. Their delay then says nothing, since they wait elsewhere.
    pub is_saturated: bool,
}

impl<const LANES: usize> Budget<LANES> {
    pub fn new(rates: [Rate; LANES], bounds: Bounds) -> Self {
        let (back_off, live_until, live_bytes_per_s, limit_bytes_per_s) = Default::default();
        let (strained_until, began_at, live_bytes, delay, is_saturated) = Default::default();
        let mut lanes = rates.map(Lane::new);
        for lane in &mut lanes {
            let usage = lane.end_interval(INTERVAL, began_at);
            lane.share(lane.rate.bytes_per_s(0.0), usage, |class| bounds(class, 0.0));
        }
        Self {
            lanes,
            back_off,
            bounds,
            live_until,
            live_bytes_per_s,
            limit_bytes_per_s,
            strained_until,
            began_at,
            live_bytes,
            delay,
            is_saturated,
        }
    }

    pub fn note_live_write(&mut self, bytes: u64, now: Instant) {
        self.live_bytes += bytes;
        self.live_until = now + LIVE_FOR;
    }

    /// The latest delays have had another cause, which is gone. A cut that they have brought is undone.
    pub fn forget_delays(&mut self) {
        if self.back_off.is_paused() {
            self.lanes.iter_mut().for_each(|lane| lane.rate = lane.uncut);
        }
        self.delay = None;
        self.back_off.forget_delays();
    }

    /// Whether a limit has been met lately.
    pub fn is_strained(&self, now: Instant) -> bool {
        now < self.strained_until
    }

    pub fn bytes_per_s(&self, lane: usize, now: Instant) -> f64 {
        let allowed = self.lanes[lane].rate.bytes_per_s(self.live_bytes_per_s);
        if now < self.live_until { allowed } else { f64::INFINITY }
    }

    /// When a job of this class may begin, or should ask again.
    pub fn turn_of(&mut self, lane: usize, class: Class, now: Instant) -> Instant {
        match now < self.live_until {
            true => now + self.lanes[lane].wait_of(class, now).min(INTERVAL),
            false => now,
        }
    }

    /// See [`Lane::charge`].
    pub fn charge(&mut self, lane: usize, class: Class, bytes: f64, now: Instant) {
        let bytes = if now < self.live_until { bytes } else { f64::NEG_INFINITY };
        self.lanes[lane].charge(class, bytes, now);
    }

    pub fn note_used(&mut self, lane: usize, class: Class, bytes: f64) {
        self.lanes[lane].note_used(class, bytes);
    }

    /// Adjusts the rates if an interval has ended.
    pub fn tick(&mut self, now: Instant) {
        let length = now - self.began_at;
        if length < INTERVAL {
            return;
        }
        self.began_at = now;
        let (delay, is_saturated) = (self.delay.take(), take(&mut self.is_saturated));
        let is_delayed = delay.is_some_and(|it| self.back_off.is_too_long(it));
        let served = take(&mut self.live_bytes) as f64 / length.as_secs_f64();
        // Live writes that are held up have not become fewer.
        let least = if is_delayed { self.live_bytes_per_s } else { 0.0 };
        let live = self.live_bytes_per_s.midpoint(served).max(least);
        let (bounds, was_paused) = (self.bounds, self.back_off.is_paused());
        let bounds = |class| bounds(class, live);
        self.live_bytes_per_s = live;
        let usages = self.lanes.each_mut().map(|lane| lane.end_interval(length, now));
        let are_busy = usages.map(|usage| usage.exceeds(|class| bounds(class).0));
        let given = served + usages.iter().map(Usage::bytes_per_s).sum::<f64>();
        let load = match are_busy.contains(&true) {
            true if self.lanes.iter().any(|it| it.rate.is_near_limit()) => Load::Probing,
            true => Load::Busy,
            false if given > LIGHT * self.limit_bytes_per_s => Load::Draining,
            false => Load::Light,
        };
        let is_proven = self.lanes.iter().zip(are_busy).all(|(lane, is_busy)| {
            let most = PROVEN * (live + lane.proven_bytes_per_s);
            !is_busy || !lane.rate.is_confirmed() && live + lane.rate.bytes_per_s(live) < most
        });
        let verdict = match is_saturated {
            true => self.back_off.make_way(),
            false => self.back_off.judge(delay, load, is_proven),
        };
        for ((lane, usage), is_busy) in self.lanes.iter_mut().zip(usages).zip(are_busy) {
            if !was_paused {
                lane.uncut = lane.rate;
            }
            let used = lane.used_bytes_per_s().max(usage.bytes_per_s());
            let is_used_up = usage.has_waited() && used > USED_UP * lane.rate.bytes_per_s(live);
            match verdict {
                Verdict::Clear if is_used_up => lane.rate.grow(),
                Verdict::Acquitted => lane.rate = lane.uncut.acquitted(),
                _ => {}
            }
            if verdict == Verdict::Clear {
                lane.note_clear(usage, is_busy);
            }
        }
        if verdict == Verdict::Limit {
            self.cut(usages, are_busy, live - served, now);
            (self.strained_until, self.limit_bytes_per_s) = (now + LIVE_FOR, given);
        }
        for (lane, usage) in self.lanes.iter_mut().zip(usages) {
            let allowed = if self.back_off.is_paused() { 0.0 } else { lane.rate.bytes_per_s(live) };
            lane.share(allowed, usage, bounds);
        }
    }

    /// The lanes that may have met the limit share what it carries by their weights. Live writes went `short`
    /// of so many bytes a second.
    fn cut(
        &mut self,
        usages: [Usage; LANES],
        mut suspects: [bool; LANES],
        short: f64,
        now: Instant,
    ) {
        // Most devices limit reads apart, so they are spared until cutting the writes has not helped.
        if suspects[0] && !self.is_strained(now) {
            for (lane, is_suspect) in self.lanes.iter().zip(&mut suspects).skip(1) {
                *is_suspect &=
                    lane.rate.has_met_limit() || lane.clear_intervals < INTERVALS_OF_INNOCENCE;
            }
        }
        let sum = |of: &dyn Fn(&Lane, &Usage) -> f64| -> f64 {
            (0..LANES).filter(|&it| suspects[it]).map(|it| of(&self.lanes[it], &usages[it])).sum()
        };
        // The earlier intervals may have drawn on what the device had saved up.
        let last = sum(&|_, it| it.bytes_per_s()) - short;
        let least = LEAST_CARRIED * sum(&|it, _| it.proven_bytes_per_s);
        let carried = last.min(sum(&|it, _| it.used_bytes_per_s())).max(least);
        let (per_weight, live) = (carried / sum(&|_, it| it.weight()), self.live_bytes_per_s);
        for place in (0..LANES).filter(|&it| suspects[it]) {
            let rate = &mut self.lanes[place].rate;
            rate.cut((per_weight * usages[place].weight()).min(rate.bytes_per_s(live)), live);
        }
    }
}
