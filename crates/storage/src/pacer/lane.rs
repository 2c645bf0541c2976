//! Shares one [`Rate`] among the classes of work.
//!
//! # Invariant
//!
//! Each class has its least rate, whatever the others do. Those that are waiting share the rest by their
//! weights, so what one leaves goes to the others.

use std::time::Duration;

use hawser_model::Instant;

use super::Class;
use super::rate::Rate;

/// The longest that one job holds up the next, at a class's least rate.
const LONGEST_DEBT: Duration = Duration::from_secs(2);
const PROVEN_OVER_INTERVALS: f64 = 10.0;

pub struct Lane {
    pub rate: Rate,
    /// What it was before the current pause.
    pub uncut: Rate,
    shares: [Share; Class::ALL.len()],
    /// What all the classes have used, lately.
    used_bytes_per_s: f64,
    /// The same over the last second in which live writes were not delayed.
    pub proven_bytes_per_s: f64,
    /// How many such intervals it has been busy in, since it last was not.
    pub clear_intervals: u32,
}

#[derive(Clone, Copy, Default)]
struct Share {
    bytes_per_s: f64,
    /// What its jobs have cost beyond its rate, as of `paid_at`.
    debt_bytes: f64,
    paid_at: Instant,
    /// These two are of the current interval.
    used_bytes: f64,
    has_waited: bool,
}

/// What the classes have asked of a lane in one interval, in bytes a second.
#[derive(Clone, Copy)]
pub struct Usage([(f64, bool); Class::ALL.len()]);

impl Share {
    fn pay(&mut self, now: Instant) {
        let time = now - self.paid_at;
        if !time.is_zero() {
            self.debt_bytes = (self.debt_bytes - self.bytes_per_s * time.as_secs_f64()).max(0.0);
            self.paid_at = now;
        }
    }
}

impl Usage {
    pub fn bytes_per_s(&self) -> f64 {
        self.0.iter().map(|it| it.0).sum()
    }

    pub fn has_waited(&self) -> bool {
        self.0.iter().any(|it| it.1)
    }

    /// That of the class which has used the most.
    pub fn weight(&self) -> f64 {
        let used = |class: &Class| self.0[*class as usize].0 as u64;
        Class::ALL.into_iter().max_by_key(used).map_or(0.0, Class::weight)
    }

    /// Whether it was well above what a pause would leave.
    pub fn exceeds(&self, least: impl Fn(Class) -> f64) -> bool {
        let left: f64 = Class::ALL.iter().map(|&it| least(it).min(self.0[it as usize].0)).sum();
        self.bytes_per_s() > left + left / 4.0 + Class::Move.least_bytes_per_s()
    }
}

impl Lane {
    pub fn new(rate: Rate) -> Self {
        Self {
            rate,
            uncut: rate,
            shares: Default::default(),
            used_bytes_per_s: 0.0,
            proven_bytes_per_s: 0.0,
            clear_intervals: 0,
        }
    }

    pub fn used_bytes_per_s(&self) -> f64 {
        self.used_bytes_per_s
    }

    /// Live writes have not been delayed in this interval.
    pub fn note_clear(&mut self, usage: Usage, is_busy: bool) {
        self.proven_bytes_per_s +=
            (usage.bytes_per_s() - self.proven_bytes_per_s) / PROVEN_OVER_INTERVALS;
        self.clear_intervals = if is_busy { self.clear_intervals.saturating_add(1) } else { 0 };
    }

    /// How long the class's next job must wait, at its present rate.
    pub fn wait_of(&mut self, class: Class, now: Instant) -> Duration {
        let share = &mut self.shares[class as usize];
        share.pay(now);
        let wait = Duration::try_from_secs_f64(share.debt_bytes / share.bytes_per_s);
        share.has_waited |= wait != Ok(Duration::ZERO);
        wait.unwrap_or(Duration::MAX)
    }

    /// Adds to the class's debt, or with a negative number takes back what a job has not used.
    pub fn charge(&mut self, class: Class, bytes: f64, now: Instant) {
        let share = &mut self.shares[class as usize];
        share.pay(now);
        let most = share.bytes_per_s.max(class.least_bytes_per_s()) * LONGEST_DEBT.as_secs_f64();
        share.debt_bytes = (share.debt_bytes + bytes).clamp(0.0, most);
    }

    pub fn note_used(&mut self, class: Class, bytes: f64) {
        self.shares[class as usize].used_bytes += bytes;
    }

    pub fn end_interval(&mut self, length: Duration, now: Instant) -> Usage {
        let usage = Usage(self.shares.each_mut().map(|share| {
            share.pay(now);
            let used = std::mem::take(&mut share.used_bytes) / length.as_secs_f64();
            // A burst that is over, such as the scrub's, needs no share of the next interval.
            (used, std::mem::take(&mut share.has_waited) && share.debt_bytes > 0.0)
        }));
        self.used_bytes_per_s = self.used_bytes_per_s.midpoint(usage.bytes_per_s());
        usage
    }

    /// Gives each class what it would get of `bytes_per_s` if it were waiting, and the others went on as in
    /// `usage`. `bounds` has each one's least and most.
    pub fn share(&mut self, bytes_per_s: f64, usage: Usage, bounds: impl Fn(Class) -> (f64, f64)) {
        for class in Class::ALL {
            let (least, most) = bounds(class);
            let (mut rest, mut weights) = (bytes_per_s - least, class.weight());
            for other in Class::ALL.into_iter().filter(|&it| it != class) {
                let (used, has_waited) = usage.0[other as usize];
                rest -= if has_waited { bounds(other).0 } else { used };
                weights += if has_waited { other.weight() } else { 0.0 };
            }
            let own = least + rest.max(0.0) * class.weight() / weights;
            self.shares[class as usize].bytes_per_s = own.min(most.max(least));
        }
    }
}
