//! Token buckets that refill at a steady rate, one for each of any number of keys.
//!
//! # Invariant
//!
//! A bucket is stored as one instant: when it will be full again. A full bucket is the same as a
//! new one and can be forgotten, so only busy keys take memory.

use std::collections::HashMap;
use std::hash::Hash;
use std::num::NonZeroU64;
use std::time::Duration;

use tokio::time::Instant;

const LEAST_SIZE_TO_SWEEP: usize = 1024;
/// Caps a debt, so that the arithmetic stays in range whatever is spent at whatever rate.
const LONGEST_DEBT: Duration = Duration::from_secs(24 * 3600);

pub struct TokenBuckets<K> {
    /// How long an empty bucket takes to fill.
    depth: Duration,
    full_at: HashMap<K, Instant>,
    size_to_sweep: usize,
}

impl<K: Hash + Eq> TokenBuckets<K> {
    pub fn new(depth: Duration) -> Self {
        Self { depth, full_at: HashMap::new(), size_to_sweep: LEAST_SIZE_TO_SWEEP }
    }

    /// How long the bucket needs to earn back what has been overspent.
    pub fn debt(&self, key: &K, now: Instant) -> Duration {
        self.full_at.get(key).map_or(Duration::ZERO, |full_at| *full_at - (now + self.depth))
    }

    /// Takes `amount` tokens, even if that overdraws the bucket, and returns the resulting debt.
    pub fn spend(&mut self, key: K, amount: u64, per_second: NonZeroU64, now: Instant) -> Duration {
        if self.full_at.len() >= self.size_to_sweep {
            self.full_at.retain(|_, full_at| *full_at > now);
            self.size_to_sweep = (2 * self.full_at.len()).max(LEAST_SIZE_TO_SWEEP);
        }
        let cost = Duration::from_secs_f64(amount as f64 / per_second.get() as f64);
        let full_at = self.full_at.entry(key).or_insert(now);
        *full_at = (now.max(*full_at) + cost).min(now + LONGEST_DEBT);
        *full_at - (now + self.depth)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const RATE: NonZeroU64 = NonZeroU64::new(100).unwrap();

    #[test]
    fn a_burst_is_free_and_the_rest_is_owed_however_long_the_silence_before() {
        let (mut token_buckets, start) = (TokenBuckets::new(SECOND), Instant::now());
        assert_eq!(token_buckets.spend("van", 100, RATE, start), Duration::ZERO);
        assert_eq!(token_buckets.spend("van", 300, RATE, start), 3 * SECOND);
        assert_eq!(token_buckets.debt(&"van", start + SECOND), 2 * SECOND);
        assert_eq!(token_buckets.debt(&"truck", start), Duration::ZERO);
        assert_eq!(token_buckets.spend("van", 200, RATE, start + 1000 * SECOND), SECOND);
    }

    #[test]
    fn a_stream_of_new_names_is_forgotten_but_a_debt_is_not() {
        let (mut token_buckets, start) = (TokenBuckets::new(SECOND), Instant::now());
        token_buckets.spend(0, 1_000_000, RATE, start);
        for name in 1..100_000 {
            token_buckets.spend(name, 1, RATE, start + SECOND / 1000 * name);
        }
        assert!(token_buckets.full_at.len() <= LEAST_SIZE_TO_SWEEP);
        assert!(token_buckets.debt(&0, start + 100 * SECOND) > 9000 * SECOND);
    }
}
