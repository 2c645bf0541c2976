//! Finds the highest rate that meets the limits, in steps of a tenth.
//!
//! It climbs until the first miss, and goes down only if the first rate misses. Bisection would
//! take fewer runs, but would measure a cluster that is still getting over an overload.

const STEP: f64 = 1.1;
const LOWEST_RATE: f64 = 200.0;

#[derive(Debug)]
pub struct Search {
    rate: f64,
    has_met: bool,
    has_missed: bool,
}

impl Search {
    pub fn starting_at(rate: f64) -> Self {
        Self { rate, has_met: false, has_missed: false }
    }

    pub fn next_rate(&self) -> Option<f64> {
        Some(self.rate).filter(|&rate| rate >= LOWEST_RATE && !(self.has_met && self.has_missed))
    }

    pub fn note(&mut self, met_limits: bool) {
        self.has_met |= met_limits;
        self.has_missed |= !met_limits;
        self.rate *= if met_limits { STEP } else { STEP.recip() };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find(capacity: f64) -> Option<f64> {
        let (mut search, mut best) = (Search::starting_at(50_000.0), None);
        while let Some(rate) = search.next_rate() {
            search.note(rate <= capacity);
            best = Some(rate).filter(|&rate| rate <= capacity).or(best);
        }
        best
    }

    #[test]
    fn it_ends_just_below_the_capacity_from_either_side() {
        for capacity in [2_400.0, 50_000.0, 432_100.0] {
            assert!((capacity / STEP..=capacity).contains(&find(capacity).unwrap()));
        }
    }

    #[test]
    fn it_gives_up_on_a_cluster_that_meets_no_rate() {
        assert_eq!(find(0.0), None);
    }
}
