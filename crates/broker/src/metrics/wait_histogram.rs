//! A histogram of latencies, with fixed buckets.

use std::time::Duration;

#[derive(Clone, Debug, Default)]
pub struct WaitHistogram {
    counts: [u64; Self::BOUNDS_MICROS.len() + 1],
    pub total: Duration,
}

impl WaitHistogram {
    const BOUNDS_MICROS: [u64; 18] = [
        250, 500, 1_000, 2_500, 5_000, 7_500, 10_000, 15_000, 25_000, 35_000, 50_000, 75_000,
        100_000, 250_000, 500_000, 1_000_000, 2_500_000, 10_000_000,
    ];

    pub fn observe(&mut self, wait: Duration) {
        self.observe_many(wait, 1);
    }

    /// Lets one sample stand for `count` waits.
    #[inline]
    pub fn observe_many(&mut self, wait: Duration, count: u32) {
        let micros = wait.as_micros() as u64;
        self.counts[Self::BOUNDS_MICROS.partition_point(|bound| *bound < micros)] +=
            u64::from(count);
        self.total += wait * count;
    }

    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// The waits that have been observed since the snapshot `earlier`. A disk that is reopened
    /// starts a new histogram, so the differences saturate at zero.
    pub fn since(&self, earlier: &Self) -> Self {
        let counts = std::array::from_fn(|bucket| {
            self.counts[bucket].saturating_sub(earlier.counts[bucket])
        });
        Self { counts, total: self.total.saturating_sub(earlier.total) }
    }

    pub fn mean(&self) -> Duration {
        self.total.div_f64(self.count().max(1) as f64)
    }

    /// Each bucket's upper bound (`None` for the last), and its count. The counts are not
    /// cumulative.
    pub fn buckets(&self) -> impl Iterator<Item = (Option<Duration>, u64)> {
        let bounds = Self::BOUNDS_MICROS.into_iter().map(Duration::from_micros);
        bounds.map(Some).chain([None]).zip(self.counts)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_count_that_has_started_again_shows_no_waits() {
        let mut before = WaitHistogram::default();
        before.observe(Duration::from_millis(3));
        assert_eq!(WaitHistogram::default().since(&before).mean(), Duration::ZERO);
    }
}
