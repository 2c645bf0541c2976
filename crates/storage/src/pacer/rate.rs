//! How much background work a resource is thought to have room for.
//!
//! A rented device gives no sign before its limit, so that can only be found by meeting it. The rate is then
//! cut to a little under what was carried, and grows with the cube of the time since, as in TCP's CUBIC: it
//! stays near the limit at first, and soon leaves a false one behind. Each time that the limit is met in the
//! same place, it is more patient.
//!
//! # Invariant
//!
//! It grows only while work is waiting for it and uses most of it. It yields at once to live writes.

/// It begins here, and grows as if it had never been cut below.
const FIRST_BYTES_PER_S: f64 = 16e6;
/// Until it meets a limit it doubles in so many intervals, and has a gigabyte a second in four times as many.
const RAMP_INTERVALS: f64 = 5.0;
/// The intervals in which it doubles after a cut, at first.
const FIRST_PATIENCE: f64 = 16.0;
const PATIENCE_PER_CONFIRMATION: f64 = 4.0;
/// A limit that is met again within this share of the last is confirmed.
const SAME_PLACE: f64 = 0.2;

#[derive(Clone, Copy)]
pub struct Rate {
    /// What the last cut left.
    base_bytes_per_s: f64,
    /// The live writes' rate at that time. `None` until a limit has been met.
    live_bytes_per_s: Option<f64>,
    /// The intervals of growth since.
    age: f64,
    patience: f64,
    /// The share of what was carried that a cut leaves.
    kept: f64,
    most_patience: f64,
}

impl Rate {
    /// A device has no delay up to its limit, so a small cut is enough.
    pub const OF_WRITES: Self = Self {
        base_bytes_per_s: FIRST_BYTES_PER_S,
        live_bytes_per_s: None,
        age: RAMP_INTERVALS - 1.0,
        patience: RAMP_INTERVALS,
        kept: 0.9,
        most_patience: 256.0,
    };
    /// On most devices reads never delay a write.
    pub const OF_READS: Self = Self { base_bytes_per_s: f64::INFINITY, ..Self::OF_WRITES };
    /// The wait for a core rises little by little with the load, and other programs come and go.
    pub const OF_CORES: Self = Self { kept: 0.6, most_patience: 64.0, ..Self::OF_READS };

    /// Beside live writes of this rate.
    pub fn bytes_per_s(&self, live: f64) -> f64 {
        let doubling = self.base_bytes_per_s.clamp(FIRST_BYTES_PER_S, f64::MAX);
        let grown = self.base_bytes_per_s + doubling * (self.age / self.patience).powi(3);
        (grown + self.live_bytes_per_s.map_or(0.0, |then| then - live)).max(0.0)
    }

    pub fn grow(&mut self) {
        self.age += 1.0;
    }

    /// A limit has been met, with `used` bytes a second beside `live` ones. A rate that `gives_way` to more
    /// urgent work is cut twice.
    pub fn cut(&mut self, used: f64, live: f64, gives_way: bool) {
        let base_bytes_per_s = self.kept.powi(1 + i32::from(gives_way)) * used;
        let is_same_place = self.live_bytes_per_s.is_some_and(|then| {
            ((base_bytes_per_s + live) / (self.base_bytes_per_s + then) - 1.0).abs() < SAME_PLACE
        });
        let patience = match is_same_place {
            // A delay that comes before the rate has grown is likely to be chance.
            true if self.age < self.patience / 4.0 => self.patience / 2.0,
            true => self.patience * PATIENCE_PER_CONFIRMATION,
            false => FIRST_PATIENCE,
        };
        let patience = patience.clamp(FIRST_PATIENCE, self.most_patience);
        *self =
            Self { base_bytes_per_s, live_bytes_per_s: Some(live), age: 0.0, patience, ..*self };
    }
}
