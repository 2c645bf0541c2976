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

/// It begins at twice this, and grows as if it had never been cut below.
const LEAST_BYTES_PER_S: f64 = 16e6;
/// A volume that saves up shows its limit only a few intervals late, by when the rate is that much too high. So it
/// grows by at most this much in an interval, or by half of what it has beyond a small volume's rate.
const STEP_BYTES_PER_S: f64 = 8e6;
const SMALL_VOLUME_BYTES_PER_S: f64 = 100e6;
/// The intervals in which it doubles after a cut, at first.
const FIRST_PATIENCE: f64 = 32.0;
const PATIENCE_PER_CONFIRMATION: f64 = 4.0;
/// A limit that is met again within this share of the last is confirmed.
const SAME_PLACE: f64 = 0.1;
/// It is near a limit within this share of it.
const NEAR: f64 = 0.06;

#[derive(Clone, Copy)]
pub struct Rate {
    /// What the last cut left, and what has been added since.
    base_bytes_per_s: f64,
    grown_bytes_per_s: f64,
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
        base_bytes_per_s: LEAST_BYTES_PER_S,
        grown_bytes_per_s: LEAST_BYTES_PER_S,
        live_bytes_per_s: None,
        age: 0.0,
        patience: 1.0,
        kept: 0.92,
        most_patience: 512.0,
    };
    /// On most devices reads never delay a write.
    pub const OF_READS: Self = Self { grown_bytes_per_s: f64::INFINITY, ..Self::OF_WRITES };
    /// The wait for a core rises little by little with the load, and other programs come and go.
    pub const OF_CORES: Self = Self { kept: 0.6, most_patience: 64.0, ..Self::OF_READS };

    /// Beside live writes of this rate.
    pub fn bytes_per_s(&self, live: f64) -> f64 {
        let yielded = self.live_bytes_per_s.map_or(0.0, |then| live - then);
        (self.base_bytes_per_s + self.grown_bytes_per_s - yielded).max(0.0)
    }

    pub fn has_met_limit(&self) -> bool {
        self.live_bytes_per_s.is_some()
    }

    /// Whether its limit has been met twice in one place.
    pub fn is_confirmed(&self) -> bool {
        self.patience > FIRST_PATIENCE
    }

    /// Whether it has just grown back to a limit that has been confirmed.
    pub fn is_near_limit(&self) -> bool {
        let share = self.kept * (1.0 + self.grown_bytes_per_s / self.base_bytes_per_s);
        self.is_confirmed() && (share - 1.0).abs() < NEAR
    }

    pub fn grow(&mut self) {
        self.age += 1.0;
        let (base, grown) = (self.base_bytes_per_s, self.grown_bytes_per_s);
        let wanted = base.max(LEAST_BYTES_PER_S) * (self.age / self.patience).powi(3);
        let step = STEP_BYTES_PER_S.max((base + grown - SMALL_VOLUME_BYTES_PER_S) / 2.0);
        self.grown_bytes_per_s = wanted.clamp(grown, grown + step);
    }

    /// A delay has turned out to be chance. So may the last limit have been, unless it is confirmed.
    pub fn acquitted(self) -> Self {
        let most = if self.is_confirmed() { self.patience } else { FIRST_PATIENCE / 8.0 };
        Self { patience: self.patience.min(most), ..self }
    }

    /// A limit has been met, with `used` bytes a second beside `live` ones.
    pub fn cut(&mut self, used: f64, live: f64) {
        let base_bytes_per_s = self.kept * used;
        let is_same_place = self.live_bytes_per_s.is_some_and(|then| {
            ((base_bytes_per_s + live) / (self.base_bytes_per_s + then) - 1.0).abs() < SAME_PLACE
        });
        let patience = match is_same_place {
            // A delay that comes before the rate has grown is likely to be chance.
            true if self.age < self.patience / 4.0 => self.patience / 2.0,
            true => self.patience * PATIENCE_PER_CONFIRMATION,
            false => FIRST_PATIENCE,
        };
        // Nor does one at the very first rate say much.
        let is_first_try =
            !self.has_met_limit() && self.bytes_per_s(live) <= 2.0 * LEAST_BYTES_PER_S;
        let patience = if is_first_try {
            FIRST_PATIENCE / 4.0
        } else {
            patience.clamp(FIRST_PATIENCE, self.most_patience)
        };
        let (grown_bytes_per_s, live_bytes_per_s) = (0.0, Some(live));
        *self = Self {
            base_bytes_per_s,
            grown_bytes_per_s,
            live_bytes_per_s,
            age: 0.0,
            patience,
            ..*self
        };
    }
}
