//! What background work may take of one resource: a device, or the cores. Ten times a second the
//! [`BackOff`] judges the live writes' delay, each lane's [`Rate`] follows that, and is shared out anew.
//!
//! # Invariant
//!
//! Nothing is held back, and no debt is left, a second after the last live write.

use std::time::Duration;

use hawser_model::Instant;

use super::Class;
use super::back_off::{BackOff, Verdict};
use super::lane::Lane;
use super::rate::Rate;

pub const INTERVAL: Duration = Duration::from_millis(100);
/// How long after a live write another is expected.
const LIVE_FOR: Duration = Duration::from_secs(1);

/// A rate grows only while this share of it is used.
const USED_UP: f64 = 0.7;
/// One stalled interval lowers the estimate of what a lane has carried to no less than this share.
const LEAST_CARRIED: f64 = 0.8;

/// A class's least and most rate, given that of the live writes.
pub type Bounds = fn(Class, f64) -> (f64, f64);

/// Each of its lanes has a rate of its own, since many devices limit reads and writes apart.
pub struct Budget<const LANES: usize> {
    lanes: [Lane; LANES],
    back_off: BackOff,
    pub bounds: Bounds,
    live_until: Instant,
    live_bytes_per_s: f64,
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
        let (back_off, live_until, live_bytes_per_s, strained_until) = Default::default();
        let (began_at, live_bytes, delay, is_saturated) = Default::default();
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
        let live = std::mem::take(&mut self.live_bytes) as f64 / length.as_secs_f64();
        self.live_bytes_per_s = self.live_bytes_per_s.midpoint(live);
        let live = self.live_bytes_per_s;
        let bounds = |class| (self.bounds)(class, live);
        let usages = self.lanes.each_mut().map(|lane| lane.end_interval(length, now));
        let are_busy = usages.map(|usage| usage.exceeds(|class| bounds(class).0));
        let (delay, is_saturated) = (self.delay.take(), std::mem::take(&mut self.is_saturated));
        let was_paused = self.back_off.is_paused();
        let verdict = match is_saturated {
            true => self.back_off.make_way(),
            false => self.back_off.judge(delay, are_busy.contains(&true)),
        };
        if verdict == Verdict::Limit {
            self.strained_until = now + LIVE_FOR;
        }
        let most_urgent = usages.iter().filter_map(|it| it.most_urgent()).min();
        for ((lane, usage), is_busy) in self.lanes.iter_mut().zip(usages).zip(are_busy) {
            let (allowed, used) = (lane.rate.bytes_per_s(live), lane.used_bytes_per_s());
            if !was_paused {
                lane.uncut = lane.rate;
            }
            let is_used_up = used.max(usage.bytes_per_s()) > USED_UP * allowed;
            match verdict {
                Verdict::Clear if usage.most_urgent().is_some() && is_used_up => lane.rate.grow(),
                Verdict::Limit if is_busy => {
                    // The earlier intervals may have drawn on what the device had saved up.
                    let carried = usage.bytes_per_s().clamp(LEAST_CARRIED * used, used);
                    lane.rate.cut(carried.min(allowed), live, usage.most_urgent() > most_urgent)
                }
                Verdict::Acquitted => lane.rate = lane.uncut,
                _ => {}
            }
            let allowed = if self.back_off.is_paused() { 0.0 } else { lane.rate.bytes_per_s(live) };
            lane.share(allowed, usage, bounds);
        }
    }
}
